//! Tells a disk that has much to do from one that has stalled.
//!
//! A job may wait many seconds for a sound disk, behind a large value or behind other shards' work.
//! So every call to the file system is watched, and large transfers are made in steps. The disk makes
//! *progress* when the oldest call in flight returns, and enough has been moved since the last time.
//!
//! Only the oldest call counts. So once one hangs there is no more progress, however many probes,
//! scrubs and failing loads pass it.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use tidemark_dpr::{ClusterId, ShardId};

use super::buffers::LARGE_BYTES;
use super::{Fs, ReadFile, SECTOR_BYTES, Stamp, Stat, Volume, WriteFile};

/// The most that one call moves, and the least that counts as progress.
const STEP_BYTES: usize = LARGE_BYTES;

/// Clones share one count. Reading it takes no lock.
#[derive(Clone, Default)]
pub struct DiskProgress(Arc<Shared>);

#[derive(Default)]
struct Shared {
    count: AtomicU64,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    /// They are numbered as they begin.
    in_flight: BTreeSet<u64>,
    last: u64,
    /// Moved since the count last grew.
    bytes: usize,
}

impl DiskProgress {
    /// A number that grows with each step of progress.
    pub fn count(&self) -> u64 {
        self.0.count.load(Ordering::Relaxed)
    }

    /// The same volume, with the calls on its directories watched.
    pub fn watch(&self, volume: Arc<dyn Volume>) -> Arc<dyn Volume> {
        Arc::new(self.around(volume))
    }

    fn around<T>(&self, inner: T) -> Watched<T> {
        Watched { inner, progress: self.clone() }
    }

    fn call<T>(&self, bytes: usize, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let lock = || self.0.calls.lock().expect("no thread panics while it holds the calls");
        let number = {
            let calls = &mut *lock();
            calls.last += 1;
            calls.in_flight.insert(calls.last);
            calls.last
        };
        let result = call();
        let calls = &mut *lock();
        calls.bytes += if result.is_ok() { bytes } else { 0 };
        if calls.in_flight.first() == Some(&number) && calls.bytes >= STEP_BYTES {
            calls.bytes = 0;
            self.0.count.fetch_add(1, Ordering::Relaxed);
        }
        calls.in_flight.remove(&number);
        result
    }

    /// A call that moves no data counts as a sector, since thousands of small shards take time too.
    fn small_call<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.call(SECTOR_BYTES, call)
    }
}

struct Watched<T> {
    inner: T,
    progress: DiskProgress,
}

impl Volume for Watched<Arc<dyn Volume>> {
    fn dir(&self, name: &str) -> Box<dyn Fs> {
        Box::new(self.progress.around(self.inner.dir(name)))
    }

    fn shard(&self, shard: ShardId) -> Box<dyn Fs> {
        Box::new(self.progress.around(self.inner.shard(shard)))
    }

    fn join(&self, cluster: ClusterId) {
        self.inner.join(cluster);
    }

    fn confirm(&self) {
        self.inner.confirm();
    }

    fn identity(&self) -> io::Result<u64> {
        self.inner.identity()
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.inner.read_file(name)
    }

    fn overwrite(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.inner.overwrite(name, offset, bytes)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }
}

impl Fs for Watched<Box<dyn Fs>> {
    fn location(&self) -> String {
        self.inner.location()
    }

    fn list(&mut self) -> io::Result<Vec<(String, Stat)>> {
        self.progress.call(0, || self.inner.list())
    }

    fn create(&mut self, name: &str) -> io::Result<Box<dyn WriteFile>> {
        let file = self.progress.small_call(|| self.inner.create(name))?;
        Ok(Box::new(self.progress.around(file)))
    }

    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        let file = self.progress.small_call(|| self.inner.open(name))?;
        Ok(Box::new(self.progress.around(file)))
    }

    fn keeps_unarchived(&self) -> bool {
        self.inner.keeps_unarchived()
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.progress.small_call(|| self.inner.remove(name))
    }

    fn sync_dir(&mut self) -> io::Result<()> {
        self.progress.small_call(|| self.inner.sync_dir())
    }

    fn remove_dir(&mut self) -> io::Result<()> {
        self.progress.small_call(|| self.inner.remove_dir())
    }

    fn free_bytes(&mut self) -> Option<u64> {
        self.progress.call(0, || Ok(self.inner.free_bytes())).ok()?
    }
}

impl WriteFile for Watched<Box<dyn WriteFile>> {
    fn append(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let (mut step, mut bytes) = (Vec::with_capacity(parts.len()), 0);
        for &(mut part) in parts {
            while bytes + part.len() > STEP_BYTES {
                let (now, later) = part.split_at(STEP_BYTES - bytes);
                step.push(now);
                self.progress.call(STEP_BYTES, || self.inner.append(&step))?;
                step.clear();
                (bytes, part) = (0, later);
            }
            step.push(part);
            bytes += part.len();
        }
        self.progress.call(bytes, || self.inner.append(&step))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.progress.small_call(|| self.inner.sync())
    }

    fn check_exists(&mut self) -> io::Result<()> {
        self.progress.call(0, || self.inner.check_exists())
    }

    fn stamp(&self) -> Option<Stamp> {
        self.progress.call(0, || Ok(self.inner.stamp())).ok()?
    }
}

impl ReadFile for Watched<Box<dyn ReadFile>> {
    fn size(&self) -> u64 {
        self.inner.size()
    }

    fn read_at(&mut self, mut offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        for step in buffer.chunks_mut(STEP_BYTES) {
            self.progress.call(step.len(), || self.inner.read_at(offset, step))?;
            offset += step.len() as u64;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemDisk;

    fn watched() -> (DiskProgress, Box<dyn Fs>) {
        let progress = DiskProgress::default();
        let fs = progress.watch(Arc::new(MemDisk::new())).dir("shard");
        (progress, fs)
    }

    #[test]
    fn one_large_write_or_read_makes_progress_many_times() {
        let (progress, mut fs) = watched();
        let bytes: Vec<u8> = (0..5 * STEP_BYTES).map(|at| (at % 251) as u8).collect();
        let parts = [&bytes[..10], &bytes[10..STEP_BYTES], &[], &bytes[STEP_BYTES..]];
        fs.create("file").unwrap().append(&parts).unwrap();
        assert_eq!(progress.count(), 5);
        let mut read = vec![0; bytes.len()];
        fs.open("file").unwrap().read_at(0, &mut read).unwrap();
        assert!(read == bytes && progress.count() == 10);
    }

    #[test]
    fn nothing_that_passes_a_call_which_hangs_is_progress() {
        let (progress, mut fs) = watched();
        let hang = || {
            fs.create("file")?.append(&[&vec![0; 5 * STEP_BYTES]])?;
            assert_eq!(progress.count(), 0);
            Ok(())
        };
        progress.small_call(hang).unwrap();
        assert_eq!(progress.count(), 1);
    }

    #[test]
    fn probes_and_calls_that_fail_are_not_progress() {
        let (progress, mut fs) = watched();
        for _ in 0..1000 {
            assert!(fs.list().is_ok() && fs.open("missing").is_err());
            fs.free_bytes();
        }
        assert_eq!(progress.count(), 0);
    }
}
