//! The table `cmsgpack`: MessagePack.

use mlua::{Lua, MultiValue, Result, Table, Value};
use rmp::Marker;
use rmp::encode::{self, ByteBuf};

use super::Library;
use crate::arguments::Callee;
use crate::context::{charge, cost, fail};
use crate::convert::Shape;

/// A table any deeper is packed as nil, which is how a cycle ends.
const MAX_PACKED_DEPTH: usize = 16;
const MAX_UNPACKED_DEPTH: usize = 1000;

pub fn fill(cmsgpack: &Library) -> Result<()> {
    cmsgpack.add("pack", |callee, values: MultiValue| {
        if values.is_empty() {
            return Err(callee.bad(0, "MessagePack pack needs input."));
        }
        let mut out = ByteBuf::new();
        values.into_iter().try_for_each(|value| pack(&value, MAX_PACKED_DEPTH, &mut out))?;
        callee.0.create_string(out.as_slice())
    })?;
    cmsgpack.add("unpack", |callee, bytes| Ok(unpack(callee, bytes, i64::MAX, 0)?.1))?;
    cmsgpack.add("unpack_one", |callee, (bytes, offset)| {
        unpack(callee, bytes, 1, callee.integer_or(2, offset, 0)?)
    })?;
    cmsgpack.add("unpack_limit", |callee, (bytes, most, offset)| {
        unpack(callee, bytes, callee.number(2, most)? as i64, callee.integer_or(3, offset, 0)?)
    })
}

/// No write to a buffer fails.
fn pack(value: &Value, depth_left: usize, out: &mut ByteBuf) -> Result<()> {
    charge(cost::VALUE)?;
    match *value {
        Value::Boolean(truth) => _ = encode::write_bool(out, truth),
        Value::Integer(n) if n < i64::MAX => _ = encode::write_sint(out, n),
        Value::Integer(n) => _ = encode::write_f32(out, n as f32),
        // Negative zero.
        Value::Number(0.0) => _ = encode::write_sint(out, 0),
        Value::Number(x) if f64::from(x as f32) == x => _ = encode::write_f32(out, x as f32),
        Value::Number(x) => _ = encode::write_f64(out, x),
        Value::String(ref text) => {
            let text = text.as_bytes();
            charge(text.len() * cost::BYTE)?;
            _ = encode::write_str_len(out, text.len() as u32);
            out.as_mut_vec().extend_from_slice(&text);
        }
        Value::Table(ref table) if depth_left > 0 => pack_table(table, depth_left - 1, out)?,
        _ => _ = encode::write_nil(out),
    }
    Ok(())
}

fn pack_table(table: &Table, depth_left: usize, out: &mut ByteBuf) -> Result<()> {
    let Shape { keys, last_index } = Shape::of(table)?;
    if last_index == Some(keys) {
        _ = encode::write_array_len(out, keys as u32);
        return (1..=keys).try_for_each(|index| pack(&table.raw_get(index)?, depth_left, out));
    }
    // They are counted again, since a weak table may lose some meanwhile.
    let (start, mut count) = (out.as_slice().len(), 0);
    table.for_each(|key, value| {
        count += 1;
        pack(&key, depth_left, out)?;
        pack(&value, depth_left, out)
    })?;
    let entry_bytes = out.as_slice().len() - start;
    _ = encode::write_map_len(out, count);
    out.as_mut_vec()[start..].rotate_left(entry_bytes);
    charge(entry_bytes / 4)
}

/// The offset that it stopped at, or -1 at the end, and up to `most` values.
fn unpack(callee: Callee, bytes: Value, most: i64, offset: i64) -> Result<(i64, MultiValue)> {
    /// As many as Lua lets a function return.
    const MAX_VALUES: usize = 8000;
    let (lua, bytes) = (callee.0, callee.string(1, bytes)?.as_bytes());
    let rest = usize::try_from(offset).ok().and_then(|offset| bytes.get(offset..));
    let rest = rest.ok_or_else(|| {
        fail(lua, format!("Start offset {offset} greater than input length {}.", bytes.len()))
    })?;
    let (mut unpacker, mut values) = (Unpacker { lua, rest }, MultiValue::new());
    while !unpacker.rest.is_empty() && (values.len() as i64) < most {
        if values.len() == MAX_VALUES {
            return Err(fail(lua, "too many return values at once; use unpack_limit"));
        }
        values.push_back(unpacker.value(MAX_UNPACKED_DEPTH)?);
    }
    let left = unpacker.rest.len();
    Ok((if left == 0 { -1 } else { (bytes.len() - left) as i64 }, values))
}

struct Unpacker<'a> {
    lua: &'a Lua,
    rest: &'a [u8],
}

impl<'a> Unpacker<'a> {
    fn take(&mut self, len: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..len).ok_or_else(|| fail(self.lua, "Missing bytes in input."))
    }

    fn unsigned(&mut self, width: usize) -> Result<u64> {
        Ok(self.take(width)?.iter().fold(0, |n, &byte| n << 8 | u64::from(byte)))
    }

    fn value(&mut self, depth_left: usize) -> Result<Value> {
        charge(2 * cost::VALUE)?;
        let (len, is_map) = match Marker::from_u8(self.take(1)?[0]) {
            Marker::FixArray(len) => (len.into(), false),
            Marker::Array16 => (self.unsigned(2)?, false),
            Marker::Array32 => (self.unsigned(4)?, false),
            Marker::FixMap(len) => (len.into(), true),
            Marker::Map16 => (self.unsigned(2)?, true),
            Marker::Map32 => (self.unsigned(4)?, true),
            marker => return self.scalar(marker),
        };
        let deeper = depth_left.checked_sub(1).ok_or_else(|| fail(self.lua, "Nested too deep."))?;
        let table = self.lua.create_table()?;
        for index in 1..=len {
            let key = if is_map { self.value(deeper)? } else { Value::Number(index as f64) };
            table.raw_set(key, self.value(deeper)?)?;
        }
        Ok(Value::Table(table))
    }

    #[inline(never)]
    fn scalar(&mut self, marker: Marker) -> Result<Value> {
        // The markers of each family are consecutive, and each is twice as wide as the last.
        let width = |first: Marker| 1 << (marker.to_u8() - first.to_u8());
        Ok(Value::Number(match marker {
            Marker::Null => return Ok(Value::Nil),
            Marker::True | Marker::False => return Ok(Value::Boolean(marker == Marker::True)),
            Marker::FixStr(len) => return self.string(len.into()),
            Marker::Str8 | Marker::Str16 | Marker::Str32 => {
                let len = self.unsigned(width(Marker::Str8))?;
                return self.string(len as usize);
            }
            Marker::FixPos(n) => n.into(),
            Marker::FixNeg(n) => n.into(),
            Marker::U8 | Marker::U16 | Marker::U32 | Marker::U64 => {
                self.unsigned(width(Marker::U8))? as f64
            }
            Marker::I8 | Marker::I16 | Marker::I32 | Marker::I64 => {
                let unused_bits = 64 - 8 * width(Marker::I8);
                ((self.unsigned(width(Marker::I8))? << unused_bits) as i64 >> unused_bits) as f64
            }
            Marker::F32 => f32::from_bits(self.unsigned(4)? as u32).into(),
            Marker::F64 => f64::from_bits(self.unsigned(8)?),
            _ => return Err(fail(self.lua, "Bad data format in input.")),
        }))
    }

    fn string(&mut self, len: usize) -> Result<Value> {
        let text = self.take(len)?;
        charge(len)?;
        self.lua.create_string(text).map(Value::String)
    }
}
