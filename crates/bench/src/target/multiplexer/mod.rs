//! One connection to each Redis server for the whole process, as GLIDE, Lettuce and
//! StackExchange.Redis have.
//!
//! A thread with connections of its own makes a read and a write for every server in each turn, and
//! every server does the same for it. So threads leave their commands in memory for a few *I/O
//! threads*, which each look after some of the servers. A server sees one ordinary pipeline.
//!
//! A thread's share of a connection is a *channel*. The I/O thread answers `Open` once it has
//! connected, and `Close` to every channel of a connection that ends.

mod io_thread;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use mio::{Poll, Registry, Token, Waker};
use tidemark_client::mail::{Bell, Jack, Mail, Note};

use self::io_thread::IoThread;

/// The event that wakes a thread for its mail.
pub const BELL: Token = Token(usize::MAX - 1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Channel {
    pub pipe: u16,
    io_thread: u16,
    /// A line never uses one twice, so a late reply cannot reach the pipe's next channel.
    number: u32,
}

/// Its I/O threads end once it and all its lines have been dropped.
pub struct Multiplexer {
    /// How to give each I/O thread a new line, and wake it. `None` tells it to end.
    io_threads: Vec<(Sender<NewLine>, Arc<Bell>)>,
    /// Which of them looks after each server. They take turns.
    assigned: Mutex<BTreeMap<SocketAddr, u16>>,
}

type NewLine = Option<Arc<Jack<Channel>>>;

impl Multiplexer {
    pub fn start(io_threads: NonZero<usize>) -> io::Result<Arc<Multiplexer>> {
        let mut multiplexer = Multiplexer { io_threads: Vec::new(), assigned: Mutex::default() };
        for number in 0..io_threads.get() {
            let (poll, (new_lines, lines)) = (Poll::new()?, channel());
            let bell = bell_of(poll.registry())?;
            let io_thread = IoThread::new(poll, bell.clone(), lines);
            thread::Builder::new().name(format!("io-{number}")).spawn(|| io_thread.run())?;
            multiplexer.io_threads.push((new_lines, bell));
        }
        Ok(Arc::new(multiplexer))
    }

    fn tell(&self, io_thread: usize, news: NewLine) {
        let (new_lines, bell) = &self.io_threads[io_thread];
        // An I/O thread listens until it has been told to end.
        let _ = new_lines.send(news);
        bell.ring();
    }
}

impl Drop for Multiplexer {
    fn drop(&mut self) {
        (0..self.io_threads.len()).for_each(|io_thread| self.tell(io_thread, None));
    }
}

fn bell_of(registry: &Registry) -> io::Result<Arc<Bell>> {
    Ok(Arc::new(Bell::new(Arc::new(Waker::new(registry, BELL)?))))
}

/// One thread's way to the I/O threads.
pub struct Line {
    multiplexer: Arc<Multiplexer>,
    bell: Arc<Bell>,
    /// For each I/O thread, with what has yet to be posted to it.
    jacks: Vec<(Arc<Jack<Channel>>, Mail<Channel>)>,
    collected: Vec<Mail<Channel>>,
    opened: u32,
}

impl Line {
    /// Mail wakes the poll that has this `registry`.
    pub fn new(multiplexer: Arc<Multiplexer>, registry: &Registry) -> io::Result<Line> {
        let (bell, mut jacks, mut collected) = (bell_of(registry)?, Vec::new(), Vec::new());
        for io_thread in 0..multiplexer.io_threads.len() {
            let (requests, replies) = Default::default();
            let jack = Arc::new(Jack { requests, replies, bell: bell.clone() });
            multiplexer.tell(io_thread, Some(jack.clone()));
            jacks.push((jack, Mail::default()));
            collected.push(Mail::default());
        }
        Ok(Line { multiplexer, bell, jacks, collected, opened: 0 })
    }

    pub fn open(&mut self, pipe: usize, server: SocketAddr) -> Channel {
        let mut assigned = self.multiplexer.assigned.lock().expect("no holder panics");
        let next = (assigned.len() % self.jacks.len()) as u16;
        let io_thread = *assigned.entry(server).or_insert(next);
        drop(assigned);
        self.opened += 1;
        let channel = Channel { pipe: pipe as u16, io_thread, number: self.opened };
        self.mail_for(channel).note(Note::Open(channel, server));
        channel
    }

    /// Queues `count` whole commands.
    #[inline]
    pub fn send(&mut self, channel: Channel, commands: &[u8], count: usize) {
        self.mail_for(channel).frames(channel, commands, count);
    }

    /// This ends the connection for the other threads too.
    pub fn close(&mut self, channel: Channel) {
        self.mail_for(channel).note(Note::Close(channel));
    }

    #[inline]
    fn mail_for(&mut self, channel: Channel) -> &mut Mail<Channel> {
        &mut self.jacks[usize::from(channel.io_thread)].1
    }

    #[inline]
    pub fn post(&mut self) {
        for ((jack, mail), (_, bell)) in self.jacks.iter_mut().zip(&self.multiplexer.io_threads) {
            jack.requests.post(mail, bell);
        }
    }

    /// If so, any mail before the next [`collect`](Self::collect) wakes the poll.
    pub fn may_sleep(&self) -> bool {
        self.bell.lie_down();
        !self.jacks.iter().any(|(jack, _)| jack.replies.has_mail())
    }

    /// All the mail is collected before any is read, so that the waits for other cores overlap.
    #[inline]
    pub fn collect(&mut self, mut read: impl FnMut(Note<Channel>, &[u8])) {
        self.bell.get_up();
        for ((jack, _), mail) in self.jacks.iter().zip(&mut self.collected) {
            jack.replies.collect(mail);
        }
        self.collected.iter_mut().for_each(|mail| mail.read(&mut read));
    }
}
