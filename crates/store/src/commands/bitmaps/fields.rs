//! `BITFIELD`: integers of any width, at any bit of a string.

use tidemark_command::args::Word;
use tidemark_command::reply::Item;
use tidemark_command::{Args, parse_int};

use super::{offset, with_bytes};
use crate::commands::strings::splice;
use crate::commands::{Fail, Out, Outcome, SYNTAX, fail};
use crate::data::Key;
use crate::db::Db;

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

#[derive(Clone, Copy)]
enum Action {
    Get,
    Set(i64, Overflow),
    Add(i64, Overflow),
}

#[derive(Clone, Copy)]
struct Field {
    is_signed: bool,
    bits: usize,
    offset: usize,
}

impl Field {
    fn parse(args: &mut Args) -> Result<Field, Fail> {
        let kind =
            args.bytes().split_first().and_then(|(sign, bits)| Some((sign, parse_int(bits)?)));
        let (is_signed, bits) = match kind {
            Some((b'i', bits @ 1..=64)) => (true, bits as usize),
            Some((b'u', bits @ 1..=63)) => (false, bits as usize),
            _ => {
                return Err(fail(
                    "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not \
                     supported but i64 is.",
                ));
            }
        };
        let offset = match args.bytes() {
            [b'#', index @ ..] => offset(index, bits)?,
            bit => offset(bit, 1)?,
        };
        Ok(Field { is_signed, bits, offset })
    }

    /// How long a string must be to hold it.
    fn end_byte(self) -> usize {
        (self.offset + self.bits).div_ceil(8)
    }

    /// The sixteen bytes from its first on, as a number.
    fn window(self, db: &Db, key: Key) -> Result<u128, Fail> {
        with_bytes(db, key, |bytes| {
            let byte = |at| bytes.get(self.offset / 8 + at).copied().unwrap_or(0);
            u128::from_be_bytes(std::array::from_fn(byte))
        })
    }

    /// How far its lowest bit is from the window's.
    fn shift(self) -> usize {
        128 - self.offset % 8 - self.bits
    }

    /// The value that has these low bits.
    fn wrap(self, value: i128) -> i128 {
        let top = value << (128 - self.bits);
        if self.is_signed {
            top >> (128 - self.bits)
        } else {
            (top as u128 >> (128 - self.bits)) as i128
        }
    }

    fn fit(self, value: i128, overflow: Overflow) -> Option<i128> {
        let most = (1 << (self.bits - usize::from(self.is_signed))) - 1;
        match overflow {
            Overflow::Wrap => Some(self.wrap(value)),
            Overflow::Saturate => Some(value.clamp(if self.is_signed { !most } else { 0 }, most)),
            Overflow::Fail => (self.wrap(value) == value).then_some(value),
        }
    }
}

fn parse(mut args: Args) -> Result<Vec<(Field, Action)>, Fail> {
    let (mut steps, mut overflow) = (Vec::new(), Overflow::Wrap);
    while let Some(word) = args.word() {
        match (word.get(), args.len()) {
            (b"get", 2..) => steps.push((Field::parse(&mut args)?, Action::Get)),
            (b"set", 3..) => {
                steps.push((Field::parse(&mut args)?, Action::Set(args.int()?, overflow)))
            }
            (b"incrby", 3..) => {
                steps.push((Field::parse(&mut args)?, Action::Add(args.int()?, overflow)))
            }
            (b"overflow", 1..) => {
                overflow = match Word::new(args.bytes()).get() {
                    b"wrap" => Overflow::Wrap,
                    b"sat" => Overflow::Saturate,
                    b"fail" => Overflow::Fail,
                    _ => return Err(fail("ERR Invalid OVERFLOW type specified")),
                }
            }
            _ => return Err(SYNTAX),
        }
    }
    Ok(steps)
}

pub fn bitfield(db: &mut Db, mut args: Args, out: &mut Out, may_write: bool) -> Outcome {
    let (key, steps) = (db.key(args.bytes()), parse(args)?);
    let writes = steps.iter().filter(|(_, action)| !matches!(action, Action::Get));
    let needed = writes.map(|(field, _)| field.end_byte()).max().unwrap_or(0);
    if needed > 0 && !may_write {
        return Err(fail("ERR BITFIELD_RO only supports the GET subcommand"));
    }
    // As in Redis, the string grows even for a write that then overflows.
    let mut len = with_bytes(db, key, <[u8]>::len)?;
    if needed > len {
        len = splice(db, key, len, needed, &[])?;
    }
    let done = out.array(steps.len());
    for (field, action) in steps {
        let window = field.window(db, key)?;
        let old = field.wrap((window >> field.shift()) as i128);
        let new = match action {
            Action::Get => Some(old),
            Action::Set(value, overflow) if field.is_signed => field.fit(value.into(), overflow),
            Action::Set(value, overflow) => field.fit((value as u64).into(), overflow),
            Action::Add(amount, overflow) => field.fit(old + i128::from(amount), overflow),
        };
        let shown = new.map(|new| if let Action::Set(..) = action { old } else { new });
        out.item(shown.map_or(Item::Nil, |value| Item::Int(value as i64)));
        if let Some(new) = new.filter(|&new| new != old) {
            let changed = ((old ^ new) as u128 % (1 << field.bits)) << field.shift();
            let (bytes, start) = ((window ^ changed).to_be_bytes(), field.offset / 8);
            splice(db, key, len, start, &bytes[..field.end_byte() - start])?;
        }
    }
    Ok(done)
}
