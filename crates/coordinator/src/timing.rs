//! The timeouts that decide who leads. Those in the table follow the lease.
//!
//! A worker asks for its lease six times in one, so it has three quarters left when its leader dies. A standby must notice,
//! claim and grant within that, or shards stop answering that have lost nothing.
//!
//! | | Lease of 100 ms | 600 ms |
//! | --- | --- | --- |
//! | The leader tells the standbys that it lives, every | 8 ms | 50 ms |
//! | The standbys of rank 0, 1 and 2 claim after a silence of | 30, 40, 50 ms | 180, 240, 300 ms |
//! | A claim waits for a shared store that has been [waived](crate::fallback) | 12 ms | 75 ms |
//! | A swap waits for the store, before it is made in memory | 50 ms | 300 ms |
//! | A lease waits for it | 6 ms | 37 ms |
//! | The leader looks for failures, every | 5 ms | 25 ms |
//!
//! None of these bears on safety (`models/takeover.py`). Whatever judges a machine that is only slow counts in
//! [`Settings::grace`], which a short lease does not shorten.

use std::time::Duration;

use tidemark_proto::Settings;

const MAX_REVIEW_GAP: Duration = Duration::from_millis(25);
/// A leader sends nothing while it greets its workers, or tells them all of a change.
const SILENCE_PER_WORKER: Duration = Duration::from_micros(50);

/// How often a leader writes to a shared store just to show the standbys that it lives.
pub(crate) const WRITE_EVERY: Duration = Duration::from_millis(100);
/// How often a standby reads the store's revision.
pub(crate) const WATCH_EVERY: Duration = Duration::from_millis(50);
/// How long the store may show no write, for a standby that has not heard the leader itself. A rival's claim gets as long.
pub(crate) const QUIET_STORE: Duration = Duration::from_millis(450);
/// Each rank waits this much longer than the one before.
const QUIET_STORE_PER_RANK: Duration = Duration::from_millis(60);

// Claiming.
/// For this long after it has heard more nodes than the leader, a standby takes over ahead of the rest.
pub(crate) const PRECEDENCE_LASTS: Duration = Duration::from_secs(1);
/// A claim that takes longer than this tells the other coordinators, and again as often.
pub(crate) const CLAIM_NOTICE_EVERY: Duration = Duration::from_millis(200);
/// But for no longer than this, since one that hears other witnesses might do better.
pub(crate) const CLAIM_NOTICES_LAST: Duration = Duration::from_secs(60);
/// A claim that has taken no term by then is left to go by the store.
pub(crate) const SUSPICION_LASTS: Duration = Duration::from_secs(3);
/// How long a lost lead makes a coordinator more patient.
pub(crate) const SETBACKS_LAST: Duration = Duration::from_secs(60);

// Giving way.
/// How long a leader may hear too few nodes.
pub(crate) const ABDICATE_AFTER: Duration = Duration::from_secs(1);
/// Nodes that come back reach one coordinator a little before another, and short cuts end by themselves.
/// It is also longer than the leader waits before it rebuilds lost copies, which may be cure enough.
pub(crate) const GIVE_WAY_AFTER: Duration = Duration::from_secs(8);
/// The same, for one that has lost large packets for seconds. A standby with that fault must have time to find it too.
pub(crate) const GIVE_WAY_WHEN_CUT_OFF_AFTER: Duration = Duration::from_secs(6);
/// How long its store may be silent while commits wait, before it asks whether a standby can write.
pub(crate) const SILENT_STORE: Duration = Duration::from_millis(600);
/// As `GIVE_WAY_AFTER`, while commits wait for the store.
pub(crate) const GIVE_WAY_WITHOUT_COMMITS_AFTER: Duration = Duration::from_millis(1500);
/// How long a leader that gave way stays out of the running.
pub(crate) const ABDICATION: Duration = Duration::from_secs(2);
/// How long a leader that has resigned stays, for its last messages to leave.
pub(crate) const RESIGNED_LINGER: Duration = Duration::from_millis(50);
/// Long enough for a successor to fail at its claim, and for the former leader to make one.
pub(crate) const AWAIT_SUCCESSOR: Duration = Duration::from_secs(4);

// Doing without the store.
/// It outlasts an election of etcd's. A claim with the store in memory is also given this long.
pub const FALL_BACK_AFTER: Duration = Duration::from_secs(10);
/// Standbys take turns to fail at a claim, and each may take seconds over it.
pub(crate) const FAILURE_LASTS: Duration = Duration::from_secs(30);
/// How long it counts that the store has moved, or that an
/// operator accepts the risk. So that order ends with the command that repeats it.
pub(crate) const SIGN_LASTS: Duration = Duration::from_secs(1);
/// A supervisor kills a coordinator that takes four seconds to stop.
pub(crate) const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// A store that is only late is no problem for an operator until it has been left for this long.
pub(crate) const NOTABLE_ABSENCE: Duration = Duration::from_secs(1);

const _: () = {
    assert!(
        2 * CLAIM_NOTICE_EVERY.as_millis() < QUIET_STORE.as_millis(),
        "one late notice must not lose a claim"
    );
    assert!(
        4 * WRITE_EVERY.as_millis() < QUIET_STORE.as_millis(),
        "nor a few late writes the lead"
    );
    assert!(
        SIGN_LASTS.as_millis() < GIVE_WAY_WITHOUT_COMMITS_AFTER.as_millis(),
        "a store that is late for all moves no lead"
    );
    assert!(
        NOTABLE_ABSENCE.as_millis() < FALL_BACK_AFTER.as_millis(),
        "operators are told before it is waived"
    );
};

/// How long the store may be quiet, for the standby of this rank.
pub(crate) fn quiet_store_for(rank: usize) -> Duration {
    QUIET_STORE + QUIET_STORE_PER_RANK * rank as u32
}

#[derive(Clone, Copy)]
pub(crate) struct Timing {
    pub heartbeat_every: Duration,
    pub review_every: Duration,
    pub claim_awaits_store: Duration,
    pub swap_awaits_store: Duration,
    pub lease_awaits_store: Duration,
    silence: Duration,
    silence_per_rank: Duration,
    /// What the first [setback](crate::standby::Setbacks) adds to that.
    pub setback: Duration,
}

impl Timing {
    pub fn of(lease: Duration) -> Timing {
        let lease = lease.min(Settings::MAX_PACING_LEASE);
        Timing {
            heartbeat_every: lease / 12,
            review_every: (lease / 20).min(MAX_REVIEW_GAP),
            claim_awaits_store: lease / 8,
            swap_awaits_store: lease / 2,
            lease_awaits_store: lease / 16,
            silence: lease * 3 / 10,
            silence_per_rank: lease / 10,
            setback: lease * 3 / 2,
        }
    }

    /// How long a standby lets a leader of so many workers be silent. With no `rank`, it goes ahead of the rest.
    pub fn silence(&self, rank: Option<usize>, workers: usize) -> Duration {
        let own = match rank {
            Some(rank) => self.silence + self.silence_per_rank * rank as u32,
            None => self.silence - self.silence_per_rank,
        };
        own + SILENCE_PER_WORKER * workers as u32
    }
}
