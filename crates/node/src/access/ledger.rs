//! What `ACL SETUSER` and `DELUSER` have made of each user, as far as one node knows.
//!
//! The files stay the truth, since people and their tools replace them. So the ledger lies apart, and a
//! node passes a change on only while its own file still shows it. An edit by hand thus ends a change's
//! travels, and never travels itself.
//!
//! A change replaces another only if it follows that. Where each has commands that the other missed, all
//! of those are [run again](Change::merged) in the order of their times, so none undoes an answered one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;
use tidemark_gateway::{Edit, UserFile};

/// Beyond this the oldest are forgotten. A file has a quarter as many users at most.
const MAX_CHANGES: usize = 4096;
/// For each user.
const MAX_COMMANDS: usize = 32;

/// A version vector: the time of the last command from each node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Times(BTreeMap<u16, u64>);

impl Times {
    fn has(&self, node: u16, at_ns: u64) -> bool {
        self.0.get(&node).is_some_and(|&last| last >= at_ns)
    }

    fn covers(&self, other: &Times) -> bool {
        other.0.iter().all(|(&node, &at_ns)| self.has(node, at_ns))
    }

    fn add(&mut self, node: u16, at_ns: u64) {
        self.0.entry(node).and_modify(|last| *last = at_ns.max(*last)).or_insert(at_ns);
    }

    fn join(&mut self, other: &Times) {
        other.0.iter().for_each(|(&node, &at_ns)| self.add(node, at_ns));
    }

    fn latest_ns(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Command {
    /// It is later than every command that this follows, whatever the clocks say.
    at_ns: u64,
    node: u16,
    /// With passwords hashed. `None` deletes the user.
    rules: Option<Vec<String>>,
}

impl Command {
    /// A rule that no longer applies, such as the removal of a password that is gone, is passed over.
    fn run(&self, name: &str, line: Option<String>) -> Option<String> {
        let rules = self.rules.as_ref()?;
        let set = |line: &Option<String>, rules: &[String]| {
            let edit = Edit::Set { name: name.to_owned(), rules: rules.to_vec() };
            let (text, _) = edit.apply(line.as_deref().unwrap_or_default()).ok()?;
            UserFile::parse(&text).ok()?.line(name)
        };
        set(&line, rules).or_else(|| rules.chunks(1).fold(line, |it, rule| set(&it, rule).or(it)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// All the commands that have gone into it.
    seen: Times,
    /// The last of those, in order.
    commands: Vec<Command>,
    /// Those that there was no room for.
    forgotten: Times,
    /// When the user was last deleted, or 0.
    deleted_at_ns: u64,
    /// What they left of the user.
    pub line: Option<String>,
    /// Whether the node that offers it has that line in force.
    pub is_in_force: bool,
}

impl Change {
    fn add(&mut self, commands: impl IntoIterator<Item = Command>) {
        let mut all = std::mem::take(&mut self.commands);
        all.extend(commands);
        all.sort();
        for command in all {
            self.seen.add(command.node, command.at_ns);
            if command.rules.is_none() {
                self.deleted_at_ns = self.deleted_at_ns.max(command.at_ns);
            }
            // A deletion leaves nothing of earlier commands, and a repeat nothing of its first run.
            self.commands.retain(|it| command.rules.is_some() && it.rules != command.rules);
            self.commands.push(command);
        }
        let excess = self.commands.len().saturating_sub(MAX_COMMANDS);
        self.commands.drain(..excess).for_each(|it| self.forgotten.add(it.node, it.at_ns));
    }

    /// Two nodes may merge the same commands into lines that differ in form. All then take the lesser.
    fn lacks(&self, other: &Change) -> bool {
        !self.seen.covers(&other.seen) || (self.seen == other.seen && other.line < self.line)
    }

    /// What a node with this change, and `line` in its file, makes of one that it lacks.
    fn merged(&self, offered: &Change, name: &str, line: Option<String>) -> Change {
        if offered.seen.covers(&self.seen) {
            return offered.clone();
        }
        let mut both = Change { is_in_force: offered.is_in_force, ..self.clone() };
        both.seen.join(&offered.seen);
        both.deleted_at_ns = self.deleted_at_ns.max(offered.deleted_at_ns);
        if !offered.is_in_force {
            return both;
        }
        let is_common =
            |it: &&Command| [self, offered].iter().all(|x| x.seen.has(it.node, it.at_ns));
        let mut all = Vec::from_iter(self.commands.iter().chain(&offered.commands));
        all.sort();
        let again = Vec::from_iter(all.into_iter().skip_while(is_common));
        both.line = again.iter().fold(line, |line, command| command.run(name, line));
        both.forgotten.join(&offered.forgotten);
        let last_forgotten_ns = both.forgotten.latest_ns();
        let is_whole = [self, offered].iter().all(|it| it.seen.covers(&both.forgotten))
            && again.first().is_none_or(|it| it.at_ns > last_forgotten_ns);
        let is_in_doubt =
            !is_whole && both.deleted_at_ns < last_forgotten_ns && self.line != offered.line;
        if is_in_doubt && both.line.is_some() {
            tracing::error!(
                "user {name} is turned off, since nodes that were out of touch changed it too often \
                 to be merged; check its rules in ACL LIST, and send ACL SETUSER {name} on"
            );
            let off = Command { at_ns: 0, node: 0, rules: Some(vec!["off".into()]) };
            both.line = off.run(name, both.line);
        }
        both.add(offered.commands.iter().cloned());
        both
    }
}

/// By the users' names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger(BTreeMap<String, Change>);

impl Ledger {
    /// Notes a command at this node, which has left `file`, and gives its changes.
    pub fn record(&mut self, edit: &Edit, file: &UserFile, node: NodeId, now_ns: u64) -> Ledger {
        let rules = match edit {
            Edit::Set { rules, .. } => Some(Vec::from_iter(rules.iter().map(|it| hashed(it)))),
            Edit::Delete { .. } => None,
        };
        let change = |name: &String| {
            let mut change = self.0.get(name).cloned().unwrap_or_default();
            let at_ns = now_ns.max(change.seen.latest_ns() + 1);
            change.add([Command { at_ns, node: node.0, rules: rules.clone() }]);
            (name.clone(), Change { line: file.line(name), is_in_force: true, ..change })
        };
        let made = Ledger(edit.names().iter().map(change).collect());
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
        let is_new =
            |(name, it): &(&String, &Change)| self.0.get(*name).is_none_or(|own| own.lacks(it));
        Ledger(offer.0.iter().filter(is_new).map(|(name, it)| (name.clone(), it.clone())).collect())
    }

    /// The users that `news` has deleted unknown to this, though their names may be in use again.
    pub fn deleted_in(&self, news: &Ledger) -> Vec<String> {
        let known_ns = |name| self.0.get(name).map_or(0, |it| it.deleted_at_ns);
        let deleted = news.0.iter().filter(|(name, it)| it.deleted_at_ns > known_ns(*name));
        deleted.map(|(name, _)| name.clone()).collect()
    }

    /// What a node with this `file` is to [take](Self::take) for `news`.
    pub fn merge(&self, mut news: Ledger, file: &UserFile) -> Ledger {
        for (name, change) in &mut news.0 {
            if let Some(own) = self.0.get(name) {
                *change = own.merged(change, name, file.line(name));
            }
        }
        news
    }

    pub fn take(&mut self, news: Ledger) {
        self.0.extend(news.0);
        if self.0.len() > MAX_CHANGES {
            let mut times = Vec::from_iter(self.0.values().map(|it| Reverse(it.seen.latest_ns())));
            times.sort_unstable();
            self.0.retain(|_, it| Reverse(it.seen.latest_ns()) <= times[MAX_CHANGES - 1]);
        }
    }

    /// Whether this has these changes, or later ones that follow them.
    pub fn has(&self, changes: &Ledger) -> bool {
        (changes.0.iter())
            .all(|(name, change)| self.0.get(name).is_some_and(|it| it.seen.covers(&change.seen)))
    }

    /// Whether this offer also has them in force.
    pub fn shows(&self, changes: &Ledger) -> bool {
        self.has(changes) && changes.0.keys().all(|name| self.0[name].is_in_force)
    }

    pub fn changes(&self) -> impl Iterator<Item = (&String, &Change)> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The same rule, with no password in the clear.
fn hashed(rule: &str) -> String {
    let (sign, password) = match rule.split_at_checked(1) {
        Some((">", password)) => ("#", password),
        Some(("<", password)) => ("!", password),
        _ => return rule.to_owned(),
    };
    let hash = ring::digest::digest(&ring::digest::SHA256, password.as_bytes());
    hash.as_ref().iter().fold(sign.to_owned(), |text, byte| text + &format!("{byte:02x}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const USER: &str = "user u on >p ~* +@all";

    struct Node {
        id: NodeId,
        ledger: Ledger,
        text: String,
    }

    impl Node {
        fn pair() -> [Node; 2] {
            [0, 1].map(|id| Node { id: NodeId(id), ledger: Ledger::default(), text: USER.into() })
        }

        fn file(&self) -> UserFile {
            UserFile::parse(&self.text).unwrap()
        }

        fn run(&mut self, command: &str, now_ns: u64) -> Ledger {
            let rules = command.split(' ').map(Into::into).collect();
            let edit = match command {
                "delete" => Edit::to_line("u", None),
                _ => Edit::Set { name: "u".into(), rules },
            };
            (self.text, _) = edit.apply(&self.text).unwrap();
            self.ledger.record(&edit, &self.file(), self.id, now_ns)
        }

        fn offer(&self) -> Ledger {
            self.ledger
                .offer(&self.file().line("u").map(|it| ("u".into(), it)).into_iter().collect())
        }

        fn take(&mut self, offer: &Ledger) {
            let news = self.ledger.merge(self.ledger.news_in(offer), &self.file());
            if let Some((_, change)) = news.changes().find(|(_, it)| it.is_in_force) {
                self.text = change.line.clone().unwrap_or_default();
            }
            self.ledger.take(news);
        }
    }

    /// Gives the line that they agree on.
    fn meet(nodes: &mut [Node; 2]) -> Option<String> {
        for _ in 0..2 {
            let offers = [nodes[1].offer(), nodes[0].offer()];
            nodes.iter_mut().zip(&offers).for_each(|(node, offer)| node.take(offer));
        }
        assert_eq!(nodes[0].file().line("u"), nodes[1].file().line("u"));
        nodes[0].file().line("u")
    }

    #[test]
    fn commands_at_nodes_that_were_out_of_touch_end_as_if_one_node_had_got_them_all() {
        for commands in [
            &[(0, "-lpush"), (1, "delete")][..],
            &[(0, "-lpush"), (0, "-rpush"), (1, "delete")],
            &[(0, "delete"), (1, "-lpush")],
            &[(0, "-lpush"), (1, "off")],
            &[(0, "off"), (1, "-lpush"), (1, "-rpush")],
            &[(0, ">new"), (1, "<p")],
            &[(0, ">new"), (1, "resetpass >newer")],
            &[(0, "delete"), (1, "delete"), (1, "on >new")],
        ] {
            let (mut nodes, [mut one, _]) = (Node::pair(), Node::pair());
            for (&(node, command), now_ns) in commands.iter().zip(1..) {
                nodes[node].run(command, now_ns);
                one.run(command, now_ns);
            }
            assert_eq!(meet(&mut nodes), one.file().line("u"), "{commands:?}");
            assert!(!serde_json::to_string(&nodes[0].ledger).unwrap().contains("new"));
        }
    }

    #[test]
    fn a_user_is_turned_off_only_if_commands_that_a_merge_needs_are_forgotten() {
        for (is_in_touch, state) in [(true, "user u on"), (false, "user u off")] {
            let mut nodes = Node::pair();
            (1..50).for_each(|it| _ = nodes[0].run(&format!(">{it}"), it));
            if is_in_touch {
                meet(&mut nodes);
            }
            nodes[0].run("-lpush", 50);
            nodes[1].run("-rpush", 51);
            assert!(meet(&mut nodes).unwrap().starts_with(state));
        }
    }

    #[test]
    fn a_change_that_was_undone_by_hand_is_not_passed_on() {
        let [mut node, mut other] = Node::pair();
        let made = node.run(">more", 1);
        assert!(node.offer().shows(&made));
        other.run("-lpush", 2);
        (node.text, other.text) = Default::default();
        assert!(!node.offer().changes().any(|(_, it)| it.is_in_force));
        assert_eq!(meet(&mut [node, other]), None);
    }
}
