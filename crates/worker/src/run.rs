//! A request whose commands have been parsed and checked, as a shard is given it.

use tidemark_command::{Command, CommandError, Route, shard_of};
use tidemark_dpr::{ClientId, Seq, ShardId};
use tidemark_proto::{Intent, Link, RequestFrame};

/// Every command gets a reply, if only an error, and one frame must hold them all.
const MAX_RUN_COMMANDS: usize = 1 << 20;

/// A request's commands, all checked, so that it can be run whole or not at all.
pub(crate) struct Run<'a> {
    pub first: Command<'a>,
    rest: &'a [u8],
    pub is_write: bool,
    pub may_grow: bool,
    pub count: u32,
    /// The request holds a piece of a restore instead of commands.
    pub is_import: bool,
    /// It is a native client's write, and memory is limited, so its receipt needs room too.
    pub needs_slot_room: bool,
    /// Set if its one command may wait for data.
    pub blocking: Option<Blocking>,
}

#[derive(Clone, Copy)]
pub(crate) struct Blocking {
    /// Whether it may look for something to take.
    pub has_turn: bool,
    /// It is the waiter that would be woken for what it will find, so that is promised to nobody before it.
    pub is_woken: bool,
    /// It lacks its turn only because earlier waiters have yet to take theirs.
    pub is_behind: bool,
    /// Whether the worker could remember it as a waiter.
    pub has_room: bool,
    pub intent: Intent,
    /// For a read, the [`Pinned::last_change`](tidemark_proto::Pinned::last_change) of its keys.
    pub last_change: Seq,
}

impl<'a> Run<'a> {
    #[inline(always)]
    pub fn of(first: Command<'a>) -> Run<'a> {
        let (is_write, may_grow) = (first.is_write(), first.may_grow());
        let (is_import, needs_slot_room, blocking) = (false, false, None);
        Run { first, rest: &[], is_write, may_grow, count: 1, is_import, needs_slot_room, blocking }
    }

    #[inline(always)]
    pub fn with_slot_limit(self, is_limited: bool) -> Run<'a> {
        Run { needs_slot_room: is_limited & self.is_write, ..self }
    }

    pub fn parse(commands: &'a [u8]) -> Result<Run<'a>, CommandError> {
        let (first, mut unread) = Command::parse(commands)?;
        let mut run = Run { rest: unread, ..Run::of(first) };
        while !unread.is_empty() {
            run.count += 1;
            if run.count as usize > MAX_RUN_COMMANDS {
                return Err(CommandError::TooMany(MAX_RUN_COMMANDS));
            }
            let (command, after) = Command::parse(unread)?;
            run.is_write |= command.is_write();
            run.may_grow |= command.may_grow();
            unread = after;
        }
        Ok(run)
    }

    /// It is admitted as any write is, and held to the memory limit if `may_grow`. Its one command
    /// is never run.
    #[cold]
    pub fn import(may_grow: bool) -> Run<'a> {
        let run = Run::parse(b"\x01\x04ping").expect("that is a command");
        Run { is_write: true, may_grow, is_import: true, ..run }
    }

    /// Whether a key is another shard's, where nobody else would look for it. Keys in several slots
    /// are not checked: only a gateway sends those, once it has divided them by shard.
    #[inline]
    pub fn is_misrouted(&self, shard: ShardId, shards: usize) -> bool {
        self.commands().any(|command| is_misrouted(command, shard, shards))
    }

    #[inline]
    pub fn commands(&self) -> impl Iterator<Item = Command<'a>> {
        std::iter::once(self.first).chain(self.split().1)
    }

    /// The first command and the others, as the store takes them.
    #[inline(always)]
    pub fn split(&self) -> (Command<'a>, impl Iterator<Item = Command<'a>>) {
        let mut rest = self.rest;
        (
            self.first,
            std::iter::from_fn(move || {
                let unread = Some(rest).filter(|bytes| !bytes.is_empty())?;
                let (command, after) =
                    Command::parse(unread).expect("the whole run has been checked");
                rest = after;
                Some(command)
            }),
        )
    }
}

#[inline(always)]
pub(crate) fn is_misrouted(command: Command, shard: ShardId, shards: usize) -> bool {
    matches!(command.route(), Ok(Route::Slot(slot)) if shard_of(slot, shards) != shard)
}

pub(crate) struct Pending<'a> {
    pub link: Link,
    pub client: ClientId,
    pub frame: RequestFrame<'a>,
    pub run: Run<'a>,
}
