//! One thread's connections to the servers of a Redis Cluster, or to a gateway.
//!
//! A request goes to its slot's server, in one write with all else that is due there, and follows
//! `MOVED` and `ASK`. While that server cannot be reached the request waits, and the slots are listed again.
//! What to do about a request whose connection broke is left to the caller. With a [`Multiplexer`],
//! the connections for commands are shared with the other threads.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::{Events, Poll};
use tidemark_client::mail::Note;
use tidemark_command::SLOTS;
use tidemark_command::reply::{Item, Reader};

use super::multiplexer::{BELL, Line, Multiplexer};
use super::pipe::{Pipe, Prefetch, Sent};
use super::resp;
use super::slots::{Directory, Runs, redirection};

/// How often closed connections are tried again, and a new list of the slots is looked for.
const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// A server that owes a reply for this long may have lost its slots.
const SUSPECT_AFTER: Duration = Duration::from_millis(500);
/// How often a busy thread looks at its own sockets, if they carry only waits.
const POLL_WAITS_EVERY: Duration = Duration::from_micros(50);
const MAX_EVENTS: usize = 256;
/// A call is fetched this many replies ahead.
const LOOKAHEAD: usize = 6;

/// Room is set aside for a backlog of this many commands, of about this size.
const MAX_RESERVED_CALLS: usize = 1 << 16;
const CALL_BYTES: usize = 192;

/// Replies keep their order, so each server has a second connection for whatever is slow.
#[derive(Clone, Copy)]
pub enum Queue {
    Commands,
    Waits,
}

const QUEUES: [Queue; 2] = [Queue::Commands, Queue::Waits];

/// What became of a request.
pub struct Outcome<'a, C> {
    pub call: C,
    pub slot: u16,
    pub request: &'a [u8],
    /// In the store's encoding. `None` if the connection broke.
    pub reply: Option<&'a [u8]>,
}

pub struct Router<C> {
    directory: Directory,
    /// The list that `owners` was last filled from.
    runs: Arc<Runs>,
    /// For each slot, the first of its server's pipes.
    owners: Box<[u16; SLOTS]>,
    /// One for each [`Queue`] of each server.
    pipes: Vec<Pipe<C>>,
    /// A connection is given up once it has owed a reply for this long.
    max_silence: Duration,
    poll: Poll,
    events: Events,
    line: Option<Line>,
    /// The pipes that have news in this turn, and whether each has broken.
    news: Vec<(usize, bool)>,
    poll_at: Instant,
    review_at: Instant,
    reply: Vec<u8>,
}

impl<C: Prefetch> Router<C> {
    /// Starts to open every server's connection for commands.
    pub fn new(
        directory: Directory,
        multiplexer: Option<Arc<Multiplexer>>,
        max_silence: Duration,
    ) -> Result<Router<C>> {
        let poll = Poll::new()?;
        let mut router = Router {
            runs: Arc::default(),
            owners: Box::new([0; SLOTS]),
            pipes: Vec::new(),
            max_silence,
            line: multiplexer.map(|it| Line::new(it, poll.registry())).transpose()?,
            news: Vec::new(),
            poll,
            events: Events::with_capacity(MAX_EVENTS),
            poll_at: Instant::now(),
            review_at: Instant::now(),
            reply: Vec::new(),
            directory,
        };
        router.follow_directory();
        router.pipes.first().context("no slot has a server")?;
        Ok(router)
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn servers(&self) -> usize {
        self.pipes.len() / QUEUES.len()
    }

    /// Gets ready for this many requests at once.
    pub fn reserve(&mut self, calls: usize) {
        let calls = calls.min(MAX_RESERVED_CALLS) / self.servers();
        for pipe in self.pipes.iter_mut().step_by(QUEUES.len()) {
            pipe.reserve(calls, calls * CALL_BYTES);
        }
    }

    /// Queues the one command that `write` appends.
    #[inline(always)]
    pub fn send(
        &mut self,
        (slot, queue): (u16, Queue),
        call: C,
        write: impl FnOnce(&mut C, &mut Vec<u8>),
    ) {
        let first = usize::from(self.owners[usize::from(slot) % SLOTS]);
        self.pipes[first + queue as usize].push(slot, call, write);
    }

    /// Sends what is queued, waits at most `timeout`, and hands over what has ended.
    #[inline]
    pub fn turn(
        &mut self,
        mut timeout: Duration,
        mut take: impl FnMut(Outcome<C>) -> Result<()>,
    ) -> Result<()> {
        let now = Instant::now();
        if now >= self.review_at {
            self.review(now, &mut take)?;
        }
        for index in 0..self.pipes.len() {
            let pipe = &mut self.pipes[index];
            if pipe.unwritten_bytes() > 0 && pipe.write(self.line.as_mut()).is_err() {
                self.give_up(index, &mut take)?;
            }
        }
        if let Some(line) = &mut self.line {
            line.post();
            if !timeout.is_zero() && !line.may_sleep() {
                timeout = Duration::ZERO;
            }
        }
        if self.line.is_none() || !timeout.is_zero() || now >= self.poll_at {
            self.poll_at = now + POLL_WAITS_EVERY;
            resp::poll_precisely(&mut self.poll, &mut self.events, timeout)?;
        } else {
            self.events.clear();
        }
        self.gather_news();
        for at in 0..self.news.len() {
            let (index, is_broken) = self.news[at];
            self.take_replies(index, &mut take)?;
            if is_broken {
                self.give_up(index, &mut take)?;
            }
        }
        Ok(())
    }

    /// Takes what has come, from the sockets and from the I/O threads.
    #[inline]
    fn gather_news(&mut self) {
        self.news.clear();
        for event in self.events.iter().filter(|event| event.token() != BELL) {
            let index = event.token().0;
            (0..LOOKAHEAD).for_each(|ahead| self.pipes[index].prefetch(ahead));
            self.news.push((index, self.pipes[index].read(event.is_read_closed()).is_err()));
        }
        let Some(line) = &mut self.line else { return };
        line.collect(|note, replies| {
            if let Note::Open(link, _) | Note::Frames { link, .. } | Note::Close(link) = note {
                let index = usize::from(link.pipe);
                self.pipes[index].prefetch(0);
                self.news.push((index, self.pipes[index].receive(link, note, replies)));
            }
        });
    }

    #[inline(always)]
    fn take_replies(
        &mut self,
        index: usize,
        take: &mut impl FnMut(Outcome<C>) -> Result<()>,
    ) -> Result<()> {
        let asked = self.pipes[index].address.ip();
        while let Some((sent, request)) = self.pipes[index].pop_answered(&mut self.reply)? {
            if let Ok(Item::Error(error)) = Reader::new(&self.reply).next()
                && let Some(server) = redirection(error, asked)
            {
                let (is_asked, request) = (error.starts_with("ASK"), request.to_vec());
                self.redirect(index, (sent, &request), server, is_asked);
            } else {
                let Sent { call, slot, .. } = sent;
                take(Outcome { call, slot, request, reply: Some(&self.reply) })?;
                self.pipes[index].prefetch(LOOKAHEAD - 1);
            }
        }
        self.pipes[index].compact();
        Ok(())
    }

    /// `index` is the pipe that answered.
    #[cold]
    fn redirect(
        &mut self,
        index: usize,
        (sent, request): (Sent<C>, &[u8]),
        server: SocketAddr,
        is_asked: bool,
    ) {
        let (slot, queue) = (usize::from(sent.slot), index % QUEUES.len());
        let mut first = self.pipes_of(server);
        self.directory.refresh();
        if !is_asked {
            self.owners[slot] = first;
            return self.send((sent.slot, QUEUES[queue]), sent.call, |_, out| {
                out.extend_from_slice(request)
            });
        }
        // A server names itself to keep this request behind earlier ones that it has sent elsewhere.
        if server == self.pipes[index].address {
            first = self.owners[slot];
        }
        self.pipes[usize::from(first) + queue].push_asking(sent, request);
    }

    /// Closes a connection. If none of its requests had left, they wait for the next.
    #[cold]
    fn give_up(
        &mut self,
        index: usize,
        take: &mut impl FnMut(Outcome<C>) -> Result<()>,
    ) -> Result<()> {
        let pipe = &mut self.pipes[index];
        pipe.close(self.line.as_mut());
        if pipe.is_in_doubt() {
            while let Some((Sent { call, slot, .. }, request)) = pipe.pop() {
                take(Outcome { call, slot, request, reply: None })?;
            }
            pipe.compact();
        }
        Ok(())
    }

    #[inline(never)]
    fn review(
        &mut self,
        now: Instant,
        take: &mut impl FnMut(Outcome<C>) -> Result<()>,
    ) -> Result<()> {
        self.review_at = now + REVIEW_EVERY;
        self.follow_directory();
        for index in 0..self.pipes.len() {
            let pipe = &mut self.pipes[index];
            if pipe.is_idle() {
                continue;
            }
            let silence = pipe.silence(now);
            if !pipe.is_open() || silence > SUSPECT_AFTER {
                self.directory.refresh();
            }
            if !pipe.is_open() {
                self.open(index);
            } else if silence > self.max_silence {
                self.give_up(index, take)?;
            }
        }
        Ok(())
    }

    /// Takes in the newest list. Requests that have not left go where it says.
    fn follow_directory(&mut self) {
        let runs = self.directory.runs();
        if Arc::ptr_eq(&runs, &self.runs) {
            return;
        }
        let before = self.owners.clone();
        for (slots, server) in runs.iter() {
            let first = self.pipes_of(*server);
            self.owners[usize::from(*slots.start())..=usize::from(*slots.end())].fill(first);
        }
        self.runs = runs;
        if self.owners == before {
            return;
        }
        let mut unsent = Vec::new();
        for (index, pipe) in self.pipes.iter_mut().enumerate() {
            if !pipe.is_in_doubt() {
                while let Some((sent, request)) = pipe.pop() {
                    unsent.push((QUEUES[index % QUEUES.len()], sent, request.to_vec()));
                }
                pipe.compact();
            }
        }
        for (queue, Sent { call, slot, .. }, request) in unsent {
            self.send((slot, queue), call, |_, out| out.extend_from_slice(&request));
        }
    }

    /// The first of a server's pipes, which are added if it is new.
    fn pipes_of(&mut self, server: SocketAddr) -> u16 {
        let known = self.pipes.iter().position(|pipe| pipe.address == server);
        let first = known.unwrap_or(self.pipes.len());
        if known.is_none() {
            self.pipes.extend(QUEUES.map(|_| Pipe::new(server)));
            self.open(first);
        }
        first as u16
    }

    fn open(&mut self, index: usize) {
        // One thread's wait must not hold up another's.
        let line = self.line.as_mut().filter(|_| index % QUEUES.len() == Queue::Commands as usize);
        self.pipes[index].open((self.poll.registry(), line), index, &self.directory);
    }
}
