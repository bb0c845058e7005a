# E19. `lost_operations_total` is too low when a gateway or the leader dies

**Open.**

**How it shows.** A gateway and a worker die together. The shards that are left count the operations that they undo, and `lost_operations_total` stays at 0.
Sessions are still told exactly what they lost.

**Cause.** Gateways and native clients do the counting, and the leader keeps the sum in memory.

**What might fix it.** Count at the shards too. What only a dead gateway and a dead worker knew would still be missed. It was not built.

**Test.** `lost_operations_are_counted_though_their_gateway_has_died` in `crates/cli/tests/up.rs` is expected to fail.
