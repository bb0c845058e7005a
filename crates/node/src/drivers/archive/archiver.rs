//! The archiver as a process: a thread that polls the coordinators and deletes the files that are
//! released, and one for each kind of order. It listens on no port, and keeps only a [`Memo`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use mio::Waker;
use tidemark_archive::writer::{
    Activity, Backlog, Order, Releases, Task, ToIndexer, ToUploader, Uploader,
};
use tidemark_archive::{Bucket, Url};
use tidemark_dpr::NodeId;
use tidemark_log::{UNARCHIVED_DIR, Volume, unarchived_shard};
use tidemark_proto::{Event, Frames, Link, Links, NameDigest, Trust};
use tidemark_runtime::signals::StopSignal;
use tidemark_runtime::{Hub, Security};

use super::memo::Memo;
use super::stopping::{Stopping, Verdict};
use super::unarchived::holds_needed_room;
use super::{POLL_EVERY, SILENCE};
use crate::data_dir::DataDir;

const STOPPING_POLL_EVERY: Duration = Duration::from_millis(50);

pub struct ArchiverOptions {
    pub url: Url,
    pub name: NameDigest,
    pub node: NodeId,
    pub dir: DataDir,
    pub source_ip: Option<IpAddr>,
    pub security: Security,
}

/// A thread that does one kind of order.
struct Lane {
    orders: Sender<Order>,
    answers: Receiver<ToIndexer>,
    /// Where the order that it is doing came from.
    origin: Option<Link>,
    /// Another leader's, or ones that came on a new link.
    waiting: VecDeque<(Link, Order)>,
    activity: Activity,
    /// How much it had read when that last changed, and when that was.
    progress: (Option<u64>, Instant),
}

/// Runs until it is told to stop, and fails if the cluster has then stopped with commits that are not
/// archived. `coordinators` gives their present addresses.
pub fn run(options: ArchiverOptions, coordinators: impl Fn() -> Vec<SocketAddr>) -> io::Result<()> {
    tidemark_runtime::cores::mark_as_background();
    let mut hub = Hub::new(options.source_ip, &options.security, Trust::Peer)?;
    let start = || Lane::start(&options, hub.waker());
    let (mut runs, mut snapshots) = (start()?, start()?);
    let mut unarchived = options.dir.dir(UNARCHIVED_DIR);
    let (mut links, mut events, mut releases) = (Links::default(), Vec::new(), Releases::default());
    // Each coordinator's link, and when that was made or last heard.
    let mut peers = BTreeMap::<SocketAddr, (Link, Instant)>::new();
    let (mut colleagues, mut poll_at) = (BTreeSet::new(), Instant::now());
    let (stop, mut stopping) = (StopSignal::watch(hub.waker())?, Stopping::default());
    let (mut used, mut last_poll, mut backlog) = (
        options.dir.root().ok().flatten().and_then(|it| Memo::read(&it.path())).map(|it| it.used),
        0,
        Backlog::default(),
    );
    loop {
        let now = Instant::now();
        if stop.take() {
            stopping.begin(now, last_poll);
            poll_at = now;
        }
        if now >= poll_at {
            let is_stopping = stopping.has_begun();
            poll_at = now + if is_stopping { STOPPING_POLL_EVERY } else { POLL_EVERY };
            // Nothing else lets go of files while an upload hangs. Its successor is asked again.
            if (runs.origin.is_some() || snapshots.origin.is_some())
                && holds_needed_room(&options.dir)
            {
                return Err(io::Error::other(
                    "the disk needs the room of deleted files that it was uploading",
                ));
            }
            peers.retain(|_, &mut (link, heard_at)| {
                if now - heard_at > SILENCE {
                    links.close(link);
                }
                links.is_open(link)
            });
            for address in coordinators().into_iter().chain(std::mem::take(&mut colleagues)) {
                peers.entry(address).or_insert_with(|| (links.connect(address), now));
            }
            // The leader asks the other copies once this node has been silent for a while.
            if !runs.is_stuck(now) && !snapshots.is_stuck(now) {
                let names = Vec::from_iter(unarchived.list().into_iter().flatten().map(|it| it.0));
                let shards =
                    BTreeSet::from_iter(names.iter().filter_map(|it| unarchived_shard(it)));
                let (name, node, number) = (options.name, options.node, releases.begin_poll(names));
                let unarchived = Vec::from_iter(shards);
                let poll = ToIndexer::Poll { name, node, number, unarchived, used, is_stopping };
                last_poll = number;
                links.broadcast(peers.values().map(|it| it.0), &poll);
            }
        }
        [&mut runs, &mut snapshots].into_iter().for_each(|lane| lane.turn(&mut links));
        hub.flush(&mut links);
        let timeout = poll_at.saturating_duration_since(Instant::now());
        hub.poll(&mut links, Some(timeout), &mut events)?;
        for event in events.drain(..) {
            let Event::Received(link, bytes) = event else { continue };
            peers.values_mut().filter(|it| it.0 == link).for_each(|it| it.1 = Instant::now());
            let mut frames = Frames(&bytes);
            while let Some(message) = frames.next_message() {
                match message {
                    ToUploader::Colleagues(all) => colleagues.extend(all),
                    ToUploader::Ended { is_behind } => stopping.handle_ended(is_behind),
                    ToUploader::Cut(cut) => backlog.handle_cut(cut),
                    ToUploader::Progress(poll, progress) => {
                        if let Some(cuts) = backlog.handle_progress(progress) {
                            links.send(link, &ToIndexer::Backlog(cuts));
                        }
                        stopping.handle_progress(Instant::now(), poll, progress);
                        if used.is_none_or(|(id, number)| {
                            id != progress.used.0 || number < progress.used.1
                        }) {
                            used = Some(progress.used);
                            Memo { used: progress.used, url: options.url.clone() }
                                .write(&options.dir);
                        }
                        // Those that are left are released again by the next answer.
                        let released = releases.handle_progress(poll, progress).into_iter();
                        let in_time =
                            released.take_while(|_| Instant::now() < poll_at + POLL_EVERY);
                        in_time.for_each(|name| drop(unarchived.remove(&name)));
                    }
                    ToUploader::Order(order) => match order.task {
                        Task::Runs => runs.waiting.push_back((link, order)),
                        Task::Snapshots => snapshots.waiting.push_back((link, order)),
                    },
                }
            }
        }
        match stopping.poll(Instant::now()) {
            None => {}
            Some(Verdict::Archived) => return Ok(()),
            Some(Verdict::Behind) => {
                return Err(io::Error::other("the archive lacks the last commits"));
            }
            Some(Verdict::Unknown) => {
                tracing::warn!(
                    "the archive may lack this node's last commits; keep its disk, and promote no \
                     standby, until the archive has caught up"
                );
                return Ok(());
            }
        }
    }
}

impl Lane {
    fn start(options: &ArchiverOptions, waker: Arc<Waker>) -> io::Result<Lane> {
        let ((orders, ordered), (answer, answers)) = (channel::<Order>(), channel());
        let (url, activity) = (options.url.clone(), Activity::default());
        let volume = Arc::new(options.dir.clone());
        let mut uploader = Uploader::new(options.node, volume, activity.clone());
        thread::Builder::new().name("upload".to_owned()).spawn(move || {
            let mut known = None;
            for order in ordered {
                let bucket = known
                    .take()
                    .map_or_else(|| Bucket::open(&url).map(Bucket::reporting_failures), Ok);
                known = bucket.as_ref().ok().cloned();
                let bucket = bucket.map_err(|error| error.to_string());
                let result = bucket.and_then(|it| uploader.run(&it, &order));
                // Neither fails unless the event loop has ended.
                let _ = answer.send(ToIndexer::Done(order.id, result));
                let _ = waker.wake();
            }
        })?;
        let (waiting, progress) = (VecDeque::new(), (None, Instant::now()));
        Ok(Lane { orders, answers, origin: None, waiting, activity, progress })
    }

    fn turn(&mut self, links: &mut Links) {
        if let Ok(answer) = self.answers.try_recv() {
            links.send(self.origin.take().expect("it had an order"), &answer);
            self.progress.1 = Instant::now();
        }
        self.waiting.retain(|(link, _)| links.is_open(*link));
        if self.origin.is_none()
            && let Some((link, order)) = self.waiting.pop_front()
        {
            self.origin = Some(link);
            self.orders.send(order).expect("its thread lives as long as the process");
        }
    }

    /// Whether it has been waiting for its disk for some time.
    fn is_stuck(&mut self, now: Instant) -> bool {
        let bytes = self.activity.bytes_read();
        if bytes.is_none() || bytes != self.progress.0 {
            self.progress = (bytes, now);
        }
        now - self.progress.1 > SILENCE
    }
}
