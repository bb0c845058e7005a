//! Finds out whether a chain's steps on one shard would succeed, by running them and taking them back.

use std::cell::Cell;

use tidemark_command::Command;
use tidemark_command::chain::MAX_STEP_REPLY_BYTES;
use tidemark_command::reply::{Item, Reader};
use tidemark_dpr::WallTime;

use crate::holds::{Hold, is_counter, is_trim};
use crate::{Changes, Limits, MAX_WORK, Refusal, Store};

const DEPENDS_ON_A_DRAW: &str = "ERR a chain cannot use a set in this way after an SPOP from it";
const READS_UNNAMED_KEYS: &str = "ERR a chain's SORT cannot read keys by a pattern";
const LONG_CHANNEL: &str = "ERR a chain cannot publish to a channel whose name is over 1 KiB";
/// Up to this, no patterns that are subscribed to after the check can make a `PUBLISH` too much work.
const MAX_CHANNEL_BYTES: usize = 1 << 10;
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
    /// `debits` have run, and are only held, so that they can be paid back.
    pub fn of(
        (debits, steps): (&[Command], &[Command]),
        (store, changes): (&mut Store, &mut Changes),
        now: WallTime,
        limits: Limits,
    ) -> Rehearsal {
        let mut rehearsal = Rehearsal::default();
        let by_draw = first_to_depend_on_a_draw(steps).zip(Some(DEPENDS_ON_A_DRAW));
        let by_pattern = steps.iter().position(reads_unnamed_keys).zip(Some(READS_UNNAMED_KEYS));
        let by_channel = steps.iter().position(has_long_channel).zip(Some(LONG_CHANNEL));
        if let Some((place, error)) = by_draw.or(by_pattern).or(by_channel) {
            rehearsal.failure = Some((place, StepFailure::Error(error.into())));
            return rehearsal;
        }
        // A later draw may get what an earlier one got in the check, so they share the limit.
        let drawn_bytes = MAX_STEP_REPLY_BYTES / most_draws_from_one_set(steps).max(1);
        let limits = Limits { drawn_bytes, ..limits };
        let near_limit = rehearsal.run(steps, (store, changes), now, limits);
        if !matches!(rehearsal.failure, Some((_, StepFailure::Limit(_)))) {
            let is_delicate =
                |at: usize, step| near_limit >> at & 1 == 1 || trims_huge_key(step, store);
            let steps = steps.iter().enumerate().map(|(at, &it)| (it, is_delicate(at, it)));
            let all = debits.iter().map(|&debit| (debit, false)).chain(steps);
            rehearsal.hold = Hold::new(now, all);
            rehearsal.work += rehearsal.hold.cost();
        }
        // The error may show that a key has expired, so that must not be taken back.
        if let Some((place, failure @ StepFailure::Error(_))) = &mut rehearsal.failure
            && let Err(refusal) = store.expire_keys_of(steps[*place], now, changes)
        {
            *failure = StepFailure::Limit(refusal);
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
        self.memory_bytes = self.memory_bytes.max(grown_bytes + replies.len());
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

/// A step draws other members than its check did, so only commands that succeed on any set may follow.
fn first_to_depend_on_a_draw(steps: &[Command]) -> Option<usize> {
    // A draw may empty a set, and so decide whether a conditional expiry later deletes it.
    let (mut drawn, mut maybe_deleted) = (Vec::new(), Vec::new());
    steps.iter().position(|step| match step.spec().name {
        "spop" => {
            drawn.extend(step.keys());
            step.keys().any(|key| maybe_deleted.contains(&key))
        }
        "sadd" | "srem" | "del" | "unlink" | "persist" => false,
        "expire" | "pexpire" | "expireat" | "pexpireat" => {
            let has_condition = step.args().len() > 2;
            maybe_deleted.extend(step.keys().filter(|key| has_condition && drawn.contains(key)));
            false
        }
        _ => !drawn.is_empty() && step.keys().any(|key| drawn.contains(&key)),
    })
}

fn most_draws_from_one_set(steps: &[Command]) -> usize {
    let sets = || steps.iter().filter(|it| it.spec().name == "spop").flat_map(|it| it.keys());
    sets().map(|set| sets().filter(|&it| it == set).count()).max().unwrap_or(0)
}

/// A few additions by others could push all of such a key's bytes into the trim.
fn trims_huge_key(step: Command, store: &Store) -> bool {
    store.memory_bytes() > MAX_WORK
        && is_trim(step)
        && store.memory_bytes_of(step.database(), step.args().bytes()) > MAX_WORK
}

fn has_long_channel(step: &Command) -> bool {
    step.spec().name == "publish" && step.args().bytes().len() > MAX_CHANNEL_BYTES
}

/// No hold can cover the keys that a pattern of `SORT` leads to.
fn reads_unnamed_keys(step: &Command) -> bool {
    let is_pattern = |(option, value): (&[u8], &[u8])| {
        (option.eq_ignore_ascii_case(b"by") || option.eq_ignore_ascii_case(b"get"))
            && value.contains(&b'*')
    };
    step.spec().name == "sort" && step.args().skip(1).zip(step.args().skip(2)).any(is_pattern)
}
