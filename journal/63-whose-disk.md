# Whose disk is this?

## The problem

An outside check swapped two nodes' `data_dir`s and lost a third of the keys. We reproduced it with twelve shards and 1,000
committed keys: kill everything, swap, start the `node`s 2 s apart, kill them, swap back, and start again. With six nodes, all
six disks change places.

| Written by, then run by | Nodes, copies | While swapped | Keys served afterwards |
| --- | --- | --- | --- |
| 13c9553, 13c9553 | 3, 1 | 8 of 15 files deleted | 671 |
| 13c9553, 13c9553 | 6, 2 | 21 of 42 files deleted | 672 |
| now, now | 3, 1 | both nodes refuse to start; no file deleted | 1,000 |
| now, now | 6, 2 | all six refuse; no file deleted | 1,000 |
| 13c9553, now | 3, 1 | both nodes' workers are refused; no file deleted | 1,000 |
| 13c9553, now | 6, 2 | all six nodes' workers are refused; no file deleted | 1,000 |

Files named their cluster and shard but not their node, and nothing locked `data_dir`: the only lock was in `dir/run`. The
deleting itself is the subject of [journal 64](64-proof-before-deleting.md). The options below were argued, not measured.

## The label

A text file in the directory names its cluster and node, with a checksum. Three things shaped it.

- **A damaged or empty disk must still be accepted,** and a full one must still start. So a missing or damaged label is no
  reason to refuse, and failing to write one is no error.
- **Labelling an old directory at first sight is a trap.** If it is swapped just then it gets the wrong node's name, and putting it
  back is refused. So a directory that holds shards is labelled only after every shard has been served with the disks as they are.
- **Checking at start is not enough.** Workers used paths, so a disk mounted over the right one was written to and tidied at once.

| For a swap under a running node | Why not, or why |
| --- | --- |
| A thread that watches the path and ends the worker | Costs a rollback for a slip that lasts a second, and leaves a window before it notices |
| Open the directory once, and use only that descriptor | Never harms another disk, but goes on for ever on one that the next start will not find. A directory that is deleted would never be refilled |
| **Check the path before each operation, then use the descriptor** | Two `stat`s for each listing, creation, opening or removal, and none for an append. The error shows in `status`, and it heals when the disk is put back |

An unmounted disk leaves an empty directory, which looks like a new disk. With one copy the shard would be written there from
memory, commits would go on, and mounting the real disk again would hide them. So a running worker refuses a directory on a device
that lay beneath its first one. A worker that started later could not know, until [journal 92](92-a-second-hunt-for-lost-data.md).

## A wrong guess

We expected the proof before deleting to be enough for directories with no label, and the simulator agreed. On real processes, six
nodes with two copies came back with 918 keys. Some shards could be loaded by luck, were refilled onto the wrong disks, and then had
truthful proof that their other copies were spare. Nothing was destroyed, but once the disks were put back the data was on nodes where
nobody looked. Two rules closed that. No copy is deleted until every shard has been served. And the coordinator refuses a disk with no label
if its shards all belong on another node, some do not belong on this one, and it lacks one of this node's that has data.

Three nodes with two copies all hold every shard, so their old disks cannot be told apart, and need not be. They are labelled
as they are found.

## The lock

| Option | Why not, or why |
| --- | --- |
| `flock`, held by the supervisor and inherited | The supervisor would keep the disk from being unmounted for as long as it runs |
| A lock file | Cannot be made on a full disk, and would be a write to a disk that is somebody else's |
| A shared `flock` in each worker, and a test for it at start | Two nodes that start together both pass the test |
| **A shared lock on one byte of the directory, at an offset that names the run** | Workers of one run share it, any other run sees it, and a worker that outlives its supervisor still holds it. It costs one `unsafe` call |

## Permissions

Files are made with mode 0600 and directories with 0700, and child processes run with a umask that says the same. Labelling an
existing directory takes away its permissions for other users, which covers the files that 13c9553 left readable. A secret that
the operator made readable by all gets a warning, since that file is not ours to change.
