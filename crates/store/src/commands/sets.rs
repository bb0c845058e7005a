//! Sets.

use std::collections::BTreeSet;

use super::args::NO_KEYS;
use super::{Fail, Family, Out, Outcome, SYNTAX, fail, grow, hashes, pick, read, scan, write};
use crate::command::{Args, Keys};
use crate::data::{Fields, Key, Kind, Scalar};
use crate::db::Db;
use crate::effect::{Effect, PRESENT};
use crate::reply::Item;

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
        read("smembers", 2, |db, args, out| show(db, args, out, Op::Inter))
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

/// The set that the next argument names.
fn set<'d>(db: &'d mut Db, args: &mut Args) -> Result<Fields<'d>, Fail> {
    let key = db.key(args.bytes());
    db.fields(key, Kind::Set)
}

/// Returns whether the member is new.
fn add(db: &mut Db, key: Key, member: &[u8]) -> Result<bool, Fail> {
    let absent = db.fields(key, Kind::Set)?.get(member).is_none();
    if absent {
        db.write(key, Effect::Field(Kind::Set, member, Some(PRESENT)));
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

fn spop(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let count = if args.len() > 1 { Err(SYNTAX) } else { args.optional_count() }?;
    let picks = pick::fields(db.dice, db.fields(key, Kind::Set)?, count.unwrap_or(1) as i64);
    let members: Vec<_> = picks.into_iter().map(|(member, _)| member.to_vec()).collect();
    members.iter().for_each(|member| db.write(key, Effect::Field(Kind::Set, member, None)));
    db.delete_if_empty(key);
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
    let picks = pick::fields(db.dice, db.fields(key, Kind::Set)?, count.unwrap_or(1));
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
        add(db, to, member)?;
        db.write(from, Effect::Field(Kind::Set, member, None));
        db.delete_if_empty(from);
    }
    Ok(out.int(present))
}

fn combine<'d, 'a>(
    db: &'d mut Db,
    names: impl Iterator<Item = &'a [u8]>,
    op: Op,
) -> Result<Vec<&'d [u8]>, Fail> {
    let keys: Vec<_> = names.map(|name| db.key(name)).collect();
    let sets: Result<Vec<_>, _> = keys.iter().map(|&key| db.fields(key, Kind::Set)).collect();
    let mut sets = sets?;
    let mut members = Vec::new();
    if op == Op::Union {
        let mut seen = BTreeSet::new();
        for set in sets {
            set.for_each(|(member, _)| members.extend(seen.insert(member).then_some(member)));
        }
        return Ok(members);
    }
    if op == Op::Inter {
        sets.sort_by_key(|set| set.len());
    }
    sets[0].for_each(|(member, _)| {
        if sets[1..].iter().all(|set| set.get(member).is_some() == (op == Op::Inter)) {
            members.push(member);
        }
    });
    Ok(members)
}

fn show(db: &mut Db, args: Args, out: &mut Out, op: Op) -> Outcome {
    Ok(out.bulks(Item::Set, &combine(db, args, op)?))
}

fn store(db: &mut Db, mut args: Args, out: &mut Out, op: Op) -> Outcome {
    let key = db.key(args.bytes());
    let members: Vec<_> = combine(db, args, op)?.into_iter().map(<[u8]>::to_vec).collect();
    db.may_copy(members.iter().map(|member| size_of::<Vec<u8>>() + member.len()).sum())?;
    db.delete(key);
    members
        .iter()
        .for_each(|member| db.write(key, Effect::Field(Kind::Set, member, Some(PRESENT))));
    Ok(out.count(members.len()))
}

fn sintercard(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let count = args.at_least(1, NO_KEYS)?;
    if count > args.len() {
        return Err(fail("ERR Number of keys can't be greater than number of args"));
    }
    let names: Vec<_> = args.by_ref().take(count).collect();
    let limit = args.limit()?;
    Ok(out.count(combine(db, names.into_iter(), Op::Inter)?.len().min(limit)))
}

#[test]
fn a_union_takes_memory_for_its_result_however_often_a_key_is_named() {
    use crate::{Changes, db::Dice, keyspace::Keyspace};
    let (mut keyspace, mut changes, dice) = (Keyspace::new(0), Changes::default(), Dice::new(0));
    let mut db = Db::new(&mut keyspace, &mut changes, &dice, Default::default());
    let key = db.key(b"set");
    (0..100).for_each(|member| _ = add(&mut db, key, &[member]));
    let union = combine(&mut db, std::iter::repeat_n(key.name, 1000), Op::Union).unwrap();
    assert!(union.len() == 100 && union.capacity() < 1000, "room for {}", union.capacity());
}
