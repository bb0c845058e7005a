# D3a. A trimmed sorted set frees no memory, so `OOM` never ends

**How it showed.** A leaderboard grew to the memory limit. With 60% of it removed, every write still got `OOM` until the worker was restarted.

**Cause.** The tree kept its freed leaves and inner nodes for reuse, and gave memory back only when the whole set went.

**Fix.** Once more than one leaf in 32 is free, a removal moves the last leaf into a free one, and the arena gives back its end. Inner nodes are moved in the same way.
A removal moves two of each at most, so there is no long pause. The memory is really freed, and not just left out of the count.

**Tests.** `a_sorted_set_gives_memory_back_as_it_is_trimmed` and `a_sorted_set_keeps_its_order_while_its_nodes_are_moved_down`, in `store/src/tests/shrinking.rs`.

**Cost.** While a set shrinks, each removal moves about one other member. Changing a score moves none. The table of members still shrinks only below a quarter full.

**An independent attempt to break it.** It checked order and ranks against a model while sets of 30,000 members, many of them tied, were emptied in four ways and filled again. All were right. Keeping one in 1,000 of 200,000 members left 7% of the memory, and hashes, sets, lists and keys left less. The floors' names were not counted, which is [D23](bug-D23-floors-are-not-counted.md).
