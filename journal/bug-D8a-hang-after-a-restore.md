# D8a. A native client hangs without a word after a restore

**How it showed.** Every call of a client that had outlived its cluster waited for ever, on new sessions too.

**Cause.** It refused the new cluster's workers, and only logged that.

**Fix.** After two seconds with no news from any worker, it does again what it did to connect (`api/search.rs`). If its gateway leads to another
cluster, the client stops. Commands under way are in a final doubt, and all other calls fail as ended, with the advice to connect again. A client that
was given workers and no gateway stops only if most of those that it asks belong to another cluster, since one address may be reused while its own
cluster is only down. A copy or a rewound cluster counts as another, as it does for tokens: it has the same id and a new key.
So does one that has gone back to a snapshot of its disks (A11).

**Tests.** `a_client_says_so_when_its_gateway_leads_to_another_cluster_or_to_a_copy_of_its_own` in `crates/client/tests/sessions.rs`, and the shared
scenario `test_no_session_goes_on_in_a_cluster_that_has_taken_the_place_of_its_own`.

**Cost.** A client that is cut off connects to its gateway about once a second. One that has stopped stays so, even if its own cluster is put back.

**An independent attempt to break it.** By reading, it found no history of the client's own cluster that is taken for another. Until the search ended, a copy at the same addresses ran the client's requests, which is [A17](bug-A17-snapshot-runs-a-clients-requests.md).
