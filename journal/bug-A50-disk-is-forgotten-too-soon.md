# A50. A disk that had gone was forgotten before its data was back underneath

**Found by** the independent check of the fix for [A49](bug-A49-brief-mount-is-noted-for-good.md), on real processes. That fix had caused it.

**How it showed.** A disk was mounted over a running node, took a confirmed write, and was unmounted. The node was killed just after that, and its next start served the old value, in 5 runs of 22.

**Cause.** The note was deleted at the first look after the unmount, and the node wrote its files underneath some milliseconds later.

**Fix.** The note stays until the node has been back underneath for 5 s. A start before that waits for the disk, and its warning now says that the files underneath may be the newer.

**Test.** A49's test also requires those 5 s, and failed before the fix. In three runs of the independent check's case, the node waited for the disk.

**Cost.** After a stop within those 5 s, an operator must choose between the two directories. The fix rested on a time alone, which left [A51](bug-A51-disk-underneath-stalls.md).
