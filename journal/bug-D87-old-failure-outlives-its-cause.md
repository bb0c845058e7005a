# D87. A copy that waits for a refill is blamed for a failure that has passed

**Fixed.** The test is `a_copy_is_not_blamed_for_a_failure_that_has_passed`. It loses no data and changes no answer.

**How it shows.** `tidemark sim --mirrors --cluster-clients --chains --on-crash rollback --seed 34402` is not healthy 10 s after its last fault.
Node 1's syncs fail from 1.5 s to 4.8 s, and its last such failure reaches the owner at 4.4 s. At 15.9 s the status still gives that failure. At 12.4 s the leader condemns the copy, and begins another on node 3.

**Cause.** There are two, and only the first is the product's.

- The owner keeps a copy's last failure (`trouble` in `crates/log/src/writer/copy.rs`) until the copy is whole and takes a write. So a copy that needs a refill is `Failed`, and not `Refilling`, until the refill ends. After 16 leases the leader condemns it and shuns its node.
- The refill is slow because of the tiny limits that the seed drew, over disks that take up to 30 ms a turn. The owner's snapshots were blocked on their window in nearly every sample, while the shard grew from 100 to 490 kB.
  A compaction began at about 5.3 s without node 1, and took 5.4 s. The refill had to wait for it, and had not ended 5 s later. Once the writes stop, the cluster is healthy in 0.96 s.

**Without mirrors.** Neither piece of code knows of mirrors, so it should happen without them, whenever a refill is long. That is only argued: in two small stories without mirrors, the copy was well within a second of its disk.

**Fix.** A copy that is open, can be written and waits for a refill is pardoned a failure that is 3 s old. That happens once until the copy works, so a disk that fails every refill is still condemned.
The seed passed as it was, and [a story](941-three-checks-made-stricter.md) has since taken its place. `a_copy_that_awaits_a_refill_is_pardoned_an_old_failure_but_only_once` in `crates/log/tests/repairs.rs` has both halves.
