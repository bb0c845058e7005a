# C11. A stranger that held a dead worker's port for a moment is admitted by its successor

**How it showed.** A review tried what [C2](bug-C2-relayed-handshake.md) had left. Without TLS, a stranger took a peer's call at a vacant port, gave the port back, and passed the handshake on to the process that bound it next.
It was admitted as a peer, in 8 of 8 tries on real processes, and in none after the fix. A supervisor restarts a worker well within the handshake's second, so any local user could do it.

**Cause.** A proof named the address that was dialled, and both processes had that address.

**Fix.** A listener's greeting says from where it was called, and for how long it has been listening. The proof covers both. A dialler refuses a listener that was called from another address than its own, unless it was listening before the dial began.

**Not chosen.** The caller's address alone would refuse every client behind a router. The age alone would refuse honest links just after every start.

**Test.** `a_stranger_that_held_a_port_when_it_was_dialled_cannot_pass_the_proof_to_its_next_holder` in `crates/wire/tests/net.rs`, which failed before the fix. The two tests with a router now let their listener age first.

**Cost.** Through a router, a link that is dialled within about a round trip of its listener's start is refused, and dialled again. The greeting keeps its size, and uses 16 bytes that were zero.

**An independent attempt to break it.** A test with a listener on every address found [C13](bug-C13-stranger-shares-the-diallers-address.md). By reading, a refusal behind a router is an ordinary failed dial, which is made again.
The wait in the test's `forwarded` is needed for the cost above. It eases no assertion, and keeps the case of a misdirected link from passing for the wrong reason.
