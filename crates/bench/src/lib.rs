//! The load generator: an open loop that checks every answer. `docs/bench.md` is its manual.
//!
//! A `workload` and a seed give a `world`. A `run` loads it, and plays it on one `lane` for each
//! thread. Lanes send `operation`s to a `target` when their `schedule` says, hold each answer
//! against the `model`, and undo the model when a session is rolled back. The `audit` then reads
//! everything back, and the `report` adds it all up.

mod audit;
mod barrier;
mod bulk;
mod command;
pub mod cut;
mod guard;
mod keys;
mod lane;
mod load;
mod memory;
mod model;
mod operation;
mod progress;
mod random;
mod report;
mod run;
mod schedule;
mod state;
mod target;
#[cfg(test)]
mod tests;
mod text;
mod workload;
mod world;

pub use command::{Args, MergeArgs, merge, run};
