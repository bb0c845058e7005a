# D23. A sorted set keeps deleted members, and does not count them

**How it showed.** 400 members of 10 KB were deleted from a sorted set, with short ones left between them. The store counted 45 KB, and kept many of the long names. Repeated, that takes a worker far past its memory limit.

**Cause.** Each branch of the tree has a floor, which is a copy of a member, and stays for as long as its branch does. The copies' bytes were never counted. It was so at 253b789 too.

**Fix.** The tree counts its floors' names, so the limit covers them. They go when their leaves merge.

**Test.** `a_sorted_set_counts_the_copies_that_it_keeps_of_deleted_members` in `store/src/tests/shrinking.rs`. It failed before the fix.

**Cost.** A sorted set of long members is counted as about 4% larger, which it always was.

**An independent attempt to break it** was by reading, and found nothing. Each place that adds, replaces or drops a floor counts it, and the split of an inner node counts only its one new copy, so the count cannot underflow.
