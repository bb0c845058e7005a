//! The scripts that have lately come with `EVAL`.
//!
//! A client that has sent a script once may go on with `EVALSHA`, for any key, and even inside a
//! transaction, where it cannot recover from `NOSCRIPT`. But only one worker has seen that script.
//! So the gateway remembers it, and sends the source in place of the hash.

use lru::LruCache;
use tidemark_command::Sha;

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
    pub fn remember(&mut self, source: &[u8]) {
        if source.len() > MAX_SCRIPT_BYTES {
            return;
        }
        self.by_sha.get_or_insert(Sha::of(source), || {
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
