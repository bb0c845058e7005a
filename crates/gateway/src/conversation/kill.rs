//! `CLIENT KILL`.
//!
//! To a library, a connection that is cut is a fault. It sends again what was unanswered, in a new
//! session, so a write could run twice, or a credit without its debit. A connection is therefore ended
//! as in a [clean stop](crate::client::Stopping), and is cut only if that takes too long.

use std::time::Duration;

use tidemark_dpr::Time;

use super::Conversation;
use super::client_filter::Filter;
use super::dispatch::Step;
use crate::command::{NotStarted, Refusal, Start, Wait};
use crate::thread::Turn;

/// The reply waits this long for the connections to close, which is well within a library's timeout.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// A command that waits for the connections that it has marked.
pub struct Kill {
    filter: Filter,
    /// Their ids.
    victims: Vec<u64>,
    until: Time,
}

impl Conversation {
    pub fn kill_clients(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        let filter = match args {
            [] => return Err(Refusal::arity("client|kill").into()),
            [address] => Filter::parse(&[b"ADDR", address], false)?,
            _ => Filter::parse(args, true)?,
        };
        let (own, clients) = (self.listing.id, &turn.shared.clients);
        let kill = match self.listing.kill.take().filter(|it| it.filter == filter) {
            Some(kill) => kill,
            None => {
                self.update_listing(turn);
                let victims = Vec::from_iter(filter.choose(turn, own).into_iter().map(|it| it.0));
                clients.kill(victims.iter().copied().filter(|&id| id != own));
                let (user, count) = (self.user_name(), victims.len());
                tracing::info!(peer = %self.peer, user, count, "CLIENT KILL ends connections");
                Box::new(Kill { filter, victims, until: turn.now.time + MAX_WAIT })
            }
        };
        let is_open = |id: &u64| *id != own && clients.get().contains_key(id);
        if turn.now.time < kill.until && kill.victims.iter().any(is_open) {
            self.listing.kill = Some(kill);
            return Err(NotStarted::Waits(Wait::Briefly));
        }
        if kill.victims.contains(&own) {
            clients.kill([own].into_iter());
        }
        match (args.len(), kill.victims.len()) {
            (1, 0) => return Err(Refusal::other("No such client").into()),
            (1, _) => self.reply().ok(),
            (_, count) => self.reply().int(count),
        };
        Ok(Step::Taken)
    }

    /// Begins to end it, and returns true, if it has been marked since this was last called.
    pub fn review_kill(&mut self, now: Time) -> bool {
        let is_killed = self.listing.state.take_kill();
        if is_killed && !self.is_stopping() && !self.is_over() {
            self.stop(now);
        }
        is_killed
    }
}
