//! A fast path for links over io_uring: one call takes in all that has arrived, and one sends all.
//!
//! Only a plain link that is up and has no backlog rides the ring. Listeners, handshakes, TLS and
//! full sockets stay with epoll, whose descriptor the ring watches. So no listening port is held
//! by a ring that outlives its process.

use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Release;
use std::time::Duration;

use io_uring::types::{BufRingEntry, Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, cqueue, opcode, squeue};

const SUBMISSIONS: u32 = 256;
const COMPLETIONS: u32 = 4096;
const BUFFERS: usize = 256;
const BUFFER_BYTES: usize = 4096;
const GROUP: u16 = 0;

const EPOLL: u64 = u64::MAX;
const IGNORED: u64 = u64::MAX - 1;
const SEND: u64 = 1 << 63;

/// Names one spell of one connection on the ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket {
    pub key: u32,
    serial: u32,
}

impl Ticket {
    fn bits(self) -> u64 {
        u64::from(self.serial) << 32 | u64::from(self.key)
    }
}

#[repr(C, align(4096))]
struct Entries([BufRingEntry; BUFFERS]);

pub(super) struct Ring {
    uring: IoUring,
    epoll: RawFd,
    /// The kernel may write these until the ring is torn down, some time after it is closed.
    entries: &'static mut Entries,
    buffers: &'static mut [u8],
    tail: u16,
    serial: u32,
    /// Completions other than those of sends, in order.
    arrived: Vec<cqueue::Entry>,
    sending: Vec<(usize, Vec<u8>, i32)>,
    spare: Vec<Vec<u8>>,
}

impl Ring {
    /// Only the calling thread may use it.
    pub fn new(epoll: RawFd) -> io::Result<Ring> {
        let uring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .setup_taskrun_flag()
            .setup_submit_all()
            .setup_cqsize(COMPLETIONS)
            .build(SUBMISSIONS)?;
        // SAFETY: an entry is plain integers.
        let entries: &mut Entries = Box::leak(Box::new(unsafe { std::mem::zeroed() }));
        let at = entries.0.as_ptr() as u64;
        // SAFETY: the entries are never freed.
        unsafe { uring.submitter().register_buf_ring_with_flags(at, BUFFERS as u16, GROUP, 0)? };
        let buffers = vec![0; BUFFERS * BUFFER_BYTES].leak();
        let (arrived, sending, spare) = Default::default();
        let mut ring =
            Ring { uring, epoll, entries, buffers, tail: 0, serial: 0, arrived, sending, spare };
        (0..BUFFERS as u16).for_each(|buffer| ring.provide(buffer));
        ring.watch_epoll();
        Ok(ring)
    }

    fn provide(&mut self, buffer: u16) {
        let entry = &mut self.entries.0[usize::from(self.tail) % BUFFERS];
        entry.set_addr(self.buffers[usize::from(buffer) * BUFFER_BYTES..].as_ptr() as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(buffer);
        self.tail = self.tail.wrapping_add(1);
        // SAFETY: the tail lies in the first entry, and only this thread writes it.
        unsafe { AtomicU16::from_ptr(BufRingEntry::tail(self.entries.0.as_ptr()).cast_mut()) }
            .store(self.tail, Release);
    }

    fn push(&mut self, entry: squeue::Entry) {
        // SAFETY: only a send points to memory, and `finish_sends` keeps that until it is done.
        while unsafe { self.uring.submission().push(&entry) }.is_err() {
            let _ = self.uring.submit();
        }
    }

    fn watch_epoll(&mut self) {
        let poll = opcode::PollAdd::new(Fd(self.epoll), libc::POLLIN as u32);
        self.push(poll.build().user_data(EPOLL));
    }

    pub fn start_receiving(&mut self, key: usize, socket: RawFd) -> Ticket {
        self.serial = (self.serial + 1) % (1 << 30);
        let ticket = Ticket { key: key as u32, serial: self.serial };
        self.push(opcode::RecvMulti::new(Fd(socket), GROUP).build().user_data(ticket.bits()));
        // Before the descriptor can be closed and its number reused.
        let _ = self.uring.submit();
        ticket
    }

    pub fn stop_receiving(&mut self, ticket: Ticket) {
        self.push(opcode::AsyncCancel::new(ticket.bits()).build().user_data(IGNORED));
        let _ = self.uring.submit();
    }

    /// Takes the bytes of `out`, to go with the next [`finish_sends`](Self::finish_sends).
    pub fn send(&mut self, key: usize, socket: RawFd, out: &mut Vec<u8>) {
        let bytes = std::mem::replace(out, self.spare.pop().unwrap_or_default());
        let send = opcode::Send::new(Fd(socket), bytes.as_ptr(), bytes.len() as u32);
        let send = send.flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL).build();
        self.push(send.user_data(SEND | self.sending.len() as u64));
        self.sending.push((key, bytes, 0));
    }

    /// Returns what sockets did not take. Epoll's path will meet any error again.
    pub fn finish_sends(&mut self) -> Vec<(usize, Vec<u8>)> {
        let mut owed = self.sending.len();
        while owed > 0 {
            let is_submitted = self.uring.submission().is_empty();
            let _ = self.uring.submit_and_wait(usize::from(is_submitted));
            for done in self.uring.completion() {
                match done.user_data() {
                    bits @ SEND..IGNORED => {
                        self.sending[(bits - SEND) as usize].2 = done.result();
                        owed -= 1;
                    }
                    _ => self.arrived.push(done),
                }
            }
        }
        let mut unsent = Vec::new();
        for (key, mut bytes, result) in self.sending.drain(..) {
            bytes.drain(..result.max(0) as usize);
            if bytes.is_empty() { self.spare.push(bytes) } else { unsent.push((key, bytes)) }
        }
        unsent
    }

    /// Waits for at most `timeout`. Returns whether epoll has news.
    pub fn wait(&mut self, timeout: Option<Duration>) -> io::Result<bool> {
        let is_urgent = timeout == Some(Duration::ZERO) || !self.arrived.is_empty();
        let queue = self.uring.submission();
        let has_work = queue.taskrun() || queue.cq_overflow() || !queue.is_empty();
        drop(queue);
        if has_work || !is_urgent {
            let longest = if is_urgent { Some(Duration::ZERO) } else { timeout };
            let time = Timespec::from(longest.unwrap_or(Duration::from_secs(86_400)));
            let arguments = SubmitArgs::new().timespec(&time);
            let submitter = self.uring.submitter();
            let result = match is_urgent {
                true => submitter.submit(),
                false => submitter.submit_with_args(1, &arguments),
            };
            match result.map_err(|error| (error.raw_os_error(), error)) {
                Ok(_) | Err((Some(libc::ETIME | libc::EINTR | libc::EBUSY), _)) => {}
                Err((_, error)) => return Err(error),
            }
        }
        self.arrived.extend(self.uring.completion());
        let has_news = self.arrived.iter().any(|done| done.user_data() == EPOLL);
        if has_news {
            self.watch_epoll();
        }
        Ok(has_news)
    }

    /// Hands over what has arrived, and whether it is the last for its ticket.
    pub fn drain(&mut self, mut take: impl FnMut(Ticket, &[u8], bool)) {
        let mut arrived = std::mem::take(&mut self.arrived);
        for done in arrived.drain(..).filter(|done| done.user_data() < SEND) {
            let ticket =
                Ticket { key: done.user_data() as u32, serial: (done.user_data() >> 32) as u32 };
            let buffer = cqueue::buffer_select(done.flags());
            let start = usize::from(buffer.unwrap_or(0)) * BUFFER_BYTES;
            let bytes = &self.buffers[start..][..done.result().max(0) as usize];
            take(ticket, bytes, !cqueue::more(done.flags()));
            buffer.into_iter().for_each(|buffer| self.provide(buffer));
        }
        self.arrived = arrived;
    }
}
