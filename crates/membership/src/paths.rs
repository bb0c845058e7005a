//! Keeps working links open to one coordinator.
//!
//! A link can stall or die with no word to this end, and TCP takes longer than a lease to notice.
//! So each is probed, and the coordinator echoes the probe. While a path's link brings no echo, the
//! path dials a *spare*, by its next route. The spare takes over only if it keeps answering and the
//! link still does not. So a link is never given up for being slow, and a coordinator that was only
//! held up finds all its links as it left them.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::{Link, Links, NodeToCoordinator};

use crate::Routes;

/// The wait after a link has been refused or closed. It doubles, up to the most.
const FIRST_RECONNECT: Duration = Duration::from_millis(15);
const MAX_RECONNECT: Duration = Duration::from_millis(60);
/// A spare that brings no echo is replaced after a probe interval, and then after twice as long.
const MAX_REDIAL_DOUBLINGS: u32 = 4;
/// How many probe intervals every relayed path must be silent for before a direct one is tried,
/// and how many more the direct one must then answer for, in case the relays were only slower.
const INTERVALS_FOR_FALLBACK: u32 = 3;

struct Spare {
    link: Link,
    /// The first and the last of its echoes since it last missed one.
    echoes: Option<(Time, Time)>,
}

#[derive(Default)]
struct Path {
    /// They are dialled in turn. With none, the path is direct.
    relays: Vec<SocketAddr>,
    next_relay: usize,
    is_fallback: bool,
    /// The one in use.
    link: Option<Link>,
    spare: Option<Spare>,
    /// When the first probe since the link's last echo was sent.
    unanswered_since: Option<Time>,
    /// Spares since that echo, and the earliest time for the next.
    dials: u32,
    dial_at: Time,
}

impl Path {
    fn all_links(&self) -> impl Iterator<Item = Link> + use<> {
        self.link.into_iter().chain(self.spare.as_ref().map(|spare| spare.link))
    }

    /// When the next spare is due.
    fn next_dial(&self, interval: Duration) -> Option<Time> {
        let echoes = self.spare.as_ref().and_then(|spare| spare.echoes);
        let silent_at = match self.link {
            Some(_) => self.unanswered_since? + interval * 3 / 2,
            None => self.dial_at,
        };
        let spare_until = echoes.map_or(self.dial_at, |(_, last)| last + interval * 2);
        Some(self.dial_at.max(silent_at).max(spare_until))
    }

    /// Returns the spare if it has answered for long enough, and is now the link.
    fn use_spare(&mut self, interval: Duration, links: &mut Links) -> Option<Link> {
        let probation = match self.link {
            _ if self.is_fallback => interval * INTERVALS_FOR_FALLBACK,
            Some(_) => interval / 4,
            None => Duration::ZERO,
        };
        let is_proven =
            |it: &mut Spare| it.echoes.is_some_and(|(first, last)| last - first >= probation);
        let spare = self.spare.take_if(is_proven)?;
        if let Some(silent) = self.link.replace(spare.link) {
            reached("paths: a spare replaces a silent link");
            links.close(silent);
        }
        (self.unanswered_since, self.dials) = (None, 0);
        self.link
    }

    fn dial(&mut self, now: Time, to: SocketAddr, interval: Duration, links: &mut Links) -> Link {
        self.spare.take().into_iter().for_each(|spare| links.close(spare.link));
        let relay = self.relays.get(self.next_relay);
        let link = links.connect(*relay.unwrap_or(&to));
        if relay.is_some() {
            links.send(link, &NodeToCoordinator::Via(to));
            self.next_relay = (self.next_relay + 1) % self.relays.len();
        }
        self.spare = Some(Spare { link, echoes: None });
        self.unanswered_since.get_or_insert(now);
        self.dial_at = now + interval * (1 << self.dials.min(MAX_REDIAL_DOUBLINGS));
        self.dials = self.dials.saturating_add(1);
        link
    }

    fn handle_echo(&mut self, now: Time, link: Link, interval: Duration, links: &mut Links) {
        if self.link == Some(link) {
            (self.unanswered_since, self.dials, self.dial_at) = (None, 0, now);
            self.spare.take().into_iter().for_each(|spare| links.close(spare.link));
        } else if let Some(spare) = self.spare.as_mut().filter(|spare| spare.link == link) {
            let unbroken = spare.echoes.filter(|&(_, last)| now - last < interval * 2);
            spare.echoes = Some((unbroken.map_or(now, |(first, _)| first), now));
        }
    }

    fn handle_closed(&mut self, now: Time, link: Link) {
        let was_spare = self.spare.take_if(|spare| spare.link == link).is_some();
        let was_link = self.link.take_if(|it| *it == link).is_some();
        // A coordinator that is down must not be dialled this often by a whole large cluster.
        if (was_spare || was_link) && self.spare.is_none() && !self.is_fallback {
            let doublings = self.dials.saturating_sub(1).min(MAX_REDIAL_DOUBLINGS);
            self.dial_at = now + (FIRST_RECONNECT * (1 << doublings)).min(MAX_RECONNECT);
        }
    }
}

/// One process's paths to one coordinator.
pub(crate) struct Paths {
    coordinator: SocketAddr,
    /// One or two, and after them the fallback while there is one.
    paths: Vec<Path>,
    may_fall_back: bool,
    /// How often they are probed. The owner may change it at any time.
    pub interval: Duration,
    probed_at: Time,
}

impl Paths {
    pub fn new(
        Routes { coordinator, relays, prefers_relays }: Routes,
        interval: Duration,
    ) -> Paths {
        // No relay is in both lists, so the two paths never share one.
        let every_other = |first| relays.iter().copied().skip(first).step_by(2).collect();
        let lists = match relays.len() {
            0 => vec![Vec::new()],
            2.. if prefers_relays => vec![every_other(0), every_other(1)],
            _ => vec![Vec::new(), relays],
        };
        let may_fall_back = !lists[0].is_empty();
        let paths = lists.into_iter().map(|relays| Path { relays, ..Path::default() }).collect();
        Paths { coordinator, paths, may_fall_back, interval, probed_at: Time::default() }
    }

    /// The links that are in use.
    pub fn links(&self) -> impl Iterator<Item = Link> + '_ {
        self.paths.iter().filter_map(|path| path.link)
    }

    /// Whether `link` is in use, or a spare.
    pub fn has(&self, link: Link) -> bool {
        self.paths.iter().any(|path| path.all_links().any(|it| it == link))
    }

    /// Whether some link has owed an echo for no longer than it should.
    pub fn is_answering(&self, now: Time) -> bool {
        let is_prompt = |path: &Path| now - path.unanswered_since.unwrap_or(now) <= self.interval;
        self.paths.iter().any(|path| path.link.is_some() && is_prompt(path))
    }

    pub fn handle_echo(&mut self, now: Time, link: Link, links: &mut Links) {
        self.paths.iter_mut().for_each(|path| path.handle_echo(now, link, self.interval, links));
    }

    pub fn handle_closed(&mut self, now: Time, link: Link) {
        self.paths.iter_mut().for_each(|path| path.handle_closed(now, link));
    }

    /// Does whatever is due. Call it after every echo too. Returns the links that have just been put to use.
    pub fn tick(&mut self, now: Time, probe: &NodeToCoordinator, links: &mut Links) -> Vec<Link> {
        self.review_fallback(now, links);
        if now >= self.probed_at + self.interval {
            self.probe(now, probe, links);
        }
        let mut new_links = Vec::new();
        for path in &mut self.paths {
            if let Some(link) = path.use_spare(self.interval, links) {
                path.is_fallback.then(|| reached("paths: a direct link stands in for the relays"));
                new_links.push(link);
            } else if path.next_dial(self.interval).is_some_and(|due| due <= now) {
                let spare = path.dial(now, self.coordinator, self.interval, links);
                links.send(spare, probe);
            }
        }
        new_links
    }

    /// For when something else is about to leave on the links, so that the two share a packet.
    pub fn probe_early(&mut self, now: Time, probe: &NodeToCoordinator, links: &mut Links) {
        if now >= self.probed_at + self.interval / 2 {
            self.probe(now, probe, links);
        }
    }

    pub fn next_deadline(&self) -> Time {
        let deadlines = self.paths.iter().filter_map(|path| path.next_dial(self.interval));
        deadlines.fold(self.probed_at + self.interval, Time::min)
    }

    pub fn close(self, links: &mut Links) {
        self.paths.iter().flat_map(Path::all_links).for_each(|link| links.close(link));
    }

    fn probe(&mut self, now: Time, probe: &NodeToCoordinator, links: &mut Links) {
        self.probed_at = now;
        for path in &mut self.paths {
            path.unanswered_since.get_or_insert(now);
            links.broadcast(path.all_links(), probe);
        }
    }

    /// There is a direct path for exactly as long as every relayed one is silent.
    fn review_fallback(&mut self, now: Time, links: &mut Links) {
        let limit = self.interval * INTERVALS_FOR_FALLBACK;
        let is_silent = |path: &Path| now - path.unanswered_since.unwrap_or(now) >= limit;
        let is_needed =
            self.may_fall_back && self.paths.iter().all(|path| path.is_fallback || is_silent(path));
        if !is_needed {
            let fallback = self.paths.pop_if(|path| path.is_fallback);
            fallback.iter().flat_map(Path::all_links).for_each(|link| links.close(link));
        } else if self.paths.iter().all(|path| !path.is_fallback) {
            reached("paths: a direct link is probed");
            self.paths.push(Path { is_fallback: true, ..Path::default() });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidemark_proto::Action;

    use super::*;

    const COORDINATOR: u16 = 1;

    /// Paths, and a network that takes a given time to echo a probe, by the port that was dialled.
    struct Rig {
        paths: Paths,
        links: Links,
        ms: u64,
        ports: BTreeMap<Link, u16>,
        echoes: Vec<(u64, Link)>,
        /// When each link was dialled, and to which port.
        dials: Vec<(u64, u16)>,
    }

    impl Rig {
        fn new(relays: std::ops::Range<u16>, prefers_relays: bool) -> Rig {
            let address = |port| SocketAddr::from(([10, 0, 0, 1], port));
            let (coordinator, relays) = (address(COORDINATOR), relays.map(address).collect());
            let routes = Routes { coordinator, relays, prefers_relays };
            let paths = Paths::new(routes, Duration::from_millis(100));
            let (links, ms, ports, echoes, dials) = Default::default();
            Rig { paths, links, ms, ports, echoes, dials }
        }

        /// Returns the ports of the links that are then in use.
        fn run(&mut self, for_ms: u64, round_trip_ms: impl Fn(u16) -> Option<u64>) -> Vec<u16> {
            for ms in self.ms..self.ms + for_ms {
                let (now, links) = (Time(ms * 1_000_000), &mut self.links);
                for (_, link) in self.echoes.extract_if(.., |(due, _)| *due <= ms) {
                    self.paths.handle_echo(now, link, links);
                }
                self.paths.tick(now, &NodeToCoordinator::Probe, links);
                while let Some(action) = links.poll_action() {
                    if let Action::Connect(link, to) = action {
                        self.ports.insert(link, to.port());
                        self.dials.push((ms, to.port()));
                    }
                }
                while let Some((link, out)) = links.poll_output() {
                    out.clear();
                    self.echoes.extend(round_trip_ms(self.ports[&link]).map(|it| (ms + it, link)));
                }
            }
            self.ms += for_ms;
            self.paths.links().map(|link| self.ports[&link]).collect()
        }
    }

    #[test]
    fn a_link_that_brings_no_echo_is_dialled_again_within_a_lease_and_then_less_often() {
        let mut rig = Rig::new(0..0, false);
        rig.run(2000, |_| None);
        assert_eq!(Vec::from_iter(rig.dials.iter().map(|it| it.0)), [0, 100, 300, 700, 1500]);
    }

    #[test]
    fn a_link_that_becomes_slow_is_kept_and_soon_has_no_spares() {
        let mut rig = Rig::new(10..13, false);
        assert_eq!(rig.run(1000, |_| Some(1)), [COORDINATOR, 10]);
        let before: Vec<_> = rig.paths.links().collect();
        rig.run(1000, |_| Some(700));
        let dials = rig.dials.len();
        rig.run(5000, |_| Some(700));
        assert!(rig.paths.links().eq(before) && rig.dials.len() == dials);
    }

    #[test]
    fn two_paths_never_share_a_relay_however_often_either_is_replaced() {
        let mut rig = Rig::new(10..15, true);
        for nth in [0, 0, 1, 0, 1, 1, 1, 0] {
            let broken = rig.run(500, |_| Some(1))[nth];
            let ports = rig.run(500, |port| (port != broken).then_some(1));
            assert!(ports.len() == 2 && ports[0] != ports[1] && !ports.contains(&broken));
            assert!(rig.dials.iter().all(|&(_, port)| port != COORDINATOR));
        }
    }

    #[test]
    fn a_large_cluster_dials_directly_only_while_no_relay_leads_to_the_coordinator() {
        let mut rig = Rig::new(10..14, true);
        rig.run(1000, |_| Some(1));
        assert!(rig.run(1000, |port| (port == COORDINATOR).then_some(1)).contains(&COORDINATOR));
        let ports = rig.run(4000, |port| [COORDINATOR, 13].contains(&port).then_some(1));
        assert!(ports.contains(&13) && !ports.contains(&COORDINATOR));
    }

    #[test]
    fn a_direct_link_that_fails_is_replaced_only_by_one_that_has_kept_answering() {
        let mut rig = Rig::new(10..14, true);
        let only_direct = |port| (port == COORDINATOR).then_some(1);
        assert_eq!(rig.run(1000, only_direct), [COORDINATOR]);
        let link = rig.paths.links().next().unwrap();
        rig.paths.handle_closed(Time(rig.ms * 1_000_000), link);
        for _ in 0..20 {
            assert_eq!([rig.run(200, only_direct), rig.run(300, |_| None)], [[]; 2]);
        }
        assert_eq!(rig.run(3000, only_direct), [COORDINATOR]);
    }

    #[test]
    fn ever_fewer_spares_are_dialled_to_a_coordinator_that_is_stalled() {
        let mut rig = Rig::new(0..0, false);
        rig.run(1000, |_| Some(1));
        rig.run(10_000, |_| None);
        assert!((3..12).contains(&rig.dials.len()), "{:?}", rig.dials);
    }
}
