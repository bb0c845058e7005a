# No shard and no clock is trusted for the functions

**The problem.** Every shard has the loaded scripts and functions. Changes and restores took shard 0's for the truth, and a catalog's version was the time, so that an emptied shard 0 could still make changes.
That very rule let it wipe the others (A105), and let a fast clock hide a load (B115). A gateway that died in `FUNCTION LOAD` left two versions until somebody loaded again, which a test now reproduces.

| Option | Trouble |
| --- | --- |
| Keep the code in the coordinator's store | Up to 16 MiB in etcd and in every view, outside the cut and the backups |
| Close the cluster during `accept lost-shards` | It stops the sound shards, and mends only A105 |
| Make a change a chain | A chain has 64 steps, and is lost with its home |
| Count versions, start each change from the newest on any shard, and have workers pass on what is committed | Chosen, and the only one built |

Shard 0 still orders changes, but what it holds is not trusted. Stored catalogs need no migration: the count goes on from the time that they have.

Scripts have no versions, since a script's name is its hash. The tools give a shard the union of all shards' scripts. At worst that brings back one whose flush was cut short, which changes no result.
Workers do not pass scripts on: a shard that lacks one says `NOSCRIPT`, and never runs other code. If `accept lost-shards` dies before it has copied them, running it again does.

**The cost.** A change to the functions visits each shard twice, in turn, where it visited each once. It changes nothing while a shard is down.
In a cluster that has functions, each worker exchanges two short messages with shard 0's owner after each change or rollback.
