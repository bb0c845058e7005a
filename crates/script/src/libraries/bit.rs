//! The table `bit`: operations on signed 32-bit integers.

use mlua::{MultiValue, Result, Value};

use super::Library;
use crate::arguments::Callee;
use crate::context::{charge, cost};

type Binary = fn(i32, i32) -> i32;

pub fn fill(bit: &Library) -> Result<()> {
    bit.add("tobit", |callee, x| bits(callee, 1, x))?;
    bit.add("bnot", |callee, x| Ok(!bits(callee, 1, x)?))?;
    bit.add("bswap", |callee, x| Ok(bits(callee, 1, x)?.swap_bytes()))?;
    let folds: [(_, Binary); 3] =
        [("band", |a, b| a & b), ("bor", |a, b| a | b), ("bxor", |a, b| a ^ b)];
    for (name, join) in folds {
        bit.add(name, move |callee, (first, others): (Value, MultiValue)| {
            charge(others.len() * cost::INSTRUCTION)?;
            others.into_iter().zip(2..).try_fold(bits(callee, 1, first)?, |all, (x, position)| {
                Ok(join(all, bits(callee, position, x)?))
            })
        })?;
    }
    let shifts: [(_, Binary); 5] = [
        ("lshift", |x, by| x << by),
        ("rshift", |x, by| (x as u32 >> by) as i32),
        ("arshift", |x, by| x >> by),
        ("rol", |x, by| x.rotate_left(by as u32)),
        ("ror", |x, by| x.rotate_right(by as u32)),
    ];
    for (name, shift) in shifts {
        bit.add(name, move |callee, (x, by)| {
            Ok(shift(bits(callee, 1, x)?, bits(callee, 2, by)? & 31))
        })?;
    }
    bit.add("tohex", |callee, (x, width): (Value, Value)| {
        let x = bits(callee, 1, x)?;
        let width = if width.is_nil() { 8 } else { bits(callee, 2, width)? };
        let mut digits = if width < 0 { format!("{x:08X}") } else { format!("{x:08x}") };
        Ok(digits.split_off(8 - width.unsigned_abs().min(8) as usize))
    })
}

/// The nearest integer, modulo 2³².
fn bits(callee: Callee, position: usize, value: Value) -> Result<i32> {
    Ok(callee.number(position, value)?.round_ties_even() as i64 as i32)
}
