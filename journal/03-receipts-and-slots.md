# Receipts belong to slots, unless the session is a token

**Problem.** A request with no reply may have run, and may be committed. To answer it again, a shard must log each write's
reply under some name. With the session as the name, every write inserts a record, logs it, and later needs a hint and a
second log entry to drop it. For a 20-byte `INCRBY` effect that is more log, and more table work, than the write itself.

**Options** (argued from those sizes).

1. *The session is always the name*, as in the starting design. One mechanism, at the cost above.
2. *A stream of replies for each connection*, with a watermark. Cheap, but a second mechanism beside the one for tokens.
3. *The name is a slot.* A native client sends each request in one of a few numbered slots for that shard, as NFSv4.1
   does, and reuses the slot only when the request is over.

**Choice.** The third, in the same table as tokens' receipts. A slot's receipt is overwritten by its next write, so it
needs no hint, and is a permanent fence against late attempts for free. Since a slot is reused many times in one version,
only its last state is logged, when the version is sealed. The hot path does one lookup in a table of a few hundred entries.

Three things came out of working through late attempts.

- A gateway's own resend, after a broken link, is as dangerous as a `RETRY`: the first attempt can arrive after the hint
  has dropped the receipt. So it pins too. It need not wait for the commit, because a rollback that undid the pin would
  also fence the first attempt by its world-line.
- A repeat must be answered with the version in which the write *ran*. With the open version, a later rollback would tell
  the session that it had lost a write which in fact survived.
- Expiring receipts by the clock would make "applied once" depend on clocks, which the contract forbids. So a shard keeps
  the newest stamp that it has dropped, and refuses unknown requests that are no newer.

**Cost.** A client may have at most 1,024 requests in flight to one shard; more wait in the client. A dead client's
receipts stay for the session TTL.

**A wrong guess.** "A table of a few hundred entries" was true only while nothing queued. Slots now have arrays of their own;
[entry 7](07-where-the-time-went.md) tells why.
