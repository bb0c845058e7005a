//! One pipelined connection that never blocks. It keeps each request until that is answered.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use tidemark_client::mail::Note;

use super::input::Input;
use super::multiplexer::{Channel, Line};
use super::resp;
use super::slots::Directory;

const ASKING: &[u8] = b"*1\r\n$6\r\nASKING\r\n";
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

enum Wire {
    /// Until it is needed, and after it has broken.
    Closed,
    Own(TcpStream),
    /// An I/O thread is connecting.
    Opening(Channel),
    Shared(Channel),
}

pub struct Pipe<C> {
    pub address: SocketAddr,
    wire: Wire,
    /// What is still to be written of the greeting, and how many of its replies are still to come.
    greeting: Vec<u8>,
    greetings_owed: usize,
    /// Oldest first, and at most one for each session.
    unanswered: VecDeque<Sent<C>>,
    /// Their bytes start at `answered`.
    output: Vec<u8>,
    answered: usize,
    written: usize,
    /// How many commands no I/O thread has been given yet.
    unshared_commands: usize,
    input: Input,
    /// When it was first seen to owe a reply, with nothing read since.
    silent_since: Option<Instant>,
}

impl<C: Prefetch> Pipe<C> {
    pub fn new(address: SocketAddr) -> Pipe<C> {
        Pipe {
            address,
            wire: Wire::Closed,
            greeting: Vec::new(),
            greetings_owed: 0,
            unanswered: VecDeque::new(),
            output: Vec::new(),
            answered: 0,
            written: 0,
            unshared_commands: 0,
            input: Input::default(),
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
        !matches!(self.wire, Wire::Closed)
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

    /// Starts to connect, by a `line` if given one. A failure shows here, or later.
    pub fn open(
        &mut self,
        (registry, line): (&Registry, Option<&mut Line>),
        index: usize,
        directory: &Directory,
    ) {
        let connect = || {
            let mut stream = tidemark_runtime::connect(None, self.address)?;
            stream.set_nodelay(true)?;
            registry.register(&mut stream, Token(index), Interest::READABLE).map(|()| stream)
        };
        self.wire = match line {
            Some(line) => Wire::Opening(line.open(index, self.address)),
            None => connect().map_or(Wire::Closed, Wire::Own),
        };
        self.silent_since = None;
        self.greeting.clear();
        let greeting = directory.greeting();
        greeting.iter().for_each(|words| resp::write_words(words, &mut self.greeting));
        self.greetings_owed = greeting.len();
    }

    pub fn close(&mut self, line: Option<&mut Line>) {
        if let (Wire::Opening(channel) | Wire::Shared(channel), Some(line)) = (&self.wire, line) {
            line.close(*channel);
        }
        self.wire = Wire::Closed;
        self.input.clear();
    }

    #[inline(always)]
    pub fn push(&mut self, slot: u16, mut call: C, write: impl FnOnce(&mut C, &mut Vec<u8>)) {
        let start = self.output.len();
        write(&mut call, &mut self.output);
        let bytes = (self.output.len() - start) as u32;
        self.unanswered.push_back(Sent { call, slot, bytes, is_asking: false });
        self.unshared_commands += 1;
    }

    /// Queues a request that another server has answered with `ASK`.
    pub fn push_asking(&mut self, Sent { call, slot, bytes, .. }: Sent<C>, request: &[u8]) {
        self.output.extend([ASKING, request].concat());
        self.unanswered.push_back(Sent { call, slot, bytes, is_asking: true });
        self.unshared_commands += 2;
    }

    /// What the socket will not take waits for a later turn.
    #[inline]
    pub fn write(&mut self, line: Option<&mut Line>) -> io::Result<()> {
        let unwritten = &self.output[self.written..];
        let written = match (&mut self.wire, line) {
            (Wire::Shared(channel), Some(line)) => {
                if !self.greeting.is_empty() {
                    line.send(*channel, &std::mem::take(&mut self.greeting), self.greetings_owed);
                }
                line.send(*channel, unwritten, std::mem::take(&mut self.unshared_commands));
                self.written = self.output.len();
                Ok(())
            }
            (Wire::Own(stream), _) if self.greeting.is_empty() => {
                stream.write(unwritten).map(|length| self.written += length)
            }
            (Wire::Own(stream), _) => {
                stream.write(&self.greeting).map(|length| drop(self.greeting.drain(..length)))
            }
            _ => Ok(()),
        };
        match written {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            written => written,
        }
    }

    /// Reads all that has come to its own socket.
    pub fn read(&mut self, is_closing: bool) -> io::Result<()> {
        let Wire::Own(stream) = &mut self.wire else { return Ok(()) };
        self.silent_since = None;
        self.input.read(stream, is_closing)
    }

    /// Takes in what an I/O thread says of a channel. Returns whether its connection has ended.
    #[inline]
    pub fn receive(&mut self, channel: Channel, note: Note<Channel>, replies: &[u8]) -> bool {
        match (note, &self.wire) {
            (_, Wire::Opening(own) | Wire::Shared(own)) if *own != channel => {}
            (Note::Open(..), Wire::Opening(_)) => self.wire = Wire::Shared(channel),
            (Note::Frames { .. }, Wire::Shared(_)) => {
                self.silent_since = None;
                self.input.extend(replies);
            }
            (Note::Close(_), Wire::Opening(_) | Wire::Shared(_)) => return true,
            _ => {}
        }
        false
    }

    /// If the oldest request's reply has all come, makes `reply` that, in the store's encoding.
    #[inline(always)]
    pub fn pop_answered(&mut self, reply: &mut Vec<u8>) -> Result<Option<(Sent<C>, &[u8])>> {
        loop {
            reply.clear();
            let unread = self.input.unread();
            let Some(length) = resp::read_replies(unread, 1, reply).with_context(|| {
                let start = unread[..unread.len().min(80)].escape_ascii();
                format!("{} sent what is not a reply: {start}", self.address)
            })?
            else {
                return Ok(None);
            };
            self.input.take(length);
            if self.greetings_owed > 0 {
                self.greetings_owed -= 1;
            } else if !self.pop_asking() {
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
        if left == 0 {
            self.unshared_commands = 0;
        }
        if left == 0 || self.answered > left.max(MAX_ANSWERED_BYTES) {
            self.output.drain(..self.answered);
            self.written = self.written.saturating_sub(std::mem::take(&mut self.answered));
        }
    }
}
