//! The Redis protocol, versions 2 and 3: commands in, replies out. No I/O.

mod parse;
mod render;

pub use parse::{Args, Limits, Parser, ProtocolError, parse_short};
pub use render::{Protocol, Writer};
