//! Many links on one connection, since a packet costs as much as ten requests.
//!
//! A *trunk* is a connection that carries *channels*. To a state machine a channel is a [`Link`] like
//! any other: an ordered stream that may break. Threads share trunks to a worker, relays share them to
//! a coordinator, and a worker may *forward* a channel to another worker.
//!
//! 1. The end that dialled opens channels. Either end may close one, and the others go on.
//! 2. A sender starts no envelope while a window of its data is not yet credited. The rest stays in its
//!    link's buffer, where the state machine sees it. So a slow channel takes little of its trunk.
//! 3. The dialling end always gives credit. The accepting end gives none while its own answers wait, so a
//!    client that does not read cannot go on asking, and the two never wait for each other.
//! 4. A forwarder passes on data, credit and closes, and gives no credit itself. So it holds at most a
//!    window and a frame of any channel. If either half breaks it closes the other.
//! 5. A channel is trusted no more than the least trusted trunk on its way.
//! 6. A trunk on which channels are forwarded is *gathered*: it is written only in [`rounds`].

mod envelope;
mod hop_choice;
mod receiving;
mod rounds;
#[cfg(test)]
mod tests;
mod trunk;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Incarnation, Time};

use self::envelope::{Envelope, take_run};
pub use self::hop_choice::{HopChoice, HopLimits, Traffic};
pub use self::receiving::{Arrival, ToForward};
use self::rounds::Rounds;
use self::trunk::{Holder, Origin, Place, Trunk};
use crate::links::entry;
use crate::{Link, Links, Trust};

pub const WINDOW_BYTES: usize = 4 << 20;
/// Credit is given once this much has been taken, so it costs next to no packets.
const CREDIT_BYTES: usize = WINDOW_BYTES / 4;
/// The most that accepted channels may have waiting for credit between them.
const MAX_BLOCKED_BYTES: usize = 512 << 20;
/// Further channels to one address take another trunk. A client may open no more on one.
const MAX_CHANNELS: usize = 1024;
/// A peer may, since a relay has one trunk.
const MAX_PEER_CHANNELS: usize = 1 << 14;
/// A channel's empty buffer is given back if it is larger than its share of this.
const MAX_IDLE_BYTES: usize = 8 << 20;

/// Who owns a [`Channels`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// The trunks that it dials are gathered.
    Client,
    /// So are a worker's. It has three times a client's trunks to write in a round.
    Worker,
    /// An I/O thread or a relay, which chooses its own times to write.
    Multiplexer,
    /// What it [shares](Links::share) among a trunk's channels travels once, and waits for no credit.
    Coordinator,
}

/// Why a channel has closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Broken {
    Trunk,
    /// Its trunk works, so the cause lies beyond.
    Channel,
}

pub struct Channels {
    role: Role,
    /// By the index of the trunk's link.
    trunks: Vec<Option<Trunk>>,
    /// By the index of the channel's link.
    places: Vec<Option<Place>>,
    /// The trunk that takes new channels to each address.
    dialled: BTreeMap<SocketAddr, Link>,
    /// The accepted channels that wait for credit, with how much each has unsent.
    blocked: BTreeMap<Link, usize>,
    /// The state machine has yet to hear of these, so their indexes are not free.
    broken: VecDeque<(Link, Broken)>,
    rounds: Rounds,
}

impl Channels {
    pub fn new(role: Role) -> Channels {
        let (trunks, places, dialled, blocked, broken) = Default::default();
        let rounds = Rounds::new(if role == Role::Worker { 8 } else { 24 });
        Channels { role, trunks, places, dialled, blocked, broken, rounds }
    }

    /// Makes a trunk that the caller may also write its own frames to, and must close.
    pub fn dial(&mut self, to: SocketAddr, links: &mut Links) -> Link {
        self.begin(to, Origin::Dialled, links)
    }

    /// Opens a channel on a trunk from [`dial`](Self::dial).
    pub fn open_on(&mut self, trunk: Link, links: &mut Links) -> Link {
        let link = links.add_channel(Some(trunk), false);
        self.open(trunk, Holder::Link(link), own_opening(None), links);
        link
    }

    /// The trunk that carries a channel.
    #[inline]
    pub fn trunk_of(&self, link: Link, links: &Links) -> Option<Link> {
        self.place_of(link).filter(|_| links.is_open(link)).map(|place| place.trunk)
    }

    /// The trunk that takes new channels to an address.
    pub fn trunk_to(&self, address: SocketAddr) -> Option<Link> {
        self.dialled.get(&address).copied()
    }

    /// Those of all addresses.
    pub fn dialled(&self) -> impl Iterator<Item = Link> + '_ {
        self.dialled.values().copied()
    }

    /// Asks the other end for a sign of life, unless one is still owed. Returns for how long it has been.
    pub fn ping(&mut self, now: Time, trunk: Link, links: &mut Links) -> Duration {
        let Some(trunk) = trunk_in(&mut self.trunks, trunk) else { return Duration::ZERO };
        if trunk.pinged_at.is_none() {
            trunk.put(0, Envelope::Ping, &mut self.rounds, links);
        }
        now - *trunk.pinged_at.get_or_insert(now)
    }

    /// Writes to a channel as [`Links::requests`] would, but as a rule with one copy fewer.
    #[inline]
    pub fn write(&mut self, link: Link, mut frames: &[u8], requests: usize, links: &mut Links) {
        if let Some(place) = self.place_of(link).filter(|_| !links.has_news(link)) {
            frames = self.put_frames(place, frames, requests, links);
        }
        if !frames.is_empty() {
            links.out(link).extend_from_slice(frames);
        }
    }

    /// Moves whatever was done to channels onto their trunks. Call it before the links are flushed.
    #[inline]
    pub fn send(&mut self, links: &mut Links) {
        if links.take_channel_news() {
            self.send_news(links);
        }
    }

    /// Sends, and lets out what is gathered if that is due.
    #[inline]
    pub fn tick(&mut self, now: Time, links: &mut Links) {
        self.send(links);
        if self.rounds.next_deadline().is_some_and(|due| due <= now) {
            self.write_round(now, links);
        }
    }

    /// For a worker, before each round. From then on rounds take this long for each packet in them.
    pub fn space_packets(&mut self, each: Duration) {
        self.rounds.follow(each * self.rounds.waiting.len() as u32);
    }

    /// When to [`tick`](Self::tick) and [`poll_broken`](Self::poll_broken).
    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        if self.broken.is_empty() { self.rounds.next_deadline() } else { Some(Time(0)) }
    }

    /// The next channel that has closed, other than by the state machine's own doing.
    #[inline]
    pub fn poll_broken(&mut self, links: &mut Links) -> Option<(Link, Broken)> {
        self.broken.pop_front().inspect(|&(link, _)| links.recycle(link))
    }

    /// If the link is a trunk, closes it, breaks its channels and drops all that it has not sent.
    /// Call it for every link that has broken, or that is closed.
    pub fn end(&mut self, link: Link, links: &mut Links) {
        let slot = self.trunks.get_mut(link.index());
        let Some(trunk) = slot.and_then(|it| it.take_if(|trunk| trunk.link == link)) else {
            return;
        };
        links.close(link);
        if let Origin::DialledFor(address) = trunk.origin
            && self.trunk_to(address) == Some(link)
        {
            self.dialled.remove(&address);
        }
        trunk.channels.iter().for_each(|it| self.release(it.holder, Broken::Trunk, links));
    }

    #[inline]
    fn place_of(&self, link: Link) -> Option<Place> {
        *self.places.get(link.index())?
    }

    fn begin(&mut self, to: SocketAddr, origin: Origin, links: &mut Links) -> Link {
        let is_gathered = matches!(self.role, Role::Client | Role::Worker);
        let link = links.connect(to);
        Envelope::Begin { is_gathered }.encode(0, links.out(link));
        self.add(Trunk { gathered: is_gathered.then(Vec::new), ..Trunk::new(link, origin) }, links);
        link
    }

    fn add(&mut self, trunk: Trunk, links: &mut Links) {
        // The last link with this index may have closed without its news having come yet.
        if let Some(last) = entry(&mut self.trunks, trunk.link).as_ref().map(|it| it.link) {
            self.end(last, links);
        }
        let index = trunk.link.index();
        self.trunks[index] = Some(trunk);
    }

    fn trunk_with_room(&mut self, to: SocketAddr, links: &mut Links) -> Link {
        let known = self.trunk_to(to).filter(|&link| links.is_open(link));
        let known = known.and_then(|link| trunk_in(&mut self.trunks, link));
        match known.filter(|it| !it.free.is_empty() || it.channels.len() < MAX_CHANNELS) {
            Some(trunk) => trunk.link,
            None => {
                let link = self.begin(to, Origin::DialledFor(to), links);
                self.dialled.insert(to, link);
                link
            }
        }
    }

    fn open(&mut self, trunk: Link, holder: Holder, opening: Envelope, links: &mut Links) -> Place {
        let trunk = trunk_in(&mut self.trunks, trunk).expect("channels open on a live trunk");
        let number = trunk.free.pop().unwrap_or(trunk.channels.len() as u16);
        trunk.put(number, opening, &mut self.rounds, links);
        let place = trunk.hold(number, holder);
        if let Holder::Link(link) = holder {
            *entry(&mut self.places, link) = Some(place);
            links.note_gathered(link, trunk.gathered.is_some());
        }
        place
    }

    fn send_news(&mut self, links: &mut Links) {
        while let Some((link, via, to)) = links.poll_channel_connect() {
            if links.is_open(link) {
                let trunk = self.trunk_with_room(via, links);
                self.open(trunk, Holder::Link(link), own_opening(to), links);
            }
        }
        while let Some(link) = links.poll_channel_close() {
            if let Some(place) = entry(&mut self.places, link).take() {
                self.blocked.remove(&link);
                self.close(place, links);
            }
            links.recycle(link);
        }
        while let Some((link, frames, is_shared)) = links.poll_channel_text() {
            if let Some(place) = self.place_of(link).filter(|_| links.is_open(link)) {
                self.put_text(place, frames, is_shared, links);
            }
        }
        while let Some((link, frames, requests)) = links.poll_channel_output() {
            self.send_output(link, frames, requests, links);
        }
    }

    #[inline]
    fn send_output(&mut self, link: Link, mut frames: Vec<u8>, requests: usize, links: &mut Links) {
        let place = self.place_of(link).expect("an open channel has a trunk");
        let unsent = self.put_frames(place, &frames, requests, links).len();
        frames.drain(..frames.len() - unsent);
        let trunk = trunk_in(&mut self.trunks, place.trunk).expect("its channels end with it");
        let is_accepted = trunk.is_accepted();
        if unsent == 0 && frames.capacity() * trunk.channels.len() > MAX_IDLE_BYTES {
            frames.shrink_to(MAX_IDLE_BYTES / trunk.channels.len());
        }
        links.give_back(link, frames);
        if unsent > 0 && is_accepted {
            self.note_blocked(link, unsent, links);
        } else if !self.blocked.is_empty() && self.blocked.remove(&link).is_some() {
            self.give_credit(place, links);
        }
    }

    /// Returns the frames for which the window has no room.
    #[inline]
    fn put_frames<'a>(
        &mut self,
        Place { trunk, number }: Place,
        mut frames: &'a [u8],
        requests: usize,
        links: &mut Links,
    ) -> &'a [u8] {
        let trunk = trunk_in(&mut self.trunks, trunk).expect("its channels end with it");
        while !frames.is_empty() && trunk.channels[usize::from(number)].sent < WINDOW_BYTES {
            let run = take_run(&mut frames);
            trunk.channels[usize::from(number)].sent += run.len();
            trunk.put(number, Envelope::Data(run), &mut self.rounds, links);
        }
        // A gathered trunk leads to many workers, and must not wait for the slowest one's replies.
        if requests > 0 && frames.is_empty() && trunk.gathered.is_none() {
            links.requests(trunk.link, requests);
        }
        frames
    }

    fn put_text(&mut self, place: Place, frames: Bytes, is_shared: bool, links: &mut Links) {
        let trunk = trunk_in(&mut self.trunks, place.trunk).expect("its channels end with it");
        trunk.channels[usize::from(place.number)].sent += frames.len();
        // `shared` keeps its bytes in place, so no others can have that address.
        let envelope = match is_shared {
            false => Envelope::Data(&frames),
            true if std::ptr::eq(&*trunk.shared, &*frames) => Envelope::Again,
            true => {
                trunk.shared = frames.clone();
                Envelope::Shared(&frames)
            }
        };
        trunk.put(place.number, envelope, &mut self.rounds, links);
    }

    #[cold]
    fn note_blocked(&mut self, link: Link, unsent: usize, links: &mut Links) {
        self.blocked.insert(link, unsent);
        while self.blocked.values().sum::<usize>() > MAX_BLOCKED_BYTES {
            let (&link, _) = self.blocked.iter().max_by_key(|it| it.1).expect("the sum is large");
            tracing::warn!("closing a channel: unread replies take too much memory");
            let place = self.place_of(link).expect("an open channel has a trunk");
            self.release(Holder::Link(link), Broken::Channel, links);
            self.close(place, links);
        }
    }

    fn give_credit(&mut self, Place { trunk, number }: Place, links: &mut Links) {
        let trunk = trunk_in(&mut self.trunks, trunk).expect("its channels end with it");
        let taken = std::mem::take(&mut trunk.channels[usize::from(number)].received);
        trunk.put(number, Envelope::Credit(taken), &mut self.rounds, links);
        expect_no_replies(trunk.link, links);
    }

    /// Closes a channel from this end. Its holder is not told.
    fn close(&mut self, place: Place, links: &mut Links) {
        let Some(trunk) = trunk_in(&mut self.trunks, place.trunk) else { return };
        trunk.channels[usize::from(place.number)].holder = Holder::Closing;
        trunk.in_use -= 1;
        if trunk.in_use == 0 && matches!(trunk.origin, Origin::DialledFor(_)) {
            return self.end(place.trunk, links);
        }
        trunk.put(place.number, Envelope::Close, &mut self.rounds, links);
        expect_no_replies(place.trunk, links);
    }

    /// Tells the holder of a channel that has closed.
    fn release(&mut self, holder: Holder, why: Broken, links: &mut Links) {
        match holder {
            Holder::Link(link) => {
                self.places[link.index()] = None;
                self.blocked.remove(&link);
                self.broken.extend(links.retire(link).then_some((link, why)));
            }
            Holder::Forwarder(_) if planted("a forwarder leaves the other half open") => {}
            Holder::Forwarder(other) => {
                reached("channels: a forwarder closes the other half");
                self.close(other, links);
            }
            Holder::Nobody | Holder::Closing => {}
        }
    }

    fn write_round(&mut self, now: Time, links: &mut Links) {
        self.rounds.begin(now, links.time_next_flush());
        let idle_bytes = MAX_IDLE_BYTES / self.rounds.waiting.len();
        for link in self.rounds.waiting.drain(..) {
            let trunk = trunk_in(&mut self.trunks, link);
            if let Some(gathered) = trunk.and_then(|it| it.gathered.as_mut()) {
                match links.out(link) {
                    out if out.is_empty() => std::mem::swap(out, gathered),
                    out => out.append(gathered),
                }
                gathered.shrink_to(idle_bytes);
            }
        }
    }
}

#[inline(always)]
fn trunk_in(trunks: &mut [Option<Trunk>], link: Link) -> Option<&mut Trunk> {
    trunks.get_mut(link.index())?.as_mut().filter(|it| it.link == link)
}

/// A channel of this process's own is trusted as its trunk is.
fn own_opening(to: Option<Incarnation>) -> Envelope<'static> {
    to.map_or(Envelope::Open { trust: Trust::Peer }, Envelope::Forward)
}

/// A trunk's next batch may wait for replies. Those to a closed channel never come, and others may
/// themselves be waiting for the credit in that batch.
fn expect_no_replies(trunk: Link, links: &mut Links) {
    links.note_replies(trunk, usize::MAX);
}
