# D141. A rewind by root leaves a store that the service cannot open

**Fixed.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `sudo tidemark rewind` says `Rewound. Start every node.`, but the coordinator then cannot open the store, and blames the disk.

Promise: P61, and the steps under "Rewind". The guide runs the nodes as the user `tidemark`, and says to run commands "as a user who can read the secrets", which root is.

Trigger: a rewind of an embedded store by root, in a cluster that is deployed as the guide says.

**Cause.** The store is written again as a new file of mode 0600 (`rewrite`, crates/node/src/stores/embedded.rs), which belongs to whoever runs the command.

**Fix.** When root opens or rewrites a store, it gives the files to the owner of their directory.

**Test.** `D141_a_rewind_by_root_leaves_a_store_that_the_service_cannot_open.py` in `tests/bugs/cases`.
