//! Commands, replies and slots: what clients, gateways and shards must agree on. It holds no data.
//!
//! A command is defined, with its code, in the store's file for its family. A test there writes the
//! part that clients need into [`SPECS`], so that a client does not depend on the store.

#![forbid(unsafe_code)]

pub mod annex;
pub mod args;
mod blocking;
pub mod catalog;
pub mod chain;
mod command;
mod database;
pub mod glob;
mod integer;
mod lookup;
pub mod permit;
pub mod popped;
pub mod reply;
mod sha;
mod slot;
#[rustfmt::skip]
mod specs;
mod topic;
pub mod varint;
mod watcher;
mod word;

pub use blocking::{MAX_WAIT_BYTES, Timeout};
pub use command::*;
pub use database::Database;
pub use integer::parse_int;
pub use reply::{Reply, format_double};
pub use sha::Sha;
pub use slot::{SLOTS, shard_of, slot_of};
pub use specs::SPECS;
pub use topic::{SubscriptionId, Topic, TopicKind};
pub use watcher::Watcher;
