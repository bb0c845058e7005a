//! Taking a backup. Every worker is read at once, and each worker's shards one after another.
//!
//! A rollback, or a shard that changes hands, breaks the run of versions that a tap gives. Nothing
//! is patched up: the attempt ends, and another starts from nothing.
//!
//! A worker that is cut off goes on giving its last view, and the data of shards that it has lost. So
//! a view is believed only once the coordinator has confirmed it.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use tidemark_dpr::{ClientId, ClusterId, Cut, NodeId, ShardId, Tenure, Version};
use tidemark_wire::net::Hub;
use tidemark_wire::{
    BackupAsk, BackupPart, Event, Feed, Frame, Frames, Link, Links, Message, Trust, View,
};

use super::BackupError::{self, Interrupted};
use super::files::{CHUNK, Manifest, ShardFile, claim_directory, make_empty_directory};
use crate::node::Cluster;

const MAX_ATTEMPTS: usize = 5;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long an attempt may go without a step forward.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long one worker has to describe the cluster before the next is asked.
const SEED_PATIENCE: Duration = Duration::from_secs(2);
/// How many steps of a snapshot a worker may be asked for at once. Requests wait behind them.
const MAX_STEPS_ASKED: usize = 4;
/// The rate is set aside while the blocks so far exceed twice the chunks by this much. Otherwise
/// the backup could be nearly all log, or never overtake data that grows.
const MAX_EXCESS_BLOCK_BYTES: usize = 16 << 20;
/// Each request is then for this many steps.
const STEPS_WHEN_LATE: u8 = 32;
const IDLE_WAIT: Duration = Duration::from_millis(100);
const UNCONFIRMED: &str = "the workers that can be reached do not hear from the coordinator";

/// Writes a backup to `dir`, which must be empty. Each worker's snapshots are read at no more than
/// `bytes_per_s`, unless the writes outrun that. `progress` hears how many shards' snapshots have ended, and of how many.
pub fn take(
    cluster: &Cluster,
    dir: &Path,
    bytes_per_s: u64,
    mut progress: impl FnMut(usize, usize),
) -> Result<Manifest, BackupError> {
    make_empty_directory(dir)?;
    let mut attempts = 0;
    loop {
        attempts += 1;
        let (net, view) = Net::subscribe(cluster)?;
        // No sooner, so that a backup which cannot begin leaves the directory fit for another.
        if attempts == 1 {
            claim_directory(dir)?;
        }
        let attempt = Attempt::new(net, view, dir, bytes_per_s)
            .and_then(|attempt| attempt.run(dir, &mut progress));
        match attempt {
            Err(Interrupted(why)) if attempts < MAX_ATTEMPTS => {
                tracing::warn!("starting the backup again, because {why}");
                std::thread::sleep(RETRY_PAUSE);
            }
            result => return result,
        }
    }
}

struct Net {
    hub: Hub,
    links: Links,
    /// The link that the view comes by.
    feed: Option<Link>,
    /// The numbers of the last confirmation asked for, and of the last given.
    asked: u64,
    confirmed: u64,
}

impl Net {
    /// Finds a worker that feeds it a confirmed view in which every shard serves.
    fn subscribe(cluster: &Cluster) -> Result<(Net, View), BackupError> {
        let (began, mut why) = (Instant::now(), "no worker's address resolves".to_owned());
        let seeds = cluster.seeds(NodeId(0));
        for &seed in seeds.iter().cycle().take_while(|_| began.elapsed() < PATIENCE) {
            let hub = Hub::new(None, &cluster.security(), Trust::Peer)?;
            let mut net = Net { hub, links: Links::default(), feed: None, asked: 0, confirmed: 0 };
            match net.serving_view(seed) {
                Ok(view) => return Ok((net, view)),
                Err(Interrupted(reason)) => why = reason,
                Err(error) => return Err(error),
            }
            std::thread::sleep(IDLE_WAIT);
        }
        Err(BackupError::NotServing(why))
    }

    fn serving_view(&mut self, seed: SocketAddr) -> Result<View, BackupError> {
        let (link, began) = (self.connect(seed, None), Instant::now());
        self.links.send(link, &Message::Subscribe);
        self.feed = Some(link);
        self.ask_to_confirm();
        let mut view: Option<View> = None;
        while began.elapsed() < SEED_PATIENCE {
            for (_, message) in self.turn(IDLE_WAIT)? {
                match (message, &mut view) {
                    (Message::Feed(feed), Some(view)) => view.follow(&feed),
                    (Message::Feed(Feed::Whole(whole)), None) => view = Some(*whole),
                    _ => {}
                }
            }
            let is_serving = |view: &mut View| {
                self.is_confirmed()
                    && ShardId::all(view.settings.shards)
                        .all(|shard| view.layout.route(shard).is_some())
            };
            if let Some(view) = view.take_if(is_serving) {
                return Ok(view);
            }
        }
        let why = if self.is_confirmed() { "not every shard is in service" } else { UNCONFIRMED };
        Err(Interrupted(why.to_owned()))
    }

    /// Once it [is confirmed](Self::is_confirmed), the view has all that was committed before this.
    fn ask_to_confirm(&mut self) {
        self.asked += 1;
        self.links.send(self.feed.expect("it has subscribed"), &Message::Confirm(self.asked));
    }

    fn is_confirmed(&self) -> bool {
        self.confirmed >= self.asked
    }

    fn connect(&mut self, to: SocketAddr, cluster: Option<ClusterId>) -> Link {
        let link = self.links.connect(to);
        self.links.send(link, &Message::Hello { client: ClientId(rand::random()), cluster });
        link
    }

    fn ask(&mut self, link: Link, ask: BackupAsk) {
        self.links.send(link, &Message::BackupAsk(ask));
    }

    /// Sends, waits, and returns what has arrived. Any trouble on any link ends the attempt.
    fn turn(&mut self, timeout: Duration) -> Result<Vec<(Link, Message)>, BackupError> {
        let (mut events, mut messages) = (Vec::new(), Vec::new());
        self.hub.flush(&mut self.links);
        self.hub.poll(&mut self.links, Some(timeout), &mut events)?;
        for event in events {
            let Event::Received(link, bytes) = event else {
                let hung_up = "a worker died, or cut off a backup that fell behind its writes";
                return Err(Interrupted(self.hub.last_failure().unwrap_or(hung_up).to_owned()));
            };
            for frame in Frames(&bytes) {
                let Ok(Frame::Message(message)) = frame else {
                    return Err(Interrupted("a worker sent a malformed frame".to_owned()));
                };
                match *message {
                    Message::Refused(why) => return Err(Interrupted(why)),
                    Message::Confirmed(number) => self.confirmed = self.confirmed.max(number),
                    message => messages.push((link, message)),
                }
            }
        }
        Ok(messages)
    }
}

/// One worker.
struct Source {
    /// Its shards whose snapshots have not ended. The first is being read.
    unread: VecDeque<ShardId>,
    has_begun: bool,
    steps_asked: usize,
    ask_at: Instant,
    unacknowledged_bytes: usize,
    /// The pieces so far of its next chunk or block.
    pieces: Vec<u8>,
}

struct Tapped {
    link: Link,
    tenure: Tenure,
    file: ShardFile,
    /// The newest version whose writes its snapshot may show, once that has ended.
    end: Option<Version>,
    is_finished: bool,
}

struct Attempt {
    net: Net,
    view: View,
    sources: BTreeMap<Link, Source>,
    shards: Vec<Tapped>,
    ended: usize,
    bytes_per_s: u64,
    chunk_bytes: usize,
    block_bytes: usize,
    moved_at: Instant,
}

impl Attempt {
    fn new(mut net: Net, view: View, dir: &Path, bytes_per_s: u64) -> Result<Self, BackupError> {
        if view.restore.is_some() {
            return Err(BackupError::Restoring);
        }
        let (mut links, mut sources, mut shards) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let now = Instant::now();
        for (shard, placement) in ShardId::all(view.settings.shards).zip(&view.layout.shards) {
            let to = view.layout.route(shard).expect("every shard serves").address;
            let link = *links.entry(to).or_insert_with(|| net.connect(to, Some(view.cluster)));
            let source = sources.entry(link).or_insert(Source {
                unread: VecDeque::new(),
                has_begun: false,
                steps_asked: 0,
                ask_at: now,
                unacknowledged_bytes: 0,
                pieces: Vec::new(),
            });
            source.unread.push_back(shard);
            let (tenure, file) = (placement.tenure, ShardFile::create(dir, shard)?);
            shards.push(Tapped { link, tenure, file, end: None, is_finished: false });
        }
        Ok(Attempt {
            net,
            view,
            sources,
            shards,
            ended: 0,
            bytes_per_s,
            chunk_bytes: 0,
            block_bytes: 0,
            moved_at: Instant::now(),
        })
    }

    fn run(
        mut self,
        dir: &Path,
        progress: &mut impl FnMut(usize, usize),
    ) -> Result<Manifest, BackupError> {
        while self.ended < self.shards.len() {
            self.turn("a worker has stopped answering")?;
            progress(self.ended, self.shards.len());
        }
        while !self.is_covered_by(&self.view.frontier.cut) {
            self.turn("nothing is being committed")?;
        }
        // The manifest says as of when this is committed, and the feed may have died on the way.
        let taken_at = SystemTime::now();
        self.net.ask_to_confirm();
        while !self.net.is_confirmed() {
            self.turn(UNCONFIRMED)?;
        }
        let cut = self.view.frontier.cut.clone();
        // Whatever is in the cut was sealed before this is asked, so it comes ahead of the answer.
        for (shard, tapped) in ShardId::all(cut.shards()).zip(&self.shards) {
            self.net.ask(tapped.link, BackupAsk::Finish(shard));
        }
        while !self.shards.iter().all(|tapped| tapped.is_finished) {
            self.turn("a worker has stopped answering")?;
        }
        drop(self.net);
        let files = self.shards.into_iter().zip(cut.versions());
        let entries = files.map(|(tapped, &version)| tapped.file.finish(version));
        let taken_at = humantime::format_rfc3339_millis(taken_at).to_string();
        Manifest::write(dir, taken_at, entries.collect::<Result<_, _>>()?)
    }

    fn is_covered_by(&self, cut: &Cut) -> bool {
        let mut ends = self.shards.iter().map(|tapped| tapped.end).zip(cut.versions());
        ends.all(|(end, &committed)| end.is_some_and(|end| end <= committed))
    }

    fn turn(&mut self, if_stuck: &str) -> Result<(), BackupError> {
        if self.moved_at.elapsed() > PATIENCE {
            return Err(Interrupted(if_stuck.to_owned()));
        }
        let timeout = self.ask_for_more();
        for (link, message) in self.net.turn(timeout)? {
            match message {
                Message::Feed(feed) => self.follow(&feed)?,
                Message::BackupPart(shard, part) => self.handle_part(link, shard, part)?,
                _ => {}
            }
        }
        Ok(())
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
            if !std::mem::replace(&mut source.has_begun, true) {
                let tenure = self.shards[shard.index()].tenure;
                self.net.ask(link, BackupAsk::Begin(shard, self.view.frontier.worldline, tenure));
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

    /// A cut is of use only while it names the world-line and the owners that are tapped.
    fn follow(&mut self, feed: &Feed) -> Result<(), BackupError> {
        let worldline = self.view.frontier.worldline;
        self.view.follow(feed);
        if self.view.restore.is_some() {
            return Err(BackupError::Restoring);
        }
        if self.view.frontier.worldline != worldline {
            return Err(Interrupted("the cluster rolled back".to_owned()));
        }
        let mut pairs = self.shards.iter().zip(&self.view.layout.shards);
        match pairs.position(|(tapped, placement)| tapped.tenure != placement.tenure) {
            Some(shard) => Err(Interrupted(format!("shard {shard} moved"))),
            None => Ok(()),
        }
    }

    fn handle_part(
        &mut self,
        link: Link,
        shard: ShardId,
        mut part: BackupPart,
    ) -> Result<(), BackupError> {
        let tapped = self.shards.get_mut(shard.index()).filter(|tapped| tapped.link == link);
        let Some((tapped, source)) = tapped.zip(self.sources.get_mut(&link)) else {
            return Err(Interrupted(format!("shard {shard} came from the wrong worker")));
        };
        if let Some(effects) = part.effects_mut() {
            source.unacknowledged_bytes += effects.len();
        }
        let mut whole = |last: Bytes| match source.pieces.is_empty() {
            true => last,
            false => {
                source.pieces.extend_from_slice(&last);
                std::mem::take(&mut source.pieces).into()
            }
        };
        match part {
            BackupPart::Piece(piece) => source.pieces.extend_from_slice(&piece),
            // Blocks keep coming however stuck the backup is.
            BackupPart::Block(version, last) => {
                let effects = whole(last);
                self.block_bytes += effects.len();
                return tapped.file.append(version, &effects);
            }
            BackupPart::Chunk(last) => {
                let effects = whole(last);
                self.chunk_bytes += effects.len();
                tapped.file.append(CHUNK, &effects)?;
                let cost = Duration::from_secs_f64(effects.len() as f64 / self.bytes_per_s as f64);
                source.ask_at = source.ask_at.max(Instant::now()) + cost;
                source.steps_asked = source.steps_asked.saturating_sub(1);
            }
            BackupPart::Ended(version) => {
                (tapped.end, source.has_begun, source.steps_asked) = (Some(version), false, 0);
                source.unread.pop_front();
                self.ended += 1;
            }
            BackupPart::Finished => tapped.is_finished = true,
        }
        self.moved_at = Instant::now();
        Ok(())
    }
}
