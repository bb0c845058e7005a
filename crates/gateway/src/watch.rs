//! `WATCH`. The shard keeps the watches, and the connection only what it must name in its `EXEC`.

use super::conversation::{Conversation, Step};
use super::refusal::Refusal;
use super::request::Watched;
use super::turn::Turn;

const MAX_WATCHED_BYTES: usize = 4 << 20;

impl Conversation {
    /// If the command fails, the shard has no such watches, and so the transaction fails too.
    pub fn watch(&mut self, turn: &mut Turn, keys: &[&[u8]]) -> Result<Step, Refusal> {
        let id = turn.core.new_session().id().0.to_le_bytes();
        let pairs = keys.iter().flat_map(|&key| [key, &id]);
        let bytes: usize = pairs.clone().map(|word| size_of::<Vec<u8>>() + word.len()).sum();
        if bytes + self.watched.as_ref().map_or(0, |it| it.held_bytes()) > MAX_WATCHED_BYTES {
            return Err(Refusal::other("too many keys are watched"));
        }
        let args: Vec<_> = [&b"watch"[..]].into_iter().chain(pairs.clone()).collect();
        let outcome = self.data_command(turn, &args);
        if !matches!(outcome, Ok(Step::Later | Step::NeedsView | Step::NotBefore(_))) {
            let watched = self.watched.get_or_insert_with(|| Box::new(Watched::new(self.database)));
            watched.extend(self.database, pairs, bytes);
        }
        outcome
    }
}
