//! Which connections `CLIENT LIST` and `CLIENT KILL` are about, judged by their lines.

use std::collections::BTreeSet;

use crate::command::{Keyword, Refusal, integer};
use crate::thread::{NO_SUBSCRIPTIONS, Turn};

/// Each condition is judged for each connection.
const MAX_CONDITIONS: usize = 16;

#[derive(PartialEq)]
pub struct Filter {
    conditions: Vec<Condition>,
    /// Whether the connection that asks is left out.
    pub skips_asker: bool,
}

#[derive(PartialEq)]
enum Condition {
    Ids(BTreeSet<u64>),
    Field(&'static str, Vec<u8>),
    IsSubscriber(bool),
    AtLeast(&'static str, u64),
}

impl Filter {
    pub fn parse(mut words: &[&[u8]], skips_asker: bool) -> Result<Filter, Refusal> {
        let mut filter = Filter { conditions: Vec::new(), skips_asker };
        while let [kind, value, rest @ ..] = words
            && filter.conditions.len() < MAX_CONDITIONS
        {
            words = rest;
            let field = |name| Condition::Field(name, value.to_vec());
            filter.conditions.push(match (Keyword::of(kind).bytes(), Keyword::of(value).bytes()) {
                (b"ID", _) => {
                    let more = Vec::from_iter(rest.iter().map_while(|id| integer::<u64>(id).ok()));
                    words = &rest[more.len()..];
                    Condition::Ids(more.into_iter().chain([integer(value)?]).collect())
                }
                (b"ADDR", _) => field("addr"),
                (b"USER", _) => field("user"),
                (b"NAME", _) => field("name"),
                (b"MAXAGE", _) => Condition::AtLeast("age", integer(value)?),
                (b"IDLE", _) => Condition::AtLeast("idle", integer(value)?),
                (b"TYPE", b"NORMAL") => Condition::IsSubscriber(false),
                (b"TYPE", b"PUBSUB") => Condition::IsSubscriber(true),
                (b"TYPE", b"MASTER" | b"PRIMARY" | b"REPLICA" | b"SLAVE") => {
                    Condition::Ids(BTreeSet::new())
                }
                (b"TYPE", _) => return Err(Refusal::other("Unknown client type")),
                (b"SKIPME", answer @ (b"YES" | b"NO")) => {
                    filter.skips_asker = answer == b"YES";
                    continue;
                }
                _ => return Err(Refusal::syntax()),
            });
        }
        if words.is_empty() { Ok(filter) } else { Err(Refusal::syntax()) }
    }

    /// The ids that it admits at most, if it names any.
    fn ids(&self) -> Option<&BTreeSet<u64>> {
        self.conditions
            .iter()
            .find_map(|it| if let Condition::Ids(ids) = it { Some(ids) } else { None })
    }

    /// The lines of this process that it admits, by id. The turn is charged for each one that is read.
    pub fn choose(&self, turn: &mut Turn, asker: u64) -> Vec<(u64, String)> {
        let lines = turn.shared.clients.get();
        let read: Vec<_> = match self.ids() {
            Some(ids) => ids.iter().filter_map(|id| lines.get_key_value(id)).collect(),
            None => lines.iter().collect(),
        };
        turn.work += read.len();
        let texts = read.into_iter().map(|(&id, line)| (id, line.text(turn.now.time)));
        texts.filter(|(_, text)| self.admits(text, asker)).collect()
    }

    pub fn admits(&self, line: &str, asker: u64) -> bool {
        let field = |name: &str| {
            line.trim_end().split(' ').find_map(|it| it.strip_prefix(name)?.strip_prefix('='))
        };
        let number = |name| field(name).and_then(|it| it.parse::<u64>().ok());
        let holds = |condition: &Condition| match condition {
            Condition::Ids(ids) => number("id").is_some_and(|id| ids.contains(&id)),
            Condition::Field(name, value) => field(name).is_some_and(|it| it.as_bytes() == value),
            Condition::IsSubscriber(is_so) => line.contains(NO_SUBSCRIPTIONS) != *is_so,
            Condition::AtLeast(name, least) => number(name) >= Some(*least),
        };
        self.conditions.iter().all(holds) && !(self.skips_asker && number("id") == Some(asker))
    }
}
