//! A standby: a cluster whose restore goes on, a cut at a time, until it is promoted.
//!
//! [`follow`] sends each cut's effects to the shards that have their keys. The cluster is closed as in
//! any restore, so it expires nothing, and nobody sees it between two cuts. Chains and code are kept
//! aside, and given to the cluster at the end. Where effects cannot lead on, after a gap or a flush of
//! one old shard's slots, it loads the newest cut whole. At its own mark, it opens the cluster.

use std::thread::sleep;
use std::time::{Duration, Instant};

use tidemark_archive::{
    ArchiveError, Arrival, Body, Bucket, CutLabel, Follower, Index, Moment, Url,
};
use tidemark_dpr::ClusterId;
use tidemark_proto::{RestoreId, View};

use super::dividing::send_cut;
use super::notes::{self, Note, Notes, Whole};
use super::restore::{Loaded, close_and_empty};
use super::target::{Stop, Target};
use super::{BackupError, Source};
use crate::Cluster;

const POLL: Duration = Duration::from_millis(100);
/// An archive gets a cut every second, so a follower that has had none for this long says so.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// What [`follow`] has done.
pub enum Progress {
    /// So many shards of a whole cut, of so many.
    Loading(usize, usize),
    Reached(CutLabel),
    /// No cut has followed this one for so long. It goes on waiting, since a standby is for the time
    /// when its source is gone.
    Stalled(CutLabel, Duration),
}

/// Makes a cluster that has no keys a standby of the archive at `url`. Returns the last cut, once the
/// cluster has been promoted and is open.
pub fn follow(
    cluster: &Cluster,
    url: &Url,
    mut progress: impl FnMut(Progress),
) -> Result<CutLabel, BackupError> {
    let url = match url {
        Url::Directory(dir) => Url::Directory(std::path::absolute(dir)?),
        other => other.clone(),
    };
    let index = Index::new(Bucket::open(&url)?);
    let mut visitor = Target::connect(cluster, None)?;
    let (end, own) = (index.end()?, visitor.cluster());
    if end.cluster == own {
        return Err(BackupError::OwnArchive);
    }
    require_no_other_mark(&end.body, own)?;
    if has_opened_without_archive(visitor.view(), end.cluster) {
        return Err(BackupError::OpenWithoutMark(url));
    } else if end.body == (Body::Promoted { by: own }) && !is_being_restored(visitor.view()) {
        return Ok(index.last_cut()?);
    }
    let mut moment = Moment::find(&index, None)?;
    let (id, note) =
        (RestoreId::of_standby(end.cluster, rand::random()), Note::new(url, end.cluster));
    let kept = note.effects(&mut visitor).map_err(BackupError::partial)?;
    drop(visitor);
    let ((mut target, _), mut notes) =
        (close_and_empty(cluster, id, Some(kept))?, Notes::new(note));
    loop {
        let (follower, source) = (Follower::after(&moment), Source::Archive(moment));
        notes.begin_load(&mut target).map_err(BackupError::partial)?;
        let loaded = Loaded::from(&source, &mut target, |target, done| {
            progress(Progress::Loading(done, source.shards()));
            notes.note_work(target)
        })?;
        drop(source);
        target.commit().map_err(BackupError::partial)?;
        let mut following = Following { target: &mut target, notes: &mut notes, loaded, follower };
        if let Some(last) = following.run(&mut progress)? {
            return Ok(last);
        }
        moment = Moment::find(&index, None)?;
        Whole::take(&mut target).map_err(BackupError::partial)?;
        target.empty(&target.all_shards()).map_err(BackupError::partial)?;
    }
}

pub(super) fn is_being_restored(view: &View) -> bool {
    view.closed_by().is_some_and(RestoreId::changes_keys)
}

pub(super) fn has_opened_without_archive(view: &View, source: ClusterId) -> bool {
    let is_it = |id: RestoreId| {
        id == id.taken_over() && id.follows_same_source(RestoreId::of_standby(source, 0))
    };
    !is_being_restored(view) && view.restored.is_some_and(is_it)
}

pub(super) fn require_no_other_mark(end: &Body, own: ClusterId) -> Result<(), BackupError> {
    match end {
        Body::Promoted { by } if *by != own => Err(ArchiveError::PromotedOther.into()),
        _ => Ok(()),
    }
}

struct Following<'a> {
    target: &'a mut Target,
    notes: &'a mut Notes,
    loaded: Loaded,
    follower: Follower,
}

impl Following<'_> {
    /// Returns the last cut once the cluster is open, or `None` if a cut must be loaded whole.
    fn run(
        &mut self,
        progress: &mut impl FnMut(Progress),
    ) -> Result<Option<CutLabel>, BackupError> {
        let (mut noted, mut awaited_since) = (None, None);
        loop {
            let cut = self.follower.cut();
            if noted.replace(cut) != Some(cut) {
                self.notes
                    .note_cut(self.target, cut, &mut self.loaded)
                    .map_err(BackupError::partial)?;
                progress(Progress::Reached(cut));
                awaited_since = Some(Instant::now());
            }
            self.notes.renew(self.target).map_err(BackupError::partial)?;
            match self.follower.poll() {
                Ok(Some(Arrival::Cut(blocks))) if blocks.is_empty() => {}
                Ok(Some(Arrival::Cut(blocks))) => {
                    Whole::take(self.target).map_err(BackupError::partial)?;
                    if !send_cut(&blocks, &mut self.loaded, self.target, |it| {
                        self.notes.note_work(it)
                    })? {
                        return Ok(None);
                    }
                }
                Ok(Some(Arrival::CutAfterGap)) => return Ok(None),
                Ok(Some(Arrival::Promoted { by })) if by == self.target.cluster() => {
                    self.complete().map_err(BackupError::partial)?;
                    return self.target.finish().map(|()| Some(cut));
                }
                Ok(Some(Arrival::Promoted { .. })) => {
                    return Err(ArchiveError::PromotedOther.into());
                }
                Ok(None) | Err(ArchiveError::Store { .. }) => {
                    if awaited_since.take_if(|it| it.elapsed() > STALLED_AFTER).is_some() {
                        progress(Progress::Stalled(cut, STALLED_AFTER));
                    }
                    sleep(POLL);
                }
                Err(error) => return Err(BackupError::partial(error)),
            }
        }
    }

    fn complete(&mut self) -> Result<(), Stop> {
        Whole::take(self.target)?;
        self.loaded.complete(self.target)?;
        notes::delete_all(self.target)
    }
}
