//! A cluster's memory of the URLs that it has claimed. By it, a directory that is not mounted is told
//! from a new one.
//!
//! The leader tells every node of its claim, and each notes that in its data directory. A later leader
//! claims a free URL only once enough nodes have said that they have no note of it.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, NodeId};
use tidemark_log::Volume;
use tidemark_proto::{EraId, View};

use crate::Url;

/// A node's notes, one after another.
const FILE: &str = "archives";
const NOTE_BYTES: usize = size_of::<u64>();

/// What is known of whether the cluster has ever claimed its URL. A leader's knowledge only goes down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Unknown,
    NeverMade,
    Made,
}

impl Claim {
    /// When the nodes for which `has_no_note` holds have said so, and none has said otherwise. It takes
    /// every owner, and most of the nodes that keep a copy. But the leader that founds a cluster need
    /// not ask, so its archive begins before the first write.
    pub fn unless_noted(view: &View, has_no_note: impl Fn(NodeId) -> bool) -> Claim {
        let shards = &view.layout.shards;
        let keepers = BTreeSet::from_iter(shards.iter().flat_map(|it| it.copies.iter().copied()));
        let are_most = 2 * keepers.iter().filter(|&&it| has_no_note(it)).count() > keepers.len();
        let is_sure = are_most && shards.iter().all(|it| has_no_note(it.owner));
        // Every later leader begins an era before it leads.
        let is_founder = view.eras.ids().eq([EraId::default()]);
        if is_sure || is_founder { Claim::NeverMade } else { Claim::Unknown }
    }
}

/// Says that one cluster has claimed one URL. It is stored, so its hash must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimNote(u64);

impl ClaimNote {
    pub fn of(cluster: ClusterId, url: &Url) -> ClaimNote {
        let text = format!("{cluster} {url}");
        ClaimNote(xxhash_rust::xxh3::xxh3_64(text.trim_end_matches('/').as_bytes()))
    }

    pub fn read_all(volume: &dyn Volume) -> io::Result<Vec<ClaimNote>> {
        let bytes = volume.read_file(FILE)?;
        Ok(bytes.as_chunks().0.iter().map(|&it| ClaimNote(u64::from_le_bytes(it))).collect())
    }

    /// Adds it durably, unless it is there.
    pub fn keep(self, volume: &dyn Volume) -> io::Result<()> {
        let notes = ClaimNote::read_all(volume)?;
        if notes.contains(&self) {
            return Ok(());
        }
        volume.overwrite(FILE, notes.len() * NOTE_BYTES, &self.0.to_le_bytes())
    }
}
