//! Keeps the key of a `CHAIN ONCE` for its [`Lifetime`], although a clock says that its deadline has passed.
//!
//! The deadline is put off by what the cluster has yet to serve. So a name outlasts a clock that is ahead, and
//! does not age while the cluster is stopped.

use std::time::Duration;

use tidemark_command::chain::Lifetime;

use super::Db;
use crate::data::{Deadline, Entry, Key, Scalar, Value};
use crate::effect::Effect;
use crate::limits::Refusal;

/// Less than this is put down to rounding, so that a name normally expires as any key does.
const LEAST_REPRIEVE: Duration = Duration::from_secs(1);
/// Two workers' estimates of the uptime differ by less. A name that begins later is a copy that a client made.
const MAX_UPTIME_ERROR: Duration = Duration::from_secs(120);

fn outcome_in(entry: &Entry) -> Option<(&[u8], Lifetime)> {
    let Value::String(Scalar::Bytes(value)) = entry.value() else { return None };
    Lifetime::split(value)
}

impl Db<'_> {
    /// The deadline that a key gets in place of expiring now, if any.
    pub fn reprieve(&self, entry: &Entry) -> Option<Deadline> {
        let (_, Lifetime { began, length }) = outcome_in(entry)?;
        let left = match self.keyspace.observers.uptime {
            None => LEAST_REPRIEVE,
            Some(uptime) if began > uptime + MAX_UPTIME_ERROR => return None,
            Some(uptime) => length.saturating_sub(uptime.saturating_sub(began)),
        };
        let left_ms = i64::try_from(left.as_millis()).ok().filter(|_| left >= LEAST_REPRIEVE)?;
        self.now_ms.checked_add(left_ms)
    }

    /// Begins an imported outcome's lifetime anew, since it was dated by another cluster's uptime.
    pub fn restart_lifetime(&mut self, name: &[u8]) -> Result<(), Refusal> {
        let (key, Some(began)) = (self.hash(name), self.keyspace.observers.uptime) else {
            return Ok(());
        };
        let Some((outcome, lifetime)) = self.entry(key).and_then(outcome_in) else { return Ok(()) };
        let (mut value, deadline) = (outcome.to_vec(), self.deadline(key));
        Lifetime { began, ..lifetime }.write(&mut value);
        self.write(key, Effect::Put(Scalar::Bytes(&value), deadline))
    }

    /// Makes an outcome expire as any string does, for a client that chooses its deadline.
    pub(super) fn end_lifetime(&mut self, key: Key) -> Result<(), Refusal> {
        let Some((outcome, _)) = self.entry(key).and_then(outcome_in) else { return Ok(()) };
        let (outcome, deadline) = (self.copy(outcome)?, self.deadline(key));
        self.write(key, Effect::Put(Scalar::Bytes(&outcome), deadline))
    }
}
