# A36. A30 remained if the store was lost before the second upgrade

**Found by** the independent check of the fix for [A30](bug-A30-upgrade-after-a-back-out.md), on real processes, in five runs of six with one node, and in two of sixteen with three nodes and two copies.

**How it showed.** An upgrade was backed out, the earlier release confirmed more writes, and its store was lost. The next upgrade wrote the store again from the first upgrade's record, and those writes were missing.

**Cause.** With no store, only the earlier release's marks show that it went on. A node reported one mark, and preferred any that had a term. So a slot that another of its workers had written during the first upgrade hid them.

**Fix.** A worker's join also gives the newest mark on its disk that has no term.

**Tests.** `an_earlier_releases_mark_is_not_hidden_by_another_workers_record` in `crates/server/src/worker/witness/tests.rs`, and A30's test, whose disk now has both kinds of mark. That one failed before the fix.
The independent check's case then kept every write in twelve runs of twelve.

**Cost.** An optional field in a join, within protocol 7.

**An independent attempt.** A check made 52 back-outs, 34 of them with a lost store or disk, on one to nine nodes. None lost a write, and none of 28 plain upgrades was refused. With wrong clocks writes were still lost, which is [A37](bug-A37-back-out-and-a-fast-clock.md).
