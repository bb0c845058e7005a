//! The one `MOVED` that a connection gets without asking.
//!
//! Once its connection to a slot's listed owner has ended, ioredis or GLIDE sends each of that slot's commands
//! to a worker that it picks at random, which keeps no order. It goes on so until one of them fails. `MOVED`
//! is the only failure after which it sends commands again in order, and to one worker.
//!
//! So a worker that has never had a shard redirects one command for it. That must not be overtaken. From then
//! on nothing of its slot runs on that connection, until the client has had ample time to read the reply.
//! Plain commands follow it to the same worker. Those that cannot be redirected are refused.
//! But if that worker has lost the shard, or the client keeps coming, it may have good reason. They then only wait.
//!
//! GLIDE scatters even one batch, and nothing can put that in order again. So it is redirected at once, even within
//! a batch. And a drained worker redirects it too, and keeps its connection, so that it never loses that owner unawares.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_command::{Command, Route, shard_of};
use tidemark_dpr::{Epoch, ShardId, Time};

use crate::command::{Address, Refusal, Start, Wait};
use crate::conversation::Conversation;
use crate::thread::Turn;

/// That wait ends this long after the last `MOVED`, or after a third of the timeout.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// One connection's part.
#[derive(Default)]
pub struct RandomPicks {
    /// The size of the latest piece of input, if nothing was waiting before it.
    pub sole_piece_bytes: Option<usize>,
    /// The shards whose owners it has been told, and in which epoch.
    told: BTreeMap<ShardId, Epoch>,
    redirection: Option<Redirection>,
}

struct Redirection {
    slot: u16,
    epoch: Epoch,
    /// When the first `MOVED` was given, and the last.
    first_at: Time,
    last_at: Time,
}

impl Redirection {
    /// Whether more commands are sent after it. A client that keeps coming for longer cannot or will not go.
    fn stands(&self, turn: &Turn) -> bool {
        let shard = shard_of(self.slot, turn.view().settings.shards);
        turn.now.time < self.first_at + turn.config.op_timeout
            && turn.view().layout.shards[shard.index()].epoch == self.epoch
            && turn.core.server_of(shard).is_some()
    }
}

impl RandomPicks {
    /// Whether the client may still be sending commands without having read the last `MOVED`.
    #[inline]
    pub fn is_redirecting(&self, turn: &Turn) -> bool {
        let is_recent = |it: &Redirection| turn.now.time < it.last_at + turn.config.op_timeout;
        self.redirection.as_ref().is_some_and(is_recent)
    }
}

/// The size of a command as its library sent it.
fn wire_bytes(args: &[&[u8]]) -> usize {
    let head = |count: usize| count.max(1).ilog10() as usize + "*0\r\n".len();
    head(args.len()) + args.iter().map(|arg| head(arg.len()) + arg.len() + 2).sum::<usize>()
}

impl Conversation {
    /// What becomes of a plain command that is not to run here and now.
    #[inline]
    pub fn correct_random_pick(
        &mut self,
        turn: &Turn,
        command: Command,
        route: Route,
        args: &[&[u8]],
    ) -> Start<()> {
        let client = self.cluster_client.as_mut().filter(|_| self.client.library().picks_at_random);
        let (Some(client), Route::Slot(slot), Some(home)) = (client, route, turn.home) else {
            return Ok(());
        };
        let (picks, now) = (&mut client.random_picks, turn.now.time);
        let shard = turn.shard_of(slot);
        let may_be_redirected = self.watched.is_none() && command.spec().name != "watch";
        let owner =
            turn.core.server_of(shard).filter(|&it| may_be_redirected && it != home.address);
        let Some(owner) = owner else { return self.hold_behind_redirection(turn, [slot]) };
        let epoch = turn.view().layout.shards[shard.index()].epoch;
        // Replies keep their order, so it overtakes nothing. One that came alone parts no pipeline.
        let is_astray = home.has_moved_between_others(shard, epoch);
        let is_to_go = match self.client.library().scatters_batches {
            true => is_astray || turn.view().has_drained(home.worker),
            false => is_astray && picks.sole_piece_bytes == Some(wire_bytes(args)),
        };
        if is_to_go && !picks.is_redirecting(turn) && picks.told.insert(shard, epoch) != Some(epoch)
        {
            picks.redirection = Some(Redirection { slot, epoch, first_at: now, last_at: now });
        }
        match &mut picks.redirection {
            Some(redirection) if redirection.slot == slot && redirection.stands(turn) => {
                redirection.last_at = now;
                let to = Address(self.port.at_worker(owner));
                Err(Refusal::Moved { slot, to }.into())
            }
            _ => self.hold_behind_redirection(turn, [slot]),
        }
    }

    /// What becomes of a command on these slots that could overtake a redirected one, and cannot follow it.
    #[inline]
    pub fn hold_behind_redirection(
        &self,
        turn: &Turn,
        slots: impl IntoIterator<Item = u16>,
    ) -> Start<()> {
        let picks = self.cluster_client.as_ref().map(|it| &it.random_picks);
        let redirection =
            picks.filter(|it| it.is_redirecting(turn)).and_then(|it| it.redirection.as_ref());
        let Some(redirection) =
            redirection.filter(|it| slots.into_iter().any(|slot| slot == it.slot))
        else {
            return Ok(());
        };
        if redirection.stands(turn) {
            // No library sends a command again after this error.
            let why = "not executed, because it could overtake a command that got MOVED";
            return Err(Refusal::other(why).into());
        }
        Wait::Briefly
            .when(turn.now.time < redirection.last_at + MAX_WAIT.min(turn.config.op_timeout / 3))
    }
}
