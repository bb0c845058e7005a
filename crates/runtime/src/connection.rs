//! One link: its handshake, the frame that it is part way through, and what it could not send.

use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, InvalidData, UnexpectedEof, WouldBlock};
use std::net::SocketAddr;
use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};
use mio::Registry;
use tidemark_proto::{Class, Link, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, Trust, whole_frames};

use super::handshake::{End, Handshake, Keys};
use super::local::LocalStream;
use super::rings::{Rings, Wanted};
use super::transport::Transport;
use super::{Readiness, Stream};

/// The most that one link is read in one poll, so that none starves the rest.
const READ_BYTES: usize = 128 << 10;
/// The same, while a large frame is arriving, which costs its reader nothing until it is whole.
const LARGE_READ_BYTES: usize = 1 << 20;
/// Links are read into one shared buffer, which stays in the processor's cache.
pub(super) const INBOX_BYTES: usize = 4 * READ_BYTES;
/// A part of a frame longer than this is read onto in place, not copied back to the inbox.
const MAX_CARRIED_BYTES: usize = 16 << 10;
/// An accepted link with this much unsent is not read, so that it asks for no more.
const PAUSE_BACKLOG_BYTES: usize = 8 << 20;
/// Any link with this much unsent is closed.
const MAX_BACKLOG_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// An empty buffer larger than this is given back.
const MAX_IDLE_BUFFER_BYTES: usize = 8 << 20;
/// A client whose buffers hold this much is *heavy*, and counts toward the hub's bound on them all.
const HEAVY_BYTES: usize = 256 << 10;
/// Several times what a caller needs for TLS and the handshake together.
const MAX_STRANGER_RECORD_BYTES: usize = 16 << 10;
const MAX_CLIENT_FRAME_BYTES: usize = MAX_REQUEST_BYTES + 1024;

pub(super) struct Connection {
    pub address: SocketAddr,
    /// An accepted connection gets one when its handshake is over.
    pub link: Option<Link>,
    /// Whether the hub has it in line to be read.
    pub is_queued: bool,
    /// What its packets are marked as.
    class: Class,
    stream: Transport,
    handshake: Option<Box<Handshake>>,
    is_dialled: bool,
    has_been_read: bool,
    is_readable: bool,
    is_writable: bool,
    is_closing: bool,
    /// Whether the caller is a native client, and not one of the cluster's processes.
    is_client: bool,
    heavy_since: Option<Instant>,
    partial: BytesMut,
    /// The handshake's unsent bytes, which go ahead of the backlog.
    preamble: Vec<u8>,
    backlog: BytesMut,
}

impl Connection {
    pub fn new(stream: Transport, address: SocketAddr, keys: Keys, end: End) -> Self {
        let (mut preamble, is_dialled) = (Vec::new(), matches!(end, End::Dialler { .. }));
        Connection {
            address,
            link: None,
            is_queued: false,
            class: Class::default(),
            stream,
            handshake: Some(Box::new(Handshake::start(keys, end, &mut preamble))),
            is_dialled,
            has_been_read: false,
            is_readable: false,
            is_writable: false,
            is_closing: false,
            is_client: false,
            heavy_since: None,
            partial: BytesMut::new(),
            preamble,
            backlog: BytesMut::new(),
        }
    }

    #[inline]
    pub fn local(&mut self) -> Option<&mut LocalStream> {
        match &mut self.stream {
            Transport::Tcp(_) => None,
            Transport::Local(stream) => Some(stream),
        }
    }

    #[inline]
    pub fn mark(&mut self, class: Class) {
        if std::mem::replace(&mut self.class, class) != class
            && let Transport::Tcp(stream) = &mut self.stream
        {
            crate::os::mark(stream.socket(), class);
        }
    }

    pub fn retransmissions(&mut self) -> Option<u32> {
        let Transport::Tcp(stream) = &mut self.stream else { return None };
        crate::os::retransmissions(stream.socket())
    }

    pub fn round_trip(&mut self) -> Option<std::time::Duration> {
        let Transport::Tcp(stream) = &mut self.stream else { return None };
        crate::os::round_trip(stream.socket())
    }

    /// Closing is not enough while a child process, not yet past its exec, shares the socket.
    pub fn deregister(&mut self, registry: &Registry) {
        match &mut self.stream {
            Transport::Tcp(stream) => drop(registry.deregister(stream.socket())),
            Transport::Local(stream) => stream.deregister(registry),
        }
    }

    pub fn is_dialled(&self) -> bool {
        self.is_dialled
    }

    pub fn is_established(&self) -> bool {
        self.handshake.is_none()
    }

    /// How many costly steps of a TLS handshake a caller may yet ask for.
    pub fn tls_steps_left(&self) -> usize {
        self.stream.tcp().filter(|_| self.link.is_none()).map_or(0, Stream::tls_steps_left)
    }

    pub fn has_been_read(&self) -> bool {
        self.has_been_read
    }

    #[inline]
    fn held_bytes(&self) -> usize {
        self.partial.len() + self.backlog.len()
    }

    /// Notes whether it is heavy, after its buffers may have grown, and returns that.
    #[inline]
    pub fn weigh(&mut self) -> bool {
        let is_heavy = self.is_client && self.held_bytes() >= HEAVY_BYTES;
        self.heavy_since = is_heavy.then(|| self.heavy_since.unwrap_or_else(Instant::now));
        is_heavy
    }

    /// Since when it has been heavy, and how much it holds.
    pub fn weight(&self) -> Option<(Instant, usize)> {
        self.heavy_since.zip(Some(self.held_bytes()).filter(|&bytes| bytes >= HEAVY_BYTES))
    }

    /// A dialled link is always read, so two ends can never both be waiting for the other.
    pub fn wants_read(&self) -> bool {
        self.is_readable && (!self.is_paused() || self.is_closing)
    }

    fn is_paused(&self) -> bool {
        !self.is_dialled && self.backlog.len() >= PAUSE_BACKLOG_BYTES
    }

    /// Whether it has bytes that it would write if there were room.
    fn is_blocked(&self) -> bool {
        !self.preamble.is_empty() || (self.is_established() && !self.backlog.is_empty())
    }

    /// Rings have no readiness of their own, so the hub asks for this in every poll.
    #[inline]
    pub fn ring_readiness(&self, key: usize) -> Option<Readiness> {
        let rings = self.rings()?;
        let is_readable = !self.is_paused() && rings.has_bytes();
        let is_writable = (!self.is_writable || self.is_blocked()) && rings.has_room();
        if is_readable {
            rings.prefetch();
        }
        let token = mio::Token(key);
        let readiness = Readiness { token, is_readable, is_writable, is_closing: false };
        (is_readable || (is_writable && !self.is_closing)).then_some(readiness)
    }

    /// Whether its rings have news that ends a sleep, or a nap.
    #[inline]
    pub fn ends_wait(&self, is_nap: bool) -> bool {
        match self.wanted(is_nap) {
            Wanted::UrgentBytes if self.is_writable => {
                !self.is_paused() && self.rings().is_some_and(Rings::has_urgent_bytes)
            }
            _ => self.ring_readiness(0).is_some(),
        }
    }

    /// Tells the peer that it must wake this end from a sleep, or from a nap.
    #[inline]
    pub fn begin_wait(&self, is_nap: bool) {
        self.rings().inspect(|rings| rings.set_wanted(Some(self.wanted(is_nap))));
    }

    #[inline]
    pub fn end_wait(&self) {
        self.rings().inspect(|rings| rings.set_wanted(None));
    }

    #[inline]
    fn wanted(&self, is_nap: bool) -> Wanted {
        match (self.is_blocked(), is_nap) {
            (true, _) => Wanted::BytesOrRoom,
            (false, true) => Wanted::UrgentBytes,
            (false, false) => Wanted::Bytes,
        }
    }

    #[inline]
    pub fn rings(&self) -> Option<&Rings> {
        let Transport::Local(stream) = &self.stream else { return None };
        stream.rings()
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) -> io::Result<()> {
        self.is_readable |= readiness.is_readable;
        self.is_closing |= readiness.is_closing;
        self.is_writable |= readiness.is_writable;
        // Writing to a closing socket would fail it before its last words were read.
        if self.is_writable && !self.is_closing { self.write_backlog() } else { Ok(()) }
    }

    /// Takes all of `out`, with one write if the socket has room.
    pub fn send(&mut self, out: &mut Vec<u8>) -> io::Result<()> {
        let is_clear = self.is_established() && self.preamble.is_empty() && self.backlog.is_empty();
        let sent =
            if is_clear { write(&mut self.stream, &mut self.is_writable, out) } else { Ok(0) };
        let is_reset = |error: &io::Error| matches!(error.kind(), BrokenPipe | ConnectionReset);
        let sent = match sent {
            // Its last words may be unread, and a dead owner's are what its mirror is for. The poll tells of
            // the reset, and the link fails once they have been read.
            Err(error) if is_reset(&error) && self.stream.tcp().is_some() => {
                self.is_writable = false;
                out.len()
            }
            sent => sent?,
        };
        if self.backlog.len() + out.len() - sent > MAX_BACKLOG_BYTES {
            return Err(io::Error::new(InvalidData, "it has fallen too far behind in reading"));
        }
        self.backlog.extend_from_slice(&out[sent..]);
        out.clear();
        out.shrink_to(MAX_IDLE_BUFFER_BYTES);
        Ok(())
    }

    fn write_backlog(&mut self) -> io::Result<()> {
        unless_blocked(self.stream.flush())?;
        let sent = write(&mut self.stream, &mut self.is_writable, &self.preamble)?;
        self.preamble.drain(..sent);
        if self.is_established() && self.preamble.is_empty() && !self.backlog.is_empty() {
            let sent = write(&mut self.stream, &mut self.is_writable, &self.backlog)?;
            self.backlog.advance(sent);
            if self.backlog.is_empty() && self.backlog.try_reclaim(MAX_IDLE_BUFFER_BYTES) {
                self.backlog = BytesMut::new();
            }
        }
        Ok(())
    }

    /// Takes the handshake a step on. Returns the dialler's trust if that step ended it.
    pub fn shake_hands(&mut self) -> io::Result<Option<Trust>> {
        let Some(handshake) = &mut self.handshake else { return Ok(None) };
        // A stall leaves thousands of these. Signing for each would make the live ones give up too.
        if !std::mem::replace(&mut self.has_been_read, true) && self.is_closing && !self.is_dialled
        {
            return Err(io::Error::new(UnexpectedEof, "it gave up before it was answered"));
        }
        if !self.is_dialled
            && self.stream.tcp().map_or(0, Stream::record_bytes) > MAX_STRANGER_RECORD_BYTES
        {
            return Err(io::Error::new(InvalidData, "it sends TLS records, and does not log in"));
        }
        let mut step = BytesMut::new();
        if received(self.stream.read_into(&mut step, handshake.wanted()))?.is_none() {
            self.is_readable = self.stream.was_cut_short();
            return Ok(None);
        }
        let outcome = handshake.receive(&step, &mut self.preamble);
        if let Ok(Some(trust)) = outcome {
            self.handshake = None;
            self.is_client = trust == Trust::Client && !self.is_dialled;
        }
        // A refusal too is sent, if it can be.
        let written = self.write_backlog();
        let trust = outcome.map_err(|refusal| io::Error::new(InvalidData, refusal))?;
        written.map(|()| trust)
    }

    /// Reads once, and returns the frames that are now whole. `inbox` is left empty.
    pub fn receive(&mut self, inbox: &mut BytesMut) -> io::Result<Bytes> {
        if self.partial.len() > MAX_CARRIED_BYTES {
            let mut partial = std::mem::take(&mut self.partial);
            let frames = self.read_frames(&mut partial, LARGE_READ_BYTES)?;
            self.partial = if frames.is_empty() { partial } else { BytesMut::from(&partial[..]) };
            return Ok(frames);
        }
        if !inbox.try_reclaim(self.partial.len() + READ_BYTES) {
            *inbox = BytesMut::with_capacity(INBOX_BYTES);
        }
        inbox.extend_from_slice(&self.partial);
        let frames = self.read_frames(inbox, READ_BYTES);
        self.partial.clear();
        self.partial.extend_from_slice(inbox);
        inbox.clear();
        frames
    }

    fn read_frames(&mut self, buffer: &mut BytesMut, most: usize) -> io::Result<Bytes> {
        let count = received(self.stream.read_into(buffer, most))?;
        // A short read drained the socket, so asking again would only cost a call.
        self.is_readable = count.is_some_and(|count| count == most || self.is_closing)
            || self.stream.was_cut_short();
        let max_bytes = if self.is_client { MAX_CLIENT_FRAME_BYTES } else { MAX_FRAME_BYTES };
        match whole_frames(buffer, max_bytes) {
            Ok(0) => Ok(Bytes::new()),
            Ok(whole) => Ok(buffer.split_to(whole).freeze()),
            Err(error) => Err(io::Error::new(InvalidData, error)),
        }
    }
}

fn write(stream: &mut Transport, is_writable: &mut bool, bytes: &[u8]) -> io::Result<usize> {
    if !*is_writable || bytes.is_empty() {
        return Ok(0);
    }
    let sent = unless_blocked(stream.write(bytes))?.unwrap_or(0);
    *is_writable = sent == bytes.len();
    Ok(sent)
}

fn received(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match unless_blocked(result)? {
        Some(0) => Err(io::Error::new(UnexpectedEof, "it hung up")),
        count => Ok(count),
    }
}

fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
