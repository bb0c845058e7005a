# B98. Giving up a lost shard pays back a debit whose credit stays

**Open.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** After `accept lost-shards`, a chain pays back its debit on one sound shard while its credit on another sound shard stays. Restoring the `backup --without` that the guide has you take first does the same.

Promise: the command's warning: "The other shards keep all that they have", and chains "keep only their other steps". P8 and P74 among the sound shards: a chain that is paid back has run nothing after its conditions.

Trigger: a shard is lost while a chain is unfinished whose second debit was there, and whose first credit has run elsewhere. Any busy cluster has such chains. Here one is held at that point by stopping the node of its last step for a while.

**Cause.** A chain is driven again from its record (crates/worker/src/chains/drivers.rs, `follow`; crates/node/src/backup/chains.rs). The lost shard has no receipt of its debit, so that runs again on the empty shard, and now fails. The chain then takes the other course, and pays back, without looking for the receipts of the later steps.

**Test.** `B98_giving_up_a_shard_refunds_debits_whose_credits_stay.py` in `tests/bugs/cases`.
