# Upgrades, one node at a time

## The problem

Every link demanded one exact protocol number, so an upgrade stopped the whole cluster and every native client with it. Postcard has no
field names or lengths, so adding a field to any struct broke every reader. Zones showed the cost: two new fields in `Node` needed a new store format, and a
frozen copy of the old struct.

## Options for adding a field

These were compared on paper. None is on a request's path, since requests and replies have a fixed layout.

| Option | Against it |
| --- | --- |
| A self-describing encoding, such as CBOR or protobuf | A tag for every field. A layout of 8,192 shards is already over 100 kB, and a new leader must send it to a thousand workers within a lease |
| Encode for each link, in the version that it negotiated | A broadcast is encoded once, and relays and forwarders carry bytes that they never read. Neither knows the final reader's version |
| Let a message end early or late | Free, but only the last struct of a message could grow, and the ones that do grow are in vectors |
| **A length before each struct that may grow** | Chosen. One or two bytes and one allocation for each |

A reader skips what is left of such a struct, and reads zeros for what is missing. In postcard zeros are `0`, `false`, `None` and empty, so no
default has to be declared. The zeros are bounded at 64 bytes. Without that, a false length of four billion would be honoured with made-up elements.

## New messages and effects

We first planned to have receivers ignore messages that they do not know. But postcard cannot tell an unknown message from an unknown variant deep inside a
known one, and a worker that skipped a step of its feed would answer from a wrong view. So an unknown message still closes the link, and the sender must
wait until the cluster's format allows it.

The format is one number, in the view and in the store. Each node's join says the newest that its build understands, and the leader raises the cluster's to the
least of those. It does so by itself, as etcd does. An operator's command would leave a way back for longer, but a cluster in which nobody ran it
would refuse new commands for no reason that a user could see.

An old build must not touch newer files, since it would take an unknown effect for damage and repair it. No marker on the disk is needed for that. A worker
opens a shard's files only under a view, and a build that is too old is never given one.

## How it is tested

`.ci/upgrade` builds 6d896ef, the first commit that could negotiate, and upgrades two clusters from it under load: one with etcd and two copies, and one with a single
coordinator and one copy. On the way it takes one node back to the old build. The load is the old build's own native client, checking every answer. There may be no
rollback, error or lost operation.

## What it does not cover

Clusters from before format 6 must be stopped to be upgraded. Formats 4 and 5 were never released, and their stores are refused.
