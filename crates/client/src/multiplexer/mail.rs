//! How a thread and an I/O thread pass bytes: each fills a buffer of its own, and swaps it for the
//! empty one in a shared box, once a turn. The client's slots bound what a box can hold.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};
use std::sync::{Arc, Mutex};

use mio::Waker;
use tidemark_dpr::cache::prefetch_bytes;
use tidemark_proto::Link;

/// An empty buffer larger than this is given back.
pub const MAX_IDLE_BYTES: usize = 1 << 20;
/// Mail was written on another core. This much of it is asked for at once.
const PREFETCH_BYTES: usize = 1024;

/// Each link is the thread's own name for it.
#[derive(Clone, Copy)]
pub enum Note<L = Link> {
    Open(L, SocketAddr),
    /// The next `bytes` of the mail.
    Frames {
        link: L,
        bytes: usize,
        requests: usize,
    },
    /// From either side.
    Close(L),
    /// The thread has gone.
    HangUp,
}

pub struct Mail<L = Link> {
    notes: Vec<Note<L>>,
    bytes: Vec<u8>,
}

impl<L> Default for Mail<L> {
    fn default() -> Self {
        Mail { notes: Vec::new(), bytes: Vec::new() }
    }
}

impl<L: Copy> Mail<L> {
    pub fn note(&mut self, note: Note<L>) {
        self.notes.push(note);
    }

    #[inline]
    pub fn frames(&mut self, link: L, frames: &[u8], requests: usize) {
        self.notes.push(Note::Frames { link, bytes: frames.len(), requests });
        self.bytes.extend_from_slice(frames);
    }

    /// Gives `read` each note, with its frames if it has any, and leaves the mail empty.
    #[inline]
    pub fn read(&mut self, mut read: impl FnMut(Note<L>, &[u8])) {
        let mut unread = &self.bytes[..];
        for note in self.notes.drain(..) {
            let length = if let Note::Frames { bytes, .. } = note { bytes } else { 0 };
            read(note, unread.split_off(..length).expect("a note comes with its bytes"));
        }
        self.bytes.clear();
        self.bytes.shrink_to(MAX_IDLE_BYTES);
    }
}

/// On cache lines of its own.
#[repr(align(128))]
pub struct Mailbox<L = Link> {
    has_mail: AtomicBool,
    mail: Mutex<Mail<L>>,
}

impl<L> Default for Mailbox<L> {
    fn default() -> Self {
        Mailbox { has_mail: AtomicBool::new(false), mail: Mutex::default() }
    }
}

impl<L: Copy> Mailbox<L> {
    /// Empties `mail` into the box, and wakes its reader.
    #[inline]
    pub fn post(&self, mail: &mut Mail<L>, reader: &Bell) {
        if mail.notes.is_empty() {
            return;
        }
        let mut held = self.mail.lock().expect("no holder panics");
        if held.notes.is_empty() {
            std::mem::swap(&mut *held, mail);
        } else {
            held.notes.append(&mut mail.notes);
            held.bytes.append(&mut mail.bytes);
        }
        self.has_mail.store(true, Relaxed);
        drop(held);
        reader.ring();
    }

    #[inline]
    pub fn has_mail(&self) -> bool {
        self.has_mail.load(Relaxed)
    }

    /// Swaps what the box holds for `empty`.
    #[inline]
    pub fn collect(&self, empty: &mut Mail<L>) {
        if !self.has_mail() {
            return;
        }
        let mut held = self.mail.lock().expect("no holder panics");
        std::mem::swap(&mut *held, empty);
        self.has_mail.store(false, Relaxed);
        drop(held);
        prefetch_bytes(empty.notes.as_ptr(), size_of_val(&empty.notes[..]).min(PREFETCH_BYTES));
        prefetch_bytes(empty.bytes.as_ptr(), empty.bytes.len().min(PREFETCH_BYTES));
    }
}

/// Where one thread's line meets one I/O thread.
pub struct Jack<L = Link> {
    pub requests: Mailbox<L>,
    pub replies: Mailbox<L>,
    /// The thread's.
    pub bell: Arc<Bell>,
}

/// Wakes a thread from its hub's poll, with a system call only if it is asleep there.
///
/// The sleeper says so and then looks for mail, and the sender posts and then looks at the bell.
/// With a fence on each side, at least one of them sees the other.
#[repr(align(128))]
pub struct Bell {
    is_asleep: AtomicBool,
    waker: Arc<Waker>,
}

impl Bell {
    pub fn new(waker: Arc<Waker>) -> Bell {
        Bell { is_asleep: AtomicBool::new(false), waker }
    }

    #[inline]
    pub fn ring(&self) {
        fence(SeqCst);
        if self.is_asleep.load(Relaxed) && self.is_asleep.swap(false, Relaxed) {
            // It fails only if its counter is full, and then the thread is awake already.
            let _ = self.waker.wake();
        }
    }

    /// Look for mail once more after this, and only then sleep.
    pub fn lie_down(&self) {
        self.is_asleep.store(true, Relaxed);
        fence(SeqCst);
    }

    #[inline]
    pub fn get_up(&self) {
        if self.is_asleep.load(Relaxed) {
            self.is_asleep.store(false, Relaxed);
        }
    }
}
