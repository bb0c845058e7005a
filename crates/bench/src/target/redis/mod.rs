//! A Redis Cluster, batched as the native client batches: all that is due for a master, in one write.
//!
//! Its slots must stay put during a run, and a broken connection ends it, since Redis cannot say
//! what became of the commands in flight.

mod connections;

use std::collections::VecDeque;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidemark_client::{Answer, Replies};
use tidemark_command::{Reply, SLOTS};
use tidemark_dpr::{Session, SessionId, ShardId};

use self::connections::{Connections, Direct, IoThreads};
use super::resp::{self, Blocking};
use super::{Completion, Link, Target};
use crate::keys::Topology;

pub struct Redis {
    masters: Vec<SocketAddr>,
    password: Option<String>,
    topology: Topology,
    /// Without any, each thread has its own connections.
    io_threads: Option<IoThreads>,
}

impl Redis {
    /// Asks the node at `address` which master owns each slot.
    pub fn new(address: &str, password: Option<String>, io_threads: usize) -> Result<Redis> {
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
        let start = || IoThreads::start(io_threads, &masters, password.as_deref());
        let io_threads = (io_threads > 0).then(start).transpose()?;
        Ok(Redis { masters, password, topology: Topology::new(owners), io_threads })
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
        let connections: Box<dyn Connections> = match &self.io_threads {
            Some(threads) => Box::new(threads.connect()),
            None => Box::new(Direct::dial(&self.masters, self.password.as_deref())?),
        };
        let master =
            |_| Master { output: Vec::new(), unsent: 0, input: Vec::new(), calls: VecDeque::new() };
        let masters = self.masters.iter().map(master).collect();
        Ok(RedisLink { connections, masters, done: VecDeque::new() })
    }
}

/// Every queue here holds at most one entry for each session.
pub struct RedisLink<T> {
    connections: Box<dyn Connections>,
    masters: Vec<Master<T>>,
    done: VecDeque<Completion<Session, T>>,
}

struct Master<T> {
    output: Vec<u8>,
    /// How many commands `output` holds.
    unsent: usize,
    input: Vec<u8>,
    /// Unanswered, oldest first, each with its number of commands.
    calls: VecDeque<(Session, u32, T)>,
}

impl<T> Master<T> {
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
        let master = &mut self.masters[shard.index()];
        resp::write_commands(commands, &mut master.output);
        master.unsent += count as usize;
        master.calls.push_back((session, count, tag));
    }

    /// Redis has nothing to wait for.
    fn wait_committed(&mut self, session: Session, tag: T) {
        let result = Ok(Answer::default());
        self.done.push_back(Completion { session, tag, result });
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        for (index, master) in self.masters.iter_mut().enumerate().filter(|(_, it)| it.unsent > 0) {
            self.connections.send(index, &master.output, std::mem::take(&mut master.unsent))?;
            master.output.clear();
        }
        self.connections.turn(timeout, &mut |index, bytes| {
            self.masters[index].input.extend_from_slice(bytes);
            self.masters[index].complete(&mut self.done)
        })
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
