//! Upgrades go one way.
//!
//! A release from before there were terms leaves the witnesses' records alone, and they outrank all
//! that it writes. So if it has run again since an upgrade, there are two histories, and its own looks
//! merely old. Nothing on the disks tells that from a machine that has gone back to a snapshot. A record
//! therefore never replaces what such a release left, and the operator says which history to keep.

use std::collections::BTreeMap;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, NodeId};
use tidemark_proto::{Answer, Join, Term};

use crate::record::Record;

/// Which side of an upgrade a store or a disk is on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    EarlierRelease,
    /// With the id of the earlier release's last change, unless the cluster was founded later.
    Upgrade(Option<u64>),
}

impl Origin {
    fn of(record: &Record) -> Origin {
        match record.marking.term == Term::default() {
            true => Origin::EarlierRelease,
            false => Origin::Upgrade(record.upgraded_at.map(|mark| mark.id)),
        }
    }
}

/// What each node has last reported of its disk.
#[derive(Default)]
pub(super) struct Origins(BTreeMap<NodeId, (ClusterId, Origin)>);

impl Origins {
    /// Gives `true` if the report is news, and the disks disagree.
    pub fn note(&mut self, join: &Join, answer: &Answer) -> bool {
        let origin = match answer {
            // A node that is no witness keeps its old marks, though it has followed this release's leader.
            Answer::Report { later_bare: Some(mark), .. } if join.seen.is_none() => {
                Some((mark.cluster, Origin::EarlierRelease))
            }
            Answer::Report { record: Some(kept), .. } => {
                Record::decode_kept(kept).ok().map(|it| (it.view.cluster, Origin::of(&it)))
            }
            _ => None,
        };
        origin.is_some_and(|new| {
            self.0.insert(join.worker.node, new) != origin && self.0.values().any(|&it| it != new)
        })
    }

    /// Why a witness's `record` must not replace what was `found` in the store. If that is empty, the
    /// disks are the only sign of what it held.
    pub fn objection(&self, found: Option<&Record>, record: &Record) -> Option<String> {
        let (cluster, origin) = (record.view.cluster, Origin::of(record));
        let others = self.0.iter().filter(|(_, it)| it.0 == cluster && it.1 != origin);
        let nodes: Vec<u16> = others.map(|(node, _)| node.0).collect();
        let subject = match found {
            _ if planted("a record replaces an earlier release's store") => return None,
            Some(found) if Origin::of(found) != origin => "the coordinator's store is".to_owned(),
            None if !nodes.is_empty() => format!("the disks of nodes {nodes:?} are"),
            _ => return None,
        };
        Some(format!(
            "a witness has the record of an upgrade, but {subject} from before it, or from after it was \
             backed out. Either may have confirmed writes, so stop every node and choose. To keep the \
             upgraded cluster's history, as you should if no upgrade was backed out, delete the store, \
             and `marks` and `record.*` on each disk that the earlier release used last. To keep the \
             earlier release's, run `tidemark rewind` on the store that it last used"
        ))
    }
}
