//! `XINFO`.

use tidemark_command::Args;
use tidemark_command::reply::Item;

use super::groups::{Extent, no_such_group};
use super::id::Id;
use super::layout::{Group, Stream};
use super::{RUN_ENTRIES, gather, reply_entries, reply_entry};
use crate::commands::subcommand::{self, Subcommand};
use crate::commands::{Done, NO_SUCH_KEY, Out, Outcome};
use crate::db::Db;
use crate::limits::{Refusal, cost};

const ALL: std::ops::RangeInclusive<Id> = Id::MIN..=Id::MAX;

pub fn xinfo(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    const SUBCOMMANDS: &[Subcommand] = &[
        Subcommand("stream", -3, "key [FULL [COUNT n]]", stream),
        Subcommand("groups", 3, "key", groups),
        Subcommand("consumers", 4, "key group", consumers),
    ];
    subcommand::run("xinfo", SUBCOMMANDS, db, args, out)
}

fn stream(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let stream = Stream::at(db, key)?.ok_or(NO_SUCH_KEY)?;
    let mut is = |word: &[u8]| args.next().map(|arg| arg.eq_ignore_ascii_case(word));
    let full_count = match (is(b"full"), is(b"count"), args.len()) {
        (None, ..) => None,
        (Some(true), None, _) => Some(10),
        (Some(true), Some(true), 1) => Some(usize::try_from(args.int()?).unwrap_or(10)),
        _ => return Err(subcommand::misused("xinfo", "stream")),
    };
    let (header, groups) = (stream.header(), gather(db, stream.groups())?);
    let runs = header.len.div_ceil(RUN_ENTRIES as u64) as i64;
    out.item(Item::Map(if full_count.is_some() { 9 } else { 10 }));
    out.field("length").int(header.len as i64);
    out.field("radix-tree-keys").int(runs);
    out.field("radix-tree-nodes").int(runs + 1);
    header.last.reply(out.field("last-generated-id"));
    header.last_deleted.reply(out.field("max-deleted-entry-id"));
    out.field("entries-added").int(header.added as i64);
    stream.first_id().unwrap_or_default().reply(out.field("recorded-first-entry-id"));
    let Some(count) = full_count.map(|count| if count == 0 { usize::MAX } else { count }) else {
        let done = out.field("groups").count(groups.len());
        let (first, last) = (stream.entries(ALL).next(), stream.entries(ALL).next_back());
        for (name, entry) in [("first-entry", first), ("last-entry", last)] {
            match entry {
                Some((id, fields)) => reply_entry(db, out.field(name), id, Some(fields))?,
                None => _ = out.field(name).nil(),
            }
        }
        return Ok(done);
    };
    reply_entries(db, out.field("entries"), stream.entries(ALL).take(count))?;
    let done = out.field("groups").array(groups.len());
    for (name, group) in groups {
        reply_full_group(db, stream, (name, group), count, out)?;
    }
    Ok(done)
}

fn reply_full_group(
    db: &Db,
    stream: Stream,
    (name, group): (&[u8], Group),
    count: usize,
    out: &mut Out,
) -> Result<(), Refusal> {
    let reply_pending = |out: &mut Out, consumer: Option<&[u8]>, total: u64| {
        let ids = stream.pending_ids(name, consumer, ALL).take(count);
        let all = gather(db, ids.filter_map(|id| Some((id, stream.pending(name, id)?))))?;
        out.field("pel-count").int(total as i64);
        out.field("pending").array(all.len());
        for (id, pending) in all {
            out.array(if consumer.is_some() { 3 } else { 4 });
            id.reply(out);
            consumer.is_none().then(|| out.bulk(&pending.consumer));
            out.int(pending.delivered_ms);
            out.int(pending.deliveries as i64);
        }
        db.charge(10 * cost::VISIT)
    };
    out.item(Item::Map(7));
    out.field("name").bulk(name);
    reply_progress(stream, group, out);
    reply_pending(out, None, group.pending)?;
    let consumers = gather(db, stream.consumers(name))?;
    out.field("consumers").array(consumers.len());
    for (name, consumer) in consumers {
        out.item(Item::Map(4));
        out.field("name").bulk(name);
        out.field("seen-time").int(consumer.seen_ms);
        reply_pending(out, Some(name), consumer.pending)?;
    }
    Ok(())
}

/// Three fields.
fn reply_progress(stream: Stream, group: Group, out: &mut Out) -> Done {
    let known = |count: Option<i64>| count.map_or(Item::Nil, Item::Int);
    group.last_delivered.reply(out.field("last-delivered-id"));
    out.field("entries-read").item(known(group.entries_read.map(|read| read as i64)));
    out.field("lag").item(known(Extent::of(stream).lag(group)))
}

fn groups(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let stream = Stream::at(db, key)?.ok_or(NO_SUCH_KEY)?;
    let groups = gather(db, stream.groups())?;
    let done = out.array(groups.len());
    for (name, group) in groups {
        db.charge(10 * cost::VISIT)?;
        out.item(Item::Map(6));
        out.field("name").bulk(name);
        out.field("consumers").count(gather(db, stream.consumers(name).map(drop))?.len());
        out.field("pending").int(group.pending as i64);
        reply_progress(stream, group, out);
    }
    Ok(done)
}

fn consumers(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group) = (db.key(args.bytes()), args.bytes());
    let stream = Stream::at(db, key)?.ok_or(NO_SUCH_KEY)?;
    stream.group(group).ok_or_else(|| no_such_group(key, group))?;
    let consumers = gather(db, stream.consumers(group))?;
    let done = out.array(consumers.len());
    for (name, consumer) in consumers {
        out.item(Item::Map(3));
        out.field("name").bulk(name);
        out.field("pending").int(consumer.pending as i64);
        out.field("idle").int(db.now_ms.saturating_sub(consumer.seen_ms).max(0));
    }
    Ok(done)
}
