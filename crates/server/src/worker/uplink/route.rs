//! The link to one coordinator: when it is made again, and through which relay.
//!
//! Every new link takes the next relay, since the worker cannot tell whose fault the last one's
//! end was. It goes straight to the coordinator only if the relays themselves do not answer, and
//! then not for long. So however slow a leader is, a crowd never falls on it.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_wire::Link;

const RECONNECT_AFTER: Duration = Duration::from_millis(20);
/// TCP takes a second to notice a packet lost in setting up a link, and a lease is shorter. So a
/// link made in search of a leader is made again if none speaks, after twice as long each time.
const FIRST_REDIAL: Duration = Duration::from_millis(100);
const FIRST_RELAYED_REDIAL: Duration = Duration::from_millis(200);
const MAX_REDIAL_DOUBLINGS: u32 = 6;
/// A relay that is paused breaks no link. One that has brought no new leader by now is left.
const TAKEOVER_PATIENCE: Duration = Duration::from_millis(700);
/// How many relays in a row must fail to answer before they are passed over, and for how long.
const MAX_MUTE_RELAYS: usize = 3;
const UNRELAYED_FOR: Duration = Duration::from_secs(5);
/// That doubles while none ever answers, since every try holds up commits.
const MAX_UNRELAYED_DOUBLINGS: u32 = 6;

pub(super) struct Route {
    pub coordinator: SocketAddr,
    pub link: Option<Link>,
    /// Where that link was dialled to.
    pub dialled: SocketAddr,
    connect_at: Time,
    redial_at: Option<Time>,
    /// Links given up on since there was last a leader.
    dials: u32,
    next_relay: usize,
    mute_relays: usize,
    /// When a link that passes the relays over is given up for one that does not.
    unrelayed_until: Option<Time>,
    /// How many such links have run their time since a relay last answered.
    unrelayed_spells: u32,
}

impl Route {
    pub fn new(coordinator: SocketAddr) -> Route {
        Route {
            coordinator,
            link: None,
            dialled: coordinator,
            connect_at: Time::default(),
            redial_at: None,
            dials: 0,
            next_relay: 0,
            mute_relays: 0,
            unrelayed_until: None,
            unrelayed_spells: 0,
        }
    }

    pub fn handle_closed(&mut self, now: Time) {
        (self.link, self.connect_at) = (None, now + RECONNECT_AFTER);
    }

    pub fn handle_relaying(&mut self) {
        (self.mute_relays, self.unrelayed_spells) = (0, 0);
    }

    /// Takes the link, if it is time to make another.
    pub fn take_stale(&mut self, now: Time, has_leader: bool, has_relays: bool) -> Option<Link> {
        if has_leader {
            (self.redial_at, self.dials) = (None, 0);
        } else if has_relays {
            self.redial_at.get_or_insert(now + TAKEOVER_PATIENCE);
        }
        if self.redial_at.take_if(|at| *at <= now).is_some() {
            self.dials += u32::from(self.link.is_some());
            return self.link.take();
        }
        self.unrelayed_until.take_if(|until| *until <= now)?;
        self.unrelayed_spells += 1;
        if self.unrelayed_spells == 2 {
            tracing::warn!(
                "no relay answers; check that every node has the config, and port P+3 open"
            );
        }
        self.link.take()
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.link.is_none() && now >= self.connect_at
    }

    /// Where to connect to. A detour is no use through the relay that has stalled, so those that are
    /// `taken` by the worker's other links are avoided, unless that would mean trying the same again.
    pub fn dial(&mut self, now: Time, relays: &[SocketAddr], taken: &[SocketAddr]) -> SocketAddr {
        let is_relayed = self.mute_relays < relays.len().min(MAX_MUTE_RELAYS);
        let first = if is_relayed { FIRST_RELAYED_REDIAL } else { FIRST_REDIAL };
        self.redial_at = Some(now + first * (1 << self.dials.min(MAX_REDIAL_DOUBLINGS)));
        self.unrelayed_until = None;
        if is_relayed {
            let turns = self.next_relay..self.next_relay + relays.len();
            let is_free = |relay| relay != self.dialled && !taken.contains(&relay);
            let free = turns.clone().find(|turn| is_free(relays[turn % relays.len()]));
            let turn = free.unwrap_or(turns.start);
            (self.next_relay, self.mute_relays) = (turn + 1, self.mute_relays + 1);
            self.dialled = relays[turn % relays.len()];
        } else {
            if !relays.is_empty() {
                reached("worker: passes over relays that do not answer");
                let spell =
                    UNRELAYED_FOR * (1 << self.unrelayed_spells.min(MAX_UNRELAYED_DOUBLINGS));
                (self.mute_relays, self.unrelayed_until) = (0, Some(now + spell));
            }
            self.dialled = self.coordinator;
        }
        self.dialled
    }
}
