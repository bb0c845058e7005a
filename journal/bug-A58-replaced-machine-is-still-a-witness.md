# A58. A machine that was replaced while only cut off is still a witness

**Fixed** by [naming each disk in the record](201-naming-each-disk.md). The old machine's disk has another id than the record names, whatever its address and however often it restarts. `Standing::Replaced` is gone. The rest of this entry describes 496776a.

**Found by** an independent check of the operator's guide, on real processes. 539d363 does the same.

**How it showed.** Of three machines with two copies, machine 2 loses its network and runs on. Machine 3 replaces it, with its id and a new address.

- With etcd, a partition then leaves machine 1 with the old machine. After ten seconds they do without etcd, and both sides confirm durable writes. Those of the rightful side are lost.
- Without etcd, machines 0 and 3 confirm a write while machine 1 is away. Machine 0 loses its disk and machine 3 is cut off. The other two vouch for the old record, and the old value is served.

That breaks P1, P16, P19, P36 and P63.

**Cause.** A claim knew a witness only by its node's id. The old machine has never restarted, so it counts as sound, and two majorities need not share a machine.
The rules of [D51](bug-D51-second-machine-at-one-address.md) and [D68](bug-D68-second-machine-and-a-new-leader.md) guard only a leader's admissions.

**What was tried.** Counting every run that the record does not name as suspect would not stop the second case, since a check strikes out no suspect beside an empty disk.
Counting it as empty would stop a sound cluster for good, if its restarted workers were cleared by a claim whose coordinator died before admitting them. Neither was built.

**What is fixed.** Both cases above. In a claim, a run that has not restarted counts as an empty disk if its own record names it, and the newest record has its node at another address (`Standing::Replaced`).
The claim asks such a run for its whole record. A node that has only moved is a new process, which no older record names, so it counts as before. Where a check needs every node anyway, the run counts as a suspect.
The other witnesses pass a check beside it as they do beside any one empty disk, and a restart of that machine lifts the rule.

**Cost.** No format or message changes. A claim may wait 250 ms longer for the record of a node that has just moved. A replaced machine no longer makes up a majority, even if its replacement is gone, until it restarts or a leader admits it again.

**What is left.** Only the first of these has been shown, and only by a unit test. The rest follow from the rule.

- The old machine, or one of its workers, has restarted. It is then an ordinary suspect, which stops the first case but not the second.
- The replacement has the same address. The record cannot tell that from a late join of a dead run, which must not cost a sound node its say.
- No witness that the claim hears has the record of the replacement, or the old machine has since accepted a claim's record.

**Tests.** In `coordinator/standby/tests.rs`, `a_machine_that_was_replaced_while_it_ran_does_not_vouch_for_a_record` fails without the rule.
`a_replaced_machine_that_has_restarted_does_not_make_up_for_a_lost_disk` is expected to fail.

**What to do.** Make sure that the old machine is off, and stays off, before you start its replacement.
