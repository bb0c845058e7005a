# 203. The client says when it may be answered from memory

## The problem

A stock client replaces a broken connection unseen, and sends its unanswered commands again. The gateway guarded against that only where it guessed that it had to:
for clients that sent `CLIENT SETINFO` or a lower-case `info`, and for the writes of what it took to be a connection's first pipeline. Each guess was patched, and left a narrower case.
[B20](bug-B20-unnamed-clients-reconnect-unseen.md) is a client that says nothing as it connects. [B51](bug-B51-repeat-with-a-pause.md) is a repeat that pauses for longer than our timer.
Neither can be told from innocent traffic, so no better guess exists.

## The choice

One flag, `may_resend`, is set on every connection, and only `SESSION BEGIN` clears it. While it is set, the session port withholds replies until their commit,
and a fault gives a write without a token `INDOUBT`. `repeat.rs` with its two timers, the three states of `Answering`, the sniffing of `info` and `Halt::is_repeat` are gone.
Both bugs' entries had turned this option down for its cost. We now think that a slow default, which is seen at once, is better than a wrong one, which is seen after a crash.

The steps of a session's or a token's command get their deadlines from one function, `step_end`, and a wait from `last_moment`. Four callers had each combined the limits themselves.
The lanes of the plain ports still extend their own deadlines, and `silence.rs` still guesses by size where a pipeline ends.

## What it costs

`redis-benchmark -r 10000 -t set,get` on the session port, against `up --shards 4 --workers 2`. These are single runs at a load average of over 100, and the new build is the dev profile,
so only the orders of magnitude count.

| Connections, depth | 496776a, `SET` and `GET` a second | Now | Now, on the fast port |
| --- | --- | --- | --- |
| 1, 1 | 10,300 and 6,700 | 41 and 106 | 5,800 and 9,400 |
| 50, 1 | 27,000 and 32,000 | 1,900 and 3,400 | 21,000 and 38,000 |
| 50, 16 | 133,000 and 241,000 | 23,000 and 40,000 | 291,000 and 259,000 |

A lone `SET` takes 26 ms. After `SESSION BEGIN` it takes 76 µs from Python, where 496776a took 112. Tokens and native clients never wait.

In availability:

- A client that has not begun is answered only while commits go on. A stalled disk halts it after `--op-timeout-ms`.
- The fast and durable ports have no `SESSION BEGIN`. So no plain write is told any more that it is safe to send again, even if its client has retries off.
  A long wait there must be sent by itself.

## What we kept

The name `go-redis` still changes two of that library's errors. We looked for a rule that needs no name, and found none.

| Option | Why not |
| --- | --- |
| Treat it as the others | It runs writes twice again: B52, B54 and B57 to B59 |
| Give everyone `TRYAGAIN:` | Other clients and the outside check take the first word for the code |
| End everyone's pipeline at 4.5 s | A bulk load, or a shared connection that is never idle, then fails with no fault |

The name never makes an answer come before its commit, so a client that hides it gets the safe default.

## Tests

Three in ten of the simulator's connections never begin, and record each answer as a commit. Two planted bugs guard the mechanism: "answer from memory before SESSION BEGIN" and
"call a repeated write not run". The checkers' clients make one attempt at a write, so they still require that a refused one has no effect.
The tests of B20 and B51 were expected to fail, and pass. The rigs send `SESSION BEGIN` where a test is about answers from memory. These changed with the contract:

| Test | Change |
| --- | --- |
| Those that expected `TRYAGAIN` for a plain write, or for a library's | They expect the `INDOUBT` that says that this attempt failed, and no other |
| Three in `withheld.rs`, `a_library_whose_writes_are_all_long…` and `test_a_silent_shard_is_reported…` | A write behind a fault's halt gets `INDOUBT`. They check that it did not run, or that the error says how to go on |
| `a_write_that_cannot_be_a_repeat…`, `an_exec_with_no_multi…`, and the test of when `MULTI` is answered | The connection that cannot repeat is one that has begun |
| `an_older_library_is_known_by_its_ready_check` | Replaced by `nothing_but_session_begin_brings_answers_from_memory`, with the same openings and two more |
| `a_long_cluster_wide_command_is_answered_in_a_first_pipeline…` | It became the same as `…is_answered_but_no_write_behind_it_runs`, so they are one |
| `a_wait_covers_earlier_writes…` | Its wait of 30 s is sent by itself |

The proofs of [B44](bug-B44-repeated-write-gets-oom.md) and [B45](bug-B45-pipeline-too-long-to-read-ahead.md) had an independent check, which their entries record.

## An independent check

It found no wrong answer from this mechanism. On real processes it tried `SESSION BEGIN` within a pipeline, a transaction and a halt, `RESET`, half-closed connections on each port,
100,000 writes through `redis-cli --pipe`, and replies of 20 MB behind withheld ones. Twelve clients then sent random pipelines through 28 kills and pauses.
All 28,605 writes that were answered before `SESSION BEGIN` survived, no refused write ran, and each connection kept a prefix.

The changed tests are as strict as the new contract allows. Two more were replaced, since B44 and B45 became limits: `oom_speaks_only_of_the_attempt_that_it_answers` and
`a_pipeline_that_is_too_long_to_read_ahead_is_slowed…` demand what their expected failures showed.
But five tests that were *not* changed had grown weaker, because the `INDOUBT` that replaced `TRYAGAIN` passed for one whose fate is unknown. They are three in `plain.rs`, one in `bounds.rs`,
and the trades in `test_ports.py`, and they tell the two apart again. The outside check has a doctored history for that too.

It also found two faults in [the clean stop](bug-B61-clean-restart-runs-writes-twice.md), and added five upgrade steps to the changelog. Refused setups and B62 held on every port.
