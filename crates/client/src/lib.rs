//! The native client. It talks straight to the workers, and is where requests wait.
//!
//! - [`Reactor`] is for programs with an event loop of their own, such as the gateway.
//! - [`Core`] is the protocol alone, with no sockets, threads or clock.

mod core;
mod discover;
mod reactor;

pub use crate::core::{Answer, Call, Completion, Core, Failure, Mode};
pub use discover::{ConnectError, discover, seeds_in};
pub use reactor::{Options, Reactor};
