//! Which commands may be steps of a chain.
//!
//! A chain is checked before it runs, and may then be delayed for any time. A step is *simple* if that
//! check still speaks for it later: its work, memory and reply are bounded by its own arguments, and it
//! can fail only on its key's type or a counter's range. Both of those are easy to hold, and a key that
//! has expired or been deleted fails no simple step.

use thiserror::Error;

use crate::args::parse_float;
use crate::word::Word;
use crate::{Command, parse_int};

/// Up to this, no patterns that are subscribed to after the check can make a `PUBLISH` hang its worker.
const MAX_CHANNEL_BYTES: usize = 1 << 10;
/// In seconds or in milliseconds, this overflows no deadline, whatever the clock says.
pub(super) const MAX_LIFETIME: i64 = 10i64.pow(15);

/// Why a command is no simple step. Displayed as the error that a client gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum NotSimple {
    #[error(
        "ERR a chain takes only simple steps: use such as INCRBY, SET, DEL, HSET, HDEL, SADD, SREM, \
         ZADD and RPUSH, or send this one after the chain's reply"
    )]
    Command,
    #[error(
        "ERR a chain takes only simple steps: leave out this one's options, or send it after the \
         chain's reply"
    )]
    Option,
    #[error("ERR a chain takes only simple steps: give XADD no options, and * for its id")]
    StreamOption,
    #[error("ERR a chain takes only simple steps: give a time to live, up to {MAX_LIFETIME}")]
    Deadline,
    #[error("ERR a chain takes only simple steps: use ZADD for an infinite score")]
    Infinite,
    #[error("ERR a chain takes only simple steps: use a channel whose name has at most 1 KiB")]
    LongChannel,
}

/// An argument that is wrong whatever the data passes, and is left to the command's own code.
pub fn require_simple(command: Command) -> Result<(), NotSimple> {
    let require = |holds, otherwise| if holds { Ok(()) } else { Err(otherwise) };
    let lifetime = |time| require(parse_int(time) <= Some(MAX_LIFETIME), NotSimple::Deadline);
    let mut args = command.args();
    let first = args.next().unwrap_or_default();
    match command.spec().name {
        "debit" | "hdebit" | "incr" | "decr" | "incrby" | "decrby" | "hincrby" | "mset" | "del"
        | "unlink" | "persist" | "hset" | "hmset" | "hdel" | "sadd" | "srem" | "zrem" | "lpush"
        | "rpush" => Ok(()),
        "set" => {
            let mut options = args.skip(1);
            while let Some(option) = options.next() {
                match Word::new(option).get() {
                    b"ex" | b"px" => lifetime(options.next().unwrap_or_default())?,
                    b"exat" | b"pxat" => return Err(NotSimple::Deadline),
                    b"keepttl" => {}
                    _ => return Err(NotSimple::Option),
                }
            }
            Ok(())
        }
        "setex" | "psetex" => lifetime(args.bytes()),
        "expire" | "pexpire" => {
            lifetime(args.bytes()).and(require(args.len() == 0, NotSimple::Option))
        }
        // Whether these delete their key depends on the clock, and a later step may rely on that.
        "expireat" | "pexpireat" => Err(NotSimple::Deadline),
        "zadd" => match Word::new(args.bytes()).get() {
            b"nx" | b"xx" | b"gt" | b"lt" | b"ch" | b"incr" => Err(NotSimple::Option),
            _ => Ok(()),
        },
        // Only two infinities can add up to something that is no score.
        "zincrby" => {
            require(!parse_float(args.bytes()).is_some_and(f64::is_infinite), NotSimple::Infinite)
        }
        "xadd" => require(args.bytes() == b"*", NotSimple::StreamOption),
        "publish" | "spublish" => require(first.len() <= MAX_CHANNEL_BYTES, NotSimple::LongChannel),
        _ => Err(NotSimple::Command),
    }
}
