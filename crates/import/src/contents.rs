//! A key's contents, as the commands that would make it. Equal values give equal commands.

use std::collections::BTreeMap;

use anyhow::bail;
use redis::Value;

use crate::server::{PAGE, Pages, Server, Words, parse, words};
use crate::stream::{self, Delivery};

/// A command that adds elements ends once it is this long.
const MAX_COMMAND_BYTES: usize = 1 << 20;
/// A string is written in pieces of this size, since the longest would not fit in one command.
const STRING_PIECE_BYTES: usize = 32 << 20;
/// How far off a deadline may be that was worked out from the time left, or is judged by another clock.
pub const DEADLINE_TOLERANCE_MS: u64 = 2000;
const NO_DEADLINE: i64 = -1;

/// The default is that of a key which does not exist.
#[derive(Default)]
pub struct Contents {
    pub commands: Vec<Words>,
    /// These add a hash's fields that are about to expire.
    expiring_fields: Vec<Words>,
    /// These set a stream's counters. Redis before 7.0 has none.
    pub counters: Vec<Words>,
    pub deliveries: Vec<Delivery>,
    pub deadline_ms: Option<u64>,
    is_deadline_exact: bool,
}

impl Contents {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty() && self.expiring_fields.is_empty()
    }

    /// The commands that make the value, with the fields that are about to expire.
    pub fn value_commands(&self) -> impl Iterator<Item = &Words> {
        self.commands.iter().chain(&self.expiring_fields)
    }

    pub fn field_deadlines(&self) -> BTreeMap<&[u8], u64> {
        let commands = self.value_commands().filter(|it| it[0] == b"HPEXPIREAT");
        let number = |word| str::from_utf8(word).ok()?.parse().ok();
        commands.map(|it| (&it[5][..], number(&it[2]).expect("read_hash wrote it"))).collect()
    }

    /// The name of the command that gives such a value's length.
    pub fn length_command(&self) -> &'static str {
        match self.value_commands().next().map(|it| &it[0][..]) {
            None | Some(b"SET") => "STRLEN",
            Some(b"RPUSH") => "LLEN",
            Some(b"SADD") => "SCARD",
            Some(b"HSET") => "HLEN",
            Some(b"ZADD") => "ZCARD",
            Some(_) => "XLEN",
        }
    }

    pub fn matches(&self, copy: &Contents) -> bool {
        self.expiring_fields == copy.expiring_fields && self.matches_but_for_expiring_fields(copy)
    }

    /// The two ends are read at different times, and have different clocks. So what is about to expire
    /// may be at one of them alone, though nobody writes.
    pub fn matches_but_for_expiry(&self, copy: &Contents, now_ms: u64) -> bool {
        let soon_ms = now_ms + DEADLINE_TOLERANCE_MS;
        let is_soon_gone = |it: &Contents| {
            it.commands.is_empty() || it.deadline_ms.is_some_and(|at| at <= soon_ms)
        };
        (is_soon_gone(self) && is_soon_gone(copy)) || self.matches_but_for_expiring_fields(copy)
    }

    fn matches_but_for_expiring_fields(&self, copy: &Contents) -> bool {
        let is_exact = self.is_deadline_exact && copy.is_deadline_exact;
        let tolerance = if is_exact { 0 } else { DEADLINE_TOLERANCE_MS };
        self.commands == copy.commands
            && self.counters.iter().all(|counter| copy.counters.contains(counter))
            && self.deliveries.iter().zip(&copy.deliveries).all(|(it, copy)| it.matches(copy))
            && match (self.deadline_ms, copy.deadline_ms) {
                (Some(ours), Some(theirs)) => ours.abs_diff(theirs) <= tolerance,
                (ours, theirs) => ours == theirs,
            }
    }

    /// How many commands [`into_commands`](Self::into_commands) gives.
    pub fn command_count(&self) -> usize {
        1 + self.commands.len()
            + self.expiring_fields.len()
            + self.counters.len()
            + self.deliveries.len()
            + usize::from(self.deadline_ms.is_some())
    }

    /// Replaces whatever the key holds. An idle time is worked out when its command is taken.
    pub fn into_commands(self, key: &[u8]) -> impl Iterator<Item = Words> {
        let deadline = self.deadline_ms.map(|at| words![b"PEXPIREAT", key, at.to_string()]);
        [vec![words![b"DEL", key]], self.commands, self.expiring_fields, self.counters]
            .into_iter()
            .flatten()
            .chain(self.deliveries.into_iter().map(Delivery::into_command))
            .chain(deadline)
    }
}

/// Reads many keys in a few round trips. Only large values take more. A field is about to expire if
/// its deadline is no later than `soon_ms`. That and all deadlines are in the target's time.
pub fn read(
    server: &mut Server,
    keys: &[Vec<u8>],
    soon_ms: u64,
) -> anyhow::Result<Vec<anyhow::Result<Contents>>> {
    let is_deadline_exact = server.has_exact_deadlines;
    let ask_deadline = if is_deadline_exact { "PEXPIRETIME" } else { "PTTL" };
    let kinds = server.pipeline(keys.iter().map(|key| words![b"TYPE", key]))?;
    let kinds: Vec<anyhow::Result<String>> = kinds.into_iter().map(parse).collect();
    let questions = keys.iter().zip(&kinds).flat_map(|(key, kind)| {
        [first_page(kind.as_deref().unwrap_or("none"), key), words![ask_deadline, key]]
    });
    let mut replies = server.pipeline(questions)?.into_iter();
    let (clock, now_ms) = (server.clock, server.clock.now_ms());
    let to_target = |it| if is_deadline_exact { clock.to_target(it) } else { now_ms + it };

    let found = |(key, kind): (&Vec<u8>, anyhow::Result<String>)| {
        let (page, deadline) = replies.next().zip(replies.next()).expect("two for each key");
        let (kind, deadline) = (kind?, parse::<i64>(deadline)?);
        if kind == "none" || deadline == -2 {
            return Ok(Contents::default());
        }
        let deadline_ms = u64::try_from(deadline).ok().map(to_target);
        match read_value(server, &kind, key, page, soon_ms) {
            Ok(value) => Ok(Contents { deadline_ms, is_deadline_exact, ..value }),
            // A stream that expires while it is read gives errors.
            Err(_) if deadline_ms.is_some() && !server.call::<bool>(words![b"EXISTS", key])? => {
                Ok(Contents::default())
            }
            Err(error) => Err(error),
        }
    };
    Ok(keys.iter().zip(kinds).map(found).collect())
}

fn first_page(kind: &str, key: &[u8]) -> Words {
    match kind {
        "string" => words![b"GET", key],
        "list" => list_page(key, 0, PAGE),
        "hash" => scan_page("HSCAN", key, 0, PAGE),
        "set" => scan_page("SSCAN", key, 0, PAGE),
        "zset" => scan_page("ZSCAN", key, 0, PAGE),
        "stream" => words![b"XINFO", b"STREAM", key],
        _ => words![b"EXISTS", key],
    }
}

fn list_page(key: &[u8], from: usize, count: usize) -> Words {
    words![b"LRANGE", key, from.to_string(), (from + count - 1).to_string()]
}

fn scan_page(command: &str, key: &[u8], cursor: u64, count: usize) -> Words {
    words![command, key, cursor.to_string(), b"COUNT", count.to_string()]
}

fn read_value(
    server: &mut Server,
    kind: &str,
    key: &[u8],
    page: Value,
    soon_ms: u64,
) -> anyhow::Result<Contents> {
    let commands = match kind {
        "string" => {
            let value: Option<Vec<u8>> = parse(page)?;
            value.map_or_else(Vec::new, |value| setting(key, &value))
        }
        "list" => {
            let (mut elements, mut pages) = (Words::new(), Pages::new(Some(page)));
            loop {
                let from = elements.len();
                elements.extend(pages.next::<Words>(server, |count| list_page(key, from, count))?);
                if elements.len() < from + pages.count {
                    break;
                }
            }
            adding("RPUSH", key, elements.into_iter().map(|element| vec![element]))
        }
        "set" => {
            let members = scan(server, "SSCAN", key, page, 1)?;
            adding("SADD", key, members.into_keys().map(|member| vec![member]))
        }
        "hash" => return read_hash(server, key, page, soon_ms),
        "zset" => {
            // Servers spell one score in different ways.
            let scored = |(member, score): (_, Vec<u8>)| {
                let score: f64 = str::from_utf8(&score)?.parse()?;
                Ok(vec![format!("{:?}", score + 0.0).into_bytes(), member])
            };
            let members = scan(server, "ZSCAN", key, page, 2)?.into_iter().map(scored);
            adding("ZADD", key, members.collect::<anyhow::Result<Vec<_>>>()?)
        }
        "stream" => return stream::read(server, key, parse(page)?),
        other => bail!("Tidemark has no type {other}"),
    };
    Ok(Contents { commands, ..Contents::default() })
}

/// Each name, with its value if `width` is 2. A scan may give a name twice, and in any order.
fn scan(
    server: &mut Server,
    command: &str,
    key: &[u8],
    page: Value,
    width: usize,
) -> anyhow::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let (mut all, mut pages, mut cursor) = (BTreeMap::new(), Pages::new(Some(page)), 0);
    loop {
        let items: Words;
        (cursor, items) = pages.next(server, |count| scan_page(command, key, cursor, count))?;
        let mut items = items.into_iter();
        while let Some(name) = items.next() {
            all.insert(
                name,
                if width == 2 { items.next().unwrap_or_default() } else { Vec::new() },
            );
        }
        if cursor == 0 {
            return Ok(all);
        }
    }
}

fn read_hash(
    server: &mut Server,
    key: &[u8],
    page: Value,
    soon_ms: u64,
) -> anyhow::Result<Contents> {
    let fields = scan(server, "HSCAN", key, page, 2)?;
    let deadlines = field_deadlines(server, key, fields.keys().cloned().collect())?;
    // A field that has gone since it was read has -2.
    let fields = fields.into_iter().zip(deadlines).filter(|&(_, at)| at >= NO_DEADLINE);
    let (expiring, lasting) = fields.partition(|(_, at)| (0..=soon_ms as i64).contains(at));
    let [expiring_fields, commands] = [expiring, lasting].map(|fields: Vec<_>| {
        let timed = fields.iter().filter(|&&(_, at)| at != NO_DEADLINE);
        let expire = |((field, _), at): &((Vec<u8>, _), i64)| {
            words![b"HPEXPIREAT", key, at.to_string(), b"FIELDS", b"1", field]
        };
        let deadlines: Vec<Words> = timed.map(expire).collect();
        let pairs = fields.into_iter().map(|((field, value), _)| vec![field, value]);
        adding("HSET", key, pairs).into_iter().chain(deadlines).collect()
    });
    Ok(Contents { commands, expiring_fields, ..Contents::default() })
}

fn field_deadlines(server: &mut Server, key: &[u8], fields: Words) -> anyhow::Result<Vec<i64>> {
    if !server.has_field_deadlines {
        return Ok(vec![NO_DEADLINE; fields.len()]);
    }
    let mut deadlines = Vec::new();
    for fields in fields.chunks(PAGE) {
        let head = words![b"HPEXPIRETIME", key, b"FIELDS", fields.len().to_string()];
        deadlines.extend(server.call::<Vec<i64>>([&head, fields].concat())?);
    }
    let to_target = |at| u64::try_from(at).map_or(at, |at| server.clock.to_target(at) as i64);
    Ok(deadlines.into_iter().map(to_target).collect())
}

fn setting(key: &[u8], value: &[u8]) -> Vec<Words> {
    let mut pieces = value.chunks(STRING_PIECE_BYTES);
    let set = words![b"SET", key, pieces.next().unwrap_or_default()];
    [set].into_iter().chain(pieces.map(|piece| words![b"APPEND", key, piece])).collect()
}

/// Commands of a bounded size that add these elements, each of a word or two.
fn adding(command: &str, key: &[u8], elements: impl IntoIterator<Item = Words>) -> Vec<Words> {
    let (mut commands, mut bytes) = (Vec::<Words>::new(), 0);
    for element in elements {
        if commands.last().is_none_or(|last| last.len() > PAGE || bytes > MAX_COMMAND_BYTES) {
            commands.push(words![command, key]);
            bytes = 0;
        }
        bytes += element.iter().map(Vec::len).sum::<usize>();
        commands.last_mut().expect("one was pushed").extend(element);
    }
    commands
}
