//! Deadlines. They are logged as absolute times, and an expiry as a delete.

use tidemark_command::args::{self, Word};
use tidemark_command::{Args, SHOWN_BYTES, shown};

use super::{Fail, Family, Out, Outcome, SYNTAX, fail, read, write};
use crate::data::Deadline;
use crate::db::Db;
use crate::effect::Effect;

pub const FAMILY: Family = Family {
    title: "Expiry",
    commands: &[
        write("expire", -3, |db, args, out| expire(db, args, out, "expire", Clock::EX))
            .doc("key seconds [NX|XX|GT|LT]", "Sets a key's time to live."),
        write("pexpire", -3, |db, args, out| expire(db, args, out, "pexpire", Clock::PX))
            .doc("key milliseconds [NX|XX|GT|LT]", "Sets a key's time to live."),
        write("expireat", -3, |db, args, out| expire(db, args, out, "expireat", Clock::EXAT))
            .doc("key unix-seconds [NX|XX|GT|LT]", "Sets a key's deadline."),
        write("pexpireat", -3, |db, args, out| expire(db, args, out, "pexpireat", Clock::PXAT))
            .doc("key unix-milliseconds [NX|XX|GT|LT]", "Sets a key's deadline."),
        write("persist", 2, persist).doc("key", "Removes a key's deadline."),
        read("ttl", 2, |db, args, out| ttl(db, args, out, Clock::EX))
            .doc("key", "Returns the time to live in seconds."),
        read("pttl", 2, |db, args, out| ttl(db, args, out, Clock::PX))
            .doc("key", "Returns the time to live in milliseconds."),
        read("expiretime", 2, |db, args, out| ttl(db, args, out, Clock::EXAT))
            .doc("key", "Returns the deadline in seconds."),
        read("pexpiretime", 2, |db, args, out| ttl(db, args, out, Clock::PXAT))
            .doc("key", "Returns the deadline in milliseconds."),
    ],
};

/// One of the four ways to state a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Clock {
    unit_ms: i64,
    from_now: bool,
}

impl Clock {
    pub const EX: Clock = Clock { unit_ms: 1000, from_now: true };
    pub const PX: Clock = Clock { unit_ms: 1, from_now: true };
    pub const EXAT: Clock = Clock { unit_ms: 1000, from_now: false };
    pub const PXAT: Clock = Clock { unit_ms: 1, from_now: false };

    pub fn named(word: &[u8]) -> Option<Clock> {
        match word {
            b"ex" => Some(Clock::EX),
            b"px" => Some(Clock::PX),
            b"exat" => Some(Clock::EXAT),
            b"pxat" => Some(Clock::PXAT),
            _ => None,
        }
    }

    fn origin_ms(self, db: &Db) -> i64 {
        if self.from_now { db.now_ms } else { 0 }
    }

    fn deadline(self, db: &Db, time: i64) -> Option<Deadline> {
        time.checked_mul(self.unit_ms)?.checked_add(self.origin_ms(db))
    }

    /// What `TTL` and its like say of a key or a field, which is `None` if it is absent.
    pub fn tell(self, db: &Db, deadline: Option<Option<Deadline>>) -> i64 {
        match deadline {
            None => -2,
            Some(None) => -1,
            Some(Some(at)) => {
                let ms = at - self.origin_ms(db);
                ms / self.unit_ms + i64::from(ms % self.unit_ms * 2 >= self.unit_ms)
            }
        }
    }
}

/// The options with which `SET` and its like say how long a value lives.
#[derive(Default)]
pub struct Lifetime<'a> {
    /// It has `KEEPTTL` or `PERSIST`, whichever the command takes.
    pub is_untimed: bool,
    time: Option<(Clock, &'a [u8])>,
}

impl<'a> Lifetime<'a> {
    /// Reads an option that is none of the command's others.
    pub fn take(&mut self, word: &Word, untimed: &[u8], args: &mut Args<'a>) -> Result<(), Fail> {
        if word.get() == untimed {
            self.is_untimed = true;
        } else {
            let clock = Clock::named(word.get()).ok_or(SYNTAX)?;
            if self.time.replace((clock, args.operand()?)).is_some_and(|old| old.0 != clock) {
                return Err(SYNTAX);
            }
        }
        if self.is_untimed && self.time.is_some() { Err(SYNTAX) } else { Ok(()) }
    }

    pub fn deadline(
        &self,
        read: impl FnOnce(Clock, &[u8]) -> Result<Deadline, Fail>,
    ) -> Result<Option<Deadline>, Fail> {
        self.time.map(|(clock, time)| read(clock, time)).transpose()
    }
}

/// `NX`, `XX`, `GT` and `LT`.
pub struct Comparison([bool; 4]);

impl Comparison {
    pub fn parse<'a>(options: impl Iterator<Item = &'a [u8]>) -> Result<Self, Fail> {
        let [mut nx, mut xx, mut gt, mut lt] = [false; 4];
        for option in options {
            match Word::new(option).get() {
                b"nx" => nx = true,
                b"xx" => xx = true,
                b"gt" => gt = true,
                b"lt" => lt = true,
                _ => {
                    return Err(
                        format!("ERR Unsupported option {}", shown(option, SHOWN_BYTES)).into()
                    );
                }
            }
        }
        if nx && (xx || gt || lt) {
            return Err(fail(
                "ERR NX and XX, GT or LT options at the same time are not compatible",
            ));
        }
        if gt && lt {
            return Err(fail("ERR GT and LT options at the same time are not compatible"));
        }
        Ok(Comparison([nx, xx, gt, lt]))
    }

    pub fn allows(&self, old: Option<Deadline>, new: Deadline) -> bool {
        let Comparison([nx, xx, gt, lt]) = *self;
        old.map_or(!xx && !gt, |old| !nx && (!gt || new > old) && (!lt || new < old))
    }
}

/// The deadline for a command on fields, which also takes zero.
pub fn not_negative(db: &Db, clock: Clock, time: &[u8], name: &str) -> Result<Deadline, Fail> {
    let time = args::int(time)?;
    clock.deadline(db, time).filter(|_| time >= 0).ok_or_else(|| invalid_time(name))
}

/// The deadline for a command that, like `SET`, wants a time above zero.
pub fn positive(db: &Db, clock: Clock, time: &[u8], name: &str) -> Result<Deadline, Fail> {
    let time = args::int(time)?;
    clock.deadline(db, time).filter(|_| time > 0).ok_or_else(|| invalid_time(name))
}

fn invalid_time(name: &str) -> Fail {
    format!("ERR invalid expire time in '{name}' command").into()
}

fn expire(db: &mut Db, mut args: Args, out: &mut Out, name: &str, clock: Clock) -> Outcome {
    let (key, time) = (db.key(args.bytes()), args.bytes());
    let comparison = Comparison::parse(args)?;
    let new = clock.deadline(db, args::int(time)?).ok_or_else(|| invalid_time(name))?;
    let allowed = db.entry(key).is_some_and(|entry| comparison.allows(entry.deadline(), new));
    if allowed {
        db.expire_at(key, new)?;
    }
    Ok(out.int(allowed))
}

fn persist(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let had_one = db.deadline(key).is_some();
    if had_one {
        db.write(key, Effect::Expire(None))?;
    }
    Ok(out.int(had_one))
}

fn ttl(db: &mut Db, mut args: Args, out: &mut Out, clock: Clock) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.int(clock.tell(db, db.entry(key).map(|entry| entry.deadline()))))
}
