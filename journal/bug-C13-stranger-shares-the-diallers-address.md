# C13. A stranger that calls from the dialler's own address is still admitted

**How it showed.** A review tried the fix for [C11](bug-C11-handshake-passed-to-a-successor.md). With `listen = "0.0.0.0"`, the stranger bound the dialler's own address and port, and called the successor at another of the machine's addresses.
It passed the proof on, and was admitted as a peer.

**Cause.** A listener said only from where it was called. A dialler sets `SO_REUSEADDR`, so any local user can share its port, on a link to a different address.

**Fix.** The greeting has a hash of both ends of the link. No two links on a machine have the same pair.

**Test.** `a_stranger_cannot_pass_a_proof_on_by_calling_from_the_diallers_own_address` in `crates/wire/tests/net.rs`, which failed before the fix.

**Cost.** A router that rewrites only the destination now counts as a router too: a link that is dialled in its listener's first moment is refused, and dialled again.

**An independent attempt to break it.** By running, a stranger called a listener on every address through IPv4, IPv6 and mapped addresses, from the dialler's own port, at once and after 400 ms. Each call was refused, or the kernel would not make a second link with the same two ends.
By reading, it cannot change the greeting, which the proof covers. It could search loopback's addresses for a pair with the same 64-bit hash, but that takes some 2^49 hashes for one of the dialler's ports, and the dialler must then pick that port.
