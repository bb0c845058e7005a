//! What is wrong with a shard, in words for an operator.

use std::time::Duration;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::problems::CLOSED_AS_STANDBY;
use tidemark_proto::{CopyState, CopyStatus, Phase, RestoreId, Risk, ShardState, Stage};

use super::losses::LoadFailures;
use super::may_enter_service;
use super::moves::Moves;
use crate::leader::context::Context;
use crate::leader::health::{CopyFault, NOTABLE_LAG_BYTES};

/// A disk slower than this is worth an operator's attention.
pub const NOTABLE_STALL: Duration = Duration::from_secs(1);

const UNFINISHED_RESTORE: &str =
    "closed to clients until a restore finishes; if none is running, run `tidemark restore` again";
const SOME_SHARDS: &str =
    ", with the same --shards, or `tidemark accept lost-shards` to leave those empty";
const SWITCHING_OVER: &str = "closed to clients for a switchover; if none is running, run `tidemark switchover` again, or with --undo";
const AWAITS_ARCHIVE: &str =
    "closed to clients until the archive shows that no standby has taken this cluster's place";
const REPLACED: &str = "closed to clients for good, since a standby has taken this cluster's place";

pub struct Problems<'a> {
    pub(super) cx: &'a Context,
    pub(super) failures: &'a LoadFailures,
    pub(super) moves: &'a Moves,
    pub(super) stops_allow: bool,
}

impl Problems<'_> {
    pub fn of(&self, now: Time, shard: ShardId) -> Option<String> {
        let problem = self.own(now, shard)?;
        Some(match self.failures.is_lost(self.cx, now, shard) {
            true => format!("{problem}. {}", Risk::LostShard(shard).advice()),
            false => problem,
        })
    }

    fn own(&self, now: Time, shard: ShardId) -> Option<String> {
        let layout = &self.cx.view.layout;
        let (placement, worker) = (&layout.shards[shard.index()], layout.owner(shard));
        if self.cx.roster.is_link_slow(worker) {
            return Some(format!(
                "waiting for {worker}, whose link to the coordinator is too slow for a lease"
            ));
        }
        if !self.cx.roster.is_up(now, layout, worker) {
            return Some(format!("waiting for {worker}, which is down"));
        }
        let state = self.cx.heard[shard.index()].state.as_ref();
        let state = match (state.map(|state| (state, &state.stage)), placement.phase) {
            (Some((_, Stage::Unloadable(reason))), _) => {
                let of_disk = self
                    .cx
                    .disks
                    .problem(worker.node)
                    .filter(|_| self.cx.disks.awaits_operator(worker.node));
                return Some(of_disk.map_or(reason.clone(), |it| format!("{reason}; {it}")));
            }
            (Some((_, Stage::Loaded)), Phase::Loading(_))
                if !self.cx.disks.may_serve(worker.node) || self.cx.disks.may_all_be_old() =>
            {
                return self.cx.disks.problem(worker.node);
            }
            (Some((state, Stage::Loading)), _) if !state.copies.is_empty() => {
                let reasons = state.copies.iter().filter_map(copy_problem).collect::<Vec<_>>();
                return Some(format!("loaded, and waiting for its copies: {}", reasons.join("; ")));
            }
            (Some((_, Stage::Loaded)), Phase::Loading(_))
                if !may_enter_service(self.cx, now, shard, self.stops_allow) =>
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
        if let Some(restore) = &self.cx.announced.restore {
            let advice = format!(". {}", Risk::NoArchive.advice());
            let (why, flag) = match restore.id {
                RestoreId::STARTED => (AWAITS_ARCHIVE, &advice[..]),
                RestoreId::RESUMED => (AWAITS_ARCHIVE, ""),
                id if id.is_of_standby() => (CLOSED_AS_STANDBY, ""),
                RestoreId::REPLACED => (REPLACED, ""),
                id if id.is_of_switchover() => (SWITCHING_OVER, ""),
                id if id.is_of_some_shards() => (UNFINISHED_RESTORE, SOME_SHARDS),
                _ => (UNFINISHED_RESTORE, ""),
            };
            // Such a problem may be what stopped the restore, and would stop the next.
            let also = self.durability_problem(now, shard, state).map(|it| format!("; {it}"));
            return Some(format!("{why}{flag}{}", also.unwrap_or_default()));
        }
        if let Some(to) = self.moves.target_of(shard) {
            let why = state.copies.iter().filter(|copy| copy.node == to).find_map(copy_problem);
            let why = why.map(|why| format!(": {why}")).unwrap_or_default();
            return Some(format!("about to move to node {to}{why}"));
        }
        let lease = self.cx.roster.lacks_lease(worker).then(|| {
            format!(
                "{worker} answers nothing, since its leases come too late; check the coordinator's \
                 store and the network"
            )
        });
        let path = self.cx.verdicts(now).complainer(worker).map(|node| {
            format!("a gateway cannot reach {worker}, as node {node} reports; check the network")
        });
        let all = [lease, self.durability_problem(now, shard, state), path];
        all.into_iter().flatten().reduce(|first, second| format!("{first}; {second}"))
    }

    /// What is wrong with the copies of a shard that serves.
    fn durability_problem(&self, now: Time, shard: ShardId, state: &ShardState) -> Option<String> {
        let (layout, placement) = (&self.cx.view.layout, self.cx.placement(shard));
        let trouble = || self.copy_problems(now, shard, state.copies.iter());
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
        if state.holders.len() < self.cx.view.settings.copies {
            let why = trouble().unwrap_or_else(|| "the others are catching up".to_owned());
            return Some(format!(
                "only {} copies hold all that is committed: {why}",
                state.holders.len()
            ));
        }
        let is_up = |node: NodeId| self.cx.roster.is_up(now, layout, layout.worker_on(node, shard));
        let is_good = |copy: &&CopyStatus| {
            copy_problem(copy).is_none()
                && self.cx.verdicts(now).is_current(shard, copy.node)
                && self.cx.vouched_state(shard, copy.node).is_some()
        };
        let (good, full) =
            (state.copies.iter().filter(is_good).count(), self.cx.view.settings.full_copies());
        let is_in_one_zone = || {
            let is_outside = |node| !self.cx.domains.share_a_zone(node, placement.owner);
            full > 1
                && self.cx.view.in_one_zone.contains(&shard)
                && layout.nodes.iter().any(|(&node, it)| !it.is_draining && is_outside(node))
        };
        if good >= full && is_in_one_zone() {
            return Some(
                "confirming writes in one zone, until a node in another has its log".into(),
            );
        }
        (good < full).then(|| {
            // A dead node's copy stays placed until its replacement is whole, so that one's trouble matters most.
            let down = placement.copies.iter().filter(|&&node| !is_up(node));
            let others =
                self.copy_problems(now, shard, state.copies.iter().filter(|it| is_up(it.node)));
            let why = (down.map(|node| format!("node {node} is down")).chain(others))
                .reduce(|first, second| format!("{first}; {second}"));
            format!("{good} of {full} copies: {}", why.unwrap_or("one is being added".to_owned()))
        })
    }

    /// What is wrong with each copy, and whether the operator has to do something about it.
    fn copy_problems<'c>(
        &self,
        now: Time,
        shard: ShardId,
        copies: impl Iterator<Item = &'c CopyStatus>,
    ) -> Option<String> {
        let verdicts = self.cx.verdicts(now);
        let describe =
            |copy @ &CopyStatus { node, .. }: &CopyStatus| match verdicts.copy_fault(shard, node) {
                Some(CopyFault::Path) => {
                    Some(format!("its owner cannot reach node {node}; check the network"))
                }
                Some(CopyFault::Disk) => {
                    copy_problem(copy).or(Some(format!("the disk of node {node} takes no writes")))
                }
                _ => copy_problem(copy),
            };
        let mut problems: Vec<_> = copies.filter_map(describe).collect();
        let placed = &self.cx.view.layout.shards[shard.index()].copies;
        let sound = placed.iter().filter(|&&node| !verdicts.is_condemned(shard, node)).count();
        if !problems.is_empty() && sound < placed.len().min(self.cx.view.settings.full_copies()) {
            problems.push("no other node can take the copy, so mend the disk or add a node".into());
        }
        (!problems.is_empty()).then(|| problems.join("; "))
    }
}

fn copy_problem(
    CopyStatus { node, state, lag_bytes, late_bytes, .. }: &CopyStatus,
) -> Option<String> {
    Some(match state {
        CopyState::Current if *late_bytes < NOTABLE_LAG_BYTES => return None,
        CopyState::Current => format!("node {node} is {lag_bytes} bytes behind"),
        CopyState::Opening => format!("node {node} has not answered"),
        CopyState::Reading => format!("node {node} is reading its files"),
        CopyState::Refilling => format!("node {node} is being refilled"),
        CopyState::Failed(reason) => format!("node {node} failed: {reason}"),
    })
}
