//! Every timeout by which the leader judges a node, a path or a copy.
//!
//! A count is in *graces*, which are the cluster's measure of how long a sound machine may be held up: a lease, but
//! 600 ms at least. How long a silent worker is waited for is the table in [`evidence`](super::evidence).

use std::time::Duration;

// Whatever is kept out.
/// For how long after its last fault. It doubles with each relapse.
pub const FIRST_STAY: u32 = 50;
pub const MAX_DOUBLINGS: u32 = 6;
/// How long a silence or a stay is held against a node.
pub const REMEMBERED: u32 = 1000;

// Paths.
/// A host that has just come back is probed again well within this time, and every node probes the leader.
const MIN_BROKEN_AFTER: Duration = Duration::from_secs(3);
const BROKEN_AFTER: u32 = 5;
/// A gateway that has requests for an unreachable worker says so at least twice in this time.
pub const COMPLAINT_LASTS: Duration = Duration::from_secs(5);
/// A gateway that is cut off from several nodes has named another by then.
pub const AVOID_AFTER: Duration = Duration::from_secs(5);
/// It has found a tunnel by then, if there is one.
pub const TUNNEL_WITHIN: Duration = Duration::from_secs(10);
pub const CHOOSE_CORE_EVERY: Duration = Duration::from_millis(100);
/// A probe of the leader takes this long to count as lost, so a node that says so again sooner speaks of the same one.
pub const SAME_LOSS: u32 = 2;

// Silence.
/// The standbys are asked about a node that has been silent for this share of a grace.
pub const SILENT_SHARE_OF_GRACE: u32 = 2;
pub const ROLL_CALL_EVERY: Duration = Duration::from_millis(200);
/// A standby that has answered no roll call for this long is taken to be gone itself.
pub const ANSWER_WITHIN: Duration = Duration::from_millis(1200);

// Disks and copies.
/// A node whose trial write has hung or failed for this long is given no work.
pub const DISK_DOUBTED_AFTER: Duration = Duration::from_millis(500);
const MIN_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_TIMEOUT: u32 = 3;
/// How long a copy may fail before it is condemned.
pub const CONDEMN_AFTER: u32 = 16;
/// How long it must then work to be forgiven. A slow one looks well just after each refill.
pub const FORGIVE_AFTER: u32 = 8;

// Lateness.
/// One lapse counts for a grace at most, so this takes three.
pub const SICK_ABOVE: u32 = 2;
/// A link that is kept full holds each version's log in turn.
pub const THROTTLED_SICK_ABOVE: u32 = 5;
/// While it still throttles, which it does only as long as that helps.
pub const THROTTLING_SICK_ABOVE: u32 = 8;
/// Word of a throttle comes with the reports, which may be a lease behind the load.
pub const UNHEARD_SICK_ABOVE: u32 = 3;
pub const REPORT_LASTS: u32 = 3;
/// As long as a heartbeat remembers a lapse.
pub const LAPSE_LASTS: u32 = 16;
/// A sudden overload leaves a backlog that may take this long to send.
pub const THROTTLE_SETTLES: u32 = 12;
/// The last part of the time for a handover, in which no move waits for a preload.
pub const HURRY_FOR: u32 = 3;

/// How long a path must go on failing to count as broken.
pub fn broken_after(grace: Duration) -> Duration {
    MIN_BROKEN_AFTER.max(grace * BROKEN_AFTER)
}

/// How long a gateway's report, a probe or a trial write may take in a healthy cluster.
pub fn check_timeout(grace: Duration) -> Duration {
    MIN_CHECK_TIMEOUT.max(grace * CHECK_TIMEOUT)
}
