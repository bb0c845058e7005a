//! The core of a shard that serves while it loads: effects are only sorted by the part of the keyspace
//! that they belong to, and a part is built when one of its keys is first asked for.
//!
//! This is a prototype for timing. No request reaches it, and a rename between parts would hang it.

use crate::keyspace::Keyspace;
use crate::loader::Share;
use crate::{Corrupt, Loader, Store};

pub struct LazyLoader {
    seed: u64,
    shares: Vec<Share>,
    loaders: Vec<Option<Loader>>,
    built: Vec<Option<Keyspace>>,
    omitted_bytes: u64,
}

impl LazyLoader {
    pub const PARTS: usize = 256;

    pub fn new(seed: u64) -> LazyLoader {
        LazyLoader {
            seed,
            shares: (0..Self::PARTS).map(|_| Share::with_capacity(0)).collect(),
            loaders: Loader::parts(seed, Self::PARTS).map(Some).collect(),
            built: (0..Self::PARTS).map(|_| None).collect(),
            omitted_bytes: 0,
        }
    }

    /// No key can be served until every payload has been given, since any may hold its last change.
    pub fn index(&mut self, effects: &[u8]) -> Result<(), Corrupt> {
        self.omitted_bytes += Loader::split(self.seed, effects, &mut self.shares)?;
        Ok(())
    }

    pub fn fetch(&mut self, part: usize) -> Option<()> {
        if let Some(mut loader) = self.loaders[part].take() {
            loader.apply_share(std::mem::replace(&mut self.shares[part], Share::with_capacity(0)))?;
            self.built[part] = Some(loader.finish_part());
        }
        Some(())
    }

    pub fn finish(self) -> Option<Store> {
        let parts = self.built.into_iter().collect::<Option<_>>()?;
        Some(Store::holding(Keyspace::join(parts), self.omitted_bytes))
    }
}
