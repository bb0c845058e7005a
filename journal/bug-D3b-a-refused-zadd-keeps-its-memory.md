# D3b. A refused `ZADD` keeps the memory that it took

**How it showed.** Two `ZADD`s that were refused with `OOM` left a worker with six members at its limit, for good.

**Cause.** Undoing a command, or a version, removes its members one by one, and that freed nothing (D3a).

**Fix.** As for D3a. Like a plain set, it keeps only the empty segments of its table, about 70 bytes for each 500 members that it had.

**Test.** `a_refused_zadd_keeps_no_more_memory_than_a_refused_sadd` in `store/src/tests/shrinking.rs`.

**Cost.** That of D3a, while undoing.

**An independent attempt to break it.** It read the compaction that undoing now shares with D3a, also with stale hints from prefetching, and found nothing.
