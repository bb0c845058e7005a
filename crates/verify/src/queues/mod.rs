//! A second workload, of job queues: blocking moves, messages, scripts and `WATCH`, in database 0 and in
//! numbered ones. The simulator and the fault runner drive the same [`Actor`]s, and share the [`check`](mod@check).
//!
//! It is laid out so that the final state explains itself. One operation pushes a job, appends it to a
//! log and publishes it, so the log says which pushes survived and in what order. Each pop moves its job
//! to a list of its own, so that list says what the pop took.

mod actor;
mod check;

use serde::{Deserialize, Serialize};
use tidemark_dpr::Time;

pub use self::actor::{Actor, Move, Role};
pub use self::check::{QueueTally, check};

/// Queue `n` is in database `n`.
const QUEUES: usize = 3;

/// A push's place in the ledger.
type Job = usize;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pushes: Vec<Attempt>,
    pops: Vec<Attempt>,
    /// Each sets a counter to one more than it read, under `WATCH`, and logs the new value.
    increments: Vec<Attempt>,
    subscriptions: Vec<Subscription>,
    /// By queue, once they have been read.
    finals: Vec<Final>,
    /// Replies that no command should get.
    surprises: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Attempt {
    queue: usize,
    is_durable: bool,
    sent: Time,
    ended: Time,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Fate {
    /// With its job, or the counter's new value.
    Done(usize),
    /// It timed out, or a watched key had changed.
    Nil,
    NotRun,
    /// Its client hung up, or was told `INDOUBT`.
    Unknown,
}

#[derive(Debug, Serialize, Deserialize)]
struct Subscription {
    queue: usize,
    sent: Time,
    confirmed: Option<Time>,
    heard: Vec<Job>,
    ended: Time,
    ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Ending {
    Left,
    Disconnected,
    /// It was still connected long after the last push.
    Complete,
}

#[derive(Debug, Serialize, Deserialize)]
struct Final {
    log: Vec<Job>,
    waiting: Vec<Job>,
    counted: Vec<usize>,
    /// For each of the queue's pops, in order.
    taken: Vec<Vec<Job>>,
}
