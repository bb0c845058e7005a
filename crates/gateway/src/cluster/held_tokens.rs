//! Holds the tokens that went [the short way](super::direct) until they are mirrored, as their worker holds
//! any other reply to a session.
//!
//! A token is right as it is first written, with the part that holds its command. Output stops there until the
//! worker has [judged](Hold) that part. A token that is then marked has its part erased in place.

use std::collections::VecDeque;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{RanAt, Session, WorldLine};
use tidemark_proto::{Hold, Token, TokenKey};

use super::Host;
use crate::buffer::Buffer;
use crate::limits::KEPT_DEPTH;

/// One connection's, in the order of its output.
#[derive(Default)]
pub struct HeldTokens(VecDeque<(usize, UnmarkedToken)>);

/// The token at the start of a reply.
#[derive(Clone, Copy)]
pub struct UnmarkedToken {
    worldline: WorldLine,
    at: RanAt,
    /// Where its text begins and ends in that reply.
    text: (u32, u32),
}

impl UnmarkedToken {
    /// For a reply that so far has `bytes`, and ends with the line of the session's token.
    #[inline]
    pub fn of(session: &Session, bytes: usize, text_bytes: usize) -> Option<UnmarkedToken> {
        let ((shard, seq), end) = (session.unmirrored()?, bytes - b"\r\n".len());
        let text = ((end - text_bytes) as u32, end as u32);
        Some(UnmarkedToken { worldline: session.worldline(), at: RanAt::new(shard, seq), text })
    }
}

impl HeldTokens {
    /// Its reply begins at this [place](Buffer::end) in the output.
    #[inline]
    pub fn hold(&mut self, place: usize, token: UnmarkedToken) {
        self.0.push_back((place, token));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How much of `output` may be sent.
    #[inline]
    pub fn free_bytes(&self, output: &Buffer) -> usize {
        self.0.front().map_or(usize::MAX, |(place, _)| place - output.start())
    }

    #[inline]
    pub fn may_release(&self, host: &impl Host) -> bool {
        self.0.front().is_none_or(|(_, it)| host.judge(it.worldline, it.at) != Hold::Stays)
    }

    /// Returns whether more may be sent.
    #[inline]
    pub fn release(&mut self, output: &mut Buffer, key: &TokenKey, host: &impl Host) -> bool {
        let count = self.0.len();
        while let Some(&(place, UnmarkedToken { worldline, at, text })) = self.0.front() {
            let hold = host.judge(worldline, at);
            if hold == Hold::Stays {
                break;
            } else if hold == Hold::Marked || planted("mark a token that is not mirrored") {
                reached("mirrors: a token leaves marked");
                let reply_at = place - output.start();
                let reply = &mut output.bytes_mut()[reply_at..];
                Token::mark_mirrored(&mut reply[text.0 as usize..text.1 as usize], at.part, key);
            }
            self.0.pop_front();
        }
        if self.0.is_empty() {
            self.0.shrink_to(KEPT_DEPTH);
        }
        self.0.len() < count
    }
}
