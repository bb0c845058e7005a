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
//!
//! A copy alone does not prove that the disk is old, since an earlier release leaves it behind, and so
//! does a start that cannot find it. The tag names the disk's last start, and only a disk that has had
//! no other gives up its record.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tidemark_dpr::ClusterId;
use tidemark_worker::{MARKS_PREFIX, RECORD_PREFIX, has_later_bare_mark};

use super::NodeError;
use super::mount_note::resolve;
use super::up::{children, save};
use crate::data_dir::{DataDir, labelled_cluster};

pub(super) const TAG_FILE: &str = "stand-in";
const DIR_PREFIX: &str = "for the directory: ";

pub(super) struct StandIn {
    dir: PathBuf,
    data_dir: PathBuf,
    /// Where copies of the tag may be.
    copies: Vec<PathBuf>,
}

impl StandIn {
    /// Copies go beside `notes`. Those among `found` count too if they name `dir`, however it is spelled.
    pub fn new(
        dir: &Path,
        data_dir: &Path,
        notes: Vec<PathBuf>,
        found: impl Iterator<Item = PathBuf>,
    ) -> StandIn {
        let resolved = resolve(dir);
        let is_own = |tag: String| {
            let mut named = tag.lines().filter_map(|line| line.strip_prefix(DIR_PREFIX));
            named.any(|named| resolve(Path::new(named)) == resolved)
        };
        let found = found.filter(|copy| fs::read_to_string(copy).is_ok_and(is_own));
        let copies = notes.iter().map(|note| note.with_extension(TAG_FILE)).chain(found).collect();
        StandIn { dir: dir.into(), data_dir: data_dir.into(), copies }
    }

    /// Tags the directory if it has a record, and says whether that is done. `list` names the disk's
    /// last start, and so differs each time that something stands in for it.
    pub fn tag(&self, list: &str) -> bool {
        let has_record = children(&self.data_dir, RECORD_PREFIX).next().is_some();
        let Some(cluster) = labelled_cluster(&self.data_dir).filter(|_| has_record) else {
            return false;
        };
        // A link in the path may lead elsewhere, or be gone, once the disk is mounted.
        let dirs =
            [&self.dir, &resolve(&self.dir)].map(|it| format!("\n{DIR_PREFIX}{}", it.display()));
        let tag = format!("{list}{}{}", dirs.concat(), tag_end(cluster));
        // The copies come first, since a tag with none means that the directory has been replaced.
        let copies = self.copies.iter().filter(|copy| save(copy, &tag, 0o644).is_ok()).count();
        save(&self.data_dir.join(TAG_FILE), &tag, 0o644).is_ok() && copies > 0
    }

    /// Whether the directory has stood in since the start that `list` names, and has been replaced.
    pub fn is_retired(&self, list: &str) -> bool {
        let own = fs::read_to_string(self.data_dir.join(TAG_FILE));
        own.is_ok_and(|own| own.starts_with(list) && !self.read_copies().any(|copy| copy == own))
    }

    /// Whether there has been a stand-in, and some other directory is now in its place.
    pub fn is_replaced(&self) -> bool {
        !self.replaced_tags().is_empty()
    }

    /// Makes a disk that has replaced the stand-in give up its record, if it has not run since then.
    /// `list` is the disk's own, from its last start. No worker may be running.
    pub fn check_disk(&self, disk: &DataDir, list: Option<&str>) -> Result<(), NodeError> {
        let mut tags = self.replaced_tags();
        if tags.is_empty() {
            return Ok(());
        }
        let root = disk.root()?;
        let Some((cluster, root)) = root.and_then(|root| Some((root.origin.cluster?, root))) else {
            // An empty disk is refilled, and its record must then outlast the next start.
            return self.remove_copies();
        };
        // Another cluster's disk is left as it is.
        tags.retain(|tag| tag.ends_with(&tag_end(cluster)));
        if tags.is_empty() {
            return Ok(());
        }
        // 253b789 runs on a disk without changing its list, but it leaves marks of its own.
        let is_unused = list.is_some_and(|list| tags.iter().any(|tag| tag.starts_with(list)))
            && has_later_bare_mark(disk).is_ok_and(|has| !has);
        if !is_unused {
            return self.remove_copies();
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
        if self.is_replaced() { self.remove_copies() } else { Ok(()) }
    }

    /// The copies of tags, unless the directory which is there now is still the stand-in.
    fn replaced_tags(&self) -> Vec<String> {
        let copies: Vec<_> = self.read_copies().collect();
        match fs::read_to_string(self.data_dir.join(TAG_FILE)) {
            Ok(own) if copies.contains(&own) => Vec::new(),
            _ => copies,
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
