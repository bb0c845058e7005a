//! Whether a request, or an operation of a chain, may run now. A worker queues nothing, so the rest are sent
//! back with a reason.
//!
//! [`Busy`] means that the shard would take no other request either, and says how long to wait. `Deferred`
//! concerns this request alone. What shows only once a request is tried is in `shard/refusals`.

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Time, WorldLine};
use tidemark_proto::{Busy, Outcome, View};

use crate::budget::Budget;
use crate::run::Run;
use crate::shard::Shard;

pub(crate) const NOT_SERVING: Outcome = Outcome::Busy(Busy::NotServing);

/// What an operation may write.
#[derive(Clone, Copy)]
pub(crate) enum Cost<'a> {
    /// A client's commands, which have this many bytes.
    Request(&'a Run<'a>, usize),
    /// No bound on uncommitted work holds it up. A chain needs all its checks to pass at one time.
    Nothing,
    /// It is short and ends a chain, so it may use the disks' reserve.
    Little,
    /// These commands, which have this many bytes.
    Writes(&'a Run<'a>, usize),
    /// The same for a step, which may use the reserve. Its chain's holds keep out the deletions that
    /// would make room, and its check has found room for it.
    Step(&'a Run<'a>, usize),
}

/// An operation that asks to run.
pub(crate) struct Applicant<'a> {
    pub worldline: WorldLine,
    pub versions_waited: u8,
    pub cost: Cost<'a>,
    /// Whether there is no room for its reply.
    pub has_reply_backlog: bool,
}

/// How the worker stands.
pub(crate) struct Conditions<'a> {
    pub now: Time,
    /// It has its lease, and is neither stopping nor flushing.
    pub is_open: bool,
    pub view: &'a View,
    pub max_uncommitted_bytes: usize,
}

/// A refusal may seal the shard's open version, since only a commit makes room.
#[inline(always)]
pub(crate) fn admit(
    shard: &mut Shard,
    budget: &mut Budget,
    Conditions { now, is_open, view, max_uncommitted_bytes }: Conditions,
    Applicant { worldline, versions_waited, cost, has_reply_backlog }: Applicant,
) -> Result<(), Outcome> {
    let is_current = worldline == view.frontier.worldline
        || (matches!(cost, Cost::Request(..)) && planted("accept another world-line"));
    if !(is_open && is_current && shard.is_serving()) || shard.is_paused {
        return Err(NOT_SERVING);
    }
    admit_to_turn(budget, has_reply_backlog)?;
    let writes = match cost {
        Cost::Request(run, bytes) | Cost::Writes(run, bytes) | Cost::Step(run, bytes) => {
            Some((run, bytes))
        }
        Cost::Nothing | Cost::Little => None,
    };
    let has_disk = (matches!(cost, Cost::Request(..)) || shard.is_writable)
        && writes.is_none_or(|(run, bytes)| {
            (shard.can_log(run, bytes)
                || (matches!(cost, Cost::Step(..)) && shard.files.take_from_reserve(bytes)))
                && budget.removals.admits(shard, run, bytes, now)
        });
    if !has_disk {
        // `Busy` would make the client hold back its reads and deletions too.
        return Err(Outcome::Deferred);
    }
    let share = budget.shard_share_bytes.zip(writes);
    let has_share = share.is_none_or(|(bytes, (run, _))| shard.has_share_for(run, bytes))
        || budget.spares(versions_waited);
    let has_room = matches!(cost, Cost::Nothing)
        || (has_share
            && shard.admits(now, versions_waited, view.settings.max_loss, max_uncommitted_bytes));
    if has_room { Ok(()) } else { Err(Outcome::Busy(Busy::Uncommitted)) }
}

/// The part of [`admit`] that needs no shard.
#[inline(always)]
pub(crate) fn admit_to_turn(budget: &Budget, has_reply_backlog: bool) -> Result<(), Outcome> {
    match budget.allows_any() {
        false => Err(Outcome::Busy(Busy::TurnSpent)),
        true if has_reply_backlog => Err(Outcome::Busy(Busy::RepliesUnsent)),
        true => Ok(()),
    }
}

/// Whether this many bytes of commands may even be checked.
pub(crate) fn admit_to_reading(budget: &Budget, bytes: usize) -> Result<(), Outcome> {
    let must_wait = Budget::is_long_to_read(bytes) && !budget.allows_long();
    if must_wait { Err(Outcome::Deferred) } else { Ok(()) }
}
