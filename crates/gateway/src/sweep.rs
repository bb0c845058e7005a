//! Commands about the whole keyspace. They see no single moment, and are not atomic.
//!
//! On the session port they visit shards one after another, and each visit is an operation of the
//! connection's session. As plain commands they go to every shard at once.

use tidemark_command::reply::{Item, Malformed, Reader};
use tidemark_command::{Command, encode_command, shard_of};
use tidemark_dpr::{ShardId, Time};

use super::keyword::{Keyword, integer};
use super::refusal::Refusal;
use super::turn::Turn;

/// A `SCAN` cursor is a shard's own cursor times the number of shards, plus the shard. That keeps it
/// small, which matters to the clients that read it as a floating-point number.
const SHARD_CURSOR_BITS: u32 = 48;

pub struct Sweep {
    goal: Goal,
    command: Vec<u8>,
    first: usize,
    visited: usize,
    /// How many shards it must visit, and how many there are.
    visits: usize,
    shards: usize,
    /// For all of its visits together.
    pub due: Time,
}

enum Goal {
    Size(i64),
    /// The same change on each, with the same reply.
    Write,
    /// Which of some scripts they all have.
    Scripts(Vec<bool>),
    Keys {
        count: usize,
        encoded: Vec<u8>,
    },
    RandomKey,
    Scan,
}

impl Sweep {
    /// The command is already encoded in the turn's scratch.
    pub fn plan(turn: &Turn, args: &[&[u8]]) -> Result<Sweep, Refusal> {
        let shards = turn.view().settings.shards;
        let (mut command, mut visits) = (turn.scratch.clone(), shards);
        let (goal, first) = match Keyword::of(args[0]).bytes() {
            b"DBSIZE" => (Goal::Size(0), 0),
            b"SCRIPT" if args[1].eq_ignore_ascii_case(b"EXISTS") => {
                // An `EVAL` in a numbered database leaves its script on the one shard that matters.
                let database = Command::parse(&command)?.0.database();
                let home = database.slot().map(|slot| shard_of(slot, shards).index());
                visits = home.map_or(shards, |_| 1);
                (Goal::Scripts(vec![true; args.len() - 2]), home.unwrap_or(0))
            }
            b"FLUSHALL" | b"FLUSHDB" | b"SCRIPT" | b"FUNCTION" => (Goal::Write, 0),
            b"KEYS" => (Goal::Keys { count: 0, encoded: Vec::new() }, 0),
            b"RANDOMKEY" => {
                let scattered = turn.now.time.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
                (Goal::RandomKey, scattered as usize % shards)
            }
            b"SCAN" => {
                let split = |cursor: u64| (cursor % shards as u64, cursor / shards as u64);
                let cursor = integer(args[1]).ok().map(split);
                let cursor = cursor.filter(|&(_, within)| within >> SHARD_CURSOR_BITS == 0);
                let (shard, within) = cursor.ok_or_else(|| Refusal::other("invalid cursor"))?;
                let within = within.to_string();
                command.clear();
                encode_command(&mut command, &[&[args[0], within.as_bytes()], &args[2..]].concat());
                visits = 1;
                (Goal::Scan, shard as usize)
            }
            _ => return Err(Refusal::other("this command is only for native clients")),
        };
        Ok(Sweep { goal, command, first, visited: 0, visits, shards, due: turn.deadline })
    }

    pub fn held_bytes(&self) -> usize {
        match &self.goal {
            Goal::Keys { encoded, .. } => self.command.capacity() + encoded.capacity(),
            _ => self.command.capacity(),
        }
    }

    pub fn command(&self) -> &[u8] {
        &self.command
    }

    pub fn has_written(&self) -> bool {
        self.visited > 0 && matches!(self.goal, Goal::Write)
    }

    /// Those that it has yet to visit, in order.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        (self.visited..self.visits)
            .map(|visit| ShardId(((self.first + visit) % self.shards) as u16))
    }

    /// Takes one shard's reply, and gives the whole command's once that is known.
    pub fn absorb(&mut self, reply: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        self.visited += 1;
        let is_last = self.visited == self.visits;
        let (mut reader, mut whole) = (Reader::new(reply), Vec::new());
        match (&mut self.goal, reader.next()?) {
            (_, Item::Error(_)) | (Goal::RandomKey, Item::Bulk(_)) => {
                return Ok(Some(reply.to_vec()));
            }
            (Goal::Write | Goal::RandomKey, _) => whole.extend_from_slice(reply),
            (Goal::Scripts(are_known), Item::Array(_)) => {
                Item::Array(are_known.len()).encode(&mut whole);
                for is_known in are_known {
                    *is_known &= reader.next()? == Item::Int(1);
                    Item::Int((*is_known).into()).encode(&mut whole);
                }
            }
            (Goal::Size(total), Item::Int(size)) => {
                *total = total.saturating_add(size);
                Item::Int(*total).encode(&mut whole);
            }
            (Goal::Keys { count, encoded }, Item::Array(more)) => {
                *count += more;
                encoded.extend_from_slice(reader.rest());
                if is_last {
                    Item::Array(*count).encode(&mut whole);
                    whole.append(encoded);
                }
            }
            (Goal::Scan, Item::Array(2)) => {
                let Item::Bulk(cursor) = reader.next()? else { return Err(Malformed) };
                let cursor = self.next_cursor(integer(cursor).map_err(|_| Malformed)?)?;
                Item::Array(2).encode(&mut whole);
                Item::Bulk(cursor.to_string().as_bytes()).encode(&mut whole);
                whole.extend_from_slice(reader.rest());
                return Ok(Some(whole));
            }
            _ => return Err(Malformed),
        }
        Ok(is_last.then_some(whole))
    }

    fn next_cursor(&self, within: u64) -> Result<u64, Malformed> {
        if within >> SHARD_CURSOR_BITS != 0 {
            return Err(Malformed);
        }
        let shard = if within == 0 { (self.first + 1) % self.shards } else { self.first };
        Ok(within * self.shards as u64 + shard as u64)
    }
}
