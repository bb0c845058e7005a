//! The leader's side of [witnessing](crate::witnesses): it marks each change, holds changes
//! and leases back until the witnesses have answered, and chooses who they are.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Now, ShardId, Time, Version, WallTime};
use tidemark_proto::problems::{no_only_witness, still_a_witness};
use tidemark_proto::{
    CoordinatorToOperator, Edition, Link, Links, Mark, Phase, Placement, Risk, Stage, Step,
    Verdict, Zones,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::context::Context;
use super::publisher::Requests;
use super::stops::may_count_on;
use crate::Swap;
use crate::alone::{barred_node, is_drained};
use crate::witnesses::{
    DiskNames, ENOUGH_WITNESSES, MAX_WITNESSES, Marking, Nodes, Stamps, Witnesses, in_turn,
};

/// A change that has waited this long for its witnesses is worth an operator's attention.
const NOTABLE_WAIT: Duration = Duration::from_secs(1);
/// So is a round that has taken this long. An operator who waits for it gives up after a second.
const NOTABLE_ROUND: Duration = Duration::from_millis(600);

pub(super) struct Marks {
    /// That of the newest change. Only this is ever shown.
    stored: Marking,
    /// The requests that the store has allowed, and since when each has waited for its round.
    requests: VecDeque<(Time, Requests)>,
    /// Since when some have waited, and no round has been confirmed.
    unconfirmed_since: Option<Time>,
    pub witnesses: Witnesses,
    /// Who should be the witnesses from the next change on.
    wanted: Nodes,
    /// They never become fewer than this.
    pub fewest: usize,
    /// Other nodes that are shown the record, so that each has it before it becomes a witness.
    candidates: Nodes,
    /// The store's node, while an operator lets it confirm changes alone.
    waived: Option<NodeId>,
    /// The disks that the next change should name, and those that the last announced one did.
    pub wanted_stamps: Stamps,
    pub announced_disks: DiskNames,
    seed: u64,
    wall: WallTime,
}

impl Marks {
    /// `seed` must be random.
    pub fn new(stored: Marking, witnesses: Witnesses, seed: u64, now: Now) -> Marks {
        let (wanted, candidates, wall) = (stored.witnesses.clone(), Nodes::new(), now.wall);
        let (requests, unconfirmed_since) = Default::default();
        Marks {
            wanted_stamps: stored.disks.stamps.clone(),
            announced_disks: stored.disks.clone(),
            stored,
            requests,
            unconfirmed_since,
            witnesses,
            wanted,
            candidates,
            fewest: 0,
            waived: None,
            seed,
            wall,
        }
    }

    pub fn stored(&self) -> &Marking {
        &self.stored
    }

    /// Whether the node is shown the record, and has yet to accept one since it last joined.
    pub fn is_refilling(&self, node: NodeId) -> bool {
        (self.candidates.contains(&node) || self.stored.audience().any(|it| it == node))
            && !self.witnesses.has_a_record(node)
    }

    /// The sets of witnesses, of which a change now or the next one needs enough each.
    pub fn groups(&self) -> impl Iterator<Item = &Nodes> {
        let groups = [&self.stored.witnesses, &self.stored.former, &self.wanted];
        groups.into_iter().filter(|group| !group.is_empty())
    }

    /// Whether the record must change for the witnesses' sake alone.
    pub fn needs_change(&self) -> bool {
        let Marking { witnesses, former, unmarked, disks, .. } = &self.stored;
        self.wanted != *witnesses
            || !former.is_empty()
            || disks.next(&self.wanted_stamps) != *disks
            || unmarked.iter().any(|&node| self.witnesses.has_a_record(node))
    }

    /// Whether only the rule against [going on alone](crate::alone) holds changes up.
    fn lacks_second_witness(&self) -> bool {
        self.witnesses.barred.is_some_and(|own| {
            let most = if self.witnesses.is_proven(own) { 2 } else { 1 };
            self.witnesses.has_accepted(own, &self.stored)
                && self.stored.groups().all(|group| group.len() <= most && group.contains(&own))
        })
    }

    fn is_held_up(&self, cx: &Context, now: Time) -> bool {
        let is_late = cx.held.as_ref().is_some_and(|(since, _)| now - *since > NOTABLE_WAIT);
        (is_late && self.witnessed().is_none()) || self.round_wait(now) > NOTABLE_ROUND
    }

    /// For the next change, whose cut reaches `highest`.
    pub fn next(&self, now: Time, highest: Version) -> Marking {
        let Marking { term, mark, witnesses, .. } = &self.stored;
        let id = xxh3_64_with_seed(&now.0.to_le_bytes(), self.seed);
        let mark = Mark { count: mark.count + 1, id, highest, at: self.wall, ..*mark };
        let former = if self.wanted == *witnesses { Nodes::new() } else { witnesses.clone() };
        let is_unmarked = |node: &&NodeId| {
            (self.stored.unmarked.contains(node) || !witnesses.contains(node))
                && !self.witnesses.has_a_record(**node)
        };
        let unmarked = self.wanted.union(&former).filter(is_unmarked).copied().collect();
        let disks = self.stored.disks.next(&self.wanted_stamps);
        Marking { term: *term, mark, witnesses: self.wanted.clone(), former, unmarked, disks }
    }

    /// Offers the witnesses `step`, which `swap` makes under `marking`.
    pub fn hold(
        &mut self,
        cx: &mut Context,
        now: Time,
        (marking, swap): (Marking, Swap),
        step: Step,
    ) {
        self.witnesses.offer(&marking, swap);
        if !self.stored.disks.new.is_empty() {
            reached("coordinator: gives a new disk its vote");
        }
        if !marking.former.is_empty() {
            reached("coordinator: changes its witnesses");
            let ids: Vec<u16> = marking.witnesses.iter().map(|node| node.0).collect();
            tracing::info!("the witnesses of the store are now nodes {ids:?}");
        }
        (self.stored, cx.held) = (marking, Some((now, step)));
    }

    /// Whether the witnesses may be offered a commit that the store lacks.
    ///
    /// With one copy, a node is judged by how far its record had got. A claim may not hear of a commit
    /// that only some witnesses have, unless there is just the one.
    pub fn may_go_ahead(&self, cx: &Context) -> bool {
        !self.needs_change() && (cx.view.settings.copies > 1 || cx.view.layout.nodes.len() == 1)
    }

    /// Whether they keep a commit's positions through the loss of a disk, with no help from the store.
    pub fn may_keep_alone(&self, cx: &Context) -> bool {
        cx.view.settings.copies > 1 && self.stored.witnesses.len() >= ENOUGH_WITNESSES
    }

    /// The newest change, if enough witnesses have it.
    pub fn witnessed(&self) -> Option<Edition> {
        self.witnesses.have_synced(&self.stored).then(|| self.stored.edition())
    }

    /// The held change, if the witnesses allow it to be announced.
    pub fn release(&mut self, cx: &mut Context) -> Option<Step> {
        let is_synced = self.witnessed().is_some()
            || planted("announce before the witnesses")
            || planted("announce before it is durable");
        let (_, step) = cx.held.take_if(|_| is_synced)?;
        self.announced_disks = self.stored.disks.clone();
        Some(step)
    }

    pub fn hold_requests(&mut self, now: Time, requests: Requests) {
        self.requests.push_back((now, requests));
        self.unconfirmed_since.get_or_insert(now);
    }

    /// The next that may be answered.
    pub fn release_requests(&mut self) -> Option<Requests> {
        let Marks { stored, requests, witnesses, .. } = self;
        requests.front().filter(|it| witnesses.have_confirmed(stored, it.1.round))?;
        let (_, released) = requests.pop_front()?;
        self.unconfirmed_since = requests.front().map(|it| it.0);
        Some(released)
    }

    /// How long requests have waited for the witnesses.
    pub fn round_wait(&self, now: Time) -> Duration {
        now - self.unconfirmed_since.unwrap_or(now)
    }

    /// Lets the store's machine confirm changes alone, until another witness accepts one. Says whether
    /// anything was waiting for that.
    pub fn accept_one_witness(&mut self, cx: &Context, now: Time) -> bool {
        let is_awaited = self.is_held_up(cx, now) && self.lacks_second_witness();
        if is_awaited {
            tracing::warn!("an operator has let this machine confirm writes with no other witness");
            self.waived = self.witnesses.barred.take();
        }
        is_awaited
    }

    pub fn handle_verdict(&mut self, now: Time, from: (NodeId, Link), verdict: &Verdict) {
        let Marks { stored, witnesses, waived, .. } = self;
        witnesses.handle_verdict(now, from, verdict);
        let has_second = |own: &mut NodeId| {
            from.0 != *own
                && stored.witnesses.contains(&from.0)
                && witnesses.has_accepted(from.0, stored)
                && !planted("one witness stays accepted")
        };
        witnesses.barred = waived.take_if(has_second).or(witnesses.barred);
        witnesses.clear_suspects(stored);
    }

    /// While no round is confirmed, operators are told why, and requests too old to be of use are dropped.
    pub fn refuse_unconfirmed(&mut self, cx: &Context, now: Time, links: &mut Links) {
        if self.round_wait(now) <= NOTABLE_ROUND {
            return;
        }
        let mut askers = Vec::new();
        for (_, requests) in &mut self.requests {
            askers.extend(std::mem::take(&mut requests.askers));
            askers.extend(std::mem::take(&mut requests.health_askers).into_keys());
        }
        if !askers.is_empty() {
            links.broadcast(askers, &CoordinatorToOperator::Refused(self.witness_excuse(now)));
        }
        // The last stays, so that the wait ends when its round is confirmed.
        let (requests, lease) = (&mut self.requests, cx.view.settings.lease);
        while requests.len() > 1 && now - requests[0].0 > 2 * lease {
            requests.pop_front();
        }
    }

    fn witness_excuse(&self, now: Time) -> String {
        let Marks { stored, witnesses, .. } = self;
        let excuses = if witnesses.barred.is_some_and(|own| stored.audience().eq([own])) {
            "with one copy, the machine with the store may not be the only one. Start another node, \
             with an empty directory if its disk is gone for good"
                .to_owned()
        } else {
            witnesses.excuses(now, stored)
        };
        let excuse = format!("nothing commits until the store's witnesses answer: {excuses}");
        match self.lacks_second_witness() {
            true => format!("{excuse}. {}", Risk::OneWitness.advice()),
            false => excuse,
        }
    }

    /// Once the store's machine may confirm nothing [alone](crate::alone), that holds for as
    /// long as this leader leads. Its config may be older than a node that has since been drained.
    pub fn review_barred_node(&mut self, cx: &Context) {
        if self.witnesses.barred.or(self.waived).is_none() {
            self.witnesses.barred = barred_node(&cx.config, &cx.view.layout);
        }
    }

    /// Whether a node's record has a change that this leader never wrote.
    pub fn is_refuted_by(&self, edition: &Edition) -> bool {
        edition.refutes(&self.stored.edition())
    }

    pub fn ask(&mut self, cx: &Context, now: Time, links: &mut Links) {
        let Marks { stored, witnesses, candidates, .. } = self;
        let audience = stored.audience().chain(candidates.iter().copied());
        let links_to = |node| cx.roster.links_to(node);
        witnesses.ask(now, Some(stored.edition()), audience, links_to, links);
    }

    /// Keeps the witnesses that answer, and fills their number up with other nodes that do.
    ///
    /// Failing that, the witnesses become fewer, so that the cluster can outlast one failure after
    /// another. But with two copies they stay two, so that the record outlives any one disk. So
    /// they do if the one that is left [may not go on alone](crate::alone).
    pub fn review(&mut self, cx: &mut Context, now: Now) {
        self.wall = now.wall;
        self.review_proven_disks(cx, now.time);
        let (layout, marks, now) = (&cx.view.layout, &*self, now.time);
        let has_any = |is_so: &dyn Fn(&Placement) -> bool| layout.shards.iter().any(is_so);
        let is_draining = |node: NodeId| layout.nodes.get(&node).is_none_or(|it| it.is_draining);
        // A node that is stopping lingers after its last shard, for long enough to be replaced.
        // If they all stop, they all stay witnesses, so that the next start can do without any one.
        let is_going =
            |&it: &NodeId| cx.roster.is_stopping(it) || cx.roster.links_to(it).is_empty();
        let are_all_stopping = layout.nodes.keys().all(is_going);
        let is_leaving = |node| {
            cx.roster.is_stopping(node)
                && !are_all_stopping
                && !has_any(&|at| at.owner == node && !matches!(at.phase, Phase::Loading(_)))
        };
        let is_overdue = |node| marks.witnesses.is_overdue(now, node);
        // Two witnesses need each other, so a drained node that still runs is better than no third.
        // One that is overdue is not counted, but is still asked.
        let needs_the_drained = cx.view.settings.copies > 1
            && layout.nodes.values().filter(|it| !it.is_draining).count() < ENOUGH_WITNESSES;
        let stopgaps = if needs_the_drained {
            self.stopgap_witnesses(cx, now, is_leaving)
        } else {
            Nodes::new()
        };
        let is_stopgap = |node| stopgaps.contains(&node) || (needs_the_drained && is_overdue(node));
        // The store's machine may need a second witness while every other node that answers is draining.
        let can_stay = |node| {
            !is_draining(node)
                && !is_leaving(node)
                && !is_overdue(node)
                && !cx.roster.links_to(node).is_empty()
        };
        let barred = marks.witnesses.barred;
        let needs_the_draining = barred
            .is_some_and(|own| !layout.nodes.keys().any(|&node| node != own && can_stay(node)))
            && !planted("a draining node is never made a witness");
        // A drained node has been told that it can be switched off, so it is the last resort.
        let lacks_second = marks.stored.witnesses.iter().all(|&node| Some(node) == barred);
        let is_fit = |node: NodeId| {
            let is_needed = (is_stopgap(node) && layout.nodes.contains_key(&node))
                || (needs_the_draining && (lacks_second || !is_drained(layout, node)));
            (is_needed || !is_draining(node)) && !is_leaving(node)
        };

        let current = &marks.stored.witnesses;
        let kept = current.iter().copied().filter(|&it| is_fit(it) && !is_overdue(it)).collect();
        let is_eligible =
            |it| !current.contains(&it) && is_fit(it) && !cx.roster.links_to(it).is_empty();
        let (mut wanted, candidates) = marks.fill_up(cx, now, kept, is_eligible);
        let fewest = match barred {
            Some(own) if wanted.iter().all(|&node| node == own) => 2,
            _ => cx.view.settings.copies,
        };
        let mut spare: Vec<_> =
            current.difference(&wanted).filter(|&&it| !is_drained(layout, it)).collect();
        spare.sort_by_key(|&&node| (is_overdue(node), is_leaving(node)));
        let spare: Nodes =
            spare.into_iter().copied().take(fewest.saturating_sub(wanted.len())).collect();
        wanted.extend(spare);
        // The store's machine may not replace the drained ones, so it joins them.
        if wanted.iter().eq(&barred) && !planted("a drained node stays the only witness") {
            wanted.extend(current);
        }

        // A leader that is cut off must not leave its successor with only the witnesses on its side.
        let may_change = (wanted.len() > 1
            || wanted.first().is_some_and(|&only| marks.witnesses.may_accept_alone(only)))
            && wanted.len() >= marks.fewest
            && may_count_on(cx, marks, now, &wanted)
            && [current, &wanted].iter().all(|nodes| marks.witnesses.are_prompt(now, nodes));
        let wanted = if may_change { wanted } else { current.clone() };

        let shown: Nodes = marks.stored.audience().chain(candidates.clone()).collect();
        self.witnesses.retain(|node| shown.contains(&node));
        self.candidates = candidates;
        self.wanted = wanted;
        if self.needs_change() && !cx.is_holding() {
            cx.write_within(now, Duration::ZERO);
        }
    }

    /// The next witnesses, and the nodes that must be shown the record to become ones. A witness that is
    /// `kept` makes way only for one in another zone, and only once all the newcomers have the record.
    fn fill_up(
        &self,
        cx: &Context,
        now: Time,
        kept: Nodes,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> (Nodes, Nodes) {
        let no_zones = Zones::default();
        let zones =
            if planted("choose witnesses in any zone") { &no_zones } else { &cx.view.zones };
        if kept.len() == MAX_WITNESSES && zones.spare_a_majority(kept.iter().copied()) {
            return (kept, Nodes::new());
        }
        let others = in_turn(cx.view.layout.nodes.keys().copied().filter(|&it| is_eligible(it)));
        let (overdue, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|&it| self.witnesses.is_overdue(now, it));
        let chosen = zones.choose_voters(kept.iter().copied().chain(others), MAX_WITNESSES);
        let newcomers = chosen.iter().copied().filter(|it| !kept.contains(it));
        let candidates = newcomers.clone().chain(overdue).collect();
        let has_a_record = |node: &NodeId| self.witnesses.has_a_record(*node);
        if newcomers.clone().all(|it| has_a_record(&it)) {
            return (chosen.into_iter().collect(), candidates);
        }
        let ready = newcomers.filter(has_a_record);
        (kept.iter().copied().chain(ready).take(MAX_WITNESSES).collect(), candidates)
    }

    /// The draining nodes that bring the witnesses up to three. More would be a danger, since each has
    /// been told that it can be switched off.
    fn stopgap_witnesses(
        &self,
        cx: &Context,
        now: Time,
        is_leaving: impl Fn(NodeId) -> bool,
    ) -> Nodes {
        let Marks { stored, witnesses, candidates, .. } = self;
        let nodes = &cx.view.layout.nodes;
        let is_usable = |&node: &NodeId| {
            !is_leaving(node)
                && !witnesses.is_overdue(now, node)
                && (stored.witnesses.contains(&node) || !cx.roster.links_to(node).is_empty())
        };
        let (mut draining, others): (Vec<_>, Vec<_>) =
            nodes.keys().copied().filter(is_usable).partition(|node| nodes[node].is_draining);
        draining.sort_by_key(|node| (!stored.witnesses.contains(node), !candidates.contains(node)));
        draining.into_iter().take(ENOUGH_WITNESSES.saturating_sub(others.len())).collect()
    }

    /// A node's disk has proved to be its own once every shard that it owns has loaded from it.
    fn review_proven_disks(&mut self, cx: &Context, now: Time) {
        if cx.view.settings.copies > 1 {
            return;
        }
        let (layout, roster) = (&cx.view.layout, &cx.roster);
        let Marks { stored, witnesses, candidates, .. } = self;
        let has_loaded = |shard: ShardId| {
            let stage = cx.heard[shard.index()].state.as_ref().map(|state| &state.stage);
            matches!(stage, Some(Stage::Loaded | Stage::Serving))
                && roster.is_up(now, layout, layout.owner(shard))
        };
        let has_all_loaded = |node: NodeId| {
            let mut shards = ShardId::all(layout.shards.len()).zip(&layout.shards);
            shards.all(|(shard, placement)| placement.owner != node || has_loaded(shard))
        };
        let linked = stored.audience().chain(candidates.iter().copied());
        let linked = linked.filter(|&node| !roster.links_to(node).is_empty());
        witnesses.proven = linked
            .filter(|&node| witnesses.proven.contains(&node) || has_all_loaded(node))
            .collect();
    }

    /// The drained witnesses that no node is left to replace, beside a store's machine that may
    /// confirm nothing alone. Only an operator can release them.
    pub fn last_witnesses(&self, cx: &Context) -> Vec<NodeId> {
        let (layout, barred) = (&cx.announced.layout, self.witnesses.barred);
        let is_other = |node: &NodeId| Some(*node) != barred;
        let mut others = layout.nodes.keys().copied().filter(is_other);
        if barred.is_none() || !others.all(|node| is_drained(layout, node)) {
            return Vec::new();
        }
        self.stored.audience().filter(is_other).collect()
    }

    /// Names the other nodes that have been drained, and are still witnesses. With one copy, the others may be
    /// unable to commit without them, whatever the store is.
    pub fn needed_witnesses(&self, cx: &Context) -> Option<String> {
        let is_kept =
            |&node: &NodeId| cx.view.settings.copies == 1 && is_drained(&cx.announced.layout, node);
        let kept: Vec<_> = self.stored.audience().filter(is_kept).map(still_a_witness).collect();
        if kept.is_empty() || !self.last_witnesses(cx).is_empty() {
            return None;
        }
        let cause = self.last_node_in_doubt(cx).map(|(node, shard)| no_only_witness(node, shard));
        Some(kept.into_iter().chain(cause).collect::<Vec<_>>().join("; "))
    }

    /// The only node that is not drained, and a shard of its own that keeps its disk from being proven.
    fn last_node_in_doubt(&self, cx: &Context) -> Option<(NodeId, ShardId)> {
        let layout = &cx.announced.layout;
        let mut left = layout.nodes.keys().copied().filter(|&node| !is_drained(layout, node));
        let (Some(node), None) = (left.next(), left.next()) else { return None };
        let is_unloadable = |shard: &ShardId| {
            let stage = cx.heard[shard.index()].state.as_ref().map(|state| &state.stage);
            matches!(stage, Some(Stage::Unloadable(_)))
        };
        let shard = ShardId::all(layout.shards.len()).find(is_unloadable)?;
        (!self.witnesses.proven.contains(&node)).then_some((node, shard))
    }

    /// What an operator should know about the witnesses, and whether it holds everything else up.
    pub fn problem(&self, cx: &Context, now: Time) -> Option<(String, bool)> {
        let Marks { stored, witnesses, candidates, .. } = self;
        if self.is_held_up(cx, now) {
            return Some((self.witness_excuse(now), true));
        }
        // An operator who sees no problem may take the next disk away.
        let is_blank = |node: &&NodeId| {
            !witnesses.has_a_record(**node) && !cx.roster.links_to(**node).is_empty()
        };
        // The same goes while there are too few to do without any one of them.
        let fewest = stored.former.len().min(stored.witnesses.len());
        let size = if stored.former.is_empty() { stored.witnesses.len() } else { fewest };
        let is_short = size < ENOUGH_WITNESSES;
        let added = stored.witnesses.difference(&stored.former).filter(|_| fewest > 0);
        let has_copies = cx.view.settings.copies > 1;
        let candidates =
            candidates.iter().filter(|&&it| has_copies || !witnesses.is_overdue(now, it));
        let is_unrecorded = |&&node: &&NodeId| {
            cx.disks.is_being_recorded(node, &self.announced_disks)
                && !cx.roster.links_to(node).is_empty()
        };
        let own = || stored.witnesses.iter();
        let problem = match (own().find(is_blank), own().find(is_unrecorded)) {
            (Some(&node), _) => format!("lacks the record: {}", witnesses.excuse(node, stored)),
            (_, Some(node)) => format!("is having its disk recorded: node {node}"),
            _ => format!("is being added: node {}", added.chain(candidates).find(|_| is_short)?),
        };
        Some((format!("a witness of the store {problem}"), false))
    }
}
