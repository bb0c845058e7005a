//! Reading a trunk, and forwarding its channels.

use std::net::SocketAddr;

use bytes::Bytes;
use tidemark_dpr::Incarnation;
use tidemark_dpr::probe::planted;

use super::envelope::{Envelope, begins_with_envelope, take_frame};
use super::trunk::{Holder, Origin, Place, Trunk};
use super::{
    Broken, CREDIT_BYTES, Channels, MAX_CHANNELS, MAX_PEER_CHANNELS, Role, WINDOW_BYTES,
    expect_no_replies, trunk_in,
};
use crate::links::entry;
use crate::{Link, Links, Trust};

/// What a trunk has brought. Closed channels come from [`Channels::poll_broken`].
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival<'a> {
    Opened {
        link: Link,
        trust: Trust,
    },
    /// Frames of a channel, or of the trunk's own.
    Frames(Link, &'a [u8]),
    /// Frames that a coordinator has given several channels.
    Shared(Link, Bytes),
    /// Give it to [`Channels::forward`], or end the trunk, before reading on.
    Forward(ToForward),
}

#[derive(Debug, PartialEq, Eq)]
pub struct ToForward {
    pub to: Incarnation,
    near: Place,
    trust: Trust,
}

/// How the other end broke the rules.
struct Breach(&'static str);

impl Channels {
    /// Whether these bytes are for [`read`](Self::read). If they begin a trunk, `trust` is asked how far
    /// the link is trusted. It says `None` of a link that may not be one.
    #[inline(always)]
    pub fn claims(
        &mut self,
        link: Link,
        bytes: &[u8],
        links: &mut Links,
        trust: impl FnOnce() -> Option<Trust>,
    ) -> bool {
        trunk_in(&mut self.trunks, link).is_some()
            || (begins_with_envelope(bytes) && self.accept(link, trust(), links))
    }

    #[cold]
    fn accept(&mut self, link: Link, trust: Option<Trust>, links: &mut Links) -> bool {
        let trust = trust.filter(|_| links.is_open(link) && !links.is_carried(link));
        trust.map(|it| self.add(Trunk::new(link, Origin::Accepted(it)), links)).is_some()
    }

    /// Takes the next arrival from what a trunk has received. It closes a trunk that breaks the rules.
    #[inline]
    pub fn read<'a>(
        &mut self,
        trunk: Link,
        unread: &mut &'a [u8],
        links: &mut Links,
    ) -> Option<Arrival<'a>> {
        while !unread.is_empty() {
            trunk_in(&mut self.trunks, trunk)?;
            let frame = take_frame(unread);
            let arrival = match Envelope::decode(frame) {
                Some((number, envelope)) => self.handle(Place { trunk, number }, envelope, links),
                None => Ok(Some(Arrival::Frames(trunk, frame))),
            };
            match arrival {
                Ok(None) => {}
                Ok(arrival) => return arrival,
                Err(Breach(why)) => {
                    tracing::warn!("closing a connection that {why}");
                    self.end(trunk, links);
                }
            }
        }
        None
    }

    /// Passes a channel on to an address, or with none closes it.
    pub fn forward(&mut self, asked: ToForward, to: Option<SocketAddr>, links: &mut Links) {
        let ToForward { near, mut trust, .. } = asked;
        let Some(to) = to.filter(|_| links.is_open(near.trunk)) else {
            return self.close(near, links);
        };
        if planted("a forwarder lends its own trust") {
            trust = Trust::Peer;
        }
        let onward = self.trunk_with_room(to, links);
        let opening = Envelope::Open { trust };
        let far = self.open(onward, Holder::Forwarder(near), opening, links);
        let trunk = trunk_in(&mut self.trunks, near.trunk).expect("it has just asked");
        trunk.channels[usize::from(near.number)].holder = Holder::Forwarder(far);
    }

    #[inline(always)]
    fn handle<'a>(
        &mut self,
        place: Place,
        envelope: Envelope<'a>,
        links: &mut Links,
    ) -> Result<Option<Arrival<'a>>, Breach> {
        match envelope {
            Envelope::Data(frames) => {
                let link = self.take_data(place, frames, links)?;
                Ok(link.map(|link| Arrival::Frames(link, frames)))
            }
            _ => self.handle_control(place, envelope, links),
        }
    }

    /// Returns the link that the frames are for, if they end here.
    #[inline(always)]
    fn take_data(
        &mut self,
        place: Place,
        frames: &[u8],
        links: &mut Links,
    ) -> Result<Option<Link>, Breach> {
        let trunk = trunk_in(&mut self.trunks, place.trunk).expect("the caller checked");
        let is_accepted = trunk.is_accepted();
        let channel = trunk.channels.get_mut(usize::from(place.number)).ok_or(NOT_OPEN)?;
        match channel.holder {
            Holder::Nobody => return Err(NOT_OPEN),
            Holder::Closing => return Ok(None),
            _ if is_accepted && channel.received >= WINDOW_BYTES => {
                return Err(Breach("sent more than a channel's window"));
            }
            _ => channel.received += frames.len(),
        }
        match channel.holder {
            Holder::Link(link) if links.is_open(link) => {
                if channel.received >= CREDIT_BYTES && !self.blocked.contains_key(&link) {
                    self.give_credit(place, links);
                }
                return Ok(Some(link));
            }
            Holder::Forwarder(other) => self.pass_on(other, Envelope::Data(frames), links),
            _ => {}
        }
        Ok(None)
    }

    #[inline(always)]
    fn pass_on(&mut self, to: Place, envelope: Envelope, links: &mut Links) {
        let Some(trunk) = trunk_in(&mut self.trunks, to.trunk) else { return };
        if let Envelope::Credit(bytes) = envelope {
            let received = &mut trunk.channels[usize::from(to.number)].received;
            *received = received.saturating_sub(bytes);
        }
        trunk.put(to.number, envelope, &mut self.rounds, links);
    }

    #[inline(never)]
    fn handle_control<'a>(
        &mut self,
        place: Place,
        envelope: Envelope<'a>,
        links: &mut Links,
    ) -> Result<Option<Arrival<'a>>, Breach> {
        let trunk = trunk_in(&mut self.trunks, place.trunk).expect("the caller checked");
        match (envelope, trunk.origin) {
            (Envelope::Begin { is_gathered }, Origin::Accepted(_)) if trunk.channels.is_empty() => {
                trunk.gathered = (is_gathered && self.role == Role::Worker).then(Vec::new);
            }
            (Envelope::Open { trust: claimed }, Origin::Accepted(proved)) => {
                check_free(trunk, place.number, proved)?;
                let link = links.add_channel(Some(place.trunk), self.role == Role::Coordinator);
                *entry(&mut self.places, link) = Some(trunk.hold(place.number, Holder::Link(link)));
                links.note_gathered(link, trunk.gathered.is_some());
                let trust = if proved == Trust::Peer { claimed } else { proved };
                return Ok(Some(Arrival::Opened { link, trust }));
            }
            (Envelope::Forward(to), Origin::Accepted(trust)) => {
                check_free(trunk, place.number, trust)?;
                let near = trunk.hold(place.number, Holder::Closing);
                return Ok(Some(Arrival::Forward(ToForward { to, near, trust })));
            }
            (Envelope::Shared(_) | Envelope::Again, Origin::Dialled) => {
                if let Envelope::Shared(frames) = envelope {
                    trunk.shared = Bytes::copy_from_slice(frames);
                }
                let frames = trunk.shared.clone();
                let link = self.take_data(place, &frames, links)?;
                return Ok(link.map(|link| Arrival::Shared(link, frames)));
            }
            (Envelope::Credit(bytes), _) => {
                let channel = trunk.channels.get_mut(usize::from(place.number)).ok_or(NOT_OPEN)?;
                channel.sent = channel.sent.saturating_sub(bytes);
                match channel.holder {
                    Holder::Link(link) if links.has_news(link) => _ = links.out(link),
                    Holder::Forwarder(other) => self.pass_on(other, envelope, links),
                    _ => {}
                }
            }
            (Envelope::Close, _) => self.handle_close(place, links)?,
            (Envelope::Ping, _) => {
                let pong = Envelope::Pong(self.rounds.gap());
                trunk.put(0, pong, &mut self.rounds, links);
            }
            (Envelope::Pong(gap), _) if trunk.pinged_at.is_some() => {
                trunk.pinged_at = None;
                self.rounds.follow(gap);
            }
            _ => return Err(Breach("sent an envelope out of turn")),
        }
        Ok(None)
    }

    fn handle_close(&mut self, place: Place, links: &mut Links) -> Result<(), Breach> {
        let trunk = trunk_in(&mut self.trunks, place.trunk).expect("the caller checked");
        let holder = trunk.channels.get(usize::from(place.number)).ok_or(NOT_OPEN)?.holder;
        match holder {
            Holder::Nobody => return Err(NOT_OPEN),
            Holder::Closing => expect_no_replies(place.trunk, links),
            Holder::Link(_) | Holder::Forwarder(_) => self.close(place, links),
        }
        if let Some(trunk) = trunk_in(&mut self.trunks, place.trunk) {
            trunk.channels[usize::from(place.number)].holder = Holder::Nobody;
            trunk.free.extend((!trunk.is_accepted()).then_some(place.number));
        }
        self.release(holder, Broken::Channel, links);
        Ok(())
    }
}

const NOT_OPEN: Breach = Breach("used a channel that is not open");

/// Numbers are given out in order, so the table is no longer than the most channels ever open.
fn check_free(trunk: &Trunk, number: u16, trust: Trust) -> Result<(), Breach> {
    let most = if trust == Trust::Peer { MAX_PEER_CHANNELS } else { MAX_CHANNELS };
    let is_free = match trunk.channels.get(usize::from(number)) {
        Some(channel) => channel.holder == Holder::Nobody,
        None => usize::from(number) == trunk.channels.len() && trunk.channels.len() < most,
    };
    is_free.then_some(()).ok_or(Breach("opened a channel out of turn"))
}
