//! The worker's side of its talk with the coordinators: joining, reporting, and holding a lease.
//!
//! A link is kept to every coordinator, so that a standby that takes over is heard at once. In a
//! large cluster its [`route`] leads through a relay.
//! When the link to the leader is held up, [`heartbeat`] and [`detour`] are other ways to be heard.

mod demand;
mod detour;
mod lag;
mod lease;
mod route;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, Now, Time, Version, WorldLine};
use tidemark_membership::LARGE_CLUSTER_WORKERS;
use tidemark_proto::{
    Feed, Join, Link, Message, Outline, ProgressReport, RenewalRequest, Revision, ShardReport,
};

use self::demand::{Demand, Load};
use self::detour::Detoured;
use self::lag::Lag;
use self::lease::Lease;
use self::route::{Route, Way};
use super::backlog::Backlog;
use super::{Exit, Worker};

/// Several renewals in a row can be late before a lease lapses.
const RENEWALS_PER_LEASE: u32 = 6;
/// The event loop comes round at least every 100 ms, unless it is held up.
const HELD_UP_AFTER: Duration = Duration::from_millis(250);
const STATES_EVERY: Duration = Duration::from_millis(200);
/// How long they then wait for a message that is leaving anyway.
const STATES_TIMEOUT: Duration = Duration::from_millis(60);
const KEEPALIVE_EVERY: Duration = Duration::from_millis(50);
/// How long a report may wait for the worker's other shards, so that one message carries them all.
const REPORT_TIMEOUT: Duration = Duration::from_millis(3);
/// How long word of a new version may wait for the reports that follow it. In a small cluster the
/// word is cheap and idle shards are waiting for it; in a large one it is a thousand packets.
const HIGHEST_TIMEOUT_PER_NODE: Duration = Duration::from_micros(20);
const MAX_HIGHEST_TIMEOUT: Duration = Duration::from_millis(15);
/// How long a new worker that one coordinator calls foreign waits for another to take it.
const FOREIGN_TIMEOUT: Duration = Duration::from_secs(2);
/// A message that is leaving anyway carries a renewal that is due within this share of a lease.
const EARLY_RENEWAL_SHARE_OF_LEASE: u32 = 10;

#[derive(Default)]
pub(super) struct Uplink {
    /// One to each coordinator.
    routes: Vec<Route>,
    /// The newest lead heard of.
    term: Revision,
    leader: Option<Link>,
    /// Whether the leader's whole view has come. Nothing is said to it before.
    is_in_step: bool,
    lease: Lease,
    /// When a coordinator first said that this worker is of another cluster, and in what words.
    called_foreign: Option<(Time, String)>,
    lag: Lag,
    /// When the oldest renewal was sent that the leader has answered none since. Its other messages
    /// do not count, for a link can stall one way only.
    unanswered_since: Option<Time>,
    detoured: Detoured,
    chores_done_at: Time,
    /// When the event loop last came back from being held up.
    resumed_at: Time,
    backlog: Backlog,
    /// The term of a leader that has asked for a flush of this world-line.
    flush_for: Option<Revision>,
    has_said_flushed: bool,
    next_renewal: u64,
    renewal_at: Time,
    is_renewal_wanted: bool,
    is_urgent_renewal_out: bool,
    keepalive_at: Time,
    states_at: Time,
    said_highest: Version,
    highest_by: Option<Time>,
    reports: Vec<ShardReport>,
    reports_by: Option<Time>,
    demand: Demand,
    load: Load,
}

impl Uplink {
    pub fn new(addresses: &[SocketAddr]) -> Uplink {
        Uplink { routes: addresses.iter().copied().map(Route::new).collect(), ..Uplink::default() }
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// The link to the leader, once its whole view has come.
    pub fn leader(&self) -> Option<Link> {
        self.leader.filter(|_| self.is_in_step)
    }

    /// The links to every coordinator but the leader.
    fn other_links(&self) -> impl Iterator<Item = Link> + '_ {
        self.routes.iter().filter_map(|it| it.link).filter(|&link| Some(link) != self.leader)
    }

    #[inline]
    pub fn has_lease(&self, now: Now) -> bool {
        self.lease.holds(now) || planted("answer without a lease")
    }

    #[inline]
    pub fn is_flushing(&self) -> bool {
        self.flush_for.is_some()
    }

    pub fn send_states_soon(&mut self) {
        self.states_at = Time::default();
    }

    /// Asks for a renewal to be sent soon, and returns its number.
    pub fn request_renewal(&mut self) -> u64 {
        self.is_renewal_wanted = true;
        self.next_renewal
    }

    /// Reports from before a rollback name numbers that will be used again.
    pub fn handle_new_worldline(&mut self) {
        (self.flush_for, self.demand) = (None, Demand::default());
        self.start_afresh();
    }

    pub fn handle_closed(&mut self, now: Time, link: Link) {
        self.route_of(link).into_iter().for_each(|route| route.handle_closed(now));
        for route in &mut self.routes {
            route.trial.take_if(|(trial, _)| *trial == link);
        }
        self.leader.take_if(|leader| *leader == link);
    }

    fn route_of(&mut self, link: Link) -> Option<&mut Route> {
        self.routes.iter_mut().find(|route| route.link == Some(link))
    }

    /// Time in which this worker was not listening is held against neither the leader nor a disk.
    fn note_hold_up(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.chores_done_at, now) > HELD_UP_AFTER {
            (self.resumed_at, self.unanswered_since) = (now, None);
            self.lag.note_hold_up();
        }
    }

    fn start_afresh(&mut self) {
        self.reports.clear();
        self.detoured = Detoured::default();
        (self.reports_by, self.said_highest) = (None, Version::default());
        (self.has_said_flushed, self.is_urgent_renewal_out) = (false, false);
        (self.renewal_at, self.states_at) = (Time::default(), Time::default());
    }

    /// Whether it is time to say that `highest` is open, even with nothing else to say.
    fn is_highest_due(&mut self, now: Time, highest: Version, nodes: usize) -> bool {
        let timeout = (HIGHEST_TIMEOUT_PER_NODE * nodes as u32).min(MAX_HIGHEST_TIMEOUT);
        self.highest_by =
            (highest > self.said_highest).then(|| self.highest_by.unwrap_or(now + timeout));
        self.highest_by.is_some_and(|by| now >= by)
    }

    fn poll_renewal(
        &mut self,
        clocks: Now,
        lease: Duration,
        has_news: bool,
    ) -> Option<RenewalRequest> {
        let (now, is_urgent) = (clocks.time, self.is_renewal_wanted);
        let early = if has_news { lease / EARLY_RENEWAL_SHARE_OF_LEASE } else { Duration::ZERO };
        if now + early < self.renewal_at && (!is_urgent || self.is_urgent_renewal_out) {
            return None;
        }
        let renewal = RenewalRequest { number: self.next_renewal, sent: now, is_urgent };
        self.lease.note_renewal(clocks, renewal.number, lease);
        self.next_renewal += 1;
        self.unanswered_since.get_or_insert(now);
        self.renewal_at = now + lease / RENEWALS_PER_LEASE;
        (self.is_renewal_wanted, self.is_urgent_renewal_out) = (false, is_urgent);
        Some(renewal)
    }
}

impl Worker {
    pub(super) fn connect_to_coordinators(&mut self, now: Time) {
        self.uplink.note_hold_up(now);
        self.leave_silent_leader(now);
        self.review_foreign(now);
        for index in 0..self.uplink.routes.len() {
            self.review_trial(now, index);
            let has_leader = self.uplink.has_leader();
            // The relays may have been stopped too, and a stopping worker has no time to try each.
            let is_hurried = self.stop_at.is_some() && !has_leader;
            let relays = if is_hurried { &[] } else { &self.config.relays[..] };
            let route = &mut self.uplink.routes[index];
            if let Some(indirect) = is_hurried.then(|| route.take_indirect()).flatten() {
                self.links.close(indirect);
            }
            if let Some(stale) = route.take_stale(now, has_leader, !relays.is_empty()) {
                self.links.close(stale);
                self.uplink.leader.take_if(|leader| *leader == stale);
            }
            if let Some(probe) = route.poll_echo(now) {
                self.links.send(probe, &Message::Echo(now));
            }
            if route.is_due(now) {
                let linked = self.uplink.routes.iter().filter(|other| other.link.is_some());
                let taken: Vec<_> = linked.map(|other| other.dialled).collect();
                self.uplink.routes[index].dial(now, relays, &taken);
                self.uplink.routes[index].link = Some(self.open_route(now, index));
            }
        }
    }

    /// Another cluster's coordinator may have the address of a lost one. So its refusal stands only
    /// if there is no other to ask, or if none has given this process a view in time.
    fn review_foreign(&mut self, now: Time) {
        let Some((since, reason)) = &self.uplink.called_foreign else { return };
        let is_unclaimed = self.view.is_none() && !self.uplink.has_leader();
        if self.uplink.routes.len() == 1 || (is_unclaimed && now - *since >= FOREIGN_TIMEOUT) {
            self.exit = Some(Exit::Refused(reason.clone()));
        }
    }

    fn handle_foreign(&mut self, now: Time, link: Link, reason: String) {
        if let Some(Route { coordinator, .. }) = self.uplink.route_of(link) {
            tracing::warn!("the coordinator at {coordinator} is not of this worker's cluster");
        }
        self.uplink.called_foreign.get_or_insert((now, reason));
        self.review_foreign(now);
    }

    /// Adds the coordinators that its config lacks.
    fn handle_coordinators(&mut self, cluster: ClusterId, addresses: Vec<SocketAddr>) {
        let own = self.view.as_ref().map(|view| view.cluster).or(self.config.disk.cluster);
        for address in addresses.into_iter().filter(|_| own.is_none_or(|own| own == cluster)) {
            if self.uplink.routes.iter().all(|route| route.coordinator != address) {
                tracing::info!("there is a coordinator at {address}, which the config lacked");
                self.uplink.routes.push(Route::new(address));
            }
        }
    }

    fn open_route(&mut self, now: Time, index: usize) -> Link {
        let Route { coordinator, dialled, way, .. } = self.uplink.routes[index];
        let link = match way {
            Way::Relayed => self.connect_via(dialled, coordinator),
            Way::Direct | Way::Probe => self.connect(dialled),
        };
        if way != Way::Direct {
            self.links.send(link, &Message::Echo(now));
        }
        if way != Way::Probe {
            self.join(link);
        }
        link
    }

    fn connect_via(&mut self, relay: SocketAddr, coordinator: SocketAddr) -> Link {
        let link = self.connect(relay);
        self.links.send(link, &Message::Via(coordinator));
        link
    }

    /// Ends a trial that has had its time, or lost its point, and begins the next.
    fn review_trial(&mut self, now: Time, index: usize) {
        let route = &mut self.uplink.routes[index];
        let is_leaders = route.link.is_some() && route.link == self.uplink.leader;
        let next = is_leaders.then(|| route.poll_trial(now, &self.config.relays)).flatten();
        if let Some((over, _)) = route.trial.take_if(|_| next.is_some() || !is_leaders) {
            self.links.close(over);
        }
        if let Some(relay) = next {
            let link = self.connect_via(relay, self.uplink.routes[index].coordinator);
            self.links.send(link, &Message::Echo(now));
            self.uplink.routes[index].trial = Some((link, relay));
        }
    }

    fn handle_echo(&mut self, now: Time, link: Link, sent: Time) {
        let has_relays = !self.config.relays.is_empty();
        let view = self.view.as_ref().filter(|_| self.uplink.leader == Some(link));
        let lease = view.map(|view| view.settings.lease);
        let is_left =
            lease.is_some_and(|it| self.uplink.lag.handle_echo(now, sent, it, has_relays));
        if let Some(direct) = self.uplink.routes.iter_mut().find_map(|it| it.end_trial(now, link)) {
            self.close(now, direct);
            self.join(link);
        }
        self.uplink.route_of(link).into_iter().for_each(|route| route.handle_echo(now));
        if is_left {
            reached("worker: leaves a slow link for another relay");
            self.close(now, link);
        }
    }

    fn join(&mut self, link: Link) {
        let join = Join {
            worker: self.config.worker,
            member: self.config.member,
            node_workers: self.config.node_workers,
            supervisor: self.config.supervisor,
            dead: self.config.dead.clone(),
            is_blank: self.config.on_disk.is_empty() && !self.config.disk.is_stand_in,
            disk: self.config.disk.clone(),
            seen: self.view.as_ref().map(|view| (view.cluster, view.revision)),
            mark: self.config.mark,
            tails: self.tail.iter().flat_map(|tail| tail.offers()).collect(),
        };
        self.links.send(link, &Message::Join(join));
    }

    /// A link can stall or die with no word to this end, and TCP takes longer than a lease to
    /// notice. So one that brings no answers is replaced while there is still time to use the next.
    fn leave_silent_leader(&mut self, now: Time) {
        let Some((leader, view)) = self.uplink.leader.zip(self.view.as_ref()) else { return };
        let timeout = self.uplink.lag.timeout(view.settings.lease);
        if now - self.uplink.unanswered_since.unwrap_or(now) > timeout {
            self.uplink.lag.note_replaced();
            reached("worker: replaces a silent link to the leader");
            self.close(now, leader);
        }
    }

    pub(super) fn handle_coordinator(&mut self, now: Now, link: Link, message: Message) {
        let worldline = self.view.as_ref().map(|view| view.frontier.worldline);
        let uplink = &mut self.uplink;
        match message {
            Message::Refused(reason) => self.exit = Some(Exit::Refused(reason)),
            Message::Foreign(reason) => self.handle_foreign(now.time, link, reason),
            Message::Coordinators(cluster, all) => self.handle_coordinators(cluster, all),
            Message::Lead(term) if term >= uplink.term => {
                if term > uplink.term {
                    uplink.lag = Lag::default();
                }
                (uplink.term, uplink.leader, uplink.is_in_step) = (term, Some(link), false);
                uplink.unanswered_since = None;
            }
            Message::Relaying => uplink.route_of(link).into_iter().for_each(Route::handle_relaying),
            Message::Echo(sent) => self.handle_echo(now.time, link, sent),
            Message::Show(show) => {
                uplink.route_of(link).into_iter().for_each(|route| route.handle_show(now.time));
                return self.handle_show(now.time, link, show);
            }
            Message::CheckLog(check) => self.log_checks.push((link, check)),
            Message::HearsMore(_) => self.links.broadcast(uplink.leader, &message),
            Message::StillNeeded => self.handle_still_needed(now.time),
            _ if uplink.leader != Some(link) => {}
            Message::Survey(_) => self.links.broadcast(uplink.other_links(), &message),
            Message::Outline(outline) => self.handle_outline(now.time, link, outline),
            Message::Feed(Feed::Step(_)) if !uplink.is_in_step => {}
            Message::Feed(feed) => self.handle_feed(now.time, feed),
            Message::Grant(renewal) => self.handle_grant(now.time, renewal),
            Message::Clock(told) => {
                if let Some(own) = self.subscribers.set_clock(now, told, &mut self.links) {
                    self.links.send(link, &Message::Clock(own));
                }
            }
            Message::MayDelete(allowed) => self.handle_may_delete(allowed),
            Message::ReleaseShards(shards) => self.pause_for_release(&shards),
            Message::RemotePreload(shard, committed) => {
                self.handle_remote_preload(now.time, shard, committed)
            }
            Message::MayExit => self.may_exit = self.stop_at.is_some(),
            Message::KeepRoomFor(bytes) => self.space.keep_room_for(bytes, now.time),
            Message::OthersMayLog(bytes) => self.space.expect_from_others(bytes, now.time),
            Message::Noted => uplink.unanswered_since = None,
            Message::Highest(..) if planted("ignore the highest version") => {}
            Message::Highest(of, version) if Some(of) == worldline => {
                self.highest = self.highest.max(version);
                uplink.said_highest = uplink.said_highest.max(version);
            }
            Message::Flush(of) if Some(of) == worldline => uplink.flush_for = Some(uplink.term),
            _ => {}
        }
        self.tend_at = now.time;
    }

    fn handle_outline(&mut self, now: Time, leader: Link, outline: Outline) {
        match self.view.as_ref().and_then(|view| view.fill_in(outline)) {
            Some(view) => {
                reached("worker: fills in an outline of the view");
                self.handle_feed(now, Feed::Whole(Box::new(view)));
            }
            None => self.links.send(leader, &Message::GetView),
        }
    }

    fn handle_feed(&mut self, now: Time, feed: Feed) {
        if let (Feed::Whole(theirs), Some(ours)) = (&feed, &self.view)
            && theirs.cluster != ours.cluster
        {
            self.exit = Some(Exit::Refused("the coordinator is another cluster's".to_owned()));
            self.uplink.leader = None;
            return;
        }
        let was_admitted = self.admitted_view().is_some();
        self.follow(now, &feed);
        if !was_admitted && self.admitted_view().is_some() {
            // Earlier renewals earned no lease, and its shards must not be called ready without one.
            self.uplink.renewal_at = now;
        }
        if let Feed::Whole(_) = feed {
            // A deposed leader can no longer end the world-line, and this view shows if it did.
            let term = self.uplink.term;
            if self.uplink.flush_for.take_if(|asker| *asker != term).is_some() {
                reached("worker: a new leader calls off a flush");
            }
            // A leader that still wants a shard released asks again.
            self.shards.iter_mut().for_each(|shard| shard.is_paused = false);
            // What gateways said while there was no leader may be long out of date.
            self.subscribers.unreachable.clear();
            self.uplink.is_in_step = true;
            self.uplink.start_afresh();
            if !planted("never resend reports") {
                self.shards.iter_mut().for_each(|shard| shard.versions.report_again());
            }
        }
        self.subscribers.relay(now, feed, &mut self.links);
    }

    /// Sends a renewal at once if the wall clock has ended the lease, so that a step costs a round trip.
    #[inline]
    pub(super) fn review_lease(&mut self, now: Now) {
        let (Some(view), uplink) = (&self.view, &mut self.uplink) else { return };
        if uplink.lease.needs_a_renewal(now, view.settings.lease) {
            reached("worker: its wall clock ends its lease");
            (uplink.is_renewal_wanted, uplink.renewal_at, self.tend_at) =
                (true, now.time, now.time);
        }
    }

    fn handle_grant(&mut self, now: Time, renewal: RenewalRequest) {
        let (Some(view), uplink) = (&self.view, &mut self.uplink) else { return };
        uplink.lease.handle_grant(renewal, view.settings.lease);
        uplink.unanswered_since = None;
        uplink.lag.handle_grant(now - renewal.sent, view.settings.lease);
        uplink.is_urgent_renewal_out &= renewal.number + 1 < uplink.next_renewal;
        let is_keepalive_due = now >= uplink.keepalive_at;
        if is_keepalive_due {
            uplink.keepalive_at = now + KEEPALIVE_EVERY;
        }
        self.subscribers.handle_grant(now, renewal, is_keepalive_due, &mut self.links);
    }

    pub(super) fn handle_awaited(&mut self, now: Time, worldline: WorldLine, version: Version) {
        if let Some(view) = self.view.as_ref().filter(|it| it.frontier.worldline == worldline) {
            // A large cluster's leader could not carry one more message from every worker.
            let is_small = || view.layout.members().nth(LARGE_CLUSTER_WORKERS).is_none();
            self.uplink.demand.note(version, self.highest, is_small);
            if self.uplink.demand.is_news {
                self.tend_at = now;
            }
        }
    }

    /// Tells the leader whatever is new or due, in one message.
    pub(super) fn send_progress_report(&mut self, Now { time: now, wall }: Now) {
        let Some(leader) = self.uplink.leader.filter(|_| self.uplink.is_in_step) else { return };
        // The leader may have admitted this process already, and would take its word for the tail.
        let is_all_reported = self.collect_reports(now)
            && (!self.is_yet_to_adopt() || planted("flush without the tail"));
        // It cannot go while a shard is only in its memory, and may have to be given that shard back.
        let is_stopping = self.stop_at.is_some() && self.only_in_memory().is_none();
        let work_done = (now >= self.uplink.states_at).then(|| self.work_done());
        let (Some(view), uplink) = (&self.view, &mut self.uplink) else { return };
        let logged_bytes = || self.shards.iter().map(|shard| shard.logged_bytes).sum();
        uplink.load.follow(now, self.highest, || (self.requests, logged_bytes()));
        let is_flushed = uplink.is_flushing() && is_all_reported;
        let has_news = uplink.is_highest_due(now, self.highest, view.layout.nodes.len())
            || uplink.demand.is_news
            || (is_flushed && !uplink.has_said_flushed)
            || uplink.reports_by.is_some_and(|by| is_all_reported || now >= by)
            || now >= uplink.states_at + STATES_TIMEOUT;
        let mut progress_report = ProgressReport {
            worldline: view.frontier.worldline,
            revision: view.revision,
            renewal: uplink.poll_renewal(Now { time: now, wall }, view.settings.lease, has_news),
            highest: self.highest,
            is_flushed,
            is_stopping,
            awaited: uplink.demand.awaited,
            load_per_s: uplink.load.per_s,
            is_link_slow: uplink.lag.is_slow(view.settings.lease),
            is_rerouting: uplink.lag.is_rerouting(view.settings.lease),
            ..ProgressReport::default()
        };
        progress_report.wall = progress_report
            .renewal
            .and_then(|_| self.subscribers.wall_reading(Now { time: now, wall }));
        if progress_report.renewal.is_some() && uplink.lag.wants_echoes() {
            self.links.send(leader, &Message::Echo(now));
        }
        let is_leaving = has_news || progress_report.renewal.is_some();
        if is_leaving && now >= uplink.states_at {
            let full_copies = view.settings.full_copies();
            self.shards
                .iter_mut()
                .for_each(|shard| shard.load_meter.review(now, shard.is_serving()));
            let kept = self.loads.in_memory().map(|(shard, position, _)| (shard, Some(position)));
            let preloaded =
                self.preloads.outcomes().into_iter().chain(self.remote_preloads.outcomes());
            progress_report.preloaded = Some(preloaded.chain(kept).collect());
            progress_report
                .states
                .extend(self.shards.iter().map(|shard| shard.state(now, full_copies)));
            progress_report.states.extend(self.loads.states());
            progress_report.work_done = work_done;
            progress_report.lost.extend(self.lost.iter().map(|(&ended, &counts)| (ended, counts)));
            progress_report.readings = self.subscribers.readings.take();
            progress_report.unreachable.extend(std::mem::take(&mut self.subscribers.unreachable));
            let unpersisted_bytes = self.shards.iter().map(|shard| shard.unpersisted_bytes()).sum();
            let longest = progress_report.states.iter().map(|state| state.stalled_for).max();
            let allowance =
                uplink.backlog.allowance(unpersisted_bytes, longest.unwrap_or_default());
            for state in &mut progress_report.states {
                let waited = state.stalled_for.min(now - uplink.resumed_at);
                state.stalled_for = waited.saturating_sub(allowance);
            }
            uplink.states_at = now + STATES_EVERY;
        }
        if is_leaving {
            progress_report.is_copy_behind =
                is_all_reported && self.shards.iter().any(|shard| shard.writer.is_copy_behind());
            (uplink.highest_by, uplink.demand.is_news) = (None, false);
            (progress_report.reports, uplink.reports_by) =
                (std::mem::take(&mut uplink.reports), None);
            (uplink.said_highest, uplink.has_said_flushed) =
                (progress_report.highest, progress_report.is_flushed);
            self.links.send(leader, &Message::ProgressReport(progress_report));
        }
        let deadlines = [uplink.reports_by, uplink.highest_by].into_iter().flatten();
        self.tend_at = deadlines.fold(self.tend_at.min(uplink.renewal_at), Time::min);
    }

    /// Returns whether every sealed version has now been reported. During a flush, all are sealed.
    fn collect_reports(&mut self, now: Time) -> bool {
        let mut is_all_reported = true;
        for shard in self.shards.iter_mut().filter(|shard| shard.is_in_service()) {
            while let Some(report) = shard.versions.poll_report(|at| shard.writer.may_commit(at)) {
                if report.position != shard.reported.0 {
                    shard.reported = (report.position, now);
                }
                self.uplink.reports.push(ShardReport {
                    shard: shard.id,
                    epoch: shard.epoch,
                    report,
                });
                self.uplink.reports_by.get_or_insert(now + REPORT_TIMEOUT);
            }
            is_all_reported &= shard.versions.oldest_unpersisted().is_none()
                && !(self.uplink.is_flushing() && shard.versions.is_used());
        }
        is_all_reported
    }
}
