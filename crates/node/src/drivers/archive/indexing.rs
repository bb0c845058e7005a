//! Runs the archive's [`Indexer`] in a coordinator's event loop. Two threads wait on the store for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

use mio::Waker;
use tidemark_archive::writer::{Indexer, Reply, Request, Sampler, ToIndexer, ToUploader};
use tidemark_archive::{Bucket, Index, Url};
use tidemark_coordinator::Coordinator;
use tidemark_dpr::{NodeId, Now, Time};
use tidemark_proto::{Event, Frames, Link, NameDigest, Revision};
use tidemark_runtime::{Clock, Hub};

use super::SILENCE;

/// The indexer's turn looks at all that it waits for, so it comes no more often than this.
const TURN_EVERY: Duration = Duration::from_millis(20);
const FINISH_WITHIN: Duration = Duration::from_secs(2);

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
}

impl Indexing {
    pub fn start(options: IndexingOptions, waker: Arc<Waker>) -> io::Result<Indexing> {
        let (answer, replies) = channel();
        let start = |name| serve_requests(name, options.url.clone(), answer.clone(), waker.clone());
        let (index, expiry) = (start("archive-index")?, start("archive-expiry")?);
        Ok(Indexing { options, index, expiry, replies, leading: None, turn_at: Time::default() })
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
            (ToIndexer::Poll { node, number, unarchived, .. }, Some(leading)) => {
                let old = leading.archivers.insert(node, (link, now));
                if let Some((old, _)) = old.filter(|(old, _)| *old != link) {
                    leading.indexer.handle_gone(node);
                    coordinator.close(old);
                }
                let progress = leading.indexer.handle_poll(node, unarchived);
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
            (ToIndexer::Done(..), None) => {}
        }
    }

    /// Call it before anything that the coordinator has announced is sent.
    pub fn tick(&mut self, now: Now, coordinator: &mut Coordinator) {
        let Some(leadership) = coordinator.leadership(now.time) else { return self.leading = None };
        let (term, cluster) = (leadership.term, leadership.announced);
        self.leading.take_if(|it| it.term != term);
        let leading = self.leading.get_or_insert_with(|| Leading {
            term,
            sampler: Sampler::default(),
            indexer: Indexer::new(
                rand::random(),
                self.options.url.id(),
                self.options.keep,
                now.wall,
            ),
            archivers: BTreeMap::new(),
            problem: None,
        });
        let Leading { sampler, indexer, archivers, .. } = leading;
        // One that may have been deposed would list an old cut at a new time.
        if leadership.is_confirmed
            && let Some(sample) =
                sampler.poll(now, cluster, leadership.decided, leadership.positions)
        {
            indexer.handle_sample(sample);
        }
        for (_, reply) in self.replies.try_iter().filter(|(of, _)| *of == term) {
            indexer.handle_reply(now.time, reply, cluster);
            self.turn_at = now.time;
        }
        if now.time < self.turn_at {
            return;
        }
        self.turn_at = now.time + TURN_EVERY;
        while let Some(request) = indexer.poll_request(now.time, cluster) {
            let is_expiry = matches!(request, Request::Expire { .. });
            let thread = if is_expiry { &self.expiry } else { &self.index };
            thread.send((term, request)).expect("its thread lives as long as the process");
        }
        let orders = indexer.poll_orders(now.time, cluster);
        let (status, unrecorded) = (indexer.status(now.wall, cluster), indexer.unrecorded(cluster));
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
    }

    /// For a leader that has stopped with no successor: waits a moment for its last cut to be archived.
    /// Otherwise that is done after the next start.
    pub fn finish(
        mut self,
        clock: &Clock,
        coordinator: &mut Coordinator,
        hub: &mut Hub,
        mut events: Vec<Event>,
    ) -> io::Result<()> {
        let give_up_at = clock.now().time + FINISH_WITHIN;
        self.leading.iter_mut().for_each(|it| it.sampler = Sampler::default());
        loop {
            let now = clock.now();
            events.drain(..).for_each(|event| _ = self.handle_event(now, &event, coordinator));
            self.tick(now, coordinator);
            if now.time >= give_up_at || self.leading.as_ref().is_none_or(|it| it.indexer.is_idle())
            {
                return Ok(());
            }
            hub.flush(coordinator.links());
            hub.poll(coordinator.links(), Some(TURN_EVERY), &mut events)?;
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.leading.as_ref().map(|_| self.turn_at)
    }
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
            let index = known.take().map_or_else(|| Bucket::create(&url).map(Index::new), Ok);
            known = index.as_ref().ok().cloned();
            // Neither fails unless the event loop has ended.
            let _ = answer.send((term, request.run(index)));
            let _ = waker.wake();
        }
    })?;
    Ok(ask)
}
