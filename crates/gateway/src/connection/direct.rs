//! A connection's bytes, for the commands that go [the short way](crate::conversation::Round).

use tidemark_proto::{Frames, Token};

use super::Connection;
use crate::conversation::{DirectCall, Round};
use crate::resp::Parser;
use crate::thread::Turn;

impl Connection {
    /// What is unsent, up to the first token that is held.
    #[inline]
    pub fn sendable(&self) -> &[u8] {
        let unsent = self.unsent();
        &unsent[..unsent.len().min(self.conversation.queue().free_bytes())]
    }

    #[inline]
    pub fn gather_direct(&mut self, turn: &mut Turn, round: &mut Round) {
        if self.input.bytes().is_empty() || !self.conversation.may_go_direct(turn) {
            return;
        }
        self.begin_turn(turn);
        if self.is_being_read_out(turn) || turn.now.time < self.liveness.awaited_until {
            return;
        }
        self.review_presence(turn);
        let is_fresh =
            |due| turn.now.time < due && !self.conversation.client.may_have_given_up(due);
        if self.deadlines.next().is_some_and(is_fresh)
            && turn.core.is_seen(turn.now.time, turn.id.client())
            && turn.holdings.has_usual_room()
            && !self.is_backlogged()
            && self.shed.is_empty()
            && !self.parser.is_skipping()
        {
            self.conversation.gather_direct(turn, self.input.bytes(), round);
        }
    }

    /// Answers those of its calls that ran, and takes them from the input. Returns whether all did.
    #[inline]
    pub fn finish_direct<'a>(
        &mut self,
        turn: &mut Turn,
        calls: &[DirectCall],
        tokens: &mut impl Iterator<Item = &'a mut Token>,
        replies: &mut Frames,
    ) -> bool {
        let mut bytes = 0;
        let have_all_run = calls.iter().all(|&call| {
            let token = if call.has_token { tokens.next() } else { None };
            let has_run = (replies.next_reply())
                .is_some_and(|reply| self.conversation.finish_direct(turn, call, token, reply));
            if has_run {
                bytes += call.input_bytes as usize;
                self.flow.note_started(call.input_bytes as usize);
            }
            has_run
        });
        if bytes > 0 {
            if self.parser.parsed_bytes() > 0 {
                self.parser = Parser::default();
            }
            self.take_input(bytes);
            self.intake.note_started(bytes);
        }
        have_all_run
    }
}
