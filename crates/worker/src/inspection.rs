//! Answers the web page's [`Inspection`], from what the worker knows anyway.

use std::cmp::Reverse;

use tidemark_dpr::{Cut, Now, Time};
use tidemark_proto::{HotKey, Inspection, LastCommit};

use crate::context::Context;

#[derive(Default)]
pub(super) struct Inspector {
    /// The sum of the newest cut's versions, and when that came.
    newest: Option<(u64, Time)>,
}

impl Inspector {
    pub fn note_cut(&mut self, now: Time, cut: &Cut) {
        let versions = cut.versions().iter().fold(0, |sum: u64, it| sum.wrapping_add(it.0));
        self.newest = self.newest.filter(|it| it.0 == versions).or(Some((versions, now)));
    }

    pub fn inspect(&self, cx: &mut Context, now: Now) -> Inspection {
        let mut hot_keys = Vec::<HotKey>::new();
        for shard in cx.shards.iter_mut() {
            for (calls, database, key) in shard.store.hot_keys(now.wall) {
                let place = hot_keys.partition_point(|it| Reverse(it.calls) <= Reverse(calls));
                if place < Inspection::MAX_HOT_KEYS {
                    let (database, key) = (database.number(), key.to_vec());
                    hot_keys.insert(place, HotKey { calls, shard: shard.id, database, key });
                    hot_keys.truncate(Inspection::MAX_HOT_KEYS);
                }
            }
        }
        let last_commit =
            self.newest.map(|(versions, at)| LastCommit { versions, age: now.time - at });
        Inspection { hot_keys, last_commit }
    }
}
