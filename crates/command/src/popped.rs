//! The reply of a blocking pop, and the commands that settle what becomes of its elements.

use std::time::Duration;

use crate::annex::Annex;
use crate::{Command, Database, Reply, encode_command};

/// Where a pop takes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Head,
    Tail,
    SortedSet,
}

impl Origin {
    pub fn of(pop: Command) -> Origin {
        let end = pop.args().nth(2 + pop.keys().count()).unwrap_or_default();
        match pop.spec().name {
            "blpop" => Origin::Head,
            "blmpop" if end.eq_ignore_ascii_case(b"left") => Origin::Head,
            "brpop" | "blmpop" => Origin::Tail,
            _ => Origin::SortedSet,
        }
    }
}

pub struct Popped {
    key: Vec<u8>,
    /// The elements, or each member and then its score.
    taken: Vec<Vec<u8>>,
    note: Option<Vec<u8>>,
}

impl Popped {
    /// Takes a pop's reply, and any note behind it. `None` if it took nothing.
    pub fn decode(reply: &[u8]) -> Option<Popped> {
        let ((reply, rest), mut taken) = (Reply::decode(reply).ok()?, Vec::new());
        flatten(reply, &mut taken);
        let key = (!taken.is_empty()).then(|| taken.remove(0))?;
        let note =
            if let Ok((Reply::Bulk(note), _)) = Reply::decode(rest) { Some(note) } else { None };
        Some(Popped { key, taken, note })
    }

    /// The command that undoes the pop.
    pub fn push(&self, database: Database, origin: Origin) -> Vec<u8> {
        let mut args: Vec<&[u8]> = match origin {
            Origin::Head => vec![b"lpush", &self.key],
            Origin::Tail => vec![b"rpush", &self.key],
            // A member that has been added again keeps its newer score.
            Origin::SortedSet => vec![b"zadd", &self.key, b"nx"],
        };
        // That also puts each score before its member.
        args.extend(self.taken.iter().rev().map(Vec::as_slice));
        let mut push = command_in(database, &args);
        self.note.iter().for_each(|note| Annex::attach_pop_note(&mut push, note));
        push
    }

    /// The command that asks the shard not to undo the pop by itself. Its reply is 1 unless it has.
    pub fn claim(&self, database: Database) -> Option<Vec<u8>> {
        self.word(database, Annex::attach_claimed_note)
    }

    /// The command which says that the reply was delivered.
    pub fn delivery(&self, database: Database) -> Option<Vec<u8>> {
        self.word(database, Annex::attach_delivered_note)
    }

    fn word(&self, database: Database, attach: fn(&mut Vec<u8>, &[u8])) -> Option<Vec<u8>> {
        let mut command = command_in(database, &[b"lpop", &self.key, b"0"]);
        attach(&mut command, self.note.as_ref()?);
        Some(command)
    }
}

fn command_in(database: Database, words: &[&[u8]]) -> Vec<u8> {
    let mut command = Vec::new();
    database.write_prefix(&mut command);
    encode_command(&mut command, words);
    command
}

fn flatten(reply: Reply, words: &mut Vec<Vec<u8>>) {
    match reply {
        Reply::Bulk(word) => words.push(word),
        Reply::Double(score) => words.push(format!("{score:e}").into_bytes()),
        Reply::Array(all) => all.into_iter().for_each(|it| flatten(it, words)),
        Reply::Pairs(all) => {
            all.into_iter().flat_map(<[Reply; 2]>::from).for_each(|it| flatten(it, words));
        }
        _ => {}
    }
}

/// The note of a pop whose reply leaves only once its gateway has claimed it.
#[derive(Clone, Copy, Default)]
pub struct ClaimTerms {
    pub worldline: u32,
    /// How many of its command's earlier pops were claimed too late.
    pub lost_claims: u8,
}

impl ClaimTerms {
    pub fn encode(self) -> [u8; 5] {
        let [a, b, c, d] = self.worldline.to_le_bytes();
        [a, b, c, d, self.lost_claims]
    }

    pub fn decode(note: &[u8]) -> Option<ClaimTerms> {
        let (&lost_claims, worldline) = note.split_last()?;
        Some(ClaimTerms { worldline: u32::from_le_bytes(worldline.try_into().ok()?), lost_claims })
    }

    /// The least time that the shard must allow for the claim. It doubles, so that no lasting delay loses them all.
    pub fn extra_time(self) -> Duration {
        match self.lost_claims {
            0 => Duration::ZERO,
            lost => Duration::from_secs(8 << lost.min(12)),
        }
    }
}
