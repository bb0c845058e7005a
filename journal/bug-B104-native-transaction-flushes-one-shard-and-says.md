# B104. A native transaction's `FLUSHALL` empties one shard of every database, and says OK

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** A native session in a numbered database may put FLUSHALL in a transaction. It says OK and commits, but empties only one shard.

Promises: P42 (a confirmed FLUSHALL has removed every earlier key of every database), a session cannot run a command that spans every shard, P84 (no command spans two databases). docs/commands.md: FLUSHALL "cannot be in a transaction".

Trigger: plain use of the Rust, C, C++ or C# library, with no fault. FUNCTION LOAD is let through in the same way, and then says that it has loaded a library which the other shards lack (P77). A gateway refuses both.

**Cause.** `crates/command/src/command.rs` routes a transaction by its database, without looking at its commands. Only the gateway checks those (crates/gateway/src/data.rs), and neither the native client nor the worker does.

**Test.** `B104_native_transaction_flushes_one_shard_and_says_ok.py` in `tests/bugs/cases`.
