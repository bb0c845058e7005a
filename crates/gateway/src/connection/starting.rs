//! Taking commands from the input and starting them, until one must wait or the turn is used up.

use std::time::Duration;

use tidemark_dpr::probe::planted;

use super::Connection;
use crate::command::{Wait, Words};
use crate::conversation::{Run, Step};
use crate::resp::{Limits, ProtocolError};
use crate::thread::{Turn, with_grace};

/// How many commands a connection may start before the others have had a turn. It is about what one
/// read brings, so that a pipeline leaves for its workers together.
const COMMANDS_PER_TURN: usize = 1024;
/// A command that the gateway answers by itself counts as this many, since some take long.
const LOCAL_COMMAND_WEIGHT: usize = 16;
/// The client keeps a request until it is answered, even if its connection has gone. While it keeps
/// this much, large commands wait.
const MAX_REQUEST_BYTES_IN_FLIGHT: usize = 128 << 20;
/// How often a command that waits for the view to be confirmed is offered again.
const CONFIRM_POLL: Duration = Duration::from_millis(5);

impl Connection {
    #[inline]
    pub(super) fn start_commands(&mut self, turn: &mut Turn) -> bool {
        let is_being_read_out = self.is_being_read_out(turn);
        self.review_presence(turn);
        if is_being_read_out {
            return true;
        }
        turn.awaits_hang_up = turn.now.time < self.liveness.awaited_until;
        while self.conversation.repeat_deferred(turn, self.is_backlogged()) {}
        while turn.work < COMMANDS_PER_TURN {
            if self.conversation.is_blocked()
                && self.conversation.run_blocked(turn, self.presence())
            {
                return true;
            }
            let takes = self.conversation.takes_commands(turn) && !self.is_backlogged();
            if !takes || !self.run_next(turn) {
                return false;
            }
            turn.work += if self.conversation.is_idle() { LOCAL_COMMAND_WEIGHT } else { 1 };
        }
        true
    }

    /// Returns whether there was a command, and it was started or answered.
    #[inline]
    fn run_next(&mut self, turn: &mut Turn) -> bool {
        let is_taken = self.try_next(turn).unwrap_or_else(|error| {
            self.conversation.end_with(error);
            false
        });
        self.conversation.file_reply(turn);
        is_taken
    }

    #[inline]
    fn try_next(&mut self, turn: &mut Turn) -> Result<bool, ProtocolError> {
        if self.conversation.continue_run(turn) {
            return Ok(true);
        }
        let is_crowded = turn.core.request_bytes() >= MAX_REQUEST_BYTES_IN_FLIGHT
            || !turn.holdings.admits_large_commands();
        if is_crowded
            && self.shed.is_empty()
            && self.finish_skipping()?
            && self.waits_for_room(turn)
        {
            return Ok(false);
        }
        self.crowded_since = None;
        if !self.shed.is_empty() {
            let shed = self.shed.pop().ok_or_else(|| self.shed.error.expect("it is not empty"))?;
            self.conversation.refuse_shed(turn, shed);
            return Ok(true);
        }
        let is_at_command = self.finish_skipping()?;
        let Some(due) = self.deadlines.next().filter(|_| is_at_command) else {
            self.starve();
            return Ok(false);
        };
        (turn.due, turn.sent_after) = (due, self.sent_after(turn));
        turn.is_overdue = due <= turn.now.time;
        turn.may_be_given_up = self.conversation.client.may_have_given_up(due);
        let began = self.liveness.awaited_since.take().unwrap_or(turn.now.time);
        turn.deadline = match turn.core.view() {
            Some(_) => with_grace(due, began, turn.config.op_timeout),
            None => due,
        };
        let is_stranger = self.conversation.identity().is_stranger();
        let limits = if is_stranger { Limits::STRANGER } else { Limits::TRUSTED };
        let share = turn.share.filter(|_| self.is_paced(turn));
        let execute = |args: &[&[u8]]| match self.flow.admits(share, self.input.bytes().len()) {
            true => self.conversation.execute(turn, Words::of(args)),
            false => Err(Wait::ForEarlier),
        };
        let step = match self.parser.parse_for(self.input.bytes(), limits, execute) {
            Ok(step) => step,
            Err(ProtocolError::TooLarge) if !is_stranger => {
                let args = self.parser.first_args(self.input.bytes()).unwrap_or_default();
                Some(Ok(self.conversation.refuse_large(Words::of(&args))))
            }
            Err(error) => return Err(error),
        };
        match step {
            None => self.starve(),
            Some(Err(Wait::ForView)) if turn.core.view().is_some() => {
                self.parked_until = Some(turn.deadline.min(turn.now.time + CONFIRM_POLL));
            }
            Some(Err(Wait::ForView)) => self.parked_until = Some(turn.deadline),
            Some(Err(Wait::Briefly)) => {
                let counts = turn.awaits_hang_up && !planted("start afresh after a hang-up's wait");
                self.liveness.awaited_since = counts.then_some(began);
                self.parked_until = Some(turn.now.time + CONFIRM_POLL);
            }
            Some(Err(Wait::ForEarlier)) => {}
            Some(Ok(step)) => {
                self.take_command();
                // Writes that are refused as too late take nothing from the workers.
                if turn.may_be_given_up && self.conversation.is_idle() {
                    self.flow.admit_one();
                }
                if let Step::Run(mut run) = step {
                    while self.extend(turn, &mut run) {
                        self.take_command();
                    }
                    self.conversation.submit_run(turn, run, self.input.bytes().is_empty());
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline]
    fn starve(&mut self) {
        self.is_starved = true;
        self.deadlines.restart();
        self.conversation.end_if(self.has_input_ended);
    }

    #[inline]
    fn take_command(&mut self) {
        let bytes = self.parser.finish();
        self.flow.note_started(bytes);
        self.take_input(bytes);
        self.intake.note_started(bytes);
    }

    /// Adds the next command to `run`, if it has arrived and belongs there.
    #[inline]
    fn extend(&mut self, turn: &mut Turn, run: &mut Run) -> bool {
        let extend = |args: &[&[u8]]| {
            let has_joined = self.conversation.check_rights(args).is_ok() && run.extend(turn, args);
            if has_joined {
                self.conversation.note_taken(turn, args);
            }
            has_joined
        };
        self.parser.parse_for(self.input.bytes(), Limits::TRUSTED, extend) == Ok(Some(true))
    }
}
