//! Witnesses: the few nodes whose disks would show that the store has gone back.
//!
//! Every change to the record has a *mark*, and the record names up to nine *witnesses*. Two rules
//! keep an old store from being used:
//!
//! 1. A leader announces a change only once at least half of the witnesses have synced its mark.
//! 2. A coordinator claims the store only once more than half have accepted the mark that is in it.
//!    A witness objects to a mark that is older than its own.
//!
//! So some witness is in both groups, and objects if the store lacks anything that was announced. One
//! that has lost its disk counts for neither side. But once every witness has answered, there is
//! nothing more to learn, and a store that none objects to is taken.
//!
//! The change that replaces witnesses needs half of the former ones too. So whichever record comes
//! back, the witnesses that *it* names have seen a later mark.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, Time};
use tidemark_wire::{Link, Links, Mark, Message, Show, Verdict, View};

/// So that a large cluster goes on when any four machines are lost at once.
pub(super) const MAX_WITNESSES: usize = 9;
/// One worker answers for its node. If it has not by now, they are all asked.
const ASK_ALL_AFTER: Duration = Duration::from_millis(50);
/// A mark is shown again this often, so that an idle cluster knows how its witnesses are.
const SHOW_EVERY: Duration = Duration::from_millis(250);
/// A witness that has accepted nothing for this long, though it was asked, is overdue.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// One that has accepted a mark this lately was not lost at the same moment as one that is overdue.
const PROMPT_WITHIN: Duration = Duration::from_millis(500);

pub(super) type Nodes = BTreeSet<NodeId>;

/// The order in which nodes are made witnesses. Neighbouring ids may share a rack, and so may every
/// nth, so it steps by the golden ratio, which favours neither.
pub(super) fn in_turn(nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut nodes: Vec<_> = nodes.collect();
    nodes.sort_by_key(|node| node.0.wrapping_mul(40_503));
    nodes
}

/// The part of the record that says which change it is at, and who must have seen that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Marking {
    pub mark: Mark,
    pub witnesses: Nodes,
    /// The witnesses of the change before, if this one replaced any of them.
    pub former: Nodes,
    /// Those of either that had never had a mark, as in a new cluster. Such a node is not taken for
    /// one that has lost its disk.
    pub unmarked: Nodes,
}

impl Marking {
    /// Of a record that has no mark, because it is new or was written before there were marks.
    pub fn first(view: &View) -> Marking {
        let (cluster, highest) = (view.cluster, view.frontier.cut.highest());
        let staying = view.layout.nodes.iter().filter(|(_, node)| !node.is_draining);
        let witnesses: Nodes =
            in_turn(staying.map(|(&id, _)| id)).into_iter().take(MAX_WITNESSES).collect();
        let mark = Mark { cluster, highest, ..Mark::default() };
        Marking { mark, unmarked: witnesses.clone(), witnesses, former: Nodes::new() }
    }

    pub fn audience(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.witnesses.union(&self.former).copied()
    }
}

/// What one node has been asked, and has said.
#[derive(Default)]
struct Witness {
    /// The count of the newest mark that it has accepted.
    accepted: Option<u64>,
    accepted_at: Time,
    is_empty: bool,
    is_undisputed: bool,
    failure: Option<String>,
    /// To the worker that was first to accept that mark.
    link: Option<Link>,
    shown: Option<u64>,
    show_at: Time,
    /// Since when it has owed an answer, and accepted nothing.
    owing_since: Option<Time>,
}

/// One coordinator's talk with the witnesses.
pub(super) struct Witnesses {
    nodes: BTreeMap<NodeId, Witness>,
    is_checked: bool,
    /// Answers to what was asked before this are about another reading of the store.
    since: Time,
}

impl Witnesses {
    /// For a coordinator that has just read the store.
    pub fn to_check(now: Time) -> Witnesses {
        Witnesses { nodes: BTreeMap::new(), is_checked: false, since: now }
    }

    /// For one that has checked it, and leads.
    pub fn once_checked(now: Time) -> Witnesses {
        Witnesses { is_checked: true, ..Witnesses::to_check(now) }
    }

    /// Shows the mark to each of `audience` that is due. `links_to` gives the links to a node's workers.
    pub fn show(
        &mut self,
        now: Time,
        &Marking { mark, ref unmarked, .. }: &Marking,
        audience: impl Iterator<Item = NodeId>,
        links_to: impl Fn(NodeId) -> Vec<Link>,
        links: &mut Links,
    ) {
        for node in audience {
            let witness = self.nodes.entry(node).or_default();
            if witness.shown.replace(mark.count) == Some(mark.count) && now < witness.show_at {
                continue;
            }
            let owed_for = now - *witness.owing_since.get_or_insert(now);
            let usual = witness.link.filter(|&it| owed_for < ASK_ALL_AFTER && links.is_open(it));
            let may_be_first = self.is_checked || unmarked.contains(&node);
            let show = Message::Show(Show { mark, may_be_first, sent: now });
            links.broadcast(usual.map_or_else(|| links_to(node), |link| vec![link]), &show);
            witness.show_at = now + owed_for.clamp(ASK_ALL_AFTER, SHOW_EVERY);
        }
    }

    /// The node may have come back with another disk, so what it said before no longer counts.
    pub fn handle_join(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// An objection is for the caller to act on.
    pub fn handle_verdict(
        &mut self,
        now: Time,
        (node, link): (NodeId, Link),
        show: Show,
        verdict: Verdict,
    ) {
        let is_ours = show.sent >= self.since;
        let Some(witness) = self.nodes.get_mut(&node).filter(|_| is_ours) else { return };
        match verdict {
            Verdict::Accepted => {
                let count = Some(show.mark.count);
                if count > witness.accepted || witness.owing_since.is_some() {
                    witness.link = Some(link);
                }
                (witness.accepted, witness.failure) = (count.max(witness.accepted), None);
                witness.accepted_at = now;
                if witness.accepted == witness.shown {
                    (witness.owing_since, witness.show_at) = (None, now + SHOW_EVERY);
                } else {
                    witness.owing_since = Some(show.sent).max(witness.owing_since);
                }
            }
            Verdict::Undisputed => witness.is_undisputed = true,
            Verdict::Empty => witness.is_empty = true,
            Verdict::Holds(mark) if mark.cluster != show.mark.cluster => {
                witness.failure = Some("its disk is another cluster's".to_owned());
            }
            Verdict::Holds(_) => {}
            Verdict::Failed(reason) => witness.failure = Some(reason),
        }
    }

    /// Whether the change may be announced.
    pub fn have_synced(&self, Marking { mark, witnesses, former, .. }: &Marking) -> bool {
        let has_half = |nodes: &Nodes| 2 * self.accepting(nodes, mark) >= nodes.len();
        has_half(witnesses) && has_half(former)
    }

    /// Whether the store that holds this has everything that was ever announced.
    pub fn vouch_for(&self, marking: &Marking) -> bool {
        let Marking { mark, witnesses, former, .. } = marking;
        let have_all_answered = |nodes: &Nodes| {
            let is_so =
                |node: &NodeId, test: fn(&Witness) -> bool| self.nodes.get(node).is_some_and(test);
            let is_done =
                |node: &NodeId| self.has_accepted(*node, mark) || is_so(node, |it| it.is_empty);
            nodes.iter().all(|node| is_done(node) || is_so(node, |it| it.is_undisputed))
                && 2 * nodes.iter().filter(|node| is_done(node)).count() >= nodes.len()
        };
        let needed = if planted("take the word of one witness") { 0 } else { witnesses.len() };
        (2 * self.accepting(witnesses, mark) > needed || have_all_answered(witnesses))
            && (2 * self.accepting(former, mark) >= former.len() || have_all_answered(former))
    }

    fn accepting(&self, nodes: &Nodes, mark: &Mark) -> usize {
        nodes.iter().filter(|&&node| self.has_accepted(node, mark)).count()
    }

    fn has_accepted(&self, node: NodeId, mark: &Mark) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.accepted == Some(mark.count))
    }

    /// Whether it has accepted some mark since it last joined. One whose count is 0 is not written.
    pub fn has_a_mark(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.accepted.is_some())
    }

    pub fn has_written_a_mark(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.accepted > Some(0))
    }

    pub fn is_overdue(&self, now: Time, node: NodeId) -> bool {
        let since = self.nodes.get(&node).and_then(|it| it.owing_since);
        since.is_some_and(|since| now - since > OVERDUE_AFTER)
    }

    /// Whether enough of `nodes` are answering just now for a change to be announced.
    pub fn are_prompt(&self, now: Time, nodes: &Nodes) -> bool {
        let is_prompt =
            |it: &&Witness| it.accepted.is_some() && now - it.accepted_at < PROMPT_WITHIN;
        2 * nodes.iter().filter_map(|node| self.nodes.get(node)).filter(is_prompt).count()
            >= nodes.len()
    }

    /// Forgets the nodes that are no longer shown marks, since what they said has gone stale.
    pub fn retain(&mut self, is_shown: impl Fn(NodeId) -> bool) {
        self.nodes.retain(|&node, _| is_shown(node));
    }

    /// Why `node` has not accepted, for an operator.
    pub fn excuse(&self, node: NodeId) -> String {
        match self.nodes.get(&node) {
            Some(Witness { failure: Some(reason), .. }) => format!("node {node} failed: {reason}"),
            Some(Witness { is_empty: true, .. }) => format!("node {node} has lost its mark"),
            _ => format!("node {node} has not answered"),
        }
    }

    /// The same, of every witness that has not.
    pub fn excuses(&self, marking: &Marking) -> String {
        let missing = marking.audience().filter(|&node| !self.has_accepted(node, &marking.mark));
        missing.map(|node| self.excuse(node)).collect::<Vec<_>>().join(", ")
    }
}
