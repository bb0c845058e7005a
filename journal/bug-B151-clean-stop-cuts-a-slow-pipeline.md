# B151. A clean stop cuts a slow pipeline, and it runs twice

An independent check found it on ae228f77.

- **Promise:** P167 and P168 (clients.md, A clean stop): a node "answers every command that it has started", and "after 5 s the remaining commands are refused". So "a stock client has nothing to repeat". The client here is not slow.
- **Trigger:** a node is restarted cleanly while default redis-py has a pipeline there, on the fast or durable port, with over 10 s of work in its next 16,384 commands and 16 MiB. 12,000 scripts of 2 ms do it, and so do 15 MB over a link of 8 Mbit/s to the worker.
- **How it shows:** nothing is refused, and the gateway exits after 10 s. redis-py sends all again and returns with no error. An `INCR` has run twice. The session port refuses the rest, as it should.
- **Cause:** after 5 s, `begin_stopping_turn` (crates/gateway/src/connection/closing.rs) sheds only the input. Parts that already wait in the plain lanes have no cutoff, and get more time whenever their shard answers.
  [E203](bug-E203-large-writes-time-out-where-processors-are-short.md)'s fix widened it. Values of 1 MB on that link timed out without it, and ran twice with it. Scripts, and values of 300 kB, ran twice before too.
- **Fix:** in a stop, every plain command has a cutoff at the eighth second, by the mechanism that go-redis's pipelines already had. So what is left fails, and is answered, before the gateway exits. E203's fix was undone.
- **Repeats:** 4 of 4 with scripts, and 2 of 2 before E203's fix. With values of 1 MB, 3 of 3, and 0 of 2 before. The control held 3 of 3, and so did a run with no stop.
- **Test:** `B151_a_clean_stop_cuts_a_slow_pipeline_that_then_runs_twice.py` in `tests/bugs/cases`.
