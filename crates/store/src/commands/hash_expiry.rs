//! Deadlines of single fields of a hash, as in Valkey 9.
//!
//! They are logged as absolute times, and an expiry as the removal of its field.

use tidemark_command::Args;
use tidemark_command::args::{self, Word};

use super::expiry::{self, Clock, Comparison, Lifetime};
use super::{Fail, Family, Out, Outcome, SYNTAX, fail, grow, read, write};
use crate::data::{Deadline, Key, Kind, Scalar};
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::cost;

pub const FAMILY: Family = Family {
    title: "Expiry of hash fields",
    commands: &[
        write("hexpire", -6, |db, args, out| hexpire(db, args, out, "hexpire", Clock::EX))
            .doc("key seconds [NX|XX|GT|LT] FIELDS n field…", "Sets fields' times to live."),
        write("hpexpire", -6, |db, args, out| hexpire(db, args, out, "hpexpire", Clock::PX))
            .doc("key milliseconds [NX|XX|GT|LT] FIELDS n field…", "Sets fields' times to live."),
        write("hexpireat", -6, |db, args, out| hexpire(db, args, out, "hexpireat", Clock::EXAT))
            .doc("key unix-seconds [NX|XX|GT|LT] FIELDS n field…", "Sets fields' deadlines."),
        write("hpexpireat", -6, |db, args, out| hexpire(db, args, out, "hpexpireat", Clock::PXAT))
            .doc("key unix-milliseconds [NX|XX|GT|LT] FIELDS n field…", "Sets fields' deadlines."),
        write("hpersist", -5, hpersist).doc("key FIELDS n field…", "Removes fields' deadlines."),
        read("httl", -5, |db, args, out| httl(db, args, out, Clock::EX))
            .doc("key FIELDS n field…", "Returns times to live in seconds."),
        read("hpttl", -5, |db, args, out| httl(db, args, out, Clock::PX))
            .doc("key FIELDS n field…", "Returns times to live in milliseconds."),
        read("hexpiretime", -5, |db, args, out| httl(db, args, out, Clock::EXAT))
            .doc("key FIELDS n field…", "Returns deadlines in seconds."),
        read("hpexpiretime", -5, |db, args, out| httl(db, args, out, Clock::PXAT))
            .doc("key FIELDS n field…", "Returns deadlines in milliseconds."),
        write("hgetex", -5, hgetex).doc(
            "key [EX s|PX ms|EXAT s|PXAT ms|PERSIST] FIELDS n field…",
            "Returns fields and sets their expiry.",
        ),
        grow("hsetex", -6, hsetex).doc(
            "key [NX|XX] [FNX|FXX] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL] FIELDS n (field value)…",
            "Sets fields with their expiry, always or on a condition.",
        ),
        write("hgetdel", -5, hgetdel)
            .doc("key FIELDS n field…", "Returns fields and removes them."),
    ],
};

const NO_FIELD: i64 = -2;
const NO_DEADLINE: i64 = -1;
const BAD_COUNT: Fail =
    fail("ERR numfields should be greater than 0 and match the provided number of fields");

/// The key that the next argument names. No field that the others name is past its deadline.
fn hash_key<'a>(db: &mut Db, args: &mut Args<'a>) -> Key<'a> {
    db.expire_named_fields(args);
    db.key(args.bytes())
}

/// Reads the `n` of `FIELDS n`, after which each field has `width` arguments.
fn take_count(args: &mut Args, width: usize) -> Result<(), Fail> {
    let count = usize::try_from(args::int(args.next().ok_or(BAD_COUNT)?)?).unwrap_or(0);
    if count > 0 && count.checked_mul(width) == Some(args.len()) { Ok(()) } else { Err(BAD_COUNT) }
}

/// Reads `FIELDS n`, for a command that has no options.
fn take_header(args: &mut Args) -> Result<(), Fail> {
    if !is_header(args.bytes()) {
        return Err(SYNTAX);
    }
    take_count(args, 1)
}

fn is_header(arg: &[u8]) -> bool {
    Word::new(arg).get() == b"fields"
}

/// Replies with an array, to which `each` adds an item for each name.
fn for_each_field(
    db: &mut Db,
    (key, names): (Key, Args),
    out: &mut Out,
    mut each: impl FnMut(&mut Db, &[u8], &mut Out) -> Outcome,
) -> Outcome {
    let done = out.array(names.len());
    for name in names {
        pay_for_search(db, key)?;
        each(db, name, out)?;
    }
    db.delete_if_empty(key)?;
    Ok(done)
}

fn pay_for_search(db: &Db, key: Key) -> Result<(), Fail> {
    let search = cost::search(db.fields(key, Kind::Hash)?);
    Ok(db.charge(search + cost::reading(3 * key.name.len()))?)
}

/// `None` if there is no such field.
fn deadline(db: &Db, key: Key, name: &[u8]) -> Result<Option<Option<Deadline>>, Fail> {
    let fields = db.fields(key, Kind::Hash)?;
    Ok(fields.get(name).map(|_| fields.deadline(name)))
}

fn hexpire(db: &mut Db, mut args: Args, out: &mut Out, command: &str, clock: Clock) -> Outcome {
    let (key, time) = (hash_key(db, &mut args), args.bytes());
    let options = args.clone().take(args.len() - 1).position(is_header).ok_or(BAD_COUNT)?;
    let comparison = Comparison::parse(args.by_ref().take(options))?;
    take_header(&mut args)?;
    let new = expiry::not_negative(db, clock, time, command)?;
    for_each_field(db, (key, args), out, |db, name, out| {
        Ok(out.int(match deadline(db, key, name)? {
            None => NO_FIELD,
            Some(old) if !comparison.allows(old, new) => 0,
            Some(_) => {
                db.expire_field_at(key, name, Some(new))?;
                if new <= db.now_ms { 2 } else { 1 }
            }
        }))
    })
}

fn hpersist(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = hash_key(db, &mut args);
    take_header(&mut args)?;
    for_each_field(db, (key, args), out, |db, name, out| {
        Ok(out.int(match deadline(db, key, name)? {
            None => NO_FIELD,
            Some(None) => NO_DEADLINE,
            Some(Some(_)) => db.expire_field_at(key, name, None).map(|()| 1)?,
        }))
    })
}

fn httl(db: &mut Db, mut args: Args, out: &mut Out, clock: Clock) -> Outcome {
    let key = hash_key(db, &mut args);
    take_header(&mut args)?;
    for_each_field(db, (key, args), out, |db, name, out| {
        Ok(out.int(clock.tell(db, deadline(db, key, name)?)))
    })
}

fn hgetdel(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = hash_key(db, &mut args);
    take_header(&mut args)?;
    get_all(db, (key, args), out, Some(Some(Deadline::MIN)))
}

fn hgetex(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, mut lifetime) = (hash_key(db, &mut args), Lifetime::default());
    check_has_header(&args)?;
    while let Some(word) = args.word().filter(|word| word.get() != b"fields") {
        lifetime.take(&word, b"persist", &mut args)?;
    }
    take_count(&mut args, 1)?;
    db.fields(key, Kind::Hash)?;
    let new = lifetime.deadline(|clock, time| expiry::not_negative(db, clock, time, "hgetex"))?;
    get_all(db, (key, args), out, (new.is_some() || lifetime.is_untimed).then_some(new))
}

fn check_has_header(args: &Args) -> Result<(), Fail> {
    if args.clone().take(args.len() - 1).any(is_header) { Ok(()) } else { Err(BAD_COUNT) }
}

/// Returns each field, and then gives it the `new` deadline if there is one.
fn get_all(
    db: &mut Db,
    (key, names): (Key, Args),
    out: &mut Out,
    new: Option<Option<Deadline>>,
) -> Outcome {
    for_each_field(db, (key, names), out, |db, name, out| {
        let value = db.fields(key, Kind::Hash)?.get(name);
        let done = out.string(value);
        if let Some(new) = new.filter(|_| value.is_some()) {
            db.expire_field_at(key, name, new)?;
        }
        Ok(done)
    })
}

fn hsetex(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, mut lifetime) = (hash_key(db, &mut args), Lifetime::default());
    check_has_header(&args)?;
    // Whether the key, and each field, must exist or must not.
    let (mut needs_key, mut needs_fields) = (None, None);
    while let Some(word) = args.word().filter(|word| word.get() != b"fields") {
        let (condition, must_exist) = match word.get() {
            b"nx" | b"xx" => (&mut needs_key, word.get() == b"xx"),
            b"fnx" | b"fxx" => (&mut needs_fields, word.get() == b"fxx"),
            _ => {
                lifetime.take(&word, b"keepttl", &mut args)?;
                continue;
            }
        };
        if condition.replace(must_exist) == Some(!must_exist) {
            return Err(SYNTAX);
        }
    }
    take_count(&mut args, 2)?;
    let mut is_allowed = needs_key != Some(db.fields(key, Kind::Hash)?.len() == 0);
    if !is_allowed {
        return Ok(out.int(0));
    }
    let new = lifetime.deadline(|clock, time| expiry::not_negative(db, clock, time, "hsetex"))?;
    for (name, _) in args.clone().pairs().filter(|_| needs_fields.is_some()) {
        pay_for_search(db, key)?;
        is_allowed &= needs_fields == Some(db.fields(key, Kind::Hash)?.get(name).is_some());
    }
    for (name, value) in args.pairs().filter(|_| is_allowed) {
        pay_for_search(db, key)?;
        db.write(key, Effect::Field(Kind::Hash, name, Some(Scalar::new(value))))?;
        if !lifetime.is_untimed {
            db.expire_field_at(key, name, new)?;
        }
    }
    db.delete_if_empty(key)?;
    Ok(out.int(is_allowed))
}
