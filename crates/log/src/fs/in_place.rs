//! Files whose sectors are overwritten where they are, so that a full disk takes such writes. btrfs
//! would otherwise copy them.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use super::{DiskFs, Fs};

const COPY_FILE: &str = "in-place.new";

/// It works only while the file is empty, and other file systems than btrfs refuse it.
pub fn write_in_place(file: &File) {
    #[cfg(target_os = "linux")]
    if let Ok(flags) = rustix::fs::ioctl_getflags(file) {
        let _ = rustix::fs::ioctl_setflags(file, flags | rustix::fs::IFlags::NOCOW);
    }
}

/// Whether [`write_in_place`] would have made a difference to the file.
#[cfg(target_os = "linux")]
fn is_copied_on_write(file: &File) -> bool {
    const BTRFS_MAGIC: u32 = 0x9123_683e;
    rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type as u32 == BTRFS_MAGIC)
        && rustix::fs::ioctl_getflags(file).is_ok_and(|it| !it.contains(rustix::fs::IFlags::NOCOW))
}

#[cfg(not(target_os = "linux"))]
fn is_copied_on_write(_: &File) -> bool {
    false
}

/// Durably replaces a file that was made without [`write_in_place`] by a copy that was made with it.
/// Nobody else may be using the directory.
pub fn remake_in_place(dir: &Path, name: &str) -> io::Result<()> {
    let (path, copy_path) = (dir.join(name), dir.join(COPY_FILE));
    let metadata = path.symlink_metadata()?;
    if !metadata.is_file() || !is_copied_on_write(&File::open(&path)?) {
        return Ok(());
    }
    let remove_copy = || match fs::remove_file(&copy_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    };
    let replace = || {
        let mut copy = File::options().write(true).create_new(true).mode(0o600).open(&copy_path)?;
        write_in_place(&copy);
        if is_copied_on_write(&copy) {
            return Err(ErrorKind::Unsupported.into());
        }
        fchown(&copy, Some(metadata.uid()), None)?;
        // Not `io::copy`, which might share the old file's blocks.
        copy.write_all(&fs::read(&path)?)?;
        copy.sync_all()?;
        fs::rename(&copy_path, &path)
    };
    remove_copy()?;
    replace().inspect_err(|_| drop(remove_copy()))?;
    DiskFs::new(dir.into()).sync_dir()
}
