# E941. Without etcd, the coordinator's zone confirms writes alone if it is cut from the others one by one

**Open.** An independent tester of the fixes of A603 and A604 found it. 0.4.0 has it too.

- **How it showed.** Four machines were in three zones, two of them beside the only coordinator. That zone was cut from the second, and ten seconds later from the third. It then confirmed 246 writes that only it held.
- **Cause.** With no standbys, `is_gone` in `health/absence.rs` takes the leader's own word that a node is lost, though the third zone's workers still reach it.
- **Attempt.** None yet. The other zones' workers could answer the roll call, as standbys do.
- **Test.** `E941_*.py` in `tests/bugs/cases`, expected to fail.
