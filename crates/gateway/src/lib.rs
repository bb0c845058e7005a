//! The gateway speaks the Redis protocol on one side, and is a native client on the other.
//!
//! It keeps nothing that matters. A connection's own session ends with the connection, and a token
//! carries all that is known of its session, so a gateway may die at any moment.
//!
//! [`resp`] reads commands and writes replies. [`Gateway`] is a state machine that runs each
//! connection's commands, and answers them in order. [`run`] gives each of a few threads its own
//! `Gateway`, its own client and a share of the sockets. They share nothing but, if there are many,
//! their connections to the workers.
//!
//! A connection's commands are of three kinds, and one kind never overtakes another.
//!
//! - Those of its own session, on the session [`Port`], run one request at a time (`data`). Until
//!   it sends `SESSION BEGIN`, it gets their replies only once they are committed (`withheld`).
//! - Those of tokens run at the same time, one for each session (`session`, `outbox`).
//! - Plain ones, on the other two ports, run at the same time on different shards (`plain`).
//!
//! When clients offer more than can run, connections take fair shares (`fair_queue`).
//! A worker may host a gateway too, for clients of Redis Cluster (`cluster`).
//! A connection that has logged in by name runs only what its user may (`access`, `users`).
//! A command that waits for data holds up all behind it (`blocking`).
//! No command runs behind a refused one that was to change its meaning (`setup`).
//! No write runs for a client that left while the gateway was paused or cut off (`gaps`).
//! A few rules go by the name of a client's library (`libraries`).
//! A clean stop leaves no client with a reason to repeat a write that ran (`stopping`).
//! A client that has not sent `SESSION BEGIN` may send commands again by itself. So it is not kept
//! waiting until it does (`deadlines`), nor told that a fault kept its write from running (`refusal`).
//! But a job queue or broadcaster that cannot survive an error waits out any outage (`patience`).

mod access;
mod blocking;
mod buffer;
mod catalog;
mod chain;
mod client_lines;
mod clients;
mod cluster;
mod connection;
mod conversation;
mod data;
mod deadlines;
mod fair_queue;
mod gaps;
mod info;
mod intake;
mod keyword;
mod libraries;
mod limits;
mod local;
mod machine;
mod outbox;
mod patience;
mod pause;
mod plain;
mod port;
mod pubsub;
mod refusal;
pub mod resp;
mod scripts;
mod session;
mod settings;
mod setup;
mod shared;
mod silence;
mod stopping;
mod sweep;
mod tally;
mod topics;
mod turn;
mod users;
mod wait;
mod watch;
mod withheld;

pub use cluster::{HANDOVER_SPAN, Home, Host};
pub use connection::Contact;
pub use machine::{ConnectionId, Gateway, GatewayConfig};
pub use port::{Port, Ports, WORKER_PORT_SHIFT};
pub use shared::Shared;
pub use stopping::STOP_TIMEOUT;
pub use turn::Tag;
pub use users::{Edit, UserFile, Users};
