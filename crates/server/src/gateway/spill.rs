//! Input that a library must get rid of, and that the gateway has no memory for.
//!
//! A library with one timeout for a whole write sends its pipeline again if it is slowed for too long.
//! So what does not fit in memory goes to an unlinked temporary file. To the rest of the gateway that is
//! only a longer socket buffer: the same bytes come in the same order, when they are wanted.
//!
//! The oldest bytes are in memory, the next in the file, and the newest in memory again. Two threads
//! move them, so no disk can hold up the serving thread. A piece stays in memory until it is written.
//!
//! A client with a timeout for each part of its write must never wait for the whole file to drain. So
//! each piece that leaves the file lets another in, and takes its slot. That holds even if the disk's
//! writes stall or fail. The new pieces then stay in memory, up to the size of the file.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::{env, io, thread};

use mio::Waker;

use super::driver::READ_BYTES;

/// How many connections of one thread may spill at once.
const MAX_SPILLS: usize = 16;
/// How many pieces are in memory at each end. A piece is what one read of a socket brings.
const MAX_PIECES: usize = 32;
/// The file has a slot for each piece.
const SLOT_BYTES: u64 = READ_BYTES as u64;
const MAX_FILE_BYTES: u64 = 512 << 20;
/// For all the files of a process. They also stay under a quarter of what their disk has free.
const MAX_TOTAL_BYTES: u64 = 1 << 30;

static TOTAL_BYTES: AtomicU64 = AtomicU64::new(0);

/// What one serving thread's spills share. Each holds it until its threads have ended.
pub struct Spills {
    dir: PathBuf,
    /// Of one file.
    max_slots: u64,
    waker: Arc<Waker>,
}

impl Spills {
    pub fn new(waker: Arc<Waker>) -> Arc<Spills> {
        // `/tmp` is often memory.
        let dir = env::var_os("TMPDIR").map_or("/var/tmp".into(), PathBuf::from);
        Arc::new(Spills { dir, max_slots: MAX_FILE_BYTES / SLOT_BYTES, waker })
    }

    pub fn admits_another(self: &Arc<Spills>) -> bool {
        Arc::strong_count(self) <= MAX_SPILLS
    }
}

#[derive(Default)]
struct Queue {
    oldest: VecDeque<Arc<[u8]>>,
    /// The offsets and lengths of the pieces in the file.
    written: VecDeque<(u64, usize)>,
    newest: VecDeque<Arc<[u8]>>,
    /// The offsets of the slots that have been read back.
    free: Vec<u64>,
    is_unreadable: bool,
    is_dropped: bool,
}

struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
    spills: Arc<Spills>,
}

pub enum Next {
    Piece(Arc<[u8]>),
    /// The serving thread is woken when it has been read back.
    Later,
    Empty,
    Lost,
}

pub struct Spill {
    shared: Arc<Shared>,
    has_threads: bool,
    /// The socket has ended. It says so again when it is next read.
    pub is_complete: bool,
}

impl Spill {
    pub fn new(spills: &Arc<Spills>) -> Spill {
        let (queue, changed) = Default::default();
        let shared = Arc::new(Shared { queue, changed, spills: spills.clone() });
        Spill { shared, has_threads: false, is_complete: false }
    }

    pub fn has_room(&self) -> bool {
        let queue = self.shared.lock();
        !self.is_complete && queue.newest.len() < MAX_PIECES + queue.free.len()
    }

    pub fn push(&mut self, bytes: &[u8]) {
        let mut queue = self.shared.lock();
        queue.newest.push_back(bytes.into());
        let is_full = queue.newest.len() >= MAX_PIECES;
        drop(queue);
        self.shared.changed.notify_all();
        if is_full && !std::mem::replace(&mut self.has_threads, true) {
            let shared = self.shared.clone();
            let writer = move || shared.write_out().unwrap_or_else(warn);
            _ = thread::Builder::new().name("spill-out".into()).spawn(writer).map_err(warn);
        }
    }

    /// Whether [`pop`](Self::pop) would give anything but `Later`.
    pub fn is_ready(&self) -> bool {
        let queue = self.shared.lock();
        !queue.oldest.is_empty() || queue.written.is_empty() || queue.is_unreadable
    }

    pub fn pop(&mut self) -> Next {
        let mut queue = self.shared.lock();
        self.shared.changed.notify_all();
        match queue.oldest.pop_front() {
            Some(piece) => Next::Piece(piece),
            None if queue.is_unreadable => Next::Lost,
            None if !queue.written.is_empty() => Next::Later,
            None => queue.newest.pop_front().map_or(Next::Empty, Next::Piece),
        }
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        self.shared.lock().is_dropped = true;
        self.shared.changed.notify_all();
    }
}

fn warn(error: io::Error) {
    tracing::warn!(%error, "cannot spill more of a long pipeline, so its client may time out");
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics while it holds the queue")
    }

    /// Waits until there is work. There is none once the spill has been dropped.
    fn when(&self, has_work: impl Fn(&Queue) -> bool) -> Option<MutexGuard<'_, Queue>> {
        let queue = self.changed.wait_while(self.lock(), |it| !it.is_dropped && !has_work(it));
        queue.ok().filter(|queue| !queue.is_dropped)
    }

    fn announce(&self) {
        self.changed.notify_all();
        _ = self.spills.waker.wake();
    }

    fn write_out(self: Arc<Shared>) -> io::Result<()> {
        let file = Arc::new(TempFile::create(&self.spills.dir)?);
        let (shared, same_file) = (self.clone(), file.clone());
        thread::Builder::new().name("spill-in".into()).spawn(move || shared.read_in(&same_file))?;
        let mut can_grow = true;
        loop {
            let has_work = |it: &Queue| !it.newest.is_empty() && (can_grow || !it.free.is_empty());
            let Some(mut queue) = self.when(has_work) else { return Ok(()) };
            let (piece, free) = (queue.newest[0].clone(), queue.free.pop());
            drop(queue);
            let offset = match free {
                Some(offset) => file.file.write_all_at(&piece, offset).map(|()| offset)?,
                None => match file.append(&piece, self.spills.max_slots) {
                    Ok(offset) => offset,
                    Err(error) => {
                        warn(error);
                        can_grow = false;
                        continue;
                    }
                },
            };
            let mut queue = self.lock();
            // It may have been taken from memory meanwhile.
            if queue.newest.front().is_some_and(|first| Arc::ptr_eq(first, &piece)) {
                queue.newest.pop_front();
                queue.written.push_back((offset, piece.len()));
            } else {
                queue.free.push(offset);
            }
            drop(queue);
            self.announce();
        }
    }

    fn read_in(&self, file: &TempFile) {
        let has_work = |it: &Queue| !it.written.is_empty() && it.oldest.len() < MAX_PIECES;
        while let Some(queue) = self.when(has_work) {
            let (offset, length) = queue.written[0];
            drop(queue);
            let mut piece = vec![0; length];
            if let Err(error) = file.file.read_exact_at(&mut piece, offset) {
                tracing::warn!(%error, "cannot read a spilled pipeline, so its client is dropped");
                self.lock().is_unreadable = true;
                return self.announce();
            }
            let mut queue = self.lock();
            queue.written.pop_front();
            queue.oldest.push_back(piece.into());
            queue.free.push(offset);
            drop(queue);
            self.announce();
        }
    }
}

/// It counts in [`TOTAL_BYTES`] until it is closed.
struct TempFile {
    file: File,
    bytes: AtomicU64,
}

impl TempFile {
    fn create(dir: &Path) -> io::Result<TempFile> {
        let path = dir.join(format!("tidemark-{:032x}", rand::random::<u128>()));
        let file =
            File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        fs::remove_file(path)?;
        Ok(TempFile { file, bytes: AtomicU64::new(0) })
    }

    /// Writes the piece to a new slot, and returns its offset.
    fn append(&self, piece: &[u8], max_slots: u64) -> io::Result<u64> {
        let offset = self.bytes.fetch_add(SLOT_BYTES, Relaxed);
        let total = TOTAL_BYTES.fetch_add(SLOT_BYTES, Relaxed);
        let disk = rustix::fs::fstatvfs(&self.file)?;
        let free = disk.f_bavail.saturating_mul(disk.f_frsize);
        if offset >= max_slots * SLOT_BYTES || total >= MAX_TOTAL_BYTES.min(free / 4) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        self.file.write_all_at(piece, offset).map(|()| offset)
    }
}

impl Drop for TempFile {
    fn drop(&mut self) {
        TOTAL_BYTES.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use mio::{Poll, Token};

    use super::*;

    fn until(condition: impl Fn() -> bool) {
        let began = Instant::now();
        while !condition() {
            assert!(began.elapsed() < Duration::from_secs(60), "it did not happen");
            thread::sleep(Duration::from_micros(50));
        }
    }

    #[test]
    fn a_full_file_takes_a_piece_for_each_that_leaves_and_keeps_their_order() {
        let (poll, dir) = (Poll::new().unwrap(), tempfile::tempdir().unwrap());
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let spills = Arc::new(Spills { dir: dir.path().into(), max_slots: 100, waker });
        let (mut spill, held) = (Spill::new(&spills), 100 + 2 * MAX_PIECES);
        for number in 0..10 * held {
            if let Some(oldest) = number.checked_sub(held) {
                until(|| spill.is_ready());
                let Next::Piece(piece) = spill.pop() else { panic!("piece {oldest} is lost") };
                assert_eq!(*piece, *oldest.to_string().as_bytes());
            }
            until(|| spill.has_room());
            spill.push(number.to_string().as_bytes());
        }
        drop(spill);
        until(|| Arc::strong_count(&spills) == 1);
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }
}
