//! When each command of a connection must be answered.
//!
//! A stock client that hears nothing for its own timeout sends its whole pipeline again, even the
//! writes that ran. So there is one rule:
//!
//! > A command is *due* one timeout after it arrived. Each of its steps ends then, or a quarter of a
//! > timeout after that step began if that is later, but never past the connection's *last moment*.
//!
//! [`Conversation::step_end`] applies it. A command that is asked to wait, such as `SESSION WAIT`,
//! sets its own limit, and takes the lesser of that and [`Conversation::last_moment`].
//! A write's first step begins with its wait for a hang-up, if there has been a [gap](crate::thread::Gaps).
//! A command that waits for data is held to the rule in each of its [fetches](super::blocking).
//!
//! The rule has two exceptions. An overdue command gets no quarter if its shard has just let
//! another of the connection's commands time out. And one that the gateway itself held back, behind
//! large writes or large or unread replies, has its whole time again from when the reply before it could be read.
//! So has one that queued for its connection's share, from when it got that.
//!
//! go-redis repeats a pipeline in more cases than other clients. So a connection that names it gets
//! `TRYAGAIN:` with a colon, and has one and a half timeouts for all the replies of a pipeline that writes.

use tidemark_dpr::Time;

use super::Conversation;
use crate::thread::Turn;

impl Conversation {
    /// When a step that starts now must end, if its command is `due` then.
    #[inline]
    pub fn step_end(&self, turn: &Turn, due: Time, is_first: bool) -> Time {
        turn.with_grace(due).min(self.last_moment(turn, is_first))
    }

    /// When whatever the connection waits for must end, so that a withheld reply can leave, or so
    /// that its client does not send a write again. With neither at stake, that is never.
    /// `is_first` says that no other token's reply is owed before this command's.
    #[inline]
    pub fn last_moment(&self, turn: &Turn, is_first: bool) -> Time {
        let limits = [self.withheld_limit(turn), self.resend_limit(turn, is_first)];
        limits.into_iter().flatten().min().unwrap_or(Time(u64::MAX))
    }

    #[inline]
    pub fn silence_limit(&self, turn: &Turn) -> Time {
        self.client.silence_limit(turn, !self.queue.output().is_empty())
    }

    #[inline]
    pub fn resend_limit(&self, turn: &Turn, is_first: bool) -> Option<Time> {
        self.client.resend_limit(turn, !self.queue.output().is_empty(), is_first)
    }

    /// When all plain commands must have ended. Of the clients that are still there only go-redis
    /// always needs that before a stop. Any reply breaks another library's silence, and the first is
    /// due in time unless it has queued for its share.
    #[inline]
    pub fn plain_cutoff(&self, turn: &Turn) -> Time {
        if self.client.has_left_writes_behind() {
            return turn.now.time;
        }
        let cutoff = if self.client.library().is_go_redis || self.client.has_queued() {
            self.last_moment(turn, true)
        } else {
            Time(u64::MAX)
        };
        self.stop_cutoff.map_or(cutoff, |at| at.min(cutoff))
    }

    /// Makes the commands that have no deadline `due` then.
    #[cold]
    pub fn set_deadline(&mut self, turn: &mut Turn, due: Time) {
        self.queue.set_deadline(due);
        turn.core.set_deadline(due, |tag| tag.connection == turn.id);
    }
}
