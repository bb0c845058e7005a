//! Streams: adding, reading and removing entries. Consumer groups are in `groups` and `claims`.

mod claims;
mod groups;
mod id;
mod info;
mod layout;
mod read;
pub mod waiting;

use std::ops::RangeInclusive;

use tidemark_command::args::{self, Word};
use tidemark_command::reply::Item;
use tidemark_command::{Args, CommandWriter, Keys, words_of};

use self::id::Id;
use self::layout::{Header, STEP_WORK, Stream, StreamMut};
use super::{
    Done, Fail, Family, NO_SUCH_KEY, Out, Outcome, SYNTAX, fail, grow, read, write, wrong_arity,
};
use crate::db::Db;
use crate::limits::{Refusal, cost};

pub const FAMILY: Family = Family {
    title: "Streams",
    commands: &[
        grow("xadd", -5, xadd)
            .doc(
                "key [NOMKSTREAM] [MAXLEN|MINID [=|~] threshold [LIMIT n]] *|id (field value)…",
                "Appends an entry.",
            )
            .differs("After a rollback, `*` may give an id again that a lost entry had."),
        write("xtrim", -4, xtrim)
            .doc("key MAXLEN|MINID [=|~] threshold [LIMIT n]", "Removes the oldest entries.")
            .differs("With `~`, entries go a hundred at a time, whatever their size."),
        write("xdel", -3, xdel).doc("key id…", "Removes entries."),
        read("xlen", 2, xlen).doc("key", "Counts entries."),
        read("xrange", -4, |db, args, out| xrange(db, args, out, false))
            .doc("key start end [COUNT n]", "Returns a range of entries."),
        read("xrevrange", -4, |db, args, out| xrange(db, args, out, true))
            .doc("key end start [COUNT n]", "The same, newest first."),
        read("xread", -4, read::xread).keys(Keys::Streams).doc(
            "[COUNT n] [BLOCK milliseconds] STREAMS key… id…",
            "Returns the entries after an id.",
        ),
        write("xsetid", -3, xsetid)
            .doc("key id [ENTRIESADDED n] [MAXDELETEDID id]", "Sets a stream's last id."),
        write("xgroup", -2, groups::xgroup).keys(Keys::Second).doc(
            "CREATE|SETID|DESTROY|CREATECONSUMER|DELCONSUMER key group …",
            "Manages consumer groups.",
        ).differs("`DELCONSUMER` is too much work if the consumer has half a million entries pending, unless no other has any."),
        write("xreadgroup", -7, read::xreadgroup).keys(Keys::Streams).doc(
            "GROUP group consumer [COUNT n] [BLOCK milliseconds] [NOACK] STREAMS key… id…",
            "Delivers entries to one consumer of a group.",
        ),
        write("xack", -4, groups::xack).doc("key group id…", "Acknowledges delivered entries."),
        read("xpending", -3, groups::xpending).doc(
            "key group [[IDLE milliseconds] start end count [consumer]]",
            "Lists what is delivered and not acknowledged.",
        ),
        write("xclaim", -6, claims::xclaim).doc(
            "key group consumer min-idle id… [IDLE ms] [TIME ms] [RETRYCOUNT n] [FORCE] [JUSTID] \
             [LASTID id]",
            "Gives pending entries to another consumer.",
        ),
        write("xautoclaim", -6, claims::xautoclaim).doc(
            "key group consumer min-idle start [COUNT n] [JUSTID]",
            "Finds idle pending entries, and claims them.",
        ),
        read("xinfo", -2, info::xinfo)
            .keys(Keys::Second)
            .doc(
                "STREAM key [FULL [COUNT n]]|GROUPS key|CONSUMERS key group",
                "Describes a stream, its groups or their consumers.",
            )
            .differs("The figures about a radix tree are estimates, for there is none."),
    ],
};

/// Redis keeps this many entries together, and an approximate trim removes only whole runs.
const RUN_ENTRIES: usize = 100;

#[derive(Clone, Copy)]
enum Threshold {
    MaxLen(u64),
    MinId(Id),
}

/// The options of `XADD` and `XTRIM`.
#[derive(Default)]
struct Trim {
    threshold: Option<Threshold>,
    is_approximate: bool,
    limit: Option<usize>,
}

impl Trim {
    /// Returns whether the word was one of its options.
    fn parse(&mut self, word: &Word, args: &mut Args) -> Result<bool, Fail> {
        let count = |args: &mut Args, name| {
            let negative = |_| Fail::from(format!("ERR The {name} argument must be >= 0."));
            usize::try_from(args.int()?).map_err(negative)
        };
        match word.get() {
            _ if args.len() == 0 => return Ok(false),
            b"limit" => self.limit = Some(count(args, "LIMIT")?),
            b"maxlen" | b"minid" if self.threshold.is_some() => {
                return Err(fail(
                    "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                ));
            }
            name @ (b"maxlen" | b"minid") => {
                if args.len() >= 2 && matches!(args.clone().bytes(), b"~" | b"=") {
                    self.is_approximate = args.bytes() == b"~";
                }
                self.threshold = Some(match name {
                    b"maxlen" => Threshold::MaxLen(count(args, "MAXLEN")? as u64),
                    _ => Threshold::MinId(Id::parse(args.bytes())?),
                });
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn check(&self, is_required: bool) -> Result<(), Fail> {
        let wrong = match (self.threshold, self.limit) {
            (None, Some(1..)) => "LIMIT cannot be used without specifying a trimming strategy",
            (None, _) if is_required => "XTRIM must be called with a trimming strategy",
            (_, Some(_)) if !self.is_approximate => {
                "LIMIT cannot be used without the special ~ option"
            }
            _ => return Ok(()),
        };
        Err(format!("ERR syntax error, {wrong}").into())
    }

    /// Removes entries, and returns how many. The caller writes the header.
    fn apply(&self, stream: &mut StreamMut, header: &mut Header) -> Result<usize, Refusal> {
        let limit = self.limit.unwrap_or(if self.is_approximate { 100 * RUN_ENTRIES } else { 0 });
        let (last, excess) = match self.threshold {
            Some(Threshold::MaxLen(len)) => (Id::MAX, header.len.saturating_sub(len) as usize),
            Some(Threshold::MinId(Id(first @ 1..))) => (Id(first - 1), usize::MAX),
            _ => return Ok(0),
        };
        let begun = header.added.wrapping_sub(header.len) as usize % RUN_ENTRIES;
        let whole_runs = |count: usize| match self.is_approximate && (count as u64) < header.len {
            true => count.saturating_sub((begun + count) % RUN_ENTRIES),
            false => count,
        };
        let most = whole_runs(if limit == 0 { excess } else { excess.min(limit) });
        // The most entries that may go together, and the last of them.
        let mut removed = None;
        for ((id, _), count) in stream.read().entries(Id::MIN..=last).take(most).zip(1..) {
            stream.db.charge(STEP_WORK)?;
            if whole_runs(count) == count {
                removed = Some((count, id));
            }
        }
        let Some((count, last)) = removed else { return Ok(0) };
        stream.remove_entries_to(last, count)?;
        header.len = header.len.saturating_sub(count as u64);
        Ok(count)
    }
}

/// Pays for each step of a walk.
fn gather<T>(db: &Db, walk: impl Iterator<Item = T>) -> Result<Vec<T>, Refusal> {
    walk.map(|item| db.charge(cost::VISIT + size_of::<T>()).map(|()| item)).collect()
}

/// An id to add an entry with.
enum NewId {
    Automatic,
    /// `ms-*`.
    InMillisecond(u64),
    Given(Id),
}

impl NewId {
    fn parse(text: &[u8]) -> Result<NewId, Fail> {
        Ok(match text.strip_suffix(b"-*").filter(|ms| !ms.contains(&b'-')) {
            _ if text == b"*" => NewId::Automatic,
            Some(ms) => NewId::InMillisecond(Id::parse(ms)?.ms()),
            None => NewId::Given(Id::parse(text)?),
        })
    }

    fn after(&self, last: Id, now_ms: i64) -> Result<Id, Fail> {
        let next = last.next().ok_or(fail(
            "ERR The stream has exhausted the last possible ID, unable to add more items",
        ))?;
        let id = match *self {
            NewId::Automatic => Some(next.max(Id::new(now_ms as u64, 0))),
            NewId::InMillisecond(ms) => Some(next.max(Id::new(ms, 0))).filter(|id| id.ms() == ms),
            NewId::Given(id) => Some(id).filter(|&id| id > last),
        };
        id.ok_or(fail(
            "ERR The ID specified in XADD is equal or smaller than the target stream top item",
        ))
    }
}

fn xadd(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, mut trim, mut may_create) = (db.key(args.bytes()), Trim::default(), true);
    let id = loop {
        let Some(arg) = args.next() else { break NewId::Automatic };
        let word = Word::new(arg);
        if word.get() == b"nomkstream" {
            may_create = false;
        } else if !trim.parse(&word, &mut args)? {
            break NewId::parse(arg)?;
        }
    };
    trim.check(false)?;
    if args.len() == 0 || args.len() % 2 == 1 {
        return Err(wrong_arity("xadd"));
    }
    if let NewId::Given(Id::MIN) = id {
        return Err(fail("ERR The ID specified in XADD must be greater than 0-0"));
    }
    let mut header = match Stream::at(db, key)? {
        Some(stream) => stream.header(),
        None if may_create => Header::default(),
        None => return Ok(out.nil()),
    };
    header.last = id.after(header.last, db.now_ms)?;
    (header.len, header.added) = (header.len.saturating_add(1), header.added.saturating_add(1));
    let mut fields = Vec::new();
    let mut writer = CommandWriter::new(&mut fields);
    args.for_each(|arg| writer.push(arg));
    writer.finish();
    let mut stream = StreamMut { db, key };
    stream.set_entry(header.last, Some(&fields))?;
    trim.apply(&mut stream, &mut header)?;
    stream.set_header(header)?;
    Ok(header.last.reply(out))
}

fn xtrim(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, mut trim) = (db.key(args.bytes()), Trim::default());
    while let Some(word) = args.word() {
        if !trim.parse(&word, &mut args)? {
            return Err(SYNTAX);
        }
    }
    trim.check(true)?;
    let Some(mut header) = Stream::at(db, key)?.map(Stream::header) else { return Ok(out.int(0)) };
    let mut stream = StreamMut { db, key };
    let removed = trim.apply(&mut stream, &mut header)?;
    if removed > 0 {
        stream.set_header(header)?;
    }
    Ok(out.count(removed))
}

fn xdel(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let Some(mut header) = Stream::at(db, key)?.map(Stream::header) else { return Ok(out.int(0)) };
    let (mut stream, mut removed) = (StreamMut { db, key }, 0);
    for id in args.map(Id::parse).collect::<Result<Vec<_>, _>>()? {
        stream.db.charge(0)?;
        if stream.read().entry(id).is_some() {
            stream.set_entry(id, None)?;
            (header.last_deleted, removed) = (header.last_deleted.max(id), removed + 1);
        }
    }
    if removed > 0 {
        stream.set_header(Header { len: header.len.saturating_sub(removed), ..header })?;
    }
    Ok(out.int(removed as i64))
}

fn xlen(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.int(Stream::at(db, key)?.map_or(0, |stream| stream.header().len as i64)))
}

fn xrange(db: &mut Db, mut args: Args, out: &mut Out, is_reversed: bool) -> Outcome {
    let (key, first, second) = (db.key(args.bytes()), args.bytes(), args.bytes());
    let (start, end) = if is_reversed { (second, first) } else { (first, second) };
    let (ids, mut count) = (Id::parse_start(start)?..=Id::parse_end(end)?, usize::MAX);
    while let Some(word) = args.word() {
        if word.get() != b"count" {
            return Err(SYNTAX);
        }
        count = args.int()?.max(0) as usize;
    }
    let Some(stream) = Stream::at(db, key)? else { return Ok(out.array(0)) };
    if count == 0 {
        return Ok(out.item(Item::NilArray));
    }
    let mut entries = stream.entries(ids);
    let walk =
        std::iter::from_fn(|| if is_reversed { entries.next_back() } else { entries.next() });
    Ok(reply_entries(db, out, walk.take(count))?)
}

/// The ids that come after this one.
fn after(id: Id) -> RangeInclusive<Id> {
    id.next().map_or(Id::MAX..=Id::MIN, |next| next..=Id::MAX)
}

fn reply_entries<'e>(
    db: &Db,
    out: &mut Out,
    entries: impl Iterator<Item = (Id, &'e [u8])>,
) -> Result<Done, Refusal> {
    let entries = gather(db, entries)?;
    let done = out.array(entries.len());
    entries.into_iter().try_for_each(|(id, fields)| reply_entry(db, out, id, Some(fields)))?;
    Ok(done)
}

/// An entry that is pending may have been removed, and then has no fields.
fn reply_entry(db: &Db, out: &mut Out, id: Id, fields: Option<&[u8]>) -> Result<(), Refusal> {
    out.array(2);
    id.reply(out);
    match fields {
        Some(fields) => {
            let count = words_of(fields).count();
            db.charge((2 + count) * cost::VISIT)?;
            out.array(count);
            words_of(fields).for_each(|word| _ = out.bulk(word));
        }
        None => _ = out.item(Item::NilArray),
    }
    Ok(())
}

fn xsetid(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, last) = (db.key(args.bytes()), Id::parse(args.bytes())?);
    let smaller =
        |than| Fail::from(format!("ERR The ID specified in XSETID is smaller than {than}"));
    let (mut added, mut last_deleted) = (None, Id::MIN);
    while let Some(word) = args.word() {
        match (word.get(), args.operand()?) {
            (b"entriesadded", count) => {
                let negative = |_| fail("ERR entries_added must be positive");
                added = Some(u64::try_from(args::int(count)?).map_err(negative)?);
            }
            (b"maxdeletedid", id) => last_deleted = Id::parse(id)?,
            _ => return Err(SYNTAX),
        }
        if last < last_deleted {
            return Err(smaller("the provided max_deleted_entry_id"));
        }
    }
    let stream = Stream::at(db, key)?.ok_or(NO_SUCH_KEY)?;
    let old = stream.header();
    if stream.entries(after(last)).next().is_some() {
        return Err(smaller("the target stream top item"));
    } else if added.is_some_and(|added| added < old.len) {
        return Err(fail(
            "ERR The entries_added specified in XSETID is smaller than the target stream length",
        ));
    }
    let last_deleted = if last_deleted == Id::MIN { old.last_deleted } else { last_deleted };
    let header = Header { len: old.len, last, last_deleted, added: added.unwrap_or(old.added) };
    StreamMut { db, key }.set_header(header)?;
    Ok(out.ok())
}
