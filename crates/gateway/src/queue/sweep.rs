//! Commands about the whole keyspace. They see no single moment, and are not atomic.
//!
//! On the session port they visit shards one after another, and each visit is an operation of the
//! connection's session. As plain commands they go to every shard at once, unless they load or
//! remove scripts.
//!
//! A cluster client asks every worker. The [oldest master](crate::thread::Rank) answers for all the keys, and
//! each gives its own shards' statistics.

use tidemark_command::catalog::Catalog;
use tidemark_command::encode_command;
use tidemark_command::reply::{Item, Malformed, Reader};
use tidemark_dpr::{ShardId, Time};

use super::tally::Tally;
use crate::command::{Keyword, Refusal, changes_code, integer, library_outline};
use crate::thread::{Rank, Sources, Turn};

/// A `SCAN` cursor is a shard's own cursor, in this many bits, with the shard above it. Some clients
/// keep the whole in a double. The most shards leave 39 bits, enough for a billion keys in each.
fn shard_cursor_bits(shards: usize) -> u32 {
    (f64::MANTISSA_DIGITS - shards.next_power_of_two().ilog2()).min(48)
}

pub struct Sweep {
    goal: Goal,
    command: Vec<u8>,
    /// In the order of its visits. A scan visits only the first, and its cursor may name the second.
    route: Vec<ShardId>,
    visited: usize,
    /// Of the whole cluster.
    shards: usize,
    /// For all of its visits together.
    pub due: Time,
    /// How many operations the session had issued before the first visit.
    pub issued_before: u64,
}

#[derive(Default)]
struct FunctionChange {
    command: Vec<u8>,
    /// For a load, the library's first line and its length. Each shard fails unless it has room for that.
    outline: Vec<Vec<u8>>,
    /// A cluster client repeats it at every worker.
    may_repeat: bool,
}

enum Goal {
    Size(i64),
    /// The same change on each shard, with the same reply.
    Write,
    /// A change to the functions first finds the newest that any shard has.
    FindFunctions {
        change: FunctionChange,
        version: u64,
        /// Those functions, unless they are shard 0's.
        newer: Option<Vec<u8>>,
    },
    /// Shard 0 is given them.
    CatchUp(FunctionChange),
    /// It makes the change, and so orders all such changes.
    ChangeFunctions {
        may_repeat: bool,
    },
    /// It then gives all the functions, with a version. This holds the reply to the change.
    ExportFunctions(Vec<u8>),
    /// Each other shard takes them, unless it has newer ones.
    AdoptFunctions(Vec<u8>),
    /// For each of some scripts, whether this gateway has it, and whether all shards so far do.
    Scripts(Vec<(bool, bool)>),
    /// Shard 0 answers for all.
    AskFirst,
    Keys {
        count: usize,
        encoded: Vec<u8>,
    },
    RandomKey,
    Scan,
    Tally(Tally),
    /// Each shard gives the same reply, and changes no data.
    Same,
}

impl Sweep {
    pub fn plan(turn: &mut Turn, encoded: &[u8], args: &[&[u8]]) -> Result<Sweep, Refusal> {
        let (shards, mut command) = (turn.view().settings.shards, encoded.to_vec());
        let all = || ShardId::all(shards).collect::<Vec<_>>();
        let is_own = |&shard: &ShardId| {
            turn.home.is_none_or(|it| it.worker == turn.view().layout.owner(shard))
        };
        let own = || ShardId::all(shards).filter(is_own).collect::<Vec<_>>();
        let (rank, all_if) = (turn.rank(), |is_so| if is_so { all() } else { Vec::new() });
        let (goal, route) = match Keyword::of(args[0]).bytes() {
            b"DBSIZE" => (Goal::Size(0), all_if(rank.counts()?)),
            // A client may not know the oldest master, and a second flush hides nothing.
            b"FLUSHALL" | b"FLUSHDB" => (Goal::Write, all()),
            b"FUNCTION" if changes_code(args[1]) => {
                let may_repeat = turn.home.is_some();
                if may_repeat && args.len() == 3 && args[1].eq_ignore_ascii_case(b"LOAD") {
                    command.clear();
                    encode_command(&mut command, &[args[0], args[1], b"\0again", args[2]]);
                }
                let outline = library_outline(args);
                let change =
                    FunctionChange { command: std::mem::take(&mut command), outline, may_repeat };
                encode_command(&mut command, &[b"FUNCTION", b"EXPORT"]);
                (Goal::FindFunctions { change, version: 0, newer: None }, all())
            }
            b"SCRIPT" if changes_code(args[1]) => {
                if args[1].eq_ignore_ascii_case(b"FLUSH") {
                    *turn.sources = Sources::default();
                }
                (Goal::Write, all())
            }
            b"SCRIPT" if args[1].eq_ignore_ascii_case(b"EXISTS") => {
                let known = args[2..].iter().map(|sha| (turn.sources.get(sha).is_some(), true));
                (Goal::Scripts(known.collect()), all())
            }
            b"FUNCTION" | b"SCRIPT" => (Goal::AskFirst, all()),
            b"KEYS" => (Goal::Keys { count: 0, encoded: Vec::new() }, all_if(rank.counts()?)),
            b"SLOWLOG" => match Keyword::of(args[1]).bytes() {
                b"GET" => (Goal::Tally(Tally::highest(args.get(2))), own()),
                b"LEN" => (Goal::Size(0), own()),
                b"RESET" => (Goal::Same, own()),
                _ => (Goal::AskFirst, all()),
            },
            b"HOTKEYS" => (Goal::Tally(Tally::highest(args.get(1))), own()),
            b"COMMANDSTATS" if args.len() > 1 => (Goal::Same, own()),
            b"COMMANDSTATS" => (Goal::Tally(Tally::Calls(Default::default())), own()),
            b"RANDOMKEY" => {
                let scattered = turn.now.time.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
                let mut route = all();
                let first = scattered as usize % route.len();
                route.rotate_left(first);
                (Goal::RandomKey, route)
            }
            b"SCAN" => {
                let bits = shard_cursor_bits(shards);
                let split = |cursor: u64| (cursor >> bits, cursor % (1 << bits));
                let cursor = integer(args[1]).ok().map(split);
                let cursor = cursor.filter(|&(shard, _)| shard < shards as u64);
                let (shard, within) = cursor.ok_or_else(|| Refusal::other("invalid cursor"))?;
                let within = within.to_string();
                command.clear();
                encode_command(&mut command, &[&[args[0], within.as_bytes()], &args[2..]].concat());
                // A scan that has begun goes on, wherever that was.
                let mut route = all_if(rank != Rank::Other || args[1] != b"0");
                route.retain(|later| u64::from(later.0) >= shard);
                route.truncate(2);
                (Goal::Scan, route)
            }
            _ => return Err(Refusal::other("this command is only for native clients")),
        };
        Ok(Sweep { goal, command, route, visited: 0, shards, due: turn.deadline, issued_before: 0 })
    }

    /// Its reply, if it has no shard to visit.
    pub fn reply_without_shards(&self) -> Option<Vec<u8>> {
        let mut reply = Vec::new();
        let items: &[_] = match &self.goal {
            _ if !self.route.is_empty() => return None,
            Goal::Size(_) => &[Item::Int(0)],
            Goal::Keys { .. } => &[Item::Array(0)],
            Goal::RandomKey => &[Item::Nil],
            Goal::Scan => &[Item::Array(2), Item::Bulk(b"0"), Item::Array(0)],
            Goal::Tally(tally) => {
                tally.encode(&mut reply);
                &[]
            }
            _ => &[Item::Status("OK")],
        };
        items.iter().for_each(|item| item.encode(&mut reply));
        Some(reply)
    }

    pub fn held_bytes(&self) -> usize {
        match &self.goal {
            Goal::Keys { encoded, .. } => self.command.capacity() + encoded.capacity(),
            _ => self.command.capacity() + self.awaited_change().map_or(0, |it| it.command.len()),
        }
    }

    pub fn command(&self) -> &[u8] {
        &self.command
    }

    pub fn is_write(&self) -> bool {
        use Goal::{AdoptFunctions, ChangeFunctions, ExportFunctions, Write};
        matches!(self.goal, Write | ChangeFunctions { .. } | ExportFunctions(_) | AdoptFunctions(_))
            || self.awaited_change().is_some()
    }

    /// The change that it will make once shard 0 has the newest functions.
    fn awaited_change(&self) -> Option<&FunctionChange> {
        match &self.goal {
            Goal::FindFunctions { change, .. } | Goal::CatchUp(change) => Some(change),
            _ => None,
        }
    }

    fn set_command(&mut self, words: &[&[u8]]) {
        self.command.clear();
        encode_command(&mut self.command, words);
    }

    fn begin_change(&mut self, FunctionChange { command, may_repeat, .. }: FunctionChange) {
        (self.goal, self.command, self.visited) =
            (Goal::ChangeFunctions { may_repeat }, command, 0);
    }

    pub fn has_written(&self) -> bool {
        (self.is_write() && self.visited > 0 && self.awaited_change().is_none())
            || matches!(self.goal, Goal::ExportFunctions(_))
    }

    /// Those that it has yet to visit, in order.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        let visits = if let Goal::Scan | Goal::AskFirst = self.goal { 1 } else { usize::MAX };
        self.route.iter().copied().take(visits).skip(self.visited)
    }

    /// Takes one shard's reply, and gives the whole command's once that is known.
    pub fn absorb(&mut self, reply: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        self.visited += 1;
        let is_last = self.visited == self.route.len();
        let (mut reader, mut whole) = (Reader::new(reply), Vec::new());
        match (&mut self.goal, reader.next()?) {
            (Goal::FindFunctions { change, version, newer }, Item::Bulk(functions)) => {
                if Catalog(functions).version() > *version {
                    *version = Catalog(functions).version();
                    *newer = (self.visited > 1).then(|| functions.to_vec());
                }
                if !is_last {
                    let known = version.to_string();
                    let mut words = vec![&b"FUNCTION"[..], b"EXPORT", known.as_bytes()];
                    let outline = change.outline.clone();
                    words.extend(outline.iter().map(Vec::as_slice));
                    self.set_command(&words);
                } else if let Some(newer) = newer.take() {
                    (self.goal, self.visited) = (Goal::CatchUp(std::mem::take(change)), 0);
                    self.set_command(&[b"FUNCTION", b"ADOPT", &newer]);
                } else {
                    let change = std::mem::take(change);
                    self.begin_change(change);
                }
                return Ok(None);
            }
            (Goal::CatchUp(change), Item::Status(_)) => {
                let change = std::mem::take(change);
                self.begin_change(change);
                return Ok(None);
            }
            // Even one that failed is followed by the rest, since it may repeat one that was cut short.
            (&mut Goal::ChangeFunctions { may_repeat }, item) => {
                match item {
                    Item::Error("ERR Library not found") if may_repeat => {
                        Item::Status("OK").encode(&mut whole)
                    }
                    _ => whole = reply.to_vec(),
                }
                (self.goal, self.visited) = (Goal::ExportFunctions(whole), 0);
                self.set_command(&[b"FUNCTION", b"EXPORT"]);
                return Ok(None);
            }
            (Goal::ExportFunctions(outcome), Item::Bulk(functions)) => {
                whole = std::mem::take(outcome);
                self.goal = Goal::AdoptFunctions(whole.clone());
                self.set_command(&[b"FUNCTION", b"ADOPT", functions]);
            }
            (Goal::AskFirst, _) | (_, Item::Error(_)) | (Goal::RandomKey, Item::Bulk(_)) => {
                return Ok(Some(reply.to_vec()));
            }
            (Goal::AdoptFunctions(outcome), _) => whole.clone_from(outcome),
            (Goal::Scripts(known), Item::Array(_)) => {
                Item::Array(known.len()).encode(&mut whole);
                for (is_here, is_everywhere) in known {
                    *is_everywhere &= reader.next()? == Item::Int(1);
                    Item::Int((*is_here || *is_everywhere).into()).encode(&mut whole);
                }
            }
            (Goal::Write | Goal::Same | Goal::RandomKey, item) => item.encode(&mut whole),
            (Goal::Tally(tally), Item::Array(count)) => {
                tally.add(count, &mut reader)?;
                if is_last {
                    tally.encode(&mut whole);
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
        let bits = shard_cursor_bits(self.shards);
        if within >> bits != 0 {
            return Err(Malformed);
        }
        let shard = self.route.get(usize::from(within == 0)).map_or(0, |shard| shard.0);
        Ok(u64::from(shard) << bits | within)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_exact_as_a_double() {
        for shards in [1, 32, 33, 128, 1000, 16_384] {
            let (goal, command, route) = (Goal::Scan, Vec::new(), vec![ShardId(shards as u16 - 1)]);
            let sweep =
                Sweep { goal, command, route, visited: 0, shards, due: Time(0), issued_before: 0 };
            assert!(sweep.next_cursor((1 << 39) - 1).unwrap() < 1 << 53, "{shards} shards");
        }
    }
}
