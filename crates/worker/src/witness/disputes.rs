//! The file `dispute`, in which a node keeps the commits that were shown in disputes over two histories.
//!
//! A write only adds to it, and it stays when the dispute has ended. `coordinator/disputes.rs` has the rule.

use std::collections::BTreeSet;
use std::io;

use tidemark_dpr::NodeId;
use tidemark_log::Volume;
use tidemark_proto::{Announced, DisputeNote, Holder, Term};

use super::slots::read_file;
use super::{decode, encode};

const FILE: &str = "dispute";
/// The file's first byte. One of 0.3.0 begins with a count of terms, which is never zero.
const FORMAT: u8 = 0;

type NodesCommits = Vec<(NodeId, Announced)>;
/// The terms in dispute, the commits that the store lacked, the store's own, and every node's.
pub(super) type OldNote = (BTreeSet<Term>, NodesCommits, Option<Announced>, NodesCommits);

/// `term` is that of the node's record. A damaged file counts as none, since the other nodes have the
/// note too.
pub(super) fn read(volume: &dyn Volume, term: Option<Term>) -> io::Result<Option<DisputeNote>> {
    Ok(read_file(volume, FILE)?.and_then(|bytes| match bytes.first() {
        Some(&FORMAT) => decode::<(u8, DisputeNote)>(&bytes).map(|(_, note)| note),
        _ => convert(decode(&bytes)?, term?),
    }))
}

/// 0.3.0 could end a dispute with no trace of the choice. The node then got a record of a new term.
fn convert((terms, lacked, of_store, shown): OldNote, term: Term) -> Option<DisputeNote> {
    let mut note = DisputeNote::default();
    note.add(lacked.into_iter().chain(shown).map(|(node, it)| (Holder::Node(node), it)));
    note.add(of_store.map(|it| (Holder::Store, it)));
    terms.contains(&term).then_some(note)
}

/// Each worker writes a file of its own first, so neither another worker nor a power loss tears the note.
pub(super) fn add(
    volume: &dyn Volume,
    worker_index: u16,
    term: Option<Term>,
    mut note: DisputeNote,
) -> io::Result<()> {
    let old = read(volume, term)?;
    note.add(old.iter().flat_map(DisputeNote::commits));
    let draft = format!("{FILE}.{worker_index}");
    volume.overwrite(&draft, 0, &encode(&(FORMAT, note)))?;
    volume.rename(&draft, FILE)
}
