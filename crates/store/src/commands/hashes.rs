//! Hashes.

use tidemark_command::Args;
use tidemark_command::args::{self, Decimal, NOT_FLOAT, OVERFLOW};
use tidemark_command::reply::Item;

use super::strings::DECIMAL;
use super::{Fail, Family, Out, Outcome, fail, grow, pick, read, scan, write, wrong_arity};
use crate::data::{Fields, Key, Kind, Scalar};
use crate::db::{Db, Held};
use crate::effect::Effect;
use crate::limits::cost;

pub const FAMILY: Family = Family {
    title: "Hashes",
    commands: &[
        grow("hset", -4, |db, args, out| Ok(out.count(set_all(db, args, "hset")?)))
            .doc("key (field value)…", "Sets fields, and counts the new ones."),
        grow("hmset", -4, |db, args, out| set_all(db, args, "hmset").map(|_| out.ok()))
            .doc("key (field value)…", "Sets fields."),
        grow("hsetnx", 4, hsetnx).doc("key field value", "Sets a field if it is absent."),
        read("hget", 3, |db, mut args, out| Ok(out.string(hash(db, &mut args)?.get(args.bytes()))))
            .doc("key field", "Returns a field."),
        read("hmget", -3, hmget).doc("key field…", "Returns several fields."),
        read("hgetall", 2, hgetall).doc("key", "Returns every field and value."),
        read("hkeys", 2, |db, args, out| list(db, args, out, false))
            .doc("key", "Returns every field's name."),
        read("hvals", 2, |db, args, out| list(db, args, out, true))
            .doc("key", "Returns every value."),
        read("hlen", 2, hlen).doc("key", "Counts fields."),
        read("hexists", 3, hexists).doc("key field", "Says whether a field exists."),
        read("hstrlen", 3, hstrlen).doc("key field", "Returns a value's length."),
        write("hdel", -3, |db, args, out| remove_all(db, args, out, Kind::Hash))
            .doc("key field…", "Removes fields."),
        grow("hincrby", 4, hincrby).doc("key field amount", "Adds to a field."),
        grow("hincrbyfloat", 4, hincrbyfloat)
            .doc("key field amount", "Adds a fraction to a field.")
            .differs(DECIMAL),
        write("hdebit", 4, hdebit)
            .doc("key field amount", "Takes from a field, or fails with `INSUFFICIENT`.")
            .differs("Ours. It subtracts from a field as `DEBIT` does from a key."),
        read("hrandfield", -2, hrandfield)
            .doc("key [count [WITHVALUES]]", "Returns random fields.")
            .differs(pick::BOUNDED),
        read("hscan", -3, |db, args, out| scan::fields(db, args, out, Kind::Hash)).doc(
            "key cursor [MATCH pattern] [COUNT n] [NOVALUES]",
            "Lists fields a few at a time.",
        ),
    ],
};

/// The hash that the next argument names.
#[inline(always)]
fn hash<'d>(db: &'d mut Db, args: &mut Args) -> Result<Fields<'d>, Fail> {
    db.expire_named_fields(args);
    fields(db, args, Kind::Hash)
}

/// The key that the next argument names, with no field left that is past its deadline.
#[inline(always)]
pub fn whole_key<'a>(db: &mut Db, args: &mut Args<'a>) -> Result<Key<'a>, Fail> {
    let key = db.key(args.bytes());
    db.expire_all_fields(key)?;
    Ok(key)
}

/// The hash or set that the next argument names, paid to be searched for each argument after it.
#[inline(always)]
pub fn fields<'d>(db: &'d mut Db, args: &mut Args, kind: Kind) -> Result<Fields<'d>, Fail> {
    let key = db.key(args.bytes());
    let fields = db.fields(key, kind)?;
    db.charge(args.len() * cost::search(fields))?;
    Ok(fields)
}

/// The hash or set that the next argument names, paid to be walked.
#[inline(always)]
pub fn whole<'d>(db: &'d mut Db, args: &mut Args, kind: Kind) -> Result<Fields<'d>, Fail> {
    let key = whole_key(db, args)?;
    let fields = db.fields(key, kind)?;
    let values = if kind == Kind::Hash { cost::VISIT } else { 0 };
    db.charge(fields.len() * (cost::step(fields.spread()) + values))?;
    Ok(fields)
}

#[inline(always)]
fn set<'a>(name: &'a [u8], value: Scalar<'a>) -> Effect<'a> {
    Effect::Field(Kind::Hash, name, Some(value))
}

/// Returns how many fields are new.
fn set_all(db: &mut Db, mut args: Args, command: &'static str) -> Result<usize, Fail> {
    const PAID_AT_ONCE: usize = 32;
    db.expire_named_fields(&args);
    let key = db.key(args.bytes());
    if args.len() % 2 == 1 {
        return Err(wrong_arity(command));
    }
    let fields = db.fields(key, Kind::Hash)?;
    let (before, has_deadlines) = (fields.len(), fields.has_deadlines());
    for (count, (name, value)) in (1usize..).zip(args.pairs()) {
        if count.is_multiple_of(PAID_AT_ONCE) {
            db.charge(PAID_AT_ONCE * cost::search(db.fields(key, Kind::Hash)?))?;
        }
        db.write_inline(key, set(name, Scalar::new(value)))?;
        if has_deadlines {
            db.expire_field_at(key, name, None)?;
        }
    }
    Ok(db.fields(key, Kind::Hash)?.len() - before)
}

fn hsetnx(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    db.expire_named_fields(&args);
    let (key, name) = (db.key(args.bytes()), args.bytes());
    let absent = db.fields(key, Kind::Hash)?.get(name).is_none();
    if absent {
        db.write(key, set(name, Scalar::new(args.bytes())))?;
    }
    Ok(out.int(absent))
}

fn hmget(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let hash = hash(db, &mut args)?;
    let done = out.array(args.len());
    args.for_each(|name| _ = out.string(hash.get(name)));
    Ok(done)
}

fn hgetall(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let hash = whole(db, &mut args, Kind::Hash)?;
    let done = out.item(Item::Map(hash.len()));
    match hash {
        Fields::Small(packed) => packed.for_each_scalar(
            #[inline(always)]
            |it| _ = out.string(Some(it)),
        ),
        Fields::Large(_) => hash.for_each(|(name, value)| {
            out.bulk(name);
            out.string(Some(value));
        }),
    }
    Ok(done)
}

fn list(db: &mut Db, mut args: Args, out: &mut Out, values: bool) -> Outcome {
    let hash = whole(db, &mut args, Kind::Hash)?;
    let done = out.array(hash.len());
    hash.for_each(|(name, value)| {
        _ = if values { out.string(Some(value)) } else { out.bulk(name) }
    });
    Ok(done)
}

fn hlen(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = whole_key(db, &mut args)?;
    Ok(out.count(db.fields(key, Kind::Hash)?.len()))
}

fn hexists(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    Ok(out.int(hash(db, &mut args)?.get(args.bytes()).is_some()))
}

fn hstrlen(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    Ok(out.count(hash(db, &mut args)?.get(args.bytes()).map_or(0, Scalar::len)))
}

/// `HDEL` and `SREM`.
pub fn remove_all(db: &mut Db, mut args: Args, out: &mut Out, kind: Kind) -> Outcome {
    db.expire_named_fields(&args);
    let key = db.key(args.bytes());
    let mut removed = 0;
    for name in args {
        let fields = db.fields(key, kind)?;
        db.charge(cost::search(fields))?;
        if fields.get(name).is_some() {
            db.write(key, Effect::Field(kind, name, None))?;
            removed += 1;
        }
    }
    db.delete_if_empty(key)?;
    Ok(out.count(removed))
}

#[inline(always)]
fn counter(key: &Held, name: &[u8]) -> Result<i64, Fail> {
    let value = key.fields(Kind::Hash)?.get(name);
    value.map_or(Some(0), Scalar::to_int).ok_or(fail("ERR hash value is not an integer"))
}

fn hincrby(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    db.expire_named_fields(&args);
    let (key, name, amount) = (db.hold(args.bytes()), args.bytes(), args.int()?);
    let new = counter(&key, name)?.checked_add(amount).ok_or(OVERFLOW)?;
    key.write(set(name, Scalar::Int(new)))?;
    Ok(out.int(new))
}

fn hdebit(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    db.expire_named_fields(&args);
    let (key, name, amount) = (db.hold(args.bytes()), args.bytes(), args::debit_amount(&mut args)?);
    let new = args::after_debit(counter(&key, name)?, amount)?;
    if amount > 0 {
        key.write(set(name, Scalar::Int(new)))?;
    }
    Ok(out.int(new))
}

fn hincrbyfloat(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    db.expire_named_fields(&args);
    let (key, name) = (db.key(args.bytes()), args.bytes());
    let amount = db.decimal(args.bytes())?.ok_or(NOT_FLOAT)?;
    if amount.rounded.is_infinite() {
        return Err(fail("ERR value is NaN or Infinity"));
    }
    let old = db.fields(key, Kind::Hash)?.get(name);
    let old = old.map_or(Ok(Some(Decimal::ZERO)), |old| old.with_bytes(|it| db.decimal(it)))?;
    let new = old.ok_or(fail("ERR hash value is not a float"))?.plus(amount)?;
    db.write(key, set(name, Scalar::new(new.as_bytes())))?;
    Ok(out.bulk(new.as_bytes()))
}

fn hrandfield(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = whole_key(db, &mut args)?;
    if args.len() == 0 {
        let field = pick::fields(db, db.fields(key, Kind::Hash)?, 1)?.pop();
        return Ok(out.string(field.map(|(name, _)| Scalar::Bytes(name))));
    }
    let (count, with_values) = pick::count_and_flag(args, Some(b"withvalues"))?;
    let picks = pick::fields(db, db.fields(key, Kind::Hash)?, count)?;
    let done = out.item(if with_values { Item::Pairs } else { Item::Array }(picks.len()));
    for (name, value) in picks {
        out.bulk(name);
        if with_values {
            out.string(Some(value));
        }
    }
    Ok(done)
}
