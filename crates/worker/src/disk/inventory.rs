//! Which of this node's files are no longer wanted. The view alone is not enough to delete one: the
//! worker asks the leader, which answers once it has fresh proof that they are not needed.

use std::collections::BTreeMap;

use tidemark_dpr::ShardId;
use tidemark_dpr::probe::reached;
use tidemark_proto::{Deletions, Phase, Revision, View, WorkerId};

pub(crate) struct Inventory {
    /// The shards that may have files here.
    shards: BTreeMap<ShardId, Files>,
    /// The revision at which this worker first asked whether every shard is served.
    asked_since: Option<Revision>,
    has_all_been_served: bool,
}

#[derive(Default)]
struct Files {
    /// The newest revision known to want them.
    wanted_at: Revision,
    /// The revision since which no view has.
    unwanted_since: Option<Revision>,
}

impl Inventory {
    pub fn new(on_disk: &[ShardId]) -> Inventory {
        let shards = on_disk.iter().map(|&shard| (shard, Files::default())).collect();
        Inventory { shards, asked_since: None, has_all_been_served: false }
    }

    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    pub fn note_files(&mut self, shard: ShardId, wanted_at: Revision) {
        let files = self.shards.entry(shard).or_default();
        *files = Files { wanted_at: wanted_at.max(files.wanted_at), unwanted_since: None };
    }

    /// Whether every shard is served, so that no shared log is kept as evidence any longer.
    pub fn is_all_served(&self, view: &View) -> bool {
        self.has_all_been_served && view.layout.shards.iter().all(|it| it.phase == Phase::Serving)
    }

    /// What to ask the leader, if anything. `view` must have admitted this process.
    pub fn review(&mut self, view: &View, me: WorkerId) -> Option<Deletions> {
        let mut asked = Deletions::default();
        for (&shard, files) in &mut self.shards {
            let is_unwanted = view.layout.shards.get(shard.index()).is_some_and(|placement| {
                view.revision > files.wanted_at
                    && placement.phase == Phase::Serving
                    && !placement.copies.contains(&me.node)
                    && view.layout.worker_on(me.node, shard) == me
            });
            files.unwanted_since =
                is_unwanted.then(|| files.unwanted_since.unwrap_or(view.revision));
            asked.copies.extend(files.unwanted_since.map(|since| (shard, since)));
        }
        if !self.has_all_been_served {
            asked.shared_logs = Some(*self.asked_since.get_or_insert(view.revision));
        }
        (asked != Deletions::default()).then_some(asked)
    }

    /// Takes the leader's answer, and returns the shards whose files are to go. An answer counts
    /// only for a copy that has not been wanted again since it was asked about.
    pub fn handle_allowed(&mut self, allowed: Deletions) -> Vec<ShardId> {
        self.has_all_been_served |= allowed.shared_logs.is_some();
        let mut going = Vec::new();
        // Until every shard has been served the disks may be mixed up, and an operator who puts them
        // back must find each as it was.
        for (shard, since) in allowed.copies.into_iter().filter(|_| self.has_all_been_served) {
            if self.shards.get(&shard).is_some_and(|files| files.unwanted_since == Some(since)) {
                reached("worker: discards a copy");
                self.shards.remove(&shard);
                going.push(shard);
            }
        }
        going
    }
}
