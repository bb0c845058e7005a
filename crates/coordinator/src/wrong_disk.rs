//! Whether a joining worker's disk is wrong for it, as far as the record shows. A standby asks before
//! it shows a mark, and a leader before it admits anyone, so nothing is written to such a disk.

use tidemark_dpr::{ClusterId, NodeId, Position, ShardId};
use tidemark_proto::{CoordinatorToNode, Join, Layout, Member, View, WorkerId};

/// What to tell its operator. `positions` are the shards' committed ones.
pub(super) fn refusal(view: &View, positions: &[Position], join: &Join) -> Option<String> {
    let node = join.worker.node;
    if join.seen.is_some_and(|(cluster, _)| cluster != view.cluster) {
        return Some("it belongs to another cluster".to_owned());
    }
    if let Some(theirs) = join.disk.cluster.filter(|&cluster| cluster != view.cluster) {
        return Some(format!(
            "its disk belongs to another cluster, {theirs}. Nothing on it has been changed; \
             mount node {node}'s own disk, or give it an empty directory"
        ));
    }
    if let Some(owner) = likelier_owner(&view.layout, positions, join) {
        return Some(format!(
            "its disk holds the shards of node {owner}, and lacks those of node {node}. Nothing \
             on it has been changed; give each node its own disk, or this one an empty directory"
        ));
    }
    let (worker, member) = join.disk.is_copy.then(|| rivals(&view.layout, join).next())??;
    Some(format!(
        "its disk is a copy of node {node}'s, and {worker} is at {}. If that node is gone for good \
         and this one replaces it, delete the file `label` from this disk",
        member.address
    ))
}

/// The refusal for a worker that is of no cluster yet, and whose config has another name than `own`.
pub(super) fn other_name(own: &str, join: &Join) -> Option<String> {
    let theirs = &join.disk.cluster_name;
    let is_new = join.is_blank && join.disk.cluster.is_none() && join.seen.is_none();
    (is_new && theirs != own).then(|| {
        format!(
            "its config names the cluster {theirs:?}, and the coordinator's names {own:?}. Correct \
             `name`, or delete the nodes that have left from the config"
        )
    })
}

/// What to tell an operator if the records of `node` and the coordinator each have commits of their own.
pub(super) fn two_histories(node: NodeId) -> String {
    format!(
        "node {node} has the record of another history than the coordinator's, as when the cluster \
         has been started from a snapshot and a disk or a store is from before that. To keep node \
         {node}'s, put back the store and the disks that belong with it, or delete the store and \
         empty each disk of the other history. To give it up, give node {node} another disk or an \
         empty one, or run `tidemark rewind`"
    )
}

/// The message that turns it away from `cluster`.
pub(super) fn answer(cluster: ClusterId, join: &Join, reason: String) -> CoordinatorToNode {
    let mut theirs = join.disk.cluster.into_iter().chain(join.seen.map(|(cluster, _)| cluster));
    if theirs.any(|it| it != cluster) {
        CoordinatorToNode::Foreign(reason)
    } else {
        CoordinatorToNode::Refused(reason)
    }
}

/// The workers on record for the same node, at another address.
pub(super) fn rivals(layout: &Layout, join: &Join) -> impl Iterator<Item = (WorkerId, Member)> {
    let (node, address) = (join.worker.node, join.member.node_address(join.worker));
    let recorded = layout.nodes.get(&node).into_iter().flat_map(|it| &it.workers);
    let workers = (0..).map(move |index| WorkerId { node, index }).zip(recorded);
    let members = workers.filter_map(|(worker, member)| Some((worker, (*member)?)));
    members.filter(move |(worker, member)| member.node_address(*worker) != address)
}

/// Another node, if a disk with no label does not fit the node that has it, and fits that one.
///
/// Lacking shards is not enough, since a damaged disk does too. Nor is having others, since they may
/// have been placed elsewhere while the node was away.
fn likelier_owner(layout: &Layout, positions: &[Position], join: &Join) -> Option<NodeId> {
    // What a process found at its start says nothing once it has been at work.
    let on_disk = Some(&join.disk.unlabelled).filter(|_| join.seen.is_none())?;
    let copies = |shard: &ShardId| layout.shards.get(shard.index()).map(|it| &it.copies);
    let is_placed = |shard: &ShardId, node| copies(shard).is_some_and(|it| it.contains(&node));
    let fits = |node| on_disk.iter().all(|shard| is_placed(shard, node));
    let owner = copies(on_disk.first()?)?.iter().copied().find(|&node| fits(node))?;
    let is_lacking = |shard: ShardId| {
        is_placed(&shard, join.worker.node)
            && positions[shard.index()].offset > 0
            && !on_disk.contains(&shard)
    };
    (!fits(join.worker.node) && ShardId::all(layout.shards.len()).any(is_lacking)).then_some(owner)
}
