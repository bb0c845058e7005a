//! A cluster in one mutex: the real store and the real sessions, with faults to order.
//!
//! All shards share one version, which is sealed every few operations and committed two later.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use tidemark_client::{Answer, Failure};
use tidemark_command::{Command, Reply, Route, encode_command, shard_of};
use tidemark_dpr::{
    Cut, Edge, Frontier, Recovery, Rollback, Session, SessionId, ShardId, Standing, Time, Version,
    WallTime,
};
use tidemark_proto::Revision;
use tidemark_store::{Changes, Store, Undo};

use crate::keys::Topology;
use crate::report::Outcome;
use crate::run::{Controls, Settings, run};
use crate::target::{Completion, Link, Target};

const SHARDS: usize = 8;
const OPERATIONS_PER_VERSION: u64 = 50;
const UNCOMMITTED_VERSIONS: usize = 2;

/// Runs a command, given as words, and gives its reply.
pub type Run<'a> = &'a mut dyn FnMut(&[&[u8]]) -> Reply;
/// Stands between the generator and the store. It is given the command, name first.
pub type Server = Box<dyn FnMut(&[&[u8]], Run) -> Reply + Send>;

pub struct Cluster {
    /// Serves the measured operations. The load and the audit get the truth.
    pub server: Option<Server>,
    /// Has it serve the audit instead.
    pub serves_the_audit: bool,
    /// Rolls back after each so many requests.
    pub rollback_every: Option<u64>,
    pub rollback_at: Option<u64>,
    /// Whether a rollback really undoes what it says was lost.
    pub undoes: bool,
    /// Whether a session is told that it lost only its last operation.
    pub understates_losses: bool,
    /// The store's clock runs this many times as fast as it should.
    pub clock_speed: u64,
    began: Instant,
    store: Store,
    changes: Changes,
    sealed: VecDeque<Undo>,
    operations: u64,
    revision: u64,
    frontier: Frontier,
}

#[derive(Clone)]
pub struct Fake(Arc<Mutex<Cluster>>);

impl Fake {
    pub fn new(configure: impl FnOnce(&mut Cluster)) -> Fake {
        let mut cluster = Cluster {
            server: None,
            serves_the_audit: false,
            rollback_every: None,
            rollback_at: None,
            undoes: true,
            understates_losses: false,
            clock_speed: 1,
            began: Instant::now(),
            store: Store::new(1),
            changes: Changes::default(),
            sealed: VecDeque::new(),
            operations: 0,
            revision: 1,
            frontier: Frontier::new(SHARDS),
        };
        configure(&mut cluster);
        Fake(Arc::new(Mutex::new(cluster)))
    }

    pub fn run(
        &self,
        settings: &Settings,
        restart: Option<&dyn Fn() -> Result<()>>,
    ) -> Result<Outcome> {
        run(self, |_| self.connect(), settings, Controls { restart, ..Controls::default() })
    }

    /// Runs a command behind the generator's back.
    pub fn call(&self, words: &[&[u8]]) -> Reply {
        let (mut command, shard) = (Vec::new(), self.topology().shard_of(words[1]));
        encode_command(&mut command, words);
        Reply::decode(&self.0.lock().unwrap().execute(shard, &command, false)).unwrap().0
    }
}

impl Cluster {
    fn open_version(&self) -> Version {
        Version(self.frontier.cut.highest().0 + self.sealed.len() as u64 + 1)
    }

    fn seal(&mut self) {
        self.sealed.push_back(self.changes.seal().1);
        if self.sealed.len() > UNCOMMITTED_VERSIONS {
            self.sealed.pop_front();
            self.frontier.cut = Cut::from_iter([self.frontier.cut.highest().next(); SHARDS]);
            self.revision += 1;
        }
    }

    fn roll_back(&mut self) {
        self.sealed.push_back(self.changes.seal().1);
        for undo in self.sealed.drain(..).rev().filter(|_| self.undoes) {
            self.store.undo(undo);
        }
        let frontier = &mut self.frontier;
        let recovery = Recovery::new(frontier.cut.clone(), WallTime(0));
        frontier.recoveries.insert(frontier.worldline, Arc::new(recovery));
        frontier.worldline = frontier.worldline.next();
        frontier.fenced = frontier.worldline;
        self.revision += 1;
    }

    fn execute(&mut self, shard: ShardId, mut commands: &[u8], is_served: bool) -> Vec<u8> {
        let now = WallTime(1 + self.began.elapsed().as_millis() as u64 * self.clock_speed);
        let mut run = |words: &[&[u8]]| {
            let (mut command, mut reply) = (Vec::new(), Vec::new());
            encode_command(&mut command, words);
            let command = Command::parse(&command).unwrap().0;
            self.store.execute(command, now, &mut self.changes, &mut reply);
            Reply::decode(&reply).unwrap().0
        };
        let mut replies = Vec::new();
        while !commands.is_empty() {
            let command;
            (command, commands) = Command::parse(commands).unwrap();
            assert!(
                matches!(command.route(), Ok(Route::Slot(slot)) if shard_of(slot, SHARDS) == shard)
                    || command.spec().name == "scan"
            );
            let words: Vec<_> =
                [command.spec().name.as_bytes()].into_iter().chain(command.args()).collect();
            match self.server.as_mut().filter(|_| is_served) {
                Some(server) => server(&words, &mut run),
                None => run(&words),
            }
            .encode(&mut replies);
        }
        replies
    }

    fn count_operation(&mut self) {
        self.operations += 1;
        if self.rollback_at == Some(self.operations)
            || self.rollback_every.is_some_and(|every| self.operations.is_multiple_of(every))
        {
            self.roll_back();
        } else if self.operations.is_multiple_of(OPERATIONS_PER_VERSION) {
            self.seal();
        }
    }
}

impl Target for Fake {
    const HAS_DEBIT: bool = true;
    type Link<T: Send> = FakeLink<T>;

    fn topology(&self) -> Topology {
        Topology::even(SHARDS)
    }

    fn connect<T: Send>(&self) -> Result<FakeLink<T>> {
        let cluster = self.0.lock().unwrap();
        let known = (Revision(cluster.revision), cluster.frontier.clone());
        Ok(FakeLink { fake: self.clone(), known, calls: Vec::new(), done: VecDeque::new() })
    }
}

struct Request {
    shard: ShardId,
    commands: Vec<u8>,
    count: u32,
}

pub struct FakeLink<T> {
    fake: Fake,
    known: (Revision, Frontier),
    calls: Vec<(Session, Option<Request>, T)>,
    done: VecDeque<Completion<Session, T>>,
}

impl<T> Link<T> for FakeLink<T> {
    type Session = Session;

    fn new_session(&mut self) -> Session {
        Session::new(SessionId(0))
    }

    fn submit(&mut self, session: Session, shard: ShardId, commands: &[u8], count: u32, tag: T) {
        self.calls.push((session, Some(Request { shard, commands: commands.into(), count }), tag));
    }

    fn wait_committed(&mut self, session: Session, tag: T) {
        self.calls.push((session, None, tag));
    }

    fn turn(&mut self, timeout: Duration) -> Result<()> {
        if self.calls.is_empty() {
            std::thread::sleep(timeout);
        }
        let mut cluster = self.fake.0.lock().unwrap();
        let tag = if cluster.serves_the_audit { "::Question>" } else { "::Job" };
        let is_served = std::any::type_name::<T>().ends_with(tag);
        if !self.calls.is_empty() && self.calls.iter().all(|call| call.1.is_none()) {
            cluster.seal();
        }
        for (mut session, request, tag) in std::mem::take(&mut self.calls) {
            let result = match (session.catch_up(&cluster.frontier), request) {
                (Standing::Lost(loss), _) if cluster.understates_losses => {
                    Err(Failure::Lost(Rollback { kept: loss.issued - 1, ..loss }))
                }
                (Standing::Lost(rollback), _) => Err(Failure::Lost(rollback)),
                (_, Some(Request { shard, commands, count })) => {
                    let at = Edge { shard, version: cluster.open_version() };
                    let replies = cluster.execute(shard, &commands, is_served).into();
                    session.record(at, count.into(), Time(0));
                    cluster.count_operation();
                    Ok(Answer { at: Some(at.into()), replies })
                }
                (_, None) if session.after().is_none() => Ok(Answer::default()),
                (_, None) => {
                    self.calls.push((session, None, tag));
                    continue;
                }
            };
            self.done.push_back(Completion { session, tag, result });
        }
        if self.known.0 != Revision(cluster.revision) {
            self.known = (Revision(cluster.revision), cluster.frontier.clone());
        }
        Ok(())
    }

    fn poll_completion(&mut self) -> Option<Completion<Session, T>> {
        self.done.pop_front()
    }

    fn peek_tag(&mut self, ahead: usize) -> Option<&T> {
        self.done.get(ahead).map(|completion| &completion.tag)
    }

    fn acknowledge(&mut self, session: &mut Session, rollback: Rollback) -> Result<()> {
        Ok(session.acknowledge(rollback.worldline, &self.known.1)?)
    }

    fn frontier(&mut self) -> Option<(Revision, &Frontier)> {
        Some((self.known.0, &self.known.1))
    }
}
