//! What the generator drives. Every client of Tidemark, and Redis, gets the same operations from
//! the same loop.
//!
//! A [`Target`] loads and audits in long runs of commands. The measured operations go by any
//! [`Link`].

mod executor;
mod input;
pub mod multiplexer;
pub mod native;
mod pipe;
pub mod redis;
pub mod resp;
mod router;
mod session;
pub mod slots;
pub mod tasks;
pub mod tokens;

use std::time::Duration;

use anyhow::Result;
use tidemark_client::{Answer, Failure};
use tidemark_dpr::{Frontier, Session, ShardId, WorldLine};
use tidemark_proto::Revision;

pub use self::session::{PlayerSession, Tracked};
use crate::keys::Topology;

/// A cluster that answers nothing for this long has failed the run.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub trait Target: Sync {
    const HAS_DEBIT: bool;
    type Link<T: Send>: Link<T, Session = Session> + Send;

    fn topology(&self) -> Topology;
    /// How much of a session's work one rollback may take.
    fn max_loss(&self) -> Duration {
        Duration::ZERO
    }
    fn connect<T: Send>(&self) -> Result<Self::Link<T>>;
}

pub struct Completion<S, T> {
    pub session: S,
    pub tag: T,
    pub result: Result<Answer, Failure>,
}

/// One thread's connections. A session is handed in with a tag, and comes back with it.
pub trait Link<T> {
    type Session: PlayerSession;
    /// The most actions that a lane begins between two looks at the network.
    const MAX_ACTIONS: usize = 512;

    fn new_session(&mut self) -> Self::Session;
    /// Gets ready for this many sessions to be handed in at once.
    fn reserve(&mut self, _sessions: usize) {}
    /// Queues a run of `count` commands in the store's encoding. Replies come in its encoding too.
    fn submit(
        &mut self,
        session: Self::Session,
        shard: ShardId,
        commands: &[u8],
        count: u32,
        tag: T,
    );
    fn wait_committed(&mut self, session: Self::Session, tag: T);
    /// Sends what is queued, and waits at most `timeout` for something to arrive.
    fn turn(&mut self, timeout: Duration) -> Result<()>;
    fn poll_completion(&mut self) -> Option<Completion<Self::Session, T>>;
    /// The tag of the completion that is `ahead` places from the front.
    fn peek_tag(&mut self, ahead: usize) -> Option<&T>;
    /// How many server processes it writes to.
    fn workers(&mut self) -> usize {
        1
    }
    /// What is known to be committed, if the client shows that.
    fn frontier(&mut self) -> Option<(Revision, &Frontier)> {
        None
    }
    /// Accepts the loss that `session` has just been told of, unless the link has done so itself.
    fn acknowledge(&mut self, _: &mut Self::Session, _: tidemark_dpr::Rollback) -> Result<()> {
        Ok(())
    }
    /// Whether an operation that was taken to have run in `worldline` may have run in a later one.
    fn may_have_run_after(&mut self, _worldline: WorldLine) -> Result<bool> {
        Ok(false)
    }
}
