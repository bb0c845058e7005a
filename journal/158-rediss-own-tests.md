# Redis's own tests

**The problem.** At first 763 of 1,418 passed, and the target was 90%. [`scripts/redis-suite.py`](../scripts/redis-suite.py) runs them from a checkout against database 9 on the fast port.

**What counts.** The tests that `redis-server` 7.0.15 passes as an external server, leaving out those that the suite marks as needing `DEBUG` or the replication stream. That is 1,472. A test that hangs, that is never reached, or that
needs `CONFIG SET maxmemory` counts as failed.

| Step | Passed |
| --- | --- |
| Scripts, streams and the other types (8ebaa71) | 583 |
| `CONFIG SET` accepts the tuning of encodings | 1,358 |
| Messages, blocking reads of streams, and named users | 1,361 |
| A named user's script runs with its rights | 1,390 |

The first figure surprised us. Whole files set `list-max-ziplist-size` or the like before their first test, and stop if that fails. No reply here depends on those settings, so the gateway accepts and ignores them. It refuses any
other change: an application that turns on keyspace notifications must not be told `OK`.

Named users made the count fall by 24, which hid what messages had gained. One test logs in as a limited user, and the rest of its file then ran scripts as that user.

Several failures are only the wake of another, which left its connection in a transaction or in the wrong database. Two of those looked like wrong answers, about `WATCH` of a key that expires and about a timeout of one millisecond. Both pass when run alone.
[docs/commands.md](../docs/commands.md#rediss-own-tests) lists what remains, and [entry 185](185-more-redis-libraries.md) what was added later.
