//! From a failure to a new world-line.
//!
//! Any consistent cut is a safe place to return to, so the only question is how much to spare.
//! Workers are asked to flush: to stop, and persist what they have. Every version that does not
//! depend on a lost one then falls inside the greatest cut, and its sessions notice nothing. Under
//! dense traffic everything depends on the failed shards, so nobody is waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Now, Recovery, ShardId, Time};
use tidemark_proto::{
    Change, CoordinatorToNode, Links, Phase, Placement, ShardState, Stage, WorkerId,
};

use super::Leader;

/// The longest that a rollback waits for disks, to spare more.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_LOGGED_CAUSES: usize = 8;

/// A rollback that has been decided on, and waits for a flush.
pub(super) struct Failure {
    shards: BTreeSet<ShardId>,
    /// What went wrong with each failed worker.
    causes: BTreeMap<WorkerId, &'static str>,
    awaited: BTreeSet<WorkerId>,
    flushed: BTreeSet<WorkerId>,
    deadline: Time,
}

impl Failure {
    pub fn is_flushing(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn note_flushed(&mut self, worker: WorkerId) {
        self.flushed.insert(worker);
    }
}

impl Leader {
    pub(super) fn review_failures(&mut self, now: Now, links: &mut Links) {
        if self.failure.is_none() {
            self.hand_over_released(now.time);
        }
        let failed = self.failed_shards(now.time);
        let mut failure = match self.failure.take() {
            Some(failure) => failure,
            None if failed.is_empty() || self.is_gathering(now.time) => return,
            None => self.begin_failure(now.time, &failed, links),
        };
        for (shard, cause) in failed {
            failure.shards.insert(shard);
            failure.causes.insert(self.view.layout.owner(shard), cause);
        }
        let is_done =
            |worker| failure.flushed.contains(worker) || failure.causes.contains_key(worker);
        if now.time >= failure.deadline || failure.awaited.iter().all(is_done) {
            self.roll_back(now, failure);
        } else {
            self.failure = Some(failure);
        }
    }

    /// The shards in service whose memory is gone, or out of reach, or cannot be made durable.
    fn failed_shards(&self, now: Time) -> Vec<(ShardId, &'static str)> {
        let layout = &self.view.layout;
        let mut causes: BTreeMap<_, _> =
            self.silent_workers(now).map(|worker| (worker, "went silent")).collect();
        let lacking = self.unadmitted().filter(|join| !self.has_every_tail(join));
        for join in lacking.filter(|_| !planted("rejoin with no rollback")) {
            causes.insert(join.worker, "restarted");
            let workers = layout.nodes.get(&join.worker.node).map_or(0, |node| node.workers.len());
            if workers != usize::from(join.node_workers) {
                let siblings = (0..workers as u16).map(|index| WorkerId { index, ..join.worker });
                causes.extend(siblings.map(|worker| (worker, "restarted")));
            }
        }
        causes.extend(layout.forgotten_owners().map(|owner| (owner, "ran at another address")));
        let stalled = self.stalled_shards(now);
        let cause_of = |shard: ShardId| {
            let is_stalled = stalled.contains(&shard);
            let of_worker =
                (!causes.is_empty()).then(|| causes.get(&layout.owner(shard))).flatten();
            if is_stalled {
                reached("coordinator: evicts a stalled shard");
            }
            let state = self.heard[shard.index()].state.as_ref();
            let is_abandoned = state.is_some_and(|state| state.stage == Stage::Abandoned)
                && !self.awaits_dead_replica_host(now, shard);
            if is_abandoned {
                reached("coordinator: rolls back for a tail that cannot be persisted");
            }
            (of_worker.copied())
                .or(is_abandoned.then_some("could not persist what its predecessor had run"))
                .or(is_stalled.then_some("could not persist its log"))
        };
        let at_risk = self.in_service().filter(|&shard| self.last_version(shard).is_none());
        at_risk.filter_map(|shard| Some((shard, cause_of(shard)?))).collect()
    }

    /// Once a worker of a silent machine costs a rollback, the others go with it. They only spoke a
    /// little later, and would each cost one of their own. A worker that serves nothing costs none.
    /// Likewise, workers whose links are too slow go together.
    fn silent_workers(&self, now: Time) -> impl Iterator<Item = WorkerId> + '_ {
        let layout = &self.view.layout;
        let members = || layout.members().map(|(worker, _)| worker);
        let lost: BTreeSet<_> = members().filter(|&it| self.roster.is_lost(now, it)).collect();
        let owners = self.in_service().take_while(|_| !lost.is_empty()).map(|it| layout.owner(it));
        let nodes: BTreeSet<_> = owners.filter(|it| lost.contains(it)).map(|it| it.node).collect();
        let is_for_slowness =
            lost.iter().any(|&it| nodes.contains(&it.node) && self.roster.is_out_of_reach(now, it));
        members().filter(move |&it| {
            lost.contains(&it)
                || (nodes.contains(&it.node) && self.roster.is_fading(now, it))
                || (is_for_slowness && self.roster.is_link_slow(it))
        })
    }

    /// Once one shard has stalled for too long, those that are halfway there go with it. They share
    /// its disk and only report at other moments, and a rollback would restart their clocks. So do
    /// idle shards on the same disks, since the next write to each would cost another rollback.
    ///
    /// An adopted shard is the judge of its own progress, which includes reading files.
    fn stalled_shards(&self, now: Time) -> BTreeSet<ShardId> {
        let Some(limit) = self.config.evict_stalled_after else { return BTreeSet::new() };
        let states = || {
            let states = self.in_service().filter_map(|it| self.heard[it.index()].state.as_ref());
            states.filter(|state| state.stage != Stage::Adopted)
        };
        let disks = |state: &ShardState| -> BTreeSet<_> {
            state.copies.iter().map(|copy| copy.node).collect()
        };
        let is_at_fault = |state: &&ShardState| !self.awaits_dead_replica_host(now, state.shard);
        let overdue = states().filter(|state| state.stalled_for > limit);
        let stalled_disks: BTreeSet<_> = overdue.filter(is_at_fault).map(disks).collect();
        if stalled_disks.is_empty() {
            return BTreeSet::new();
        }
        let would_stall = |state: &ShardState| {
            let is_idle = now - self.heard[state.shard.index()].persisted.1 > limit / 2;
            let takes_writes = state.stage == Stage::Serving && !state.is_read_only;
            is_idle && takes_writes && stalled_disks.contains(&disks(state))
        };
        let stalled = states().filter(|state| state.stalled_for > limit / 2 || would_stall(state));
        stalled.filter(is_at_fault).map(|state| state.shard).collect()
    }

    /// Whether a copy on another node takes no blocks because its worker is still being freed.
    /// A new leader takes a lease to hear of that, whereas a shard's owner has timed the whole stall.
    fn awaits_dead_replica_host(&self, now: Time, shard: ShardId) -> bool {
        let Placement { owner, copies, .. } = self.placement(shard);
        let mut others = copies.iter().filter(|&node| node != owner);
        let is_new = now - self.since < self.view.settings.lease;
        let is_freed =
            |node| self.roster.is_being_freed(now, self.view.layout.worker_on(node, shard));
        others.any(|&node| is_new || is_freed(node))
    }

    pub(super) fn in_service(&self) -> impl Iterator<Item = ShardId> + '_ {
        let placements = ShardId::all(self.view.settings.shards).zip(&self.view.layout.shards);
        placements.filter(|(_, at)| !matches!(at.phase, Phase::Loading(_))).map(|(shard, _)| shard)
    }

    /// A new leader waits a moment for everyone, so that a restart of the whole cluster is one
    /// rollback and not one for each worker.
    fn is_gathering(&self, now: Time) -> bool {
        let has_joined = |worker| self.roster.workers.get(&worker).is_some_and(|p| p.has_answered);
        let is_known = |worker| has_joined(worker) || self.roster.is_lost(now, worker);
        now - self.since < self.view.settings.lease
            && !self.view.layout.members().all(|(worker, _)| is_known(worker))
    }

    fn begin_failure(&self, now: Time, failed: &[(ShardId, &str)], links: &mut Links) -> Failure {
        let layout = &self.view.layout;
        let shards: BTreeSet<ShardId> = failed.iter().map(|&(shard, _)| shard).collect();
        let may_be_spared = |shard: &ShardId| {
            let mut runs = self.heard[shard.index()].deps.runs();
            let is_failed = |run: std::ops::Range<usize>| {
                shards
                    .range(ShardId(run.start as u16)..)
                    .next()
                    .is_some_and(|s| s.index() < run.end)
            };
            !shards.contains(shard) && !runs.any(is_failed)
        };
        let owners = self.in_service().filter(may_be_spared).map(|shard| layout.owner(shard));
        let is_connected = |worker: &WorkerId| {
            self.roster.admitted(layout, *worker).is_some_and(|presence| presence.link.is_some())
        };
        let awaited: BTreeSet<WorkerId> = owners.filter(is_connected).collect();
        // A worker that has not yet heard of this world-line would ignore the request.
        let is_announced = self.announced.frontier.worldline == self.view.frontier.worldline;
        let awaited = if is_announced { awaited } else { BTreeSet::new() };
        if !awaited.is_empty() {
            reached("coordinator: asks for a flush");
            links.broadcast(
                self.roster.links(),
                &CoordinatorToNode::Flush(self.view.frontier.worldline),
            );
        }
        let (causes, flushed) = (BTreeMap::new(), BTreeSet::new());
        Failure { shards, causes, awaited, flushed, deadline: now + FLUSH_TIMEOUT }
    }

    /// The recovery cut, the new world-line and the failed shards' fate all go in one swap.
    fn roll_back(&mut self, now: Now, mut failure: Failure) {
        // A flushed shard runs nothing more, so it holds back nobody who rounded up to it.
        let is_flushed = |shard: &ShardId| {
            !failure.shards.contains(shard)
                && failure.flushed.contains(&self.view.layout.owner(*shard))
        };
        for shard in self.in_service().filter(is_flushed).collect::<Vec<_>>() {
            reached("coordinator: a flush closes a shard");
            self.finder.close(shard, self.highest);
        }
        // One whose owner has stopped could not follow into the next world-line.
        let ended: Vec<_> =
            self.in_service().filter(|&it| self.last_version(it).is_some()).collect();
        ended.iter().for_each(|&shard| self.finder.close(shard, self.highest));
        failure.shards.extend(ended);
        self.find_cut();
        self.finder.roll_back();
        let (ended, cut) = (self.view.frontier.worldline, self.finder.cut().clone());
        (self.highest, self.demand) = (cut.highest().next(), Default::default());
        let recovery = Recovery::new(cut, now.wall).with_failed(&failure.shards);
        self.decide(Change::RolledBack(ended, Arc::new(recovery)));
        for &shard in &failure.shards {
            self.assign(now.time, shard, self.view.layout.shards[shard.index()].owner);
        }
        for &worker in failure.causes.keys() {
            self.roster.strike(now.time, worker);
        }
        let causes = failure
            .causes
            .iter()
            .take(MAX_LOGGED_CAUSES)
            .map(|(worker, cause)| format!("{worker} {cause}"));
        tracing::warn!(
            worldline = ended.next().0,
            failed_workers = failure.causes.len(),
            failed_shards = failure.shards.len(),
            flushed_workers = failure.flushed.len(),
            "rolling back, because {}",
            causes.collect::<Vec<_>>().join(", ")
        );
    }

    /// A released shard has had everything committed, so it leaves service with no rollback.
    fn hand_over_released(&mut self, now: Time) {
        let released = |shard: ShardId| {
            let stage = &self.heard[shard.index()].state.as_ref()?.stage;
            matches!(stage, Stage::Released | Stage::Vacated).then(|| (shard, stage.clone()))
        };
        for (shard, stage) in self.in_service().filter_map(released).collect::<Vec<_>>() {
            let &Placement { owner, phase, migration_target, .. } = self.placement(shard);
            if let Some(migration_target) = migration_target.filter(|_| stage == Stage::Vacated) {
                reached("coordinator: migrates a shard to another worker");
                tracing::info!(%shard, node = %owner, worker = migration_target.index, "migrating to a quieter worker");
                self.shift(shard, migration_target);
            }
            self.assign(now, shard, if let Phase::Leaving { to } = phase { to } else { owner });
        }
    }
}
