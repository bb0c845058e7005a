# E134. With short patience or a large write, a library's call waits 10 s for a silent machine

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** In Python and TypeScript, a call with a patience of 3 s or less waits 10 s for a silent gateway, though the others are sound.

Promises: they leave a silent server in about 1.25 s. Their READMEs: "A call gives up after `patience_s`", or `patienceMs`.

Trigger: the machine of the client's first gateway goes silent. The cluster has moved its shards before the call begins. The client's patience is 3 s, as a game server that cannot wait might choose. With the default of 30 s the same call takes under 3 s.

**Cause.** `_protocol.py` and session.ts watch a gateway for silence only if an untried one follows and over 3 s of patience are left. Otherwise only the socket's timeout of 10 s ends the attempt, and patience does not. At any patience, the same happens at the last gateway of the first round, and in every later round.

**Test.** `E134_short_patience_waits_ten_seconds_for_a_silent_gateway.py`, `E134_python_large_write_waits_ten_seconds_for_a_silent_worker.py` in `tests/bugs/cases`.
