//! Reading a library function's arguments, with Lua's coercions and its errors.

use mlua::{Error, Lua, LuaString, Result, Value};

use crate::context::{charge, fail};

/// The function whose arguments they are.
#[derive(Clone, Copy)]
pub struct Callee<'a>(pub &'a Lua, pub &'static str);

impl Callee<'_> {
    pub fn bad(self, position: usize, why: impl std::fmt::Display) -> Error {
        fail(self.0, format!("bad argument #{position} to '{}' ({why})", self.1))
    }

    pub fn string(self, position: usize, value: Value) -> Result<LuaString> {
        let found = type_name(&value);
        let wrong = || self.bad(position, format!("string expected, got {found}"));
        self.0.coerce_string(value)?.ok_or_else(wrong)
    }

    pub fn number(self, position: usize, value: Value) -> Result<f64> {
        let found = type_name(&value);
        let wrong = || self.bad(position, format!("number expected, got {found}"));
        if let Some(number) = number(&value) {
            return Ok(number);
        }
        charge(value.as_string().map_or(0, |text| text.as_bytes().len()))?;
        self.0.coerce_number(value)?.ok_or_else(wrong)
    }

    pub fn integer_or(self, position: usize, value: Value, default: i64) -> Result<i64> {
        if value.is_nil() { Ok(default) } else { Ok(self.number(position, value)? as i64) }
    }
}

/// Lua 5.1 has one kind of number, which the binding shows as two.
pub fn number(value: &Value) -> Option<f64> {
    match *value {
        Value::Integer(n) => Some(n as f64),
        Value::Number(x) => Some(x),
        _ => None,
    }
}

pub fn is_true(value: &Value) -> bool {
    !matches!(value, Value::Nil | Value::Boolean(false))
}

pub fn type_name(value: &Value) -> &'static str {
    match value {
        Value::Integer(_) => "number",
        Value::LightUserData(_) => "userdata",
        other => other.type_name(),
    }
}
