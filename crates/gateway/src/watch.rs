//! `WATCH`. The shard keeps the watches, and the connection only what it must name in its `EXEC`.

use tidemark_command::{Database, WATCH_ID_MARK, Watcher, encode_command, slot_of};

use super::conversation::Conversation;
use super::refusal::Refusal;
use super::turn::{Step, Turn};

const MAX_WATCHED_BYTES: usize = 4 << 20;

/// The keys that a connection has watched since its last transaction.
pub struct Watched {
    /// Each key, and then the id of its watch.
    words: Vec<Vec<u8>>,
    bytes: usize,
    /// `None` if they are not all in one.
    database: Option<Database>,
    /// How many of the connection's plain writes had been left in doubt before the first.
    doubts: u64,
    /// On the session port, the request in flight is a `WATCH`.
    is_unanswered: bool,
    /// The session's number for the first `WATCH` that had a result.
    first_operation: Option<u64>,
}

/// The command that makes a transaction depend on its connection's watches, and on its watcher's others.
pub fn condition(
    watched: Option<&Watched>,
    watcher: Option<Watcher>,
    database: Database,
) -> Result<Option<Vec<u8>>, Refusal> {
    match watched {
        None if watcher.is_none() => return Ok(None),
        Some(watched) if watched.database != Some(database) => {
            return Err(Refusal::other("a transaction cannot watch keys of another database"));
        }
        _ => {}
    }
    let (last, mut command) = (watcher.map(Watcher::to_pair), Vec::new());
    let args = watched.iter().flat_map(|it| &it.words).chain(last.iter().flatten());
    let words = [&b"unwatch"[..]].into_iter().chain(args.map(Vec::as_slice));
    encode_command(&mut command, &words.collect::<Vec<_>>());
    Ok(Some(command))
}

impl Watched {
    /// Fails the transaction as a change would, by naming a watch that no shard has.
    pub fn invalidate(&mut self) {
        self.words[1].clear();
    }

    /// Whether a client that is answered only after commits has had `OK` for a `WATCH`.
    pub fn is_confirmed(&self, committed: u64) -> bool {
        self.first_operation.is_some_and(|number| number <= committed)
    }

    /// A request of the connection's session has come back. A rollback takes a `WATCH`, but not its watches.
    /// `operation` is the number of its first command, if that had a result.
    pub fn note_answer(&mut self, operation: Option<u64>) {
        match (std::mem::take(&mut self.is_unanswered), operation) {
            (true, Some(number)) => _ = self.first_operation.get_or_insert(number),
            (true, None) => self.invalidate(),
            (false, _) => {}
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }
}

impl Conversation {
    pub fn watch(&mut self, turn: &mut Turn, keys: &[&[u8]]) -> Result<Step, Refusal> {
        let id = [WATCH_ID_MARK, &turn.core.new_session().id().0.to_le_bytes()].concat();
        let pairs = keys.iter().flat_map(|&key| [key, &id]);
        let bytes: usize = pairs.clone().map(|word| size_of::<Vec<u8>>() + word.len()).sum();
        if bytes + self.watched.as_ref().map_or(0, |it| it.bytes) > MAX_WATCHED_BYTES {
            return Err(Refusal::other("too many keys are watched; split the transaction"));
        }
        if self.watched.is_none() {
            self.end_watch_round();
        }
        let watcher = self.as_watcher(turn, slot_of(keys[0]));
        let last = watcher.map(Watcher::to_pair);
        let mut args: Vec<_> = [&b"watch"[..]].into_iter().chain(pairs.clone()).collect();
        args.extend(last.iter().flatten().map(Vec::as_slice));
        let start = self.plain.end();
        let step = self.data_command(turn, &args)?;
        if let Step::Taken | Step::Run(_) = step {
            watcher.into_iter().for_each(|it| self.note_record(turn.now.time, it));
            let (database, doubts) = (Some(self.database), self.plain.doubts);
            let none = Watched {
                words: Vec::new(),
                bytes: 0,
                database,
                doubts,
                is_unanswered: true,
                first_operation: None,
            };
            let watched = self.watched.get_or_insert_with(|| Box::new(none));
            watched.words.extend(pairs.map(<[u8]>::to_vec));
            watched.database.take_if(|first| *first != self.database);
            (watched.bytes, watched.is_unanswered) = (watched.bytes + bytes, true);
            self.plain.note_watch(start, watcher.is_some());
        }
        Ok(step)
    }

    /// Fails a plain transaction whose `WATCH` has failed, and returns false while that is unknown.
    /// Such a watch may stand all the same, or reach its shard after a change that it should have seen.
    pub fn settle_watches(&mut self) -> bool {
        let watched = self.transaction.as_mut().and_then(|it| it.watched.as_mut());
        let Some(watched) = watched else { return true };
        if watched.doubts != self.plain.doubts {
            watched.invalidate();
        }
        !self.plain.has_unanswered_watch()
    }
}
