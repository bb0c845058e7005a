//! For how long a write may still start, and what becomes of one that was [late](tidemark_proto::StartBy).
//!
//! An attempt may start until a *margin* after whoever wants it was last seen. That is this process itself,
//! unless the request names a client of its caller's. While that is still there, a late attempt is followed by another.
//!
//! An order must also begin within half its seconds of when it may have been sent, since another sender may
//! have run it, and that outcome expires. Nothing renews that limit.

use std::time::Duration;

use tidemark_command::chain::{self, Name};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Now, Time};
use tidemark_proto::{Moment, Settings, SteadyClock};

use super::table::{Goal, Key, Kind, Lateness, Place, Until};
use super::{Core, Failure, NO_DEADLINE_YET};

/// Who wants a request, and since when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Origin {
    /// The caller's number for a client that may give up and write elsewhere. See [`Core::set_sighting`].
    pub client: Option<u32>,
    /// For an order: how long ago it may have been sent.
    pub age: Duration,
}

/// What the caller knows of one of its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// It was there at the caller's latest [look](Core::note_look).
    Watched,
    /// It was there then. Once that is a margin ago, its writes wait.
    Unsure(Moment),
    /// It was there then. Once that is a margin ago, its writes fail.
    Left(Moment),
}

pub(super) struct Sightings {
    pub clock: SteadyClock,
    pub margin: Duration,
    looked_at: Moment,
    by_client: Vec<Sighting>,
    /// Whether a write has to wait though its client is watched.
    is_look_awaited: bool,
}

impl Sightings {
    pub fn new() -> Sightings {
        Sightings {
            clock: SteadyClock::default(),
            margin: Settings::grace_of(Duration::ZERO),
            looked_at: Moment::LONG_AGO,
            by_client: Vec::new(),
            is_look_awaited: false,
        }
    }

    #[inline]
    fn last_seen(&self, client: u32) -> Moment {
        match self.by_client[client as usize] {
            Sighting::Watched => self.looked_at,
            Sighting::Unsure(at) | Sighting::Left(at) => at,
        }
    }

    #[inline(always)]
    pub fn margin_left(&self, now: Time, client: Option<u32>) -> Duration {
        match client.filter(|_| !planted("take every client to be there")) {
            Some(client) => (self.last_seen(client) + self.margin) - self.clock.at(now),
            None => self.margin,
        }
    }

    /// When a chain must have begun.
    #[cold]
    pub fn limit_of_chain(&self, now: Time, request: &[u8], age: Duration) -> Moment {
        match Name::split(&request[chain::PREFIX.len()..]) {
            Ok((Some(name), _)) => self.clock.at(now).earlier_by(age) + name.lifetime() / 2,
            _ => Moment::NEVER,
        }
    }
}

impl<T> Core<T> {
    /// The time by which clients are seen.
    #[inline]
    pub fn moment(&mut self, now: Now) -> Moment {
        self.sightings.clock.watch(now)
    }

    /// The caller read its clock, and *then* found all its watched clients to be there.
    #[inline]
    pub fn note_look(&mut self, now: Time, before: Moment) {
        self.sightings.looked_at = before;
        if std::mem::take(&mut self.sightings.is_look_awaited) {
            let keys = self.parked.take_from(Until::Seen(0), |it| matches!(it, Until::Seen(_)));
            keys.into_iter().for_each(|key| self.advance(now, key));
        }
    }

    /// Call it before any request names the client.
    pub fn set_sighting(&mut self, now: Time, client: u32, sighting: Sighting) {
        let all = &mut self.sightings.by_client;
        all.resize(all.len().max(client as usize + 1), Sighting::Left(Moment::LONG_AGO));
        if std::mem::replace(&mut all[client as usize], sighting) != sighting {
            let keys: Vec<_> =
                std::iter::from_fn(|| self.parked.pop(Until::Seen(client))).collect();
            keys.into_iter().for_each(|key| self.advance(now, key));
        }
    }

    #[inline]
    pub fn last_seen(&self, client: u32) -> Moment {
        self.sightings.last_seen(client)
    }

    /// Whether a write of the client's may start.
    #[inline]
    pub fn is_seen(&self, now: Time, client: u32) -> bool {
        !self.sightings.margin_left(now, Some(client)).is_zero()
    }

    /// Whether such a write fails.
    #[inline]
    pub fn has_left(&self, now: Time, client: u32) -> bool {
        matches!(self.sightings.by_client[client as usize], Sighting::Left(_))
            && !self.is_seen(now, client)
    }

    /// Nobody has wanted these requests since then, so they start within the margin of that or never. It looks at
    /// every request.
    pub fn abandon(&mut self, since: Moment, is_abandoned: impl Fn(&T) -> bool) {
        for pending in self.table.all_pending().filter(|it| is_abandoned(it.tag())) {
            if let Goal::Run(run) = &mut pending.goal {
                run.begin_by = run.begin_by.min(since + self.sightings.margin);
            }
        }
    }

    /// Takes a write whose client has not been seen for the margin.
    #[cold]
    pub(super) fn hold_unseen(&mut self, now: Time, key: Key, client: u32) {
        if !self.has_left(now, client) {
            // It keeps its slot, which leads to any receipt.
            self.table[key].place = Place::Parked(Until::Seen(client));
            self.parked.insert(Until::Seen(client), key);
            let is_watched = self.sightings.by_client[client as usize] == Sighting::Watched;
            self.sightings.is_look_awaited |= is_watched;
        } else if self.table[key].run().is_doubtful() && self.withdraw_fetch(key) {
            // What it may have taken must be put back, so it goes on asking.
            self.table[key].run().client = None;
            self.advance(now, key);
        } else {
            reached("client: drops a write whose client has left");
            self.give_up(now, key);
        }
    }

    /// Takes the outcome `Late`.
    #[cold]
    pub(super) fn handle_late(&mut self, now: Time, key: Key, reading: Moment, is_kept: bool) {
        let has_timeout = self.table[key].deadline.is_some_and(|due| due < NO_DEADLINE_YET);
        let run = self.table[key].run();
        let route = self.lanes[run.shard.index()].route.expect("it has just answered");
        self.peers.clock(route.peer).note_reading(now, reading);
        run.lateness = if is_kept { Lateness::Kept } else { Lateness::Refused };
        if self.sightings.clock.at(now) >= run.begin_by {
            reached("client: a request may no longer begin");
            // A gateway's client is told `INDOUBT` whatever happens, and would only ask again at once.
            if run.chain.is_some() && has_timeout && self.overdue.is_none() {
                return self.park(key, Until::Decided);
            }
            if run.kind != Kind::OneChain || !run.is_doubtful() {
                return self.give_up(now, key);
            }
            run.is_cancelled = true;
        }
        self.advance(now, key);
    }

    #[cold]
    pub(super) fn give_up(&mut self, now: Time, key: Key) {
        let is_doubtful = self.table[key].run().is_doubtful();
        self.fail_unanswered(
            now,
            key,
            if is_doubtful { Failure::InDoubt } else { Failure::NotRun },
        );
    }
}
