//! What one request may take, and how its work is counted.
//!
//! A worker does nothing else while a request runs, and the whole cluster's commits wait for it.
//! The store has no clock, so commands count their work instead, in units of about a nanosecond.
//! They charge for a step before they take it wherever its size is known, so that most refusals
//! cost nothing. Each byte that a request adds to the data, the redo, the undo or the reply costs a
//! unit too, so the same count bounds its memory. The example `long_commands` holds these
//! prices against the processor.

use std::cell::Cell;
use std::time::Duration;

use thiserror::Error;

/// The most work that a worker lets one request do.
pub const MAX_WORK: usize = 300_000_000;

/// A script may do this much more for each key that it deletes, up to twice [`MAX_WORK`]. A library's
/// clean-up cannot be split by its user, and if it is undone, the next call meets the same keys.
pub(crate) const CLEAN_UP_WORK: usize = 5000;

thread_local! {
    static CLOCK: Cell<fn() -> Duration> = const { Cell::new(|| Duration::ZERO) };
}

/// Has this thread's scripts pay for their time where that is far more than their counted work.
/// `clock` gives the processor time that the thread has used, and is called very often.
pub fn time_scripts_by(clock: fn() -> Duration) {
    CLOCK.set(clock);
}

pub(crate) fn processor_time() -> Duration {
    CLOCK.get()()
}

/// Prices, in units of work.
pub(crate) mod cost {
    use crate::data::Fields;

    /// With finding its first key, which has been prefetched.
    pub const COMMAND: usize = 40;
    /// Finding a key, field or member by name. Every other argument pays for one.
    pub const LOOKUP: usize = 80;
    /// Passing an element in a walk, and perhaps writing it to the reply.
    pub const VISIT: usize = 40;
    /// Passing an empty slot of a table.
    pub const SLOT: usize = 3;
    /// Passing a segment of a table that has no items, on the way to one that has.
    pub const EMPTY_SEGMENT: usize = 12;
    /// Trying one slot of a table at random.
    pub const TRY: usize = 50;
    /// Drawing an element at random.
    pub const PICK: usize = 200;
    /// An element's share of a sort.
    pub const SORT: usize = 150;
    pub const EFFECT: usize = 130;
    /// What to expect of an effect on a short element, with its bytes.
    pub const WRITE: usize = EFFECT + 30;
    /// A transaction turns to another key, or member of a sorted set. Nothing was prefetched, and
    /// since its work cannot be foreseen, it is also the likeliest kind of request to be undone.
    pub const NEXT_KEY: usize = 280;
    /// What an effect costs besides, if it changes a sorted set, a stream or the index of deadlines.
    pub const REORDER: usize = 250;
    /// A member's share of a sorted set that is built whole, from members in order.
    pub const FILL: usize = 70;
    /// Passing a chunk of a list, on the way to a position.
    pub const CHUNK: usize = 8;
    /// One step of matching a pattern.
    pub const MATCH_STEP: usize = 4;

    /// Reaching the next item of a table that has this [spread](crate::data::Table::spread).
    #[inline(always)]
    pub const fn step(spread: usize) -> usize {
        VISIT + SLOT * spread
    }

    /// Finding a place by rank or by score in a sorted set of `len` members.
    #[inline(always)]
    pub const fn descent(len: usize) -> usize {
        25 * (len | 1).ilog2() as usize
    }

    /// Searching a small hash or set, which has no table. Its fields are read one by one.
    #[inline(always)]
    pub fn search(fields: Fields) -> usize {
        5 * fields.searched()
    }

    /// Sorting `count` members that have one score and begin alike, and have this many bytes in all.
    pub const fn breaking_ties(count: usize, bytes: usize) -> usize {
        count.ilog2() as usize * (10 * count + bytes / 8)
    }

    /// Comparing a key's name, beyond what the other prices allow for.
    #[inline(always)]
    pub const fn long_name(name: &[u8]) -> usize {
        reading(name.len().saturating_sub(128))
    }

    /// The same for working out its slot.
    pub const fn slot(name: &[u8]) -> usize {
        8 * long_name(name)
    }

    /// Hashing, comparing or moving bytes, which takes no new memory.
    #[inline(always)]
    pub const fn reading(bytes: usize) -> usize {
        bytes / 4
    }
}

/// A request that would pass any of these is undone and refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub work: usize,
    /// How large [`Store::memory_bytes`](crate::Store::memory_bytes) may become. A store that is larger
    /// already may stay so.
    pub memory_bytes: usize,
    /// How large [`Store::script_bytes`](crate::Store::script_bytes) may become.
    pub script_bytes: usize,
    pub reply_bytes: usize,
    /// About how much the disks have room for. It refuses nothing, but a command that has a choice
    /// logs less than this.
    pub log_bytes: usize,
    /// Whether it must leave the elements that are [promised](crate::Takers) to blocked commands.
    pub keeps_promises: bool,
    /// Whether it must leave the keys that chains [hold](crate::Holds) fit for their steps.
    pub keeps_holds: bool,
    /// Whether a command that [may grow](tidemark_command::Command::may_grow) would have been let in.
    /// A script shows only as it runs that it is one.
    pub allows_growth: bool,
    /// Whether it is the disks that have no room for one.
    pub is_disk_full: bool,
}

impl Limits {
    pub const NONE: Limits = Limits {
        work: usize::MAX,
        memory_bytes: usize::MAX,
        script_bytes: usize::MAX,
        reply_bytes: usize::MAX,
        log_bytes: usize::MAX,
        keeps_promises: false,
        keeps_holds: false,
        allows_growth: true,
        is_disk_full: false,
    };
}

/// Which limit a request would have passed. Displayed as the error that a client gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum Refusal {
    #[error(
        "ERR too much work for one command or transaction, so it changed nothing; split it, or \
         work a part at a time with SCAN, SSCAN, HSCAN, ZSCAN, a range or a simpler pattern"
    )]
    Work,
    #[error(
        "OOM the command or transaction needs more memory than is left, so it changed nothing; \
         delete some data, or raise max-memory"
    )]
    Memory,
    #[error(
        "ERR the reply is too long, so the command or transaction changed nothing; ask for less"
    )]
    Reply,
    #[error(
        "ERR the script used more than 128 MiB of memory, so it changed nothing; have it handle \
         less at once"
    )]
    ScriptMemory,
    #[error(
        "ERR this command has crashed or hung its worker twice, so it is refused for ten minutes, \
         and changed nothing; please report that as a bug"
    )]
    Fatal,
    #[error("TRYAGAIN a blocked client is about to take what this would remove")]
    Promised,
    #[error("TRYAGAIN a chain is about to use a key that this would change")]
    Held,
}

/// What became of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Execution {
    /// All that it took, with the undoing if it was refused.
    pub work: usize,
    /// The length of its replies. If it was refused, about the least that they would have had.
    pub reply_bytes: usize,
    /// The zeros that it padded strings with. The redo leaves them out, and a snapshot does not.
    pub padded_bytes: usize,
    /// Whether it came to a command that may need more memory, if only inside a script.
    pub may_grow: bool,
    /// If there is one, the request has left no trace in the data, the changes or the reply.
    pub refusal: Option<Refusal>,
    /// Whether it may have changed a library's variables.
    pub has_called_function: bool,
}

/// What a request has come to, while it can still be undone.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub reply_bytes: usize,
    pub freed_bytes: usize,
    /// What it has added to the redo, and its [padding](Execution::padded_bytes).
    pub written_bytes: usize,
    /// That padding alone.
    pub padded_bytes: usize,
    /// As [`Execution::may_grow`].
    pub may_grow: bool,
    /// Whether it has changed more than deadlines.
    pub has_changed_data: bool,
}
