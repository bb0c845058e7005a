//! A request whose commands have been parsed and checked, as a shard is given it.

use tidemark_command::{Command, CommandError};
use tidemark_dpr::ClientId;
use tidemark_proto::{Link, RequestFrame};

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
    pub blocking: Option<Blocking>,
}

/// How to treat a request whose one command may wait for data.
#[derive(Clone, Copy)]
pub(crate) struct Blocking {
    /// Whether it may take an element now. If not, it is treated as having found nothing.
    pub has_turn: bool,
    pub has_waited: bool,
    pub has_timed_out: bool,
}

impl<'a> Run<'a> {
    #[inline(always)]
    pub fn of(first: Command<'a>) -> Run<'a> {
        let (is_write, may_grow) = (first.is_write(), first.may_grow());
        Run { first, rest: &[], is_write, may_grow, count: 1, is_import: false, blocking: None }
    }

    pub fn blocking(command: Command<'a>, blocking: Blocking) -> Run<'a> {
        Run { blocking: Some(blocking), ..Run::of(command) }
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

    /// The commands after the first.
    #[inline(always)]
    pub fn others(&self) -> impl Iterator<Item = Command<'a>> {
        let mut rest = self.rest;
        std::iter::from_fn(
            #[inline(always)]
            move || {
                if rest.is_empty() {
                    return None;
                }
                let (command, after) =
                    Command::parse(rest).expect("the whole run has been checked");
                rest = after;
                Some(command)
            },
        )
    }

    pub fn commands(&self) -> impl Iterator<Item = Command<'a>> {
        std::iter::once(self.first).chain(self.others())
    }
}

pub(crate) struct Pending<'a> {
    pub link: Link,
    pub client: ClientId,
    pub frame: RequestFrame<'a>,
    pub run: Run<'a>,
}
