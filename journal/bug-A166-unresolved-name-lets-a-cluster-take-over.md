# A166. A new cluster with an unresolved host name takes over another

An independent check found it on 95dc975a. It is [A161](bug-A161-new-cluster-takes-over-another.md), by way of [D202](bug-D202-lost-store-and-late-names.md)'s fix.

- **Promise:** P18, and recovery.md: an empty store is written only once a node "has joined from its address in the config".
- **Trigger:** as in A161, but neither config sets `name`, and the host name of the new cluster's second node does not resolve yet.
- **How it shows:** the new cluster's clients read the first one's keys, and a `FLUSHALL` there empties it.
- **Cause:** `Evidence::note_address` trusts any caller that has the id of an unresolved node and an equal `name`. Small ids and the default name are common to most clusters.
- **Fix:** D202's fix was undone, since an outage that a restart ends is the lesser harm.
- **Repeated:** 3 of 3. It holds if the host name resolves.

**Test.** `A166_a_new_cluster_with_an_unresolved_name_takes_over_another.py` in `tests/bugs/cases`.
