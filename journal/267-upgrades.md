# Upgrades, one node at a time

## The problem

Every link demanded one exact protocol number, so any release that changed it stopped the whole cluster and every native client.
Every build called itself 0.1.0, so nobody could tell which nodes had been upgraded.

Half of a rolling upgrade must be in the *older* release: it has to accept a newer peer, before anyone knows what that peer will be. This release has that half.

## Options

These were compared on paper. None is on a request's path.

| Option | For and against |
| --- | --- |
| The design of e20c5aa, whole: a range of formats in the greeting, a length before each struct that may grow, and a cluster format that the leader raises | Any struct can grow. But it changes the view, the store and most messages, and with one format in existence no code would read the gate |
| A range in the greeting | The greeting has no spare bytes, and a longer one would hang against 496776a instead of being refused. It would have to take them from the nonce |
| **One flag in the greeting: "I also speak the protocol before mine"** | Chosen. No byte moves, and the proof already covers the flags. Releases are passed one at a time |

From e20c5aa we kept that the greeting decides, that the newer build does the adapting, and that an unknown message closes the link.
The gate that holds new messages back until every node has been upgraded belongs to the first release that has one. It can add a field at the end of a join, which this release ignores,
and shut old builds out afterwards by clearing the flag. The cost is that a struct inside a vector cannot grow: that release needs a new message instead. This is argued, not tested.

A node's release could travel in its join, or in its supervisor's list of processes. We chose the list. It is JSON over HTTP, so `status` names the release of a node that the cluster refuses, which is when it matters most.
No state machine changed, so the simulator's draws did not.

## How it is tested

`crates/cli/tests/upgrade.rs` upgrades three nodes in turn, on etcd with two copies and with one coordinator and one copy. One native session of the earlier protocol counts on every shard throughout,
and a Redis session through another node's gateway at each step. There may be no error, wrong count or rollback. Its lease is 5 s, so that a busy machine causes none. `machines.rs` restarts nodes with the default lease.

The later release is this build under another name and protocol number. So the test shows the handshake, the procedure and the report, and nothing about a change of format.
`EARLIER_TIDEMARK` makes it go from a real binary to this one, which the next release should do with 0.2.0. It passed so once, from a build made just before this change, with the same protocol.

## What it does not cover

496776a demands protocol 9 exactly, so leaving it takes one full stop.
