# 941. Three stricter checks

Someone who did not write them [found them weak](901-a-deadline-that-forgot-a-wait.md).

The stricter checker objected to nothing in CI's 6,400 seeds with chains.

| Check | Was | Is |
| --- | --- | --- |
| A stray `OOM` of a name that two chains share | Always excused | Excused only if it was sent before the outcome was replied. A new test of the checker has both orders |
| A disk that stays full or frozen | Healthy at one look of six, and no copy on that disk at that look and the last | No copy there at any of 30 looks, and healthy at all of them. If the seed's tiny limits spoil a look, it must still be healthy at one, and then at all 30 with the usual limits. That happened in 1 run of 15, which was healthy at 27 |
| Seed 34402, for [D87](bug-D87-old-failure-outlives-its-cause.md) | It only had to pass | A story of the same name. A copy's syncs fail for 2 s, and its refill must still be going on 5 s later, without the blame. It fails with the pardon taken out |
| Seed 1000097, for [E188](bug-E188-copy-left-behind-twice-stays-failed.md) | A case that only had to pass | Deleted. It leaves no copy behind any more, and passed with the bug planted. CI's sweep runs that very seed with the same options, and the bug's story asserts its scene |

We did not make the two seeds assert their scenes. Any change of timing gives a seed another story, so such a test would fail for no fault.
