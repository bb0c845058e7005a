//! Telling a disk that is not mounted from one that is empty.
//!
//! Both look like an empty directory. But what is saved in a bare mount point vanishes when the disk is
//! mounted over it. So the supervisor finds where the disk is mounted, tells every worker that it starts,
//! and keeps a note for its next run.
//!
//! A mount usually shows as a change of device. A bind mount from the same device shows only in the
//! kernel's table. One of a directory onto itself, which systemd's sandbox makes, does not count.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

/// Where the disk that holds a data directory is mounted. The default is for the root file system.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mount {
    pub point: PathBuf,
    /// The devices that show through when it is not mounted.
    devices_beneath: Vec<u64>,
}

impl Mount {
    /// Of the disk that holds `dir` now, or that would if `dir` were made.
    pub fn of(dir: &Path) -> Mount {
        let dir = dir.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        let is_point = |path: &&Path| {
            path.parent().is_none_or(|above| device(above) != device(&dir) || is_covered(path))
        };
        Mount::at(dir.ancestors().find(is_point).unwrap_or(&dir))
    }

    /// Of a disk that belongs at `point`, whether or not it is there.
    pub fn at(point: &Path) -> Mount {
        let mut devices_beneath: Vec<u64> = point.ancestors().skip(1).filter_map(device).collect();
        // A directory further up may be on the same disk, through a bind mount.
        if let Some(own) = device(point).filter(|own| devices_beneath.first() != Some(own)) {
            devices_beneath.retain(|&beneath| beneath != own);
        }
        Mount { point: point.into(), devices_beneath }
    }

    pub fn is_bare(&self) -> bool {
        self.point.ancestors().find_map(device).is_some_and(|device| self.covers(device))
    }

    /// Whether a directory at or below the mount point, if it is on `device`, is one from underneath.
    pub(super) fn covers(&self, device: u64) -> bool {
        self.devices_beneath.contains(&device) && !is_covered(&self.point)
    }
}

fn device(path: &Path) -> Option<u64> {
    Some(fs::metadata(path).ok()?.dev())
}

/// Whether some other directory is mounted at `point`. It is `false` if the kernel does not say.
fn is_covered(point: &Path) -> bool {
    let differs = || {
        let (above, name) = (point.parent()?, point.file_name()?);
        let (own, outer) = (mount_id(point)?, mount_id(above)?);
        if own == outer {
            return Some(false);
        }
        let table = fs::read("/proc/self/mountinfo").ok()?;
        let (device, path) = origin(&table, outer, above)?;
        Some(origin(&table, own, point)? != (device, path.join(name)))
    };
    differs().unwrap_or(false)
}

fn mount_id(path: &Path) -> Option<u64> {
    let found = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
    (found.stx_mask & StatxFlags::MNT_ID.bits() != 0).then_some(found.stx_mnt_id)
}

/// The file system that holds `path`, which is in the mount `id`, and its path in that file system.
fn origin<'a>(table: &'a [u8], id: u64, path: &Path) -> Option<(&'a [u8], PathBuf)> {
    let start = format!("{id} ");
    let line = table.split(|&byte| byte == b'\n').find(|it| it.starts_with(start.as_bytes()))?;
    let mut fields = line.split(|&byte| byte == b' ').skip(2);
    let (device, root, point) = (fields.next()?, fields.next()?, fields.next()?);
    Some((device, unescape(root).join(path.strip_prefix(unescape(point)).ok()?)))
}

/// The table gives a space, and the like, as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}
