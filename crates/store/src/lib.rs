//! One shard's data: types, commands, redo and undo. No I/O, no clock, and no knowledge of other
//! shards. Given its seed, a [`Store`] is deterministic.
//!
//! A command never changes data itself. It reads, decides, and emits *effects*: physical,
//! idempotent assignments such as "this field is now 7". One function applies them, whether they
//! come from a command, a log, a snapshot or an undo, so those four cannot disagree.
//!
//! In reading order: `commands` has a file for each family; `db` is what a command sees, and
//! `limits` what it may take; `effect` and `keyspace` define and apply effects; `changes` and
//! `snapshot` record them, and `patterns` shortens their keys; `loader` builds a store from them,
//! which `parallel_loader` does on several threads;
//! and `data` has the structures underneath.

#![deny(unsafe_code)]

mod activity;
mod chain;
mod changed_keys;
mod changes;
mod commands;
mod data;
mod db;
mod dice;
mod edits;
mod effect;
mod hint;
mod holds;
mod keyspace;
mod limits;
mod loader;
mod loan;
#[cfg(test)]
mod manual;
mod messages;
mod observers;
mod parallel_loader;
mod patterns;
mod rehearsal;
mod replay;
mod snapshot;
mod store;
mod subscriptions;
mod suspects;
#[cfg(test)]
mod tests;
mod wants;
mod watches;

pub use chain::StepRunner;
pub use changes::{Changes, Undo};
pub use commands::Interpreter;
pub use edits::{Edit, Edits};
pub use effect::{Corrupt, check_effects};
pub use hint::{Hint, MAX_BATCH, set_bits};
pub use holds::{Hold, Holds, Seniority};
pub use limits::{Execution, Limits, MAX_WORK, Refusal, Trial, time_scripts_by};
pub use loader::Loader;
pub use messages::Message;
pub use observers::{KeyId, Takers};
pub use parallel_loader::ParallelLoader;
pub use rehearsal::{Rehearsal, StepFailure};
pub use snapshot::{ExportedKey, SnapshotCursor};
pub use store::Store;
pub use subscriptions::{Audience, ListenerId};
pub use suspects::Suspects;
pub use wants::{Want, Wanted};
