# A646. A replaced cluster that starts again confirms writes

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** A cluster that was down during the promotion started again, and confirmed 44 writes in 0.3 s before it read the mark.

**Cause.** Nothing waited for the leader's first read of the index.

**Fix.** A claim that follows no leader closely writes the record closed, and the leader opens it once it has read the index's end. [Journal 1040](1040-one-cluster-serves.md) has the design.

**Cost.** A start takes one read of the index more, and waits for the operator if the archive is away.

**Test.** `A646_*.py` in `tests/bugs/cases`, and `crates/cli/tests/archive_faults.rs`.
