//! The script that is running: its host, its meter, and its errors.
//!
//! Library functions are made once for each engine, while the host is borrowed for one run. So they
//! find it through a scoped thread-local.

use mlua::{Error, Lua, Result, Value};
use scoped_tls_hkt::{ReborrowMut, scoped_thread_local};

use crate::libraries::{JsonSettings, Registration};
use crate::{Failure, Host, Refused};

/// Prices, in units of work.
pub mod cost {
    pub const INSTRUCTION: usize = 5;
    /// Entering or leaving a function that is written in Rust.
    pub const CALL: usize = 150;
    /// Moving one value into or out of Lua.
    pub const VALUE: usize = 100;
    /// Building one byte of a string. It also bounds buffers that are outside Lua's heap.
    pub const BYTE: usize = 3;
}

/// When Lua collects garbage depends on addresses, so the heap's growth differs from run to run. This
/// much is free, so that an ordinary script always costs the same and a simulation can be replayed.
const FREE_GROWTH_BYTES: usize = 32 << 10;
/// A few instructions grow the heap by more than this only by filling one large block, which is quick.
const SMALL_GROWTH_BYTES: usize = 1 << 10;
const LARGE_GROWTH_DIVISOR: usize = 4;
/// How many frames are searched for the script's own line.
const MAX_LEVELS: usize = 16;
/// An error's text is cut to this length.
const MAX_ERROR_BYTES: usize = 64 << 10;

/// What lasts for one run.
#[derive(Default)]
pub struct Run {
    /// Once set, every charge fails, and no `pcall` returns.
    pub stop: Option<Failure>,
    pub is_resp3: bool,
    /// Where the error that ended the run was raised.
    pub error_line: Option<usize>,
    pub json: JsonSettings,
    pub random: Option<u64>,
    /// Lua's heap when it was last looked at.
    pub heap_bytes: usize,
    /// The sum of its growths, with a large one counted in part.
    pub grown_bytes: usize,
    /// The most that its instructions can have passed over since the clock was read.
    pub untimed_bytes: usize,
    /// Set while a library of functions is being loaded.
    pub registered: Option<Vec<Registration>>,
    /// For the command that is being called, and its reply.
    pub buffers: (Vec<u8>, Vec<u8>),
}

pub struct Context<'a> {
    pub host: &'a mut dyn Host,
    pub run: &'a mut Run,
}

impl<'a> ReborrowMut<'a> for Context<'_> {
    type Result = Context<'a>;

    fn reborrow_mut(&'a mut self) -> Context<'a> {
        Context { host: self.host, run: self.run }
    }
}

scoped_thread_local!(static mut CURRENT: for<'a> Context<'a>);

pub fn enter<T>(context: Context, body: impl FnOnce() -> T) -> T {
    CURRENT.set(context, body)
}

/// `body` must not run Lua code, which would need the context too.
pub fn with<T>(body: impl FnOnce(Context) -> T) -> T {
    CURRENT.with(body)
}

impl Run {
    /// The price of these instructions, and of what the heap has grown by meanwhile.
    pub fn work_of(&mut self, instructions: usize, heap_bytes: usize) -> usize {
        let before = std::mem::replace(&mut self.heap_bytes, heap_bytes);
        let paid_for = self.grown_bytes.max(FREE_GROWTH_BYTES);
        let growth = heap_bytes.saturating_sub(before);
        self.grown_bytes += growth.min(SMALL_GROWTH_BYTES + growth / LARGE_GROWTH_DIVISOR);
        instructions * cost::INSTRUCTION + self.grown_bytes.saturating_sub(paid_for)
    }

    /// Running out of memory stops the script, whoever catches it: what it would do next depends on
    /// the garbage of earlier ones.
    pub fn review_memory(&mut self) {
        if crate::hook::has_lacked_memory() {
            self.stop.get_or_insert(Failure::OutOfMemory);
        }
    }

    /// Turns the host's answer into Lua's.
    pub fn go_on<T>(&mut self, answer: std::result::Result<T, Refused>) -> Result<T> {
        if let Err(refused) = answer {
            self.stop.get_or_insert(refused.into());
        }
        answer.ok().filter(|_| self.stop.is_none()).ok_or_else(|| Error::runtime("stopped"))
    }
}

/// Pays for the time so far as well, since the hook cannot see inside a function. Making even one
/// string can take a pass over the heap: Lua compares it with every string that shares its hash.
pub fn charge(work: usize) -> Result<()> {
    with(|Context { host, run }| run.go_on(host.charge(work).and_then(|()| host.charge_for_time())))
}

/// An error, as a script or its caller will see it.
#[derive(Clone, Debug)]
pub enum Raised {
    /// A message of Lua's kind.
    Text(String),
    /// An error reply, code first. To `xpcall` it is a table `{err = …}`.
    Reply(String),
}

impl std::fmt::Display for Raised {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Raised::Text(text) | Raised::Reply(text)) = self;
        f.write_str(text)
    }
}

impl std::error::Error for Raised {}

/// The source and the line that the script has reached.
pub fn position(lua: &Lua) -> Option<(String, usize)> {
    (0..MAX_LEVELS).find_map(|level| {
        lua.inspect_stack(level, |frame| {
            let source = frame.source().short_src.filter(|name| name.starts_with("user_"))?;
            Some((source.into_owned(), frame.current_line()?))
        })?
    })
}

/// A library function's error, with the line that called it.
pub fn fail(lua: &Lua, text: impl std::fmt::Display) -> Error {
    Error::external(Raised::Text(match position(lua) {
        Some((source, line)) => format!("{source}:{line}: {text}"),
        None => text.to_string(),
    }))
}

pub fn fail_with_reply(text: impl Into<String>) -> Error {
    Error::external(Raised::Reply(text.into()))
}

/// Text for an error or a status.
pub fn text_of(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_ERROR_BYTES)]).into_owned()
}

/// What an error says, if it is one of the kinds that say anything.
pub fn examine(error: &Value) -> Option<Raised> {
    Some(match error {
        Value::String(text) => Raised::Text(text_of(&text.as_bytes())),
        Value::Table(table) => match table.raw_get("err") {
            Ok(Value::String(text)) => Raised::Reply(text_of(&text.as_bytes())),
            _ => return None,
        },
        Value::Error(error) => {
            let mut cause = &**error;
            while let Error::CallbackError { cause: inner, .. } = cause {
                cause = inner;
            }
            match cause {
                Error::RuntimeError(text) => {
                    Raised::Text(text.split("\nstack traceback").next()?.into())
                }
                _ => cause.downcast_ref().cloned().unwrap_or(Raised::Text(cause.to_string())),
            }
        }
        _ => return None,
    })
}
