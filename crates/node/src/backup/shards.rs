//! Going on after some shards are lost for good: they start empty, or with a backup's keys.
//!
//! Either breaks promises, so the caller must have told the operator. The other shards keep all that
//! they have. A backup's keys are written while the cluster is closed, so no client sees part of them
//! or has a write overwritten. If that dies, the cluster stays closed until it is run again,
//! for at least the same shards, or is [abandoned](abandon_restore).

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidemark_command::{SLOTS, shard_of};
use tidemark_dpr::ShardId;
use tidemark_proto::{ClusterStatus, Restore, RestoreId, RestoreStep, Risk, ShardState};

use super::code::Code;
use super::target::{Stop, Target};
use super::{BackupError, Source};
use crate::Cluster;
use crate::admin::{Admin, runs};

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

/// The shards that every copy has failed to load.
pub fn lost_shards(status: &ClusterStatus) -> Vec<ShardId> {
    let advice = Risk::LostShard(ShardId(0)).advice();
    let shards = status.shards.iter();
    let lost = shards.filter(|it| it.problem.as_ref().is_some_and(|why| why.contains(&advice)));
    lost.map(|it| it.shard).collect()
}

/// A dead worker's shards stay in service on record until the rollback, so they are left out.
fn serving_shards(status: &ClusterStatus) -> BTreeSet<ShardId> {
    let up: BTreeSet<_> = status.workers.iter().filter(|it| it.is_up).map(|it| it.worker).collect();
    let serving = status.shards.iter().filter(|it| it.serves() && up.contains(&it.worker));
    serving.map(|it| it.shard).collect()
}

fn is_in_state(status: &ClusterStatus, shard: ShardId, is: fn(&ShardState) -> bool) -> bool {
    status.shards[shard.index()].state.as_ref().is_some_and(is)
}

/// Such a shard answers no `SCRIPT` or `FUNCTION`, since those count as writes.
fn is_read_only(status: &ClusterStatus, shard: ShardId) -> bool {
    is_in_state(status, shard, |it| it.is_read_only)
}

/// The restore of some shards that has the cluster closed, if one is known to.
pub fn unfinished_restore(cluster: &Cluster) -> Option<Restore> {
    let restore = Target::connect(cluster, None).ok()?.restore();
    restore.filter(|it| it.id.is_of_some_shards() && !it.shards.is_empty())
}

/// Takes the place of `restore`, empties its shards, and opens the cluster. That needs no backup, and no room.
pub fn abandon_restore(cluster: &Cluster, restore: &Restore) -> Result<(), BackupError> {
    let mut target = Target::connect(cluster, Some(RestoreId::of_some_shards(rand::random())))?;
    if target.restore().as_ref() != Some(restore) {
        return Err(BackupError::RestoreMovedOn);
    }
    let stopped = |why: &dyn ToString| BackupError::NotAbandoned(why.to_string());
    target.step(RestoreStep::CloseFor(restore.shards.clone())).map_err(|it| stopped(&it))?;
    // It may have finished just before, and then its shards have clients' writes.
    let has_finished = target.view().restored == Some(restore.id);
    if !has_finished {
        give_up(cluster, &restore.shards).map_err(|it| stopped(&it))?;
        let emptied = target.empty(&restore.shards).and_then(|()| target.commit());
        emptied.map_err(|it| stopped(&it))?;
    }
    target.step(RestoreStep::Open).map_err(|it| stopped(&it))?;
    if has_finished { Err(BackupError::RestoreMovedOn) } else { Ok(()) }
}

/// Puts lost shards back in service with no keys.
pub fn start_empty(cluster: &Cluster, shards: &[ShardId]) -> Result<(), BackupError> {
    give_up(cluster, shards)?;
    let mut target = Target::connect(cluster, None)?;
    // The restore has to be run again, and gives every shard its code.
    if target.restore().is_some_and(|it| it.is_filling) {
        return Ok(());
    }
    let status = status(cluster)?;
    let mut share = || {
        present_code(&mut target, shards, &status)?.give(&mut target, shards)?;
        target.commit()
    };
    share().map_err(|stop| BackupError::NoFunctions(stop.to_string()))
}

/// Finishes a [`start_empty`] that was interrupted once its shards served. Returns whether any shard
/// lacked a script or a function.
pub fn share_code(cluster: &Cluster) -> Result<bool, BackupError> {
    let status = status(cluster)?;
    let mut serving = Vec::from_iter(serving_shards(&status));
    serving.retain(|&it| !is_read_only(&status, it));
    if serving.is_empty() {
        return Ok(false);
    }
    let mut target = Target::connect(cluster, None)?;
    let mut share = || {
        let was_needed = target.restore().is_none()
            && Code::of(&mut target, &serving)?.give(&mut target, &serving)?;
        target.commit().map(|()| was_needed)
    };
    share().map_err(|stop| BackupError::NoFunctions(stop.to_string()))
}

/// The scripts and functions of all that serve, but for those whose disks may keep them from answering.
/// It waits for one other than `shards`, unless all are lost.
fn present_code(
    target: &mut Target,
    shards: &[ShardId],
    status: &ClusterStatus,
) -> Result<Code, Stop> {
    let (mut sources, lost) = (target.serving_shards(), lost_shards(status));
    let troubles: [fn(&ShardState) -> bool; 2] = [|it| it.is_read_only, |it| it.is_disk_full];
    for trouble in troubles {
        let is_sound = |it: &ShardId| !is_in_state(status, *it, trouble);
        if sources.iter().any(|it| is_sound(it) && !shards.contains(it)) {
            sources.retain(|it| is_sound(it) || shards.contains(it));
        }
    }
    if sources.iter().all(|it| shards.contains(it)) {
        let may_serve = |it: &ShardId| !shards.contains(it) && !lost.contains(it);
        sources.extend(target.all_shards().into_iter().find(may_serve));
    }
    Code::of(target, &sources)
}

/// Gives restored `shards` the cluster's code. If that has all been lost, every shard gets the backup's.
fn give_code(
    target: &mut Target,
    backups: Code,
    shards: &[ShardId],
    status: &ClusterStatus,
) -> Result<(), Stop> {
    let (present, mut serving) = (present_code(target, shards, status)?, target.serving_shards());
    if !present.is_empty() {
        return present.give(target, shards).map(drop);
    }
    serving.retain(|&it| !is_read_only(status, it));
    serving.extend(shards);
    backups.give(target, &serving).map(drop)
}

/// Replaces the keys of these shards, lost or not, with those that the backup has for their slots.
/// Returns how many those were. `progress` hears how many of its files are done, and of how many.
pub fn restore_shards(
    cluster: &Cluster,
    source: &Source,
    shards: &[ShardId],
    progress: impl FnMut(usize, usize),
) -> Result<usize, BackupError> {
    let status = status(cluster)?;
    let (count, lost) = (status.settings.shards, lost_shards(&status));
    if let Some(&shard) = shards.iter().find(|it| it.index() >= count) {
        return Err(BackupError::NoSuchShard(shard, count));
    }
    let chosen: BTreeSet<_> = shards.iter().copied().collect();
    let is_wanted = |slot| chosen.contains(&shard_of(slot, count));
    let slots = (0..SLOTS as u16).filter(|&slot| is_wanted(slot));
    let files: BTreeSet<_> = slots.map(|slot| shard_of(slot, source.shards())).collect();
    if let Some(&shard) = source.left_out().iter().find(|it| files.contains(it)) {
        return Err(BackupError::LeftOut(shard));
    }
    // The cluster is not closed for what could not finish.
    files.iter().try_for_each(|&file| source.verify(file))?;
    let is_stuck =
        |shard: &ShardId| !status.shards[shard.index()].serves() && !lost.contains(shard);
    let stuck: Vec<_> = shards.iter().copied().filter(is_stuck).collect();
    if !stuck.is_empty() {
        let why = format!("shards {} neither serve nor are known to be lost", runs(&stuck));
        return Err(BackupError::NotServing(why));
    }
    check_writable(&status, &chosen)?;

    let mut target = Target::connect(cluster, Some(RestoreId::of_some_shards(rand::random())))?;
    let in_order = Vec::from_iter(chosen.iter().copied());
    if let Some(unfinished) = target.restore().filter(|it| it.reaches_beyond(&in_order)) {
        return Err(BackupError::RestoringShards(runs(&unfinished.shards)));
    }
    let filled = fill(cluster, &status, &mut target, source, (&in_order, &files), progress);
    filled.map_err(|error| match error {
        BackupError::Partial(why) => BackupError::PartialShards(why),
        error => error,
    })
}

/// A restore writes to the `chosen` shards, and asks one of the others for its code.
fn check_writable(status: &ClusterStatus, chosen: &BTreeSet<ShardId>) -> Result<(), BackupError> {
    let (mut stuck, others): (Vec<_>, Vec<_>) =
        serving_shards(status).into_iter().partition(|it| chosen.contains(it));
    stuck.retain(|&it| is_read_only(status, it));
    if stuck.is_empty() && others.iter().all(|&it| is_read_only(status, it)) {
        stuck = others;
    }
    match stuck.is_empty() {
        true => Ok(()),
        false => Err(BackupError::NotServing(format!("shards {} take no writes", runs(&stuck)))),
    }
}

/// Closes the cluster, gives `shards`, which are in order, their keys from those `files`, and opens it.
fn fill(
    cluster: &Cluster,
    status: &ClusterStatus,
    target: &mut Target,
    source: &Source,
    (shards, files): (&[ShardId], &BTreeSet<ShardId>),
    mut progress: impl FnMut(usize, usize),
) -> Result<usize, BackupError> {
    let count = target.shards();
    let is_wanted = |slot| shards.binary_search(&shard_of(slot, count)).is_ok();
    target.step(RestoreStep::CloseFor(shards.to_vec())).map_err(BackupError::partial)?;
    give_up(cluster, shards).map_err(BackupError::partial)?;
    target.empty(shards).map_err(BackupError::partial)?;
    let (mut keys, mut done, mut code) = (0, 0, Code::default());
    let loaded = source.load_each(files.iter().copied(), |mut store, _| {
        code.add_from(&mut store).map_err(BackupError::partial)?;
        keys += target.write_keys(&store, is_wanted).map_err(BackupError::partial)?;
        done += 1;
        progress(done, files.len());
        Ok(())
    });
    if let Err(BackupError::Archive(why)) = loaded {
        return Err(BackupError::partial(why));
    }
    loaded?;
    let given = match shards.len() == count {
        true => code.restore(target),
        false => give_code(target, code, shards, status),
    };
    given.map_err(BackupError::partial)?;
    target.finish()?;
    Ok(keys)
}

pub(super) fn status(cluster: &Cluster) -> Result<ClusterStatus, BackupError> {
    Admin::new(cluster).status().map_err(|error| BackupError::NotServing(error.to_string()))
}

/// Gives up those of `shards` that are lost, and returns once all of them serve. An order is repeated
/// for as long as its shard is lost, since a leader may die before it has recorded one.
fn give_up(cluster: &Cluster, shards: &[ShardId]) -> Result<(), BackupError> {
    let (admin, mut moved_at) = (Admin::new(cluster), Instant::now());
    let (mut trouble, mut given_up) = (String::new(), BTreeSet::new());
    while moved_at.elapsed() < TIMEOUT {
        match admin.status() {
            Ok(status) => {
                let mut wanted = shards.iter().map(|shard| &status.shards[shard.index()]);
                let serving = serving_shards(&status);
                let Some(out) = wanted.find(|it| !serving.contains(&it.shard)) else {
                    return Ok(());
                };
                trouble = format!("shard {}: {}", out.shard, out.problem.as_deref().unwrap_or(""));
                for shard in lost_shards(&status).into_iter().filter(|it| shards.contains(it)) {
                    if admin.accept(Risk::LostShard(shard)).is_ok() && given_up.insert(shard) {
                        moved_at = Instant::now();
                    }
                }
            }
            Err(error) => trouble = error.to_string(),
        }
        std::thread::sleep(POLL);
    }
    Err(BackupError::NotServing(trouble))
}
