# Work that is set aside

**What it is.** Commit e20c5aa holds, as one commit, all the work that followed 253b789. Its own history ended at 4ed09d7, and was not kept.
Commit 1ca2f82 puts the tree of 253b789 back on top of it.

**What it built.** Chains of writes across shards, Lua scripts, pub/sub, streams, blocking commands, `WATCH`, numbered databases, named users, `import`,
upgrades one node at a time, zones, a web page, shared memory for local clients, and a division of `crates/server` into several crates.

**What it measured.** On one machine of 32 vCPUs the main job held 13.2 to 13.6 million operations a second through shared memory. Over TCP it held 9.8 to 10.2 million,
which was no gain over 13c9553. The async client reached 6 million. The largest run had 256 servers. Its `docs/performance.md` has every round, and its journal, from entry 109 on, has the decisions.
None of those figures describes this tree.

**Why it does not ship.** CI refused it, for a test that also fails now and then at 253b789. More important, about fifty bugs were then reproduced at 253b789, some of which lose committed data, and many were
in the newest code. Another 55,000 lines that nobody outside had checked would have brought more. From 1ca2f82 on the project takes only fixes.

**What was brought over.** Its notes were read for bugs that 253b789 has too. Each of those has a number and an entry of its own, which says where it came from. These were left:

| From its journal | Why |
| --- | --- |
| 175, 188: blocking commands, chains and `SUBSCRIBE` that wait too long | This tree has none of them |
| 180: a list element of exactly 64 MiB cannot be loaded | Only `SORT … STORE` could make one |
| 180: a worker's uncommitted bytes are added up only after a long turn | Here that sum holds back only long writes, and each of those causes it to be added up |

**How to bring it back.** `git diff 253b789 e20c5aa` is the whole of it, and `git switch -c features e20c5aa` gives the tree. It moved most files of `crates/server`, so the fixes that
followed 1ca2f82 will not merge by themselves. Take one feature at a time onto the fixed tree instead. Its store is of format 7 and its protocol differs, so neither can be opened by this tree, and the number of its format must be chosen anew.
