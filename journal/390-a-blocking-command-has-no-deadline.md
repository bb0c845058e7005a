# A blocking command has no deadline, and puts back what nobody received

**The problem.** A look took the path of any data command, and so had its 3 s. That dropped popped jobs in a stall ([A99](bug-A99-stalled-commit-drops-popped-job.md)), and ended idle consumers in an outage
([D122](bug-D122-idle-consumer-dies-in-outage.md)). Yet it was too long for a client with a timeout of its own ([A107](bug-A107-short-stall-loses-popped-job.md)).

**Options.** These were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| Give a look the client's own timeout | Celery polls with `BRPOP … 1`, and would still get an error in every outage. A pop in its last second is still dropped |
| Give nil when the time is up in an outage | The list may have a job |
| Only hold the reply until the commit | Default redis-py hangs up every 5 s and asks again, so a stall would lose a job each time, now with no error |
| Pop only what is committed | A stall can begin between the two commits, and each hand-over would take both |
| Hold the reply, and put the element back if the client leaves | Chosen |

So looks without a token have left the plain pipeline and the withheld replies, whose rules are all about deadlines. One path serves the three ports. The session port lends a copy of its session,
so a look that is rolled back is simply made again, where it used to halt the session.

**What is not put back.** A move and `XREADGROUP` leave what they took where their application looks for abandoned jobs, and somebody may already have recovered it.
They fail just after their timeout instead, so that the client does not repeat them unseen. So does a command whose pipeline has written.

**A token that a shard doubts** still gets `INDOUBT`, as after a rollback that reloaded the shard. The gateway could send the retry itself. But a retry is safe only because a live caller sends it, and a hang-up can be delayed.

**A `$` whose entry is lost** ([B80](bug-B80-blocked-xread-misses-entries-after-rollback.md)) gets an error. The right id is the stream's last in the cut, which nobody knows once the shard has been loaded and written again.
Pinning anew skips what came since the rollback. The lesser of the old pin and the present last id still shows half of a transaction.

**What it costs.** In a fault, a reply can come later than its command's timeout. A connection whose look is in doubt keeps its place, and one of its shard's slots, until the shard answers.
An element is still lost if the gateway dies before it is put back, or if the reply is sent just as the client hangs up.
