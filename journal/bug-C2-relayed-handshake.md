# C2. A stranger on a dead worker's port becomes an operator

**How it showed.** Without TLS, a stranger bound the port of a worker that had died, and passed the handshake of a peer that dialled it on to the coordinator. It was admitted, and drained a node.
By reading, a stranger on a gateway's port was also sent a native client's password.

**The cause.** A proof covered two nonces, and not whom the dialler meant to reach. Discovery used Redis's `AUTH`.

**The fix.** Without TLS the dialler's greeting names the address that it dialled, and the proof covers that. The listener admits it only if that is the address at which the connection arrived, or the node's advertised `address`,
so a node behind a router still works. This holds for native clients too. Discovery sends `TIDEMARK SEEDS` with a hash of the password, which is good for nothing else.

**What it did not stop.** A stranger could give the port back, and forward to the rightful process at that very address. That is [C11](bug-C11-handshake-passed-to-a-successor.md).

**The tests** are `a_proof_that_was_meant_for_another_address_admits_nobody` in `crates/wire/tests/net.rs`, and `whoever_listens_at_a_gateways_address_is_not_sent_the_password` in `crates/client/tests/discover.rs`. Both failed without the fix.

**The cost.** With secrets and no TLS, a node cannot be reached through a tunnel or a forwarded port that its config does not name, and the error says so. The nonces have 128 bits, where they had 256. The protocol changed.

**An independent attempt to break it.** By reading, it tried clearing the flag, another node's address, a mapped address, and a discovery ticket as a password, and found no way in. The scripted gateway in `crates/client/tests/sessions.rs` still demands the exact bytes, so it is as strict as before.
