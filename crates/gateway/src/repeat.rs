//! Which writes may have run on another connection.
//!
//! When a connection breaks, a library opens another and first sends again what was unanswered. That
//! this attempt did not run says nothing of the earlier one. So until a library's first pipeline has
//! ended, a write that a fault keeps from running gets `INDOUBT`, and not `TRYAGAIN` or `HALTED`.
//!
//! Nothing marks where a pipeline ends, and its start may be answered before the rest has come. It is
//! taken to have ended when more comes after all was answered, and either of these holds:
//!
//! - What came last and what comes now are both too short to be pieces of a longer write.
//! - The client has sent nothing for the timeout, though all that it sent had been taken.

use std::time::Duration;

use tidemark_dpr::Time;

use super::conversation::{Conversation, Turn};
use super::refusal::Refusal;
use super::silence::MIN_PIECE_BYTES;

/// Some libraries repeat each command in a write of its own. A command can be answered between two
/// of those, even after a commit if a packet is lost. So the first pipeline lasts at least this long,
/// unless its session is halted, which its client must soon be told.
const MIN_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FirstPipeline {
    has_ended: bool,
    /// When the first data command was started or refused.
    began_at: Option<Time>,
    /// The last turn that began with commands waiting, so that more may have been on their way.
    last_input_at: Time,
    /// How much has come since all was last answered.
    piece_bytes: usize,
    /// The same for the piece before, from when a new one begins until its first turn.
    answered_bytes: Option<usize>,
}

impl FirstPipeline {
    #[inline]
    pub fn note_input(&mut self, bytes: usize, was_all_answered: bool) {
        if was_all_answered {
            self.answered_bytes = Some(std::mem::take(&mut self.piece_bytes));
        }
        self.piece_bytes = self.piece_bytes.saturating_add(bytes);
    }

    /// It ends only while nothing is unanswered, so a command is judged the same whenever it fails.
    #[inline]
    pub fn begin_turn(&mut self, turn: &Turn, is_halted: bool, has_input: bool) {
        let now = turn.now.time;
        let has_rested = now >= self.last_input_at + turn.config.op_timeout;
        if has_input {
            self.last_input_at = now;
        }
        let Some((bytes, began_at)) = self.answered_bytes.take().zip(self.began_at) else { return };
        let was_last = bytes.max(self.piece_bytes) < MIN_PIECE_BYTES || has_rested;
        self.has_ended |= was_last && (is_halted || now >= began_at + MIN_DURATION);
    }

    #[inline]
    pub fn end_turn(&mut self, turn: &Turn, has_sent_data: bool) {
        self.began_at = self.began_at.or(has_sent_data.then_some(turn.now.time));
    }
}

impl Conversation {
    /// Whether the commands that are unanswered may also have been sent on a connection that broke.
    /// go-redis repeats them on any connection of its pool, however long that has been in use.
    #[inline]
    pub fn may_be_repeat(&self) -> bool {
        self.may_resend() && (!self.first_pipeline.has_ended || self.is_go_redis)
    }

    /// What a data command without a token is told, if this attempt at it was refused.
    #[cold]
    pub fn of_attempt(&self, refusal: Refusal, is_write: bool) -> Refusal {
        refusal.doubted_if(is_write && self.may_be_repeat())
    }
}
