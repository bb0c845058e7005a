# A134. A restore leaves in part a delayed chain that the cluster pays back

An independent check of the operator's tools found it on 15991d7d. It is a sibling of A128, and A132's entry foresaw it.

- **Promise:** P73, a chain is whole or absent, also in a restored backup. P60. The contract: a delayed chain that has run only debits is paid back if a key that it needs has expired.
- **Trigger:** with one copy, the sellers' disk fills up. Some chains wait after their debits, and their offers expire. The operator takes a backup, which a full disk allows, and restores it into a new cluster.
- **How it shows:** given room, the first cluster pays every such chain back. In the restored one each pays its seller, and its `RENAME` gets `ERR no such key`. So the buyer has paid for nothing. `restore` exits with 0, and only logs the chains for repair.
- **Cause:** `settle` (crates/node/src/backup/chains.rs:28) runs the missing steps with no check. Running them as at `opened_at` cannot bring back a key that had gone before the cut.
- **Proposed fix:** if only debits have receipts, rehearse the remaining steps on the restored data, and pay back if one would fail.
- **Repeated:** 4 of 4 runs that had such chains, and all 26 of those chains. With deadlines a day away, 0 of 2 runs.

**Fix.** [A132's](bug-A132-briefly-delayed-chain-pays-for-expired-key.md). The offer does not expire while the chain holds it, so the backup has it, and both clusters finish the chain.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
