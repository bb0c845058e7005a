//! Strings as arrays of bits. Bit 0 is the highest bit of the first byte.

mod fields;

use std::array::from_fn;
use std::ops::Range;

use tidemark_command::args::Word;
use tidemark_command::{Args, Keys, parse_int};

use super::strings::splice;
use super::{Fail, Family, Out, Outcome, SYNTAX, fail, grow, read};
use crate::data::{Key, Scalar};
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::cost;

const SHORTER: &str = "An offset that is written must be below 2²⁹, since a string holds 64 MiB.";

pub const FAMILY: Family = Family {
    title: "Bitmaps",
    commands: &[
        grow("setbit", 4, setbit)
            .doc("key offset 0|1", "Sets a bit, and returns what it was.")
            .differs(SHORTER),
        read("getbit", 3, getbit).doc("key offset", "Returns a bit."),
        read("bitcount", -2, bitcount)
            .doc("key [start [end [BYTE|BIT]]]", "Counts the bits that are set."),
        read("bitpos", -3, bitpos)
            .doc("key 0|1 [start [end [BYTE|BIT]]]", "Finds the first bit with this value."),
        grow("bitop", -4, bitop)
            .keys(Keys::AfterFirst)
            .doc("AND|OR|XOR|NOT destination key…", "Combines strings bit by bit."),
        grow("bitfield", -2, |db, args, out| fields::bitfield(db, args, out, true))
            .doc(
                "key (GET type offset|SET type offset value|INCRBY type offset amount|OVERFLOW \
                 WRAP|SAT|FAIL)…",
                "Reads and changes integers of any width.",
            )
            .differs(SHORTER),
        read("bitfield_ro", -2, |db, args, out| fields::bitfield(db, args, out, false))
            .doc("key (GET type offset)…", "Reads integers of any width."),
    ],
};

/// Redis's own bound.
const MAX_BITS: usize = 1 << 32;

/// The bit that an argument names, if it counts in units of this many bits.
fn offset(arg: &[u8], unit_bits: usize) -> Result<usize, Fail> {
    let offset = parse_int(arg).and_then(|n| usize::try_from(n).ok()?.checked_mul(unit_bits));
    offset
        .filter(|&offset| offset < MAX_BITS)
        .ok_or(fail("ERR bit offset is not an integer or out of range"))
}

/// A missing key reads as an empty string.
fn with_bytes<T>(db: &Db, key: Key, body: impl FnOnce(&[u8]) -> T) -> Result<T, Fail> {
    Ok(db.string(key)?.unwrap_or(Scalar::Bytes(&[])).with_bytes(body))
}

fn mask(bit: usize) -> u8 {
    0x80 >> (bit % 8)
}

fn setbit(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, bit) = (db.key(args.bytes()), offset(args.bytes(), 1)?);
    let is_set =
        args.either([b"0", b"1"]).map_err(|_| fail("ERR bit is not an integer or out of range"))?;
    let (len, old) = with_bytes(db, key, |bytes| (bytes.len(), bytes.get(bit / 8).copied()))?;
    let new = old.unwrap_or(0) & !mask(bit) | if is_set { mask(bit) } else { 0 };
    if old != Some(new) {
        splice(db, key, len, bit / 8, &[new])?;
    }
    Ok(out.int(old.unwrap_or(0) & mask(bit) != 0))
}

fn getbit(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, bit) = (db.key(args.bytes()), offset(args.bytes(), 1)?);
    let byte = with_bytes(db, key, |bytes| bytes.get(bit / 8).copied())?;
    Ok(out.int(byte.unwrap_or(0) & mask(bit) != 0))
}

/// The bits from `start` to `end` inclusive, either of which may count from the end.
fn selection(start: i64, end: i64, counts_bits: bool, len: usize) -> Range<usize> {
    let unit = if counts_bits { 1 } else { 8 };
    let units = len * 8 / unit;
    let place = |at: i64| if at < 0 { (at + units as i64).max(0) } else { at } as usize;
    let end = units.min(place(end) + 1);
    place(start).min(end) * unit..end * unit
}

/// The bytes that hold these bits, the two at the ends with a mask of the bits that are among them.
fn split(bytes: &[u8], bits: Range<usize>) -> [(&[u8], u8); 3] {
    if bits.is_empty() {
        return [(&[], 0); 3];
    }
    let (head, tail) = (0xff >> (bits.start % 8), 0xff << (7 - (bits.end - 1) % 8));
    match &bytes[bits.start / 8..bits.end.div_ceil(8)] {
        all @ [_, middle @ .., _] => {
            [(&all[..1], head), (middle, 0xff), (&all[all.len() - 1..], tail)]
        }
        only => [(only, head & tail), (&[], 0), (&[], 0)],
    }
}

/// Not every processor counts a word's bits at once. So eight words are first added bit by bit, and
/// only what that carries out is counted. This is the method of Harley and Seal, in four lanes.
fn count_ones(blocks: &[[u8; 256]]) -> u32 {
    type Lanes = [u64; 4];
    let add = |sum: &mut Lanes, a: Lanes, b: Lanes| -> Lanes {
        let carry = from_fn(|at| a[at] & b[at] | (a[at] ^ b[at]) & sum[at]);
        *sum = from_fn(|at| sum[at] ^ a[at] ^ b[at]);
        carry
    };
    let count = |lanes: Lanes| lanes.map(u64::count_ones).iter().sum::<u32>();
    let ([mut ones, mut twos, mut fours], mut eights) = ([[0; 4]; 3], 0);
    for block in blocks {
        let word = |at: usize| u64::from_ne_bytes(block.as_chunks().0[at]);
        let mut pair = |n: usize| {
            add(&mut ones, from_fn(|at| word(8 * n + at)), from_fn(|at| word(8 * n + 4 + at)))
        };
        let (low, high) = (add(&mut twos, pair(0), pair(1)), add(&mut twos, pair(2), pair(3)));
        eights += count(add(&mut fours, low, high));
    }
    8 * eights + 4 * count(fours) + 2 * count(twos) + count(ones)
}

fn bitcount(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let Some(string) = db.string(key)? else { return Ok(out.int(0)) };
    let (start, end) = match args.len() {
        0 => (0, -1),
        1 => (args.int()?, -1),
        2 | 3 => (args.int()?, args.int()?),
        _ => return Err(SYNTAX),
    };
    if start < 0 && end < 0 && start > end {
        return Ok(out.int(0));
    }
    let counts_bits = args.len() > 0 && args.either([b"byte", b"bit"])?;
    let bits = selection(start, end, counts_bits, string.len());
    db.charge(cost::reading(bits.len() / 8))?;
    let ones = |(part, mask): (&[u8], u8)| {
        let (blocks, rest) = part.as_chunks();
        count_ones(blocks) + rest.iter().map(|byte| (byte & mask).count_ones()).sum::<u32>()
    };
    Ok(out.int(string.with_bytes(|bytes| split(bytes, bits).map(ones).iter().sum::<u32>())))
}

fn bitpos(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let flip = match args.int()? {
        0 => 0xff,
        1 => 0,
        _ => return Err(fail("ERR The bit argument must be 1 or 0.")),
    };
    let Some(string) = db.string(key)? else { return Ok(out.int(if flip == 0 { -1 } else { 0 })) };
    if args.len() > 3 {
        return Err(SYNTAX);
    }
    let start = if args.len() > 0 { args.int()? } else { 0 };
    let (end, counts_bits) = (args.next(), args.len() > 0 && args.either([b"byte", b"bit"])?);
    let end = end.map(super::args::int).transpose()?;
    let bits = selection(start, end.unwrap_or(-1), counts_bits, string.len());
    let found = string.with_bytes(|bytes| {
        let mut parts = split(bytes, bits.clone());
        let is_head_wanted = parts[0].0.iter().any(|it| (it ^ flip) & parts[0].1 != 0);
        let blocks = parts[1].0.as_chunks::<64>().0.iter();
        let passed = 64 * blocks.take_while(|&&it| !is_head_wanted && it == [flip; 64]).count();
        parts[1].0 = &parts[1].0[passed..];
        let wanted =
            parts.iter().flat_map(|&(part, mask)| part.iter().map(move |it| (it ^ flip) & mask));
        wanted.zip(bits.start / 8 + passed..).find(|&(wanted, _)| wanted != 0)
    });
    let found = found.map(|(wanted, byte)| byte * 8 + wanted.leading_zeros() as usize);
    db.charge(cost::reading((found.unwrap_or(bits.end) - bits.start) / 8))?;
    // With no end given, a string goes on in zeros.
    let beyond = (flip != 0 && end.is_none() && !bits.is_empty()).then_some(bits.end);
    Ok(out.int(found.or(beyond).map_or(-1, |bit| bit as i64)))
}

fn bitop(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (operation, destination) = (Word::new(args.bytes()), db.key(args.bytes()));
    let combine: fn(&mut [u8], &[u8]) = match operation.get() {
        b"and" => |all, one| all.iter_mut().zip(one).for_each(|(a, b)| *a &= b),
        b"or" => |all, one| all.iter_mut().zip(one).for_each(|(a, b)| *a |= b),
        b"xor" => |all, one| all.iter_mut().zip(one).for_each(|(a, b)| *a ^= b),
        b"not" if args.len() == 1 => |all, one| all.iter_mut().zip(one).for_each(|(a, b)| *a = !b),
        b"not" => return Err(fail("ERR BITOP NOT must be called with a single source key.")),
        _ => return Err(SYNTAX),
    };
    let (mut result, mut shortest) = (Vec::new(), usize::MAX);
    let is_and = operation.get() == b"and";
    for name in args {
        let key = db.key(name);
        with_bytes(db, key, |bytes| {
            db.charge(cost::reading(bytes.len()) + bytes.len().saturating_sub(result.len()))?;
            result.resize(result.len().max(bytes.len()), if is_and { 0xff } else { 0 });
            shortest = shortest.min(bytes.len());
            combine(&mut result, bytes);
            Ok::<_, Fail>(())
        })??;
    }
    if is_and {
        result[shortest..].fill(0);
    }
    match result.is_empty() {
        true => _ = db.delete(destination)?,
        false => db.write(destination, Effect::Put(Scalar::new(&result), None))?,
    }
    Ok(out.count(result.len()))
}
