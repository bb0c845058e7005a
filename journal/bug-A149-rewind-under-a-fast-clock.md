# A149. A rewind under a fast clock gives up commits that were made after it

[An independent check of the limits](645-the-arguments-and-limits-checked.md) found it. It is what the fix of [A27](bug-A27-abandoned-rewind-and-a-wrong-clock.md) left.

- **Promise:** P35, and "evidence of later commits is never destroyed".
- **How it showed:** a lone node's store is rewound while the clock is a day ahead. Before any start, the operator puts the earlier store back, and the node confirms a write. Later the rewound store comes back.
  The cluster was `healthy` and gave the old value, though the node's disk had the write. With a right clock it refuses to serve.
- **Cause:** until the first claim, `Rewound` (`crates/coordinator/src/rewind.rs`) took every record that is dated before the rewind to have been given up.
- **A first fix** stored the eras of the records on the command's machine, and disputed only those nodes. If that whole machine went back, the time alone still judged the others.

**Fix.** A rewind gives up the eras that it could read, and no others ([731](731-no-clock-orders-two-histories.md)).

**Cost.** If other machines went further than the command's, `accept lost-commits` is a second step.

**Tests.** Both `A149_…` cases in `tests/bugs/cases`, and `a_rewind_gives_up_what_it_could_read_and_no_more_whatever_the_clocks_say` in the coordinator.
