# 911. The time of a commit on many machines

**Problem.** On [128 machines](802-what-makes-commits-late.md), half the shards had reported 35 ms after a version ended, all after 98 to 133, and the cut was announced after 173 to 212.
On 183 at light load, with relays, those were 18, 55 and 115. So the leader's side was as long as the wait for the last machine.

## Method

The simulator's `commit_times.rs` has 128 machines with 256 shards, zones and mirrors. A packet waits up to 6 ms at each end, and each machine loses 7% of its time. One in twelve has 20 ms, and loses half.
That gives 20 to 26 ms for half the reports, and 85 to 100 for all. Its store and witnesses are quicker than the real ones were, and processor time is free there. **None of the figures below is from real machines.** In [a later run](900-a-thousand-machines.md) on 500, a cut was announced 27 ms after the last report.

They are a client's time from reply to commit, as the mean of three seeds' medians and p99s, in ms. The test that printed them is in ebfd6e36:

    NODES=128 RELAYS=1 PLANT="witnesses use relays" cargo test -p tidemark-verify --lib print_commit -- --ignored --nocapture

| | No relays | With relays |
| --- | --- | --- |
| Before | 153, 201 | 218, 282 |
| Commits overlap, alone | 152, 201 | 217, 276 |
| Versions keep their schedule, alone | 147, 195 | 208, 267 |
| Both | 146, 192 | 203, 258 |
| Both, after a longer warm-up (`WARM_MS=7000`), as are the rest | | 201, 258 |
| And workers leave slow relays | | 194, 248 |
| And witnesses use no relay | | **171, 223** |
| With no slow machine, before that last step | 100, 140 | 130, 171 |

## What was built

- **Witnesses use no relay.** Their round trip had four crossings, and a record of 90 kB went down nine of the relays' connections ahead of the cuts. This applies from four workers for each witness.
- **Workers leave a slow relay.** Relays were chosen by their ids, so one in twelve was on a slow machine. Each now tells the leader its mean round trip. With two of eight relays 40 ms away, this gains 22 ms.
- **Versions keep their schedule.** A version's timer began when it opened, so a machine that was late once stayed late until it heard of the next. That was a fourth crossing. No wall clock is needed: a schedule only ever moves earlier.
- **Up to three commits overlap,** and none needs a free store to reach the witnesses. `models/lagging_store.py` now allows that. We had guessed 40 to 80 ms, but it gains nothing while a commit's round is shorter than a version.
  With 25 ms a packet and a store of 36 ms, it took 372 and 470 ms to 345 and 418. The real rounds took 43 to 60 ms, so it stays.
- **A new mirror stream is a commit, and a delta.** It was a change of layout: etcd got the whole backlog and every stream first, and then nine witnesses got them. At 8,192 shards that is about 200 kB, by count, each time that any worker takes another mirror.
  The record's format is the same but for entries `streams/N`. An earlier release overlooks them, which is harmless, since no stream outlives a restart.
- **A large cluster reviews placement every 100 ms, unless there is news.** In a profile of `bench-cut --shards 8192`, reviews took about a third of the leader's time, in pieces of 8 ms, and placement and the witnesses were two thirds of that.
  In three alternate runs on a crowded machine, the leader took 0.90 to 0.92 of a core before and 0.68 to 0.84 after. From report to cut, p50 was 37, 28 and 20 ms before, and 21, 13 and 21 after. Those builds also differ by others' commits.

**What it costs.** The leader has nine more connections. A placement step that waits for a timer may be 75 ms later among 1,000 workers. A part of the record has 28 deltas at most, and not 40.

**Tidying.** `standby/mod.rs` gave its rivals' claims, its watch on the store and the witnesses' records a type each, and went from 716 lines to about 600. `timing.rs` now has the timeouts that decide who leads, and asserts how they relate.
The hundred others each serve one component, and stay beside their reasons.

**A false verdict that the new timing showed.** Two stories of a full link began to fail. With any one of these changes taken out, some of nine seeds still blamed the throttling machine, so the margin was too thin.
Its steady lateness was about the limit of five leases, which is now eight for as long as it throttles. And once, we infer, word of its throttle came after the verdict, so a machine whose reports are not heard gets a lease more.

## Not built, in order of worth

1. **Take the shards off the slowest machines.** The last row bounds the gain, at 46 to 64 ms, and on 500 machines the tail was 54 ms. The rule for sick machines would also move their copies, and bring all back after 40 s. It needs a move of owners alone, and a trial on real machines, since load can make a sound machine last.
2. **Copies report to the leader.** It would save a slow owner two of its three crossings, which we put at 35 ms here. But among 1,000 machines some shard's two other copies are both slow, and the leader would have to judge streams that only owners know.
3. **Prompt witnesses.** The fifth of nine is already the median machine.
4. **The note to etcd beside the witnesses.** [245](245-the-leaders-work-follows-change.md) shows why that is unsound, unless a claim could find the positions in the logs.

**Tests changed.** The stories of `disputes.rs` start three nodes and require that none claims. One now failed since the third started 16 ms after the two witnesses, which may rightly claim. They now hold a witness's disk until all have joined.
`a_disk_that_stays_full_or_frozen…` asked for `healthy` at exactly 20 s. One seed was mended by 13 s, and was refilling a sound copy just then. It now asks for `healthy` with no copy on that disk in the last 3 of the 20 s, and still none at their end.

A leader whose zone loses large packets gave way after 19 s or so, with or without these changes, and one seed then passed its test's limit of 20. It now waits 6 s for a standby's answers to hold, and not 8, since its fault has already lasted for seconds.
