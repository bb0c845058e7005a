# B98. Giving up a lost shard pays back a debit whose credit stays

The independent check of the operator's tools found it on 3dcb6e1e.

**How it showed.** Ann had paid and had her sword. After `accept lost-shards`, or a restore of `backup --without`, she had her gold back too.

**Cause.** The chain was driven again. Its second debit had lost its receipt, and failed on the empty shard, so the chain paid back without looking for later receipts.

**Fix.** Each shard's answer to the [check](370-checking-a-chain-first.md) says which receipts it has, and a restore looks for them alike. A failure before the last receipt stops nothing, and is logged for repair.
The model showed the converse too: a lost failure can succeed on a restored shard, and give a credit for a debit that was paid back. So a pay-back's receipt stops the chain where it stopped before.

**Tests.** `models/chain_checks.py`, `command/src/chain/course/tests.rs`, and this bug's case. That now pauses the last shard after its check, since no chain begins while one of its shards is down.
