//! Telling a disk that is not mounted from one that is empty.
//!
//! Both look like an empty directory. But what is saved in a bare mount point vanishes when the disk is
//! mounted over it. So the supervisor finds where the disk is mounted, tells every worker that it starts,
//! and keeps a note for its next run.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// Where the disk that holds a data directory is mounted. The default is for the root file system.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mount {
    pub point: PathBuf,
    /// The devices that show through when it is not mounted.
    devices_beneath: Vec<u64>,
    /// Whether it is used only because the node's own disk is not mounted.
    pub is_stand_in: bool,
}

impl Mount {
    /// Of the disk that holds `dir` now, or that would if `dir` were made.
    pub fn of(dir: &Path) -> Mount {
        let dir = dir.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        let on_its_disk = dir.ancestors().take_while(|above| device(above) == device(&dir));
        Mount::at(on_its_disk.last().unwrap_or(&dir))
    }

    /// Of a disk that belongs at `point`, whether or not it is there.
    pub fn at(point: &Path) -> Mount {
        let mut devices_beneath: Vec<u64> = point.ancestors().skip(1).filter_map(device).collect();
        // A directory further up may be on the same disk, through a bind mount.
        if let Some(own) = device(point).filter(|own| devices_beneath.first() != Some(own)) {
            devices_beneath.retain(|&beneath| beneath != own);
        }
        Mount { point: point.into(), devices_beneath, is_stand_in: false }
    }

    pub fn is_bare(&self) -> bool {
        self.point.ancestors().find_map(device).is_some_and(|device| self.covers(device))
    }

    pub(super) fn covers(&self, device: u64) -> bool {
        self.devices_beneath.contains(&device)
    }
}

fn device(path: &Path) -> Option<u64> {
    Some(fs::metadata(path).ok()?.dev())
}
