//! Effects: the only way that data changes, and the format of redo, undo and snapshots.
//!
//! An effect assigns a value, and never computes one. So it needs no clock and no randomness, and
//! applying it to a state that is already newer does no lasting harm, which is what lets a
//! snapshot be taken while commands run. The exception is a rename, which a snapshot allows for.
//!
//! Encoded, it is an opcode, a key, and operands. The opcode's top bit says that the key is left
//! out because it is the previous effect's. Every [`Writer`] starts by naming a key, so the
//! outputs of writers can be joined in any way.
//!
//! Redo is written by a [`CompactWriter`], which shortens keys by their [patterns](crate::patterns).
//! It defines each pattern before using it, so its outputs can be joined too.

use std::ops::Range;

use bumpalo::Bump;
use thiserror::Error;
use tidemark_command::{Database, varint};
use tidemark_dpr::append::{append, append_first};

use crate::data::{
    Deadline, Entry, Index, Kind, MAX_STRING_BYTES, Packed, Scalar, Score, Value, same,
};
use crate::patterns::{Form, Patterns, Speller, omitted_bytes};

#[derive(Clone, Copy, Debug)]
pub enum Effect<'a> {
    /// The key holds this string, whatever it held.
    Put(Scalar<'a>, Option<Deadline>),
    /// The key holds this small hash or set, whatever it held.
    PutPacked(Kind, Packed<'a>, Option<Deadline>),
    /// The key holds a string of `len` bytes, with `bytes` at `offset`.
    Splice {
        len: usize,
        offset: usize,
        bytes: &'a [u8],
    },
    Delete,
    /// The key is absent, and this other one is as the key was.
    Rename(&'a [u8]),
    /// The key holds a collection of this kind, if only an empty one.
    Open(Kind),
    Expire(Option<Deadline>),
    /// A hash's field, or a set's member, has this value or is absent. A field keeps its deadline
    /// until it goes.
    Field(Kind, &'a [u8], Option<Scalar<'a>>),
    /// A hash's field, if it exists, has this deadline or none.
    FieldDeadline(&'a [u8], Option<Deadline>),
    /// A sorted set's member has this score or is absent.
    Score(&'a [u8], Option<Score>),
    /// Whether a sorted set has lost members while it was too large for Redis to pack.
    WasLarge(bool),
    /// A list has this element, or none, at an index.
    Element(Index, Option<&'a [u8]>),
    /// One of the [cells](crate::data::Cells) of a stream has this value or is absent.
    Cell(&'a [u8], Option<&'a [u8]>),
    /// A stream has no cells from the first name up to the second, without it.
    NoCells(&'a [u8], &'a [u8]),
    /// The database has no keys.
    Clear,
    /// The effects that follow are for this database. Whoever selects one selects database 0 again
    /// before it ends, so that its output can still be joined to any other.
    Select(Database),
    /// In an undo only: put back the last thing that was moved there whole.
    Restore,
}

/// The value of every member of a set.
pub const PRESENT: Scalar<'static> = Scalar::Int(0);

/// No list comes near this index, and refusing larger ones keeps index arithmetic from wrapping.
const MAX_INDEX: u64 = 1 << 62;

/// These numbers are on disk: add to them, and never change one.
mod op {
    pub const PUT: u8 = 1;
    pub const PUT_EXPIRING: u8 = 2;
    /// These two are from before a packed name could be a number, and are only read.
    pub const OLD_PUT_HASH: u8 = 3;
    pub const OLD_PUT_SET: u8 = 4;
    pub const SPLICE: u8 = 5;
    pub const DELETE: u8 = 6;
    pub const OPEN_HASH: u8 = 7;
    pub const OPEN_SET: u8 = 8;
    pub const OPEN_LIST: u8 = 9;
    pub const OPEN_ZSET: u8 = 10;
    pub const EXPIRE: u8 = 11;
    pub const FIELD: u8 = 12;
    pub const NO_FIELD: u8 = 13;
    pub const MEMBER: u8 = 14;
    pub const NO_MEMBER: u8 = 15;
    pub const WHOLE_SCORE: u8 = 16;
    pub const SCORE: u8 = 17;
    pub const NO_SCORE: u8 = 18;
    pub const ELEMENT: u8 = 19;
    pub const NO_ELEMENT: u8 = 20;
    pub const CLEAR: u8 = 21;
    pub const RESTORE: u8 = 22;
    pub const PUT_HASH: u8 = 23;
    pub const PUT_SET: u8 = 24;
    pub const WAS_LARGE: u8 = 25;
    pub const WAS_NOT_LARGE: u8 = 26;
    pub const CELL: u8 = 27;
    pub const NO_CELL: u8 = 28;
    pub const OPEN_STREAM: u8 = 29;
    pub const NO_CELLS: u8 = 30;
    pub const SELECT: u8 = 31;
    pub const FIELD_DEADLINE: u8 = 32;
    pub const RENAME: u8 = 33;
    /// These two are for an index that is not whole.
    pub const INNER_ELEMENT: u8 = 34;
    pub const NO_INNER_ELEMENT: u8 = 35;
    /// An index follows, and then an effect in full. Its opcode and pattern now have that index.
    pub const DEFINE: u8 = 0x3F;
    /// Added to the index of a pattern, in place of an opcode. The key's digits follow.
    pub const PATTERN: u8 = 0x40;
    pub const SAME_KEY: u8 = 0x80;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("the effect at byte {offset} is damaged or from a newer release")]
pub struct Corrupt {
    pub offset: usize,
}

impl<'a> Effect<'a> {
    /// The one effect that recreates an entry, unless it holds a boxed collection.
    #[inline(always)]
    pub fn recreating(entry: &'a Entry) -> Option<Self> {
        match entry.value() {
            Value::String(value) => Some(Effect::Put(value, entry.deadline())),
            Value::Packed(kind, packed) => Some(Effect::PutPacked(kind, packed, entry.deadline())),
            Value::Boxed(_) => None,
        }
    }

    #[inline(always)]
    fn opcode(self) -> u8 {
        match self {
            Effect::Put(_, None) => op::PUT,
            Effect::Put(_, Some(_)) => op::PUT_EXPIRING,
            Effect::PutPacked(Kind::Set, ..) => op::PUT_SET,
            Effect::PutPacked(..) => op::PUT_HASH,
            Effect::Splice { .. } => op::SPLICE,
            Effect::Delete => op::DELETE,
            Effect::Open(Kind::Set) => op::OPEN_SET,
            Effect::Open(Kind::List) => op::OPEN_LIST,
            Effect::Open(Kind::Zset) => op::OPEN_ZSET,
            Effect::Open(Kind::Stream) => op::OPEN_STREAM,
            Effect::Open(_) => op::OPEN_HASH,
            Effect::Expire(_) => op::EXPIRE,
            Effect::FieldDeadline(..) => op::FIELD_DEADLINE,
            Effect::Field(Kind::Set, _, Some(_)) => op::MEMBER,
            Effect::Field(Kind::Set, _, None) => op::NO_MEMBER,
            Effect::Field(_, _, Some(_)) => op::FIELD,
            Effect::Field(_, _, None) => op::NO_FIELD,
            Effect::Score(_, Some(score)) if varint::whole(score.get()).is_some() => {
                op::WHOLE_SCORE
            }
            Effect::Score(_, Some(_)) => op::SCORE,
            Effect::Score(_, None) => op::NO_SCORE,
            Effect::WasLarge(true) => op::WAS_LARGE,
            Effect::WasLarge(false) => op::WAS_NOT_LARGE,
            Effect::Element(index, Some(_)) if index.fraction() == 0 => op::ELEMENT,
            Effect::Element(index, None) if index.fraction() == 0 => op::NO_ELEMENT,
            Effect::Element(_, Some(_)) => op::INNER_ELEMENT,
            Effect::Element(_, None) => op::NO_INNER_ELEMENT,
            Effect::Rename(_) => op::RENAME,
            Effect::Cell(_, Some(_)) => op::CELL,
            Effect::Cell(_, None) => op::NO_CELL,
            Effect::NoCells(..) => op::NO_CELLS,
            Effect::Clear => op::CLEAR,
            Effect::Select(_) => op::SELECT,
            Effect::Restore => op::RESTORE,
        }
    }

    #[inline(always)]
    fn put_operands(self, out: &mut Vec<u8>) {
        // Deadlines are positive, which leaves zero to mean none.
        let put_deadline =
            |out: &mut _, at: Option<Deadline>| varint::put(out, at.unwrap_or(0) as u64);
        match self {
            Effect::Put(value, deadline) => {
                value.encode(out);
                if deadline.is_some() {
                    put_deadline(out, deadline);
                }
            }
            Effect::PutPacked(_, packed, deadline) => {
                varint::put_bytes(out, packed.as_bytes());
                put_deadline(out, deadline);
            }
            Effect::Splice { len, offset, bytes } => {
                varint::put(out, len as u64);
                varint::put(out, offset as u64);
                varint::put_bytes(out, bytes);
            }
            Effect::Expire(deadline) => put_deadline(out, deadline),
            Effect::Field(kind, name, value) => {
                varint::put_bytes(out, name);
                if let Some(value) = value.filter(|_| kind != Kind::Set) {
                    value.encode(out);
                }
            }
            Effect::FieldDeadline(name, deadline) => {
                varint::put_bytes(out, name);
                put_deadline(out, deadline);
            }
            Effect::Score(member, score) => {
                varint::put_bytes(out, member);
                match score.map(|score| varint::whole(score.get()).ok_or(score.get())) {
                    Some(Ok(whole)) => varint::put_signed(out, whole),
                    Some(Err(x)) => out.extend_from_slice(&x.to_le_bytes()),
                    None => {}
                }
            }
            Effect::Element(index, element) => {
                varint::put_signed(out, index.whole());
                if index.fraction() != 0 {
                    varint::put(out, index.fraction().reverse_bits());
                }
                if let Some(element) = element {
                    varint::put_bytes(out, element);
                }
            }
            Effect::Cell(name, value) => {
                [name].into_iter().chain(value).for_each(|bytes| varint::put_bytes(out, bytes));
            }
            Effect::NoCells(first, end) => {
                [first, end].into_iter().for_each(|name| varint::put_bytes(out, name));
            }
            Effect::Rename(to) => varint::put_bytes(out, to),
            Effect::Select(database) => out.push(database.number()),
            Effect::Delete
            | Effect::Open(_)
            | Effect::WasLarge(_)
            | Effect::Clear
            | Effect::Restore => {}
        }
    }

    #[inline(always)]
    fn take_operands(opcode: u8, input: &mut &'a [u8]) -> Option<Self> {
        let score = |member, x| Some(Effect::Score(member, Some(Score::new(x)?)));
        let packed = |input: &mut &'a [u8]| Packed::checked(take_string(input)?);
        Some(match opcode {
            op::PUT => Effect::Put(take_scalar(input)?, None),
            op::PUT_EXPIRING => Effect::Put(take_scalar(input)?, take_deadline(input)?),
            op::PUT_HASH | op::OLD_PUT_HASH => {
                Effect::PutPacked(Kind::Hash, packed(input)?, take_deadline(input)?)
            }
            op::PUT_SET | op::OLD_PUT_SET => {
                Effect::PutPacked(Kind::Set, packed(input)?, take_deadline(input)?)
            }
            op::SPLICE => {
                let len = varint::take(input).filter(|&len| len <= MAX_STRING_BYTES as u64)?;
                let (offset, bytes) = (varint::take(input)?, take_string(input)?);
                len.checked_sub(offset)?.checked_sub(bytes.len() as u64)?;
                Effect::Splice { len: len as usize, offset: offset as usize, bytes }
            }
            op::DELETE => Effect::Delete,
            op::OPEN_HASH => Effect::Open(Kind::Hash),
            op::OPEN_SET => Effect::Open(Kind::Set),
            op::OPEN_LIST => Effect::Open(Kind::List),
            op::OPEN_ZSET => Effect::Open(Kind::Zset),
            op::EXPIRE => Effect::Expire(take_deadline(input)?),
            op::FIELD => Effect::Field(Kind::Hash, take_string(input)?, Some(take_scalar(input)?)),
            op::NO_FIELD => Effect::Field(Kind::Hash, take_string(input)?, None),
            op::FIELD_DEADLINE => Effect::FieldDeadline(take_string(input)?, take_deadline(input)?),
            op::MEMBER => Effect::Field(Kind::Set, take_string(input)?, Some(PRESENT)),
            op::NO_MEMBER => Effect::Field(Kind::Set, take_string(input)?, None),
            op::WHOLE_SCORE => score(take_string(input)?, varint::take_signed(input)? as f64)?,
            op::SCORE => score(take_string(input)?, varint::take_f64(input)?)?,
            op::NO_SCORE => Effect::Score(take_string(input)?, None),
            op::WAS_LARGE => Effect::WasLarge(true),
            op::WAS_NOT_LARGE => Effect::WasLarge(false),
            op::ELEMENT => Effect::Element(take_index(input)?, Some(take_string(input)?)),
            op::NO_ELEMENT => Effect::Element(take_index(input)?, None),
            op::INNER_ELEMENT => {
                Effect::Element(take_inner_index(input)?, Some(take_string(input)?))
            }
            op::NO_INNER_ELEMENT => Effect::Element(take_inner_index(input)?, None),
            op::RENAME => Effect::Rename(take_string(input)?),
            op::OPEN_STREAM => Effect::Open(Kind::Stream),
            op::CELL => Effect::Cell(take_string(input)?, Some(take_string(input)?)),
            op::NO_CELL => Effect::Cell(take_string(input)?, None),
            op::NO_CELLS => Effect::NoCells(take_string(input)?, take_string(input)?),
            op::CLEAR => Effect::Clear,
            op::SELECT => Effect::Select(Database::stored(varint::take_byte(input)?)?),
            op::RESTORE => Effect::Restore,
            _ => return None,
        })
    }
}

/// No command has an argument as long as the longest string, but `SORT` can make one an element.
#[inline]
fn take_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    varint::take_bytes(input).filter(|bytes| bytes.len() <= MAX_STRING_BYTES)
}

#[inline]
fn take_scalar<'a>(input: &mut &'a [u8]) -> Option<Scalar<'a>> {
    Scalar::decode(input).filter(|s| !matches!(s, Scalar::Bytes(b) if b.len() > MAX_STRING_BYTES))
}

#[inline]
fn take_deadline(input: &mut &[u8]) -> Option<Option<Deadline>> {
    Deadline::try_from(varint::take(input)?).ok().map(|at| (at > 0).then_some(at))
}

fn take_index(input: &mut &[u8]) -> Option<Index> {
    let whole = varint::take_signed(input).filter(|index| index.unsigned_abs() < MAX_INDEX)?;
    Some(Index::new(whole, 0))
}

/// A fraction's bits are reversed, so that a half or a quarter takes one byte.
fn take_inner_index(input: &mut &[u8]) -> Option<Index> {
    Some(Index::new(take_index(input)?.whole(), varint::take(input)?.reverse_bits()))
}

/// Appends effects to one buffer.
#[derive(Debug, Default)]
pub struct Writer {
    /// Where in the buffer the last key is.
    last_key: Option<Range<usize>>,
}

impl Writer {
    #[inline(always)]
    pub fn write(&mut self, out: &mut Vec<u8>, key: &[u8], effect: Effect) {
        if self.is_last(out, key) {
            out.push(effect.opcode() | op::SAME_KEY);
        } else {
            self.put_head(out, effect.opcode(), key);
        }
        effect.put_operands(out);
    }

    #[inline(always)]
    fn is_last(&self, out: &[u8], key: &[u8]) -> bool {
        self.last_key.clone().is_some_and(|last| same(&out[last], key))
    }

    #[inline(always)]
    fn put_head(&mut self, out: &mut Vec<u8>, opcode: u8, key: &[u8]) {
        varint::put_tagged_bytes(out, opcode, key);
        self.last_key = Some(out.len() - key.len()..out.len());
    }

    /// For a caller that knows the key to be the last effect's, which spares comparing the names.
    #[inline(always)]
    pub fn write_for_same_key(&mut self, out: &mut Vec<u8>, effect: Effect) {
        debug_assert!(self.last_key.is_some(), "a writer starts by naming a key");
        Writer::continue_key(out, effect);
    }

    /// The same, whichever writer named that key.
    #[inline(always)]
    pub fn continue_key(out: &mut Vec<u8>, effect: Effect) {
        out.push(effect.opcode() | op::SAME_KEY);
        effect.put_operands(out);
    }
}

/// Like a [`Writer`], but for a reader that has [room for names](Reader::with_names).
#[derive(Default)]
pub struct CompactWriter {
    full: Writer,
    patterns: Patterns,
    /// The last key if it was written in short, or else empty.
    last_short: Vec<u8>,
}

impl CompactWriter {
    /// From here on, the buffer can be read without what came before.
    pub fn restart(&mut self) {
        self.forget_last_key();
        self.patterns.clear();
    }

    /// Writes an [`Effect::Select`]. Nothing that follows refers to it, so it may be cut off again.
    pub fn select(&mut self, out: &mut Vec<u8>, database: Database) {
        self.forget_last_key();
        Writer::default().write(out, &[], Effect::Select(database));
    }

    /// Returns how many bytes it has omitted that a [`Writer`] would have written.
    #[inline(always)]
    pub fn write(&mut self, out: &mut Vec<u8>, key: &[u8], effect: Effect) -> usize {
        let omitted_bytes = self.put_head(out, effect.opcode(), key);
        effect.put_operands(out);
        omitted_bytes
    }

    /// As [`Writer::write_for_same_key`].
    pub fn write_for_same_key(&mut self, out: &mut Vec<u8>, effect: Effect) {
        out.push(effect.opcode() | op::SAME_KEY);
        effect.put_operands(out);
    }

    #[inline]
    fn put_head(&mut self, out: &mut Vec<u8>, opcode: u8, key: &[u8]) -> usize {
        if (!key.is_empty() && same(&self.last_short, key)) || self.full.is_last(out, key) {
            out.push(opcode | op::SAME_KEY);
            return 0;
        }
        self.forget_last_key();
        match self.patterns.form_of(opcode, key) {
            Form::Short { index, number, width } => {
                append(&mut self.last_short, key);
                let head = u128::from(number) << 8 | u128::from(op::PATTERN | index);
                append_first(out, head.to_le_bytes(), 1 + usize::from(width));
                return omitted_bytes(key, width);
            }
            Form::First { index } => out.extend_from_slice(&[op::DEFINE, index]),
            Form::Full => {}
        }
        self.full.put_head(out, opcode, key);
        0
    }

    #[inline(always)]
    fn forget_last_key(&mut self) {
        self.full = Writer::default();
        self.last_short.clear();
    }
}

/// Whether a store would take all of these effects. Returns how many there are.
pub fn check_effects(bytes: &[u8]) -> Result<usize, Corrupt> {
    let names = Bump::new();
    let (mut reader, mut count) = (Reader::with_names(bytes, &names), 0);
    let mut selected = Database::SHARDED;
    loop {
        let offset = reader.offset();
        match reader.next().transpose()? {
            Some((_, Effect::Restore)) => return Err(Corrupt { offset }),
            Some((_, Effect::Select(database))) => selected = database,
            Some(_) => count += 1,
            None if selected.is_sharded() => return Ok(count),
            None => return Err(Corrupt { offset }),
        }
    }
}

/// Yields each effect with its key, and ends after the first error.
#[derive(Clone)]
pub struct Reader<'a> {
    rest: &'a [u8],
    len: usize,
    last_key: Option<&'a [u8]>,
    speller: Option<Speller<'a>>,
}

impl<'a> Reader<'a> {
    /// For the output of a [`Writer`].
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader { rest: bytes, len: bytes.len(), last_key: None, speller: None }
    }

    /// For that of a [`CompactWriter`] too. Short forms are spelled out in `names`.
    pub fn with_names(bytes: &'a [u8], names: &'a Bump) -> Self {
        Reader { speller: Some(Speller::new(names)), ..Reader::new(bytes) }
    }

    /// How much longer the effects so far would be with their keys in full.
    pub fn omitted_bytes(&self) -> u64 {
        self.speller.as_ref().map_or(0, |speller| speller.omitted_bytes)
    }

    pub fn offset(&self) -> usize {
        self.len - self.rest.len()
    }

    #[inline(always)]
    fn take(&mut self, first: u8) -> Option<(&'a [u8], Effect<'a>)> {
        let rest = &mut self.rest;
        let (opcode, key) = match first {
            op::SAME_KEY.. => (first & !op::SAME_KEY, self.last_key?),
            op::PATTERN.. => self.speller.as_mut()?.take_key(first & !op::PATTERN, rest)?,
            op::DEFINE => {
                let (index, opcode) = (varint::take_byte(rest)?, varint::take_byte(rest)?);
                let key = take_string(rest)?;
                self.speller.as_mut()?.learn(index, opcode, key)?;
                (opcode, key)
            }
            _ => (first, take_string(rest)?),
        };
        self.last_key = Some(key);
        Some((key, Effect::take_operands(opcode, rest)?))
    }
}

impl<'a> Iterator for Reader<'a> {
    type Item = Result<(&'a [u8], Effect<'a>), Corrupt>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let offset = self.offset();
        let opcode = varint::take_byte(&mut self.rest)?;
        Some(self.take(opcode).ok_or_else(|| {
            self.rest = &[];
            Corrupt { offset }
        }))
    }
}
