//! Consumer groups, and what they have pending.

use tidemark_command::args::{self, Word};
use tidemark_command::reply::Item;
use tidemark_command::{Args, SHOWN_BYTES, shown};

use super::gather;
use super::id::Id;
use super::layout::{Group, Header, Stream, StreamMut};
use crate::commands::subcommand::{self, Subcommand};
use crate::commands::{Fail, Out, Outcome, SYNTAX, fail};
use crate::data::Key;
use crate::db::Db;
use crate::limits::cost;

/// What decides whether a group can know how far behind it is. It cannot count entries that were
/// deleted from the middle of the stream.
pub struct Extent {
    header: Header,
    first: Id,
}

impl Extent {
    pub fn of(stream: Stream) -> Extent {
        Extent { header: stream.header(), first: stream.first_id().unwrap_or_default() }
    }

    /// Whether an entry has been deleted that is not before this id, nor before the first.
    fn has_gap_from(&self, id: Id) -> bool {
        let Header { len, last_deleted, .. } = self.header;
        len > 0 && last_deleted != Id::MIN && last_deleted >= self.first.max(id)
    }

    /// How many entries were ever added up to this id, if the ends of the stream tell.
    fn count_to(&self, id: Id) -> Option<u64> {
        let Header { len, last, last_deleted, added } = self.header;
        if added == 0 || id == last || (len == 0 && id < last) {
            return Some(added);
        }
        let is_whole = last_deleted == Id::MIN || last_deleted < self.first;
        (is_whole && id < last && id <= self.first)
            .then(|| added.saturating_sub(len) + u64::from(id == self.first))
    }

    /// A group's count once it has read the entry with this id.
    pub fn entries_read_at(&self, id: Id, before: Option<u64>) -> Option<u64> {
        match before {
            Some(read) if !self.has_gap_from(id) => Some(read.saturating_add(1)),
            _ => self.count_to(id),
        }
    }

    pub fn lag(&self, group: Group) -> Option<i64> {
        let known = group.entries_read.filter(|_| !self.has_gap_from(group.last_delivered));
        let read = known.filter(|_| self.header.added > 0).or(self.count_to(group.last_delivered));
        Some(self.header.added.wrapping_sub(read?) as i64)
    }
}

/// The stream, if it has this group.
pub fn with_group<'a>(db: &'a Db, key: Key, group: &[u8]) -> Result<(Stream<'a>, Group), Fail> {
    let stream = Stream::at(db, key)?;
    stream.and_then(|stream| Some((stream, stream.group(group)?))).ok_or_else(|| {
        let (key, group) = (shown(key.name, SHOWN_BYTES), shown(group, SHOWN_BYTES));
        format!("NOGROUP No such key '{key}' or consumer group '{group}'").into()
    })
}

pub fn no_such_group(key: Key, group: &[u8]) -> Fail {
    let (key, group) = (shown(key.name, SHOWN_BYTES), shown(group, SHOWN_BYTES));
    format!("NOGROUP No such consumer group '{group}' for key name '{key}'").into()
}

pub fn xgroup(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    const SUBCOMMANDS: &[Subcommand] = &[
        Subcommand("create", -5, "key group id|$ [MKSTREAM] [ENTRIESREAD n]", create),
        Subcommand("setid", -5, "key group id|$ [ENTRIESREAD n]", set_id),
        Subcommand("destroy", 4, "key group", destroy),
        Subcommand("createconsumer", 5, "key group consumer", create_consumer),
        Subcommand("delconsumer", 5, "key group consumer", delete_consumer),
    ];
    subcommand::run("xgroup", SUBCOMMANDS, db, args, out)
}

const NO_STREAM: Fail = fail(
    "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to \
     use the MKSTREAM option to create an empty stream automatically.",
);

/// `ENTRIESREAD`, and whether there is `MKSTREAM`.
fn options(mut args: Args, name: &str) -> Result<(Option<u64>, bool), Fail> {
    let (mut entries_read, mut may_create) = (None, false);
    while let Some(word) = args.word() {
        match word.get() {
            b"mkstream" if name == "create" => may_create = true,
            b"entriesread" if args.len() > 0 => match args.int()? {
                ..-1 => return Err(fail("ERR value for ENTRIESREAD must be positive or -1")),
                read => entries_read = u64::try_from(read).ok(),
            },
            _ => return Err(subcommand::misused("xgroup", name)),
        }
    }
    Ok((entries_read, may_create))
}

fn create(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group, id) = (db.key(args.bytes()), args.bytes(), args.bytes());
    let (entries_read, may_create) = options(args, "create")?;
    let stream = Stream::at(db, key)?;
    let header = stream.map(Stream::header);
    if header.is_none() && !may_create {
        return Err(NO_STREAM);
    }
    let last_delivered = if id == b"$" { header.unwrap_or_default().last } else { Id::parse(id)? };
    if stream.is_some_and(|stream| stream.group(group).is_some()) {
        return Err(fail("BUSYGROUP Consumer Group name already exists"));
    }
    db.begin_growth()?;
    let mut stream = StreamMut { db, key };
    if header.is_none() {
        stream.set_header(Header::default())?;
    }
    stream.set_group(group, Some(Group { last_delivered, entries_read, pending: 0 }))?;
    Ok(out.ok())
}

fn existing<'a>(db: &'a Db, key: Key, group: &[u8]) -> Result<(Stream<'a>, Group), Fail> {
    let stream = Stream::at(db, key)?.ok_or(NO_STREAM)?;
    Ok((stream, stream.group(group).ok_or_else(|| no_such_group(key, group))?))
}

fn set_id(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, name, id) = (db.key(args.bytes()), args.bytes(), args.bytes());
    let (entries_read, _) = options(args, "setid")?;
    let (stream, group) = existing(db, key, name)?;
    let last_delivered = if id == b"$" { stream.header().last } else { Id::parse_loose(id, 0)? };
    StreamMut { db, key }.set_group(name, Some(Group { last_delivered, entries_read, ..group }))?;
    Ok(out.ok())
}

fn destroy(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group) = (db.key(args.bytes()), args.bytes());
    let stream = Stream::at(db, key)?.ok_or(NO_STREAM)?;
    if stream.group(group).is_none() {
        return Ok(out.int(0));
    }
    StreamMut { db, key }.remove_group(group)?;
    Ok(out.int(1))
}

fn create_consumer(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group, consumer) = (db.key(args.bytes()), args.bytes(), args.bytes());
    let is_new = existing(db, key, group)?.0.consumer(group, consumer).is_none();
    if is_new {
        db.begin_growth()?;
        StreamMut { db, key }.touch_consumer(group, consumer)?;
    }
    Ok(out.int(is_new))
}

fn delete_consumer(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group, consumer) = (db.key(args.bytes()), args.bytes(), args.bytes());
    if existing(db, key, group)?.0.consumer(group, consumer).is_none() {
        return Ok(out.int(0));
    }
    Ok(out.int(StreamMut { db, key }.remove_consumer(group, consumer)? as i64))
}

pub fn xack(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group) = (db.key(args.bytes()), args.bytes());
    if Stream::at(db, key)?.and_then(|stream| stream.group(group)).is_none() {
        return Ok(out.int(0));
    }
    let (mut stream, mut acknowledged) = (StreamMut { db, key }, 0);
    for id in args.map(Id::parse).collect::<Result<Vec<_>, _>>()? {
        stream.db.charge(0)?;
        acknowledged += usize::from(stream.set_pending(group, id, None)?);
    }
    Ok(out.count(acknowledged))
}

pub fn xpending(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group) = (db.key(args.bytes()), args.bytes());
    if args.len() == 0 {
        return summarize(db, key, group, out);
    } else if !(3..=6).contains(&args.len()) {
        return Err(SYNTAX);
    }
    let mut least_idle_ms = 0;
    if Word::new(args.clone().bytes()).get() == b"idle" {
        least_idle_ms = args::int(args.nth(1).unwrap_or_default())?;
    }
    let (start, end, count) = (args.operand()?, args.operand()?, args.int()?.max(0) as usize);
    let ids = Id::parse_start(start)?..=Id::parse_end(end)?;
    let (stream, mut found) = (with_group(db, key, group)?.0, Vec::new());
    for id in stream.pending_ids(group, args.next(), ids) {
        db.charge(4 * cost::VISIT)?;
        if found.len() == count {
            break;
        }
        let Some(pending) = stream.pending(group, id) else { continue };
        let idle_ms = db.now_ms.saturating_sub(pending.delivered_ms).max(0);
        found.extend((idle_ms >= least_idle_ms).then_some((id, pending, idle_ms)));
    }
    let done = out.array(found.len());
    for (id, pending, idle_ms) in found {
        out.array(4);
        id.reply(out);
        out.bulk(&pending.consumer);
        out.int(idle_ms);
        out.int(pending.deliveries as i64);
    }
    Ok(done)
}

fn summarize(db: &Db, key: Key, name: &[u8], out: &mut Out) -> Outcome {
    let (stream, group) = with_group(db, key, name)?;
    out.array(4);
    out.int(group.pending as i64);
    let mut ids = stream.pending_ids(name, None, Id::MIN..=Id::MAX);
    let Some(first) = ids.next() else {
        out.nil();
        out.nil();
        return Ok(out.item(Item::NilArray));
    };
    first.reply(out);
    ids.next_back().unwrap_or(first).reply(out);
    let mut consumers = gather(db, stream.consumers(name))?;
    consumers.retain(|(_, consumer)| consumer.pending > 0);
    let done = out.array(consumers.len());
    for (name, consumer) in consumers {
        out.array(2);
        out.bulk(name);
        out.bulk(itoa::Buffer::new().format(consumer.pending).as_bytes());
    }
    Ok(done)
}
