//! Finds out whether a chain's steps on one shard would succeed, by running them and taking them back.

use std::cell::Cell;

use tidemark_command::Command;
use tidemark_command::chain::{MAX_STEP_REPLY_BYTES, is_condition};
use tidemark_command::reply::{Item, Reader};
use tidemark_dpr::WallTime;

use crate::holds::{Hold, is_counter};
use crate::{Changes, Limits, Refusal, Store};

/// From zero, such amounts could overflow a counter whose key had expired.
const AMOUNTS_TOO_LARGE: &str =
    "ERR a chain's amounts on one counter must add up to less than 2^63, whatever their signs";
const LAST_STREAM_MILLISECOND: &[u8] = b"18446744073709551615-";

#[derive(Debug, PartialEq, Eq)]
pub enum StepFailure {
    Error(String),
    Limit(Refusal),
}

#[derive(Default)]
pub struct Rehearsal {
    /// The place of the first step that would fail.
    pub failure: Option<(usize, StepFailure)>,
    /// What keeps the others from failing.
    pub hold: Hold,
    /// What they would add to the data and to the receipts.
    pub memory_bytes: usize,
    pub work: usize,
}

impl Rehearsal {
    /// The commands in `held` are only held. They are debits that may be paid back, or cannot fail.
    pub fn of(
        (held, steps): (&[Command], &[Command]),
        (store, changes): (&mut Store, &mut Changes),
        now: WallTime,
        limits: Limits,
    ) -> Rehearsal {
        // This is not taken back. An error may show that a key has gone, and a step may rely on it,
        // though that runs by a slower clock after a failover.
        let (work, expiry) = store.expire_ahead_of(steps, now, changes, limits.work);
        let mut rehearsal = Rehearsal { work, ..Rehearsal::default() };
        if let Err(refusal) = expiry {
            return Rehearsal { failure: Some((0, StepFailure::Limit(refusal))), ..rehearsal };
        }
        let near_limit = rehearsal.run(steps, (store, changes), now, limits);
        if !matches!(rehearsal.failure, Some((_, StepFailure::Limit(_)))) {
            let marked = steps.iter().enumerate().map(|(at, &it)| (it, near_limit >> at & 1 == 1));
            // A debit that has run may have left its counter anywhere.
            let held = held.iter().map(|&it| (it, is_condition(it)));
            rehearsal.hold = Hold::new(now, held.chain(marked));
            rehearsal.work += rehearsal.hold.cost();
            if let Some(place) = rehearsal.hold.first_past_any_range(steps) {
                rehearsal
                    .failure
                    .get_or_insert((place, StepFailure::Error(AMOUNTS_TOO_LARGE.into())));
            }
        }
        rehearsal
    }

    /// Returns a bit for each step whose reply is a number too large to be a counter, or one of a stream's last ids.
    fn run(
        &mut self,
        steps: &[Command],
        (store, changes): (&mut Store, &mut Changes),
        now: WallTime,
        limits: Limits,
    ) -> u64 {
        let Some((&first, others)) = steps.split_first() else { return 0 };
        let (mut replies, last_begun) = (Vec::new(), Cell::new(0));
        let others = others.iter().copied().inspect(|_| last_begun.set(last_begun.get() + 1));
        let (execution, grown_bytes) =
            store.execute_and_revert((first, others), now, changes, &mut replies, limits);
        self.work += execution.work;
        self.memory_bytes = grown_bytes + replies.len();
        self.failure = execution.refusal.map(|it| (last_begun.get(), StepFailure::Limit(it)));
        let (mut unread, mut near_limit) = (Reader::new(&replies), 0);
        for (place, reply) in std::iter::from_fn(|| unread.skip_value().ok()).enumerate() {
            let failure = match Reader::new(reply).next() {
                Ok(Item::Error(error)) => StepFailure::Error(error.into()),
                Ok(Item::Int(number)) if !is_counter(number) => {
                    near_limit |= 1 << place;
                    continue;
                }
                _ if reply.len() > MAX_STEP_REPLY_BYTES => StepFailure::Limit(Refusal::Reply),
                Ok(Item::Bulk(id)) if id.starts_with(LAST_STREAM_MILLISECOND) => {
                    near_limit |= 1 << place;
                    continue;
                }
                _ => continue,
            };
            self.failure.get_or_insert((place, failure));
        }
        near_limit
    }
}
