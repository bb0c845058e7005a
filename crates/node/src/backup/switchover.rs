//! Handing the service to a standby, with nothing lost.
//!
//! 1. The old cluster is closed as for a restore, under an id that leaves its archive going.
//! 2. A read on every shard shows that each has stopped, and its commit covers all that was answered.
//! 3. Once the index has a cut that includes that commit, the standby is promoted.
//!
//! Nothing but the closing and the mark is recorded, so after an interruption every step is repeated.
//! The old cluster's leader sees the mark, and closes it for good.
//!
//! An undo may meet a switchover that is still running. So it first closes the cluster under an id of
//! its own, and then takes the index's next number. The switchover chooses its mark's number before it
//! asks the leader whether its id still stands, so either the mark or the reopening happens, and not both.
//! Both use only the archive that is on the cluster's record, which cannot change while it is closed.

use std::thread::sleep;
use std::time::{Duration, Instant};

use tidemark_archive::{ArchiveError, Body, Bucket, CutLabel, Index, Url};
use tidemark_proto::{RestoreId, RestoreStep};

use super::shards::status;
use super::standby::has_opened_without_archive;
use super::target::{Stop, Target};
use super::{BackupError, Standby};
use crate::Cluster;
use crate::admin::Admin;

/// The old cluster is not closed while its archive, or the standby, is so many seconds behind.
const MAX_LAG_S: u64 = 5;
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

/// Returns the last cut once `new` is open with it. `say` hears what it is waiting for.
pub fn switch_over(
    old: &Cluster,
    new: &Cluster,
    mut say: impl FnMut(&str),
) -> Result<CutLabel, BackupError> {
    let url = old.config.archive.as_ref().ok_or(BackupError::NothingToFollow)?;
    let (index, mut standby) = (Index::new(Bucket::open(url)?), Standby::find(new, Some(url))?);
    let mut visitor = Target::connect(old, None)?;
    if standby.source != visitor.cluster() {
        return Err(BackupError::OtherArchive);
    }
    // It is asked again at the end, since an operator may open the standby while this waits.
    let source = standby.source;
    let require_whole =
        || match has_opened_without_archive(Target::connect(new, None)?.view(), source) {
            true => Err(BackupError::NotSwitchedOver(url.clone())),
            false => Ok(()),
        };
    require_whole()?;
    let id = RestoreId::of_switchover(rand::random());
    if !has_mark(&index)? {
        require_recorded(&mut visitor, url)?;
        if let Some(other) = standby.followed.take_if(|it| it.id() != url.id()) {
            return Err(BackupError::OtherUrl(other, url.clone()));
        }
        match visitor.restore() {
            Some(closed) if closed.id.is_of_switchover() => {}
            Some(_) => return Err(BackupError::Restoring),
            None => {
                say("checking that the standby keeps up");
                require_small_lag(old, &mut standby)?;
            }
        }
        let is_writable = index.end().and_then(|end| index.require_appends(end.number));
        let closes_nothing =
            |why| BackupError::TooEarlyToSwitch(format!("the mark could not be written: {why}"));
        is_writable.map_err(|why| {
            if visitor.restore().is_some() { stopped(why) } else { closes_nothing(why) }
        })?;
        say("closing the old cluster");
        let mut target = Target::connect(old, Some(id))?;
        let progress = close(&mut target).map_err(stopped)?;
        require_recorded(&mut target, url).map_err(stopped)?;
        say("archiving its last commits");
        wait_for_cut(old, &index, progress).map_err(stopped)?;
    }
    // The leader refuses this once an undo, or another switchover, has taken the cluster over.
    let is_still_closed = || Admin::new(old).restore(id, RestoreStep::Fill).map_err(stopped);
    say("promoting the standby");
    match standby.promote_if(is_still_closed, |done, shards| {
        say(&format!("restoring {done}/{shards} shards"))
    }) {
        Err(BackupError::NotPromoted(why)) => Err(BackupError::SwitchoverStopped(why)),
        Err(
            error @ (BackupError::SwitchoverStopped(_)
            | BackupError::Archive(ArchiveError::PromotedOther)),
        ) => Err(error),
        Err(other) => Err(stopped(other)),
        Ok(last) => require_whole().map(|()| last),
    }
}

/// Reopens a cluster that a switchover has closed. Says whether it was closed. If its archive `is_lost`,
/// only the operator can know that no standby has been promoted.
pub fn undo_switchover(old: &Cluster, is_lost: bool) -> Result<bool, BackupError> {
    let mut visitor = Target::connect(old, None)?;
    match visitor.restore().map(|it| it.id) {
        Some(RestoreId::REPLACED) => return Err(BackupError::Promoted),
        Some(id) if id.is_of_switchover() => {}
        Some(_) => return Err(BackupError::Restoring),
        None => return Ok(false),
    }
    let index = match own_index(old, &mut visitor) {
        Err(BackupError::NotItsArchive | BackupError::Archive(_)) if is_lost => None,
        Err(BackupError::Archive(error)) => return Err(BackupError::NotUndone(error)),
        other => Some(other?),
    };
    let mut target = Target::connect(old, Some(RestoreId::of_switchover(rand::random())))?;
    target.step(RestoreStep::Close).map_err(stopped)?;
    if let Some(index) = index {
        require_recorded(&mut target, index.bucket().url())?;
        match index.fence() {
            Ok(true) => {}
            Ok(false) => return Err(BackupError::Promoted),
            Err(_) if is_lost => {}
            Err(error) => return Err(BackupError::NotUndone(error)),
        }
    }
    target.step(RestoreStep::Open).map(|()| true).map_err(stopped)
}

/// The config's index, if it is the one on this cluster's record, and has the last cut that the leader knows of.
fn own_index(old: &Cluster, visitor: &mut Target) -> Result<Index, BackupError> {
    let url = old.config.archive.as_ref().ok_or(BackupError::NotItsArchive)?;
    let index = Index::new(Bucket::open(url)?);
    let end = index.end().map(|it| (it.cluster == visitor.cluster(), it.body));
    // A mark counts wherever the archive has been moved to.
    if let Ok((true, Body::Promoted { .. })) = end {
        return Err(BackupError::Promoted);
    }
    require_recorded(visitor, url)?;
    let has_cut = match status(old)?.archive.and_then(|it| it.cut) {
        Some((number, time)) => index.get(number)?.is_some_and(|it| it.time == time),
        None => true,
    };
    if has_cut && end?.0 { Ok(index) } else { Err(BackupError::NotItsArchive) }
}

fn require_recorded(cluster: &mut Target, url: &Url) -> Result<(), BackupError> {
    cluster.view().archives_to(url.id()).then_some(()).ok_or(BackupError::NotItsArchive)
}

fn stopped(why: impl ToString) -> BackupError {
    BackupError::SwitchoverStopped(why.to_string())
}

fn has_mark(index: &Index) -> Result<bool, BackupError> {
    Ok(matches!(index.end()?.body, Body::Promoted { .. }))
}

fn require_small_lag(old: &Cluster, standby: &mut Standby) -> Result<(), BackupError> {
    let followed = standby.followed_cut();
    let status = status(old)?;
    let archive = status.archive.ok_or(BackupError::NothingToFollow)?;
    let newest = archive.cut.map_or(0, |(number, _)| number);
    let why = match (archive.problem, followed) {
        (Some(problem), _) => format!("its archive falls behind: {problem}"),
        _ if archive.lag.as_secs() >= MAX_LAG_S => "its archive is behind".into(),
        _ if !status.shards.iter().all(|it| it.serves()) => "some shards do not serve".into(),
        (_, None) => {
            "no `tidemark restore --follow` keeps the standby at a cut of its archive".into()
        }
        (_, Some(0)) => "the standby is still loading".into(),
        (_, Some(cut)) if cut + MAX_LAG_S <= newest => {
            format!("the standby is {} cuts behind", newest - cut)
        }
        _ => return Ok(()),
    };
    Err(BackupError::TooEarlyToSwitch(why))
}

/// Returns how far the cluster has got, once all that it has answered is committed.
fn close(target: &mut Target) -> Result<u64, Stop> {
    target.step(RestoreStep::Close)?;
    target.on_every_shard(&[b"DBSIZE"])?;
    target.commit()?;
    Ok(target.view().point().progress)
}

/// The leader's status shows that the index is of its own history, since it adds to no other.
fn wait_for_cut(old: &Cluster, index: &Index, progress: u64) -> Result<(), BackupError> {
    let (give_up_at, mut read) = (Instant::now() + TIMEOUT, 0);
    loop {
        let archive = status(old).ok().and_then(|it| it.archive).filter(|it| it.problem.is_none());
        if let Some((number, _)) = archive.and_then(|it| it.cut).filter(|it| it.0 > read) {
            let entry = index.get(number)?;
            let cut = entry.as_ref().and_then(|it| it.cut());
            if cut.is_some_and(|it| it.resume.point.progress >= progress) {
                return Ok(());
            }
            read = number;
        }
        if Instant::now() > give_up_at {
            return Err(BackupError::NotServing("its archive does not catch up".into()));
        }
        sleep(POLL);
    }
}
