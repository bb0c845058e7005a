//! Remembering, on another disk, that a node's whole directory is on a disk that must be mounted.
//!
//! A node that starts before that disk is mounted finds nothing at all, just as on its first day,
//! and would found an empty cluster. So a note of the mount points lies beside the config, or else in
//! the user's state directory. To do without the disk, an operator deletes the note or the mount point.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, thread};

use xxhash_rust::xxh3::xxh3_64;

use super::local::save;
use crate::data_dir::Mount;

const HEADING_END: &str = " is on the disks that are mounted at\n";
const MOUNT_POLL: Duration = Duration::from_millis(100);

pub(super) struct MountNote {
    dir: PathBuf,
    /// Where the note may be, best first.
    paths: Vec<PathBuf>,
}

impl MountNote {
    /// Of `dir`, as the supervisor called `name` uses it.
    pub fn new(dir: &Path, name: &str, config_file: Option<&Path>) -> MountNote {
        let name = format!("{name}-{:016x}.mount", xxh3_64(dir.as_os_str().as_encoded_bytes()));
        let config_file = config_file.and_then(|file| std::path::absolute(file).ok());
        let beside_config = config_file.map(|file| file.with_file_name(&name));
        let paths = beside_config.into_iter().chain(state_dir().map(|it| it.join(&name)));
        MountNote { dir: dir.into(), paths: paths.collect() }
    }

    /// What to tell an operator, if a disk that held the directory is not mounted.
    pub fn missing_disk(&self) -> Option<String> {
        self.paths.iter().find_map(|path| {
            let (_, points) = read(path).filter(|(dir, _)| *dir == self.dir)?;
            let point = points.into_iter().find(|point| is_bare(point))?;
            Some(format!(
                "the disk that held {} is not mounted at {}; mount it. To use the directory that is \
                 underneath instead, delete {}",
                self.dir.display(),
                point.display(),
                path.display()
            ))
        })
    }

    pub fn wait_for_disk(&self) {
        if let Some(words) = self.missing_disk() {
            tracing::warn!("waiting, since {words}");
        }
        while self.missing_disk().is_some() {
            thread::sleep(MOUNT_POLL);
        }
    }

    /// Notes where the directory is now. It must exist.
    pub fn write(&self) {
        let outer = |point: &PathBuf| Some(Mount::of(point.parent()?).point);
        let mut points: Vec<_> =
            std::iter::successors(Some(Mount::of(&self.dir).point), outer).collect();
        // The root file system is always there.
        points.pop();
        let lines: String = points.iter().map(|point| format!("{}\n", point.display())).collect();
        let text = format!("{}{HEADING_END}{lines}", self.dir.display());
        // Best is a place that outlasts all of those disks, and next one that outlasts the nearest.
        let outlasts = |path: &&PathBuf, point: Option<&PathBuf>| {
            point.is_some_and(|point| !Mount::of(path).point.starts_with(point))
        };
        let best = self.paths.iter().filter(|path| outlasts(path, points.last()));
        let mut places = best.chain(self.paths.iter().filter(|it| outlasts(it, points.first())));
        let has_places = places.clone().next().is_some();
        let saved = places.find(|path| {
            let _ = path.parent().map(fs::create_dir_all);
            save(path, &text, 0o644).is_ok()
        });
        if saved.is_none() && has_places {
            tracing::warn!(
                "cannot note which disk holds {}; set XDG_STATE_HOME to a directory on another \
                 disk that this user can write to",
                self.dir.display()
            );
        }
        for stale in self.paths.iter().filter(|&path| Some(path) != saved) {
            let _ = fs::remove_file(stale);
        }
        remove_notes_of_deleted_dirs();
    }
}

fn state_dir() -> Option<PathBuf> {
    let variable = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    let home = variable("XDG_STATE_HOME").or_else(|| Some(variable("HOME")?.join(".local/state")));
    Some(home?.join("tidemark"))
}

/// A note's directory, and its mount points.
fn read(path: &Path) -> Option<(PathBuf, Vec<PathBuf>)> {
    let text = fs::read_to_string(path).ok()?;
    let (dir, points) = text.split_once(HEADING_END)?;
    Some((dir.into(), points.lines().map(PathBuf::from).collect()))
}

fn is_bare(point: &Path) -> bool {
    point.is_dir() && Mount::at(point).is_bare()
}

fn remove_notes_of_deleted_dirs() {
    for entry in state_dir().into_iter().flat_map(fs::read_dir).flatten().flatten() {
        if let Some((dir, points)) = read(&entry.path())
            && matches!(dir.try_exists(), Ok(false))
            && !points.iter().any(|point| is_bare(point))
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}
