# C30. `import` sends the source's password in the clear, if a replica of a TLS master is named by its Unix socket

An independent check found it on 3c71471a. The fix for [E196](bug-E196-import-refuses-a-current-replica.md) brought it in.

- **Promise:** P66: "With TLS no packet holds a value or a secret", read as covering the source's TLS. E196's entry itself rules out a fallback to plain, "which would expose the password".
- **Trigger:** a replica and its master have only TLS ports. `import redis+unix://SOCKET --source-password-file FILE` names the replica.
- **How it shows:** `AUTH` and the password cross the network unencrypted, to the master's TLS port. The import then fails with `unexpected end of file`, and does not say that the password was exposed.
- **Cause:** `connect_to_sibling` (crates/import/src/server.rs:123) turns a Unix socket into plain TCP, whatever the replica's own link is.
- **Repeated:** 3 of 3. It holds on 78e3718b, and if the replica is named by `rediss://`.

**Fix.** The kind of link is no longer guessed from the URL. Each replica of a chain is asked for `tls-replication`, and a cluster's node that is named by its socket for `tls-cluster`, since the same two lines served clusters.
One function, in crates/import/src/sibling.rs, then decides. It refuses to send a password over plain TCP unless the operator named a plain port, or the socket's server says that its own link is plain.

**Cost.** With a password, a server that is named by its socket and hides its settings is refused, and so is a TLS cluster's node. The error says what to name instead.

**Tests.** `a_password_goes_over_plain_tcp_only_if_that_was_chosen`, and `C30_import_sends_the_password_in_the_clear.py` in `tests/bugs/cases`.
