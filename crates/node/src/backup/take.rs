//! Taking a backup. Every worker is read at once, and each worker's shards one after another.
//!
//! A tap outlasts a rollback: it says which version was kept, and what may show a later one is cut
//! off the shard's file. A shard that changes hands, or whose link breaks, has a gap in its run of
//! versions. That is not patched up: the shard is read again from nothing, on a new link.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use tidemark_archive::{Bucket, Url};
use tidemark_dpr::{Cut, Epoch, ShardId, Version, WorldLine};
use tidemark_proto::{BackupAsk, BackupPart, Link};

use super::BackupError::{self, GivenUp, Interrupted};
use super::files::{CHUNK, Manifest, ShardFile, claim_directory, make_empty_directory};
use super::net::{Arrival, IDLE_WAIT, Net, TIMEOUT, UNCONFIRMED};
use super::remote;
use crate::Cluster;

/// At the whole backup, and at one shard while it stays in the same hands.
const MAX_ATTEMPTS: usize = 5;
/// Of one shard, in any hands. A worker that dies whenever it is read must not be read for ever.
const MAX_READS: usize = 100;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How many steps of a snapshot a worker may be asked for at once. Requests wait behind them.
const MAX_STEPS_ASKED: usize = 4;
/// The rate is set aside while the blocks so far exceed twice the chunks by this much. Otherwise
/// the backup could be nearly all log, or never overtake data that grows.
const MAX_EXCESS_BLOCK_BYTES: usize = 16 << 20;
/// Each request is then for this many steps.
const STEPS_WHEN_LATE: u8 = 32;
const NO_ANSWER: &str = "a worker has stopped answering";
const HUNG_UP: &str = "a worker died, or cut off a backup that fell behind its writes";

/// Like [`take`], to a directory or to S3. For S3, `progress` then counts the shards again as they are sent.
pub fn take_to(
    cluster: &Cluster,
    url: &Url,
    left_out: &[ShardId],
    bytes_per_s: u64,
    mut progress: impl FnMut(usize, usize),
) -> Result<Manifest, BackupError> {
    if let Url::Directory(dir) = url {
        return take(cluster, dir, left_out, bytes_per_s, progress);
    }
    let (bucket, dir) = (Bucket::open(url)?, remote::temporary_directory()?);
    remote::require_empty(&bucket)?;
    let manifest = take(cluster, dir.path(), left_out, bytes_per_s, &mut progress)?;
    remote::upload(dir.path(), &manifest, &bucket, progress).map(|()| manifest)
}

/// Writes a backup to `dir`, which must be empty. Each worker's snapshots are read at no more than
/// `bytes_per_s`, unless the writes outrun that. `progress` hears how many shards' snapshots have ended, and of how many.
/// The shards that are `left_out` get empty files, and need not serve.
pub fn take(
    cluster: &Cluster,
    dir: &Path,
    left_out: &[ShardId],
    bytes_per_s: u64,
    mut progress: impl FnMut(usize, usize),
) -> Result<Manifest, BackupError> {
    make_empty_directory(dir)?;
    // No wait would bring these back.
    let mut lost = super::shards::status(cluster).map_or(Vec::new(), |it| super::lost_shards(&it));
    lost.retain(|shard| !left_out.contains(shard));
    if !lost.is_empty() {
        return Err(BackupError::out_of_service(lost, left_out));
    }
    let mut attempts = 0;
    loop {
        attempts += 1;
        let net = Net::subscribe(cluster, left_out)?;
        let count = net.view().settings.shards;
        if let Some(&shard) = left_out.iter().find(|it| it.index() >= count) {
            return Err(BackupError::NoSuchShard(shard, count));
        }
        // No sooner, so that a backup which cannot begin leaves the directory fit for another.
        if attempts == 1 {
            claim_directory(dir)?;
        }
        let attempt = Attempt::new(net, dir, left_out, bytes_per_s)
            .and_then(|attempt| attempt.run(&mut progress));
        match attempt {
            Err(Interrupted(why)) if attempts < MAX_ATTEMPTS => {
                tracing::warn!("starting the backup again, because {why}");
                std::thread::sleep(RETRY_PAUSE);
            }
            result => return result,
        }
    }
}

/// One link to a worker.
struct Source {
    /// Its shards whose snapshots have not ended. The first is being read.
    unread: VecDeque<ShardId>,
    has_answered: bool,
    steps_asked: usize,
    ask_at: Instant,
    unacknowledged_bytes: usize,
    /// The pieces so far of its next chunk or block.
    pieces: Vec<u8>,
}

/// One reading of one shard.
struct Tap {
    link: Link,
    /// The one that the file's records belong to, once the tap has been asked for.
    worldline: Option<WorldLine>,
    /// The newest version whose writes its snapshot may show, once that has ended.
    end: Option<Version>,
    /// How many times `Finish` is yet to be answered.
    unfinished: usize,
}

struct Tapped {
    tap: Option<Tap>,
    /// It then never has one.
    is_left_out: bool,
    /// That of the latest tap.
    epoch: Epoch,
    file: ShardFile,
    /// How many readings have failed in this epoch, and in all.
    failures_in_epoch: usize,
    failures: usize,
}

struct Attempt<'a> {
    net: Net,
    dir: &'a Path,
    sources: BTreeMap<Link, Source>,
    shards: Vec<Tapped>,
    /// When to tap the shards that have no tap, if there are any.
    tap_at: Option<Instant>,
    /// Whether a tap has been lost since the cut was chosen.
    is_cut_void: bool,
    bytes_per_s: u64,
    chunk_bytes: usize,
    block_bytes: usize,
    moved_at: Instant,
}

impl<'a> Attempt<'a> {
    fn new(
        net: Net,
        dir: &'a Path,
        left_out: &[ShardId],
        bytes_per_s: u64,
    ) -> Result<Self, BackupError> {
        let view = net.view();
        if view.restore.is_some() {
            return Err(BackupError::Restoring);
        }
        let mut shards = Vec::new();
        for (shard, placement) in ShardId::all(view.settings.shards).zip(&view.layout.shards) {
            let (epoch, file) = (placement.epoch, ShardFile::create(dir, shard)?);
            let is_left_out = left_out.contains(&shard);
            shards.push(Tapped {
                tap: None,
                is_left_out,
                epoch,
                file,
                failures_in_epoch: 0,
                failures: 0,
            });
        }
        Ok(Attempt {
            net,
            dir,
            sources: BTreeMap::new(),
            shards,
            tap_at: Some(Instant::now()),
            is_cut_void: false,
            bytes_per_s,
            chunk_bytes: 0,
            block_bytes: 0,
            moved_at: Instant::now(),
        })
    }

    fn run(mut self, progress: &mut impl FnMut(usize, usize)) -> Result<Manifest, BackupError> {
        let (cut, taken_at) = loop {
            while !self.is_covered() {
                let has_ended = self.ended() == self.shards.len();
                self.turn(if has_ended { "nothing is being committed" } else { NO_ANSWER })?;
                progress(self.ended(), self.shards.len());
            }
            // The manifest says as of when this is committed, and the feed may have died on the way.
            let taken_at = SystemTime::now();
            self.net.ask_to_confirm();
            while !self.net.is_confirmed() {
                self.turn(UNCONFIRMED)?;
            }
            if let Some(cut) = self.finish()? {
                break (cut, taken_at);
            }
        };
        drop(self.net);
        let all = ShardId::all(self.shards.len()).zip(&self.shards);
        let left_out = all.filter(|(_, it)| it.is_left_out).map(|(shard, _)| shard).collect();
        let files = self.shards.into_iter().zip(cut.versions());
        let entries = files.map(|(tapped, &version)| tapped.file.finish(version));
        let taken_at = humantime::format_rfc3339_millis(taken_at).to_string();
        Manifest::write(self.dir, taken_at, entries.collect::<Result<_, _>>()?, left_out)
    }

    /// Returns the view's cut once the files have all of it, unless a tap fails first. No later
    /// rollback goes below it, so none takes anything from the files that it needs.
    fn finish(&mut self) -> Result<Option<Cut>, BackupError> {
        if !self.is_covered() {
            return Ok(None);
        }
        let cut = self.net.view().frontier.cut.clone();
        self.is_cut_void = false;
        // Whatever is in the cut was sealed before this is asked, so it comes ahead of the answer.
        for (shard, tapped) in ShardId::all(cut.shards()).zip(&mut self.shards) {
            let Some(tap) = &mut tapped.tap else { continue };
            tap.unfinished += 1;
            self.net.ask(tap.link, BackupAsk::Finish(shard));
        }
        while !self.is_cut_void && self.taps().any(|tap| tap.unfinished > 0) {
            self.turn(NO_ANSWER)?;
        }
        Ok((!self.is_cut_void).then_some(cut))
    }

    fn taps(&self) -> impl Iterator<Item = &Tap> {
        self.shards.iter().filter_map(|tapped| tapped.tap.as_ref())
    }

    fn ended(&self) -> usize {
        self.taps().filter(|tap| tap.end.is_some()).count()
            + self.shards.iter().filter(|it| it.is_left_out).count()
    }

    /// Versions are numbered again after a rollback, so a tap must be in the cut's world-line. It
    /// gives whole versions, so a cut that holds a shard inside one will not do.
    fn is_covered(&self) -> bool {
        let frontier = &self.net.view().frontier;
        frontier.cut.held().len() == 0
            && self.shards.iter().zip(frontier.cut.versions()).all(|(tapped, &committed)| {
                let tap = tapped.tap.as_ref().filter(|it| it.worldline == Some(frontier.worldline));
                tapped.is_left_out
                    || tap.and_then(|tap| tap.end).is_some_and(|end| end <= committed)
            })
    }

    fn turn(&mut self, if_stuck: &str) -> Result<(), BackupError> {
        if self.moved_at.elapsed() > TIMEOUT {
            return Err(Interrupted(if_stuck.to_owned()));
        }
        if self.tap_at.is_some_and(|at| at <= Instant::now()) {
            self.tap_the_rest();
        }
        let (timeout, revision) = (self.ask_for_more(), self.net.view().revision);
        for (link, arrival) in self.net.turn(timeout)? {
            let Some(source) = self.sources.get_mut(&link) else { continue };
            source.has_answered |= !matches!(arrival, Arrival::Closed);
            match arrival {
                Arrival::Part(shard, part) => self.handle_part(link, shard, part)?,
                Arrival::Refused(why) => self.lose_source(link, &why)?,
                Arrival::Closed => self.lose_source(link, HUNG_UP)?,
            }
        }
        if self.net.view().revision != revision { self.follow_view() } else { Ok(()) }
    }

    /// A new link has nothing on it from an earlier reading.
    fn tap_the_rest(&mut self) {
        let (mut links, now) = (BTreeMap::new(), Instant::now());
        self.tap_at = None;
        for (shard, tapped) in ShardId::all(self.shards.len()).zip(&mut self.shards) {
            if tapped.tap.is_some() || tapped.is_left_out {
                continue;
            }
            let layout = &self.net.view().layout;
            let Some(owner) = layout.route(shard) else {
                self.tap_at = Some(now + IDLE_WAIT);
                continue;
            };
            let epoch = layout.shards[shard.index()].epoch;
            if std::mem::replace(&mut tapped.epoch, epoch) != epoch {
                tapped.failures_in_epoch = 0;
            }
            let link =
                *links.entry(owner.address).or_insert_with(|| self.net.connect(owner.address));
            let source = self.sources.entry(link).or_insert(Source {
                unread: VecDeque::new(),
                has_answered: false,
                steps_asked: 0,
                ask_at: now,
                unacknowledged_bytes: 0,
                pieces: Vec::new(),
            });
            source.unread.push_back(shard);
            tapped.tap = Some(Tap { link, worldline: None, end: None, unfinished: 0 });
        }
    }

    /// Returns how long it is until there may be more to ask.
    fn ask_for_more(&mut self) -> Duration {
        let (now, mut timeout) = (Instant::now(), IDLE_WAIT);
        let is_late = self.block_bytes > 2 * self.chunk_bytes + MAX_EXCESS_BLOCK_BYTES;
        let steps = if is_late { STEPS_WHEN_LATE } else { 1 };
        for (&link, source) in &mut self.sources {
            if source.unacknowledged_bytes > 0 {
                let bytes = std::mem::take(&mut source.unacknowledged_bytes);
                self.net.ask(link, BackupAsk::Received(bytes));
            }
            let Some(&shard) = source.unread.front() else { continue };
            let Tapped { tap, epoch, .. } = &mut self.shards[shard.index()];
            if let Some(tap) = tap.as_mut().filter(|tap| tap.worldline.is_none()) {
                let worldline = *tap.worldline.insert(self.net.view().frontier.worldline);
                self.net.ask(link, BackupAsk::Begin(shard, worldline, *epoch));
            }
            if is_late {
                source.ask_at = now;
            } else if now < source.ask_at {
                timeout = timeout.min(source.ask_at - now);
                self.moved_at = now;
                continue;
            }
            let asked = std::mem::replace(&mut source.steps_asked, MAX_STEPS_ASKED);
            (asked..MAX_STEPS_ASKED)
                .for_each(|_| self.net.ask(link, BackupAsk::Next(shard, steps)));
        }
        timeout
    }

    /// A cut is of use only while it names the owners that are tapped.
    fn follow_view(&mut self) -> Result<(), BackupError> {
        let (view, mut moved) = (self.net.view(), Vec::new());
        if view.restore.is_some() {
            return Err(BackupError::Restoring);
        }
        for (shard, tapped) in ShardId::all(self.shards.len()).zip(&mut self.shards) {
            let Some(tap) = &tapped.tap else { continue };
            if tapped.epoch != view.layout.shards[shard.index()].epoch {
                moved.push(shard);
            } else if tap.worldline == Some(view.frontier.worldline) {
                tapped.file.note_committed(view.frontier.cut[shard]);
            }
        }
        self.read_again(&moved, "they have been moved or loaded again")
    }

    fn lose_source(&mut self, link: Link, why: &str) -> Result<(), BackupError> {
        self.net.close(link);
        let has_answered = self.sources.remove(&link).is_some_and(|source| source.has_answered);
        let mut lost = Vec::new();
        for (shard, tapped) in ShardId::all(self.shards.len()).zip(&mut self.shards) {
            // A worker that cannot be reached has given nothing, and will be replaced.
            if tapped.tap.take_if(|tap| tap.link == link).is_some() && has_answered {
                tapped.failures_in_epoch += 1;
                lost.push(shard);
            }
        }
        self.tap_at = Some(Instant::now() + RETRY_PAUSE);
        self.read_again(&lost, why)
    }

    fn read_again(&mut self, shards: &[ShardId], why: &str) -> Result<(), BackupError> {
        for &shard in shards {
            let tapped = &mut self.shards[shard.index()];
            tapped.failures += 1;
            if tapped.failures_in_epoch == MAX_ATTEMPTS || tapped.failures == MAX_READS {
                return Err(GivenUp(why.to_owned()));
            }
            if let Some(source) = tapped.tap.take().and_then(|it| self.sources.get_mut(&it.link)) {
                source.unread.retain(|&unread| unread != shard);
                source.steps_asked = 0;
            }
            tapped.file = ShardFile::create(self.dir, shard)?;
        }
        if !shards.is_empty() {
            let count = shards.len();
            tracing::warn!("starting the backup again for {count} of the shards, because {why}");
            (self.is_cut_void, self.moved_at) = (true, Instant::now());
            self.tap_at = Some(Instant::now() + RETRY_PAUSE);
        }
        Ok(())
    }

    fn handle_part(
        &mut self,
        link: Link,
        shard: ShardId,
        mut part: BackupPart,
    ) -> Result<(), BackupError> {
        let source = self.sources.get_mut(&link).expect("it came from one");
        let is_piece = matches!(part, BackupPart::Piece(_));
        if let Some(effects) = part.effects_mut() {
            source.unacknowledged_bytes += effects.len();
            if is_piece || !source.pieces.is_empty() {
                source.pieces.extend_from_slice(effects);
                *effects =
                    if is_piece { Bytes::new() } else { std::mem::take(&mut source.pieces).into() };
            }
        }
        let Some(Tapped { tap: Some(tap), file, .. }) = self.shards.get_mut(shard.index()) else {
            return Ok(());
        };
        if tap.link != link {
            return Ok(());
        }
        match part {
            BackupPart::Piece(_) => {}
            // Blocks keep coming however stuck the backup is.
            BackupPart::Block(version, effects) => {
                self.block_bytes += effects.len();
                file.note_shown(version);
                return file.append(version, &effects);
            }
            BackupPart::Chunk(shown, effects) => {
                self.chunk_bytes += effects.len();
                file.note_shown(shown);
                file.append(CHUNK, &effects)?;
                let cost = Duration::from_secs_f64(effects.len() as f64 / self.bytes_per_s as f64);
                source.ask_at = source.ask_at.max(Instant::now()) + cost;
                source.steps_asked = source.steps_asked.saturating_sub(1);
            }
            BackupPart::Ended(version) => {
                (tap.end, source.steps_asked) = (Some(version), 0);
                source.unread.retain(|&unread| unread != shard);
            }
            BackupPart::Finished => tap.unfinished = tap.unfinished.saturating_sub(1),
            // So may rollbacks.
            BackupPart::RolledBack(worldline, kept) => {
                tap.worldline = Some(worldline);
                source.unread.extend(tap.end.take_if(|end| *end > kept).map(|_| shard));
                return file.roll_back(kept);
            }
        }
        self.moved_at = Instant::now();
        Ok(())
    }
}
