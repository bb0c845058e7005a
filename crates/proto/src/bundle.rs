//! What a relay and a coordinator send each other: many workers' links, on one connection.
//!
//! Each link is a *channel*, with a number that its relay never uses again. Unlike the channels of
//! a [trunk](crate::trunk), channels close one at a time, and what is
//! [shared](Links::share) by many of them travels once.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CoordinatorToNode, Event, Link, Links, Trust};

/// The most channels that one relay may have open at a coordinator.
const MAX_CHANNELS: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RelayChannel(pub u64);

/// Its parts take effect in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub opened: Vec<RelayChannel>,
    /// Each is one or more whole frames.
    texts: Vec<Bytes>,
    /// Who is sent which of them.
    deliveries: Vec<(RelayChannel, usize)>,
    pub closed: Vec<RelayChannel>,
}

impl Bundle {
    pub fn add(&mut self, channel: RelayChannel, frames: Bytes) {
        self.deliveries.push((channel, self.texts.len()));
        self.texts.push(frames);
    }

    pub fn deliveries(&self) -> impl Iterator<Item = (RelayChannel, &Bytes)> {
        self.deliveries.iter().filter_map(|&(channel, text)| Some((channel, self.texts.get(text)?)))
    }
}

/// A bundle that notices when it has a text already.
#[derive(Default)]
struct Packing {
    bundle: Bundle,
    /// By where a text lies in memory. The bundle keeps it there.
    places: BTreeMap<*const [u8], usize>,
}

impl Packing {
    fn add(&mut self, channel: RelayChannel, frames: Bytes) {
        let Bundle { texts, deliveries, .. } = &mut self.bundle;
        let place = *self.places.entry(&raw const *frames).or_insert(texts.len());
        texts.extend((place == texts.len()).then_some(frames));
        deliveries.push((channel, place));
    }
}

/// The coordinator's end. It makes each channel a link like any other.
#[derive(Default)]
pub struct RelayChannels {
    /// By the relay's link.
    links: BTreeMap<(Link, RelayChannel), Link>,
    channels: BTreeMap<Link, (Link, RelayChannel)>,
}

impl RelayChannels {
    /// The events that a bundle stands for. The state machine must close a link that has `Closed`.
    pub fn receive(&mut self, relay: Link, bundle: &Bundle, links: &mut Links) -> Vec<Event> {
        let mut events = Vec::new();
        for &channel in &bundle.opened {
            if self.links.contains_key(&(relay, channel)) || self.of(relay).count() >= MAX_CHANNELS
            {
                return vec![Event::Closed(relay)];
            }
            let link = links.carry_by(relay);
            self.links.insert((relay, channel), link);
            self.channels.insert(link, (relay, channel));
            events.push(Event::Accepted(link, Trust::Peer));
        }
        let link_of = |channel| self.links.get(&(relay, channel)).copied();
        for (channel, frames) in bundle.deliveries() {
            events.extend(link_of(channel).map(|link| Event::Received(link, frames.clone())));
        }
        events.extend(bundle.closed.iter().filter_map(|&it| link_of(it)).map(Event::Closed));
        events
    }

    /// The links that a relay carries, which must be closed when its own is.
    pub fn of(&self, relay: Link) -> impl Iterator<Item = Link> + '_ {
        self.links
            .range((relay, RelayChannel(0))..=(relay, RelayChannel(u64::MAX)))
            .map(|(_, &link)| link)
    }

    /// Moves whatever was done to the links into one bundle for each relay.
    pub fn send(&mut self, links: &mut Links) {
        let mut packings = BTreeMap::<Link, Packing>::new();
        while let Some(link) = links.poll_carried_close() {
            let (relay, channel) = self.channels.remove(&link).expect("it is a channel");
            self.links.remove(&(relay, channel));
            packings.entry(relay).or_default().bundle.closed.push(channel);
            links.recycle(link);
        }
        let mut pack = |link, frames: Bytes| {
            if let Some(&(relay, channel)) = self.channels.get(&link).filter(|_| !frames.is_empty())
            {
                packings.entry(relay).or_default().add(channel, frames);
            }
        };
        while let Some((link, frames)) = links.poll_channel_text() {
            pack(link, frames);
        }
        while let Some((link, out, _)) = links.poll_carried() {
            pack(link, std::mem::take(out).into());
        }
        for (relay, packing) in packings {
            links.send(relay, &CoordinatorToNode::Bundle(packing.bundle));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Frames;

    /// A relay's link, and the links of its first `count` channels.
    fn open(count: u64) -> (RelayChannels, Links, Link, Vec<Link>) {
        let (mut channels, mut links) = (RelayChannels::default(), Links::default());
        let relay = links.accept();
        let bundle = Bundle { opened: (0..count).map(RelayChannel).collect(), ..Bundle::default() };
        channels.receive(relay, &bundle, &mut links);
        let carried = channels.of(relay).collect();
        (channels, links, relay, carried)
    }

    fn sent(channels: &mut RelayChannels, links: &mut Links) -> Bundle {
        channels.send(links);
        let out = std::mem::take(links.poll_output().unwrap().1);
        assert!(links.poll_output().is_none());
        let Some(CoordinatorToNode::Bundle(bundle)) = Frames(&out).next_message() else { panic!() };
        bundle
    }

    #[test]
    fn a_broadcast_travels_once_and_keeps_its_place_on_every_channel() {
        let (mut channels, mut links, _, carried) = open(30);
        links.send(carried[1], &CoordinatorToNode::KeepRoomFor(1));
        links.broadcast(carried.iter().copied(), &CoordinatorToNode::KeepRoomFor(2));
        links.send(carried[1], &CoordinatorToNode::KeepRoomFor(3));
        let bundle = sent(&mut channels, &mut links);
        assert_eq!(bundle.texts.len(), 3);
        let numbers = |channel| {
            let own = bundle.deliveries().filter(|&(to, _)| to == RelayChannel(channel));
            own.map(|(_, frame)| *frame.last().unwrap()).collect::<Vec<_>>()
        };
        assert_eq!((numbers(1), numbers(29)), (vec![1, 2, 3], vec![2]));
    }

    #[test]
    fn a_channel_closes_alone_and_what_was_on_its_way_does_not_open_it_again() {
        let (mut channels, mut links, relay, carried) = open(2);
        links.close(carried[0]);
        assert_eq!(sent(&mut channels, &mut links).closed, [RelayChannel(0)]);
        let mut late = Bundle::default();
        (0..2).for_each(|channel| late.add(RelayChannel(channel), Bytes::from_static(b"frames")));
        let events = channels.receive(relay, &late, &mut links);
        assert!(matches!(events[..], [Event::Received(link, _)] if link == carried[1]));
    }
}
