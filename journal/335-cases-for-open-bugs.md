# Cases for the open bugs

Independent checks of 3dcb6e1e found 173 bugs, and showed them with 188 scripts on real processes. Each open bug needs a test that is expected to fail,
and that guards its fix afterwards. Those tests run beside all the others, and one failure by chance blocks every change.

**The scripts became the tests,** in `tests/bugs`. Writing them again in Rust would have lost their independence, and many need stock clients in Python or JavaScript.
Their helpers were folded into one rig. Their limits and workloads are unchanged.

## Verdicts

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is the mark? | One list, in which every two fixes conflict | The case's first line |
| How does a case say that it saw the bug? | Exit status 1, which a mistake in an import gives too | Statuses that Python never gives |
| An open bug does not show | Always failing: A90 showed in only one run of five. Never failing: marks would go stale | It fails, unless the case is listed as needing a race or a slow enough machine |
| A scene cannot be set | Passing: a case could rot unseen. Failing at once: two cases needed a second try in four full runs | Six tries, and then it fails. A scene that needs speed is excused on a busy machine |
| A fixed bug shows | Discarding the verdict if the machine had stalled, which is rerunning until it passes | It fails |

About half of the cases are listed as `by_chance`. That is from reading them, and errs on the safe side: only A90 and D160 were seen to miss their bugs.
The cost is that a stale mark on one of those is only reported.

## Isolation

A case's files are in memory, since D160 alone writes 5 GB, and other tests' syncs would wait behind that.
We expected some races to need a real disk's delay. Each still showed, though A90 may show less often.

It did hide A88. The directory had become a mount point, so the node left a note in `/var/tmp`, which outlived the case's "new container".
Each case now has a `/var/tmp` of its own, and so has each of A88's containers.

## Figures

These are with the dev profile, on 22 cores whose load average was mostly 90 to 180.

| Run | Result | All cases' times together |
| --- | --- | --- |
| `.ci/bugs` on 3dcb6e1e, without B89 | 184 of 187 showed their bugs. The rest were A88, A90 and D160 | 59 minutes |
| The same with `--control` | All 187 held, each at its first try | 33 minutes |
| B89, which passes 270 GB through TLS | It showed in three runs of three | 8.6 minutes twice, and 13 once |

So from about eight jobs on, a run takes as long as B89.
