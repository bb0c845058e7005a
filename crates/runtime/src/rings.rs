//! A byte stream each way between two processes, in memory that they share.
//!
//! Each ring has one writer and one reader. The writer copies bytes in and then publishes how many
//! it has written in all, and the reader copies them out and then publishes how many it has read.
//! There is no lock, so a process that is paused or killed at any point holds up only its own
//! stream, and its peer never sees bytes that were half written. Each end keeps its own counts and
//! checks the other's, so not even a corrupt peer can make it touch memory outside the rings.
//!
//! A ring is as long as a socket's buffer, since on a busy machine each filling of it waits for the
//! scheduler twice. But a writer goes back to its start when it is empty, and a reader gives back the
//! pages beyond that start. So only a little of it is resident, and that stays in the cache.
//!
//! A wake-up costs the two ends far more than a request does. So they coalesce their wake-ups, as a
//! network card does its interrupts. A writer that has plenty else to do says that it is *coalescing*.
//! After reading its bytes the reader *naps*: it sleeps briefly, and only *urgent* bytes wake it.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::BytesMut;
use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::{self, Advice, MapFlags, ProtFlags};
use rustix::process::{Resource, getrlimit};

/// A node has two rings for each pair of a gateway thread and a worker. What does not fit waits in
/// the writer's backlog, as it would for a socket.
const RING_BYTES: usize = 2 << 20;
/// A reader gives back each segment that it has finished, but for the first few.
const SEGMENT_BYTES: usize = 64 << 10;
const KEPT_SEGMENTS: usize = 2;
/// A writer stays out of the segment that is being read, since that will be given back.
const CAPACITY_BYTES: usize = RING_BYTES - SEGMENT_BYTES;
/// From this far into the ring, a writer looks whether it can go back to the start.
const REWIND_BYTES: u64 = 32 << 10;
/// More than this in a ring is urgent, or the ring would bound the rate of large values.
const MAX_COALESCED_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = SEGMENT_BYTES;
const FILE_BYTES: usize = HEADER_BYTES + 2 * RING_BYTES;

/// On cache lines of its own.
#[repr(C, align(128))]
struct Word(AtomicU64);

/// What one end publishes.
#[repr(C, align(128))]
struct Published {
    written: AtomicU64,
    /// What `written` was after the last urgent write.
    urgent: AtomicU64,
    /// The count of the byte that lies at the start of the ring. It changes only while that is empty.
    origin: AtomicU64,
    read: Word,
    /// A [`Wanted`], or 0 while it is awake. Whoever wakes it clears this.
    wanted: Word,
}

/// What a sleeping end is to be woken for.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    Bytes = 1,
    BytesOrRoom = 2,
    /// It naps, and will soon wake by itself.
    UrgentBytes = 3,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Dialler = 0,
    Listener = 1,
}

pub(super) struct Rings {
    base: NonNull<u8>,
    end: End,
    written: u64,
    origin: u64,
    read: u64,
    /// What the peer had read when that was last looked up.
    peer_read: u64,
    /// The most pressing thing that has been done since the last look at what the peer wants.
    news: Option<News>,
    /// Whether the next writes may wait for the end of the peer's nap.
    pub is_coalescing: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum News {
    Room,
    Bytes,
    UrgentBytes,
}

// SAFETY: the mapping belongs to this value, and to no thread in particular.
unsafe impl Send for Rings {}

impl Rings {
    /// A file for two ends to [`map`](Self::map).
    pub fn create_file() -> io::Result<OwnedFd> {
        // Passing that limit would kill the process.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < FILE_BYTES as u64) {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = fs::memfd_create("tidemark-link", flags)?;
        fs::ftruncate(&file, FILE_BYTES as u64)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        Ok(file)
    }

    pub fn map(file: impl AsFd, end: End) -> io::Result<Rings> {
        // To touch a mapping past the end of its file is fatal.
        let is_sealed = fs::fcntl_get_seals(&file)?.contains(SealFlags::SHRINK);
        if !is_sealed || fs::fstat(&file)?.st_size != FILE_BYTES as i64 {
            let why = "its shared memory is not as expected; is it another version of Tidemark?";
            return Err(io::Error::new(ErrorKind::InvalidData, why));
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address, so the mapping overlaps nothing.
        let base =
            unsafe { mm::mmap(ptr::null_mut(), FILE_BYTES, access, MapFlags::SHARED, file, 0)? };
        let base = NonNull::new(base.cast()).expect("nothing is mapped at zero");
        Ok(Rings {
            base,
            end,
            written: 0,
            origin: 0,
            read: 0,
            peer_read: 0,
            news: None,
            is_coalescing: false,
        })
    }

    /// Copies in as much as there is room for, and returns how much that was.
    #[inline]
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut used = distance(self.peer_read, self.written)?;
        let is_far = self.written - self.origin >= REWIND_BYTES;
        if is_far || used + bytes.len() > MAX_COALESCED_BYTES {
            self.peer_read = self.theirs().read.0.load(Acquire);
            used = distance(self.peer_read, self.written)?;
        }
        if is_far && used == 0 {
            self.origin = self.written;
            self.ours().origin.store(self.origin, Relaxed);
        }
        let count = bytes.len().min(CAPACITY_BYTES - used);
        if count == 0 {
            return Ok(0);
        }
        for (place, start, length) in
            self.pieces(self.end as usize, self.written - self.origin, count)
        {
            // SAFETY: the piece is inside the ring, and no reference into the ring exists.
            unsafe { place.copy_from_nonoverlapping(bytes[start..].as_ptr(), length) };
        }
        self.written += count as u64;
        self.news = self.news.max(Some(News::Bytes));
        if !self.is_coalescing || used + count > MAX_COALESCED_BYTES {
            self.ours().urgent.store(self.written, Relaxed);
            self.news = Some(News::UrgentBytes);
        }
        self.ours().written.store(self.written, Release);
        Ok(count)
    }

    /// Appends at most `most` bytes to `buffer`, and returns how many.
    #[inline]
    pub fn read_into(&mut self, buffer: &mut BytesMut, most: usize) -> io::Result<usize> {
        let count = distance(self.read, self.theirs().written.load(Acquire))?.min(most);
        if count == 0 {
            return Ok(0);
        }
        buffer.reserve(count);
        let room = buffer.spare_capacity_mut()[..count].as_mut_ptr().cast::<u8>();
        let position = self.read_position();
        for (place, start, length) in self.pieces(1 - self.end as usize, position, count) {
            // SAFETY: the piece is inside the ring, and the pieces together fill `room`.
            unsafe { place.copy_to_nonoverlapping(room.add(start), length) };
        }
        // SAFETY: those bytes have just been initialised.
        unsafe { buffer.set_len(buffer.len() + count) };
        self.give_back(position, count);
        self.read += count as u64;
        self.ours().read.0.store(self.read, Release);
        self.news.get_or_insert(News::Room);
        Ok(count)
    }

    /// It means nothing unless there are bytes to read.
    #[inline]
    fn read_position(&self) -> u64 {
        self.read.wrapping_sub(self.theirs().origin.load(Relaxed)) % RING_BYTES as u64
    }

    /// Frees the segments that a read has finished, before the writer may use them again.
    #[inline]
    fn give_back(&self, position: u64, count: usize) {
        let start = position as usize;
        for segment in start / SEGMENT_BYTES..(start + count) / SEGMENT_BYTES {
            let at = segment * SEGMENT_BYTES % RING_BYTES;
            if at >= KEPT_SEGMENTS * SEGMENT_BYTES {
                let place = self.start_of(1 - self.end as usize).wrapping_add(at);
                // SAFETY: the segment is inside the ring, and no reference into the ring exists.
                let _ = unsafe { mm::madvise(place.cast(), SEGMENT_BYTES, Advice::LinuxRemove) };
            }
        }
    }

    #[inline]
    fn start_of(&self, ring: usize) -> *mut u8 {
        self.base.as_ptr().wrapping_add(HEADER_BYTES + ring * RING_BYTES)
    }

    #[inline]
    pub fn has_bytes(&self) -> bool {
        self.theirs().written.load(Relaxed) != self.read
    }

    #[inline]
    pub fn has_urgent_bytes(&self) -> bool {
        self.theirs().urgent.load(Relaxed) > self.read
    }

    /// Whether the newest of the unread bytes are a coalescing writer's.
    #[inline]
    pub fn has_coalesced_bytes(&self) -> bool {
        let written = self.theirs().written.load(Acquire);
        written != self.read && self.theirs().urgent.load(Relaxed) < written
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.written.wrapping_sub(self.theirs().read.0.load(Relaxed)) != CAPACITY_BYTES as u64
    }

    /// Starts to fetch the bytes that have come, so that the waits for several rings overlap.
    #[inline]
    pub fn prefetch(&self) {
        let count = self.theirs().written.load(Relaxed).wrapping_sub(self.read).min(1024);
        for (place, _, length) in
            self.pieces(1 - self.end as usize, self.read_position(), count as usize)
        {
            tidemark_dpr::cache::prefetch_bytes(place.cast_const(), length);
        }
    }

    /// Says that this end is about to sleep, or with `None` that it is awake.
    ///
    /// A sleeper says so and then looks at the rings once more. Its peer changes the rings and then
    /// calls [`takes_wake_up`](Self::takes_wake_up). With a [`fence`] between the two steps on each
    /// side, at least one of them sees the other.
    #[inline]
    pub fn set_wanted(&self, wanted: Option<Wanted>) {
        self.ours().wanted.0.store(wanted.map_or(0, |wanted| wanted as u64), Relaxed);
    }

    /// Whether the peer is asleep, and must be woken for what this end has done since the last call.
    #[inline]
    pub fn takes_wake_up(&mut self) -> bool {
        let Some(news) = self.news.take() else { return false };
        let wanted = &self.theirs().wanted.0;
        let least = match wanted.load(Relaxed) {
            0 => return false,
            it if it == Wanted::UrgentBytes as u64 => News::UrgentBytes,
            it if it == Wanted::Bytes as u64 => News::Bytes,
            _ => News::Room,
        };
        news >= least && wanted.swap(0, Relaxed) != 0
    }

    /// The two runs that `count` bytes at this position of a ring lie in, each as its address, its
    /// offset among those bytes, and its length.
    #[inline]
    fn pieces(
        &self,
        ring: usize,
        position: u64,
        count: usize,
    ) -> impl Iterator<Item = (*mut u8, usize, usize)> + use<> {
        assert!(count <= RING_BYTES);
        let start = self.start_of(ring);
        let at = (position % RING_BYTES as u64) as usize;
        let first = count.min(RING_BYTES - at);
        let pieces = [(start.wrapping_add(at), 0, first), (start, first, count - first)];
        pieces.into_iter().filter(|&(.., length)| length > 0)
    }

    #[inline]
    fn header(&self) -> &[Published; 2] {
        const { assert!(size_of::<[Published; 2]>() <= HEADER_BYTES) };
        // SAFETY: the mapping starts on a page, and the header holds nothing but atomics.
        unsafe { self.base.cast().as_ref() }
    }

    #[inline]
    fn ours(&self) -> &Published {
        &self.header()[self.end as usize]
    }

    #[inline]
    fn theirs(&self) -> &Published {
        &self.header()[1 - self.end as usize]
    }
}

impl Drop for Rings {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing borrows from it any more.
        let _ = unsafe { mm::munmap(self.base.as_ptr().cast(), FILE_BYTES) };
    }
}

/// See [`Rings::set_wanted`]. It waits for every write before it, so one serves many rings.
#[inline]
pub(super) fn fence() {
    std::sync::atomic::fence(Ordering::SeqCst);
}

/// How many bytes a ring holds, by its two counts.
#[inline]
fn distance(read: u64, written: u64) -> io::Result<usize> {
    match written.wrapping_sub(read) {
        bytes if bytes <= CAPACITY_BYTES as u64 => Ok(bytes as usize),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "it has damaged the shared memory")),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn pair() -> [Rings; 2] {
        let file = Rings::create_file().unwrap();
        [End::Dialler, End::Listener].map(|end| Rings::map(&file, end).unwrap())
    }

    #[test]
    fn a_peer_is_woken_once_and_only_for_what_it_sleeps_for() {
        let [mut near, mut far] = pair();
        near.write(b"a").unwrap();
        assert!(!near.takes_wake_up());
        near.set_wanted(Some(Wanted::Bytes));
        far.read_into(&mut BytesMut::new(), 1).unwrap();
        assert!(!far.takes_wake_up());
        let wakes =
            [b"b", b"c"].map(|bytes| far.write(bytes).map(|_| far.takes_wake_up()).unwrap());
        assert_eq!(wakes, [true, false]);
        far.set_wanted(Some(Wanted::BytesOrRoom));
        near.read_into(&mut BytesMut::new(), 1).unwrap();
        assert!(near.takes_wake_up());
    }

    #[test]
    fn a_coalescing_writer_ends_a_sleep_but_not_a_nap() {
        let [mut near, far] = pair();
        let mut wakes = |wanted, is_coalescing, length| {
            far.set_wanted(Some(wanted));
            near.is_coalescing = is_coalescing;
            near.write(&vec![0; length]).unwrap();
            (near.takes_wake_up(), far.has_coalesced_bytes())
        };
        assert_eq!(wakes(Wanted::Bytes, true, 1), (true, true));
        assert_eq!(wakes(Wanted::UrgentBytes, true, 1), (false, true));
        assert!(!far.has_urgent_bytes());
        assert_eq!(wakes(Wanted::UrgentBytes, false, 1), (true, false));
        assert_eq!(wakes(Wanted::UrgentBytes, true, 1), (false, true));
        assert!(far.has_urgent_bytes());
        assert_eq!(wakes(Wanted::UrgentBytes, true, MAX_COALESCED_BYTES), (true, false));
    }

    #[test]
    fn bytes_come_out_as_they_went_in_however_the_ring_wraps_rewinds_and_is_given_back() {
        let ([mut near, mut far], mut rng) = (pair(), StdRng::seed_from_u64(1));
        let mut sent = vec![0; 20 * RING_BYTES];
        rng.fill(&mut sent[..]);
        let (mut unsent, mut received) = (&sent[..], BytesMut::new());
        let mut size = || rng.random_range(0..2 * RING_BYTES) >> rng.random_range(0..12);
        while received.len() < sent.len() {
            unsent = &unsent[near.write(&unsent[..size().min(unsent.len())]).unwrap()..];
            far.read_into(&mut received, size()).unwrap();
        }
        assert!(received == sent && near.origin > 0);
    }

    #[test]
    fn a_large_value_takes_few_turns_and_leaves_little_memory_behind() {
        let file = Rings::create_file().unwrap();
        let [mut near, mut far] =
            [End::Dialler, End::Listener].map(|end| Rings::map(&file, end).unwrap());
        for size in [1 << 20].into_iter().chain([1000; 10_000]) {
            assert_eq!(near.write(&vec![1; size]).unwrap(), size);
            assert_eq!(far.read_into(&mut BytesMut::new(), size).unwrap(), size);
        }
        // What has been given back, or never touched, reads as zeros.
        let mut all = vec![0; FILE_BYTES];
        assert_eq!(rustix::io::pread(&file, &mut all[..], 0), Ok(FILE_BYTES));
        assert!(all[HEADER_BYTES + KEPT_SEGMENTS * SEGMENT_BYTES..].iter().all(|&byte| byte == 0));
    }

    #[test]
    fn impossible_counts_are_an_error() {
        let [mut near, far] = pair();
        far.ours().written.store(RING_BYTES as u64 + 1, Relaxed);
        assert!(near.read_into(&mut BytesMut::new(), usize::MAX).is_err());
        far.ours().read.0.store(1, Relaxed);
        assert!(near.write(&[0; RING_BYTES + 1]).is_err());
    }

    #[test]
    fn a_file_that_could_shrink_is_refused() {
        let file = fs::memfd_create("unsealed", MemfdFlags::ALLOW_SEALING).unwrap();
        fs::ftruncate(&file, FILE_BYTES as u64).unwrap();
        assert!(Rings::map(&file, End::Listener).is_err());
    }
}
