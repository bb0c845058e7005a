//! How a thread's commands reach the masters: on connections of its own, or through I/O threads
//! that carry every thread's commands on one connection to each master, as Tidemark's client does.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use crate::target::resp::{self, Blocking};

const READ_BYTES: usize = 256 << 10;
/// An I/O thread polls for this long after its last work, and then sleeps for as long at a time.
const IDLE_AFTER: Duration = Duration::from_millis(2);

/// Takes in the bytes that a master has sent.
type OnInput<'a> = &'a mut dyn FnMut(usize, &[u8]) -> Result<()>;

pub trait Connections: Send {
    /// Takes whole commands, which will get `replies` replies.
    fn send(&mut self, master: usize, commands: &[u8], replies: usize) -> Result<()>;
    /// Waits at most `timeout` for something to arrive.
    fn turn(&mut self, timeout: Duration, on_input: OnInput) -> Result<()>;
}

pub struct Direct {
    poll: Poll,
    events: Events,
    /// Each with what its socket has yet to take.
    streams: Vec<(TcpStream, VecDeque<u8>)>,
    scratch: Vec<u8>,
}

impl Direct {
    pub fn dial(masters: &[SocketAddr], password: Option<&str>) -> Result<Direct> {
        let (poll, mut streams) = (Poll::new()?, Vec::new());
        for (index, &address) in masters.iter().enumerate() {
            let stream = Blocking::dial(address, password)?.into_nonblocking()?;
            let mut stream = TcpStream::from_std(stream);
            poll.registry().register(&mut stream, Token(index), Interest::READABLE)?;
            streams.push((stream, VecDeque::new()));
        }
        let (events, scratch) = (Events::with_capacity(masters.len()), vec![0; READ_BYTES]);
        Ok(Direct { poll, events, streams, scratch })
    }
}

impl Connections for Direct {
    fn send(&mut self, master: usize, commands: &[u8], _replies: usize) -> Result<()> {
        self.streams[master].1.extend(commands);
        Ok(())
    }

    fn turn(&mut self, timeout: Duration, on_input: OnInput) -> Result<()> {
        for (stream, output) in &mut self.streams {
            while !output.is_empty() {
                let Some(length) = unless_blocked(stream.write(output.as_slices().0))? else {
                    break;
                };
                output.drain(..length);
            }
        }
        resp::poll_precisely(&mut self.poll, &mut self.events, timeout)?;
        for master in self.events.iter().map(|event| event.token().0) {
            while let Some(length) = unless_blocked(self.streams[master].0.read(&mut self.scratch))?
            {
                ensure!(length > 0, "Redis closed a connection");
                on_input(master, &self.scratch[..length])?;
                if length < READ_BYTES {
                    break;
                }
            }
        }
        Ok(())
    }
}

fn unless_blocked(result: io::Result<usize>) -> Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some).context("lost a connection to Redis"),
    }
}

/// One thread's commands for one master.
struct Batch {
    master: usize,
    commands: Vec<u8>,
    replies: usize,
    reply_to: Sender<Result<(usize, Vec<u8>)>>,
}

/// Of `n` I/O threads, thread `i` serves masters `i`, `i + n` and so on. They end when this and all
/// the connections made from it are dropped.
#[derive(Clone)]
pub struct IoThreads(Vec<Sender<Batch>>);

impl IoThreads {
    pub fn start(count: usize, masters: &[SocketAddr], password: Option<&str>) -> Result<Self> {
        let count = count.min(masters.len());
        let start = |index| {
            let own: Vec<_> = masters.iter().copied().skip(index).step_by(count).collect();
            let (direct, (sender, batches)) = (Direct::dial(&own, password)?, channel());
            let thread = std::thread::Builder::new().name(format!("io-{index}"));
            thread.spawn(move || forward(direct, count, &batches))?;
            Ok(sender)
        };
        (0..count).map(start).collect::<Result<_>>().map(IoThreads)
    }

    pub fn connect(&self) -> Shared {
        let (reply_to, replies) = channel();
        Shared { threads: self.clone(), reply_to, replies }
    }
}

/// The life of an I/O thread, which is one of `threads`.
fn forward(mut direct: Direct, threads: usize, batches: &Receiver<Batch>) {
    let unanswered = |_| (VecDeque::<Batch>::new(), Vec::new());
    let mut masters: Vec<_> = direct.streams.iter().map(unanswered).collect();
    let (mut busy_at, mut decoded) = (Instant::now(), Vec::new());
    let error = loop {
        loop {
            let batch = match batches.try_recv() {
                Ok(batch) => batch,
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            };
            busy_at = Instant::now();
            let own = batch.master / threads;
            direct.streams[own].1.extend(&batch.commands);
            masters[own].0.push_back(batch);
        }
        let timeout = if busy_at.elapsed() < IDLE_AFTER { Duration::ZERO } else { IDLE_AFTER };
        let turned = direct.turn(timeout, &mut |own, bytes| {
            let ((batches, input), mut used) = (&mut masters[own], 0);
            input.extend_from_slice(bytes);
            while let Some(batch) = batches.front()
                && let Some(length) =
                    resp::read_replies(&input[used..], batch.replies, &mut decoded)?
            {
                // A thread that has gone is owed nothing.
                let _ = batch.reply_to.send(Ok((batch.master, input[used..][..length].to_vec())));
                used += length;
                decoded.clear();
                batches.pop_front();
            }
            input.drain(..used);
            Ok(())
        });
        if let Err(error) = turned {
            break error;
        }
    };
    for batch in masters.into_iter().flat_map(|(batches, _)| batches).chain(batches) {
        let _ = batch.reply_to.send(Err(anyhow!("{error:#}")));
    }
}

pub struct Shared {
    threads: IoThreads,
    reply_to: Sender<Result<(usize, Vec<u8>)>>,
    replies: Receiver<Result<(usize, Vec<u8>)>>,
}

impl Connections for Shared {
    fn send(&mut self, master: usize, commands: &[u8], replies: usize) -> Result<()> {
        let batch =
            Batch { master, commands: commands.to_vec(), replies, reply_to: self.reply_to.clone() };
        let thread = &self.threads.0[master % self.threads.0.len()];
        thread.send(batch).map_err(|_| anyhow!("an I/O thread has ended"))
    }

    fn turn(&mut self, timeout: Duration, on_input: OnInput) -> Result<()> {
        let first = self.replies.recv_timeout(timeout).ok();
        for arrived in first.into_iter().chain(self.replies.try_iter()) {
            let (master, bytes) = arrived?;
            on_input(master, &bytes)?;
        }
        Ok(())
    }
}
