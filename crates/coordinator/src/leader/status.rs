//! The cluster's state for an operator, with whatever is wrong put into words.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::problems::no_taker;
use tidemark_proto::{
    ClusterStatus, CoordinatorToOperator, CopyState, CopyStatus, Link, Links, Phase, ShardState,
    ShardStatus, Stage, WorkerStatus,
};

use super::Leader;

/// A disk slower than this is worth an operator's attention.
const NOTABLE_STALL: Duration = Duration::from_secs(1);
/// A copy further behind than this is not counted as a full one.
pub(super) const NOTABLE_LAG_BYTES: u64 = 16 << 20;
/// How many shards an answer to `GetHealth` describes.
const MAX_TROUBLED_SHARDS: usize = 16;

const UNFINISHED_RESTORE: &str =
    "closed to clients until a restore finishes; if none is running, run `tidemark restore` again";

impl Leader {
    /// Shards that do not serve come first, so an answer without one says that all do.
    pub(super) fn tell_health(&self, now: Time, askers: BTreeMap<Link, NodeId>, links: &mut Links) {
        if askers.is_empty() {
            return;
        }
        let mut status = self.status(now);
        status.shards.retain(|shard| shard.problem.is_some() || !shard.serves());
        status.shards.sort_by_key(ShardStatus::serves);
        status.shards.truncate(MAX_TROUBLED_SHARDS);
        status.shards.sort_by_key(|shard| shard.shard);
        let all = std::mem::take(&mut status.workers);
        for (link, node) in askers {
            let workers = all.iter().filter(|it| it.worker.node == node).cloned().collect();
            let answer = ClusterStatus { workers, ..status.clone() };
            links.send(link, &CoordinatorToOperator::Status(Box::new(answer)));
        }
    }

    /// Gives only what has been announced, so nothing in it can later be taken back.
    pub(super) fn status(&self, now: Time) -> ClusterStatus {
        let layout = &self.announced.layout;
        let mut shards: Vec<_> =
            ShardId::all(layout.shards.len()).map(|shard| self.shard_status(now, shard)).collect();
        if let Some((problem, is_blocking)) = self.witness_problem(now) {
            for shard in shards.iter_mut().filter(|it| is_blocking || it.problem.is_none()) {
                shard.problem = Some(problem.clone());
            }
        }
        // `drain` waits for these words to go, so no other problem may hide them.
        if let Some(needed) = self.needed_witnesses() {
            for shard in &mut shards {
                let both = shard.problem.take().map(|own| format!("{own}; {needed}"));
                shard.problem = both.or_else(|| Some(needed.clone()));
            }
        }
        if let Some(why) = self.why_drains_wait() {
            let is_draining = |node| layout.nodes.get(&node).is_some_and(|it| it.is_draining);
            for shard in shards.iter_mut().filter(|it| is_draining(it.placement.owner)) {
                let both = shard.problem.take().map(|own| format!("{own}; {why}"));
                shard.problem = both.or_else(|| Some(why.clone()));
            }
        }
        if let Some(problem) = &self.store_problem {
            for shard in &mut shards {
                let own = shard.problem.as_deref().unwrap_or("serving with the witnesses alone");
                shard.problem = Some(format!("{own}; {problem}"));
            }
        }
        let workers = layout.members().map(|(worker, member)| WorkerStatus {
            worker,
            member,
            is_up: self.roster.is_up(now, layout, worker),
        });
        let draining = layout.nodes.iter().filter(|(_, node)| node.is_draining);
        ClusterStatus {
            healthy: self.failure.is_none() && shards.iter().all(|shard| shard.problem.is_none()),
            worldline: self.announced.frontier.worldline,
            settings: self.announced.settings.clone(),
            leader: self.config.node,
            draining: draining.map(|(&id, _)| id).collect(),
            last_witnesses: self.last_witnesses(),
            workers: workers.collect(),
            shards,
            readings: self.readings.clone(),
            lost_operations: self.lost.total(),
        }
    }

    /// Says so if, with one copy, every node that is not draining has a shard that does not load.
    fn why_drains_wait(&self) -> Option<String> {
        let layout = &self.view.layout;
        if self.view.settings.copies > 1 {
            return None;
        }
        let is_unloadable = |shard: &ShardId| {
            let state = self.heard[shard.index()].state.as_ref();
            state.is_some_and(|it| matches!(it.stage, Stage::Unloadable(_)))
        };
        let unloadable = ShardId::all(layout.shards.len()).filter(is_unloadable);
        let by_owner: BTreeMap<_, _> =
            unloadable.map(|shard| (self.placement(shard).owner, shard)).collect();
        let staying = layout.nodes.iter().filter(|(_, it)| !it.is_draining);
        let barred: Option<Vec<_>> =
            staying.map(|(node, _)| by_owner.get_key_value(node)).collect();
        barred?.first().map(|&(&node, &shard)| no_taker(node, shard))
    }

    fn shard_status(&self, now: Time, shard: ShardId) -> ShardStatus {
        let (problem, placement) =
            (self.problem(now, shard), &self.announced.layout.shards[shard.index()]);
        let is_settled = problem.is_none() && placement.phase == Phase::Serving;
        let before_migration = self.state_before_migration(now, shard).filter(|_| !is_settled);
        let is_migrating = before_migration.is_some();
        let state = before_migration.or(self.heard[shard.index()].state.as_ref()).cloned();
        let committed = self.announced.frontier.cut[shard];
        let persisted = self.finder.persisted(shard);
        ShardStatus {
            shard,
            worker: self.announced.layout.owner(shard),
            placement: placement.clone(),
            version: state.as_ref().map_or(persisted, |state| state.version).max(persisted.next()),
            persisted,
            committed,
            state,
            problem: problem.filter(|_| !is_migrating),
            is_migrating,
        }
    }

    /// A local migration takes a shard out of service for some milliseconds, and its new owner then
    /// opens the copies again. That is no problem if the shard had none before, unless it drags on
    /// or something else happens to one of its copies.
    fn state_before_migration(&self, now: Time, shard: ShardId) -> Option<&ShardState> {
        let start = self.balance.routine_migration(now, shard)?;
        let layout = &self.view.layout;
        let is_undisturbed = |&node: &NodeId| {
            let worker = layout.worker_on(node, shard);
            self.roster.is_up(now, layout, worker)
                && self
                    .roster
                    .admitted(layout, worker)
                    .is_some_and(|it| it.admitted < start.revision)
        };
        let is_bad =
            |copy: &CopyStatus| matches!(copy.state, CopyState::Failed(_) | CopyState::Refilling);
        let has_failed = |state: &ShardState| {
            matches!(state.stage, Stage::Unloadable(_))
                || state.stalled_for > NOTABLE_STALL
                || state.copies.iter().any(is_bad)
        };
        let is_routine = self.announced.restore.is_none()
            && self.placement(shard).copies.iter().all(is_undisturbed)
            && !self.heard[shard.index()].state.as_ref().is_some_and(has_failed);
        is_routine.then_some(&start.state)
    }

    pub(super) fn problem(&self, now: Time, shard: ShardId) -> Option<String> {
        let layout = &self.view.layout;
        let (placement, worker) = (&layout.shards[shard.index()], layout.owner(shard));
        if self.roster.is_link_slow(worker) {
            return Some(format!(
                "waiting for {worker}, whose link to the coordinator is too slow for a lease"
            ));
        }
        if !self.roster.is_up(now, layout, worker) {
            return Some(format!("waiting for {worker}, which is down"));
        }
        let state = self.heard[shard.index()].state.as_ref();
        let state = match (state.map(|state| (state, &state.stage)), placement.phase) {
            (Some((_, Stage::Unloadable(reason))), _) => {
                let of_disk = self
                    .disks
                    .problem(worker.node)
                    .filter(|_| self.disks.awaits_operator(worker.node));
                return Some(of_disk.map_or(reason.clone(), |it| format!("{reason}; {it}")));
            }
            (Some((_, Stage::Loaded)), Phase::Loading(_)) if !self.disks.may_serve(worker.node) => {
                return self.disks.problem(worker.node);
            }
            (Some((state, Stage::Loading)), _) if !state.copies.is_empty() => {
                let reasons = state.copies.iter().filter_map(copy_problem).collect::<Vec<_>>();
                return Some(format!("loaded, and waiting for its copies: {}", reasons.join("; ")));
            }
            (Some((_, Stage::Loaded)), Phase::Loading(_))
                if !self.may_enter_service(now, shard) =>
            {
                return Some("loaded, and waiting for nodes that are stopped or down".to_owned());
            }
            (Some((_, Stage::Adopted | Stage::Abandoned)), _) => {
                return Some(format!("{worker} has restarted, and is saving what it had answered"));
            }
            (_, Phase::Leaving { to }) if to == placement.owner => {
                return Some("migrating to a quieter worker".to_owned());
            }
            (_, Phase::Leaving { to }) => return Some(format!("moving to node {to}")),
            (Some((state, Stage::Serving)), Phase::Serving) => state,
            (None, Phase::Serving) => return Some(format!("{worker} has not reported yet")),
            _ => return Some(format!("loading on node {}", placement.owner)),
        };
        if self.announced.restore.is_some() {
            // Such a problem may be what stopped the restore, and would stop the next.
            let also = self.durability_problem(now, shard, state).map(|it| format!("; {it}"));
            return Some(format!("{UNFINISHED_RESTORE}{}", also.unwrap_or_default()));
        }
        if let Some(to) = self.plans.move_of(shard) {
            let why = state.copies.iter().filter(|copy| copy.node == to).find_map(copy_problem);
            let why = why.map(|why| format!(": {why}")).unwrap_or_default();
            return Some(format!("about to move to node {to}{why}"));
        }
        let both = [self.durability_problem(now, shard, state), self.reach_problem(worker)];
        both.into_iter().flatten().reduce(|first, second| format!("{first}; {second}"))
    }

    /// What is wrong with the copies of a shard that serves.
    fn durability_problem(&self, now: Time, shard: ShardId, state: &ShardState) -> Option<String> {
        let (layout, placement) = (&self.view.layout, self.placement(shard));
        let trouble = || self.copy_problems(shard, &state.copies);
        if state.stalled_for > NOTABLE_STALL {
            let why = trouble()
                .unwrap_or_else(|| format!("the disk of node {} is slow", placement.owner));
            return Some(format!(
                "nothing persisted for {} ms: {why}",
                state.stalled_for.as_millis()
            ));
        }
        if state.is_read_only {
            let why = trouble().unwrap_or_else(|| "its disks are being checked".to_owned());
            return Some(format!("serving only reads, until a disk takes writes: {why}"));
        }
        if state.is_disk_full {
            return Some(
                "serving only reads and deletions: its disks have just the room that a snapshot \
                 needs; delete some keys or free some space"
                    .to_owned(),
            );
        }
        // A copy that follows the log may still lag, and an operator who sees no problem may take
        // the next disk away.
        if state.holders.len() < self.view.settings.copies {
            let why = trouble().unwrap_or_else(|| "the others are catching up".to_owned());
            return Some(format!(
                "only {} copies hold all that is committed: {why}",
                state.holders.len()
            ));
        }
        let is_up = |node: NodeId| self.roster.is_up(now, layout, layout.worker_on(node, shard));
        let is_good = |copy: &&CopyStatus| {
            copy_problem(copy).is_none()
                && is_up(copy.node)
                && self.vouched_state(shard, copy.node).is_some()
        };
        let (good, full) =
            (state.copies.iter().filter(is_good).count(), self.view.settings.full_copies());
        (good < full).then(|| {
            let down = placement.copies.iter().find(|&&node| !is_up(node));
            let why = down.map(|node| format!("node {node} is down")).or_else(trouble);
            format!("{good} of {full} copies: {}", why.unwrap_or("one is being added".to_owned()))
        })
    }

    /// What is wrong with each copy, and whether the operator has to do something about it.
    fn copy_problems(&self, shard: ShardId, copies: &[CopyStatus]) -> Option<String> {
        let mut problems: Vec<_> = copies.iter().filter_map(copy_problem).collect();
        let placed = &self.view.layout.shards[shard.index()].copies;
        let sound = placed.iter().filter(|&&node| !self.ailments.is_condemned(shard, node)).count();
        if !problems.is_empty() && sound < placed.len().min(self.view.settings.full_copies()) {
            problems.push("no other node can take the copy, so mend the disk or add a node".into());
        }
        (!problems.is_empty()).then(|| problems.join("; "))
    }
}

fn copy_problem(CopyStatus { node, state, lag_bytes }: &CopyStatus) -> Option<String> {
    Some(match state {
        CopyState::Current if *lag_bytes < NOTABLE_LAG_BYTES => return None,
        CopyState::Current => format!("node {node} is {lag_bytes} bytes behind"),
        CopyState::Opening => format!("node {node} has not answered"),
        CopyState::Reading => format!("node {node} is reading its files"),
        CopyState::Refilling => format!("node {node} is being refilled"),
        CopyState::Failed(reason) => format!("node {node} failed: {reason}"),
    })
}
