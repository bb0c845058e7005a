# The log comes first

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**The problem.** With values of several KB, logged at about half the disk's speed and in bursts near all of it, 13c9553 took 2 s to commit, and held replies for 1.5 to 3.6 s.
Snapshots keep pace with the log, so they were fastest just when it needed the disk. And once anything has been uncommitted for `--max-loss-ms`, every request is held, however small.

**What gives way, in order** (414f70a). The figures from when this was written were lost, so its parts have not been timed apart.

1. *Snapshots* pause while a sealed version has waited 25 ms, until the files are 2.75 times the data, or 4 times on a disk with room to spare. A burst is paid for afterwards.
2. *Large writes*, of 1 KiB or more, are deferred once a version has waited a fifth of `--max-loss-ms`. They get what the disk has lately written in three tenths of that time. So
   the backlog stops short of the bound that holds small requests.
3. A node has at most 16 MiB of writes under way, so that the coordinator's store and the witness's mark do not queue behind a whole burst.
4. Scrubs and filings take turns, and no local migration begins behind a backlog.

**Half of a disk is nearly all of it.** On a virtio disk with `discard`, eight threads wrote and synced 2 MiB at a time, in one run of 1.5 s each:

| Appending | And deleting as much | The same, after `fallocate` | Over old files |
| --- | --- | --- | --- |
| 3,310 MB/s | 2,348 | 2,276 | 3,175 |

Whatever is logged must be deleted later, and snapshots add at least a third. So such a disk sustains a log of about 53% of its sequential speed. Writing over old files would raise that to 72%,
and is not built for the reasons in [journal 59](59-compaction-and-the-commit-tail.md). Mounting without `discard` should do the same, and was not tried.

**Past that limit** (`SCALE=0.33 python3 scripts/performance bursts 1.5`, one run on a shared machine), a log of 2.1 GB/s on average was offered to that disk, which took 1.9 GB/s in all.
The large writers fell 4 s behind. Commits took 647 ms at worst, and a bystander's small writes 21 ms at p99 and 47 at worst. But **the files reached 12.6 GB for 1 GB of data**. A worker
takes one snapshot at a time, and old files go only when its end is committed. So under overload the files hold some eight seconds of log, however little data there is.

**Against 13c9553, in turn,** on a quiet EPYC (`bursts 0.5 12 big-saves`). **This is not the load that we meant to offer.** The script's probe of 1.5 s found 4,891 MB/s, probably the host's cache, and the disk
then sustained 580 to 1,060. So the log was offered about three times what the disk could take, and the large writers fell 12 s behind in both builds.

| | Commit p99, s | A bystander's small writes, p99, s | Files, GB |
| --- | --- | --- | --- |
| 13c9553 | 3.1, 4.0; in the third run the bystander's script failed | 10.5, 8.4 | 18, 18 |
| 54f2435 | 1.5, 1.3, 1.7 | 0.98, 0.80, 0.99 | 15, 17, 19 |
| The same, `big-bursts`; `big-spikes` | 1.4; 1.4 | 0.85; 5.1 | 17; 14 |

That is better, but **at such an overload commits pass one second and small requests are held**. We did not find why the deferral of large writes failed to prevent it.
**Half of the sustained speed, which is the target, was not measured.** To do so, give `bursts` the disk's speed as its last argument.

**Since then** [journal 183](183-a-window-for-large-writes.md) has measured it, found the causes, and replaced the first three rules above. It also found that the bystander's times here were overstated.
