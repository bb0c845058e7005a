//! Dropping commands from the input, to free its memory.
//!
//! Only a shed command's kind is kept, so that it can be refused in its turn. One that has not all
//! come is skipped as the rest arrives. The rules for reading ahead are in [`super::intake`].

use super::Connection;
use super::intake::{MAX_READ_AHEAD_BYTES, StallCauses};
use crate::command::{Shed, Transaction, Words};
use crate::resp::{Limits, ProtocolError};
use crate::thread::{LARGE_INPUT_BYTES, Turn, with_grace};

/// A command is shed before it is whole only once it holds this much, by when its kind is known. A
/// shorter one could yet be `MULTI`, `EXEC` or a token's, and fits the connection's allowance.
const MIN_PARTIAL_SHED_BYTES: usize = LARGE_INPUT_BYTES / 2;
/// A write of less than this does not wait for the gateway to read it.
const SOCKET_BYTES: usize = 1 << 20;

impl Connection {
    pub(super) fn review_intake(&mut self, turn: &Turn) {
        let why = StallCauses {
            is_backlogged: self.is_backlogged(),
            is_blocked: self.conversation.is_blocked(),
            is_overdue: self.deadlines.next().is_some_and(|due| due <= turn.now.time),
            has_timed_out: self.conversation.has_timed_out(turn),
            may_resend: self.conversation.client.may_resend(),
            must_be_read: self.may_repeat_pipeline(turn),
        };
        let Some(kept_bytes) = self.intake.review(turn, self.input.bytes().len(), why) else {
            return;
        };
        let may_wait = kept_bytes >= MAX_READ_AHEAD_BYTES
            && !why.is_backlogged
            && !why.must_be_read
            && !self.conversation.client.library().times_whole_write;
        while self.input.bytes().len() > kept_bytes {
            if let Some(due) = self.deadlines.next().filter(|&due| may_wait && turn.now.time < due)
            {
                return self.intake.put_off_shedding(due);
            }
            if !self.shed_next(false) {
                return;
            }
        }
    }

    /// Whether its client would send its pipeline again if it were slowed for long. In a flood the fast
    /// port slows everyone, and most are only waiting for the replies to what their sockets hold.
    fn may_repeat_pipeline(&self, turn: &Turn) -> bool {
        let client = &self.conversation.client;
        let is_one_of_many = self.is_paced(turn) && client.pipeline_bytes() < SOCKET_BYTES;
        self.must_be_read() || (client.gives_up_slow_writes() && !is_one_of_many)
    }

    /// Whether the next command is large, and may still wait for room. If its time is up, it is shed.
    #[cold]
    pub(super) fn waits_for_room(&mut self, turn: &mut Turn) -> bool {
        let input = self.input.bytes();
        let Some(due) =
            self.deadlines.next().filter(|_| !self.conversation.identity().is_stranger())
        else {
            return false;
        };
        let is_whole = matches!(self.parser.parse(input, Limits::TRUSTED), Ok(Some(_)));
        let bytes = if is_whole { self.parser.parsed_bytes() } else { input.len() };
        if bytes + self.conversation.transaction().map_or(0, Transaction::held_bytes)
            <= LARGE_INPUT_BYTES
        {
            return false;
        }
        let (now, timeout) = (turn.now.time, turn.config.op_timeout);
        let due = with_grace(due, *self.crowded_since.get_or_insert(now), timeout);
        if now < due || self.conversation.client.is_untimed() {
            turn.lacks_room = true;
            return true;
        }
        self.conversation.note_timeout(turn);
        self.shed_next(true);
        false
    }

    /// Gives up all the input that it can, and any transaction or watches.
    #[cold]
    pub fn shed_all(&mut self) {
        if self.has_always_been_stranger() {
            return self.abandon();
        }
        while self.shed_next(true) {}
        self.conversation.shed_guards();
    }

    /// Sheds the first command in the input, and returns whether there was one.
    #[cold]
    fn shed_next(&mut self, even_if_partial: bool) -> bool {
        self.try_shed(even_if_partial).unwrap_or_else(|error| {
            (self.input, self.parser, self.deadlines) = Default::default();
            self.shed.error = Some(error);
            false
        })
    }

    fn try_shed(&mut self, even_if_partial: bool) -> Result<bool, ProtocolError> {
        if !self.finish_skipping()? {
            return Ok(false);
        }
        let (input, may_be_repeat) = (self.input.bytes(), self.conversation.client.may_resend());
        let kind = |args: &[&[u8]], is_whole| Shed::of(Words::of(args), is_whole, may_be_repeat);
        let whole = self.parser.parse(input, Limits::TRUSTED);
        let whole = whole.map(|args| args.map(|it| (!it.is_empty()).then(|| kind(&it, true))));
        let is_long = input.len() + self.parser.held_bytes() >= MIN_PARTIAL_SHED_BYTES;
        let shed = match whole {
            Ok(Some(shed)) => shed,
            Ok(None) if !(even_if_partial && is_long) => return Ok(false),
            Ok(None) | Err(ProtocolError::TooLarge) => match self.parser.first_args(input) {
                Some(args) => Some(kind(&args, false)),
                None => return Ok(false),
            },
            Err(error) => return Err(error),
        };
        shed.into_iter().for_each(|shed| self.shed.push(shed));
        let bytes = self.parser.finish();
        self.take_input(bytes);
        self.finish_skipping()?;
        Ok(true)
    }

    /// Passes over what has come of a command that is being skipped. Returns whether none is left.
    #[inline]
    pub(super) fn finish_skipping(&mut self) -> Result<bool, ProtocolError> {
        if self.parser.is_skipping() {
            let skipped = self.parser.skip(self.input.bytes())?;
            self.take_input(skipped);
        }
        Ok(!self.parser.is_skipping())
    }
}
