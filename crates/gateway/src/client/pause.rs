//! Nothing marks where a client's pipeline ends. But a client that waits for its replies cannot begin
//! another until it has them all. So if the last are held back, a pause in its input is that end.

use std::time::Duration;

use tidemark_dpr::Time;

/// A pause may have been the gateway's own. So it counts only this much later, when the sockets have
/// been read again.
const RECHECK: Duration = Duration::from_millis(1);

/// How far a connection has got with what its client has sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Input {
    Waiting,
    /// Part of a command or of a transaction is left.
    Midway,
    AllStarted,
}

pub struct Pause {
    /// The last turn that began with input, so that more may have been on its way.
    last_input_at: Time,
    /// When it was first seen to be long enough.
    seen_at: Option<Time>,
}

impl Pause {
    pub fn since(now: Time) -> Pause {
        Pause { last_input_at: now, seen_at: None }
    }

    pub fn begin_turn(&mut self, now: Time, has_input: bool) {
        if has_input {
            *self = Pause::since(now);
        }
    }

    /// When it will have lasted for `length`. Ask again then, since the answer may move a little.
    pub fn end(&mut self, now: Time, length: Duration) -> Time {
        let end = self.last_input_at + length;
        if now < end { end } else { *self.seen_at.get_or_insert(now) + RECHECK }
    }
}
