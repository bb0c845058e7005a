# A149. A rewind under a fast clock gives up commits that were made after it

**Open.** It is fixed for the disks that the rewind can read. [An independent check of the limits](645-the-arguments-and-limits-checked.md) found it. It is what the fix of [A27](bug-A27-abandoned-rewind-and-a-wrong-clock.md) left.

- **Promise:** P35, and "evidence of later commits is never destroyed".
- **How it showed:** a lone node's store is rewound while the clock is a day ahead. Before any start, the operator puts the earlier store back, and the node confirms a write. Later the rewound store comes back.
  The cluster was `healthy` and gave the old value, though the node's disk had the write. With a right clock it refuses to serve.
- **Cause:** until the first claim, `Rewound` (`crates/coordinator/src/rewind.rs`) took every record that is dated before the rewind to have been given up.
- **Fixed:** the command now stores the eras of the records on its own machine, as A27's claim does for the witnesses (`GivenUp`). If one of those nodes shows the first claim progress in another era, the coordinator refuses, whatever the times.
- **Cost:** an operator who gives such a node a newer disk between the rewind and the start may have to rewind again.
- **Still open:** the command cannot read other machines. If its whole machine goes back to just after the rewind, or its node answers only after the first claim, the time alone judges the later commits.
- **Considered, and not built:** dispute every commit that the rewind did not see. After an ordinary rewind of an old machine the other disks look just the same, so that would need `accept lost-commits` as a second step.
  That changes the procedure of the last resort, and was too large a change to check in the time left.

**Tests.** In `tests/bugs/cases`, `A149_a_rewind_under_a_fast_clock_gives_up_later_commits.py` guards the fix. `A149_a_fast_clock_gives_up_commits_on_a_disk_that_the_rewind_did_not_read.py` is expected to fail.
