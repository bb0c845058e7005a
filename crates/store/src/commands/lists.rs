//! Lists. Elements keep their absolute indexes, so work at either end logs only what it touches.

use std::ops::Range;

use super::args;
use super::{
    Fail, Family, NO_SUCH_KEY, Out, Outcome, SYNTAX, fail, grow, read, write, wrong_arity,
};
use crate::command::{Args, Keys};
use crate::data::{Key, List, Scalar};
use crate::db::Db;
use crate::effect::Effect;
use crate::reply::Item;

const SHIFTS: &str = "Logs every element between the change and the nearer end of the list.";
const ENDS: [&[u8]; 2] = [b"left", b"right"];

pub const FAMILY: Family = Family {
    title: "Lists",
    commands: &[
        grow("lpush", -3, |db, args, out| push_all(db, args, out, End::Left, true))
            .doc("key element…", "Adds elements at the head."),
        grow("rpush", -3, |db, args, out| push_all(db, args, out, End::Right, true))
            .doc("key element…", "Adds elements at the tail."),
        grow("lpushx", -3, |db, args, out| push_all(db, args, out, End::Left, false))
            .doc("key element…", "Adds elements at the head of a list that exists."),
        grow("rpushx", -3, |db, args, out| push_all(db, args, out, End::Right, false))
            .doc("key element…", "Adds elements at the tail of a list that exists."),
        write("lpop", -2, |db, args, out| pop(db, args, out, End::Left, "lpop"))
            .doc("key [count]", "Takes elements from the head."),
        write("rpop", -2, |db, args, out| pop(db, args, out, End::Right, "rpop"))
            .doc("key [count]", "Takes elements from the tail."),
        write("lmpop", -4, lmpop)
            .keys(Keys::CountedAt(1))
            .doc("numkeys key… LEFT|RIGHT [COUNT n]", "Pops from the first list that exists."),
        grow("lmove", 5, lmove)
            .keys(Keys::First(2))
            .doc("source destination LEFT|RIGHT LEFT|RIGHT", "Moves an element."),
        grow("rpoplpush", 3, rpoplpush)
            .keys(Keys::First(2))
            .doc("source destination", "Moves an element from a tail to a head."),
        read("llen", 2, llen).doc("key", "Counts elements."),
        read("lrange", 4, lrange).doc("key start stop", "Returns a range of elements."),
        read("lindex", 3, lindex).doc("key index", "Returns an element."),
        read("lpos", -3, lpos).doc("key element [RANK r] [COUNT n] [MAXLEN n]", "Finds elements."),
        grow("lset", 4, lset).doc("key index element", "Replaces an element."),
        write("ltrim", 4, ltrim).doc("key start stop", "Keeps only a range of elements."),
        grow("linsert", 5, linsert)
            .doc("key BEFORE|AFTER pivot element", "Inserts next to an element.")
            .differs(SHIFTS),
        write("lrem", 4, lrem).doc("key count element", "Removes equal elements.").differs(SHIFTS),
    ],
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Left,
    Right,
}

impl End {
    fn new(right: bool) -> End {
        if right { End::Right } else { End::Left }
    }

    /// A list's elements and their absolute indexes, starting from this end.
    fn walk(self, list: &List) -> impl Iterator<Item = (i64, &[u8])> {
        let mut all = list.range(list.span());
        std::iter::from_fn(move || if self == End::Left { all.next() } else { all.next_back() })
    }
}

fn push(db: &mut Db, key: Key, end: End, element: &[u8]) -> Result<(), Fail> {
    let span = db.list(key)?.map_or(0..0, List::span);
    let index = if end == End::Left { span.start - 1 } else { span.end };
    db.write(key, Effect::Element(index, Some(element)));
    Ok(())
}

fn push_all(db: &mut Db, mut args: Args, out: &mut Out, end: End, create: bool) -> Outcome {
    let key = db.key(args.bytes());
    if db.list(key)?.is_some() || create {
        args.try_for_each(|element| push(db, key, end, element))?;
    }
    Ok(out.count(db.list(key)?.map_or(0, List::len)))
}

/// Removes up to `count` elements, and leaves the key even if it is empty. `None` if there is no
/// list.
fn take(db: &mut Db, key: Key, end: End, count: usize) -> Result<Option<Vec<Vec<u8>>>, Fail> {
    let Some(list) = db.list(key)? else { return Ok(None) };
    let (indexes, elements): (Vec<_>, _) =
        end.walk(list).take(count).map(|(index, element)| (index, element.to_vec())).unzip();
    indexes.into_iter().for_each(|index| db.write(key, Effect::Element(index, None)));
    Ok(Some(elements))
}

fn pop(db: &mut Db, mut args: Args, out: &mut Out, end: End, name: &'static str) -> Outcome {
    let key = db.key(args.bytes());
    let count = if args.len() > 1 { Err(wrong_arity(name)) } else { args.optional_count() }?;
    let elements = take(db, key, end, count.unwrap_or(1))?;
    db.delete_if_empty(key);
    Ok(match (count, elements) {
        (Some(_), Some(elements)) => out.bulks(Item::Array, &elements),
        (Some(_), None) => out.item(Item::NilArray),
        (None, elements) => out.string(elements.iter().flatten().next().map(|e| Scalar::Bytes(e))),
    })
}

fn lmpop(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let pop = args.multi_pop(ENDS)?;
    for name in pop.keys {
        let key = db.key(name);
        if let Some(elements) = take(db, key, End::new(pop.far_end), pop.count)? {
            db.delete_if_empty(key);
            out.array(2);
            out.bulk(name);
            return Ok(out.bulks(Item::Array, &elements));
        }
    }
    Ok(out.item(Item::NilArray))
}

fn lmove(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (from, to) = (db.key(args.bytes()), db.key(args.bytes()));
    shift(db, (from, End::new(args.either(ENDS)?)), (to, End::new(args.either(ENDS)?)), out)
}

fn rpoplpush(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (from, to) = (db.key(args.bytes()), db.key(args.bytes()));
    shift(db, (from, End::Right), (to, End::Left), out)
}

fn shift(db: &mut Db, from: (Key, End), to: (Key, End), out: &mut Out) -> Outcome {
    if db.list(from.0)?.is_some() {
        db.list(to.0)?;
    }
    let Some(element) = take(db, from.0, from.1, 1)?.and_then(|mut one| one.pop()) else {
        return Ok(out.nil());
    };
    push(db, to.0, to.1, &element)?;
    db.delete_if_empty(from.0);
    Ok(out.bulk(&element))
}

fn llen(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.count(db.list(key)?.map_or(0, List::len)))
}

/// The absolute indexes from `start` to `stop`.
fn span(list: &List, start: i64, stop: i64) -> Range<i64> {
    let (first, part) = (list.span().start, args::positions(start, stop, list.len()));
    first + part.start as i64..first + part.end as i64
}

fn absolute(list: &List, index: i64) -> Option<i64> {
    let span = list.span();
    index.checked_add(if index < 0 { span.end } else { span.start }).filter(|at| span.contains(at))
}

fn lrange(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, start, stop) = (db.key(args.bytes()), args.int()?, args.int()?);
    let Some(list) = db.list(key)? else { return Ok(out.array(0)) };
    let elements: Vec<_> =
        list.range(span(list, start, stop)).map(|(_, element)| element).collect();
    Ok(out.bulks(Item::Array, &elements))
}

fn lindex(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let Some(list) = db.list(key)? else { return Ok(out.nil()) };
    Ok(out.string(absolute(list, args.int()?).and_then(|at| list.get(at)).map(Scalar::Bytes)))
}

fn lset(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let list = db.list(key)?.ok_or(NO_SUCH_KEY)?;
    let index = absolute(list, args.int()?).ok_or(fail("ERR index out of range"))?;
    db.write(key, Effect::Element(index, Some(args.bytes())));
    Ok(out.ok())
}

fn ltrim(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, start, stop) = (db.key(args.bytes()), args.int()?, args.int()?);
    let Some(list) = db.list(key)? else { return Ok(out.ok()) };
    let (all, kept) = (list.span(), span(list, start, stop));
    if kept.is_empty() {
        db.delete(key);
    } else {
        let lost = list.range(all.start..kept.start).chain(list.range(kept.end..all.end));
        let lost: Vec<_> = lost.map(|(index, _)| index).collect();
        lost.into_iter().for_each(|index| db.write(key, Effect::Element(index, None)));
    }
    Ok(out.ok())
}

/// Puts `new` in place of the elements at `old`, moving whichever side of them is shorter.
fn replace(db: &mut Db, key: Key, old: Range<i64>, new: Vec<Vec<u8>>) -> Result<(), Fail> {
    let Some(list) = db.list(key)? else { return Ok(()) };
    let copy = |span| list.range(span).map(|(_, element)| element.to_vec());
    let all = list.span();
    let (end, count, elements): (_, _, Vec<_>) = if old.start - all.start < all.end - old.end {
        (End::Left, old.end - all.start, copy(all.start..old.start).chain(new).rev().collect())
    } else {
        (End::Right, all.end - old.start, new.into_iter().chain(copy(old.end..all.end)).collect())
    };
    take(db, key, end, count as usize)?;
    elements.iter().try_for_each(|element| push(db, key, end, element))?;
    db.delete_if_empty(key);
    Ok(())
}

fn linsert(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, after) = (db.key(args.bytes()), args.either([b"before", b"after"])?);
    let (pivot, element) = (args.bytes(), args.bytes());
    let Some(list) = db.list(key)? else { return Ok(out.int(0)) };
    let Some((index, _)) = End::Left.walk(list).find(|&(_, other)| other == pivot) else {
        return Ok(out.int(-1));
    };
    let (at, len) = (index + i64::from(after), list.len());
    replace(db, key, at..at, vec![element.to_vec()])?;
    Ok(out.count(len + 1))
}

fn lrem(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, count, element) = (db.key(args.bytes()), args.int()?, args.bytes());
    let Some(list) = db.list(key)? else { return Ok(out.int(0)) };
    let most = if count == 0 { usize::MAX } else { count.unsigned_abs() as usize };
    let equal = End::new(count < 0).walk(list).filter(|&(_, other)| other == element);
    let found: Vec<_> = equal.map(|(index, _)| index).take(most).collect();
    if let Some((&a, &b)) = found.first().zip(found.last()) {
        let old = a.min(b)..a.max(b) + 1;
        let kept = list.range(old.clone()).filter(|&(_, other)| other != element);
        replace(db, key, old, kept.map(|(_, other)| other.to_vec()).collect())?;
    }
    Ok(out.count(found.len()))
}

fn lpos(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    const RANK_ZERO: Fail = fail(
        "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... \
         or use negative to start from the end of the list",
    );
    let (key, element) = (db.key(args.bytes()), args.bytes());
    let (mut rank, mut count, mut max_len) = (1, None, 0);
    while let Some(word) = args.word() {
        match word.get() {
            b"rank" => rank = Some(args.int()?).filter(|&rank| rank != 0).ok_or(RANK_ZERO)?,
            b"count" => count = Some(args.at_least(0, fail("ERR COUNT can't be negative"))?),
            b"maxlen" => max_len = args.at_least(0, fail("ERR MAXLEN can't be negative"))?,
            _ => return Err(SYNTAX),
        }
    }
    let unless_zero = |most: usize| if most == 0 { usize::MAX } else { most };
    let found = db.list(key)?.into_iter().flat_map(|list| {
        let looked_at = End::new(rank < 0).walk(list).take(unless_zero(max_len));
        looked_at.filter(|&(_, other)| other == element).map(|(at, _)| at - list.span().start)
    });
    let mut found = found.skip(rank.unsigned_abs() as usize - 1);
    let Some(count) = count else { return Ok(out.item(found.next().map_or(Item::Nil, Item::Int))) };
    let found: Vec<_> = found.take(unless_zero(count)).collect();
    let done = out.array(found.len());
    found.into_iter().for_each(|position| _ = out.int(position));
    Ok(done)
}
