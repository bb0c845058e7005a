//! Sets.

use hashbrown::hash_table::{Entry, HashTable};
use tidemark_command::args::NO_KEYS;
use tidemark_command::reply::Item;
use tidemark_command::{Args, Keys};

use super::{Fail, Family, Out, Outcome, SYNTAX, fail, grow, hashes, pick, read, scan, write};
use crate::data::{Fields, Key, Kind, Scalar};
use crate::db::Db;
use crate::effect::{Effect, PRESENT};
use crate::limits::{Refusal, cost};

pub const FAMILY: Family = Family {
    title: "Sets",
    commands: &[
        grow("sadd", -3, sadd).doc("key member…", "Adds members."),
        write("srem", -3, |db, args, out| hashes::remove_all(db, args, out, Kind::Set))
            .doc("key member…", "Removes members."),
        read("scard", 2, |db, mut args, out| Ok(out.count(set(db, &mut args)?.len())))
            .doc("key", "Counts members."),
        read("sismember", 3, sismember).doc("key member", "Says whether a member is there."),
        read("smismember", -3, smismember).doc("key member…", "Says which members are there."),
        read("smembers", 2, smembers)
            .doc("key", "Returns every member.")
            .differs("A small set of integers is not sorted, as it happens to be in Redis."),
        write("spop", -2, spop).doc("key [count]", "Removes and returns random members."),
        read("srandmember", -2, srandmember)
            .doc("key [count]", "Returns random members.")
            .differs(pick::BOUNDED),
        write("smove", 4, smove)
            .keys(Keys::First(2))
            .doc("source destination member", "Moves a member."),
        read("sinter", -2, |db, args, out| show(db, args, out, Op::Inter))
            .keys(Keys::Every(1))
            .doc("key…", "Returns an intersection."),
        read("sunion", -2, |db, args, out| show(db, args, out, Op::Union))
            .keys(Keys::Every(1))
            .doc("key…", "Returns a union."),
        read("sdiff", -2, |db, args, out| show(db, args, out, Op::Diff))
            .keys(Keys::Every(1))
            .doc("key…", "Returns the first set less the others."),
        grow("sinterstore", -3, |db, args, out| store(db, args, out, Op::Inter))
            .keys(Keys::Every(1))
            .doc("destination key…", "Stores an intersection."),
        grow("sunionstore", -3, |db, args, out| store(db, args, out, Op::Union))
            .keys(Keys::Every(1))
            .doc("destination key…", "Stores a union."),
        grow("sdiffstore", -3, |db, args, out| store(db, args, out, Op::Diff))
            .keys(Keys::Every(1))
            .doc("destination key…", "Stores the first set less the others."),
        read("sintercard", -3, sintercard)
            .keys(Keys::CountedAt(1))
            .doc("numkeys key… [LIMIT limit]", "Counts an intersection."),
        read("sscan", -3, |db, args, out| scan::fields(db, args, out, Kind::Set))
            .doc("key cursor [MATCH pattern] [COUNT n]", "Lists members a few at a time."),
    ],
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Op {
    Inter,
    Union,
    Diff,
}

/// Numbers distinct members from 0, in the order that they are first seen.
#[derive(Default)]
pub struct Distinct<'d> {
    pub members: Vec<&'d [u8]>,
    /// Each member's number, and enough of its hash that the table can grow without reading it.
    numbers: HashTable<(u32, u32)>,
}

impl<'d> Distinct<'d> {
    pub fn number(&mut self, db: &Db, member: &'d [u8]) -> Result<usize, Refusal> {
        db.charge(cost::LOOKUP + cost::reading(member.len()))?;
        let (top, members) = (db.table().key(member).top(), &mut self.members);
        let widen = |top: u32| u64::from(top) << 32 | u64::from(top);
        let is_same = |&(n, other): &(u32, u32)| other == top && members[n as usize] == member;
        Ok(match self.numbers.entry(widen(top), is_same, |&(_, top)| widen(top)) {
            Entry::Occupied(found) => found.get().0 as usize,
            Entry::Vacant(vacant) => {
                vacant.insert((members.len() as u32, top));
                members.push(member);
                members.len() - 1
            }
        })
    }
}

/// The set that the next argument names.
fn set<'d>(db: &'d mut Db, args: &mut Args) -> Result<Fields<'d>, Fail> {
    hashes::fields(db, args, Kind::Set)
}

/// Returns whether the member is new.
fn add(db: &mut Db, key: Key, member: &[u8]) -> Result<bool, Fail> {
    let set = db.fields(key, Kind::Set)?;
    db.charge(2 * cost::search(set))?;
    let absent = set.get(member).is_none();
    if absent {
        db.write(key, Effect::Field(Kind::Set, member, Some(PRESENT)))?;
    }
    Ok(absent)
}

fn sadd(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let added: Result<usize, _> = args.map(|member| add(db, key, member).map(usize::from)).sum();
    Ok(out.count(added?))
}

fn sismember(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    Ok(out.int(set(db, &mut args)?.get(args.bytes()).is_some()))
}

fn smismember(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let set = set(db, &mut args)?;
    let done = out.array(args.len());
    args.for_each(|member| _ = out.int(set.get(member).is_some()));
    Ok(done)
}

fn smembers(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let set = hashes::whole(db, &mut args, Kind::Set)?;
    let done = out.item(Item::Set(set.len()));
    set.for_each(|(member, _)| _ = out.bulk(member));
    Ok(done)
}

fn spop(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let count = if args.len() > 1 { Err(SYNTAX) } else { args.optional_count() }?;
    let set = db.fields(key, Kind::Set)?;
    if count.is_some_and(|count| count >= set.len()) {
        db.charge(set.len() * cost::step(set.spread()))?;
        let done = out.item(Item::Set(set.len()));
        set.for_each(|(member, _)| _ = out.bulk(member));
        db.delete(key)?;
        return Ok(done);
    }
    db.expect_work(count.unwrap_or(1) * cost::WRITE)?;
    let picks = pick::fields_to_remove(db, set, count.unwrap_or(1))?;
    // Drawing them has paid for the visits.
    db.charge(picks.iter().map(|(member, _)| member.len()).sum())?;
    let members: Vec<_> = picks.into_iter().map(|(member, _)| member.to_vec()).collect();
    for member in &members {
        db.write(key, Effect::Field(Kind::Set, member, None))?;
    }
    db.delete_if_empty(key)?;
    Ok(match count {
        Some(_) => out.bulks(Item::Set, &members),
        None => out.string(members.first().map(|member| Scalar::Bytes(member))),
    })
}

fn srandmember(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let count = match args.len() {
        0 => None,
        1 => Some(pick::count_and_flag(args, None)?.0),
        _ => return Err(SYNTAX),
    };
    let picks = pick::fields(db, db.fields(key, Kind::Set)?, count.unwrap_or(1))?;
    let members: Vec<_> = picks.into_iter().map(|(member, _)| member).collect();
    Ok(match count {
        Some(_) => out.bulks(Item::Array, &members),
        None => out.string(members.first().map(|member| Scalar::Bytes(member))),
    })
}

fn smove(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (from, to, member) = (db.key(args.bytes()), db.key(args.bytes()), args.bytes());
    if !db.exists(from) {
        return Ok(out.int(0));
    }
    db.fields(to, Kind::Set)?;
    let present = db.fields(from, Kind::Set)?.get(member).is_some();
    if present && from.name != to.name {
        db.within_memory(|db| -> Result<(), Fail> {
            add(db, to, member)?;
            db.write(from, Effect::Field(Kind::Set, member, None))?;
            Ok(db.delete_if_empty(from)?)
        })?;
    }
    Ok(out.int(present))
}

/// An intersection or a difference stops once it has `most` members.
fn combine<'d>(db: &'d Db, keys: &[Key], op: Op, most: usize) -> Result<Vec<&'d [u8]>, Fail> {
    let sets: Result<Vec<_>, _> = keys.iter().map(|&key| db.fields(key, Kind::Set)).collect();
    let mut sets = sets?;
    if op == Op::Union {
        db.expect_work(sets.iter().map(|set| set.len() * (cost::VISIT + cost::LOOKUP)).sum())?;
        let mut union = Distinct::default();
        for set in sets {
            db.charge(set.len() * cost::step(set.spread()))?;
            set.try_for_each(|(member, _)| union.number(db, member).map(drop))?;
        }
        return Ok(union.members);
    }
    if op == Op::Inter {
        sets.sort_by_key(|set| set.len());
    }
    let (mut members, step) = (Vec::new(), cost::step(sets[0].spread()));
    sets[0].scan(
        0,
        || db.count(cost::EMPTY_SEGMENT),
        |(member, _)| {
            let agrees = |set: &Fields| {
                db.charge(lookup_work(cost::search(*set), member)).is_ok()
                    && set.get(member).is_some() == (op == Op::Inter)
            };
            if members.len() < most && db.charge(step).is_ok() && sets[1..].iter().all(agrees) {
                members.push(member);
            }
            members.len() < most && !db.is_refused()
        },
    );
    Ok(members)
}

/// The work of looking for a member of one set in another, where nothing was prefetched.
pub fn lookup_work(search: usize, member: &[u8]) -> usize {
    2 * cost::LOOKUP + search + cost::reading(member.len())
}

fn show(db: &mut Db, args: Args, out: &mut Out, op: Op) -> Outcome {
    let keys: Vec<_> = args.map(|name| db.key(name)).collect();
    Ok(out.bulks(Item::Set, &combine(db, &keys, op, usize::MAX)?))
}

fn store(db: &mut Db, mut args: Args, out: &mut Out, op: Op) -> Outcome {
    let key = db.key(args.bytes());
    let keys: Vec<_> = args.map(|name| db.key(name)).collect();
    let members = combine(db, &keys, op, usize::MAX)?;
    db.expect_work(members.len() * (cost::VISIT + cost::WRITE))?;
    let members = members.into_iter().map(|it| db.copy_text(it)).collect::<Result<Vec<_>, _>>()?;
    db.delete(key)?;
    let cells = members.iter().map(|it| Effect::Field(Kind::Set, it.as_bytes(), Some(PRESENT)));
    db.fill(key, Kind::Set, cells)?;
    Ok(out.count(members.len()))
}

fn sintercard(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let count = args.at_least(1, NO_KEYS)?;
    if count > args.len() {
        return Err(fail("ERR Number of keys can't be greater than number of args"));
    }
    let names: Vec<_> = args.by_ref().take(count).collect();
    let limit = args.limit()?;
    let keys: Vec<_> = names.into_iter().map(|name| db.key(name)).collect();
    Ok(out.count(combine(db, &keys, Op::Inter, limit)?.len()))
}

#[test]
fn a_union_takes_memory_for_its_result_however_often_a_key_is_named() {
    use crate::{Changes, Limits, dice::Dice, keyspace::Keyspace};
    let (mut keyspace, mut changes, dice) = (Keyspace::new(0), Changes::default(), Dice::new(0));
    let interpreter = Default::default();
    let mut db = Db::new(
        &mut keyspace,
        &mut changes,
        &dice,
        &interpreter,
        &crate::Hint::NONE,
        Default::default(),
        Limits::NONE,
    );
    let key = db.key(b"set");
    (0..100).for_each(|member| _ = add(&mut db, key, &[member]));
    let union = combine(&db, &[key; 1000], Op::Union, usize::MAX).unwrap();
    assert!(union.len() == 100 && union.capacity() < 1000, "room for {}", union.capacity());
}
