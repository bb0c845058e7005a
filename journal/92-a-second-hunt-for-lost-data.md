# A second hunt for lost and stranded data

Someone who had written none of the fixes in journals [63](63-whose-disk.md) to [78](78-timeouts.md) looked again for mistakes, repairs, restarts and
backups that lose committed data, or leave a cluster that does not come back by itself.

## How

The outside scripts for the known faults were run first, and twelve of thirteen passed. The other deletes `high-water`, which `tidemark rewind` has replaced.

Then a script played a careless operator, on real `node` processes with an ext4 disk each. It had ten shapes, from one node with one copy to six with two,
with etcd and without, and some began on files that 13c9553 had written under load. A client for each shard counted, waited for each commit, and required that no count
was below the last committed one. After every step the cluster had to become `healthy` and commit, with no help. With two copies it also had to commit *during* the loss of any one node or disk.

| Steps, drawn at random | |
| --- | --- |
| Stops | Clean in any order, `kill -9`, and power cuts, of one node or all. Later also of the disks of the store and of etcd, and again during recovery |
| Disks | Empty, old, rotten, cut short, deleted, frozen, full, read-only, dead, unmounted and swapped, with and without labels, at a start or under a running node |
| Nodes | Added, drained, removed, stopped in mid-drain, given other addresses or more workers, and cloned block by block |
| The store | Deleted, put back, moved and rewound; etcd emptied |
| Workers | With `--on-crash recover`, killed or paused on top of a bad disk |

There were 49 runs of three to five minutes, on five builds as the fixes went in. No count was ever wrong. 42 runs passed, with 1,770 steps and 1.1 million commits. Two
failed because the script signalled a node before it could handle signals. Three are in the table below, with its wrong turn, and two are under "What is left".

## What broke

| Fault | How it was found | Now |
| --- | --- | --- |
| Files deleted just before a clean stop were lost with the memory that still held them, also with two copies if all went | Deleting each part of an idle cluster, and stopping it at once: 6 of 12 did not come back. After 2.5 s, all 12 did | A stopping worker probes its copies, and keeps each shard until one has answered or 500 ms have passed |
| A worker or node that started with its disk unmounted wrote to the bare mount point | Admitted in journal 63 | See below |
| A clone and its original accepted each other's tokens, so each could call the other's write committed | Admitted in journal 65 | A copy changes its key as it claims the store. Once it has served it is labelled as an original, or each change of port would do so again |
| Disks with no label were swapped, two nodes were refused, and the other two served every shard and were labelled wrongly. Putting the disks back stopped the cluster | The script | No label is written, and nothing discarded, while any node is away |
| A shard moved while such disks were swapped, and afterwards its files were where nobody looked | The script | A shard that cannot be loaded is also tried on any disk with no label that has it |
| A bad sector in `marks` kept the cluster unhealthy for ever, and a single node from starting | Reading, and then `strace` injecting `EIO`. The simulator broke that sector, but reading the file did not fail | The file counts as lost, and a spare takes its place |
| 13c9553 and its successor both called their protocol 3, and parsed each other's frames. 13c9553 also claimed a newer store, whose shards it could not load | Restarting three nodes in turn with the new binary, and going back | Protocol 4 and store format 3. The guide has a procedure |
| A copied disk's mark could make a coordinator refuse its store | Admitted. On real processes the window is one tick, and we never hit it | Such a mark counts only once the disk has been judged |
| `rewind` refused where every machine listens on all addresses and has one `data_dir` | Reading | It skips a disk that is labelled as another node's |
| With `cluster.toml` lost, `up` with no `--nodes` remembered 1, and then refused the right number | By hand | It refuses to leave out a node that has shards |

**A wrong turn.** The search for stray shards first ran whenever a load failed. With one node refused and two swapped, it placed shards to suit the swap, and
when the disks were put back the right one looked wrong. So it too waits until no node is away.

## A disk that is not mounted

These options were argued.

| Option | Why not, or why |
| --- | --- |
| Leave a marker in the bare directory | It is hidden whenever we run |
| Refuse any empty directory for a node that has shards | A new disk is empty too, and must be refilled with no operator |
| A setting that says "this is a mount point" | Whoever forgets the mount forgets the setting |
| **Note the mount point in `run/`, and tell each worker** | Needs nothing of the operator. It cannot help where `run/` is on the same disk |

With one copy the node's workers wait for the disk. With two, a *starting* node only warns and is refilled, since a disk that has died and failed to mount is the
empty disk of the contract. If the real one is mounted later, it is the contract's old disk.

## What is left

- Four nodes that start cold, with one machine away and another's disk empty, wait for the machine. Those two may be the only ones that saw the last change, so this is right.
- A node cloned block by block takes the place of an original that is silent for five seconds. With two copies it is an old disk. With one, its log falls short.
  The original is turned away until the clone is stopped. Nothing was lost in either case.
- A whole cluster copied block by block, or put back from an old copy at the same addresses, accepts tokens that it should not. The guide says to rewind it.
- A disk with no label that serves as another node's, with no node away, is labelled as that node's. Putting it back is then refused, and the error says what to do.
- A worker whose only disk has been unmounted takes its memory for the only copy. If it is then paused, it is spared, and its shards wait until someone resumes it.
- A disk that takes over 500 ms to answer a stopping worker's probe is taken at its last word.
- Power was cut by shutting file systems down on loop devices, on one machine. The largest shards under the script held 700,000 fields; only the outside scripts had gigabytes.
