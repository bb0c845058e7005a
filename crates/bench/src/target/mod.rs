//! What the generator drives. Tidemark and Redis get the same operations from the same loop, over
//! one pipelined connection from each thread to each server process.

pub mod native;
pub mod redis;
mod resp;

use std::time::Duration;

use anyhow::Result;
use tidemark_client::Completion;
use tidemark_dpr::{Frontier, Session, ShardId};
use tidemark_wire::Revision;

use crate::keys::Topology;

/// A cluster that answers nothing for this long has failed the run.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub trait Target: Sync {
    const HAS_DEBIT: bool;
    type Link<T: Send>: Link<T> + Send;

    fn topology(&self) -> Topology;
    fn connect<T: Send>(&self) -> Result<Self::Link<T>>;
}

/// One thread's connections. A session is handed in with a tag, and comes back with it.
pub trait Link<T> {
    fn new_session(&mut self) -> Session;
    /// Gets ready for this many sessions to be handed in at once.
    fn reserve(&mut self, _sessions: usize) {}
    /// Queues a run of `count` commands in the store's encoding. Replies come in its encoding too.
    fn submit(&mut self, session: Session, shard: ShardId, commands: &[u8], count: u32, tag: T);
    fn wait_committed(&mut self, session: Session, tag: T);
    /// Sends what is queued, and waits at most `timeout` for something to arrive.
    fn turn(&mut self, timeout: Duration) -> Result<()>;
    fn poll_completion(&mut self) -> Option<Completion<T>>;
    /// The tag of the completion that is `ahead` places from the front.
    fn peek_tag(&mut self, ahead: usize) -> Option<&T>;
    /// How many server processes it writes to.
    fn workers(&mut self) -> usize;
    /// What is known to be committed. Redis cannot say.
    fn frontier(&mut self) -> Option<(Revision, &Frontier)>;
}

/// Accepts the loss that `session` has just been told of.
pub fn acknowledge<T>(
    link: &mut impl Link<T>,
    session: &mut Session,
    rollback: tidemark_dpr::Rollback,
) -> Result<()> {
    let (_, frontier) = link.frontier().expect("a rollback is learnt from a frontier");
    Ok(session.acknowledge(rollback.worldline, frontier)?)
}
