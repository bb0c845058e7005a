//! The leader's part: a queue of committed cuts, each appended to the index once its data is stored.
//!
//! It lasts as long as one leadership. Two leaders may both have one, but only one gets each number.
//! The other reads the last entry again, and goes on only if that is of its own history.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, NodeId, Position, ShardId, Time, WallTime};
use tidemark_proto::{ArchiveId, ArchiveStatus};

use super::chain::{Chain, is_empty};
use super::messages::{Order, Outcome, Progress, Serial, Span};
use super::orders::{Cluster, Orders, Stored};
use super::requests::{Found, Reply, Request, Seen, Swept};
use super::sampler::Sample;
use super::tip::{Tip, period_length};
use crate::{ArchivedCut, Body, Entry, Resume, Run};

/// So many cuts are fetched at once, when it has fallen behind.
const WINDOW: usize = 8;
/// A longer queue loses every second cut. The archive is then coarser, but has no gap.
const MAX_QUEUED_POSITIONS: usize = 4 << 20;
const MAX_QUEUED_CUTS: usize = 1 << 16;
/// Appends that take longer than this each stand for several cuts, or the queue would grow for ever.
const APPEND_PER_CUT: Duration = Duration::from_millis(600);
/// Lower ones are for an earlier leader's cuts.
const FIRST_SERIAL: Serial = Serial(1 << 32);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// Once nothing has been appended for this long, whatever the reason, it looks for a mark this often.
const LOOK_AFTER: Duration = Duration::from_millis(1500);
const LOST_END: &str = "the end of the index was lost or damaged";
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
    is_copy: bool,
    tip: Tip,
    queue: VecDeque<Cut>,
    /// An earlier leader's cuts, until it knows which of them the index lacks.
    earlier: Vec<Sample>,
    last_serial: Serial,
    done: Serial,
    orders: Orders,
    appending: Option<Appending>,
    /// How long the last two appends took.
    append_times: [Duration; 2],
    /// The highest number that it or any node has known the index to have. Readers name cuts by
    /// number, so none is used for a second cut, even if the store has lost the first.
    used: u64,
    /// Whether any node has said that.
    has_heard: bool,
    /// When it last appended, or first read the index.
    grown_at: Time,
    /// When it may next look for a mark, unless it is looking now.
    look_at: Option<Time>,
    /// When the store may next be asked, unless it has a request now.
    ask_at: Option<Time>,
    store_failure: Option<String>,
    /// After a standstill, whether a look has been sent since. `None` once that is answered.
    recheck: Option<bool>,
    /// The same as `look_at`, for deleting what is too old.
    expire_at: Option<Time>,
    /// Whether that is checking what the next cut will need.
    is_checking: bool,
    swept: Swept,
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

/// The entry that is being appended. It is sent again, unchanged, until the store has answered.
struct Appending {
    entry: Entry,
    /// How many of the queue's cuts it stands for.
    cuts: usize,
    sent_at: Time,
}

struct Cut {
    serial: Serial,
    sample: Sample,
    /// `None` until they have been ordered.
    runs: Option<Vec<Run>>,
}

impl Indexer {
    /// `id` must be random.
    pub fn new(
        id: u64,
        archive: ArchiveId,
        keep: Duration,
        is_copy: bool,
        now: WallTime,
    ) -> Indexer {
        Indexer {
            id,
            keep,
            phase: Phase::Opening,
            archive,
            has_claimed: false,
            is_copy,
            tip: Tip::default(),
            queue: VecDeque::new(),
            earlier: Vec::new(),
            last_serial: FIRST_SERIAL,
            done: Serial(0),
            orders: Orders::default(),
            appending: None,
            ask_at: Some(Time::default()),
            store_failure: None,
            append_times: Default::default(),
            used: 0,
            has_heard: false,
            grown_at: Time::default(),
            look_at: Some(Time::default()),
            recheck: None,
            expire_at: Some(Time::default()),
            is_checking: false,
            swept: Swept::default(),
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

    pub fn handle_backlog(&mut self, cuts: Vec<Sample>) {
        if cuts.len() > self.earlier.len() {
            self.earlier = cuts;
        }
    }

    /// Puts those of an earlier leader's cuts that lie between the index and the queue before that.
    fn inherit(&mut self, cluster: &impl Cluster) {
        let first = self.queue.front().filter(|_| !self.earlier.is_empty());
        let (Phase::Running(chain), Some(first)) = (&self.phase, first) else { return };
        let (mut earlier, mut last) = (std::mem::take(&mut self.earlier), chain.positions.clone());
        let is_before =
            |a: &[Position], b: &[Position]| a.iter().zip(b).all(|(a, b)| a.offset <= b.offset);
        // Leaders' clocks differ, so times alone do not order them.
        earlier.retain(|it| {
            let Some((at, next)) = it.positions.as_ref().zip(first.sample.positions.as_ref())
            else {
                return false;
            };
            let is_between = (self.tip.time < it.time && it.time < first.sample.time)
                && (is_before(&last, at) && is_before(at, next))
                && !cluster.lacks(it.point);
            is_between.then(|| last.clone_from(at)).is_some()
        });
        if earlier.is_empty() || self.done >= FIRST_SERIAL || self.appending.is_some() {
            return;
        }
        for (sample, serial) in
            earlier.into_iter().rev().zip((1..first.serial.0.min(FIRST_SERIAL.0)).rev().map(Serial))
        {
            self.queue.push_front(Cut { serial, sample, runs: None });
        }
        self.orders.clear();
        self.queue.iter_mut().for_each(|it| it.runs = None);
    }

    pub fn handle_poll(
        &mut self,
        node: NodeId,
        unarchived: Vec<ShardId>,
        used: Option<(ArchiveId, u64)>,
    ) -> Progress {
        let used = used.filter(|it| it.0 == self.archive).map_or(0, |it| it.1);
        (self.used, self.has_heard) = (self.used.max(used), true);
        self.orders.handle_poll(node, unarchived);
        // The next cut may have been noted already.
        let later = self.last_serial.0 + if planted("release by a noted cut") { 1 } else { 2 };
        Progress {
            indexer: self.id,
            later: Serial(later),
            done: self.done,
            archived: self.tip.time,
            used: (self.archive, self.used),
            is_stuck: self.is_stuck(),
            is_behind: false,
        }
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
                    *chain.runs.entry(runs[0].shard).or_default() += 1;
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
            Reply::Expired(swept) => {
                (self.expire_at, self.swept) =
                    (Some(now + period_length(self.keep)), swept.unwrap_or_default());
                if swept.is_none() && self.is_checking && matches!(self.phase, Phase::Running(_)) {
                    self.enter(Phase::Broken("its store had lost something earlier".into()));
                }
                return;
            }
            Reply::Looked(number, seen) => {
                self.recheck.take_if(|is_sent| *is_sent);
                self.look_at = Some(if self.recheck.is_some() { now } else { now + LOOK_AFTER });
                let is_next = number == self.tip.number + 1 && self.appending.is_none();
                match seen {
                    Seen::Mark(source) if source == cluster.id() => self.tip.is_promoted = true,
                    Seen::Entry | Seen::Mark(_) if is_next && self.ask_at.is_some() => {
                        self.enter(Phase::Opening)
                    }
                    _ => {}
                }
                if self.tip.is_promoted && self.ask_at.is_some() {
                    self.appending = None;
                    self.enter(Phase::Opening);
                }
                return;
            }
            Reply::Opened(found) => found.map(|it| self.handle_opened(now, it, cluster)),
            Reply::Appended(is_ours) => is_ours.map(|it| self.handle_appended(now, it)),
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
        self.orders.poll(now, cluster, self.tip.period)
    }

    /// One [`Request::Expire`], one [`Request::Look`] and one other request may be out at a time.
    pub fn poll_request(&mut self, now: Time, cluster: &impl Cluster) -> Option<Request> {
        self.review(now, cluster);
        let is_open = !matches!(self.phase, Phase::Opening | Phase::Refused { .. });
        let is_due = |at: &mut Time| {
            self.recheck.is_some() || (now >= *at && now - self.grown_at >= LOOK_AFTER)
        };
        if is_open && self.look_at.take_if(is_due).is_some() {
            self.recheck = self.recheck.map(|_| true);
            return Some(Request::Look(self.tip.number + 1));
        }
        if let Some((newest, _)) =
            self.tip.cut.filter(|_| is_open && self.unrecorded(cluster).is_none())
            && self.expire_at.take_if(|at| now >= *at).is_some()
        {
            self.is_checking = self.tip.is_cut();
            // Cuts grow old even while none is added, which may be for lack of room.
            let keep = self.keep.saturating_sub((now - self.grown_at).saturating_sub(USUAL_LAG));
            return Some(Request::Expire { newest, keep, swept: self.swept });
        }
        self.ask_at.filter(|at| now >= *at)?;
        let request = if !is_open {
            let was_claimed = self.has_claimed || cluster.archives().contains(&self.archive);
            Request::Open { cluster: cluster.id(), was_claimed, is_copy: self.is_copy }
        } else if self.unrecorded(cluster).is_some() || !self.has_heard {
            return None;
        } else {
            let (entry, cuts) = match self.appending.take() {
                Some(Appending { entry, cuts, .. }) => (entry, cuts),
                None => self.next_entry(cluster.id())?,
            };
            self.appending = Some(Appending { entry: entry.clone(), cuts, sent_at: now });
            let after = (entry.cut().is_some() && entry.number > 1).then_some(self.tip.time);
            Request::Append {
                is_setback: entry.number > 1 && entry.time < self.tip.time,
                entry,
                after,
            }
        };
        self.ask_at = None;
        Some(request)
    }

    /// Whether every cut that it has been given is in the index, and the last has got as far as `progress`.
    pub fn has_archived(&self, progress: u64) -> bool {
        self.is_idle() && self.tip.is_cut() && self.tip.progress >= progress
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    /// Whether one more cut would be appended without delay.
    pub fn is_nearly_idle(&self) -> bool {
        self.queue.len() < 2
    }

    /// Whether the index is another's, or has ended.
    pub fn is_refused(&self) -> bool {
        matches!(self.phase, Phase::Refused { .. }) || self.tip.is_promoted
    }

    /// Whether no cut can be added until something is mended.
    pub fn is_stuck(&self) -> bool {
        self.is_refused() || self.store_failure.is_some()
    }

    /// The leader has stood still for so long that a standby may have been promoted.
    pub fn handle_standstill(&mut self) {
        self.recheck = Some(false);
    }

    /// Whether it has read the end of its cluster's index, and has looked again after any standstill.
    pub fn has_read_the_end(&self) -> bool {
        self.has_claimed && self.recheck.is_none()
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

    fn handle_opened(&mut self, now: Time, found: Found, cluster: &impl Cluster) {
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
        if !std::mem::replace(&mut self.has_claimed, true) {
            self.grown_at = now;
        }
        // The leader that they came from may have appended some of them since.
        let inherited = self.queue.iter().take_while(|it| it.serial < FIRST_SERIAL).count();
        if inherited > 0 {
            self.earlier = self.queue.drain(..inherited).map(|it| it.sample).collect();
        }
        // No node knows of an index that is yet to begin.
        self.has_heard |= last == 0 && !cluster.archives().contains(&self.archive);
        let is_gap = |it: &Entry| it.number == last && matches!(it.body, Body::Gap { .. });
        let is_closed = last == 0 || entries.iter().any(is_gap);
        self.tip = Tip { is_promoted: self.tip.is_promoted, ..Tip::default() };
        if entries.is_empty() {
            self.tip.set_time(self.began, self.keep);
        }
        entries.iter().rev().for_each(|it| self.tip.follow(it, self.keep));
        (self.tip.number, self.used) = (last, self.used.max(last));
        let is_promoted = self.tip.is_promoted;
        let cut = entries.pop().and_then(|entry| match entry.body {
            Body::Cut(cut) => Some((entry.number, cut)),
            _ => None,
        });
        let phase = match cut {
            _ if is_promoted => {
                Phase::Refused { why: "a standby has been promoted from it".into(), is_sure }
            }
            Some((_, cut)) if cluster.lacks(cut.resume.point) => {
                refuse("the archive has commits that this cluster lacks, as after a rewind")
            }
            _ if is_closed => Phase::Starting(None),
            Some((number, cut)) if number == last => Phase::Running(Chain::after(cut)),
            _ => Phase::Broken(LOST_END.into()),
        };
        self.enter(phase);
    }

    fn handle_appended(&mut self, now: Time, is_ours: bool) {
        let Appending { entry, cuts, sent_at } = self.appending.take().expect("it was requested");
        if !is_ours {
            reached("archive: another leader has taken an entry's number");
            return self.enter(Phase::Opening);
        }
        self.tip.follow(&entry, self.keep);
        (self.grown_at, self.append_times) = (now, [self.append_times[1], now - sent_at]);
        let Entry { number, body, .. } = entry;
        let was_used = number <= self.used;
        self.used = self.used.max(number);
        let Body::Cut(cut) = body else {
            // One more gap meets a reader that waits just past what was lost.
            return self.enter(if was_used {
                Phase::Broken(LOST_END.into())
            } else {
                Phase::Starting(None)
            });
        };
        self.done = self.queue.drain(..cuts).next_back().expect("it was of the first cuts").serial;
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
        self.inherit(cluster);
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
        self.enter(if self.tip.is_cut() { Phase::Broken(why) } else { Phase::Starting(None) });
    }

    /// With how many of the queue's cuts it stands for.
    fn next_entry(&self, cluster: ClusterId) -> Option<(Entry, usize)> {
        let (number, first) = (self.tip.number + 1, self.queue.front()?);
        let gap = |why: &str| {
            if self.tip.is_cut() {
                tracing::error!(
                    "the archive has a gap, until every shard has a new snapshot: {why}"
                );
            }
            let (time, body) =
                (self.tip.time_for(first.sample.time), Body::Gap { why: why.into() });
            Some((Entry { number, cluster, time, body }, 0))
        };
        let chain = match &self.phase {
            _ if number <= self.used => return gap(LOST_END),
            Phase::Broken(why) => return gap(why),
            Phase::Running(chain) => chain,
            _ => return None,
        };
        let most = 1 + self.append_times[0]
            .min(self.append_times[1])
            .div_duration_f32(APPEND_PER_CUT) as usize;
        let is_stored =
            |it: &&Cut| it.runs.is_some() && self.orders.awaited(Some(it.serial)).next().is_none();
        let cuts = Vec::from_iter(self.queue.iter().take(most).take_while(is_stored));
        let sample = &cuts.last()?.sample;
        let bases = Vec::from_iter(chain.bases.iter().flatten().copied());
        let runs_ahead = self.queue.iter().map_while(|it| it.runs.as_ref()).flatten();
        let chunks = chain.snapshots.iter().flat_map(|it| &it.chunks);
        let periods = runs_ahead.map(|it| &it.extent).chain(chunks).map(|it| it.object.period);
        let oldest_period =
            periods.chain(self.orders.oldest_period()).fold(self.tip.period, u32::min);
        let cut = ArchivedCut {
            positions: sample.positions.clone()?,
            since: bases.iter().map(|it| it.since).min()?,
            runs: cuts.iter().flat_map(|it| it.runs.iter().flatten()).copied().collect(),
            snapshots: chain.snapshots.clone(),
            resume: Resume { point: sample.point, restore: sample.restore, oldest_period, bases },
        };
        let time = self.tip.time_for(sample.time);
        Some((Entry { number, cluster, time, body: Body::Cut(cut) }, cuts.len()))
    }
}
