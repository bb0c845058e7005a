//! Replies as Lua values, and Lua values as replies, by Redis's rules.

use mlua::{Error, IntoLua, Lua, LuaString, Result, Table, Value};
use tidemark_command::format_double;
use tidemark_command::reply::{Item, Reader};

use crate::arguments::number;
use crate::context::{charge, cost, text_of};

/// A script's reply nests no deeper, which leaves room for a transaction and a token around it.
const MAX_DEPTH: usize = 28;

/// A table such as `{ok = "OK"}`.
pub fn tagged(lua: &Lua, tag: &str, value: impl IntoLua) -> Result<Value> {
    let table = lua.create_table_with_capacity(0, 1)?;
    table.raw_set(tag, value)?;
    Ok(Value::Table(table))
}

/// The next value of a command's reply, as a script that speaks this version sees it.
pub fn to_lua(lua: &Lua, reply: &mut Reader, is_resp3: bool) -> Result<Value> {
    let item = reply.next().map_err(Error::external)?;
    charge(item.children() * cost::VALUE)?;
    let mut next = || to_lua(lua, reply, is_resp3);
    match (item, is_resp3) {
        (Item::Nil | Item::NilArray, false) => Ok(Value::Boolean(false)),
        (Item::Nil | Item::NilArray, true) => Ok(Value::Nil),
        (Item::Status(text), _) => tagged(lua, "ok", text),
        (Item::Error(text), _) => tagged(lua, "err", text),
        (Item::Int(n), _) => Ok(Value::Number(n as f64)),
        (Item::Bulk(bytes), _) => lua.create_string(bytes).map(Value::String),
        (Item::Double(x), true) => tagged(lua, "double", x),
        (Item::Double(x), false) => {
            let mut digits = Vec::new();
            format_double(&mut digits, x);
            lua.create_string(digits).map(Value::String)
        }
        (Item::Set(len), true) => {
            let set = lua.create_table_with_capacity(0, len)?;
            (0..len).try_for_each(|_| set.raw_set(next()?, true))?;
            tagged(lua, "set", set)
        }
        (Item::Map(len) | Item::Keyed(len), true) => {
            let map = lua.create_table_with_capacity(0, len)?;
            (0..len).try_for_each(|_| map.raw_set(next()?, next()?))?;
            tagged(lua, "map", map)
        }
        (Item::Pairs(len), true) | (Item::Keyed(len), false) => {
            array(lua, len, &mut || array(lua, 2, &mut next))
        }
        (Item::Array(_) | Item::Set(_) | Item::Map(_) | Item::Pairs(_), _) => {
            array(lua, item.children(), &mut next)
        }
    }
}

fn array(lua: &Lua, len: usize, next: &mut dyn FnMut() -> Result<Value>) -> Result<Value> {
    let table = lua.create_table_with_capacity(len, 0)?;
    (1..=len).try_for_each(|index| table.raw_seti(index, next()?))?;
    Ok(Value::Table(table))
}

/// Appends what a script returned. No metamethod runs.
pub fn to_reply(value: &Value, is_resp3: bool, out: &mut Vec<u8>) -> Result<()> {
    Replier { is_resp3, out }.value(value, MAX_DEPTH)
}

struct Replier<'a> {
    is_resp3: bool,
    out: &'a mut Vec<u8>,
}

impl Replier<'_> {
    fn item(&mut self, item: Item) -> Result<()> {
        let start = self.out.len();
        item.encode(self.out);
        charge(cost::VALUE + self.out.len() - start)
    }

    fn value(&mut self, value: &Value, depth_left: usize) -> Result<()> {
        match value {
            Value::String(text) => self.item(Item::Bulk(&text.as_bytes())),
            &Value::Integer(n) => self.item(Item::Int(n)),
            // What does not fit becomes what it does in C on x86.
            &Value::Number(x) if x.abs() < i64::MAX as f64 => self.item(Item::Int(x as i64)),
            Value::Number(_) => self.item(Item::Int(i64::MIN)),
            &Value::Boolean(truth) if truth || self.is_resp3 => self.item(Item::Int(truth.into())),
            Value::Table(_) if depth_left == 0 => {
                self.item(Item::Error("ERR reached lua stack limit"))
            }
            Value::Table(table) => self.table(table, depth_left - 1),
            _ => self.item(Item::Nil),
        }
    }

    /// They are counted as they are written, since a weak table may lose some meanwhile.
    fn entries(
        &mut self,
        table: &Table,
        head: fn(usize) -> Item<'static>,
        write: impl Fn(&mut Self, &Value, &Value) -> Result<()>,
    ) -> Result<()> {
        let (start, mut count) = (self.out.len(), 0);
        table.for_each(|key, value| {
            count += 1;
            write(self, &key, &value)
        })?;
        let entry_bytes = self.out.len() - start;
        self.item(head(count))?;
        self.out[start..].rotate_left(entry_bytes);
        charge(entry_bytes / 4)
    }

    fn table(&mut self, table: &Table, depth_left: usize) -> Result<()> {
        const TAGS: usize = 7;
        charge(TAGS * cost::VALUE / 2)?;
        if let Value::String(text) = table.raw_get("err")? {
            return self.item(Item::Error(&line_of(&text)));
        }
        if let Value::String(text) = table.raw_get("ok")? {
            return self.item(Item::Status(&line_of(&text)));
        }
        if let Some(x) = number(&table.raw_get("double")?) {
            return self.item(Item::Double(x));
        }
        if let Value::String(digits) = table.raw_get("big_number")? {
            return self.item(Item::Bulk(line_of(&digits).as_bytes()));
        }
        if let Value::Table(verbatim) = table.raw_get("verbatim_string")?
            && let text @ Value::String(_) = verbatim.raw_get("string")?
        {
            return self.value(&text, depth_left);
        }
        if let Value::Table(map) = table.raw_get("map")? {
            return self.entries(&map, Item::Map, |this, key, value| {
                this.value(key, depth_left)?;
                this.value(value, depth_left)
            });
        }
        if let Value::Table(set) = table.raw_get("set")? {
            return self.entries(&set, Item::Set, |this, key, _| this.value(key, depth_left));
        }
        // An array ends at its first nil, wherever Lua's `#` would say.
        let mut len = 0;
        while !table.raw_get::<Value>(len + 1)?.is_nil() {
            len += 1;
            charge(cost::VALUE / 2)?;
        }
        self.item(Item::Array(len))?;
        (1..=len).try_for_each(|index| self.value(&table.raw_get(index)?, depth_left))
    }
}

fn line_of(text: &LuaString) -> String {
    text_of(&text.as_bytes()).replace(['\r', '\n'], " ")
}

/// What an encoder needs to tell an array from a map.
pub struct Shape {
    pub keys: usize,
    /// The highest key, or 0, if every key is a positive integer.
    pub last_index: Option<usize>,
}

impl Shape {
    pub fn of(table: &Table) -> Result<Shape> {
        let mut shape = Shape { keys: 0, last_index: Some(0) };
        table.for_each(|key: Value, _: Value| {
            let index = key.as_usize().filter(|&index| index > 0);
            shape.last_index = shape.last_index.zip(index).map(|(last, index)| last.max(index));
            shape.keys += 1;
            charge(cost::VALUE)
        })?;
        Ok(shape)
    }
}
