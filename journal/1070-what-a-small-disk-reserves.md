# What a small disk reserves, and when it compacts

[D706](bug-D706-a-crash-on-a-small-disk-ends-all-writes.md) and [D707](bug-D707-many-small-shards-stop-writing-on-a-disk-with.md) each ended a disk's writes for good. The reserve counts the log since each shard's snapshot, as what a crash may leave to be filed.
A crash filed more than that, and nothing cut the short logs that it counted. The options that lost were argued, not built.

## What a crash may file

| Option | Verdict |
| --- | --- |
| Charge shared logs twice their real size | The first plan. With 128 shards one may hold 12 MiB, so 20 MiB of data would need 46, where the manual's least disk is 33. It keeps room for blocks that nobody needs |
| While surveying, skip blocks that end before any whole snapshot | Loses data. A snapshot may be of a branch that was rolled back, and the new branch's blocks have lower offsets |
| Drop them once a plan for a committed position names the snapshot | Chosen. It is the rule by which segments are pruned, and makes today's reserve true |

A copy that can recover none of its owner's positions has no such plan, and still files all that it finds. Each shard's first segment after a start also takes a few sectors that the reserve does not count.

## Which short logs are cut

| Option | Verdict |
| --- | --- |
| No least gain for any shard at the reserve | Shards go in the order in which they fell due, so a busy one would wait behind a thousand that gain a sector |
| The shard that gains most, with no bound at all | On a disk that is full of data, each `DEL` would have a large shard written again, and removals are held back while a snapshot is under way |
| The shard that gains most, if none is due and it has more than its share of the reserve | Chosen. The shares add up to an eighth of the largest shard, which the reserve holds anyway. With many small shards a share is a few bytes |

It begins a quarter of the staged bytes before the reserve, so that a disk at rest is not left on the edge.

Each disk still has no account of its own: every owner guesses at the others' writes, as [D73](bug-D73-idle-workers-give-out-the-same-room.md) says.
