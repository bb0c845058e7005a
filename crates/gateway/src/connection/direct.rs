//! A connection's bytes, for the commands that go [the short way](crate::cluster).

use tidemark_proto::{Frames, Token, TokenKey};

use super::Connection;
use crate::cluster::{Call, HeldTokens, Host, Round};
use crate::resp::Parser;
use crate::turn::Turn;

impl Connection {
    /// What is unsent, up to the first token that is held.
    #[inline]
    pub fn sendable(&self) -> &[u8] {
        let unsent = self.unsent();
        &unsent[..unsent.len().min(self.held_tokens().free_bytes(&self.conversation.output))]
    }

    #[inline]
    pub fn held_tokens(&self) -> &HeldTokens {
        &self.conversation.held_tokens
    }

    /// Returns whether more may be sent.
    #[inline]
    pub fn release_tokens(&mut self, key: &TokenKey, host: &impl Host) -> bool {
        self.conversation.held_tokens.release(&mut self.conversation.output, key, host)
    }

    #[inline]
    pub fn gather_direct(&mut self, turn: &mut Turn, round: &mut Round) {
        if self.input.bytes().is_empty() || !self.conversation.may_go_direct(turn) {
            return;
        }
        self.begin_turn(turn);
        if self.is_being_read_out(turn) || turn.now.time < self.sightings.awaited_until {
            return;
        }
        let is_fresh = |due| turn.now.time < due && !self.conversation.may_be_given_up(due);
        if self.deadlines.next().is_some_and(is_fresh)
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
        calls: &[Call],
        tokens: &mut impl Iterator<Item = &'a mut Token>,
        replies: &mut Frames,
    ) -> bool {
        let mut bytes = 0;
        let have_all_run = calls.iter().all(|&call| {
            let token = if call.has_token { tokens.next() } else { None };
            let has_run = (replies.next_reply())
                .is_some_and(|reply| self.conversation.finish_direct(turn, call, token, reply));
            bytes += if has_run { call.input_bytes as usize } else { 0 };
            self.taken_commands += u64::from(has_run);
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
