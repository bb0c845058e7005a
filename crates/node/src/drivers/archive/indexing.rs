//! Runs the archive's [`Indexer`] in a coordinator's event loop. Three threads wait on the store for it.
//!
//! It also keeps the cluster from serving beside a promoted standby. A cluster that starts, or has stood
//! still, is closed until the index's end has been read, and a mark there closes it for good.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

use mio::Waker;
use tidemark_archive::writer::{Indexer, Reply, Request, Sample, Sampler, ToIndexer, ToUploader};
use tidemark_archive::{Bucket, Index, Url};
use tidemark_coordinator::{Coordinator, Leadership, STANDSTILL};
use tidemark_dpr::{NodeId, Now, Time};
use tidemark_proto::{Event, Frames, Link, NameDigest, RestoreId, Revision, View};
use tidemark_runtime::{Clock, Hub};

use super::{FINISH_WITHIN, POLL_EVERY, SILENCE};
use crate::watchdog::{Condition, WatchdogFeeder};

/// The indexer's turn looks at all that it waits for, so it comes no more often than this.
const TURN_EVERY: Duration = Duration::from_millis(20);
/// How many archivers keep the cuts that wait, for the next leader.
const BACKLOG_COPIES: usize = 3;
/// A cluster that has only stood still waits no longer than this for its archive.
const RESUME_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct IndexingOptions {
    pub url: Url,
    pub keep: Duration,
    pub name: NameDigest,
}

pub struct Indexing {
    options: IndexingOptions,
    /// Each request and reply goes with the term of its leadership.
    index: Sender<(Revision, Request)>,
    expiry: Sender<(Revision, Request)>,
    /// So that no write that hangs keeps it from seeing a mark.
    look: Sender<(Revision, Request)>,
    replies: Receiver<(Revision, Reply)>,
    leading: Option<Leading>,
    turn_at: Time,
}

struct Leading {
    term: Revision,
    sampler: Sampler,
    indexer: Indexer,
    /// Each archiver's link, and when it last polled.
    archivers: BTreeMap<NodeId, (Link, Time)>,
    problem: Option<String>,
    /// Archivers remember this, since there may be no leader left when they stop.
    is_behind: bool,
    /// When its last turn began.
    turned_at: Now,
    /// When it began to lead, or last came out of a standstill.
    resumed_at: Time,
    /// Until when cuts come sooner, for a node that is stopping.
    hurry_until: Time,
    is_finishing: bool,
    /// Whether a cut has been made since it began to finish.
    has_last_cut: bool,
    /// To be sent to the archivers that keep the backlog.
    waiting_cuts: Vec<Sample>,
}

impl Indexing {
    pub fn start(options: IndexingOptions, waker: Arc<Waker>) -> io::Result<Indexing> {
        let (answer, replies) = channel();
        let start = |name| serve_requests(name, options.url.clone(), answer.clone(), waker.clone());
        let (index, expiry) = (start("archive-index")?, start("archive-expiry")?);
        let look = start("archive-look")?;
        Ok(Indexing {
            options,
            index,
            expiry,
            look,
            replies,
            leading: None,
            turn_at: Time::default(),
        })
    }

    /// Call it as each turn begins, before the coordinator can grant a lease.
    pub fn begin_turn(&mut self, now: Now, coordinator: &mut Coordinator) {
        let Some(leading) = &mut self.leading else { return };
        let last = std::mem::replace(&mut leading.turned_at, now);
        // Only the wall clock counts the time for which a machine was suspended.
        let by_wall = Duration::from_millis(now.wall.0.saturating_sub(last.wall.0));
        if by_wall.max(now.time - last.time) >= STANDSTILL && !leading.indexer.is_refused() {
            leading.resumed_at = now.time;
            leading.indexer.handle_standstill();
            coordinator.await_archive();
        }
    }

    /// Says whether the event was an archiver's message, and so is not for the coordinator. That
    /// has closed the link already if it is not a peer's.
    pub fn handle_event(&mut self, now: Now, event: &Event, coordinator: &mut Coordinator) -> bool {
        let Event::Received(link, bytes) = event else { return false };
        let mut frames = Frames(bytes);
        let mut messages = std::iter::from_fn(|| frames.next_message::<ToIndexer>()).peekable();
        if messages.peek().is_none() || !coordinator.links().is_open(*link) {
            return false;
        }
        messages.for_each(|it| self.handle_message(now.time, *link, it, coordinator));
        true
    }

    fn handle_message(
        &mut self,
        now: Time,
        link: Link,
        message: ToIndexer,
        coordinator: &mut Coordinator,
    ) {
        match (message, &mut self.leading) {
            (ToIndexer::Poll { name, .. }, _) if name != self.options.name => {}
            (
                ToIndexer::Poll { node, number, unarchived, used, is_stopping, .. },
                Some(leading),
            ) => {
                let old = leading.archivers.insert(node, (link, now));
                if let Some((old, _)) = old.filter(|(old, _)| *old != link) {
                    leading.indexer.handle_gone(node);
                    coordinator.close(old);
                }
                if is_stopping {
                    leading.hurry_until = now + POLL_EVERY;
                }
                let mut progress = leading.indexer.handle_poll(node, unarchived, used);
                progress.is_stuck |= leading.problem.is_some();
                progress.is_behind = leading.is_behind;
                coordinator.links().send(link, &ToUploader::Progress(number, progress));
            }
            (ToIndexer::Poll { .. }, None) => {
                let colleagues = ToUploader::Colleagues(coordinator.colleagues());
                coordinator.links().send(link, &colleagues);
            }
            (ToIndexer::Done(order, result), Some(Leading { indexer, archivers, .. })) => {
                if let Some((&node, _)) = archivers.iter().find(|(_, it)| it.0 == link) {
                    indexer.handle_done(now, node, order, result);
                }
            }
            (ToIndexer::Backlog(cuts), Some(leading)) => leading.indexer.handle_backlog(cuts),
            (ToIndexer::Done(..) | ToIndexer::Backlog(_), None) => {}
        }
    }

    /// Call it before anything that the coordinator has announced is sent. Says whether a cluster that
    /// waits for its archive may open.
    pub fn tick(&mut self, now: Now, coordinator: &mut Coordinator) -> bool {
        let Some(leadership) = coordinator.leadership(now.time) else {
            self.leading = None;
            return false;
        };
        let (term, cluster) = (leadership.term, leadership.announced);
        self.leading.take_if(|it| it.term != term);
        let leading = self.leading.get_or_insert_with(|| Leading {
            term,
            sampler: Sampler::default(),
            indexer: Indexer::new(
                rand::random(),
                self.options.url.id(),
                self.options.keep,
                leadership.is_copy,
                now.wall,
            ),
            archivers: BTreeMap::new(),
            problem: None,
            is_behind: false,
            turned_at: now,
            resumed_at: now.time,
            hurry_until: Time::default(),
            is_finishing: false,
            has_last_cut: false,
            waiting_cuts: Vec::new(),
        });
        let Leading { sampler, indexer, archivers, .. } = leading;
        let Leadership { decided, positions, .. } = leadership;
        let waiting_cuts = &mut leading.waiting_cuts;
        let is_hurried = now.time < leading.hurry_until
            || (leading.is_finishing && !indexer.has_archived(cluster.point().progress));
        // One that may have been deposed would list an old cut at a new time. At a stop, witnesses go first.
        // A cut behind the last would keep a distant store from ever having them all.
        if (leadership.is_confirmed || leading.is_finishing)
            && (!leading.has_last_cut
                || (indexer.is_idle() && !indexer.has_archived(cluster.point().progress)))
            && let Some(sample) = sampler.poll(
                now,
                cluster,
                decided,
                positions,
                is_hurried && indexer.is_nearly_idle(),
            )
        {
            if !indexer.is_nearly_idle() && !indexer.is_refused() {
                waiting_cuts.push(sample.clone());
            }
            leading.has_last_cut = leading.is_finishing;
            indexer.handle_sample(sample);
        }
        for (_, reply) in self.replies.try_iter().filter(|(of, _)| *of == term) {
            indexer.handle_reply(now.time, reply, cluster);
            self.turn_at = now.time;
        }
        if now.time < self.turn_at {
            return false;
        }
        self.turn_at = now.time + TURN_EVERY;
        while let Some(request) = indexer.poll_request(now.time, cluster) {
            let thread = match request {
                Request::Expire { .. } => &self.expiry,
                Request::Look(_) => &self.look,
                Request::Open { .. } | Request::Append { .. } => &self.index,
            };
            thread.send((term, request)).expect("its thread lives as long as the process");
        }
        let orders = indexer.poll_orders(now.time, cluster);
        let (status, unrecorded) = (indexer.status(now.wall, cluster), indexer.unrecorded(cluster));
        leading.is_behind = status.problem.is_some() && lacks_commits(indexer, cluster);
        let has_waited = indexer.is_stuck() || now.time - leading.resumed_at >= RESUME_WITHIN;
        // No standby can have followed a URL that is not on record.
        let may_open = indexer.has_read_the_end()
            || !cluster.archives.contains(&self.options.url.id())
            || (decided.closed_by() == Some(RestoreId::RESUMED) && has_waited);
        for cut in waiting_cuts.drain(..) {
            let keepers = archivers.values().take(BACKLOG_COPIES).map(|it| it.0);
            coordinator.links().broadcast(keepers, &ToUploader::Cut(cut));
        }
        for (node, order) in orders {
            coordinator.links().send(archivers[&node].0, &ToUploader::Order(order));
        }
        archivers.retain(|&node, &mut (link, polled_at)| {
            let is_heard = coordinator.links().is_open(link) && now.time - polled_at < SILENCE;
            if !is_heard {
                indexer.handle_gone(node);
                coordinator.close(link);
            }
            is_heard
        });
        match (&leading.problem, &status.problem) {
            (None, Some(problem)) => tracing::warn!("the archive falls behind: {problem}"),
            (Some(_), None) => tracing::info!("the archive goes on"),
            _ => {}
        }
        leading.problem.clone_from(&status.problem);
        coordinator.note_archive(status);
        unrecorded.into_iter().for_each(|it| coordinator.record_archive(it));
        if indexer.is_promoted() {
            coordinator.close_as_replaced();
        }
        may_open
    }

    /// For a leader that has stopped with no successor: archives its last commit, and tells the archivers
    /// whether it could. If not, that is done after the next start.
    pub fn finish(
        mut self,
        clock: &Clock,
        coordinator: &mut Coordinator,
        hub: &mut Hub,
        mut events: Vec<Event>,
    ) -> io::Result<()> {
        let (began, mut watchdog) = (clock.now().time, WatchdogFeeder::default());
        if let Some(leading) = &mut self.leading {
            (leading.sampler, leading.is_finishing) = (Sampler::default(), true);
        }
        let is_behind = loop {
            let now = clock.now();
            watchdog.tick(now.time, || Condition::Ordinary);
            events.drain(..).for_each(|event| _ = self.handle_event(now, &event, coordinator));
            self.tick(now, coordinator);
            let Some((Leading { indexer, .. }, leadership)) =
                self.leading.as_ref().zip(coordinator.leadership(now.time))
            else {
                return Ok(());
            };
            let (view, waited) = (leadership.announced, now.time - began);
            if !lacks_commits(indexer, view) {
                if view.closed_by() == Some(RestoreId::STARTED) {
                    tracing::warn!(
                        "the archive has not been read, and may lack the last commits of the run before"
                    );
                }
                break false;
            } else if waited >= FINISH_WITHIN || (indexer.is_stuck() && waited >= 2 * POLL_EVERY) {
                let why = indexer.status(now.wall, view).problem.unwrap_or("it is too slow".into());
                tracing::warn!("the archive lacks the last commits: {why}");
                break true;
            }
            hub.flush(coordinator.links());
            hub.poll(coordinator.links(), Some(TURN_EVERY), &mut events)?;
        };
        let archivers = self.leading.iter().flat_map(|it| it.archivers.values()).map(|it| it.0);
        coordinator.links().broadcast(archivers, &ToUploader::Ended { is_behind });
        hub.flush(coordinator.links());
        // A socket that is closed with a poll unread is reset, and that may overtake these words.
        hub.poll(coordinator.links(), Some(Duration::ZERO), &mut events)?;
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.leading.as_ref().map(|_| self.turn_at)
    }
}

/// Whether a stop would leave commits out of the archive. A cluster that is being restored, or never
/// opened, has confirmed nothing new.
fn lacks_commits(indexer: &Indexer, view: &View) -> bool {
    let is_owed =
        view.closed_by().is_none_or(|it| it == RestoreId::RESUMED || it.is_of_switchover());
    is_owed && !indexer.is_refused() && !indexer.has_archived(view.point().progress)
}

fn serve_requests(
    name: &str,
    url: Url,
    answer: Sender<(Revision, Reply)>,
    waker: Arc<Waker>,
) -> io::Result<Sender<(Revision, Request)>> {
    let (ask, requests) = channel::<(Revision, Request)>();
    thread::Builder::new().name(name.to_owned()).spawn(move || {
        tidemark_runtime::cores::mark_as_background();
        let mut known = None;
        for (term, request) in requests {
            let index = known.take().map_or_else(
                || Bucket::create(&url).map(Bucket::reporting_failures).map(Index::new),
                Ok,
            );
            known = index.as_ref().ok().cloned();
            // Neither fails unless the event loop has ended.
            let _ = answer.send((term, request.run(index)));
            let _ = waker.wake();
        }
    })?;
    Ok(ask)
}
