# E190. A byte-order mark in a PEM file, or in a command's password file, gives a misleading refusal

An independent check of the operator's tools found it on 17b4b48b. It is a sibling of [E165](bug-E165-password-file-with-byte-order-mark-locks.md).

- **Promise:** operations.md, Turn on TLS and Import from Redis. The config, a workload, the users' file and a node's password all accept the mark, and OpenSSL reads these PEM files.
- **How it shows:** a node does not start, and says of `ca` or `cert` that `it holds no PEM certificate`, or of `key`, `no items found`. UTF-16 gives the same words.
  `import --source-password-file` and `--to-password-file` say `Password authentication failed`, and `bench --password-file` says `WRONGPASS`. For `import`, a space after the password does the same.
  An authority that is appended to `ca` with its mark is skipped with no word, and its certificate is then refused with `BadSignature`.
  A peer secret that is just the password behind a mark also passes the check that the two differ (crates/node/src/cluster.rs:176).
- **Cause:** `TlsFiles::read` (crates/runtime/src/tls.rs:106) keeps the mark, and the parser then misses that `BEGIN` line. crates/cli/src/import.rs:74 and bench.rs:26 send it as part of the password.
- **Repeated:** 3 of 3. It holds with CRLF and no mark.

**Fix.** One rule, `TextFile` (runtime/src/text_file.rs), reads the config, workloads, reports, users, passwords and PEM files, and `import`'s `SSL_CERT_FILE`. It drops a mark at the start of any line, takes any line end, and refuses other encodings by name. Commands trim a password as a node does.
A PEM file's comments may still be in any encoding. The peer secret is still taken exactly, since stored data is sealed with a key derived from it, but it must now differ from the password in what an editor shows.
Decoding UTF-16 was the other choice. Without a mark that is a guess, so it would have needed the refusal as well.

**Cost.** A Redis password that begins or ends with a space must be given to `import` in the URL.

**Test.** `E190_byte_order_mark_in_pem_or_commands_password.py` and `E190_import_skips_an_authority_behind_a_byte_order_mark.py` in `tests/bugs/cases`.
