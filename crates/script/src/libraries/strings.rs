//! The functions of the table `string` that Lua's own could run for too long.

use std::ops::Range;

use mlua::{IntoLuaMulti, Lua, MultiValue, Result, Value};

use super::Library;
use super::pattern::{Capture, Matcher};
use crate::arguments::{Callee, is_true, type_name};
use crate::context::{charge, cost, fail};

pub fn fill(string: &Library) -> Result<()> {
    string.add("find", |callee, args| search(callee, args, true))?;
    string.add("match", |callee, args| search(callee, args, false))?;
    string.add("rep", |callee, (text, count): (Value, Value)| {
        let text = callee.string(1, text)?.as_bytes();
        let count = callee.number(2, count)? as usize;
        charge(text.len().saturating_mul(count).saturating_mul(cost::BYTE))?;
        callee.0.create_string(text.repeat(count))
    })
}

fn search(
    callee: Callee,
    (text, pattern, from, is_plain): (Value, Value, Value, Value),
    gives_range: bool,
) -> Result<MultiValue> {
    let lua = callee.0;
    let (text, pattern) =
        (callee.string(1, text)?.as_bytes(), callee.string(2, pattern)?.as_bytes());
    let (from, len) = (callee.integer_or(3, from, 1)?, text.len() as i64);
    let from = (if from < 0 { from + len } else { from - 1 }).clamp(0, len) as usize;
    let is_special = |byte: &u8| b"^$*+?.([%-".contains(byte);
    charge(pattern.len() * cost::BYTE)?;
    if gives_range && (is_true(&is_plain) || !pattern.iter().any(is_special)) {
        let found = memchr::memmem::find(&text[from..], &pattern);
        charge(found.unwrap_or(text.len() - from) / 4)?;
        return match found {
            Some(at) => (from + at + 1, from + at + pattern.len()).into_lua_multi(lua),
            None => Value::Nil.into_lua_multi(lua),
        };
    }
    let mut matcher = Matcher::new(lua, &text, &pattern);
    let last = if matcher.take_anchor() { from } else { text.len() };
    match matcher.find(from..last + 1)? {
        None => Value::Nil.into_lua_multi(lua),
        Some(found) if gives_range => {
            (found.start + 1, found.end, values(lua, &text, &matcher.captures)?).into_lua_multi(lua)
        }
        Some(found) => values(lua, &text, captures(&mut matcher, found)),
    }
}

/// A step of `gmatch`: where to go on from, and the captures.
pub fn next_match(
    Callee(lua, _): Callee,
    (text, pattern, from): (Value, Value, usize),
) -> Result<(Option<usize>, MultiValue)> {
    let callee = Callee(lua, "gmatch");
    let (text, pattern) =
        (callee.string(1, text)?.as_bytes(), callee.string(2, pattern)?.as_bytes());
    let mut matcher = Matcher::new(lua, &text, &pattern);
    let Some(found) = matcher.find(from..text.len() + 1)? else { return Ok(Default::default()) };
    let next = found.end.max(found.start + 1);
    Ok((Some(next), values(lua, &text, captures(&mut matcher, found))?))
}

/// `gsub`, with a string or a function.
pub fn replace(
    Callee(lua, _): Callee,
    (text, pattern, with, most): (Value, Value, Value, Value),
) -> Result<(Value, i64)> {
    let callee = Callee(lua, "gsub");
    let (text, pattern) =
        (callee.string(1, text)?.as_bytes(), callee.string(2, pattern)?.as_bytes());
    let with = match with {
        Value::Function(function) => Ok(function),
        other => Err(callee.string(3, other)?.as_bytes()),
    };
    let most = callee.integer_or(4, most, i64::MAX)?;
    let mut matcher = Matcher::new(lua, &text, &pattern);
    let last = if matcher.take_anchor() { 0 } else { text.len() };
    let (mut out, mut count, mut from, mut copied) = (Vec::new(), 0, 0, 0);
    while count < most
        && let Some(found) = matcher.find(from..last + 1)?
    {
        append(&mut out, &text[copied..found.start])?;
        (count, from, copied) = (count + 1, found.end.max(found.start + 1), found.end);
        let (whole, captures) = (&text[found.clone()], captures(&mut matcher, found));
        match &with {
            Err(template) => expand(lua, template, (&text, whole, captures), &mut out)?,
            Ok(function) => match function.call(values(lua, &text, captures)?)? {
                Value::Nil | Value::Boolean(false) => append(&mut out, whole)?,
                value => append_value(lua, &mut out, value)?,
            },
        }
    }
    append(&mut out, &text[copied..])?;
    Ok((Value::String(lua.create_string(out)?), count))
}

fn expand(
    lua: &Lua,
    template: &[u8],
    (text, whole, captures): (&[u8], &[u8], &[Capture]),
    out: &mut Vec<u8>,
) -> Result<()> {
    charge(template.len() * cost::BYTE)?;
    let mut bytes = template.iter().copied();
    while let Some(byte) = bytes.next() {
        match (byte == b'%').then(|| bytes.next().unwrap_or(0)) {
            None => out.push(byte),
            Some(b'0') => append(out, whole)?,
            Some(digit @ b'1'..=b'9') => {
                let capture = captures.get(usize::from(digit - b'1'));
                let capture = capture.ok_or_else(|| fail(lua, "invalid capture index"))?;
                append_value(lua, out, value(lua, text, capture)?)?;
            }
            Some(escaped) => out.push(escaped),
        }
    }
    Ok(())
}

fn append(out: &mut Vec<u8>, bytes: &[u8]) -> Result<()> {
    charge(cost::INSTRUCTION + bytes.len() * cost::BYTE)?;
    out.extend_from_slice(bytes);
    Ok(())
}

fn append_value(lua: &Lua, out: &mut Vec<u8>, value: Value) -> Result<()> {
    let found = type_name(&value);
    let wrong = || fail(lua, format!("invalid replacement value (a {found})"));
    append(out, &lua.coerce_string(value)?.ok_or_else(wrong)?.as_bytes())
}

/// A pattern with no captures captures all that it matched.
fn captures<'m>(matcher: &'m mut Matcher, whole: Range<usize>) -> &'m [Capture] {
    if matcher.captures.is_empty() {
        matcher.captures.push(Capture::Text(whole));
    }
    &matcher.captures
}

fn values(lua: &Lua, text: &[u8], captures: &[Capture]) -> Result<MultiValue> {
    captures.iter().map(|capture| value(lua, text, capture)).collect()
}

fn value(lua: &Lua, text: &[u8], capture: &Capture) -> Result<Value> {
    match capture {
        Capture::Open(_) => Err(fail(lua, "unfinished capture")),
        Capture::Position(at) => lua.pack(at + 1),
        Capture::Text(range) => {
            charge(2 * cost::VALUE + range.len())?;
            lua.create_string(&text[range.clone()]).map(Value::String)
        }
    }
}
