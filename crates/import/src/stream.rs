//! A stream's entries, counters, groups and pending entries, as the commands that would make them.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::Context;
use redis::Value;

use crate::contents::Contents;
use crate::server::{Fields, Pages, Server, Words, field, parse, words};

/// How far an idle time may be off, beyond the time that it took to read.
const IDLE_TOLERANCE_MS: u64 = 1000;
/// When an entry that `XNACK` gave back counts as delivered, so that any consumer may claim it at once.
/// It is a day after 1970 began, since an idle time must not reach further back by the target's clock.
const GIVEN_BACK_AT_MS: u64 = 24 * 60 * 60 * 1000;

type Id = (u64, u64);

/// When a pending entry was last delivered or claimed, by this machine's clock.
pub struct Delivery {
    claim: Words,
    earliest_ms: u64,
    latest_ms: u64,
}

impl Delivery {
    pub fn matches(&self, other: &Delivery) -> bool {
        self.earliest_ms.max(other.earliest_ms)
            <= self.latest_ms.min(other.latest_ms) + IDLE_TOLERANCE_MS
    }

    /// It errs on the late side, so that nobody takes the entry from its consumer too soon.
    pub fn into_command(self) -> Words {
        [self.claim, words![b"IDLE", now_ms().saturating_sub(self.latest_ms).to_string()]].concat()
    }
}

fn id(text: &str) -> anyhow::Result<Id> {
    let (ms, number) = text.split_once('-').context("a bad stream id")?;
    Ok((ms.parse()?, number.parse()?))
}

fn text((ms, number): Id) -> String {
    format!("{ms}-{number}")
}

/// Redis before 6.2 cannot leave a bound out of a range.
fn after((ms, number): Id) -> Option<Id> {
    number.checked_add(1).map(|number| (ms, number)).or_else(|| Some((ms.checked_add(1)?, 0)))
}

/// Pages through a range of ids. Each item starts with its id, and the rest of it is kept.
fn by_id(
    server: &mut Server,
    page_from: impl Fn(String, String) -> Words,
) -> anyhow::Result<BTreeMap<Id, Vec<Value>>> {
    let (mut all, mut pages, mut next) = (BTreeMap::new(), Pages::new(None), Some((0, 0)));
    while let Some(from) = next {
        let page: Vec<Value> =
            pages.next(server, |count| page_from(text(from), count.to_string()))?;
        let is_full = page.len() == pages.count;
        for item in page {
            let mut item: Vec<Value> = parse(item)?;
            all.insert(id(&parse::<String>(item.remove(0))?)?, item);
        }
        next = all.keys().next_back().filter(|_| is_full).and_then(|&last| after(last));
    }
    Ok(all)
}

/// Idle times are spans at both ends, so this command's own clock serves for them.
fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_millis() as u64
}

/// Redis gives an idle time of -1 for an entry that was given back.
fn delivered_ms(now_ms: u64, idle_ms: i64) -> u64 {
    u64::try_from(idle_ms).map_or(GIVEN_BACK_AT_MS, |idle_ms| now_ms.saturating_sub(idle_ms))
}

/// `info` is the reply to `XINFO STREAM`.
pub fn read(server: &mut Server, key: &[u8], mut info: Fields) -> anyhow::Result<Contents> {
    let entries = by_id(server, |from, count| words![b"XRANGE", key, from, b"+", b"COUNT", count])?;
    let entries = entries.into_iter().map(|(id, mut rest)| Ok((id, Some(parse(rest.remove(0))?))));
    // `None` is an entry that was deleted while it was pending. It must exist to be claimed.
    let mut entries: BTreeMap<Id, Option<Words>> = entries.collect::<anyhow::Result<_>>()?;
    let (mut groups, mut contents) = (Vec::new(), Contents::default());
    let added: Option<u64> = field(&mut info, "entries-added")?;

    for mut group in server.call::<Vec<Fields>>(words![b"XINFO", b"GROUPS", key])? {
        let name: Vec<u8> = field(&mut group, "name")?;
        let delivered: String = field(&mut group, "last-delivered-id")?;
        groups.push(words![b"XGROUP", b"CREATE", key, name, delivered]);
        if let Some(read) = field::<Option<u64>>(&mut group, "entries-read")? {
            // Only Redis lets a group have read more than was added.
            let read = read.min(added.unwrap_or(read)).to_string();
            let set = words![b"XGROUP", b"SETID", key, name, delivered, b"ENTRIESREAD", read];
            contents.counters.push(set);
        }
        for mut consumer in server.call::<Vec<Fields>>(words![b"XINFO", b"CONSUMERS", key, name])? {
            let consumer: Vec<u8> = field(&mut consumer, "name")?;
            // Entries that were given back have no consumer in Redis, and this one in their copies.
            if !consumer.is_empty() {
                groups.push(words![b"XGROUP", b"CREATECONSUMER", key, name, consumer]);
            }
        }
        let pending = |from, count| words![b"XPENDING", key, name, from, b"+", count];
        let (asked_ms, pending, answered_ms) = (now_ms(), by_id(server, pending)?, now_ms());
        for (id, rest) in pending {
            let (consumer, idle_ms, deliveries): (Vec<u8>, i64, u64) = parse(Value::Array(rest))?;
            let claim = words![b"XCLAIM", key, name, consumer, b"0", text(id), b"JUSTID"];
            let force = words![b"FORCE", b"RETRYCOUNT", deliveries.to_string()];
            groups.push([claim.clone(), force].concat());
            // Claiming a deleted entry again would drop it from the group.
            if entries.entry(id).or_default().is_some() {
                let [earliest_ms, latest_ms] =
                    [asked_ms, answered_ms].map(|now_ms| delivered_ms(now_ms, idle_ms));
                contents.deliveries.push(Delivery { claim, earliest_ms, latest_ms });
            }
        }
    }

    let last: String = field(&mut info, "last-generated-id")?;
    if entries.is_empty() {
        // Only a group can make a stream that has never had an entry.
        contents.commands.push(words![b"XGROUP", b"CREATE", key, b"", b"0", b"MKSTREAM"]);
        contents.commands.push(words![b"XGROUP", b"DESTROY", key, b""]);
    }
    // Trimming leaves no trace in the counters, and a deletion does.
    let (mut has_entry, mut last_deleted) = (false, (0, 0));
    for (id, fields) in entries {
        has_entry |= fields.is_some();
        match after(id).filter(|_| !has_entry) {
            _ if fields.is_some() => {}
            Some(next) => groups.push(words![b"XTRIM", key, b"MINID", text(next)]),
            None => {
                groups.push(words![b"XDEL", key, text(id)]);
                last_deleted = id;
            }
        }
        let fields = fields.unwrap_or_else(|| words![b"", b""]);
        contents.commands.push([words![b"XADD", key, text(id)], fields].concat());
    }
    contents.commands.extend(groups);
    contents.commands.push(words![b"XSETID", key, last]);
    if let Some(added) = added {
        let deleted = id(&field::<String>(&mut info, "max-deleted-entry-id")?)?.max(last_deleted);
        let counters = words![b"ENTRIESADDED", added.to_string(), b"MAXDELETEDID", text(deleted)];
        contents.counters.insert(0, [words![b"XSETID", key, last], counters].concat());
    }
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_was_given_back_is_copied_as_idle_for_decades_and_then_matches_its_copy() {
        let read = |idle_ms| {
            let at = delivered_ms(now_ms(), idle_ms);
            Delivery { claim: Words::new(), earliest_ms: at, latest_ms: at }
        };
        let idle_ms: i64 = parse(Value::BulkString(read(-1).into_command().remove(1))).unwrap();
        assert!((50 * 365 * 86_400_000..now_ms() as i64).contains(&idle_ms));
        assert!(read(idle_ms).matches(&read(-1)));
    }
}
