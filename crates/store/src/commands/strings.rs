//! Strings and counters.

use tidemark_command::args::{self, Decimal, NOT_FLOAT, NOT_INTEGER, OVERFLOW};
use tidemark_command::{Args, Keys};

use super::expiry::{self, Clock, Lifetime};
use super::{Fail, Family, Out, Outcome, SYNTAX, TOO_LONG, fail, grow, read, write, wrong_arity};
use crate::data::{Deadline, Key, MAX_STRING_BYTES, Scalar};
use crate::db::{Db, Held};
use crate::effect::Effect;
use crate::limits::Refusal;

pub const DECIMAL: &str = "Adds exactly below 1e21, to 17 decimals, where Redis's long doubles \
    can leave noise in the last digits.";

pub const FAMILY: Family = Family {
    title: "Strings and counters",
    commands: &[
        read("get", 2, get).doc("key", "Returns a string."),
        grow("set", -3, set).doc(
            "key value [NX|XX|IFEQ old] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]",
            "Sets a string, always or on a condition.",
        ),
        grow("setnx", 3, setnx).doc("key value", "Sets a string if the key is absent."),
        grow("setex", 4, |db, args, out| set_expiring(db, args, out, "setex", Clock::EX))
            .doc("key seconds value", "Sets a string that expires."),
        grow("psetex", 4, |db, args, out| set_expiring(db, args, out, "psetex", Clock::PX))
            .doc("key milliseconds value", "Sets a string that expires."),
        grow("getset", 3, getset).doc("key value", "Sets a string and returns the old one."),
        write("getdel", 2, getdel).doc("key", "Returns a string and deletes it."),
        write("delifeq", 3, delifeq).doc("key value", "Deletes a string if it has this value."),
        write("getex", -2, getex).doc(
            "key [EX s|PX ms|EXAT s|PXAT ms|PERSIST]",
            "Returns a string and sets its expiry.",
        ),
        read("mget", -2, mget).keys(Keys::Every(1)).doc("key…", "Returns several strings."),
        grow("mset", -3, mset).keys(Keys::Every(2)).doc("(key value)…", "Sets several strings."),
        grow("msetnx", -3, msetnx)
            .keys(Keys::Every(2))
            .doc("(key value)…", "Sets several strings if all the keys are absent."),
        grow("msetex", -4, msetex).keys(Keys::CountedPairs).doc(
            "n (key value)… [NX|XX] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]",
            "Sets several strings with one expiry, all or none.",
        ),
        read("strlen", 2, strlen).doc("key", "Returns a string's length."),
        grow("append", 3, append).doc("key value", "Appends to a string."),
        read("getrange", 4, getrange).doc("key start end", "Returns part of a string."),
        read("substr", 4, getrange).doc("key start end", "An old name for `GETRANGE`."),
        grow("setrange", 4, setrange).doc("key offset value", "Overwrites part of a string."),
        grow("incr", 2, |db, mut args, out| add(db, args.bytes(), 1, out))
            .doc("key", "Adds one to a counter."),
        grow("decr", 2, |db, mut args, out| add(db, args.bytes(), -1, out))
            .doc("key", "Takes one from a counter."),
        grow("incrby", 3, |db, mut args, out| add(db, args.bytes(), args.int()?, out))
            .doc("key amount", "Adds to a counter."),
        grow("decrby", 3, decrby).doc("key amount", "Takes from a counter."),
        grow("incrbyfloat", 3, incrbyfloat).doc("key amount", "Adds a fraction.").differs(DECIMAL),
        read("lcs", -3, super::subsequence::lcs)
            .keys(Keys::First(2))
            .doc(
                "key key [LEN|IDX] [MINMATCHLEN n] [WITHMATCHLEN]",
                "Finds the longest common subsequence of two strings.",
            )
            .differs("It is too much work if their lengths multiply to more than 60,000,000."),
        write("debit", 3, debit)
            .doc("key amount", "Takes from a counter, or fails with `INSUFFICIENT`.")
            .differs("Ours. It subtracts, but never [below zero](contract.md#chains). A missing key holds 0."),
    ],
};

fn get(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.string(db.string(key)?))
}

#[derive(Clone, Copy, Default)]
enum Condition<'a> {
    #[default]
    Always,
    Absent,
    Present,
    Equals(&'a [u8]),
}

/// The options of `SET` and `GETEX`.
#[derive(Default)]
struct Options<'a> {
    condition: Condition<'a>,
    get: bool,
    lifetime: Lifetime<'a>,
}

impl<'a> Options<'a> {
    fn parse(mut args: Args<'a>, is_set: bool) -> Result<Self, Fail> {
        use Condition::{Absent, Always, Equals, Present};
        let mut options = Options::default();
        while let Some(word) = args.word() {
            match (word.get(), options.condition, is_set) {
                (b"nx", Always | Absent, true) => options.condition = Absent,
                (b"xx", Always | Present, true) => options.condition = Present,
                (b"ifeq", Always, true) => options.condition = Equals(args.operand()?),
                (b"get", _, true) => options.get = true,
                (_, _, true) => options.lifetime.take(&word, b"keepttl", &mut args)?,
                (_, _, false) => options.lifetime.take(&word, b"persist", &mut args)?,
            }
        }
        Ok(options)
    }

    fn deadline(&self, db: &Db, name: &str) -> Result<Option<Deadline>, Fail> {
        self.lifetime.deadline(|clock, time| expiry::positive(db, clock, time, name))
    }
}

fn set(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, value) = (db.key(args.bytes()), args.bytes());
    if args.len() == 0 {
        db.write_inline(key, Effect::Put(Scalar::new(value), None))?;
        return Ok(out.ok());
    }
    let options = Options::parse(args, true)?;
    let deadline = options.deadline(db, "set")?;
    let allowed = match options.condition {
        Condition::Always => true,
        Condition::Absent => !db.exists(key),
        Condition::Present => db.exists(key),
        Condition::Equals(old) => holds(db, key, old)?,
    };
    let done = match (options.get, allowed) {
        (true, _) => out.string(db.string(key)?),
        (false, true) => out.ok(),
        (false, false) => out.nil(),
    };
    if allowed {
        put(db, key, value, if options.lifetime.is_untimed { db.deadline(key) } else { deadline })?;
    }
    Ok(done)
}

fn put(db: &mut Db, key: Key, value: &[u8], deadline: Option<Deadline>) -> Result<(), Refusal> {
    if deadline.is_some_and(|deadline| deadline <= db.now_ms) {
        db.delete(key).map(drop)
    } else {
        db.write_inline(key, Effect::Put(Scalar::new(value), deadline))
    }
}

fn setnx(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let absent = !db.exists(key);
    if absent {
        put(db, key, args.bytes(), None)?;
    }
    Ok(out.int(absent))
}

fn set_expiring(db: &mut Db, mut args: Args, out: &mut Out, name: &str, clock: Clock) -> Outcome {
    let key = db.key(args.bytes());
    let deadline = expiry::positive(db, clock, args.bytes(), name)?;
    put(db, key, args.bytes(), Some(deadline))?;
    Ok(out.ok())
}

fn getset(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let done = out.string(db.string(key)?);
    put(db, key, args.bytes(), None)?;
    Ok(done)
}

fn getdel(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let done = out.string(db.string(key)?);
    db.delete(key)?;
    Ok(done)
}

fn holds(db: &Db, key: Key, value: &[u8]) -> Result<bool, Fail> {
    Ok(db.string(key)?.is_some_and(|string| string.with_bytes(|bytes| bytes == value)))
}

fn delifeq(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.int(holds(db, key, args.bytes())? && db.delete(key)?))
}

fn msetex(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    const BAD_COUNT: Fail = fail("ERR invalid numkeys value or out of range");
    let count = i32::try_from(args.at_least(1, BAD_COUNT)?).map_err(|_| BAD_COUNT)? as usize;
    let all = args.clone();
    let pairs = || all.clone().pairs().take(count);
    args.nth(2 * count - 1).ok_or(SYNTAX)?;
    let options = Options::parse(args, true)?;
    let must_exist = match (options.condition, options.get) {
        (Condition::Equals(_), _) | (_, true) => return Err(SYNTAX),
        (Condition::Always, _) => None,
        (condition, _) => Some(matches!(condition, Condition::Present)),
    };
    let deadline = options.deadline(db, "msetex")?;
    let is_allowed = pairs().all(|(name, _)| {
        let key = db.key(name);
        must_exist != Some(!db.exists(key))
    });
    for (name, value) in pairs().filter(|_| is_allowed) {
        let key = db.key(name);
        put(db, key, value, if options.lifetime.is_untimed { db.deadline(key) } else { deadline })?;
    }
    Ok(out.int(is_allowed))
}

fn getex(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let options = Options::parse(args, false)?;
    let Some(value) = db.string(key)? else { return Ok(out.nil()) };
    let done = out.string(Some(value));
    if let Some(deadline) = options.deadline(db, "getex")? {
        db.expire_at(key, deadline)?;
    } else if options.lifetime.is_untimed && db.deadline(key).is_some() {
        db.write(key, Effect::Expire(None))?;
    }
    Ok(done)
}

fn mget(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let done = out.array(args.len());
    for name in args {
        let key = db.key(name);
        out.string(db.string(key).unwrap_or(None));
    }
    Ok(done)
}

fn mset(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    if args.len() % 2 == 1 {
        return Err(wrong_arity("mset"));
    }
    put_all(db, args)?;
    Ok(out.ok())
}

fn msetnx(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    if args.len() % 2 == 1 {
        return Err(wrong_arity("msetnx"));
    }
    let absent = args.clone().pairs().all(|(name, _)| {
        let key = db.key(name);
        !db.exists(key)
    });
    if absent {
        put_all(db, args)?;
    }
    Ok(out.int(absent))
}

fn put_all(db: &mut Db, args: Args) -> Result<(), Refusal> {
    args.pairs().try_for_each(|(name, value)| {
        let key = db.key(name);
        put(db, key, value, None)
    })
}

fn strlen(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.count(db.string(key)?.map_or(0, Scalar::len)))
}

fn append(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let len = db.string(key)?.map_or(0, Scalar::len);
    Ok(out.count(splice(db, key, len, len, args.bytes())?))
}

fn setrange(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, offset, bytes) = (db.key(args.bytes()), args.int()?, args.bytes());
    let offset = usize::try_from(offset).map_err(|_| fail("ERR offset is out of range"))?;
    let len = db.string(key)?.map_or(0, Scalar::len);
    Ok(out.count(if bytes.is_empty() { len } else { splice(db, key, len, offset, bytes)? }))
}

/// Returns the new length.
pub fn splice(
    db: &mut Db,
    key: Key,
    len: usize,
    offset: usize,
    bytes: &[u8],
) -> Result<usize, Fail> {
    let (padding, len) = (offset.saturating_sub(len), len.max(offset + bytes.len()));
    if len > MAX_STRING_BYTES {
        return Err(TOO_LONG);
    }
    db.charge_padding(padding)?;
    db.write(key, Effect::Splice { len, offset, bytes })?;
    Ok(len)
}

fn getrange(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, start, end) = (db.key(args.bytes()), args.int()?, args.int()?);
    Ok(db.string(key)?.unwrap_or(Scalar::Bytes(&[])).with_bytes(|bytes| {
        // Unlike every other range in Redis, an end before the start of the string means 0.
        let backward = start < 0 && end < 0 && start > end;
        let part = args::positions(start, end.max(-(bytes.len() as i64)), bytes.len());
        out.bulk(if backward { &[] } else { &bytes[part] })
    }))
}

#[inline(always)]
fn counter(key: &Held) -> Result<(i64, Option<Deadline>), Fail> {
    let (value, deadline) = key.string_and_deadline()?;
    Ok((value.map_or(Some(0), Scalar::to_int).ok_or(NOT_INTEGER)?, deadline))
}

fn add(db: &mut Db, name: &[u8], amount: i64, out: &mut Out) -> Outcome {
    let key = db.hold(name);
    let (old, deadline) = counter(&key)?;
    let new = old.checked_add(amount).ok_or(OVERFLOW)?;
    key.write(Effect::Put(Scalar::Int(new), deadline))?;
    Ok(out.int(new))
}

fn decrby(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (name, amount) = (args.bytes(), args.int()?);
    add(db, name, amount.checked_neg().ok_or(fail("ERR decrement would overflow"))?, out)
}

fn debit(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, amount) = (db.hold(args.bytes()), args::debit_amount(&mut args)?);
    let (old, deadline) = counter(&key)?;
    let new = args::after_debit(old, amount)?;
    if new != old {
        key.write(Effect::Put(Scalar::Int(new), deadline))?;
    }
    Ok(out.int(new))
}

fn incrbyfloat(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let (old, deadline) = db.string_and_deadline(key)?;
    let old = old.map_or(Ok(Some(Decimal::ZERO)), |old| old.with_bytes(|it| db.decimal(it)))?;
    let (old, amount) = old.zip(db.decimal(args.bytes())?).ok_or(NOT_FLOAT)?;
    let new = old.plus(amount)?;
    put(db, key, new.as_bytes(), deadline)?;
    Ok(out.bulk(new.as_bytes()))
}
