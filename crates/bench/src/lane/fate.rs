//! Follows each answered operation until it is committed or lost.
//!
//! Sessions learn their fate only when next used, which is too late to time a commit. So the thread
//! holds its own record against the cut as that arrives: counts of replies for the times, and a
//! journal of effects for undoing. What a session is later told must agree with it.
//!
//! Both hold only what is uncommitted, which the cluster bounds.

use std::collections::{HashMap, VecDeque};

use tidemark_dpr::cache::prefetch_bytes;
use tidemark_dpr::{Frontier, RanAt, Seq, ShardId, Time, WorldLine};
use tidemark_proto::Revision;

use super::meter::Meter;
use crate::model::Effect;

/// Replies this close share an entry, and the earliest one's time: commit times only round up.
const GRAIN_NS: u64 = 1_000_000;
const PREFETCH_ENTRIES: usize = 8;

/// An answered operation.
pub struct Answered {
    pub worldline: WorldLine,
    pub at: RanAt,
    pub player: u32,
    pub realm: u32,
    pub number: u64,
    pub effect: Option<Effect>,
}

struct Replies {
    seq: Seq,
    replied: Time,
    realm: u32,
    count: u32,
    /// How many entries the journal had ever had before the first of these.
    journaled: u64,
}

pub struct Entry {
    at: RanAt,
    player: u32,
    /// The operation's number in its session.
    pub number: u64,
    pub effect: Effect,
}

pub struct Fates {
    revision: Revision,
    /// The world-line of everything in `replies` and `journal`.
    worldline: WorldLine,
    replies: Vec<VecDeque<Replies>>,
    journal: VecDeque<Entry>,
    /// How many entries it has ever had.
    journaled: u64,
    /// Effects that are lost, oldest first, by the player whose session has not been told yet.
    doomed: HashMap<u32, Vec<Entry>>,
    /// Operations of any kind that fell outside the cut that ended their world-line.
    pub lost: u64,
    pub rollbacks: u32,
}

impl Fates {
    pub fn new(frontier: Option<(Revision, &Frontier)>) -> Fates {
        let shards = frontier.map_or(0, |(_, frontier)| frontier.cut.shards());
        Fates {
            revision: Revision(0),
            worldline: frontier.map_or(WorldLine(1), |(_, frontier)| frontier.worldline),
            replies: (0..shards).map(|_| VecDeque::new()).collect(),
            journal: VecDeque::new(),
            journaled: 0,
            doomed: HashMap::new(),
            lost: 0,
            rollbacks: 0,
        }
    }

    /// `frontier` must be the one last given to [`follow`](Self::follow).
    #[inline(always)]
    pub fn record(
        &mut self,
        answered: Answered,
        frontier: &Frontier,
        now: Time,
        meter: &mut Meter,
    ) {
        let Answered { worldline, at, player, realm, number, effect } = answered;
        let entry = effect.map(|effect| Entry { at, player, number, effect });
        if frontier.cut_of(worldline).is_some_and(|cut| at.is_in(cut)) {
            return meter.commit(now, now, realm, 1);
        }
        if worldline < self.worldline {
            self.lost += 1;
            return entry.into_iter().for_each(|entry| self.doom(entry));
        }
        let queue = &mut self.replies[at.shard.index()];
        match queue.back_mut() {
            Some(last)
                if (last.seq, last.realm) == (at.seq(), realm)
                    && now.0 - last.replied.0 < GRAIN_NS =>
            {
                last.count += 1;
            }
            _ => {
                let (seq, journaled) = (at.seq(), self.journaled);
                queue.push_back(Replies { seq, replied: now, realm, count: 1, journaled });
            }
        }
        if let Some(entry) = entry {
            self.journal.push_back(entry);
            self.journaled += 1;
            // The journal is too long for the cache, and a store that misses holds up later ones.
            let newest = self.journal.back().expect("it was just added");
            prefetch_bytes(std::ptr::from_ref(newest).wrapping_add(PREFETCH_ENTRIES), 1);
        }
    }

    /// Takes in whatever the client has just learnt.
    pub fn follow(
        &mut self,
        revision: Revision,
        frontier: &Frontier,
        now: Time,
        meter: &mut Meter,
    ) {
        if std::mem::replace(&mut self.revision, revision) == revision {
            return;
        }
        let has_ended = frontier.worldline > self.worldline;
        let cut = frontier.cut_of(self.worldline).expect("a recovery is kept for minutes");
        for (shard, queue) in ShardId::all(cut.shards()).zip(&mut self.replies) {
            let committed = cut.end_of(shard);
            while queue.front().is_some_and(|oldest| has_ended || oldest.seq <= committed) {
                let Replies { seq, replied, realm, count, .. } = queue.pop_front().expect("seen");
                if seq <= committed {
                    meter.commit(replied, now, realm, count);
                } else {
                    self.lost += u64::from(count);
                }
            }
        }
        if has_ended {
            while let Some(entry) = self.journal.pop_front() {
                if !entry.at.is_in(cut) {
                    self.doom(entry);
                }
            }
            self.rollbacks += frontier.worldline.0 - self.worldline.0;
            self.worldline = frontier.worldline;
        }
        // Entries from before the oldest uncommitted reply are dropped without being read.
        let oldest = self.replies.iter().filter_map(|queue| Some(queue.front()?.journaled)).min();
        let needed = oldest.map_or(0, |oldest| self.journaled - oldest);
        self.journal.drain(..self.journal.len() - needed as usize);
    }

    /// With no cut to follow, rollbacks are counted by what sessions are told.
    pub fn note_told(&mut self, worldline: WorldLine) {
        self.rollbacks += u32::from(worldline > self.worldline);
        self.worldline = self.worldline.max(worldline);
    }

    fn doom(&mut self, entry: Entry) {
        self.doomed.entry(entry.player).or_default().push(entry);
    }

    /// The effects that `player`'s session has lost, oldest first.
    pub fn take_doomed(&mut self, player: u32) -> Vec<Entry> {
        self.doomed.remove(&player).unwrap_or_default()
    }
}
