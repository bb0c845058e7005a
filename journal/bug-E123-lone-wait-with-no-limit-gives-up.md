# E123. A lone wait with no limit gives up after a write of 1 KiB

**Open.** The independent check of recorded histories found it on 3dcb6e1e.

**How it shows.** Promise: docs/clients.md: WAITAOF "waits for the commit", gives [0, 0] only "if its time is up", and "a timeout of 0 is no limit". Only a wait in a pipeline that has written is cut short, so the guide says: "Send a long KEYS, FLUSHALL or wait by itself."

A client of the fast port sends SET with a value of 2 KB, and reads the reply. It then sends WAITAOF 1 0 0 by itself. The coordinator is paused for 8 s just before, so commits stall. The wait fails with TRYAGAIN after 4.5 s. After a short value it waits, and gives [1, 1].

**Cause.** `Silence::note_input` (crates/gateway/src/silence.rs) takes any piece of 1 KiB for the start of a longer pipeline, though all of it has been answered. So `last_moment` bounds the next command too.

**Tried.** A piece that is just one command was made to count only from 6,000 bytes on, where redis-py cuts a pipeline. That failed `a_large_pipeline_is_still_one_if_its_start_is_answered_before_its_end_comes`, and was undone.

**Narrowed.** The harm that the limit prevents needs a client that gives up on silence, and then repeats writes that were answered. So the rule now asks who the client is.

- ioredis, iovalkey, node-redis and Lettuce never repeat an answered command. Their pieces are not joined at all, which also frees a lone `KEYS`, `FLUSHALL` or blocking command.
- For other clients, a wait in a short piece of its own is alone if the piece before had one write, or at most 6,000 bytes. redis-py seldom cuts a pipeline there, so the network would have to, at that very byte.
- redis-py, valkey-py and go-redis have a timeout by default, and keep the old rule.

**What that risks.** A library that hides its name, repeats whole pipelines, and asks for a wait longer than its own timeout, which the manual forbids. Its write runs twice if its pipeline is cut just there while commits stall.

**Why the rest stays.** If the network cuts one pipeline in two, the gateway sees the same bytes at the same times, and TCP does not say whether a reply has been read. Nor does redis-py say what its timeout is.
If the gateway waited, redis-py would send the pipeline again after 5 s, and its write would run twice (P98). A wait that must be repeated is the lesser harm.
Sending the reply a byte at a time would keep redis-py waiting, but its first byte rules out `ROLLBACK`.

**What is left.** `WAITAOF` [no longer waits](720-a-wait-never-speaks-for-memory.md). A lone `SESSION WAIT` with a token is cut short in the same way, if a large write with no token came just before it.

**Tests.** `E123_a_lone_wait_gives_up_after_a_large_write.py` in `tests/bugs/cases` now holds, and `a_wait_after_large_writes_has_no_limit_unless_they_may_be_sent_again` guards each side of the rule.
`E123_a_lone_wait_of_redis_py_gives_up_after_a_large_write.py` is expected to fail.

**What to do.** Send the wait again. It gives up after a write of 1 KiB with no token from redis-py, valkey-py or go-redis, and after a pipeline of 6 kB from any client but ioredis, iovalkey, node-redis or Lettuce.
