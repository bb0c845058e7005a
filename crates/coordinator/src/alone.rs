//! What the machine with an embedded store may do alone, with one copy.
//!
//! Its store and its witness go back together, so nothing on its disk could show that a change which
//! only they had is missing. There are three rules:
//!
//! 1. With two other nodes or more that are not drained, it accepts nothing alone. The cluster still
//!    outlasts any one of them. With one, that would stop every shard whenever that node is down.
//! 2. If it may have gone on alone, and another node has a newer record than both the store and the witness
//!    beside it, that witness counts as empty. One that had only lagged would look the same. So changes and
//!    claims go to that witness first, and a record that has dropped it needs no such care.
//! 3. If that witness is given up on, the change that waited *passes it over*, and the others keep a note of
//!    that with the record. From then on it accepts nothing alone, until a later change with no note has been
//!    announced, which another witness must therefore have. So nothing was announced after a record with a
//!    note that is the newest of theirs, and rule 2 does not apply to it.

use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_proto::Layout;

use super::record::Record;

/// From the most that is allowed to the least.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Alone {
    /// There are two copies, a shared store, or no other node.
    #[default]
    Freely,
    /// There is one other node.
    InPair(NodeId),
    Never(NodeId),
}

impl Alone {
    pub fn of(store_node: Option<NodeId>, layout: &Layout) -> Alone {
        let store_node = store_node.filter(|_| !planted("the store's machine goes on alone"));
        let Some(own) = store_node else { return Alone::Freely };
        let others = layout.nodes.keys().filter(|&&node| node != own && !is_drained(layout, node));
        match others.take(2).count() {
            0 => Alone::Freely,
            1 => Alone::InPair(own),
            _ => Alone::Never(own),
        }
    }
}

pub(super) fn is_drained(layout: &Layout, node: NodeId) -> bool {
    layout.nodes.get(&node).is_none_or(|it| it.is_draining)
        && !layout.shards.iter().any(|at| at.copies.contains(&node))
}

/// Whether a change after this record may have been announced that only `node`, with the store, had.
pub(super) fn may_have_gone_on(record: &Record, node: NodeId) -> bool {
    let witnesses = &record.marking.witnesses;
    let is_barred = Alone::of(record.store_node, &record.view.layout) == Alone::Never(node);
    witnesses.contains(&node) && (!is_barred || witnesses.len() == 1) && !record.has_passed_over
}
