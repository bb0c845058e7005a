//! A lock on a directory that all the workers of one run of one node hold together.
//!
//! The supervisor cannot hold it for them, since that would keep the disk from being unmounted, and
//! it cannot be a file, since the disk may be full or somebody else's. So each worker takes a shared
//! lock on one byte of the directory itself, at an offset that names its run, and then looks for a
//! lock on any other byte. Of two runs that do so at once, at least one sees the other. The kernel
//! drops a lock when its holder has died, and no sooner.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use serde::{Deserialize, Serialize};
use tidemark_dpr::Incarnation;

/// Names one run of one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LockId(i64);

impl From<LockId> for Incarnation {
    fn from(lock: LockId) -> Incarnation {
        Incarnation(lock.0.unsigned_abs())
    }
}

impl LockId {
    pub fn random() -> LockId {
        LockId(rand::random_range(1..i64::MAX - 1))
    }

    /// Says whether this run has `dir` to itself. The lock lasts until `dir` is closed.
    pub(super) fn try_lock(self, dir: &File) -> io::Result<bool> {
        let is_free = |start, len| {
            fcntl(dir, libc::F_OFD_GETLK, libc::F_WRLCK, start, len).map(|it| it == libc::F_UNLCK)
        };
        fcntl(dir, libc::F_OFD_SETLK, libc::F_RDLCK, self.0, 1)?;
        // A length of 0 reaches to the last byte.
        Ok(is_free(0, self.0)? && is_free(self.0 + 1, 0)?)
    }
}

/// Closing `dir` is not enough while another thread is starting a child, which shares it until then.
pub(super) fn unlock(dir: &File) {
    let _ = fcntl(dir, libc::F_OFD_SETLK, libc::F_UNLCK, 0, 0);
}

/// Returns the kind of lock that the kernel reports. The standard library has no locks on ranges.
fn fcntl(file: &File, command: i32, kind: i32, start: i64, len: i64) -> io::Result<i32> {
    let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
    let mut lock = libc::flock { l_type, l_whence, l_start: start, l_len: len, l_pid: 0 };
    // SAFETY: both commands take a pointer to a `flock`, and `lock` and `file` outlive the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(lock.l_type.into()),
    }
}
