//! Queues of table keys that allocate nothing for a member, and that a member can leave from the
//! middle, as it must when its deadline passes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::table::Key;

/// The two ends of a queue. Its links are in a [`Nodes`].
#[derive(Debug, Default)]
pub struct List {
    first: Option<Key>,
    last: Option<Key>,
}

impl List {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn first(&self) -> Option<Key> {
        self.first
    }
}

#[derive(Clone, Copy, Default)]
struct Neighbours {
    before: Option<Key>,
    after: Option<Key>,
}

/// The links of many lists. A key is in at most one of them.
#[derive(Default)]
pub struct Nodes(Vec<Neighbours>);

impl Nodes {
    pub fn reserve(&mut self, keys: usize) {
        self.0.resize(self.0.len().max(keys), Neighbours::default());
    }

    #[inline]
    pub fn push(&mut self, list: &mut List, key: Key) {
        self.reserve(key.index() + 1);
        self.0[key.index()] = Neighbours { before: list.last, after: None };
        match list.last.replace(key) {
            Some(last) => self.0[last.index()].after = Some(key),
            None => list.first = Some(key),
        }
    }

    #[inline]
    pub fn pop(&mut self, list: &mut List) -> Option<Key> {
        let key = list.first?;
        self.remove(list, key);
        Some(key)
    }

    #[inline]
    pub fn remove(&mut self, list: &mut List, key: Key) {
        let Neighbours { before, after } = self.0[key.index()];
        *before.map_or(&mut list.first, |before| &mut self.0[before.index()].after) = after;
        *after.map_or(&mut list.last, |after| &mut self.0[after.index()].before) = before;
    }
}

/// Keys grouped by what they wait for. The map grows with the groups, not with their members.
pub struct Groups<G> {
    lists: BTreeMap<G, List>,
    nodes: Nodes,
    members: usize,
}

impl<G: Copy + Ord> Groups<G> {
    pub fn new() -> Self {
        Groups { lists: BTreeMap::new(), nodes: Nodes::default(), members: 0 }
    }

    pub fn members(&self) -> usize {
        self.members
    }

    pub fn insert(&mut self, group: G, key: Key) {
        self.nodes.push(self.lists.entry(group).or_default(), key);
        self.members += 1;
    }

    pub fn remove(&mut self, group: G, key: Key) {
        let Entry::Occupied(mut list) = self.lists.entry(group) else {
            unreachable!("a group exists while it has members")
        };
        self.nodes.remove(list.get_mut(), key);
        self.members -= 1;
        if list.get().is_empty() {
            list.remove();
        }
    }

    /// The lowest group, and its oldest member.
    pub fn first(&self) -> Option<(G, Key)> {
        self.lists.first_key_value().and_then(|(&group, list)| Some((group, list.first?)))
    }

    /// Takes out the oldest member of a group.
    pub fn pop(&mut self, group: G) -> Option<Key> {
        let key = self.lists.get(&group)?.first?;
        self.remove(group, key);
        Some(key)
    }

    /// The groups from `lowest` up.
    pub fn groups_from(&self, lowest: G) -> impl Iterator<Item = G> {
        self.lists.range(lowest..).map(|(&group, _)| group)
    }

    /// Empties those of the groups from `lowest` up that are over, and returns their members.
    pub fn take_from(&mut self, lowest: G, is_over: impl Fn(G) -> bool) -> Vec<Key> {
        let over: Vec<G> = self.groups_from(lowest).filter(|&group| is_over(group)).collect();
        let mut keys = Vec::new();
        for mut list in over.iter().filter_map(|group| self.lists.remove(group)) {
            keys.extend(std::iter::from_fn(|| self.nodes.pop(&mut list)));
        }
        self.members -= keys.len();
        keys
    }
}
