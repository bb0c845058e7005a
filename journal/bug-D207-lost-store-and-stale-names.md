# D207. A lost store is not written again if the other nodes' names were stale

**Open.** An independent check found it on 95dc975a. [A161](bug-A161-new-cluster-takes-over-another.md)'s fix brought it in, and lists it as a cost.

- **Promise:** P20, and recovery.md: "A store that is missing, empty or old is written again from the witnesses".
- **Trigger:** as in [D202](bug-D202-lost-store-and-late-names.md), but the other nodes' names still give their old addresses when the coordinator starts.
- **How it shows:** nothing is served until its node is restarted, which `status` advises.
- **Cause:** `Site::nodes` is resolved once, and `Evidence::note_address` excuses only a name that did not resolve.
- **Proposed fix:** look the names up again while refusing. It was not tried.
- **Repeated:** 3 of 3. It holds if the names are current from the start, and before that fix.

**Test.** `D207_a_lost_store_is_not_written_again_if_names_are_stale.py` in `tests/bugs/cases`.
