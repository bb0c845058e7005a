//! Keeps the parts of a run in step, through one hash in the cluster itself.
//!
//! Each part writes its own field: a fresh random number, a digest of all the numbers that it has
//! seen, and how many barriers it has reached. Equal digests can only come from live parts that
//! have seen one another, so what an earlier run left in the hash is harmless.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::bulk::Bulk;
use crate::model::Replies;
use crate::random::{Stripe, nth};
use crate::target::Target;

const KEY: &[u8] = b"bench:barrier";
/// The slowest part may still be loading.
const MAX_WAIT: Duration = Duration::from_secs(600);
const POLL_EVERY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq)]
struct Field {
    nonce: u64,
    settings: u64,
    digest: u64,
    reached: u64,
}

impl Field {
    fn parse(text: &[u8]) -> Option<Field> {
        let mut numbers = str::from_utf8(text).ok()?.split(' ').map(|number| number.parse().ok());
        let mut next = || numbers.next()?;
        Some(Field { nonce: next()?, settings: next()?, digest: next()?, reached: next()? })
    }
}

pub struct Barrier {
    part: Stripe,
    own: Field,
}

impl Barrier {
    /// `settings` describes all that the parts must agree on.
    pub fn new(part: Stripe, settings: &str) -> Barrier {
        let settings = settings.bytes().fold(0, |digest, byte| nth(digest, byte.into()));
        Barrier { part, own: Field { nonce: rand::random(), settings, digest: 0, reached: 0 } }
    }

    /// The same in every part, once they have met.
    pub fn run(&self) -> u32 {
        self.own.digest as u32
    }

    /// Returns when every part has called it as often.
    pub fn wait(&mut self, target: &impl Target) -> Result<()> {
        if self.part == Stripe::ALL {
            return Ok(());
        }
        self.own.reached += 1;
        let (mut link, began, mut written) = (target.connect()?, Instant::now(), None);
        let (topology, name) = (target.topology(), self.part.first.to_string());
        let shard = topology.shard_of(KEY);
        loop {
            ensure!(began.elapsed() < MAX_WAIT, "gave up waiting for the other parts");
            let mut fields = Vec::new();
            let mut bulk =
                Bulk::new(&mut link, topology.shards(), |is_read: bool, reply: &[u8]| {
                    fields
                        .extend(is_read.then(|| Replies::new(reply).bulk().and_then(Field::parse)));
                    Ok(())
                });
            if written != Some(self.own) {
                let Field { nonce, settings, digest, reached } = self.own;
                let text = format!("{nonce} {settings} {digest} {reached}");
                bulk.push_first(shard, false, &[b"HSET", KEY, name.as_bytes(), text.as_bytes()]);
            }
            for part in 0..self.part.step {
                bulk.push_first(shard, true, &[b"HGET", KEY, part.to_string().as_bytes()]);
            }
            written = bulk.finish()?.then_some(self.own);
            if written.is_some() && self.have_all_come(&fields)? {
                return Ok(());
            }
            std::thread::sleep(POLL_EVERY);
        }
    }

    fn have_all_come(&mut self, fields: &[Option<Field>]) -> Result<bool> {
        let Some(fields) = fields.iter().copied().collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        self.own.digest = fields.iter().fold(0, |digest, field| nth(digest, field.nonce));
        let Field { digest, reached, settings, .. } = self.own;
        let have_come =
            fields.iter().all(|field| field.digest == digest && field.reached >= reached);
        ensure!(
            !have_come || fields.iter().all(|field| field.settings == settings),
            "the parts differ; give each the same workload, --seed, --rate, --sessions and times"
        );
        Ok(have_come)
    }
}
