//! What clients sent and got back, and when. This is all that the [checker](crate::checker) sees.
//!
//! To record a run:
//!
//! 1. Make one [`Workload`]. For each operation, [`draw`](Workload::draw) an id and send its
//!    [`command`](Workload::command).
//! 2. Keep a [`SessionLog`] for each session, and [`record`](SessionLog::record) every request in
//!    the order sent, once its outcome is known. All times are on one clock. A send may be timed
//!    early and a reply late, but never the other way.
//! 3. End the faults, and *settle* each session that is not over: retry what is in doubt,
//!    acknowledge any rollback, and ask until `committed` equals `issued`. Every shard must commit
//!    an operation that was sent after the last fault ended.
//! 4. When nothing more can land, send the [`final_read`](Workload::final_read) of each of the
//!    workload's [`keys`](Workload::keys). Two passes that agree show that nothing landed between.
//!
//! ```
//! use std::time::Duration;
//! use tidemark_dpr::{ShardId, Time};
//! use tidemark_verify::checker::{Rule, check};
//! use tidemark_verify::history::*;
//!
//! let workload = Workload::new(1, 1);
//! let mut log = SessionLog::new(SessionKind::Token);
//! let op = workload.draw(ShardId(0));
//! log.record(Time(10), Time(20), Ask::Do(op), Outcome::Dropped);
//! log.record(Time(30), Time(40), Ask::Retry(op), Outcome::NotRun);
//!
//! let mut history = History::new(workload, Duration::from_secs(1));
//! history.sessions.push(log);
//! assert_eq!(check(&history).violations[0].rule, Rule::Protocol); // RETRY never gets TRYAGAIN
//! ```

mod chains;
mod other_types;
mod scripts;
mod workload;

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

pub use chains::{ChainStep, Naming};
use serde::{Deserialize, Serialize};
use tidemark_command::Reply;
use tidemark_dpr::{Rollback, Time, WorldLine};
pub(crate) use workload::marks_in;
pub use workload::{Action, Extras, Key, Kind, OPS_PER_KEY, OpId, Value, Words, Workload};

#[derive(Debug, Serialize, Deserialize)]
pub struct History {
    pub workload: Workload,
    pub max_loss: Duration,
    /// Every fault of the run. If they are not known, record one that lasts as long as they might.
    pub faults: Vec<Fault>,
    /// The faults that may break or stall a connection between a client and a gateway.
    pub outages: Vec<(Time, Time)>,
    /// The cluster ports whose own process or machine a fault hit, each with that fault's index.
    pub ports_hit: Vec<(SocketAddr, usize)>,
    pub disconnections: Vec<Disconnection>,
    #[serde(default)]
    pub queues: crate::queues::Ledger,
    /// How long after a fault's end it may still cause a rollback, or a request to time out.
    pub recovery: Duration,
    /// Whether sessions may have been idle, or clocks wrong, by more than the session TTL.
    pub may_expire: bool,
    /// Whether shards may have dropped tombstones as new as a token in use, and so doubt its write.
    pub may_forget: bool,
    /// The most by which workers' wall clocks differ, from each other or in the course of the run.
    pub clock_error: Duration,
    pub sessions: Vec<SessionLog>,
    pub final_reads: Vec<FinalRead>,
    /// When the first final read was sent, and the last answered. Only keys that expire need it.
    pub read_between: (Time, Time),
    pub restores: Vec<Restored>,
}

/// Every key, as a restore of one of the archive's cuts gave it. No key of the run may expire.
#[derive(Debug, Serialize, Deserialize)]
pub struct Restored {
    /// The cut's.
    pub time: Time,
    pub reads: Vec<FinalRead>,
}

impl History {
    pub fn new(workload: Workload, max_loss: Duration) -> History {
        History {
            workload,
            max_loss,
            faults: Vec::new(),
            outages: Vec::new(),
            ports_hit: Vec::new(),
            disconnections: Vec::new(),
            queues: Default::default(),
            recovery: Duration::from_secs(5),
            may_expire: false,
            may_forget: false,
            clock_error: Duration::ZERO,
            sessions: Vec::new(),
            final_reads: Vec::new(),
            read_between: (Time(0), Time(u64::MAX)),
            restores: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub what: String,
    pub began: Time,
    pub ended: Time,
    /// False for what must cost time at most, such as a drain or the death of a gateway.
    pub may_roll_back: bool,
}

/// A connection that the gateway closed, or that a stock client gave up on. It takes an outage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disconnection {
    pub what: String,
    /// When the connection was last known to work.
    pub last_heard: Time,
    pub ended: Time,
    /// How many of its commands the client then sent again by itself.
    pub resent: u32,
    /// Its server, if that is a cluster port. Only a fault that hit this port may then end it.
    pub cluster_port: Option<SocketAddr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalRead {
    pub key: Key,
    /// A list's elements, or the one value of another key. Empty if the key is missing.
    pub values: Vec<Value>,
}

impl FinalRead {
    pub fn new(key: Key, reply: &Reply) -> FinalRead {
        let values = match reply {
            Reply::Nil => Vec::new(),
            Reply::Array(items) => items.iter().map(Value::from).collect(),
            one => vec![one.into()],
        };
        FinalRead { key, values }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionKind {
    /// It may pipeline, and nothing behind an operation that did not run may run. After
    /// `SESSION RESET`, start a new log.
    Connection,
    Token,
    /// Record each operation of a request by itself, with the request's times and fate.
    Native,
    /// No session, but one connection's plain commands on the fast port, with [`Ask::Info`] for a
    /// wait.
    Fast,
    /// The same, on the durable port.
    Durable,
}

impl SessionKind {
    pub fn is_plain(self) -> bool {
        matches!(self, SessionKind::Fast | SessionKind::Durable)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionLog {
    pub kind: SessionKind,
    pub events: Vec<Event>,
    /// Set it if the session can be told nothing more, as when its connection or its client died.
    /// Any other session must end with all that it issued committed.
    pub is_over: bool,
    /// Its first token was asked for no earlier than this.
    pub began: Time,
}

impl SessionLog {
    pub fn new(kind: SessionKind) -> SessionLog {
        SessionLog { kind, events: Vec::new(), is_over: false, began: Time(0) }
    }

    /// `replied` is when the outcome became known, even if that was by giving up.
    pub fn record(&mut self, sent: Time, replied: Time, ask: Ask, outcome: Outcome) {
        self.events.push(Event { sent, replied, ask, outcome });
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub sent: Time,
    pub replied: Time,
    pub ask: Ask,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    /// An operation's first attempt. After `NotRun` or `Rollback`, draw a new operation.
    Do(OpId),
    /// Another attempt after `Unknown` or `Dropped`. Its answer says that it is committed.
    Retry(OpId),
    /// An attempt whose answer does not count, since a `RETRY` took its place: a late duplicate,
    /// or the reply that a `Dropped` attempt really had. It may be recorded at any later point.
    Stray(OpId),
    /// `INFO` or `WAIT` with the newest token, or their like in the native client.
    Info,
    Ack(WorldLine),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The shard's reply to a command.
    Value(Value),
    /// The answer to [`Ask::Info`]. `WAIT` does not give `issued`.
    Progress {
        committed: u64,
        issued: Option<u64>,
    },
    Acked,
    Rollback(#[serde(with = "RollbackFields")] Rollback),
    /// `TRYAGAIN`, or `OOM` without a token.
    NotRun,
    /// `HALTED`: not run, because an earlier operation of a connection's session failed.
    Halted,
    /// `INDOUBT`, a broken connection, or no reply in time.
    Unknown,
    /// The same, but by the client's own choice, so that it needs no fault to excuse it.
    Dropped,
    /// `BADTOKEN`, or the native client's `Expired` or `Stale`. The session is over.
    Expired,
    /// Anything else. It is a violation.
    Error(Box<str>),
    /// The `ERR` that a wait with no token gets on the fast port.
    WaitRefused,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Rollback")]
struct RollbackFields {
    worldline: WorldLine,
    kept: u64,
    issued: u64,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outcome::Value(value) => value.fmt(f),
            Outcome::Progress { committed, issued: None } => write!(f, "committed={committed}"),
            Outcome::Progress { committed, issued: Some(issued) } => {
                write!(f, "committed={committed} issued={issued}")
            }
            Outcome::Acked => f.write_str("OK"),
            Outcome::Rollback(rollback) => rollback.fmt(f),
            Outcome::NotRun => f.write_str("TRYAGAIN"),
            Outcome::WaitRefused => f.write_str("ERR, for a wait on the fast port"),
            Outcome::Halted => f.write_str("HALTED"),
            Outcome::Unknown => f.write_str("fate unknown"),
            Outcome::Dropped => f.write_str("reply dropped"),
            Outcome::Expired => f.write_str("BADTOKEN"),
            Outcome::Error(error) => f.write_str(error),
        }
    }
}
