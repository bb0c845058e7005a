//! One Lua state, and the scripts that have been compiled in it.

use std::collections::BTreeMap;

use mlua::{Lua, LuaOptions, RegistryKey, StdLib, Value};
use tidemark_command::Args;

use crate::context::{self, Context, Raised, Run, charge};
use crate::libraries::{self, Registration};
use crate::{Failure, Flags, Host, Sha, convert, header, hook, stack};

/// What a script may add to Lua's heap, beyond its arguments. Garbage counts until it is collected.
pub const MAX_MEMORY_BYTES: usize = 128 << 20;
pub const MAX_SOURCE_BYTES: usize = 1 << 20;

/// An engine that holds more than this between scripts should be dropped.
const MAX_IDLE_BYTES: usize = 8 << 20;
/// Larger arguments make the very first instructions slow.
const SMALL_ARGUMENT_BYTES: usize = 1 << 20;

/// The names that errors give to code. Lua 5.1's parser does not keep a chunk's name from the
/// collector, so these are the only names used, and the engine keeps each alive.
const SCRIPT: &str = "@user_script";
const LIBRARY: &str = "@user_function";
pub const LOADED: &str = "=(load)";

pub struct Engine {
    lua: Lua,
    /// From `sandbox.lua`: these call some code with keys and arguments, and return whether it
    /// succeeded, and its result.
    script_runner: mlua::Function,
    function_runner: mlua::Function,
    scripts: BTreeMap<Sha, Script>,
    libraries: BTreeMap<Sha, Vec<Registration>>,
    /// What their registrations take outside Lua's heap.
    registered_bytes: usize,
}

struct Script {
    /// The binding has room for only a few thousand handles of the other kind.
    code: RegistryKey,
    flags: Option<Flags>,
}

/// A function that a library has registered.
#[derive(Clone, Debug)]
pub struct Function {
    pub name: String,
    pub description: Option<String>,
    pub flags: Flags,
}

impl Engine {
    /// The work of making one.
    const START_WORK: usize = 150_000;

    pub fn new(host: &mut dyn Host) -> Result<Engine, Failure> {
        host.charge(Self::START_WORK)?;
        Ok(Self::start().expect("the sandbox runs, and nothing limits its memory yet"))
    }

    fn start() -> mlua::Result<Engine> {
        let lua = Lua::new_with(StdLib::TABLE | StdLib::STRING | StdLib::MATH, LuaOptions::new())?;
        lua.set_named_registry_value("chunk names", [SCRIPT, LIBRARY, LOADED])?;
        let sandbox = lua.load(include_str!("sandbox.lua")).set_name("=sandbox");
        let (script_runner, function_runner) = sandbox.call(libraries::open(&lua)?)?;
        hook::watch_growth(&lua)?;
        hook::install(&lua)?;
        let (scripts, libraries) = Default::default();
        Ok(Engine { lua, script_runner, function_runner, scripts, libraries, registered_bytes: 0 })
    }

    pub fn memory_bytes(&self) -> usize {
        self.lua.used_memory() + self.registered_bytes
    }

    /// Whether to drop it and compile scripts again as they are needed.
    pub fn is_bloated(&self) -> bool {
        self.memory_bytes() > MAX_IDLE_BYTES
    }

    pub fn has_script(&self, sha: Sha) -> bool {
        self.scripts.contains_key(&sha)
    }

    /// Compiles a script, unless it has been.
    pub fn add_script(
        &mut self,
        sha: Sha,
        source: &[u8],
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        if self.has_script(sha) {
            return Ok(());
        }
        let (header, code) = header::split(source).map_err(Failure::Error)?;
        let flags = header.map(header::script_flags).transpose().map_err(Failure::Error)?;
        let code = self.metered(host, &mut Run::default(), 0, || {
            let error = |text| format!("ERR Error compiling script (new function): {text}");
            let code = compile(&self.lua, SCRIPT, code)?.map_err(error);
            self.lua.create_registry_value(code.map_err(context::fail_with_reply)?)
        })?;
        self.scripts.insert(sha, Script { code, flags });
        Ok(())
    }

    /// What a script that has been added declares, if it has a header.
    pub fn flags(&self, sha: Sha) -> Option<Flags> {
        self.scripts[&sha].flags
    }

    /// Runs a script that has been added, and appends its reply. The first `keys` arguments are keys.
    pub fn run_script(
        &self,
        sha: Sha,
        (keys, args): (usize, Args),
        host: &mut dyn Host,
        out: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        self.metered(host, &mut Run::default(), bytes_of(&args), || {
            let code = (&self.script_runner, &self.scripts[&sha].code);
            self.reply(stack::run(&self.lua, code, (keys, args))?, &sha, SCRIPT, out)
        })
    }

    pub fn forget_libraries(&mut self) {
        self.libraries.clear();
        self.registered_bytes = 0;
        self.lua.expire_registry_values();
    }

    /// It starts with fresh variables when it is next added.
    pub fn forget_library(&mut self, sha: Sha) {
        self.registered_bytes -=
            Registration::bytes(&self.libraries.remove(&sha).unwrap_or_default());
        self.lua.expire_registry_values();
    }

    pub fn has_library(&self, sha: Sha) -> bool {
        self.libraries.contains_key(&sha)
    }

    /// Runs a library's code, which registers its functions, unless it has run.
    pub fn add_library(
        &mut self,
        sha: Sha,
        source: &[u8],
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        if self.has_library(sha) {
            return Ok(());
        }
        let (_, code) = header::split(source).map_err(Failure::Error)?;
        let mut run = Run { registered: Some(Vec::new()), ..Run::default() };
        self.metered(host, &mut run, 0, || {
            let error = |text| context::fail_with_reply(format!("ERR Error {text}"));
            let code = compile(&self.lua, LIBRARY, code)?;
            let code = code.map_err(|text| error(format!("compiling function: {text}")))?;
            match self.function_runner.call(code)? {
                (true, _) => Ok(()),
                (false, raised) => {
                    Err(error(format!("registering functions: {}", reply_for(&raised))))
                }
            }
        })?;
        let functions = run.registered.filter(|functions| !functions.is_empty());
        let none = || Failure::Error("ERR No functions registered".into());
        let functions = functions.ok_or_else(none)?;
        self.registered_bytes += Registration::bytes(&functions);
        self.libraries.insert(sha, functions);
        Ok(())
    }

    /// Those of a library that has been added.
    pub fn functions(&self, library: Sha) -> impl Iterator<Item = &Function> {
        self.libraries[&library].iter().map(|registration| &registration.function)
    }

    /// Runs the `index`th of a library's [`functions`](Self::functions), as a script is run.
    pub fn run_function(
        &self,
        (library, index): (Sha, usize),
        (keys, args): (usize, Args),
        host: &mut dyn Host,
        out: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let Registration { function, code } = &self.libraries[&library][index];
        self.metered(host, &mut Run::default(), bytes_of(&args), || {
            let outcome = stack::run(&self.lua, (&self.function_runner, code), (keys, args))?;
            self.reply(outcome, &function.name, LIBRARY, out)
        })
    }

    /// Runs anything that may allocate in Lua's heap or run its code.
    fn metered<T>(
        &self,
        host: &mut dyn Host,
        run: &mut Run,
        argument_bytes: usize,
        body: impl FnOnce() -> mlua::Result<T>,
    ) -> Result<T, Failure> {
        const RUN_WORK: usize = 1500;
        host.charge(RUN_WORK + argument_bytes)?;
        run.heap_bytes = self.lua.used_memory() + argument_bytes;
        self.lua.set_memory_limit(run.heap_bytes + MAX_MEMORY_BYTES).expect("the state is ours");
        if argument_bytes > SMALL_ARGUMENT_BYTES {
            hook::install(&self.lua).expect("it has just been given memory");
        }
        let outcome = context::enter(Context { host, run }, || {
            body().map_err(|error| reply_for(&Value::Error(error.into())))
        });
        run.review_memory();
        if outcome.is_err() {
            self.lua
                .set_memory_limit(self.lua.used_memory() + MAX_MEMORY_BYTES)
                .expect("the state is ours");
            hook::watch_growth(&self.lua).expect("it has just been given memory");
        }
        _ = run.go_on(host.charge_for_time());
        run.stop.take().map_or(outcome.map_err(Failure::Error), Err)
    }

    fn reply(
        &self,
        (has_succeeded, value): (bool, Value),
        name: &dyn std::fmt::Display,
        source: &str,
        out: &mut Vec<u8>,
    ) -> mlua::Result<()> {
        let (is_resp3, line) = context::with(|it| (it.run.is_resp3, it.run.error_line));
        if has_succeeded {
            return convert::to_reply(&value, is_resp3, out);
        }
        let place = line.map_or(String::new(), |line| format!(", on {source}:{line}"));
        Err(context::fail_with_reply(format!("{} script: {name}{place}.", reply_for(&value))))
    }
}

fn bytes_of(args: &Args) -> usize {
    args.clone().map(<[u8]>::len).sum()
}

/// The error reply for something that a script raised.
fn reply_for(raised: &Value) -> String {
    match (context::examine(raised), raised) {
        (Some(Raised::Reply(text)), _) => text,
        (Some(Raised::Text(text)), _) => format!("ERR {text}"),
        (None, Value::Table(_)) => "ERR unknown error".into(),
        (None, Value::Boolean(truth)) => format!("ERR {truth}"),
        (None, other) => format!("ERR {}", crate::arguments::type_name(other)),
    }
}

/// Compiles source code, and never bytecode, which Lua does not check. The inner error is the
/// compiler's.
pub fn compile(
    lua: &Lua,
    name: &'static str,
    code: &[u8],
) -> mlua::Result<Result<mlua::Function, String>> {
    const BYTE_WORK: usize = 30;
    if code.len() > MAX_SOURCE_BYTES {
        return Ok(Err(format!("the source is longer than {} MiB", MAX_SOURCE_BYTES >> 20)));
    }
    // The compiler walks a list of pending jumps for each one that it adds.
    let count = |word: &&str| memchr::memmem::find_iter(code, word).count();
    let jumps: usize = ["or", "and", "elseif", "break"].iter().map(count).sum();
    charge(code.len() * BYTE_WORK + jumps * jumps)?;
    let compiled = stack::compile(lua, name, code)?;
    // A source that was cut short must not be kept.
    charge(0)?;
    Ok(compiled.either(Ok, |message| Err(context::text_of(&message.as_bytes()))))
}
