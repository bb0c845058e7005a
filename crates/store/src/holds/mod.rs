//! Keeps the keys of a chain fit for its steps, from its check until it is over.
//!
//! A *hold* says what the steps need of each key, such as that it stays a counter. Only a write or
//! another hold that might break that has to wait, so any number of trades can share a purse.
//!
//! Overlapping holds could make it wait for ever. So whoever is turned away is noted as *next* at that
//! key, and younger chains then keep out of its way. A write is next at all its keys, until it has run.
//!
//! A removal fails no simple step, so expiry and flushes never wait.
//!
//! An earlier release may have left a chain part way that has other steps. Its hold is *exclusive*: the
//! shard runs no request and expires nothing until it ends, and those steps run as of their check.
//!
//! The worker logs each hold, but not who is next. While nothing is held, a command pays three comparisons.

mod access;
mod names;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use smallvec::SmallVec;
use tidemark_command::chain::require_simple;
use tidemark_command::{Command, varint};
use tidemark_dpr::{ChainNumber, ShardId, WallTime};

use self::access::{
    Access, COUNTER, COUNTER_RANGE, EVERY_KEY, FORMERLY_BOUNDED, HASH, PROPERTIES, Properties,
    UNCHANGED,
};
pub(crate) use self::access::{is_counter, needs_other_than_hash};
use self::names::Names;

/// Whoever is next loses its place if it has not asked again for this long.
const NEXT_LIFE_MS: u64 = 250;
/// About what one key of a hold takes, in bytes and in units of work.
const KEY_COST: usize = 128;

/// How far rivals may move a held counter. With [`MARGIN_AFTER_LOAD`] for each of 2^17 loads, that is its range.
const MARGIN: u64 = COUNTER_RANGE / 2;
/// How far they had moved it is not logged, so each load or rollback leaves only this much.
const MARGIN_AFTER_LOAD: u64 = 1 << 44;

/// The first access of an exclusive hold.
const EXCLUSIVE: Access = Access { id: EVERY_KEY, needs: UNCHANGED, breaks: 0, amount: 0 };

/// Orders all chains, oldest first.
pub type Seniority = (WallTime, ShardId, ChainNumber);

/// What one chain's steps on one shard need of its keys, and may do to them.
#[derive(Debug, Default)]
pub struct Hold {
    /// One for each id, in order.
    accesses: SmallVec<[Access; 2]>,
    checked_at: WallTime,
}

impl Hold {
    /// With each command comes whether it left a counter or a stream near the end of its range.
    pub(crate) fn new<'a>(
        checked_at: WallTime,
        commands: impl Iterator<Item = (Command<'a>, bool)>,
    ) -> Hold {
        let mut all = SmallVec::<[Access; 2]>::new();
        for (command, is_near_limit) in commands {
            let is_simple = require_simple(command).is_ok();
            let needs = if is_simple && !is_near_limit { 0 } else { UNCHANGED };
            access::for_each(command, |it| all.push(Access { needs: it.needs | needs, ..it }));
            all.extend((!is_simple).then_some(EXCLUSIVE));
        }
        all.sort_unstable_by_key(|it| it.id);
        all.dedup_by(|next, kept| {
            if next.id == kept.id {
                (kept.needs, kept.breaks) = (kept.needs | next.needs, kept.breaks | next.breaks);
                kept.amount = kept.amount.saturating_add(next.amount);
            }
            next.id == kept.id
        });
        all.iter_mut().filter(|it| it.amount >= COUNTER_RANGE).for_each(|it| it.needs |= UNCHANGED);
        all.shrink_to_fit();
        Hold { accesses: all, checked_at }
    }

    /// For a write that cannot fail, and must only be kept from failing others.
    pub fn of_write(write: Command, checked_at: WallTime) -> Hold {
        Hold::new(checked_at, [(write, false)].into_iter())
    }

    fn access_to(&self, id: u64) -> Option<Access> {
        Some(self.accesses[self.accesses.binary_search_by_key(&id, |it| it.id).ok()?])
    }

    fn is_exclusive(&self) -> bool {
        self.accesses.first().is_some_and(|it| it.id == EVERY_KEY)
    }

    /// The first of its steps on a counter that they move, in all, by more than any counter can hold.
    pub(crate) fn first_past_any_range(&self, steps: &[Command]) -> Option<usize> {
        let is_past = |it: &Access| it.amount > i64::MAX as u64;
        self.accesses.iter().find(|it| is_past(it)).filter(|_| !self.is_exclusive())?;
        steps.iter().position(|&step| {
            let mut is_found = false;
            access::for_each(step, |it| {
                is_found |= self.access_to(it.id).is_some_and(|it| is_past(&it))
            });
            is_found
        })
    }

    /// The time as of which these of its steps run. An exclusive hold keeps a key that they need unchanged
    /// from expiring.
    pub fn time_of(&self, steps: &[Command], now: WallTime) -> WallTime {
        let is_kept =
            |key| self.access_to(access::id_of(key)).is_some_and(|it| it.needs & UNCHANGED != 0);
        let mut keys = steps.iter().flat_map(|step| step.keys().chain(step.destination()));
        if self.is_exclusive() && keys.any(is_kept) { now.min(self.checked_at) } else { now }
    }

    /// Appends its form in a log. Its ids mean the same to any store.
    pub fn encode(&self, out: &mut Vec<u8>) {
        for access in &self.accesses {
            out.extend(access.id.to_le_bytes());
            out.extend([access.needs, access.breaks]);
            varint::put(out, access.amount);
        }
        // It is shorter than an access.
        varint::put(out, self.checked_at.0);
    }

    pub fn decode(mut bytes: &[u8]) -> Hold {
        let next = || {
            let (&id, rest) = bytes.split_first_chunk()?;
            let (&[needs, breaks], rest) = rest.split_first_chunk()?;
            bytes = rest;
            let amount = varint::take(&mut bytes)?;
            Some(Access { id: u64::from_le_bytes(id), needs, breaks, amount })
        };
        let accesses = std::iter::from_fn(next).collect();
        let checked_at = WallTime(varint::take(&mut bytes).unwrap_or(u64::MAX));
        let mut hold = Hold { accesses, checked_at };
        if !hold.is_exclusive() && hold.accesses.iter().any(|it| it.needs & FORMERLY_BOUNDED != 0) {
            hold.accesses.insert(0, EXCLUSIVE);
        }
        hold
    }

    /// The part that a pay-back needs: that its counter, and the hash with that, keep their types, and that
    /// a counter near the end of its range stays as it is.
    pub fn for_pay_backs(&self) -> Hold {
        let needs = |it: &Access| Access {
            needs: it.needs & (COUNTER | HASH | UNCHANGED),
            breaks: 0,
            amount: 0,
            ..*it
        };
        let accesses =
            self.accesses.iter().map(needs).filter(|it| it.needs & (COUNTER | HASH) != 0).collect();
        Hold { accesses, ..*self }
    }

    /// About the memory that it takes, and the work.
    pub fn cost(&self) -> usize {
        KEY_COST * self.accesses.len()
    }
}

/// How many holds need each property of one key, and how many may break it.
#[derive(Default)]
struct HeldKey {
    holds: i32,
    needs: [i32; PROPERTIES],
    breaks: [i32; PROPERTIES],
    /// The most that its counter has moved, or may yet be moved by a hold, since it was first held.
    drift: u64,
}

impl HeldKey {
    fn count(&mut self, access: Access, change: i32) {
        self.holds += change;
        for bit in 0..PROPERTIES {
            self.needs[bit] += change * i32::from(access.needs >> bit & 1);
            self.breaks[bit] += change * i32::from(access.breaks >> bit & 1);
        }
    }

    fn allows(&self, access: Access) -> bool {
        let any = |counts: &[i32; PROPERTIES]| {
            (0..PROPERTIES).fold(0, |all, bit| all | Properties::from(counts[bit] > 0) << bit)
        };
        !self.with_drift(access).conflicts_with(any(&self.needs), any(&self.breaks))
    }

    /// An access that would let a counter move too far counts as one that breaks it.
    fn with_drift(&self, access: Access) -> Access {
        let is_far = access.amount > 0 && self.drift.saturating_add(access.amount) >= MARGIN;
        Access { breaks: access.breaks | if is_far { COUNTER } else { 0 }, ..access }
    }
}

struct Next {
    /// `None` for an ordinary write, which goes before any chain.
    chain: Option<Seniority>,
    access: Access,
    asked_at: WallTime,
}

/// The writes of the request that is running.
#[derive(Default)]
struct Attempt {
    accesses: SmallVec<[Access; 4]>,
    is_compound: bool,
    must_wait: bool,
}

#[derive(Default)]
pub struct Holds {
    pub names: Names,
    attempt: Option<Attempt>,
    keys: HashMap<u64, HeldKey>,
    next: HashMap<u64, Next>,
    swept_at: WallTime,
    exclusive_holds: usize,
}

impl Holds {
    #[inline(always)]
    pub(crate) fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.next.is_empty()
    }

    /// Whether any hold is exclusive.
    #[inline(always)]
    pub fn are_exclusive(&self) -> bool {
        self.exclusive_holds > 0
    }

    /// Adds a hold, or else gives the id of the key that it must wait for. A chain that has begun
    /// waits for no other, since it will not give up what it holds elsewhere.
    pub fn add(
        &mut self,
        hold: &Hold,
        (chain, has_begun): (Seniority, bool),
        now: WallTime,
    ) -> Result<(), u64> {
        self.sweep(now);
        for &access in &hold.accesses {
            let is_ahead = |next: &Next| {
                next.chain.is_none_or(|other| other < chain && !has_begun)
                    && access.conflicts_with(next.access.needs, next.access.breaks)
            };
            if self.next.get(&access.id).is_some_and(is_ahead)
                || !(has_begun || self.ask(access, Some(chain), now))
            {
                return Err(access.id);
            }
        }
        self.restore(hold);
        Ok(())
    }

    /// Adds a hold that was granted earlier, whoever else holds its keys or waits for them.
    pub fn restore(&mut self, hold: &Hold) {
        self.exclusive_holds += usize::from(hold.is_exclusive());
        for &access in &hold.accesses {
            let key = self.keys.entry(access.id).or_default();
            key.count(access, 1);
            key.drift = key.drift.saturating_add(access.amount);
        }
    }

    /// The same for a hold that was logged.
    pub fn take_up(&mut self, hold: &Hold) {
        self.restore(hold);
        for access in &hold.accesses {
            let key = self.keys.get_mut(&access.id).expect("it is held");
            key.drift = key.drift.max(MARGIN - MARGIN_AFTER_LOAD);
        }
    }

    /// Ends a hold that was added.
    pub fn remove(&mut self, hold: Hold) {
        self.exclusive_holds -= usize::from(hold.is_exclusive());
        for access in hold.accesses {
            let key = self.keys.get_mut(&access.id).expect("it is held");
            key.count(access, -1);
            if key.holds == 0 {
                self.keys.remove(&access.id);
            }
        }
        if self.keys.is_empty() {
            self.keys.shrink_to(1 << 10);
        }
    }

    /// Whether an ordinary write is next at the key with this id.
    pub fn is_write_next(&mut self, id: u64, now: WallTime) -> bool {
        self.sweep(now);
        self.next.get(&id).is_some_and(|next| next.chain.is_none())
    }

    /// Says that a chain which once waited for this key is over.
    pub fn stop_waiting(&mut self, chain: Seniority, id: u64) {
        if self.next.get(&id).is_some_and(|next| next.chain == Some(chain)) {
            self.next.remove(&id);
        }
    }

    /// Whether a write that is no step of a chain may run now. A transaction or a script that must
    /// wait first runs to its end, to show all its keys, and is then undone.
    #[cold]
    pub(crate) fn admits(&mut self, command: Command, now: WallTime) -> bool {
        self.sweep(now);
        self.attempt.get_or_insert_default().is_compound |= access::is_compound(command);
        access::for_each(command, |access| self.attempt(access, now));
        self.may_go_on()
    }

    /// The same for any change to a key that the running write does not name.
    #[cold]
    pub(crate) fn admits_change_of(&mut self, name: &[u8], now: WallTime) -> bool {
        self.attempt(Access::alone(access::id_of(name)), now);
        self.may_go_on()
    }

    fn attempt(&mut self, access: Access, now: WallTime) {
        let access = Access { needs: 0, ..access };
        let is_allowed = self.ask(access, None, now);
        let attempt = self.attempt.get_or_insert_default();
        attempt.accesses.push(access);
        attempt.must_wait |= !is_allowed;
        if let Some(key) = self.keys.get_mut(&access.id).filter(|_| !attempt.must_wait) {
            key.drift = key.drift.saturating_add(access.amount);
        }
    }

    fn may_go_on(&self) -> bool {
        self.attempt.as_ref().is_none_or(|it| it.is_compound || !it.must_wait)
    }

    /// Call it after each request. Returns whether that must be undone, and wait.
    #[inline(always)]
    pub(crate) fn end_request(&mut self, now: WallTime) -> bool {
        self.attempt.is_some() && self.end_attempt(now)
    }

    /// A request that must wait is next even at its free keys, or chains would take those meanwhile.
    /// Any other has had its turn.
    #[cold]
    fn end_attempt(&mut self, now: WallTime) -> bool {
        let Attempt { accesses, must_wait, .. } = self.attempt.take().expect("there is one");
        for access in accesses {
            let is_own = |next: &Next| {
                next.chain.is_none()
                    && (next.access.breaks & !access.breaks == 0
                        || !self.keys.contains_key(&access.id) && next.access.amount > 0)
            };
            match self.next.entry(access.id) {
                Entry::Vacant(place) if must_wait => {
                    place.insert(Next { chain: None, access, asked_at: now });
                }
                Entry::Occupied(place) if must_wait && is_own(place.get()) => {
                    let next = place.into_mut();
                    next.access.breaks |= access.breaks;
                    next.asked_at = now;
                }
                Entry::Occupied(place) if is_own(place.get()) => _ = place.remove(),
                _ => {}
            }
        }
        must_wait
    }

    /// Whether the holds allow an access. If not, it is next, unless an older one is.
    fn ask(&mut self, access: Access, chain: Option<Seniority>, now: WallTime) -> bool {
        let Some(key) = self.keys.get(&access.id).filter(|key| !key.allows(access)) else {
            return true;
        };
        if self.next.get(&access.id).is_none_or(|next| chain <= next.chain) {
            let access = key.with_drift(access);
            self.next.insert(access.id, Next { chain, access, asked_at: now });
        }
        false
    }

    fn sweep(&mut self, now: WallTime) {
        if now.0.abs_diff(self.swept_at.0) > NEXT_LIFE_MS / 8 {
            self.swept_at = now;
            self.next.retain(|_, next| now.0.abs_diff(next.asked_at.0) < NEXT_LIFE_MS);
        }
    }
}
