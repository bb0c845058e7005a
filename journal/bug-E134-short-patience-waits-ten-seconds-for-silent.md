# E134. With short patience or a large write, a library's call waits 10 s for a silent machine

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** With a patience of 3 s, or a command of 200 KB, a call waited 10 s for a silent machine.

**Cause.** Only an attempt with an untried gateway after it and over 3 s left was watched. The blocking client sent everything before it began to watch.

**Fix.** An attempt is watched from its first byte, unless every other gateway is silent too and the call has time to wait. See [381](381-pythons-own-io.md).

**Tests.** `E134_python_large_write_waits_ten_seconds_for_a_silent_worker.py` and `E134_short_patience_waits_ten_seconds_for_a_silent_gateway.py` in `tests/bugs/cases`. The scenario `test_nor_does_one_with_little_patience`.

**Cost.** None.
