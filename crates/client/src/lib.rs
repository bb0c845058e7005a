//! The native client. It talks straight to the workers, and is where requests wait.
//!
//! Depend on it by `path`, or by this repository's `git` URL, as `tidemark-client`.
//!
//! A game server keeps one [`Client`], and one [`Session`] for each player. Any executor will do.
//!
//! ```no_run
//! # async fn trade() -> Result<(), Box<dyn std::error::Error>> {
//! let client = tidemark_client::Client::connect("127.0.0.1:6379").await?;
//! let mut session = client.session();
//!
//! session.debit("gold:{ann}", 10).await?;
//! session.incr_by("gold:{bob}", 10).await?;
//! session.zincr_by("board:{7}", 10.0, "ann").await?;
//!
//! // Each reply came from memory. Wait before doing anything that cannot be taken back.
//! session.committed().await?;
//! # Ok(()) }
//! ```
//!
//! A failure can undo the newest operations of a session, but never one without all that followed
//! it: the credit cannot outlive its debit. The session is then told what it lost, by
//! [`Error::Rollback`]. `examples/trade.rs` shows how to finish the trade. `clients/README.md` has
//! the rules that this library shares with those for other languages.
//!
//! There are two layers below. [`Reactor`] is for programs with an event loop of their own, such as
//! the gateway. [`Core`] is the protocol alone, with no sockets, threads or clock. A process with
//! many busy reactors should have them share a [`Switchboard`].

mod api;
mod core;
mod discover;
mod reactor;
mod switchboard;

pub use tidemark_store::Reply;
pub use tidemark_wire::net::{Security, TlsFiles};

pub use crate::core::{Answer, Call, Completion, Core, Failure, Mode, Replies};
pub use api::{Client, Config, Error, Operation, Rollback, Session};
pub use discover::{ConnectError, discover, seeds_in};
pub use reactor::{Options, Reactor};
pub use switchboard::Switchboard;
