//! Who else knows no leader. A standby that is only cut off must not [do without](crate::fallback) its store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{NodeId, Time};

/// Each says so four times a second.
const WORD_LASTS: Duration = Duration::from_secs(1);

/// When each last said so.
#[derive(Default)]
pub(super) struct Leaderless {
    colleagues: BTreeMap<NodeId, Time>,
    nodes: BTreeMap<NodeId, Time>,
}

impl Leaderless {
    pub fn note_colleague(&mut self, now: Time, colleague: NodeId) {
        self.colleagues.insert(colleague, now);
    }

    pub fn note_node(&mut self, now: Time, node: NodeId) {
        self.nodes.insert(node, now);
    }

    /// This one is among the `coordinators`.
    pub fn do_colleagues_agree(&self, now: Time, coordinators: usize) -> bool {
        2 * (recent(&self.colleagues, now).len() + 1) > coordinators
    }

    /// Dead coordinators say nothing, so most of the nodes that are `in_touch` will do instead.
    /// One is not enough, since that is what a machine hears when it is cut off.
    pub fn do_nodes_agree(&self, now: Time, in_touch: &BTreeSet<NodeId>) -> bool {
        let agreed = recent(&self.nodes, now);
        agreed.len() > in_touch.difference(&agreed).count().max(1)
    }
}

fn recent(said_at: &BTreeMap<NodeId, Time>, now: Time) -> BTreeSet<NodeId> {
    said_at.iter().filter(|&(_, &at)| now - at < WORD_LASTS).map(|(&node, _)| node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_agree_only_while_two_or_more_and_most_of_those_in_touch_keep_saying_so() {
        let agree = |saying: u16, in_touch: u16, after: Duration| {
            let (mut leaderless, now) = (Leaderless::default(), Time::default());
            (0..saying).for_each(|node| leaderless.note_node(now, NodeId(node)));
            leaderless.do_nodes_agree(now + after, &(0..in_touch).map(NodeId).collect())
        };
        assert!(agree(2, 3, Duration::ZERO) && agree(7, 7, Duration::ZERO));
        assert!(!agree(1, 1, Duration::ZERO) && !agree(2, 4, Duration::ZERO));
        assert!(!agree(7, 7, WORD_LASTS));
    }
}
