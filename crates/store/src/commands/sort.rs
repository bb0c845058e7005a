//! `SORT`.

use std::ops::Range;

use tidemark_command::{Args, Keys};

use super::{Fail, Family, Out, Outcome, SYNTAX, fail, grow, lists, read};
use crate::data::{Collection, Entry, Key, Kind, Scalar, Score, Text};
use crate::db::Db;
use crate::limits::cost;

pub const FAMILY: Family = Family {
    title: "Sorting",
    commands: &[
        grow("sort", -2, |db, args, out| sort(db, args, out, true))
            .keys(Keys::FirstAndOthers)
            .doc(
                "key [BY pattern] [LIMIT offset count] [GET pattern]… [ASC|DESC] [ALPHA] [STORE key]",
                "Sorts a list, a set or a sorted set.",
            )
            .differs(
                "In database 0, every key that a pattern names must be in the first key's slot. \
                 `ALPHA` compares bytes, whatever the locale.",
            ),
        read("sort_ro", -2, |db, args, out| sort(db, args, out, false))
            .keys(Keys::FirstAndOthers)
            .doc("key [BY pattern] [LIMIT offset count] [GET pattern]… [ASC|DESC] [ALPHA]", "The same, without storing."),
    ],
};

#[derive(Default)]
struct Options<'a> {
    by: Option<&'a [u8]>,
    /// Whether `BY` named the same key for every element.
    keeps_order: bool,
    gets: Vec<&'a [u8]>,
    limit: Option<(i64, i64)>,
    is_descending: bool,
    is_alphabetic: bool,
    destination: Option<&'a [u8]>,
}

impl<'a> Options<'a> {
    fn parse(mut args: Args<'a>, may_store: bool) -> Result<Self, Fail> {
        let mut options = Options::default();
        while let Some(word) = args.word() {
            match word.get() {
                order @ (b"asc" | b"desc") => options.is_descending = order == b"desc",
                b"alpha" => options.is_alphabetic = true,
                b"limit" if args.len() >= 2 => options.limit = Some((args.int()?, args.int()?)),
                b"store" if may_store => options.destination = Some(args.operand()?),
                b"get" => options.gets.push(args.operand()?),
                b"by" => options.keeps_order |= !options.by.insert(args.operand()?).contains(&b'*'),
                _ => return Err(SYNTAX),
            }
        }
        Ok(options)
    }
}

/// What a pattern such as `#`, `weight:*` or `player:*->level` gives for an element.
fn look_up(
    db: &mut Db,
    source: Key,
    pattern: &[u8],
    element: &[u8],
) -> Result<Option<Vec<u8>>, Fail> {
    db.charge(cost::NEXT_KEY + 2 * pattern.len() + element.len())?;
    let Some(star) = pattern.iter().position(|&byte| byte == b'*') else {
        return Ok((pattern == b"#").then(|| element.to_vec()));
    };
    let (before, after) = (&pattern[..star], &pattern[star + 1..]);
    let arrow = after.windows(2).position(|pair| pair == b"->").filter(|at| at + 2 < after.len());
    let name = [before, element, &after[..arrow.unwrap_or(after.len())]].concat();
    let key = db.key_beside(source, &name)?;
    let value = match arrow {
        Some(at) => {
            let field = &after[at + 2..];
            db.expire_fields_among(key, std::iter::once(field));
            db.fields(key, Kind::Hash).map(|fields| fields.get(field))
        }
        None => db.string(key),
    };
    let copy = |value: Scalar| value.with_bytes(|bytes| db.copy(bytes));
    Ok(value.unwrap_or(None).map(copy).transpose()?)
}

/// The elements at these positions, in the key's own order. A set gives all of its members.
fn elements(db: &Db, key: Key, positions: Range<usize>) -> Result<Vec<Text>, Fail> {
    db.expect_work(positions.len() * cost::VISIT)?;
    let mut all = Vec::with_capacity(positions.len());
    let mut add = |element: &[u8]| db.copy_text(element).map(|it| all.push(it));
    match db.entry(key).map(Entry::collection) {
        Some(Some(Collection::List(list))) => {
            let span = lists::span_of(db, list, positions);
            list.range(span).try_for_each(|(_, element)| add(element))?;
        }
        Some(Some(Collection::Zset(zset))) => {
            db.charge(cost::descent(zset.len()))?;
            zset.try_visit(positions, &db.payer(), |item| add(item.member.as_bytes()))?;
        }
        _ => {
            let members = db.fields(key, Kind::Set)?;
            db.charge(members.len() * cost::step(members.spread()))?;
            members.try_for_each(|(member, _)| add(member))?;
        }
    }
    Ok(all)
}

/// The elements that `LIMIT` chooses, in the order of the reply. Only those are put in order.
fn page(db: &mut Db, key: Key, options: &Options) -> Result<Vec<Text>, Fail> {
    let (len, has_order) = match db.entry(key).map(Entry::collection) {
        Some(Some(it @ (Collection::List(_) | Collection::Zset(_)))) => (it.len(), true),
        _ => (db.fields(key, Kind::Set)?.len(), false),
    };
    // A negative offset is none, and a negative count everything.
    let (offset, count) = options.limit.unwrap_or((0, -1));
    let start = len.min(offset.max(0) as usize);
    let end = len.min(start.saturating_add(count as usize));
    let chosen = if options.is_descending { len - end..len - start } else { start..end };
    let mut page = match options.keeps_order && has_order {
        true => elements(db, key, chosen)?,
        false => sorted(db, key, options, (len, chosen))?,
    };
    if options.is_descending {
        page.reverse();
    }
    Ok(page)
}

fn sorted(
    db: &mut Db,
    key: Key,
    options: &Options,
    (len, chosen): (usize, Range<usize>),
) -> Result<Vec<Text>, Fail> {
    let (mut weighed, mut bytes) = (Vec::new(), 0);
    for element in elements(db, key, 0..len)? {
        let text = element.as_bytes();
        let weight = (!options.keeps_order).then(|| weigh(db, key, options, text)).transpose()?;
        bytes += text.len() + if let Some(Weight::Text(Some(it))) = &weight { it.len() } else { 0 };
        weighed.push((weight, element));
    }
    db.charge((len + 2 * chosen.len()) * cost::SORT + 2 * bytes)?;
    let order =
        |a: &(Option<Weight>, Text), b: &(_, Text)| a.0.cmp(&b.0).then_with(|| a.1.compare(&b.1));
    if chosen.end < len {
        weighed.select_nth_unstable_by(chosen.end, order);
        weighed.truncate(chosen.end);
    }
    if (1..chosen.end).contains(&chosen.start) {
        weighed.select_nth_unstable_by(chosen.start, order);
    }
    weighed[chosen.clone()].sort_unstable_by(order);
    Ok(weighed.drain(chosen).map(|(_, element)| element).collect())
}

/// What an element is sorted by. All of one sort's are of one kind.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    /// The [order](Score::order) of a number.
    Number(u64),
    Text(Option<Vec<u8>>),
}

fn weigh(db: &mut Db, key: Key, options: &Options, element: &[u8]) -> Result<Weight, Fail> {
    let found = options.by.map(|pattern| look_up(db, key, pattern, element)).transpose()?;
    if options.is_alphabetic {
        return Ok(Weight::Text(found.flatten()));
    }
    let text = found.as_ref().map_or(element, |found| found.as_deref().unwrap_or_default());
    // Redis reads it as a C string.
    let text = text.split(|&byte| byte == 0).next().unwrap_or_default();
    let number = if text.is_empty() { Some(0.0) } else { db.float(text.trim_ascii_start())? };
    let number = number.and_then(Score::new).map(|it| Weight::Number(it.order()));
    number.ok_or(fail("ERR One or more scores can't be converted into double"))
}

fn sort(db: &mut Db, mut args: Args, out: &mut Out, may_store: bool) -> Outcome {
    let (key, options) = (db.key(args.bytes()), Options::parse(args, may_store)?);
    let destination = options.destination.map(|name| db.key_beside(key, name)).transpose()?;
    let mut results = Vec::new();
    for element in page(db, key, &options)? {
        for pattern in &options.gets {
            results.push(look_up(db, key, pattern, element.as_bytes())?.map(|it| Text::new(&it)));
        }
        results.extend(options.gets.is_empty().then_some(Some(element)));
    }
    let Some(destination) = destination else {
        let done = out.array(results.len());
        results
            .iter()
            .for_each(|it| _ = out.string(it.as_ref().map(|it| Scalar::Bytes(it.as_bytes()))));
        return Ok(done);
    };
    db.expect_work(results.len() * cost::WRITE)?;
    db.make_way(destination, destination.name == key.name && options.gets.is_empty())?;
    lists::fill(
        db,
        destination,
        results.iter().map(|it| it.as_ref().map_or(&[][..], Text::as_bytes)),
    )?;
    Ok(out.count(results.len()))
}
