//! Which commands may wait for data, for how long, and on which keys.
//!
//! A shard runs such a command as Redis does inside a transaction: with nothing to take, it replies
//! nil at once. The waiting is arranged between the client and the worker.

use std::time::Duration;

use crate::args::{Fail, fail, parse_float};
use crate::{Command, Keys, Spec};

/// A longer timeout is as good as none, and could overflow a clock.
const LONGEST: Duration = Duration::from_secs(10 * 365 * 86_400);

/// The most that [`Command::wait_bytes`] may be. That is about 30,000 short keys.
pub const MAX_WAIT_BYTES: usize = 24 << 20;
const AWAITED_KEY_BYTES: usize = 768;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timeout {
    After(Duration),
    Never,
}

impl Timeout {
    /// As the commands for lists and sorted sets give it.
    pub fn of_seconds(arg: &[u8]) -> Result<Timeout, Fail> {
        let seconds = parse_float(arg).ok_or(fail("ERR timeout is not a float or out of range"))?;
        let ms = (seconds * 1000.0).ceil();
        // Redis calls a timeout negative if it overflows.
        Timeout::of_ms(if ms < i64::MAX as f64 { ms as i64 } else { -1 })
    }

    pub fn of_ms(ms: i64) -> Result<Timeout, Fail> {
        let limit = u64::try_from(ms).map_err(|_| fail("ERR timeout is negative"))?;
        let limit = Duration::from_millis(limit);
        Ok(if limit.is_zero() || limit > LONGEST { Timeout::Never } else { Timeout::After(limit) })
    }
}

impl Spec {
    /// Whether it is of use only on a connection of its own to a gateway: it exists in order to wait,
    /// or it leaves state there. The session libraries share their connections, and have no method for it.
    pub fn needs_own_connection(&self) -> bool {
        matches!(self.keys, Keys::BeforeTimeout | Keys::AfterTimeout)
            || matches!(self.name, "blmove" | "brpoplpush" | "watch" | "unwatch" | "pubsub")
    }
}

impl<'a> Command<'a> {
    /// `None` if it never waits. Nor does one with a bad timeout, which fails when it runs.
    pub fn timeout(self) -> Option<Timeout> {
        let arg = match self.spec().name {
            "blpop" | "brpop" | "bzpopmin" | "bzpopmax" | "blmove" | "brpoplpush" => {
                self.args().last()
            }
            "blmpop" | "bzmpop" => self.args().next(),
            "xread" | "xreadgroup" => {
                let (_, mut rest) =
                    self.stream_options().filter(|it| it.0.get() == b"block").last()?;
                return Timeout::of_ms(rest.int().ok()?).ok();
            }
            _ => None,
        };
        Timeout::of_seconds(arg?).ok()
    }

    /// About what a worker needs to remember its wait. Each look at its keys is about as much work.
    pub fn wait_bytes(self) -> usize {
        let group_bytes = self.stream_group().map_or(0, <[u8]>::len);
        self.awaited_keys().map(|key| AWAITED_KEY_BYTES + 2 * (key.len() + group_bytes)).sum()
    }

    /// For `XREADGROUP`.
    pub fn stream_group(self) -> Option<&'a [u8]> {
        let mut options = self.stream_options().take_while(|_| self.spec().keys == Keys::Streams);
        options.find(|(word, _)| word.get() == b"group")?.1.next()
    }

    /// The keys whose change may end its wait.
    pub fn awaited_keys(self) -> impl Iterator<Item = &'a [u8]> {
        let count =
            if matches!(self.spec().name, "blmove" | "brpoplpush") { 1 } else { usize::MAX };
        self.keys().take(count)
    }
}
