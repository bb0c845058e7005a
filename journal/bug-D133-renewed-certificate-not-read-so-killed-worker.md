# D133. A renewed certificate is never read

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** A certificate that was renewed in time is never read. Once the old one expires, a killed worker costs a rollback and never rejoins.

Promise: P50, P20; P64 as well, since `status`, /health and /metrics say that the serving cluster has no leader.

Trigger: the guide's certificate, which lasts 365 days. It is renewed in place by the same command and authority, as certbot or cert-manager would. No document, warning or metric says that it runs out, or that a restart is needed.

**Cause.** Each process reads `cert` and `key` once (crates/runtime/src/hub/mod.rs), but a new process checks the dates. `ca` is the other way round: each new process, and each probe, reads it afresh (hub/mod.rs).

**Fix.** The supervisor follows the files of `tls` and `etcd_tls`, and each new connection uses the last good ones ([362](362-the-supervisor-follows-the-files.md)).

**Test.** `renewed_certificates_are_used_with_no_restart_and_unfit_ones_are_not`, and `D133_a_renewed_certificate_is_not_read_so_a_killed_worker_never_rejoins.py` in `tests/bugs/cases`.
