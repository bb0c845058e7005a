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
//! session.incrby("gold:{bob}", 10).await?;
//! session.zincrby("board:{7}", 10.0, "ann").await?;
//!
//! // Each reply came from memory. Wait before doing anything that cannot be taken back.
//! session.wait_committed().await?;
//! # Ok(()) }
//! ```
//!
//! A session has a method for each command. An argument is text, bytes or a number ([`Arg`]), and
//! [`to`](Typed::to) gives a reply as a type of your choice ([`FromReply`]).
//!
//! ```no_run
//! # use std::{collections::HashMap, time::Duration};
//! # use tidemark_client::{Error, Session};
//! # async fn load(session: &mut Session) -> Result<(), Error> {
//! session.hset_many("inv:{ann}", [("sword", 1), ("arrow", 40)]).await?;
//! let items: HashMap<String, u32> = session.hgetall("inv:{ann}").to().await?;
//!
//! match session.within(Duration::from_millis(50)).hdebit("inv:{ann}", "arrow", 1).await {
//!     Ok(left) => println!("{left} arrows left"),
//!     Err(Error::Insufficient) => println!("the quiver is empty"),
//!     // It may yet run, so nothing else may be sent until its outcome is known.
//!     Err(Error::TimedOut) => println!("in the end: {:?}", session.resolve().await),
//!     Err(error) => return Err(error),
//! }
//! # Ok(()) }
//! ```
//!
//! A failure can undo the newest operations of a session, but never one without all that followed
//! it: the credit cannot outlive its debit. The session is then told what it lost, by
//! [`Error::Rollback`]. [`Session::run`] finishes such work, and a [`Chain`] is never left half done.
//! `clients/README.md` has
//! the rules that this library shares with those for other languages.
//!
//! There are two layers below. [`Reactor`] is for programs with an event loop of their own, such as
//! the gateway. [`Core`] is the protocol alone, with no sockets, threads or clock. A process with
//! many busy reactors should have them share a [`Switchboard`].

mod api;
mod discover;
mod multiplexer;
mod reactor;

pub use api::{
    Action, ActionLog, Arg, Args, Chain, Client, Config, End, Error, ErrorKind, FromReply,
    Operation, Pending, Place, Rollback, Scores, Session, Typed,
};
pub use discover::{ConnectError, discover, seeds_in};
pub use multiplexer::Switchboard;
// The load generator shares its Redis connections in the same way.
#[doc(hidden)]
pub use multiplexer::mail;
pub use reactor::{Options, Reactor};
pub use tidemark_client_core::{
    Answer, Call, Completion, Core, Failure, Lent, Lineage, Mode, OnDeferral, Origin, Replies,
    Returned,
};
pub use tidemark_command::Reply;
pub use tidemark_command::reply::{Item as ReplyItem, Reader as ReplyReader};
pub use tidemark_runtime::{Security, TlsFiles};
