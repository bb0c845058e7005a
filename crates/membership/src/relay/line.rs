//! A relay's one connection to one coordinator, and the channels that it carries.
//!
//! Nothing is entrusted to a connection until the coordinator has answered on it. So workers' links
//! to a coordinator that is down wait here, and only the relay keeps dialling.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::channels::{Channels, WINDOW_BYTES};
use tidemark_proto::{Lateness, Link, Links, NodeToCoordinator, WorkerId};

use crate::path_probe::PeriodicProbe;

/// The least time between two writes of what workers have said, and so the most that one delays a report.
const WRITE_GAP: Duration = Duration::from_millis(5);
/// Heartbeats' signs leave with the echoes, so these must be frequent.
const ECHOES_PER_LEASE: u32 = 12;
pub(crate) const MAX_ECHO_GAP: Duration = Duration::from_millis(50);
/// Enough that one pause does not make a relay seem slow.
const ECHOES_PER_AVERAGE: u32 = 40;
/// A connection is replaced when an echo is this late, in time for signs to get through on the next.
const SILENT_SHARE_OF_LEASE: u32 = 3;
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// Each connection that brings no answer at all doubles the timeout with the next.
const MAX_DOUBLINGS: u32 = 2;
/// What one channel may have waiting for a coordinator that is down.
const MAX_WAITING_BYTES: usize = 64 << 10;
/// The same, for one that gives it no credit.
const MAX_BLOCKED_BYTES: usize = 16 * WINDOW_BYTES;

#[derive(Default)]
struct Carried {
    unsent: Vec<u8>,
    /// Opened with its first frames. It then ends with the connection.
    channel: Option<Link>,
}

struct Connection {
    link: Link,
    /// When the newest echo that has come back was sent.
    echoed: Option<Time>,
    dialled: Time,
}

pub(super) struct Line {
    pub address: SocketAddr,
    pub probe: PeriodicProbe,
    /// The coordinator's, as of its last echo.
    pub lease: Duration,
    connection: Option<Connection>,
    /// By the worker's link.
    carried: BTreeMap<Link, Carried>,
    /// The worker's link, by channel.
    workers: BTreeMap<Link, Link>,
    signs: BTreeSet<WorkerId>,
    freeing: BTreeSet<WorkerId>,
    late: BTreeMap<WorkerId, Lateness>,
    has_news: bool,
    write_at: Time,
    echo_at: Time,
    echo_gap: Duration,
    timeout: Duration,
    unanswered_dials: u32,
    /// How many echoes have come since it last said how long they take, and their total.
    round_trips: (u32, Duration),
}

impl Line {
    pub fn new(address: SocketAddr, lease: Duration) -> Line {
        let echo_gap = (lease / ECHOES_PER_LEASE).min(MAX_ECHO_GAP);
        Line {
            address,
            probe: PeriodicProbe::default(),
            lease,
            connection: None,
            carried: BTreeMap::new(),
            workers: BTreeMap::new(),
            signs: BTreeSet::new(),
            freeing: BTreeSet::new(),
            late: BTreeMap::new(),
            has_news: false,
            write_at: Time::default(),
            echo_at: Time::default(),
            echo_gap,
            timeout: echo_gap + (lease / SILENT_SHARE_OF_LEASE).max(MIN_TIMEOUT),
            unanswered_dials: 0,
            round_trips: Default::default(),
        }
    }

    pub fn is_on(&self, link: Link) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.link == link)
    }

    fn answered_link(&self) -> Option<Link> {
        self.connection.as_ref().filter(|it| it.echoed.is_some()).map(|it| it.link)
    }

    /// Returns whether there was room.
    pub fn carry(&mut self, worker: Link, frames: &[u8], links: &mut Links) -> bool {
        let is_answered = self.answered_link().is_some();
        let Carried { unsent, channel } = self.carried.entry(worker).or_default();
        unsent.extend_from_slice(frames);
        self.has_news = true;
        match *channel {
            Some(channel) => links.out(channel).len() <= MAX_BLOCKED_BYTES,
            None => unsent.len() <= MAX_WAITING_BYTES || is_answered,
        }
    }

    pub fn close(&mut self, worker: Link, links: &mut Links) {
        if let Some(channel) = self.carried.remove(&worker).and_then(|it| it.channel) {
            self.workers.remove(&channel);
            links.close(channel);
        }
    }

    /// The link of the worker that a channel stands for.
    pub fn worker_on(&self, channel: Link) -> Option<Link> {
        self.workers.get(&channel).copied()
    }

    pub fn note_sign(&mut self, worker: WorkerId) {
        self.signs.insert(worker);
    }

    pub fn note_freeing(&mut self, worker: WorkerId) {
        self.freeing.insert(worker);
    }

    pub fn note_lateness(&mut self, worker: WorkerId, lateness: Lateness) {
        self.late.insert(worker, lateness);
    }

    pub fn handle_echo(&mut self, now: Time, sent: Time) {
        self.round_trips = (self.round_trips.0 + 1, self.round_trips.1 + (now - sent));
        self.connection.iter_mut().for_each(|connection| connection.echoed = Some(sent));
        self.unanswered_dials = 0;
        self.probe.note_echo();
    }

    /// The connection, if it is time to give up on it. Only echoes count: it can stall one way.
    pub fn silent_link(&self, now: Time) -> Option<Link> {
        let Connection { link, echoed, dialled } = *self.connection.as_ref()?;
        let doublings = self.unanswered_dials.min(MAX_DOUBLINGS);
        (now - echoed.unwrap_or(dialled) > self.timeout * (1 << doublings)).then(|| {
            reached("relay: replaces a silent connection");
            link
        })
    }

    pub fn hang_up(&mut self) {
        self.unanswered_dials += u32::from(self.answered_link().is_none());
        self.connection = None;
    }

    /// A relay that no worker uses leaves the coordinators alone.
    pub fn send(&mut self, now: Time, is_used: bool, channels: &mut Channels, links: &mut Links) {
        if let Some(link) = self.answered_link().filter(|_| self.has_news && now >= self.write_at) {
            reached("relay: sends a bundle");
            self.write_unsent(link, channels, links);
            (self.has_news, self.write_at) = (false, now + WRITE_GAP);
        }
        if is_used && now >= self.echo_at {
            self.echo_at = now + self.echo_gap;
            let dial = || Connection {
                link: channels.dial(self.address, links),
                echoed: None,
                dialled: now,
            };
            let link = self.connection.get_or_insert_with(dial).link;
            for worker in std::mem::take(&mut self.signs) {
                links.send(link, &NodeToCoordinator::Alive(worker));
            }
            for worker in std::mem::take(&mut self.freeing) {
                links.send(link, &NodeToCoordinator::Freeing(worker));
            }
            for (worker, lateness) in std::mem::take(&mut self.late) {
                links.send(link, &NodeToCoordinator::Late(worker, lateness));
            }
            if self.round_trips.0 >= ECHOES_PER_AVERAGE {
                let (count, total) = std::mem::take(&mut self.round_trips);
                links.send(link, &NodeToCoordinator::RoundTrip(total / count));
            }
            links.send(link, &NodeToCoordinator::Ping(now));
        }
    }

    pub fn next_deadline(&self, is_used: bool) -> Option<Time> {
        let write_at = self.answered_link().filter(|_| self.has_news).map(|_| self.write_at);
        write_at.into_iter().chain(is_used.then_some(self.echo_at)).min()
    }

    fn write_unsent(&mut self, trunk: Link, channels: &mut Channels, links: &mut Links) {
        for (&worker, carried) in self.carried.iter_mut().filter(|(_, it)| !it.unsent.is_empty()) {
            let channel = *carried.channel.get_or_insert_with(|| channels.open_on(trunk, links));
            self.workers.insert(channel, worker);
            channels.write(channel, &std::mem::take(&mut carried.unsent), 0, links);
        }
    }
}
