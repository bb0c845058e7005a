# C3. With only the password, a client acts as a gateway

**How it showed.** A client worked a gateway's id out of a token, and left a receipt under that gateway's next serial number. Another client's `DEBIT` was then answered from that receipt, as committed, and never ran.

**The cause.** A session's id was its gateway's id plus a multiple of a public constant, and a worker kept receipts under whatever id a link gave.

**The fix** has two halves, and either stops the attack. A session's id is a hash of a counter, keyed by its client's id. And a worker keeps the receipts of a link that is not a peer's under a hash of the id that it gave, so no such link can name a gateway.

Receipts that 253b789 logged are under the old ids. They belong to processes that the new protocol no longer admits, so nobody asks for them, and they expire. Tokens' receipts are kept by session, and are unaffected.

**The tests** are `a_client_that_knows_a_gateways_id_leaves_no_receipt_in_its_name` in `crates/server/src/worker/tests.rs`, and `a_sessions_id_is_no_fixed_distance_from_its_clients` in `crates/client/tests/core/doubt.rs`. Both failed before the fix.

**The cost** is one SipHash for each new session, and one BLAKE3 for each new link.

**An independent attempt to break it.** By reading, no link that is not a peer's can name a token's session or a gateway's receipts, on a trunk either. The script's control sent a stamp from the far future, which C7b rightly refuses. With the first real stamp in its place, and no other change, it shows the bug on 253b789 and holds now.
