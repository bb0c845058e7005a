# D179. An etcd that is slow only at times stops commits for half of the time

**Fixed** by [851](851-a-late-store-is-left-at-once.md), after two fixes had narrowed it. An independent check of the fixes found it on b2099de7. It is a sibling of D146.

**How it showed.** Three machines with two copies. 60% of etcd's answers took 2.5 s, and none failed. Writes were confirmed in 14 to 18 seconds of 35, and the lead was claimed every 7 to 20 s. No data was lost.

**Cause.** One quick write reset the count of slow ones, so the leader seldom left the store, and each slow write let a standby claim. Once it had left, a single quick write made it go back.

**Fix.** A store is too slow once three slow requests or more have taken 4 s of the last 20. Standbys judge it by their reads, so they wait longer for the leader, and one that comes to lead leaves the store at once.
It must then be quick for 3 s. That doubles with each relapse, up to 24 s. Writes were now confirmed in 35 seconds of 35.

**What failed.** At first the leader judged the store only by its attempts to go back, one a second. With 30% of answers slow, it went back twice in 22 s of the simulator. It now also reads the revision every 50 ms.

**Cost.** After a slow spell, the cluster is `healthy` 3 to 24 s later than it was.

**The second cause.** That only narrowed it. In a full run of the checks the leader twice went back to the slow etcd, and the case then failed in one run of four.
A request that timed out did not count against the probation, which so ran out during those five seconds. One quick read and one quick write then took the leader back.
Such a request now starts the probation again. Its sibling is [D188](bug-D188-etcd-that-keeps-hanging-is-never-left.md).

**What those left.** On b3ec717f, with the machine steady, writes were confirmed in 26 of 35 seconds, where the case asks for 28. Its two runs before had 35. Which answers are slow is drawn afresh in each run.
A standby took the lead without the store, which it called not working. Eight seconds later it went back to the store, and nobody led for eight more. Only then was the store called too slow.
By reading, a standby that has seen only timeouts starts no probation, since those count only when they end. That has not been tested.

**The last fix.** Both halves of that are gone. A leader leaves the store at the first late write, so no standby has cause to claim. It goes back without giving up the lead, so a mistake about the store costs 300 ms.
The case then had 35 seconds of 35, with the lead claimed once, at the founding.

**Tests.** The case in `tests/bugs/cases`, `it_does_the_same_if_the_store_is_slow_only_at_times`, and those in `store_timing.rs`.
One of those had required that a quick write among six of a second each clears the store, which was the bug. It now requires that one slow write in ten seconds does not condemn it.
