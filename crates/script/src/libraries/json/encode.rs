//! `cjson.encode`.

use std::io::Write;

use mlua::{Error, Lua, Result, Table, Value};

use super::JsonSettings;
use crate::arguments::{number, type_name};
use crate::context::{charge, cost, fail};
use crate::convert::Shape;

pub fn encode(lua: &Lua, value: &Value, settings: JsonSettings) -> Result<Vec<u8>> {
    let mut encoder = Encoder { lua, settings, out: Vec::new() };
    encoder.value(value, 0)?;
    Ok(encoder.out)
}

struct Encoder<'a> {
    lua: &'a Lua,
    settings: JsonSettings,
    out: Vec<u8>,
}

impl Encoder<'_> {
    fn refuse(&self, kind: &str, why: &str) -> Error {
        fail(self.lua, format!("Cannot serialise {kind}: {why}"))
    }

    fn value(&mut self, value: &Value, depth: usize) -> Result<()> {
        charge(cost::VALUE)?;
        match (value, number(value)) {
            (_, Some(x)) => return self.number(x),
            (Value::String(text), _) => return self.string(&text.as_bytes()),
            (Value::Table(table), _) => return self.table(table, depth + 1),
            (Value::Boolean(true), _) => self.out.extend_from_slice(b"true"),
            (Value::Boolean(false), _) => self.out.extend_from_slice(b"false"),
            _ if value.is_nil() || value.is_null() => self.out.extend_from_slice(b"null"),
            _ => return Err(self.refuse(type_name(value), "type not supported")),
        }
        Ok(())
    }

    fn table(&mut self, table: &Table, depth: usize) -> Result<()> {
        if depth > self.settings.encode_depth {
            return Err(fail(self.lua, format!("Cannot serialise, excessive nesting ({depth})")));
        }
        let len = self.array_len(table)?;
        self.out.push(if len > 0 { b'[' } else { b'{' });
        for index in 1..=len {
            self.value(&table.raw_get(index)?, depth)?;
            self.out.push(b',');
        }
        if len == 0 {
            table.for_each(|key, value| {
                self.key(&key)?;
                self.value(&value, depth)?;
                self.out.push(b',');
                Ok(())
            })?;
        }
        self.out.pop_if(|last| *last == b',');
        self.out.push(if len > 0 { b']' } else { b'}' });
        Ok(())
    }

    /// Zero for an object, which an empty table is too.
    fn array_len(&self, table: &Table) -> Result<usize> {
        let JsonSettings { converts_sparse, sparse_ratio, sparse_from, .. } = self.settings;
        let Shape { keys, last_index: Some(len) } = Shape::of(table)? else { return Ok(0) };
        match sparse_ratio > 0 && len > keys * sparse_ratio && len > sparse_from {
            false => Ok(len),
            // Redis takes no key that is too large for C's `int` for an index.
            true if converts_sparse || len > i32::MAX as usize => Ok(0),
            true => Err(self.refuse("table", "excessively sparse array")),
        }
    }

    fn key(&mut self, key: &Value) -> Result<()> {
        match (key, number(key)) {
            (Value::String(text), _) => self.string(&text.as_bytes())?,
            (_, Some(x)) => {
                self.out.push(b'"');
                self.number(x)?;
                self.out.push(b'"');
            }
            _ => return Err(self.refuse(type_name(key), "table key must be a number or string")),
        }
        self.out.push(b':');
        Ok(())
    }

    fn string(&mut self, text: &[u8]) -> Result<()> {
        /// Writing `\u0001` is slow, and takes six bytes.
        const ESCAPE_WORK: usize = 50;
        charge(text.len() * cost::BYTE)?;
        self.out.push(b'"');
        for &byte in text {
            match byte {
                b'"' | b'\\' | b'/' => self.out.extend([b'\\', byte]),
                8..=10 | 12 | 13 => self.out.extend([b'\\', b"btn fr"[usize::from(byte - 8)]]),
                ..32 | 127 => {
                    charge(ESCAPE_WORK)?;
                    write!(self.out, "\\u{byte:04x}")?;
                }
                _ => self.out.push(byte),
            }
        }
        self.out.push(b'"');
        Ok(())
    }

    /// As C's `%.14g`.
    fn number(&mut self, x: f64) -> Result<()> {
        let digits = self.settings.digits.max(1);
        if !x.is_finite() && self.settings.encodes_non_finite {
            self.out.extend(x.to_string().to_lowercase().bytes());
            return Ok(());
        } else if !x.is_finite() {
            return Err(self.refuse("number", "must not be NaN or Inf"));
        } else if x != 0.0 && x.fract() == 0.0 && x.abs() < 10f64.powi(digits as i32) {
            return Ok(write!(self.out, "{}", x as i64)?);
        }
        charge(4 * cost::VALUE)?;
        let scientific = format!("{x:.*e}", digits - 1);
        let (mantissa, exponent) = scientific.split_once('e').expect("it is finite");
        let exponent: i32 = exponent.parse().expect("Rust printed it");
        if (-4..digits as i32).contains(&exponent) {
            let plain = format!("{x:.*}", (digits as i32 - 1 - exponent) as usize);
            Ok(write!(self.out, "{}", trim_fraction(&plain))?)
        } else {
            Ok(write!(self.out, "{}e{exponent:+03}", trim_fraction(mantissa))?)
        }
    }
}

fn trim_fraction(number: &str) -> &str {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}
