# C31. `import` sends the source's password in the clear to a TLS master, if the replica hides its settings

An independent check found it on 64eae76a. It is what the fix for [C30](bug-C30-import-sends-password-in-the-clear.md) left.

- **Promise:** operations.md: the master is asked "with TLS if the replica has `tls-replication yes`", and P66 as C30 reads it. The manual's next sentence allows plain TCP once any plain port is named, even one on this machine.
- **Trigger:** a replica is named by `redis://127.0.0.1`, and its master has only TLS. `CONFIG` is renamed, or denied to the user, as by `-@admin`.
- **How it shows:** `AUTH` and the password cross the network unencrypted, to the master's TLS port. The import fails with `Connection reset by peer`, and does not say that the password was exposed.
- **Other triggers,** which the case does not play:
  - The replica is named by its Unix socket, after `CONFIG SET tls-replication no`. Its link stays up, with TLS.
  - One node of a Redis 7.0 cluster with `tls-cluster yes` has a plain port, and is named by it. It lists the others' TLS ports.
- **Cause:** `sibling::address` (crates/import/src/sibling.rs) takes a port of unknown kind for plain if the named one is. And `tls-replication` tells of the replica's next link, not of its present one.
- **Repeated:** 3 of 3 with Redis 7.0, and also with Valkey 9.1. It holds if the user may run `CONFIG`.

**Fix.** A port that the operator did not name gets nothing secret in plain until it has answered a plain `PING`. If it closes the connection instead, TLS is used.
The settings now decide only whether plain TCP is allowed for a source that was named by `rediss://` or by its socket.

**Cost.** One more connection to each such port. A TLS port may log it as a failed handshake.

**Test.** `C31_import_sends_the_password_in_the_clear_if_config_is_hidden.py` in `tests/bugs/cases`.
