//! Whether a new chain's workers have the memory for it.
//!
//! A credit must not be refused once its debit has run, so memory is judged before the first step.
//! Every answer to a batch of steps says how much its worker has free. A home that has no recent word
//! of a worker asks for it, and defers the chain meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_command::chain::Chain;
use tidemark_command::shard_of;
use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, Time};
use tidemark_proto::{Member, View};

use super::peers::Peers;
use crate::budget::MEMORY_SLACK_BYTES;

/// A worker's word stands for as long as it would take to fill at this rate, within these limits.
const FILL_BYTES_PER_MS: isize = 1 << 20;
const MIN_LIFE: Duration = Duration::from_millis(300);
const MAX_LIFE: Duration = Duration::from_secs(10);
/// Once a chain has needed a worker's word, that is kept fresh for this long.
const WANTED_FOR: Duration = Duration::from_secs(10);
/// Other homes know of the same free memory, so one promises only this fraction of it at a time.
const SHARE_DIVISOR: isize = 16;

struct Word {
    member: Member,
    /// `None` if it has no limit, or has yet to say.
    free_bytes: Option<isize>,
    renew_at: Time,
    expires_at: Time,
    wanted_until: Time,
}

pub(super) enum Fit {
    /// The chain may take this many bytes in all.
    Fits(usize),
    /// Not yet known, or not until other chains have ended.
    Later,
    OutOfMemory,
}

#[derive(Default)]
pub(super) struct Room {
    words: BTreeMap<Incarnation, Word>,
}

impl Room {
    /// `own` is this worker, with its free memory. Its open chains may yet take `promised_bytes`.
    pub fn judge(
        &mut self,
        (now, view): (Time, &View),
        own: (Member, Option<isize>),
        chain: Chain,
        promised_bytes: usize,
        peers: &mut Peers,
    ) -> Fit {
        if own.1.is_none() && self.words.is_empty() {
            return Fit::Fits(0);
        }
        let (needs, promised) = (needs_by_worker(chain, view), promised_bytes as isize);
        let mut fit = Fit::Fits(needs.iter().map(|&(_, bytes)| bytes as usize).sum());
        for (member, bytes) in needs {
            let known = member.and_then(|member| match member == own.0 {
                true => Some(own.1),
                false => self.free_bytes(now, member, peers),
            });
            let Some(limited) = known else {
                fit = Fit::Later;
                continue;
            };
            let Some(free) = limited else { continue };
            let slack = MEMORY_SLACK_BYTES as isize;
            if free < 0 || bytes - slack > free {
                return Fit::OutOfMemory;
            }
            if promised - slack > (free - bytes).min(free / SHARE_DIVISOR) {
                fit = Fit::Later;
            }
        }
        fit
    }

    fn free_bytes(
        &mut self,
        now: Time,
        member: Member,
        peers: &mut Peers,
    ) -> Option<Option<isize>> {
        let word = self.word_of(member);
        word.wanted_until = now + WANTED_FOR;
        if now >= word.expires_at {
            reached("chains: one waits for word of another worker's memory");
            peers.ask_room(member);
            return None;
        }
        Some(word.free_bytes)
    }

    fn word_of(&mut self, member: Member) -> &mut Word {
        let (free_bytes, renew_at, expires_at, wanted_until) = Default::default();
        let new = Word { member, free_bytes, renew_at, expires_at, wanted_until };
        self.words.entry(member.incarnation).or_insert(new)
    }

    pub fn note(&mut self, now: Time, member: Member, free_bytes: Option<isize>) {
        if free_bytes.is_some() || self.words.contains_key(&member.incarnation) {
            let to_fill =
                |free: isize| Duration::from_millis((free / FILL_BYTES_PER_MS).max(0) as u64);
            let life = free_bytes.map_or(MAX_LIFE, to_fill).clamp(MIN_LIFE, MAX_LIFE);
            let word = self.word_of(member);
            (word.free_bytes, word.renew_at, word.expires_at) =
                (free_bytes, now + life / 6, now + life);
        }
    }

    /// Asks again for the words that chains still want, and forgets the others.
    pub fn renew(&mut self, now: Time, peers: &mut Peers) {
        self.words.retain(|_, word| now < word.wanted_until.max(word.expires_at));
        let due = self.words.values().filter(|it| (it.renew_at..it.wanted_until).contains(&now));
        due.for_each(|word| peers.ask_room(word.member));
    }
}

/// What the chain's own words say that it may take. A shard that is not in service has no worker.
fn needs_by_worker(chain: Chain, view: &View) -> SmallVec<[(Option<Member>, isize); 4]> {
    let mut needs = SmallVec::<[(Option<Member>, isize); 4]>::new();
    // A chain that only takes away must run, since it may be what makes room.
    for step in chain.steps().filter(|step| step.command.may_grow()) {
        let member = view.layout.route(shard_of(step.slot(), view.settings.shards));
        let bytes = (step.carried_bytes() + step.padding_bytes()) as isize;
        match needs.iter_mut().find(|(other, _)| *other == member) {
            Some((_, sum)) => *sum += bytes,
            None => needs.push((member, bytes)),
        }
    }
    needs
}
