# E199. Amid many faults, a command can outlast its timeout

The simulator's sweep with every feature found it on 999256ce, in 1 seed of 36,000. 17b4b48b has it too. It has not been shown on real processes.

**How it shows.** On 716e76ce, in seed 8016784 with `--on-crash rollback`, a write reaches a gateway just before that is paused for 0.64 s. The timeout is 0.5 s.
The write still has no reply 0.22 s after the pause, where a quarter of the timeout is allowed. That breaks P34.

**Cause.** After a pause a write waits 100 ms for its client's hang-up. Its deadline was worked out afresh each time that it was offered, so it got its quarter *after* that wait.
It would have been answered 3 ms after the simulator stopped. It is rare because a write that has waited for one and a half timeouts is refused at once.

**Fix.** The wait counts towards the write's time. If that runs out during the wait, the write is refused as any that times out. Each write behind it still has a quarter of its own.

**Test.** The simulator's story `a_write_that_waits_for_a_hang_up_is_answered_in_time`, which held in 12 seeds of 12, and failed in all 12 without the fix.
It replaces the case that replayed the seed, which had come to tell another story.
