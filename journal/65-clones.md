# Clones

## The problem

`cp -a` a running cluster's directory, run `up` on it with another port, and write to it as it starts. In five tries of 100 `SET`s,
13c9553 overwrote the original's keys 46 times, and 158 in a second run. Now it never does, and every clone came up. The clone has the original's id, secret
and store, and the store names the original's workers, down to their incarnations. The coordinator announced that view, and everyone
dialled it. The copied list of processes and `seeds` did the same to `status`, `drain`, `backup` and `bench`.

A copy cannot be told from the original by anything inside it. It can be told by where it is: its addresses, and its inodes.

## A whole cluster

| Option, all argued | Why not, or why |
| --- | --- |
| A new cluster id for a copy | Every file is salted with the id. And a directory restored from a file backup is a copy too, whose tokens must stay good |
| A new peer secret | Native clients need no secret on loopback, and would still follow the view |
| Name the expected incarnation when dialling | The copy of a running cluster names the right ones |
| Forget all addresses whenever a coordinator starts | Losing a coordinator would break every client's links |
| Distrust each address that the config does not name | A coordinator's config may be out of date about other nodes, by design |
| **Forget them all if the coordinator's own node is on record at another address** | No new field, so it works for stores of 13c9553. It happens in the swap that claims the store, before anything is announced |

Shards whose owner has been forgotten are rolled back and loaded, as after any crash. A clone is thus a cluster of its own if its
files are of one instant. A copy taken file by file under load may be refused as an old store, or have shards that cannot be loaded.

The list of processes now names the file that it was written to, and `seeds` is believed only while `up` holds a lock on it. So
commands on a copy say that it is not running.

A store in etcd is not copied, so a clone would share it. A coordinator whose node is on record elsewhere refuses to lead if it sees
another one write, or if its node's disk is a copy. The original may still change its port.

## One node

A second process with a node's id used to replace the first at once, for a rollback, and then the first replaced it. The leader now
turns away a node at a new address while the one on record has spoken within five seconds.

That alone would let a clone in as soon as the original was paused or rebooted, and then lock the original out. So the label also
records the directory's inode and time of birth, and the node's address. If both differ, the disk is a copy running somewhere else, and
is turned away until the operator deletes its label. If only the address differs the machine has moved, and if only the directory does
it has been restored. Both are accepted. A copied node's gateway starts only from its own workers, so it serves nothing either.

## What is left

- A copy made block by block, such as a machine's image, keeps its inodes. It is kept out only while the original speaks. So is a
  copy of a directory that has no label yet.
- A clone that is started at the original's own addresses, while that is stopped, *is* the original, and takes its store in etcd.
- A clone kept the key that signs tokens, so each accepted the other's, until [journal 92](92-a-second-hunt-for-lost-data.md).

The fault runner's `clone` sends `FLUSHALL` to a clone as it starts. With the forgetting taken out, a run of 10 s had 50,040 violations.
