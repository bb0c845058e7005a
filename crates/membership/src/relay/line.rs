//! A relay's one connection to one coordinator, and the channels that it carries.
//!
//! Nothing is entrusted to a connection until the coordinator has answered on it. So workers' links
//! to a coordinator that is down wait here, and only the relay keeps dialling.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::{Bundle, Lateness, Link, Links, NodeToCoordinator, RelayChannel, WorkerId};

use crate::path_probe::PeriodicProbe;

/// The least time between two bundles, and so the most that one delays a report.
const BUNDLE_GAP: Duration = Duration::from_millis(5);
/// Heartbeats' signs leave with the echoes, so these must be frequent.
const ECHOES_PER_LEASE: u32 = 12;
pub(crate) const MAX_ECHO_GAP: Duration = Duration::from_millis(50);
/// A connection is replaced when an echo is this late, in time for signs to get through on the next.
const SILENT_SHARE_OF_LEASE: u32 = 3;
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// Each connection that brings no answer at all doubles the timeout with the next.
const MAX_DOUBLINGS: u32 = 2;
/// What one channel may have waiting for a coordinator that is down.
const MAX_WAITING_BYTES: usize = 64 << 10;

struct Carried {
    link: Link,
    unsent: Vec<u8>,
    /// Whether the coordinator has been told of it. It then ends with the connection.
    is_opened: bool,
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
    connection: Option<Connection>,
    channels: BTreeMap<RelayChannel, Carried>,
    closed: Vec<RelayChannel>,
    signs: BTreeSet<WorkerId>,
    freeing: BTreeSet<WorkerId>,
    late: BTreeMap<WorkerId, Lateness>,
    has_news: bool,
    bundle_at: Time,
    echo_at: Time,
    echo_gap: Duration,
    timeout: Duration,
    unanswered_dials: u32,
}

impl Line {
    pub fn new(address: SocketAddr, lease: Duration) -> Line {
        let echo_gap = (lease / ECHOES_PER_LEASE).min(MAX_ECHO_GAP);
        Line {
            address,
            probe: PeriodicProbe::default(),
            connection: None,
            channels: BTreeMap::new(),
            closed: Vec::new(),
            signs: BTreeSet::new(),
            freeing: BTreeSet::new(),
            late: BTreeMap::new(),
            has_news: false,
            bundle_at: Time::default(),
            echo_at: Time::default(),
            echo_gap,
            timeout: echo_gap + (lease / SILENT_SHARE_OF_LEASE).max(MIN_TIMEOUT),
            unanswered_dials: 0,
        }
    }

    pub fn is_on(&self, link: Link) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.link == link)
    }

    fn answered_link(&self) -> Option<Link> {
        self.connection.as_ref().filter(|it| it.echoed.is_some()).map(|it| it.link)
    }

    pub fn open(&mut self, channel: RelayChannel, link: Link) {
        self.channels.insert(channel, Carried { link, unsent: Vec::new(), is_opened: false });
    }

    /// Returns whether there was room.
    pub fn carry(&mut self, channel: RelayChannel, frames: &[u8]) -> bool {
        let unsent = &mut self.channels.get_mut(&channel).expect("its link is open").unsent;
        unsent.extend_from_slice(frames);
        self.has_news = true;
        unsent.len() <= MAX_WAITING_BYTES || self.answered_link().is_some()
    }

    pub fn close(&mut self, channel: RelayChannel) {
        if self.channels.remove(&channel).is_some_and(|carried| carried.is_opened) {
            self.closed.push(channel);
            self.has_news = true;
        }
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

    /// Passes a bundle on. Returns the links that the coordinator has closed.
    pub fn deliver(&mut self, bundle: &Bundle, links: &mut Links) -> Vec<Link> {
        for (channel, frames) in bundle.deliveries() {
            if let Some(carried) = self.channels.get(&channel) {
                links.out(carried.link).extend_from_slice(frames);
            }
        }
        bundle
            .closed
            .iter()
            .filter_map(|channel| Some(self.channels.remove(channel)?.link))
            .collect()
    }

    pub fn handle_echo(&mut self, sent: Time) {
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

    /// Forgets the connection. Returns the links that must break with it.
    pub fn hang_up(&mut self) -> Vec<Link> {
        self.unanswered_dials += u32::from(self.answered_link().is_none());
        self.connection = None;
        self.closed.clear();
        let (broken, waiting): (BTreeMap<_, _>, _) =
            std::mem::take(&mut self.channels).into_iter().partition(|(_, it)| it.is_opened);
        self.channels = waiting;
        broken.into_values().map(|carried| carried.link).collect()
    }

    /// A relay that no worker uses leaves the coordinators alone.
    pub fn send(&mut self, now: Time, is_used: bool, links: &mut Links) {
        if let Some(link) = self.answered_link().filter(|_| self.has_news && now >= self.bundle_at)
        {
            reached("relay: sends a bundle");
            links.send(link, &NodeToCoordinator::Bundle(self.take_bundle()));
            (self.has_news, self.bundle_at) = (false, now + BUNDLE_GAP);
        }
        if is_used && now >= self.echo_at {
            self.echo_at = now + self.echo_gap;
            let dial =
                || Connection { link: links.connect(self.address), echoed: None, dialled: now };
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
            links.send(link, &NodeToCoordinator::Ping(now));
        }
    }

    pub fn next_deadline(&self, is_used: bool) -> Option<Time> {
        let bundle_at = self.answered_link().filter(|_| self.has_news).map(|_| self.bundle_at);
        bundle_at.into_iter().chain(is_used.then_some(self.echo_at)).min()
    }

    fn take_bundle(&mut self) -> Bundle {
        let mut bundle = Bundle::default();
        for (&channel, carried) in self.channels.iter_mut().filter(|(_, it)| !it.unsent.is_empty())
        {
            if !std::mem::replace(&mut carried.is_opened, true) {
                bundle.opened.push(channel);
            }
            bundle.add(channel, std::mem::take(&mut carried.unsent).into());
        }
        bundle.closed = std::mem::take(&mut self.closed);
        bundle
    }
}
