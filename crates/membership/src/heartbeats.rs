//! A second way to tell the coordinators that a worker lives.
//!
//! A worker's own word needs its event loop and one connection, and either can be held up with
//! nothing broken. The heartbeat has a thread and connections of its own, and so falls silent only
//! if the whole process is dead, stopped or cut off. It earns no lease, and safety never rests on
//! it: it only persuades the leader to wait. Standbys hear it too, so that one which takes over
//! already knows who is gone.
//!
//! It keeps to the shortest lease of its own config's and the coordinators', which differ while a new one is rolled out.
//!
//! Its own links can die with no word to this end, so it asks for echoes, and puts a spare beside a
//! link that brings none. In a large cluster it speaks through two relays at once instead, so that
//! losing one silences nobody. While neither answers, it goes straight to the coordinators as well.
//!
//! A worker's heartbeat also times the echoes, and says so if they are often late. Echoes are small, so
//! now and then it sends a large [probe](PeriodicProbe) too. While that is lost, every echo counts as late.
//! Relays probe the coordinators in turn. While a probe is lost on either hop, the heartbeat probes the
//! coordinators itself, so that the leader can tell whose fault it is.
//!
//! A supervisor's heartbeat also speaks for any of its workers whose memory the kernel is still freeing,
//! and says whether that has made progress lately. It keeps saying so, since a new leader must know it too.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::{planted, reached};
use tidemark_proto::{
    Class, CoordinatorToNode, Event, Frames, Lateness, Link, Links, NodeToCoordinator, Settings,
    WorkerId,
};

use crate::lapses::{Expected, Lapses};
use crate::path_probe::PeriodicProbe;
use crate::relay::MAX_ECHO_GAP;

/// Less lateness than this share of a lease is not worth a message.
const NOTABLE_SHARE_OF_LEASE: u32 = 2;
pub(crate) const SIGNS_PER_LEASE: u32 = 4;
/// For how long after a probe was lost on the way through a relay the direct path is probed.
const LEASES_OF_DOUBT: u32 = 5;
/// How long progress in freeing a dead worker is reported for. The leader waits 3 leases more.
const LEASES_FOR_PROGRESS: u32 = 12;
const RELAYS: usize = 2;
/// Links that pass the relays over are kept this long, in case they are needed again.
const KEEP_UNUSED_FOR: Duration = Duration::from_secs(10);

/// The dead workers whose memory is being freed, each with a count that rises as that makes progress.
pub type BeingFreed = BTreeMap<WorkerId, u64>;

/// A coordinator or a relay.
struct Hearer {
    address: SocketAddr,
    link: Option<Link>,
    /// The first is kept too, until either answers: it may only be slow, and a new one slower.
    spare: Option<Link>,
    echoes_owed: u64,
    /// The one that its last echo gave.
    lease: Option<Duration>,
    lapses: Lapses,
    /// The count that a link last had.
    retransmissions: Option<(Link, u32)>,
    probe: PeriodicProbe,
    /// Until when this coordinator is probed directly, although there are relays.
    doubted_until: Option<Time>,
}

impl Hearer {
    fn new(&address: &SocketAddr) -> Hearer {
        Hearer {
            address,
            link: None,
            spare: None,
            echoes_owed: 0,
            lease: None,
            lapses: Lapses::default(),
            retransmissions: None,
            probe: PeriodicProbe::default(),
            doubted_until: None,
        }
    }

    fn tell(&mut self, message: &NodeToCoordinator, links: &mut Links) {
        self.link.get_or_insert_with(|| links.connect(self.address));
        links.broadcast(self.link.into_iter().chain(self.spare), message);
    }

    fn ask_for_echo(&mut self, now: Time, links: &mut Links) {
        // Ever more seldom: a stalled coordinator will have to work through every attempt.
        if self.echoes_owed.is_power_of_two() && self.link.is_some() {
            self.spare.get_or_insert_with(|| {
                reached("heartbeat: doubts a silent link");
                links.connect(self.address)
            });
        }
        self.echoes_owed += 1;
        self.tell(&NodeToCoordinator::Ping(now), links);
    }

    /// Call it with each sign. Returns whether the probe is lost.
    fn review_probe(&mut self, links: &mut Links) -> bool {
        let is_lost = self.probe.review(self.address, links);
        if is_lost {
            self.lapses.note_loss();
        }
        is_lost
    }

    fn doubt(&mut self, now: Time, lease: Duration, links: &mut Links) {
        if self.doubted_until.replace(now + lease * LEASES_OF_DOUBT).is_none() {
            self.probe.reset(links);
        }
    }

    /// Closes the links to a coordinator that relays speak to instead.
    fn hang_up(&mut self, links: &mut Links) {
        self.link.take().into_iter().chain(self.spare.take()).for_each(|link| links.close(link));
        self.probe.reset(links);
    }

    /// Returns whether it has answered.
    fn handle_event(
        &mut self,
        now: Time,
        event: &Event,
        expected: Expected,
        links: &mut Links,
    ) -> bool {
        let (&Event::Received(link, _) | &Event::Closed(link)) = event else { return false };
        if matches!(event, Event::Received(..)) && self.probe.handle_answer(link) {
            return false;
        }
        let other = match Some(link) {
            it if it == self.link => self.spare.take(),
            it if it == self.spare => self.spare.take().and(self.link),
            _ => return false,
        };
        let has_answered = matches!(event, Event::Received(..));
        if has_answered {
            other.into_iter().for_each(|other| links.close(other));
            (self.link, self.echoes_owed) = (Some(link), 0);
            self.probe.note_echo();
        } else {
            self.link = other;
        }
        if let Event::Received(_, bytes) = event {
            for frame in Frames(bytes).map_while(Result::ok) {
                if let Some(CoordinatorToNode::Echo(sent, lease)) = frame.message() {
                    self.lease = Some(lease);
                    self.lapses.note_answer(now, sent, expected);
                }
            }
        }
        has_answered
    }
}

pub struct Heartbeats {
    worker: WorkerId,
    /// Those that it speaks for besides.
    others: Arc<Mutex<BeingFreed>>,
    /// The same, as of the last sign.
    told: BeingFreed,
    /// When each count last rose, if that was lately.
    progress: BTreeMap<WorkerId, Time>,
    links: Links,
    coordinators: Vec<Hearer>,
    relays: Vec<Hearer>,
    /// The next in its order.
    third_relay: Option<SocketAddr>,
    /// Whether a relay has answered since the last sign.
    is_relayed: bool,
    unrelayed_at: Time,
    /// Its own machine, if it is to say how late the others' echoes are.
    timed_from: Option<IpAddr>,
    /// That of its own config.
    lease: Duration,
    signed_at: Option<Time>,
    /// What lateness and probes are measured in, whatever the lease.
    grace: Duration,
    probe_at: Time,
}

impl Heartbeats {
    pub fn new(
        worker: WorkerId,
        coordinators: &[SocketAddr],
        relays: &[SocketAddr],
        lease: Duration,
    ) -> Heartbeats {
        Heartbeats {
            worker,
            others: Arc::default(),
            told: BeingFreed::new(),
            progress: BTreeMap::new(),
            links: Links::of_class(Class::Control),
            coordinators: coordinators.iter().map(Hearer::new).collect(),
            relays: relays.iter().take(RELAYS).map(Hearer::new).collect(),
            third_relay: relays.get(RELAYS).copied(),
            is_relayed: !relays.is_empty(),
            unrelayed_at: Time::default(),
            timed_from: None,
            lease,
            signed_at: None,
            grace: Settings::grace_of(lease),
            probe_at: Time::default(),
        }
    }

    /// Has each sign of life also name whoever is then in `others`.
    pub fn speaking_for(self, others: Arc<Mutex<BeingFreed>>) -> Heartbeats {
        Heartbeats { others, ..self }
    }

    /// Has it say how late its echoes are. It runs on the machine with this address.
    pub fn timing_from(mut self, own: IpAddr) -> Heartbeats {
        // It takes two other machines to tell which end of a path is slow.
        if self.relays.iter().any(|it| it.address.ip() == own) {
            self.relays.extend(self.third_relay.iter().map(Hearer::new));
        }
        Heartbeats { timed_from: Some(own), ..self }
    }

    /// If it is worth a message. A hearer on its own machine says nothing about the network, and counts
    /// only if there is no other.
    fn lateness(&self, now: Time) -> Option<Lateness> {
        let (own, lease) = (self.timed_from?, self.grace);
        let hearers = if self.relays.is_empty() { &self.coordinators } else { &self.relays };
        let has_other = hearers.iter().any(|it| it.address.ip() != own)
            && !planted("time a relay on the same machine");
        let timed = hearers.iter().filter(|it| it.address.ip() != own || !has_other);
        let totals: Vec<_> =
            timed.filter_map(|it| Some((it.lapses.total(now, lease)?, it.address))).collect();
        let (&(total, promptest), notable) = (totals.iter().min()?, lease / NOTABLE_SHARE_OF_LEASE);
        // A ratio would hide a slow hearer while busy processors make every hearer a little late.
        let slow = totals.iter().filter(|it| it.0 >= total + notable);
        let slow_hearers: Vec<_> = slow.map(|&(_, address)| address).collect();
        let only_hearer = (totals.len() == 1).then_some(promptest);
        (total >= notable || !slow_hearers.is_empty()).then_some(Lateness {
            total: total * (total >= notable).into(),
            only_hearer,
            slow_hearers,
        })
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    /// Tells it how many packets a link has had to send again in all. Call it before the link's event.
    pub fn handle_retransmissions(&mut self, link: Link, count: u32) {
        let mut hearers = self.coordinators.iter_mut().chain(&mut self.relays);
        if let Some(hearer) = hearers.find(|it| it.link == Some(link))
            && hearer.retransmissions.replace((link, count)) != Some((link, count))
            && count > 0
        {
            hearer.lapses.note_loss();
        }
    }

    pub fn handle_event(&mut self, now: Time, event: &Event) {
        let (lease, every) = (self.grace, self.interval());
        let direct = Expected { lease, every, held_for: Duration::ZERO };
        let relayed = Expected { held_for: MAX_ECHO_GAP, ..direct };
        for coordinator in &mut self.coordinators {
            coordinator.handle_event(now, event, direct, &mut self.links);
        }
        for relay in &mut self.relays {
            self.is_relayed |= relay.handle_event(now, event, relayed, &mut self.links);
        }
        let Event::Received(_, bytes) = event else { return };
        for frame in Frames(bytes).map_while(Result::ok) {
            match frame.message() {
                Some(CoordinatorToNode::Coordinators(_, addresses)) => {
                    for address in addresses {
                        if self.coordinators.iter().all(|known| known.address != address) {
                            self.coordinators.push(Hearer::new(&address));
                        }
                    }
                }
                Some(CoordinatorToNode::ProbeLost(address)) if self.timed_from.is_some() => {
                    let named = self.coordinators.iter_mut().filter(|it| it.address == address);
                    named.for_each(|it| it.doubt(now, lease, &mut self.links));
                }
                _ => {}
            }
        }
    }

    /// Probes its relays, and the coordinators if it has no relays or a probe is lost on the way through one.
    fn review_probes(&mut self, now: Time) {
        let Some(own) = self.timed_from.filter(|_| !planted("time only small packets")) else {
            return;
        };
        let (links, lease) = (&mut self.links, self.grace);
        for relay in self.relays.iter_mut().filter(|it| it.address.ip() != own) {
            if relay.review_probe(links) && relay.probe.is_long_lost() {
                self.coordinators.iter_mut().for_each(|it| it.doubt(now, lease, links));
            }
        }
        for coordinator in &mut self.coordinators {
            coordinator.doubted_until.take_if(|until| *until <= now);
            let is_doubted = coordinator.doubted_until.is_some() && !planted("probe only relays");
            if coordinator.address.ip() == own || !(is_doubted || self.relays.is_empty()) {
                continue;
            }
            if is_doubted {
                coordinator.ask_for_echo(now, links);
            }
            if coordinator.review_probe(links) {
                coordinator.tell(&NodeToCoordinator::ProbeLost(self.worker), links);
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        if now < self.next_deadline() {
            return;
        }
        self.signed_at = Some(now);
        let others = self.others.lock().expect("nobody panics with it").clone();
        let alive =
            [&self.worker].into_iter().chain(others.keys()).map(|&it| NodeToCoordinator::Alive(it));
        // A death alone is no progress, or successors that keep dying would be waited for without end.
        let advanced =
            others.iter().filter(|&(it, count)| self.told.get(it).is_some_and(|told| told < count));
        self.progress.extend(advanced.map(|(&it, _)| (it, now)));
        let recent = self.grace * LEASES_FOR_PROGRESS;
        self.progress.retain(|_, at| now - *at <= recent);
        let freeing = self.progress.keys().map(|&it| NodeToCoordinator::Freeing(it));
        let late = self.lateness(now).map(|it| NodeToCoordinator::Late(self.worker, it));
        let signs: Vec<_> = alive.chain(freeing).chain(late).collect();
        self.told = others;
        let sign = |hearer: &mut Hearer, links: &mut Links| {
            signs.iter().for_each(|sign| hearer.tell(sign, links));
        };
        if now >= self.probe_at {
            self.probe_at = now + self.grace / SIGNS_PER_LEASE;
            self.review_probes(now);
        }
        let links = &mut self.links;
        for relay in &mut self.relays {
            sign(relay, links);
            relay.tell(&NodeToCoordinator::Ping(now), links);
        }
        if !std::mem::take(&mut self.is_relayed) {
            if self.relays.is_empty() {
                self.coordinators.iter_mut().for_each(|it| it.ask_for_echo(now, links));
            } else {
                reached("heartbeat: passes over relays that do not answer");
            }
            self.unrelayed_at = now;
            self.coordinators.iter_mut().for_each(|it| sign(it, links));
        } else if now - self.unrelayed_at > KEEP_UNUSED_FOR {
            let unused = self.coordinators.iter_mut().filter(|it| it.doubted_until.is_none());
            unused.for_each(|it| it.hang_up(links));
        }
    }

    pub fn next_deadline(&self) -> Time {
        self.signed_at.map_or(Time::default(), |at| at + self.interval())
    }

    fn interval(&self) -> Duration {
        let leases = self.coordinators.iter().chain(&self.relays).filter_map(|it| it.lease);
        leases.fold(self.lease, Duration::min) / SIGNS_PER_LEASE
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::NodeId;

    use super::*;

    #[test]
    fn it_keeps_to_a_coordinators_lease_if_that_is_shorter_than_its_own() {
        let (ms, worker) = (Duration::from_millis, WorkerId { node: NodeId(3), index: 0 });
        let coordinator = SocketAddr::from(([10, 0, 0, 1], 1));
        let mut heartbeats = Heartbeats::new(worker, &[coordinator], &[], ms(10_000));
        heartbeats.tick(Time(0));
        let (link, mut far) = (heartbeats.coordinators[0].link.unwrap(), Links::default());
        for (lease, interval) in [(600, 150), (20_000, 2500)] {
            let back = far.connect(coordinator);
            far.send(back, &CoordinatorToNode::Echo(Time(0), ms(lease)));
            heartbeats.handle_event(Time(0), &Event::Received(link, far.out(back).to_vec().into()));
            assert_eq!(heartbeats.next_deadline(), Time(0) + ms(interval));
        }
    }

    #[test]
    fn a_slow_hearer_is_named_though_the_promptest_has_been_late_too() {
        let (ms, worker) = (Duration::from_millis, WorkerId { node: NodeId(3), index: 0 });
        let hearers = [0, 1].map(|node| SocketAddr::from(([10, 0, 0, node], 1)));
        let mut heartbeats =
            Heartbeats::new(worker, &hearers, &[], ms(600)).timing_from([10, 0, 0, 3].into());
        let expected = Expected { lease: ms(600), every: ms(150), held_for: Duration::ZERO };
        for (hearer, losses) in heartbeats.coordinators.iter_mut().zip([3, 9]) {
            for at in (0..=losses).map(|sign| Time(0) + expected.every * sign) {
                hearer.lapses.note_answer(at, at, expected);
                hearer.lapses.note_loss();
            }
        }
        assert_eq!(heartbeats.lateness(Time(0) + ms(1500)).unwrap().slow_hearers, [hearers[1]]);
    }
}
