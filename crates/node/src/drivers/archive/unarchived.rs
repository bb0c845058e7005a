//! Gives a disk the room that its unarchived files take, well before any write would wait for it.
//!
//! This is a thread of the node's first worker, so it does not depend on the archiver or the leader.
//! Snapshots go first, since a later one will do. Then the oldest segments go, and the archive gets a
//! gap unless another node still has their blocks.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};
use std::{io, thread};

use tidemark_log::{DiskVolume, UNARCHIVED_DIR, Volume, is_unarchived_snapshot};

use crate::data_dir::DataDir;

const CHECK_EVERY: Duration = Duration::from_millis(100);
const MEASURE_EVERY: Duration = Duration::from_secs(2);
/// For what is written between two checks: this share of the disk, but no more than the bound.
const MARGIN_DIVISOR: u64 = 16;
const MAX_MARGIN_BYTES: u64 = 1 << 30;
/// For the workers' shared logs.
const MIN_FREE_BYTES: u64 = 16 << 20;

/// Without an archive, it only deletes what a run that had one has left.
pub fn watch(dir: DataDir) -> io::Result<()> {
    let run = move || {
        tidemark_runtime::cores::mark_as_background();
        if !dir.keeps_unarchived() {
            let root = dir.root().ok().flatten();
            return drop(root.map(|it| std::fs::remove_dir_all(it.path().join(UNARCHIVED_DIR))));
        }
        let (mut wanted_bytes, mut measure_at) = (0, Instant::now());
        loop {
            if Instant::now() >= measure_at {
                wanted_bytes = wanted_free_bytes(&dir).unwrap_or(wanted_bytes);
                measure_at = Instant::now() + MEASURE_EVERY;
            }
            // A disk that cannot be read is reported by the worker.
            let _ = make_room(&dir, wanted_bytes);
            thread::sleep(CHECK_EVERY);
        }
    };
    thread::Builder::new().name("archive-room".into()).spawn(run).map(drop)
}

/// More than that at which a worker counts its disk as short, and begins to compact early.
fn wanted_free_bytes(dir: &DataDir) -> Option<u64> {
    let (margin, largest, total) = measure(dir)?;
    Some(margin + 3 * largest + total / 4)
}

/// The room to spare, and the sizes of the largest shard and of all.
fn measure(dir: &DataDir) -> Option<(u64, u64, u64)> {
    let root = dir.root().ok()??;
    let size_of = |shard| dir.shard(shard).list().into_iter().flatten().map(|it| it.1.size).sum();
    let sizes: Vec<u64> = DiskVolume(root.path()).shards().ok()?.into_iter().map(size_of).collect();
    let disk = rustix::fs::statvfs(root.path()).ok()?;
    let margin = (disk.f_blocks * disk.f_frsize / MARGIN_DIVISOR).min(MAX_MARGIN_BYTES);
    Some((MIN_FREE_BYTES + margin, sizes.iter().copied().max().unwrap_or(0), sizes.iter().sum()))
}

/// Whether this process keeps deleted files of the disk open, while that lacks the room for a snapshot.
pub fn holds_needed_room(dir: &DataDir) -> bool {
    let holds = || {
        let root = dir.root().ok()??.path();
        let (device, open) =
            (std::fs::metadata(&root).ok()?.dev(), std::fs::read_dir("/proc/self/fd").ok()?);
        let files = open.flatten().filter_map(|it| std::fs::metadata(it.path()).ok());
        let held_bytes: u64 =
            files.filter(|it| it.dev() == device && it.nlink() == 0).map(|it| it.len()).sum();
        let (margin, largest, _) = (held_bytes >= MIN_FREE_BYTES).then(|| measure(dir))??;
        let disk = rustix::fs::statvfs(&root).ok()?;
        Some(disk.f_bavail * disk.f_frsize < margin + largest)
    };
    holds().unwrap_or(false)
}

fn make_room(dir: &DataDir, wanted_bytes: u64) -> io::Result<()> {
    let mut fs = dir.dir(UNARCHIVED_DIR);
    let mut lacking_bytes = wanted_bytes.saturating_sub(fs.free_bytes().unwrap_or(u64::MAX));
    let mut files = if lacking_bytes > 0 { fs.list()? } else { Vec::new() };
    files.sort_unstable_by_key(|(name, it)| (!is_unarchived_snapshot(name), it.stamp.modified_ns));
    for (name, stat) in files {
        if lacking_bytes == 0 {
            break;
        }
        tracing::debug!("the disk is short of space, so {name} goes, archived or not");
        fs.remove(&name)?;
        lacking_bytes = lacking_bytes.saturating_sub(stat.size);
    }
    Ok(())
}
