//! One shard's data: types, commands, redo and undo. No I/O and no clock.

pub mod command;
mod commands;
pub mod reply;
mod slot;
mod varint;

pub use command::{Command, CommandError, CrossSlot, Route, Spec, commands, encode_command};
pub use reply::{Reply, format_double};
pub use slot::{SLOTS, shard_of, slot_of};
