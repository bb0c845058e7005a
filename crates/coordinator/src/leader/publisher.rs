//! Makes decisions durable, and then announces them and grants leases.
//!
//! One swap at a time carries what `view` has and `announced` lacks, along with the lease requests that
//! came before it began. A round of the witnesses begins with it, and proves that this coordinator still
//! led after they were made. While a change waits for them ([`Marks`]), swaps carry only such requests,
//! and what the [`Backlog`] has for the store.
//!
//! A commit needs no swap to be offered to the witnesses, nor does it wait for the commits before it. The record that
//! has it has those too, so each is announced once a majority hold it or a later one, and the store knows that.
//!
//! That round alone makes a lease safe. Requests wait for the swap only so that their grants can share a
//! packet with its change, so they go ahead of one that is late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_proto::{
    Change, CoordinatorToNode, Feed, Link, Links, RenewalRequest, Revision, Step, View, WorkerId,
};

use super::backlog::Backlog;
use super::context::{Context, Timer};
use super::large_cluster::HealthAskers;
use super::marks::Marks;
use super::retention::Retention;
use super::stops::{is_all_released, is_in_service};
use crate::lost::LostOperations;
use crate::record::{Deltas, Watched};
use crate::timing::WRITE_EVERY;
use crate::witnesses::{ENOUGH_WITNESSES, Marking};
use crate::{Swap, record};

/// A lease request that nobody is waiting for can wait this long to share a write with others.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(20);
/// Every worker tells of lost operations after a rollback, each at its own moment.
const SAVE_LOST_EVERY: Duration = Duration::from_secs(1);
/// So many commits may wait for the witnesses and the store at once.
pub(crate) const MAX_HELD_COMMITS: usize = 3;
/// Where the last is announced sooner than this, the next waits for it, and so covers more.
const HELD_COMMIT_GAP: Duration = Duration::from_millis(20);
/// A swap or a round that has taken this long may hold up grants for long enough to worry workers.
const SLOW_WRITE: Duration = Duration::from_millis(20);

pub(super) struct LeaseRequest {
    pub link: Link,
    pub holder: Incarnation,
    pub renewal: RenewalRequest,
    pub arrived: Time,
}

/// What one swap will allow to be announced.
#[derive(Default)]
struct Batch {
    /// A change that the witnesses are to be offered once the store has it.
    change: Option<(Marking, Swap, Vec<Change>)>,
    requests: Requests,
}

/// What only the current leader may answer.
#[derive(Default)]
pub(super) struct Requests {
    pub leases: BTreeMap<WorkerId, LeaseRequest>,
    /// Operators who have asked for the status.
    pub askers: BTreeSet<Link>,
    pub health_askers: BTreeMap<Link, NodeId>,
    /// The round of the witnesses that began after they were made.
    pub round: u64,
}

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.leases.is_empty() && self.askers.is_empty() && self.health_askers.is_empty()
    }
}

pub(super) struct Publisher {
    pub marks: Marks,
    deltas: Deltas,
    backlog: Backlog,
    /// The revision at which this leader began.
    pub term: Revision,
    /// The store's revision, which moves on without `announced` while nothing changes.
    pub stored: Revision,
    /// For the next swap.
    requests: Requests,
    health_askers: HealthAskers,
    writing: Option<(Revision, Batch)>,
    /// When the latest swap began.
    pub wrote_at: Time,
    /// Leases that have been confirmed, and wait to share a packet with a change.
    grants: Vec<LeaseRequest>,
    pub retention: Retention,
    pub lost: LostOperations,
    /// When they may next be stored.
    save_lost_at: Time,
}

impl Publisher {
    pub fn new(
        cx: &mut Context,
        marks: Marks,
        watched: Watched,
        lost: LostOperations,
    ) -> Publisher {
        let now = cx.since;
        cx.timers.set(Timer::Write, cx.config.is_store_shared.then_some(now + WRITE_EVERY));
        Publisher {
            marks,
            deltas: Deltas::new(&cx.view, cx.finder.positions()),
            backlog: Backlog::default(),
            term: cx.view.revision,
            stored: cx.view.revision,
            requests: Requests::default(),
            health_askers: HealthAskers::default(),
            writing: None,
            wrote_at: now,
            grants: Vec::new(),
            retention: Retention::new(watched, now),
            lost,
            save_lost_at: now,
        }
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// For a store that is now at this revision, though no swap has moved it there. None may be out.
    pub fn skip_to(&mut self, cx: &mut Context, revision: Revision) {
        (self.stored, cx.next_revision) =
            (revision, cx.next_revision.max(Revision(revision.0 + 1)));
    }

    /// Counts the uptime, forgets old cuts by it, and has what was counted saved.
    pub fn review(&mut self, cx: &mut Context, now: Time, is_resigning: bool) {
        self.retention.count(now, &cx.view, cx.announced.uptime.now);
        if let Some(ended) = self.retention.next_to_forget(&cx.view) {
            cx.decide(Change::Forget(ended));
        }
        if self.must_save(cx, now, is_resigning) && !cx.is_holding() {
            cx.write_within(now, Duration::ZERO);
        }
    }

    /// Begins a round for the leases that wait for a late swap. With fewer witnesses, an operator may let
    /// one go on alone, and only the store then shows that it has a rival.
    pub fn overtake_late_swap(&mut self, cx: &Context, now: Time) {
        let carried = self.writing.iter().flat_map(|(_, batch)| batch.requests.leases.values());
        let waiting_since = carried.chain(self.requests.leases.values()).map(|it| it.arrived).min();
        if now - waiting_since.unwrap_or(now)
            < cx.timing().lease_awaits_store + cx.gathering_time() * 2
            || self.marks.groups().any(|group| group.len() < ENOUGH_WITNESSES)
            || planted("leases wait for the store")
        {
            return;
        }
        let carried = self.writing.as_mut().map(|(_, batch)| &mut batch.requests.leases);
        // A worker that is stopping leaves its last reports only once its lease has lapsed.
        let is_stopping = |(worker, _): &(WorkerId, _)| cx.roster.workers[worker].is_stopping;
        let mut leases = BTreeMap::new();
        for waiting in carried.into_iter().chain([&mut self.requests.leases]) {
            let (stopping, staying) = std::mem::take(waiting).into_iter().partition(is_stopping);
            *waiting = stopping;
            leases.extend(staying);
        }
        if !leases.is_empty() {
            let round = self.marks.witnesses.begin_lease_round();
            self.marks.hold_requests(now, Requests { leases, round, ..Requests::default() });
        }
    }

    /// Returns the supervisors that may be told the health at once.
    pub fn handle_swapped(
        &mut self,
        cx: &mut Context,
        now: Time,
        links: &mut Links,
    ) -> BTreeMap<Link, NodeId> {
        let (revision, Batch { change, mut requests }) =
            self.writing.take().expect("a swap was out");
        self.stored = revision;
        self.backlog.handle_swapped();
        // The only coordinator cannot have been deposed, so its status is never out of date.
        let health_askers = match cx.config.is_store_shared {
            true => BTreeMap::new(),
            false => std::mem::take(&mut requests.health_askers),
        };
        if !requests.is_empty() {
            self.marks.hold_requests(now, requests);
        }
        if let Some(change) = change {
            self.offer(cx, now, change, false);
            self.marks.ask(cx, now, links);
        }
        health_askers
    }

    fn offer(
        &mut self,
        cx: &mut Context,
        now: Time,
        change: (Marking, Swap, Vec<Change>),
        is_ahead: bool,
    ) {
        let (marking, swap, changes) = change;
        let step = Step { revision: swap.next, changes, fenced: cx.announced.frontier.fenced };
        self.marks.review_members(cx);
        self.marks.hold(cx, now, (marking, swap), step, is_ahead);
    }

    /// Grants leases that the witnesses have confirmed.
    pub fn grant(
        &mut self,
        cx: &mut Context,
        now: Time,
        requests: Vec<LeaseRequest>,
        links: &mut Links,
    ) {
        if requests.is_empty() {
            return;
        }
        reached("coordinator: grants a lease");
        // A leader's cost is in packets, so grants wait a moment for a change, but never for a disk.
        let may_wait = cx.is_holding() && requests.iter().all(|it| !it.renewal.is_urgent);
        let by = cx.timers.get(Timer::Grants).unwrap_or(now + cx.gathering_time());
        cx.timers.set(Timer::Grants, by);
        self.grants.extend(requests);
        if !may_wait {
            self.send_grants(cx, links);
        }
    }

    pub fn ask_for_status(&mut self, cx: &mut Context, now: Time, link: Link) {
        self.requests.askers.insert(link);
        cx.write_within(now, RENEWAL_TIMEOUT);
    }

    /// The grant follows the next swap, and a round of the witnesses. `seen` is the revision of the worker's view.
    pub fn ask_for_lease(
        &mut self,
        cx: &mut Context,
        now: Time,
        worker: WorkerId,
        request: LeaseRequest,
        seen: Revision,
        links: &mut Links,
    ) {
        let is_store_slow = self.writing.is_some() && now - self.wrote_at > SLOW_WRITE;
        if is_store_slow || self.marks.round_wait(now) > SLOW_WRITE {
            // The worker must not conclude that its link is dead.
            links.send(request.link, &CoordinatorToNode::Noted);
        }
        let is_urgent = request.renewal.is_urgent || seen <= self.term;
        self.requests.leases.insert(worker, request);
        cx.write_within(now, if is_urgent { Duration::ZERO } else { renewal_timeout(cx) });
    }

    pub fn handle_get_health(&mut self, cx: &mut Context, now: Time, link: Link, node: NodeId) {
        self.health_askers.add(link, node);
        self.write_for_health_askers(cx, now);
    }

    fn write_for_health_askers(&mut self, cx: &mut Context, now: Time) {
        if let Some(turn) = self.health_askers.next_turn() {
            cx.write_within(now, turn - now);
        }
    }

    /// From when another cut may be offered, if nothing but time stands in the way.
    pub fn next_cut_at(&self, cx: &Context) -> Option<Time> {
        if !self.is_writing() && !cx.is_holding() {
            return Some(Time::default());
        }
        let may_overlap = cx.view.settings.copies > 1
            && cx.held.len() < MAX_HELD_COMMITS
            && cx.held.iter().all(|it| it.is_ahead)
            && self.writing.iter().all(|(_, batch)| batch.change.is_none())
            && record::is_commit(&cx.changes)
            && self.marks.may_go_ahead(cx)
            && !planted("a commit waits for the one before");
        may_overlap.then(|| cx.held.back().map_or(Time::default(), |it| it.since + HELD_COMMIT_GAP))
    }

    /// Offers the witnesses what has been decided, if that is a commit which need not wait for the store. Says whether it did.
    /// The [next cut](Self::next_cut_at) must be due.
    pub fn offer_commit(&mut self, cx: &mut Context, now: Time, is_resigning: bool) -> bool {
        // With no shard in service, a change that decides nothing may begin a handover.
        let must_save =
            || !cx.is_holding() && self.must_save(cx, now, is_resigning) && !is_all_released(cx);
        let is_due = !cx.changes.is_empty() || must_save();
        if !is_due || !record::is_commit(&cx.changes) || !self.marks.may_go_ahead(cx) {
            return false;
        }
        reached("coordinator: offers a commit that its store lacks");
        if cx.is_holding() {
            reached("coordinator: offers a commit before the last is announced");
        }
        let change = self.next_change(cx, now, is_resigning);
        self.offer(cx, now, change, true);
        cx.write_within(now, Duration::ZERO);
        true
    }

    /// The next swap, if one is due. The previous one must have succeeded.
    pub fn poll_swap(&mut self, cx: &mut Context, now: Time, is_resigning: bool) -> Option<Swap> {
        if !cx.timers.take(Timer::Write, now) {
            return None;
        }
        self.requests.health_askers = self.health_askers.take_due(now, cx.gathering_time());
        self.write_for_health_askers(cx, now);
        let mut batch = Batch { requests: std::mem::take(&mut self.requests), ..Batch::default() };
        if !cx.is_holding()
            && (!cx.changes.is_empty()
                || self.marks.needs_change()
                || self.must_save(cx, now, is_resigning))
        {
            batch.change = Some(self.next_change(cx, now, is_resigning));
        }
        let (expected, next) = (self.stored, Revision(cx.next_revision.0 - 1));
        let mut swap = Swap { expected, next, puts: Vec::new(), deletes: Vec::new() };
        let may_lag = batch.change.is_none()
            && cx.config.is_store_shared
            && !is_resigning
            && self.marks.may_keep_alone(cx);
        let credit_bytes = may_lag.then_some(cx.config.store_bytes_per_swap);
        let is_unheld = !cx.is_holding() && planted("announce before the store knows");
        let early = is_unheld || planted("the note precedes the witnesses");
        let early = early.then(|| self.marks.stored().edition());
        self.backlog.fill(&mut swap, credit_bytes, self.marks.witnessed(cx).or(early));
        if !batch.requests.is_empty() {
            batch.requests.round = self.marks.witnesses.begin_lease_round();
        }
        if cx.config.is_store_shared {
            cx.write_within(now, WRITE_EVERY);
            swap.next = next.max(Revision(expected.0 + 1));
        }
        cx.next_revision = Revision(swap.next.0 + 1);
        (self.writing, self.wrote_at) = (Some((swap.next, batch)), now);
        Some(swap)
    }

    /// What has been decided since the last change, which the backlog now has too.
    fn next_change(
        &mut self,
        cx: &mut Context,
        now: Time,
        is_resigning: bool,
    ) -> (Marking, Swap, Vec<Change>) {
        let (expected, next) = (self.stored, cx.next_revision);
        let mut swap = Swap { expected, next, puts: Vec::new(), deletes: Vec::new() };
        cx.next_revision = Revision(next.0 + 1);
        let mut changes = std::mem::take(&mut cx.changes);
        changes.extend(begin_era_of_service(cx, now));
        if changes.iter().any(|change| matches!(change, Change::Shard(..) | Change::Node(..)))
            && cx.view.masters.under(&cx.view.layout) != cx.view.masters
        {
            cx.view.apply(&Change::Masters);
            changes.push(Change::Masters);
        }
        let uptime = self.retention.poll_uptime(&cx.view).map(Change::Uptime);
        changes.extend(uptime.inspect(|change| cx.view.apply(change)));
        let marking = self.marks.next(cx, now, changes.is_empty());
        let (state, leader) = ((&cx.view, cx.finder.positions()), cx.config.process_id());
        record::write(&mut swap, &mut self.deltas, state, leader, &marking, &changes);
        self.save(now, is_resigning, &mut swap);
        record::write_marking(&mut swap, &marking, self.marks.stored());
        self.backlog.add(self.marks.commit_of(cx, &marking), swap.clone());
        (marking, swap, changes)
    }

    pub fn announce_witnessed(&mut self, cx: &mut Context, now: Time, links: &mut Links) {
        if self.marks.witnessed(cx).is_some_and(|it| self.backlog.needs_swap(it)) {
            cx.write_within(now, Duration::ZERO);
        }
        while let Some(step) = self.release(cx, now) {
            if !step.changes.is_empty() {
                reached("coordinator: announces a change");
                cx.view.revision = step.revision;
                announce(cx, step, links);
            }
            self.send_grants(cx, links);
            announce_fence(cx, now, links);
            if !cx.changes.is_empty() {
                cx.write_within(now, Duration::ZERO);
            }
        }
    }

    fn release(&mut self, cx: &mut Context, now: Time) -> Option<Step> {
        let is_known = !cx.awaits_store && self.backlog.is_known(cx.held.front()?.edition);
        (is_known || planted("announce before the store knows"))
            .then(|| self.marks.release(cx, now))?
    }

    pub fn send_grants(&mut self, cx: &mut Context, links: &mut Links) {
        cx.timers.set(Timer::Grants, None);
        for LeaseRequest { link, holder, renewal, arrived } in self.grants.drain(..) {
            cx.roster.grant(holder, arrived, cx.announced.frontier.worldline);
            links.send(link, &CoordinatorToNode::Grant(renewal));
        }
    }

    /// Whether what this leader has counted is worth a swap of its own.
    fn must_save(&self, cx: &Context, now: Time, is_resigning: bool) -> bool {
        let is_due = self.is_lost_due(now) || self.retention.is_due(&cx.view);
        !is_resigning && (is_due || self.marks.must_name_last_commit(now))
    }

    fn is_lost_due(&self, now: Time) -> bool {
        self.lost.is_unsaved && now >= self.save_lost_at
    }

    /// Adds to a swap what the next leader should go on counting from.
    fn save(&mut self, now: Time, is_resigning: bool, swap: &mut Swap) {
        if let Some(watched) = self.retention.poll_save() {
            record::write_watched(swap, watched);
        }
        if self.is_lost_due(now) || (is_resigning && self.lost.is_unsaved) {
            (self.lost.is_unsaved, self.save_lost_at) = (false, now + SAVE_LOST_EVERY);
            record::write_lost(swap, &self.lost);
        }
    }
}

pub fn announce_fence(cx: &mut Context, now: Time, links: &mut Links) {
    let (revision, frontier) = (cx.announced.revision, &cx.announced.frontier);
    if frontier.fenced < frontier.worldline {
        let fenced = cx.roster.fenced(now, frontier.worldline);
        if fenced > frontier.fenced {
            reached("coordinator: fences a world-line");
            cx.view.frontier.fenced = fenced;
            announce(cx, Step { revision, changes: Vec::new(), fenced }, links);
            cx.review_soon();
        }
    }
}

fn announce(cx: &mut Context, step: Step, links: &mut Links) {
    let feed = Feed::Step(step);
    cx.announced.follow(&feed);
    links.broadcast(cx.roster.links_of_waiters_first(), &CoordinatorToNode::Feed(feed));
}

/// A copy of a record with no shard in service would use the same versions again, with no rollback.
/// So the swap that ends that state also begins an era, and has it last, so that it has no progress.
fn begin_era_of_service(cx: &mut Context, now: Time) -> Option<Change> {
    let serves = |view: &View| view.layout.shards.iter().any(is_in_service);
    if serves(&cx.announced) || !serves(&cx.view) {
        return None;
    }
    let end = cx.view.point();
    let change = Change::Era(end, cx.config.era_after(end.era, now));
    cx.view.apply(&change);
    Some(change)
}

/// Renewals come with reports. A grant that waits for their cut leaves in the same packet.
fn renewal_timeout(cx: &Context) -> Duration {
    let for_store = if cx.config.is_store_shared { RENEWAL_TIMEOUT } else { Duration::ZERO };
    for_store + cx.gathering_time() * 2
}
