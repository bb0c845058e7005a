//! The file `dispute`, in which a node keeps a coordinator's last note of two histories.
//!
//! It stays when the dispute has ended. `coordinator/standby/notes.rs` says for how long it counts.

use std::io;

use tidemark_log::Volume;
use tidemark_proto::DisputeNote;

use super::slots::read_file;
use super::{decode, encode};

const FILE: &str = "dispute";

/// A damaged file counts as none, since the store and the other nodes have the note too.
pub(super) fn read(volume: &dyn Volume) -> io::Result<Option<Box<DisputeNote>>> {
    Ok(read_file(volume, FILE)?.and_then(|bytes| decode(&bytes)))
}

/// Each worker writes a file of its own first, so neither another worker nor a power loss tears the note.
pub(super) fn write(volume: &dyn Volume, worker_index: u16, note: &DisputeNote) -> io::Result<()> {
    let draft = format!("{FILE}.{worker_index}");
    volume.overwrite(&draft, 0, &encode(note))?;
    volume.rename(&draft, FILE)
}
