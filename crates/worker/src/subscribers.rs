//! Passing the coordinator's feed on to clients, and confirming that it is up to date.
//!
//! The key that gateways sign tokens with is in the view, and goes no further than peers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_dpr::{Incarnation, NodeId, Now, Time, long_turn};
use tidemark_proto::{
    ClusterClock, ClusterTime, Feed, Link, Links, Message, Readings, RenewalRequest, Trust, View,
    WallReading,
};

/// A question that has waited this many renewals is dropped. Its client has gone elsewhere by then.
const MAX_RENEWALS_WAITED: u64 = 100;
/// The work of passing one in a search.
const CONFIRM_WORK: usize = 10;
const MAX_FORMER_CLOCKS: usize = 16;
const KEEPALIVE_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Subscribers {
    links: BTreeMap<Link, Trust>,
    /// What they have measured, until the coordinator is next told.
    pub readings: Readings,
    /// The processes that they could not reach, likewise.
    pub unreachable: BTreeSet<(NodeId, Incarnation)>,
    /// Each is told it after a whole view, and whenever the leader has told it.
    clock: Option<ClusterClock>,
    /// Those that have subscribed again, and so are told the time at the next grant.
    asking_time: BTreeSet<Link>,
    /// The clocks that it has followed before, newest first. A worker that was away may bring one back.
    former_clocks: VecDeque<ClusterClock>,
    /// The newest `Confirm` of each link, by the renewal whose grant will answer it.
    confirms: BTreeMap<(u64, Link), u64>,
    keepalive_at: Time,
}

impl Subscribers {
    /// Without a view yet, the subscriber's feed starts when the worker's own does.
    pub fn add(
        &mut self,
        now: Time,
        link: Link,
        trust: Trust,
        view: Option<&View>,
        links: &mut Links,
    ) {
        // A few bytes must not be able to ask for a whole view again and again.
        if self.links.insert(link, trust).is_some() {
            self.asking_time.insert(link);
        } else if let Some(view) = view {
            links.send(link, &whole(view, trust));
            self.tell_time(now, [link], links);
        }
    }

    pub fn remove(&mut self, link: Link) {
        if self.links.remove(&link).is_some() {
            self.asking_time.remove(&link);
            long_turn::expect(self.confirms.len() * CONFIRM_WORK);
            self.confirms.retain(|&(_, asker), _| asker != link);
        }
    }

    pub fn relay(&self, now: Time, feed: Feed, links: &mut Links) {
        let Feed::Whole(view) = feed else {
            return links.broadcast(self.links.keys().copied(), &Message::Feed(feed));
        };
        for trust in [Trust::Peer, Trust::Client] {
            let trusted = self.links.iter().filter(|(_, theirs)| **theirs == trust);
            links.broadcast(trusted.map(|(&link, _)| link), &whole(&view, trust));
        }
        self.tell_time(now, self.links.keys().copied(), links);
    }

    /// Takes the leader's time. Returns this worker's, if the leader has something to learn from it.
    pub fn set_clock(
        &mut self,
        now: Now,
        told: ClusterTime,
        links: &mut Links,
    ) -> Option<ClusterTime> {
        let own = self.clock.map(|clock| clock.read(now.time));
        let mut former = self.former_clocks.iter().map(|clock| clock.read(now.time));
        let objection =
            own.filter(|own| (own.outranks(told) && !own.yields_to(told)) || own.contradicts(told));
        let objection = objection.or_else(|| former.find(|it| it.contradicts(told)));
        if objection.is_none() {
            if own.is_some_and(|own| own.began != told.began) {
                self.former_clocks.retain(|clock| clock.read(now.time).began != told.began);
                self.former_clocks.truncate(MAX_FORMER_CLOCKS - 1);
                self.clock.into_iter().for_each(|clock| self.former_clocks.push_front(clock));
            }
            self.clock = Some(ClusterClock::follow(self.clock, told, now.time));
            self.tell_time(now.time, self.links.keys().copied(), links);
        } else if let Some(own) = own.filter(|own| own.began == told.began)
            && told.spread_ms.is_some()
            && own.with_walls_of(told) != own
        {
            // The message may only have been late, and tokens may be waiting for this part of it.
            self.clock = Some(ClusterClock::showing(own.with_walls_of(told), now.time));
            self.tell_time(now.time, self.links.keys().copied(), links);
        }
        objection
    }

    pub fn wall_reading(&self, now: Now) -> Option<WallReading> {
        self.clock.map(|clock| clock.read(now.time).compare(now.wall))
    }

    fn tell_time(&self, now: Time, to: impl IntoIterator<Item = Link>, links: &mut Links) {
        if let Some(clock) = self.clock {
            links.broadcast(to, &Message::Clock(clock.read(now)));
        }
    }

    /// `renewal` must not have been sent yet.
    pub fn await_grant(&mut self, link: Link, number: u64, renewal: u64) {
        if self.links.contains_key(&link) {
            self.confirms.insert((renewal, link), number);
        }
        while let Some(oldest) = self.confirms.first_entry()
            && oldest.key().0 + MAX_RENEWALS_WAITED < renewal
        {
            oldest.remove();
        }
    }

    pub fn handle_grant(&mut self, now: Time, renewal: RenewalRequest, links: &mut Links) {
        let asking = std::mem::take(&mut self.asking_time);
        if !asking.is_empty() {
            self.tell_time(now, asking, links);
        }
        while let Some(oldest) = self.confirms.first_entry()
            && oldest.key().0 <= renewal.number
        {
            let ((_, link), number) = oldest.remove_entry();
            links.send(link, &Message::Confirmed(number));
        }
        if now >= self.keepalive_at {
            self.keepalive_at = now + KEEPALIVE_EVERY;
            links.broadcast(self.links.keys().copied(), &Message::Confirmed(0));
        }
    }
}

fn whole(view: &View, trust: Trust) -> Message {
    let token_key = match trust {
        Trust::Peer => view.token_key.clone(),
        Trust::Client => view.token_key.for_clients(),
    };
    Message::Feed(Feed::Whole(Box::new(View { token_key, ..view.clone() })))
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{Session, SessionId, Stamp, WallTime};
    use tidemark_proto::{Basis, Clocks, Token, TokenKey, WallClocks};

    use super::*;

    /// The leader's time, once each worker has told it of its wall clock.
    fn with_walls(time: ClusterTime, workers: &[Subscribers], nows: &[Now]) -> ClusterTime {
        let mut walls = WallClocks::default();
        for (node, (worker, &now)) in (0..).zip(workers.iter().zip(nows)) {
            worker
                .wall_reading(now)
                .into_iter()
                .for_each(|it| walls.note(Time(0), NodeId(node), it));
        }
        walls.correct(Time(0), time, || false).unwrap_or(time)
    }

    #[test]
    fn a_leader_whose_clock_has_stood_still_is_told_the_time() {
        let (mut subscribers, mut links) = (Subscribers::default(), Links::default());
        let told = ClusterClock::start(Now::default()).read(Time(0));
        let answers = [0, 50, 3_600_000].map(|ms| {
            let now = Now { time: Time(0) + Duration::from_millis(ms), ..Now::default() };
            let answer = subscribers.set_clock(now, told, &mut links);
            answer.map(|own| own.elapsed_ms / 1000)
        });
        assert_eq!(answers, [None, None, Some(3599)]);
    }

    #[test]
    fn a_time_that_comes_late_still_tells_of_the_wall_clocks() {
        let (mut subscribers, mut links) = (Subscribers::default(), Links::default());
        let told = ClusterClock::start(Now::default()).read(Time(0));
        subscribers.set_clock(Now::default(), told, &mut links);
        let late = Now { time: Time(0) + Duration::from_millis(300), ..Now::default() };
        subscribers.set_clock(late, ClusterTime { spread_ms: Some(0), ..told }, &mut links);
        let own = subscribers.clock.unwrap().read(late.time);
        assert_eq!((own.elapsed_ms, own.spread_ms), (300, Some(0)));
    }

    #[test]
    fn a_clock_that_a_deposed_leader_has_only_just_started_is_given_up() {
        let (mut subscribers, mut links) = (Subscribers::default(), Links::default());
        let told = ClusterClock::start(Now::default()).read(Time(0));
        let rivals = ClusterTime { began: WallTime(1), elapsed_ms: 1, ..told };
        subscribers.set_clock(Now::default(), rivals, &mut links);
        assert_eq!(subscribers.set_clock(Now::default(), told, &mut links), None);
    }

    #[test]
    fn one_that_subscribes_again_is_told_the_time_once_at_the_next_grant() {
        let (mut subscribers, mut links) = (Subscribers::default(), Links::default());
        let (link, renewal) =
            (links.accept(), RenewalRequest { number: 0, sent: Time(0), is_urgent: false });
        let told = ClusterClock::start(Now::default()).read(Time(0));
        subscribers.set_clock(Now::default(), told, &mut links);
        (0..3).for_each(|_| subscribers.add(Time(0), link, Trust::Client, None, &mut links));
        subscribers.keepalive_at = Time(1);
        (0..2).for_each(|_| subscribers.handle_grant(Time(0), renewal, &mut links));
        assert_eq!(links.out(link)[..], Message::Clock(told).to_frame()[..]);
    }

    /// The first clock is the leader's, and the others are workers'.
    #[test]
    fn a_monotonic_clock_that_jumps_ahead_ages_no_token_on_other_machines() {
        const DAY: Duration = Duration::from_secs(86_400);
        let (key, mut links) = (TokenKey([1; 32]), Links::default());
        let start = Now { time: Time(0), wall: WallTime(1_800_000_000_000) };
        for jumper in 0..3 {
            let mut leader = ClusterClock::start(start);
            let mut workers = [(); 2].map(|()| Subscribers::default());
            let clocks = |worker: &Subscribers, own: Now| {
                let cluster = worker.clock.map(|clock| clock.read(own.time));
                Clocks { own, cluster }
            };
            let mut tell = |workers: &mut [Subscribers], nows: [Now; 3]| {
                let mut answers = 0;
                for (worker, &now) in workers.iter_mut().zip(&nows[1..]) {
                    let told = leader.read(nows[0].time);
                    let answer = worker.set_clock(now, told, &mut links);
                    answers += usize::from(answer.is_some());
                    if let Some(time) = answer.and_then(|theirs| told.corrected_by(theirs)) {
                        leader = ClusterClock::showing(time, nows[0].time);
                    }
                }
                let time = with_walls(leader.read(nows[0].time), workers, &nows[1..]);
                leader = ClusterClock::showing(time, nows[0].time);
                answers
            };
            let mut nows = [start; 3];
            tell(&mut workers, nows);
            let (session, made) = (Session::new(SessionId(1)), clocks(&workers[0], start));
            let text = Token::encode(&session, None, Stamp(1), Basis::default(), &key, made);

            nows[jumper].time = start.time + 2 * DAY;
            assert_eq!([(); 3].map(|()| tell(&mut workers, nows))[2], 0, "they come to agree");
            for (idle, is_good) in [(DAY / 2, true), (DAY * 3 / 2, false)] {
                for (worker, now) in workers.iter().zip(&nows[1..]) {
                    let wall = WallTime(now.wall.0 + idle.as_millis() as u64);
                    let used = clocks(worker, Now { time: now.time + idle, wall });
                    let token = Token::decode(text.as_bytes(), &key, DAY, used);
                    assert_eq!(token.is_ok(), is_good, "clock {jumper} jumped");
                }
            }
        }
    }

    #[test]
    fn a_worker_that_jumped_and_was_cut_off_does_not_bring_a_replaced_clock_back() {
        const DAY: Duration = Duration::from_secs(86_400);
        let (key, mut links) = (TokenKey([1; 32]), Links::default());
        let start = Now { time: Time(0), wall: WallTime(1_800_000_000_000) };
        for has_new_leader in [false, true] {
            let mut leader = ClusterClock::start(start).read(start.time);
            let mut workers = [(); 3].map(|()| Subscribers::default());
            let mut nows = [start; 3];
            // Tells these workers the time until none has an answer.
            let mut tell = |leader: &mut ClusterTime, workers: &mut [Subscribers], nows: &[Now]| {
                for _ in 0..4 {
                    for (worker, &now) in workers.iter_mut().zip(nows) {
                        let answer = worker.set_clock(now, *leader, &mut links);
                        *leader = answer.and_then(|it| leader.corrected_by(it)).unwrap_or(*leader);
                    }
                    *leader = with_walls(*leader, workers, nows);
                }
                let mut all = workers.iter_mut().zip(nows);
                assert!(all.all(|(it, &now)| it.set_clock(now, *leader, &mut links).is_none()));
            };
            tell(&mut leader, &mut workers, &nows);
            let (session, made) =
                (Session::new(SessionId(1)), Clocks { own: start, cluster: Some(leader) });
            let text = Token::encode(&session, None, Stamp(1), Basis::default(), &key, made);

            // The first is cut off, and jumps far. A small jump of the second has the clock replaced.
            nows[0].time = start.time + 2 * DAY;
            nows[1].time = start.time + Duration::from_secs(10);
            tell(&mut leader, &mut workers[1..], &nows[1..]);
            if has_new_leader {
                leader = ClusterClock::start(Now { wall: WallTime(start.wall.0 + 1), ..start })
                    .read(start.time);
            }
            tell(&mut leader, &mut workers, &nows);
            for (worker, &own) in workers.iter().zip(&nows) {
                let used = Clocks { own, cluster: worker.clock.map(|it| it.read(own.time)) };
                assert!(Token::decode(text.as_bytes(), &key, DAY, used).is_ok());
            }
        }
    }
}
