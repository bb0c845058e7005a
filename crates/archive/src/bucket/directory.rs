//! An archive in a directory, which the nodes' user and an operator's commands both write to.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown};
use std::path::Path;
use std::sync::Arc;

use object_store::ObjectStore;
use object_store::local::LocalFileSystem;

pub(super) fn open(path: &Path) -> object_store::Result<Arc<dyn ObjectStore>> {
    let store = LocalFileSystem::new_with_prefix(path)?;
    Ok(Arc::new(store.with_fsync(true).with_automatic_cleanup(true)))
}

/// Says whether the name was free. Whoever runs this, and with whatever umask, the owner of the
/// folder can use what it makes. Otherwise a leader could not read a mark.
pub(super) fn put_new(root: &Path, name: &str, bytes: &[u8]) -> io::Result<bool> {
    let path = root.join(name);
    let folder = path.parent().expect("it is within the root");
    let owner = make_folder(root, folder)?;
    // Listings leave out a name that ends like this.
    let staged = root.join(format!("{name}#{}", rand::random::<u32>()));
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&staged)?;
    let linked = file
        .write_all(bytes)
        .and_then(|()| hand_over(&staged, &owner, 0o644))
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::hard_link(&staged, &path));
    // One that is left is only litter.
    let _ = fs::remove_file(&staged);
    let was_free = match linked {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
        other => other.map(|()| true)?,
    };
    File::open(folder)?.sync_all().map(|()| was_free)
}

fn make_folder(root: &Path, folder: &Path) -> io::Result<Metadata> {
    match fs::metadata(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound && folder != root => {}
        found => return found,
    }
    let parent = folder.parent().expect("it is within the root");
    let owner = make_folder(root, parent)?;
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        // The top folders are the nodes' own, whoever owns a shared mount.
        Ok(()) if parent != root => hand_over(folder, &owner, 0o777)?,
        other => other?,
    }
    File::open(parent)?.sync_all().and_then(|()| fs::metadata(folder))
}

/// Only root can give a file away. Any other user leaves it to the folder to keep others out.
fn hand_over(path: &Path, folder: &Metadata, open_mode: u32) -> io::Result<()> {
    if fs::metadata(path)?.uid() == folder.uid()
        || chown(path, Some(folder.uid()), Some(folder.gid())).is_ok()
    {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(open_mode))
}
