//! Restoring: each shard is rebuilt in this process, and its keys are sent as effects
//! by one session, which then waits for them to be committed.
//!
//! It is all or nothing because the coordinator's store records the restore before the first write,
//! and drops it only after that commit. Meanwhile workers serve this restore alone. If it dies the
//! record stays, and the next restore takes its place and deletes what it wrote.

use tidemark_dpr::ShardId;
use tidemark_proto::RestoreId;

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
    let (mut target, mut keys) = (Target::connect(cluster, Some(RestoreId(rand::random())))?, 0);
    if !target.claim().map_err(BackupError::partial)? {
        return Err(BackupError::ClusterInUse);
    }
    let (mut chains, mut code) = (Vec::new(), Code::default());
    let loaded = source.load_each(ShardId::all(source.shards()), |mut store, receipts| {
        chains.push(receipts);
        code.add_from(&mut store).map_err(BackupError::partial)?;
        keys += target.write_keys(&store, |_| true).map_err(BackupError::partial)?;
        progress(chains.len(), source.shards());
        Ok(())
    });
    // An archive is read only once, so its damage shows late. The cluster is left as it was found.
    if let Err(BackupError::Archive(why)) = &loaded
        && (!was_open || target.give_up().is_err())
    {
        return Err(BackupError::partial(why));
    }
    loaded?;
    code.restore(&mut target).map_err(BackupError::partial)?;
    super::chains::settle(&chains, &mut target).map_err(BackupError::partial)?;
    target.finish()?;
    Ok(keys)
}
