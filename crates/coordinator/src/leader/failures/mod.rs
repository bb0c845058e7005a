//! Which shards have failed, and why. [`health`](super::health) has the rule for a worker, and finds the
//! machines that should hand their shards over.
//!
//! One fault should cost one rollback. So once a lost worker has made a rollback certain, the shards
//! that the same fault would fail a little later are failed with it: those of every machine that has
//! restarted, has gone silent too or has yet to start, and those that have too few copies left to persist
//! anything.

mod gateways;

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{CopyStatus, Placement, ShardState, Stage, WorkerId};

pub(super) use self::gateways::Gateways;
use super::context::Context;

const WENT_SILENT: &str = "went silent";
const RESTARTED: &str = "restarted";
const IS_TOO_SLOW: &str = "is too slow to hand its shards over";
const IS_STRANDED: &str = "cannot reach its copies";
const HAS_NOT_JOINED: &str = "has not joined";
/// The one cause that is no fault of the shard's owner.
pub(super) const LOST_ITS_COPIES: &str = "has too few copies left";

/// The shards in service whose memory is gone, or out of reach, or cannot be made durable.
pub(super) fn failed_shards(cx: &Context, now: Time) -> Vec<(ShardId, &'static str)> {
    let layout = &cx.view.layout;
    let silent = silent_workers(cx, now);
    let mut causes: BTreeMap<_, _> = silent.iter().map(|&it| (it, WENT_SILENT)).collect();
    let lacking = cx.unadmitted().filter(|join| !cx.has_every_tail(join));
    for join in lacking.filter(|_| !planted("rejoin with no rollback")) {
        causes.insert(join.worker, RESTARTED);
        let workers = layout.nodes.get(&join.worker.node).map_or(0, |node| node.workers.len());
        if workers != usize::from(join.node_workers) {
            let siblings = (0..workers as u16).map(|index| WorkerId { index, ..join.worker });
            causes.extend(siblings.map(|worker| (worker, RESTARTED)));
        }
    }
    causes.extend(layout.forgotten_owners().map(|owner| (owner, "ran at another address")));
    let stalled = stalled_shards(cx, now);
    let at_risk = || cx.in_service().filter(|&shard| cx.last_version(shard).is_none());
    if !causes.is_empty() && at_risk().any(|shard| causes.contains_key(&layout.owner(shard))) {
        for worker in workers_of_earlier_runs(cx) {
            causes.entry(worker).or_insert(RESTARTED);
        }
        for worker in absent_workers(cx, now) {
            causes.entry(worker).or_insert(HAS_NOT_JOINED);
        }
    }
    let on_sick_machines = at_risk().filter(|&shard| is_on_sick_machine(cx, now, shard));
    let evicted: BTreeSet<_> = on_sick_machines.map(|shard| cx.placement(shard).owner).collect();
    let is_evicted = |shard| {
        evicted.contains(&cx.placement(shard).owner)
            && (cx.verdicts(now).has_well_copy(shard) || may_have_well_copy(cx, now, shard))
    };
    let cause_of = |shard: ShardId| {
        let is_stalled = stalled.contains(&shard);
        let of_worker = (!causes.is_empty()).then(|| causes.get(&layout.owner(shard))).flatten();
        if is_stalled {
            reached("coordinator: evicts a stalled shard");
        }
        let state = cx.heard[shard.index()].state.as_ref();
        let is_abandoned = state.is_some_and(|state| state.stage == Stage::Abandoned)
            && !awaits_dead_replica_host(cx, now, shard);
        if is_abandoned {
            reached("coordinator: rolls back for a tail that cannot be persisted");
        }
        (of_worker.copied())
            .or(is_abandoned.then_some("could not persist what its predecessor had run"))
            .or(is_stalled.then_some("could not persist its log"))
            .or_else(|| is_evicted(shard).then_some(IS_TOO_SLOW))
            .or_else(|| must_leave_its_owner(cx, now, shard).then_some(IS_STRANDED))
            .or_else(|| has_too_few_copies(cx, now, shard, &silent).then_some(LOST_ITS_COPIES))
    };
    at_risk().filter_map(|shard| Some((shard, cause_of(shard)?))).collect()
}

/// Whether the cause is that the worker is gone, and not that it or its disks work badly.
pub(super) fn is_loss(cause: &str) -> bool {
    [WENT_SILENT, RESTARTED].contains(&cause)
}

/// The recorded workers of nodes that have since been started again. They died with their supervisor.
fn workers_of_earlier_runs(cx: &Context) -> Vec<WorkerId> {
    let layout = &cx.view.layout;
    let runs: BTreeMap<_, _> = cx.unadmitted().map(|it| (it.worker.node, it.supervisor)).collect();
    let is_of_earlier_run = |worker: &WorkerId| {
        let join = cx.roster.admitted(layout, *worker).and_then(|it| it.join.as_ref());
        runs.get(&worker.node).is_some_and(|&run| match join {
            Some(join) => join.supervisor != run,
            // A new leader may never have heard the earlier run. One that it has heard may only be replacing a worker.
            None => {
                !cx.roster.workers_of(worker.node).filter_map(|it| it.join.as_ref()).any(|it| {
                    it.supervisor == run && (cx.is_on_record(it) || cx.has_every_tail(it))
                })
            }
        })
    };
    let members = layout.members().map(|(worker, _)| worker);
    members.filter(|it| !planted("fail each worker as it joins") && is_of_earlier_run(it)).collect()
}

/// Whether a machine has restarted, while another with shards in service is missing too. One fault may
/// have taken both, and within a lease the other is heard, or restarts, or is lost.
pub(super) fn may_more_have_failed(cx: &Context, now: Time, failed: &[(ShardId, &str)]) -> bool {
    let failed_nodes: BTreeSet<_> = failed
        .iter()
        .filter(|it| it.1 != LOST_ITS_COPIES)
        .map(|it| cx.placement(it.0).owner)
        .collect();
    let at_risk = cx.in_service().filter(|&shard| cx.last_version(shard).is_none());
    let nodes: BTreeSet<_> = at_risk.map(|shard| cx.placement(shard).owner).collect();
    failed.iter().any(|&(_, cause)| cause == RESTARTED)
        && nodes.difference(&failed_nodes).any(|&node| cx.roster.is_missing(now, node))
        && !planted("fail each worker as it joins")
}

/// The workers that have gone silent together, if one that is lost costs a rollback. A machine that has
/// said nothing for half a lease only spoke a little later, and would cost a rollback of its own.
/// Likewise, workers whose links are too slow go together.
fn silent_workers(cx: &Context, now: Time) -> BTreeSet<WorkerId> {
    let layout = &cx.view.layout;
    let members = || layout.members().map(|(worker, _)| worker);
    let lost: BTreeSet<_> = members().filter(|&it| cx.roster.is_lost(now, it)).collect();
    let shards = cx.in_service().take_while(|_| !lost.is_empty());
    let owners = shards.filter(|&it| cx.last_version(it).is_none()).map(|it| layout.owner(it));
    let nodes: BTreeSet<_> = owners.filter(|it| lost.contains(it)).map(|it| it.node).collect();
    if nodes.is_empty() {
        return BTreeSet::new();
    }
    let is_for_slowness =
        lost.iter().any(|&it| nodes.contains(&it.node) && cx.roster.is_out_of_reach(now, it));
    let is_judged = |node| nodes.contains(&node) || !planted("fail one machine at a time");
    let is_silent = |&it: &WorkerId| {
        lost.contains(&it)
            || (is_judged(it.node) && cx.roster.is_fading(now, it))
            || (is_for_slowness && cx.roster.is_link_slow(it))
    };
    members().filter(is_silent).collect()
}

/// The workers whose recorded processes this leader has never heard from, if most are such. The cluster
/// has then been started again, and each machine would cost a rollback as it came up.
fn absent_workers(cx: &Context, now: Time) -> Vec<WorkerId> {
    let layout = &cx.view.layout;
    let members = layout.members().map(|(worker, _)| worker);
    let (known, mut absent): (Vec<_>, Vec<_>) =
        members.partition(|&it| cx.roster.admitted(layout, it).is_some());
    // The second bug does harm only while a view says that absent workers serve.
    let is_skipped =
        planted("fail each worker as it joins") || planted("delete on the view's word");
    if absent.len() <= known.len() || is_skipped {
        return Vec::new();
    }
    let with_tails = cx.unadmitted().filter(|join| cx.has_every_tail(join));
    let with_tails: BTreeSet<_> = with_tails.map(|join| join.worker).collect();
    absent.retain(|&it| !with_tails.contains(&it) && !cx.roster.is_being_freed(now, it));
    absent
}

/// Whether its owner has had its time to hand the shard over and cannot, and another node can load it. One
/// that is only slow is waited for, however long that takes.
fn is_on_sick_machine(cx: &Context, now: Time, shard: ShardId) -> bool {
    let owner = cx.view.layout.owner(shard);
    cx.health.sickness.is_overdue(now, owner.node)
        && (cx.health.sickness.is_cut_off(owner.node)
            || cx.roster.silent_for(now, owner) > cx.view.settings.grace()
            || planted("roll back for slowness"))
        && cx.view.settings.copies > 1
        && cx.verdicts(now).has_well_copy(shard)
}

/// Whether it is stranded, and another node could do better. One that is written to has been evicted as stalled by then.
fn must_leave_its_owner(cx: &Context, now: Time, shard: ShardId) -> bool {
    let verdicts = cx.verdicts(now);
    cx.config.evict_stalled_after.is_some()
        && verdicts.has_long_been_stranded(shard)
        && verdicts.has_well_copy(shard)
}

/// No stay evicts twice. So a shard must not be left behind because its other copies' workers are late
/// at that moment, as most are when the leader has just been held up.
fn may_have_well_copy(cx: &Context, now: Time, shard: ShardId) -> bool {
    let Placement { owner, copies, .. } = cx.placement(shard);
    let is_lost = |node| cx.roster.is_lost(now, cx.view.layout.worker_on(node, shard));
    copies.iter().any(|&it| it != *owner && !cx.verdicts(now).is_out(it) && !is_lost(it))
        && !planted("evict only shards whose copies are prompt")
}

/// Holds a rollback against the worker that caused it, and against its machine.
pub(super) fn blame(cx: &mut Context, now: Time, worker: WorkerId, cause: &str) {
    if cause == LOST_ITS_COPIES {
        return;
    }
    cx.roster.strike(now, worker);
    let join = cx.roster.workers[&worker].join.as_ref();
    if cause == IS_TOO_SLOW || cx.roster.is_link_slow(worker) {
        cx.health.sickness.note_eviction(now, worker.node);
    } else if let Some(join) = join.filter(|_| cause == WENT_SILENT) {
        cx.health.sickness.note_silence(now, &cx.view, worker.node, join.supervisor);
    }
}

/// Whether the `silent` workers leave a shard unable to persist. It would hold up every commit until it
/// was evicted as stalled. Out of service it stays in its owner's memory, and is soon given a new copy.
fn has_too_few_copies(
    cx: &Context,
    now: Time,
    shard: ShardId,
    silent: &BTreeSet<WorkerId>,
) -> bool {
    let may_evict = !silent.is_empty()
        && cx.config.evict_stalled_after.is_some()
        && !planted("wait for a shard with too few copies");
    let state = cx.heard[shard.index()].state.as_ref().filter(|_| may_evict);
    state.is_some_and(|ShardState { stage, is_read_only, copies, .. }| {
        let is_gone = |it: &CopyStatus| silent.contains(&cx.view.layout.worker_on(it.node, shard));
        // One that is only opening again, as after a restart of its worker, will soon count.
        let is_left = |it: &&CopyStatus| {
            !is_gone(it) && cx.verdicts(now).copy_fault(shard, it.node).is_none()
        };
        *stage == Stage::Serving
            && !is_read_only
            && copies.iter().any(is_gone)
            && !cx.copy_quorum(shard).is_met_by(copies.iter().filter(is_left).map(|it| it.node))
    })
}

/// Once one shard has stalled for too long, those that are halfway there go with it. They share
/// its disk and only report at other moments, and a rollback would restart their clocks. So do
/// idle shards on the same disks, since the next write to each would cost another rollback.
///
/// An adopted shard is the judge of its own progress, which includes reading files.
fn stalled_shards(cx: &Context, now: Time) -> BTreeSet<ShardId> {
    let Some(limit) = cx.config.evict_stalled_after else { return BTreeSet::new() };
    let states = || {
        let states = cx.in_service().filter_map(|it| cx.heard[it.index()].state.as_ref());
        states.filter(|state| state.stage != Stage::Adopted)
    };
    let disks =
        |state: &ShardState| -> BTreeSet<_> { state.copies.iter().map(|copy| copy.node).collect() };
    let is_at_fault = |state: &&ShardState| !awaits_dead_replica_host(cx, now, state.shard);
    let overdue = states().filter(|state| state.stalled_for > limit);
    let stalled_disks: BTreeSet<_> = overdue.filter(is_at_fault).map(disks).collect();
    if stalled_disks.is_empty() {
        return BTreeSet::new();
    }
    let would_stall = |state: &ShardState| {
        let is_idle = now - cx.heard[state.shard.index()].persisted.1 > limit / 2;
        let takes_writes = state.stage == Stage::Serving && !state.is_read_only;
        is_idle && takes_writes && stalled_disks.contains(&disks(state))
    };
    let stalled = states().filter(|state| state.stalled_for > limit / 2 || would_stall(state));
    stalled.filter(is_at_fault).map(|state| state.shard).collect()
}

/// Whether a copy on another node takes no blocks because its worker is still being freed.
/// A new leader takes a lease to hear of that, whereas a shard's owner has timed the whole stall.
fn awaits_dead_replica_host(cx: &Context, now: Time, shard: ShardId) -> bool {
    let Placement { owner, copies, .. } = cx.placement(shard);
    let mut others = copies.iter().filter(|&node| node != owner);
    let is_new = now - cx.since < cx.view.settings.grace();
    let is_freed = |node| cx.roster.is_being_freed(now, cx.view.layout.worker_on(node, shard));
    others.any(|&node| is_new || is_freed(node))
}
