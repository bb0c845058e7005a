# A standby without its archive

**The problem.** A standby could not be opened once its archive had gone with the source (D660). Three things stood in the way: open chains and code were only in the follower's memory, a store that went during a cut left half of it applied, and nothing in the cluster said whether its keys were those of one cut.

| Option | Why not, or why |
| --- | --- |
| Tell the follower, through its note, to open at its last cut | Least work, but it needs that process to have lived through the bad day |
| Stage each cut in the standby, and apply it from there | Never torn, but every byte is written twice, at up to 185 MB/s |
| **Keep a key that exists only between cuts, beside the chains and code** | Chosen. `promote` needs nothing but the standby |

Only the last was built.

The follower reads all of a cut before it changes a key. It then deletes `whole` and waits for that commit, since each shard's effects go on a session of their own and could survive a rollback without it. After the cut's commit it writes the code, the open chains and `whole` on one session, so they survive in order.
`whole` names the restore's id, so a shard that is given up voids it.

Ending chains runs steps, which must not run twice. At first it was done only by whoever deleted `whole`, so an interruption left them open for good (A925). Now the operation that runs a step also keeps its result on its shard, and a repeat gets that. A step needs a permit, which is deleted with the results, so a second command that runs at the same time cannot repeat one after the first has tidied up.
Saving each key before its step, to be put back, would have needed no change in the worker, but copies values of any size. It was not built.

**What is left.** A follower that dies within a cut, or a store that goes during a whole load, leaves a torn standby. The command refuses that, and `--torn` opens it, since it may be the last copy.

**Cost.** One more commit for each cut that has changes, and a cut's bytes in the follower's memory.
