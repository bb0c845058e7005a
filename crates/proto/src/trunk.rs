//! A *trunk* is one connection that carries many clients' links, each on a numbered *channel*.
//!
//! A read or a write costs as much as ten requests, so a worker with one connection for each
//! client thread spends its time in the kernel. On a trunk, a small frame says whose frames follow.
//! A channel opens when it is first named, and closes only with the whole trunk, so every request
//! on a trunk that lives is answered. A worker gives no feed on a channel.

use bytes::Bytes;

use crate::frame::{channel_at, encode_channel, until_channel};
use crate::{Event, Link, Links, Trust};

/// The most channels that one trunk may ever have.
pub const MAX_CHANNELS: usize = 1024;

/// A channel's empty buffer is given back if it is larger than its share of this.
const MAX_IDLE_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Channel(pub u16);

impl Channel {
    /// Appends whole frames of this channel to a trunk's output.
    #[inline]
    pub fn carry(self, frames: &[u8], trunk: &mut Vec<u8>) {
        encode_channel(self.0, trunk);
        trunk.extend_from_slice(frames);
    }
}

/// One channel's frames, out of what a trunk received.
pub struct Carried<'a> {
    pub channel: Channel,
    pub frames: &'a [u8],
    /// How many of them are replies.
    pub replies: usize,
}

/// Splits whole frames by channel. `reading` is the channel that was last named on this trunk.
pub fn split<'a>(mut bytes: &'a [u8], reading: &mut Channel) -> impl Iterator<Item = Carried<'a>> {
    std::iter::from_fn(move || {
        while let Some((channel, rest)) = channel_at(bytes) {
            (*reading, bytes) = (Channel(channel), rest);
        }
        let (length, replies) = until_channel(bytes);
        let frames = bytes.split_off(..length).filter(|frames| !frames.is_empty())?;
        Some(Carried { channel: *reading, frames, replies })
    })
}

/// The accepting end. It sits between a hub and a state machine, which sees each channel as a link
/// like any other.
#[derive(Default)]
pub struct Trunks {
    /// Every accepted link, by index.
    accepted: Vec<Option<Accepted>>,
    /// Where each channel's link leads, by index.
    carriers: Vec<Option<(Link, Channel)>>,
    /// Channels' links that have broken, and are owed an event.
    broken: Vec<Link>,
    /// Those whose event has gone out, and whose indexes are not yet free.
    retired: Vec<Link>,
    arrived: Vec<Event>,
}

struct Accepted {
    link: Link,
    trust: Trust,
    reading: Channel,
    /// By channel. It is empty unless the link is a trunk.
    channels: Vec<Link>,
}

impl Trunks {
    /// Replaces what the hub heard on trunks with events of their channels.
    pub fn receive(&mut self, links: &mut Links, events: &mut Vec<Event>) {
        let mut arrived = std::mem::replace(events, std::mem::take(&mut self.arrived));
        for event in arrived.drain(..) {
            match event {
                Event::Accepted(link, trust) => {
                    // The state machine may have closed the last link that had this index.
                    if let Some(last) = entry(&mut self.accepted, link).as_ref().map(|it| it.link) {
                        self.end(last, links);
                    }
                    let (reading, channels) = (Channel::default(), Vec::new());
                    *entry(&mut self.accepted, link) =
                        Some(Accepted { link, trust, reading, channels });
                    events.push(event);
                }
                Event::Received(link, bytes) if self.is_trunk(link, &bytes) => {
                    self.receive_on(link, &bytes, links, events);
                }
                Event::Received(..) => events.push(event),
                Event::Closed(link) => {
                    self.end(link, links);
                    events.push(event);
                }
            }
        }
        self.arrived = arrived;
        events.extend(self.broken.iter().map(|&link| Event::Closed(link)));
        self.retired.append(&mut self.broken);
    }

    /// Moves what was written to channels onto their trunks. Call it before the hub's flush.
    pub fn send(&mut self, links: &mut Links) {
        self.retired.drain(..).for_each(|link| links.recycle(link));
        while let Some(link) = links.poll_carried_close() {
            if let Some((trunk, _)) = self.carriers[link.index()].take() {
                self.end(trunk, links);
                links.close(trunk);
            }
            links.recycle(link);
        }
        while let Some((link, out, _)) = links.poll_carried() {
            let mut frames = std::mem::take(out);
            let (trunk, channel) =
                self.carriers[link.index()].expect("an open channel has a trunk");
            channel.carry(&frames, links.out(trunk));
            frames.clear();
            let channels = self.accepted[trunk.index()].as_ref().map_or(1, |it| it.channels.len());
            frames.shrink_to(MAX_IDLE_BYTES / channels.max(1));
            links.give_back(link, frames);
        }
    }

    fn is_trunk(&self, link: Link, bytes: &[u8]) -> bool {
        let accepted = self.accepted.get(link.index()).and_then(Option::as_ref);
        accepted.is_some_and(|it| {
            it.link == link && (!it.channels.is_empty() || channel_at(bytes).is_some())
        })
    }

    fn receive_on(
        &mut self,
        link: Link,
        bytes: &Bytes,
        links: &mut Links,
        events: &mut Vec<Event>,
    ) {
        let trunk = self.accepted[link.index()].as_mut().expect("it is a trunk");
        let mut is_in_order = true;
        for Carried { channel, frames, .. } in split(bytes, &mut trunk.reading) {
            let number = usize::from(channel.0);
            if number == trunk.channels.len() && number < MAX_CHANNELS {
                let carried = links.carry_on(link);
                *entry(&mut self.carriers, carried) = Some((link, channel));
                trunk.channels.push(carried);
                events.push(Event::Accepted(carried, trunk.trust));
            }
            let Some(&carried) = trunk.channels.get(number) else {
                is_in_order = false;
                break;
            };
            events.push(Event::Received(carried, bytes.slice_ref(frames)));
        }
        if !is_in_order {
            tracing::warn!("closing a connection that opened a channel out of turn");
            self.end(link, links);
            links.close(link);
        }
    }

    /// Breaks all the channels of a link, if it has any.
    fn end(&mut self, link: Link, links: &mut Links) {
        let accepted = entry(&mut self.accepted, link).take_if(|it| it.link == link);
        for carried in accepted.into_iter().flat_map(|trunk| trunk.channels) {
            self.carriers[carried.index()] = None;
            self.broken.extend(links.retire(carried).then_some(carried));
        }
    }
}

/// A link's place in a table by index.
pub fn entry<T>(table: &mut Vec<Option<T>>, link: Link) -> &mut Option<T> {
    table.resize_with(table.len().max(link.index() + 1), || None);
    &mut table[link.index()]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, ClientToWorker, Message};

    fn frame(number: u64) -> Vec<u8> {
        ClientToWorker::Confirm(number).to_frame().into()
    }

    fn on_channels(parts: &[(u16, u64)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        parts.iter().for_each(|&(channel, it)| Channel(channel).carry(&frame(it), &mut bytes));
        bytes
    }

    struct End {
        trunks: Trunks,
        links: Links,
        trunk: Link,
    }

    impl End {
        fn new() -> End {
            let mut links = Links::default();
            let mut end = End { trunks: Trunks::default(), trunk: links.accept(), links };
            end.hear(Some(Event::Accepted(end.trunk, Trust::Client)));
            end
        }

        fn hear(&mut self, event: Option<Event>) -> Vec<Event> {
            let mut events = event.into_iter().collect();
            self.trunks.receive(&mut self.links, &mut events);
            events
        }

        /// What each link received.
        fn receive(&mut self, bytes: Vec<u8>) -> Vec<(Link, Vec<u8>)> {
            let events = self.hear(Some(Event::Received(self.trunk, bytes.into())));
            let received = |event| match event {
                Event::Received(link, bytes) => Some((link, Vec::from(bytes))),
                _ => None,
            };
            events.into_iter().filter_map(received).collect()
        }
    }

    #[test]
    fn each_channel_is_a_link_and_all_their_answers_leave_in_one_write() {
        let mut end = End::new();
        let got = end.receive(on_channels(&[(0, 10), (1, 11)]));
        let (first, second) = (got[0].0, got[1].0);
        assert_eq!(got, [(first, frame(10)), (second, frame(11))]);
        assert_eq!(end.receive(frame(12)), [(second, frame(12))], "a read may end anywhere");

        end.links.send(second, &ClientToWorker::Confirm(21));
        end.links.send(first, &ClientToWorker::Confirm(20));
        end.trunks.send(&mut end.links);
        let (link, out) = end.links.poll_output().unwrap();
        assert_eq!((link, out.clone()), (end.trunk, on_channels(&[(1, 21), (0, 20)])));
        assert!(end.links.poll_output().is_none());
    }

    #[test]
    fn closing_one_channel_closes_the_trunk_and_breaks_the_others() {
        let mut end = End::new();
        let got = end.receive(on_channels(&[(0, 10), (1, 11)]));
        end.links.close(got[0].0);
        end.trunks.send(&mut end.links);
        assert_eq!(end.links.poll_action(), Some(Action::Close(end.trunk)));
        assert!(matches!(end.hear(None)[..], [Event::Closed(link)] if link == got[1].0));
    }

    #[test]
    fn a_channel_opened_out_of_turn_closes_the_trunk() {
        let mut end = End::new();
        assert_eq!(end.receive(on_channels(&[(1, 10)])), []);
        assert!(!end.links.is_open(end.trunk));
    }
}
