# E200. `import` refuses a current replica whose master asks for a client's certificate

**Fixed.** An independent check found it on 64eae76a. It is what the fix for [E196](bug-E196-import-refuses-a-current-replica.md) left. Nothing is lost.

- **Promise:** P181. No document says that `import` cannot show a certificate.
- **Trigger:** the replica is named by its plain port or its socket, and follows its master over TLS. The master has Redis's default, `tls-auth-clients yes`.
- **How it shows:** `received fatal alert: CertificateRequired`. The advice is to import from the master's TLS port, which is the port that has just refused.
- **Cause:** `head_of_chain` (crates/import/src/sources.rs) knows only the port that the replica uses, and `Connection::open` has no certificate to show there.
- **Another trigger,** which 64eae76a brought in, was a change of `tls-replication` while the link stayed up. [C31](bug-C31-import-sends-password-if-config-is-hidden.md)'s fix asks the port itself. A replica that is named by `rediss://` is still believed if it says `yes`.
- **Fix:** `--source-cert` and `--source-key` give a certificate, which is shown to the source and to every server that it names. Without one, the error names those options. Nothing else could work, since a replica does not know its master's plain port.
- **Repeated:** 3 of 3 with Redis 7.0, and also with Valkey 9.1. It holds on 3dcb6e1e, and with `tls-auth-clients no`.

**Test.** `E200_import_refuses_a_replica_whose_master_wants_a_certificate.py` in `tests/bugs/cases`.
It used to ask for success with no certificate. It now asks for that advice, and then for the copied key.
