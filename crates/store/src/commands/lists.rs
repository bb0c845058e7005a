//! Lists. Elements keep their indexes, so a command logs only what it touches.

use std::ops::Range;

use tidemark_command::reply::Item;
use tidemark_command::{Args, Keys};

use super::args;
use super::{
    Fail, Family, NO_SUCH_KEY, Out, Outcome, SYNTAX, fail, grow, put_back, read, write, wrong_arity,
};
use crate::data::{Index, Key, Kind, List, Scalar, Text};
use crate::db::{Db, is_mostly_removed};
use crate::effect::Effect;
use crate::limits::{Refusal, cost};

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
            .doc("key BEFORE|AFTER pivot element", "Inserts next to an element."),
        write("lrem", 4, lrem).doc("key count element", "Removes equal elements."),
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

    /// A list's elements and their indexes, starting from this end.
    pub fn walk(self, list: &List) -> impl Iterator<Item = (Index, &[u8])> {
        let mut all = list.iter();
        std::iter::from_fn(move || if self == End::Left { all.next() } else { all.next_back() })
    }

    /// The elements that equal `element`, among the first `most` from this end: how far each is from
    /// that end, and its index. It pays as it goes, and ends early if the request is refused.
    fn find(
        self,
        db: &Db,
        list: &List,
        element: &[u8],
        most: usize,
    ) -> impl Iterator<Item = (usize, Index)> {
        let work = |other: &[u8]| cost::VISIT / 2 + cost::reading(other.len().min(element.len()));
        let paid =
            self.walk(list).take(most).take_while(move |(_, it)| db.charge(work(it)).is_ok());
        paid.enumerate().filter_map(move |(at, (index, it))| (it == element).then_some((at, index)))
    }

    /// The index of an element that is pushed here.
    fn beyond(self, list: Option<&List>) -> Index {
        match (self, list.and_then(List::ends).unwrap_or((Index::new(0, 0), Index::new(-1, 0)))) {
            (End::Left, (first, _)) => first.previous_whole(),
            (End::Right, (_, last)) => last.next_whole(),
        }
    }
}

fn copies<'a>(
    db: &Db,
    cells: impl Iterator<Item = (Index, &'a [u8])>,
) -> Result<Vec<(Index, Text)>, Refusal> {
    cells.map(|(index, element)| Ok((index, db.copy_text(element)?))).collect()
}

/// Makes an absent key a list of these.
pub fn fill<'e>(
    db: &mut Db,
    key: Key,
    elements: impl Iterator<Item = &'e [u8]>,
) -> Result<(), Refusal> {
    let cells = elements.zip(0..).map(|(it, at)| Effect::Element(Index::new(at, 0), Some(it)));
    db.fill(key, Kind::List, cells)
}

fn remove(db: &mut Db, key: Key, indexes: impl IntoIterator<Item = Index>) -> Result<(), Refusal> {
    indexes.into_iter().try_for_each(|index| db.write_inline(key, Effect::Element(index, None)))
}

fn index_at(db: &Db, list: &List, position: usize) -> Index {
    let (index, chunks) = list.index_at(position);
    db.count(chunks * cost::CHUNK);
    index
}

/// The indexes of the elements at these positions.
pub fn span_of(db: &Db, list: &List, positions: Range<usize>) -> Range<Index> {
    index_at(db, list, positions.start)..index_at(db, list, positions.end)
}

pub fn push(db: &mut Db, key: Key, end: End, element: &[u8]) -> Result<(), Fail> {
    let index = end.beyond(db.list(key)?);
    Ok(db.write_inline(key, Effect::Element(index, Some(element)))?)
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
pub fn take(db: &mut Db, key: Key, end: End, count: usize) -> Result<Option<Vec<Text>>, Fail> {
    let Some(list) = db.list(key)? else { return Ok(None) };
    db.expect_work(count.min(list.len()) * (cost::VISIT + cost::WRITE))?;
    let cells = copies(db, end.walk(list).take(count))?;
    remove(db, key, cells.iter().map(|(index, _)| *index))?;
    Ok(Some(cells.into_iter().map(|(_, element)| element).collect()))
}

fn pop(db: &mut Db, mut args: Args, out: &mut Out, end: End, name: &'static str) -> Outcome {
    let key = db.key(args.bytes());
    let count = if args.len() > 1 { Err(wrong_arity(name)) } else { args.optional_count() }?;
    let elements = take(db, key, end, count.unwrap_or(1))?;
    db.delete_if_empty(key)?;
    Ok(match (count, elements) {
        (Some(_), Some(elements)) => out.bulks(Item::Array, &elements),
        (Some(_), None) => out.item(Item::NilArray),
        (None, elements) => {
            out.string(elements.iter().flatten().next().map(|e| Scalar::Bytes(e.as_bytes())))
        }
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
    push(db, to.0, to.1, element.as_bytes())?;
    db.delete_if_empty(from.0)?;
    Ok(out.bulk(element.as_bytes()))
}

fn llen(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.count(db.list(key)?.map_or(0, List::len)))
}

/// A negative position counts from the tail.
fn index_of(db: &Db, list: &List, position: i64) -> Option<Index> {
    let from_head = if position < 0 { position.checked_add(list.len() as i64)? } else { position };
    usize::try_from(from_head).ok().filter(|&it| it < list.len()).map(|it| index_at(db, list, it))
}

fn lrange(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, start, stop) = (db.key(args.bytes()), args.int()?, args.int()?);
    let Some(list) = db.list(key)? else { return Ok(out.array(0)) };
    let wanted = args::positions(start, stop, list.len());
    db.charge(wanted.len() * cost::VISIT)?;
    let done = out.array(wanted.len());
    list.range(span_of(db, list, wanted)).for_each(|(_, element)| _ = out.bulk(element));
    Ok(done)
}

fn lindex(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let Some(list) = db.list(key)? else { return Ok(out.nil()) };
    Ok(out.string(index_of(db, list, args.int()?).and_then(|at| list.get(at)).map(Scalar::Bytes)))
}

fn lset(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let list = db.list(key)?.ok_or(NO_SUCH_KEY)?;
    let index = index_of(db, list, args.int()?).ok_or(fail("ERR index out of range"))?;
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
    let positions = args::positions(start, stop, list.len());
    let removed = list.len() - positions.len();
    let is_rebuilt = positions.is_empty() || is_mostly_removed(removed, list.len());
    if is_rebuilt {
        db.expect_work(positions.len() * cost::WRITE)?;
    }
    let (all, kept) = (list.span(), span_of(db, list, positions));
    let outside = || list.range(all.start..kept.start).chain(list.range(kept.end..all.end));
    let kept_bytes = || list.range(kept.clone()).map(|(_, element)| element.len()).sum();
    let removed_bytes = || outside().map(|(_, element)| element.len()).sum();
    if is_rebuilt && !db.must_spare_log(key, removed, kept_bytes, removed_bytes) {
        let cells = copies(db, list.range(kept))?;
        db.rebuild(key, |db| fill(db, key, cells.iter().map(|(_, it)| it.as_bytes())))?;
    } else {
        db.expect_work(removed * cost::WRITE)?;
        let indexes: Vec<_> = outside().map(|(index, _)| index).collect();
        remove(db, key, indexes)?;
    }
    Ok(out.ok())
}

/// The indexes for a new element at `at`, and for those on each side that must make way for it: how
/// many before it, and how many after.
///
/// None need to, until 64 have been put in one gap. Then the more of them move, the further apart they
/// must end up, so that a few dozen move for each insertion however these are aimed. This is the list
/// labelling of Itai, Konheim and Rodeh.
fn make_room(list: &List, at: Index) -> (usize, usize, Vec<Index>) {
    let all = list.span();
    let (mut reach, mut least_gap) = (0, 1u64);
    loop {
        let before = list.range(all.start..at).rev().take(reach + 1);
        let after = list.range(at..all.end).take(reach + 1);
        let [(before, low), (after, high)] = [
            bound(before.map(|it| it.0), reach, End::Left.beyond(Some(list)).previous_whole()),
            bound(after.map(|it| it.0), reach, End::Right.beyond(Some(list)).next_whole()),
        ];
        let wanted_gap = if before + after == list.len() { 1 } else { least_gap };
        if let Some(indexes) = Index::spread((low, high), before + 1 + after, wanted_gap) {
            return (before, after, indexes.collect());
        }
        (reach, least_gap) = ((2 * reach).max(1), least_gap.max(1 << 14).saturating_mul(4));
    }
}

/// How many of a side's indexes are within reach, and the next one, or else `beyond`.
fn bound(side: impl Iterator<Item = Index>, reach: usize, beyond: Index) -> (usize, Index) {
    let last = side.enumerate().last();
    last.filter(|it| it.0 == reach).unwrap_or((last.map_or(0, |it| it.0 + 1), beyond))
}

fn linsert(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, is_after) = (db.key(args.bytes()), args.either([b"before", b"after"])?);
    let (pivot, element) = (args.bytes(), args.bytes());
    let Some(list) = db.list(key)? else { return Ok(out.int(0)) };
    let Some((_, index)) = End::Left.find(db, list, pivot, usize::MAX).next() else {
        return Ok(out.int(-1));
    };
    let (at, len, all) = (if is_after { index.next() } else { index }, list.len(), list.span());
    let (before, after, indexes) = make_room(list, at);
    db.expect_work((before + after) * 2 * cost::WRITE)?;
    let mut moved = copies(db, list.range(all.start..at).rev().take(before))?;
    moved.reverse();
    moved.append(&mut copies(db, list.range(at..all.end).take(after))?);
    remove(db, key, moved.iter().map(|(index, _)| *index))?;
    let mut elements: Vec<_> = moved.iter().map(|(_, element)| element.as_bytes()).collect();
    elements.insert(before, element);
    for (index, element) in indexes.into_iter().zip(elements) {
        db.write(key, Effect::Element(index, Some(element)))?;
    }
    Ok(out.count(len + 1))
}

fn lrem(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, count, element) = (db.key(args.bytes()), args.int()?, args.bytes());
    let most = if count == 0 { usize::MAX } else { count.unsigned_abs() as usize };
    let lists = db.list(key)?.into_iter();
    let found = lists.flat_map(|list| End::new(count < 0).find(db, list, element, usize::MAX));
    let found: Vec<_> = found.take(most).map(|(_, index)| index).collect();
    db.expect_work(found.len() * cost::WRITE)?;
    remove(db, key, found.iter().copied())?;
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
        let found = End::new(rank < 0).find(db, list, element, unless_zero(max_len));
        found.map(move |(at, _)| (if rank < 0 { list.len() - 1 - at } else { at }) as i64)
    });
    let mut found = found.skip(rank.unsigned_abs() as usize - 1);
    let Some(count) = count else { return Ok(out.item(found.next().map_or(Item::Nil, Item::Int))) };
    let found: Vec<_> = found.take(unless_zero(count)).collect();
    db.charge(found.len() * cost::VISIT)?;
    let done = out.array(found.len());
    found.into_iter().for_each(|position| _ = out.int(position));
    Ok(done)
}
