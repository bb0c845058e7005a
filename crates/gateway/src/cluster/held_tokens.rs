//! Lets a busy connection's tokens leave already mirrored.
//!
//! A token's next command goes to another worker, which must ask this one whether the last is mirrored.
//! Every later reply on that connection waits for the answer, and every worker talks to every other. So a
//! connection that pipelines quick sessions has its output held for the round trip to the mirror. Each token
//! is then marked, and nobody need ask.
//!
//! A token is right as it is first written, so the hold may end at any time. It does if the shard has no
//! mirror, if that is slow, or if the connection has a backlog.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Session, Time};
use tidemark_proto::{Mirrored, Token, TokenKey};

use super::Host;
use crate::buffer::Buffer;
use crate::limits::KEPT_DEPTH;

/// Longer than two turns of a worker at its peak.
const MAX_HOLD: Duration = Duration::from_millis(10);
/// How long a connection's tokens are held after the last sign that this pays.
const HOLDS_FOR: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct HeldTokens {
    holds_until: Time,
    /// In the order of the output.
    held: VecDeque<HeldToken>,
    /// That of the current command's reply, if it must wait for earlier ones.
    pub drafted: Option<HeldToken>,
}

#[derive(Clone, Copy)]
pub struct HeldToken {
    /// Where its reply begins in the output, or else in the draft.
    reply_at: usize,
    /// Where its text begins and ends in that reply.
    text: (u32, u32),
    awaits: Mirrored,
    until: Time,
}

impl HeldToken {
    /// For a reply that so far has `bytes`, and ends with the line of the session's token.
    #[inline]
    pub fn new(
        now: Time,
        session: &Session,
        (reply_at, bytes): (usize, usize),
        text_bytes: usize,
    ) -> Option<HeldToken> {
        let ((shard, through), end) = (session.unmirrored()?, bytes - b"\r\n".len());
        let awaits = Mirrored { worldline: session.worldline(), shard, through };
        let text = ((end - text_bytes) as u32, end as u32);
        Some(HeldToken { reply_at, text, awaits, until: now + MAX_HOLD })
    }

    /// `None` if this worker will never know.
    #[inline]
    fn is_mirrored(&self, host: &impl Host) -> Option<bool> {
        let Mirrored { worldline, shard, through } = self.awaits;
        let known = host.mirrored(shard).filter(|it| it.worldline == worldline)?;
        Some(through <= known.through || planted("mark a token before it is mirrored"))
    }
}

impl HeldTokens {
    /// Whether to hold the token of a session that has just been answered.
    #[inline]
    pub fn wants(&mut self, now: Time, session: &Session, is_pipelined: bool) -> bool {
        if is_pipelined && session.spans(now).len() > 1 {
            self.holds_until = now + HOLDS_FOR;
        }
        now < self.holds_until
    }

    /// The bytes in which it was written begin at `start` in the output.
    #[inline]
    pub fn hold(&mut self, start: usize, token: HeldToken) {
        self.held.push_back(HeldToken { reply_at: start + token.reply_at, ..token });
    }

    /// How much of `output` may be sent.
    #[inline]
    pub fn free_bytes(&self, output: &Buffer) -> usize {
        self.held.front().map_or(usize::MAX, |it| it.reply_at.saturating_sub(output.start()))
    }

    /// When the first is given up.
    #[inline]
    pub fn deadline(&self) -> Option<Time> {
        self.held.front().map(|it| it.until)
    }

    /// Returns whether more may be sent.
    #[inline]
    pub fn release(
        &mut self,
        now: Time,
        output: &mut Buffer,
        key: &TokenKey,
        host: &impl Host,
    ) -> bool {
        let count = self.held.len();
        while let Some(token @ &HeldToken { text: (from, to), .. }) = self.held.front() {
            match token.reply_at.checked_sub(output.start()).zip(token.is_mirrored(host)) {
                Some((at, true)) => {
                    reached("mirrors: a token leaves marked");
                    let text = &mut output.bytes_mut()[at..][from as usize..to as usize];
                    Token::mark_mirrored(text, token.awaits.through.part, key);
                }
                Some((_, false)) if now < token.until => break,
                _ => {}
            }
            self.held.pop_front();
        }
        if self.held.is_empty() {
            self.held.shrink_to(KEPT_DEPTH);
        }
        self.held.len() < count
    }
}
