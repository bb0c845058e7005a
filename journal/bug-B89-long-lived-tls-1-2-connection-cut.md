# B89. A TLS 1.2 connection is cut at its 2^24th record, and a write runs twice

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** With no fault, a TLS 1.2 connection is cut at its 16,777,216th record, its reply is dropped, and redis-py runs that INCR twice.

Promise: P37, P38; P67, since docs/clients.md lists no such limit.

Trigger: plain use by a client that speaks TLS 1.2 with AES-GCM. A connection that gets 20,000 replies a second meets it every 14 minutes, and one that gets 200 every day.

**Cause.** Rustls stops at 2^24 records for those ciphers, and TLS 1.2 cannot change keys. It sends close_notify in place of the record, though `write` took it. crates/runtime/src/stream.rs accepts such ciphers, and nothing counts records.

**Fix.** Under TLS 1.2 the server prefers ChaCha20, which has no such limit. A client that has only AES-GCM goes on past it. [410](410-tls-1-2-records.md) has the cost.

**Tests.** The three in `crates/runtime/src/tls.rs`, and [for the real ports](770-two-kinds-of-verdict.md#b89), `B89_a_long_lived_tls_1_2_connection_is_cut_and_a_write_runs_twice.py` in `tests/bugs/cases`.
