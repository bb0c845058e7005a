//! Checking a chain's steps before they run, and keeping what they need until the chain is over.
//!
//! A *reservation* is a hold on the steps' keys, and the memory that they will take. The check logs the
//! hold, and the first step depends on every check. So any cut that has a step has all the holds, and a
//! shard that is loaded or rolled back takes them up before it runs anything.
//!
//! Only the chain's home ends a hold. Its release is not logged, and may be lost, so a shard also asks the
//! home about each hold that it has taken up, or has had for a while.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use tidemark_command::Command;
use tidemark_command::chain::{Findings, is_condition, require_simple};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ChainNumber, ShardId, StepId, WallTime};
use tidemark_proto::{
    CheckRequest, CheckRound, HoldId, HoldRelease, StepResult, put_step, take_step,
};
use tidemark_store::{Hold, Limits, Refusal, Rehearsal, StepFailure, set_bits};

use super::{Shard, StepContext};
use crate::budget::Budget;
use crate::run::Run;

/// About what a name's key takes, beside the name itself.
const OUTCOME_BYTES: usize = 256;

#[derive(Default)]
struct Reservation {
    /// `None` while the chain only waits for its turn.
    hold: Option<Hold>,
    bytes: usize,
    round: CheckRound,
    /// Whether its home is to be asked about it.
    is_old: bool,
    opened_at: WallTime,
    /// The keys at which the chain may be next.
    awaited: Vec<u64>,
    /// The key at which its latest check was turned away.
    turned_away_at: Option<u64>,
}

#[derive(Default)]
pub(super) struct Reservations {
    by_chain: BTreeMap<(ShardId, ChainNumber), Reservation>,
    /// Their sum, which counts as memory in use.
    pub bytes: usize,
}

impl Reservations {
    pub fn hold_of(&self, chain: (ShardId, ChainNumber)) -> Option<&Hold> {
        self.by_chain.get(&chain)?.hold.as_ref()
    }

    /// See [`Hold::time_of`].
    pub fn time_of(
        &self,
        chain: (ShardId, ChainNumber),
        steps: &[Command],
        now: WallTime,
    ) -> WallTime {
        self.hold_of(chain).map_or(now, |hold| hold.time_of(steps, now))
    }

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
    /// What is held and not rehearsed: the debits that have run, and then the write of any name.
    held: SmallVec<[Command<'a>; 2]>,
    name: Option<Command<'a>>,
    /// The commands that have not run, and their indices.
    steps: SmallVec<[Command<'a>; 4]>,
    indices: SmallVec<[u8; 8]>,
}

impl Shard {
    /// Rehearses those of a chain's steps here that have not run, and reserves what they need.
    pub fn check_chain(
        &mut self,
        StepContext { now, budget, .. }: &mut StepContext,
        request: CheckRequest,
    ) -> StepResult<'static> {
        let CheckRequest { home, chain, round, opened_at, has_begun, commands, .. } = request;
        // It has come late, on a link that its sender has given up.
        if self.reservations.by_chain.get(&(home, chain)).is_some_and(|kept| round < kept.round) {
            return StepResult::Later;
        }
        if !has_begun && let Some(key) = self.key_kept_for_a_write((home, chain), now.wall) {
            reached("chains: one waits for a write with no rehearsal");
            return StepResult::Contended(key);
        }
        let is_final = budget.allows_long();
        if Budget::is_long_to_read(commands.len()) && !is_final {
            return StepResult::TooLong;
        }
        let Some(Progress { mut findings, held, name, steps, indices }) = self.progress(request)
        else {
            return StepResult::Later;
        };
        let needs_room = !has_begun && (name.is_some() || steps.iter().any(|step| step.may_grow()));
        if needs_room && self.files.room_bytes < commands.len() as u64 {
            return StepResult::Later;
        }
        let own = self.reservations.by_chain.get(&(home, chain));
        let own_bytes = own.map_or(0, |it| it.bytes);
        let keeps_hold = has_begun && own.is_some_and(|it| it.hold.is_some());
        if !keeps_hold {
            self.empty_reservation((home, chain));
        }
        if !has_begun && self.store.holds().are_exclusive() {
            return StepResult::Later;
        }
        // An earlier release has recorded it. None of it has run, so it can still be refused whole.
        let not_simple = (steps.iter().zip(&indices))
            .find_map(|(&step, &index)| Some((index, require_simple(step).err()?.to_string())));
        if !has_begun && not_simple.is_some() {
            findings.failure = not_simple;
            return StepResult::Checked(self.depend_on(None, now.time), findings);
        }
        let limits = budget.limits(is_final, || self.store.memory_bytes() + own_bytes);
        let memory_bytes = if has_begun { usize::MAX } else { limits.memory_bytes };
        let limits = Limits { memory_bytes, keeps_holds: false, ..limits };
        let time = self.reservations.time_of((home, chain), &steps, now.wall);
        let on = (&mut self.store, &mut self.changes);
        let Rehearsal { mut failure, mut hold, mut memory_bytes, work } =
            Rehearsal::of((&held, &steps), on, time, limits);
        let name_bytes = name.map_or(0, |it| it.as_bytes().len() + OUTCOME_BYTES);
        memory_bytes += name_bytes;
        self.note_changes(now.time);
        // The memory is spent as work, so that the worker is weighed again.
        budget.spend(work.max(memory_bytes));
        if needs_room
            && budget.is_out_of_memory()
            && let Some(place) = steps.iter().position(|step| step.may_grow())
        {
            failure.get_or_insert((place, StepFailure::Limit(Refusal::Memory)));
        }
        budget.has_lacked_memory |=
            matches!(failure, Some((_, StepFailure::Limit(Refusal::Memory))));
        findings.failure = match failure.filter(|_| !planted("chains: every check passes")) {
            Some((_, StepFailure::Limit(Refusal::Work | Refusal::Reply))) if !is_final => {
                return StepResult::TooLong;
            }
            // Its hold has kept the steps fit, and they are not bound by that limit.
            Some((_, StepFailure::Limit(Refusal::Work))) if keeps_hold => None,
            Some((place, StepFailure::Limit(limit))) => Some((indices[place], limit.to_string())),
            Some((place, StepFailure::Error(error))) => Some((indices[place], error)),
            None => None,
        };
        if let Some(name) = name.filter(|_| !has_begun) {
            let free_bytes = limits.memory_bytes.saturating_sub(self.store.memory_bytes());
            if budget.is_out_of_memory() || memory_bytes > free_bytes {
                // It comes before any other failure, since that would be an outcome to write.
                findings.failure = Some((0, Refusal::Memory.to_string()));
                budget.has_lacked_memory = true;
            }
            if findings.failure.is_some() {
                (hold, memory_bytes) = (Hold::of_write(name, time), name_bytes);
            }
        }
        if needs_room && findings.failure.is_none() {
            // Its steps will not wait for room on the disks, so it must.
            let bytes = commands.len().max(memory_bytes) as u64;
            let Some(left) = self.files.room_bytes.checked_sub(bytes) else {
                return StepResult::Later;
            };
            self.files.room_bytes = left;
        }
        let version = self.depend_on(None, now.time);
        if !keeps_hold && (has_begun || findings.failure.is_none() || name.is_some()) {
            let kept = self.reservations.by_chain.entry((home, chain)).or_default();
            (kept.round, kept.opened_at, kept.is_old) = (round, opened_at, false);
            let asker = ((opened_at, home, chain), has_begun);
            kept.turned_away_at = self.store.holds().add(&hold, asker, now.wall).err();
            if let Some(key) = kept.turned_away_at {
                reached("chains: one waits for a key");
                kept.awaited.extend((!kept.awaited.contains(&key)).then_some(key));
                return StepResult::Contended(key);
            }
            let mut logged = Vec::with_capacity(64);
            put_step(&round, &mut logged);
            hold.encode(&mut logged);
            let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
            self.receipts.record_hold((home, chain), &logged, notes);
            (kept.bytes, kept.hold) = (memory_bytes + hold.cost(), Some(hold));
            self.reservations.bytes += kept.bytes;
        }
        StepResult::Checked(version, findings)
    }

    /// The key at which this chain was last turned away, if a write is still next there.
    ///
    /// Each key's first waiting chain asks again every few milliseconds. Behind a write of hundreds of
    /// keys, their rehearsals would take the time of the very chains that the write waits for.
    fn key_kept_for_a_write(
        &mut self,
        chain: (ShardId, ChainNumber),
        now: WallTime,
    ) -> Option<u64> {
        let key = self.reservations.by_chain.get(&chain)?.turned_away_at?;
        let is_kept = self.store.holds().is_write_next(key, now);
        (is_kept && !planted("chains: rehearse behind a waiting write")).then_some(key)
    }

    /// What the chains that have passed their checks here may yet add.
    pub fn reserved_bytes(&self) -> usize {
        self.reservations.bytes
    }

    /// Replaces every reservation with the holds that are logged, and the names with the records' own.
    pub(crate) fn restore_holds(&mut self) {
        let holds = self.store.holds();
        (*holds, self.reservations) = Default::default();
        for (chain, mut logged) in self.receipts.chains().holds() {
            let round = take_step(&mut logged).filter(|_| !planted("chains: restore no hold"));
            let Some(round) = round else { continue };
            let hold = Hold::decode(logged);
            holds.take_up(&hold);
            let (bytes, hold) = (hold.cost(), Some(hold));
            let restored = Reservation { hold, bytes, round, is_old: true, ..Default::default() };
            self.reservations.by_chain.insert(chain, restored);
            self.reservations.bytes += bytes;
        }
        self.restore_names();
    }

    /// The reservations that were restored, or were there at the last call too.
    pub fn old_holds(&mut self) -> impl Iterator<Item = HoldId> {
        let shard = self.id;
        self.reservations.by_chain.iter_mut().filter_map(move |(&(home, chain), it)| {
            let id = HoldId { shard, home, chain, round: it.round };
            std::mem::replace(&mut it.is_old, true).then_some(id)
        })
    }

    /// This shard's chains that a rollback could open again.
    pub fn uncommitted_closings(&mut self) -> BTreeSet<ChainNumber> {
        let mut numbers: BTreeSet<_> = self.receipts.chains().unsealed_closings().collect();
        self.versions.undos().for_each(|(_, undo)| numbers.extend(undo.receipts.closings()));
        numbers
    }

    /// `None` if the request is malformed.
    fn progress<'a>(&self, request: CheckRequest<'a>) -> Option<Progress<'a>> {
        let mut unrun = request.indices;
        let receipts = self.receipts.chains().results(request.home, request.chain);
        let receipts = receipts.inspect(|&(index, _)| unrun &= !1u64.unbounded_shl(index.into()));
        let findings = Findings::of_receipts(receipts, request.indices);
        let mut progress = Progress { findings, ..Progress::default() };
        let run = Run::parse(request.commands).ok()?;
        let mut commands = run.commands();
        for (index, command) in set_bits(request.indices).zip(&mut commands) {
            if unrun >> index & 1 == 1 {
                progress.steps.push(command);
                progress.indices.push(index as u8);
            } else if is_condition(command) {
                progress.held.push(command);
            }
        }
        progress.name = commands.next();
        progress.held.extend(progress.name);
        Some(progress)
    }

    /// Returns whether it was heeded. It is not after a later check, since it may have come late.
    pub fn release_chain(&mut self, id: HoldId, release: HoldRelease) -> bool {
        let chain = (id.home, id.chain);
        let kept = self.reservations.by_chain.get_mut(&chain).filter(|it| it.round <= id.round);
        let Some(kept) = kept else { return false };
        match release {
            HoldRelease::ForNow => self.empty_reservation(chain),
            HoldRelease::All => self.end_reservation(chain),
            HoldRelease::AllButDebits => {
                let whole = kept.hold.take().unwrap_or_default();
                self.store.holds().restore(kept.hold.insert(whole.for_pay_backs()));
                self.store.holds().remove(whole);
                for key in kept.awaited.drain(..) {
                    self.store.holds().stop_waiting((kept.opened_at, id.home, id.chain), key);
                }
                let freed_bytes = kept.bytes.saturating_sub(kept.hold.iter().map(Hold::cost).sum());
                (kept.bytes, kept.is_old) = (kept.bytes - freed_bytes, true);
                self.reservations.bytes -= freed_bytes;
            }
        }
        true
    }

    fn end_reservation(&mut self, chain @ (home, number): (ShardId, ChainNumber)) {
        self.empty_reservation(chain);
        let ended = self.reservations.by_chain.remove(&chain).expect("the caller has found it");
        for key in ended.awaited {
            self.store.holds().stop_waiting((ended.opened_at, home, number), key);
        }
    }

    /// Gives up a chain's hold and its memory, but not its turn at any key.
    fn empty_reservation(&mut self, chain: (ShardId, ChainNumber)) {
        let Some(reservation) = self.reservations.by_chain.get_mut(&chain) else { return };
        self.store.holds().remove(reservation.hold.take().unwrap_or_default());
        self.reservations.bytes -= std::mem::take(&mut reservation.bytes);
    }
}
