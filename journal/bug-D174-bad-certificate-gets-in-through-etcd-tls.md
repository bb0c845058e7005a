# D174. A bad certificate is used after all if `etcd_tls` names the same files as `tls`

An independent check of the operator's tools found it on b27e8722. It came with D133's fix.

**How it shows.** `etcd_tls` has the same `ca`, `cert` and `key` as `tls`, as when the steps for etcd's client certificates are followed with the node's own. A renewal puts in a certificate of another authority.
Each node logs that `nothing changes`, but shows that certificate. `status` then reaches no coordinator, and a worker that is restarted never rejoins. In one run, every gateway failed at least half of its writes 15 s later.

Promise: operations.md, "A certificate that does not fit its key, its `ca`, the name `tidemark` or the date is logged, and the node keeps the last good one". P20.

**Cause.** `follow_files` (crates/node/src/access/files.rs:45) follows the two sets apart, and gives etcd's only `check_for_client`. But `stand_in` (crates/runtime/src/tls.rs) is keyed by the paths, so what etcd's follower accepts replaces the node's own set too.

**Proposed fix.** Have `tls_sets` leave out the second set if it equals the first.

**Fix.** As proposed.

**Test.** `D174_bad_certificate_gets_in_through_etcd_tls.py` in `tests/bugs/cases`.
