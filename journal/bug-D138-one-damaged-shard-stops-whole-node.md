# D138. One damaged shard stops a whole node that is no witness

**Open.** The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** With one copy, one damaged shard takes all of a node's sound shards out of service, if that node is not a witness.

Promise: recovery.md, "A damaged shard, with one copy": "The disk's sound shards go on serving."

Trigger: ten machines, so that one is not among the nine witnesses. It is stopped cleanly, one shard's directory is lost, and it is started on its own, newest disk.

**Cause.** `Disk::doubt_from` (leader/disks.rs) tells a damaged disk from an old one by `reached`, the highest version that the disk saw committed. Only an accepted record raises that (worker/witness/stamps.rs). The nodes that are no witnesses [take turns](340-former-witnesses.md) to accept one, a node each second, so the bug needs a commit since the node's last turn. `status` then calls the newest disk "empty or old", and tells the operator to look for another.

**Test.** `D138_one_damaged_shard_stops_a_whole_node_that_is_no_witness.py` in `tests/bugs/cases`. A run misses the bug if the node's turn falls between the last write and the stop.
The case once looked for the node with no record. When every node got one, it took a witness instead, and so seemed to hold.
