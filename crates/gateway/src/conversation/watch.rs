//! `WATCH`. The shard keeps the watches, and the connection only what it must name in its `EXEC`.

use tidemark_command::{WATCH_ID_MARK, Watcher, slot_of};

use super::Conversation;
use super::dispatch::Step;
use crate::command::{Refusal, Start, Watched};
use crate::thread::Turn;

const MAX_WATCHED_BYTES: usize = 4 << 20;

impl Conversation {
    pub fn watch(&mut self, turn: &mut Turn, keys: &[&[u8]]) -> Start<Step> {
        let id = [WATCH_ID_MARK, &turn.core.new_session().id().0.to_le_bytes()].concat();
        let pairs = keys.iter().flat_map(|&key| [key, &id]);
        let bytes: usize = pairs.clone().map(|word| size_of::<Vec<u8>>() + word.len()).sum();
        if bytes + self.watched.as_ref().map_or(0, |it| it.held_bytes()) > MAX_WATCHED_BYTES {
            return Err(Refusal::other("too many keys are watched; split the transaction").into());
        }
        if self.watched.is_none() {
            self.end_watch_round();
        }
        let watcher = self.as_watcher(turn, slot_of(keys[0]));
        let last = watcher.map(Watcher::to_pair);
        let mut args: Vec<_> = [&b"watch"[..]].into_iter().chain(pairs.clone()).collect();
        args.extend(last.iter().flatten().map(Vec::as_slice));
        let start = self.queue.plain_end();
        let step = self.data_command(turn, &args)?;
        watcher.into_iter().for_each(|it| self.note_record(turn.now.time, it));
        let none = || Box::new(Watched::new(self.database, self.queue.doubts()));
        self.watched.get_or_insert_with(none).add(self.database, pairs, bytes);
        self.queue.note_watch(start, watcher.is_some());
        Ok(step)
    }

    /// Fails a plain transaction whose `WATCH` has failed, and returns false while that is unknown.
    /// Such a watch may stand all the same, or reach its shard after a change that it should have seen.
    pub fn settle_watches(&mut self) -> bool {
        let watched = self.transaction.as_mut().and_then(|it| it.watched.as_mut());
        let Some(watched) = watched else { return true };
        if watched.doubts != self.queue.doubts() {
            watched.invalidate();
        }
        !self.queue.has_unanswered_watch()
    }
}
