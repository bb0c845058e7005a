//! The cluster that a restore fills: one session, which sends its writes in batches and waits for
//! each, and the steps by which the coordinator closes the cluster and opens it again.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use tidemark_client::{Answer, Call, Failure, Mode, Options, Reactor};
use tidemark_dpr::{NodeId, Session, SessionId, ShardId, Time};
use tidemark_store::reply::{Item, Malformed, Reader};
use tidemark_store::{encode_command, shard_of, slot_of};
use tidemark_wire::{Restore, RestoreId, RestoreStep, Trust};

use super::BackupError;
use crate::admin::{Admin, AdminError};
use crate::node::Cluster;

/// About the size of a request, and of each piece of a large value.
pub(super) const BATCH_BYTES: usize = 128 << 10;
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(60);
/// A coordinator may agree to a step and die before it has recorded it.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Why a restore cannot go on.
#[derive(Debug, thiserror::Error)]
pub(super) enum Stop {
    #[error("the workers do not hear from the coordinator")]
    Unannounced,
    #[error("another restore has begun")]
    Replaced,
    #[error("a key has the unknown type {0}")]
    UnknownType(String),
    #[error("shard {0} answered {1}")]
    Refused(ShardId, String),
    #[error(transparent)]
    Request(#[from] Failure),
    #[error(transparent)]
    Reply(#[from] Malformed),
    #[error(transparent)]
    Admin(#[from] AdminError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Default)]
struct Batch {
    commands: Vec<u8>,
    count: u32,
}

pub(super) struct Target {
    reactor: Reactor<()>,
    admin: Admin,
    /// Without one it is an ordinary client.
    id: Option<RestoreId>,
    session: Session,
    shards: usize,
    batches: BTreeMap<ShardId, Batch>,
}

impl Target {
    pub fn connect(cluster: &Cluster, id: Option<RestoreId>) -> Result<Target, BackupError> {
        let (seeds, security) = (cluster.seeds(NodeId(0)), cluster.security());
        let options = Options { seeds, source_ip: None, security };
        let mut reactor = Reactor::connecting_as(Trust::Peer, &options)?;
        id.into_iter().for_each(|id| reactor.core().restore_as(id));
        reactor.wait_for_view(CONNECT_PATIENCE)?;
        let shards = reactor.core().view().expect("it has just come").settings.shards;
        let (admin, session) = (Admin::new(cluster), Session::new(SessionId(rand::random())));
        Ok(Target { reactor, admin, id, session, shards, batches: BTreeMap::new() })
    }

    pub fn restore(&mut self) -> Option<Restore> {
        self.reactor.core().view().expect("it connected with one").restore
    }

    /// Closes the cluster, and leaves it empty. If a client has just written to it, opens it again
    /// and returns false.
    pub fn claim(&mut self) -> Result<bool, Stop> {
        self.step(RestoreStep::Close)?;
        if self.restore().is_some_and(|restore| restore.is_filling) {
            return self.on_every_shard(b"FLUSHALL").map(|_| true);
        }
        let is_empty = self.is_empty()?;
        // It may be empty only by a deletion that a rollback could still undo.
        self.commit()?;
        self.step(if is_empty { RestoreStep::Fill } else { RestoreStep::Open })?;
        Ok(is_empty)
    }

    /// Returns once the view shows the step, so it is durable.
    pub fn step(&mut self, step: RestoreStep) -> Result<(), Stop> {
        let id = self.id.expect("only a restore takes steps");
        let is_taken = |restore: Option<Restore>| match step {
            RestoreStep::Close => restore.is_some_and(|it| it.id == id),
            RestoreStep::Fill => restore == Some(Restore { id, is_filling: true }),
            RestoreStep::Open => restore.is_none(),
        };
        let (mut ask_at, give_up) = (self.reactor.now().time, self.reactor.now().time + PATIENCE);
        while !is_taken(self.restore()) {
            let now = self.reactor.now().time;
            if now >= give_up {
                return Err(Stop::Unannounced);
            } else if now >= ask_at {
                self.admin.restore(id, step)?;
                ask_at = now + ASK_AGAIN_AFTER;
            }
            self.reactor.turn(Some(ask_at - now))?;
        }
        Ok(())
    }

    pub fn is_empty(&mut self) -> Result<bool, Stop> {
        let sizes = self.on_every_shard(b"DBSIZE")?;
        Ok(sizes.iter().all(|size| Reader::new(&size.replies).next() == Ok(Item::Int(0))))
    }

    fn on_every_shard(&mut self, command: &[u8]) -> Result<Vec<Answer>, Stop> {
        let mut batch = Batch { commands: Vec::new(), count: 1 };
        encode_command(&mut batch.commands, &[command]);
        ShardId::all(self.shards).map(|shard| self.run(shard, &batch)).collect()
    }

    /// `args[1]` is the key.
    pub fn write(&mut self, args: &[&[u8]]) -> Result<(), Stop> {
        let shard = shard_of(slot_of(args[1]), self.shards);
        let bytes: usize = args.iter().map(|arg| arg.len()).sum();
        if self.batches.get(&shard).is_some_and(|batch| batch.commands.len() + bytes > BATCH_BYTES)
        {
            self.flush()?;
        }
        let batch = self.batches.entry(shard).or_default();
        encode_command(&mut batch.commands, args);
        batch.count += 1;
        Ok(())
    }

    pub fn flush(&mut self) -> Result<(), Stop> {
        while let Some((shard, batch)) = self.batches.pop_first() {
            let answer = self.run(shard, &batch)?;
            let mut replies = Reader::new(&answer.replies);
            for _ in 0..batch.count {
                if let Item::Error(text) = replies.next()? {
                    return Err(Stop::Refused(shard, text.to_owned()));
                }
            }
        }
        Ok(())
    }

    fn run(&mut self, shard: ShardId, batch: &Batch) -> Result<Answer, Stop> {
        let (now, deadline) = (self.reactor.now(), self.deadline());
        let (commands, operations) = (&batch.commands, batch.count);
        let call = Call { shard, commands, operations, mode: Mode::Native, deadline };
        self.reactor.core().submit(now, self.session.clone(), call, ());
        self.complete()
    }

    pub fn commit(&mut self) -> Result<(), Stop> {
        let (now, deadline) = (self.reactor.now(), self.deadline());
        self.reactor.core().wait_committed(now, self.session.clone(), deadline, ());
        self.complete().map(drop)
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.reactor.now().time + PATIENCE)
    }

    fn complete(&mut self) -> Result<Answer, Stop> {
        loop {
            if let Some(completion) = self.reactor.core().poll_completion() {
                self.session = completion.session;
                return Ok(completion.result?);
            }
            self.reactor.turn(None)?;
            if self.restore().map(|restore| restore.id) != self.id {
                return Err(Stop::Replaced);
            }
        }
    }
}
