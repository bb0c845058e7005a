//! What a function returns, and the words that go with it.

use std::cell::RefCell;
use std::ffi::c_char;
use std::fmt::Display;
use std::io::Write;

use tidemark_client::{Error, ErrorKind};
use tidemark_status::*;

/// What became of a call. `tidemark_message` says more about any but `TIDEMARK_OK`.
#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum tidemark_status {
    TIDEMARK_OK = 0,
    /// The command ran and failed, and took a number. The message begins with a code, such as
    /// `INSUFFICIENT` or `WRONGTYPE`.
    TIDEMARK_COMMAND_ERROR = 1,
    /// It did not run: an unknown command, keys in different slots, or no memory on the shard.
    TIDEMARK_REFUSED = 2,
    /// It had no effect, because the cluster could not serve it in time.
    TIDEMARK_UNAVAILABLE = 3,
    /// It had no effect, and earlier commands are lost. See `tidemark_get_rollback`, and then
    /// call `tidemark_acknowledge`.
    TIDEMARK_ROLLBACK = 4,
    /// It was not answered in time, and may still run. Call `tidemark_resolve`.
    TIDEMARK_IN_DOUBT = 5,
    /// Whether it ran can never be known. Start a new session.
    TIDEMARK_IN_DOUBT_FINAL = 6,
    /// It was not sent, because an earlier command is in doubt. Resolve that one.
    TIDEMARK_UNRESOLVED = 7,
    /// It did not run: the token is not valid, or the session has expired.
    TIDEMARK_BAD_TOKEN = 8,
    /// It was not sent: the session was handed over or left in a final doubt. Or connect again: the
    /// handle is from before a `fork`, or another cluster has taken the place of its own.
    TIDEMARK_ENDED = 9,
    /// No command is in doubt, or no completion is ready.
    TIDEMARK_NOTHING = 10,
    /// It was not sent, because another call on the session or queue is under way.
    TIDEMARK_BUSY = 11,
    /// A handle is zero, has been freed, is of another kind, or was never one.
    TIDEMARK_BAD_HANDLE = 12,
    /// A pointer is null, a length is impossible, or text is not UTF-8.
    TIDEMARK_BAD_ARGUMENT = 13,
    TIDEMARK_CANNOT_CONNECT = 14,
    /// A chain's conditions held, and then a command failed on the data. The others ran, and
    /// nothing was paid back. Do not send it again. The cluster has logged it.
    TIDEMARK_NEEDS_REPAIR = 15,
    /// From `tidemark_end_action`: run the action again.
    TIDEMARK_AGAIN = 16,
}

thread_local!(static MESSAGE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });

/// Describes this thread's latest status other than `TIDEMARK_OK`, until the next such one.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_message() -> *const c_char {
    let text = |message: &RefCell<Vec<u8>>| {
        Some(message.borrow()).filter(|it| !it.is_empty()).map(|it| it.as_ptr())
    };
    MESSAGE.try_with(text).ok().flatten().map_or(c"".as_ptr(), <*const u8>::cast)
}

/// Leaves the message for this thread, unless the thread is ending.
#[cold]
pub fn fail(status: tidemark_status, message: impl Display) -> tidemark_status {
    let _ = MESSAGE.try_with(|text| {
        let text = &mut *text.borrow_mut();
        text.clear();
        write!(text, "{message}\0")
    });
    status
}

pub fn explain(error: Error) -> tidemark_status {
    let status = match error.kind() {
        ErrorKind::Command => TIDEMARK_COMMAND_ERROR,
        ErrorKind::Refused => TIDEMARK_REFUSED,
        ErrorKind::Unavailable => TIDEMARK_UNAVAILABLE,
        ErrorKind::Rollback => TIDEMARK_ROLLBACK,
        ErrorKind::InDoubt { is_final: false } => TIDEMARK_IN_DOUBT,
        ErrorKind::InDoubt { is_final: true } | ErrorKind::Unexpected => TIDEMARK_IN_DOUBT_FINAL,
        ErrorKind::Unresolved => TIDEMARK_UNRESOLVED,
        ErrorKind::BadToken => TIDEMARK_BAD_TOKEN,
        ErrorKind::NeedsRepair => TIDEMARK_NEEDS_REPAIR,
        ErrorKind::Ended => TIDEMARK_ENDED,
    };
    fail(status, error)
}

/// A failure's message has been left by the time it is made.
pub type Checked<T = ()> = Result<T, tidemark_status>;

pub fn status_of(work: impl FnOnce() -> Checked) -> tidemark_status {
    work().err().unwrap_or(TIDEMARK_OK)
}
