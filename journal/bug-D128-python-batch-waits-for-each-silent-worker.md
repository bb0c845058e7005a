# D128. A Python batch waits for each silent worker in turn, 15 s in all

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** When a machine of 12 workers went silent, a batch took 15 s.

**Cause.** Each server was waited for in turn, with a clock of its own.

**Fix.** One selector waits for all, and their connections and pings are made side by side. See [381](381-pythons-own-io.md).

**Tests.** `D128_python_batch_waits_for_each_silent_worker_in_turn.py` in `tests/bugs/cases`.

**Cost.** None.
