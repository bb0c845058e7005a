//! Which nodes may take work, which are gone, and which copies work. Nothing else in the leader judges that.
//!
//! **A broken path is evidence against neither end.** It may move work, but never lowers a quorum:
//!
//! - Shards go to the *core*, whose nodes all reach each other, and a copy only to a node that its owner reaches.
//! - A shard commits in one zone, or the witnesses stop outliving any one zone, only once the nodes that would prevent
//!   that are [lost](Verdicts::is_lost). That takes a node's own word, or silence that the standbys share.
//!
//! | File | What it finds |
//! | --- | --- |
//! | [`paths`], [`cover`], [`exclusions`] | The broken paths, and so the core |
//! | [`absence`] | The nodes that are gone |
//! | [`ailing`] | Copies that keep failing, and bad disks |
//! | [`sickness`], [`probes`] | Machines that are late, or lose large packets |
//! | [`evidence`] | The workers that are not worth waiting for |
//!
//! [`Health`] keeps their findings, and [`Verdicts`] answers from those. Only the leader knows any of this, and a new one
//! finds it out again.

mod absence;
mod ailing;
mod cover;
pub(super) mod evidence;
mod exclusions;
mod facts;
mod paths;
mod probes;
mod sickness;
pub(super) mod timeouts;

use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{CopyState, WorkerId};

use self::absence::Absences;
use self::ailing::Ailments;
pub(super) use self::ailing::NOTABLE_LAG_BYTES;
use self::evidence::Excuse;
pub(super) use self::exclusions::Exclusion;
use self::exclusions::{Circumstances, Exclusions, MAX_AVOIDED};
pub(super) use self::facts::Facts;
use self::paths::{Ends, Paths};
use self::probes::LostProbes;
use self::sickness::Sickness;
pub(super) use self::sickness::median;
use self::timeouts::{CHOOSE_CORE_EVERY, CONDEMN_AFTER, DISK_DOUBTED_AFTER, check_timeout};
use crate::CoordinatorConfig;

pub(super) struct Health {
    pub paths: Paths,
    pub exclusions: Exclusions,
    pub absences: Absences,
    pub sickness: Sickness,
    pub probes: LostProbes,
    ailments: Ailments,
    choose_core_at: Time,
}

impl Health {
    pub fn new(config: &CoordinatorConfig, grace: Duration, now: Time) -> Health {
        Health {
            paths: Paths::default(),
            exclusions: Exclusions::default(),
            absences: Absences::new(config.node, config.is_store_shared),
            sickness: Sickness::new(grace, now),
            probes: LostProbes::new(config.node, config.evict_stalled_after.is_some()),
            ailments: Ailments::default(),
            choose_core_at: now,
        }
    }

    pub fn review(&mut self, facts: Facts) {
        self.sickness.review(facts.now, facts.view, facts.heard, facts.roster);
        self.probes.review(facts, &mut self.sickness);
        self.absences.review(facts);
        self.paths.review(facts);
        if facts.now >= self.choose_core_at {
            self.choose_core_at = facts.now + CHOOSE_CORE_EVERY;
            self.choose_core(facts);
        }
    }

    /// It goes over every copy, so it is left for the reviews that place them.
    pub fn review_copies(&mut self, facts: Facts) {
        self.ailments.review(facts, &self.paths);
    }

    fn choose_core(&mut self, facts: Facts) {
        let Facts { now, view, .. } = facts;
        if self.exclusions.is_idle() && self.paths.all(now).all(|it| !it.1.is_remembered(now)) {
            return;
        }
        let (verdicts, nodes) = (self.verdicts(facts), || view.layout.nodes.keys().copied());
        let is_unwanted = |&it: &NodeId| facts.is_draining(it) || self.sickness.is_out(now, it);
        let stranded =
            ShardId::all(view.layout.shards.len()).filter(|&it| verdicts.is_stranded(it));
        let circumstances = Circumstances {
            heard: nodes().filter(|&it| !self.absences.is_silent(it)).collect(),
            unwanted: nodes().filter(is_unwanted).collect(),
            stranded: stranded.map(|it| facts.placement(it).owner).collect(),
        };
        self.exclusions.review(facts, &self.paths, circumstances);
    }

    pub fn verdicts<'a>(&'a self, facts: Facts<'a>) -> Verdicts<'a> {
        Verdicts { health: self, facts }
    }
}

/// Why a copy does not work, though its host may be up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CopyFault {
    /// Its node says that its disk takes no writes. That shows even if the shard is idle.
    Disk,
    /// Its owner cannot reach it.
    Path,
    /// Its owner says that it has failed, which may be for either reason.
    Reported,
}

#[derive(Clone, Copy)]
pub(super) struct Verdicts<'a> {
    health: &'a Health,
    facts: Facts<'a>,
}

/// Which nodes may take work.
impl Verdicts<'_> {
    /// How much longer it is kept out, as sick or for its paths, if it is well from now on.
    pub fn out_for(self, node: NodeId) -> Option<Duration> {
        let Health { sickness, exclusions, .. } = self.health;
        sickness.out_for(self.facts.now, node).max(exclusions.left_out_for(self.facts.now, node))
    }

    pub fn is_out(self, node: NodeId) -> bool {
        self.out_for(node).is_some()
    }

    pub fn is_sick(self, node: NodeId) -> bool {
        self.health.sickness.is_out(self.facts.now, node)
    }

    pub fn exclusion(self, node: NodeId) -> Option<Exclusion> {
        self.health.exclusions.of(node)
    }

    /// Whether its disk has lately failed a copy.
    pub fn is_shunned(self, node: NodeId) -> bool {
        self.health.ailments.is_shunned(self.facts.now, node)
    }

    /// Whether a load might hang on its disk.
    pub fn is_disk_in_doubt(self, node: NodeId) -> bool {
        self.facts.disk_failing_for(node) > DISK_DOUBTED_AFTER && !planted("overlook a hung disk")
    }

    pub fn is_disk_failing(self, node: NodeId) -> bool {
        self.facts.disk_failing_for(node) > check_timeout(self.facts.grace())
            && !planted("overlook a hung disk")
    }

    /// Whether the node could keep a new copy for that owner.
    pub fn may_host(self, owner: NodeId, node: NodeId) -> bool {
        !self.is_path_broken((owner, node)) && !self.is_disk_failing(node)
    }

    /// Whether the node could load the shard, and then commit. It errs towards no.
    pub fn may_own(self, shard: ShardId, node: NodeId) -> bool {
        let is_suspect = |ends| self.health.paths.is_suspect(self.facts.now, ends);
        !self.is_disk_in_doubt(node) && !self.lacks_paths(shard, node, is_suspect)
    }

    /// Whether a node that is not kept out has a copy of the shard, and could take it from its owner.
    pub fn has_well_copy(self, shard: ShardId) -> bool {
        let (Facts { now, view, roster, .. }, placement) =
            (self.facts, self.facts.placement(shard));
        placement.copies.iter().any(|&node| {
            node != placement.owner
                && !self.is_out(node)
                && self.facts.is_host_up(shard, node)
                && roster.has_sat_out(now, view.layout.worker_on(node, shard), 1)
                && self.may_own(shard, node)
        })
    }

    /// Whether broken paths keep the shard's owner from committing.
    pub fn is_stranded(self, shard: ShardId) -> bool {
        self.lacks_paths(shard, self.facts.placement(shard).owner, |it| self.is_path_broken(it))
    }

    /// Whether it is, and its owner has had its time to hand it over.
    pub fn has_long_been_stranded(self, shard: ShardId) -> bool {
        let timeout = Excuse::HandingOver { is_inherited: true }.lasts(self.facts.grace());
        let owner = self.facts.placement(shard).owner;
        self.health.exclusions.needed_for(self.facts.now, owner) > Some(timeout)
            && self.is_stranded(shard)
    }

    /// A node whose gateway has lately failed to reach the worker.
    pub fn complainer(self, worker: WorkerId) -> Option<NodeId> {
        self.health.paths.complainer(self.facts.view.layout.member(worker)?.incarnation)
    }

    pub fn is_path_broken(self, ends: Ends) -> bool {
        self.health.paths.is_broken(self.facts.now, ends)
    }

    /// Whether `owner` cannot reach some copy, and reaches no other that would count beside its own.
    fn lacks_paths(self, shard: ShardId, owner: NodeId, fails: impl Fn(Ends) -> bool) -> bool {
        let (view, copies) = (self.facts.view, &self.facts.placement(shard).copies);
        let counts = |&node: &NodeId| {
            let is_twin = view.zones.are_shared(owner, node)
                && !view.in_one_zone.contains(&shard)
                && view.zones.are_enough_among(view.layout.nodes.keys().copied());
            node != owner && !is_twin && !fails((owner, node)) && self.facts.is_host_up(shard, node)
        };
        view.settings.copies > 1
            && copies.iter().any(|&node| fails((owner, node)))
            && !copies.iter().any(counts)
    }
}

/// Which nodes are gone.
impl Verdicts<'_> {
    /// Whether a quorum may be lowered to do without it: it is stopping, its disk takes no writes, or it is gone.
    pub fn is_lost(self, node: NodeId) -> bool {
        let Facts { now, roster, .. } = self.facts;
        roster.is_stopping(node)
            || self.facts.disk_failing_for(node) > self.facts.grace() * CONDEMN_AFTER
            || self.health.ailments.has_refused_writes(now, self.facts.grace(), node)
            || self.health.absences.is_gone(now, node)
    }

    /// The nodes outside this one's zone that are neither draining nor lost.
    pub fn working_outside(self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let (facts, view) = (self.facts, self.facts.view);
        view.layout.nodes.keys().copied().filter(move |&it| {
            it != node
                && !view.zones.are_shared(it, node)
                && !facts.is_draining(it)
                && !self.is_lost(it)
                && !planted("a zone that cannot be reached is lost")
        })
    }
}

/// Whether the fault is in the leader's own zone.
impl Verdicts<'_> {
    /// The running nodes outside the leader's zone, if it would be better to have just those.
    ///
    /// The nodes that it does not hear are in no cover, so they add to those that are left out. A fault of another zone
    /// cannot idle more nodes than that zone has. So the successor, which hears all of these, does not give way in turn.
    pub fn better_core(self, leader: NodeId) -> Option<Vec<NodeId>> {
        let (Facts { now, view, .. }, Health { absences, paths, .. }) = (self.facts, self.health);
        let nodes = || view.layout.nodes.keys().copied().filter(|&it| !self.facts.is_draining(it));
        let is_unheard = |node| absences.is_heard_elsewhere(now, node);
        if !nodes().any(is_unheard) || planted("a leader in the faulty zone stays") {
            return None;
        }
        let running =
            Vec::from_iter(nodes().filter(|&it| !absences.is_silent(it) || is_unheard(it)));
        let is_idle = |&&it: &&NodeId| is_unheard(it) || self.health.exclusions.covers(it);
        let turns = view.zones.in_turns(nodes());
        let largest_zone = turns.iter().map(|(turn, _)| turn + 1).max().unwrap_or_default();
        let is_near = |node| node == leader || view.zones.are_shared(node, leader);
        let is_to_blame = running.iter().filter(is_idle).count() > largest_zone.max(MAX_AVOIDED)
            && paths.all(now).all(|((from, to), _)| is_near(from) || is_near(to));
        is_to_blame.then(|| running.into_iter().filter(|&it| !is_near(it)).collect())
    }
}

/// Which copies work.
impl Verdicts<'_> {
    pub fn copy_fault(self, shard: ShardId, node: NodeId) -> Option<CopyFault> {
        let state = self.facts.copy_status(shard, node).map(|it| &it.state);
        if self.is_disk_failing(node) {
            Some(CopyFault::Disk)
        } else if state != Some(&CopyState::Current)
            && self.is_path_broken((self.facts.placement(shard).owner, node))
        {
            Some(CopyFault::Path)
        } else {
            matches!(state, Some(CopyState::Failed(_))).then_some(CopyFault::Reported)
        }
    }

    /// Whether its host is up, it has no fault, and it follows the log.
    pub fn is_current(self, shard: ShardId, node: NodeId) -> bool {
        self.facts.copy_status(shard, node).is_some_and(|it| it.state == CopyState::Current)
            && self.facts.is_host_up(shard, node)
            && self.copy_fault(shard, node).is_none()
    }

    /// Whether it has failed for so long that it should be placed elsewhere.
    pub fn is_condemned(self, shard: ShardId, node: NodeId) -> bool {
        self.health.ailments.is_condemned(shard, node)
    }
}
