//! Remembering, on another disk, that a node's whole directory is on a disk that must be mounted.
//!
//! A node that starts before that disk is mounted finds nothing at all, just as on its first day,
//! and `up` would found an empty cluster. The record cannot prevent that, since every copy of it may be on such
//! disks. So a note of the mount points lies beside the config, or else in the user's state directory, or
//! else in `/var/tmp`, and the node waits. To do without the disk, an operator deletes the note.
//!
//! Some systems remove a mount point along with its disk. So the note also describes the cluster, and
//! counts even then, unless the node is now being started as part of a different one.
//!
//! An old copy of the directory may lie underneath. So each start on the disk draws an id, which goes in
//! the note and in the directory's own list of its mount points. Only a copy with that list is used instead.
//!
//! A disk that is mounted over a running node is noted too, and forgotten a few seconds after it is
//! unmounted, once the cluster is healthy. A node that stops sooner waits for it at its next start.

use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::time::Duration;
use std::{env, fs, io, thread};

use rustix::process::geteuid;
use xxhash_rust::xxh3::xxh3_64;

use super::config::Config;
use super::up::save;
use crate::data_dir::Mount;

const HEADING_END: &str = " is on the disks that are mounted at\n";
const DESCRIPTION_START: &str = "\nIts cluster has\n";
const START_ID_PREFIX: &str = "last start: ";
const RESOLVED_PREFIX: &str = "its directory at: ";
const DATA_POINT_PREFIX: &str = "its shards on the disk at: ";
/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;
const MOUNT_POLL: Duration = Duration::from_millis(100);
/// Five seconds, and longer if the machine is too busy to run them.
const POLLS_TO_FORGET: u64 = 20;
const LATE_MOUNT_POLL: Duration = Duration::from_millis(250);

pub(super) struct MountNote {
    dir: PathBuf,
    /// Where the shards are, which may be on another disk.
    data_dir: PathBuf,
    name: String,
    file_name: String,
    config_file: Option<PathBuf>,
    /// The directory's own list of its mount points.
    list: PathBuf,
}

pub(super) struct MissingDisk {
    /// What to tell an operator.
    words: String,
    /// The shards were on it too, or on another disk that is missing.
    pub lacks_shards: bool,
}

/// What a note says.
struct Noted {
    dir: PathBuf,
    points: Vec<PathBuf>,
    /// One from an earlier release has none.
    description: Description,
}

impl Noted {
    fn path_after(&self, prefix: &str) -> Option<PathBuf> {
        self.description.0.iter().find_map(|line| line.strip_prefix(prefix)).map(PathBuf::from)
    }

    /// The list that the directory was given along with this note.
    fn list(&self) -> String {
        let start = self.description.0.iter().find(|line| line.starts_with(START_ID_PREFIX));
        lines(&self.points) + start.map_or("", String::as_str)
    }
}

/// As much as is known of a cluster's shape and addresses, one fact to a line.
pub(super) struct Description(Vec<String>);

impl Description {
    pub fn of(config: &Config) -> Description {
        // The default number of copies follows the nodes that are listed, so it may have changed.
        let mut lines = Description::of_shape(Some(config.shards), config.copies).0;
        lines.extend(config.nodes.iter().map(|node| {
            let port = node.port.unwrap_or(config.port);
            format!("node {} at {}, port {port}", node.id, node.address)
        }));
        Description(lines)
    }

    /// `up` may be given no more than some of this, if its config is on the disk.
    pub fn of_shape(shards: Option<usize>, copies: Option<usize>) -> Description {
        let (shards, copies) =
            (shards.map(|it| format!("shards: {it}")), copies.map(|it| format!("copies: {it}")));
        Description(shards.into_iter().chain(copies).collect())
    }

    /// Nodes may have left since. One that has been added and has run has a note of its own.
    fn fits(&self, noted: &Description) -> bool {
        let gives_copies = |line: &String| line.starts_with("copies: ");
        let is_unknown = |line| gives_copies(line) && !noted.0.iter().any(gives_copies);
        !noted.0.is_empty() && self.0.iter().all(|line| noted.0.contains(line) || is_unknown(line))
    }
}

impl MountNote {
    /// Of `dir`, as the supervisor called `name` uses it.
    pub fn new(dir: &Path, data_dir: &Path, name: &str, config_file: Option<&Path>) -> MountNote {
        let file_name =
            format!("{name}-{:016x}.mount", xxh3_64(dir.as_os_str().as_encoded_bytes()));
        let config_file = config_file.and_then(|file| std::path::absolute(file).ok());
        let list = dir.join(format!("run/{name}.points"));
        MountNote {
            dir: dir.into(),
            data_dir: data_dir.into(),
            name: name.into(),
            file_name,
            config_file,
            list,
        }
    }

    /// Where the note may be written, best first.
    fn paths(&self) -> Vec<PathBuf> {
        let elsewhere = note_dirs().map(|dir| dir.join(&self.file_name));
        let beside_config = self.config_file.iter().map(|it| it.with_file_name(&self.file_name));
        beside_config.chain(elsewhere).collect()
    }

    /// The notes that supervisors of this name keep, for any directory.
    fn find_notes(&self) -> impl Iterator<Item = PathBuf> {
        let configs = self.config_file.iter().flat_map(|file| [file.clone(), resolve(file)]);
        let places = configs.filter_map(|file| Some(file.parent()?.into())).chain(note_dirs());
        let is_named = move |path: &PathBuf| {
            let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".mount"));
            name.and_then(|name| name.rsplit_once('-')).is_some_and(|(name, _)| name == self.name)
        };
        let listed = places.flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
        listed.filter(is_named)
    }

    /// The directory's notes, however it or the config was spelled when they were written.
    fn notes(&self) -> Vec<(PathBuf, Noted)> {
        let dir = resolve(&self.dir);
        // A directory may be closed to listing, and still be searched.
        let paths = self.paths().into_iter().chain(self.find_notes());
        let notes = paths.filter_map(|path| read(&path).map(|noted| (path, noted)));
        let is_own = |noted: &Noted| {
            resolve(&noted.dir) == dir || noted.path_after(RESOLVED_PREFIX).as_ref() == Some(&dir)
        };
        notes.filter(|(_, noted)| is_own(noted)).collect()
    }

    /// A disk that held the directory, and is not mounted. `is_blank` is of what is there instead.
    pub fn missing_disk(&self, cluster: &Description, is_blank: bool) -> Option<MissingDisk> {
        let notes = self.notes();
        notes.iter().find_map(|(_, noted)| {
            let (list, Noted { points, description, .. }) = (noted.list(), noted);
            let is_listed = || {
                fs::read_to_string(&self.list).is_ok_and(|it| it == list)
            };
            if !is_blank && (description.0.is_empty() || is_listed()) {
                return None;
            }
            let counts = |point: &Path| point.is_dir() || cluster.fits(description);
            let point = points.iter().find(|point| is_unmounted(point) && counts(point))?;
            let files: BTreeSet<_> =
                notes.iter().map(|(path, _)| resolve(path).display().to_string()).collect();
            let words = format!(
                "the disk that held {} is not mounted at {}; mount it{}. To do without that disk, and \
                 start {}, delete {}",
                self.dir.display(),
                point.display(),
                if is_blank { "" } else { ", unless the files underneath are newer" },
                if is_blank { "with an empty directory" } else { "from the old copy underneath" },
                Vec::from_iter(files).join(" and ")
            );
            let data_point = noted.path_after(DATA_POINT_PREFIX).filter(|it| is_unmounted(it));
            let data_dir = resolve(&self.data_dir);
            let lacks_shards = self.data_dir.starts_with(&self.dir)
                || data_point.iter().chain([point]).any(|point| data_dir.starts_with(point));
            Some(MissingDisk { words, lacks_shards })
        })
    }

    pub fn wait_for_disk(&self, cluster: &Description, is_blank: bool) {
        if let Some(MissingDisk { words, .. }) = self.missing_disk(cluster, is_blank) {
            tracing::warn!("waiting, since {words}");
        }
        while self.missing_disk(cluster, is_blank).is_some() {
            thread::sleep(MOUNT_POLL);
        }
    }

    /// Without the list, a copy of the directory is only waited for.
    fn write_list(&self, list: Option<&str>) {
        if list.is_none_or(|list| save(&self.list, list, 0o644).is_err()) {
            let _ = fs::remove_file(&self.list);
        }
    }

    /// Where the directory's disk is mounted, then the disk that holds that point, and so on.
    fn points_outwards(&self) -> Vec<PathBuf> {
        let outer = |point: &PathBuf| Some(Mount::of(point.parent()?).point);
        let mut points: Vec<_> =
            std::iter::successors(Some(Mount::of(&self.dir).point), outer).collect();
        // The root file system is always there.
        points.pop();
        points
    }

    /// Notes where the directory is now. It must exist.
    pub fn write(&self, cluster: &Description) {
        let points = self.points_outwards();
        let start = format!("{START_ID_PREFIX}{:016x}", rand::random::<u64>());
        let body = format!(
            "{HEADING_END}{}{DESCRIPTION_START}{}\n{RESOLVED_PREFIX}{}\n{DATA_POINT_PREFIX}{}\n{start}\n",
            lines(&points),
            cluster.0.join("\n"),
            resolve(&self.dir).display(),
            Mount::of(&self.data_dir).point.display(),
        );
        self.update_other_spellings((!points.is_empty()).then_some(&body));
        let dir = self.dir.display();
        let text = format!("{dir}{body}");
        // One note outlasts all of those disks, and one the nearest. They differ if the first is driven
        // to a worse place, such as a `/var/tmp` that is emptied at each stop.
        let save_beyond = |point: &PathBuf| {
            self.paths().into_iter().filter(|path| !Mount::of(path).point.starts_with(point)).find(
                |path| {
                    let _ = path.parent().map(fs::create_dir_all);
                    save(path, &text, 0o644).is_ok()
                },
            )
        };
        let save_anywhere_beyond = |point| {
            save_beyond(point).or_else(|| {
                DirBuilder::new().mode(0o700).create(last_resort_dir()).ok()?;
                save_beyond(point)
            })
        };
        let mut ends: Vec<_> = points.last().into_iter().chain(points.first()).collect();
        ends.dedup();
        let saved: Vec<_> = ends.into_iter().filter_map(save_anywhere_beyond).collect();
        if saved.is_empty() && !points.is_empty() {
            tracing::warn!(
                "cannot note which disk holds {dir}; set XDG_STATE_HOME to a directory on another \
                 disk that this user can write to"
            );
        }
        // One that could not be written again, as on a full disk, may still name the right places.
        let is_right =
            |path: &Path| saved.is_empty() && read(path).is_some_and(|it| it.points == points);
        let is_saved = |path: &Path| saved.iter().any(|it| resolve(it) == resolve(path));
        for stale in self.paths().into_iter().filter(|it| !is_saved(it) && !is_right(it)) {
            let _ = fs::remove_file(stale);
        }
        saved.iter().for_each(|note| self.link_to(note));
        // Last, so that a crash cannot leave the disk in use with a note that an old copy matches.
        self.write_list((!points.is_empty()).then_some(&(lines(&points) + &start)));
        remove_notes_of_deleted_dirs();
    }

    /// They are kept, since the next start may not be able to tell that it is of the same directory.
    fn update_other_spellings(&self, body: Option<&String>) {
        let own = self.paths().into_iter().filter(|path| !path.is_symlink());
        let own: Vec<_> = own.map(|path| resolve(&path)).collect();
        let notes = self.notes().into_iter().map(|(path, noted)| (resolve(&path), noted));
        for (path, noted) in notes.filter(|(path, _)| !own.contains(path)) {
            match body {
                Some(body) => _ = save(&path, &format!("{}{body}", noted.dir.display()), 0o644),
                None => _ = fs::remove_file(path),
            }
        }
    }

    /// Where the disks that now hold the directory and the shards are mounted.
    pub fn points(&self) -> [PathBuf; 2] {
        [&self.dir, &self.data_dir].map(|dir| Mount::of(dir).point)
    }

    /// Writes the note again whenever a disk is mounted over those `points`, since the node then
    /// goes on with that disk, and what it covers grows old. A disk that hangs holds up only this.
    ///
    /// If that disk goes again, the node is back where it began. That is noted once it has written
    /// its files there again. The cluster's health shows that they are written, but only after the
    /// workers have had time to find them out of date.
    pub fn follow_mounts(
        self,
        cluster: Description,
        mut points: [PathBuf; 2],
        is_healthy: impl Fn() -> bool + Send + 'static,
    ) -> io::Result<()> {
        let home = points.clone();
        let mut polls_at_home = 0_u64;
        let follow = move || {
            loop {
                thread::sleep(LATE_MOUNT_POLL);
                let now = self.points();
                let [dir, data] =
                    [0, 1].map(|n| now[n] != points[n] && now[n].starts_with(&points[n]));
                polls_at_home = if home == now { polls_at_home + 1 } else { 0 };
                let is_back = now != points && polls_at_home > POLLS_TO_FORGET && is_healthy();
                if dir || is_back || (data && self.missing_disk(&cluster, true).is_none()) {
                    self.write(&cluster);
                    points = now;
                }
            }
        };
        thread::Builder::new().name("mounts".into()).spawn(follow).map(drop)
    }

    /// Lets a start with a config in another directory find a note that lies beside this one.
    fn link_to(&self, note: &Path) {
        let Some(dir) = state_dir().filter(|dir| !note.starts_with(dir)) else { return };
        if self.config_file.as_ref().is_some_and(|config| config.parent() == note.parent()) {
            let _ =
                fs::create_dir_all(&dir).and_then(|()| symlink(note, dir.join(&self.file_name)));
        }
    }
}

fn lines(points: &[PathBuf]) -> String {
    points.iter().map(|point| format!("{}\n", point.display())).collect()
}

/// An absolute path with no link and no `..`. Unlike [`Path::canonicalize`], it need not exist.
fn resolve(path: &Path) -> PathBuf {
    fn walk(mut at: PathBuf, path: &Path, links_left: &mut usize) -> PathBuf {
        for part in path.components() {
            match part {
                Component::CurDir => {}
                Component::ParentDir => _ = at.pop(),
                _ => match fs::read_link(at.join(part)) {
                    Ok(target) if *links_left > 0 => {
                        *links_left -= 1;
                        at = walk(at, &target, links_left);
                    }
                    _ => at.push(part),
                },
            }
        }
        at
    }
    let mut links_left = MAX_LINKS;
    walk(PathBuf::new(), path, &mut links_left)
}

/// Where this user's notes are, other than beside configs.
fn note_dirs() -> impl Iterator<Item = PathBuf> {
    // Any user could have made a directory of that name.
    let is_own = |dir: &PathBuf| {
        dir.symlink_metadata().is_ok_and(|it| it.is_dir() && it.uid() == geteuid().as_raw())
    };
    state_dir().into_iter().chain(Some(last_resort_dir()).filter(is_own))
}

fn last_resort_dir() -> PathBuf {
    format!("/var/tmp/tidemark-{}", geteuid().as_raw()).into()
}

fn state_dir() -> Option<PathBuf> {
    let variable = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    let home = variable("XDG_STATE_HOME").or_else(|| Some(variable("HOME")?.join(".local/state")));
    Some(home?.join("tidemark"))
}

fn read(path: &Path) -> Option<Noted> {
    let text = fs::read_to_string(path).ok()?;
    let (dir, rest) = text.split_once(HEADING_END)?;
    let (points, description) = rest.split_once(DESCRIPTION_START).unwrap_or((rest, ""));
    let description = Description(description.lines().map(str::to_owned).collect());
    Some(Noted {
        dir: dir.into(),
        points: points.lines().map(PathBuf::from).collect(),
        description,
    })
}

fn is_unmounted(point: &Path) -> bool {
    Mount::at(point).is_bare()
}

fn remove_notes_of_deleted_dirs() {
    for entry in note_dirs().flat_map(fs::read_dir).flatten().flatten() {
        let path = entry.path();
        let is_gone = |path: &Path| matches!(path.try_exists(), Ok(false));
        let is_unused = |Noted { dir, points, .. }| {
            is_gone(&dir) && !points.iter().any(|point| is_unmounted(point))
        };
        if (path.is_symlink() && is_gone(&path)) || read(&path).is_some_and(is_unused) {
            let _ = fs::remove_file(path);
        }
    }
}
