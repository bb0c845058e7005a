//! A key and its value in one allocation, behind an eight-byte handle. This is the crate's only
//! `unsafe`: with `Box<[u8]>` a table slot would be three times the size, and a look-up would
//! have nothing to compare or prefetch by without following the pointer.
//!
//! ```text
//! handle      | hash tag: 16 | address / 8: 45 | cache lines spanned: 3 |
//! allocation  | header: 8 | key | timer: 16, if it expires | value |
//! ```
//!
//! Invariants: the allocation's size is `capacity(body_len)`; the header and the `body_len` bytes
//! after it are initialised; and if the form is `BOXED`, the last eight of them are the address
//! of a `Box<Collection>` that this entry owns.

use std::alloc::{self, Layout};
use std::num::NonZero;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::slice;

use super::table::Slot;
use super::timers::{Deadline, Timer};
use super::{Collection, Key, Kind, Packed, Scalar, Spares};

use super::prefetch;

const HEADER_BYTES: usize = 8;
const TIMER_BYTES: usize = 16;
const LINE_BYTES: usize = 64;
const LINES_MASK: usize = 7;
const ADDRESS_MASK: usize = ((1 << 48) - 1) & !LINES_MASK;

const TEXT: u8 = 0;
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
}

impl Header {
    #[inline]
    fn of(key: &[u8], timer: Option<Timer>, form: u8, value: &[u8]) -> Header {
        let header = Header { body_len: 0, key_len: key.len(), form, timed: timer.is_some() };
        Header { body_len: header.value_at() + value.len(), ..header }
    }

    #[inline]
    fn pack(self) -> u64 {
        assert!(self.body_len < 1 << 31 && self.key_len < 1 << 29);
        (self.body_len as u64) << 33
            | (self.key_len as u64) << 4
            | u64::from(self.form) << 1
            | u64::from(self.timed)
    }

    #[inline]
    fn unpack(word: u64) -> Self {
        Header {
            body_len: (word >> 33) as usize,
            key_len: (word >> 4) as usize & ((1 << 29) - 1),
            form: (word >> 1) as u8 & 7,
            timed: word & 1 == 1,
        }
    }

    #[inline]
    fn value_at(self) -> usize {
        self.key_len + if self.timed { TIMER_BYTES } else { 0 }
    }
}

/// Rounds up as the allocator would anyway, four sizes to a doubling, so that a value can often
/// grow in place and repeated appends take linear time.
#[inline]
fn capacity(body_len: usize) -> usize {
    let last = HEADER_BYTES + body_len - 1;
    (last | ((1 << ((last | 64).ilog2() - 2)) - 1)) + 1
}

#[inline]
fn layout(body_len: usize) -> Layout {
    Layout::from_size_align(capacity(body_len), 8).expect("a body is under 2 GiB")
}

pub struct Entry(NonNull<u8>);

// SAFETY: an entry owns its allocation and its collection alone, as a `Box` would.
unsafe impl Send for Entry {}

impl Entry {
    /// An entry with this key, holding the empty string.
    #[inline]
    pub fn new(tag: u16, key: &[u8]) -> Self {
        Self::assemble(tag, key, None, TEXT, &[])
    }

    /// An entry that holds a copy of a string or of a packed value.
    #[inline]
    pub fn holding(tag: u16, key: &[u8], timer: Option<Timer>, value: Value) -> Self {
        let mut int = [0; 8];
        let (form, bytes) = flatten(value, &mut int);
        Self::assemble(tag, key, timer, form, bytes)
    }

    pub fn boxed(tag: u16, key: &[u8], timer: Option<Timer>, collection: Collection) -> Self {
        let address = Box::into_raw(Box::new(collection)).expose_provenance();
        Self::assemble(tag, key, timer, BOXED, &address.to_ne_bytes())
    }

    #[inline]
    fn assemble(tag: u16, key: &[u8], timer: Option<Timer>, form: u8, value: &[u8]) -> Self {
        let header = Header::of(key, timer, form, value);
        let (word, layout) = (header.pack(), layout(header.body_len));
        // SAFETY: the layout is not empty and is that of the header, and `handle` refuses a null.
        unsafe {
            let mut entry = Entry(handle(tag, alloc::alloc(layout), layout));
            entry.fill(word, key, timer, value);
            entry
        }
    }

    /// Writes the whole allocation.
    ///
    /// # Safety
    /// `word` must be the header for these parts, and the allocation of that header's layout.
    #[inline(always)]
    unsafe fn fill(&mut self, word: u64, key: &[u8], timer: Option<Timer>, value: &[u8]) {
        // SAFETY: the writes cover the header and exactly `body_len` bytes, and the sources cannot
        // lie inside an entry that is borrowed exclusively.
        unsafe {
            self.start().cast::<u64>().write(word);
            let body = self.start().add(HEADER_BYTES);
            body.copy_from_nonoverlapping(key.as_ptr(), key.len());
            if let Some(timer) = timer {
                body.add(key.len()).cast::<[u8; TIMER_BYTES]>().write(timer.to_bytes());
            }
            let value_at = Header::unpack(word).value_at();
            body.add(value_at).copy_from_nonoverlapping(value.as_ptr(), value.len());
        }
    }

    #[inline]
    fn start(&self) -> *mut u8 {
        self.0.as_ptr().map_addr(|handle| handle & ADDRESS_MASK)
    }

    #[inline]
    fn header(&self) -> Header {
        // SAFETY: the allocation is aligned to eight and begins with an initialised header.
        Header::unpack(unsafe { self.start().cast::<u64>().read() })
    }

    /// The caller keeps the module's invariants.
    #[inline]
    fn set_header(&mut self, header: Header) {
        // SAFETY: as in `header`, and `&mut self` makes the access exclusive.
        unsafe { self.start().cast::<u64>().write(header.pack()) }
    }

    #[inline]
    fn body(&self) -> &[u8] {
        // SAFETY: `body_len` bytes after the header are initialised, and live as long as `self`.
        unsafe { slice::from_raw_parts(self.start().add(HEADER_BYTES), self.header().body_len) }
    }

    /// The caller leaves a boxed collection's address alone.
    #[inline]
    fn body_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `body`, and `&mut self` makes the access exclusive.
        unsafe { slice::from_raw_parts_mut(self.start().add(HEADER_BYTES), self.header().body_len) }
    }

    /// Cuts the body to `body_len`, or pads it with zeros.
    fn resize_body(&mut self, body_len: usize) {
        let old = self.header();
        let word = Header { body_len, ..old }.pack();
        let (from, to) = (layout(old.body_len), layout(body_len));
        // SAFETY: `from` is the allocation's layout, and afterwards `to` is. Bytes past the old
        // body are zeroed before the header claims them.
        unsafe {
            if from != to {
                self.0 = handle(self.tag(), alloc::realloc(self.start(), from, to.size()), to);
            }
            if let Some(extra) = body_len.checked_sub(old.body_len) {
                self.start().add(HEADER_BYTES + old.body_len).write_bytes(0, extra);
            }
            self.start().cast::<u64>().write(word);
        }
    }

    /// Replaces part of the body, moving what follows it.
    #[inline]
    fn splice_body(&mut self, part: Range<usize>, with: &[u8]) {
        let (old_len, end) = (self.header().body_len, part.start + with.len());
        if end > part.end {
            self.resize_body(old_len + (end - part.end));
            self.body_mut().copy_within(part.end..old_len, end);
        } else if end < part.end {
            self.body_mut().copy_within(part.end..old_len, end);
            self.resize_body(old_len - (part.end - end));
        }
        self.body_mut()[part.start..end].copy_from_slice(with);
    }

    #[inline]
    fn collection_ptr(&self) -> Option<*mut Collection> {
        let address = self.body().last_chunk().filter(|_| self.header().form == BOXED)?;
        Some(ptr::with_exposed_provenance_mut(usize::from_ne_bytes(*address)))
    }

    #[inline]
    pub fn collection(&self) -> Option<&Collection> {
        // SAFETY: the entry owns this box, and is borrowed for as long as the result.
        self.collection_ptr().map(|collection| unsafe { &*collection })
    }

    #[inline]
    pub fn collection_mut(&mut self) -> Option<&mut Collection> {
        // SAFETY: the entry owns this box, and is borrowed exclusively for as long as the result.
        self.collection_ptr().map(|collection| unsafe { &mut *collection })
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.body()[..self.header().key_len]
    }

    #[inline(always)]
    pub fn value(&self) -> Value<'_> {
        let header = self.header();
        let bytes = &self.body()[header.value_at()..];
        let int = || i64::from_ne_bytes(*bytes.first_chunk().expect("an integer's eight bytes"));
        match header.form {
            TEXT => Value::String(Scalar::Bytes(bytes)),
            INT => Value::String(Scalar::Int(int())),
            PACKED_HASH => Value::Packed(Kind::Hash, Packed::trusted(bytes)),
            PACKED_SET => Value::Packed(Kind::Set, Packed::trusted(bytes)),
            _ => Value::Boxed(self.collection().expect("the form is boxed")),
        }
    }

    #[inline]
    pub fn kind(&self) -> Kind {
        match self.value() {
            Value::String(_) => Kind::String,
            Value::Packed(kind, _) => kind,
            Value::Boxed(collection) => collection.kind(),
        }
    }

    /// Replaces the timer and the value.
    #[inline(always)]
    pub fn overwrite(&mut self, timer: Option<Timer>, value: Value, spares: &mut Spares) {
        let mut int = [0; 8];
        let (form, bytes) = flatten(value, &mut int);
        let old = self.header();
        if (old.form, form, old.timed, timer) == (INT, INT, false, None) {
            return self.body_mut()[old.key_len..].copy_from_slice(&bytes[..8]);
        }
        let header = Header::of(self.key(), timer, form, bytes);
        let layout = layout(header.body_len);
        let new = match spares.take(layout.size()) {
            Some(mut spare) => {
                assert!(capacity(spare.header().body_len) == layout.size());
                spare.0 = handle(self.tag(), spare.start(), layout);
                // SAFETY: the header is that of these parts, and the size was just checked.
                unsafe { spare.fill(header.pack(), self.key(), timer, bytes) };
                spare
            }
            None => Self::assemble(self.tag(), self.key(), timer, form, bytes),
        };
        let replaced = std::mem::replace(self, new);
        if old.form != BOXED {
            spares.give(capacity(old.body_len), replaced);
        }
    }

    /// Replaces part of a string's bytes or of a packed value.
    #[inline]
    pub fn splice(&mut self, part: Range<usize>, with: &[u8]) {
        let at = self.editable_value_at();
        self.splice_body(at + part.start..at + part.end, with);
    }

    /// Cuts a string's bytes to `len`, or pads them with zeros.
    pub fn resize(&mut self, len: usize) {
        self.resize_body(self.editable_value_at() + len);
    }

    #[inline]
    fn editable_value_at(&self) -> usize {
        let header = self.header();
        assert!(!matches!(header.form, INT | BOXED));
        header.value_at()
    }

    #[inline]
    pub fn timer(&self) -> Option<Timer> {
        let header = self.header();
        if !header.timed {
            return None;
        }
        self.body()[header.key_len..].first_chunk().map(Timer::from_bytes)
    }

    #[inline]
    pub fn deadline(&self) -> Option<Deadline> {
        self.timer().map(|timer| timer.deadline)
    }

    pub fn set_timer(&mut self, timer: Option<Timer>) {
        let (old, bytes) = (self.header(), timer.map(Timer::to_bytes));
        self.splice_body(old.key_len..old.value_at(), bytes.as_slice().as_flattened());
        self.set_header(Header { timed: timer.is_some(), ..self.header() });
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        capacity(self.header().body_len) + self.collection().map_or(0, Collection::memory_bytes)
    }
}

#[inline(always)]
fn flatten<'a>(value: Value<'a>, int: &'a mut [u8; 8]) -> (u8, &'a [u8]) {
    match value {
        Value::String(Scalar::Bytes(bytes)) => (TEXT, bytes),
        Value::String(Scalar::Int(n)) => {
            *int = n.to_ne_bytes();
            (INT, int)
        }
        Value::Packed(Kind::Set, packed) => (PACKED_SET, packed.as_bytes()),
        Value::Packed(_, packed) => (PACKED_HASH, packed.as_bytes()),
        Value::Boxed(_) => panic!("a collection is moved, never copied"),
    }
}

#[inline]
fn handle(tag: u16, start: *mut u8, layout: Layout) -> NonNull<u8> {
    // Aborts, not panics: after a `realloc`, unwinding would free the old address again.
    let Some(start) = NonNull::new(start).filter(|p| p.addr().get() & !ADDRESS_MASK == 0) else {
        alloc::handle_alloc_error(layout)
    };
    let lines = (start.addr().get() % LINE_BYTES + layout.size()).div_ceil(LINE_BYTES);
    start.map_addr(|address: NonZero<usize>| {
        address | usize::from(tag) << 48 | lines.min(LINES_MASK)
    })
}

impl Slot for Entry {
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
        prefetch(self.start(), (self.0.addr().get() & LINES_MASK) * LINE_BYTES);
    }
}

impl Drop for Entry {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the box and the allocation belong to this entry, and nothing uses them again.
        unsafe {
            if let Some(collection) = self.collection_ptr() {
                drop(Box::from_raw(collection));
            }
            alloc::dealloc(self.start(), layout(self.header().body_len));
        }
    }
}
