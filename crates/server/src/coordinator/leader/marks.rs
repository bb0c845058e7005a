//! The leader's side of [witnessing](crate::coordinator::witnesses): it marks each change, holds the
//! change back until the witnesses have its mark, and chooses who they are.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Now, Time, Version, WallTime};
use tidemark_wire::{Link, Links, Mark, Phase, Placement, Show, Step, Verdict};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Leader;
use crate::coordinator::witnesses::{MAX_WITNESSES, Marking, Nodes, Witnesses, in_turn};

/// A change that has waited this long for its witnesses is worth an operator's attention.
const NOTABLE_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Marks {
    /// As in the store. Only this is ever shown.
    stored: Marking,
    /// The stored change, and since when it has waited for the witnesses. No other is written
    /// meanwhile: a second could pass over a witness's rival mark by having a higher count.
    held: Option<(Time, Step)>,
    witnesses: Witnesses,
    /// Who should be the witnesses from the next change on.
    wanted: Nodes,
    /// Other nodes that are shown marks, so that each has one before it becomes a witness.
    candidates: Nodes,
    seed: u64,
    wall: WallTime,
}

impl Marks {
    /// `seed` must be random.
    pub fn new(stored: Marking, seed: u64, now: Now) -> Marks {
        let (witnesses, wanted) = (Witnesses::once_checked(now.time), stored.witnesses.clone());
        let (candidates, wall) = (Nodes::new(), now.wall);
        Marks { stored, held: None, witnesses, wanted, candidates, seed, wall }
    }

    pub fn is_holding(&self) -> bool {
        self.held.is_some()
    }

    /// The sets of witnesses, of which a change now or the next one needs enough each.
    pub fn groups(&self) -> impl Iterator<Item = &Nodes> {
        let groups = [&self.stored.witnesses, &self.stored.former, &self.wanted];
        groups.into_iter().filter(|group| !group.is_empty())
    }

    /// Whether the record must change for the witnesses' sake alone.
    pub fn needs_change(&self) -> bool {
        let Marking { witnesses, former, unmarked, .. } = &self.stored;
        self.wanted != *witnesses
            || !former.is_empty()
            || unmarked.iter().any(|&node| self.witnesses.has_written_a_mark(node))
    }

    /// For the next change, whose cut reaches `highest`.
    pub fn next(&self, now: Time, highest: Version) -> Marking {
        let Marking { mark, witnesses, .. } = &self.stored;
        let id = xxh3_64_with_seed(&now.0.to_le_bytes(), self.seed);
        let mark = Mark { count: mark.count + 1, id, highest, at: self.wall, ..*mark };
        let former = if self.wanted == *witnesses { Nodes::new() } else { witnesses.clone() };
        let is_unmarked = |node: &&NodeId| {
            (self.stored.unmarked.contains(node) || !witnesses.contains(node))
                && !self.witnesses.has_written_a_mark(**node)
        };
        let unmarked = self.wanted.union(&former).filter(is_unmarked).copied().collect();
        Marking { mark, witnesses: self.wanted.clone(), former, unmarked }
    }

    /// The store now has `step`, under `marking`.
    pub fn hold(&mut self, now: Time, marking: Marking, step: Step) {
        if !marking.former.is_empty() {
            reached("coordinator: changes its witnesses");
            let ids: Vec<u16> = marking.witnesses.iter().map(|node| node.0).collect();
            tracing::info!("the witnesses of the store are now nodes {ids:?}");
        }
        (self.stored, self.held) = (marking, Some((now, step)));
    }

    /// The held change, if it may now be announced.
    pub fn release(&mut self) -> Option<Step> {
        let is_synced =
            self.witnesses.have_synced(&self.stored) || planted("announce before the witnesses");
        self.held.take_if(|_| is_synced).map(|(_, step)| step)
    }

    pub fn handle_join(&mut self, node: NodeId) {
        self.witnesses.handle_join(node);
    }
}

impl Leader {
    pub fn handle_verdict(
        &mut self,
        now: Time,
        from: (NodeId, Link),
        show: Show,
        verdict: Verdict,
        links: &mut Links,
    ) {
        self.marks.witnesses.handle_verdict(now, from, show, verdict);
        self.announce_witnessed(now, links);
    }

    /// Whether a node's mark names a change that this leader never wrote. Another worker of the node
    /// may be ahead of an answer, so it is held against the newest mark, and not the one shown.
    pub fn is_refuted_by(&self, mark: &Mark) -> bool {
        mark.refutes(&self.marks.stored.mark)
    }

    pub(super) fn show_mark(&mut self, now: Time, links: &mut Links) {
        let Marks { stored, witnesses, candidates, .. } = &mut self.marks;
        let audience = stored.audience().chain(candidates.iter().copied());
        witnesses.show(now, stored, audience, |node| self.roster.links_to(node), links);
    }

    /// Keeps the witnesses that answer, and fills their number up with other nodes that do.
    ///
    /// Failing that, the witnesses become fewer, so that the cluster can outlast one failure after
    /// another. But they stay as many as a shard's copies: a cluster that can lose any one machine for
    /// good must not come to depend on a certain one.
    pub(super) fn review_witnesses(&mut self, now: Now) {
        self.marks.wall = now.wall;
        let (layout, marks, now) = (&self.view.layout, &self.marks, now.time);
        let has_any = |is_so: &dyn Fn(&Placement) -> bool| layout.shards.iter().any(is_so);
        let is_draining = |node: NodeId| layout.nodes.get(&node).is_none_or(|it| it.is_draining);
        let is_drained = |node| is_draining(node) && !has_any(&|at| at.copies.contains(&node));
        // A node that is stopping lingers after its last shard, for long enough to be replaced.
        let is_leaving = |node| {
            self.roster.is_stopping(node)
                && !has_any(&|at| at.owner == node && !matches!(at.phase, Phase::Loading(_)))
        };
        let is_overdue = |node| marks.witnesses.is_overdue(now, node);
        let is_fit = |node: NodeId| !is_draining(node) && !is_leaving(node);

        let current = &marks.stored.witnesses;
        let mut wanted: Nodes =
            current.iter().copied().filter(|&it| is_fit(it) && !is_overdue(it)).collect();
        let (mut candidates, mut vacancies) = (Nodes::new(), MAX_WITNESSES - wanted.len());
        let others = layout.nodes.keys().take_while(|_| vacancies > 0);
        for node in in_turn(others.copied().filter(|it| !current.contains(it))) {
            if vacancies == 0 {
                break;
            }
            if is_fit(node) && !self.roster.links_to(node).is_empty() {
                candidates.insert(node);
                if !is_overdue(node) {
                    vacancies -= 1;
                    wanted.extend(marks.witnesses.has_a_mark(node).then_some(node));
                }
            }
        }
        let fewest = self.view.settings.full_copies();
        let mut spare: Vec<_> =
            current.difference(&wanted).filter(|&&it| !is_drained(it)).collect();
        spare.sort_by_key(|&&node| (is_overdue(node), is_leaving(node)));
        let spare: Nodes =
            spare.into_iter().copied().take(fewest.saturating_sub(wanted.len())).collect();
        wanted.extend(spare);

        // A leader that is cut off must not leave its successor with only the witnesses on its side.
        let may_change = !wanted.is_empty()
            && [current, &wanted].iter().all(|nodes| marks.witnesses.are_prompt(now, nodes));
        let wanted = if may_change { wanted } else { current.clone() };

        let shown: Nodes = marks.stored.audience().chain(candidates.clone()).collect();
        self.marks.witnesses.retain(|node| shown.contains(&node));
        self.marks.candidates = candidates;
        self.marks.wanted = wanted;
        if self.marks.needs_change() && !self.marks.is_holding() {
            self.write_within(now, Duration::ZERO);
        }
    }

    /// What an operator should know about the witnesses, and whether it holds everything else up.
    pub(super) fn witness_problem(&self, now: Time) -> Option<(String, bool)> {
        let Marks { stored, held, witnesses, .. } = &self.marks;
        if held.as_ref().is_some_and(|(since, _)| now - *since > NOTABLE_WAIT) {
            let excuses = witnesses.excuses(stored);
            let problem = format!("nothing commits until the store's witnesses answer: {excuses}");
            return Some((problem, true));
        }
        // An operator who sees no problem may take the next disk away.
        let is_blank = |node: &&NodeId| {
            !witnesses.has_a_mark(**node) && !self.roster.links_to(**node).is_empty()
        };
        let excuse = witnesses.excuse(*stored.witnesses.iter().find(is_blank)?);
        Some((format!("a witness of the store does not have its mark yet: {excuse}"), false))
    }
}
