//! The loaded scripts and functions, which every shard must have.
//!
//! Any one shard may lack some, since it may once have been lost, or a load may have been under way. So
//! they are gathered from all: every script, and the newest catalog.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_command::catalog::Catalog;
use tidemark_command::reply::Malformed;
use tidemark_command::{Command, Reply, encode_command};
use tidemark_dpr::{ShardId, WallTime};
use tidemark_store::{Changes, Store};

use super::target::{Stop, Target};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Code {
    scripts: BTreeSet<Vec<u8>>,
    functions: Vec<u8>,
}

impl Code {
    /// What these shards of a running cluster have.
    pub fn of(target: &mut Target, shards: &[ShardId]) -> Result<Code, Stop> {
        let mut code = Code::default();
        shards.iter().try_for_each(|&shard| code.add(|words| target.call(shard, words)))?;
        Ok(code)
    }

    /// What a source's shards have.
    pub fn in_stores(stores: &mut [Store]) -> Result<Code, Stop> {
        let mut code = Code::default();
        stores.iter_mut().try_for_each(|store| code.add_from(store)).map(|()| code)
    }

    /// Adds what one of a backup's shards has.
    pub fn add_from(&mut self, store: &mut Store) -> Result<(), Stop> {
        self.add(|words| execute(store, words, &mut Changes::default()))
    }

    fn add(&mut self, mut ask: impl FnMut(&[&[u8]]) -> Result<Reply, Stop>) -> Result<(), Stop> {
        let known = self.version().to_string();
        let (Reply::Bulk(newer), Reply::Array(scripts)) =
            (ask(&[b"FUNCTION", b"EXPORT", known.as_bytes()])?, ask(&[b"SCRIPT", b"EXPORT"])?)
        else {
            return Err(Malformed.into());
        };
        if !newer.is_empty() {
            self.functions = newer;
        }
        for script in scripts {
            let Reply::Bulk(source) = script else { return Err(Malformed.into()) };
            self.scripts.insert(source);
        }
        Ok(())
    }

    /// A catalog that has been flushed keeps a version, so it is not empty.
    pub fn is_empty(&self) -> bool {
        self.scripts.is_empty() && self.version() == 0
    }

    fn version(&self) -> u64 {
        Catalog(&self.functions).version()
    }

    /// Gives each of these shards what it lacks. Returns whether any lacked anything.
    pub fn give(&self, target: &mut Target, shards: &[ShardId]) -> Result<bool, Stop> {
        let mut was_needed = false;
        for &shard in shards {
            let own = Code::of(target, &[shard])?;
            for source in self.scripts.difference(&own.scripts) {
                target.call(shard, &[b"SCRIPT", b"ADOPT", source])?;
                was_needed = true;
            }
            if own.version() < self.version() {
                target.call(shard, &[b"FUNCTION", b"ADOPT", &self.functions])?;
                was_needed = true;
            }
        }
        Ok(was_needed)
    }

    /// Gives a backup's code to every shard. Its functions replace theirs, whatever version those have.
    pub fn restore(mut self, target: &mut Target) -> Result<(), Stop> {
        let shards = target.all_shards();
        let present = Code::of(target, &shards)?;
        if self.version().max(present.version()) > 0 {
            let libraries = Catalog(&self.functions).libraries().collect();
            self.functions = Catalog(&present.functions).next(libraries);
        }
        self.give(target, &shards).map(drop)
    }
}

/// Runs a command on a store in this process.
pub(super) fn execute(
    store: &mut Store,
    words: &[&[u8]],
    changes: &mut Changes,
) -> Result<Reply, Stop> {
    let (mut encoded, mut reply) = (Vec::new(), Vec::new());
    encode_command(&mut encoded, words);
    let (command, _) = Command::parse(&encoded).expect("that is a command");
    store.execute(command, WallTime(0), changes, &mut reply);
    Ok(Reply::decode(&reply)?.0)
}
