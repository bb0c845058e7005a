//! The leader's side of [witnessing](crate::witnesses): it marks each change, holds the
//! change back until the witnesses have its mark, and chooses who they are.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Now, Time, Version, WallTime};
use tidemark_proto::{Links, Mark, Phase, Placement, Step};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::context::Context;
use crate::domains::Domains;
use crate::witnesses::{MAX_WITNESSES, Marking, Nodes, Witnesses, in_turn};

/// A change that has waited this long for its witnesses is worth an operator's attention.
const NOTABLE_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Marks {
    /// The marking that is in the store. Witnesses are never shown any other.
    stored: Marking,
    /// The stored change, and since when it has waited for the witnesses. No other is written
    /// meanwhile: a second could pass over a witness's rival mark by having a higher count.
    held: Option<(Time, Step)>,
    pub witnesses: Witnesses,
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
    pub fn hold(&mut self, cx: &Context, marking: Marking, step: Step, links: &mut Links) {
        if !marking.former.is_empty() {
            reached("coordinator: changes its witnesses");
            let ids: Vec<u16> = marking.witnesses.iter().map(|node| node.0).collect();
            tracing::info!("the witnesses of the store are now nodes {ids:?}");
        }
        (self.stored, self.held) = (marking, Some((cx.now, step)));
        self.show(cx, links);
    }

    /// The held change, if it may now be announced.
    pub fn release(&mut self) -> Option<Step> {
        let is_synced =
            self.witnesses.have_synced(&self.stored) || planted("announce before the witnesses");
        self.held.take_if(|_| is_synced).map(|(_, step)| step)
    }

    /// Whether a node's mark names a change that this leader never wrote. Another worker of the
    /// node may be ahead of an answer, so the mark is compared with the newest one written, and not
    /// with the one shown.
    pub fn is_refuted_by(&self, mark: &Mark) -> bool {
        mark.refutes(&self.stored.mark)
    }

    fn show(&mut self, cx: &Context, links: &mut Links) {
        let Marks { stored, witnesses, candidates, .. } = self;
        let audience = stored.audience().chain(candidates.iter().copied());
        witnesses.show(cx.now, stored, audience, |node| cx.roster.links_to(node), links);
    }

    /// Keeps the witnesses that answer, and fills their number up with other nodes that do. The
    /// zones take turns, so that most witnesses outlive any one of them.
    ///
    /// If there are no such nodes, the set of witnesses shrinks, so that the cluster can survive
    /// one failure after another. It never has fewer members than a shard has copies, because a
    /// cluster that can lose any one machine for good must not come to depend on a particular one.
    pub fn review(&mut self, cx: &mut Context, wall: WallTime, links: &mut Links) {
        self.wall = wall;
        let (layout, now) = (&cx.view.layout, cx.now);
        let has_any = |is_so: &dyn Fn(&Placement) -> bool| layout.shards.iter().any(is_so);
        let is_draining = |node: NodeId| layout.nodes.get(&node).is_none_or(|it| it.is_draining);
        let is_drained = |node| is_draining(node) && !has_any(&|at| at.copies.contains(&node));
        // A node that is stopping lingers after its last shard, for long enough to be replaced.
        let is_leaving = |node| {
            cx.roster.is_stopping(node)
                && !has_any(&|at| at.owner == node && !matches!(at.phase, Phase::Loading(_)))
        };
        let is_overdue = |node| self.witnesses.is_overdue(now, node);
        let is_fit = |node: NodeId| !is_draining(node) && !is_leaving(node);

        let current = &self.stored.witnesses;
        let answers = |node: &NodeId| !is_overdue(*node);
        let sound = current.iter().copied().filter(|&it| is_fit(it)).filter(answers);
        let others = in_turn(layout.nodes.keys().copied().filter(|it| !current.contains(it)));
        let others =
            others.into_iter().filter(|&it| is_fit(it) && !cx.roster.links_to(it).is_empty());
        let best = Domains::of(&layout.nodes)
            .spread(sound.clone().chain(others.clone().filter(answers)), MAX_WITNESSES);
        // One that is overdue is still shown marks, or it would seem sound again and be tried next.
        let mut candidates: Nodes = others.filter(|it| !answers(it)).collect();
        candidates.extend(best.iter().filter(|it| !current.contains(it)));
        let is_ready = |node: &NodeId| current.contains(node) || self.witnesses.has_a_mark(*node);
        let mut wanted: Nodes = best.iter().copied().filter(is_ready).collect();
        let displaced: Vec<_> = sound.filter(|it| !best.contains(it)).collect();
        wanted.extend(displaced.into_iter().take(best.len() - wanted.len()));
        let fewest = cx.view.settings.full_copies();
        let mut spare: Vec<_> =
            current.difference(&wanted).filter(|&&it| !is_drained(it)).collect();
        spare.sort_by_key(|&&node| (is_overdue(node), is_leaving(node)));
        let spare: Nodes =
            spare.into_iter().copied().take(fewest.saturating_sub(wanted.len())).collect();
        wanted.extend(spare);

        // A leader that is cut off must not leave its successor with only the witnesses on its side.
        let may_change = !wanted.is_empty()
            && [current, &wanted].iter().all(|nodes| self.witnesses.are_prompt(now, nodes));
        let wanted = if may_change { wanted } else { current.clone() };

        let shown: Nodes = self.stored.audience().chain(candidates.clone()).collect();
        self.witnesses.retain(|node| shown.contains(&node));
        self.candidates = candidates;
        self.wanted = wanted;
        if self.needs_change() && !self.is_holding() {
            cx.write_within(Duration::ZERO);
        }
        self.show(cx, links);
    }

    /// What an operator should know about the witnesses, and whether it holds everything else up.
    pub fn problem(&self, cx: &Context) -> Option<(String, bool)> {
        let Marks { stored, held, witnesses, .. } = self;
        if held.as_ref().is_some_and(|(since, _)| cx.now - *since > NOTABLE_WAIT) {
            let excuses = witnesses.excuses(stored);
            let problem = format!("nothing commits until the store's witnesses answer: {excuses}");
            return Some((problem, true));
        }
        // An operator who sees no problem may take the next disk away.
        let is_blank = |node: &&NodeId| {
            !witnesses.has_a_mark(**node) && !cx.roster.links_to(**node).is_empty()
        };
        let excuse = witnesses.excuse(*stored.witnesses.iter().find(is_blank)?);
        Some((format!("a witness of the store does not have its mark yet: {excuse}"), false))
    }
}
