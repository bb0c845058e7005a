//! Sends the blocks of one cut to a standby, each effect to the shard that has its key there.
//!
//! One thread would not keep up with a whole cluster's log. So several each read some of the old
//! shards, which share no key, and one sends what they make.

use std::sync::mpsc::{SyncSender, sync_channel};

use tidemark_archive::{ArchiveError, Blocks};
use tidemark_command::{Database, shard_of, slot_of};
use tidemark_dpr::{Receipts, ShardId};
use tidemark_store::{Store, divide_effects};
use tidemark_worker::payload::apply;

use super::BackupError;
use super::restore::{Loaded, keep_only_chains};
use super::target::{BATCH_BYTES, Stop, Target};

const MAX_THREADS: usize = 8;
const MAX_QUEUED_BATCHES: usize = 64;

/// Returns false if an old shard has flushed database 0, and the standby must be loaded again. Those
/// slots may share a shard there with others, whose keys must stay. `meanwhile` is called often.
pub(super) fn send_cut(
    blocks: &Blocks,
    loaded: &mut Loaded,
    target: &mut Target,
    mut meanwhile: impl FnMut(&mut Target) -> Result<(), Stop>,
) -> Result<bool, BackupError> {
    let (old_shards, shards) = (loaded.chains.len(), target.shards());
    let each = old_shards.div_ceil(std::thread::available_parallelism()?.get().min(MAX_THREADS));
    std::thread::scope(|scope| {
        let (sender, batches) = sync_channel(MAX_QUEUED_BATCHES);
        let groups = loaded.chains.chunks_mut(each).zip(loaded.code.chunks_mut(each));
        let threads =
            Vec::from_iter(groups.zip((0..).step_by(each)).map(|((chains, code), first)| {
                let group =
                    Group { first, chains, code, old_shards, shards, sender: sender.clone() };
                scope.spawn(move || group.divide(blocks))
            }));
        drop(sender);
        for (shard, mut effects) in batches {
            let sent = target.write_effects(shard, &mut effects).and_then(|()| meanwhile(target));
            sent.map_err(BackupError::partial)?;
        }
        let mut outcomes = threads.into_iter().map(|it| it.join().expect("it does not panic"));
        let is_whole = outcomes.try_fold(true, |all, one| {
            one.map(|(is_whole, has_new_code)| {
                loaded.has_new_code |= has_new_code;
                all && is_whole
            })
        });
        target.flush().and_then(|()| target.commit()).map_err(BackupError::partial)?;
        is_whole.map_err(BackupError::partial)
    })
}

/// One thread's old shards.
struct Group<'a> {
    first: usize,
    chains: &'a mut [Receipts],
    code: &'a mut [Store],
    old_shards: usize,
    shards: usize,
    sender: SyncSender<(ShardId, Vec<u8>)>,
}

impl Group<'_> {
    /// Says whether the effects are all that changed, and whether some code did.
    fn divide(self, blocks: &Blocks) -> Result<(bool, bool), ArchiveError> {
        let Group { first, chains, code, old_shards, shards, sender } = self;
        // One for each new shard, and the last for code.
        let (mut parts, mut unsent_bytes, mut is_whole) = (vec![Vec::new(); shards + 1], 0, true);
        let send = |parts: &mut [Vec<u8>], least_bytes| {
            for (shard, part) in
                ShardId::all(shards).zip(parts).filter(|(_, it)| it.len() >= least_bytes)
            {
                // It fails only once the sending has, which is then the error.
                let _ = sender.send((shard, std::mem::take(part)));
            }
        };
        let mut has_new_code = false;
        blocks.read(first..first + chains.len(), |old, block| {
            let part_of = |database: Database, key: Option<&[u8]>| match (database.slot(), key) {
                _ if database == Database::SCRIPTS => Some(shards),
                _ if database.is_internal() => None,
                (Some(slot), _) if shard_of(slot, old_shards) != old => None,
                (Some(slot), _) => Some(shard_of(slot, shards).index()),
                (None, Some(key)) => Some(shard_of(slot_of(key), shards).index()),
                (None, None) => {
                    is_whole = false;
                    None
                }
            };
            let (chains, code) = (&mut chains[old.index() - first], &mut code[old.index() - first]);
            apply(block, chains, |effects| divide_effects(effects, &mut parts, part_of))?;
            has_new_code |= !parts[shards].is_empty();
            code.apply(&std::mem::take(&mut parts[shards])).map_err(|error| error.to_string())?;
            while code.take_garbage().is_some() {}
            // Not after each block, since both shards and blocks may be thousands.
            unsent_bytes += block.len();
            if unsent_bytes >= BATCH_BYTES {
                send(&mut parts, BATCH_BYTES);
                unsent_bytes = 0;
            }
            Ok(())
        })?;
        send(&mut parts, 1);
        chains.iter_mut().for_each(keep_only_chains);
        Ok((is_whole, has_new_code))
    }
}
