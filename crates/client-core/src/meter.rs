//! The client's [`Readings`]: a sample of its requests is timed, and every answer is counted.
//!
//! A request that is not timed costs a countdown, and an addition to its shard's count. No clock
//! is read: the times are those that the core is handed anyway.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{
    Cut, Edge, Frontier, RanAt, Recovery, SessionId, ShardId, Time, Version, WorldLine,
};
use tidemark_proto::{Lost, Readings};

use super::mirrors::ShardMirror;
use super::table::Key;

const REPORT_EVERY: Duration = Duration::from_millis(200);
/// About how many requests are timed between two reports. A quiet client times them all.
const SAMPLES_PER_REPORT: u32 = 128;

/// A session that is told of one loss again is counted again, if this many others were told meanwhile.
const MAX_TOLD: usize = 1 << 14;

/// A time of this much or more is a spike.
pub const SPIKE: Duration = Duration::from_millis(100);

/// The worst among the timed requests, of the times in [`Readings`] that have these names.
#[derive(Clone, Copy, Default)]
pub struct Spikes {
    pub execute: Option<Duration>,
    pub commit: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Sample {
    since: Time,
    /// How many requests it stands for.
    weight: u32,
    delivery: Delivery,
}

/// When the sender of a request gets its reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    /// When the shard answers from memory.
    AtOnce,
    /// When the shard answers, which it does only after the commit.
    WithCommit,
    /// The caller keeps the shard's answer until that is committed.
    Withheld,
}

/// A timed request that has been answered, and is not yet committed.
struct Uncommitted {
    at: RanAt,
    sample: Sample,
    answered_at: Time,
    /// When a caller that withholds the reply gives up.
    deadline: Option<Time>,
}

impl Uncommitted {
    /// It has been committed or lost.
    fn end(&self, now: Time, readings: &mut Readings) {
        if self.sample.delivery == Delivery::Withheld {
            let end = self.deadline.map_or(now, |due| now.min(due.max(self.answered_at)));
            readings.reply.observe(end - self.sample.since, self.sample.weight);
        }
    }
}

#[derive(Default)]
pub struct Meter {
    readings: Readings,
    /// Since they were last taken.
    pub spikes: Option<Spikes>,
    report_at: Time,
    /// How many requests pass untimed between two samples. It is even, so that the samples do not
    /// fall into step with a debit and a credit.
    gap: u32,
    countdown: u32,
    samples: u32,
    /// By the index of their keys.
    awaiting_reply: BTreeMap<usize, Sample>,
    /// That index, if the latest request is timed.
    latest_timed: Option<usize>,
    awaiting_commit: Vec<Uncommitted>,
    /// Every answer that is counted here was given in this world-line.
    worldline: WorldLine,
    /// By shard, the version of its latest answer, and how many operations it has answered in it.
    latest: Vec<(Version, u64)>,
    /// The same for earlier versions, until they commit. Shards' bounds on what is uncommitted
    /// bound this, and `awaiting_commit`.
    earlier: Vec<(Edge, u64)>,
    /// The sessions that have lately been told of a loss.
    told: BTreeSet<(WorldLine, SessionId)>,
    /// By the world-line that ended, until it is reported.
    pub lost: Vec<(WorldLine, Lost)>,
}

impl Meter {
    pub fn count_two_hop_replies(&mut self, replies: usize) {
        self.readings.two_hop_replies += replies as u64;
    }

    /// Whether to time the request that has just been handed in.
    #[inline]
    pub fn picks(&mut self) -> bool {
        let is_due = self.countdown == 0;
        self.latest_timed = None;
        self.countdown = if is_due { self.gap } else { self.countdown - 1 };
        is_due
    }

    #[cold]
    pub fn start(&mut self, now: Time, key: Key, delivery: Delivery) {
        let sample = Sample { delivery, ..self.sample(now) };
        self.awaiting_reply.insert(key.index(), sample);
        self.latest_timed = Some(key.index());
    }

    /// The caller will keep the reply to the latest request until it is committed.
    #[inline]
    pub fn note_withheld(&mut self) {
        let sample = self.latest_timed.and_then(|index| self.awaiting_reply.get_mut(&index));
        if let Some(sample) = sample.filter(|it| it.delivery == Delivery::AtOnce) {
            sample.delivery = Delivery::Withheld;
        }
    }

    /// Times a request that was answered in the turn in which it came.
    #[cold]
    pub fn time_direct(&mut self, now: Time, at: RanAt) {
        let sample = self.sample(now);
        self.note_answer(now, sample, Some(at), None);
    }

    fn sample(&mut self, now: Time) -> Sample {
        let sample = Sample { since: now, weight: self.gap + 1, delivery: Delivery::AtOnce };
        self.samples += 1;
        if self.samples == 2 * SAMPLES_PER_REPORT {
            (self.samples, self.gap) = (SAMPLES_PER_REPORT, 2 * self.gap + 2);
        }
        sample
    }

    /// A timed request has its result. `at` is where it ran, if it did.
    #[cold]
    pub fn finish(&mut self, now: Time, key: Key, at: Option<RanAt>, deadline: Option<Time>) {
        let sample = self.awaiting_reply.remove(&key.index()).expect("it was started");
        self.note_answer(now, sample, at, deadline);
    }

    fn note_answer(
        &mut self,
        now: Time,
        sample: Sample,
        at: Option<RanAt>,
        deadline: Option<Time>,
    ) {
        let Sample { since, weight, delivery } = sample;
        if delivery != Delivery::Withheld || at.is_none() {
            self.readings.reply.observe(now - since, weight);
        }
        if delivery != Delivery::WithCommit {
            self.readings.execute.observe(now - since, weight);
            if now - since >= SPIKE {
                let worst = &mut self.spikes.get_or_insert_default().execute;
                *worst = Some(now - since).max(*worst);
            }
            let uncommitted = |at| Uncommitted { at, sample, answered_at: now, deadline };
            self.awaiting_commit.extend(at.map(uncommitted));
        }
    }

    #[inline(always)]
    pub fn count(&mut self, Edge { shard, version }: Edge, operations: u32) {
        let latest = &mut self.latest[shard.index()];
        if latest.0 != version {
            let (version, count) = std::mem::replace(latest, (version, 0));
            self.earlier.push((Edge { shard, version }, count));
        }
        latest.1 += u64::from(operations);
    }

    /// A session is being told what it lost as `worldline` began.
    #[cold]
    pub fn count_told(&mut self, worldline: WorldLine, session: SessionId) {
        if self.told.len() == MAX_TOLD {
            self.told.clear();
        }
        if session != SessionId::NONE && self.told.insert((worldline, session)) {
            self.readings.count_rolled_back(worldline);
        }
    }

    /// Must hear of a new world-line before any answer from it is counted.
    pub fn follow(&mut self, now: Time, frontier: &Frontier, mirrored: &[ShardMirror]) {
        if let Some(cut) = frontier.cut_of(self.worldline) {
            self.commit(now, cut);
        }
        if self.worldline != frontier.worldline {
            if let Some(recovery) = frontier.recoveries.get(&self.worldline) {
                let lost = self.lost_in(recovery, mirrored);
                self.lost.extend((lost != Lost::default()).then_some((self.worldline, lost)));
            }
            self.awaiting_commit.drain(..).for_each(|lost| lost.end(now, &mut self.readings));
            self.earlier.clear();
            self.latest.clear();
            self.worldline = frontier.worldline;
        }
        self.latest.resize(frontier.cut.shards(), Default::default());
    }

    fn commit(&mut self, now: Time, cut: &Cut) {
        self.earlier.retain(|(at, _)| !cut.covers(at.shard, at.version));
        for it in self.awaiting_commit.extract_if(.., |it| it.at.is_in(cut)) {
            self.readings.commit.observe(now - it.answered_at, it.sample.weight);
            if now - it.answered_at >= SPIKE {
                let worst = &mut self.spikes.get_or_insert_default().commit;
                *worst = Some(now - it.answered_at).max(*worst);
            }
            it.end(now, &mut self.readings);
        }
    }

    fn lost_in(&self, recovery: &Recovery, mirrored: &[ShardMirror]) -> Lost {
        let latest = ShardId::all(self.latest.len()).zip(&self.latest);
        let latest = latest.map(|(shard, &(version, count))| (Edge { shard, version }, count));
        let all = self.earlier.iter().copied().chain(latest);
        let mut lost = Lost::default();
        for (at, count) in all.filter(|&(at, _)| !RanAt::from(at).is_in(&recovery.cut)) {
            lost.count(recovery.has_failed(at.shard), count);
        }
        for shard in recovery.cut.held() {
            let known = mirrored.get(shard.index());
            lost.count(true, known.map_or(0, |it| it.answered_past(shard, &recovery.cut)));
        }
        lost
    }

    /// What there is to report, if it is time.
    pub fn poll_report(&mut self, now: Time) -> Option<Box<Readings>> {
        if now < self.report_at {
            return None;
        }
        if self.samples < SAMPLES_PER_REPORT / 2 {
            self.gap = self.gap / 4 * 2;
        }
        (self.report_at, self.samples) = (now + REPORT_EVERY, 0);
        self.countdown = self.countdown.min(self.gap);
        self.readings.take()
    }
}
