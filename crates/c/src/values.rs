//! Arguments as C gives them, and replies as C reads them.

use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;
use std::ptr::null;

use ::tidemark_command::CommandWriter;
use tidemark_client::{Args, Chain, Replies, ReplyItem, ReplyReader};
use tidemark_type::*;

use crate::status::tidemark_status::{self, TIDEMARK_BAD_ARGUMENT};
use crate::status::{Checked, fail};

/// Far more than a shard accepts. A length beyond it is a mistake, and is not followed.
const MAX_COMMAND_BYTES: usize = 1 << 30;
/// Likewise.
const MAX_COMMANDS: usize = 1 << 20;

/// A command's name, then its arguments.
#[repr(C)]
pub struct tidemark_command {
    pub args: *const tidemark_bytes,
    pub count: usize,
}

/// Any bytes. `data` may be null if `length` is 0.
#[repr(C)]
pub struct tidemark_bytes {
    pub data: *const c_char,
    pub length: usize,
}

#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum tidemark_type {
    TIDEMARK_NIL = 0,
    TIDEMARK_INTEGER = 1,
    /// A sorted set's score.
    TIDEMARK_DOUBLE = 2,
    /// A value, or a status such as `OK`.
    TIDEMARK_BYTES = 3,
    /// Pairs, such as a hash's fields and values, are laid end to end.
    TIDEMARK_ARRAY = 4,
    /// An error inside an array, as of a transaction's command that failed. `bytes` has its text.
    TIDEMARK_ERROR = 5,
}

/// A reply belongs to its session. It is good until that is freed or given another command, wait
/// or resolve. A blocking call's reply also stays good until the same thread next makes a blocking
/// call or asks for a token or a rollback, whoever frees the session. Members that its type does not use are zero.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct tidemark_reply {
    pub r#type: tidemark_type,
    pub integer: i64,
    pub real: f64,
    /// They do not end with a zero byte.
    pub bytes: *const c_char,
    pub elements: *const tidemark_reply,
    /// How many bytes or elements there are.
    pub length: usize,
}

const NIL: tidemark_reply = tidemark_reply {
    r#type: TIDEMARK_NIL,
    integer: 0,
    real: 0.0,
    bytes: null(),
    elements: null(),
    length: 0,
};

fn bad_argument(why: &str) -> tidemark_status {
    fail(TIDEMARK_BAD_ARGUMENT, why)
}

/// Where a function must put a result. It holds `empty` if the function fails.
pub fn output<T>(place: Option<&mut MaybeUninit<T>>, empty: T) -> Checked<&mut T> {
    Ok(place.ok_or_else(|| bad_argument("the place for the result is null"))?.write(empty))
}

/// # Safety
/// The pointer is null, or points to a string that ends with a zero byte.
pub unsafe fn optional_text<'a>(pointer: *const c_char) -> Checked<Option<&'a str>> {
    // SAFETY: the caller's promise.
    let text = (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_str());
    text.transpose().map_err(|_| bad_argument("a string is not UTF-8"))
}

/// # Safety
/// As for [`optional_text`].
pub unsafe fn text<'a>(pointer: *const c_char) -> Checked<&'a str> {
    // SAFETY: the caller's promise.
    unsafe { optional_text(pointer) }?.ok_or_else(|| bad_argument("a string is null"))
}

/// A copy of a command, whose buffers are used again for the next.
#[derive(Default)]
pub struct Command {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
}

impl Command {
    /// # Safety
    /// Each pointer is null, or points to as many items as its length says.
    pub unsafe fn copy(&mut self, args: *const tidemark_bytes, count: usize) -> Checked {
        self.clear();
        if args.is_null() || count == 0 || count > MAX_COMMAND_BYTES / size_of::<tidemark_bytes>() {
            return Err(bad_argument("give a command's name and arguments, and their count"));
        }
        // SAFETY: the caller's promise, and it is not null.
        for &tidemark_bytes { data, length } in unsafe { std::slice::from_raw_parts(args, count) } {
            if length > MAX_COMMAND_BYTES - self.bytes.len() || (data.is_null() && length > 0) {
                return Err(bad_argument("an argument is null, or its length is impossible"));
            }
            if length > 0 {
                // SAFETY: as above.
                self.bytes.extend(unsafe { std::slice::from_raw_parts(data.cast::<u8>(), length) });
            }
            self.lengths.push(length);
        }
        Ok(())
    }

    /// Becomes the one command `EXEC`, whose arguments are these commands, encoded.
    ///
    /// # Safety
    /// As for [`copy`](Self::copy).
    pub unsafe fn copy_transaction(
        &mut self,
        commands: *const tidemark_command,
        count: usize,
    ) -> Checked {
        self.clear();
        self.bytes.extend(b"EXEC");
        self.lengths.push(self.bytes.len());
        let append = |command: &Command| {
            let start = self.bytes.len();
            let mut writer = CommandWriter::new(&mut self.bytes);
            command.for_each(&mut |arg| writer.push(arg));
            writer.finish();
            self.lengths.push(self.bytes.len() - start);
        };
        // SAFETY: the caller's promise.
        unsafe { read_each(commands, count, append) }
    }

    fn clear(&mut self) {
        reuse(&mut self.bytes);
        reuse(&mut self.lengths);
    }
}

impl Args for Command {
    fn for_each(&self, each: &mut impl FnMut(&[u8])) {
        let mut unread = &self.bytes[..];
        for &length in &self.lengths {
            let (arg, rest) = unread.split_at(length);
            each(arg);
            unread = rest;
        }
    }
}

/// # Safety
/// As for [`Command::copy`].
pub unsafe fn copy_chain(
    name: Option<(tidemark_bytes, u64)>,
    commands: *const tidemark_command,
    count: usize,
) -> Checked<Chain> {
    let mut chain = Chain::new();
    if let Some((key, seconds)) = name {
        let mut copy = Command::default();
        // SAFETY: the caller's promise.
        unsafe { copy.copy(&key, 1) }?;
        chain = Chain::once(&copy.bytes[..], seconds);
    }
    // SAFETY: the caller's promise.
    unsafe { read_each(commands, count, |it| chain = std::mem::take(&mut chain).then(it)) }?;
    Ok(chain)
}

/// # Safety
/// As for [`Command::copy`].
unsafe fn read_each(
    commands: *const tidemark_command,
    count: usize,
    mut each: impl FnMut(&Command),
) -> Checked {
    if commands.is_null() || count == 0 || count > MAX_COMMANDS {
        return Err(bad_argument("give the commands, and their count"));
    }
    let mut command = Command::default();
    // SAFETY: the caller's promise, and it is not null.
    for &tidemark_command { args, count } in unsafe { std::slice::from_raw_parts(commands, count) }
    {
        // SAFETY: as above.
        unsafe { command.copy(args, count) }?;
        each(&command);
    }
    Ok(())
}

/// Empties a buffer. There are thousands of sessions, so none keeps a large one.
fn reuse<T>(buffer: &mut Vec<T>) {
    buffer.clear();
    buffer.shrink_to(1024 / size_of::<T>());
}

/// An encoded reply, and the tree that points into it. It must not move while that is read.
#[derive(Default)]
pub struct Reply {
    encoded: Replies,
    nodes: Vec<tidemark_reply>,
}

// SAFETY: its pointers lead only to what it owns, and Rust never follows them.
unsafe impl Send for Reply {}
// SAFETY: as above, and nothing changes it while it is shared.
unsafe impl Sync for Reply {}

impl Reply {
    /// Returns the root, or `None` if the bytes are not a reply.
    pub fn set(&mut self, encoded: Replies) -> Option<*const tidemark_reply> {
        self.encoded = encoded;
        let mut reader = ReplyReader::new(&self.encoded);
        let (mut counter, mut count, mut counted) = (reader.clone(), 1, 0);
        while counted < count {
            (count, counted) = (count + counter.next().ok()?.children(), counted + 1);
        }
        reuse(&mut self.nodes);
        self.nodes.resize(count, NIL);

        // An array's elements are neighbours. `open` has the places still to fill in outer arrays.
        let (mut places, mut open, mut free) = (0..1, Vec::new(), 1);
        loop {
            let Some(at) = places.next() else {
                let Some(outer) = open.pop() else { return Some(self.nodes.as_ptr()) };
                places = outer;
                continue;
            };
            let bytes = |it: &[u8]| {
                let (bytes, length) = (it.as_ptr().cast(), it.len());
                tidemark_reply { r#type: TIDEMARK_BYTES, bytes, length, ..NIL }
            };
            self.nodes[at] = match reader.next().ok()? {
                ReplyItem::Nil | ReplyItem::NilArray => NIL,
                ReplyItem::Int(integer) => {
                    tidemark_reply { r#type: TIDEMARK_INTEGER, integer, ..NIL }
                }
                ReplyItem::Double(real) => tidemark_reply { r#type: TIDEMARK_DOUBLE, real, ..NIL },
                ReplyItem::Bulk(value) => bytes(value),
                ReplyItem::Status(text) => bytes(text.as_bytes()),
                ReplyItem::Error(text) => {
                    tidemark_reply { r#type: TIDEMARK_ERROR, ..bytes(text.as_bytes()) }
                }
                array => {
                    let (elements, length) =
                        (self.nodes.as_ptr().wrapping_add(free), array.children());
                    let outer = std::mem::replace(&mut places, free..free + length);
                    open.extend(Some(outer).filter(|outer| !outer.is_empty()));
                    free += length;
                    tidemark_reply { r#type: TIDEMARK_ARRAY, elements, length, ..NIL }
                }
            };
        }
    }
}
