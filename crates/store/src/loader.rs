//! Building a store from a snapshot and redo, while nobody reads it yet.
//!
//! An effect is for one key, or for them all. So a load can be [split](Loader::split) by the keys' hashes,
//! applied in parts on several threads, and joined. Only for a rename does one part wait for another.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use bumpalo::Bump;
use tidemark_command::Database;

use crate::changes::Forgotten;
use crate::data::{Entry, Key, Kind};
use crate::effect::{Corrupt, Effect, Reader, Writer};
use crate::keyspace::{Keyspace, NewScore};
use crate::replay::Replay;
use crate::store::{BATCH, Store};

/// The most scores that are read before any is applied.
const MAX_SCORES: usize = if cfg!(test) { 7 } else { 256 };

/// Ends as [`Store::apply`] would, but puts each sorted set in order only once, however often its
/// members moved.
pub struct Loader {
    keyspace: Keyspace,
    omitted_bytes: u64,
}

enum Step<'a> {
    Effect(Effect<'a>),
    /// This many of the batch's scores, one after another for the same key.
    Scores(usize),
}

/// One part's effects.
pub(crate) struct Share {
    effects: Vec<u8>,
    /// Renames to or from another part, each with its place among the effects, and its key here.
    crossings: Vec<(usize, Box<[u8]>, Crossing)>,
}

enum Crossing {
    Out(SyncSender<Option<Entry>>),
    In(Receiver<Option<Entry>>),
}

impl Share {
    pub fn with_capacity(bytes: usize) -> Share {
        Share { effects: Vec::with_capacity(bytes), crossings: Vec::new() }
    }

    fn cross(&mut self, name: &[u8], crossing: Crossing) {
        self.crossings.push((self.effects.len(), name.into(), crossing));
    }
}

impl Loader {
    /// The seed is as for [`Store::new`].
    pub fn new(seed: u64) -> Loader {
        Loader { keyspace: Keyspace::new(seed), omitted_bytes: 0 }
    }

    /// Loaders for what [`split`](Self::split) gives. `count` must be a power of two.
    pub(crate) fn parts(seed: u64, count: usize) -> impl Iterator<Item = Loader> {
        Keyspace::parts(seed, count).map(|keyspace| Loader { keyspace, omitted_bytes: 0 })
    }

    /// Appends each effect to its key's part. Returns how many bytes of keys had been omitted.
    pub(crate) fn split(seed: u64, bytes: &[u8], parts: &mut [Share]) -> Result<u64, Corrupt> {
        let names = Bump::new();
        let mut reader = Reader::with_names(bytes, &names);
        let mut last: Option<(&[u8], usize)> = None;
        let count = parts.len();
        let part_of = |name| (Key::new(name, seed).top() as usize * count) >> 32;
        loop {
            let offset = reader.offset();
            let Some((name, effect)) = reader.next().transpose()? else {
                return Ok(reader.omitted_bytes());
            };
            match (effect, last) {
                (Effect::Restore, _) => return Err(Corrupt { offset }),
                (Effect::Clear | Effect::Select(_), _) => {
                    for part in &mut *parts {
                        Writer::default().write(&mut part.effects, &[], effect);
                    }
                    last = None;
                }
                (Effect::Rename(to), _) if part_of(name) != part_of(to) => {
                    let (sender, receiver) = sync_channel(1);
                    parts[part_of(name)].cross(name, Crossing::Out(sender));
                    parts[part_of(to)].cross(to, Crossing::In(receiver));
                    last = None;
                }
                (_, Some((key, index))) if std::ptr::eq(key, name) => {
                    Writer::continue_key(&mut parts[index].effects, effect);
                }
                _ => {
                    let index = part_of(name);
                    Writer::default().write(&mut parts[index].effects, name, effect);
                    last = Some((name, index));
                }
            }
        }
    }

    /// Fails if another part has. Every part takes its shares in the log's order, so none waits for ever.
    pub(crate) fn apply_share(&mut self, Share { effects, crossings }: Share) -> Option<()> {
        let mut start = 0;
        for (end, name, crossing) in crossings {
            self.apply(&effects[std::mem::replace(&mut start, end)..end]).ok()?;
            let (key, keyspace) = (self.keyspace.table().key(&name), &mut self.keyspace);
            match crossing {
                Crossing::Out(sender) => sender.send(keyspace.take_whole(key)).ok()?,
                Crossing::In(receiver) => {
                    keyspace.apply(keyspace.locate(key), Effect::Delete, &mut Forgotten);
                    let entry = receiver.recv().ok()?;
                    entry.into_iter().for_each(|it| keyspace.put_whole(key, it));
                }
            }
        }
        self.apply(&effects[start..]).ok()
    }

    /// Takes what [`Store::apply`] does, and frees at once whatever an effect displaces.
    pub fn apply(&mut self, bytes: &[u8]) -> Result<(), Corrupt> {
        let names = Bump::new();
        let mut reader = Reader::with_names(bytes, &names);
        let (mut steps, mut scores) = (Vec::with_capacity(BATCH), Vec::new());
        let mut replay = Replay::default();
        while self.read_batch(&mut reader, &mut replay, &mut steps, &mut scores)? {
            for run in steps.chunk_by(|(a, _), (b, _)| a.hash == b.hash) {
                self.keyspace.table().prefetch_item(run[0].0.hash);
            }
            let mut rest = &scores[..];
            for (key, step) in steps.drain(..) {
                match step {
                    Step::Effect(effect) => {
                        replay.apply(&mut self.keyspace, key, effect, &mut Forgotten)
                    }
                    Step::Scores(count) => {
                        let run = rest.split_off(..count).expect("they were read together");
                        let at = replay.locate(&self.keyspace, key, Some(Kind::Zset));
                        self.keyspace.score_unsorted(at, run);
                    }
                }
            }
            scores.clear();
        }
        self.omitted_bytes += reader.omitted_bytes();
        Ok(())
    }

    /// Prefetches the keys' slots as it goes. Returns whether there was anything to read.
    #[inline(always)]
    fn read_batch<'a>(
        &self,
        reader: &mut Reader<'a>,
        replay: &mut Replay<'a>,
        steps: &mut Vec<(Key<'a>, Step<'a>)>,
        scores: &mut Vec<NewScore<'a>>,
    ) -> Result<bool, Corrupt> {
        while steps.len() < BATCH && scores.len() < MAX_SCORES {
            let offset = reader.offset();
            let Some((name, effect)) = reader.next().transpose()? else { break };
            let step = match effect {
                Effect::Restore => return Err(Corrupt { offset }),
                Effect::Score(member, score) => {
                    scores.push((member, score));
                    match steps.last_mut() {
                        Some((key, Step::Scores(count))) if std::ptr::eq(key.name, name) => {
                            *count += 1;
                            continue;
                        }
                        _ => Step::Scores(1),
                    }
                }
                _ => Step::Effect(effect),
            };
            let key = replay.key(&self.keyspace, name);
            if steps.last().is_none_or(|(last, _)| last.hash != key.hash) {
                self.keyspace.table().prefetch_bucket(key.hash);
            }
            steps.push((key, step));
        }
        Ok(!steps.is_empty())
    }

    pub fn finish(mut self) -> Store {
        self.keyspace.select(Database::SHARDED);
        self.keyspace.sort();
        Store::holding(self.keyspace, self.omitted_bytes)
    }

    /// For one of several [`parts`](Self::parts).
    pub(crate) fn finish_part(mut self) -> Keyspace {
        self.keyspace.sort();
        self.keyspace
    }
}
