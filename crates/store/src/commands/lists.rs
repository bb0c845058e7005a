//! Lists. Elements keep their absolute indexes, so work at either end logs only what it touches.

use std::ops::Range;

use tidemark_command::reply::Item;
use tidemark_command::{Args, Keys};

use super::args;
use super::{
    Fail, Family, NO_SUCH_KEY, Out, Outcome, SYNTAX, fail, grow, put_back, read, write, wrong_arity,
};
use crate::data::{Key, List, Scalar};
use crate::db::{Db, is_mostly_removed};
use crate::effect::Effect;
use crate::limits::{Refusal, cost};

const SHIFTS: &str = "Logs every element between the change and the nearer end of the list.";
pub const ENDS: [&[u8]; 2] = [b"left", b"right"];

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
pub enum End {
    Left,
    Right,
}

impl End {
    pub fn new(right: bool) -> End {
        if right { End::Right } else { End::Left }
    }

    /// A list's elements and their absolute indexes, starting from this end.
    pub fn walk(self, list: &List) -> impl Iterator<Item = (i64, &[u8])> {
        let mut all = list.range(list.span());
        std::iter::from_fn(move || if self == End::Left { all.next() } else { all.next_back() })
    }

    /// The indexes of the elements that equal `element`, among the first `most` from this end. It
    /// pays as it goes, and ends early if the request is refused.
    fn find(self, db: &Db, list: &List, element: &[u8], most: usize) -> impl Iterator<Item = i64> {
        let work = |other: &[u8]| cost::VISIT / 2 + cost::reading(other.len().min(element.len()));
        let paid =
            self.walk(list).take(most).take_while(move |(_, it)| db.charge(work(it)).is_ok());
        paid.filter(move |&(_, other)| other == element).map(|(index, _)| index)
    }
}

fn copies<'a>(
    db: &Db,
    elements: impl Iterator<Item = (i64, &'a [u8])>,
) -> Result<Vec<Vec<u8>>, Refusal> {
    elements.map(|(_, element)| db.copy(element)).collect()
}

fn remove(db: &mut Db, key: Key, span: Range<i64>) -> Result<(), Fail> {
    let Some(list) = db.list(key)?.filter(|_| !span.is_empty()) else { return Ok(()) };
    let indexes: Vec<_> = list.range(span).map(|(index, _)| index).collect();
    Ok(indexes.into_iter().try_for_each(|index| db.write(key, Effect::Element(index, None)))?)
}

/// The most elements that a span of this list's indexes can hold.
fn len_of(list: &List, span: &Range<i64>) -> usize {
    list.len().min(span.end.abs_diff(span.start) as usize)
}

pub fn push(db: &mut Db, key: Key, end: End, element: &[u8]) -> Result<(), Fail> {
    let span = db.list(key)?.map_or(0..0, List::span);
    let index = if end == End::Left { span.start - 1 } else { span.end };
    db.write(key, Effect::Element(index, Some(element)))?;
    Ok(())
}

fn push_all(db: &mut Db, mut args: Args, out: &mut Out, end: End, create: bool) -> Outcome {
    if let Some(note) = db.annex.pop_note() {
        return put_back::into_list(db, args, out, end, note);
    }
    let key = db.key(args.bytes());
    if db.list(key)?.is_some() || create {
        args.try_for_each(|element| push(db, key, end, element))?;
    }
    Ok(out.count(db.list(key)?.map_or(0, List::len)))
}

/// Removes up to `count` elements, and leaves the key even if it is empty. `None` if there is no
/// list.
pub fn take(db: &mut Db, key: Key, end: End, count: usize) -> Result<Option<Vec<Vec<u8>>>, Fail> {
    let Some(list) = db.list(key)? else { return Ok(None) };
    let (all, count) = (list.span(), count.min(list.len()));
    db.expect_work(count * (cost::VISIT + cost::WRITE))?;
    let elements = copies(db, end.walk(list).take(count))?;
    let start = if end == End::Left { all.start } else { all.end - count as i64 };
    remove(db, key, start..start + count as i64)?;
    Ok(Some(elements))
}

fn pop(db: &mut Db, mut args: Args, out: &mut Out, end: End, name: &'static str) -> Outcome {
    let key = db.key(args.bytes());
    let count = if args.len() > 1 { Err(wrong_arity(name)) } else { args.optional_count() }?;
    let elements = take(db, key, end, count.unwrap_or(1))?;
    db.delete_if_empty(key)?;
    Ok(match (count, elements) {
        (Some(_), Some(elements)) => out.bulks(Item::Array, &elements),
        (Some(_), None) => out.item(Item::NilArray),
        (None, elements) => out.string(elements.iter().flatten().next().map(|e| Scalar::Bytes(e))),
    })
}

pub fn lmpop(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let pop = args.multi_pop(ENDS)?;
    for name in pop.keys {
        let key = db.key(name);
        if let Some(elements) = take(db, key, End::new(pop.far_end), pop.count)? {
            db.delete_if_empty(key)?;
            out.array(2);
            out.bulk(name);
            return Ok(out.bulks(Item::Array, &elements));
        }
    }
    Ok(out.item(Item::NilArray))
}

pub fn lmove(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (from, to) = (db.key(args.bytes()), db.key(args.bytes()));
    shift(db, (from, End::new(args.either(ENDS)?)), (to, End::new(args.either(ENDS)?)), out)
}

pub fn rpoplpush(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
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
    db.delete_if_empty(from.0)?;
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
    let wanted = span(list, start, stop);
    db.charge(len_of(list, &wanted) * cost::VISIT)?;
    let elements: Vec<_> = list.range(wanted).map(|(_, element)| element).collect();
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
    db.write(key, Effect::Element(index, Some(args.bytes())))?;
    Ok(out.ok())
}

fn ltrim(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, start, stop) = (db.key(args.bytes()), args.int()?, args.int()?);
    // Only this range is empty whatever the list's length.
    if start > stop && (start < 0) == (stop < 0) {
        db.change_loans(key, Effect::Delete)?;
    }
    let Some(list) = db.list(key)? else { return Ok(out.ok()) };
    let (all, kept) = (list.span(), span(list, start, stop));
    let removed = list.len() - len_of(list, &kept);
    let is_rebuilt = kept.is_empty() || is_mostly_removed(removed, list.len());
    if is_rebuilt {
        db.expect_work((list.len() - removed) * cost::WRITE)?;
    }
    let bytes_in = |span| list.range(span).map(|(_, element)| element.len()).sum::<usize>();
    let kept_bytes = || bytes_in(kept.clone());
    let removed_bytes = || bytes_in(all.start..kept.start) + bytes_in(kept.end..all.end);
    if is_rebuilt && !db.must_spare_log(key, removed, kept_bytes, removed_bytes) {
        let elements = copies(db, list.range(kept))?;
        db.rebuild(
            key,
            elements.iter().enumerate().map(|(at, it)| Effect::Element(at as i64, Some(it))),
        )?;
    } else {
        db.expect_work(removed * cost::WRITE)?;
        remove(db, key, all.start..kept.start)?;
        remove(db, key, kept.end..all.end)?;
    }
    Ok(out.ok())
}

/// Puts `new` in place of the elements at `old`, which reach to this end of the list.
fn replace(db: &mut Db, key: Key, end: End, old: Range<i64>, new: &[Vec<u8>]) -> Result<(), Fail> {
    let len = new.len() as i64;
    let (first, vacated) = match end {
        End::Left => (old.end - len, old.start..old.end - len),
        End::Right => (old.start, old.start + len..old.end),
    };
    for (index, element) in (first..).zip(new) {
        db.write(key, Effect::Element(index, Some(element)))?;
    }
    remove(db, key, vacated)
}

fn linsert(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, after) = (db.key(args.bytes()), args.either([b"before", b"after"])?);
    let (pivot, element) = (args.bytes(), args.bytes());
    let Some(list) = db.list(key)? else { return Ok(out.int(0)) };
    let Some(index) = End::Left.find(db, list, pivot, usize::MAX).next() else {
        return Ok(out.int(-1));
    };
    let (at, len, all) = (index + i64::from(after), list.len(), list.span());
    let is_left = at - all.start < all.end - at;
    let moved = if is_left { all.start..at } else { at..all.end };
    db.expect_work(len_of(list, &moved) * cost::WRITE)?;
    let mut elements = copies(db, list.range(moved.clone()))?;
    elements.insert(if is_left { elements.len() } else { 0 }, element.to_vec());
    replace(db, key, End::new(!is_left), moved, &elements)?;
    Ok(out.count(len + 1))
}

fn lrem(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, count, element) = (db.key(args.bytes()), args.int()?, args.bytes());
    let most = if count == 0 { usize::MAX } else { count.unsigned_abs() as usize };
    let Some(list) = db.list(key)? else {
        db.cancel_lent_elements(key, element, most)?;
        return Ok(out.int(0));
    };
    let mut found: Vec<_> =
        End::new(count < 0).find(db, list, element, usize::MAX).take(most).collect();
    db.expect_work(found.len() * cost::WRITE)?;
    // The longest run of other elements stays in place, and those on both sides close up to it.
    found.sort_unstable();
    let all = list.span();
    let starts = [all.start].into_iter().chain(found.iter().map(|at| at + 1));
    let runs = starts.zip(found.iter().copied().chain([all.end]));
    let (start, end) = runs.max_by_key(|(start, end)| end - start).expect("there is a last run");
    db.expect_work((list.len() - len_of(list, &(start..end))) * cost::WRITE)?;
    let kept =
        |span| copies(db, list.range(span).filter(|(at, _)| found.binary_search(at).is_err()));
    let (before, after) = (kept(all.start..start)?, kept(end..all.end)?);
    replace(db, key, End::Left, all.start..start, &before)?;
    replace(db, key, End::Right, end..all.end, &after)?;
    db.delete_if_empty(key)?;
    db.cancel_lent_elements(key, element, most - found.len())?;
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
            b"rank" => match args.int()? {
                0 => return Err(RANK_ZERO),
                i64::MIN => {
                    return Err(fail(
                        "ERR value is out of range, value must between -9223372036854775807 and \
                         9223372036854775807",
                    ));
                }
                other => rank = other,
            },
            b"count" => count = Some(args.at_least(0, fail("ERR COUNT can't be negative"))?),
            b"maxlen" => max_len = args.at_least(0, fail("ERR MAXLEN can't be negative"))?,
            _ => return Err(SYNTAX),
        }
    }
    let unless_zero = |most: usize| if most == 0 { usize::MAX } else { most };
    let found = db.list(key)?.into_iter().flat_map(|list| {
        let (found, first) =
            (End::new(rank < 0).find(db, list, element, unless_zero(max_len)), list.span().start);
        found.map(move |at| at - first)
    });
    let mut found = found.skip(rank.unsigned_abs() as usize - 1);
    let Some(count) = count else { return Ok(out.item(found.next().map_or(Item::Nil, Item::Int))) };
    let found: Vec<_> = found.take(unless_zero(count)).collect();
    db.charge(found.len() * cost::VISIT)?;
    let done = out.array(found.len());
    found.into_iter().for_each(|position| _ = out.int(position));
    Ok(done)
}
