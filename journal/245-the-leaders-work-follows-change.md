# 245. The leader's work follows change

**Problem.** Every commit wrote every shard's position to the store, 88 kB at 8,192 shards, and then sent that to nine witnesses.
The leader's machine sent 136 Mbit/s ([D78](bug-D78-witnesses-get-the-whole-record.md)). Each member of etcd grew by 160 to 195 MB a minute (D77), since it keeps its last 100,000 writes in memory.
Each rollback added 12 kB that a witness encoded, read back and hashed at every commit. And a commit waited for the store's sync and then for the witnesses'.

## What etcd must know

The plan was to give etcd a cut only now and then. `models/lagging_store.py` searched that and three variants, in 31,000 states.

| Rule | What the search found |
| --- | --- |
| etcd gets a record now and then | If every disk goes back to a snapshot from since then, it is served with no error. That undoes [A29](bug-A29-snapshot-while-etcd-is-down.md)'s fix |
| Each commit tells etcd that the witnesses have the one before | The same, for the last commit |
| etcd gets a note of each commit, beside the witnesses | After a blackout the note may name a commit that no disk has. That looks like a snapshot, so the cluster waits for ever |
| **etcd gets the whole change beside the witnesses, or a note after them** | Holds |

So a light commit saves a sync, and a heavy one saves the bytes. No commit can save both. Each swap earns 3 kB of credit, which bounds etcd's memory whatever the number of shards.

## What was built

| Change | Where |
| --- | --- |
| The cut and the layout are each a base and up to 40 deltas. A store with no deltas is the old format | `record/deltas.rs` |
| A witness is told how many entries are as before, and not their names | `witnesses/mod.rs` |
| It keeps its file's bytes and checksum up to date from the first entry that changed, and reads a large file back only now and then | `witness/image.rs`, `records.rs` |
| A commit goes to the store and the witnesses at once, or to etcd as a note | `leader/backlog.rs` |

Changes of the layout, the world-line and the witnesses keep the old order. So does every change with one copy on several nodes: there a disk is judged by how far its record had got ([201](201-naming-each-disk.md)),
and a claim might not hear of a commit that only that disk has. The note needs two copies and three witnesses.

**Only argued.** One entry with all that has changed since the base would cost about 16 kB a commit, where the deltas cost 4. A log in the witness's file would have needed a new format, and a way to tell its end from damage.

## Measured

The first three rows are from a quiet 32-core EPYC, with `cc08e77d` and `11a2f977` in turn. The last two are from a crowded machine. All but the third have 8,192 shards. The changes were not timed one by one.

| | Before | After | Target |
| --- | --- | --- | --- |
| The leader's machine, at 5,000 operations a second on 12 nodes; one run | 134 Mbit/s | 13 | 25 |
| `bench-cut`, from report to cut; three runs | Failed | p50 15 to 17 ms, p99 20 to 48 | 50 |
| A lone committed write, p50, back to back and 10 ms apart; three runs | 2.9 and 3.6 ms | 2.8 and 3.4 | 2: **missed** |
| A member of etcd, over three minutes | 160 to 195 MB a minute | 13 | Under 1 GB |
| A witness's reads and writes, with no rollback and after 44 | Not run | 4.4 and 0.28 MB/s, then 1.9 and 0.24, with fewer commits | No growth |

etcd stops growing at 100,000 writes, which we project at about 600 MB. No run went that far. The sync that was saved is worth little on that disk, and chains were not timed.

**When every shard writes in every version, the leader still sends 147 Mbit/s,** as in `bench-cut`. Each position has a checksum of eight bytes, so one copy is 16 Mbit/s, and there are nine witnesses.
Only having the witnesses pass it on to each other would meet the target then. That is not built.

## What it costs

- While etcd has only a note, it cannot stand in for a majority of lost witnesses. `tidemark rewind` then takes the rest from a witness on its own machine, or says what it gives up, which is a few seconds.
- If every disk goes back and etcd has a note, no coordinator leads. Before, one led and the shards refused to load.
- A record can be twice its old size, so a witness's files are made with more room.
- Damage to a record of over 64 kB is mended within a few writes for each 64 kB, and not at the next.

## Wrong guesses

- `bench-cut` was thought to fail from overload. Its stand-ins took a message about disk space for news of their death.
- A delta's count of skipped shards was first inferred to be signed, and was read back doubled. Deltas are now written through the type that reads them.

## Tests that changed

The leader's rig now asks the witnesses as it begins a swap, as the coordinator does. D78's test passes with its limits as they were. Its second limit also counts the whole record that a claim sends,
so the allowance for views and layouts went from 8 MB to 7.5 in a tenth of a second.
