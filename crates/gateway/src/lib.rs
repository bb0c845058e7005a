//! The gateway speaks the Redis protocol on one side, and is a native client on the other.
//!
//! It keeps no durable state. A connection's own session ends with the connection, and a token
//! carries all that is known of its session, so a gateway may die at any moment.
//!
//! [`resp`] reads commands and writes replies. [`Gateway`] is a state machine that runs each
//! connection's commands, and answers them in order. A node gives each of a few threads its own
//! `Gateway`, its own client and a share of the sockets. They share nothing but, if there are many,
//! their connections to the workers.
//!
//! A connection's commands are of three kinds, and one kind never overtakes another.
//!
//! - Those of its own session, on the session [`Port`], run one request at a time (`data`).
//! - Those of tokens run at the same time, one for each session (`session`, `outbox`).
//! - Plain ones, on the other two ports, run at the same time on different shards (`plain`).
//!
//! Imports point one way: `machine`, `connection`, `dispatch`, the handlers, `conversation`, and then
//! the parts of a conversation, which know only the `turn`.

mod access;
mod blocking;
mod buffer;
mod catalog;
mod chain;
mod connection;
mod conversation;
mod data;
mod deadlines;
mod dispatch;
mod keyword;
mod limits;
mod local;
mod machine;
mod outbox;
mod pending;
mod plain;
mod plain_commands;
mod port;
mod pubsub;
mod refusal;
mod request;
pub mod resp;
mod session;
mod settings;
mod shared;
mod sweep;
mod tag;
mod tools;
mod topics;
mod turn;
mod users;
mod watch;
mod window;

pub use machine::Gateway;
pub use port::{Port, Ports};
pub use shared::{Process, Shared};
pub use tag::{ConnectionId, Tag};
pub use tools::usage::UsageCache;
pub use turn::GatewayConfig;
pub use users::Users;
