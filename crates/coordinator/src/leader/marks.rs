//! The leader's side of [witnessing](crate::witnesses): it marks each change, holds changes
//! and leases back until the witnesses have answered, and chooses who they are.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Now, ShardId, Time, WallTime};
use tidemark_proto::problems::{no_only_witness, still_a_witness};
use tidemark_proto::{
    Announced, Change, CoordinatorToOperator, Edition, Join, Link, Links, Mark, Phase, Placement,
    Risk, Stage, Step, Verdict, Zones,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::bystanders::Bystanders;
use super::context::{Context, Held};
use super::handover::Handover;
use super::publisher::Requests;
use super::stops::{is_all_released, may_count_on};
use crate::Swap;
use crate::members::{Alone, has_two_members, is_drained, nodes_to_hear};
use crate::witnesses::{DiskNames, ENOUGH_WITNESSES, Marking, Nodes, Stamps, Witnesses, in_turn};

/// A change that has waited this long for its witnesses is worth an operator's attention.
const NOTABLE_WAIT: Duration = Duration::from_secs(1);
/// So is a round that has taken this long. An operator who waits for it gives up after a second.
const NOTABLE_ROUND: Duration = Duration::from_millis(600);
/// Each change names the commit before it as announced. If none follows so soon, one is made for that.
const NAME_COMMIT_WITHIN: Duration = Duration::from_millis(500);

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
    bystanders: Bystanders,
    handover: Handover,
    /// Whether the config of a node that has joined may lack the leader's. Its coordinator soon says.
    pub may_have_left: bool,
    /// The id of the record's lineage.
    lineage: u64,
    /// That of the last change to be announced.
    announced: Edition,
    /// When a commit was announced that no change has named as such yet.
    unnamed_since: Option<Time>,
    /// The disks that the next change should name, and those that the last announced one did.
    pub wanted_stamps: Stamps,
    pub announced_disks: DiskNames,
    seed: u64,
    wall: WallTime,
}

impl Marks {
    /// `seed` must be random.
    pub fn new(stored: Marking, witnesses: Witnesses, lineage: u64, seed: u64, now: Now) -> Marks {
        let (wanted, candidates, wall) = (stored.witnesses.clone(), Nodes::new(), now.wall);
        let (requests, unconfirmed_since) = Default::default();
        Marks {
            wanted_stamps: stored.disks.stamps.clone(),
            announced_disks: stored.disks.clone(),
            handover: Handover::new(&stored),
            announced: stored.edition(),
            stored,
            requests,
            unconfirmed_since,
            witnesses,
            wanted,
            candidates,
            fewest: 0,
            bystanders: Bystanders::default(),
            may_have_left: true,
            lineage,
            unnamed_since: None,
            seed,
            wall,
        }
    }

    pub fn stored(&self) -> &Marking {
        &self.stored
    }

    /// Whether the node is owed the record, and has yet to accept one since it last joined.
    pub fn is_refilling(&self, node: NodeId) -> bool {
        let is_shown =
            self.candidates.contains(&node) || self.stored.audience().any(|it| it == node);
        (is_shown && !self.witnesses.has_a_record(node)) || self.bystanders.is_unmended(node)
    }

    /// Whether the node is a witness or ought to be one, and cannot vouch for the record.
    pub fn lacks_vote(&self, cx: &Context, now: Time, node: NodeId) -> bool {
        let is_witness = self.stored.witnesses.contains(&node);
        let is_new = !self.witnesses.has_a_record(node)
            || cx.disks.is_being_recorded(node, &self.announced_disks);
        let is_asked = is_witness || self.candidates.contains(&node);
        (is_witness && is_new) || (is_asked && self.witnesses.is_overdue(now, node))
    }

    pub fn is_present(&self, cx: &Context, node: NodeId) -> bool {
        self.stored.witnesses.contains(&node) || !cx.roster.links_to(node).is_empty()
    }

    pub fn handle_join(&mut self, link: Link, join: &Join) {
        self.witnesses.handle_join(join.worker.node, link);
        self.bystanders.handle_join(join);
        self.may_have_left |= join.disk.state.needs_count;
        self.note_record_of(join.worker.node);
    }

    fn note_record_of(&mut self, node: NodeId) {
        if let Some((count, _)) = self.witnesses.last_accepted(node) {
            let Marking { term, mark, .. } = self.stored;
            self.bystanders.handle_accepted(node, Edition { term, mark: Mark { count, ..mark } });
        }
    }

    pub fn must_name_last_commit(&self, now: Time) -> bool {
        self.unnamed_since.is_some_and(|since| now - since > NAME_COMMIT_WITHIN)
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
            || self.handover.is_ready(&self.stored)
            || disks.next(&self.wanted_stamps) != *disks
            || unmarked.iter().any(|&node| self.witnesses.has_a_record(node))
    }

    /// The witness that could go on, but for the rule against [doing so alone](crate::members).
    fn lone_witness(&self) -> Option<NodeId> {
        let Marks { stored, witnesses, .. } = self;
        let node = stored.audience().max_by_key(|&node| witnesses.last_accepted(node))?;
        let most = if witnesses.is_proven(node) { 2 } else { 1 };
        let is_enough = stored.groups().all(|group| group.len() <= most && group.contains(&node));
        (witnesses.alone == Alone::Nobody && witnesses.has_accepted(node, stored) && is_enough)
            .then_some(node)
    }

    fn is_held_up(&self, cx: &Context, now: Time) -> bool {
        let is_late = cx.held.front().is_some_and(|it| now - it.since > NOTABLE_WAIT);
        (is_late && self.witnessed(cx).is_none()) || self.round_wait(now) > NOTABLE_ROUND
    }

    /// For the next change, which `is_bare` if it leaves the view as it is. Unless it is a commit, the last one must have been announced.
    pub fn next(&mut self, cx: &Context, now: Time, is_bare: bool) -> Marking {
        self.unnamed_since = None;
        let highest = cx.view.frontier.cut.highest();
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
        let is_same_group = former.is_empty() && self.stored.former.is_empty();
        let since = if is_same_group { self.stored.since } else { Edition { term: *term, mark } };
        let (witnesses, announced) = (self.wanted.clone(), Some(self.last_commit(cx)));
        let (term, stopped) = (*term, self.handover.stopped.clone());
        let next =
            Marking { term, mark, witnesses, former, unmarked, disks, since, announced, stopped };
        let changes_nothing = is_bare && next.former.is_empty() && next.disks == self.stored.disks;
        let next =
            if changes_nothing && is_all_released(cx) { self.handover.begin(next) } else { next };
        self.wanted.clone_from(&next.witnesses);
        next
    }

    pub fn is_handing_over(&self) -> bool {
        self.handover.is_under_way
    }

    /// The last commit or rollback in the change that is being made under `marking`.
    pub fn commit_of(&self, cx: &Context, marking: &Marking) -> Announced {
        let point = cx.view.eras.last_progress(&cx.view.frontier);
        Announced { point, edition: marking.edition(), lineage: self.lineage }
    }

    fn last_commit(&self, cx: &Context) -> Announced {
        let point = cx.announced.eras.last_progress(&cx.announced.frontier);
        let (edition, lineage) = (self.announced, self.lineage);
        let named = self.stored.announced.filter(|it| (it.point, it.lineage) == (point, lineage));
        named.unwrap_or(Announced { point, edition, lineage })
    }

    /// Offers the witnesses `step`, which `swap` makes under `marking`.
    pub fn hold(
        &mut self,
        cx: &mut Context,
        now: Time,
        (marking, swap): (Marking, Swap),
        step: Step,
        is_ahead: bool,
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
        // A review may have come while the store wrote it, and the next change may come before another.
        if self.handover.begins_with(&marking) {
            self.wanted.clone_from(&marking.witnesses);
        }
        cx.held.push_back(Held { since: now, edition: marking.edition(), step, is_ahead });
        self.stored = marking;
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

    /// The newest of the held changes that enough witnesses have.
    pub fn witnessed(&self, cx: &Context) -> Option<Edition> {
        let Marks { stored, witnesses, handover, .. } = self;
        let is_handed_over = handover.begins_with(stored) && witnesses.have_handed_over(stored);
        let is_synced = |it: &Edition| witnesses.have_synced_from(stored, it.mark.count);
        cx.held.iter().map(|it| it.edition).rfind(|it| is_handed_over || is_synced(it))
    }

    /// The oldest held change, if the witnesses allow it to be announced.
    pub fn release(&mut self, cx: &mut Context, now: Time) -> Option<Step> {
        let is_synced = self.witnessed(cx).is_some()
            || planted("announce before the witnesses")
            || planted("announce before it is durable");
        let Held { step, edition, .. } = is_synced.then(|| cx.held.pop_front())??;
        (self.announced, self.announced_disks) = (edition, self.stored.disks.clone());
        if step.changes.iter().any(|change| matches!(change, Change::Cut(_))) {
            self.unnamed_since = Some(now);
        }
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

    /// Lets one machine confirm changes alone, until another witness accepts one. Says whether
    /// anything was waiting for that.
    pub fn accept_one_witness(&mut self, cx: &Context, now: Time) -> bool {
        let Some(node) = self.lone_witness().filter(|_| self.is_held_up(cx, now)) else {
            return false;
        };
        tracing::warn!("an operator has let node {node} confirm writes with no other witness");
        self.witnesses.alone = Alone::Allowed(node);
        true
    }

    pub fn handle_verdict(&mut self, now: Time, from: (NodeId, Link), verdict: &Verdict) {
        let (Marks { stored, witnesses, .. }, (node, _)) = (&mut *self, from);
        witnesses.handle_verdict(now, from, verdict);
        if matches!(witnesses.alone, Alone::Allowed(only) if only != node)
            && stored.witnesses.contains(&node)
            && witnesses.has_accepted(node, stored)
            && !planted("one witness stays accepted")
        {
            witnesses.alone = Alone::Nobody;
        }
        witnesses.clear_suspects(stored);
        self.note_record_of(node);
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
        let is_only = self.lone_witness().is_some() && stored.audience().count() == 1;
        let excuses = if is_only {
            "one machine may not be the only one. Start another node, with an empty directory if its \
             disk is gone for good"
                .to_owned()
        } else {
            witnesses.excuses(now, stored)
        };
        let excuse = format!("nothing commits until the store's witnesses answer: {excuses}");
        match self.lone_witness().is_some() {
            true => format!("{excuse}. {}", Risk::OneWitness.advice()),
            false => excuse,
        }
    }

    /// Once no node may confirm anything [alone](crate::members), that holds for as long as this
    /// leader leads. Its config may be older than a node that has since been drained.
    pub fn review_members(&mut self, cx: &Context) {
        if self.witnesses.alone == Alone::OnlyMember && has_two_members(&cx.config, &cx.view.layout)
        {
            self.witnesses.alone = Alone::Nobody;
        }
    }

    /// Whether a node's record has a change that this leader never wrote.
    pub fn is_refuted_by(&self, edition: &Edition) -> bool {
        edition.refutes(&self.stored.edition())
    }

    pub fn ask(&mut self, cx: &Context, now: Time, links: &mut Links) {
        let Marks { stored, witnesses, candidates, bystanders, .. } = self;
        let audience = stored.audience().chain(candidates.union(&bystanders.shown).copied());
        let links_to = |node| cx.roster.links_to(node);
        witnesses.ask(now, Some(stored.edition()), audience, links_to, links);
    }

    /// Keeps the witnesses that answer, and fills their number up with other nodes that do.
    ///
    /// Failing that, the witnesses become fewer, so that the cluster can outlast one failure after
    /// another. But they [stay two](crate::members), so that the record outlives any one disk. And only nodes that
    /// are [lost](super::health) may leave them unable to outlive a zone.
    pub fn review(&mut self, cx: &mut Context, now: Now, is_final_stop: bool) {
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
        let is_present = |node| marks.is_present(cx, node);
        let staying =
            || layout.nodes.keys().copied().filter(|&it| !is_draining(it) && is_present(it));
        let needs_the_drained =
            cx.view.settings.copies > 1 && staying().nth(ENOUGH_WITNESSES - 1).is_none();
        let stopgaps = if needs_the_drained {
            self.stopgap_witnesses(cx, now, is_leaving)
        } else {
            Nodes::new()
        };
        let is_stopgap = |node| stopgaps.contains(&node) || (needs_the_drained && is_overdue(node));
        // With one copy, a second witness may be needed while every other node that answers is draining.
        let can_stay = |&node: &NodeId| {
            !is_leaving(node) && !is_overdue(node) && !cx.roster.links_to(node).is_empty()
        };
        let needs_two = marks.witnesses.alone == Alone::Nobody;
        let needs_the_draining = needs_two
            && cx.view.settings.copies == 1
            && staying().filter(can_stay).nth(1).is_none()
            && !planted("a draining node is never made a witness");
        // A drained node has been told that it can be switched off, so it is the last resort.
        let lacks_second = marks.stored.witnesses.len() < 2;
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
        let verdicts = cx.verdicts(now);
        let may_run = |&it: &NodeId| is_overdue(it) && !is_draining(it) && !verdicts.is_lost(it);
        let unheard = current.difference(&wanted).copied().filter(may_run);
        if let Some(enough) = outliving_a_zone(&cx.view.zones, current, &wanted, unheard)
            && !planted("choose witnesses in any zone")
        {
            reached("coordinator: keeps its witnesses able to outlive a zone");
            wanted = enough;
        }
        let fewest = if needs_two { 2 } else { cx.view.settings.copies };
        let mut spare: Vec<_> = current.difference(&wanted).copied().collect();
        spare.sort_by_key(|&node| (is_drained(layout, node), is_overdue(node), is_leaving(node)));
        spare.truncate(fewest.saturating_sub(wanted.len()));
        wanted.extend(spare);

        // A leader that is cut off must not leave its successor with only the witnesses on its side.
        let may_change = (wanted.len() > 1
            || wanted.first().is_some_and(|&only| marks.witnesses.may_accept_alone(only)))
            && wanted.len() >= marks.fewest
            && may_count_on(cx, marks, now, &wanted)
            && [current, &wanted].iter().all(|nodes| marks.witnesses.are_prompt(now, nodes));
        let wanted = if may_change { wanted } else { current.clone() };

        let shown: Nodes = marks.stored.audience().chain(candidates.clone()).collect();
        self.bystanders.review(cx, now, &self.stored, &self.witnesses);
        self.witnesses
            .retain(|node| shown.contains(&node) || self.bystanders.shown.contains(&node));
        self.witnesses.members = match self.witnesses.alone {
            Alone::Allowed(_) => Nodes::new(),
            _ => nodes_to_hear(&cx.config, layout, &self.stored),
        };
        self.candidates = candidates;
        self.handover.review(cx, now, is_final_stop, &self.stored, &self.witnesses);
        self.wanted =
            if self.handover.keeps_witnesses() { self.stored.witnesses.clone() } else { wanted };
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
        let (no_zones, most) = (Zones::default(), cx.config.max_witnesses);
        let zones =
            if planted("choose witnesses in any zone") { &no_zones } else { &cx.view.zones };
        if kept.len() == most && zones.spare_a_majority(kept.iter().copied()) {
            return (kept, Nodes::new());
        }
        let others = in_turn(cx.view.layout.nodes.keys().copied().filter(|&it| is_eligible(it)));
        let (overdue, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|&it| self.witnesses.is_overdue(now, it));
        let chosen = zones.choose_voters(kept.iter().copied().chain(others), most);
        let newcomers = chosen.iter().copied().filter(|it| !kept.contains(it));
        let candidates = newcomers.clone().chain(overdue).collect();
        let has_a_record = |node: &NodeId| self.witnesses.has_a_record(*node);
        if newcomers.clone().all(|it| has_a_record(&it)) {
            return (chosen.into_iter().collect(), candidates);
        }
        let ready = newcomers.filter(has_a_record);
        (kept.iter().copied().chain(ready).take(most).collect(), candidates)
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

    /// The drained witnesses that no node is left to replace, beside one that may confirm nothing
    /// alone. Only an operator can release them.
    pub fn last_witnesses(&self, cx: &Context) -> Vec<NodeId> {
        let layout = &cx.announced.layout;
        let mut left = layout.nodes.keys().filter(|&&node| !is_drained(layout, node));
        if self.witnesses.alone != Alone::Nobody || left.nth(1).is_some() {
            return Vec::new();
        }
        self.stored.audience().filter(|&node| is_drained(layout, node)).collect()
    }

    pub fn is_leader_last_witness(&self, cx: &Context) -> bool {
        self.last_witnesses(cx).contains(&cx.config.node)
    }

    /// During a drain, the nodes that stay and may not know who the witnesses now are. If the drained
    /// node's id went to an empty machine, the two could vouch for an old record.
    pub fn uninformed(&self, cx: &Context) -> Vec<NodeId> {
        let (nodes, stored) = (&cx.announced.layout.nodes, &self.stored);
        if nodes.values().all(|it| !it.is_draining) {
            return Vec::new();
        }
        let is_settled = self.wanted == stored.witnesses && stored.former.is_empty();
        let staying = nodes.iter().filter(|(_, it)| !it.is_draining).map(|(&node, _)| node);
        staying.filter(|&it| !is_settled || !self.bystanders.knows_witnesses(it, stored)).collect()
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
        let mut coordinators = cx.config.site.coordinators.iter();
        let has_introductions = cx.config.site.address.is_some();
        if self.may_have_left
            && has_introductions
            && self.is_leader_last_witness(cx)
            && coordinators.any(|&node| !is_drained(&cx.announced.layout, node))
        {
            let node = cx.config.node;
            return Some((
                format!("node {node} is drained, and may have to give up the lead"),
                false,
            ));
        }
        let (overdue, prompt): (Vec<NodeId>, Vec<NodeId>) =
            stored.witnesses.iter().partition(|&&it| witnesses.is_overdue(now, it));
        if let Some(node) = overdue.first().filter(|_| prompt.len() <= overdue.len() + 2) {
            let problem = "does not answer, and no other can be spared";
            return Some((format!("a witness of the store {problem}: node {node}"), false));
        }
        // An operator who sees no problem may take the next disk away.
        let unmended = self.bystanders.first_unmended(cx, witnesses);
        if let Some(node) = unmended.filter(|node| !stored.witnesses.contains(node)) {
            let excuse = witnesses.excuse(node, stored);
            return Some((format!("a node lacks the store's record: {excuse}"), false));
        }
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

/// If a majority of `wanted` would not outlive some zone, a group that does, with as few of the `unheard` as that takes.
/// Where zones are too few for that, each machine counts as one.
fn outliving_a_zone(
    zones: &Zones,
    current: &Nodes,
    wanted: &Nodes,
    unheard: impl Iterator<Item = NodeId> + Clone,
) -> Option<Nodes> {
    let (machines, all) = (Zones::default(), wanted.iter().copied().chain(unheard.clone()));
    let zones = if zones.are_enough_among(all) { zones } else { &machines };
    if zones.spare_a_majority(wanted.iter().copied()) {
        return None;
    }
    let mut nodes = Vec::from_iter(wanted.iter().copied());
    nodes.sort_by_key(|node| !current.contains(node));
    let most = current.len().max(wanted.len());
    // It may be enough to leave some out, as while only some of the newcomers have the record.
    let none = (!planted("take the newcomers as they are ready")).then_some(None);
    none.into_iter().chain(unheard.map(Some)).find_map(|node| {
        let is_new_zone = |node: &NodeId| nodes.iter().all(|&it| !zones.are_shared(it, *node));
        nodes.extend(node.filter(is_new_zone));
        let voters = zones.choose_voters(nodes.iter().copied(), most);
        zones.spare_a_majority(voters.iter().copied()).then(|| Nodes::from_iter(voters))
    })
}
