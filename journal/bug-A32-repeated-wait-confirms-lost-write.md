# A32. A wait that a stock client repeats alone confirms a lost write

**Who found it.** An independent check of the clients.

**How it showed.** Default ioredis sent `SADD` and `WAITAOF` together on the fast port, as two calls. A node's gateway and worker were killed after the write's reply had left. The client
connected again and sent only the wait, which gave `[1, 0]`. In four runs of about 60,000 writes and eight kills, 7, 7, 83 and 51 confirmed writes were missing.

**Cause.** A wait covers the writes of its own connection, and said "committed" when there were none.

**Fix.** On a connection that names its library and has sent no data command, with a token or without, a wait gets an error. Other connections are not replaced unseen, and are answered as before.
The documents said "the same pipeline", and now say that they mean the client's own, which is repeated whole or not at all.

**Test.** `a_wait_that_a_library_may_have_repeated_without_its_write_is_refused` in `crates/server/tests/gateway/plain.rs`, which failed before the fix. The independent check's script then found none missing in three runs, of 338,759 writes.

**Cost.** A library's wait on a connection that has sent no data command gets an error where it got 1. A pool that sends the wait apart from its writes can meet that, even on the durable port.

**Limit.** If the connection breaks between the replies to a write and to another data command, such a client repeats the second and the wait, which then covers only that one. No gateway can tell this from a new pipeline, since the bytes are the same.
With three separate writes before each wait, the same script found 2 of 287,424 missing in three runs, against 50 of 55,830 in one run before the fix. Only the client's own pipeline is safe.

**Considered.** A first fix refused the wait until the connection had written. That also refused a whole pipeline of reads and a wait, for which 1 is true, and which the fault runner's checker expects.
Holding a write's reply while a wait is queued behind it would widen that limit. A client that writes each command by itself is often answered for the first before the wait has come, so the
rest would be unanswered for a whole commit, and would run again.

**An independent attempt.** A check found that an unknown command in a library's handshake turned the refusal off: [A39](bug-A39-unknown-command-lets-a-lone-wait-through.md).
