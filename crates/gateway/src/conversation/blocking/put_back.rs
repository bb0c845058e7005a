//! Fetches whose command has ended without their reply.
//!
//! A pop's reply may wait for a commit, and its client may time out meanwhile. What it took is then
//! pushed back where it came from. The push depends on the pop, so it never survives without it. It is
//! sent again until it is committed, or the pop is lost.
//!
//! It carries a note that came with the pop's reply. By that, the shard drops what others would have
//! removed meanwhile, and restores the elements' order and their key's deadline. If the client does get
//! the reply, the note goes back by itself, so that the shard can forget the pop.
//!
//! A gateway may die while a reply waits for its commit. So such a pop leaves the push with its shard too, which
//! runs it unless the gateway *claims* the pop soon after the commit. The reply leaves only if the claim wins.

use std::time::Duration;

use tidemark_client_core::{Call, Failure, Mode};
use tidemark_command::popped::{Origin, Popped};
use tidemark_command::{Command, Database, Keys};
use tidemark_dpr::Time;
use tidemark_proto::WaiterId;

use super::fetch::{Claim, Fate, Fetch, Ran};
use crate::thread::{Purpose, Turn};

/// How often a shard that lacks memory is offered the elements.
const OFFER_EVERY: Duration = Duration::from_secs(1);

/// A connection is not finished while it has any.
#[derive(Default)]
pub struct Leftovers {
    fetches: Vec<Leftover>,
    /// How many waits for a fetch's commit have yet to end.
    pub(super) watches: usize,
}

struct Leftover {
    database: Database,
    /// The blocking command, and then the push that undoes it.
    command: Vec<u8>,
    /// The latest request for that.
    fetch: Fetch,
    /// Set once the pop is known to have taken something.
    pop: Option<Ran>,
    offer_at: Option<Time>,
}

impl Leftovers {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.fetches.is_empty() && self.watches == 0
    }

    pub(super) fn add(
        &mut self,
        turn: &mut Turn,
        database: Database,
        command: Vec<u8>,
        fetch: Fetch,
    ) {
        self.fetches.push(Leftover { database, command, fetch, pop: None, offer_at: None });
        self.tend(turn);
    }

    /// Tells the shard that this fetch's reply has gone to the client. Nothing depends on the answer.
    pub(super) fn note_delivery(&mut self, turn: &mut Turn, database: Database, fetch: &Fetch) {
        let Some(command) = fetch.reply().and_then(|it| Popped::decode(it)?.delivery(database))
        else {
            return;
        };
        let Some(pop) = fetch.ran() else { return };
        let deadline = turn.now.time + turn.config.op_timeout;
        let fetch = send_after(turn, pop, fetch, &command, Some(deadline));
        self.fetches.push(Leftover { database, command, fetch, pop: None, offer_at: None });
    }

    pub(super) fn fetch_of(&mut self, waiter: WaiterId) -> &mut Fetch {
        let mut fetches = self.fetches.iter_mut().map(|it| &mut it.fetch);
        fetches.find(|fetch| fetch.waiter == waiter).expect("a fetch outlives its request")
    }

    pub fn end_watch(&mut self) {
        self.watches -= 1;
    }

    #[cold]
    pub fn tend(&mut self, turn: &mut Turn) {
        self.fetches.retain_mut(|leftover| leftover.advance(turn, &mut self.watches));
    }

    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        self.fetches.iter().filter_map(|it| it.offer_at).min()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.fetches.iter().map(|it| it.command.len() + it.fetch.reply_bytes()).sum()
    }
}

impl Leftover {
    /// Returns whether there is more to do.
    fn advance(&mut self, turn: &mut Turn, watches: &mut usize) -> bool {
        let is_answered = self.fetch.claim != Claim::Sent;
        let Some((_, result)) = self.fetch.outcome.as_deref().filter(|_| is_answered) else {
            return true;
        };
        match (self.pop, result) {
            (None, Ok(answer)) if self.fetch.has_found() && is_pop(&self.command) => {
                let Some(push) = push_for(self.database, &self.command, &answer.replies) else {
                    return give_up("the reply was malformed");
                };
                (self.command, self.pop) = (push, self.fetch.ran());
            }
            (None, _) => return false,
            (Some(_), Ok(_)) => match self.fetch.await_commit(turn, watches) {
                Fate::Open => return true,
                Fate::Lost => {}
                Fate::Committed if self.fetch.has_found() => return false,
                Fate::Committed => return give_up("its key no longer takes it"),
                Fate::Forgotten => return give_up("the cluster was out of reach for too long"),
            },
            // Its session held nothing but the pop.
            (Some(_), Err(Failure::Lost(_))) => return false,
            (Some(_), Err(Failure::OutOfMemory)) => {
                if turn.now.time < *self.offer_at.get_or_insert(turn.now.time + OFFER_EVERY) {
                    return true;
                }
            }
            (Some(_), Err(failure)) => return give_up(&failure.to_string()),
        }
        let Some(pop) = self.pop else { return false };
        (self.fetch, self.offer_at) =
            (send_after(turn, pop, &self.fetch, &self.command, None), None);
        true
    }
}

/// Sends a command that survives only if the pop does, and returns the fetch that awaits its reply.
pub(super) fn send_after(
    turn: &mut Turn,
    pop: Ran,
    last: &Fetch,
    commands: &[u8],
    deadline: Option<Time>,
) -> Fetch {
    let &Fetch { waiter, shard, .. } = last;
    let call = Call { shard, commands, operations: 0, mode: Mode::Plain, deadline };
    turn.core.submit(turn.now, pop.session(turn.now.time), call, turn.tag(Purpose::Fetch(waiter)));
    Fetch::new(waiter, shard, 0)
}

fn give_up(why: &str) -> bool {
    tracing::warn!(why, "could not put back what was popped for a client that had left");
    false
}

/// Whether the reply to a blocking command is the only copy of what it takes.
pub fn is_pop(command: &[u8]) -> bool {
    let keys = Command::parse(command).map(|(command, _)| command.spec().keys);
    matches!(keys, Ok(Keys::BeforeTimeout | Keys::AfterTimeout))
}

/// The command that undoes a pop which gave this reply.
fn push_for(database: Database, pop: &[u8], reply: &[u8]) -> Option<Vec<u8>> {
    Some(Popped::decode(reply)?.push(database, Origin::of(Command::parse(pop).ok()?.0)))
}
