//! A Redis Cluster, batched as the native client batches: all that is due for a master, in one write.
//!
//! Its slots must stay put during a run, and a broken connection ends it, since Redis cannot say
//! what became of the commands in flight.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use tidemark_client::{Answer, Replies};
use tidemark_command::{Reply, SLOTS};
use tidemark_dpr::{Session, SessionId, ShardId};

use super::resp::{self, Blocking};
use super::{Completion, Link, Target};
use crate::keys::Topology;

const READ_BYTES: usize = 256 << 10;

pub struct Redis {
    masters: Vec<SocketAddr>,
    password: Option<String>,
    topology: Topology,
}

impl Redis {
    /// Asks the node at `address` which master owns each slot.
    pub fn new(address: &str, password: Option<String>) -> Result<Redis> {
        let asked = address.to_socket_addrs()?.next().context("no such address")?;
        let mut node = Blocking::dial(asked, password.as_deref())?;
        let [Reply::Array(ranges)] = &node.ask_many(&[b"CLUSTER", b"SLOTS"], 1)?[..] else {
            bail!("CLUSTER SLOTS gave no list");
        };
        let (mut masters, mut owners) = (Vec::new(), vec![None; SLOTS]);
        for range in ranges {
            let (slots, master) = slot_range(range, asked).context("CLUSTER SLOTS is malformed")?;
            let known = masters.iter().position(|&known| known == master);
            owners[slots].fill(Some(ShardId(known.unwrap_or(masters.len()) as u16)));
            masters.extend(known.is_none().then_some(master));
        }
        let owners = owners.into_iter().collect::<Option<_>>();
        let owners = owners.context("some slots have no master; finish creating the cluster")?;
        Ok(Redis { masters, password, topology: Topology::new(owners) })
    }
}

fn slot_range(range: &Reply, asked: SocketAddr) -> Option<(std::ops::Range<usize>, SocketAddr)> {
    use Reply::{Array, Bulk, Int};
    let Array(fields) = range else { return None };
    let [Int(first), Int(last), Array(master), ..] = &fields[..] else { return None };
    let [Bulk(host), Int(port), ..] = &master[..] else { return None };
    // A node that has met no other does not know its own address.
    let ip = if host.is_empty() { asked.ip() } else { str::from_utf8(host).ok()?.parse().ok()? };
    let is_sane = 0 <= *first && first <= last && *last < SLOTS as i64;
    is_sane.then(|| (*first as usize..*last as usize + 1, SocketAddr::new(ip, *port as u16)))
}

impl Target for Redis {
    const HAS_DEBIT: bool = false;
    type Link<T: Send> = RedisLink<T>;

    fn topology(&self) -> Topology {
        self.topology.clone()
    }

    fn connect<T: Send>(&self) -> Result<RedisLink<T>> {
        let (poll, mut masters) = (Poll::new()?, Vec::new());
        for (index, address) in self.masters.iter().enumerate() {
            let stream = Blocking::dial(*address, self.password.as_deref())?.into_nonblocking()?;
            let mut stream = TcpStream::from_std(stream);
            poll.registry().register(&mut stream, Token(index), Interest::READABLE)?;
            masters.push(Master {
                stream,
                output: VecDeque::new(),
                input: Vec::new(),
                calls: VecDeque::new(),
            });
        }
        let (events, scratch) = (Events::with_capacity(masters.len()), vec![0; READ_BYTES]);
        Ok(RedisLink { poll, events, masters, done: VecDeque::new(), scratch, encoded: Vec::new() })
    }
}

/// Every queue here holds at most one entry for each session.
pub struct RedisLink<T> {
    poll: Poll,
    events: Events,
    masters: Vec<Master<T>>,
    done: VecDeque<Completion<Session, T>>,
    scratch: Vec<u8>,
    encoded: Vec<u8>,
}

struct Master<T> {
    stream: TcpStream,
    output: VecDeque<u8>,
    input: Vec<u8>,
    /// Unanswered, oldest first, each with its number of commands.
    calls: VecDeque<(Session, u32, T)>,
}

impl<T> Master<T> {
    /// What the socket will not take waits for a later turn.
    fn write(&mut self) -> Result<()> {
        while !self.output.is_empty() {
            match self.stream.write(self.output.as_slices().0) {
                Ok(length) => drop(self.output.drain(..length)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error).context("lost a connection to Redis"),
            }
        }
        self.output.clear();
        Ok(())
    }

    fn read(&mut self, scratch: &mut [u8]) -> Result<()> {
        loop {
            let length = match self.stream.read(scratch) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                read => read.context("lost a connection to Redis")?,
            };
            ensure!(length > 0, "Redis closed a connection");
            self.input.extend_from_slice(&scratch[..length]);
            if length < scratch.len() {
                return Ok(());
            }
        }
    }

    /// Completes the calls whose replies have all arrived.
    fn complete(&mut self, done: &mut VecDeque<Completion<Session, T>>) -> Result<()> {
        let (mut used, mut ends) = (0, Vec::with_capacity(self.calls.len().min(256)));
        let mut replies = Vec::with_capacity(self.input.len());
        for &(_, count, _) in &self.calls {
            let read = resp::read_replies(&self.input[used..], count as usize, &mut replies)?;
            let Some(length) = read else { break };
            used += length;
            ends.push(replies.len());
        }
        self.input.drain(..used);
        let mut start = 0;
        for ((session, _, tag), end) in self.calls.drain(..ends.len()).zip(ends) {
            let replies = Replies::from_slice(&replies[std::mem::replace(&mut start, end)..end]);
            done.push_back(Completion { session, tag, result: Ok(Answer { at: None, replies }) });
        }
        Ok(())
    }
}

impl<T> Link<T> for RedisLink<T> {
    type Session = Session;

    fn new_session(&mut self) -> Session {
        Session::new(SessionId(0))
    }

    #[inline]
    fn submit(&mut self, session: Session, shard: ShardId, commands: &[u8], count: u32, tag: T) {
        self.encoded.clear();
        resp::write_commands(commands, &mut self.encoded);
        let master = &mut self.masters[shard.index()];
        master.output.extend(&self.encoded);
        master.calls.push_back((session, count, tag));
    }

    /// Redis has nothing to wait for.
    fn wait_committed(&mut self, session: Session, tag: T) {
        let result = Ok(Answer::default());
        self.done.push_back(Completion { session, tag, result });
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        self.masters.iter_mut().try_for_each(Master::write)?;
        resp::poll_precisely(&mut self.poll, &mut self.events, timeout)?;
        for event in &self.events {
            let master = &mut self.masters[event.token().0];
            master.read(&mut self.scratch)?;
            master.complete(&mut self.done)?;
        }
        Ok(())
    }

    #[inline]
    fn poll_completion(&mut self) -> Option<Completion<Session, T>> {
        self.done.pop_front()
    }

    #[inline]
    fn peek_tag(&mut self, ahead: usize) -> Option<&T> {
        self.done.get(ahead).map(|completion| &completion.tag)
    }

    fn workers(&mut self) -> usize {
        self.masters.len()
    }
}
