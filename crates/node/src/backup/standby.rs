//! A standby: a cluster whose restore goes on, a cut at a time, until it is promoted.
//!
//! [`follow`] sends each cut's effects to the shards that have their keys. The cluster is closed as in
//! any restore, so it expires nothing, and nobody sees it between two cuts. Chains and code are kept
//! in the follower's memory, and given to the cluster at the end. Where effects cannot lead on, after a
//! gap or a flush of one old shard's slots, it loads the newest cut whole.
//!
//! [`Standby::promote`] ends the index with a mark. The follower reaches that, and opens the cluster.
//! If it has died, `promote` restores the last cut itself. The two meet at a [`Note`] in the cluster.

use std::thread::sleep;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidemark_archive::{
    ArchiveError, Arrival, Body, Bucket, CutLabel, Follower, Index, Moment, Url,
};
use tidemark_command::{Reply, shard_of, slot_of};
use tidemark_dpr::{ClusterId, ShardId, WallTime};
use tidemark_store::{Changes, Store};

use super::code::execute;
use super::dividing::send_cut;
use super::restore::{Loaded, close_and_empty};
use super::target::{Stop, Target};
use super::{BackupError, Source, restore};
use crate::Cluster;

const POLL: Duration = Duration::from_millis(100);
const NOTE_EVERY: Duration = Duration::from_millis(250);
/// A follower whose note has not changed for this long is taken for dead. A mistake costs only time.
const SILENCE: Duration = Duration::from_secs(5);
/// An archive gets a cut every second, so a follower that has had none for this long says so.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// What a follower keeps in one key of its cluster, and deletes before it opens that.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Note {
    url: Url,
    source: ClusterId,
    /// The last that it has applied, or 0 while it loads one whole.
    cut: u64,
    /// That cut's. An index that has lost its end uses the numbers again.
    #[serde(default)]
    time: WallTime,
    /// How often it has been written.
    count: u64,
}

impl Note {
    fn is_within(&self, index: &Index) -> bool {
        let has_cut = || matches!(index.get(self.cut), Ok(Some(it)) if it.time == self.time);
        self.url.id() == index.bucket().url().id() && (self.cut == 0 || has_cut())
    }
}

/// The restore's id is random, so no client has this key.
fn note_key(target: &Target) -> (ShardId, Vec<u8>) {
    let key = format!("tidemark:standby:{:016x}", target.id().0).into_bytes();
    (shard_of(slot_of(&key), target.shards()), key)
}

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
    let mut moment = Moment::find(&index, None)?;
    let own = Target::connect(cluster, None)?.cluster();
    if moment.cluster() == own {
        return Err(BackupError::OwnArchive);
    }
    require_no_other_mark(&index, own)?;
    let (mut target, _) = close_and_empty(cluster)?;
    let note = Note { url, source: moment.cluster(), cut: 0, time: WallTime::default(), count: 0 };
    let mut notes = Notes { note, written_at: None };
    loop {
        let (follower, source) = (Follower::after(&moment), Source::Archive(moment));
        (notes.note.cut, notes.written_at) = (0, None);
        notes.renew(&mut target).map_err(BackupError::partial)?;
        let loaded = Loaded::from(&source, &mut target, |target, done| {
            progress(Progress::Loading(done, source.shards()));
            notes.renew(target)
        })?;
        drop(source);
        let mut following = Following { target: &mut target, notes: &mut notes, loaded, follower };
        if let Some(last) = following.run(&mut progress)? {
            return Ok(last);
        }
        moment = Moment::find(&index, None)?;
        target.empty(&target.all_shards()).map_err(BackupError::partial)?;
    }
}

fn require_no_other_mark(index: &Index, own: ClusterId) -> Result<(), BackupError> {
    match index.end()?.body {
        Body::Promoted { by } if by != own => Err(ArchiveError::PromotedOther.into()),
        _ => Ok(()),
    }
}

struct Notes {
    note: Note,
    written_at: Option<Instant>,
}

impl Notes {
    fn renew(&mut self, target: &mut Target) -> Result<(), Stop> {
        if self.written_at.is_some_and(|at| at.elapsed() < NOTE_EVERY) {
            return Ok(());
        }
        (self.note.count, self.written_at) = (self.note.count + 1, Some(Instant::now()));
        let text = serde_json::to_vec(&self.note).expect("plain data");
        // As an effect, since a command would be refused at the memory limit.
        let ((shard, key), mut changes) = (note_key(target), Changes::default());
        execute(&mut Store::new(0), &[b"SET", &key, &text], &mut changes)?;
        target.write_effects(shard, &mut changes.seal().0)?;
        target.flush()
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
        let mut awaited_since = None;
        loop {
            let cut = self.follower.cut();
            if std::mem::replace(&mut self.notes.note.cut, cut.number) != cut.number {
                (self.notes.note.time, self.notes.written_at) = (cut.time, None);
                progress(Progress::Reached(cut));
                awaited_since = Some(Instant::now());
            }
            self.notes.renew(self.target).map_err(BackupError::partial)?;
            match self.follower.poll() {
                Ok(Some(Arrival::Cut(blocks))) => {
                    if !send_cut(&blocks, &mut self.loaded, self.target, |it| self.notes.renew(it))?
                    {
                        return Ok(None);
                    }
                }
                Ok(Some(Arrival::CutAfterGap)) => return Ok(None),
                Ok(Some(Arrival::Promoted { by })) if by == self.target.cluster() => {
                    return self.open().map(|()| Some(cut));
                }
                Ok(Some(Arrival::Promoted { .. })) => {
                    return Err(ArchiveError::PromotedOther.into());
                }
                Ok(None) => {
                    if awaited_since.take_if(|it| it.elapsed() > STALLED_AFTER).is_some() {
                        progress(Progress::Stalled(cut, STALLED_AFTER));
                    }
                    sleep(POLL);
                }
                Err(error) => return Err(BackupError::partial(error)),
            }
        }
    }

    fn open(&mut self) -> Result<(), BackupError> {
        self.loaded.complete(self.target).map_err(BackupError::partial)?;
        let (shard, key) = note_key(self.target);
        self.target.call(shard, &[b"DEL", &key]).map_err(BackupError::partial)?;
        self.target.finish()
    }
}

/// A standby, as another process than its follower sees it.
pub struct Standby<'a> {
    cluster: &'a Cluster,
    index: Index,
    /// The cluster whose archive it follows.
    pub source: ClusterId,
    /// Where its follower reads that, if it has left a note.
    pub followed: Option<Url>,
    /// As the follower's restore, unless the cluster has been promoted and is open.
    follower: Option<Target>,
    own: ClusterId,
}

impl<'a> Standby<'a> {
    /// Without a `url` it takes the follower's. With one, it also finds a cluster that has been promoted
    /// from there, or whose follower has left no note.
    pub fn find(cluster: &'a Cluster, url: Option<&Url>) -> Result<Standby<'a>, BackupError> {
        let mut visitor = Target::connect(cluster, None)?;
        let restore = visitor.restore().filter(|it| it.is_filling);
        let mut follower = restore.map(|it| Target::connect(cluster, Some(it.id))).transpose()?;
        let note = follower.as_mut().map_or(Ok(None), read_note);
        let note = note.map_err(|stop| BackupError::NotServing(stop.to_string()))?;
        let url = match (url, &note, &follower) {
            (Some(url), ..) | (None, Some(Note { url, .. }), _) => url,
            (None, None, Some(_)) => return Err(BackupError::UnknownArchive),
            (None, None, None) => return Err(BackupError::NoStandby),
        };
        let index = Index::new(Bucket::open(url)?);
        let (end, own) = (index.end()?, visitor.cluster());
        if note.as_ref().is_some_and(|it| it.source != end.cluster) {
            return Err(BackupError::OtherArchive);
        } else if follower.is_none() && end.body != (Body::Promoted { by: own }) {
            return Err(BackupError::NoStandby);
        }
        require_no_other_mark(&index, own)?;
        let followed = note.map(|it| it.url);
        Ok(Standby { cluster, index, source: end.cluster, followed, follower, own })
    }

    /// Waits for its follower's next note, and gives the number of the cut that it has applied, or 0.
    /// `None` if no follower runs, or only one that is not at a cut of this index, and so may never meet its mark.
    pub fn followed_cut(&mut self) -> Option<u64> {
        let target = self.follower.as_mut()?;
        let (first, began) = (read_note(target).ok()?, Instant::now());
        while began.elapsed() < SILENCE {
            sleep(POLL / 4);
            // It fails once the cluster has opened, and the note is absent just before.
            match read_note(target).ok()? {
                Some(note) if Some(&note) != first.as_ref() => {
                    return note.is_within(&self.index).then_some(note.cut);
                }
                _ => {}
            }
        }
        None
    }

    /// Ends the archive, and returns its last cut once the cluster is open with that. It may be repeated.
    /// `progress` hears only of a restore that it has to do itself.
    pub fn promote(self, progress: impl FnMut(usize, usize)) -> Result<CutLabel, BackupError> {
        self.promote_if(|| Ok(()), progress)
    }

    /// The same, but `allow` is asked just before each try at the mark.
    pub(super) fn promote_if(
        mut self,
        allow: impl FnMut() -> Result<(), BackupError>,
        progress: impl FnMut(usize, usize),
    ) -> Result<CutLabel, BackupError> {
        let may_be_followed = match self.index.end()?.body {
            Body::Promoted { .. } => true,
            _ => self.require_loadable()?,
        };
        let last = self.index.promote(self.own, allow)?;
        while may_be_followed && self.followed_cut().is_some() {}
        let is_open =
            |it: &Self| Target::connect(it.cluster, None).map(|mut it| it.restore().is_none());
        if self.follower.is_none() || is_open(&self)? {
            return Ok(last);
        }
        tracing::info!("no `restore --follow` runs, so the last cut is loaded whole");
        let source = self.last_cut()?;
        match restore(self.cluster, &source, progress) {
            // The follower was only slow.
            Err(BackupError::ClusterInUse) if is_open(&self)? => Ok(last),
            other => other.map(|_| last),
        }
    }

    /// The mark closes the old cluster, so it waits until the follower has applied the cut that is last
    /// now. Returns false if no follower runs, and it has read that cut itself.
    fn require_loadable(&mut self) -> Result<bool, BackupError> {
        let wanted = self.index.last_cut()?.number;
        while let Some(cut) = self.followed_cut() {
            if cut >= wanted {
                return Ok(true);
            }
        }
        let source = self.last_cut()?;
        let verified = ShardId::all(source.shards()).try_for_each(|shard| source.verify(shard));
        verified.map(|()| false).map_err(|error| BackupError::NotPromoted(error.to_string()))
    }

    fn last_cut(&self) -> Result<Source, BackupError> {
        Ok(Source::Archive(Moment::find(&self.index, None)?))
    }
}

fn read_note(target: &mut Target) -> Result<Option<Note>, Stop> {
    let (shard, key) = note_key(target);
    let Reply::Bulk(text) = target.call(shard, &[b"GET", &key])? else { return Ok(None) };
    Ok(serde_json::from_slice(&text).ok())
}
