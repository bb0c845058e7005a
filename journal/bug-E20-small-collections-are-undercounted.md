# E20. Lists and sorted sets of one element take more memory than is counted

**Open.**

**How it shows.** A store of 200,000 lists of one element allocates 1.63 times what it counts toward `max_memory`. With sorted sets it is 1.32 times. The allocator's own overhead comes on top.

**Cause.** A list is counted by its elements, but its B-tree allocates a whole node for the first. The sorted set's share was not traced.

**What would fix it.** Count a list's first node whole. That would put some clusters that fit their limit today past it. It was not built.

**Test.** `collections_of_one_element_take_about_the_memory_that_is_counted` in `crates/store/tests/counted_memory.rs` is expected to fail.
