//! Remembering, outside a node's directory, the last change that it announced with one witness.
//!
//! `coordinator/alone` says when that is needed. The note goes where a [`MountNote`] may, and on
//! another disk than the store's if there is one.
//!
//! [`MountNote`]: super::MountNote

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, thread};

use tidemark_wire::Edition;
use xxhash_rust::xxh3::xxh3_64;

use super::mount_note::{make_last_resort_dir, note_dirs};
use super::{Cluster, Machine};
use crate::coordinator::Note;
use crate::data_dir::Mount;

/// It is overwritten in place, and no disk tears a write that is this small.
const NOTE_BYTES: usize = 512;
const RETRY_EVERY: Duration = Duration::from_millis(500);

pub(super) struct CommitNote {
    /// The node's directory.
    dir: PathBuf,
    config_dir: Option<PathBuf>,
    /// The nodes of `up` share `dir`, which is therefore the whole cluster. Their note is kept in it.
    is_local: bool,
}

impl CommitNote {
    pub fn new(cluster: &Cluster, machine: &Machine) -> CommitNote {
        let (dir, config_dir) = (machine.dir.clone(), machine.config_dir.clone());
        CommitNote { dir, config_dir, is_local: cluster.is_local }
    }

    /// Where the note may be, best first.
    fn paths(&self) -> Vec<PathBuf> {
        let name = format!("alone-{:016x}.json", xxh3_64(self.dir.as_os_str().as_encoded_bytes()));
        if self.is_local {
            return vec![self.dir.join(name)];
        }
        let places = self.config_dir.iter().cloned().chain(note_dirs());
        let mut paths: Vec<_> = places.map(|place| place.join(&name)).collect();
        let own = Mount::of(&self.dir).point;
        paths
            .sort_by_cached_key(|path| (path.starts_with(&self.dir), Mount::of(path).point == own));
        paths
    }

    pub fn read(&self) -> Vec<Note> {
        let read = |path: PathBuf| {
            let edition = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
            Some(Note { edition, place: path.display().to_string() })
        };
        self.paths().into_iter().filter_map(read).collect()
    }

    /// Makes a blank one if there is none, so that a full disk does not keep it from being written.
    pub fn reserve(&self) {
        let is_there = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() > 0);
        self.paths().iter().any(|path| is_there(path) || overwrite(path, "").is_ok());
    }

    /// Waits until some place takes it.
    pub fn write(&self, edition: Edition) {
        let text = serde_json::to_string(&edition).expect("it has only numbers");
        let mut has_warned = false;
        while !self.paths().iter().any(|path| overwrite(path, &text).is_ok()) {
            if !self.is_local && make_last_resort_dir().is_some() {
                continue;
            }
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    "nothing commits, since a witness is away and this node can write none of {:?}; \
                     make room or allow it to write there",
                    self.paths()
                );
            }
            thread::sleep(RETRY_EVERY);
        }
    }
}

fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    assert!(text.len() < NOTE_BYTES, "an edition is a few numbers");
    let dir = path.parent().unwrap_or(path);
    fs::create_dir_all(dir)?;
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all_at(format!("{text:0$}\n", NOTE_BYTES - 1).as_bytes(), 0)?;
    file.sync_data()?;
    if is_new { File::open(dir)?.sync_all() } else { Ok(()) }
}
