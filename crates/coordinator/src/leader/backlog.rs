//! When the store gets each change. No change is announced before the store knows of it.
//!
//! | Change | Order |
//! | --- | --- |
//! | Of the layout, the world-line or the witnesses | The store, and then the witnesses |
//! | A commit | Both at once, which saves a sync |
//! | A commit that is too heavy for etcd | The witnesses, and then only a note of it to the store |
//!
//! etcd keeps its last 100,000 writes in memory, so each swap earns a few kB of *credit*, and the
//! commits that wait in the *backlog* are written together once that covers them. Until then the store
//! has an older record, and a note that the witnesses are *ahead*. No claim takes a record from before
//! that note, so etcd still shows if every disk has gone back. The note must follow the witnesses, or
//! a blackout could leave one that no disk can meet. `models/lagging_store.py` searches these rules.

use std::collections::{BTreeMap, VecDeque};

use tidemark_dpr::probe::{planted, reached};
use tidemark_proto::{Announced, Edition};

use crate::{Swap, record};

/// Enough for the positions of the most shards that a cluster can have, with their deltas.
const MAX_CREDIT_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Backlog {
    /// What the store lacks. `None` is a deletion.
    entries: BTreeMap<String, Option<Vec<u8>>>,
    /// The changes that no swap has carried or noted.
    unsent: VecDeque<Announced>,
    credit_bytes: usize,
    has_note: bool,
    /// The counts of the newest change, of the newest that a swap has carried or noted, and of the newest that the store knows.
    newest: u64,
    sent: u64,
    told: u64,
}

impl Backlog {
    pub fn add(&mut self, commit: Announced, change: Swap) {
        self.entries.extend(change.deletes.into_iter().map(|name| (name, None)));
        self.entries.extend(change.puts.into_iter().map(|(name, value)| (name, Some(value))));
        self.newest = commit.edition.mark.count;
        self.unsent.push_back(commit);
    }

    pub fn is_known(&self, change: Edition) -> bool {
        change.mark.count <= self.told
    }

    /// Whether it takes another swap to tell the store of it.
    pub fn needs_swap(&self, change: Edition) -> bool {
        change.mark.count > self.sent
    }

    /// Fills a swap, which earns `credit_bytes`. With `None`, the store must get all that it lacks.
    /// `witnessed` is the newest change that the witnesses have.
    pub fn fill(
        &mut self,
        swap: &mut Swap,
        credit_bytes: Option<usize>,
        witnessed: Option<Edition>,
    ) {
        self.credit_bytes = MAX_CREDIT_BYTES.min(self.credit_bytes + credit_bytes.unwrap_or(0));
        let bytes: usize = self.entries.values().flatten().map(Vec::len).sum();
        if credit_bytes.is_none() || bytes <= self.credit_bytes {
            self.credit_bytes = self.credit_bytes.saturating_sub(bytes);
            for (name, value) in std::mem::take(&mut self.entries) {
                match value {
                    Some(value) => swap.puts.push((name, value)),
                    None => swap.deletes.push(name),
                }
            }
            if std::mem::take(&mut self.has_note) {
                reached("coordinator: brings its store level with the witnesses");
                record::write_ahead(swap, None);
            }
            self.sent = self.newest;
        } else if let Some(edition) = witnessed.filter(|&it| self.needs_swap(it)) {
            reached("coordinator: tells its store only that the witnesses are ahead");
            (self.has_note, self.sent) = (true, edition.mark.count);
            if !planted("the store lags with no note") {
                let commit = self.unsent.iter().find(|it| it.edition == edition);
                record::write_ahead(swap, Some(*commit.expect("it has been added")));
            }
        }
        self.unsent.retain(|it| it.edition.mark.count > self.sent);
    }

    pub fn handle_swapped(&mut self) {
        self.told = self.sent;
    }
}
