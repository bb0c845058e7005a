//! A relay carries other processes' links to the coordinators.
//!
//! It only multiplexes. What they say within a few milliseconds leaves as one [`Bundle`], and what
//! a coordinator says to all of them comes as one copy. Each link stays an ordered stream that may
//! break at any time, which is all that leases and fencing ask of a network. So losing a relay
//! loses no data, and a process that loses one dials another.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::{
    Bundle, CoordinatorToNode, Event, Frames, Link, Links, NodeToCoordinator, RelayChannel, Timing,
    Trust,
};

use crate::Routes;
use crate::paths::Paths;

/// The least time between two bundles, and so the most that one delays a report.
const BUNDLE_GAP: Duration = Duration::from_millis(5);
/// What one channel may have waiting for a coordinator that is down.
const MAX_WAITING_BYTES: usize = 64 << 10;

struct Carried {
    link: Link,
    unsent: Vec<u8>,
    /// Whether the coordinator has been told of it. It then ends with the connection.
    is_opened: bool,
}

/// The connection to one coordinator, and the channels that it carries. Nothing is entrusted to a
/// connection until it has answered, so links to a coordinator that is down wait here.
struct Upstream {
    paths: Paths,
    channels: BTreeMap<RelayChannel, Carried>,
    closed: Vec<RelayChannel>,
    has_news: bool,
    bundle_at: Time,
}

impl Upstream {
    /// Forgets the channels that were on the connection, and returns their links.
    fn take_broken(&mut self) -> Vec<Link> {
        let broken = self.channels.values().filter(|it| it.is_opened).map(|it| it.link).collect();
        self.channels.retain(|_, carried| !carried.is_opened);
        self.closed.clear();
        broken
    }

    /// Passes a bundle on. Returns the links that the coordinator has closed.
    fn deliver(&mut self, bundle: &Bundle, links: &mut Links) -> Vec<Link> {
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

    fn bundle_due(&self) -> Option<(Time, Link)> {
        self.paths.links().next().filter(|_| self.has_news).map(|link| (self.bundle_at, link))
    }

    fn send_bundle(&mut self, now: Time, links: &mut Links) {
        let Some((_, link)) = self.bundle_due().filter(|&(due, _)| due <= now) else { return };
        reached("relay: sends a bundle");
        let mut bundle = Bundle::default();
        for (&channel, carried) in self.channels.iter_mut().filter(|(_, it)| !it.unsent.is_empty())
        {
            if !std::mem::replace(&mut carried.is_opened, true) {
                bundle.opened.push(channel);
            }
            bundle.add(channel, std::mem::take(&mut carried.unsent).into());
        }
        bundle.closed = std::mem::take(&mut self.closed);
        links.send(link, &NodeToCoordinator::Bundle(bundle));
        self.paths.probe_early(now, &NodeToCoordinator::Probe, links);
        (self.has_news, self.bundle_at) = (false, now + BUNDLE_GAP);
    }
}

pub struct Relay {
    coordinators: Vec<SocketAddr>,
    timing: Timing,
    links: Links,
    /// Each accepted link, with its coordinator and channel once it has named one.
    visitors: BTreeMap<Link, Option<(SocketAddr, RelayChannel)>>,
    /// Only to the coordinators that someone wants to reach.
    upstreams: BTreeMap<SocketAddr, Upstream>,
    next_channel: RelayChannel,
}

impl Relay {
    pub fn new(coordinators: Vec<SocketAddr>, timing: Timing) -> Relay {
        let (links, visitors, upstreams) = Default::default();
        Relay { coordinators, timing, links, visitors, upstreams, next_channel: RelayChannel(0) }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    pub fn handle_event(&mut self, now: Time, event: Event) {
        match event {
            Event::Accepted(link, Trust::Peer) => drop(self.visitors.insert(link, None)),
            Event::Accepted(link, Trust::Client) | Event::Closed(link) => self.close(now, link),
            Event::Received(link, bytes) if self.visitors.contains_key(&link) => {
                self.hear_visitor(now, link, &bytes);
            }
            Event::Received(link, bytes) => self.hear_coordinator(now, link, &bytes),
        }
    }

    /// Does whatever is due. Call it after each batch of events.
    pub fn tick(&mut self, now: Time) {
        let mut broken = Vec::new();
        for upstream in self.upstreams.values_mut() {
            if !upstream.paths.tick(now, &NodeToCoordinator::Probe, &mut self.links).is_empty() {
                broken.extend(upstream.take_broken());
            }
            upstream.send_bundle(now, &mut self.links);
        }
        broken.into_iter().for_each(|link| self.close(now, link));
        while let Some((&unused, _)) = self.upstreams.iter().find(|(_, it)| it.channels.is_empty())
        {
            self.upstreams.remove(&unused).expect("just found").paths.close(&mut self.links);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let bundles = self.upstreams.values().filter_map(|it| Some(it.bundle_due()?.0));
        bundles.chain(self.upstreams.values().map(|it| it.paths.next_deadline())).min()
    }

    fn hear_visitor(&mut self, now: Time, link: Link, bytes: &[u8]) {
        let mut frames = Frames(bytes);
        let carried = self.visitors[&link].or_else(|| self.open(link, frames.next_message()?));
        let Some((coordinator, channel)) = carried else { return self.close(now, link) };
        let upstream = self.upstreams.get_mut(&coordinator).expect("it has a channel");
        let unsent = &mut upstream.channels.get_mut(&channel).expect("its link is open").unsent;
        unsent.extend_from_slice(frames.0);
        upstream.has_news = true;
        if unsent.len() > MAX_WAITING_BYTES && upstream.bundle_due().is_none() {
            self.close(now, link);
        }
    }

    fn open(&mut self, link: Link, first: NodeToCoordinator) -> Option<(SocketAddr, RelayChannel)> {
        let NodeToCoordinator::Via(coordinator) = first else { return None };
        self.coordinators.contains(&coordinator).then_some(())?;
        let upstream = self.upstreams.entry(coordinator).or_insert_with(|| Upstream {
            paths: Paths::new(Routes::direct(coordinator), self.timing.probe_interval()),
            channels: BTreeMap::new(),
            closed: Vec::new(),
            has_news: false,
            bundle_at: Time::default(),
        });
        let channel = self.next_channel;
        self.next_channel.0 += 1;
        upstream.channels.insert(channel, Carried { link, unsent: Vec::new(), is_opened: false });
        self.visitors.insert(link, Some((coordinator, channel)));
        Some((coordinator, channel))
    }

    fn hear_coordinator(&mut self, now: Time, link: Link, bytes: &[u8]) {
        let mut frames = Frames(bytes);
        while let Some(upstream) = self.upstreams.values_mut().find(|it| it.paths.has(link))
            && !frames.0.is_empty()
        {
            match frames.next_message() {
                Some(CoordinatorToNode::Bundle(bundle)) => {
                    let closed = upstream.deliver(&bundle, &mut self.links);
                    closed.into_iter().for_each(|link| self.close(now, link));
                }
                Some(CoordinatorToNode::Echo) => {
                    upstream.paths.handle_echo(now, link, &mut self.links)
                }
                _ => self.close(now, link),
            }
        }
    }

    fn close(&mut self, now: Time, link: Link) {
        self.links.close(link);
        if let Some(Some((coordinator, channel))) = self.visitors.remove(&link) {
            let upstream = self.upstreams.get_mut(&coordinator).expect("it had a channel");
            if upstream.channels.remove(&channel).is_some_and(|carried| carried.is_opened) {
                upstream.closed.push(channel);
                upstream.has_news = true;
            }
        } else if let Some(upstream) = self.upstreams.values_mut().find(|it| it.paths.has(link)) {
            let was_in_use = upstream.paths.links().any(|it| it == link);
            upstream.paths.handle_closed(now, link);
            let broken = if was_in_use { upstream.take_broken() } else { Vec::new() };
            broken.into_iter().for_each(|link| self.close(now, link));
        }
    }
}
