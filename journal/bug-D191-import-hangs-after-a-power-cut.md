# D191. `import` waits for ever if the source's machine loses power and returns

An independent check of the operator's tools found it on 17b4b48b. [E187](bug-E187-import-gives-up-on-a-slow-value.md)'s fix brought it in, and its entry foresaw such a wait.

- **Promise:** operations.md, Import from Redis: "the import stops if the source has restarted". P181.
- **Trigger:** the source's machine loses power while `import` waits for a reply, and is back within a minute. A failover behind one address looks the same.
- **How it shows:** `import` prints nothing more, and was still waiting after 200 s. In the last run the application is stopped meanwhile. By reading, the same holds for the gateway's machine.
- **Cause:** `next_reply` (crates/import/src/connection.rs:48) waits for as long as anything answers `PING` on a new connection. The old socket has nothing to send and no keepalive, so it never gets its reset.
- **The reverse fault:** E187 still shows (2 of 2) if the source's user may not `PING`, as with `+@read +info +command +select +function|list`. `ping` takes `NOPERM` for silence. Any reply should count.
- **Repeated:** 2 of 2. If only the server is killed, `import` exits at once.

**Fix.** `import` now owns its socket, and the client library only parses. The socket's timeout counts a minute of silence, and a read that a signal interrupts is tried again. That replaces the reading thread and the `PING`, so the reverse fault is gone too.
Keepalive was the other choice. The library's blocking connection does not offer it, and it would wait for ever on a paused server or behind a proxy.

**Cost.** A server that sends nothing for a minute is given up even if it answers others, as in 0.2.0. A source is then connected to again, once.

**Test.** `D191_import_hangs_after_a_power_cut.py` in `tests/bugs/cases`.
