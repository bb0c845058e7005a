//! The client's copy of the view, fed by one worker at a time.
//!
//! The feed has a link to itself. So it never queues behind replies, and leaving a worker that has
//! lost touch with the coordinator puts no request in doubt.
//!
//! With mirrors the cut goes on past a silent worker, so its clients must not wait for it either. Once
//! the source has missed one confirmation, a *standby* in another zone is called too, and the first of
//! the two to speak is kept. Without mirrors there would be no commit to hear of.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ClusterId, Incarnation, NodeId, Now, ShardId, Stamp, Time, Version, WorldLine};
use tidemark_proto::{
    ClientToWorker, Eras, Feed, Link, Links, NameDigest, Point, TokenKey, TrustedToWorker, View,
};

use super::peers::reconnect_delay;

/// A feed that has not been confirmed for this long is given up.
pub const MAX_SILENCE: Duration = Duration::from_millis(400);
/// A new feed is given this many times as long at most, once every worker has been too slow.
const MAX_TIMEOUT: u32 = 3;
/// It is also given this many round trips. With TLS and a password it needs about five.
const START_ROUND_TRIPS: u32 = 8;
/// A standby is called after this long, or a quarter of a lease if that is longer. A worker confirms
/// its feed six times in a lease.
const MIN_STANDBY_DELAY: Duration = Duration::from_millis(150);

/// What a feed item changed, beyond the cut.
#[derive(Clone, Copy, Default)]
pub struct News {
    pub has_layout: bool,
    pub has_worldline: bool,
    pub has_fence: bool,
    pub has_era: bool,
}

/// What tells one history from another. A copy of a cluster, or one that has been rewound, keeps its
/// id, but has a new key for tokens. One that was started from a snapshot of its disks lacks some eras.
#[derive(Clone)]
pub struct Lineage {
    pub(super) cluster: ClusterId,
    token_key: TokenKey,
    eras: Eras,
    point: Point,
}

impl Lineage {
    pub fn of(view: &View) -> Lineage {
        let (token_key, eras) = (view.token_key.clone(), view.eras.clone());
        Lineage { cluster: view.cluster, token_key, eras, point: view.point() }
    }

    /// Whether the view is an earlier or a later one of the same history.
    pub fn has(&self, view: &View) -> bool {
        self.names(view) && (view.eras.include(self.point) || self.eras.include(view.point()))
    }

    fn names(&self, view: &View) -> bool {
        (view.cluster, &view.token_key) == (self.cluster, &self.token_key)
    }
}

struct Source {
    link: Link,
    /// Steps and confirmations mean nothing without the whole view that they follow.
    has_whole: bool,
}

#[derive(Default)]
pub struct Subscription {
    pub view: Option<View>,
    /// The view's, kept because every request needs it.
    pub stamp: Stamp,
    /// Of the view.
    pub point: Point,
    /// If it has one, it takes no view of any other.
    pub lineage: Option<Lineage>,
    /// If it has one, its first view comes from a cluster of that name.
    pub name: Option<NameDigest>,
    pub seeds: Vec<SocketAddr>,
    /// Whether it runs on the node of its first seed, so that its broken links are that node's.
    pub is_on_a_node: bool,
    /// To the workers, if its driver has measured that.
    pub round_trip: Duration,
    /// When a worker of its cluster last spoke, or else when it first called one.
    pub heard_at: Option<Time>,
    source: Option<Source>,
    /// When to give up the source, or if there is none, to find one.
    due: Time,
    standby: Option<(Link, SocketAddr)>,
    /// When to call one, unless the source speaks first.
    standby_at: Option<Time>,
    latest: Option<SocketAddr>,
    /// Workers tried in this round. A round begins when a feed is live, or all have been tried.
    tried: BTreeSet<SocketAddr>,
    failed_rounds: u32,
    failures: u32,
    asked: u64,
    confirmed: u64,
    /// Until it has been, the view may be of any age.
    pub was_confirmed: bool,
    /// When the view was last known to be up to date, or else when the first came.
    current_at: Now,
    /// The confirmation that will show that again after a gap, and when it was asked for.
    recheck: Option<(u64, Now)>,
    /// The newest version that a session has waited for.
    awaited: Option<(WorldLine, Version)>,
}

impl Subscription {
    pub fn new(seeds: Vec<SocketAddr>) -> Subscription {
        Subscription { seeds, ..Subscription::default() }
    }

    #[inline]
    pub fn is_on(&self, link: Link) -> bool {
        self.source.as_ref().is_some_and(|source| source.link == link)
    }

    /// The low bits of a shard's committed version, which are enough to tell how far it has moved.
    pub fn cut_bits(&self, shard: ShardId) -> u16 {
        self.view.as_ref().map_or(0, |view| view.frontier.cut[shard].0 as u16)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        (!self.seeds.is_empty()).then_some(self.due.min(self.standby_at.unwrap_or(self.due)))
    }

    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        self.due <= now || self.standby_at.is_some_and(|at| at <= now)
    }

    /// Call it once it [is due](Self::is_due). It moves on to the next worker, or calls a standby.
    pub fn tick(&mut self, now: Time, hello: &ClientToWorker, links: &mut Links) {
        self.dismiss_standby(links);
        if now < self.due {
            self.standby = self.choose_standby().map(|it| (self.subscribe(it, hello, links), it));
            return;
        }
        self.heard_at.get_or_insert(now);
        let was_silent = self.source.take().map(|source| links.close(source.link)).is_some();
        let Some(address) = self.choose(was_silent) else { return };
        self.adopt(now, self.subscribe(address, hello, links), address, links);
    }

    fn subscribe(&self, address: SocketAddr, hello: &ClientToWorker, links: &mut Links) -> Link {
        let link = links.connect(address);
        links.send(link, hello);
        if let Some(name) = self.name.filter(|_| self.view.is_none()) {
            links.send(link, &ClientToWorker::OnlyIfNamed(name));
        }
        links.send(link, &ClientToWorker::Subscribe);
        link
    }

    /// Whether what has come on this link is the feed. A standby that speaks becomes the source.
    #[inline]
    pub fn hears(&mut self, now: Time, link: Link, links: &mut Links) -> bool {
        if let Some((link, address)) = self.standby.take_if(|(standby, _)| *standby == link) {
            reached("client: its feed moves to a standby");
            self.adopt(now, link, address, links);
        }
        self.is_on(link)
    }

    #[cold]
    fn adopt(&mut self, now: Time, link: Link, address: SocketAddr, links: &mut Links) {
        if let Some(earlier) = self.source.replace(Source { link, has_whole: false }) {
            links.close(earlier.link);
        }
        if self.asked > self.confirmed {
            links.send(link, &ClientToWorker::Confirm(self.asked));
        }
        if let Some((worldline, version)) = self.awaited {
            links.send(link, &ClientToWorker::Awaited(worldline, version));
        }
        self.tried.insert(address);
        self.latest = Some(address);
        let timeout = MAX_SILENCE * (self.failed_rounds + 1).min(MAX_TIMEOUT);
        self.due = now + timeout.max(self.round_trip * START_ROUND_TRIPS);
    }

    /// The source has shown that it hears from the coordinator.
    fn postpone_standby(&mut self, now: Time, links: &mut Links) {
        self.dismiss_standby(links);
        let mirrored = self.view.as_ref().filter(|view| !view.streams.is_empty());
        self.standby_at = mirrored.map(|view| now + MIN_STANDBY_DELAY.max(view.settings.lease / 4));
    }

    fn dismiss_standby(&mut self, links: &mut Links) {
        self.standby_at = None;
        self.standby.take().into_iter().for_each(|(link, _)| links.close(link));
    }

    /// The nearest member before the source that does not fail with it. So if every feed falls silent
    /// at once, the clients do not all call one worker.
    fn choose_standby(&self) -> Option<SocketAddr> {
        let (view, source) = (self.view.as_ref()?, self.latest_node()?);
        let apart = view.layout.members().filter(|(worker, _)| {
            worker.node != source && !view.zones.are_shared(worker.node, source)
        });
        Some(apart.max_by_key(|(worker, _)| (worker.node < source, worker.node))?.1.address)
    }

    fn latest_node(&self) -> Option<NodeId> {
        self.node_at(self.latest?)
    }

    fn node_at(&self, address: SocketAddr) -> Option<NodeId> {
        let mut members = self.view.as_ref()?.layout.members();
        Some(members.find(|(_, member)| member.address == address)?.0.node)
    }

    /// Seeds first, then members. Silence is often a whole machine's or zone's, so after it another
    /// is preferred.
    fn choose(&mut self, was_silent: bool) -> Option<SocketAddr> {
        let members = self.view.iter().flat_map(|view| view.layout.members());
        let all: Vec<_> =
            self.seeds.iter().copied().chain(members.map(|(_, member)| member.address)).collect();
        if all.iter().all(|address| self.tried.contains(address)) {
            self.tried.clear();
            self.failed_rounds = (self.failed_rounds + 1).min(MAX_TIMEOUT);
        }
        let suspect = self.latest.filter(|_| was_silent).map(|address| address.ip());
        let untried = all.into_iter().filter(|address| !self.tried.contains(address));
        let zone = self.latest_zone().filter(|_| was_silent).unwrap_or_default();
        untried.min_by_key(|address| (zone.contains(address), Some(address.ip()) == suspect))
    }

    fn latest_zone(&self) -> Option<BTreeSet<SocketAddr>> {
        let (view, node) = (self.view.as_ref()?, self.latest_node()?);
        let inside = view.layout.members().filter(|(it, _)| view.zones.are_shared(it.node, node));
        Some(inside.map(|(_, member)| member.address).collect())
    }

    /// The source's link broke, or it is not to be believed.
    pub fn abandon(&mut self, now: Time, links: &mut Links) {
        self.dismiss_standby(links);
        if let Some(source) = self.source.take() {
            links.close(source.link);
            self.due = now + reconnect_delay(self.failures);
            self.failures = self.failures.saturating_add(1);
        }
    }

    /// Asks whether the view is up to date. Returns the number that will answer.
    pub fn ask(&mut self, links: &mut Links) -> u64 {
        self.asked += 1;
        self.send(&ClientToWorker::Confirm(self.asked), links);
        self.asked
    }

    pub fn has_answered(&self, number: u64) -> bool {
        number <= self.confirmed
    }

    /// Says that a session waits for a version of the view's world-line, once for each version.
    /// The shard's `owner` hears first, since it may be able to seal at once.
    pub fn await_version(&mut self, version: Version, owner: Option<Link>, links: &mut Links) {
        let worldline = self.view.as_ref().expect("a wait is judged by a view").frontier.worldline;
        if self.awaited < Some((worldline, version)) {
            self.awaited = Some((worldline, version));
            let to = owner.into_iter().chain(self.source.as_ref().map(|source| source.link));
            to.for_each(|link| links.send(link, &ClientToWorker::Awaited(worldline, version)));
        }
    }

    pub fn report_unreachable(&self, process: Incarnation, links: &mut Links) {
        if let Some(&nearest) = self.seeds.first().filter(|_| self.is_on_a_node) {
            self.send(&ClientToWorker::Unreachable(process, nearest), links);
        }
    }

    /// For one that [is on a node](Self::is_on_a_node).
    pub fn own_node(&self) -> Option<NodeId> {
        self.node_at(*self.seeds.first()?)
    }

    /// Says nothing unless the source's view has come and is believed.
    pub fn report(&self, report: &TrustedToWorker, links: &mut Links) {
        if let Some(source) = self.source.as_ref().filter(|source| source.has_whole) {
            links.send(source.link, report);
        }
    }

    /// To the source, if there is one.
    pub fn send(&self, message: &ClientToWorker, links: &mut Links) {
        if let Some(source) = &self.source {
            links.send(source.link, message);
        }
    }

    /// Takes the source's `Confirmed`. Returns whether it answers anything new.
    pub fn confirm(&mut self, now: Now, number: u64, links: &mut Links) -> bool {
        if !self.source.as_ref().is_some_and(|source| source.has_whole) || number > self.asked {
            return false;
        }
        self.heard_at = Some(now.time);
        (self.due, self.failures, self.failed_rounds) = (now.time + MAX_SILENCE, 0, 0);
        self.tried.retain(|&address| Some(address) == self.latest);
        let is_new = number > self.confirmed;
        self.confirmed = self.confirmed.max(number);
        self.note_current(now, links);
        self.postpone_standby(now.time, links);
        is_new
    }

    /// After a gap, a confirmation may itself have waited through a pause, so one is asked for.
    fn note_current(&mut self, now: Now, links: &mut Links) {
        if let Some((_, asked_at)) = self.recheck.take_if(|(number, _)| *number <= self.confirmed) {
            self.current_at = asked_at;
        }
        if !std::mem::replace(&mut self.was_confirmed, true) || self.lag(now) <= MAX_SILENCE {
            self.current_at = now;
        } else if self.recheck.is_none() {
            self.recheck = Some((self.ask(links), now));
        }
    }

    /// How far the view may be behind.
    #[inline]
    pub fn lag(&self, now: Now) -> Duration {
        now.since(self.current_at)
    }

    /// Takes an item of the source's feed, or says why the source is not to be believed.
    pub fn follow(
        &mut self,
        now: Now,
        feed: Feed,
        links: &mut Links,
    ) -> Result<News, &'static str> {
        let source = self.source.as_mut().expect("the item came from it");
        let has_layout = match (&feed, &self.view) {
            (Feed::Whole(whole), None)
                if self.lineage.as_ref().is_some_and(|it| !it.has(whole)) =>
            {
                return Err("it belongs to a different cluster than the one first met");
            }
            (Feed::Whole(whole), Some(view))
                if whole.cluster != view.cluster
                    || self.lineage.as_ref().is_some_and(|it| !it.names(whole)) =>
            {
                return Err("it belongs to a different cluster than the one first met");
            }
            (Feed::Whole(whole), Some(view))
                if !whole.eras.include(self.point) && !view.eras.include(whole.point()) =>
            {
                return Err(
                    "its cluster has gone back to an old copy, and lacks what was committed",
                );
            }
            // It may only be behind. But so would the original look if this were a snapshot's copy,
            // and the steps that followed would then be another history's.
            (Feed::Whole(whole), Some(view))
                if whole.point().era != self.point.era && !whole.is_later_than(view) =>
            {
                return Err("it is still in an era that its cluster has left");
            }
            (Feed::Whole(whole), view) => view.as_ref().is_none_or(|it| whole.is_later_than(it)),
            (Feed::Step(step), _) if source.has_whole => step.changes_layout(),
            (Feed::Step(_), _) => return Err("its feed did not begin with a whole view"),
        };
        (source.has_whole, self.heard_at) = (true, Some(now.time));
        if let Feed::Step(_) = feed {
            self.postpone_standby(now.time, links);
        }
        let before = self.view.as_ref().map(|view| (view.frontier.worldline, view.frontier.fenced));
        match (&mut self.view, feed) {
            (Some(view), Feed::Whole(mut whole)) if has_layout => {
                whole.frontier.fenced = whole.frontier.fenced.max(view.frontier.fenced);
                *view = *whole;
            }
            (Some(view), feed) => view.follow(&feed),
            (None, Feed::Whole(whole)) => (self.view, self.current_at) = (Some(*whole), now),
            (None, Feed::Step(_)) => unreachable!("a step follows a whole view"),
        }
        let view = self.view.as_ref().expect("it was just fed");
        let (after, era) = (&view.frontier, self.point.era);
        (self.stamp, self.point) = (after.stamp(), view.point());
        Ok(News {
            has_layout,
            has_era: era != self.point.era,
            has_worldline: before.is_none_or(|(worldline, _)| worldline != after.worldline),
            has_fence: before.is_none_or(|(_, fenced)| fenced != after.fenced),
        })
    }
}
