# Writing the archive

The leader orders each stretch of committed log from a node that has it. `crates/archive/src/writer/mod.rs` has the rules.
