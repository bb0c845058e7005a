//! The table `cjson`. Its strings are bytes and its numbers have 14 digits, which scripts rely on
//! and a general JSON library does not do.

mod decode;
mod encode;

use mlua::{FromLuaMulti, IntoLuaMulti, Lua, MultiValue, Result, Table, Value};

use super::Library;
use crate::arguments::{Callee, is_true};
use crate::context;

/// Both directions recurse, so no setting may allow more.
const MAX_DEPTH: usize = 1000;

/// They last for one script, where in Redis they would change every later one too.
#[derive(Clone, Copy)]
pub struct JsonSettings {
    encode_depth: usize,
    decode_depth: usize,
    digits: usize,
    encodes_non_finite: bool,
    decodes_non_finite: bool,
    /// Whether an array that is too sparse becomes an object, and not an error.
    converts_sparse: bool,
    /// It is too sparse if it is longer than `sparse_from`, and than this many times its elements.
    sparse_ratio: usize,
    sparse_from: usize,
}

impl Default for JsonSettings {
    fn default() -> Self {
        JsonSettings {
            encode_depth: MAX_DEPTH,
            decode_depth: MAX_DEPTH,
            digits: 14,
            encodes_non_finite: false,
            decodes_non_finite: true,
            converts_sparse: false,
            sparse_ratio: 2,
            sparse_from: 10,
        }
    }
}

pub fn fill(cjson: &Library) -> Result<()> {
    cjson.table.raw_set("_NAME", "cjson")?;
    cjson.table.raw_set("_VERSION", "2.1.0")?;
    cjson.table.raw_set("null", Value::NULL)?;
    add_functions(&Functions { library: cjson, is_for_instances: false })
}

/// The functions of what `cjson.new` gives. Each first takes the table that has its instance's settings.
pub fn for_instances(lua: &Lua) -> Result<Table> {
    let library = Library::new(lua)?;
    add_functions(&Functions { library: &library, is_for_instances: true })?;
    Ok(library.table)
}

struct Functions<'a> {
    library: &'a Library<'a>,
    is_for_instances: bool,
}

impl Functions<'_> {
    fn add<A: FromLuaMulti, R: IntoLuaMulti>(
        &self,
        name: &'static str,
        body: impl Fn(Callee, A) -> Result<R> + Send + 'static,
    ) -> Result<()> {
        if !self.is_for_instances {
            return self.library.add(name, body);
        }
        self.library.add(name, move |callee, (own, args): (Table, A)| {
            let swap = |new| context::with(|context| std::mem::replace(&mut context.run.json, new));
            let shared = swap(JsonSettings::read(&own)?);
            let outcome = body(callee, args);
            swap(shared).write(&own).and(outcome)
        })
    }
}

impl JsonSettings {
    const COUNTS: [Setting<usize>; 5] = [
        |it| &mut it.encode_depth,
        |it| &mut it.decode_depth,
        |it| &mut it.digits,
        |it| &mut it.sparse_ratio,
        |it| &mut it.sparse_from,
    ];
    const SWITCHES: [Setting<bool>; 3] = [
        |it| &mut it.encodes_non_finite,
        |it| &mut it.decodes_non_finite,
        |it| &mut it.converts_sparse,
    ];

    /// An empty table has the defaults.
    fn read(table: &Table) -> Result<JsonSettings> {
        let (mut settings, mut numbers) =
            (JsonSettings::default(), table.sequence_values::<usize>());
        for (count, number) in Self::COUNTS.iter().zip(&mut numbers) {
            *count(&mut settings) = number?;
        }
        for (switch, number) in Self::SWITCHES.iter().zip(numbers) {
            *switch(&mut settings) = number? > 0;
        }
        Ok(settings)
    }

    fn write(mut self, table: &Table) -> Result<()> {
        let counts = Self::COUNTS.map(|count| *count(&mut self));
        let switches = Self::SWITCHES.map(|switch| usize::from(*switch(&mut self)));
        let mut numbers = (1..).zip(counts.into_iter().chain(switches));
        numbers.try_for_each(|(index, number)| table.raw_seti(index, number))
    }
}

fn add_functions(cjson: &Functions) -> Result<()> {
    cjson.add("encode", |callee, args| {
        callee.0.create_string(encode::encode(callee.0, &only(callee, args)?, settings())?)
    })?;
    cjson.add("decode", |callee, args| {
        decode::decode(callee.0, &callee.string(1, only(callee, args)?)?.as_bytes(), settings())
    })?;
    cjson.add("encode_keep_buffer", |_, _: Value| Ok(true))?;
    cjson.add("encode_max_depth", |callee, n| {
        count(callee, n, MAX_DEPTH, |it| &mut it.encode_depth)
    })?;
    cjson.add("decode_max_depth", |callee, n| {
        count(callee, n, MAX_DEPTH, |it| &mut it.decode_depth)
    })?;
    cjson.add("encode_number_precision", |callee, n| count(callee, n, 14, |it| &mut it.digits))?;
    cjson
        .add("encode_invalid_numbers", |_, on| Ok(switch(&on, |it| &mut it.encodes_non_finite)))?;
    cjson
        .add("decode_invalid_numbers", |_, on| Ok(switch(&on, |it| &mut it.decodes_non_finite)))?;
    cjson.add("encode_sparse_array", |callee, (converts, ratio, from): (Value, Value, Value)| {
        Ok((
            switch(&converts, |it| &mut it.converts_sparse),
            count(callee, ratio, i32::MAX as usize, |it| &mut it.sparse_ratio)?,
            count(callee, from, i32::MAX as usize, |it| &mut it.sparse_from)?,
        ))
    })
}

fn settings() -> JsonSettings {
    context::with(|context| context.run.json)
}

fn only(callee: Callee, mut args: MultiValue) -> Result<Value> {
    args.pop_front().filter(|_| args.is_empty()).ok_or_else(|| callee.bad(1, "expected 1 argument"))
}

type Setting<T> = fn(&mut JsonSettings) -> &mut T;

/// Changes a setting if there is a new value, and returns what it is.
fn update<T: Copy>(new: Option<T>, setting: Setting<T>) -> T {
    context::with(|context| {
        let value = setting(&mut context.run.json);
        *value = new.unwrap_or(*value);
        *value
    })
}

fn count(callee: Callee, new: Value, most: usize, setting: Setting<usize>) -> Result<usize> {
    let new = (!new.is_nil()).then(|| callee.number(1, new)).transpose()?;
    Ok(update(new.map(|n| (n as usize).min(most)), setting))
}

fn switch(new: &Value, setting: Setting<bool>) -> bool {
    let is_on = is_true(new) && new.as_string().is_none_or(|word| word != "off");
    update((!new.is_nil()).then_some(is_on), setting)
}
