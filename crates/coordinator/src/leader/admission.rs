//! Which processes may not join. A refused process changes nothing: it replaces no link and causes
//! no rollback, and the revisions that it has seen are not taken as evidence that the store is old.

use tidemark_dpr::ShardId;
use tidemark_dpr::probe::{planted, reached};
use tidemark_proto::{Join, Member, WorkerId};

use super::context::Context;
use crate::wrong_disk;

/// Why this process must not join, for its operator.
pub(super) fn refusal(cx: &Context, join: &Join) -> Option<String> {
    if join.seen.is_some_and(|(cluster, _)| cluster != cx.view.cluster) {
        return Some(
            "it belongs to another cluster; check the coordinators in its config".to_owned(),
        );
    }
    if join.format < cx.view.format {
        return Some(format!(
            "the cluster uses format {}, and this build's newest is {}; upgrade this node",
            cx.view.format, join.format
        ));
    }
    if join.worker.index >= join.node_workers {
        return Some(
            "its index is not below its node's number of workers; restart that node".to_owned(),
        );
    }
    wrong_disk::refusal(&cx.view, cx.finder.positions(), join).or_else(|| {
        let (worker, member) = wrong_disk::rivals(&cx.view.layout, join)
            .find(|&(worker, member)| may_be_running(cx, worker, member))?;
        reached("coordinator: turns away a second node with one id");
        Some(format!(
            "{worker} is already running, at {}. Give this node an id of its own, or stop that \
             one, and this one will replace it after {:?}",
            member.address,
            cx.view.settings.timing().replacement_timeout()
        ))
    })
}

fn may_be_running(cx: &Context, worker: WorkerId, member: Member) -> bool {
    let latest = cx.roster.workers.get(&worker).and_then(|presence| presence.join.as_ref());
    // Once a successor has been let in, what is heard from this worker is the successor's word.
    latest.is_none_or(|join| join.member.address == member.address)
        && cx.roster.detector.silent_for(cx.now, worker)
            < cx.view.settings.timing().replacement_timeout()
}

/// The processes that have joined and are not the ones on record.
pub(super) fn unadmitted(cx: &Context) -> impl Iterator<Item = &Join> {
    let connected = cx.roster.workers.values().filter(|presence| !presence.links.is_empty());
    let joins = connected
        .filter(|presence| presence.has_answered)
        .filter_map(|presence| presence.join.as_ref());
    joins.filter(|join| cx.view.layout.member(join.worker) != Some(join.member))
}

/// Whether a new process can carry on every shard that is in service in its worker's name.
pub(super) fn has_every_tail(cx: &Context, join: &Join) -> bool {
    let layout = &cx.view.layout;
    let workers = layout.nodes.get(&join.worker.node).map_or(0, |node| node.workers.len());
    let has_tail =
        |shard: ShardId| join.tails.contains(&(cx.view.cluster, shard, cx.placement(shard).epoch));
    let has_tail = |shard| has_tail(shard) || planted("take no tail for an empty one");
    !join.tails.is_empty()
        && workers == usize::from(join.node_workers)
        && cx.in_service().filter(|&shard| layout.owner(shard) == join.worker).all(has_tail)
}
