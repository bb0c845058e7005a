//! The rule for giving up on a worker: it is lost once a [`Lapse`] has outlasted its [`Excuse`].
//!
//! Giving up costs players their last actions, so the more that is still heard, the longer the leader
//! waits. This is only policy. Whether a worker may still be answering is settled by its lease.

use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_proto::Settings;

/// A supervisor takes half a second to kill a paused worker, and may take longer to reap a large one.
const SUPERVISOR_TIMEOUT: Duration = Duration::from_secs(3);

/// The likeliest reason for a lapse that may pass.
#[derive(Clone, Copy)]
pub enum Excuse {
    /// Nothing comes from its machine, which is dead, paused or cut off.
    None,
    /// Its node's other workers are heard, or its own detours. It is paused, or one path is down.
    MachineIsUp,
    /// Its supervisor is heard, and is replacing it.
    Supervised,
    /// Its link is too slow for a lease. If the leader's own is the slow one, others soon say so too.
    SlowLink,
    /// Its machine is sick, and its shards are moving. An earlier leader may have begun that.
    HandingOver { is_inherited: bool },
    /// Its heartbeat is heard. A long command ends in this time, and a wedged loop does not.
    ProcessRuns,
    /// It has died, and freeing its memory still makes progress.
    BeingFreed,
}

impl Excuse {
    /// Only a machine that says nothing at all is given up on sooner for a short lease.
    pub fn lasts(self, lease: Duration) -> Duration {
        let grace = if planted("a short lease shortens every wait") {
            lease
        } else {
            Settings::grace_of(lease)
        };
        match self {
            Excuse::None => lease,
            Excuse::MachineIsUp => grace * 3,
            Excuse::Supervised => SUPERVISOR_TIMEOUT.max(grace * 3),
            Excuse::SlowLink | Excuse::HandingOver { is_inherited: true } => grace * 5,
            Excuse::HandingOver { is_inherited: false } => grace * 8,
            Excuse::ProcessRuns => grace * 15,
            Excuse::BeingFreed => Duration::MAX,
        }
    }
}

/// How long a worker has failed to do something that a healthy one does.
pub struct Lapse(pub Duration, pub Excuse);

impl Lapse {
    pub fn is_overdue(&self, lease: Duration) -> bool {
        self.0 > self.1.lasts(lease)
    }
}

/// What the leader has heard of one worker. The spans leave out any time in which it was deaf itself.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    pub loop_silent_for: Duration,
    /// Of all its threads, by any link.
    pub process_silent_for: Duration,
    /// Zero unless another node could do better.
    pub link_slow_for: Duration,
    pub is_being_freed: bool,
    pub is_supervised: bool,
    pub is_machine_heard: bool,
}

impl Evidence {
    pub fn is_lost(&self, lease: Duration) -> bool {
        self.silence(lease).is_overdue(lease) || self.slowness().is_overdue(lease)
    }

    pub fn slowness(&self) -> Lapse {
        Lapse(self.link_slow_for, Excuse::SlowLink)
    }

    fn silence(&self, lease: Duration) -> Lapse {
        match self.process_silent_for <= lease {
            true if self.is_being_freed => Lapse(self.loop_silent_for, Excuse::BeingFreed),
            true => Lapse(self.loop_silent_for, Excuse::ProcessRuns),
            false if self.is_supervised => Lapse(self.process_silent_for, Excuse::Supervised),
            false if self.is_machine_heard => Lapse(self.process_silent_for, Excuse::MachineIsUp),
            false => Lapse(self.process_silent_for, Excuse::None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_millis(600);

    /// How many leases it is waited for, up to a hundred.
    fn leases(evidence: impl Fn(Duration) -> Evidence) -> usize {
        (1..=100).take_while(|&count| !evidence(LEASE * count).is_lost(LEASE)).count()
    }

    #[test]
    fn the_more_that_is_heard_the_longer_a_worker_is_waited_for() {
        let held = |span| Evidence { loop_silent_for: span, ..Evidence::default() };
        let silent = |span| Evidence { process_silent_for: span, ..held(span) };
        assert_eq!(leases(silent), 1);
        assert_eq!(leases(|span| Evidence { is_machine_heard: true, ..silent(span) }), 3);
        assert_eq!(leases(|span| Evidence { link_slow_for: span, ..Evidence::default() }), 5);
        assert_eq!(leases(|span| Evidence { is_supervised: true, ..silent(span) }), 5);
        assert_eq!(leases(held), 15);
        assert_eq!(leases(|span| Evidence { is_being_freed: true, ..held(span) }), 100);
    }
}
