//! The leader's part in [mirrors](tidemark_dpr::Mirror): it records streams, has those of an owner
//! that holds up commits stopped, and takes their offers.
//!
//! An owner is *suspected* as soon as it is late with a version that most have persisted. That is
//! cheap, since its mirror asks it for a sign of life before it stops. The leader insists only once the
//! owner has been silent for a good part of a lease, or its shards have failed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Incarnation, ShardId, Time, Version};
use tidemark_proto::{
    Change, CoordinatorToNode, KeptOffer, Links, NewStream, Phase, StopMirror, WorkerId,
};

use super::context::{Context, Timer};

/// How long after a version has ended its reports are due, besides the time to gather them.
const REPORTS_DUE: Duration = Duration::from_millis(15);
const ASK_EVERY: Duration = Duration::from_millis(30);
/// A worker renews its lease twice in this share of one.
const SILENT_SHARE_OF_LEASE: u32 = 3;

#[derive(Default)]
pub(super) struct Mirrors {
    /// Streams that wait for the version before them to commit.
    wanted: BTreeMap<ShardId, NewStream>,
    /// The highest version, each time that it has grown, with when the reports below it are due.
    opened: VecDeque<(Version, Time)>,
    /// Every version below this should have been reported.
    due_below: Version,
    /// When each owner's mirror may next be asked, and whether the leader insisted last time.
    asked: BTreeMap<WorkerId, (Time, bool)>,
}

impl Mirrors {
    pub fn handle_new_streams(&mut self, cx: &mut Context, streams: Vec<NewStream>) {
        for new in streams.into_iter().filter(|it| cx.view.is_current(it.shard, it.stream)) {
            let wanted = self.wanted.entry(new.shard).or_insert(new);
            if wanted.stream < new.stream {
                *wanted = new;
            }
        }
        self.record_streams(cx);
    }

    /// Call it whenever the cut has moved. A stream is stored with the cut that allows it.
    pub fn record_streams(&mut self, cx: &mut Context) {
        let mut recorded = Vec::new();
        self.wanted.retain(|_, &mut NewStream { shard, stream, begins_after }| {
            let is_wanted =
                cx.view.is_current(shard, stream) && cx.view.stream(shard) < Some(stream);
            let is_recorded = is_wanted && cx.finder.record_stream(shard, stream, begins_after);
            recorded.extend(is_recorded.then_some((shard, stream)));
            is_wanted && !is_recorded
        });
        if !recorded.is_empty() {
            cx.decide(Change::Streams(recorded));
        }
    }

    /// Returns the version that every shard is to open, so that the offers can commit.
    pub fn handle_offers(
        &mut self,
        cx: &mut Context,
        now: Time,
        offers: Vec<KeptOffer>,
    ) -> Version {
        let mut highest = Version(0);
        for kept @ KeptOffer { shard, offer, .. } in &offers {
            if cx.view.is_current(*shard, offer.stream)
                && is_durable(cx, kept)
                && cx.finder.offer(*shard, *offer)
            {
                reached("mirrors: an offer is taken");
                highest = highest.max(offer.through.version.next());
                cx.unsearched_since.get_or_insert(now);
                cx.review_soon();
            }
        }
        highest
    }

    pub fn handle_rollback(&mut self) {
        *self = Mirrors::default();
    }

    /// Has the owners looked at when the reports of a version that has just ended are due.
    pub fn note_highest(&mut self, cx: &mut Context, now: Time) {
        let newest = self.opened.back().map_or(self.due_below, |&(version, _)| version);
        if cx.highest > newest && !cx.view.streams.is_empty() {
            let due = now + REPORTS_DUE + cx.gathering_time() * 2;
            self.opened.push_back((cx.highest, due));
            cx.timers.set_by(Timer::Mirrors, due);
        }
    }

    /// `failed` are the shards for which a rollback is under way.
    pub fn review(
        &mut self,
        cx: &mut Context,
        now: Time,
        failed: &BTreeSet<ShardId>,
        links: &mut Links,
    ) {
        if cx.view.streams.is_empty() {
            return;
        }
        while let Some((version, _)) = self.opened.front().copied().filter(|&(_, due)| due <= now) {
            self.opened.pop_front();
            self.due_below = version;
        }
        cx.timers.set(Timer::Mirrors, self.opened.front().map(|&(_, due)| due));
        let (cx, layout) = (&*cx, &cx.view.layout);
        let silent: BTreeSet<_> =
            layout.members().map(|(it, _)| it).filter(|&it| is_silent(cx, now, it)).collect();
        let due = median_persisted(cx).next().min(self.due_below);
        let is_late = |shard: ShardId| cx.finder.persisted(shard).next() < due;
        if !cx.in_service().any(is_late) && silent.is_empty() && failed.is_empty() {
            return;
        }
        let mut orders = BTreeMap::<(WorkerId, Incarnation), StopMirror>::new();
        for shard in cx.in_service().filter(|&shard| !cx.finder.has_offer(shard)) {
            let (Some(stream), owner) = (cx.view.stream(shard), layout.owner(shard)) else {
                continue;
            };
            let insists = silent.contains(&owner) || failed.contains(&shard);
            let is_due =
                |&(at, has_insisted): &(Time, bool)| at <= now || (insists && !has_insisted);
            if (insists || is_late(shard)) && self.asked.get(&owner).is_none_or(is_due) {
                let order = orders.entry((owner, stream.mirror));
                let order = order.or_insert(StopMirror { streams: Vec::new(), insists });
                order.streams.push((shard, stream));
                order.insists |= insists;
            }
        }
        for ((owner, mirror), order) in orders {
            self.asked.insert(owner, (now + ASK_EVERY, order.insists));
            let presence =
                cx.roster.worker_of(mirror).and_then(|it| cx.roster.admitted(layout, it));
            links.broadcast(presence.and_then(|it| it.link), &CoordinatorToNode::StopMirror(order));
        }
    }
}

/// Whether the shard has an offer, or a mirror that should be able to make one.
pub(super) fn expects_offer(cx: &Context, now: Time, shard: ShardId) -> bool {
    let is_live = |mirror| {
        cx.roster.admitted(&cx.view.layout, mirror).is_some_and(|it| it.link.is_some())
            && !(is_silent(cx, now, mirror) && cx.roster.is_fading(now, mirror))
    };
    cx.finder.has_offer(shard)
        || cx.view.stream(shard).and_then(|it| cx.roster.worker_of(it.mirror)).is_some_and(is_live)
}

/// When every disk is slow, no owner is to be suspected for that.
fn median_persisted(cx: &Context) -> Version {
    let mut all: Vec<_> = cx.in_service().map(|shard| cx.finder.persisted(shard)).collect();
    let middle = all.len() / 2;
    if all.is_empty() { Version(0) } else { *all.select_nth_unstable(middle).1 }
}

fn is_silent(cx: &Context, now: Time, worker: WorkerId) -> bool {
    let (settings, is_fading) = (&cx.view.settings, cx.roster.is_fading(now, worker));
    let unit = if is_fading { settings.lease } else { settings.grace() };
    cx.roster.silent_for(now, worker) > unit / SILENT_SHARE_OF_LEASE
}

/// An offer needs as many disks as a report, unless it adds nothing to the committed log. A process that
/// has been replaced may have had another disk.
fn is_durable(cx: &Context, &KeptOffer { shard, offer, ref holders }: &KeptOffer) -> bool {
    let (layout, placement) = (&cx.view.layout, cx.placement(shard));
    let counted = holders.iter().filter(|&&(node, process)| {
        placement.copies.contains(&node)
            && placement.retiring != Some(node)
            && layout
                .member(layout.worker_on(node, shard))
                .is_some_and(|it| it.incarnation == process)
    });
    !matches!(placement.phase, Phase::Loading(_))
        && (cx.finder.cut().reaches(shard, offer.through)
            || offer.position == cx.finder.positions()[shard.index()]
            || cx.copy_quorum(shard).is_met_by(counted.map(|&(node, _)| node))
            || planted("take an offer that no disk has"))
}
