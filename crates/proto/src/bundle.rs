//! What a relay and a coordinator send each other: many workers' links, on one connection.
//!
//! Each link is a *strand*, with a number that its relay never uses again. Unlike the channels of
//! a [trunk](crate::trunk), strands close one at a time, and what is
//! [shared](Links::share) by many of them travels once.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Event, Link, Links, Message, Trust};

/// The most strands that one relay may have open at a coordinator.
const MAX_STRANDS: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Strand(pub u64);

/// Its parts take effect in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub opened: Vec<Strand>,
    /// Each is one or more whole frames.
    texts: Vec<Bytes>,
    /// Who is sent which of them.
    deliveries: Vec<(Strand, usize)>,
    pub closed: Vec<Strand>,
}

impl Bundle {
    pub fn add(&mut self, strand: Strand, frames: Bytes) {
        self.deliveries.push((strand, self.texts.len()));
        self.texts.push(frames);
    }

    pub fn deliveries(&self) -> impl Iterator<Item = (Strand, &Bytes)> {
        self.deliveries.iter().filter_map(|&(strand, text)| Some((strand, self.texts.get(text)?)))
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
    fn add(&mut self, strand: Strand, frames: Bytes) {
        let Bundle { texts, deliveries, .. } = &mut self.bundle;
        let place = *self.places.entry(&raw const *frames).or_insert(texts.len());
        texts.extend((place == texts.len()).then_some(frames));
        deliveries.push((strand, place));
    }
}

/// The coordinator's end. It makes each strand a link like any other.
#[derive(Default)]
pub struct Strands {
    /// By the relay's link.
    links: BTreeMap<(Link, Strand), Link>,
    strands: BTreeMap<Link, (Link, Strand)>,
}

impl Strands {
    /// The events that a bundle stands for. The state machine must close a link that has `Closed`.
    pub fn receive(&mut self, relay: Link, bundle: &Bundle, links: &mut Links) -> Vec<Event> {
        let mut events = Vec::new();
        for &strand in &bundle.opened {
            if self.links.contains_key(&(relay, strand)) || self.of(relay).count() >= MAX_STRANDS {
                return vec![Event::Closed(relay)];
            }
            let link = links.carry_by(relay);
            self.links.insert((relay, strand), link);
            self.strands.insert(link, (relay, strand));
            events.push(Event::Accepted(link, Trust::Peer));
        }
        let link_of = |strand| self.links.get(&(relay, strand)).copied();
        for (strand, frames) in bundle.deliveries() {
            events.extend(link_of(strand).map(|link| Event::Received(link, frames.clone())));
        }
        events.extend(bundle.closed.iter().filter_map(|&it| link_of(it)).map(Event::Closed));
        events
    }

    /// The links that a relay carries, which must be closed when its own is.
    pub fn of(&self, relay: Link) -> impl Iterator<Item = Link> + '_ {
        self.links.range((relay, Strand(0))..=(relay, Strand(u64::MAX))).map(|(_, &link)| link)
    }

    /// Moves whatever was done to the links into one bundle for each relay.
    pub fn send(&mut self, links: &mut Links) {
        let mut packings = BTreeMap::<Link, Packing>::new();
        while let Some(link) = links.poll_carried_close() {
            let (relay, strand) = self.strands.remove(&link).expect("it is a strand");
            self.links.remove(&(relay, strand));
            packings.entry(relay).or_default().bundle.closed.push(strand);
            links.recycle(link);
        }
        let mut pack = |link, frames: Bytes| {
            if let Some(&(relay, strand)) = self.strands.get(&link).filter(|_| !frames.is_empty()) {
                packings.entry(relay).or_default().add(strand, frames);
            }
        };
        while let Some((link, frames)) = links.poll_strand_text() {
            pack(link, frames);
        }
        while let Some((link, out, _)) = links.poll_carried() {
            pack(link, std::mem::take(out).into());
        }
        for (relay, packing) in packings {
            links.send(relay, &Message::Bundle(packing.bundle));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Frame, Frames};

    /// A relay's link, and the links of its first `count` strands.
    fn open(count: u64) -> (Strands, Links, Link, Vec<Link>) {
        let (mut strands, mut links) = (Strands::default(), Links::default());
        let relay = links.accept();
        let bundle = Bundle { opened: (0..count).map(Strand).collect(), ..Bundle::default() };
        strands.receive(relay, &bundle, &mut links);
        let carried = strands.of(relay).collect();
        (strands, links, relay, carried)
    }

    fn sent(strands: &mut Strands, links: &mut Links) -> Bundle {
        strands.send(links);
        let out = std::mem::take(links.poll_output().unwrap().1);
        assert!(links.poll_output().is_none());
        let Some(Ok(Frame::Message(message))) = Frames(&out).next() else { panic!() };
        let Message::Bundle(bundle) = *message else { panic!() };
        bundle
    }

    #[test]
    fn a_broadcast_travels_once_and_keeps_its_place_on_every_strand() {
        let (mut strands, mut links, _, carried) = open(30);
        links.send(carried[1], &Message::Confirm(1));
        links.broadcast(carried.iter().copied(), &Message::Confirm(2));
        links.send(carried[1], &Message::Confirm(3));
        let bundle = sent(&mut strands, &mut links);
        assert_eq!(bundle.texts.len(), 3);
        let numbers = |strand| {
            let own = bundle.deliveries().filter(|&(to, _)| to == Strand(strand));
            own.map(|(_, frame)| *frame.last().unwrap()).collect::<Vec<_>>()
        };
        assert_eq!((numbers(1), numbers(29)), (vec![1, 2, 3], vec![2]));
    }

    #[test]
    fn a_strand_closes_alone_and_what_was_on_its_way_does_not_open_it_again() {
        let (mut strands, mut links, relay, carried) = open(2);
        links.close(carried[0]);
        assert_eq!(sent(&mut strands, &mut links).closed, [Strand(0)]);
        let mut late = Bundle::default();
        (0..2).for_each(|strand| late.add(Strand(strand), Bytes::from_static(b"frames")));
        let events = strands.receive(relay, &late, &mut links);
        assert!(matches!(events[..], [Event::Received(link, _)] if link == carried[1]));
    }
}
