# The last sweep's failures

## The problem

The sweep of fresh seeds with mirrors went on from [295](295-four-seeds-and-the-cost-of-one.md), beginning at seed 21000000 on ca4df881. Each failure was traced.

## 21012498: a third witness was never added (D117)

**How it showed.** With `--mirrors --on-crash rollback`, "a witness of the store is being added" lasted for 10 s. Commits went on, and nothing was lost. But two witnesses cannot spare one.

**Cause.** Our first suspect was the new wait for an earlier leader's leases. But this seed has only one leader. A dump of that leader's state showed this:

1. Witnesses 0 and 1 restarted while witness 2 was cut off and drained. Node 3 was to replace it, and promised in round 484.
2. Nodes 0 and 1 reported in that round, before their new starts had been counted. They were cleared, and node 3 was not.
3. The record then named later starts, so both reports counted as those of old disks.
4. A report is asked for again after 250 ms. But each record that a witness is offered puts that off, and under load there was one every few milliseconds. At 15 s both reports were still those of round 484.

496776a has the same line that puts the question off. We did not try to provoke it there.

| Option | The seed heals in | Of seeds 1 to 160, those whose trace changes |
| --- | --- | --- |
| During a check, a record does not put the question off | 160 ms | 6 |
| During a check, a question that is a second old is repeated anyway | 280 ms | 0 |

We chose the second, since many tests pin seeds. It changes when a report is asked for, and no rule about which reports count.
`a_newcomer_is_cleared_though_the_record_never_rests` fails without it.

## 21008730: an `OOM` whose first attempt had been seen

This is 295's seed 20000137 again, on a connection's session. A write ran on an owner that was cut off, a read saw it, and a rollback took both. The gateway sent it again, and the new owner was full.
The contract allows that, but only the native player said so to the checker.

A Redis client cannot see the world-line. So the simulator notes when each connection's gateway enters a later one, and the player records `RefusedAfterRollback` only for an `OOM` whose command was sent before that.
No survivor may have seen the write, and the session must still halt. No draw changed.
The recorders for real processes lack this exception, so they would report such a run as a violation.
A second reader found the change looser only by that case.

## The tally

With mirrors on, 45eabb9c ran 200,000 fresh seeds, half in each mode. One failed: 21085239 healed late, and is listed as [D118](bug-D118-shard-reloads-while-it-cannot-move.md). None lost data or gave a wrong answer.
We had meant to run 200,000 in each mode. These seeds were not asked for chains, scripts, queues or cluster clients.
