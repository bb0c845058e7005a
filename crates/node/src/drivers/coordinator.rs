//! The coordinator as a process: one thread for the event loop, and one that waits on the store.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;
use std::{io, thread};

use tidemark_coordinator::{Coordinator, CoordinatorConfig, CoordinatorStore};
use tidemark_proto::Trust;
use tidemark_runtime::signals::StopSignal;
use tidemark_runtime::{Clock, Hub, Security};

use super::archive::former::FormerArchive;
use super::archive::indexing::{Indexing, IndexingOptions};
use crate::watchdog::{Condition, WatchdogFeeder};

/// A whole view for each of a thousand workers is hundreds of megabytes, and is rarely sent.
const SHRINK_EVERY: Duration = Duration::from_secs(1);
const KEPT_BYTES_PER_LINK: usize = 8 << 10;

#[derive(Clone, Debug)]
pub struct CoordinatorOptions {
    pub config: CoordinatorConfig,
    pub listen: SocketAddr,
    pub advertised_ip: IpAddr,
    pub source_ip: Option<IpAddr>,
    pub security: Security,
    pub archive: Option<IndexingOptions>,
    /// Its node's data directory, which it only reads.
    pub dir: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum CoordinatorError {
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs until SIGTERM or SIGINT, and then until what has been answered is committed.
pub fn run(
    options: CoordinatorOptions,
    mut store: Box<dyn CoordinatorStore>,
    new_colleagues: Receiver<SocketAddr>,
) -> Result<(), CoordinatorError> {
    let CoordinatorOptions { config, listen, advertised_ip, source_ip, security, archive, dir } =
        options;
    let mut hub = Hub::new(source_ip, &security, Trust::Peer)?;
    hub.listen(listen).map_err(|error| CoordinatorError::Listen(listen, error))?;
    hub.advertise(advertised_ip);
    let stop = StopSignal::watch(hub.waker())?;
    let url = archive.as_ref().map(|it| it.url.clone());
    let mut archive = archive.map(|it| Indexing::start(it, hub.waker())).transpose()?;
    tidemark_runtime::cores::mark_as_brief();
    let ((ask, requests), (answer, replies), waker) = (channel(), channel(), hub.waker());
    thread::Builder::new().name("store".to_owned()).spawn(move || {
        for request in requests {
            // Neither fails unless the event loop has ended.
            let _ = answer.send(store.call(request));
            let _ = waker.wake();
        }
    })?;

    let clock = Clock::new();
    let mut coordinator = Coordinator::new(config, clock.now());
    let (mut events, mut shrink_at) = (Vec::new(), clock.now().time);
    let mut former = Some(FormerArchive::start(dir, url, clock.now().time, hub.waker())?);
    let mut watchdog = WatchdogFeeder::default();
    while !coordinator.has_stopped(clock.now()) {
        let now = clock.now();
        watchdog.tick(now.time, || Condition::Ordinary);
        archive.iter_mut().for_each(|it| it.begin_turn(now, &mut coordinator));
        for event in events.drain(..) {
            if !archive.as_mut().is_some_and(|it| it.handle_event(now, &event, &mut coordinator)) {
                coordinator.handle_event(now, event);
            }
        }
        replies.try_iter().for_each(|reply| coordinator.handle_store(clock.now(), reply));
        new_colleagues.try_iter().for_each(|address| coordinator.add_colleague(address));
        if stop.take() {
            coordinator.stop(now);
        }
        coordinator.tick(now);
        if let Some(reason) = coordinator.refusal() {
            return Err(CoordinatorError::Refused(reason.to_owned()));
        }
        if let Some(request) = coordinator.poll_store() {
            ask.send(request).map_err(|_| io::Error::other("the store's thread has died"))?;
        }
        former.take_if(|it| it.tick(now.time, &mut coordinator));
        let may_open = archive.as_mut().is_none_or(|it| it.tick(now, &mut coordinator));
        if may_open && former.is_none() {
            coordinator.stop_awaiting_archive();
        }
        hub.flush(coordinator.links());
        if now.time >= shrink_at {
            coordinator.links().shrink_to(KEPT_BYTES_PER_LINK);
            shrink_at = now.time + SHRINK_EVERY;
        }
        let deadlines = archive.iter().filter_map(Indexing::next_deadline);
        let timeout =
            deadlines.chain(coordinator.next_deadline()).min().map(|deadline| deadline - now.time);
        hub.poll(coordinator.links(), timeout, &mut events)?;
    }
    Ok(archive.map_or(Ok(()), |it| it.finish(&clock, &mut coordinator, &mut hub, events))?)
}
