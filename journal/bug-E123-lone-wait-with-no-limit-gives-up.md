# E123. A lone wait with no limit gives up after a write of 1 KiB

**Open.** The independent check of recorded histories found it on 3dcb6e1e.

**How it shows.** Promise: docs/clients.md: WAITAOF "waits for the commit", gives [0, 0] only "if its time is up", and "a timeout of 0 is no limit". Only a wait in a pipeline that has written is cut short, so the guide says: "Send a long KEYS, FLUSHALL or wait by itself."

A client of the fast port sends SET with a value of 2 KB, and reads the reply. It then sends WAITAOF 1 0 0 by itself. The coordinator is paused for 8 s just before, so commits stall. The wait fails with TRYAGAIN after 4.5 s. After a short value it waits, and gives [1, 1].

**Cause.** `Silence::note_input` (crates/gateway/src/silence.rs) takes any piece of 1 KiB for the start of a longer pipeline, though all of it has been answered. So `last_moment` bounds the next command too.

**Tried.** A piece that is just one command was made to count only from 6,000 bytes on, where redis-py cuts a pipeline. That failed `a_large_pipeline_is_still_one_if_its_start_is_answered_before_its_end_comes`, and was undone.

**Why no fix is safe.** That test has this very scene, but there the network has cut one pipeline in two. The gateway sees the same bytes at the same times, and TCP does not say whether a reply has been read.
If it waited, redis-py would send the pipeline again after 5 s, and its write would run twice (P98). A wait that must be repeated is the lesser harm.

**Test.** `E123_a_lone_wait_with_no_limit_gives_up_after_a_large_write.py` in `tests/bugs/cases`.
