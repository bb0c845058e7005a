//! Lua scripts as Redis runs them: Lua 5.1, with `redis`, `cjson`, `cmsgpack`, `struct` and `bit`.
//!
//! An [`Engine`] compiles scripts and runs them against a [`Host`], which executes their commands
//! and pays for their work. It knows nothing of keys or data, and has no I/O and no clock.
//!
//! A script is not trusted. It can reach nothing but its arguments and the host, it leaves nothing
//! behind for the next script, and it is stopped once the host refuses a charge or it passes its
//! limit on memory. `sandbox.lua` builds what it sees; `hook` meters it; and every library
//! function whose time the size of its arguments does not bound is written here, so that it can be
//! stopped too. `build.rs` has the changes to Lua's own C.

#![deny(unsafe_code)]

mod arguments;
mod context;
mod convert;
mod engine;
mod header;
mod hook;
mod libraries;
mod stack;

use tidemark_command::{Command, Sha};

pub use engine::{Engine, Function, MAX_MEMORY_BYTES, MAX_SOURCE_BYTES};
pub use header::{Flags, library_name};

/// What a script runs against.
pub trait Host {
    /// Runs an encoded command, and appends its reply, which may be an error.
    fn call(&mut self, command: &[u8], reply: &mut Vec<u8>) -> Result<(), Refused>;

    /// Whether the script's user has the right to run this.
    fn allows(&mut self, command: Command) -> bool;

    /// Pays for work, in units of about a nanosecond.
    fn charge(&mut self, work: usize) -> Result<(), Refused>;

    /// Pays for any time that has passed and that no charge accounts for. Instructions have one price,
    /// but a few can take far longer than it says.
    fn charge_for_time(&mut self) -> Result<(), Refused>;

    /// For `math.random`, unless the script seeds it.
    fn seed(&mut self) -> u64;
}

/// The host will not let the script go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refused;

/// Why a script gave no reply of its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The whole text of an error reply. As in Redis, what the script did before it stands.
    Error(String),
    /// The script was stopped part way, and the host must undo what it did.
    Refused,
    /// The same, because it passed [`MAX_MEMORY_BYTES`].
    OutOfMemory,
}

impl From<Refused> for Failure {
    fn from(_: Refused) -> Failure {
        Failure::Refused
    }
}
