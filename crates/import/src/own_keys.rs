//! What this run has written, which is all that it may replace or delete without `--overwrite`.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};

use crate::contents::Contents;

/// A database of the source, and a name in it.
type Key<'a> = (u32, &'a [u8]);

/// It keeps only hashes of names and values, since there may be millions.
#[derive(Default)]
pub struct OwnKeys {
    hasher: RandomState,
    values: HashMap<u64, Digest>,
    /// Those that another writer changed while they were being written.
    disturbed: HashSet<u64>,
}

/// Enough to know a value again, whatever has expired from it since.
pub struct Digest {
    /// Covers all but the fields that have deadlines.
    hash: u64,
    /// The deadline and the hash of each such field, in order.
    timed_fields: Box<[(u64, u64)]>,
    /// When nothing will be left of it.
    end_ms: u64,
}

impl OwnKeys {
    pub fn digest(&self, contents: &Contents) -> Digest {
        let deadlines = contents.field_deadlines();
        let (mut rest, mut has_rest, mut timed) = (self.hasher.build_hasher(), false, Vec::new());
        for command in contents.value_commands() {
            match &command[0][..] {
                b"HPEXPIREAT" => {}
                b"HSET" => {
                    for pair in command[2..].chunks(2) {
                        if let Some(&at) = deadlines.get(&pair[0][..]) {
                            timed.push((at, self.hasher.hash_one(pair)));
                        } else {
                            pair.hash(&mut rest);
                            has_rest = true;
                        }
                    }
                }
                _ => {
                    command.hash(&mut rest);
                    has_rest = true;
                }
            }
        }
        contents.deadline_ms.hash(&mut rest);
        timed.sort_unstable();
        let last_ms = if has_rest { u64::MAX } else { timed.last().map_or(0, |&(at, _)| at) };
        let end_ms = last_ms.min(contents.deadline_ms.unwrap_or(u64::MAX));
        Digest { hash: rest.finish(), timed_fields: timed.into(), end_ms }
    }

    pub fn note_written(&mut self, key: Key, value: Digest) {
        self.values.insert(self.hasher.hash_one(key), value);
    }

    pub fn note_deleted(&mut self, key: Key) {
        self.values.remove(&self.hasher.hash_one(key));
    }

    pub fn note_disturbed(&mut self, key: Key) {
        self.disturbed.insert(self.hasher.hash_one(key));
    }

    /// Whether the target's `copy` is as this run left it. What expires by `due_ms` may be missing.
    pub fn is_untouched(&self, key: Key, copy: &Contents, due_ms: u64) -> bool {
        let name = self.hasher.hash_one(key);
        if self.disturbed.contains(&name) {
            return false;
        }
        let Some(own) = self.values.get(&name) else { return copy.is_empty() };
        if copy.is_empty() {
            return own.end_ms <= due_ms;
        }
        let found = self.digest(copy);
        let has = |it: &Digest, field| it.timed_fields.binary_search(field).is_ok();
        found.hash == own.hash
            && found.timed_fields.iter().all(|field| has(own, field))
            && own.timed_fields.iter().all(|field| field.0 <= due_ms || has(&found, field))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = (0, b"k");

    fn contents(commands: &str) -> Contents {
        let mut contents = Contents::default();
        let split = |it: &str| it.split_whitespace().map(Vec::from).collect();
        contents.commands = commands.split_terminator(';').map(split).collect();
        contents
    }

    fn having(contents: &Contents) -> OwnKeys {
        let mut own = OwnKeys::default();
        own.note_written(KEY, own.digest(contents));
        own
    }

    #[test]
    fn a_field_may_be_missing_only_once_it_is_due() {
        let own = having(&contents("HSET k a 1 b 2; HPEXPIREAT k 50 FIELDS 1 b"));
        assert!(own.is_untouched(KEY, &contents("HSET k a 1"), 50));
        assert!(!own.is_untouched(KEY, &contents("HSET k a 1"), 49));
        for other in ["", "HSET k a 1 b 2", "HSET k a 1 b 3; HPEXPIREAT k 50 FIELDS 1 b"] {
            assert!(!own.is_untouched(KEY, &contents(other), 50), "{other}");
        }
    }

    #[test]
    fn a_key_may_be_missing_only_once_it_is_due() {
        let mut string = contents("SET k 1");
        string.deadline_ms = Some(50);
        for value in [string, contents("HSET k b 2; HPEXPIREAT k 50 FIELDS 1 b")] {
            let verdicts = [49, 50].map(|at| having(&value).is_untouched(KEY, &contents(""), at));
            assert_eq!(verdicts, [false, true]);
        }
    }
}
