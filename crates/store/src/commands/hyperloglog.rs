//! HyperLogLog: an estimate of how many different elements have been added, within about 0.8%.
//!
//! One is a string in Redis's format, with its hash function, so that either can read the other's.
//! A header of 16 bytes has `HYLL`, the encoding, and a cached count whose top bit marks it stale.
//! Then come 16,384 registers: six bits each if it is *dense*, and if it is *sparse*, runs.
//!
//! | Run | Registers |
//! | --- | --- |
//! | `00nnnnnn` | n + 1 zeros |
//! | `01nnnnnn nnnnnnnn` | n + 1 zeros |
//! | `1vvvvvnn` | n + 1 that hold v + 1 |

use std::ops::Range;

use tidemark_command::{Args, Keys};

use super::strings::splice;
use super::{Fail, Family, Out, Outcome, fail, grow, read};
use crate::data::{Key, Scalar};
use crate::db::Db;
use crate::effect::Effect;

pub const FAMILY: Family = Family {
    title: "HyperLogLog",
    commands: &[
        grow("pfadd", -2, pfadd).doc("key element…", "Adds elements to an estimate."),
        read("pfcount", -2, pfcount)
            .keys(Keys::Every(1))
            .doc("key…", "Estimates how many different elements there are.")
            .differs("It only reads, where Redis also saves the count in the string."),
        grow("pfmerge", -2, pfmerge)
            .keys(Keys::Every(1))
            .doc("destination key…", "Stores a union."),
    ],
};

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
const HEADER_BYTES: usize = 16;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTERS * 6 / 8;
/// A longer one becomes dense.
const MAX_SPARSE_BYTES: usize = 3000;
const MAX_SPARSE_VALUE: u8 = 32;
/// In the header's last byte.
const STALE: u8 = 0x80;
/// The work of a pass over every register.
const PASS_WORK: usize = REGISTERS;
const ESTIMATE_WORK: usize = 3000;

const CORRUPT: Fail = fail("INVALIDOBJ Corrupted HLL object detected");

type Registers = [u8; REGISTERS];

#[derive(Clone, Copy)]
enum Sketch<'a> {
    Dense(&'a [u8]),
    Sparse(&'a [u8]),
}

impl<'a> Sketch<'a> {
    fn at(db: &'a Db, key: Key) -> Result<Option<Self>, Fail> {
        match db.string(key)? {
            None => Ok(None),
            Some(Scalar::Bytes(all @ [b'H', b'Y', b'L', b'L', 0, ..]))
                if all.len() == DENSE_BYTES =>
            {
                Ok(Some(Sketch::Dense(&all[HEADER_BYTES..])))
            }
            Some(Scalar::Bytes(all @ [b'H', b'Y', b'L', b'L', 1, ..]))
                if all.len() >= HEADER_BYTES =>
            {
                Ok(Some(Sketch::Sparse(&all[HEADER_BYTES..])))
            }
            Some(_) => Err(fail("WRONGTYPE Key is not a valid HyperLogLog string value.")),
        }
    }

    /// Raises each register to at least this sketch's.
    fn merge_into(self, db: &Db, registers: &mut Registers) -> Result<(), Fail> {
        let raise = |(old, new): (&mut u8, u8)| *old = new.max(*old);
        match self {
            Sketch::Dense(packed) => {
                db.charge(PASS_WORK)?;
                for (four, &three) in
                    registers.as_chunks_mut::<4>().0.iter_mut().zip(packed.as_chunks().0)
                {
                    four.iter_mut().zip(unpack(three)).for_each(raise);
                }
                Ok(())
            }
            Sketch::Sparse(runs) => for_each_run(db, runs, |value, run| {
                if value > 0 {
                    registers[run].iter_mut().for_each(|old| raise((old, value)));
                }
            }),
        }
    }

    fn histogram(self, db: &Db) -> Result<Histogram, Fail> {
        let mut histogram = Histogram::default();
        match self {
            Sketch::Dense(packed) => {
                db.charge(PASS_WORK)?;
                packed.as_chunks().0.iter().for_each(|&three| histogram.add(unpack(three)));
            }
            Sketch::Sparse(runs) => for_each_run(db, runs, |value, run| {
                histogram.0[0][usize::from(value)] += run.len() as u32;
            })?,
        }
        Ok(histogram)
    }
}

/// Shows each run of a sparse sketch, as its value and its registers.
fn for_each_run(
    db: &Db,
    mut runs: &[u8],
    mut visit: impl FnMut(u8, Range<usize>),
) -> Result<(), Fail> {
    db.charge(4 * runs.len().min(2 * REGISTERS))?;
    let mut start = 0;
    while let Some(&first) = runs.split_off_first() {
        let (value, extra) = match first >> 6 {
            0 => (0, usize::from(first)),
            1 => (
                0,
                usize::from(first & 0x3f) << 8
                    | usize::from(*runs.split_off_first().ok_or(CORRUPT)?),
            ),
            _ => ((first >> 2 & 0x1f) + 1, usize::from(first & 3)),
        };
        let end = Some(start + extra + 1).filter(|&end| end <= REGISTERS).ok_or(CORRUPT)?;
        visit(value, std::mem::replace(&mut start, end)..end);
    }
    if start == REGISTERS { Ok(()) } else { Err(CORRUPT) }
}

/// How many registers have each value. Neighbours count in different rows, so none waits for the last.
struct Histogram([[u32; 64]; 4]);

impl Default for Histogram {
    fn default() -> Self {
        Histogram([[0; 64]; 4])
    }
}

impl Histogram {
    #[inline(always)]
    fn add(&mut self, four: [u8; 4]) {
        self.0.iter_mut().zip(four).for_each(|(row, value)| row[usize::from(value) % 64] += 1);
    }
}

/// Four dense registers take three bytes, lowest bits first.
fn unpack([a, b, c]: [u8; 3]) -> [u8; 4] {
    [a & 0x3f, (a >> 6 | b << 2) & 0x3f, (b >> 4 | c << 4) & 0x3f, c >> 2]
}

fn pack(four: [u8; 4]) -> [u8; 3] {
    let [a, b, c, _] = four.iter().rfold(0, |all, &one| all << 6 | u32::from(one)).to_le_bytes();
    [a, b, c]
}

fn encode(registers: &Registers, is_dense: bool) -> Vec<u8> {
    let mut out = b"HYLL".to_vec();
    out.push(u8::from(!is_dense));
    out.resize(HEADER_BYTES - 1, 0);
    out.push(STALE);
    if is_dense {
        out.extend(registers.as_chunks().0.iter().flat_map(|&four| pack(four)));
        return out;
    }
    let mut rest = &registers[..];
    while let Some(&value) = rest.first() {
        let known = 32 * rest.as_chunks().0.iter().take_while(|&&it| it == [value; 32]).count();
        let len = known + rest[known..].iter().take_while(|&&it| it == value).count();
        let run = rest.split_off(..len).expect("it lies within");
        match (run[0], run.len() - 1) {
            (0, extra @ ..64) => out.push(extra as u8),
            (0, extra) => out.extend((0x4000 | extra as u16).to_be_bytes()),
            (value @ ..=MAX_SPARSE_VALUE, _) => {
                out.extend(
                    run.chunks(4).map(|run| 0x80 | (value - 1) << 2 | (run.len() - 1) as u8),
                );
            }
            _ => return encode(registers, true),
        }
    }
    if out.len() > MAX_SPARSE_BYTES { encode(registers, true) } else { out }
}

fn store(db: &mut Db, key: Key, registers: &Registers, is_dense: bool) -> Result<(), Fail> {
    db.charge(PASS_WORK)?;
    Ok(db.write(key, Effect::Put(Scalar::Bytes(&encode(registers, is_dense)), db.deadline(key)))?)
}

/// The register that an element belongs to, and the least that it must then hold.
fn place(element: &[u8]) -> (usize, u8) {
    let hash = murmur2::murmur64a(element, 0xadc8_3b19);
    let rest = hash >> INDEX_BITS | 1 << (64 - INDEX_BITS);
    (hash as usize % REGISTERS, rest.trailing_zeros() as u8 + 1)
}

/// The improved estimator of Ertl, "New cardinality estimation algorithms for HyperLogLog sketches".
fn estimate(Histogram(rows): &Histogram) -> i64 {
    const TOP: usize = 64 - INDEX_BITS as usize + 1;
    let counts: [u32; 64] = std::array::from_fn(|value| rows.iter().map(|row| row[value]).sum());
    let m = REGISTERS as f64;
    let share = |value: usize| f64::from(counts[value]) / m;
    // Both series have converged in a double well before this many terms.
    let powers = |x: f64, next: fn(f64) -> f64| {
        (1..64).zip(std::iter::successors(Some(next(x)), move |&x| Some(next(x))))
    };
    let (full, empty) = (1.0 - share(TOP), share(0));
    let tau = powers(full, f64::sqrt)
        .fold(1.0 - full, |z, (k, x)| z - (1.0 - x).powi(2) * 0.5f64.powi(k));
    let sigma = powers(empty, |x| x * x).fold(empty, |z, (k, x)| z + x * 2f64.powi(k - 1));
    let z = counts[1..TOP].iter().rfold(m * tau / 3.0, |z, &count| (z + f64::from(count)) / 2.0);
    (m * m / (2.0 * std::f64::consts::LN_2) / (z + m * sigma)).round() as i64
}

fn pfadd(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let sketch = Sketch::at(db, key)?;
    if let Some(Sketch::Dense(_)) = sketch {
        return Ok(out.int(add_to_dense(db, key, args)?));
    }
    db.charge(PASS_WORK / 16)?;
    let (mut registers, mut has_changed) = ([0; REGISTERS], sketch.is_none());
    sketch.map_or(Ok(()), |sketch| sketch.merge_into(db, &mut registers))?;
    for (index, value) in args.map(place) {
        has_changed |= value > registers[index];
        registers[index] = registers[index].max(value);
    }
    if has_changed {
        store(db, key, &registers, false)?;
    }
    Ok(out.int(has_changed))
}

/// Logs only the bytes that change, and returns whether any did.
fn add_to_dense(db: &mut Db, key: Key, elements: Args) -> Result<bool, Fail> {
    let mut has_changed = false;
    for (index, value) in elements.map(place) {
        let Some(Sketch::Dense(packed)) = Sketch::at(db, key)? else { break };
        let mut four = unpack(packed.as_chunks().0[index / 4]);
        if std::mem::replace(&mut four[index % 4], value) < value {
            splice(db, key, DENSE_BYTES, HEADER_BYTES + index / 4 * 3, &pack(four))?;
            has_changed = true;
        }
    }
    if has_changed {
        splice(db, key, DENSE_BYTES, HEADER_BYTES - 1, &[STALE])?;
    }
    Ok(has_changed)
}

/// Also gives whether any of them is dense.
fn union(db: &mut Db, names: Args) -> Result<(Registers, bool), Fail> {
    let (mut registers, mut is_dense) = ([0; REGISTERS], false);
    for name in names {
        let key = db.key(name);
        if let Some(sketch) = Sketch::at(db, key)? {
            is_dense |= matches!(sketch, Sketch::Dense(_));
            sketch.merge_into(db, &mut registers)?;
        }
    }
    Ok((registers, is_dense))
}

fn pfcount(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    db.charge(ESTIMATE_WORK)?;
    if args.len() == 1 {
        let key = db.key(args.clone().bytes());
        let histogram = Sketch::at(db, key)?.map(|sketch| sketch.histogram(db)).transpose()?;
        return Ok(out.int(histogram.as_ref().map_or(0, estimate)));
    }
    db.charge(PASS_WORK)?;
    let (mut histogram, (registers, _)) = (Histogram::default(), union(db, args)?);
    registers.as_chunks().0.iter().for_each(|&four| histogram.add(four));
    Ok(out.int(estimate(&histogram)))
}

fn pfmerge(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let destination = db.key(args.clone().bytes());
    let (registers, is_dense) = union(db, args)?;
    store(db, destination, &registers, is_dense)?;
    Ok(out.ok())
}
