//! One pipelined connection that never blocks. It keeps each request until that is answered.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::resp;

const ASKING: &[u8] = b"*1\r\n$6\r\nASKING\r\n";
const MIN_READ_BYTES: usize = 32 << 10;
/// Answered requests are dropped from the front of the output once they come to this much.
const MAX_ANSWERED_BYTES: usize = 16 << 10;

pub trait Prefetch {
    /// Starts to fetch whatever a call's reply will touch.
    fn prefetch(&self) {}
}

/// A request, but for its bytes.
pub struct Sent<C> {
    pub call: C,
    pub slot: u16,
    bytes: u32,
    /// `ASKING` goes before it, and has not been answered.
    is_asking: bool,
}

pub struct Pipe<C> {
    pub address: SocketAddr,
    /// `None` until it is needed, and after it has broken.
    stream: Option<TcpStream>,
    /// What is still to be written of `AUTH`, and whether its reply is still to come.
    greeting: Vec<u8>,
    is_greeting_owed: bool,
    /// Oldest first, and at most one for each session.
    unanswered: VecDeque<Sent<C>>,
    /// Their bytes start at `answered`.
    output: Vec<u8>,
    answered: usize,
    written: usize,
    /// Bytes from `parsed` to `filled` are replies that have not been taken.
    input: Vec<u8>,
    parsed: usize,
    filled: usize,
    /// When it was first seen to owe a reply, with nothing read since.
    silent_since: Option<Instant>,
}

impl<C: Prefetch> Pipe<C> {
    pub fn new(address: SocketAddr) -> Pipe<C> {
        Pipe {
            address,
            stream: None,
            greeting: Vec::new(),
            is_greeting_owed: false,
            unanswered: VecDeque::new(),
            output: Vec::new(),
            answered: 0,
            written: 0,
            input: Vec::new(),
            parsed: 0,
            filled: 0,
            silent_since: None,
        }
    }

    /// Otherwise a stall makes the buffers grow, and a fresh page makes the next stall.
    pub fn reserve(&mut self, calls: usize, bytes: usize) {
        let length = self.output.len();
        self.output.resize(length + bytes, 1);
        self.output.truncate(length);
        self.unanswered.reserve(calls);
    }

    pub fn is_open(&self) -> bool {
        self.stream.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    #[inline]
    pub fn unwritten_bytes(&self) -> usize {
        self.output.len() - self.written
    }

    /// For the call that is `ahead` places behind the oldest.
    #[inline]
    pub fn prefetch(&self, ahead: usize) {
        self.unanswered.get(ahead).inspect(|sent| sent.call.prefetch());
    }

    /// Whether the server may have seen any request that is unanswered.
    pub fn is_in_doubt(&self) -> bool {
        self.written > self.answered
    }

    /// How long it has owed a reply and read nothing, as far as calls of this have seen.
    pub fn silence(&mut self, now: Instant) -> Duration {
        if self.is_idle() { Duration::ZERO } else { now - *self.silent_since.get_or_insert(now) }
    }

    /// Starts to connect. A failure shows here, or in a later read or write.
    pub fn open(&mut self, registry: &Registry, token: Token, password: Option<&str>) {
        let connect = || {
            let mut stream = TcpStream::connect(self.address)?;
            stream.set_nodelay(true)?;
            registry.register(&mut stream, token, Interest::READABLE).map(|()| stream)
        };
        (self.stream, self.silent_since) = (connect().ok(), None);
        self.greeting.clear();
        if let Some(password) = password {
            resp::write_words(&[b"AUTH", password.as_bytes()], &mut self.greeting);
        }
        self.is_greeting_owed = password.is_some();
    }

    pub fn close(&mut self) {
        (self.stream, self.parsed, self.filled) = (None, 0, 0);
    }

    #[inline(always)]
    pub fn push(&mut self, slot: u16, mut call: C, write: impl FnOnce(&mut C, &mut Vec<u8>)) {
        let start = self.output.len();
        write(&mut call, &mut self.output);
        let bytes = (self.output.len() - start) as u32;
        self.unanswered.push_back(Sent { call, slot, bytes, is_asking: false });
    }

    /// Queues a request that another server has answered with `ASK`.
    pub fn push_asking(&mut self, Sent { call, slot, bytes, .. }: Sent<C>, request: &[u8]) {
        self.output.extend([ASKING, request].concat());
        self.unanswered.push_back(Sent { call, slot, bytes, is_asking: true });
    }

    /// What the socket will not take waits for a later turn.
    pub fn write(&mut self) -> io::Result<()> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        let written = if self.greeting.is_empty() {
            stream.write(&self.output[self.written..]).map(|length| self.written += length)
        } else {
            stream.write(&self.greeting).map(|length| drop(self.greeting.drain(..length)))
        };
        match written {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            written => written,
        }
    }

    /// Reads all that has come. A short read says so, unless the server `is_closing`.
    pub fn read(&mut self, is_closing: bool) -> io::Result<()> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        self.input.copy_within(self.parsed..self.filled, 0);
        self.filled -= std::mem::take(&mut self.parsed);
        loop {
            if self.input.len() < self.filled + MIN_READ_BYTES {
                self.input.resize(2 * (self.filled + MIN_READ_BYTES), 0);
            }
            self.filled += match stream.read(&mut self.input[self.filled..]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => read?,
            };
            self.silent_since = None;
            if self.filled < self.input.len() && !is_closing {
                return Ok(());
            }
        }
    }

    /// If the oldest request's reply has all come, makes `reply` that, in the store's encoding.
    #[inline(always)]
    pub fn pop_answered(&mut self, reply: &mut Vec<u8>) -> Result<Option<(Sent<C>, &[u8])>> {
        loop {
            reply.clear();
            let unread = &self.input[self.parsed..self.filled];
            let Some(length) = resp::read_replies(unread, 1, reply).with_context(|| {
                let start = unread[..unread.len().min(80)].escape_ascii();
                format!("{} sent what is not a reply: {start}", self.address)
            })?
            else {
                return Ok(None);
            };
            self.parsed += length;
            if !std::mem::take(&mut self.is_greeting_owed) && !self.pop_asking() {
                break;
            }
        }
        let address = self.address;
        self.pop().with_context(|| format!("{address} sent {}", reply.escape_ascii())).map(Some)
    }

    /// Takes the oldest request, with its bytes.
    #[inline(always)]
    pub fn pop(&mut self) -> Option<(Sent<C>, &[u8])> {
        self.pop_asking();
        let sent = self.unanswered.pop_front()?;
        let start = self.answered;
        self.answered += sent.bytes as usize;
        Some((sent, &self.output[start..self.answered]))
    }

    #[inline(always)]
    fn pop_asking(&mut self) -> bool {
        let Some(oldest) = self.unanswered.front_mut().filter(|it| it.is_asking) else {
            return false;
        };
        oldest.is_asking = false;
        self.answered += ASKING.len();
        true
    }

    /// Frees the room of the requests that have been taken.
    pub fn compact(&mut self) {
        let left = self.output.len() - self.answered;
        if left == 0 || self.answered > left.max(MAX_ANSWERED_BYTES) {
            self.output.drain(..self.answered);
            self.written = self.written.saturating_sub(std::mem::take(&mut self.answered));
        }
    }
}
