//! Tests of the whole store. In this build segments, tree nodes and packed values are tiny, so a
//! few dozen keys or members already split, merge and convert them. `tests/redis.rs` runs the
//! real sizes.

mod chains;
mod draining;
mod encodings;
mod expiry_events;
mod generate;
mod large_values;
mod limits;
mod long_keys;
mod lua;
mod model;
mod observers;
mod patterns;
mod put_back;
mod recovery;
mod scripts;
mod shrinking;
mod snapshots;
mod stories;
mod stray_watches;
mod streams;
mod subscriptions;
mod weights;

use tidemark_command::{Command, Reply, encode_command};
use tidemark_dpr::WallTime;

use crate::{Changes, Execution, Limits, Loader, ParallelLoader, SnapshotCursor, Store};

/// A store, its clock and its unsealed changes.
struct Shard {
    store: Store,
    changes: Changes,
    now_ms: u64,
}

fn encode(args: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut encoded = Vec::new();
    encode_command(&mut encoded, &args.iter().map(AsRef::as_ref).collect::<Vec<_>>());
    encoded
}

fn words(line: &str) -> Vec<u8> {
    encode(&line.split(' ').collect::<Vec<_>>())
}

fn in_database(number: u8, command: &[u8]) -> Vec<u8> {
    let mut prefixed = Vec::new();
    tidemark_command::Database::new(number).unwrap().write_prefix(&mut prefixed);
    [&prefixed, command].concat()
}

fn bulk(text: impl AsRef<[u8]>) -> Reply {
    Reply::Bulk(text.as_ref().into())
}

/// Loads both ways, which must agree.
fn load(seed: u64, parts: &[&[u8]]) -> Store {
    let mut loader = Loader::new(seed);
    parts.iter().for_each(|part| loader.apply(part).unwrap());
    let mut parallel = ParallelLoader::new(seed, if seed & 2 == 0 { || 8 } else { || 2 });
    parts.iter().for_each(|part| parallel.apply(part).unwrap());
    let (plain, joined) = (loader.finish(), parallel.finish().unwrap());
    let trace =
        |it: &Store| (it.digest(), it.omitted_bytes(), it.next_expiry(), it.once_uncounted_bytes());
    assert_eq!(trace(&plain), trace(&joined));
    if seed.is_multiple_of(2) { joined } else { plain }
}

fn snapshot_at_rest(store: &Store, budget: usize) -> Vec<u8> {
    let (mut cursor, mut snapshot) = (store.begin_snapshot(&Changes::default()), Vec::new());
    while !store.snapshot_step(&mut cursor, &mut snapshot, budget) {}
    snapshot
}

impl Shard {
    fn begin_snapshot(&self) -> SnapshotCursor {
        self.store.begin_snapshot(&self.changes)
    }

    fn new(seed: u64) -> Shard {
        Shard { store: Store::new(seed), changes: Changes::default(), now_ms: 1 }
    }

    fn execute(&mut self, encoded: &[u8]) -> Reply {
        let command = match Command::parse(encoded) {
            Ok((command, _)) => command,
            Err(error) => return Reply::Error(error.to_string()),
        };
        let mut bytes = Vec::new();
        let (mut hints, now) = ([self.store.hint(command)], WallTime(self.now_ms));
        Store::prefetch([&self.store].into_iter(), &mut hints);
        let changes = &mut self.changes;
        self.store.execute_within((command, []), &hints[0], now, changes, &mut bytes, Limits::NONE);
        let (reply, rest) = Reply::decode(&bytes).unwrap();
        assert!(rest.is_empty(), "more than one reply");
        reply
    }

    /// Checks that a refusal leaves no trace. Also returns the reply.
    fn execute_within(&mut self, encoded: &[u8], limits: Limits) -> (Execution, Vec<u8>) {
        let trace = |it: &Shard| (it.store.digest(), it.changes.bytes(), it.changes.effects());
        let (before, now, mut reply) = (trace(self), WallTime(self.now_ms), Vec::new());
        let Ok((command, _)) = Command::parse(encoded) else {
            return (Execution::default(), reply);
        };
        let execution = self.store.execute_within(
            (command, []),
            &crate::Hint::NONE,
            now,
            &mut self.changes,
            &mut reply,
            limits,
        );
        if execution.refusal.is_some() {
            assert_eq!((trace(self), reply.len()), (before, 0), "{}", encoded.escape_ascii());
        }
        (execution, reply)
    }

    fn say(&mut self, line: &str) -> Reply {
        self.execute(&words(line))
    }

    fn expire(&mut self, max_keys: usize) -> bool {
        self.store.expire(WallTime(self.now_ms), &mut self.changes, max_keys)
    }
}
