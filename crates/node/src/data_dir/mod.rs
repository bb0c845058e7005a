//! A node's data directory, and the checks that keep a worker out of anybody else's.
//!
//! A [`label`] in the directory names its cluster and node, and a [`lock`] keeps out every other
//! run of any node. A disk may be swapped or unmounted at any moment, so each operation first checks
//! that the path still leads to the directory and label that were accepted, and then works through
//! that directory's descriptor. Nothing is written to a directory that is refused.
//!
//! A directory with no label is labelled at once if it is empty. If it holds shards, it was written
//! by 13c9553 or is damaged, and may be another node's. The leader refuses it if its shards show
//! that, and it is labelled only once the cluster has served every shard with the disks as they are.
//! So is a copy, which is from then on an original.

mod label;
mod lock;
mod mount;
#[cfg(test)]
mod tests;

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use tidemark_dpr::{ClusterId, NodeId, ShardId};
use tidemark_log::{
    DiskFs, DiskVolume, Fs, ReadFile, Stat, UNARCHIVED_DIR, Volume, WriteFile, shard_dir,
    unarchived_name,
};
use tidemark_proto::DiskOrigin;

use self::label::Label;
pub use self::lock::LockId;
pub use self::mount::Mount;

#[derive(Debug, thiserror::Error)]
pub enum DataDirError {
    #[error(
        "{dir} is the disk of node {its_node}, and this is node {node}. Nothing in it has been \
         changed; give each node its own disk, or give this one an empty directory"
    )]
    OtherNode { dir: PathBuf, its_node: NodeId, node: NodeId },
    #[error(
        "{dir} belongs to another cluster, {its_cluster}. Nothing in it has been changed; mount \
         this node's own disk, or give it an empty directory"
    )]
    OtherCluster { dir: PathBuf, its_cluster: ClusterId },
    #[error(
        "{0} is already in use by another node, or by workers of an earlier run that have yet to \
         exit; stop those, or give each node a `data_dir` of its own"
    )]
    InUse(PathBuf),
    #[error(
        "the disk that held {dir} has been unmounted; mount it again. To use the directory that was \
         underneath instead, delete `run/node-{node}.mount` and restart this node"
    )]
    Unmounted { dir: PathBuf, node: NodeId },
    #[error("cannot use {dir}: {error}; check the disk and its permissions")]
    Io { dir: PathBuf, error: io::Error },
}

/// Who wants a data directory.
#[derive(Clone, Copy, Debug)]
pub struct Claimant {
    pub node: NodeId,
    pub address: SocketAddr,
    pub lock: LockId,
}

/// Clones share the lock, which lasts until the last is dropped.
#[derive(Clone)]
pub struct DataDir(Arc<Shared>);

struct Shared {
    path: PathBuf,
    claimant: Claimant,
    cluster: OnceLock<ClusterId>,
    is_confirmed: AtomicBool,
    /// The label may be due to be written, though nothing on the disk has changed.
    is_label_due: AtomicBool,
    mount: Mount,
    keeps_unarchived: bool,
    accepted: Mutex<Option<Arc<Root>>>,
}

/// A directory that has been checked and locked.
pub struct Root {
    dir: File,
    state: State,
    identity: u64,
    pub origin: DiskOrigin,
}

/// Changes if the path comes to lead elsewhere, or the label is written, replaced or deleted.
#[derive(Clone, Copy, PartialEq, Eq)]
struct State {
    directory: (u64, u64),
    label: Option<(u64, i64, i64)>,
}

impl State {
    fn of(dir: &Path) -> io::Result<State> {
        let (directory, label) = (fs::metadata(dir)?, fs::metadata(dir.join(label::FILE)).ok());
        let label = label.map(|file| (file.ino(), file.ctime(), file.ctime_nsec()));
        Ok(State { directory: (directory.dev(), directory.ino()), label })
    }
}

impl Drop for Root {
    fn drop(&mut self) {
        lock::unlock(&self.dir);
    }
}

impl Root {
    /// Leads to this very directory, wherever it is moved, for as long as `self` lives.
    pub fn path(&self) -> PathBuf {
        path_of(&self.dir)
    }
}

fn path_of(dir: &File) -> PathBuf {
    format!("/proc/self/fd/{}", dir.as_raw_fd()).into()
}

impl DataDir {
    /// Does no I/O.
    pub fn new(path: PathBuf, claimant: Claimant, mount: Mount, keeps_unarchived: bool) -> DataDir {
        DataDir(Arc::new(Shared {
            path,
            claimant,
            cluster: OnceLock::new(),
            is_confirmed: false.into(),
            is_label_due: false.into(),
            mount,
            keeps_unarchived,
            accepted: Mutex::default(),
        }))
    }

    /// Whether a segment that a copy removes is moved aside, for the archiver to delete.
    pub fn keeps_unarchived(&self) -> bool {
        self.0.keeps_unarchived
    }

    /// The directory that the path leads to now, if it is this node's. `None` if there is none.
    pub fn root(&self) -> Result<Option<Arc<Root>>, DataDirError> {
        let (shared, state) = (&*self.0, State::of(&self.0.path).ok());
        let mut accepted = shared.accepted.lock().expect("no thread panics while it holds this");
        let is_label_due = shared.is_label_due.swap(false, Ordering::AcqRel);
        if is_label_due || accepted.as_ref().is_none_or(|root| Some(root.state) != state) {
            // The old lock is kept until the new one is held, in case they are on one directory.
            let _old = accepted.take();
            *accepted = shared.accept()?.map(Arc::new);
        }
        Ok(accepted.clone())
    }

    /// The directory that was last accepted. It looks at no disk.
    pub fn accepted(&self) -> Option<Arc<Root>> {
        self.0.accepted.lock().expect("no thread panics while it holds this").clone()
    }

    /// Where the disk comes from, and the shards that have a directory on it.
    pub fn survey(&self) -> Result<(DiskOrigin, Vec<ShardId>), DataDirError> {
        let Some(root) = self.root()? else { return Ok(Default::default()) };
        let shards = DiskVolume(root.path()).shards().map_err(|error| self.0.unusable(error))?;
        Ok((root.origin.clone(), shards))
    }

    /// Like [`root`](Self::root), but makes the directory if there is none.
    pub fn create_root(&self) -> Result<Arc<Root>, DataDirError> {
        if let Some(root) = self.root()? {
            return Ok(root);
        }
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0.path);
        made.map_err(|error| self.0.unusable(error))?;
        self.root()?.ok_or_else(|| self.0.unusable(ErrorKind::NotFound.into()))
    }
}

impl Shared {
    fn accept(&self) -> Result<Option<Root>, DataDirError> {
        // Checked before it is opened too, since a bind mount may be made just after.
        fs::metadata(&self.path).map_or(Ok(()), |it| self.check_mounted(it.dev()))?;
        let dir = match File::open(&self.path) {
            Ok(dir) => dir,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let above = self.path.ancestors().find_map(|above| fs::metadata(above).ok());
                return above.map_or(Ok(()), |it| self.check_mounted(it.dev())).map(|()| None);
            }
            Err(error) => return Err(self.unusable(error)),
        };
        let (path, unusable) = (path_of(&dir), |error| self.unusable(error));
        // Taken first, so that a label which changes while it is being read is read again.
        let state = State::of(&path).map_err(unusable)?;
        self.check_mounted(state.directory.0)?;
        let found = Label::read(&path);
        let cluster = self.check_owner(found.as_ref(), &path)?;
        if !self.claimant.lock.try_lock(&dir).map_err(unusable)? {
            return Err(DataDirError::InUse(self.path.clone()));
        }

        let Claimant { node, address, .. } = self.claimant;
        let directory = label::identity(&dir.metadata().map_err(unusable)?);
        let identity = xxhash_rust::xxh3::xxh3_64(directory.as_bytes());
        // A directory that has only moved, or a copy that has taken its place, is still the node.
        let is_copy =
            found.as_ref().is_some_and(|it| it.directory != directory && it.address != address);
        let unlabelled = match found {
            None => DiskVolume(path.clone()).shards().map_err(unusable)?,
            Some(_) => Vec::new(),
        };
        let label = self.cluster.get().map(|&cluster| Label { cluster, node, address, directory });
        if let Some(label) = label.filter(|label| Some(label) != found.as_ref())
            && ((unlabelled.is_empty() && !is_copy) || self.is_confirmed.load(Ordering::Acquire))
            && let Err(error) = label.write(&path).and_then(|()| make_private(&dir))
        {
            // A node with a full disk must still run. The next confirmation tries again.
            tracing::debug!("cannot label {}: {error}", self.path.display());
        }
        let origin = DiskOrigin { cluster, is_copy, unlabelled, ..DiskOrigin::default() };
        Ok(Some(Root { dir, state, identity, origin }))
    }

    /// Returns the cluster that the directory belongs to, if it shows one.
    fn check_owner(
        &self,
        label: Option<&Label>,
        path: &Path,
    ) -> Result<Option<ClusterId>, DataDirError> {
        let (dir, node) = (self.path.clone(), self.claimant.node);
        let cluster = label.map(|it| it.cluster).or_else(|| DiskVolume(path.into()).cluster());
        match (cluster.zip(self.cluster.get()), label) {
            (Some((its_cluster, &ours)), _) if its_cluster != ours => {
                Err(DataDirError::OtherCluster { dir, its_cluster })
            }
            (_, Some(label)) if label.node != node => {
                Err(DataDirError::OtherNode { dir, its_node: label.node, node })
            }
            _ => Ok(cluster),
        }
    }

    /// An empty mount point looks like an empty disk, but what is saved there vanishes when the real
    /// disk is mounted over it.
    fn check_mounted(&self, device: u64) -> Result<(), DataDirError> {
        match self.mount.covers(device) {
            true => {
                Err(DataDirError::Unmounted { dir: self.path.clone(), node: self.claimant.node })
            }
            false => Ok(()),
        }
    }

    fn unusable(&self, error: io::Error) -> DataDirError {
        DataDirError::Io { dir: self.path.clone(), error }
    }
}

/// A mount point is usually open to all, and so are the files that 13c9553 wrote.
fn make_private(dir: &File) -> io::Result<()> {
    dir.set_permissions(Permissions::from_mode(dir.metadata()?.mode() & !0o007))
}

impl Volume for DataDir {
    fn dir(&self, name: &str) -> Box<dyn Fs> {
        Box::new(CheckedFs::new(self, name.to_owned(), None))
    }

    fn shard(&self, shard: ShardId) -> Box<dyn Fs> {
        Box::new(CheckedFs::new(self, shard_dir(shard), self.keeps_unarchived().then_some(shard)))
    }

    fn identity(&self) -> io::Result<u64> {
        Ok(self.root().map_err(io::Error::other)?.map_or(0, |root| root.identity))
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let root = self.root().map_err(io::Error::other)?;
        root.map_or(Ok(Vec::new()), |root| DiskVolume(root.path()).read_file(name))
    }

    fn overwrite(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let root = self.create_root().map_err(io::Error::other)?;
        DiskVolume(root.path()).overwrite(name, offset, bytes)
    }

    fn overwrite_unsynced(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let root = self.create_root().map_err(io::Error::other)?;
        DiskVolume(root.path()).overwrite_unsynced(name, offset, bytes)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let root = self.create_root().map_err(io::Error::other)?;
        DiskVolume(root.path()).rename(from, to)
    }

    fn join(&self, cluster: ClusterId) {
        self.0.cluster.get_or_init(|| cluster);
        self.0.is_label_due.store(true, Ordering::Release);
    }

    fn confirm(&self) {
        self.0.is_confirmed.store(true, Ordering::Release);
        self.0.is_label_due.store(true, Ordering::Release);
    }
}

/// One directory inside a [`DataDir`].
struct CheckedFs {
    data_dir: DataDir,
    name: String,
    /// The shard whose directory it is, if its segments are kept for the archive.
    archived: Option<ShardId>,
    /// With the state of the root that it was last used under.
    last: Option<(State, DiskFs)>,
}

impl CheckedFs {
    fn new(data_dir: &DataDir, name: String, archived: Option<ShardId>) -> CheckedFs {
        CheckedFs { data_dir: data_dir.clone(), name, archived, last: None }
    }

    /// Gives `None` if the file is not to be kept, or cannot be.
    fn keep_unarchived(&self, name: &str) -> Option<()> {
        let (shard, root) = (self.archived?, self.data_dir.root().ok()??);
        let (file, dir) =
            (root.path().join(&self.name).join(name), root.path().join(UNARCHIVED_DIR));
        let kept = dir.join(unarchived_name(shard, name, file.metadata().ok()?.ino())?);
        DirBuilder::new().recursive(true).mode(0o700).create(&dir).ok()?;
        fs::rename(file, kept).ok()
    }

    fn under<T>(&mut self, root: &Root, operation: impl FnOnce(&mut DiskFs) -> T) -> T {
        let dir = root.path().join(&self.name);
        let same = self.last.take().filter(|(state, _)| *state == root.state);
        let fs = same.map_or_else(|| DiskFs::new(dir.clone()), |(_, fs)| fs.at(dir.clone()));
        operation(&mut self.last.insert((root.state, fs)).1)
    }

    /// Gives `None` if there is no data directory.
    fn run<T>(
        &mut self,
        operation: impl FnOnce(&mut DiskFs) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let root = self.data_dir.root().map_err(io::Error::other)?;
        root.map(|root| self.under(&root, operation)).transpose()
    }
}

impl Fs for CheckedFs {
    fn location(&self) -> String {
        self.data_dir.0.path.join(&self.name).display().to_string()
    }

    fn list(&mut self) -> io::Result<Vec<(String, Stat)>> {
        self.run(DiskFs::list).map(Option::unwrap_or_default)
    }

    fn create(&mut self, name: &str) -> io::Result<Box<dyn WriteFile>> {
        let root = self.data_dir.create_root().map_err(io::Error::other)?;
        self.under(&root, |fs| fs.create(name))
    }

    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        self.run(|fs| fs.open(name))?.ok_or(ErrorKind::NotFound.into())
    }

    fn peek(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        self.run(|fs| fs.peek(name))?.ok_or(ErrorKind::NotFound.into())
    }

    fn keeps_unarchived(&self) -> bool {
        self.archived.is_some()
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        if self.keep_unarchived(name).is_some() {
            return Ok(());
        }
        self.run(|fs| fs.remove(name)).map(drop)
    }

    fn sync_dir(&mut self) -> io::Result<()> {
        self.run(DiskFs::sync_dir)?.ok_or(ErrorKind::NotFound.into())
    }

    fn remove_dir(&mut self) -> io::Result<()> {
        self.run(DiskFs::remove_dir).map(drop)
    }

    fn free_bytes(&mut self) -> Option<u64> {
        self.run(|fs| Ok(fs.free_bytes())).ok()??
    }
}
