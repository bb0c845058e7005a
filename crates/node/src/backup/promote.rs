//! Opening a standby, from another process than its follower.
//!
//! [`Standby::promote`] ends the index with a mark. The follower reaches that, and opens the cluster.
//! If it has died or lost the store, `promote` becomes the follower. The two meet at the cluster's
//! [notes](super::notes). If the archive is lost, [`open_without_archive`] goes by those alone.

use std::sync::mpsc::channel;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tidemark_archive::{ArchiveError, Body, Bucket, CutLabel, Index, Moment, Url};
use tidemark_coordinator::STANDSTILL;
use tidemark_dpr::{ClusterId, ShardId};
use tidemark_proto::RestoreStep;

use super::notes::{self, Note, StepNotes, Whole};
use super::standby::{has_opened_without_archive, is_being_restored, require_no_other_mark};
use super::target::{Stop, Target};
use super::{BackupError, Progress, Source, follow};
use crate::Cluster;

const POLL: Duration = Duration::from_millis(25);
/// A follower that shows no work for this long is taken for dead. A mistake costs only time.
const SILENCE: Duration = Duration::from_secs(5);
/// A source that adds no cut for this long is taken for dead. If it has only stood still, it looks for
/// the mark before it serves again.
const SOURCE_SILENCE: Duration = STANDSTILL.saturating_add(Duration::from_secs(1));
/// How long an archive that is said to be lost has to show that it is not.
const LOST_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Standby<'a> {
    cluster: &'a Cluster,
    index: Index,
    /// The cluster whose archive it follows.
    pub source: ClusterId,
    /// Where its follower reads that, if it has left a note.
    pub followed: Option<Url>,
    /// Whether it is open, and was opened without this archive.
    pub has_opened_without_archive: bool,
    /// As the follower's restore, unless the cluster has been promoted and is open.
    follower: Option<Target>,
    own: ClusterId,
}

impl<'a> Standby<'a> {
    /// Without a `url` it takes the follower's. With one, it also finds a cluster that has been promoted
    /// from there, or whose follower has left no note.
    pub fn find(cluster: &'a Cluster, url: Option<&Url>) -> Result<Standby<'a>, BackupError> {
        let mut visitor = Target::connect(cluster, None)?;
        let mut follower = as_follower(cluster, &mut visitor)?;
        let note = follower.as_mut().map_or(Ok(None), Note::read).map_err(not_serving)?;
        let url = match (url, &note, &follower) {
            (Some(url), ..) | (None, Some(Note { url, .. }), _) => url,
            (None, None, Some(_)) => return Err(BackupError::UnknownArchive),
            (None, None, None) => return Err(BackupError::NoStandby),
        };
        let unreadable = |error| match follower.is_some() {
            true => BackupError::ArchiveAway(error),
            false => error.into(),
        };
        let index = Index::new(Bucket::open(url).map_err(unreadable)?);
        let (end, own) = (index.end().map_err(unreadable)?, visitor.cluster());
        let has_opened_without_archive = has_opened_without_archive(visitor.view(), end.cluster);
        if note.as_ref().is_some_and(|it| it.source != end.cluster) {
            return Err(BackupError::OtherArchive);
        } else if follower.is_none()
            && end.body != (Body::Promoted { by: own })
            && !has_opened_without_archive
        {
            return Err(BackupError::NoStandby);
        }
        require_no_other_mark(&end.body, own)?;
        let (source, followed) = (end.cluster, note.map(|it| it.url));
        Ok(Standby { cluster, index, source, followed, has_opened_without_archive, follower, own })
    }

    /// Waits for its follower's next note, and gives the number of the cut that it has applied, or 0.
    /// `None` if no follower runs, or only one that is not at a cut of this index, and so may never meet its mark.
    pub fn followed_cut(&mut self) -> Option<u64> {
        self.next_note(|it| it.count)
    }

    /// The same, once `sign` has changed.
    fn next_note(&mut self, sign: impl Fn(&Note) -> u64) -> Option<u64> {
        let target = self.follower.as_mut()?;
        let (first, began) = (Note::read(target).ok()?.as_ref().map(&sign), Instant::now());
        while began.elapsed() < SILENCE {
            sleep(POLL);
            // It fails once the cluster has opened, and the note is absent just before.
            if let Some(note) = Note::read(target).ok()?.filter(|it| Some(sign(it)) != first) {
                return note.is_within(&self.index).then_some(note.cut);
            }
        }
        None
    }

    /// Ends the archive, and returns its last cut once the cluster is open with that. It may be repeated.
    /// It refuses while the source adds cuts, unless it `may_close_source`. `progress` hears only of a
    /// load that it has to do itself.
    pub fn promote(
        self,
        may_close_source: bool,
        progress: impl FnMut(usize, usize),
    ) -> Result<CutLabel, BackupError> {
        if !may_close_source {
            require_silent_source(&self.index)?;
        }
        self.promote_if(|| Ok(()), progress)
    }

    /// The same, but `allow` is asked just before each try at the mark.
    pub(super) fn promote_if(
        mut self,
        allow: impl FnMut() -> Result<(), BackupError>,
        mut progress: impl FnMut(usize, usize),
    ) -> Result<CutLabel, BackupError> {
        let may_be_followed = match self.index.end()?.body {
            Body::Promoted { .. } => true,
            _ => self.follower.is_some() && self.require_loadable()?,
        };
        let last = self.index.promote(self.own, allow)?;
        while may_be_followed && self.next_note(|it| it.work).is_some() {}
        let is_open =
            || Target::connect(self.cluster, None).map(|mut it| !is_being_restored(it.view()));
        if self.follower.is_none() || is_open()? {
            return Ok(last);
        }
        tracing::info!("no `restore --follow` keeps up, so the last cut is loaded whole");
        let followed = follow(self.cluster, self.index.bucket().url(), |it| {
            if let Progress::Loading(done, shards) = it {
                progress(done, shards);
            }
        });
        match followed {
            // The follower was only slow.
            Err(_) if is_open()? => Ok(last),
            other => other,
        }
    }

    /// The mark closes the old cluster, so it waits until the follower has applied the cut that is last
    /// now. Returns false if no follower gets there, and it has read that cut itself.
    fn require_loadable(&mut self) -> Result<bool, BackupError> {
        let wanted = self.index.last_cut()?.number;
        let mut followed = self.followed_cut();
        while let Some(cut) = followed {
            if cut >= wanted {
                return Ok(true);
            }
            // A follower that has lost the store goes on writing its note.
            followed = self.next_note(|it| if it.cut >= wanted { it.count } else { it.work });
        }
        let verified =
            Moment::find(&self.index, None).map_err(BackupError::from).and_then(|moment| {
                let source = Source::Archive(moment);
                ShardId::all(source.shards()).try_for_each(|shard| source.verify(shard))
            });
        verified.map(|()| false).map_err(|error| BackupError::NotPromoted(error.to_string()))
    }
}

fn as_follower(cluster: &Cluster, visitor: &mut Target) -> Result<Option<Target>, BackupError> {
    let restore = visitor.restore().filter(|it| it.is_filling);
    restore.map(|it| Target::connect(cluster, Some(it.id))).transpose()
}

fn not_serving(stop: Stop) -> BackupError {
    BackupError::NotServing(stop.to_string())
}

/// No clock is compared with the source's. One entry may have been on its way when that died.
fn require_silent_source(index: &Index) -> Result<(), BackupError> {
    let mut end = index.end()?;
    let (first, mut grown_at) = (end.number, Instant::now());
    while !matches!(end.body, Body::Promoted { .. }) {
        if end.number > first + 1 {
            return Err(BackupError::SourceServes(end.label()));
        }
        sleep(4 * POLL);
        // A late reply shows only that there was no entry when it was asked for.
        let silence = grown_at.elapsed();
        match index.get(end.number + 1)? {
            Some(next) => (end, grown_at) = (next, Instant::now()),
            None if silence >= SOURCE_SILENCE => break,
            None => {}
        }
    }
    Ok(())
}

/// What a standby that was opened without its archive has.
pub enum Opened {
    At(CutLabel),
    Torn,
    /// An earlier run had done all but open it, and has deleted the note of its cut.
    AsPrepared,
}

/// Opens a standby with the keys that it has, and gives their cut. No mark is made, so nothing closes
/// the source. If they are of no one cut it refuses, unless it `may_be_torn`.
pub fn open_without_archive(
    cluster: &Cluster,
    may_close_source: bool,
    may_be_torn: bool,
) -> Result<Opened, BackupError> {
    let mut visitor = Target::connect(cluster, None)?;
    let follower = as_follower(cluster, &mut visitor)?.filter(|it| it.id().is_of_standby());
    let mut follower = follower.ok_or(BackupError::NoStandby)?;
    if let Some(note) = Note::read(&mut follower).map_err(not_serving)? {
        require_no_objection(note.url, visitor.cluster(), may_close_source)?;
    } else if follower.id() == follower.id().taken_over() {
        complete(&mut follower, false).map_err(BackupError::partial)?;
        return follower.finish().map(|()| Opened::AsPrepared);
    }
    if await_rest(&mut follower)?.is_none() && !may_be_torn {
        return Err(BackupError::Torn);
    }
    let mut target = Target::connect(cluster, Some(follower.id().taken_over()))?;
    target.step(RestoreStep::Close).map_err(BackupError::partial)?;
    let cut = Whole::read(&mut target).map_err(BackupError::partial)?;
    if cut.is_none() && !may_be_torn {
        return Err(BackupError::Torn);
    }
    complete(&mut target, cut.is_some()).map_err(BackupError::partial)?;
    target.finish().map(|()| cut.map_or(Opened::Torn, Opened::At))
}

/// An archive that answers after all may show another standby's mark, or a source that serves.
fn require_no_objection(
    url: Url,
    own: ClusterId,
    may_close_source: bool,
) -> Result<(), BackupError> {
    let (answer, answers) = channel();
    std::thread::spawn(move || {
        let check = || {
            let index = Index::new(Bucket::open(&url)?.reporting_failures());
            require_no_other_mark(&index.end()?.body, own)?;
            if may_close_source { Ok(()) } else { require_silent_source(&index) }
        };
        // It fails only if that has taken too long.
        let _ = answer.send(check());
    });
    match answers.recv_timeout(LOST_ARCHIVE_TIMEOUT) {
        Ok(Err(
            error @ (BackupError::SourceServes(_)
            | BackupError::Archive(ArchiveError::PromotedOther)),
        )) => Err(error),
        _ => Ok(()),
    }
}

/// Waits until the follower has applied all that it could read, and gives the cut if the keys are whole.
fn await_rest(follower: &mut Target) -> Result<Option<CutLabel>, BackupError> {
    let (began, mut last, mut changed_at) = (Instant::now(), None, Instant::now());
    loop {
        let work = Note::read(follower).map_err(not_serving)?.map(|it| it.work);
        let cut = Whole::read(follower).map_err(not_serving)?;
        if last.replace((work, cut)) != Some((work, cut)) {
            changed_at = Instant::now();
        } else if changed_at.elapsed() >= if cut.is_some() { SILENCE / 2 } else { SILENCE } {
            return Ok(cut);
        }
        if began.elapsed() > 6 * SILENCE {
            return Err(BackupError::StillFollowing);
        }
        sleep(4 * POLL);
    }
}

/// It may be interrupted anywhere, and run again.
fn complete(target: &mut Target, is_whole: bool) -> Result<(), Stop> {
    if let Some(code) = notes::saved_code(target)? {
        code.restore(target)?;
    }
    let steps = StepNotes::of(target);
    if is_whole && !notes::saved_chains(target)?.is_empty() {
        steps.permit(target)?;
        // They are read again, since another run may have ended them and deleted their results.
        super::chains::settle(&notes::saved_chains(target)?, target, Some(&steps))?;
    }
    steps.delete(target)?;
    notes::delete_all(target)
}
