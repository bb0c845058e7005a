//! A second way to tell the coordinators that a worker lives.
//!
//! A worker's own word needs its event loop and one connection, and either can be held up with
//! nothing broken. The lifeline has a thread and connections of its own, and so falls silent only
//! if the whole process is dead, stopped or cut off. It earns no lease, and safety never rests on
//! it: it only persuades the leader to wait. Standbys hear it too, so that one which takes over
//! already knows who is gone.
//!
//! In a large cluster it speaks through two relays at once, so that losing one silences nobody.
//! While neither answers, it goes straight to the coordinators as well.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use std::{io, thread};

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_wire::net::{Clock, Hub, Security};
use tidemark_wire::{Event, Link, Links, Message, Trust, WorkerId};

const SIGNS_PER_LEASE: u32 = 4;
const RELAYS: usize = 2;
/// Links that pass the relays over are kept this long, in case they are needed again.
const KEEP_UNUSED_FOR: Duration = Duration::from_secs(10);

type Hearers = Vec<(SocketAddr, Option<Link>)>;

pub struct Lifeline {
    worker: WorkerId,
    links: Links,
    coordinators: Hearers,
    relays: Hearers,
    /// Whether a relay has answered since the last sign.
    is_relayed: bool,
    unrelayed_at: Time,
    interval: Duration,
    sign_at: Time,
}

impl Lifeline {
    pub fn new(
        worker: WorkerId,
        coordinators: &[SocketAddr],
        relays: &[SocketAddr],
        lease: Duration,
    ) -> Lifeline {
        Lifeline {
            worker,
            links: Links::default(),
            coordinators: coordinators.iter().map(|&address| (address, None)).collect(),
            relays: relays.iter().take(RELAYS).map(|&address| (address, None)).collect(),
            is_relayed: !relays.is_empty(),
            unrelayed_at: Time::default(),
            interval: lease / SIGNS_PER_LEASE,
            sign_at: Time::default(),
        }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    pub fn handle_event(&mut self, event: &Event) {
        // Only relays answer, and they have only one thing to say.
        self.is_relayed |= matches!(event, Event::Received(..));
        for (_, link) in self.coordinators.iter_mut().chain(&mut self.relays) {
            link.take_if(|link| matches!(event, Event::Closed(closed) if closed == link));
        }
    }

    pub fn tick(&mut self, now: Time) {
        if now < self.sign_at {
            return;
        }
        self.sign_at = now + self.interval;
        sign(self.worker, &mut self.relays, &mut self.links);
        if !std::mem::take(&mut self.is_relayed) {
            if !self.relays.is_empty() {
                reached("lifeline: passes over relays that do not answer");
            }
            self.unrelayed_at = now;
            sign(self.worker, &mut self.coordinators, &mut self.links);
        } else if now - self.unrelayed_at > KEEP_UNUSED_FOR {
            let unused = self.coordinators.iter_mut().filter_map(|(_, link)| link.take());
            unused.for_each(|link| self.links.close(link));
        }
    }

    pub fn next_deadline(&self) -> Time {
        self.sign_at
    }

    /// Runs it on a thread of its own, for as long as the process lives. That thread mostly
    /// sleeps, so a crowded machine's scheduler serves it long before a busy event loop.
    pub(in crate::worker) fn spawn(
        mut self,
        source_ip: Option<IpAddr>,
        security: &Security,
    ) -> io::Result<()> {
        let mut hub = Hub::new(source_ip, security, Trust::Peer)?;
        let (clock, mut events) = (Clock::new(), Vec::new());
        let run = move || loop {
            let now = clock.now().time;
            self.tick(now);
            hub.flush(&mut self.links);
            if let Err(error) = hub.poll(&mut self.links, Some(self.sign_at - now), &mut events) {
                return tracing::error!(
                    "only the event loop now shows that this worker lives: {error}"
                );
            }
            events.drain(..).for_each(|event| self.handle_event(&event));
        };
        thread::Builder::new().name("lifeline".to_owned()).spawn(run).map(drop)
    }
}

fn sign(worker: WorkerId, hearers: &mut Hearers, links: &mut Links) {
    for (address, link) in hearers {
        let link = *link.get_or_insert_with(|| links.connect(*address));
        links.send(link, &Message::Alive(worker));
    }
}
