//! What a run of commands changed, both ways: redo for the log, and undo for a rollback.

use tidemark_dpr::cache::prefetch_bytes;

use crate::effect::{Corrupt, Effect, Reader, Writer, check_effects};
use crate::keyspace::{Displaced, Keyspace, Located, Past};
use crate::replay::Replay;

/// Freeing more than this many bytes of moved values is work for another thread.
const HEAVY_BYTES: usize = 32 << 10;
/// The most that a fresh buffer reserves because the last one grew that large.
const MAX_RESERVED_BYTES: usize = 4 << 20;
/// With this many heavy values waiting for a caller that does not take them, more are freed inline.
const MAX_GARBAGE: usize = 1024;

const AHEAD_BYTES: usize = 128;

/// The changes made since the last [`seal`](Changes::seal).
#[derive(Default)]
pub struct Changes {
    redo: Vec<u8>,
    writer: Writer,
    undo: Undo,
    effects: u64,
}

impl Changes {
    #[inline]
    pub fn redo_len(&self) -> usize {
        self.redo.len()
    }

    /// How many the redo holds.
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

    /// Applies all of these effects and records them both ways, or else none.
    pub(crate) fn import(&mut self, keyspace: &mut Keyspace, bytes: &[u8]) -> Result<(), Corrupt> {
        self.effects += check_effects(bytes)? as u64;
        self.redo.extend_from_slice(bytes);
        self.writer = Writer::default();
        let mut replay = Replay::default();
        let mut past = ImportUndo { undo: &mut self.undo, name: &[], is_named: false };
        for (name, effect) in Reader::new(bytes).flatten() {
            past.is_named &= std::ptr::eq(past.name, name);
            past.name = name;
            let key = replay.key(keyspace, name);
            replay.apply(keyspace, key, effect, &mut past);
        }
        Ok(())
    }

    /// Hands over the redo and the undo, and starts again with room for a little more than they
    /// held.
    pub fn seal(&mut self) -> (Vec<u8>, Undo) {
        let like = |old: &[u8]| Vec::with_capacity((old.len() * 5 / 4).min(MAX_RESERVED_BYTES));
        let undo = Undo { inverses: like(&self.undo.inverses), ..Undo::default() };
        let fresh = Changes { redo: like(&self.redo), undo, ..Changes::default() };
        let sealed = std::mem::replace(self, fresh);
        (sealed.redo, sealed.undo)
    }

    /// Applies an effect, and records it both ways.
    #[inline(always)]
    pub(crate) fn make(&mut self, keyspace: &mut Keyspace, at: Located, effect: Effect) {
        self.effects += 1;
        self.writer.write(&mut self.redo, at.key.name, effect);
        keyspace.apply(at, effect, &mut self.undo);
        // Both buffers are new with each version, so every line of them is a miss.
        for buffer in [&self.redo, &self.undo.inverses] {
            prefetch_bytes(buffer.as_ptr_range().end.wrapping_add(AHEAD_BYTES), AHEAD_BYTES);
        }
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
}

impl Undo {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.inverses.len() + self.moved_bytes
    }

    /// Whether it holds large values, so that a thread that must not pause should not drop it.
    pub fn is_heavy(&self) -> bool {
        self.moved_bytes > HEAVY_BYTES
    }

    pub(crate) fn apply(mut self, keyspace: &mut Keyspace, garbage: &mut Garbage) {
        let inverses: Result<Vec<_>, _> = Reader::new(&self.inverses).collect();
        for (name, inverse) in inverses.expect("an undo never leaves memory").into_iter().rev() {
            match inverse {
                Effect::Restore => {
                    keyspace.restore(self.moved.pop().expect("one for each restore"), garbage);
                }
                _ => keyspace.apply(keyspace.locate(keyspace.table().key(name)), inverse, garbage),
            }
        }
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
