//! The leader's part: a queue of committed cuts, each appended to the index once its data is stored.
//!
//! It lasts as long as one leadership. Two leaders may both have one, but only one gets each number.
//! The other reads the last entry again, and goes on only if that is of its own history.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, NodeId, ShardId, Time, WallTime};
use tidemark_proto::{ArchiveId, ArchiveStatus};

use super::chain::{Chain, is_empty};
use super::messages::{Order, Outcome, Progress, Serial, Span};
use super::orders::{Cluster, Orders, Stored};
use super::requests::{Found, Reply, Request};
use super::sampler::Sample;
use crate::{ArchivedCut, Body, Entry, Resume, Run};

/// So many cuts are fetched at once, when it has fallen behind.
const WINDOW: usize = 8;
/// A longer queue loses every second cut. The archive is then coarser, but has no gap.
const MAX_QUEUED_POSITIONS: usize = 4 << 20;
const MAX_QUEUED_CUTS: usize = 1 << 16;
const PERIODS_PER_KEEP: u64 = 4;
const MAX_PERIOD_S: u64 = 60;
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// With nothing to append for this long, it looks whether a standby has been promoted.
const LOOK_AFTER: Duration = Duration::from_secs(2);
/// How often an index that is another's is read again. A deposed leader does not last this long.
const REOPEN_AFTER: Duration = Duration::from_secs(10);
/// Within this lag, what it waits for is no problem.
const USUAL_LAG: Duration = Duration::from_secs(5);
const UNRECORDED: &str = "its new URL is not used until the leader can record it, and no switchover has the cluster closed";

pub struct Indexer {
    id: u64,
    keep: Duration,
    phase: Phase,
    archive: ArchiveId,
    /// Whether it has found the URL to be its cluster's.
    has_claimed: bool,
    tip: Tip,
    queue: VecDeque<Cut>,
    last_serial: Serial,
    done: Serial,
    orders: Orders,
    /// The entry that is being appended. It is sent again, unchanged, until the store has answered.
    appending: Option<Entry>,
    /// When the store may next be asked, unless it has a request now.
    ask_at: Option<Time>,
    store_failure: Option<String>,
    /// The period in which old entries were last deleted, and whether that is still going on.
    expiry: (u32, bool),
    /// The next entry to check for lost objects.
    unchecked: u64,
    began: WallTime,
}

enum Phase {
    /// It has yet to read the last entry.
    Opening,
    /// The index is another's. `is_sure` once it has been so for a while.
    Refused {
        why: String,
        is_sure: bool,
    },
    /// The index is empty or ends in a gap, so every shard needs a snapshot.
    Starting(Option<Chain>),
    /// The index must get a gap, for this reason.
    Broken(String),
    Running(Chain),
}

/// The end of the index.
#[derive(Default)]
struct Tip {
    number: u64,
    time: WallTime,
    oldest_period: u32,
    /// The number and time of its last cut.
    cut: Option<(u64, WallTime)>,
    is_promoted: bool,
}

struct Cut {
    serial: Serial,
    sample: Sample,
    /// `None` until they have been ordered.
    runs: Option<Vec<Run>>,
}

impl Indexer {
    /// `id` must be random.
    pub fn new(id: u64, archive: ArchiveId, keep: Duration, now: WallTime) -> Indexer {
        Indexer {
            id,
            keep,
            phase: Phase::Opening,
            archive,
            has_claimed: false,
            tip: Tip::default(),
            queue: VecDeque::new(),
            last_serial: Serial(0),
            done: Serial(0),
            orders: Orders::default(),
            appending: None,
            ask_at: Some(Time::default()),
            store_failure: None,
            expiry: (0, false),
            unchecked: 0,
            began: now,
        }
    }

    /// The archive, if it has been claimed and nothing may be appended until that is recorded.
    pub fn unrecorded(&self, cluster: &impl Cluster) -> Option<ArchiveId> {
        (self.has_claimed && cluster.archives().last() != Some(&self.archive))
            .then_some(self.archive)
    }

    pub fn handle_sample(&mut self, sample: Sample) {
        self.last_serial.0 += 1;
        let shards = sample.positions.as_ref().map_or(1, Vec::len);
        self.queue.push_back(Cut { serial: self.last_serial, sample, runs: None });
        if self.queue.len() > (MAX_QUEUED_POSITIONS / shards).min(MAX_QUEUED_CUTS) {
            let mut left = self.queue.len();
            self.queue.retain(|cut| {
                left -= 1;
                cut.runs.is_some() || left.is_multiple_of(2)
            });
        }
        match self.phase {
            Phase::Refused { is_sure: true, .. } => self.give_up_queue(),
            Phase::Starting(_) => self.start(),
            _ => {}
        }
    }

    pub fn handle_poll(&mut self, node: NodeId, unarchived: Vec<ShardId>) -> Progress {
        self.orders.handle_poll(node, unarchived);
        // The next cut may have been noted already.
        let later = self.last_serial.0 + if planted("release by a noted cut") { 1 } else { 2 };
        Progress { indexer: self.id, later: Serial(later), done: self.done }
    }

    /// The node's link has closed, so its orders will not be answered.
    pub fn handle_gone(&mut self, node: NodeId) {
        self.orders.handle_gone(node);
    }

    pub fn handle_done(
        &mut self,
        now: Time,
        node: NodeId,
        order: u64,
        result: Result<Vec<Outcome>, String>,
    ) {
        for stored in self.orders.handle_done(now, node, order, result) {
            let (Phase::Running(chain) | Phase::Starting(Some(chain))) = &mut self.phase else {
                unreachable!("orders end with their chain")
            };
            match stored {
                Stored::Runs(serial, runs, footprint) => {
                    chain.footprints.insert(runs[0].shard, footprint);
                    let cut = self.queue.iter_mut().find(|it| it.serial == serial);
                    cut.and_then(|it| it.runs.as_mut()).expect("they were ordered").extend(runs);
                }
                Stored::Snapshot(snapshot, since) => {
                    chain.set_base(snapshot.shard, snapshot.position, since);
                    chain.snapshots.push(snapshot);
                }
            }
        }
    }

    pub fn handle_reply(&mut self, now: Time, reply: Reply, cluster: &impl Cluster) {
        let result = match reply {
            Reply::Expired(unchecked) => {
                (self.expiry.1, self.unchecked) = (false, unchecked.unwrap_or(0));
                if unchecked.is_none() && matches!(self.phase, Phase::Running(_)) {
                    self.enter(Phase::Broken("its store had lost something earlier".into()));
                }
                return;
            }
            Reply::Looked(is_taken) => is_taken.map(|is_taken| {
                if is_taken {
                    self.enter(Phase::Opening);
                }
            }),
            Reply::Opened(found) => found.map(|it| self.handle_opened(it, cluster)),
            Reply::Appended(is_ours) => is_ours.map(|it| self.handle_appended(it)),
        };
        let pause = match (&result, &self.phase) {
            (Err(_), _) => RETRY_AFTER,
            (_, Phase::Refused { .. }) => REOPEN_AFTER,
            _ => Duration::ZERO,
        };
        (self.ask_at, self.store_failure) = (Some(now + pause), result.err());
    }

    pub fn poll_orders(&mut self, now: Time, cluster: &impl Cluster) -> Vec<(NodeId, Order)> {
        self.review(now, cluster);
        self.orders.poll(now, cluster, self.period())
    }

    /// One [`Request::Expire`] and one other request may be out at a time.
    pub fn poll_request(&mut self, now: Time, cluster: &impl Cluster) -> Option<Request> {
        self.review(now, cluster);
        if let (Phase::Running(_), (last, false)) = (&self.phase, self.expiry)
            && last < self.period()
            && self.done > Serial(0)
            && self.tip.cut.is_some_and(|(number, _)| number == self.tip.number)
        {
            self.expiry = (self.period(), true);
            let (newest, keep) = (self.tip.number, self.keep);
            return Some(Request::Expire { newest, unchecked: self.unchecked, keep });
        }
        let free_at = self.ask_at.filter(|at| now >= *at)?;
        let request = match self.phase {
            Phase::Opening | Phase::Refused { .. } => {
                let was_claimed = self.has_claimed || cluster.archives().contains(&self.archive);
                Request::Open { cluster: cluster.id(), was_claimed }
            }
            _ if self.unrecorded(cluster).is_some() => return None,
            _ => {
                self.appending = self.appending.take().or_else(|| self.next_entry(cluster.id()));
                let look =
                    (now - free_at >= LOOK_AFTER).then_some(Request::Look(self.tip.number + 1));
                let append = |entry: Entry| {
                    let is_continued = entry.cut().is_some() && entry.number > 1;
                    Request::Append(entry, is_continued.then_some(self.tip.time))
                };
                self.appending.clone().map(append).or(look)?
            }
        };
        self.ask_at = None;
        Some(request)
    }

    /// Whether every cut that it has been given is in the index, or never will be.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() || matches!(self.phase, Phase::Refused { .. })
    }

    /// Whether another cluster has taken over from this one.
    pub fn is_promoted(&self) -> bool {
        self.tip.is_promoted
    }

    pub fn status(&self, now: WallTime, cluster: &impl Cluster) -> ArchiveStatus {
        let is_unrecorded = self.unrecorded(cluster).is_some();
        let cut = self.tip.cut.filter(|_| !is_unrecorded);
        let since = cut.map_or(self.began, |(_, time)| time);
        let lag = Duration::from_millis(now.0.saturating_sub(since.0));
        let problem = match &self.phase {
            Phase::Refused { why, .. } => Some(why.clone()),
            _ if self.store_failure.is_some() => self.store_failure.clone(),
            _ if is_unrecorded && lag > USUAL_LAG => Some(UNRECORDED.into()),
            _ => {
                (lag > USUAL_LAG).then(|| self.orders.failure().unwrap_or_else(|| self.waits_for()))
            }
        };
        ArchiveStatus { cut, lag, problem }
    }

    fn waits_for(&self) -> String {
        let Some(Cut { serial, sample, runs }) = self.queue.front() else {
            return "the leader can commit no cut in which every shard ends a version".into();
        };
        match self.orders.awaited(runs.as_ref().map(|_| *serial)).next() {
            _ if sample.positions.is_none() => "a restore is unfinished".into(),
            Some(shard) if runs.is_none() => format!("it waits for a snapshot of shard {shard}"),
            Some(shard) => format!("it waits for a node to upload the log of shard {shard}"),
            None => "it waits for its store".into(),
        }
    }

    fn enter(&mut self, phase: Phase) {
        self.phase = phase;
        self.orders.clear();
        self.queue.iter_mut().for_each(|it| it.runs = None);
        if matches!(self.phase, Phase::Starting(_)) {
            self.start();
        }
    }

    /// Nothing that has been committed so far will be asked for.
    fn give_up_queue(&mut self) {
        self.queue.clear();
        self.done = self.last_serial;
    }

    fn handle_opened(&mut self, found: Found, cluster: &impl Cluster) {
        let is_sure = matches!(self.phase, Phase::Refused { .. });
        let refuse = |why: &str| {
            reached("archive: its index is another history's");
            Phase::Refused { why: format!("{why}; give `archive` a new URL"), is_sure }
        };
        let (last, mut entries) = match found {
            Found::Ours { last, entries } => (last, entries),
            Found::Foreign => {
                self.tip = Tip::default();
                return self.enter(refuse("the URL holds a backup, or another cluster's archive"));
            }
        };
        self.has_claimed = true;
        let is_promoted = entries.iter().any(|it| matches!(it.body, Body::Promoted { .. }));
        let is_gap = |it: &Entry| it.number == last && matches!(it.body, Body::Gap { .. });
        let is_closed = last == 0 || entries.iter().any(is_gap);
        let time = entries.iter().map(|it| it.time).max().unwrap_or(self.began);
        let has_shrunk = last < self.tip.number;
        self.tip = Tip { number: last, time, is_promoted, ..Tip::default() };
        let cut = entries.pop().and_then(|entry| {
            let Body::Cut(cut) = entry.body else { return None };
            self.tip.cut = Some((entry.number, entry.time));
            self.tip.oldest_period = cut.resume.oldest_period;
            Some((entry.number, cut))
        });
        let phase = match cut {
            _ if is_promoted => {
                Phase::Refused { why: "a standby has been promoted from it".into(), is_sure }
            }
            Some((_, cut)) if cluster.lacks(cut.resume.point) => {
                refuse("the archive has commits that this cluster lacks, as after a rewind")
            }
            _ if is_closed => Phase::Starting(None),
            Some((number, cut)) if number == last && !has_shrunk => {
                Phase::Running(Chain::after(cut))
            }
            _ => Phase::Broken("the end of the index was lost or damaged".into()),
        };
        self.enter(phase);
    }

    fn handle_appended(&mut self, is_ours: bool) {
        let Entry { number, time, body, .. } = self.appending.take().expect("it was requested");
        if !is_ours {
            reached("archive: another leader has taken an entry's number");
            return self.enter(Phase::Opening);
        }
        (self.tip.number, self.tip.time) = (number, time);
        let Body::Cut(cut) = body else { return self.enter(Phase::Starting(None)) };
        (self.tip.cut, self.tip.oldest_period) = (Some((number, time)), cut.resume.oldest_period);
        self.done = self.queue.pop_front().expect("it was of the first cut").serial;
        let Phase::Running(chain) = &mut self.phase else { return };
        chain.snapshots.drain(..cut.snapshots.len());
        chain.positions = cut.positions;
        // A copy may no longer be able to give a position that is long past.
        if self.queue.len() >= WINDOW {
            return;
        }
        for shard in ShardId::all(chain.positions.len()) {
            let is_listed = chain.snapshots.iter().all(|it| it.shard != shard);
            let is_due = is_listed && chain.is_due(shard, number, self.keep);
            if is_due || self.orders.wants_snapshot(shard) {
                chain.want_base(
                    &mut self.orders,
                    shard,
                    chain.positions[shard.index()],
                    number + 1,
                );
            }
        }
    }

    /// Wants a snapshot at the newest cut, of each shard that has none yet.
    fn start(&mut self) {
        let Phase::Starting(chain) = &mut self.phase else { return };
        // A new cluster starts from its first cut, so that the archive has every change as a run.
        let first = self.queue.front().and_then(|it| it.sample.positions.as_ref());
        if chain.is_some() || !first.is_some_and(|it| it.iter().all(|&at| is_empty(at))) {
            self.queue.drain(..self.queue.len().saturating_sub(1));
        }
        let Some(Cut { serial, sample, .. }) = self.queue.front() else { return };
        if chain.take_if(|it| sample.follows_restore(it.restore)).is_some() {
            self.orders.clear();
        }
        if chain.is_none() {
            self.done = *serial;
        }
        let Some(positions) = &sample.positions else { return };
        let chain = chain.get_or_insert_with(|| Chain::empty(positions.len(), sample.restore));
        for (shard, &position) in ShardId::all(positions.len()).zip(positions) {
            if chain.bases[shard.index()].is_none() {
                chain.want_base(&mut self.orders, shard, position, self.tip.number + 1);
            }
        }
    }

    /// Ends a start, orders the first cuts' runs, and notices a gap before the very first.
    fn review(&mut self, now: Time, cluster: &impl Cluster) {
        if let Phase::Starting(chain) = &mut self.phase
            && self.orders.is_idle()
            && let Some(chain) = chain.take()
        {
            self.phase = Phase::Running(chain);
        }
        let Phase::Running(chain) = &self.phase else { return };
        let mut previous = &chain.positions;
        for Cut { serial, sample, runs } in self.queue.iter_mut().take(WINDOW) {
            let Some(positions) = chain.continues_to(sample) else { break };
            if runs.is_none() {
                *runs = Some(Vec::new());
                let spans = (0..).map(ShardId).zip(previous.iter().zip(positions));
                for (shard, (&from, &to)) in spans.filter(|(_, (from, to))| from != to) {
                    self.orders.want_runs(*serial, Span { shard, from, to });
                }
            }
            previous = positions;
        }
        let Some(first) = self.queue.front() else { return };
        let why = match self.orders.lost(now, first.serial, cluster) {
            Some(shard) => format!("part of the log of shard {shard} was on no node"),
            None if first.runs.is_none() => "the cluster was being restored".into(),
            None => return,
        };
        reached("archive: has a gap");
        // A cluster that has just started needs no second gap, nor one before its first cut.
        let follows_cut = self.tip.cut.is_some_and(|(number, _)| number == self.tip.number);
        self.enter(if follows_cut { Phase::Broken(why) } else { Phase::Starting(None) });
    }

    fn next_entry(&self, cluster: ClusterId) -> Option<Entry> {
        let Cut { serial, sample, runs } = self.queue.front()?;
        let (number, time) = (self.tip.number + 1, sample.time.max(self.tip.time));
        let chain = match &self.phase {
            Phase::Broken(why) => {
                tracing::error!(
                    "the archive has a gap, until every shard has a new snapshot: {why}"
                );
                return Some(Entry { number, cluster, time, body: Body::Gap { why: why.clone() } });
            }
            Phase::Running(chain) if self.orders.awaited(Some(*serial)).next().is_none() => chain,
            _ => return None,
        };
        let bases = Vec::from_iter(chain.bases.iter().flatten().copied());
        let runs_ahead = self.queue.iter().map_while(|it| it.runs.as_ref()).flatten();
        let chunks = chain.snapshots.iter().flat_map(|it| &it.chunks);
        let periods = runs_ahead.map(|it| &it.extent).chain(chunks).map(|it| it.object.period);
        let oldest_period =
            periods.chain(self.orders.oldest_period()).fold(self.period(), u32::min);
        let cut = ArchivedCut {
            positions: sample.positions.clone()?,
            since: bases.iter().map(|it| it.since).min()?,
            runs: runs.clone()?,
            snapshots: chain.snapshots.clone(),
            resume: Resume { point: sample.point, restore: sample.restore, oldest_period, bases },
        };
        Some(Entry { number, cluster, time, body: Body::Cut(cut) })
    }

    /// It goes by the index, so it never goes back, whoever leads.
    fn period(&self) -> u32 {
        let length = (self.keep.as_secs() / PERIODS_PER_KEEP).clamp(1, MAX_PERIOD_S);
        ((self.tip.time.0 / 1000 / length * length) as u32).max(self.tip.oldest_period)
    }
}
