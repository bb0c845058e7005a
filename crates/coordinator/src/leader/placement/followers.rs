//! Which replica host follows each shard, so that a failover finds it in memory.
//!
//! None of this is stored. Each worker reports what it has been asked to follow, and is sent a new list
//! while that is not what the leader wants. So a new leader takes on the followers that it finds.
//!
//! A node's shards are followed evenly by their other copies, which then share its work if it fails.
//! A worker with little data needs no followers, since it loads in less time than a commit takes.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{
    CoordinatorToNode, CopyState, CopyStatus, Following, Links, Member, Phase, Purpose, WorkerId,
};

use super::census::Census;
use super::moves::Moves;
use crate::leader::context::Context;

const PLAN_EVERY: Duration = Duration::from_millis(100);
/// A plan goes over every shard while commits wait, so a large cluster makes one less often.
const GATHERINGS_PER_PLAN: u32 = 40;
/// A worker that has given a follower up is asked for no other for this long.
const REST_FOR: Duration = Duration::from_secs(5);
/// A first read takes a core. So a node has one under way for every so many workers.
const WORKERS_PER_READ: usize = 4;
/// A new follower must leave one part in this many of its size free, or it would soon give way.
const HEADROOM_DIVISOR: u64 = 4;

#[derive(Default)]
pub(super) struct Followers {
    /// Those that are for a failover.
    chosen: BTreeMap<ShardId, (WorkerId, Member)>,
    resting_until: BTreeMap<WorkerId, Time>,
    plan_at: Time,
}

/// The node that has a shard in memory as a follower, and is fit to take it over.
pub(in crate::leader) fn warm_node(cx: &Context, now: Time, shard: ShardId) -> Option<NodeId> {
    let (layout, placement) = (&cx.view.layout, cx.placement(shard));
    let verdicts = cx.verdicts(now);
    let is_warm = |&node: &NodeId| {
        let worker = layout.worker_on(node, shard);
        node != placement.owner
            && matches!(cx.following(worker, shard), Some(Following::Warm(_) | Following::Behind))
            && cx.is_fit(now, worker)
            && !layout.nodes[&node].is_draining
            && !verdicts.is_out(node)
            && verdicts.copy_fault(shard, node).is_none()
            && verdicts.may_own(shard, node)
    };
    placement.copies.iter().copied().find(is_warm).filter(|_| !planted("fail over to any copy"))
}

impl Followers {
    pub fn review(
        &mut self,
        cx: &Context,
        moves: &Moves,
        census: &Census,
        now: Time,
        links: &mut Links,
    ) {
        let is_due = now >= self.plan_at;
        let least_bytes = cx.config.follow_above_bytes;
        if is_due {
            self.plan_at = now + PLAN_EVERY.max(cx.gathering_time() * GATHERINGS_PER_PLAN);
            self.keep_the_useful(cx, census, now, least_bytes);
            self.choose(cx, moves, census, now, least_bytes);
        }
        self.choose_leaving_owners(cx, moves, census, now, least_bytes);
        if is_due || moves.followed().next().is_some() {
            self.ask(cx, moves, links);
        }
    }

    /// An owner that hands a shard on has it in memory, so it follows unless a third node does.
    fn choose_leaving_owners(
        &mut self,
        cx: &Context,
        moves: &Moves,
        census: &Census,
        now: Time,
        least_bytes: u64,
    ) {
        let layout = &cx.view.layout;
        for (shard, to) in moves.followed() {
            let owner = layout.owner(shard);
            if self.chosen.get(&shard).is_none_or(|(worker, _)| worker.node == to)
                && may_follow(cx, census, now, shard, owner.node)
                && cx.memory_of(now, owner).is_some_and(|it| it.used_bytes >= least_bytes)
            {
                self.chosen.extend(layout.member(owner).map(|member| (shard, (owner, member))));
            }
        }
    }

    fn keep_the_useful(&mut self, cx: &Context, census: &Census, now: Time, least_bytes: u64) {
        let layout = &cx.view.layout;
        for (worker, member) in layout.members() {
            for &(shard, _) in cx.followed_by(worker).iter().flat_map(|it| &it.asked) {
                self.chosen.entry(shard).or_insert((worker, member));
            }
        }
        self.resting_until.retain(|_, until| now < *until);
        self.chosen.retain(|&shard, &mut (worker, member)| {
            let Some(placement) = layout.shards.get(shard.index()) else { return false };
            if cx.following(worker, shard) == Some(Following::GivenUp) {
                self.resting_until.insert(worker, now + REST_FOR);
                return false;
            }
            let owners_memory = cx.memory_of(now, layout.owner(shard));
            layout.member(worker) == Some(member)
                && layout.worker_on(worker.node, shard) == worker
                && may_follow(cx, census, now, shard, worker.node)
                && !cx.roster.is_lost(now, worker)
                && (placement.phase != Phase::Serving
                    || cx.heard[shard.index()].state.is_none()
                    || owners_memory.is_none_or(|it| it.used_bytes >= least_bytes / 2))
        });
    }

    /// Gives followers to the shards that have none, and evens out those of each node's shards.
    fn choose(
        &mut self,
        cx: &Context,
        moves: &Moves,
        census: &Census,
        now: Time,
        least_bytes: u64,
    ) {
        let layout = &cx.view.layout;
        let mut counts = Counts::default();
        for (&shard, &(worker, _)) in &self.chosen {
            counts.add(cx, shard, worker, 1);
        }
        for shard in ShardId::all(layout.shards.len()) {
            let (placement, state) = (cx.placement(shard), &cx.heard[shard.index()].state);
            let Some(state) = state.as_ref().filter(|_| placement.phase == Phase::Serving) else {
                continue;
            };
            let hosts = || placement.copies.iter().map(|&node| layout.worker_on(node, shard));
            // A new leader may have yet to hear of a follower.
            let is_unheard = |it| cx.followed_by(it).is_none() && !cx.roster.is_lost(now, it);
            // One that has just restarted is likely to be the best, and to be given its shards back.
            let is_starting = |it: &CopyStatus| {
                matches!(it.state, CopyState::Opening | CopyState::Reading)
                    && cx.roster.is_up(now, layout, layout.worker_on(it.node, shard))
            };
            if cx.memory_of(now, layout.owner(shard)).is_none_or(|it| it.used_bytes < least_bytes)
                || hosts().any(is_unheard)
                || state.copies.iter().any(is_starting)
                || moves.target_of(shard).is_some()
            {
                continue;
            }
            let needed_bytes = state.memory_bytes + state.memory_bytes / HEADROOM_DIVISOR;
            let is_able = |&worker: &WorkerId| {
                let (node, tally) = (worker.node, census.get(worker.node));
                may_follow(cx, census, now, shard, node)
                    && tally.is_taker()
                    && !tally.is_sick
                    && !self.resting_until.contains_key(&worker)
                    && cx.followed_by(worker).is_some_and(|it| it.free_bytes > needed_bytes)
                    && cx.verdicts(now).is_current(shard, node)
            };
            let cost = |worker: &WorkerId| {
                let is_near = cx.view.zones.are_shared(placement.owner, worker.node);
                (is_near, counts.of_pair(placement.owner, worker.node), counts.of_node(worker.node))
            };
            let Some(best) = hosts().filter(is_able).min_by_key(cost) else { continue };
            let present = self.chosen.get(&shard).map(|&(worker, _)| worker);
            let is_gain = |present: WorkerId| {
                let ((was_near, had, _), (is_near, has, _)) = (cost(&present), cost(&best));
                (is_near, has + 1) < (was_near, had)
            };
            if present.is_none_or(is_gain) && counts.may_read(cx, best) {
                reached("coordinator: chooses a follower");
                present.into_iter().for_each(|present| counts.add(cx, shard, present, -1));
                counts.add(cx, shard, best, 1);
                self.chosen.extend(layout.member(best).map(|member| (shard, (best, member))));
            }
        }
    }

    fn ask(&self, cx: &Context, moves: &Moves, links: &mut Links) {
        let layout = &cx.view.layout;
        let mut wanted = BTreeMap::new();
        wanted.extend(self.chosen.iter().map(|(&shard, it)| ((it.0, shard), Purpose::Failover)));
        let moving = moves.followed().map(|(shard, to)| (layout.worker_on(to, shard), shard));
        wanted.extend(moving.map(|key| (key, Purpose::Move)));
        for (worker, _) in layout.members() {
            let link = cx.roster.admitted(layout, worker).and_then(|it| it.link);
            let Some((link, followed)) = link.zip(cx.followed_by(worker)) else { continue };
            // The list may arrive before the view that gives a shard to its follower.
            let is_changing_hands = |&(shard, _): &(ShardId, Purpose)| {
                layout.shards.get(shard.index()).is_some_and(|it| it.phase != Phase::Serving)
            };
            let mut asked: BTreeMap<_, _> =
                followed.asked.iter().copied().filter(is_changing_hands).collect();
            let own = wanted.range((worker, ShardId(0))..=(worker, ShardId(u16::MAX)));
            asked.extend(own.map(|(&(_, shard), &purpose)| (shard, purpose)));
            let asked: Vec<_> = asked.into_iter().collect();
            if asked != followed.asked {
                links.send(link, &CoordinatorToNode::Follow(asked));
            }
        }
    }
}

fn may_follow(cx: &Context, census: &Census, now: Time, shard: ShardId, node: NodeId) -> bool {
    let placement = cx.placement(shard);
    let owner = if let Phase::Leaving { to } = placement.phase { to } else { placement.owner };
    node != owner
        && placement.copies.contains(&node)
        && placement.retiring != Some(node)
        && !census.get(node).is_going
        && !cx.verdicts(now).is_condemned(shard, node)
}

/// Of the followers that have been chosen.
#[derive(Default)]
struct Counts {
    /// By the owner's node, and then the follower's.
    pairs: BTreeMap<(NodeId, NodeId), i32>,
    nodes: BTreeMap<NodeId, i32>,
    /// The workers that have a first read under way, and so cannot yet say how much memory is left.
    reading: BTreeMap<NodeId, Vec<WorkerId>>,
}

impl Counts {
    fn add(&mut self, cx: &Context, shard: ShardId, worker: WorkerId, count: i32) {
        *self.pairs.entry((cx.placement(shard).owner, worker.node)).or_default() += count;
        *self.nodes.entry(worker.node).or_default() += count;
        if count > 0 && matches!(cx.following(worker, shard), None | Some(Following::Reading)) {
            self.reading.entry(worker.node).or_default().push(worker);
        }
    }

    fn of_pair(&self, owner: NodeId, follower: NodeId) -> i32 {
        self.pairs.get(&(owner, follower)).copied().unwrap_or_default()
    }

    fn of_node(&self, node: NodeId) -> i32 {
        self.nodes.get(&node).copied().unwrap_or_default()
    }

    fn may_read(&self, cx: &Context, worker: WorkerId) -> bool {
        let most = cx.view.layout.nodes[&worker.node].workers.len().div_ceil(WORKERS_PER_READ);
        self.reading.get(&worker.node).is_none_or(|it| it.len() < most && !it.contains(&worker))
    }
}
