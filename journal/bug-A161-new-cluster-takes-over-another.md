# A161. A new cluster takes over the one that had its address

An independent check of the operator's tools found it on 06706720.

- **Promise:** clusters are kept apart (P164), and confirmed data is never lost (P18).
- **Trigger:** a machine that ran a coordinator dies or is removed. Its address passes to a new, blank cluster, with the same secrets or none.
- **How it shows:** the new coordinator leads the first cluster. The new cluster's clients read that one's keys, and a `FLUSHALL` there empties it.
- **Cause:** the first cluster's workers still call that address. A coordinator with an empty store takes the record of whichever cluster calls it, since that is how a lost store is written again.

**Fix.** An empty store takes a record only if a worker of that cluster has joined from where the config lists it. Otherwise it waits, and `init` and `status` say why.
Comparing only the clusters' names was not chosen, since two configs may both have the default.

The first fix also took a record that had a second machine where the config lists it. An independent check then lost the data again, with two dead coordinators' addresses, so that rule is gone. The same check found [D202](bug-D202-lost-store-and-late-names.md).

**Cost.** The new cluster does not start until the first one's nodes have been restarted without that address.
A coordinator that has lost its store and its disk must be restarted if every other node's address has changed since it started ([D207](bug-D207-lost-store-and-stale-names.md)).

**Tests.** `A161_a_new_cluster_takes_over_the_one_that_had_its_address.py` and `A161_a_new_cluster_has_two_of_anothers_addresses.py` in `tests/bugs/cases`.
