//! The scripts that have lately come with `EVAL`.
//!
//! A client that has sent a script once may go on with `EVALSHA`, for any key, and even inside a
//! transaction, where it cannot recover from `NOSCRIPT`. But only one worker has seen that script.
//! So the gateway remembers it, and sends the source along with the hash.

use std::collections::BTreeMap;

use lru::LruCache;
use tidemark_command::{Command, Sha};

/// As many as Redis keeps.
const MAX_SCRIPTS: usize = 500;
const MAX_BYTES: usize = 4 << 20;
/// No shard would compile a longer one.
const MAX_SCRIPT_BYTES: usize = 1 << 20;

pub struct Sources {
    by_sha: LruCache<Sha, Source>,
    bytes: usize,
}

pub type Source = std::sync::Arc<[u8]>;

impl Default for Sources {
    fn default() -> Sources {
        Sources { by_sha: LruCache::unbounded(), bytes: 0 }
    }
}

impl Sources {
    /// Remembers the sources that a command brings, and gives those that it names by their hashes.
    pub fn exchange(&mut self, command: Command) -> BTreeMap<Sha, Source> {
        let scripts_of = |names: [&'static str; 2]| {
            let all = std::iter::once(command).chain(command.nested());
            all.filter(move |it| names.contains(&it.spec().name)).map(|it| it.args().bytes())
        };
        // First, since what a long transaction brings may push out what it needs.
        let mut named = BTreeMap::new();
        for sha in scripts_of(["evalsha", "evalsha_ro"]).filter_map(Sha::parse) {
            named.entry(sha).or_insert_with(|| self.by_sha.get(&sha).cloned());
        }
        for source in scripts_of(["eval", "eval_ro"]).filter(|it| it.len() <= MAX_SCRIPT_BYTES) {
            let sha = Sha::of(source);
            named.entry(sha).and_modify(|known| _ = known.get_or_insert_with(|| source.into()));
            self.remember(sha, source);
        }
        named.into_iter().filter_map(|(sha, source)| Some((sha, source?))).collect()
    }

    fn remember(&mut self, sha: Sha, source: &[u8]) {
        self.by_sha.get_or_insert(sha, || {
            self.bytes += source.len();
            source.into()
        });
        while self.by_sha.len() > MAX_SCRIPTS || self.bytes > MAX_BYTES {
            self.bytes -= self.by_sha.pop_lru().expect("it holds too much").1.len();
        }
    }

    pub fn get(&mut self, sha: &[u8]) -> Option<Source> {
        self.by_sha.get(&Sha::parse(sha)?).cloned()
    }
}
