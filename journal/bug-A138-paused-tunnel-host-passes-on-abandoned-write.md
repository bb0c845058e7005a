# A138. A paused machine that carried a tunnel passes on an abandoned write, over a confirmed one

An independent check of [tunnels](582-tunnels.md) found it. It is a regression, and a sibling of [A95](bug-A95-paused-worker-wakes-and-overwrites-confirmed-write.md).

- **Promise:** P16 and P36, as in A95. After a pause, "only a hang-up that the network delays" lets an abandoned write run (contract, Ports for stock clients). The contract does let a resent write run twice, and one in doubt run out of order, as it did for A95. But here too the woken process can tell: its lease has lapsed, and the link is closed.
- **Trigger:** nodes 1 and 2 are cut apart, and node 2's tunnel goes through node 3, which has been drained. Node 3 pauses. A client of node 2 gives up `SET save old`, hangs up, and repeats it at node 1. Nine seconds later it has `SET save new` confirmed. Five seconds after that node 3 wakes.
- **How it shows:** the key holds `old`. There was no rollback.
- **Repeated:** 3 of 3, one with a pause of 4 s. With node 3 killed, 0 of 1. On the earlier build, 0 of 1. It did not show if the shard had moved, or the cut had ended, before node 3 woke.
- **Cause:** a host passes on whatever it reads, however long ago that arrived, and before it sees the link's end (crates/worker/src/lib.rs:385). A host with shards is fenced by the rollback that its pause causes. One with none causes no rollback, and `third_worker` (crates/proto/src/tunnels.rs:160) picks drained nodes too. By reading, it also picks those that were emptied as sick, which are the likeliest to pause.

**Fix.** A host that begins a turn without a lease closes its tunnels unread. It opens none on a link that it accepted before that turn ended, since the request for the tunnel may have waited too.
The lease was chosen over a timer for pauses, since it also covers a host that was cut off, or suspended with its clock.

**Test.** `A138_a_paused_tunnel_host_passes_on_an_abandoned_write.py` in `tests/bugs/cases`, and the two of tunnels in `crates/worker/src/tests/leases.rs`.

**Cost.** A change of leader that outlasts the lease breaks every tunnel, so writes in them that have no token are in doubt. If two probes fail meanwhile, the tunnel must be found again.

**What is left.** A pause may begin after the check and before the bytes reach the socket. To the other end that is a delay in the network, as it is with a gateway.
