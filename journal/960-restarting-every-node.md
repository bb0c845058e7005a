# 960. Restarting every node in turn

**Problem.** A new config or binary meant stopping and starting each node by hand, and judging from `status` when the next was safe.

## How a node is restarted

| Option | For | Against |
| --- | --- | --- |
| The operator gives a command, such as `ssh HOST systemctl restart` | No new way into a node | It needs a shell on every machine, and cannot check the new config first. Not built |
| The supervisor exits, and its service manager starts it | Simple | A node that was started by hand stays down. Not built |
| **The supervisor stops its children, and runs its own command again** | It keeps its pid, and takes the binary and config that are on disk | A changed unit or environment still needs the service manager |

The order goes to the supervisor's HTTP port, which has no TLS. So it carries no secret, but a MAC of the gateway's incarnation, which the restart itself makes void.
The program is found by its `argv[0]`, since `/proc/self/exe` is the old file after an upgrade. A stop signal during the restart wins, or a service manager would wait for ever.

## When

Only while every other node is ready. That is not enough by itself: with etcd hung, the command found every node ready, and a coordinator that starts then cannot lead.
So the cluster must be healthy too, unless the node is itself not ready. A rollback during a node's turn ends the run, since the next turn might cost one too.

## Measured

Four nodes of two workers on one machine, with etcd, two copies and 32 shards. Six redis-py clients sent pipelines of 16 `INCR`s to the three ports of two nodes, with retries on. The binary was replaced first.

| | Two runs of `tidemark restart` |
| --- | --- |
| The whole run | 6.1 s and 6.2 s |
| From a node's order until it was ready | 0.5 to 0.9 s |
| The slowest pipeline | 0.32 s |
| Errors, rollbacks, and counters that were off | 0, in 15,585 pipelines |

The shards were nearly empty, so this leaves out the time to load them. By hand, it also refused to begin while etcd was paused or the binary could not be run, gave up on a node that got `SIGTERM` in its turn, and passed over a drained node that was switched off.

## Left

1. Two commands at once may stop two nodes. Both stops are clean, so that costs time and no data. The leader now [hands out the turn](972-one-restart-at-a-time.md).
2. Every look asks every supervisor, and nodes go one at a time. That has not been run on a large cluster, where a zone at a time would be far quicker.
3. It does not drain a node first.
