//! A relay stands between a few dozen workers and the coordinators, to save those packets.
//!
//! It only multiplexes. What its workers say within a few milliseconds leaves in one write, on
//! [channels](tidemark_proto::channels), and what a coordinator says to all of them comes as one copy.
//! Each link stays an ordered stream that may break at any time, which is all that leases and
//! fencing ask of a network. So a relay holds nothing that matters, and a worker that loses one
//! dials another.
//!
//! `routes` says who uses which relay.

mod line;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::channels::{Arrival, Channels, Role};
use tidemark_proto::{
    Class, CoordinatorToNode, Event, Frames, Link, Links, NodeToCoordinator, Probe, Settings, Trust,
};

use self::line::Line;
pub(crate) use self::line::MAX_ECHO_GAP;
use crate::heartbeats::SIGNS_PER_LEASE;

#[derive(Clone, Copy)]
enum Visitor {
    /// It has yet to say anything, or is a heartbeat whose signs have all been answered.
    Idle,
    /// A heartbeat, with when its oldest unanswered sign came, and when it says that it sent that.
    Signed(Time, Time),
    /// A worker's link to the coordinator on this line.
    Carried(usize),
}

pub struct Relay {
    links: Links,
    visitors: BTreeMap<Link, Visitor>,
    /// The visitors that have given a sign of life.
    heartbeats: BTreeSet<Link>,
    probe_at: Time,
    /// One to each coordinator.
    lines: Vec<Line>,
    lease: Duration,
    channels: Channels,
}

impl Relay {
    pub fn new(coordinators: &[SocketAddr], lease: Duration) -> Relay {
        Relay {
            links: Links::of_class(Class::Control),
            visitors: BTreeMap::new(),
            heartbeats: BTreeSet::new(),
            probe_at: Time::default(),
            lines: coordinators.iter().map(|&address| Line::new(address, lease)).collect(),
            lease,
            channels: Channels::new(Role::Multiplexer),
        }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    pub fn handle_event(&mut self, now: Time, event: Event) {
        match event {
            Event::Accepted(link, Trust::Peer) => drop(self.visitors.insert(link, Visitor::Idle)),
            Event::Accepted(link, Trust::Client) | Event::Closed(link) => self.close(link),
            Event::Received(link, _)
                if self.lines.iter_mut().any(|it| it.probe.handle_answer(link)) => {}
            Event::Received(link, bytes) => match self.lines.iter().position(|it| it.is_on(link)) {
                Some(line) => self.hear_coordinator(now, line, link, &bytes),
                None => self.hear_worker(now, link, &bytes),
            },
        }
    }

    /// Does whatever is due. Call it after each batch of events.
    pub fn tick(&mut self, now: Time) {
        for line in 0..self.lines.len() {
            if let Some(link) = self.lines[line].silent_link(now) {
                self.close(link);
            }
            let is_used = !self.visitors.is_empty();
            self.lines[line].send(now, is_used, &mut self.channels, &mut self.links);
        }
        self.channels.send(&mut self.links);
        if now >= self.probe_at {
            self.probe_at = now + Settings::grace_of(self.lease) / SIGNS_PER_LEASE;
            self.review_probes();
        }
    }

    /// Tells the heartbeats of each coordinator to which its own path loses large packets.
    fn review_probes(&mut self) {
        for line in &mut self.lines {
            if line.probe.review(line.address, &mut self.links) && line.probe.is_long_lost() {
                let heartbeats = self.heartbeats.iter().copied();
                self.links.broadcast(heartbeats, &CoordinatorToNode::ProbeLost(line.address));
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.lines.iter().filter_map(|line| line.next_deadline(!self.visitors.is_empty())).min()
    }

    fn hear_worker(&mut self, now: Time, link: Link, bytes: &[u8]) {
        let mut frames = Frames(bytes);
        while let Some(visitor) = self.visitors.get_mut(&link).filter(|_| !frames.0.is_empty()) {
            if let Visitor::Carried(line) = *visitor {
                if !self.lines[line].carry(link, frames.0, &mut self.links) {
                    self.close(link);
                }
                return;
            }
            let Some(Ok(frame)) = frames.next() else { return self.close(link) };
            if let Some(probe) = frame.message::<Probe>() {
                self.links.send(link, &probe);
                continue;
            }
            match frame.message() {
                Some(NodeToCoordinator::Ping(sent)) => {
                    if let Visitor::Idle = visitor {
                        *visitor = Visitor::Signed(now, sent);
                    }
                }
                Some(NodeToCoordinator::Late(worker, lateness)) => {
                    self.lines
                        .iter_mut()
                        .for_each(|line| line.note_lateness(worker, lateness.clone()));
                }
                Some(NodeToCoordinator::Alive(worker)) => {
                    self.heartbeats.insert(link);
                    self.lines.iter_mut().for_each(|line| line.note_sign(worker));
                }
                Some(NodeToCoordinator::Freeing(worker)) => {
                    self.lines.iter_mut().for_each(|line| line.note_freeing(worker));
                }
                Some(NodeToCoordinator::Via(coordinator)) => self.open(link, coordinator),
                _ => self.close(link),
            }
        }
    }

    fn open(&mut self, link: Link, coordinator: SocketAddr) {
        let Some(line) = self.lines.iter().position(|line| line.address == coordinator) else {
            return self.close(link);
        };
        self.visitors.insert(link, Visitor::Carried(line));
        self.links.send(link, &CoordinatorToNode::Relaying);
    }

    fn hear_coordinator(&mut self, now: Time, line: usize, trunk: Link, mut unread: &[u8]) {
        while let Some(arrival) = self.channels.read(trunk, &mut unread, &mut self.links) {
            match arrival {
                Arrival::Frames(link, frame) if link == trunk => {
                    self.hear_own(now, line, trunk, frame)
                }
                Arrival::Frames(channel, frames) => self.pass_on(line, channel, frames),
                Arrival::Shared(channel, frames) => self.pass_on(line, channel, &frames),
                Arrival::Opened { .. } | Arrival::Forward(_) => unreachable!("it dialled"),
            }
        }
        if !self.links.is_open(trunk) {
            self.close(trunk);
        }
        self.close_broken_channels();
    }

    fn pass_on(&mut self, line: usize, channel: Link, frames: &[u8]) {
        if let Some(worker) = self.lines[line].worker_on(channel) {
            self.links.out(worker).extend_from_slice(frames);
        }
    }

    fn hear_own(&mut self, now: Time, line: usize, trunk: Link, frame: &[u8]) {
        match Frames(frame).next_message() {
            Some(CoordinatorToNode::Coordinators(_, addresses)) => {
                for address in addresses {
                    if self.lines.iter().all(|known| known.address != address) {
                        self.lines.push(Line::new(address, self.lease));
                    }
                }
            }
            Some(CoordinatorToNode::Echo(sent, lease)) => {
                self.lines[line].lease = lease;
                self.lines[line].handle_echo(now, sent);
                self.answer_signs(sent);
            }
            _ => self.close(trunk),
        }
    }

    /// A coordinator has had the signs that came by `sent`.
    fn answer_signs(&mut self, sent: Time) {
        let lease = self.lines.iter().map(|it| it.lease).fold(self.lease, Duration::min);
        for (&link, visitor) in &mut self.visitors {
            if let Visitor::Signed(at, theirs) = *visitor
                && at <= sent
            {
                *visitor = Visitor::Idle;
                self.links.send(link, &CoordinatorToNode::Echo(theirs, lease));
            }
        }
    }

    fn close(&mut self, link: Link) {
        self.links.close(link);
        self.heartbeats.remove(&link);
        if let Some(Visitor::Carried(line)) = self.visitors.remove(&link) {
            self.lines[line].close(link, &mut self.links);
        } else if let Some(line) = self.lines.iter_mut().find(|line| line.is_on(link)) {
            line.hang_up();
            self.channels.end(link, &mut self.links);
            self.close_broken_channels();
        }
    }

    fn close_broken_channels(&mut self) {
        while let Some((channel, _)) = self.channels.poll_broken(&mut self.links) {
            if let Some(worker) = self.lines.iter().find_map(|line| line.worker_on(channel)) {
                self.close(worker);
            }
        }
    }
}
