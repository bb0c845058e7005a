//! The gateway speaks the Redis protocol on one side, and is a native client on the other.
//!
//! It keeps nothing that matters. A connection's own session ends with the connection, and a token
//! carries all that is known of its session, so a gateway may die at any moment. Each of a few threads has
//! its own [`Gateway`], its own client and a share of the sockets. A worker may host one too.
//!
//! A command goes down this table, and its reply comes back up. No part uses one above it.
//!
//! | Part | What it decides |
//! | --- | --- |
//! | `machine` | Whose turn it is |
//! | `connection` | How far to read, and when to write |
//! | `conversation` | What a command means on its connection, and whether it may start |
//! | `queue` | When its reply may leave |
//! | `client` | What the client may do by itself, and so what it must not be left to do |
//! | `thread` | How connections share memory and the workers |
//! | `users` | Who may run what |
//! | `command`, [`resp`] | What a command says |

mod buffer;
mod client;
mod command;
mod connection;
mod conversation;
mod machine;
mod queue;
pub mod resp;
mod thread;
mod users;

pub use client::STOP_TIMEOUT;
pub use command::{Port, Ports, WORKER_PORT_SHIFT};
pub use connection::Contact;
pub use machine::Gateway;
pub use thread::{
    ConnectionId, GatewayConfig, HANDOVER_SPAN, Home, Host, MAX_READ_BYTES_PER_POLL, Shared, Tag,
};
pub use users::{Edit, UserFile, Users};
