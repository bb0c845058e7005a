# A21. One flipped bit on one member of etcd becomes the record

**How it showed.** In a review of [A1](bug-A1-old-disk-votes.md) and [A2](bug-A2-one-lost-disk.md). Three machines were stopped, each with a member of etcd, and one bit of the entry `cut` was flipped in one member's
database. A coordinator read that member and claimed with what it gave. Both other members and every witness were then overwritten with a position that no log has, and that shard never loaded again.

**Cause.** A member of etcd gives what is on its own disk, and verifies none of it. The embedded store and the witnesses' files have checksums, but the entries in etcd had none. The witnesses did not object, since the term and the mark were intact.

**Fix.** The key `head` has a fourth word, a checksum of itself and every entry. A member whose answer fails it is passed over, and so is one whose head is missing or unreadable. If every member fails it, the store counts as empty.
The next claim then takes the witnesses' record, and writes all of it as a new generation.

**Tests.** `a_damaged_entry_in_etcd_is_read_from_another_member_or_else_the_store_is_empty` and `a_store_in_etcd_that_has_no_checksum_is_read_and_is_given_one`, in `stores.rs`. Both failed before the fix.

**Cost.** Up to 21 bytes and a hash of the changed entries for each swap. A store of an earlier release is read unverified until its first swap, and an earlier release cannot write to one that has a checksum.
The damaged member is not mended until the entry next changes. The coordinator names it in its log.

**An independent attempt.** By reading, and by rerunning its tests. It considered a flipped bit in each word of the head, in its spaces and in a key, damage on every member, and a store of an earlier release. Nothing was found.
