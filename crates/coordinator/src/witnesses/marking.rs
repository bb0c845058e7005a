//! Who the witnesses are, as the record has it.

use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;
use tidemark_proto::{Announced, Edition, Mark, Term, View};

use super::{DiskNames, MAX_WITNESSES, Nodes};

/// The order in which nodes are made witnesses. Neighbouring ids may share a rack, and so may every
/// nth, so it steps by the golden ratio, which favours neither.
pub(crate) fn in_turn(nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut nodes: Vec<_> = nodes.collect();
    nodes.sort_by_key(|node| node.0.wrapping_mul(40_503));
    nodes
}

/// The part of the record that says which change it is at, and who must have seen that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marking {
    /// It has an entry of its own in the store.
    #[serde(skip)]
    pub term: Term,
    pub mark: Mark,
    pub witnesses: Nodes,
    /// The witnesses of the change before, if this one replaced any of them.
    pub former: Nodes,
    /// Those of either that may never have had a record, as in a new cluster. If such a node has none,
    /// its disk is taken to be old, and not empty.
    pub unmarked: Nodes,
    /// It has an entry of its own in the store, as do the rest.
    #[serde(skip)]
    pub disks: DiskNames,
    /// The change from which it has had just these witnesses and former ones.
    #[serde(skip)]
    pub since: Edition,
    #[serde(skip)]
    pub announced: Option<Announced>,
    /// The nodes that have stopped cleanly, to which a handover may go.
    #[serde(skip)]
    pub stopped: Nodes,
}

impl Marking {
    /// Of a record that has no mark, because it is new or was written before there were marks.
    pub fn first(view: &View) -> Marking {
        let (cluster, highest) = (view.cluster, view.frontier.cut.highest());
        let staying = view.layout.nodes.iter().filter(|(_, node)| !node.is_draining);
        let nodes = in_turn(staying.map(|(&id, _)| id)).into_iter();
        let witnesses = Nodes::from_iter(view.zones.choose_voters(nodes, MAX_WITNESSES));
        let (term, mark) = (Term::default(), Mark { cluster, highest, ..Mark::default() });
        Marking {
            term,
            mark,
            unmarked: witnesses.clone(),
            witnesses,
            former: Nodes::new(),
            disks: DiskNames::default(),
            since: Edition { term, mark },
            announced: None,
            stopped: Nodes::new(),
        }
    }

    pub fn edition(&self) -> Edition {
        Edition { term: self.term, mark: self.mark }
    }

    pub fn audience(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.witnesses.union(&self.former).copied()
    }

    pub fn groups(&self) -> impl Iterator<Item = &Nodes> {
        let former = Some(&self.former).filter(|it| !it.is_empty());
        [&self.witnesses].into_iter().chain(former)
    }
}
