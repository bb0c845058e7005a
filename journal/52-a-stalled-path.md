# 52. When the path between two machines stalls

**Problem.** On 16 machines at 6M operations a second, with lifelines ([43](43-no-rollback-without-a-fault.md)), a healthy machine was rolled back within the
first minute. Its two workers and their lifelines, four connections, all went unheard for a lease. Counters taken each second showed no pause on
either machine, and its other traffic was as usual. So what stalled was the path between those two machines. Two shorter stalls in the same minute made
commits 170 and 230 ms late, which the leader's log now says.

**Options,** all only argued but the last.

- *A longer lease.* It gives up the one-second target for a lost machine, and commits still wait.
- *More connections.* They share the path.
- *Standbys vouch for workers all the time.* That ends the false alarm, but commits still wait.
- *A detour.* A worker that has had no answer for 40 ms repeats its reports to the standbys, which pass them on. A report is true whichever way it
  comes, and the leader already ignored repeats. It earns no lease, so safety rests on nothing new. The leader waits three leases for a worker
  that it hears only this way.

**What failed.** The simulator's story for it failed on its second seed. A worker that cannot hear the leader does not hear of the highest version, so
with few requests it stopped sealing, and whoever depended on it waited. It now moves on at the usual pace by itself.

**Measured** ([docs/scaling.md](266b-runs-on-many-machines.md)). The same minute on 16 machines had no rollback, and its longest commit fell from 384 to 111 ms.
That is one run of each, and we do not know that the leader's paths stalled in the second. On 128 machines we cut the path between the leader and one
machine for about a second: no rollback, and commit p99 within 150 ms.

**The cost.** A worker cannot tell a stalled path from a slow leader. On 256 busy machines the standbys took 2 MB/s each of needless detours, and the
leader nearly three times its usual bytes for each worker. With 1,024 workers they add to an overload ([51](51-a-leader-of-a-thousand.md)). A worker cut off
from the leader alone, for good, is now replaced after 2 s and not 0.7. With one coordinator there is no detour.

**Backing off.** Each worker beyond 128 now adds 0.5 ms, up to a lease, to the wait before a link is dialled again, and a quarter of that to the wait before
a detour. At 1,024 workers a detour leaves after 234 ms and not 122. It was measured only together with level cuts.
