//! Restoring: each shard is rebuilt in this process, and its keys are sent as effects
//! by one session, which then waits for them to be committed.
//!
//! It is all or nothing because the coordinator's store records the restore before the first write,
//! and drops it only after that commit. Meanwhile workers serve this restore alone. If it dies the
//! record stays, and the next restore takes its place and deletes what it wrote.

use tidemark_command::Database;
use tidemark_dpr::{Receipts, ShardId};
use tidemark_proto::RestoreId;
use tidemark_store::Store;

use super::code::Code;
use super::target::{Stop, Target};
use super::{BackupError, Source};
use crate::Cluster;

/// Loads `source` into a cluster that has no keys. Returns how many keys it held, once
/// all are committed. `progress` hears how many of its shards are done, and of how many.
pub fn restore(
    cluster: &Cluster,
    source: &Source,
    mut progress: impl FnMut(usize, usize),
) -> Result<usize, BackupError> {
    let (mut target, was_open) =
        close_and_empty(cluster, RestoreId::of_all_shards(rand::random()), None)?;
    let loaded = Loaded::from(source, &mut target, |_, done| {
        progress(done, source.shards());
        Ok(())
    });
    // An archive is read only once, so its damage shows late. The cluster is left as it was found.
    if let Err(BackupError::Archive(why)) = &loaded
        && (!was_open || target.give_up().is_err())
    {
        return Err(BackupError::partial(why));
    }
    let mut loaded = loaded?;
    loaded.complete(&mut target).map_err(BackupError::partial)?;
    target.finish().map(|()| loaded.keys)
}

/// Also says whether the cluster was open. A shard gets the `kept` effects whenever it is emptied.
pub(super) fn close_and_empty(
    cluster: &Cluster,
    id: RestoreId,
    kept: Option<(ShardId, Vec<u8>)>,
) -> Result<(Target, bool), BackupError> {
    let lost = super::shards::status(cluster).map_or(Vec::new(), |it| super::lost_shards(&it));
    if !lost.is_empty() {
        return Err(BackupError::Lost(crate::admin::runs(&lost)));
    }
    // A cluster that is in use is refused without being closed for a moment.
    let mut visitor = Target::connect(cluster, None)?;
    if let Some(unfinished) = visitor.restore().filter(|it| it.id.is_of_some_shards()) {
        return Err(BackupError::RestoringShards(crate::admin::runs(&unfinished.shards)));
    }
    let not_serving = |stop: Stop| BackupError::NotServing(stop.to_string());
    if visitor.restore().is_none() && !visitor.is_empty().map_err(not_serving)? {
        return Err(BackupError::ClusterInUse);
    }
    let was_open = visitor.restore().is_none();
    drop(visitor);
    let mut target = Target::connect(cluster, Some(id))?;
    target.kept = kept;
    match target.claim().map_err(BackupError::partial)? {
        true => Ok((target, was_open)),
        false => Err(BackupError::ClusterInUse),
    }
}

/// What is left of a source's shards once their keys have been sent.
#[derive(Default)]
pub(super) struct Loaded {
    pub chains: Vec<Receipts>,
    /// Each has only its shard's scripts and functions.
    pub code: Vec<Store>,
    /// Whether that has changed since a standby last saved it.
    pub has_new_code: bool,
    keys: usize,
}

impl Loaded {
    /// `after_each` hears how many shards are done.
    pub fn from(
        source: &Source,
        target: &mut Target,
        mut after_each: impl FnMut(&mut Target, usize) -> Result<(), Stop>,
    ) -> Result<Loaded, BackupError> {
        let mut loaded = Loaded { has_new_code: true, ..Loaded::default() };
        source.load_each(ShardId::all(source.shards()), |store, mut receipts| {
            keep_only_chains(&mut receipts);
            loaded.chains.push(receipts);
            loaded.code.push(code_of(&store));
            loaded.keys += target.write_keys(&store, |_| true).map_err(BackupError::partial)?;
            after_each(target, loaded.chains.len()).map_err(BackupError::partial)
        })?;
        Ok(loaded)
    }

    /// Gives the cluster its scripts and functions, and ends the unfinished chains.
    pub fn complete(&mut self, target: &mut Target) -> Result<(), Stop> {
        Code::in_stores(&mut self.code)?.restore(target)?;
        super::chains::settle(&self.chains, target, None)
    }
}

pub(super) fn keep_only_chains(receipts: &mut Receipts) {
    let mut all = std::mem::take(receipts);
    std::mem::swap(receipts.chains_mut(), all.chains_mut());
}

fn code_of(store: &Store) -> Store {
    let (mut code, mut effects) = (Store::new(0), Vec::new());
    for mut key in store.export().filter(|it| it.database() == Database::SCRIPTS) {
        while !key.write(&mut effects, usize::MAX) {}
    }
    code.apply(&effects).expect("they have just been written");
    code
}
