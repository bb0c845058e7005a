//! `SORT`.

use tidemark_command::{Args, Keys};

use super::{Fail, Family, Out, Outcome, SYNTAX, WRONG_TYPE, fail, grow, read};
use crate::data::{Entry, Key, Kind, Scalar, Score};
use crate::db::Db;
use crate::effect::Effect;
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

fn elements(db: &Db, key: Key) -> Result<Vec<Vec<u8>>, Fail> {
    let mut all = Vec::new();
    let mut add = |element: &[u8]| db.copy(element).map(|element| all.push(element));
    match db.entry(key).map(Entry::kind) {
        None => {}
        Some(Kind::Set) => {
            let members = db.fields(key, Kind::Set)?;
            db.charge(members.len() * cost::step(members.spread()))?;
            members.try_for_each(|(member, _)| add(member))?;
        }
        Some(Kind::List) => {
            let list = db.list(key)?.ok_or(WRONG_TYPE)?;
            list.range(list.span()).try_for_each(|(_, element)| add(element))?;
        }
        Some(_) => {
            let zset = db.zset(key)?.ok_or(WRONG_TYPE)?;
            zset.try_visit(0..zset.len(), &db.payer(), |item| add(item.member.as_bytes()))?;
        }
    }
    Ok(all)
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
    let mut weighed = Vec::new();
    for element in elements(db, key)? {
        let weight =
            (!options.keeps_order).then(|| weigh(db, key, &options, &element)).transpose()?;
        weighed.push((weight, element));
    }
    // A set has no order to keep.
    if !options.keeps_order || db.entry(key).is_some_and(|entry| entry.kind() == Kind::Set) {
        let bytes = |(weight, element): &(_, Vec<u8>)| match weight {
            Some(Weight::Text(Some(text))) => text.len() + element.len(),
            _ => element.len(),
        };
        db.charge(weighed.len() * 3 * cost::SORT + 2 * weighed.iter().map(bytes).sum::<usize>())?;
        weighed.sort_unstable();
    }
    if options.is_descending {
        weighed.reverse();
    }
    // A negative offset is none, and a negative count everything.
    let (offset, count) = options.limit.unwrap_or((0, -1));
    let mut results = Vec::new();
    for (_, element) in weighed.into_iter().skip(offset.max(0) as usize).take(count as usize) {
        for pattern in &options.gets {
            results.push(look_up(db, key, pattern, &element)?);
        }
        results.extend(options.gets.is_empty().then_some(Some(element)));
    }
    let Some(destination) = destination else {
        let done = out.array(results.len());
        results.iter().for_each(|it| _ = out.string(it.as_deref().map(Scalar::Bytes)));
        return Ok(done);
    };
    db.expect_work(results.len() * cost::WRITE)?;
    db.make_way(destination, destination.name == key.name && options.gets.is_empty())?;
    for (result, index) in results.iter().zip(0..) {
        db.write(destination, Effect::Element(index, Some(result.as_deref().unwrap_or_default())))?;
    }
    Ok(out.count(results.len()))
}
