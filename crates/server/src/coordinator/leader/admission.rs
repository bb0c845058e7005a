//! Which processes may not join. One that is turned away changes nothing: it replaces no link,
//! causes no rollback, and what it has heard is not held against the store.

use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_wire::{Join, Member, WorkerId};

use super::Leader;

/// How long a node must have been silent before one at another address may take its id.
const REPLACE_AFTER: Duration = Duration::from_secs(5);

impl Leader {
    /// Why this process must not join, for its operator.
    pub fn refusal(&self, now: Time, join: &Join) -> Option<String> {
        let (node, ours) = (join.worker.node, self.view.cluster);
        if join.seen.is_some_and(|(cluster, _)| cluster != ours) {
            return Some("it belongs to another cluster".to_owned());
        }
        if let Some(theirs) = join.disk.cluster.filter(|&cluster| cluster != ours) {
            return Some(format!(
                "its disk belongs to another cluster, {theirs}. Nothing on it has been changed; \
                 mount node {node}'s own disk, or give it an empty directory"
            ));
        }
        if let Some(owner) = self.likelier_owner(join) {
            return Some(format!(
                "its disk holds the shards of node {owner}, and lacks those of node {node}. Nothing \
                 on it has been changed; give each node its own disk, or this one an empty directory"
            ));
        }
        if join.worker.index >= join.node_workers {
            return Some("its index is out of range".to_owned());
        }
        let (worker, member) = self.rivals(join).find(|&(worker, member)| {
            join.disk.is_copy || self.may_be_running(now, worker, member)
        })?;
        reached("coordinator: turns away a second node with one id");
        let address = member.address;
        Some(match join.disk.is_copy {
            true => format!(
                "its disk is a copy of node {node}'s, and {worker} is at {address}. If that node is \
                 gone for good and this one replaces it, delete the file `label` from this disk"
            ),
            false => format!(
                "{worker} is already running, at {address}. Give this node an id of its own, or \
                 stop that one, and this one will replace it after {REPLACE_AFTER:?}"
            ),
        })
    }

    /// Another node, if a disk with no label does not fit the node that has it, and fits that one.
    ///
    /// Lacking shards is not enough, since a damaged disk does too. Nor is having others, since they
    /// may have been placed elsewhere while the node was away.
    fn likelier_owner(&self, join: &Join) -> Option<NodeId> {
        // What a process found at its start says nothing once it has been at work.
        let on_disk = Some(&join.disk.unlabelled).filter(|_| join.seen.is_none())?;
        let copies =
            |shard: &ShardId| self.view.layout.shards.get(shard.index()).map(|it| &it.copies);
        let is_placed = |shard: &ShardId, node| copies(shard).is_some_and(|it| it.contains(&node));
        let fits = |node| on_disk.iter().all(|shard| is_placed(shard, node));
        let owner = copies(on_disk.first()?)?.iter().copied().find(|&node| fits(node))?;
        let is_lacking = |shard: ShardId| {
            is_placed(&shard, join.worker.node)
                && self.finder.positions()[shard.index()].offset > 0
                && !on_disk.contains(&shard)
        };
        (!fits(join.worker.node) && ShardId::all(self.view.settings.shards).any(is_lacking))
            .then_some(owner)
    }

    /// The workers on record for the same node, at another address.
    fn rivals(&self, join: &Join) -> impl Iterator<Item = (WorkerId, Member)> {
        let (node, address) = (join.worker.node, join.member.node_address(join.worker));
        let recorded = self.view.layout.nodes.get(&node).into_iter().flat_map(|it| &it.workers);
        let workers = (0..).map(move |index| WorkerId { node, index }).zip(recorded);
        let members = workers.filter_map(|(worker, member)| Some((worker, (*member)?)));
        members.filter(move |(worker, member)| member.node_address(*worker) != address)
    }

    fn may_be_running(&self, now: Time, worker: WorkerId, member: Member) -> bool {
        let latest = self.roster.workers.get(&worker).and_then(|presence| presence.join.as_ref());
        // Once a successor has been let in, what is heard from this worker is the successor's word.
        latest.is_none_or(|join| join.member.address == member.address)
            && self.roster.silent_for(now, worker) < REPLACE_AFTER.max(self.view.settings.lease * 2)
    }
}
