//! Any Redis Cluster, Tidemark's cluster ports included, through plain commands.
//!
//! A broken connection ends the run, since Redis cannot say what became of the commands in flight.

use std::collections::{HashMap, VecDeque};
use std::net::ToSocketAddrs;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_client::{Answer, Replies};
use tidemark_command::{Command, SLOTS, slot_of};
use tidemark_dpr::{Session, SessionId, ShardId};

use super::multiplexer::Multiplexer;
use super::pipe::Prefetch;
use super::resp;
use super::router::{Outcome, Queue, Router};
use super::slots::Directory;
use super::{Completion, Link, TIMEOUT, Target};
use crate::keys::Topology;

pub struct Redis {
    directory: Directory,
    /// A shard is what one master had at the start.
    topology: Topology,
    /// A slot of each shard, for the commands that have no key.
    first_slots: Vec<u16>,
}

impl Redis {
    /// Asks the node at `address` which master owns each slot.
    pub fn new(address: &str, password: Option<String>) -> Result<Redis> {
        let directory = Directory::of_cluster(address.to_socket_addrs()?.collect(), password)?;
        let (mut masters, mut first_slots) = (Vec::new(), Vec::new());
        let mut owners = vec![None; SLOTS];
        for (slots, master) in directory.runs().iter() {
            let shard = masters.iter().position(|known| known == master).unwrap_or_else(|| {
                masters.push(*master);
                first_slots.push(*slots.start());
                masters.len() - 1
            });
            slots.clone().for_each(|slot| owners[usize::from(slot)] = Some(ShardId(shard as u16)));
        }
        let owners = owners.into_iter().collect::<Option<_>>();
        let owners = owners.context("some slots have no master; finish creating the cluster")?;
        Ok(Redis { directory, topology: Topology::new(owners), first_slots })
    }

    pub fn connect_by<T>(&self, multiplexer: Option<Arc<Multiplexer>>) -> Result<RedisLink<T>> {
        Ok(RedisLink {
            router: Router::new(self.directory.clone(), multiplexer, TIMEOUT)?,
            first_slots: self.first_slots.clone(),
            runs: HashMap::new(),
            runs_begun: 0,
            done: VecDeque::new(),
        })
    }
}

impl Target for Redis {
    const HAS_DEBIT: bool = false;
    type Link<T: Send> = RedisLink<T>;

    fn topology(&self) -> Topology {
        self.topology.clone()
    }

    fn connect<T: Send>(&self) -> Result<RedisLink<T>> {
        self.connect_by(None)
    }
}

/// Every queue here holds at most one entry for each session.
pub struct RedisLink<T> {
    router: Router<Call<T>>,
    first_slots: Vec<u16>,
    runs: HashMap<u64, Run<T>>,
    runs_begun: u64,
    done: VecDeque<Completion<Session, T>>,
}

enum Call<T> {
    Lone(Session, T),
    OfRun { run: u64, place: usize },
}

impl<T> Prefetch for Call<T> {}

/// Several commands of one session. Their slots may have moved apart, so each is routed alone.
struct Run<T> {
    session: Session,
    tag: T,
    /// In the order in which they came.
    replies: Vec<u8>,
    /// Where each command's reply is among them.
    places: Vec<Range<usize>>,
    owed: u32,
}

impl<T> RedisLink<T> {
    /// Sends the first of `commands`, and gives the rest.
    #[inline(always)]
    fn send<'a>(&mut self, shard: ShardId, commands: &'a [u8], call: Call<T>) -> &'a [u8] {
        let (command, rest) = Command::parse(commands).expect("the generator's own command");
        let slot = command.keys().next().map_or(self.first_slots[shard.index()], slot_of);
        self.router.send((slot, Queue::Commands), call, |_, out| {
            resp::write_header(1 + command.args().len(), out);
            resp::write_command(command, out);
        });
        rest
    }
}

fn answered<T>(session: Session, tag: T, replies: &[u8]) -> Completion<Session, T> {
    let result = Ok(Answer { at: None, replies: Replies::from_slice(replies) });
    Completion { session, tag, result }
}

impl<T> Link<T> for RedisLink<T> {
    type Session = Session;

    fn new_session(&mut self) -> Session {
        Session::new(SessionId(0))
    }

    fn reserve(&mut self, sessions: usize) {
        self.router.reserve(sessions);
    }

    #[inline]
    fn submit(&mut self, session: Session, shard: ShardId, commands: &[u8], count: u32, tag: T) {
        if count == 1 {
            self.send(shard, commands, Call::Lone(session, tag));
            return;
        }
        self.runs_begun += 1;
        let (run, places) = (self.runs_begun, vec![0..0; count as usize]);
        self.runs.insert(run, Run { session, tag, replies: Vec::new(), places, owed: count });
        let mut rest = commands;
        for place in 0..count as usize {
            rest = self.send(shard, rest, Call::OfRun { run, place });
        }
    }

    /// Redis has nothing to wait for.
    fn wait_committed(&mut self, session: Session, tag: T) {
        self.done.push_back(answered(session, tag, &[]));
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        self.router.turn(timeout, |Outcome { call, reply, .. }| {
            let reply = reply.context("lost a connection with commands in flight")?;
            match call {
                Call::Lone(session, tag) => self.done.push_back(answered(session, tag, reply)),
                Call::OfRun { run: number, place } => {
                    let run = self.runs.get_mut(&number).expect("it is still owed a reply");
                    run.places[place] = run.replies.len()..run.replies.len() + reply.len();
                    run.replies.extend_from_slice(reply);
                    run.owed -= 1;
                    if run.owed == 0 {
                        let run = self.runs.remove(&number).expect("it was just seen");
                        let replies = run.places.into_iter().map(|place| &run.replies[place]);
                        let replies = replies.collect::<Vec<_>>().concat();
                        self.done.push_back(answered(run.session, run.tag, &replies));
                    }
                }
            }
            Ok(())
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
        self.router.servers()
    }
}
