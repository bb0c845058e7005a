//! A state machine's view of the network: ordered byte streams that can break at any time.
//!
//! The state machine writes frames into [`Links`]. A driver, real or simulated, carries out the
//! queued [`Action`]s, moves the bytes, and hands back [`Event`]s.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use tidemark_dpr::Incarnation;

use crate::Message;

/// Batches of requests that a link may have unanswered. What is written meanwhile makes up the
/// next, so a network or a worker that slows down is sent fewer packets, and fuller ones. Half of them
/// may be waiting for a mirror.
const MAX_BATCHES_IN_FLIGHT: usize = 4;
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

/// What a link carries, from the most pressing to the least. Processes and networks serve links in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Leases, heartbeats and reports.
    Control,
    /// Logs, mirrors and the news of commits.
    Log,
    /// Requests and replies.
    #[default]
    Requests,
    /// Backups.
    Bulk,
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
    /// If it is not that of most of its owner's links.
    class: Option<Class>,
    is_looped: bool,
    /// It has no socket of its own. A multiplexer's I/O thread carries it, unless it is a channel.
    is_carried: bool,
    /// Its owner's [`Channels`](crate::channels::Channels) carry it.
    is_channel: bool,
    /// What it shares with other channels of its trunk travels once.
    is_sharing: bool,
    is_gathered: bool,
    /// That trunk's index, at the accepting end.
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
    /// Those that have been put in a class ahead of requests.
    dirty_ahead: VecDeque<Link>,
    usual_class: Class,
    /// Takes what is written to a closed link.
    void: Vec<u8>,
    carried: Carried,
    channels: ChannelNews,
    /// Whether the driver is to time its next flush, and how long the last that it timed took.
    flush_time: (bool, Option<Duration>),
    /// Once it is `Some`, the driver times every flush, and this is their sum.
    writing_time: Option<Duration>,
    /// The address that a [loopback](crate::Loopback) serves, and the links to it that it has yet to take.
    looped: (Option<SocketAddr>, VecDeque<Link>),
}

/// What has been done to the links that a multiplexer carries.
#[derive(Default)]
struct Carried {
    /// Whether new links for requests are.
    has_requests: bool,
    connects: VecDeque<(Link, SocketAddr)>,
    closes: VecDeque<Link>,
    dirty: VecDeque<Link>,
}

/// What has been done to channels.
#[derive(Default)]
struct ChannelNews {
    /// Set if any of the queues may have something.
    has_any: bool,
    connects: VecDeque<(Link, SocketAddr, Option<Incarnation>)>,
    closes: VecDeque<Link>,
    /// What they were sent before that which is now in their buffers, and whether it is shared.
    texts: VecDeque<(Link, Bytes, bool)>,
    dirty: VecDeque<Link>,
}

/// A link's place in a table by index.
pub fn entry<T>(table: &mut Vec<Option<T>>, link: Link) -> &mut Option<T> {
    table.resize_with(table.len().max(link.index() + 1), || None);
    &mut table[link.index()]
}

/// For state machines.
impl Links {
    /// For a state machine whose links are all of one class.
    pub fn of_class(usual_class: Class) -> Links {
        Links { usual_class, ..Links::default() }
    }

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

    /// Opens a [channel](crate::channels) on the trunk to `via`, for it to forward if `to` names a process.
    pub fn connect_through(&mut self, via: SocketAddr, to: Option<Incarnation>) -> Link {
        let link = self.add_channel(None, false);
        self.channel_news().connects.push_back((link, via, to));
        link
    }

    /// Closes a link, and drops whatever has not been sent on it.
    pub fn close(&mut self, link: Link) {
        if self.is_channel(link) {
            self.retire(link);
            self.channel_news().closes.push_back(link);
        } else if self.is_carried(link) {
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
        if !(self.is_open(link) && self.slots[link.index()].is_sharing) {
            return self.out(link).extend_from_slice(frames);
        }
        let earlier = std::mem::take(self.out(link));
        let texts = &mut self.channel_news().texts;
        texts.extend((!earlier.is_empty()).then(|| (link, earlier.into(), false)));
        texts.push_back((link, frames.clone(), true));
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
            let dirty = match slot.class {
                _ if slot.is_urgent => &mut self.dirty_urgent,
                Some(Class::Control | Class::Log) => &mut self.dirty_ahead,
                _ => &mut self.dirty,
            };
            self.channels.has_any |= slot.is_channel;
            let carried =
                if slot.is_channel { &mut self.channels.dirty } else { &mut self.carried.dirty };
            if slot.is_carried { carried } else { dirty }.push_back(link);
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

    /// Lets an urgent link send one more batch, if it has as many in flight as it may.
    pub fn allow_batch(&mut self, link: Link) {
        if self.is_open(link) && self.slots[link.index()].owed.len() == MAX_URGENT_BATCHES_IN_FLIGHT
        {
            let owed = &mut self.slots[link.index()].owed;
            let oldest = owed.pop_front().expect("it has several");
            owed[0] += oldest;
        }
    }

    /// From now on it is written before the others, and a driver may read it before them.
    pub fn make_urgent(&mut self, link: Link) {
        self.slots[link.index()].is_urgent |= self.is_open(link);
        self.set_class(link, Class::Log);
    }

    /// Each end says so for itself.
    pub fn set_class(&mut self, link: Link, class: Class) {
        if self.is_open(link) {
            self.slots[link.index()].class = Some(class);
        }
    }

    #[inline]
    pub fn class(&self, link: Link) -> Class {
        self.slots[link.index()].class.unwrap_or(self.usual_class)
    }

    #[inline]
    pub fn is_urgent(&self, link: Link) -> bool {
        self.slots[link.index()].is_urgent && self.is_open(link)
    }

    #[inline]
    pub fn most_ever_open(&self) -> usize {
        self.slots.len()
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
            let link = self.dirty_urgent.pop_front().or_else(|| self.dirty_ahead.pop_front());
            let link = link.or_else(|| self.dirty.pop_front())?;
            if !self.is_open(link) {
                continue;
            }
            let slot = &mut self.slots[link.index()];
            slot.is_dirty = false;
            let most =
                if slot.is_urgent { MAX_URGENT_BATCHES_IN_FLIGHT } else { tidemark_dpr::trace::live_or(4, MAX_BATCHES_IN_FLIGHT) };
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

/// For a multiplexer. A hub never hears of those links.
impl Links {
    /// Says whether new links for requests are carried. Returns whether they were.
    #[inline]
    pub fn carry_requests(&mut self, is_so: bool) -> bool {
        std::mem::replace(&mut self.carried.has_requests, is_so)
    }

    fn carry(&mut self) -> Link {
        let link = self.accept();
        self.slots[link.index()].is_carried = true;
        link
    }

    pub fn is_carried(&self, link: Link) -> bool {
        self.is_open(link) && self.slots[link.index()].is_carried
    }

    /// A number that links share only if one accepted trunk carries them.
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
                return Some(self.take_carried(link));
            }
        }
    }

    #[inline]
    fn take_carried(&mut self, link: Link) -> (Link, &mut Vec<u8>, usize) {
        let slot = &mut self.slots[link.index()];
        slot.is_dirty = false;
        (link, &mut slot.out, std::mem::take(&mut slot.unsent))
    }
}

/// For [`Channels`](crate::channels::Channels), which takes connects, closes, texts and output, in that order.
impl Links {
    fn is_channel(&self, link: Link) -> bool {
        self.is_open(link) && self.slots[link.index()].is_channel
    }

    /// Whether it is a channel whose trunk is written in rounds, so that its batches are not packets.
    #[inline]
    pub fn is_gathered(&self, link: Link) -> bool {
        self.slots[link.index()].is_gathered && self.is_open(link)
    }

    pub(crate) fn note_gathered(&mut self, link: Link, is_so: bool) {
        self.slots[link.index()].is_gathered = is_so;
    }

    pub(crate) fn add_channel(&mut self, trunk: Option<Link>, is_sharing: bool) -> Link {
        let link = self.carry();
        let slot = &mut self.slots[link.index()];
        (slot.is_channel, slot.is_sharing) = (true, is_sharing);
        slot.trunk = trunk.map(|it| it.index);
        link
    }

    fn channel_news(&mut self) -> &mut ChannelNews {
        self.channels.has_any = true;
        &mut self.channels
    }

    #[inline]
    pub(crate) fn take_channel_news(&mut self) -> bool {
        std::mem::take(&mut self.channels.has_any)
    }

    pub(crate) fn poll_channel_connect(
        &mut self,
    ) -> Option<(Link, SocketAddr, Option<Incarnation>)> {
        self.channels.connects.pop_front()
    }

    pub(crate) fn poll_channel_close(&mut self) -> Option<Link> {
        self.channels.closes.pop_front()
    }

    /// The link may have been closed since.
    pub(crate) fn poll_channel_text(&mut self) -> Option<(Link, Bytes, bool)> {
        self.channels.texts.pop_front()
    }

    /// Takes the next channel's buffer, and says how many requests it holds.
    #[inline]
    pub(crate) fn poll_channel_output(&mut self) -> Option<(Link, Vec<u8>, usize)> {
        loop {
            let link = self.channels.dirty.pop_front()?;
            if self.is_open(link) {
                let (_, out, requests) = self.take_carried(link);
                let (out, slot) = (std::mem::take(out), &mut self.slots[link.index()]);
                slot.owed.extend((slot.is_gathered && requests > 0).then_some(requests));
                return Some((link, out, requests));
            }
        }
    }

    /// Returns that buffer, with whatever could not be sent.
    #[inline]
    pub(crate) fn give_back(&mut self, link: Link, buffer: Vec<u8>) {
        self.slots[link.index()].out = buffer;
    }

    /// Asks the driver to time its next flush. Returns the last such time.
    pub(crate) fn time_next_flush(&mut self) -> Option<Duration> {
        std::mem::replace(&mut self.flush_time, (true, None)).1
    }

    /// The time spent on flushes since the last call. None is timed before the first.
    pub fn take_writing_time(&mut self) -> Duration {
        self.writing_time.replace(Duration::ZERO).unwrap_or_default()
    }

    #[inline]
    pub fn wants_flush_time(&self) -> bool {
        self.flush_time.0 || self.writing_time.is_some()
    }

    pub fn note_flush_time(&mut self, time: Duration) {
        self.writing_time.iter_mut().for_each(|sum| *sum += time);
        if self.flush_time.0 {
            self.flush_time = (false, Some(time));
        }
    }
}
