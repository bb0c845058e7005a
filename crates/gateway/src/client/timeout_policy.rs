//! The connections whose plain commands wait out an outage, and do not time out.
//!
//! BullMQ and socket.io's adapter count on their Redis library to wait while the server is away, and
//! take any error for final. The first then runs a finished job again, and the second ends its process.
//! Closing the connection would have them repeat a write that may have run. So such a connection is
//! *untimed*: the gateway pursues each of its commands until it has run, exactly once.
//!
//! Other programs use the same libraries, and count on an answer in time. So these two are known by the
//! names of their keys and channels. Its timeouts return when the client leaves, or gives no sign of being
//! there, or the gateway stops.

use crate::command::{Keyword, integer};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum TimeoutPolicy {
    #[default]
    Unknown,
    Untimed,
    /// Its client may have gone, so commands have their deadlines until all are answered.
    Lapsed,
    /// The gateway has begun to stop, and the connection has had no turn since.
    Ending,
    Timed,
}

/// The scripts that add, take and finish a job all name these two of their queue's keys.
fn is_from_bullmq(key_count: &[u8], rest: &[&[u8]]) -> bool {
    let keys = integer::<usize>(key_count).ok().and_then(|count| rest.get(..count));
    let names = |suffix: &[u8]| keys.is_some_and(|it| it.iter().any(|key| key.ends_with(suffix)));
    names(b":meta") && names(b":events")
}

/// Each of the adapter's channels begins `prefix#/namespace#`.
fn is_from_socket_io(channel: &[u8]) -> bool {
    let mut fields = channel.split(|&byte| byte == b'#').skip(1);
    fields.any(|field| field.starts_with(b"/")) && fields.next().is_some()
}

pub(super) fn needs_untimed(args: &[&[u8]]) -> bool {
    match (Keyword::of(args[0]).bytes(), &args[1..]) {
        (b"EVAL" | b"EVALSHA", [_, key_count, rest @ ..]) => is_from_bullmq(key_count, rest),
        (b"PUBLISH" | b"SPUBLISH", [channel, _]) => is_from_socket_io(channel),
        (b"SUBSCRIBE" | b"PSUBSCRIBE" | b"SSUBSCRIBE", channels) => {
            channels.iter().any(|channel| is_from_socket_io(channel))
        }
        _ => false,
    }
}
