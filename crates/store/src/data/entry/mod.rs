//! A key and its value in one block, behind an eight-byte handle. It takes `unsafe`, but
//! with `Box<[u8]>` a table bucket would be three times the size, and a look-up would
//! have nothing to compare or prefetch by without following the pointer.
//!
//! ```text
//! handle  | hash tag: 16 | address / 8: 45 | if pooled, the cache lines it spans: 3 |
//! block   | header: 3 if pooled, or 8 | key | timer: 16, if it expires | value |
//! ```
//!
//! A small entry of a shard is *pooled*: its block belongs to the shard's [`Entries`], which it
//! never leaves. Any other entry owns a block from the allocator.
//!
//! Invariants: the block's size is the header's `capacity`; its first eight bytes, the header and
//! the `body_len` bytes after that are initialised; the key and the timer fit in those; and if the
//! form is `BOXED`, the entry is not pooled, and the last eight of them are the address of a
//! `Box<Collection>` that it owns.

mod edit;
mod pool;

use std::alloc::{self, Layout};
use std::num::NonZero;
use std::ptr::{self, NonNull};
use std::slice;

use tidemark_dpr::append::copy;

pub use self::edit::{Entries, EntryMut};
use self::pool::{MAX_POOLED_BYTES, STEP_BYTES};
use super::table::Bucket;
use super::timers::{Deadline, Timer};
use super::{Collection, Key, Kind, Packed, Scalar, prefetch};

const POOLED_HEADER_BYTES: usize = 3;
const OWNED_HEADER_BYTES: usize = 8;
const TIMER_BYTES: usize = 16;
const LINE_BYTES: usize = 64;
const LINES_MASK: usize = 7;
/// How many lines are prefetched of an entry that is not pooled.
const OWNED_LINES: usize = 2;
const ADDRESS_MASK: usize = ((1 << 48) - 1) & !LINES_MASK;

const TEXT: u8 = 0;
/// Four bytes if it fits, and otherwise eight.
const INT: u8 = 1;
const PACKED_HASH: u8 = 2;
const PACKED_SET: u8 = 3;
const BOXED: u8 = 4;

/// A view of what an entry holds.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    String(Scalar<'a>),
    /// A small hash or set.
    Packed(Kind, Packed<'a>),
    Boxed(&'a Collection),
}

#[derive(Clone, Copy)]
struct Header {
    body_len: usize,
    key_len: usize,
    form: u8,
    timed: bool,
    /// Kept in the handle.
    pooled: bool,
}

impl Header {
    #[inline(always)]
    fn of(key_len: usize, timer: Option<Timer>, form: u8, value: &[u8]) -> Header {
        let header = Header { body_len: 0, key_len, form, timed: timer.is_some(), pooled: false };
        Header { body_len: header.value_at() + value.len(), ..header }
    }

    #[inline(always)]
    fn pooled_if_small(self) -> Header {
        let is_small = POOLED_HEADER_BYTES + self.body_len <= MAX_POOLED_BYTES;
        Header { pooled: is_small && self.key_len < 1 << 8 && self.form != BOXED, ..self }
    }

    #[inline(always)]
    fn pack(self) -> u64 {
        let (key_bits, body_bits) = Self::widths(self.pooled);
        assert!(self.key_len >> key_bits == 0 && self.body_len >> body_bits == 0);
        ((self.body_len as u64) << key_bits | self.key_len as u64) << 4
            | u64::from(self.form) << 1
            | u64::from(self.timed)
    }

    #[inline(always)]
    fn unpack(word: u64, pooled: bool) -> Self {
        let (key_bits, body_bits) = Self::widths(pooled);
        Header {
            body_len: (word >> 4 >> key_bits) as usize & ((1 << body_bits) - 1),
            key_len: (word >> 4) as usize & ((1 << key_bits) - 1),
            form: (word >> 1) as u8 & 7,
            timed: word & 1 == 1,
            pooled,
        }
    }

    /// The bits that the key's length and the body's have.
    #[inline(always)]
    fn widths(pooled: bool) -> (u32, u32) {
        if pooled { (8, 12) } else { (29, 31) }
    }

    #[inline(always)]
    fn body_at(self) -> usize {
        if self.pooled { POOLED_HEADER_BYTES } else { OWNED_HEADER_BYTES }
    }

    #[inline(always)]
    fn value_at(self) -> usize {
        self.key_len + if self.timed { TIMER_BYTES } else { 0 }
    }

    /// An owned block is rounded up as the allocator would anyway, four sizes to a doubling, so
    /// that a value can often grow in place and repeated appends take linear time.
    #[inline(always)]
    fn capacity(self) -> usize {
        let last = self.body_at() + self.body_len - 1;
        let step = if self.pooled { STEP_BYTES } else { 1 << ((last | 64).ilog2() - 2) };
        (last | (step - 1)) + 1
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align(self.capacity(), 8).expect("a body is under 2 GiB")
    }
}

pub struct Entry(NonNull<u8>);

// SAFETY: an entry owns its block and its collection alone, as a `Box` would, or else moves only
// together with its pool.
unsafe impl Send for Entry {}

impl Entry {
    /// An entry with this key, holding the empty string.
    #[inline]
    pub fn new(tag: u16, key: &[u8]) -> Self {
        Self::owned(tag, key, None, TEXT, &[])
    }

    /// An entry that holds a copy of a string or of a packed value.
    #[inline]
    pub fn holding(tag: u16, key: &[u8], timer: Option<Timer>, value: Value) -> Self {
        let mut int = [0; 8];
        let (form, bytes) = flatten(value, &mut int);
        Self::owned(tag, key, timer, form, bytes)
    }

    pub fn boxed(tag: u16, key: &[u8], timer: Option<Timer>, collection: Collection) -> Self {
        let address = Box::into_raw(Box::new(collection)).expose_provenance();
        Self::owned(tag, key, timer, BOXED, &address.to_ne_bytes())
    }

    /// The same collection and timer under another key.
    pub fn renamed(self, tag: u16, key: &[u8]) -> Self {
        let address = self.collection_ptr().expect("it holds a collection").expose_provenance();
        let new = Self::owned(tag, key, self.timer(), BOXED, &address.to_ne_bytes());
        let old = std::mem::ManuallyDrop::new(self);
        // SAFETY: a boxed entry owns its block, and is never dropped, so the box has one owner.
        unsafe { alloc::dealloc(old.start(), old.header().layout()) };
        new
    }

    #[inline]
    fn owned(tag: u16, key: &[u8], timer: Option<Timer>, form: u8, value: &[u8]) -> Self {
        let header = Header::of(key.len(), timer, form, value);
        // SAFETY: the block is of the header's layout, which is not empty, and is filled at once.
        unsafe {
            let mut entry = Entry::over(alloc::alloc(header.layout()), tag, header);
            entry.fill(header, key, timer, value);
            entry
        }
    }

    /// Starts an entry in a fresh block.
    ///
    /// # Safety
    /// The block must be null or of this header's capacity and kind, and the caller must
    /// initialise the body before anything reads it.
    #[inline(always)]
    unsafe fn over(block: *mut u8, tag: u16, header: Header) -> Entry {
        let (word, handle) = (header.pack(), handle(tag, block, header));
        // SAFETY: `handle` refuses a null, and every block has eight aligned bytes.
        unsafe { block.cast::<u64>().write(word.to_le()) };
        Entry(handle)
    }

    /// Writes the whole body.
    ///
    /// # Safety
    /// `header` must be the entry's, and the one for these parts.
    #[inline(always)]
    unsafe fn fill(&mut self, header: Header, key: &[u8], timer: Option<Timer>, value: &[u8]) {
        // SAFETY: the key is the start of the body, and cannot lie inside an entry that is borrowed
        // exclusively.
        unsafe {
            copy(key, self.start().add(header.body_at()));
            self.fill_after_key(header, timer, value);
        }
    }

    /// # Safety
    /// As for [`fill`](Self::fill).
    #[inline(always)]
    unsafe fn fill_after_key(&mut self, header: Header, timer: Option<Timer>, value: &[u8]) {
        // SAFETY: the writes cover exactly the rest of `body_len`, and the value cannot lie inside
        // an entry that is borrowed exclusively.
        unsafe {
            let body = self.start().add(header.body_at());
            if let Some(timer) = timer {
                body.add(header.key_len).cast::<[u8; TIMER_BYTES]>().write(timer.to_bytes());
            }
            body.add(header.value_at()).copy_from_nonoverlapping(value.as_ptr(), value.len());
        }
    }

    #[inline(always)]
    fn start(&self) -> *mut u8 {
        self.0.as_ptr().map_addr(|handle| handle & ADDRESS_MASK)
    }

    #[inline(always)]
    pub fn is_pooled(&self) -> bool {
        self.0.addr().get() & LINES_MASK != 0
    }

    #[inline(always)]
    fn header(&self) -> Header {
        // SAFETY: the block is aligned to eight and begins with eight initialised bytes.
        let word = u64::from_le(unsafe { self.start().cast::<u64>().read() });
        // Two arms, so that each has constant shifts.
        if self.is_pooled() { Header::unpack(word, true) } else { Header::unpack(word, false) }
    }

    /// # Safety
    /// The caller keeps the module's invariants.
    #[inline(always)]
    unsafe fn set_header(&mut self, header: Header) {
        let (word, start) = (header.pack(), self.start().cast::<u64>());
        let kept = if header.pooled { u64::MAX << (8 * POOLED_HEADER_BYTES) } else { 0 };
        // SAFETY: as in `header`, and `&mut self` makes the access exclusive.
        unsafe { start.write((u64::from_le(start.read()) & kept | word).to_le()) }
    }

    #[inline(always)]
    fn body(&self) -> &[u8] {
        let header = self.header();
        // SAFETY: `body_len` bytes after the header are initialised, and live as long as `self`.
        unsafe { slice::from_raw_parts(self.start().add(header.body_at()), header.body_len) }
    }

    /// The caller leaves a boxed collection's address alone.
    #[inline(always)]
    fn body_mut(&mut self) -> &mut [u8] {
        let header = self.header();
        // SAFETY: as in `body`, and `&mut self` makes the access exclusive.
        unsafe { slice::from_raw_parts_mut(self.start().add(header.body_at()), header.body_len) }
    }

    #[inline(always)]
    fn collection_ptr(&self) -> Option<*mut Collection> {
        if self.is_pooled() || self.header().form != BOXED {
            return None;
        }
        Some(ptr::with_exposed_provenance_mut(usize::from_ne_bytes(*self.body().last_chunk()?)))
    }

    #[inline(always)]
    pub fn collection(&self) -> Option<&Collection> {
        // SAFETY: the entry owns this box, and is borrowed for as long as the result.
        self.collection_ptr().map(|collection| unsafe { &*collection })
    }

    #[inline(always)]
    pub fn key(&self) -> &[u8] {
        // SAFETY: the key is the start of the body.
        unsafe { self.body().get_unchecked(..self.header().key_len) }
    }

    #[inline(always)]
    pub fn value(&self) -> Value<'_> {
        let header = self.header();
        // SAFETY: the key and the timer lie within the body.
        let bytes = unsafe { self.body().get_unchecked(header.value_at()..) };
        let int = || match bytes.first_chunk() {
            Some(&wide) => i64::from_le_bytes(wide),
            None => i32::from_le_bytes(*bytes.first_chunk().expect("an integer's bytes")).into(),
        };
        match header.form {
            TEXT => Value::String(Scalar::Bytes(bytes)),
            INT => Value::String(Scalar::Int(int())),
            PACKED_HASH => Value::Packed(Kind::Hash, Packed::trusted(bytes)),
            PACKED_SET => Value::Packed(Kind::Set, Packed::trusted(bytes)),
            _ => Value::Boxed(self.collection().expect("the form is boxed")),
        }
    }

    #[inline(always)]
    pub fn kind(&self) -> Kind {
        match self.header().form {
            TEXT | INT => Kind::String,
            PACKED_HASH => Kind::Hash,
            PACKED_SET => Kind::Set,
            _ => self.collection().expect("the form is boxed").kind(),
        }
    }

    #[inline(always)]
    pub fn timer(&self) -> Option<Timer> {
        let header = self.header();
        if !header.timed {
            return None;
        }
        self.body()[header.key_len..].first_chunk().map(Timer::from_bytes)
    }

    /// Replaces the timer of an entry that has one.
    pub fn renew_timer(&mut self, timer: Timer) {
        let header = self.header();
        self.body_mut()[header.key_len..header.value_at()].copy_from_slice(&timer.to_bytes());
    }

    /// A deadline lies before the value, which moves when it comes or goes.
    pub fn bytes_moved_for(&self, deadline: Option<Deadline>) -> usize {
        let header = self.header();
        if header.timed == deadline.is_some() { 0 } else { header.body_len }
    }

    #[inline(always)]
    pub fn deadline(&self) -> Option<Deadline> {
        self.timer().map(|timer| timer.deadline)
    }

    #[inline(always)]
    pub fn memory_bytes(&self) -> usize {
        if self.is_pooled() { self.header().capacity() } else { self.owned_bytes() }
    }

    /// Prefetches the first few lines without a branch, which could not be predicted. A short
    /// entry's last line is asked for more than once.
    #[inline(always)]
    pub fn prefetch_evenly(&self) {
        const LINES: usize = 5;
        let lines = if self.is_pooled() { self.0.addr().get() & LINES_MASK } else { OWNED_LINES };
        for line in 0..LINES {
            prefetch(self.start().wrapping_add(line.min(lines - 1) * LINE_BYTES), 1);
        }
    }

    /// Does not read a pooled entry: one that was just written may still be waiting for its line.
    #[inline(always)]
    fn owned_bytes(&self) -> usize {
        if self.is_pooled() {
            return 0;
        }
        self.header().capacity() + self.collection().map_or(0, Collection::memory_bytes)
    }
}

#[inline(always)]
fn flatten<'a>(value: Value<'a>, int: &'a mut [u8; 8]) -> (u8, &'a [u8]) {
    match value {
        Value::String(Scalar::Bytes(bytes)) => (TEXT, bytes),
        Value::String(Scalar::Int(n)) => {
            *int = n.to_le_bytes();
            (INT, &int[..if i32::try_from(n).is_ok() { 4 } else { 8 }])
        }
        Value::Packed(Kind::Set, packed) => (PACKED_SET, packed.as_bytes()),
        Value::Packed(_, packed) => (PACKED_HASH, packed.as_bytes()),
        Value::Boxed(_) => panic!("a collection is moved, never copied"),
    }
}

#[inline(always)]
fn handle(tag: u16, start: *mut u8, header: Header) -> NonNull<u8> {
    // Aborts, not panics: after a `realloc`, unwinding would free the old address again.
    let Some(start) = NonNull::new(start).filter(|p| p.addr().get() & !ADDRESS_MASK == 0) else {
        alloc::handle_alloc_error(header.layout())
    };
    let lines = (start.addr().get() % LINE_BYTES + header.capacity()).div_ceil(LINE_BYTES);
    let lines = if header.pooled { lines.min(LINES_MASK) } else { 0 };
    start.map_addr(|address: NonZero<usize>| address | usize::from(tag) << 48 | lines)
}

impl Bucket for Entry {
    #[inline]
    fn tag(&self) -> u16 {
        (self.0.addr().get() >> 48) as u16
    }

    #[inline]
    fn top_of_hash(&self, seed: u64) -> u32 {
        Key::new(self.key(), seed).top()
    }

    #[inline]
    fn prefetch(&self) {
        let lines = if self.is_pooled() { self.0.addr().get() & LINES_MASK } else { OWNED_LINES };
        prefetch(self.start(), lines * LINE_BYTES);
    }
}

impl Drop for Entry {
    /// Touches nothing of a pooled entry, whose pool may have gone first.
    #[inline]
    fn drop(&mut self) {
        if self.is_pooled() {
            return;
        }
        // SAFETY: the box and the block belong to this entry, and nothing uses them again.
        unsafe {
            if let Some(collection) = self.collection_ptr() {
                drop(Box::from_raw(collection));
            }
            alloc::dealloc(self.start(), self.header().layout());
        }
    }
}
