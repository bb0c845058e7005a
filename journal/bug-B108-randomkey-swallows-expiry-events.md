# B108. `RANDOMKEY` swallows expiry events

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e, and so did that of data types.

**How it shows.** Promise: "Everyone who subscribed earlier gets it exactly once, or is disconnected. The same holds for the event of a key's expiry" (docs/contract.md, Messages; P83).

Trigger: no fault. A client sends `RANDOMKEY` just after the only keys of some shard, or of a numbered database, have passed their deadline. On the fast and durable ports it runs on every shard, so in database 0 it is enough that one shard has no live key. The keys go, no `expired` event is ever published, and the subscriber stays connected.

**Cause.** When `randomkey` (crates/store/src/commands/keys.rs) finds no live key it logs one `Effect::Clear`, which never calls `note_expiry`.

**Fix.** Before it clears a database whose keys have all expired, it publishes each one's event (`note_expiry_of_all`). With no subscriber it leaves the usual mark, for one that the worker has yet to hear of.

**Cost.** With a subscriber, the events count as the command's work. Among millions of keys that have just expired it is refused, until expiry has caught up.

**Test.** `no_command_swallows_the_event_of_a_key_that_it_finds_expired`. On real processes: `B108_randomkey_swallows_expiry_events.py`, `B108_randomkey_swallows_the_events_of_a_mass_expiry.py` in `tests/bugs/cases`.
