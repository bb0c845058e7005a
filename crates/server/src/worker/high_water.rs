//! A node's note of how far the cluster has committed, so that an old store is refused.
//!
//! Only the coordinator's store knows what is committed. If an old copy were put in its place, the
//! shards would take all that came since for an uncommitted tail, and drop it. So workers show the
//! coordinator this mark when they join. It is only ever a lower bound, and needs no sync: a mark
//! that is stale, damaged or missing just proves less.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;
use std::{io, thread};

use tidemark_dpr::Time;
use tidemark_wire::HighWater;
use xxhash_rust::xxh3::xxh3_64;

use crate::data_dir::DataDir;

const FILE: &str = "high-water";
const NOTE_EVERY: Duration = Duration::from_secs(1);
/// How long a worker that is ending waits for its last mark to be written.
const FINISH_PATIENCE: Duration = Duration::from_millis(500);
/// One from the last review, and the last of all.
const MAX_UNWRITTEN_MARKS: usize = 2;

pub(super) fn read(dir: &Path) -> Option<HighWater> {
    let bytes = fs::read(dir.join(FILE)).ok()?;
    let (mark, _) = postcard::take_from_bytes(&bytes).ok()?;
    (encode(mark) == bytes).then_some(mark)
}

fn encode(mark: HighWater) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(&mark).expect("it is only numbers");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// In place, so that it goes on working on a full disk. And only if it is news, since a process
/// that writes to a frozen disk cannot even be killed.
fn write(dir: &Path, mark: HighWater) {
    if read(dir) == Some(mark) {
        return;
    }
    let bytes = encode(mark);
    let write = |file: File| {
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)
    };
    let file = File::options().write(true).create(true).truncate(false).open(dir.join(FILE));
    if let Err(error) = file.and_then(write) {
        tracing::debug!("cannot note how far the cluster has committed: {error}");
    }
}

/// Keeps the file up to date from a thread of its own, since the disk may stall.
pub(super) struct Gauge {
    marks: SyncSender<HighWater>,
    ended: Receiver<()>,
    noted: Option<HighWater>,
    note_at: Time,
}

impl Gauge {
    pub fn start(dir: DataDir) -> io::Result<Gauge> {
        let ((marks, inbox), (end, ended)) = (sync_channel(MAX_UNWRITTEN_MARKS), sync_channel(0));
        let run = move || {
            for mark in inbox {
                dir.root().into_iter().flatten().for_each(|root| write(&root.path(), mark));
            }
            drop(end);
        };
        thread::Builder::new().name("high-water".to_owned()).spawn(run)?;
        Ok(Gauge { marks, ended, noted: None, note_at: Time::default() })
    }

    #[inline]
    pub fn review(&mut self, now: Time, mark: impl FnOnce() -> Option<HighWater>) {
        if now >= self.note_at {
            self.note_at = now + NOTE_EVERY;
            let is_sent = |&it: &_| Some(it) != self.noted && self.marks.try_send(it).is_ok();
            self.noted = mark().filter(is_sent).or(self.noted);
        }
    }

    /// Notes the last mark before the process ends, unless the disk has stalled.
    pub fn finish(self, mark: Option<HighWater>) {
        if mark.is_some_and(|mark| self.marks.try_send(mark).is_ok()) {
            drop(self.marks);
            let _ = self.ended.recv_timeout(FINISH_PATIENCE);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::UNIX_EPOCH;

    use tidemark_dpr::{ClusterId, Version};

    use super::*;

    const MARK: HighWater = HighWater { cluster: ClusterId(7), version: Version(9) };

    fn gauge_in(dir: &Path) -> io::Result<Gauge> {
        let (address, lock) = (([127, 0, 0, 1], 1).into(), crate::data_dir::LockId::random());
        let claimant = crate::data_dir::Claimant { node: Default::default(), address, lock };
        Gauge::start(DataDir::new(dir.into(), claimant))
    }

    #[test]
    fn a_damaged_mark_proves_nothing_and_is_written_again() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, mark) = (dir.path(), MARK);
        let intact = encode(mark);
        let flipped = (0..intact.len()).map(|at| {
            let mut bytes = intact.clone();
            bytes[at] ^= 0x10;
            bytes
        });
        for damaged in flipped.chain([Vec::new(), intact[..2].to_vec(), intact.repeat(2)]) {
            fs::write(dir.join(FILE), damaged).unwrap();
            assert_eq!(read(dir), None);
            write(dir, mark);
            assert_eq!(read(dir), Some(mark));
        }
    }

    #[test]
    fn a_disk_that_never_answers_does_not_keep_a_worker_from_ending() {
        let dir = tempfile::tempdir().unwrap();
        // Opening a pipe waits for its other end.
        assert!(Command::new("mkfifo").arg(dir.path().join(FILE)).status().unwrap().success());
        let gauge = gauge_in(dir.path()).unwrap();
        let ending = thread::spawn(move || gauge.finish(Some(MARK)));
        let has_ended = |_| {
            thread::sleep(Duration::from_millis(10));
            ending.is_finished()
        };
        assert!((0..2000).any(has_ended));
    }

    #[test]
    fn a_mark_that_has_not_moved_is_not_written_again() {
        let dir = tempfile::tempdir().unwrap();
        write(dir.path(), MARK);
        let file = File::open(dir.path().join(FILE)).unwrap();
        file.set_modified(UNIX_EPOCH).unwrap();
        gauge_in(dir.path()).unwrap().finish(Some(MARK));
        assert_eq!(file.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
    }
}
