//! The latest `ACL SETUSER` or `DELUSER` of each user, as far as one node knows.
//!
//! The files stay the truth, since people and their tools replace them. So the ledger lies apart, and a
//! node passes a change on only while its own file still shows it. An edit by hand thus ends a change's
//! travels, and never travels itself.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Beyond this the oldest are forgotten. A file has a quarter as many users at most.
const MAX_CHANGES: usize = 4096;

/// Of two changes that follow the same one, the earlier wins. The later is then made again on top of it,
/// so a node that has missed a change cannot undo that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Stamp {
    count: u64,
    made_at_ns: Reverse<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    stamp: Stamp,
    /// What it left of the user.
    pub line: Option<String>,
    /// Whether the node that offers it has that line in force.
    pub is_in_force: bool,
}

/// By the users' names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger(BTreeMap<String, Change>);

impl Ledger {
    /// Notes what a command at this node has left of some users, and gives those changes.
    pub fn record(&mut self, lines: Vec<(String, Option<String>)>, now_ns: u64) -> Ledger {
        let change = |(name, line): (String, _)| {
            let count = self.0.get(&name).map_or(0, |it| it.stamp.count) + 1;
            let stamp = Stamp { count, made_at_ns: Reverse(now_ns) };
            (name, Change { stamp, line, is_in_force: true })
        };
        let made = Ledger(lines.into_iter().map(change).collect());
        self.take(made.clone());
        made
    }

    /// What a node with these users' lines tells the others.
    pub fn offer(&self, lines: &BTreeMap<String, String>) -> Ledger {
        let mut offer = self.clone();
        offer
            .0
            .iter_mut()
            .for_each(|(name, it)| it.is_in_force = it.line.as_ref() == lines.get(name));
        offer
    }

    /// The part of an offer that this has yet to take.
    pub fn news_in(&self, offer: &Ledger) -> Ledger {
        let is_new = |(name, it): &(&String, &Change)| {
            self.0.get(*name).is_none_or(|own| own.stamp < it.stamp)
        };
        Ledger(offer.0.iter().filter(is_new).map(|(name, it)| (name.clone(), it.clone())).collect())
    }

    pub fn take(&mut self, news: Ledger) {
        self.0.extend(news.0);
        if self.0.len() > MAX_CHANGES {
            let mut times = Vec::from_iter(self.0.values().map(|it| it.stamp.made_at_ns));
            times.sort_unstable();
            self.0.retain(|_, it| it.stamp.made_at_ns <= times[MAX_CHANGES - 1]);
        }
    }

    /// Whether this offer has in force what these changes left.
    pub fn shows(&self, changes: &Ledger) -> bool {
        changes.0.iter().all(|(name, change)| {
            let found = self.0.get(name).filter(|it| it.stamp >= change.stamp);
            found.is_some_and(|it| it.is_in_force && it.line == change.line)
        })
    }

    /// Whether a change with another result has won over any of these.
    pub fn overrules(&self, changes: &Ledger) -> bool {
        changes.0.iter().any(|(name, change)| {
            self.0.get(name).is_some_and(|it| it.stamp > change.stamp && it.line != change.line)
        })
    }

    pub fn changes(&self) -> impl Iterator<Item = (&String, &Change)> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(ledger: &mut Ledger, line: Option<&str>, now_ns: u64) -> Ledger {
        ledger.record(vec![("u".into(), line.map(Into::into))], now_ns)
    }

    #[test]
    fn a_node_that_has_missed_a_change_cannot_undo_it() {
        let [mut current, mut stale] = [(); 2].map(|()| Ledger::default());
        record(&mut current, None, 1);
        let late = record(&mut stale, Some("old rights"), 2);
        assert!(current.news_in(&late).is_empty());
        stale.take(stale.news_in(&current));
        assert!(stale.overrules(&late));
        assert!(!current.news_in(&record(&mut stale, Some("no rights"), 3)).is_empty());
    }

    #[test]
    fn a_change_that_was_undone_by_hand_is_not_passed_on() {
        let mut ledger = Ledger::default();
        let made = record(&mut ledger, Some("rights"), 1);
        assert!(ledger.offer(&[("u".into(), "rights".into())].into()).shows(&made));
        assert!(!ledger.offer(&BTreeMap::new()).changes().any(|(_, it)| it.is_in_force));
    }
}
