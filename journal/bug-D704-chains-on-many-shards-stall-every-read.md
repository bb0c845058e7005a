# D704. On many shards, chains stall every client

**Open.** An independent tester of the system's limits found it in 0.4.0.

- **How it shows.** On 16,384 shards and two workers, a few thousand small orders a second hold the event loops for seconds. Leases lapse, and other clients get `TRYAGAIN`.
- **Cause.** Each floor in an answer was tried on every shard of the worker. The fix of D703 visits only the homes that a shard has receipts of, but still passes over every shard for each answer.
- **Likely fix.** Keep, for each home, the shards that have its receipts, and bound the work of one turn.
- **Work-round.** Use fewer shards, or more workers.
- **Test.** The case `D704_chains_on_many_shards_stall_every_read.py`, which is expected to fail.
