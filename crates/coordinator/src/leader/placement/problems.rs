//! What is wrong with a shard, in words for an operator.

use std::time::Duration;

use tidemark_dpr::{NodeId, ShardId};
use tidemark_proto::{CopyState, CopyStatus, Phase, ShardState, Stage};

use super::{Faults, Loads, Moves};
use crate::leader::context::Context;

/// A disk slower than this is worth an operator's attention.
pub(super) const NOTABLE_STALL: Duration = Duration::from_secs(1);
/// A copy further behind than this is not counted as a full one.
pub(super) const NOTABLE_LAG_BYTES: u64 = 16 << 20;
const UNFINISHED_RESTORE: &str =
    "closed to clients until a restore finishes; if none is running, run `tidemark restore` again";

pub(super) struct Diagnosis<'a> {
    pub cx: &'a Context,
    pub loads: &'a Loads,
    pub moves: &'a Moves,
    pub faults: &'a Faults,
}

impl Diagnosis<'_> {
    pub fn problem(&self, shard: ShardId) -> Option<String> {
        let cx = self.cx;
        let (placement, worker) = (cx.placement(shard), cx.owner(shard));
        if !cx.is_up(worker) {
            return Some(format!("waiting for {worker}, which is down or cut off"));
        }
        let state = cx.state(shard);
        let state = match (state.map(|state| (state, &state.stage)), placement.phase) {
            (Some((_, Stage::Unloadable(reason))), _) => {
                return Some(self.load_problem(shard, reason));
            }
            (Some((state, Stage::Loading)), _) if !state.copies.is_empty() => {
                let reasons = state.copies.iter().filter_map(copy_problem).collect::<Vec<_>>();
                return Some(format!("loaded, and waiting for its copies: {}", reasons.join("; ")));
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
        if cx.announced.restore.is_some() {
            let why = self.durability_problem(shard, state).map(|it| format!("; also {it}"));
            return Some(format!("{UNFINISHED_RESTORE}{}", why.unwrap_or_default()));
        }
        if let Some(to) = self.moves.target(shard) {
            let trouble = state.copies.iter().filter(|it| it.node == to).find_map(copy_problem);
            let why = trouble.map(|it| format!(": {it}")).unwrap_or_default();
            return Some(format!("about to move to node {to}{why}"));
        }
        self.durability_problem(shard, state)
    }

    /// Explains a shard that its owner cannot load. A disk is to blame only once every
    /// copy has been tried.
    fn load_problem(&self, shard: ShardId, reason: &str) -> String {
        let (cx, placement) = (self.cx, self.cx.placement(shard));
        let is_away = |it: &&NodeId| !cx.is_up_on(**it, shard);
        let away: Vec<_> =
            placement.copies.iter().filter(is_away).map(|it| format!("node {it}")).collect();
        if !away.is_empty() {
            format!(
                "waiting for {}, down or cut off with the other copies; start or reconnect them ({reason})",
                away.join(" and ")
            )
        } else if placement.copies.len() > 1
            && self.loads.has_every_copy_failed(shard, &placement.copies)
        {
            format!("no copy could be loaded, so restore this disk or another copy's ({reason})")
        } else {
            reason.to_owned()
        }
    }

    /// What is wrong with the copies of a shard that serves.
    fn durability_problem(&self, shard: ShardId, state: &ShardState) -> Option<String> {
        let (cx, placement) = (self.cx, self.cx.placement(shard));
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
        // A copy that follows the log may still lag, and an operator who sees no problem may take
        // the next disk away.
        if state.holders.len() < cx.view.settings.copies {
            let why = trouble().unwrap_or_else(|| "the others are catching up".to_owned());
            return Some(format!(
                "only {} copies hold all that is committed: {why}",
                state.holders.len()
            ));
        }
        let is_up = |node: NodeId| cx.is_up_on(node, shard);
        let is_good = |copy: &&CopyStatus| {
            copy_problem(copy).is_none()
                && is_up(copy.node)
                && cx.vouched_state(shard, copy.node).is_some()
        };
        let (good, full) =
            (state.copies.iter().filter(is_good).count(), cx.view.settings.full_copies());
        (good < full).then(|| {
            let down = placement.copies.iter().find(|&&node| !is_up(node));
            let why = down.map(|node| format!("node {node} is down or cut off")).or_else(trouble);
            format!("{good} of {full} copies: {}", why.unwrap_or("one is being added".to_owned()))
        })
    }

    /// What is wrong with each copy, and whether the operator has to do something about it.
    fn copy_problems(&self, shard: ShardId, copies: &[CopyStatus]) -> Option<String> {
        let mut problems: Vec<_> = copies.iter().filter_map(copy_problem).collect();
        let placed = &self.cx.placement(shard).copies;
        let sound = placed.iter().filter(|&&node| !self.faults.is_condemned(shard, node)).count();
        if !problems.is_empty() && sound < placed.len().min(self.cx.view.settings.full_copies()) {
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
