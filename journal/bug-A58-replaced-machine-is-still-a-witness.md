# A58. A machine that was replaced while only cut off is still a witness (open)

**Found by** a tester of the operator's guide, on real processes. 539d363 does the same.

**How it shows.** Of three machines with two copies, machine 2 loses its network and runs on. Machine 3 replaces it, with its id and a new address.

- With etcd, a partition then leaves machine 1 with the old machine. After ten seconds they do without etcd, and both sides confirm durable writes. Those of the rightful side are lost.
- Without etcd, machines 0 and 3 confirm a write while machine 1 is away. Machine 0 loses its disk and machine 3 is cut off. The other two vouch for the old record, and the old value is served.

That breaks P1, P16, P19, P36 and P63.

**Cause.** A claim knows a witness only by its node's id. The old machine has never restarted, so it counts as sound, and two majorities need not share a machine.
The rules of [D51](bug-D51-second-machine-at-one-address.md) and [D68](bug-D68-second-machine-and-a-new-leader.md) guard only a leader's admissions.

**What was tried.** Counting every run that the record does not name as suspect would not stop the second case, since a check strikes out no suspect beside an empty disk.
Counting it as empty would stop a sound cluster for good, if its restarted workers were cleared by a claim whose coordinator died before admitting them. Neither was built.
A narrower rule counts a process as empty only if its own record names it, and the newest has its node at another address. It has been written, but has not yet been through the simulator.

**Test.** `a_machine_that_was_replaced_while_it_ran_does_not_vouch_for_a_record` in `coordinator/standby/tests.rs` is expected to fail.

**What to do.** Make sure that the old machine is off, and stays off, before you start its replacement.
