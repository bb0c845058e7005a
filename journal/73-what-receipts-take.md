# 73. Receipts are counted at their size, and an honest `OOM` is better than a dropped reply

**Problem.** An outside check found that 500 token `GETDEL`s of 1 MiB left 2.8 GiB resident under `--max-memory 64MiB`, that 20 `INCR`s then
wrote 9.5 GB, and that 150,000 one-shot sessions gave `OOM` for good. There were four causes.

1. Every receipt counted as 112 bytes, whatever its reply.
2. Compaction takes a shard's live data to be no larger than its memory. So it saw files thousands of times the size of the data, and
   wrote one snapshot after another, each with all of the replies. The same wrong number caused both symptoms.
3. Nothing dropped a large reply from a pinned receipt, or from a slot that was not used again.
4. A receipt expired only once a *newer* write had arrived, which a full or idle shard never has. [Entry 74](74-stamps-from-the-cut.md) is about that.

**Options for a large reply that nobody has confirmed** (argued).

- *Drop it when memory is short,* keeping the receipt's number. The cluster is never full for long, but the reply to a `GETDEL` is the only copy of
  what it deleted, and `RETRY` promises it. That trades an error that can be seen for a loss.
- *Refuse writes with large replies.* It takes commands away from those who use them well.
- *Read it back from the log.* Compaction would have to keep the blocks, and a retry would wait for a disk.
- *Keep it, count it, and say `OOM`.* Chosen.

**What that took.**

- Tables, slots, replies and tombstones are counted as they change. Their undo counts as uncommitted bytes. A table that is three quarters empty shrinks.
- A pinned receipt drops a long reply once the session has moved on. A native client says when a reply of 4 KiB or more has arrived, and its slot drops it.
  It says so for reads too, since it does not know which commands write. That is one small message beside 4 KiB.
- A snapshot's steps go by bytes, and can stop between two slots of one client.
- `GETEX` and `DEL` grow no data, so they run past the limit, and each new token's left a receipt. Now, while memory is short and a shard's receipts
  outweigh its data (and 1 MiB), it refuses every token's write. A session without a token can always delete.
- A write to the same shard sends no hint, since it replaces the receipt. Once refused for memory it replaced nothing, so a session could be locked out by
  its own last reply. A refused request now releases the receipt before it.

**Measured** on one shard, with the release build of 13c9553 and debug builds of the change that became 7906764. The machine was busy, so there are no timings.

| | Before | After |
| --- | --- | --- |
| One-shot `GETDEL`s of 1 MiB that run under a limit of 64 MiB | all 200 that were sent | 63 of 500 |
| Resident just afterwards | 1,102 MiB | 216 MiB; 37 once they had expired |
| Memory that `status` showed | 44 KB | 67 MB, 66 of it receipts |
| Written by the next 20 `INCR`s, with 200 MiB of receipts | 446 MiB | 80 KiB (with no limit set) |
| 500 such `GETDEL`s by one session | not run | all run, and 1 MiB of receipts is left |
| 150,000 one-shot `DEL`s under 8 MiB, TTL 10 s, then `kill -9` | not run | 59,888 get `OOM`. Receipts are 0 bytes 21 s after the restart |

Filling the same limit with ordinary keys left 152 MiB resident, and 91 a little later. So much of the 216 is log buffers and memory that the
allocator has yet to give back.

**What it costs.** An application that makes a token for each large `GETDEL` and never uses it again can fill a cluster for one session TTL. So can a native
client that dies with large replies in flight. `status` shows it, and any further command with the token frees its receipt.
