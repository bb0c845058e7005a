//! What a run of commands changed, both ways: redo for the log, and undo for a rollback.

use bumpalo::Bump;
use tidemark_command::{Command, Database};
use tidemark_dpr::cache::prefetch_bytes;

use crate::changed_keys::ChangedKeys;
use crate::data::{Key, Kind, Scored};
use crate::effect::{CompactWriter, Corrupt, Effect, Reader, Writer, check_effects};
use crate::keyspace::{Displaced, Keyspace, Located, Past, Renames};
use crate::messages::Message;
use crate::replay::Replay;
use crate::subscriptions::Audience;

/// Freeing more than this many bytes of moved values is work for another thread.
const HEAVY_BYTES: usize = 32 << 10;
/// The most that a fresh buffer reserves because the last one grew that large.
const MAX_RESERVED_BYTES: usize = 4 << 20;
/// The most that it keeps while it is not in use.
const IDLE_RESERVED_BYTES: usize = 32 << 10;
/// With this many heavy values waiting for a caller that does not take them, more are freed inline.
const MAX_GARBAGE: usize = 1024;

/// How many inverses are decoded at once, to be applied in reverse.
const REVERSED_AT_ONCE: usize = if cfg!(test) { 3 } else { 1024 };

const AHEAD_BYTES: usize = 128;

/// The changes made since the last [`seal`](Changes::seal).
#[derive(Default)]
pub struct Changes {
    redo: Vec<u8>,
    writer: CompactWriter,
    omitted_bytes: usize,
    undo: Undo,
    effects: u64,
    audience: Audience,
    /// The gateway whose request is running, as [`ListenerId::process`](crate::ListenerId) names it.
    /// With none, all are counted.
    pub publisher: Option<u32>,
}

/// A point between two requests, to which [`Changes::revert`] can return.
#[derive(Clone, Copy)]
pub(crate) struct Savepoint {
    redo_len: usize,
    omitted_bytes: usize,
    inverses_len: usize,
    messages: usize,
    effects: u64,
}

/// A stay in another database, which [`Changes::leave`] must end.
pub(crate) struct Visit {
    from: Database,
    /// The lengths of the redo and of the inverses before it, and of the redo once it had begun.
    before: (usize, usize),
    begun_redo_len: usize,
}

impl Changes {
    /// Otherwise nobody is subscribed to what its commands publish.
    pub fn with_audience(audience: Audience) -> Changes {
        Changes { audience, ..Changes::default() }
    }

    pub fn audience(&self) -> &Audience {
        &self.audience
    }

    /// As [`Undo::take_messages`].
    pub fn take_messages(&mut self) -> Vec<Message> {
        self.undo.take_messages()
    }

    pub(crate) fn publish(&mut self, message: Message) {
        self.undo.message_bytes += message.memory_bytes();
        self.undo.messages.push(message);
    }

    pub(crate) fn note_unpublished_expiry(&mut self) {
        let moment = self.audience.get().moment();
        if !self.undo.messages.last().is_some_and(|last| last.marks_loss_at(moment)) {
            self.publish(Message::of_unpublished_expiries(moment));
        }
    }

    /// How much longer the redo would be with its keys in full, as a snapshot has them.
    pub fn omitted_bytes(&self) -> usize {
        self.omitted_bytes
    }

    /// With its keys in full, so that no limit depends on which patterns happen to be known.
    #[inline]
    pub fn redo_len(&self) -> usize {
        self.redo.len() + self.omitted_bytes
    }

    /// How many the redo holds, as a measure of how long it takes to replay. One that is short to
    /// log and slow to apply counts as many.
    pub fn effects(&self) -> u64 {
        self.effects
    }

    /// So far. It only grows until it is sealed.
    #[inline]
    pub fn redo(&self) -> &[u8] {
        &self.redo
    }

    /// The memory that the redo and the undo hold.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.redo.len() + self.undo.bytes()
    }

    /// Applies all of these effects and records them both ways, or else none. `note` hears of each.
    pub(crate) fn import(
        &mut self,
        keyspace: &mut Keyspace,
        bytes: &[u8],
        mut note: impl FnMut(Database, &[u8], Effect),
    ) -> Result<(), Corrupt> {
        self.effects += check_effects(bytes)? as u64;
        self.redo.extend_from_slice(bytes);
        self.writer.restart();
        let (names, mut replay) = (Bump::new(), Replay::default());
        let mut past = ImportUndo { undo: &mut self.undo, name: &[], is_named: false };
        for (name, effect) in Reader::with_names(bytes, &names).flatten() {
            past.is_named &= std::ptr::eq(past.name, name);
            past.name = name;
            let key = replay.key(keyspace, name);
            note(keyspace.selected(), key.name, effect);
            replay.apply(keyspace, key, effect, &mut past);
        }
        Ok(())
    }

    /// Whether they changed any key of this command's, if only by deleting it.
    pub fn has_changed(&mut self, command: Command) -> bool {
        self.undo.has_changed(command)
    }

    /// Hands over the redo and the undo, and starts again with room for a little more than they
    /// held.
    pub fn seal(&mut self) -> (Vec<u8>, Undo) {
        let like = |old: &[u8]| Vec::with_capacity((old.len() * 5 / 4).min(MAX_RESERVED_BYTES));
        let undo = Undo { inverses: like(&self.undo.inverses), ..Undo::default() };
        let redo = like(&self.redo);
        self.writer.restart();
        (self.effects, self.omitted_bytes) = (0, 0);
        (std::mem::replace(&mut self.redo, redo), std::mem::replace(&mut self.undo, undo))
    }

    /// Gives back the room that [`seal`](Self::seal) reserved, when no more changes have followed.
    pub fn shrink(&mut self) {
        self.redo.shrink_to(IDLE_RESERVED_BYTES);
        self.undo.inverses.shrink_to(IDLE_RESERVED_BYTES);
    }

    #[inline(always)]
    pub(crate) fn savepoint(&mut self) -> Savepoint {
        // The next inverse names its key, so that reading can start there.
        self.undo.writer = Writer::default();
        let (redo_len, inverses_len) = (self.redo.len(), self.undo.inverses.len());
        Savepoint {
            redo_len,
            omitted_bytes: self.omitted_bytes,
            inverses_len,
            messages: self.undo.messages.len(),
            effects: self.effects,
        }
    }

    /// Whether anything but deadlines has changed since the savepoint.
    pub(crate) fn has_changed_data(&self, since: &Savepoint) -> bool {
        let mut inverses = Reader::new(&self.undo.inverses[since.inverses_len..]).flatten();
        inverses.any(|(_, inverse)| {
            !matches!(inverse, Effect::Expire(_) | Effect::FieldDeadline(..) | Effect::Select(_))
        })
    }

    /// Takes back all that was made since the savepoint, and returns whether there was anything.
    /// Nobody has seen it, so a snapshot that is under way is none the worse.
    #[cold]
    pub(crate) fn revert(
        &mut self,
        to: Savepoint,
        keyspace: &mut Keyspace,
        garbage: &mut Garbage,
    ) -> bool {
        self.undo.reverse_from(to.inverses_len, keyspace, garbage);
        self.redo.truncate(to.redo_len);
        self.omitted_bytes = to.omitted_bytes;
        let unsaid = self.undo.messages.drain(to.messages..);
        self.undo.message_bytes -= unsaid.map(|it| it.memory_bytes()).sum::<usize>();
        for buffer in [&mut self.redo, &mut self.undo.inverses] {
            buffer.shrink_to(MAX_RESERVED_BYTES.max(2 * buffer.len()));
        }
        self.writer.restart();
        std::mem::replace(&mut self.effects, to.effects) != to.effects
    }

    pub(crate) fn enter(&mut self, keyspace: &mut Keyspace, database: Database) -> Visit {
        let before = (self.redo.len(), self.undo.inverses.len());
        let from = self.select(keyspace, database);
        Visit { from, before, begun_redo_len: self.redo.len() }
    }

    /// A visit that changed nothing leaves no trace, so that a read is never logged.
    pub(crate) fn leave(&mut self, keyspace: &mut Keyspace, visit: Visit) {
        let is_unchanged = self.redo.len() == visit.begun_redo_len;
        self.select(keyspace, visit.from);
        if is_unchanged {
            self.redo.truncate(visit.before.0);
            self.undo.inverses.truncate(visit.before.1);
        }
    }

    fn select(&mut self, keyspace: &mut Keyspace, database: Database) -> Database {
        let previous = keyspace.select(database);
        self.writer.select(&mut self.redo, database);
        self.undo.record(&[], Effect::Select(previous));
        self.undo.writer = Writer::default();
        previous
    }

    /// The first rename that the redo has, and so all that follow it.
    pub(crate) fn first_rename(&self) -> Option<Renames> {
        self.undo.moved.iter().find_map(|displaced| match displaced {
            Displaced::Name(place) => Some(place.clone()),
            _ => None,
        })
    }

    /// For the key of the last effect, which that has made. So its undo deletes it, and needs no more.
    /// Returns how many bytes it has logged.
    #[inline(always)]
    pub(crate) fn add_cell(&mut self, keyspace: &mut Keyspace, at: Located, cell: Effect) -> usize {
        let (start, weight) = (self.redo.len(), keyspace.extra_weight);
        self.writer.write_for_same_key(&mut self.redo, cell);
        keyspace.apply(at, cell, &mut Forgotten);
        self.effects += 1 + keyspace.extra_weight - weight;
        self.redo.len() - start
    }

    /// As [`Keyspace::fill_zset`], and returns how many bytes it has logged.
    pub(crate) fn fill_zset(
        &mut self,
        keyspace: &mut Keyspace,
        key: Key,
        items: Vec<Scored>,
    ) -> usize {
        let start = self.redo_len();
        self.omitted_bytes += self.writer.write(&mut self.redo, key.name, Effect::Open(Kind::Zset));
        for Scored { member, score } in &items {
            let effect = Effect::Score(member.as_bytes(), Some(*score));
            self.writer.write_for_same_key(&mut self.redo, effect);
        }
        self.effects += 1 + items.len() as u64;
        keyspace.fill_zset(keyspace.locate(key), items, &mut self.undo);
        self.redo_len() - start
    }

    /// Applies an effect, and records it both ways. Returns about how much memory that took: the
    /// redo's bytes, as many again for the data, and the inverse's.
    #[inline(always)]
    pub(crate) fn make(&mut self, keyspace: &mut Keyspace, at: Located, effect: Effect) -> usize {
        let taken = |changes: &Changes| 2 * changes.redo_len() + changes.undo.inverses.len();
        let (before, weight) = (taken(self), keyspace.extra_weight);
        self.omitted_bytes += self.writer.write(&mut self.redo, at.key.name, effect);
        keyspace.apply(at, effect, &mut self.undo);
        self.effects += 1 + keyspace.extra_weight - weight;
        // Both buffers are new with each version, so every line of them is a miss.
        for buffer in [&self.redo, &self.undo.inverses] {
            prefetch_bytes(buffer.as_ptr_range().end.wrapping_add(AHEAD_BYTES), AHEAD_BYTES);
        }
        taken(self) - before
    }
}

/// Reverses one sealed run of changes.
#[derive(Default)]
pub struct Undo {
    /// Effects with the old values, oldest first.
    inverses: Vec<u8>,
    writer: Writer,
    /// One for each [`Effect::Restore`] among the inverses.
    moved: Vec<Displaced>,
    moved_bytes: usize,
    /// What was published among the changes, oldest first.
    messages: Vec<Message>,
    message_bytes: usize,
    /// Made when first asked for.
    changed_keys: Option<Box<ChangedKeys>>,
}

impl Undo {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.inverses.len() + self.moved_bytes + self.message_bytes
    }

    /// The messages that these changes published, which an undo would drop.
    pub fn take_messages(&mut self) -> Vec<Message> {
        self.message_bytes = 0;
        std::mem::take(&mut self.messages)
    }

    /// As [`Changes::has_changed`].
    pub fn has_changed(&mut self, command: Command) -> bool {
        if self.inverses.is_empty() {
            return false;
        }
        // The next inverse names its key, so that reading can go on from there.
        self.writer = Writer::default();
        let keys = self.changed_keys.get_or_insert_default();
        keys.catch_up(&self.inverses, &self.moved);
        keys.has_any_of(command)
    }

    /// Whether it holds large values, so that a thread that must not pause should not drop it.
    pub fn is_heavy(&self) -> bool {
        self.moved_bytes > HEAVY_BYTES
    }

    pub(crate) fn apply(mut self, keyspace: &mut Keyspace, garbage: &mut Garbage) {
        self.reverse_from(0, keyspace, garbage);
    }

    /// Applies the inverses from byte `start` on, newest first, and forgets them. They can only be
    /// read forward, and take many times the room once decoded, so that is done a run at a time.
    fn reverse_from(&mut self, start: usize, keyspace: &mut Keyspace, garbage: &mut Garbage) {
        let (mut reader, mut runs) = (Reader::new(&self.inverses[start..]), Vec::new());
        loop {
            runs.push(reader.clone().take(REVERSED_AT_ONCE));
            if reader.nth(REVERSED_AT_ONCE - 1).is_none() {
                break;
            }
        }
        for run in runs.into_iter().rev() {
            let run: Result<Vec<_>, _> = run.collect();
            for (name, inverse) in run.expect("an undo never leaves memory").into_iter().rev() {
                if let Effect::Restore = inverse {
                    let displaced = self.moved.pop().expect("one for each restore");
                    self.moved_bytes -= displaced.memory_bytes();
                    keyspace.restore(displaced, garbage);
                } else {
                    keyspace.apply(keyspace.locate(keyspace.table().key(name)), inverse, garbage);
                }
            }
        }
        self.inverses.truncate(start);
        self.writer = Writer::default();
    }
}

impl Past for Undo {
    #[inline(always)]
    fn record(&mut self, key: &[u8], inverse: Effect) {
        self.writer.write(&mut self.inverses, key, inverse);
    }

    fn keep(&mut self, displaced: Displaced) {
        self.record(&[], Effect::Restore);
        self.moved_bytes += displaced.memory_bytes();
        self.moved.push(displaced);
    }
}

/// Records inverses without comparing a key's name for each, as [`Replay`] applies effects.
struct ImportUndo<'a> {
    undo: &'a mut Undo,
    /// The key of the effect that is being applied, and whether the last inverse was for it too.
    name: &'a [u8],
    is_named: bool,
}

impl Past for ImportUndo<'_> {
    fn record(&mut self, key: &[u8], inverse: Effect) {
        let is_same = std::ptr::eq(key, self.name);
        match is_same && self.is_named {
            true => self.undo.writer.write_for_same_key(&mut self.undo.inverses, inverse),
            false => self.undo.record(key, inverse),
        }
        self.is_named = is_same;
    }

    fn keep(&mut self, displaced: Displaced) {
        self.undo.keep(displaced);
        self.is_named = false;
    }
}

impl std::fmt::Debug for Undo {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Undo").field("bytes", &self.bytes()).finish()
    }
}

/// The past of changes that will never be undone: only heavy values, waiting to be freed.
#[derive(Default)]
pub struct Garbage(pub Vec<Displaced>);

impl Past for Garbage {
    #[inline(always)]
    fn record(&mut self, _: &[u8], _: Effect) {}

    fn keep(&mut self, displaced: Displaced) {
        if displaced.memory_bytes() > HEAVY_BYTES && self.0.len() < MAX_GARBAGE {
            self.0.push(displaced);
        }
    }
}

/// The past of changes that are replayed by a thread that may pause: everything is freed at once.
pub struct Forgotten;

impl Past for Forgotten {
    #[inline(always)]
    fn record(&mut self, _: &[u8], _: Effect) {}

    fn keep(&mut self, _: Displaced) {}
}
