//! The worker's side of its talk with the coordinators: joining, reporting, and holding a lease.
//!
//! A link is kept to every coordinator, so that a standby that takes over is heard at once. In a
//! large cluster its [`route`] leads through a relay.
//! When the link to the leader is held up, the [`Heartbeats`](crate::Heartbeats) are another way to be heard.

mod lag;
mod lease;
mod route;
mod schedule;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, Now, Time};
use tidemark_proto::{
    Ask, Class, CoordinatorToNode, Feed, Link, Links, NodeToCoordinator, ProgressReport,
    RenewalRequest, Revision, Settings, ShardReport, Show, Term, View,
};

use self::lag::Lag;
use self::lease::Lease;
use self::route::{Route, Way};
pub use self::schedule::Progress;
use self::schedule::Schedule;

/// Several renewals in a row can be late before a lease lapses.
const RENEWALS_PER_LEASE: u32 = 6;
/// The event loop comes round at least every 100 ms, unless it is held up.
const HELD_UP_AFTER: Duration = Duration::from_millis(250);
/// How long a new worker that one coordinator calls foreign waits for another to take it.
const FOREIGN_TIMEOUT: Duration = Duration::from_secs(2);
/// A message that is leaving anyway carries a renewal that is due within this share of a lease.
const EARLY_RENEWAL_SHARE_OF_LEASE: u32 = 10;
/// A relay gets this share of a lease to bring an echo, and longer in a cluster that may all ask at once.
const CHECK_SHARE_OF_LEASE: u32 = 4;
const CHECK_PER_NODE: Duration = Duration::from_micros(100);
/// A worker that has had no leader for this long says so, and this often.
const LEADERLESS_AFTER: Duration = Duration::from_secs(5);
const LEADERLESS_EVERY: Duration = Duration::from_millis(250);

/// What the worker must do for its uplink.
pub enum UplinkEvent {
    /// Send its `Join` on this link.
    Join(Link),
    /// Forget this link, which the uplink has closed.
    Closed(Link),
    /// Exit, since a coordinator has refused it for this reason.
    Refused(String),
}

#[derive(Default)]
pub struct Uplink {
    /// One to each coordinator.
    routes: Vec<Route>,
    /// By which to reach them, in order of choice. A small cluster has none.
    relays: Vec<SocketAddr>,
    /// The cluster that the worker's disk belongs to.
    disk_cluster: Option<ClusterId>,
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
    /// Whether the relays have been checked since the last grant, and whether one has failed since the last quick one.
    has_checked_relays: bool,
    has_left_relay: bool,
    /// When it is next to say that it has no leader.
    leaderless_at: Option<Time>,
    chores_done_at: Time,
    /// When the event loop last came back from being held up.
    resumed_at: Time,
    /// The term of a leader that has asked for a flush of this world-line.
    flush_for: Option<Revision>,
    next_renewal: u64,
    renewal_at: Time,
    is_renewal_wanted: bool,
    is_urgent_renewal_out: bool,
    schedule: Schedule,
    events: VecDeque<UplinkEvent>,
}

impl Uplink {
    pub fn new(
        coordinators: &[SocketAddr],
        relays: Vec<SocketAddr>,
        disk_cluster: Option<ClusterId>,
    ) -> Uplink {
        let routes = coordinators.iter().copied().map(Route::new).collect();
        Uplink { routes, relays, disk_cluster, ..Uplink::default() }
    }

    /// Take them all after each [`tick`](Self::tick) and [`handle_message`](Self::handle_message).
    pub fn poll_event(&mut self) -> Option<UplinkEvent> {
        self.events.pop_front()
    }

    pub fn has_standbys(&self) -> bool {
        self.routes.len() > 1
    }

    /// Since when the leader has answered no request for a lease.
    pub fn unanswered_since(&self) -> Option<Time> {
        self.unanswered_since
    }

    /// When the event loop last came back from being held up.
    pub fn resumed_at(&self) -> Time {
        self.resumed_at
    }

    /// When the lease ends by the monotonic clock.
    pub fn lease_until(&self) -> Time {
        self.lease.until
    }

    /// The links to every coordinator.
    pub fn links(&self) -> impl Iterator<Item = Link> + '_ {
        self.routes.iter().filter_map(|route| route.link)
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// The link to the leader, once its whole view has come.
    pub fn leader(&self) -> Option<Link> {
        self.leader.filter(|_| self.is_in_step)
    }

    /// The links to every coordinator but the leader.
    pub fn other_links(&self) -> impl Iterator<Item = Link> + '_ {
        self.links().filter(|&link| Some(link) != self.leader)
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
        self.schedule.send_states_soon();
    }

    /// Asks for a renewal to be sent soon, and returns its number.
    pub fn request_renewal(&mut self) -> u64 {
        self.is_renewal_wanted = true;
        self.next_renewal
    }

    /// Reports from before a rollback name numbers that will be used again.
    pub fn handle_new_worldline(&mut self) {
        self.flush_for = None;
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
        self.schedule.start_afresh();
        (self.renewal_at, self.is_urgent_renewal_out) = (Time::default(), false);
    }

    fn poll_renewal(
        &mut self,
        clocks: Now,
        lease: Duration,
        has_news: bool,
    ) -> Option<RenewalRequest> {
        let (now, is_urgent) = (clocks.time, self.is_renewal_wanted);
        let pace = lease.min(Settings::MAX_PACING_LEASE);
        let early = if has_news { pace / EARLY_RENEWAL_SHARE_OF_LEASE } else { Duration::ZERO };
        if now + early < self.renewal_at && (!is_urgent || self.is_urgent_renewal_out) {
            return None;
        }
        let renewal = RenewalRequest { number: self.next_renewal, sent: now, is_urgent };
        self.lease.note_renewal(clocks, renewal.number, lease);
        self.next_renewal += 1;
        self.unanswered_since.get_or_insert(now);
        self.renewal_at = now + pace / RENEWALS_PER_LEASE;
        (self.is_renewal_wanted, self.is_urgent_renewal_out) = (false, is_urgent);
        Some(renewal)
    }

    /// Keeps a link to every coordinator.
    pub fn tick(&mut self, now: Time, view: Option<&View>, is_stopping: bool, links: &mut Links) {
        // A turn may have been long, so only what was overdue before it counts.
        let read_at = self.chores_done_at;
        self.note_hold_up(now);
        self.check_relays(now, view, links);
        self.leave_silent_leader(now, view, links);
        self.review_foreign(now, view);
        self.tell_if_leaderless(now, links);
        for index in 0..self.routes.len() {
            self.review_trial(now, index, links);
            let has_leader = self.has_leader();
            // The relays may have been stopped too, and a stopping worker has no time to try each.
            let is_hurried = is_stopping && !has_leader;
            let relays = if is_hurried { &[] } else { &self.relays[..] };
            let route = &mut self.routes[index];
            if let Some(indirect) = is_hurried.then(|| route.take_indirect()).flatten() {
                links.close(indirect);
            }
            let mute = route.take_mute(read_at).inspect(|_| reached("worker: leaves a mute relay"));
            self.has_left_relay |= mute.is_some();
            if let Some(stale) =
                mute.or_else(|| route.take_stale(now, has_leader, !relays.is_empty()))
            {
                links.close(stale);
                self.leader.take_if(|leader| *leader == stale);
            }
            if let Some(probe) = route.poll_echo(now) {
                links.send(probe, &NodeToCoordinator::Ping(now));
            }
            if route.is_due(now) {
                let linked = self.routes.iter().filter(|other| other.link.is_some());
                let taken: Vec<_> = linked.map(|other| other.dialled).collect();
                self.routes[index].dial(now, relays, &taken);
                self.routes[index].link = Some(self.open_route(now, index, links));
            }
        }
    }

    /// The machine that is lost may be a relay, or several may have gone with the leader. So once a renewal is late, each
    /// link through a relay must bring an echo, or the next relay is taken in time for a standby's claim.
    fn check_relays(&mut self, now: Time, view: Option<&View>, links: &mut Links) {
        let Some(view) = view.filter(|_| !self.has_checked_relays) else { return };
        let pace = view.settings.lease.min(Settings::MAX_PACING_LEASE);
        let for_size = CHECK_PER_NODE * view.layout.nodes.len() as u32;
        let is_late = |since| now - since > pace / RENEWALS_PER_LEASE + for_size;
        if self.unanswered_since.is_some_and(is_late) && !planted("a late grant checks no relay") {
            self.has_checked_relays = true;
            let by = now + pace / CHECK_SHARE_OF_LEASE + for_size;
            let checked = self.routes.iter_mut().filter_map(|route| route.begin_check(by));
            links.broadcast(checked, &NodeToCoordinator::Ping(now));
        }
    }

    /// So the last coordinator can tell that the others are gone, and not just cut off from it.
    fn tell_if_leaderless(&mut self, now: Time, links: &mut Links) {
        if self.has_leader() {
            self.leaderless_at = None;
        } else if now >= *self.leaderless_at.get_or_insert(now + LEADERLESS_AFTER) {
            self.leaderless_at = Some(now + LEADERLESS_EVERY);
            let joined = self.routes.iter().filter(|route| route.way != Way::Probe);
            links.broadcast(joined.filter_map(|route| route.link), &NodeToCoordinator::Leaderless);
        }
    }

    /// Another cluster's coordinator may have the address of a lost one. So its refusal stands only
    /// if there is no other to ask, or if none has given this process a view in time.
    fn review_foreign(&mut self, now: Time, view: Option<&View>) {
        let Some((since, reason)) = &self.called_foreign else { return };
        let is_unclaimed = view.is_none() && !self.has_leader();
        if self.routes.len() == 1 || (is_unclaimed && now - *since >= FOREIGN_TIMEOUT) {
            self.events.push_back(UplinkEvent::Refused(reason.clone()));
        }
    }

    fn handle_foreign(&mut self, now: Time, link: Link, reason: String, view: Option<&View>) {
        if let Some(Route { coordinator, .. }) = self.route_of(link) {
            tracing::warn!("the coordinator at {coordinator} is not of this worker's cluster");
        }
        self.called_foreign.get_or_insert((now, reason));
        self.review_foreign(now, view);
    }

    /// Adds the coordinators that its config lacks.
    fn handle_coordinators(
        &mut self,
        cluster: ClusterId,
        addresses: Vec<SocketAddr>,
        view: Option<&View>,
    ) {
        let own = view.map(|view| view.cluster).or(self.disk_cluster);
        for address in addresses.into_iter().filter(|_| own.is_none_or(|own| own == cluster)) {
            if self.routes.iter().all(|route| route.coordinator != address) {
                tracing::info!("there is a coordinator at {address}, which the config lacked");
                self.routes.push(Route::new(address));
            }
        }
    }

    fn open_route(&mut self, now: Time, index: usize, links: &mut Links) -> Link {
        let Route { coordinator, dialled, way, .. } = self.routes[index];
        let link = connect(links, dialled, coordinator);
        if way != Way::Direct {
            links.send(link, &NodeToCoordinator::Ping(now));
        }
        if way != Way::Probe {
            self.events.push_back(UplinkEvent::Join(link));
        }
        link
    }

    /// Ends a trial that has had its time, or lost its point, and begins the next.
    fn review_trial(&mut self, now: Time, index: usize, links: &mut Links) {
        let route = &mut self.routes[index];
        let is_leaders = route.link.is_some() && route.link == self.leader;
        let next = is_leaders.then(|| route.poll_trial(now, &self.relays)).flatten();
        let is_over = next.is_some() || !is_leaders || !route.wants_another_way(now);
        if let Some((over, _)) = route.trial.take_if(|_| is_over) {
            links.close(over);
        }
        if let Some(relay) = next {
            let link = connect(links, relay, self.routes[index].coordinator);
            links.send(link, &NodeToCoordinator::Ping(now));
            self.routes[index].trial = Some((link, relay));
        }
    }

    fn handle_echo(
        &mut self,
        now: Time,
        link: Link,
        sent: Time,
        view: Option<&View>,
        links: &mut Links,
    ) {
        let has_relays = !self.relays.is_empty();
        let view = view.filter(|_| self.leader == Some(link));
        let lease = view.map(|view| view.settings.lease);
        let is_left = lease.is_some_and(|it| self.lag.handle_echo(now, sent, it, has_relays));
        if let Some(replaced) = self.routes.iter_mut().find_map(|it| it.end_trial(now, link)) {
            self.close(now, replaced, links);
            self.events.push_back(UplinkEvent::Join(link));
        }
        self.route_of(link).into_iter().for_each(|route| route.handle_echo(now));
        if is_left {
            reached("worker: leaves a slow link for another relay");
            self.close(now, link, links);
        }
    }

    /// A link can stall or die with no word to this end, and TCP takes longer than a lease to
    /// notice. So one that brings no answers is replaced while there is still time to use the next.
    fn leave_silent_leader(&mut self, now: Time, view: Option<&View>, links: &mut Links) {
        let Some((leader, view)) = self.leader.zip(view) else { return };
        let timeout = self.lag.timeout(view.settings.grace());
        if now - self.unanswered_since.unwrap_or(now) > timeout {
            self.lag.note_replaced();
            reached("worker: replaces a silent link to the leader");
            self.close(now, leader, links);
        }
    }

    fn close(&mut self, now: Time, link: Link, links: &mut Links) {
        links.close(link);
        self.handle_closed(now, link);
        self.events.push_back(UplinkEvent::Closed(link));
    }

    /// Takes a coordinator's message, and returns it if the worker must act on it. Of those that only
    /// a leader may send, it returns only the leader's. An outline comes back as a whole view.
    pub fn handle_message(
        &mut self,
        now: Time,
        link: Link,
        message: CoordinatorToNode,
        view: Option<&View>,
        links: &mut Links,
    ) -> Option<CoordinatorToNode> {
        let worldline = view.map(|view| view.frontier.worldline);
        match message {
            CoordinatorToNode::Refused(reason) => {
                self.events.push_back(UplinkEvent::Refused(reason))
            }
            CoordinatorToNode::Foreign(reason) => self.handle_foreign(now, link, reason, view),
            CoordinatorToNode::Coordinators(cluster, all) => {
                self.handle_coordinators(cluster, all, view)
            }
            CoordinatorToNode::Lead(term) if term >= self.term => {
                if term > self.term {
                    self.lag = Lag::default();
                }
                (self.term, self.leader, self.is_in_step) = (term, Some(link), false);
                self.unanswered_since = None;
            }
            CoordinatorToNode::Relaying => {
                self.route_of(link).into_iter().for_each(Route::handle_relaying)
            }
            CoordinatorToNode::Echo(sent, _) => self.handle_echo(now, link, sent, view, links),
            CoordinatorToNode::Show(Show { term, ref ask, .. }) => {
                let is_before_claim = term == Term::default() && matches!(ask, Ask::Report { .. });
                if let Some(sent) = self.lease.granted.filter(|_| is_before_claim) {
                    links.send(link, &NodeToCoordinator::Granted(now - sent));
                }
                self.route_of(link).into_iter().for_each(|route| route.handle_show(now));
                return Some(message);
            }
            CoordinatorToNode::AskForReports(of, _) if Some(of) != worldline => {}
            CoordinatorToNode::CheckLog(_)
            | CoordinatorToNode::StillNeeded
            | CoordinatorToNode::AskForReports(..)
            | CoordinatorToNode::SaveReports(_) => {
                return Some(message);
            }
            CoordinatorToNode::HearsMore(node) => {
                links.broadcast(self.leader, &NodeToCoordinator::HearsMore(node))
            }
            CoordinatorToNode::RollAnswer(answer) => {
                links.broadcast(self.leader, &NodeToCoordinator::RollAnswer(answer))
            }
            _ if self.leader != Some(link) => {}
            CoordinatorToNode::RollCall(call) => {
                links.broadcast(self.other_links(), &NodeToCoordinator::RollCall(call))
            }
            CoordinatorToNode::Survey(survey) => {
                links.broadcast(self.other_links(), &NodeToCoordinator::Survey(survey))
            }
            CoordinatorToNode::Outline(outline) => {
                match view.and_then(|view| view.fill_in(outline)) {
                    Some(whole) => {
                        reached("worker: fills in an outline of the view");
                        return self.check_cluster(Box::new(whole), view);
                    }
                    None => links.send(link, &NodeToCoordinator::GetView),
                }
            }
            CoordinatorToNode::Feed(Feed::Step(_)) if !self.is_in_step => {}
            CoordinatorToNode::Feed(Feed::Whole(whole)) => return self.check_cluster(whole, view),
            CoordinatorToNode::Grant(renewal) => {
                self.handle_grant(now, renewal, view?.settings.lease);
                return Some(message);
            }
            CoordinatorToNode::LeaveRelay => self.route_of(link)?.reroute(now, Way::Relayed),
            CoordinatorToNode::GoDirect => self.route_of(link)?.reroute(now, Way::Direct),
            CoordinatorToNode::Noted => self.unanswered_since = None,
            CoordinatorToNode::Highest(of, _)
            | CoordinatorToNode::MayEnd(of, ..)
            | CoordinatorToNode::Flush(of)
                if Some(of) != worldline => {}
            CoordinatorToNode::Highest(..) if planted("ignore the highest version") => {}
            CoordinatorToNode::Highest(_, version) => {
                self.schedule.note_known(version);
                return Some(message);
            }
            CoordinatorToNode::Flush(_) => self.flush_for = Some(self.term),
            _ => return Some(message),
        }
        None
    }

    fn check_cluster(
        &mut self,
        theirs: Box<View>,
        ours: Option<&View>,
    ) -> Option<CoordinatorToNode> {
        if ours.is_some_and(|ours| ours.cluster != theirs.cluster) {
            let reason = "the coordinator is another cluster's".to_owned();
            self.events.push_back(UplinkEvent::Refused(reason));
            self.leader = None;
            return None;
        }
        Some(CoordinatorToNode::Feed(Feed::Whole(theirs)))
    }

    /// Call it once the worker has followed the leader's whole view.
    pub fn handle_whole_view(&mut self) {
        // A deposed leader can no longer end the world-line, and this view shows if it did.
        if self.flush_for.take_if(|asker| *asker != self.term).is_some() {
            reached("worker: a new leader calls off a flush");
        }
        self.is_in_step = true;
        self.start_afresh();
    }

    /// Asks for a lease at once. None was granted before the view admitted this process, and its shards
    /// must not be reported ready without one.
    pub fn handle_admitted(&mut self, now: Time) {
        self.renewal_at = now;
    }

    /// Asks for a lease at once if the wall clock has ended it, so that a step costs a round trip.
    /// Returns whether it has, and so has something to send.
    #[inline]
    pub fn review_lease(&mut self, now: Now, lease: Duration) -> bool {
        let has_ended = self.lease.needs_a_renewal(now, lease);
        if has_ended {
            reached("worker: its wall clock ends its lease");
            (self.is_renewal_wanted, self.renewal_at) = (true, now.time);
        }
        has_ended
    }

    fn handle_grant(&mut self, now: Time, renewal: RenewalRequest, lease: Duration) {
        self.lease.handle_grant(now, renewal, lease);
        self.unanswered_since = None;
        // On a link that is always this slow, every check would fail.
        self.has_left_relay &= now - renewal.sent > lease / CHECK_SHARE_OF_LEASE;
        self.has_checked_relays = self.has_left_relay;
        self.lag.handle_grant(now, now - renewal.sent, lease);
        self.is_urgent_renewal_out &= renewal.number + 1 < self.next_renewal;
    }

    pub fn add_report(&mut self, now: Time, report: ShardReport) {
        self.schedule.add_report(now, report);
    }

    /// The message that is due, if any, and whether the shards' states are due with it.
    /// The worker fills in what it has to add, and must [send](Self::send_progress_report) it.
    pub fn poll_progress_report(
        &mut self,
        now: Now,
        view: &View,
        progress: Progress,
    ) -> Option<(ProgressReport, bool)> {
        let (lease, is_flushed) =
            (view.settings.lease, self.is_flushing() && progress.is_all_reported);
        let has_news =
            self.schedule.has_news(now.time, progress, is_flushed, view.layout.nodes.len());
        let renewal = self.poll_renewal(now, lease, has_news);
        if !has_news && renewal.is_none() {
            return None;
        }
        let grace = view.settings.grace();
        let message = ProgressReport {
            worldline: view.frontier.worldline,
            revision: view.revision,
            renewal,
            highest: progress.highest,
            is_flushed,
            reports: self.schedule.take_reports(progress.highest, is_flushed),
            is_link_slow: self.lag.is_slow(grace),
            is_rerouting: self.lag.is_rerouting(grace),
            lacks_lease: self.lag.lacks_lease(grace),
            renewal_took: std::mem::take(&mut self.lease.renewal_took),
            ..ProgressReport::default()
        };
        Some((message, self.schedule.poll_states(now.time)))
    }

    pub fn send_progress_report(&mut self, now: Time, message: ProgressReport, links: &mut Links) {
        let Some(leader) = self.leader() else { return };
        if message.renewal.is_some() && self.lag.wants_echoes() {
            links.send(leader, &NodeToCoordinator::Ping(now));
        }
        links.send(leader, &NodeToCoordinator::ProgressReport(message));
    }

    /// When a message next falls due, if nothing happens before.
    pub fn next_report_at(&self) -> Time {
        self.schedule.deadlines().fold(self.renewal_at, Time::min)
    }
}

/// `dialled` is a relay, or the coordinator itself.
fn connect(links: &mut Links, dialled: SocketAddr, coordinator: SocketAddr) -> Link {
    let link = links.connect(dialled);
    links.set_class(link, Class::Control);
    if dialled != coordinator {
        links.send(link, &NodeToCoordinator::Via(coordinator));
    }
    link
}
