//! Which disk each node has, and whether it may be used.
//!
//! At each start of a worker, the leader has the disk given a new [`Stamp`], and then records that. A
//! disk that the record names keeps its id. Any other gets a fresh one, once it has accepted the record.
//! Until it is recorded, it has no say among the [witnesses](crate::witnesses).
//!
//! With two copies any disk may be used, since its shards are refilled. With one, whatever was written
//! to an old disk would be gone when the node got its own back. So a disk in [`Doubt`] serves nothing,
//! and is not stamped, which keeps the node's own disk on record.
//!
//! An operator can still accept such a disk. One that never heard of a shard's last commit is in
//! doubt too, even with the right stamp, since it may be a copy that was made after the last start.
//!
//! With two copies, all the disks may be such copies, beside a newer store. Counting their start would
//! make the nodes' own disks old ones. So while a shard whose last commit a disk never heard of does not
//! serve, that disk is *on trial*, and its start is counted only once something is written.
//! If no disk at all has heard of that commit, and the shard does not load, they are all *behind the
//! store*. No shard then enters service, since the newest disks would lack whatever it confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{CutFinder, Incarnation, NodeId, ShardId, Time, Version};
use tidemark_proto::{
    Answer, Ask, CoordinatorToNode, Join, Links, Phase, Risk, ShardState, Show, Stage, Stamp,
    Verdict, View,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::heard::Heard;
use super::marks::Marks;
use super::roster::Roster;
use crate::witnesses::{DiskNames, Stamps};

const ASK_EVERY: Duration = Duration::from_millis(250);

/// Why a disk with the only copy of some shards is not used. The gravest comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    /// A worker has just started on it.
    Unjudged,
    /// Nothing shows that it was in use at this shard's last commit, unless the shard loads.
    Loading(ShardId),
    /// And the shard does not load.
    Lacks(ShardId),
    /// Its stamp shows that it is old, or another disk.
    NotOnRecord,
}

/// A stamp that a node's workers have been asked to write.
#[derive(Clone, Copy)]
struct Order {
    from: Option<Stamp>,
    to: Stamp,
}

struct Disk {
    supervisor: Incarnation,
    /// These two are from the last worker to speak. That may be out of date, but an order says what
    /// it expects to find, and a disk in doubt is asked again.
    stamp: Option<Stamp>,
    reached: Version,
    /// A run has begun since the last order.
    needs_count: bool,
    /// The most times that a worker has lost its files, of those heard since the last join.
    losses: u32,
    doubt: Option<Doubt>,
    /// An operator has said to use it as it is.
    is_accepted: bool,
    /// While it is on trial, how many bytes had been committed when its worker joined.
    on_trial_at: Option<u64>,
    order: Option<Order>,
    ask_at: Time,
}

pub(super) struct Disks {
    nodes: BTreeMap<NodeId, Disk>,
    /// A shard that has yet to show that the disks are not all behind the store.
    awaited: Option<ShardId>,
    seed: u64,
}

impl Disks {
    /// `seed` must be random.
    pub fn new(seed: u64) -> Disks {
        Disks { nodes: BTreeMap::new(), awaited: None, seed }
    }

    pub fn handle_join(&mut self, join: &Join, finder: &CutFinder) {
        let (state, known) = (join.disk.state, self.nodes.get(&join.worker.node));
        let disk = Disk {
            supervisor: join.supervisor,
            stamp: state.stamp,
            reached: state.reached,
            needs_count: state.needs_count || known.is_some_and(|it| it.needs_count),
            losses: 0,
            doubt: known
                .filter(|_| !state.needs_count)
                .map_or(Some(Doubt::Unjudged), |it| it.doubt),
            is_accepted: false,
            on_trial_at: (known.and_then(|it| it.on_trial_at))
                .or_else(|| state.needs_count.then(|| committed_bytes(finder))),
            order: known.and_then(|it| it.order),
            ask_at: Time::default(),
        };
        self.nodes.insert(join.worker.node, disk);
    }

    /// Adds to `wanted` a stamp that has been written, and says whether it did.
    pub fn handle_verdict(&mut self, node: NodeId, verdict: &Verdict, wanted: &mut Stamps) -> bool {
        let Some(disk) = self.nodes.get_mut(&node) else { return false };
        if matches!(verdict.answer, Answer::Failed(_)) {
            return false;
        }
        (disk.stamp, disk.reached) = (verdict.disk.stamp, verdict.disk.reached);
        disk.needs_count |= verdict.disk.needs_count && verdict.run.losses > disk.losses;
        disk.losses = disk.losses.max(verdict.run.losses);
        let done = disk.order.take_if(|it| verdict.answer == Answer::Stamped(it.to));
        let Some(Order { to, .. }) = done else { return false };
        disk.ask_at = Time::default();
        if Arc::make_mut(wanted).insert(node, to).is_some_and(|old| old.id != to.id) {
            reached("coordinator: replaces a node's disk");
            tracing::warn!("node {node}'s disk is not the one on record, and now takes its place");
        }
        true
    }

    /// Looks again at each disk that is in doubt. Any other stays in use until a worker starts.
    pub fn judge(
        &mut self,
        now: Time,
        view: &View,
        finder: &CutFinder,
        roster: &Roster,
        heard: &[Heard],
        named: &Stamps,
    ) {
        self.end_trials(view, finder, heard, named);
        self.awaited = self.shard_beyond_every_disk(view, finder, heard);
        if self.nodes.values().all(|disk| disk.doubt.is_none()) {
            return;
        }
        let (layout, mut doubts, mut in_use) = (&view.layout, BTreeMap::new(), BTreeSet::new());
        let is_at_risk = view.settings.copies == 1 && !planted("an old disk serves");
        for (shard, at) in
            ShardId::all(layout.shards.len()).zip(&layout.shards).take_while(|_| is_at_risk)
        {
            let Some(disk) = self.nodes.get(&at.owner).filter(|it| it.doubt.is_some()) else {
                continue;
            };
            let owner = layout.owner(shard);
            let join = roster.admitted(layout, owner).and_then(|it| it.join.as_ref());
            let is_of_this_start = join.is_some_and(|it| it.supervisor == disk.supervisor)
                && roster.is_up(now, layout, owner);
            let state = heard[shard.index()].state.as_ref().filter(|_| is_of_this_start);
            if state.is_some_and(|it| it.stage == Stage::Serving) {
                in_use.insert(at.owner);
            } else if finder.positions()[shard.index()].offset > 0 && at.copies.len() == 1 {
                let mut doubt =
                    disk.doubt_from(shard, finder.cut()[shard], state, named.get(&at.owner));
                if !matches!(at.phase, Phase::Loading(_)) {
                    // It may be serving, and have yet to say so.
                    doubt = doubt.and(Some(Doubt::Loading(shard)));
                }
                let gravest = doubts.entry(at.owner).or_insert(None);
                *gravest = doubt.max(*gravest);
            }
        }
        for (node, disk) in &mut self.nodes {
            disk.doubt = doubts.remove(node).flatten().filter(|_| !in_use.contains(node));
        }
    }

    /// A shard that has not loaded, though a node that had its last commit has joined, if every disk has
    /// just started and none has heard of that commit.
    fn shard_beyond_every_disk(
        &self,
        view: &View,
        finder: &CutFinder,
        heard: &[Heard],
    ) -> Option<ShardId> {
        let have_all_started =
            self.nodes.values().all(|disk| disk.needs_count && !disk.is_accepted);
        (have_all_started && !planted("disks that are behind the store serve")).then_some(())?;
        let reached = self.nodes.values().map(|disk| disk.reached).max()?;
        ShardId::all(heard.len()).find(|&shard| {
            let copies = &view.layout.shards[shard.index()].copies;
            let away = copies.iter().filter(|node| !self.nodes.contains_key(node));
            finder.cut()[shard] > reached
                && finder.positions()[shard.index()].offset > 0
                && away.count() < view.settings.copies
                && !heard[shard.index()].state.as_ref().is_some_and(has_loaded)
        })
    }

    /// Whether no shard may enter service, since every disk may be older than the store.
    pub fn may_all_be_old(&self) -> bool {
        self.awaited.is_some()
    }

    fn end_trials(&mut self, view: &View, finder: &CutFinder, heard: &[Heard], named: &Stamps) {
        if self.nodes.values().all(|disk| disk.on_trial_at.is_none()) {
            return;
        }
        let is_awaited = |shard: &ShardId| {
            let state = heard[shard.index()].state.as_ref();
            finder.positions()[shard.index()].offset > 0
                && state.is_none_or(|it| it.stage != Stage::Serving)
        };
        let awaited = ShardId::all(heard.len()).filter(is_awaited).map(|it| finder.cut()[it]).max();
        let committed = committed_bytes(finder);
        for (node, disk) in &mut self.nodes {
            let is_named = disk.stamp.is_some() && disk.stamp.as_ref() == named.get(node);
            let may_be_old = view.settings.copies > 1 && is_named && Some(disk.reached) < awaited;
            disk.on_trial_at.take_if(|bytes| !may_be_old || *bytes != committed);
        }
    }

    /// Has each disk stamped that is due, and asks those in doubt for their state.
    pub fn stamp(&mut self, now: Time, marks: &Marks, roster: &Roster, links: &mut Links) {
        let (term, mark) = (marks.stored().term, marks.stored().mark);
        for (&node, disk) in self.nodes.iter_mut().filter(|(_, it)| now >= it.ask_at) {
            let named = marks.wanted_stamps.get(&node).copied();
            let may_count = disk.needs_count && disk.on_trial_at.is_none();
            let is_due = may_count || disk.order.is_some() || disk.stamp != named;
            let is_trusted = disk.doubt.is_none() && self.awaited.is_none();
            let ask = if disk.awaits_operator() {
                Ask::Confirm
            } else if is_due && is_trusted && !marks.is_refilling(node) {
                let unique = [now.0, node.0.into()].map(u64::to_le_bytes);
                let Order { from, to } =
                    disk.order(named, xxh3_64_with_seed(unique.as_flattened(), self.seed));
                Ask::Stamp { from, to, highest: mark.highest }
            } else {
                continue;
            };
            disk.ask_at = now + ASK_EVERY;
            let show = Show { cluster: Some(mark.cluster), term, round: 0, ask };
            links.broadcast(roster.links_to(node), &CoordinatorToNode::Show(show));
        }
    }

    /// Whether a shard that has loaded on `node` may be put in service.
    pub fn may_serve(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_none_or(|disk| disk.doubt.is_none())
    }

    pub fn awaits_operator(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(Disk::awaits_operator)
    }

    pub fn accept(&mut self, node: NodeId) {
        if let Some(disk) = self.nodes.get_mut(&node).filter(|it| it.doubt > Some(Doubt::Unjudged))
        {
            reached("coordinator: an operator accepts an old disk");
            (disk.doubt, disk.needs_count, disk.ask_at) = (None, true, Time::default());
            disk.is_accepted = true;
        }
    }

    /// Whether the node's disk may be used, and `announced` does not yet name its latest start.
    pub fn is_being_recorded(&self, node: NodeId, announced: &DiskNames) -> bool {
        self.nodes.get(&node).filter(|disk| !disk.awaits_operator()).is_some_and(|disk| {
            disk.needs_count
                || disk.order.is_some()
                || disk.stamp != announced.stamps.get(&node).copied()
                || !announced.is_on_record(node, disk.stamp)
        })
    }

    /// Why nothing is served from the node's disk, for an operator.
    pub fn problem(&self, node: NodeId) -> Option<String> {
        let advice = Risk::OldDisk(node).advice();
        let Some(doubt) = self.nodes.get(&node).and_then(|disk| disk.doubt) else {
            return Some(format!(
                "loaded, and waiting for shard {}, whose last commit the store has and no disk has heard \
                 of. If it does not load, the nodes may be on a snapshot: stop them, and put their \
                 newest disks back",
                self.awaited?
            ));
        };
        let sign = match doubt {
            Doubt::Unjudged => return Some(format!("node {node}'s disk is being checked")),
            Doubt::Loading(shard) => {
                return Some(format!(
                    "loaded, and waiting for shard {shard} to show that node {node}'s disk is not an \
                     old one. If that shard never loads, {advice}"
                ));
            }
            Doubt::Lacks(shard) => {
                format!("seems to be empty or old, since shard {shard} does not load")
            }
            Doubt::NotOnRecord => "is an old one, or another".to_owned(),
        };
        Some(format!(
            "node {node}'s disk {sign}. Nothing is served from it. Stop node {node}, and give it the \
             disk that it last ran on. If that is gone for good, {advice}"
        ))
    }
}

fn has_loaded(state: &ShardState) -> bool {
    match state.stage {
        // One that lists its copies has loaded, and waits for them to take a write.
        Stage::Loading => !state.copies.is_empty(),
        Stage::Loaded | Stage::Serving => true,
        _ => false,
    }
}

fn committed_bytes(finder: &CutFinder) -> u64 {
    finder.positions().iter().fold(0, |sum, it| sum.wrapping_add(it.offset))
}

impl Disk {
    fn awaits_operator(&self) -> bool {
        matches!(self.doubt, Some(Doubt::Lacks(_) | Doubt::NotOnRecord))
    }

    /// What a shard shows, whose only copy should be here and reach the version `committed`.
    ///
    /// A copy that was made since the disk's last start has the right stamp. What tells it from a
    /// damaged disk, whose sound shards should serve, is that it never heard of that commit.
    fn doubt_from(
        &self,
        shard: ShardId,
        committed: Version,
        state: Option<&ShardState>,
        named: Option<&Stamp>,
    ) -> Option<Doubt> {
        match (self.stamp, named) {
            (Some(own), Some(&named)) if !own.continues(named) => return Some(Doubt::NotOnRecord),
            (None, Some(_)) => {}
            _ if self.reached >= committed => return None,
            _ => {}
        }
        match state {
            Some(state) if has_loaded(state) => None,
            Some(ShardState { stage: Stage::Unloadable(_), .. }) => Some(Doubt::Lacks(shard)),
            _ => Some(Doubt::Loading(shard)),
        }
    }

    /// The order that is out, or a new one if the disk could not take that.
    fn order(&mut self, named: Option<Stamp>, fresh_id: u64) -> Order {
        let from = self.stamp;
        if let Some(order) = self.order.filter(|it| [it.from, Some(it.to)].contains(&from)) {
            return order;
        }
        let kept = from.zip(named).filter(|&(own, named)| own.continues(named));
        let starts = from.max(named).map_or(0, |it| it.starts) + 1;
        self.needs_count = false;
        *self.order.insert(Order {
            from,
            to: Stamp { starts, id: kept.map_or(fresh_id, |(own, _)| own.id) },
        })
    }
}
