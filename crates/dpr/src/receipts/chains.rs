//! What a shard remembers of chains.
//!
//! A chain's *home* is the shard of its name, or else of its first step. The home numbers it and keeps its *record* until
//! it is *closed*. Each shard that runs a step keeps a receipt of that step, so whoever drives the
//! chain may always start again from the record.
//!
//! A shard that checks a chain also logs what it *holds* for it, and keeps that as one more receipt.
//!
//! Those receipts never expire by time. A home's *floor* is the lowest number whose closing is not
//! committed. No chain below it will ever be driven again, so other shards drop its receipts and
//! refuse its steps. A floor is true in every later world-line, and so is never undone.
//!
//! A floor for each pair of shards would take the square of their number. So a shard soon *forgets* a home of which it
//! has no receipts, and keeps one version for them all: every chain that it has forgotten was closed by then. Each step
//! carries a version of its home in which its chain was still open, and is refused if that is earlier.
//! `models/one_floor.py` checks this.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use super::replies::Replies;
use super::{CorruptReceipts, Entry, Journal};
use crate::probe::{planted, reached};
use crate::{ChainNumber, SessionId, ShardId, Version, WallTime};

/// About what a map spends on a record or a failure, and on a step's receipt.
const RECORD_BYTES: usize = 128;
const STEP_BYTES: usize = 64;
/// A hold is stored as the result of a step with this index, which no chain reaches. An empty one removes it.
const HOLD_INDEX: u8 = u8::MAX;
/// A home whose chain has its first step elsewhere stores likewise that this may have run.
pub(super) const BEGINNING_INDEX: u8 = HOLD_INDEX - 1;

/// Names one step or pay-back of one chain, in every world-line in which its first step stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StepId {
    pub home: ShardId,
    pub chain: ChainNumber,
    /// How many steps and pay-backs come before it.
    pub index: u8,
}

/// A chain that has begun and is not closed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChainRecord {
    /// Whose receipt is to get the reply.
    pub caller: SessionId,
    pub opened_at: WallTime,
    pub commands: Arc<[u8]>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum StepVerdict<'a> {
    New,
    /// It has run, with this result.
    Repeat(&'a [u8]),
    /// Its chain is below the floor.
    Stale,
}

/// Follows [`Entry::Chain`]. Each is an assignment, so it may be replayed over a later snapshot.
/// Variants are stored by index, so add new ones last.
#[derive(Serialize, Deserialize)]
pub(super) enum ChainEntry<'a> {
    Opened(ChainNumber, SessionId, WallTime, #[serde(serialize_with = "as_bytes")] &'a [u8]),
    Closed(ChainNumber),
    Step(StepId, #[serde(serialize_with = "as_bytes")] &'a [u8]),
    Floor(ShardId, ChainNumber),
    /// The next number, and how many chains have had a step fail.
    Counters(ChainNumber, u64),
    /// What to tell the operator of a chain, or nothing once that has been told.
    Failure(ChainNumber, Option<&'a str>),
    /// Nothing is kept of this home, if any is named, and the forgotten chains were closed by that version.
    Forgotten(Option<ShardId>, Version),
}

fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl ChainEntry<'_> {
    pub fn write(&self, out: &mut Vec<u8>) {
        let mut journal = Journal(out);
        journal.write(Entry::Chain);
        journal.put(self);
    }

    fn of_record(number: ChainNumber, record: &ChainRecord) -> ChainEntry<'_> {
        ChainEntry::Opened(number, record.caller, record.opened_at, &record.commands)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Change {
    Opened(ChainNumber),
    Closed(ChainNumber, ChainRecord),
    Stepped(StepId),
    /// With the hold that it replaced.
    Held(StepId, Box<[u8]>),
    Failed(ChainNumber),
    Reported(ChainNumber, Box<str>),
}

/// What one version changed, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ChainsUndo {
    changes: Vec<Change>,
    /// With the version's entries, and the records that `changes` keeps alive.
    pub bytes: usize,
    /// The floor, once the version is committed.
    floor: ChainNumber,
}

impl ChainsUndo {
    pub fn closings(&self) -> impl Iterator<Item = ChainNumber> {
        let closed =
            |it: &Change| if let Change::Closed(number, _) = *it { Some(number) } else { None };
        self.changes.iter().filter_map(closed)
    }
}

/// The steps that have run here for one home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Steps {
    floor: ChainNumber,
    results: BTreeMap<(ChainNumber, u8), Replies>,
}

/// How far a snapshot has got. It takes in nothing that is numbered after it began, so it ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ChainsCursor(Stage);

/// Each map is walked downward from its end, and the stage holds the last key that was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Start,
    Records(ChainNumber),
    Failures(ChainNumber),
    Homes(ShardId),
    Steps(StepId),
    End,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Chains {
    next: ChainNumber,
    floor: ChainNumber,
    records: BTreeMap<ChainNumber, ChainRecord>,
    record_bytes: usize,
    /// Closed chains in which a step failed on the data, until the operator has been told.
    failures: BTreeMap<ChainNumber, Box<str>>,
    failed: u64,
    steps: BTreeMap<ShardId, Steps>,
    /// Each chain of a forgotten home was closed in this version or an earlier one.
    forgotten: Version,
    /// The memory that the failures and the steps take.
    other_bytes: usize,
    /// The open version's entries, but for its records. Most of those are closed before it is sealed.
    log: Vec<u8>,
    undo: ChainsUndo,
}

impl Chains {
    /// The lowest of this shard's numbers whose closing is not known to be committed.
    pub fn floor(&self) -> ChainNumber {
        self.floor
    }

    /// The number that the next chain will get.
    pub fn next(&self) -> ChainNumber {
        self.next
    }

    /// For a shard that has none, and whose earlier numbers other shards may remember.
    pub fn number_from(&mut self, next: ChainNumber) {
        (self.next, self.floor) = (next, next);
    }

    /// Whether both have the same chains and receipts. A rollback leaves a home's floor raised, and its
    /// entry in place, without logging that. So a snapshot may have a higher floor than the log before it.
    pub(super) fn has_answers_of(&self, other: &Chains) -> bool {
        let has_same_steps = |home: &ShardId| {
            let both = [self, other].map(|it| it.steps.get(home));
            let floor = both.iter().flatten().map(|it| it.floor).max().unwrap_or_default();
            let [own, others] =
                both.map(|it| it.into_iter().flat_map(|it| it.results.range((floor, 0)..)));
            own.eq(others)
        };
        (self.next, self.failed, &self.records, &self.failures)
            == (other.next, other.failed, &other.records, &other.failures)
            && self.steps.keys().chain(other.steps.keys()).all(has_same_steps)
    }

    /// The chains that began here and are not closed, oldest first.
    pub fn records(&self) -> impl ExactSizeIterator<Item = (ChainNumber, &ChainRecord)> {
        self.records.iter().map(|(&number, record)| (number, record))
    }

    pub fn is_open(&self, number: ChainNumber) -> bool {
        self.records.contains_key(&number)
    }

    /// The chains that the open version has closed.
    pub fn unsealed_closings(&self) -> impl Iterator<Item = ChainNumber> {
        self.undo.closings()
    }

    pub fn record_bytes(&self) -> usize {
        self.record_bytes
    }

    /// How many of this shard's chains have had a later step or a pay-back fail.
    pub fn failed(&self) -> u64 {
        self.failed
    }

    pub fn step_receipts(&self) -> usize {
        self.steps.values().map(|steps| steps.results.len()).sum()
    }

    /// The homes whose floors must rise before this shard can drop its receipts.
    pub fn homes(&self) -> impl Iterator<Item = ShardId> {
        self.steps.iter().filter(|(_, steps)| !steps.results.is_empty()).map(|(&home, _)| home)
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.record_bytes + self.other_bytes
    }

    #[inline]
    pub(super) fn undo_bytes(&self) -> usize {
        self.undo.bytes
    }

    pub(super) fn is_changed(&self) -> bool {
        self.undo.bytes > 0
    }

    pub fn check(&self, id: StepId) -> StepVerdict<'_> {
        let Some(steps) = self.steps.get(&id.home) else { return StepVerdict::New };
        if id.chain < steps.floor && !planted("chains: dropped receipts leave no floor") {
            reached("chains: a step arrives below the floor");
            return StepVerdict::Stale;
        }
        let result = steps.results.get(&(id.chain, id.index)).and_then(Replies::get);
        result.map_or(StepVerdict::New, StepVerdict::Repeat)
    }

    /// Whether a step with no receipt may have run here. Its chain was open once its home had committed `open_after`.
    pub fn may_have_forgotten(&self, open_after: Version) -> bool {
        open_after < self.forgotten && !planted("chains: a forgotten home leaves no trace")
    }

    /// The homes of which it has only a floor.
    pub fn idle_homes(&self) -> impl Iterator<Item = (ShardId, ChainNumber)> {
        self.steps
            .iter()
            .filter(|(_, it)| it.results.is_empty())
            .map(|(&home, it)| (home, it.floor))
    }

    /// Forgets a home that is still as [`idle_homes`](Self::idle_homes) gave it. Its chains below that floor were
    /// `closed_by` this version.
    pub fn forget(&mut self, (home, floor): (ShardId, ChainNumber), closed_by: Version) {
        if self.steps.get(&home).is_some_and(|it| it.floor == floor && it.results.is_empty()) {
            self.put_forgotten(Some(home), closed_by);
            self.log(&ChainEntry::Forgotten(Some(home), self.forgotten), None);
        }
    }

    /// The result of each of a chain's steps and pay-backs that has run here, with its index.
    pub fn results<'a>(
        &'a self,
        home: ShardId,
        chain: ChainNumber,
    ) -> impl Iterator<Item = (u8, &'a [u8])> {
        let steps = self.steps.get(&home).into_iter();
        let range = move |it: &'a Steps| it.results.range((chain, 0)..(chain, BEGINNING_INDEX));
        steps.flat_map(range).filter_map(|(&(_, index), result)| Some((index, result.get()?)))
    }

    /// See [`record_beginning`](super::Receipts::record_beginning).
    pub fn has_beginning(&self, home: ShardId, chain: ChainNumber) -> bool {
        self.steps.get(&home).is_some_and(|it| it.results.contains_key(&(chain, BEGINNING_INDEX)))
    }

    /// Every logged hold, with its chain's home and number. The chain may be over.
    pub fn holds(&self) -> impl Iterator<Item = ((ShardId, ChainNumber), &[u8])> {
        self.steps.iter().flat_map(|(&home, steps)| {
            let holds = steps.results.iter().filter(|((_, index), _)| *index == HOLD_INDEX);
            holds.filter_map(move |(&(chain, _), hold)| Some(((home, chain), hold.get()?)))
        })
    }

    /// Drops a hold that no floor may ever pass, since a rollback may have taken its chain's record.
    pub fn drop_hold(&mut self, chain: (ShardId, ChainNumber)) {
        self.record_hold(chain, &[], None);
    }

    /// Drops the receipts of `home`'s chains below `floor`. It does nothing unless there are some, since
    /// no other step of those chains can be a repeat.
    pub fn raise_floor(&mut self, home: ShardId, floor: ChainNumber) {
        let first = self.steps.get(&home).and_then(|steps| steps.results.keys().next());
        if first.is_some_and(|&(chain, _)| chain < floor) {
            self.put_floor(home, floor);
            self.log(&ChainEntry::Floor(home, floor), None);
        }
    }

    /// The accounts that the operator may not have been given yet.
    pub fn failures(&self) -> impl Iterator<Item = &str> {
        self.failures.values().map(|account| &**account)
    }

    pub fn has_failure_to_report(&self) -> bool {
        self.failures.keys().next().is_some_and(|&number| number < self.floor)
    }

    /// Takes the account of a chain in which a step failed, once no rollback can change it. If this
    /// is undone, it is given again.
    pub fn take_failure(&mut self) -> Option<(ChainNumber, Box<str>)> {
        let (&number, account) = self.failures.first_key_value()?;
        let account = (number < self.floor).then(|| account.clone())?;
        self.put_failure(number, None);
        self.undo.bytes += account.len();
        self.log(
            &ChainEntry::Failure(number, None),
            Some(Change::Reported(number, account.clone())),
        );
        Some((number, account))
    }

    /// Like `record_step` and `close`, it also appends its entries to `note`, for the worker's tail.
    pub(super) fn open(&mut self, record: ChainRecord, note: Option<&mut Vec<u8>>) -> ChainNumber {
        let number = self.next;
        note.into_iter().for_each(|note| ChainEntry::of_record(number, &record).write(note));
        self.undo.bytes += size_of::<Change>() + record.commands.len();
        self.undo.changes.push(Change::Opened(number));
        self.put_record(number, Some(record));
        number
    }

    pub(super) fn record_step(&mut self, id: StepId, result: &[u8], note: Option<&mut Vec<u8>>) {
        let start = self.log.len();
        self.put_step(id, Some(result));
        self.log(&ChainEntry::Step(id, result), Some(Change::Stepped(id)));
        note.into_iter().for_each(|note| note.extend_from_slice(&self.log[start..]));
    }

    pub(super) fn record_hold(
        &mut self,
        (home, chain): (ShardId, ChainNumber),
        hold: &[u8],
        note: Option<&mut Vec<u8>>,
    ) {
        let (id, start) = (StepId { home, chain, index: HOLD_INDEX }, self.log.len());
        let old = self.steps.get(&home).and_then(|it| it.results.get(&(chain, HOLD_INDEX))?.get());
        let old: Box<[u8]> = old.unwrap_or_default().into();
        if *old != *hold {
            self.undo.bytes += old.len();
            self.put_step(id, Some(hold));
            self.log(&ChainEntry::Step(id, hold), Some(Change::Held(id, old)));
            note.into_iter().for_each(|note| note.extend_from_slice(&self.log[start..]));
        }
    }

    /// Returns the chain's caller.
    pub(super) fn close(
        &mut self,
        number: ChainNumber,
        failure: Option<&str>,
        note: Option<&mut Vec<u8>>,
    ) -> SessionId {
        let (start, record) = (self.log.len(), self.put_record(number, None));
        let record = record.expect("a chain is closed once");
        let caller = record.caller;
        self.undo.bytes += record.commands.len();
        self.log(&ChainEntry::Closed(number), Some(Change::Closed(number, record)));
        if failure.is_some() {
            self.failed += 1;
            self.put_failure(number, failure);
            self.log(&ChainEntry::Failure(number, failure), Some(Change::Failed(number)));
            self.log(&ChainEntry::Counters(self.next, self.failed), None);
        }
        note.into_iter().for_each(|note| note.extend_from_slice(&self.log[start..]));
        caller
    }

    fn log(&mut self, entry: &ChainEntry, change: Option<Change>) {
        let start = self.log.len();
        entry.write(&mut self.log);
        self.undo.bytes += size_of::<Change>() + self.log.len() - start;
        self.undo.changes.extend(change);
    }

    /// Appends the open version's entries, as sealing it does.
    pub fn write_open_version(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.log);
        let opened =
            |change: &Change| if let Change::Opened(it) = *change { Some(it) } else { None };
        if let Some(first) = self.undo.changes.iter().find_map(opened) {
            let records = self.records.range(first..).filter(|_| !planted("chains: log no record"));
            records.for_each(|(&number, record)| ChainEntry::of_record(number, record).write(out));
        }
    }

    pub(super) fn seal(&mut self, out: &mut Vec<u8>) -> ChainsUndo {
        self.write_open_version(out);
        self.log = Vec::new();
        let floor = self.lowest_open();
        if planted("chains: the floor does not wait") {
            self.floor = floor;
        }
        ChainsUndo { floor, ..std::mem::take(&mut self.undo) }
    }

    pub(super) fn commit(&mut self, sealed: &ChainsUndo) {
        self.floor = self.floor.max(sealed.floor);
    }

    pub(super) fn undo(&mut self, sealed: ChainsUndo) {
        for change in sealed.changes.into_iter().rev() {
            match change {
                Change::Opened(number) => {
                    self.put_record(number, None);
                    self.next = number;
                }
                Change::Closed(number, record) => {
                    reached("chains: a closing is rolled back");
                    self.put_record(number, Some(record));
                }
                Change::Stepped(_)
                    if planted("chains: keep a step's receipt through a rollback") => {}
                Change::Stepped(id) => self.put_step(id, None),
                Change::Held(id, old) => self.put_step(id, Some(&old)),
                Change::Failed(number) => {
                    self.put_failure(number, None);
                    self.failed -= 1;
                }
                Change::Reported(number, account) => self.put_failure(number, Some(&account)),
            }
        }
    }

    fn lowest_open(&self) -> ChainNumber {
        let lowest = self.records.keys().next().filter(|_| !planted("chains: the floor skips one"));
        lowest.copied().unwrap_or(self.next)
    }

    /// Appends about `bytes` more of a snapshot to `out`. Returns whether that was the end.
    pub fn snapshot_step(
        &self,
        cursor: &mut ChainsCursor,
        out: &mut Vec<u8>,
        bytes: usize,
    ) -> bool {
        let limit = out.len() + bytes;
        loop {
            cursor.0 = self.write_next(cursor.0, out);
            if cursor.0 == Stage::End || out.len() >= limit {
                return cursor.0 == Stage::End;
            }
        }
    }

    fn write_next(&self, stage: Stage, out: &mut Vec<u8>) -> Stage {
        let (entry, next) = match stage {
            Stage::Start if self.next == ChainNumber(0) => return Stage::Homes(ShardId(u16::MAX)),
            Stage::Start => {
                (ChainEntry::Counters(self.next, self.failed), Stage::Records(self.next))
            }
            Stage::Records(last) => match self.records.range(..last).next_back() {
                Some((&number, it)) => (ChainEntry::of_record(number, it), Stage::Records(number)),
                None => return Stage::Failures(self.next),
            },
            Stage::Failures(last) => match self.failures.range(..last).next_back() {
                Some((&number, it)) => {
                    (ChainEntry::Failure(number, Some(it)), Stage::Failures(number))
                }
                None => return Stage::Homes(ShardId(u16::MAX)),
            },
            Stage::Homes(last) => match self.steps.range(..last).next_back() {
                Some((&home, steps)) => {
                    let end = StepId { home, chain: ChainNumber(u64::MAX), index: 0 };
                    (ChainEntry::Floor(home, steps.floor), Stage::Steps(end))
                }
                None if self.forgotten == Version(0) => return Stage::End,
                None => (ChainEntry::Forgotten(None, self.forgotten), Stage::End),
            },
            Stage::Steps(StepId { home, chain, index }) => {
                let steps = self.steps.get(&home);
                match steps.and_then(|it| it.results.range(..(chain, index)).next_back()) {
                    Some((&(chain, index), result)) if !planted("chains: snapshot no steps") => {
                        let id = StepId { home, chain, index };
                        (ChainEntry::Step(id, result.get().unwrap_or_default()), Stage::Steps(id))
                    }
                    _ => return Stage::Homes(home),
                }
            }
            Stage::End => return Stage::End,
        };
        entry.write(out);
        next
    }

    /// Replays the entry at the front of `bytes`, and returns what follows it. Whatever is loaded is
    /// committed.
    pub(super) fn apply<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a [u8], CorruptReceipts> {
        let (entry, rest) = postcard::take_from_bytes(bytes).map_err(|_| CorruptReceipts)?;
        match entry {
            ChainEntry::Opened(number, caller, opened_at, commands) => {
                let commands = commands.into();
                self.put_record(number, Some(ChainRecord { caller, opened_at, commands }));
            }
            ChainEntry::Closed(number) => drop(self.put_record(number, None)),
            ChainEntry::Step(id, result) => self.put_step(id, Some(result)),
            ChainEntry::Floor(home, floor) => self.put_floor(home, floor),
            ChainEntry::Counters(next, failed) => {
                (self.next, self.failed) = (self.next.max(next), self.failed.max(failed));
            }
            ChainEntry::Failure(number, account) => self.put_failure(number, account),
            ChainEntry::Forgotten(home, closed_by) => self.put_forgotten(home, closed_by),
        }
        self.floor = self.lowest_open();
        Ok(rest)
    }

    fn put_record(&mut self, number: ChainNumber, new: Option<ChainRecord>) -> Option<ChainRecord> {
        let bytes =
            |it: &Option<ChainRecord>| it.as_ref().map_or(0, |it| RECORD_BYTES + it.commands.len());
        self.next = self.next.max(ChainNumber(number.0.saturating_add(1)));
        self.record_bytes += bytes(&new);
        let old = match new {
            Some(record) => self.records.insert(number, record),
            None => self.records.remove(&number),
        };
        self.record_bytes -= bytes(&old);
        old
    }

    fn put_failure(&mut self, number: ChainNumber, account: Option<&str>) {
        let old = match account {
            Some(account) => self.failures.insert(number, account.into()),
            None => self.failures.remove(&number),
        };
        self.other_bytes += account.map_or(0, |it| RECORD_BYTES + it.len());
        self.other_bytes -= old.map_or(0, |it| RECORD_BYTES + it.len());
    }

    fn put_step(&mut self, id: StepId, result: Option<&[u8]>) {
        let steps = steps_of(&mut self.steps, id.home, &mut self.other_bytes);
        let result = result.filter(|it| !(id.index == HOLD_INDEX && it.is_empty()));
        let old = match result.filter(|_| id.chain >= steps.floor).map(Replies::new) {
            Some(result) => {
                self.other_bytes += step_bytes(&result);
                steps.results.insert((id.chain, id.index), result)
            }
            None => steps.results.remove(&(id.chain, id.index)),
        };
        self.other_bytes -= old.as_ref().map_or(0, step_bytes);
    }

    fn put_forgotten(&mut self, home: Option<ShardId>, closed_by: Version) {
        self.forgotten = self.forgotten.max(closed_by);
        // A replay may still have receipts, if a rollback took the entry that dropped them.
        if let Some(steps) = home.and_then(|home| self.steps.remove(&home)) {
            self.other_bytes -= STEP_BYTES + steps.results.values().map(step_bytes).sum::<usize>();
        }
    }

    fn put_floor(&mut self, home: ShardId, floor: ChainNumber) {
        let steps = steps_of(&mut self.steps, home, &mut self.other_bytes);
        steps.floor = steps.floor.max(floor);
        let kept = steps.results.split_off(&(floor, 0));
        let dropped = std::mem::replace(&mut steps.results, kept);
        self.other_bytes -= dropped.values().map(step_bytes).sum::<usize>();
    }
}

fn step_bytes(result: &Replies) -> usize {
    STEP_BYTES + result.heap_bytes()
}

fn steps_of<'a>(
    all: &'a mut BTreeMap<ShardId, Steps>,
    home: ShardId,
    bytes: &mut usize,
) -> &'a mut Steps {
    all.entry(home).or_insert_with(|| {
        *bytes += STEP_BYTES;
        Steps::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_whose_receipt_has_been_dropped_is_never_taken_for_new() {
        let step = |number| StepId { home: ShardId(1), chain: ChainNumber(number), index: 0 };
        let mut chains = Chains::default();
        chains.record_step(step(4), b"ran", None);
        assert_eq!(chains.check(step(4)), StepVerdict::Repeat(b"ran"));
        chains.raise_floor(ShardId(1), ChainNumber(5));
        assert_eq!(chains.step_receipts(), 0);
        assert_eq!(chains.check(step(4)), StepVerdict::Stale);
        assert_eq!(chains.check(step(5)), StepVerdict::New);
    }

    #[test]
    fn a_forgotten_home_takes_no_memory_and_its_late_steps_are_refused_after_a_load_too() {
        let (home, mut chains, mut log) = (ShardId(1), Chains::default(), Vec::new());
        chains.record_step(StepId { home, chain: ChainNumber(4), index: 0 }, b"ran", None);
        chains.raise_floor(home, ChainNumber(5));
        let idle = chains.idle_homes().next().unwrap();
        chains.forget(idle, Version(9));
        chains.seal(&mut log);
        let mut snapshot = Vec::new();
        assert!(chains.snapshot_step(&mut ChainsCursor::default(), &mut snapshot, 1000));
        for bytes in [log, snapshot] {
            let (mut loaded, mut unread) = (Chains::default(), &bytes[..]);
            // Each entry follows a byte that says its kind.
            while let [_, rest @ ..] = unread {
                unread = loaded.apply(rest).unwrap();
            }
            for it in [&loaded, &chains] {
                assert_eq!(it.memory_bytes(), 0);
                assert_eq!([8, 9].map(|at| it.may_have_forgotten(Version(at))), [true, false]);
            }
        }
    }

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic(expected = "Stale")]
    fn a_step_below_the_floor_is_caught() {
        let story = a_step_whose_receipt_has_been_dropped_is_never_taken_for_new;
        crate::probe::observe(Some("chains: dropped receipts leave no floor"), story);
    }
}
