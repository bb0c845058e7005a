# A37. A36 remained if the clocks had been fast until the upgrade was backed out

**Found by** the independent check of the fix for [A36](bug-A36-back-out-and-a-lost-store.md), on real processes, in 8 runs of 24.

**How it showed.** As A36, but the clocks were an hour ahead until the back-out. The second upgrade was `healthy`, and lacked the writes that the earlier release had confirmed since.

**Cause.** A worker reported one mark of the earlier release, and chose it by its time. A slot from before the first upgrade had the later time, and hid the one with the higher count.

**Fix.** It reports both the highest and the latest.

**Test.** `an_earlier_releases_mark_is_not_hidden_by_an_older_one_from_a_fast_clock` in `crates/server/src/worker/witness/tests.rs`. It fails if only the latest mark is reported, as it was before. The independent check's case was then refused in eight runs of eight.

**Cost.** One more mark in the join of a disk that has been upgraded.

**An independent attempt.** A check made 17 back-outs, 16 of them with fast clocks, and all were refused. Seven plain upgrades with a lost store kept their writes.
