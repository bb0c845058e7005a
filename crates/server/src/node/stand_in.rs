//! Remembering that a directory has taken part in the cluster in the place of a disk that was not mounted.
//!
//! That disk is old when it comes back, and hides what was committed without it. The witnesses allow
//! for one old disk, but a restart of every machine can bring several back at once. So a disk that is
//! known to be old gives up its witness's record, and counts as an empty one.
//!
//! Once the stand-in has a record, it gets a *tag*, and a copy of the tag is kept where mount notes
//! are. A directory that lacks the tag, while there is a copy, has replaced the stand-in.
//!
//! The copy is then deleted, which puts the stand-in out of use even if the disk with the notes is full.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tidemark_dpr::ClusterId;

use super::NodeError;
use super::local::{children, save};
use crate::data_dir::{DataDir, labelled_cluster};
use crate::worker::{MARKS_PREFIX, RECORD_PREFIX};

const TAG_FILE: &str = "stand-in";

pub(super) struct StandIn {
    data_dir: PathBuf,
    /// Where copies of the tag may be.
    copies: Vec<PathBuf>,
}

impl StandIn {
    pub fn new(data_dir: &Path, notes: impl Iterator<Item = PathBuf>) -> StandIn {
        let copies = notes.map(|note| note.with_extension(TAG_FILE)).collect();
        StandIn { data_dir: data_dir.into(), copies }
    }

    /// Tags the directory if it has a record, and says whether that is done. `list` names the disk's
    /// last start, and so differs each time that something stands in for it.
    pub fn tag(&self, list: &str) -> bool {
        let has_record = children(&self.data_dir, RECORD_PREFIX).next().is_some();
        let Some(cluster) = labelled_cluster(&self.data_dir).filter(|_| has_record) else {
            return false;
        };
        let tag = format!("{list}{}", tag_end(cluster));
        // The copies come first, since a crash in between then costs only this witness's record.
        let copies = self.copies.iter().filter(|copy| save(copy, &tag, 0o644).is_ok()).count();
        save(&self.data_dir.join(TAG_FILE), &tag, 0o644).is_ok() && copies > 0
    }

    /// Whether the directory has stood in since the start that `list` names, and has been replaced.
    pub fn is_retired(&self, list: &str) -> bool {
        let own = fs::read_to_string(self.data_dir.join(TAG_FILE));
        own.is_ok_and(|own| own.starts_with(list) && !self.read_copies().any(|copy| copy == own))
    }

    /// Makes a disk that has replaced the stand-in give up its record. No worker may be running.
    pub fn check_disk(&self, disk: &DataDir) -> Result<(), NodeError> {
        let Some(tag) = self.replaced_tag() else { return Ok(()) };
        let root = disk.root()?;
        let Some((cluster, root)) = root.and_then(|root| Some((root.origin.cluster?, root))) else {
            // An empty disk is refilled, and its record must then outlast the next start.
            return self.remove_copies();
        };
        // Another cluster's disk is left as it is.
        if !tag.ends_with(&tag_end(cluster)) {
            return Ok(());
        }
        tracing::warn!(
            "{} is out of date, since the directory underneath has stood in for its disk, so its \
             witness starts with no record. If too many have lost theirs, unmount the disks again, \
             start from the directories underneath, and bring the disks back one at a time",
            self.data_dir.display()
        );
        remove_record(&root.path()).map_err(NodeError::file("change", &self.data_dir))?;
        self.remove_copies()
    }

    /// For a disk that was mounted over the running node, whose workers bring it up to date.
    pub fn note_late_mount(&self) -> Result<(), NodeError> {
        self.replaced_tag().map_or(Ok(()), |_| self.remove_copies())
    }

    /// The tag of a stand-in that was last in use, unless that is the directory which is there now.
    fn replaced_tag(&self) -> Option<String> {
        let copies: Vec<_> = self.read_copies().collect();
        match fs::read_to_string(self.data_dir.join(TAG_FILE)) {
            Ok(own) if copies.contains(&own) => None,
            _ => copies.into_iter().next(),
        }
    }

    fn read_copies(&self) -> impl Iterator<Item = String> {
        self.copies.iter().flat_map(fs::read_to_string)
    }

    fn remove_copies(&self) -> Result<(), NodeError> {
        for copy in self.copies.iter().filter(|copy| copy.exists()) {
            let remove =
                || fs::remove_file(copy).and_then(|()| sync(copy.parent().unwrap_or(copy)));
            remove().map_err(NodeError::file("delete", copy))?;
        }
        Ok(())
    }
}

fn tag_end(cluster: ClusterId) -> String {
    format!("\nin cluster {cluster}\n")
}

fn remove_record(dir: &Path) -> io::Result<()> {
    for file in children(dir, MARKS_PREFIX).chain(children(dir, RECORD_PREFIX)) {
        fs::remove_file(file.path())?;
    }
    sync(dir)
}

fn sync(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}
