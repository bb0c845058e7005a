//! What an operator is told of the witnesses that do not count, and can safely do about them.

use tidemark_dpr::{NodeId, Time};

use super::quorum::Standing;
use super::{Marking, PROMPT_WITHIN, Peer, Witness, Witnesses};

const HAS_OTHER_DISK: &str = "has an old disk, or another than the one it last ran on";

impl Witnesses {
    /// What keeps `node` from counting, for an operator.
    pub fn excuse(&self, node: NodeId, marking: &Marking) -> String {
        self.trouble(node, marking).1
    }

    fn trouble(&self, node: NodeId, marking: &Marking) -> (Option<Standing>, String) {
        let witness = self.nodes.get(&node);
        let peers = witness.into_iter().flat_map(|it| it.peers.values());
        let round = peers.clone().filter_map(|peer| Some(peer.report?.0)).max().unwrap_or(0);
        let is_other = |peer: &Peer| !marking.disks.is_on_record(node, peer.stamp);
        let has_other_disk = match witness.filter(|it| it.any.accepted.is_some()) {
            Some(it) => it.on_record.accepted != it.any.accepted,
            None => {
                peers.clone().any(|it| matches!(it.report, Some((_, Some(_), _))) && is_other(it))
            }
        };
        let is_cleared = self.offer.is_some() && peers.clone().any(Peer::may_accept);
        let standing = self.standing(node, round, marking).filter(|_| !is_cleared);
        let words = match (witness.and_then(|it| it.failure.as_ref()), standing) {
            (Some(reason), _) => format!("failed: {reason}"),
            _ if has_other_disk && peers.count() > 0 => {
                return (Some(Standing::Empty), format!("node {node} {HAS_OTHER_DISK}"));
            }
            (None, None) => "has not answered".to_owned(),
            (None, Some(Standing::Empty)) => "has lost its record".to_owned(),
            (None, Some(Standing::Suspect)) => "has restarted".to_owned(),
            (None, Some(Standing::Sound)) => "is ready".to_owned(),
        };
        (standing, format!("node {node} {words}"))
    }

    /// The same of every witness that has not accepted, with what the operator can safely do.
    pub fn excuses(&self, now: Time, marking: &Marking) -> String {
        let has_accepted = |node: &NodeId| {
            let is_current = |Witness { on_record: it, .. }: &Witness| {
                it.accepted == Some(marking.mark.count) && now - it.accepted_at < PROMPT_WITHIN
            };
            self.nodes.get(node).is_some_and(is_current)
        };
        let missing = marking.audience().filter(|node| !has_accepted(node));
        let others = self.needed_members().filter(|&it| marking.audience().all(|own| own != it));
        let silent = others.map(|node| self.trouble(node, marking)).filter(|it| it.0.is_none());
        let (standings, words): (Vec<_>, Vec<_>) =
            missing.map(|node| self.trouble(node, marking)).chain(silent).unzip();
        let is_any_empty = standings.contains(&Some(Standing::Empty));
        let spares_one = marking.groups().all(|group| self.spares_one(group));
        let advice = if self.needs_members && standings.contains(&None) {
            "Too few witnesses are sure of their disks, so every node must say whether it has a newer \
             record. Start or reconnect each that has not answered, with its own disk. If one is gone \
             for good, start a node with its id and an empty disk. One that has been drained may \
             instead be deleted from the config, before the coordinators are restarted"
        } else if words.iter().any(|it| it.ends_with(HAS_OTHER_DISK)) {
            "Start every node with the disk that it last ran on, which may lie underneath a mount \
             point. But if the nodes last ran on a snapshot that left out etcd, and you know that these \
             are the newer disks, keep them: stop every node, move etcd's data aside, and start it empty. \
             That loses only what was written on the snapshot. If too many of the right disks are gone for good, `tidemark rewind` gives up what only they had"
        } else if !standings.contains(&None) && is_any_empty {
            "Put a lost disk back. If none can be, and the store is known to be the newest, \
             `tidemark rewind` starts from it"
        } else if spares_one && !is_any_empty {
            "Start or reconnect each that has not answered. If one machine is gone for good, start \
             a node with its id and an empty disk"
        } else if !is_any_empty {
            "Start or reconnect each that has not answered, with its own disk. If that is gone for \
             good, so are its shards: start a node with its id and an empty directory, and ask again"
        } else {
            "Start or reconnect each that has not answered, with its own disk"
        };
        format!("{}. {advice}", words.join(", "))
    }
}
