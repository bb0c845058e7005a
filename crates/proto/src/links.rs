//! A state machine's view of the network: ordered byte streams that can break at any time.
//!
//! The state machine writes frames into [`Links`]. A driver, real or simulated, carries out the
//! queued [`Action`]s, moves the bytes, and hands back [`Event`]s.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::Bytes;

use crate::Message;

/// Batches of requests that a link may have unanswered. What is written meanwhile makes up the
/// next, so a network or a worker that slows down is sent fewer packets, and fuller ones.
const MAX_BATCHES_IN_FLIGHT: usize = 2;
/// The same for an urgent link, whose other end may take several of this end's turns over one of its own.
const MAX_URGENT_BATCHES_IN_FLIGHT: usize = 16;

/// One connection. Its index is reused once it is closed; the link as a whole never is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    index: u32,
    generation: u32,
}

impl Link {
    /// Small and dense, for tables of per-link state.
    #[inline]
    pub fn index(self) -> usize {
        self.index as usize
    }
}

/// What the other end has proved about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// It may read and write data.
    Client,
    /// It is part of the cluster, or an operator.
    Peer,
}

#[derive(Clone, Debug)]
pub enum Event {
    Accepted(Link, Trust),
    /// One or more whole frames.
    Received(Link, Bytes),
    /// The link broke, or never came up. Anything written to it may or may not have arrived, and
    /// may arrive still. Not sent for a link that the state machine closed itself.
    Closed(Link),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Connect(Link, SocketAddr),
    Close(Link),
}

#[derive(Default)]
struct Slot {
    generation: u32,
    is_open: bool,
    is_dirty: bool,
    is_urgent: bool,
    is_looped: bool,
    /// It has no socket of its own, but is a channel of a [trunk](crate::trunk), or a relay's channel.
    is_carried: bool,
    is_channel: bool,
    /// That trunk's index, at the accepting end, or that of the relay's link.
    trunk: Option<u32>,
    out: Vec<u8>,
    /// Requests in `out`.
    unsent: usize,
    /// How many replies each batch in flight is still owed, oldest first.
    owed: VecDeque<usize>,
}

#[derive(Default)]
pub struct Links {
    slots: Vec<Slot>,
    free: Vec<u32>,
    actions: VecDeque<Action>,
    dirty: VecDeque<Link>,
    dirty_urgent: VecDeque<Link>,
    /// Takes what is written to a closed link.
    void: Vec<u8>,
    carried: Carried,
    /// The address that a [loopback](crate::Loopback) serves, and the links to it that it has yet to take.
    looped: (Option<SocketAddr>, VecDeque<Link>),
}

/// What has been done to the links that are carried.
#[derive(Default)]
struct Carried {
    /// Whether new links for requests are.
    has_requests: bool,
    connects: VecDeque<(Link, SocketAddr)>,
    closes: VecDeque<Link>,
    dirty: VecDeque<Link>,
    /// What channels were sent before that which is now in their buffers. Much of it is shared.
    texts: VecDeque<(Link, Bytes)>,
}

/// For state machines.
impl Links {
    /// Starts to connect. The link can be written to at once.
    pub fn connect(&mut self, to: SocketAddr) -> Link {
        if self.looped.0 == Some(to) {
            let link = self.accept_looped();
            self.looped.1.push_back(link);
            return link;
        }
        let link = self.accept();
        self.actions.push_back(Action::Connect(link, to));
        link
    }

    /// Like [`connect`](Self::connect), for a link that only carries requests to a worker.
    pub fn connect_for_requests(&mut self, to: SocketAddr) -> Link {
        if !self.carried.has_requests {
            return self.connect(to);
        }
        let link = self.carry();
        self.carried.connects.push_back((link, to));
        link
    }

    /// Closes a link, and drops whatever has not been sent on it.
    pub fn close(&mut self, link: Link) {
        if self.is_carried(link) {
            self.retire(link);
            self.carried.closes.push_back(link);
        } else if self.forget(link) {
            self.actions.push_back(Action::Close(link));
        }
    }

    pub fn send(&mut self, link: Link, message: &impl Message) {
        message.encode(self.out(link));
    }

    /// Sends one message on many links, encoding it once.
    pub fn broadcast(&mut self, links: impl IntoIterator<Item = Link>, message: &impl Message) {
        let mut frame = None;
        for link in links {
            self.share(link, frame.get_or_insert_with(|| message.to_frame()));
        }
    }

    /// Sends frames that other links are sent too. A relay gets one copy for all its channels.
    pub fn share(&mut self, link: Link, frames: &Bytes) {
        if !(self.is_open(link) && self.slots[link.index()].is_channel) {
            return self.out(link).extend_from_slice(frames);
        }
        let earlier = std::mem::take(&mut self.slots[link.index()].out);
        self.carried.texts.extend((!earlier.is_empty()).then(|| (link, earlier.into())));
        self.carried.texts.push_back((link, frames.clone()));
    }

    /// The link's unsent bytes, to append whole frames to.
    #[inline]
    pub fn out(&mut self, link: Link) -> &mut Vec<u8> {
        let slot = &mut self.slots[link.index()];
        if !slot.is_open || slot.generation != link.generation {
            self.void.clear();
            return &mut self.void;
        }
        if !std::mem::replace(&mut slot.is_dirty, true) {
            let dirty = if slot.is_urgent { &mut self.dirty_urgent } else { &mut self.dirty };
            if slot.is_carried { &mut self.carried.dirty } else { dirty }.push_back(link);
        }
        &mut slot.out
    }

    /// Like [`out`](Self::out), to append one request that will get exactly one reply.
    #[inline]
    pub fn request(&mut self, link: Link) -> &mut Vec<u8> {
        self.requests(link, 1)
    }

    /// The same, for `count` of them.
    #[inline]
    pub fn requests(&mut self, link: Link, count: usize) -> &mut Vec<u8> {
        self.slots[link.index()].unsent += if self.is_open(link) { count } else { 0 };
        self.out(link)
    }

    /// Counts replies against the oldest batches, which may let the next one go.
    pub fn note_replies(&mut self, link: Link, mut count: usize) {
        if !self.is_open(link) {
            return;
        }
        let slot = &mut self.slots[link.index()];
        while let Some(owed) = slot.owed.pop_front() {
            if owed > count {
                slot.owed.push_front(owed - count);
                break;
            }
            count -= owed;
        }
        if !slot.out.is_empty() {
            self.out(link);
        }
    }

    /// From now on it is written before the others, and a driver may read it before them.
    pub fn make_urgent(&mut self, link: Link) {
        self.slots[link.index()].is_urgent |= self.is_open(link);
    }

    #[inline]
    pub fn is_urgent(&self, link: Link) -> bool {
        self.slots[link.index()].is_urgent && self.is_open(link)
    }

    pub fn is_owed_replies(&self, link: Link) -> bool {
        self.is_open(link) && !self.slots[link.index()].owed.is_empty()
    }

    #[inline]
    pub fn is_open(&self, link: Link) -> bool {
        let slot = &self.slots[link.index()];
        slot.is_open && slot.generation == link.generation
    }
}

/// For drivers.
impl Links {
    /// Names a connection that the other end made.
    pub fn accept(&mut self) -> Link {
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        let slot = &mut self.slots[index as usize];
        slot.is_open = true;
        Link { index, generation: slot.generation }
    }

    /// Frees a link that has broken. Returns whether it was open, and so is owed an event.
    pub fn forget(&mut self, link: Link) -> bool {
        let was_open = self.retire(link);
        if was_open {
            self.recycle(link);
        }
        was_open
    }

    /// The first half of `forget`, for a driver that delivers events in batches. The index must
    /// not name a new link until the state machine has heard that the old one closed.
    pub fn retire(&mut self, link: Link) -> bool {
        let was_open = self.is_open(link);
        if was_open {
            let generation = link.generation.wrapping_add(1);
            self.slots[link.index()] = Slot { generation, ..Slot::default() };
        }
        was_open
    }

    /// The second half: the index may name a new link.
    pub fn recycle(&mut self, link: Link) {
        self.free.push(link.index);
    }

    /// Carry these out, in order, before any [`poll_output`](Self::poll_output) or `accept`.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Gives back the memory of buffers that one large message has left large.
    pub fn shrink_to(&mut self, bytes_each: usize) {
        self.slots.iter_mut().for_each(|slot| slot.out.shrink_to(bytes_each));
    }

    /// How many urgent links have been written to. [`poll_output`](Self::poll_output) takes them first.
    #[inline]
    pub fn urgent_outputs(&self) -> usize {
        self.dirty_urgent.len()
    }

    /// The next link with bytes to send now. The driver must take them all out of the buffer.
    pub fn poll_output(&mut self) -> Option<(Link, &mut Vec<u8>)> {
        loop {
            let link = self.dirty_urgent.pop_front().or_else(|| self.dirty.pop_front())?;
            if !self.is_open(link) {
                continue;
            }
            let slot = &mut self.slots[link.index()];
            slot.is_dirty = false;
            let most = if slot.is_urgent {
                MAX_URGENT_BATCHES_IN_FLIGHT
            } else {
                crate::switch!("TM_BATCHES", 4) as usize
            };
            if slot.owed.len() < most {
                if slot.unsent > 0 {
                    slot.owed.push_back(std::mem::take(&mut slot.unsent));
                }
                return Some((link, &mut self.slots[link.index()].out));
            }
        }
    }
}

/// For a [loopback](crate::Loopback).
impl Links {
    pub(crate) fn loop_back(&mut self, address: SocketAddr) {
        self.looped.0 = Some(address);
    }

    /// The link counts as dirty for ever, so it is never queued for a hub.
    pub fn accept_looped(&mut self) -> Link {
        let link = self.accept();
        let slot = &mut self.slots[link.index()];
        (slot.is_dirty, slot.is_looped) = (true, true);
        link
    }

    pub fn is_looped(&self, link: Link) -> bool {
        self.is_open(link) && self.slots[link.index()].is_looped
    }

    #[inline]
    pub(crate) fn has_looped_connects(&self) -> bool {
        !self.looped.1.is_empty()
    }

    #[inline]
    pub(crate) fn poll_looped_connect(&mut self) -> Option<Link> {
        self.looped.1.pop_front()
    }

    /// Whether it has bytes to send, or has been closed.
    #[inline]
    pub(crate) fn has_news(&self, link: Link) -> bool {
        !self.is_open(link) || !self.slots[link.index()].out.is_empty()
    }

    /// Takes an open link's unsent bytes, in exchange for an empty buffer.
    #[inline]
    pub fn swap_output(&mut self, link: Link, buffer: &mut Vec<u8>) {
        let slot = &mut self.slots[link.index()];
        slot.unsent = 0;
        std::mem::swap(&mut slot.out, buffer);
    }
}

/// For drivers that carry links on trunks. A hub never hears of those links.
impl Links {
    /// Says whether new links for requests are carried. Returns whether they were.
    #[inline]
    pub fn carry_requests(&mut self, is_so: bool) -> bool {
        std::mem::replace(&mut self.carried.has_requests, is_so)
    }

    /// Names a channel.
    pub(crate) fn carry(&mut self) -> Link {
        let link = self.accept();
        self.slots[link.index()].is_carried = true;
        link
    }

    /// Names a channel of a trunk that was accepted.
    pub(crate) fn carry_on(&mut self, trunk: Link) -> Link {
        let link = self.carry();
        self.slots[link.index()].trunk = Some(trunk.index);
        link
    }

    /// Names a channel of a relay's link.
    pub(crate) fn carry_by(&mut self, relay: Link) -> Link {
        let link = self.carry_on(relay);
        self.slots[link.index()].is_channel = true;
        link
    }

    /// Take these before the output. The link may have been closed since.
    pub(crate) fn poll_channel_text(&mut self) -> Option<(Link, Bytes)> {
        self.carried.texts.pop_front()
    }

    pub fn is_carried(&self, link: Link) -> bool {
        self.is_open(link) && self.slots[link.index()].is_carried
    }

    /// A number that links share only if one accepted trunk, or one relay, carries them.
    pub fn connection_of(&self, link: Link) -> u32 {
        self.slots[link.index()].trunk.unwrap_or(link.index)
    }

    /// Take these first, then the closes, and then the output.
    pub fn poll_carried_connect(&mut self) -> Option<(Link, SocketAddr)> {
        self.carried.connects.pop_front()
    }

    /// The driver must [`recycle`](Self::recycle) it.
    pub fn poll_carried_close(&mut self) -> Option<Link> {
        self.carried.closes.pop_front()
    }

    /// The next link with bytes to send, and how many requests they hold. The driver must take them
    /// all. None are held back, since the trunk has its own limit on batches in flight.
    #[inline]
    pub fn poll_carried(&mut self) -> Option<(Link, &mut Vec<u8>, usize)> {
        loop {
            let link = self.carried.dirty.pop_front()?;
            if self.is_open(link) {
                let slot = &mut self.slots[link.index()];
                slot.is_dirty = false;
                return Some((link, &mut slot.out, std::mem::take(&mut slot.unsent)));
            }
        }
    }

    /// Returns the empty buffer of a link whose output was taken whole.
    pub(crate) fn give_back(&mut self, link: Link, buffer: Vec<u8>) {
        self.slots[link.index()].out = buffer;
    }
}
