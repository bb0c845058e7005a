//! How long a client has been left without a byte, and whether its pipeline has written meanwhile.
//!
//! That gives the last moment in `deadlines`. Before `SESSION BEGIN`, no write without a token shares
//! a pipeline with a silence of over one and a half timeouts:
//!
//! - Once a write has started, whatever the connection waits for ends within that time.
//! - Until then it may take as long as it needs. If it takes longer, the writes that waited behind it
//!   are refused.
//!
//! go-redis has one timeout for all of a pipeline's replies. So for it, only the last ends the silence.
//! An [untimed](crate::client::TimeoutPolicy) client has no timeout, so no silence is too long for it.
//!
//! Nothing marks where a pipeline ends. It is taken to have ended when all that came is answered,
//! unless so much came, or so much comes next, that those may be two pieces of one.
//! That does not matter to a library that never repeats an answered command. And a wait that comes by
//! itself is [mostly taken to be alone](Client::note_wait).

use std::time::Duration;

use tidemark_dpr::Time;

use super::Client;
use crate::thread::Turn;

/// Neither a library nor the network cuts a pipeline between two pieces that are both shorter than this.
pub const MIN_PIECE_BYTES: usize = 1024;
/// redis-py sends a pipeline in pieces of over this size, each of which may end with a command.
const LIBRARY_PIECE_BYTES: usize = 6000;

#[derive(Default)]
pub(super) struct Silence {
    /// When the client last had a byte to read, or was owed none.
    since: Time,
    is_owed: bool,
    /// The `since` of the latest silence in which it queued for a share.
    queued_in: Option<Time>,
    /// The last moment of the latest silence that was too long.
    too_long_until: Option<Time>,
    /// The same, if a hang-up could not be looked for.
    unread_until: Option<Time>,
    /// The current pipeline has started a write without a token.
    has_written: bool,
    /// The piece before this one had, and belongs to the pipeline if this one proves long.
    had_written: bool,
    /// The client has stopped sending, perhaps because it has given up.
    has_hung_up: bool,
    /// It did so, and has not been seen for a lease. So it may have had later writes confirmed elsewhere.
    has_left: bool,
    /// How much has come since all was last answered.
    piece_bytes: usize,
    /// How many writes without a token that has started.
    piece_writes: usize,
    /// If the piece before this one was part of its pipeline, the network must have cut them apart.
    follows_whole_send: bool,
}

fn max_silence(turn: &Turn) -> Duration {
    turn.config.op_timeout * 3 / 2
}

impl Client {
    #[inline]
    pub fn note_input(&mut self, bytes: usize, was_all_answered: bool) {
        self.has_spoken = true;
        self.pieces.note_input(bytes);
        let it = &mut self.silence;
        if was_all_answered {
            it.follows_whole_send =
                std::mem::take(&mut it.piece_writes) == 1 || it.piece_bytes <= LIBRARY_PIECE_BYTES;
            it.has_written &= !self.library.keeps_replies;
            it.had_written = it.has_written;
            it.has_written &= std::mem::take(&mut it.piece_bytes) >= MIN_PIECE_BYTES;
        }
        it.piece_bytes = it.piece_bytes.saturating_add(bytes);
        it.has_written |= it.had_written && it.piece_bytes >= MIN_PIECE_BYTES;
    }

    /// How much has come since all was last answered.
    pub fn pipeline_bytes(&self) -> usize {
        self.silence.piece_bytes
    }

    /// How many writes without a token that has started.
    pub fn pipeline_writes(&self) -> usize {
        self.silence.piece_writes
    }

    pub fn note_hang_up(&mut self) {
        self.silence.has_hung_up = true;
    }

    /// The gateway did not run for `absence`, which all that it reads `until` then may have waited through.
    pub fn note_absence(&mut self, turn: &Turn, absence: Duration, until: Time) {
        if absence > max_silence(turn) {
            self.silence.too_long_until = Some(until + turn.config.op_timeout);
        }
    }

    /// It cannot be read to its end, so it may have hung up behind what is read `until` then. That holds
    /// even if it never sends a command again.
    pub fn note_unread(&mut self, turn: &Turn, until: Time) {
        self.note_absence(turn, Duration::MAX, until);
        self.silence.unread_until = self.silence.too_long_until;
    }

    /// Accounts for the time since [`pause`](Self::pause). Call it before any reply is written.
    #[inline]
    pub fn resume(&mut self, turn: &Turn, had_replies: bool, has_left: bool) {
        let (now, is_untimed, it) = (turn.now.time, self.is_untimed(), &mut self.silence);
        it.has_left |= has_left;
        if (had_replies && !self.library.is_go_redis) || !it.is_owed {
            // No further piece of a large pipeline would have been so long in coming.
            let may_go_on = it.is_owed || now < it.since + turn.config.op_timeout;
            it.has_written &= may_go_on;
            it.had_written &= may_go_on;
            it.since = now;
        } else if !is_untimed && now > it.since + max_silence(turn) {
            it.too_long_until = it.too_long_until.max(Some(now));
        }
    }

    /// Call it when the connection has done all that it can for now.
    #[inline]
    pub fn pause(&mut self, turn: &Turn, has_replies: bool, is_owed: bool) {
        if has_replies && !self.library.is_go_redis {
            self.silence.since = turn.now.time;
        }
        self.silence.is_owed = is_owed;
    }

    #[inline]
    pub fn note_write_if(&mut self, is_write: bool) {
        self.has_written_without_token |= is_write;
        self.silence.has_written |= is_write;
        self.silence.piece_writes += usize::from(is_write);
    }

    /// A client must allow a wait the time that it asks for. Those that are known to have a timeout
    /// of their own may not, so only theirs are cut short on the chance that the network has parted
    /// them from a write.
    pub fn note_wait(&mut self) {
        let Silence { follows_whole_send, piece_writes, piece_bytes, .. } = self.silence;
        let is_alone = follows_whole_send && piece_writes == 0 && piece_bytes < MIN_PIECE_BYTES;
        self.silence.has_written &= !is_alone || self.library.times_whole_write;
    }

    pub fn note_queued(&mut self) {
        self.silence.queued_in = Some(self.silence.since);
    }

    /// Whether part of its present silence went on waiting for a share.
    #[inline]
    pub fn has_queued(&self) -> bool {
        self.silence.queued_in == Some(self.silence.since)
    }

    /// Since when it has been waiting for a byte.
    pub fn waiting_since(&self, turn: &Turn) -> Time {
        if self.silence.is_owed { self.silence.since } else { turn.now.time }
    }

    /// When a library must have heard something, if it is not to send its pipeline again.
    #[inline]
    pub fn silence_limit(&self, turn: &Turn, has_replies: bool) -> Time {
        let is_silent = !has_replies || self.library.is_go_redis;
        (if is_silent { self.silence.since } else { turn.now.time }) + max_silence(turn)
    }

    /// That limit, if it might otherwise send a write again. A command that is not first among the
    /// tokens' has the earlier ones' replies to break the silence.
    #[inline]
    pub fn resend_limit(&self, turn: &Turn, has_replies: bool, is_first: bool) -> Option<Time> {
        let Silence { has_written, has_hung_up, .. } = self.silence;
        (self.may_resend() && (has_written || has_hung_up) && !self.is_untimed()).then(|| {
            if is_first {
                self.silence_limit(turn, has_replies)
            } else {
                turn.now.time + max_silence(turn)
            }
        })
    }

    pub fn has_left(&self) -> bool {
        self.silence.has_left
    }

    /// Whether it has left, so that none of its writes may run any more.
    #[inline]
    pub fn has_left_writes_behind(&self) -> bool {
        self.silence.has_left && self.has_written_without_token
    }

    /// Whether a pipeline's first write must wait for any plain commands before it. They were sent
    /// with no cutoff, so one of them might outlast it.
    #[inline]
    pub fn must_first_write_wait(&self, turn: &Turn) -> bool {
        self.library.is_go_redis
            && !self.silence.has_written
            && turn.now.time + turn.config.op_timeout > self.silence_limit(turn, false)
    }

    /// Whether a library may have given up on a command that was `due` then, and sent it again on
    /// another connection. go-redis gives up on a whole pipeline, however late a command of it was read.
    #[inline]
    pub fn may_have_given_up(&self, due: Time) -> bool {
        let Silence { since, too_long_until, unread_until, .. } = self.silence;
        let covers = |until| due <= until || (self.library.is_go_redis && since < until);
        self.silence.has_left
            || unread_until.is_some_and(covers)
            || (self.may_resend() && too_long_until.is_some_and(covers))
    }
}
