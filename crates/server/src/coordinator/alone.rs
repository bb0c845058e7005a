//! What the machine with an embedded store may do alone, with one copy.
//!
//! Its store and its witness go back together, so nothing on its disk could show that a change which
//! only they had is missing. Something else must have seen each change:
//!
//! - With two other nodes or more, that is another witness. The cluster still outlasts any one of them.
//! - With one other node, that would stop every shard whenever it is down. So once it is late, each
//!   change is *noted* outside the disk before it is announced. No claim takes a record older than the note.
//! - With none, the disk is the whole cluster.
//!
//! The note may go back too. But if another node has a newer record than the store, and neither the note nor
//! the witness beside the store does, the whole machine has gone back, and that witness counts as empty.
//! So that one which only lagged is not taken for that, a change is also noted if that witness is late.

use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_wire::Layout;

use super::record::Record;

/// From the most that is allowed to the least.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Alone {
    /// There are two copies, a shared store, or no other node.
    #[default]
    Freely,
    WithNote(NodeId),
    Never(NodeId),
}

impl Alone {
    pub fn of(store_node: Option<NodeId>, layout: &Layout) -> Alone {
        let store_node = store_node.filter(|_| !planted("the store's machine goes on alone"));
        let Some(own) = store_node else { return Alone::Freely };
        let others = layout.nodes.keys().filter(|&&node| node != own && !is_drained(layout, node));
        match others.take(2).count() {
            0 => Alone::Freely,
            1 => Alone::WithNote(own),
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
    Alone::of(record.store_node, &record.view.layout) != Alone::Never(node)
        || record.marking.witnesses.len() == 1
}
