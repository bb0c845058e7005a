//! The protocol's timeouts: every one that another process, or another timeout, depends on.
//!
//! Those that say how long a machine may be silent are shares of the lease, which an operator sets.
//! The rest are multiples of one [`TICK`]. A delay that only batches or paces one component's work
//! stays beside that component.

use std::ops::RangeInclusive;
use std::time::Duration;

const LEASES: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(3600);
/// Long enough for a round trip and a sync on a busy machine.
const TICK: Duration = Duration::from_millis(50);

const fn ticks(count: u32) -> Duration {
    TICK.saturating_mul(count)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("lease-ms must be from {} to {}", LEASES.start().as_millis(), LEASES.end().as_millis())]
pub struct InvalidTiming;

/// The figures in the comments are those of the default lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    pub(crate) lease: Duration,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing { lease: ticks(12) }
    }
}

impl Timing {
    pub fn new(lease: Duration) -> Result<Timing, InvalidTiming> {
        LEASES.contains(&lease).then_some(Timing { lease }).ok_or(InvalidTiming)
    }

    /// How long a worker may answer after it asked for a renewal that was granted: 600 ms.
    pub fn lease(self) -> Duration {
        self.lease
    }

    /// How often a worker asks, so that several renewals can be late before it lapses: 100 ms.
    pub fn renewal_interval(self) -> Duration {
        self.lease / 6
    }

    /// How often a path is probed. A supervisor's probes are its heartbeats: 120 ms.
    pub fn probe_interval(self) -> Duration {
        (self.lease / 5).min(ticks(10))
    }

    /// A lease as the leader counts it, with room for clocks that run at different rates. It is
    /// also the silence after which a worker is lost, since no session may be told of a rollback
    /// before the worker's lease has run out: 675 ms.
    pub fn failure_timeout(self) -> Duration {
        self.lease + self.lease / 8
    }

    /// The silence after which a worker is suspected, which is two missed heartbeats: 270 ms.
    pub fn suspicion_timeout(self) -> Duration {
        self.failure_timeout() * 2 / 5
    }

    /// How long a worker acts on the leader's suspicion, which is a little past the time at which
    /// the suspect would be lost: 465 ms.
    pub fn suspicion_life(self) -> Duration {
        self.lease - self.suspicion_timeout() / 2
    }

    /// How old uncommitted work may be meanwhile, before its shard holds requests back: 202 ms.
    pub fn max_age_under_suspicion(self) -> Duration {
        self.suspicion_timeout() * 3 / 4
    }

    /// How long a suspect's shard is kept preloaded while it stays in service: 1.2 s.
    pub fn preload_life(self) -> Duration {
        self.lease * 2
    }

    /// A leader that goes this long between two reviews was itself held up: 150 ms.
    pub fn own_pause(self) -> Duration {
        ticks(3).min(self.failure_timeout() / 2)
    }

    /// The silence after which a worker is taken off the record, or replaced by one at another
    /// address. The next leader waits only for members' leases, so its lease must be over: 5 s.
    pub fn replacement_timeout(self) -> Duration {
        Timing::REBUILD_AFTER.max(self.lease * 2)
    }

    /// How long a supervisor's word alone keeps a worker in the cluster: 10.1 s.
    pub fn vouching_limit(self) -> Duration {
        self.failure_timeout() * 15
    }

    /// A supervisor kills a worker whose event loop stands still for this long, whatever it is
    /// doing. The leader has given up on it by then, so this costs no rollback of its own: 10.2 s.
    pub fn hung_timeout(self) -> Duration {
        self.lease * 17
    }
}

/// Leading, and taking over.
impl Timing {
    pub const REVIEW_INTERVAL: Duration = TICK.checked_div(2).unwrap();
    /// How often a leader writes to a shared store just to show the standbys that it lives.
    pub const WRITE_INTERVAL: Duration = ticks(2);
    /// How often a standby reads the store's revision.
    pub const WATCH_INTERVAL: Duration = TICK;
    /// How long a leader may go without writing.
    pub const TAKEOVER_TIMEOUT: Duration = ticks(9);
    /// Each standby waits this much longer than the one before, which is time to see that one's claim.
    pub const TAKEOVER_STAGGER: Duration = ticks(6).checked_div(5).unwrap();
    /// A store that takes this long over a read has been holding up the leader's writes too, as
    /// etcd does during an election. The leader then gets this long again to show that it lives.
    pub const SLOW_READ: Duration = Timing::TAKEOVER_STAGGER.saturating_mul(2);
    /// A leader that hears from under half the nodes for this long gives way to a standby.
    pub const ABDICATE_AFTER: Duration = ticks(20);
    /// A leader that has given way does not try to lead again for this long.
    pub const ABDICATION: Duration = ticks(40);
    /// How long a leader that hears from under half the nodes assumes that it is the one cut off.
    pub const ISOLATION_LIMIT: Duration = ticks(200);
    /// How long the other nodes get to reconnect, once such a leader hears from enough again.
    pub const RECONNECT_GRACE: Duration = ticks(20);
    /// A leader gives way no more often than this. If the next leader hears from no more nodes,
    /// they really are down.
    pub const ABDICATION_INTERVAL: Duration = Timing::ISOLATION_LIMIT.saturating_mul(3);
}

/// Witnesses.
impl Timing {
    /// One worker answers for its node. If it has not by now, they are all asked.
    pub const WITNESS_RETRY: Duration = TICK;
    /// A mark is shown again this often, so that an idle cluster knows how its witnesses are.
    pub const WITNESS_INTERVAL: Duration = ticks(5);
    /// A witness that has accepted a mark this recently did not fail at the same moment as an
    /// overdue one.
    pub const WITNESS_PROMPT: Duration = Timing::WITNESS_INTERVAL.saturating_mul(2);
    /// A witness that has accepted nothing for this long, though it was asked, is overdue.
    pub const WITNESS_OVERDUE: Duration = Timing::WITNESS_PROMPT.saturating_mul(2);
}

/// Recovering and stopping.
impl Timing {
    /// The longest that a rollback waits for workers to flush, so that fewer operations are lost.
    pub const FLUSH_TIMEOUT: Duration = ticks(5);
    /// How long a supervisor vouches for a worker that has died or is still starting, and how long
    /// the successor waits for its copies to make progress with the tail. Every commit waits
    /// meanwhile.
    pub const RECOVERY_TIMEOUT: Duration = ticks(60);
    /// How long a node may be away before its copies are rebuilt elsewhere.
    pub const REBUILD_AFTER: Duration = ticks(100);
    /// How long a stopping leader waits for the last commit. A disk or a worker that takes longer has
    /// failed, which the next leader will deal with.
    pub const RESIGNATION_TIMEOUT: Duration = ticks(60);
    /// How long a stopping worker waits for its shards to be released, once nothing more is persisted.
    pub const RELEASE_TIMEOUT: Duration = ticks(80);
    /// A supervisor waits a little longer for each before it kills them.
    pub const COORDINATOR_STOP_TIMEOUT: Duration =
        Timing::RESIGNATION_TIMEOUT.saturating_add(ticks(20));
    pub const WORKER_STOP_TIMEOUT: Duration = Timing::RELEASE_TIMEOUT.saturating_add(ticks(40));
}

/// News that is repeated, and how long it is believed.
impl Timing {
    /// How often a worker confirms a client's feed of views.
    pub const KEEPALIVE_INTERVAL: Duration = TICK;
    pub const FEED_TIMEOUT: Duration = Timing::KEEPALIVE_INTERVAL.saturating_mul(8);
    /// How often the leader says which shards are out of memory.
    pub const FULL_SHARDS_INTERVAL: Duration = ticks(5);
    pub const FULL_SHARDS_LIFE: Duration = Timing::FULL_SHARDS_INTERVAL.saturating_mul(4);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_out_of_range_is_refused_with_the_range() {
        let error = Timing::new(Duration::from_millis(99)).unwrap_err();
        assert_eq!(error.to_string(), "lease-ms must be from 100 to 3600000");
        assert!(Timing::new(Duration::from_secs(3601)).is_err());
    }

    #[test]
    fn timeouts_keep_their_order_with_any_valid_lease() {
        for it in [*LEASES.start(), ticks(12), *LEASES.end()].map(|it| Timing::new(it).unwrap()) {
            let (suspected, lost) = (it.suspicion_timeout(), it.failure_timeout());
            assert!([it.probe_interval() * 2, suspected, it.lease(), lost].is_sorted());
            assert!([lost, suspected + it.suspicion_life(), it.preload_life()].is_sorted());
            assert!([lost, it.vouching_limit(), it.hung_timeout()].is_sorted());
            assert!(
                lost < it.replacement_timeout() && it.own_pause() > Timing::REVIEW_INTERVAL * 2
            );
        }
    }

    #[test]
    fn the_first_standby_takes_over_within_the_default_lease() {
        let noticed = Timing::WATCH_INTERVAL + Timing::TAKEOVER_TIMEOUT;
        assert!(noticed < Timing::default().lease());
        assert!(Timing::TAKEOVER_TIMEOUT > Timing::WRITE_INTERVAL * 3 + Timing::SLOW_READ);
        assert!(Timing::ABDICATION > noticed && Timing::TAKEOVER_STAGGER > Timing::WATCH_INTERVAL);
    }
}
