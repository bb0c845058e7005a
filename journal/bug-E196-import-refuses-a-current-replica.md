# E196. `import` refuses a current replica whose link to its master is of another kind

An independent check found it on 78e3718b. The fix for [B142](bug-B142-import-verifies-against-a-stale-replica.md) brought it in. Nothing is lost, and naming the master works.

- **Promise:** P181. The changelog asks only that a replica's "master can be reached too".
- **How it shows:** a replica that is named by its Unix socket is always refused, and wrongly told that its master's address `leads only to replicas`.
  One that is named by its plain port, and has `tls-replication yes`, is refused with `Connection reset by peer`. One that is named by `rediss://`, and replicates in plain, had not ended after 8 s. All three took 0.1 s on 17b4b48b and 3dcb6e1e.
- **Cause:** `connect_to_sibling` (crates/import/src/server.rs:106) keeps the URL's kind of link. For a Unix socket it ignores the address, and asks the replica again.
- **Repeated:** in every run. It holds if both links are plain, or both TLS.

**Fix.** The first fix took plain TCP for a Unix socket's master, which caused [C30](bug-C30-import-sends-password-in-the-clear.md). Now the replica is asked what kind of link it has, as that entry tells.
One shape is still refused, now at once and with its reason: a replica that is named by `rediss://`, has a password, and replicates in plain. Asking its master would expose the password, and not asking is B142.

**Tests.** `E196_import_refuses_a_current_replica.py` and `E196_import_refuses_a_replica_at_its_unix_socket.py` in `tests/bugs/cases`.
