//! Keeps the requests for each worker within its [`Grant`].
//!
//! A request that must wait does so in its lane, unsent. So it takes no room in the network or the
//! worker, follows its shard if that moves, and is known not to have run if it times out.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{Grant, Link};

use super::Core;
use super::lane::{Lane, Route};
use super::peers::{PeerId, Peers};

/// Unused bytes can be saved up for the gap and this long, which makes up for late timers.
const SAVED_FOR: Duration = Duration::from_millis(5);
/// Only a reply can bring a better grant, so no request is paid off for longer than this.
const LONGEST_DEBT: Duration = Duration::from_millis(500);
/// Unanswered requests may take the bytes of the gap and this long. Otherwise those of a whole round trip
/// would gather behind the link's batches, and arrive as a burst that lengthens the next round trip.
const IN_FLIGHT_FOR: Duration = Duration::from_millis(60);
/// A request skips the gap once its deadline is this few gaps away. A session's pipeline pays one for
/// each command, and saving packets is not worth a timeout.
const GAPS_BEFORE_DEADLINE: u32 = 16;
/// Waits are rounded up to this, so that one turn serves several workers.
const GRAIN_NS: u64 = 500_000;

/// What is left of one worker's grant.
#[derive(Default)]
pub struct Allowance {
    grant: Grant,
    /// The link that it came on. It says nothing of any other.
    link: Option<Link>,
    /// The turn in which the last batch was sent, and when.
    batch: (u64, Time),
    /// The last turn in which a request skipped the gap.
    skips_in: Option<u64>,
    /// When the bytes that have been sent are paid for.
    paid_at: Time,
    /// How many requests are unanswered, and about what they have cost.
    in_flight: (u32, Duration),
    /// The lanes that it holds back, in the order in which they will go.
    held: Vec<ShardId>,
}

impl Allowance {
    pub fn has_gap(&self) -> bool {
        !self.grant.gap.is_zero()
    }

    fn opens_at(&self, turn: u64) -> Time {
        let (last_turn, sent_at) = self.batch;
        if turn == last_turn { self.paid_at } else { self.paid_at.max(sent_at + self.grant.gap) }
    }

    fn has_room(&self) -> bool {
        self.in_flight.1 < self.grant.gap + IN_FLIGHT_FOR
    }

    fn is_near(&self, now: Time, deadline: Time) -> bool {
        deadline - now < self.grant.gap * GAPS_BEFORE_DEADLINE
    }

    fn may_skip_gap(&self, now: Time) -> bool {
        self.paid_at <= now
            && self.has_room()
            // Bytes that it took would be missing for those that wait.
            && (self.grant.bytes_per_s.is_none() || self.held.is_empty())
    }

    pub fn note_replies(&mut self, link: Link, count: usize) {
        let (before, cost) = self.in_flight;
        if self.link == Some(link) && before > 0 {
            let left = before.saturating_sub(count as u32);
            self.in_flight = (left, cost * left / before);
        }
    }

    pub fn spend(&mut self, now: Time, turn: u64, link: Link, bytes: usize) {
        if turn != self.batch.0 {
            // One that has skipped the gap does not put off those that are waiting for it.
            let is_early = now < self.batch.1 + self.grant.gap || !self.held.is_empty();
            self.batch = (turn, if is_early { self.batch.1 } else { now });
        }
        if let Some(rate) = self.grant.bytes_per_s.filter(|_| self.link == Some(link)) {
            let saved_ns = (self.grant.gap + SAVED_FOR).as_nanos() as u64;
            let from = self.paid_at.max(Time(now.0.saturating_sub(saved_ns)));
            let price = Duration::from_nanos(bytes as u64 * 1_000_000_000 / rate);
            self.paid_at = (from + price).min(now + LONGEST_DEBT);
            self.in_flight = (self.in_flight.0 + 1, self.in_flight.1 + price);
        }
    }
}

#[derive(Default)]
pub struct Pacing {
    /// Counts the times that the driver may have written what was sent.
    pub turn: u64,
    /// When to look again at the workers that have lanes held back.
    due: BTreeSet<(Time, PeerId)>,
}

impl Pacing {
    pub fn next_deadline(&self) -> Option<Time> {
        self.due.first().map(|&(at, _)| at)
    }

    /// Whether the shard's worker allows another request now. If not, the lane is pumped once it does.
    /// `deadline` gives that of the request which is next.
    #[inline(always)]
    pub fn allows(
        &mut self,
        now: Time,
        peers: &mut Peers,
        (shard, lane): (ShardId, &Lane),
        deadline: impl FnOnce() -> Option<Time>,
    ) -> bool {
        let Some(Route { peer, .. }) = lane.route else { return true };
        peers.allowance(peer).is_none_or(|it| it.is_none())
            || self.is_within(now, peers, peer, shard, deadline())
    }

    #[inline(never)]
    fn is_within(
        &mut self,
        now: Time,
        peers: &mut Peers,
        peer: PeerId,
        shard: ShardId,
        deadline: Option<Time>,
    ) -> bool {
        let link = peers.open_link(peer);
        let Some(Some(left)) = peers.allowance(peer) else { return true };
        // The packet leaves anyway, so the rest of this turn's requests go in it.
        if (left.skips_in == Some(self.turn) || deadline.is_some_and(|due| left.is_near(now, due)))
            && left.may_skip_gap(now)
        {
            left.skips_in = Some(self.turn);
            return true;
        }
        if left.held.is_empty() {
            let is_open = left.opens_at(self.turn) <= now && left.has_room();
            if is_open || left.link != link || planted("ignore a grant") {
                return true;
            }
            reached("client: waits for its grant");
            let due = left
                .opens_at(self.turn + 1)
                .max(now + Duration::from_nanos(1))
                .0
                .next_multiple_of(GRAIN_NS);
            self.due.insert((Time(due), peer));
        }
        if !left.held.contains(&shard) {
            left.held.push(shard);
        }
        false
    }
}

impl<T> Core<T> {
    #[cold]
    pub(super) fn handle_grant(&mut self, now: Time, peer: PeerId, link: Link, grant: Grant) {
        let Some(place) = self.peers.allowance(peer) else { return };
        let allowance = place.get_or_insert_default();
        allowance.grant = grant;
        if allowance.link.replace(link) != Some(link) {
            allowance.in_flight = Default::default();
        }
        if grant == Grant::default() {
            let held = std::mem::take(&mut allowance.held);
            *place = None;
            held.into_iter().for_each(|shard| self.pump(now, shard));
        }
    }

    /// Sends the batches that are due.
    pub(super) fn tick_pacing(&mut self, now: Time) {
        self.pacing.turn += 1;
        while self.pacing.next_deadline().is_some_and(|due| due <= now) {
            let (_, peer) = self.pacing.due.pop_first().expect("one is due");
            let Some(Some(allowance)) = self.peers.allowance(peer) else { continue };
            for shard in std::mem::take(&mut allowance.held) {
                self.pump(now, shard);
            }
            // The lane that has used up the bytes goes last next time.
            if let Some(Some(allowance)) = self.peers.allowance(peer)
                && !allowance.held.is_empty()
            {
                allowance.held.rotate_left(1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_proto::Links;

    use super::*;

    #[test]
    fn a_request_near_its_deadline_skips_the_gap_and_does_not_put_off_the_others() {
        let (link, at) = (Links::default().accept(), |ms| Time(0) + Duration::from_millis(ms));
        let grant = Grant { gap: Duration::from_millis(60), ..Grant::default() };
        let mut left = Allowance { grant, link: Some(link), ..Allowance::default() };
        left.spend(at(1000), 1, link, 100);
        assert!(!left.is_near(at(1010), at(4000)));
        assert!(left.is_near(at(1010), at(1500)) && left.may_skip_gap(at(1010)));
        left.spend(at(1010), 2, link, 100);
        assert_eq!(left.opens_at(3), at(1060));
        left.held.push(ShardId(0));
        left.spend(at(1060), 3, link, 100);
        assert_eq!(left.opens_at(4), at(1060), "the lane that waits is not yet pumped");
    }
}
