//! The connections whose plain commands wait out an outage, and do not time out.
//!
//! BullMQ and socket.io's adapter count on their Redis library to wait while the server is away, and
//! take any error for final. The first then runs a finished job again, and the second ends its process.
//! Closing the connection would have them repeat a write that may have run. So such a connection is
//! *patient*: the gateway pursues each of its commands until it has run, exactly once.
//!
//! Other programs use the same libraries, and count on an answer in time. So these two are known by the
//! names of their keys and channels. Patience ends when the client leaves, or gives no sign of being
//! there, or the gateway stops.

use tidemark_client_core::NO_DEADLINE_YET;
use tidemark_dpr::Time;

use super::conversation::Conversation;
use super::keyword::{Keyword, integer};
use super::port::Port;
use super::turn::Turn;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Patience {
    #[default]
    Unknown,
    Patient,
    /// Its client may have gone, so commands have their deadlines until all are answered.
    Lapsed,
    /// The gateway has begun to stop, and the connection has had no turn since.
    Ending,
    Never,
}

impl Patience {
    pub fn note_stop(&mut self) {
        *self = if *self == Patience::Patient { Patience::Ending } else { Patience::Never };
    }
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

fn shows_patience(args: &[&[u8]]) -> bool {
    match (Keyword::of(args[0]).bytes(), &args[1..]) {
        (b"EVAL" | b"EVALSHA", [_, key_count, rest @ ..]) => is_from_bullmq(key_count, rest),
        (b"PUBLISH" | b"SPUBLISH", [channel, _]) => is_from_socket_io(channel),
        (b"SUBSCRIBE" | b"PSUBSCRIBE" | b"SSUBSCRIBE", channels) => {
            channels.iter().any(|channel| is_from_socket_io(channel))
        }
        _ => false,
    }
}

impl Conversation {
    #[inline]
    pub fn is_patient(&self) -> bool {
        self.patience == Patience::Patient
    }

    /// A session halts at its first fault, and a cluster client is sent to another worker. So
    /// neither is ever patient. Nor is a library that may give up, and send its writes again.
    pub fn note_application(&mut self, args: &[&[u8]]) {
        if self.patience == Patience::Unknown
            && self.library.waits_without_limit
            && self.port != Port::Session
            && self.cluster_client.is_none()
            && shows_patience(args)
        {
            self.patience = Patience::Patient;
        }
    }

    /// Takes away the current command's deadline, if the connection is patient.
    #[inline]
    pub fn apply_patience(&self, turn: &mut Turn) {
        if self.is_patient() {
            (turn.deadline, turn.is_overdue) = (NO_DEADLINE_YET, false);
        }
    }

    /// Makes the commands that have no deadline `due` then.
    #[cold]
    pub fn set_deadline(&mut self, turn: &mut Turn, due: Time) {
        self.plain.set_deadline(due);
        turn.core.set_deadline(due, |tag| tag.connection == turn.id);
    }
}
