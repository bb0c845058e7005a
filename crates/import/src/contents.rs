//! A key's contents, as the commands that would make it. Equal values give equal commands.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::bail;
use redis::Value;

use crate::server::{PAGE, Pages, Server, Words, parse, words};
use crate::stream;

/// A command that adds elements ends once it is this long.
const MAX_COMMAND_BYTES: usize = 1 << 20;
/// A string is written in pieces of this size, since the longest would not fit in one command.
const STRING_PIECE_BYTES: usize = 32 << 20;
/// How far off a deadline may be that was worked out from the time left.
const DEADLINE_TOLERANCE_MS: u64 = 2000;

pub enum Found {
    Nothing,
    Contents(Contents),
    Unreadable(String),
}

#[derive(Default)]
pub struct Contents {
    pub commands: Vec<Words>,
    /// These set what changes by itself, such as idle times, so they are not compared.
    pub afterwards: Vec<Words>,
    deadline_ms: Option<u64>,
    is_deadline_exact: bool,
}

impl Contents {
    pub fn matches(&self, other: &Contents) -> bool {
        let is_exact = self.is_deadline_exact && other.is_deadline_exact;
        let tolerance = if is_exact { 0 } else { DEADLINE_TOLERANCE_MS };
        self.commands == other.commands
            && match (self.deadline_ms, other.deadline_ms) {
                (Some(ours), Some(theirs)) => ours.abs_diff(theirs) <= tolerance,
                (ours, theirs) => ours == theirs,
            }
    }

    /// Replaces whatever the key holds.
    pub fn into_commands(self, key: &[u8]) -> Vec<Words> {
        let deadline = self.deadline_ms.map(|at| words![b"PEXPIREAT", key, at.to_string()]);
        let commands = [words![b"DEL", key]].into_iter().chain(self.commands);
        commands.chain(self.afterwards).chain(deadline).collect()
    }
}

/// Reads many keys in a few round trips. Only large values take more.
pub fn read(server: &mut Server, keys: &[Vec<u8>]) -> anyhow::Result<Vec<Found>> {
    let is_deadline_exact = server.has_exact_deadlines;
    let ask_deadline = if is_deadline_exact { "PEXPIRETIME" } else { "PTTL" };
    let kinds = server.pipeline(keys.iter().map(|key| words![b"TYPE", key]))?;
    let kinds: Vec<anyhow::Result<String>> = kinds.into_iter().map(parse).collect();
    let questions = keys.iter().zip(&kinds).flat_map(|(key, kind)| {
        [first_page(kind.as_deref().unwrap_or("none"), key), words![ask_deadline, key]]
    });
    let mut replies = server.pipeline(questions)?.into_iter();
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;

    let found = |(key, kind): (&Vec<u8>, anyhow::Result<String>)| {
        let (page, deadline) = replies.next().zip(replies.next()).expect("two for each key");
        let outcome = kind.and_then(|kind| {
            let deadline: i64 = parse(deadline)?;
            if kind == "none" || deadline == -2 {
                return Ok(None);
            }
            let base_ms = if is_deadline_exact { 0 } else { now_ms };
            let deadline_ms = u64::try_from(deadline).ok().map(|it| base_ms + it);
            let value = read_value(server, &kind, key, page)?;
            Ok(Some(Contents { deadline_ms, is_deadline_exact, ..value }))
        });
        match outcome {
            Ok(contents) => contents.map_or(Found::Nothing, Found::Contents),
            Err(error) => Found::Unreadable(format!("{error:#}")),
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
        "hash" => {
            let fields = scan(server, "HSCAN", key, page, 2)?;
            let deadlines = field_deadlines(server, key, fields.keys())?;
            let pairs = fields.into_iter().map(|(field, value)| vec![field, value]);
            [adding("HSET", key, pairs), deadlines].concat()
        }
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

/// The commands that give a hash's fields their deadlines.
fn field_deadlines<'a>(
    server: &mut Server,
    key: &[u8],
    fields: impl Iterator<Item = &'a Vec<u8>>,
) -> anyhow::Result<Vec<Words>> {
    let fields: Vec<_> = fields.filter(|_| server.has_field_deadlines).cloned().collect();
    let mut commands = Vec::new();
    for fields in fields.chunks(PAGE) {
        let head = words![b"HPEXPIRETIME", key, b"FIELDS", fields.len().to_string()];
        let deadlines: Vec<i64> = server.call([&head, fields].concat())?;
        for (field, at) in fields.iter().zip(deadlines) {
            match at {
                -1 => {}
                // It has gone since it was read.
                ..0 => commands.push(words![b"HDEL", key, field]),
                _ => commands.push(words![
                    b"HPEXPIREAT",
                    key,
                    at.to_string(),
                    b"FIELDS",
                    b"1",
                    field
                ]),
            }
        }
    }
    Ok(commands)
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
