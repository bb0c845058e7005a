# Mirrors under faults

[Mirrors](220-mirrors.md) are to keep a machine's failure from the other machines' sessions. Do they, and would the tests notice if they did it wrongly?

## Real processes

Nodes were processes on one heavily loaded machine, with two copies, a debug build, and 10,000 sessions that sent 20,000 checked operations a second. So the counts of sessions say more than the times.

| Nodes | Fault | With mirrors | Without |
| --- | --- | --- | --- |
| 8 | One is killed | 0 sessions rolled back | 5,660 |
| 8 | One after another pauses for 0.3 s | Commit p99 73 ms | 332 ms |
| 32 | The same | 99 ms | 283 ms, in an earlier run |
| 32 | One is killed, cut off or paused, and in some trials it led | 0 to 4 in the first 7 trials, and 0 in each of 20 later ones | 57%, in an earlier run |
| 18 | A zone of 6 is cut off, 3 times | 0 | |
| 16 | One is killed while 1% of packets are lost | 0 in 16 trials of 20, and else 2, 4, 7 and 44 | |

On 32 nodes the lost shards answered after 0.72 to 0.93 s, or 1.2 to 1.35 s if the leader went with them. The others paused for at most 0.13 s.

When the zone was cut off, clients saw a commit p99 of 274 to 1,524 ms, though the simulator's story of the same fault asserts that commits go on. We infer that a client's feed of cuts came from
a worker in that zone, and that each try at another took its 400 ms timeout. That is not mended.

The C client's scenarios ran on three nodes with two copies. All 35 pass without mirrors, and 29 with them. The other six kill a worker and demand that an uncommitted write be lost, and were told of no loss.
That is what mirrors are for, but those six do not go on to look for the write. [A later check](223-mirrors-loose-ends.md) did, and found it.

Not run: 128 nodes, and a delay between zones.

## What went wrong

- **One kill in eight, with packets being lost, rolled back 63%.** A mirror opens its links to the copies when it has an offer to make. We infer that one lost its SYN, which the kernel repeats only after a second,
  when the leader had given up. Now the mirror greets such a link, and replaces it after 80 ms of silence. The last row above is from after that.
- **The leader suspected a shard only if few were late,** which cannot hold when a third of the machines go together. It now compares each with the median.
- **A token's commit point did not rise with a partial commit.** A first attempt left that hole open. The cut now counts partial commits.

## The simulator

`sim --mirrors` draws the usual faults. About 3,000 seeds were clean: plain, with rollbacks in place of successors, with chains, with queues and with scripts. With the switch off, 60 old seeds ran exactly as before.

Later sweeps with `--cluster-clients` ran 2,200 more, and **two failed,** both with `--chains --on-crash rollback`, and both because the cluster was not healthy within 10 s. Without mirrors, 1,500 such seeds were clean, which is too few to tell the rates apart.

- Seed 31009 drew the corner of [E65](bug-E65-story-draws-limits-that-no-copy-can-meet.md): an 8 kB window and 20 kB of retention, over disks that take 30 ms. A drain never ends.
- Seed 34402 is [D87](bug-D87-old-failure-outlives-its-cause.md): a slow refill, during which the status gives a failure that has passed.

Random faults caught few planted bugs at first. A mirror is rarely behind its owner when a fault comes, and nearly every rule is about that moment. So there is now a fault that lets an owner outrun its mirror before it is lost.

- Eleven bugs are planted in stories, each pinned to seeds that are clean without it. Each shows in 6 to 20 seeds of 20.
- One more takes away only the benefit, which the stories check too.
- Sweeps catch eight more within 300 seeds.
- The simulator did not catch "an offer outlives a move" or "an acknowledgement outlives its world-line". The model check and a test of the client cover them.
- "A lane is judged by whole versions" showed in so few seeds that the next change to timing hid it. A test of the gateway alone replaced it.
