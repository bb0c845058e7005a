//! `XREAD` and `XREADGROUP`. With nothing to give, each changes nothing and replies with nil, and the
//! worker takes that to mean that it must wait.

use tidemark_command::reply::Item;
use tidemark_command::{Args, SHOWN_BYTES, parse_int, shown};

use super::groups::Extent;
use super::id::Id;
use super::layout::{Group, Pending, Stream, StreamMut};
use super::{after, gather, reply_entries, reply_entry};
use crate::commands::{Done, Fail, Out, Outcome, SYNTAX, fail};
use crate::data::Key;
use crate::db::Db;
use crate::limits::Refusal;

/// Deliveries leave this much of a full worker's last memory to the groups that acknowledge, and to claims.
const KEPT_BYTES: usize = 1 << 20;
/// A group with fewer entries pending need leave only room for one more entry.
const FEW_PENDING: u64 = 128;
const ENTRY_ROOM_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
struct Reader<'a> {
    group: &'a [u8],
    consumer: &'a [u8],
}

struct Request<'a> {
    reader: Option<Reader<'a>>,
    count: usize,
    is_acknowledged: bool,
    /// The keys, and then as many ids.
    streams: Args<'a>,
}

impl<'a> Request<'a> {
    fn parse(mut args: Args<'a>, is_grouped: bool) -> Result<Self, Fail> {
        let (mut reader, mut count, mut is_acknowledged) = (None, 0, false);
        let only_grouped = |option| {
            format!(
                "ERR The {option} option is only supported by XREADGROUP. You called XREAD instead."
            )
        };
        loop {
            match (args.word().ok_or(SYNTAX)?.get(), args.len(), is_grouped) {
                (b"streams", 1.., _) => break,
                (b"count", 1.., _) => count = args.int()?.max(0) as usize,
                (b"block", 1.., _) => match parse_int(args.bytes()) {
                    Some(0..) => {}
                    Some(_) => return Err(fail("ERR timeout is negative")),
                    None => return Err(fail("ERR timeout is not an integer or out of range")),
                },
                (b"group", 2.., true) => {
                    reader = Some(Reader { group: args.bytes(), consumer: args.bytes() });
                }
                (b"noack", _, true) => is_acknowledged = true,
                (b"group", 2.., false) => return Err(only_grouped("GROUP").into()),
                (b"noack", _, false) => return Err(only_grouped("NOACK").into()),
                _ => return Err(SYNTAX),
            }
        }
        if args.len() % 2 == 1 {
            return Err(fail(
                "ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be \
                 specified.",
            ));
        }
        let count = if count == 0 { usize::MAX } else { count };
        Ok(Request { reader, count, is_acknowledged, streams: args })
    }

    /// Each key's name with its id.
    fn streams(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.streams.clone().zip(self.streams.clone().skip(self.streams.len() / 2))
    }
}

/// The reply for each stream that has one is in `replies`.
fn finish(out: &mut Out, streams: usize, replies: &Out) -> Done {
    let done = out.item(if streams == 0 { Item::NilArray } else { Item::Keyed(streams) });
    out.append(replies);
    done
}

pub fn xread(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let (request, mut buffer, mut streams) = (Request::parse(args, false)?, Vec::new(), 0);
    let mut replies = out.aside(&mut buffer);
    for (name, id) in request.streams() {
        let key = db.key(name);
        let stream = Stream::at(db, key)?;
        let id = match id {
            b"$" => Id::MAX,
            b">" => {
                return Err(fail(
                    "ERR The > ID can be specified only when calling XREADGROUP using the GROUP \
                     <group> <consumer> option.",
                ));
            }
            id => Id::parse(id)?,
        };
        db.charge(0)?;
        let mut entries = stream.into_iter().flat_map(|it| it.entries(after(id))).peekable();
        if entries.peek().is_some() {
            streams += 1;
            replies.bulk(name);
            reply_entries(db, &mut replies, entries.take(request.count))?;
        }
    }
    Ok(finish(out, streams, &replies))
}

pub fn xreadgroup(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    db.within_memory(|db| read_as_group(db, args, out))
}

fn read_as_group(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let request = Request::parse(args, true)?;
    let reader = request.reader.ok_or(fail("ERR Missing GROUP option for XREADGROUP"))?;
    let starts = request.streams().map(|(name, id)| start_of(db, name, reader.group, id));
    let starts = starts.collect::<Result<Vec<_>, _>>()?;
    let (mut buffer, mut streams, mut lacks_room) = (Vec::new(), 0, false);
    let mut replies = out.aside(&mut buffer);
    for (key, history_after) in starts {
        let mut stream = StreamMut { db, key };
        let ids = match history_after {
            Some(id) => redeliver(&mut stream, reader, id, request.count)?,
            None => {
                let ids = deliver(&mut stream, reader, &request)?;
                lacks_room |= ids.is_none();
                ids.unwrap_or_default()
            }
        };
        if ids.is_empty() && history_after.is_none() {
            continue;
        }
        stream.touch_consumer(reader.group, reader.consumer)?;
        streams += 1;
        replies.bulk(key.name);
        replies.array(ids.len());
        for id in ids {
            reply_entry(stream.db, &mut replies, id, stream.read().entry(id))?;
        }
    }
    if lacks_room && streams == 0 {
        return Err(db.refuse(Refusal::Memory).into());
    }
    Ok(finish(out, streams, &replies))
}

/// The key, with the id after which to read the consumer's history, or none for new entries.
fn start_of<'k>(
    db: &mut Db,
    name: &'k [u8],
    group: &[u8],
    id: &[u8],
) -> Result<(Key<'k>, Option<Id>), Fail> {
    let key = db.key(name);
    db.charge(0)?;
    if Stream::at(db, key)?.and_then(|stream| stream.group(group)).is_none() {
        let (name, group) = (shown(name, SHOWN_BYTES), shown(group, SHOWN_BYTES));
        return Err(format!(
            "NOGROUP No such key '{name}' or consumer group '{group}' in XREADGROUP with GROUP option"
        )
        .into());
    }
    match id {
        b">" => Ok((key, None)),
        b"$" => Err(fail(
            "ERR The $ ID is meaningless in the context of XREADGROUP: you want to read the \
             history of this consumer by specifying a proper ID, or use the > ID to get new \
             messages. The $ ID would just return an empty result set.",
        )),
        id => Ok((key, Some(Id::parse(id)?).filter(|&id| id != Id::MAX))),
    }
}

/// Gives as many new entries as there is memory to keep pending, or `None` if that is not even one.
fn deliver(
    stream: &mut StreamMut,
    reader: Reader,
    request: &Request,
) -> Result<Option<Vec<Id>>, Refusal> {
    let before: Group = stream.read().group(reader.group).unwrap_or_default();
    let entries = stream.read().entries(after(before.last_delivered)).take(request.count);
    let mut ids = gather(stream.db, entries.map(|(id, _)| id))?;
    if ids.is_empty() {
        return Ok(Some(ids));
    }
    let (delivered_ms, consumer) = (stream.db.now_ms, reader.consumer.into());
    let pending = Pending { delivered_ms, deliveries: 1, consumer };
    for count in (0..ids.len()).filter(|_| !request.is_acknowledged) {
        let has_few = before.pending + (count as u64) < FEW_PENDING;
        if !stream.db.has_room_for(if has_few { ENTRY_ROOM_BYTES } else { KEPT_BYTES }) {
            ids.truncate(count);
            break;
        }
        stream.set_pending(reader.group, ids[count], Some(&pending))?;
    }
    if ids.is_empty() {
        return Ok(None);
    }
    let extent = Extent::of(stream.read());
    let mut group = stream.read().group(reader.group).unwrap_or_default();
    for &id in &ids {
        group.entries_read = extent.entries_read_at(id, group.entries_read);
        group.last_delivered = id;
    }
    stream.set_group(reader.group, Some(group))?;
    Ok(Some(ids))
}

fn redeliver(
    stream: &mut StreamMut,
    Reader { group, consumer }: Reader,
    start: Id,
    count: usize,
) -> Result<Vec<Id>, Refusal> {
    let ids = stream.read().pending_ids(group, Some(consumer), after(start)).take(count);
    let ids = gather(stream.db, ids)?;
    for &id in &ids {
        stream.db.charge(0)?;
        if let Some(mut pending) = stream.read().entry(id).and(stream.read().pending(group, id)) {
            pending.delivered_ms = stream.db.now_ms;
            pending.deliveries = pending.deliveries.saturating_add(1);
            stream.set_pending(group, id, Some(&pending))?;
        }
    }
    Ok(ids)
}
