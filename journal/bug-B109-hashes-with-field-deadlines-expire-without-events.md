# B109. A hash that expires with its fields gives no event

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e, and so did that of data types.

**How it shows.** Promise: "Everyone who subscribed earlier gets it exactly once, or is disconnected. The same holds for the event of a key's expiry" (docs/contract.md, Messages; P83).

Trigger: no fault. A thousand hashes have one deadline, and each one's field has a deadline a millisecond later. So every key expires before its field does. About half of them go with no `expired` event, and the subscriber stays connected. It takes over 32 such keys falling due together on one shard. The more there are, the later the fields' deadlines may be: with 100,000 keys, 20 ms did it.

**Cause.** `ring_alarms` (crates/store/src/db.rs) deals with 32 keys, and then calls `ring_field_alarms` (db/field_expiry.rs) though more keys are due. That removes the last field of a hash whose own deadline has passed, and `delete_if_empty` publishes nothing.

**Fix.** The one function that removes expired fields first expires the key itself, if that is due.

**Test.** `a_hash_that_expires_together_with_its_fields_gives_its_event`. On real processes: `B109_hashes_with_field_deadlines_expire_without_events.py`, `B109_hashes_that_expire_with_their_fields_give_no_event.py` in `tests/bugs/cases`.
