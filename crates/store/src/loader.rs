//! Applying effects in bulk: to a store that serves, or faster to one that nobody reads yet.

use crate::changes::Garbage;
use crate::data::Key;
use crate::effect::{Corrupt, Effect, Reader};
use crate::hint::{Hint, Reach};
use crate::keyspace::Keyspace;
use crate::store::{BATCH, Store};

/// Builds a store from a snapshot and redo. It ends as [`Store::apply`] would, but puts each sorted
/// set in order only once, however often its members moved.
pub struct Loader {
    keyspace: Keyspace,
}

impl Loader {
    /// The seed is as for [`Store::new`].
    pub fn new(seed: u64) -> Loader {
        Loader { keyspace: Keyspace::new(seed) }
    }

    /// Takes what [`Store::apply`] does. Whatever the effects displace is freed at once.
    pub fn apply(&mut self, bytes: &[u8]) -> Result<(), Corrupt> {
        let mut garbage = Garbage::default();
        replay(&mut self.keyspace, bytes, Reach::Unsorted, |keyspace, key, effect| {
            let at = keyspace.locate(key);
            match effect {
                Effect::Score(member, new) => {
                    keyspace.score_unsorted(at, member, new, &mut garbage)
                }
                _ => keyspace.apply(at, effect, &mut garbage),
            }
        })
    }

    pub fn finish(mut self) -> Store {
        self.keyspace.sort();
        Store::holding(self.keyspace)
    }
}

/// Gives `apply` each effect, having prefetched it. A new score is prefetched as far as `reach`.
#[inline(always)]
pub(crate) fn replay(
    keyspace: &mut Keyspace,
    bytes: &[u8],
    reach: Reach,
    mut apply: impl FnMut(&mut Keyspace, Key, Effect),
) -> Result<(), Corrupt> {
    let mut reader = Reader::new(bytes);
    let (mut batch, mut hints) = (Vec::with_capacity(BATCH), Vec::with_capacity(BATCH));
    loop {
        let table = keyspace.table();
        while batch.len() < BATCH {
            let offset = reader.offset();
            let Some((name, effect)) = reader.next().transpose()? else { break };
            let key = table.key(name);
            hints.push(match effect {
                Effect::Restore => return Err(Corrupt { offset }),
                Effect::Score(member, Some(score)) => {
                    Hint::of_member(table, key.hash, member, reach, score.get())
                }
                Effect::Score(member, None) => {
                    Hint::of_member(table, key.hash, member, Reach::Member, 0.0)
                }
                _ => Hint::of_key(table, key.hash),
            });
            batch.push((key, effect));
        }
        if batch.is_empty() {
            return Ok(());
        }
        while !hints.is_empty() {
            hints.retain_mut(|hint| hint.advance(keyspace));
        }
        batch.drain(..).for_each(|(key, effect)| apply(keyspace, key, effect));
    }
}
