# A140. Others' writes make a delayed chain's `ZREM` too much work

An independent check found it. It is a sibling of [A135](bug-A135-grown-key-makes-a-chains-step-too-much-work.md), and far rarer: the command must be near the limits on arguments and on a chain's size.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it", and a chain "stands in part only if an operator gives up one of its shards" (contract, Chains).
- **How it shows:** with one copy, a chain takes a fee, and ends in one `ZREM` of 1,048,000 names from an empty board. A machine dies under it. Others then add those members, and none waits. The step gets `ERR too much work`, and the fee is not paid back.
- **Repeated:** 3 of 3, and also on the earlier build. With 100,000 members added, 0 of 1. Two `ZREM`s of 750,000 shorter names each ran whole.
- **Cause:** `ZREM` holds only its key's type (crates/store/src/holds/access.rs:107). A name that is present costs nearly four times an absent one, and a step has only twice the bound of its check (crates/worker/src/shard/steps.rs:22).
- **Proposed fix:** raise `MAX_STEP_WORK` above what any command of 16 MiB can cost by its names, or let a step with very many arguments need its key unchanged.

**Fix.** A removal of over 256 names limits others' additions as a trim does.

**Test.** `A140_others_fill_a_key_until_a_chains_zrem_is_too_much_work.py` in `tests/bugs/cases`.
