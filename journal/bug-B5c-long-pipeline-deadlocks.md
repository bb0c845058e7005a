# B5c. A long pipeline that was written before it was read deadlocked

**How it showed.** 600 pairs of `SET` and `GET` of 100 kB stood still for ever, with no fault. redis-py would time out and send them all again.

**Cause.** Past 16 MiB of unread replies and 16 MiB of unstarted commands, the gateway stopped reading. The client would not read until it had finished writing.

**Fix.** The gateway reads up to 64 MiB ahead. If the client still reads nothing for the timeout, the oldest unstarted commands are shed, as for [B5b](bug-B5b-outage-stops-reading.md), and get `TRYAGAIN`.
That halts a connection's own session. `MULTI` and `DISCARD` still take effect, so no command of a refused transaction runs alone, and a token's command gets `INDOUBT`, since it may be a repeat.

**Tests.** The first three in `crates/server/tests/gateway/intake.rs`.

**Cost.** A client that streams more than 64 MiB of commands, and stops reading for the whole timeout, now gets errors where it used to wait. The gateway cannot tell it from one that is stuck in a write.

**An independent attempt to break it.** A review of shedding inside `MULTI` found [B16](bug-B16-shed-transaction-aborts-a-repeat.md), and one of what shedding keeps found [D24](bug-D24-notes-of-shed-commands-pile-up.md). Both are fixed.

**A later check** scaled the gateway's limits down to a few KiB, and ran random pipelines against a model of the worker: transactions, tokens, withheld replies and large replies on all three ports, with stalls, rollbacks and clients that read late.
It checked that no write ran twice or after a refusal, that no transaction ran in part, and that sessions kept a prefix. Its 25,500 seeds gave no wrong answer.
