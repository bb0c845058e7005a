//! The link to one coordinator: when it is made again, and through which relay.
//!
//! Every new link takes the next relay, since the worker cannot tell whose fault the last one's
//! end was. It goes straight to the coordinator only if the fault is the relays', and then only
//! until one works. So a large cluster does not fall on a leader because it is slow.
//!
//! The fault is theirs if they do not answer, or if they cannot reach a coordinator that this worker
//! can. A *probe* finds that out: a direct link that asks only for echoes, and does not join.
//! A *trial* is the same through a relay. A direct link to the leader is kept until one succeeds, and so is
//! one through a relay that the leader finds slow. The leader may also ask for a direct link, which gets a trial too.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::Link;

const RECONNECT_AFTER: Duration = Duration::from_millis(20);
/// TCP takes a second to notice a packet lost in setting up a link, and a lease is shorter. So a
/// link made in search of a leader is made again if none speaks, after twice as long each time.
const FIRST_REDIAL: Duration = Duration::from_millis(100);
const FIRST_RELAYED_REDIAL: Duration = Duration::from_millis(200);
const MAX_REDIAL_DOUBLINGS: u32 = 6;
/// A relay that is paused breaks no link. One that has brought no new leader by now is left.
/// So is one that has not answered at all, or the link to a standby would be dead when it led.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(700);
/// Longer than a coordinator that waits for a witness goes without asking it again.
const SHOW_TIMEOUT: Duration = Duration::from_millis(400);
/// How many relays in a row must fail to answer before they are passed over, and for how long.
const MAX_MUTE_RELAYS: usize = 3;
const UNRELAYED_FOR: Duration = Duration::from_secs(5);
/// How long each relay then has for its trial, and how many fail before the operator is told.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(1);
const NOTABLE_TRIALS: u32 = 5;
/// How many links in a row must bring no echo by a relay before a probe is sent.
const DEAD_ENDS_PER_PROBE: u32 = 3;
/// A leader that answers in fits breaks the relays' connections, and yet one echo may be in luck.
/// So a probe needs a run of them, with no silence as long as a relay would put up with.
const PROBE_ECHOES: u32 = 8;
const PROBE_ECHO_GAP: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Relayed,
    Direct,
    Probe,
}

pub(super) struct Route {
    pub coordinator: SocketAddr,
    pub link: Option<Link>,
    /// Where that link was dialled to.
    pub dialled: SocketAddr,
    pub way: Way,
    connect_at: Time,
    redial_at: Option<Time>,
    /// Links given up on since there was last a leader.
    dials: u32,
    next_relay: usize,
    mute_relays: usize,
    /// When the link's relay must have answered by, if it has not yet.
    answer_by: Option<Time>,
    /// When the link must have brought an echo by, if it is being checked.
    echo_by: Option<Time>,
    /// Links through relays since one last brought an echo.
    dead_ends: u32,
    /// Whether a probe has had its echoes since then, and no direct link has failed after it.
    is_probed: bool,
    /// How many this link has had as a probe, and when it asks for the next.
    probe_echoes: u32,
    echo_at: Option<Time>,
    /// When a link that passes the relays over is given up, or the next trial begins.
    unrelayed_until: Option<Time>,
    /// With where it was dialled to.
    pub trial: Option<(Link, SocketAddr)>,
    /// The way that the leader would have it take instead of its relay, and until when it tries that.
    wanted: Option<(Way, Time)>,
    /// How many there have been since a relay last brought an echo.
    trials: u32,
}

impl Route {
    pub fn new(coordinator: SocketAddr) -> Route {
        Route {
            coordinator,
            link: None,
            dialled: coordinator,
            way: Way::Direct,
            connect_at: Time::default(),
            redial_at: None,
            dials: 0,
            next_relay: 0,
            mute_relays: 0,
            answer_by: None,
            echo_by: None,
            dead_ends: 0,
            is_probed: false,
            probe_echoes: 0,
            echo_at: None,
            unrelayed_until: None,
            trial: None,
            wanted: None,
            trials: 0,
        }
    }

    pub fn handle_closed(&mut self, now: Time) {
        (self.link, self.connect_at) = (None, now + RECONNECT_AFTER);
    }

    pub fn handle_relaying(&mut self) {
        (self.mute_relays, self.answer_by) = (0, None);
    }

    /// A coordinator that shows marks may be about to lead, and needs this link for the answer.
    pub fn handle_show(&mut self, now: Time) {
        self.redial_at = self.redial_at.map(|at| at.max(now + SHOW_TIMEOUT));
    }

    /// The link on which to ask for an echo, if a relay carries it and has answered before.
    pub fn begin_check(&mut self, by: Time) -> Option<Link> {
        let link = self.link.filter(|_| self.way == Way::Relayed && self.answer_by.is_none())?;
        self.echo_by = Some(by);
        Some(link)
    }

    /// Takes the link if it had failed its check when the links were last read.
    pub fn take_mute(&mut self, read_at: Time) -> Option<Link> {
        self.echo_by.take_if(|by| *by <= read_at)?;
        self.link.take()
    }

    pub fn handle_echo(&mut self, now: Time) {
        self.echo_by = None;
        if self.way != Way::Probe {
            (self.dead_ends, self.is_probed, self.trials) = (0, false, 0);
            return;
        }
        self.probe_echoes += 1;
        if self.probe_echoes == PROBE_ECHOES {
            (self.is_probed, self.unrelayed_until) = (true, Some(now));
        } else {
            (self.echo_at, self.redial_at) = (Some(now + PROBE_ECHO_GAP), None);
            self.unrelayed_until = Some(now + PROBE_TIMEOUT);
        }
    }

    /// The link, if it is a probe that should now ask for another echo.
    pub fn poll_echo(&mut self, now: Time) -> Option<Link> {
        self.echo_at.take_if(|at| *at <= now).and(self.link)
    }

    /// The leader would have it take this `way`: another relay, or none. Each such word is good for one trial.
    pub fn reroute(&mut self, now: Time, way: Way) {
        match (self.way, way) {
            (Way::Relayed, _) => self.wanted = Some((way, now + TRIAL_TIMEOUT)),
            (Way::Direct, Way::Direct) => self.unrelayed_until = Some(now + UNRELAYED_FOR),
            _ => {}
        }
    }

    /// Whether a trial may go on.
    pub fn wants_another_way(&self, now: Time) -> bool {
        self.way == Way::Direct || self.wanted.is_some_and(|(_, by)| now < by)
    }

    /// The relay or the coordinator to put on trial, if it is time for the next. Only for the link to the leader, since
    /// commits would stop while it was made again through a relay that is still down.
    pub fn poll_trial(&mut self, now: Time, relays: &[SocketAddr]) -> Option<SocketAddr> {
        if let Some((way, _)) = self.wanted.filter(|it| now < it.1 && self.trial.is_none()) {
            let next =
                if way == Way::Direct { self.coordinator } else { self.next_in_turn(relays) };
            return Some(next).filter(|&it| it != self.dialled);
        }
        self.unrelayed_until.filter(|&until| self.way == Way::Direct && until <= now)?;
        self.unrelayed_until = Some(now + TRIAL_TIMEOUT);
        if self.trials == NOTABLE_TRIALS {
            tracing::warn!(
                "no relay leads to the coordinator at {}; check that every node has the config, \
                 and ports P+1 and P+3 open",
                self.coordinator
            );
        }
        self.trials = self.trials.saturating_add(1);
        Some(self.next_in_turn(relays))
    }

    fn next_in_turn(&mut self, relays: &[SocketAddr]) -> SocketAddr {
        self.next_relay += 1;
        relays[(self.next_relay - 1) % relays.len()]
    }

    /// If `link` is the trial, its echo makes it the route's link. Returns the one that it replaces.
    pub fn end_trial(&mut self, now: Time, link: Link) -> Option<Link> {
        self.link?;
        self.dialled = self.trial.take_if(|(trial, _)| *trial == link)?.1;
        (self.way, self.unrelayed_until) = if self.dialled == self.coordinator {
            (Way::Direct, Some(now + UNRELAYED_FOR))
        } else {
            reached("worker: goes back to a relay that has passed its trial");
            (Way::Relayed, None)
        };
        (self.redial_at, self.wanted) = (Some(now + FIRST_RELAYED_REDIAL), None);
        self.link.replace(link)
    }

    /// Takes the link, if it is time to make another.
    pub fn take_stale(&mut self, now: Time, has_leader: bool, has_relays: bool) -> Option<Link> {
        if has_leader {
            (self.redial_at, self.dials) = (None, 0);
            if self.answer_by.take_if(|by| *by <= now).is_some() {
                return self.link.take();
            }
        } else if has_relays {
            self.redial_at.get_or_insert(now + TAKEOVER_TIMEOUT);
        }
        if self.redial_at.take_if(|at| *at <= now).is_some() {
            self.dials += u32::from(self.link.is_some());
            return self.link.take();
        }
        self.unrelayed_until.take_if(|until| *until <= now)?;
        self.link.take()
    }

    /// Takes the link unless it leads straight to the coordinator, so that the next one may.
    pub fn take_indirect(&mut self) -> Option<Link> {
        let link = self.link.take_if(|_| self.way != Way::Direct)?;
        self.dials = 0;
        Some(link)
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.link.is_none() && now >= self.connect_at
    }

    /// Chooses the next link's `way`, and where it is `dialled` to.
    pub fn dial(&mut self, now: Time, relays: &[SocketAddr], taken: &[SocketAddr]) {
        let has_direct_failed = self.way == Way::Direct && self.unrelayed_until.is_some();
        if has_direct_failed && self.is_probed {
            // The fault may be the coordinator's after all. One more dead end sends another probe.
            (self.is_probed, self.dead_ends) = (false, DEAD_ENDS_PER_PROBE - 1);
        }
        (self.way, self.probe_echoes, self.echo_at) = (self.next_way(relays.len()), 0, None);
        (self.echo_by, self.wanted) = (None, None);
        self.answer_by = (self.way == Way::Relayed).then_some(now + TAKEOVER_TIMEOUT);
        let first = if self.way == Way::Direct { FIRST_REDIAL } else { FIRST_RELAYED_REDIAL };
        self.redial_at = Some(now + first * (1 << self.dials.min(MAX_REDIAL_DOUBLINGS)));
        (self.dialled, self.unrelayed_until) = match self.way {
            Way::Relayed => (self.next_free(relays, taken), None),
            Way::Direct if relays.is_empty() => (self.coordinator, None),
            Way::Direct => {
                reached("worker: passes over relays that are of no use");
                self.mute_relays = 0;
                (self.coordinator, Some(now + UNRELAYED_FOR))
            }
            Way::Probe => {
                reached("worker: sends a probe");
                (self.coordinator, Some(now + PROBE_TIMEOUT))
            }
        };
    }

    /// A relay always has its turn after a probe, in case the coordinator has only just come back.
    fn next_way(&self, relays: usize) -> Way {
        if self.mute_relays >= relays.min(MAX_MUTE_RELAYS) {
            Way::Direct
        } else if self.way != Way::Relayed || self.dead_ends == 0 {
            Way::Relayed
        } else if self.is_probed {
            Way::Direct
        } else if self.dead_ends.is_multiple_of(DEAD_ENDS_PER_PROBE) {
            Way::Probe
        } else {
            Way::Relayed
        }
    }

    /// A detour is no use through the relay that has stalled, so those that are `taken` by the
    /// worker's other links are avoided, unless that would mean trying the same again.
    fn next_free(&mut self, relays: &[SocketAddr], taken: &[SocketAddr]) -> SocketAddr {
        let turns = self.next_relay..self.next_relay + relays.len();
        let last = self.next_relay.checked_sub(1).map(|turn| relays[turn % relays.len()]);
        let is_free = |relay| Some(relay) != last && !taken.contains(&relay);
        let free = turns.clone().find(|turn| is_free(relays[turn % relays.len()]));
        let turn = free.unwrap_or(turns.start);
        self.next_relay = turn + 1;
        // It counts as both until it shows otherwise.
        (self.mute_relays, self.dead_ends) = (self.mute_relays + 1, self.dead_ends + 1);
        relays[turn % relays.len()]
    }
}
