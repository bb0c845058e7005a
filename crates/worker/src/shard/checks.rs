//! Checking a chain's steps before they run, and keeping what they need until the chain is over.
//!
//! A *reservation* is a hold on the steps' keys, and the memory that they will take. It ends when its
//! driver says so. So that none outlives a fault, it also ends with the link that asked for it, with a
//! rollback, with the shard's epoch, and after [`HOLD_LIFE`]. The driver knows of all those, and checks again.
//! A shard that is to move grants no new ones, and serves until those that it has are over.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_command::Command;
use tidemark_command::chain::{Findings, is_condition};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ChainNumber, Epoch, ShardId, StepId, Time, WallTime};
use tidemark_proto::{CheckRequest, HoldRelease, Link, StepResult};
use tidemark_store::{Hold, Limits, Refusal, Rehearsal, StepFailure, set_bits};

use super::{Shard, StepContext};
use crate::budget::Budget;
use crate::run::Run;

/// The longest that a chain which is held up elsewhere makes others wait.
pub(crate) const HOLD_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Reservation {
    /// `None` while the chain only waits for its turn.
    hold: Option<Hold>,
    bytes: usize,
    /// `None` if its driver is on this worker.
    from: Option<Link>,
    round: (Epoch, u64),
    until: Time,
    opened_at: WallTime,
    /// The keys at which the chain may be next.
    awaited: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Reservations {
    by_chain: BTreeMap<(ShardId, ChainNumber), Reservation>,
    /// Their sum, which counts as memory in use.
    pub bytes: usize,
}

impl Reservations {
    /// A step has taken this much of what was kept for it.
    pub fn note_growth(&mut self, step: StepId, bytes: usize) {
        if let Some(reservation) = self.by_chain.get_mut(&(step.home, step.chain)) {
            let bytes = bytes.min(reservation.bytes);
            reservation.bytes -= bytes;
            self.bytes -= bytes;
        }
    }
}

/// A chain's commands on one shard, sorted by their receipts.
#[derive(Default)]
struct Progress<'a> {
    findings: Findings,
    /// The debits that have run.
    debits: SmallVec<[Command<'a>; 2]>,
    /// The commands that have not, and their indices.
    steps: SmallVec<[Command<'a>; 4]>,
    indices: SmallVec<[u8; 8]>,
}

impl Shard {
    /// Rehearses those of a chain's steps here that have not run, and reserves what they need.
    pub fn check_chain(
        &mut self,
        StepContext { now, budget, .. }: &mut StepContext,
        request: CheckRequest,
        from: Option<Link>,
    ) -> StepResult<'static> {
        let CheckRequest { home, chain, round, opened_at, has_begun, commands, .. } = request;
        // It has come late, on a link that its sender has given up, whose end would then end the hold.
        if self.reservations.by_chain.get(&(home, chain)).is_some_and(|kept| round < kept.round) {
            return StepResult::Later;
        }
        if self.departure.is_some() && !has_begun {
            return StepResult::Later;
        }
        let is_final = budget.allows_long();
        if Budget::is_long_to_read(commands.len()) && !is_final {
            return StepResult::TooLong;
        }
        let Some(Progress { mut findings, debits, steps, indices }) = self.progress(request) else {
            return StepResult::Later;
        };
        let needs_room = !has_begun && steps.iter().any(|step| step.may_grow());
        if needs_room && self.files.room_bytes < commands.len() as u64 {
            return StepResult::Later;
        }
        let own_bytes = self.empty_reservation((home, chain));
        let limits = budget.limits(is_final, || self.store.memory_bytes() + own_bytes);
        let memory_bytes = if has_begun { usize::MAX } else { limits.memory_bytes };
        let limits = Limits { memory_bytes, keeps_holds: false, ..limits };
        let on = (&mut self.store, &mut self.changes);
        let Rehearsal { mut failure, hold, memory_bytes, work } =
            Rehearsal::of((&debits, &steps), on, now.wall, limits);
        // The memory is spent as work, so that the worker is weighed again.
        budget.spend(work.max(memory_bytes));
        if needs_room && budget.is_out_of_memory() {
            let place = steps.iter().position(|step| step.may_grow()).expect("one needs room");
            failure.get_or_insert((place, StepFailure::Limit(Refusal::Memory)));
        }
        findings.failure = match failure.filter(|_| !planted("chains: every check passes")) {
            Some((_, StepFailure::Limit(Refusal::Work | Refusal::Reply))) if !is_final => {
                return StepResult::TooLong;
            }
            Some((place, StepFailure::Limit(limit))) => Some((indices[place], limit.to_string())),
            Some((place, StepFailure::Error(error))) => Some((indices[place], error)),
            None => None,
        };
        let version = self.depend_on(None, now.time);
        if has_begun || findings.failure.is_none() {
            let kept = self.reservations.by_chain.entry((home, chain)).or_default();
            (kept.from, kept.round, kept.opened_at) = (from, round, opened_at);
            kept.until = now.time + HOLD_LIFE;
            let asker = ((opened_at, home, chain), has_begun);
            if let Err(key) = self.store.holds().add(&hold, asker, now.wall) {
                reached("chains: one waits for a key");
                kept.awaited.extend((!kept.awaited.contains(&key)).then_some(key));
                return StepResult::Contended(key);
            }
            (kept.bytes, kept.hold) = (memory_bytes + hold.cost(), Some(hold));
            self.reservations.bytes += kept.bytes;
        }
        StepResult::Checked(version, findings)
    }

    /// A chain that is under way has a hold on each of its shards, even on a home where nothing is left to run.
    pub fn has_holds(&self) -> bool {
        self.reservations.by_chain.values().any(|it| it.hold.is_some())
    }

    /// `None` if the request is malformed.
    fn progress<'a>(&self, request: CheckRequest<'a>) -> Option<Progress<'a>> {
        let (mut progress, mut unrun) = (Progress::default(), request.indices);
        for (index, result) in self.receipts.chains().results(request.home, request.chain) {
            let bit = 1u64.checked_shl(index.into()).unwrap_or(0);
            progress.findings.note_receipt(index, result, request.indices & bit != 0);
            unrun &= !bit;
        }
        let run = Run::parse(request.commands).ok()?;
        for (index, command) in set_bits(request.indices).zip(run.commands()) {
            if unrun >> index & 1 == 1 {
                progress.steps.push(command);
                progress.indices.push(index as u8);
            } else if is_condition(command) {
                progress.debits.push(command);
            }
        }
        Some(progress)
    }

    /// Only whoever checked last is heeded, since an earlier driver's word may come late.
    pub fn release_chain(&mut self, release: HoldRelease, from: Option<Link>) {
        let chain = (release.home, release.chain);
        if self.reservations.by_chain.get(&chain).is_none_or(|it| it.from != from) {
            return;
        }
        if release.is_over {
            self.end_reservation(chain);
        } else {
            self.empty_reservation(chain);
        }
    }

    /// `is_over` is given the link that each was asked for on, and the end of its life.
    pub fn end_reservations(&mut self, is_over: impl Fn(Option<Link>, Time) -> bool) {
        let over = self.reservations.by_chain.iter().filter(|(_, it)| is_over(it.from, it.until));
        for chain in over.map(|(&chain, _)| chain).collect::<Vec<_>>() {
            self.end_reservation(chain);
        }
    }

    fn end_reservation(&mut self, chain @ (home, number): (ShardId, ChainNumber)) {
        self.empty_reservation(chain);
        let ended = self.reservations.by_chain.remove(&chain).expect("the caller has found it");
        for key in ended.awaited {
            self.store.holds().stop_waiting((ended.opened_at, home, number), key);
        }
    }

    /// Gives up a chain's hold and its memory, but not its turn at any key. Returns how much memory.
    fn empty_reservation(&mut self, chain: (ShardId, ChainNumber)) -> usize {
        let Some(reservation) = self.reservations.by_chain.get_mut(&chain) else { return 0 };
        self.store.holds().remove(reservation.hold.take().unwrap_or_default());
        self.reservations.bytes -= reservation.bytes;
        std::mem::take(&mut reservation.bytes)
    }
}
