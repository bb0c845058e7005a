# 645. The arguments for A122, B122 and E3, and the limits, checked

**These verdicts are model-labelled.** A language model that wrote none of the arguments tried to refute each. It ran the three new bugs on real processes, and judged the rest by reading.

A limit may stay only if every fix breaks another promise. It may not stay if a fix only costs time, a refusal or an operator's step.

## The open bugs

**[A122](bug-A122-glide-scatters-a-chain.md): the argument holds, and the bug is still no limit.** GLIDE's `pipeline_routing.rs` agrees with step 2: each command is routed by itself, and all parts are sent before any reply is read.
We did not check step 1's claim that routing never fails. These attempts failed:

- *Refuse a lone `DEBIT`, `MULTI CHAIN` or `EXEC`.* The credit's worker sees none of them.
- *Hold a host's writes once it has sent one `MULTI CHAIN`.* Its first chain is still scattered.
- *Answer each write's first attempt with an error that GLIDE retries.* Like `ASK`, that takes two trips.

So P73, P114 and P243 cannot all hold. But listing one master does cure it, and gives up only P114, a promise about speed. That is a choice between promises, so A122 must stay listed as open.

**[B122](bug-B122-client-knows-only-juniors-flushes.md): it is not shown that the rest cannot be fixed.** The equation is right, but assumes that a restarted master is found at its old address.
Let a master have a new port each time that it is listed again. A client that reaches a junior then listed the slots while that junior, and so the senior, was listed. Any other fails to connect, and must list them again.
That needs no library's name, and would cover GLIDE, the neighbour and expiries. It costs a range of ports. Refusing GLIDE for a minute is a fix too, which costs only availability.
Neither covers calls that straddle the senior's death, for which no argument was given. Neither is small, and neither was built.

**[E3](570-why-one-copy-cannot-hide-a-stall.md): the argument holds for writes that depend on the stalled shard, and only for those.** These attempts failed:

- *Let X carry its debit to A, which logs it with the credit.* That gives up assumption 4, and X would have to carry all that the debit saw.
- *Order Y before the credit, since increments commute.* Y's reply would lack a credit that was answered before Y began, against promise 6.

But assumption 4 is our design's, and no promise. And the bug's own case writes a key that depends on nothing. Journal 570 admits both. So E3 has fixes that need a redesign, and rightly stays open.

## The limits

| Row | The best fix that we found | Verdict |
| --- | --- | --- |
| A lost machine takes what it had not saved | A reply could wait for the mirror. That breaks P140, and does nothing if both machines lose power | Stays |
| A repeated command may run twice, or get `OOM` | Refusing equal bytes would refuse a second, honest `INCR` | Stays |
| A pipeline that the link cannot carry in time | None. The client reads nothing, and nothing marks the pipeline's end | Stays |
| The same, if the fast port cannot | Refuse the excess, as the other ports do | **Fails:** [B140](bug-B140-long-pipeline-repeats-on-the-fast-port.md) |
| Commands that are parted from their `MULTI` | Never answer `MULTI` before `EXEC`. That hangs each client that waits for it (P243) | Stays |
| A wait that is parted from its write | Refuse a connection's first wait for as long as a rollback is on record. The contract allows that `ERR` | **Fails:** [A148](bug-A148-late-resent-wait-confirms-lost-write.md) |
| The caller must have noted `issued` | The library could note it, but an interrupt can come before its first instruction | Stays |
| Tokens do not age in a stop | The boot clock could time a stop with no reboot. Otherwise only wall clocks know, which P102 forbids | Stays |
| The store and most witnesses go back together | Wait for every node after a blackout. That gives up progress, and does nothing if all went back | Stays |
| Three nodes wait for all three | None. The wait is itself the price of a fix | Stays |
| A disk image accepts earlier tokens | Ask an operator whenever addresses change. A clone on a network of its own keeps them, and then looks like a restart | Stays, with that reason |
| Only clocks tell what a rewind gave up | Dispute any commit that the rewind did not see, and let an operator choose | **Fails:** [A149](bug-A149-rewind-under-a-fast-clock.md) |
| Overwriting a damaged disk | Refuse writes on such a disk. That breaks P154, and the writes between the copy and the damage are still destroyed | Stays. Its reason was a cost, and is now that the disk had the only copy |
| `up` founds a cluster if its disk is missing | Require `init`, as `node` does | Stays, narrowly. That is only an operator's step, but `up` is required to need none. If that rule goes, so must this row |
| `lost_operations_total` is too low | Tell another machine before each reply. That breaks P140, and both may die | Stays |
