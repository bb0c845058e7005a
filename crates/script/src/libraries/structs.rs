//! The table `struct`: C's structures, described by a format string.

use mlua::{MultiValue, Result, Value};

use super::Library;
use crate::arguments::{Callee, number};
use crate::context::{charge, cost, fail};

const MAX_INTEGER_BYTES: usize = 32;
const NATIVE_ALIGNMENT: usize = 8;

pub fn fill(library: &Library) -> Result<()> {
    library.add("pack", pack)?;
    library.add("unpack", unpack)?;
    library.add("size", |callee, format: Value| {
        let format = callee.string(1, format)?.as_bytes();
        let (mut format, mut size) = (Format::new(callee, &format), 0);
        while let Some(Field { kind, padding, bytes }) = format.next(size)? {
            if kind == Kind::Terminated || (kind == Kind::Characters && bytes == 0) {
                return Err(callee.bad(1, "options 'c0' - 's' have undefined sizes"));
            }
            size += padding + bytes;
        }
        Ok(size)
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// With a size of zero, as many as there are, or as the value before it says.
    Characters,
    /// Up to a zero byte.
    Terminated,
}

struct Field {
    kind: Kind,
    /// What comes before it, to align it.
    padding: usize,
    bytes: usize,
}

struct Format<'a> {
    callee: Callee<'a>,
    rest: &'a [u8],
    is_big_endian: bool,
    alignment: usize,
}

impl<'a> Format<'a> {
    fn new(callee: Callee<'a>, rest: &'a [u8]) -> Self {
        Format { callee, rest, is_big_endian: false, alignment: 1 }
    }

    /// The next field, which follows `offset` bytes.
    fn next(&mut self, offset: usize) -> Result<Option<Field>> {
        let (kind, bytes) = loop {
            charge(cost::VALUE)?;
            let Some(&option) = self.rest.split_off_first() else { return Ok(None) };
            let integer = if option.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
            match option {
                b' ' => {}
                b'<' | b'>' => self.is_big_endian = option == b'>',
                b'!' => self.alignment = self.count(NATIVE_ALIGNMENT)?,
                b'b' | b'B' => break (integer, 1),
                b'h' | b'H' => break (integer, 2),
                b'l' | b'L' | b'T' => break (integer, 8),
                b'i' | b'I' => break (integer, self.count(4)?),
                b'f' => break (Kind::Float, 4),
                b'd' => break (Kind::Float, 8),
                b'x' => break (Kind::Padding, 1),
                b'c' => break (Kind::Characters, self.count(1)?),
                b's' => break (Kind::Terminated, 0),
                _ => {
                    let why = format!("invalid format option '{}'", char::from(option));
                    return Err(self.callee.bad(1, why));
                }
            }
            if !self.alignment.is_power_of_two() {
                let why = format!("alignment {} is not a power of 2", self.alignment);
                return Err(fail(self.callee.0, why));
            }
        };
        if kind != Kind::Characters && bytes > MAX_INTEGER_BYTES {
            let why = format!("integral size {bytes} is larger than limit of {MAX_INTEGER_BYTES}");
            return Err(fail(self.callee.0, why));
        }
        let alignment = if kind == Kind::Characters { 1 } else { bytes.clamp(1, self.alignment) };
        Ok(Some(Field { kind, padding: offset.next_multiple_of(alignment) - offset, bytes }))
    }

    fn count(&mut self, default: usize) -> Result<usize> {
        let len = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let digits = self.rest.split_off(..len).and_then(|digits| str::from_utf8(digits).ok());
        let Some(digits) = digits.filter(|digits| !digits.is_empty()) else { return Ok(default) };
        let count =
            digits.parse::<i32>().map_err(|_| fail(self.callee.0, "integral size overflow"));
        Ok(count? as usize)
    }

    /// Turns little-endian bytes into the format's order, or back.
    fn reorder(&self, bytes: &mut [u8]) {
        if self.is_big_endian {
            bytes.reverse();
        }
    }
}

fn pack(callee: Callee, (format, values): (Value, MultiValue)) -> Result<Value> {
    let format = callee.string(1, format)?.as_bytes();
    let (mut format, mut out) = (Format::new(callee, &format), Vec::new());
    let mut values = values.into_iter().chain(std::iter::repeat_with(|| Value::Nil)).zip(2..);
    while let Some(Field { kind, padding, bytes }) = format.next(out.len())? {
        out.resize(out.len() + padding + usize::from(kind == Kind::Padding), 0);
        if kind == Kind::Padding {
            continue;
        }
        let ((value, position), start) = (values.next().expect("they never end"), out.len());
        if let Kind::Characters | Kind::Terminated = kind {
            let text = callee.string(position, value)?.as_bytes();
            let text = if bytes == 0 { Some(&text[..]) } else { text.get(..bytes) };
            let text = text.ok_or_else(|| callee.bad(position + 1, "string too short"))?;
            charge(text.len() * cost::BYTE)?;
            out.extend(text.iter().chain((kind == Kind::Terminated).then_some(&0)));
            continue;
        }
        let x = callee.number(position, value)?;
        out.extend(match (kind, bytes) {
            (Kind::Float, 4) => u64::from((x as f32).to_bits()).to_le_bytes(),
            (Kind::Float, _) => x.to_le_bytes(),
            _ => (x as i128 as u64).to_le_bytes(),
        });
        out.resize(start + bytes, 0);
        format.reorder(&mut out[start..]);
    }
    callee.0.create_string(out).map(Value::String)
}

/// Returns the values, and then the position after them.
fn unpack(callee: Callee, (format, data, from): (Value, Value, Value)) -> Result<MultiValue> {
    let lua = callee.0;
    let (format, data) = (callee.string(1, format)?.as_bytes(), callee.string(2, data)?.as_bytes());
    let from =
        usize::try_from(callee.integer_or(3, from, 1)?).ok().and_then(|at| at.checked_sub(1));
    let mut at = from.ok_or_else(|| callee.bad(3, "offset must be 1 or greater"))?;
    let (mut format, mut values) = (Format::new(callee, &format), MultiValue::new());
    let too_short = || callee.bad(2, "data string too short");
    while let Some(Field { kind, padding, bytes }) = format.next(at)? {
        let rest = data.get(at + padding..).ok_or_else(too_short)?;
        let len = match (kind, bytes) {
            (Kind::Terminated, _) => {
                memchr::memchr(0, rest).ok_or_else(|| fail(lua, "unfinished string in data"))?
            }
            (Kind::Characters, 0) => {
                let len = values.pop_back().as_ref().and_then(number);
                len.ok_or_else(|| fail(lua, "format 'c0' needs a previous size"))? as usize
            }
            _ => bytes,
        };
        let field = rest.get(..len).ok_or_else(too_short)?;
        at += padding + len + usize::from(kind == Kind::Terminated);
        charge(len)?;
        values.push_back(match kind {
            Kind::Padding => continue,
            Kind::Characters | Kind::Terminated => Value::String(lua.create_string(field)?),
            _ => Value::Number(number_in(field, kind, &format)),
        });
    }
    values.push_back(lua.pack(at + 1)?);
    Ok(values)
}

fn number_in(field: &[u8], kind: Kind, format: &Format) -> f64 {
    let mut bytes = [0; MAX_INTEGER_BYTES];
    bytes[..field.len()].copy_from_slice(field);
    format.reorder(&mut bytes[..field.len()]);
    let bits = u64::from_le_bytes(*bytes.first_chunk().expect("there are enough"));
    let unused_bits = 64 - 8 * field.len().clamp(1, 8);
    match (kind, field.len()) {
        (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
        (Kind::Float, _) => f64::from_bits(bits),
        (Kind::Signed, _) => ((bits << unused_bits) as i64 >> unused_bits) as f64,
        _ => bits as f64,
    }
}
