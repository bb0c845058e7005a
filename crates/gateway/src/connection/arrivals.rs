//! The earliest that a connection's next command may have been sent: when its socket was last empty before it came.
//!
//! Unlike a command's [deadline](super::deadlines), nothing ever restarts this. An order goes by it, whatever it
//! has waited for.
//!
//! A socket that is never empty is counted instead: what lies past its count reached this machine later.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_proto::Moment;

use super::leaving::MAX_READ_OUT_BYTES;
use crate::thread::{Gaps, Poll};

/// Input is dated as that before it, unless it is this much newer.
const GRAIN: Duration = Duration::from_millis(250);
/// A socket that has not been read for this long may have kept old input on its client's machine. It is counted no more.
const STALL: Duration = Duration::from_secs(1);

pub struct Arrivals {
    /// When its listener was last empty, and the poll that then found the connection's first input, if it had any.
    called_after: (Moment, Poll),
    /// Set while the socket has input: when the oldest of that may have been sent.
    unread_since: Option<Moment>,
    received_bytes: u64,
    /// A position in the input that has been read since then, and when. What comes far behind it was sent later.
    mark: (u64, Moment),
    /// When the socket was last counted.
    counted_at: Moment,
    /// The positions that counts have reached, from the last that input has passed, and when.
    counts: VecDeque<(u64, Moment)>,
    oldest: Moment,
    /// The positions at which newer input begins.
    newer: VecDeque<(u64, Moment)>,
}

impl Arrivals {
    pub fn new((called_after, poll): (Moment, Poll)) -> Arrivals {
        Arrivals {
            called_after: (called_after, poll.next()),
            unread_since: None,
            received_bytes: 0,
            mark: (0, called_after),
            counted_at: called_after,
            counts: VecDeque::new(),
            oldest: called_after,
            newer: VecDeque::new(),
        }
    }

    /// Call it between a poll and the gateway's turn. Returns when the socket was last empty.
    #[inline]
    pub fn note_readable(&mut self, gaps: &Gaps) -> Moment {
        *self.unread_since.get_or_insert_with(|| {
            let (called_after, first_poll) = self.called_after;
            let since = if gaps.poll <= first_poll { called_after } else { gaps.looked_at };
            self.mark = (self.received_bytes, since);
            since
        })
    }

    #[inline]
    pub fn note_emptied(&mut self) {
        self.unread_since = None;
        self.counts.clear();
    }

    #[inline]
    pub fn wants_count(&self, gaps: &Gaps) -> bool {
        let age = |since: Moment| gaps.looked_at - since.max(self.counted_at);
        self.unread_since.is_some_and(|since| (GRAIN..STALL).contains(&age(since)))
    }

    /// Since the latest poll, at most this much was found to be unread.
    #[cold]
    pub fn note_count(&mut self, unread: u64, gaps: &Gaps) {
        self.counted_at = gaps.looked_at;
        self.counts.push_back((self.received_bytes + unread, gaps.looked_at));
    }

    #[cold]
    fn date_by_counts(&mut self) -> Moment {
        let passed = self.counts.iter().take_while(|it| it.0 <= self.received_bytes).count();
        self.counts.drain(..passed.saturating_sub(1));
        if passed > 0 { self.counts[0].1 } else { Moment::LONG_AGO }
    }

    /// These `bytes` join the `unstarted` ones.
    #[inline]
    pub fn note_input(&mut self, bytes: usize, unstarted: usize, gaps: &Gaps) {
        let mut since = self.note_readable(gaps);
        if !self.counts.is_empty() {
            since = since.max(self.date_by_counts());
        }
        if unstarted == 0 {
            self.oldest = since;
            self.newer.clear();
        } else if since >= self.newer.back().map_or(self.oldest, |it| it.1) + GRAIN {
            self.newer.push_back((self.received_bytes, since));
        }
        self.received_bytes += bytes as u64;
        if self.received_bytes - self.mark.0 >= MAX_READ_OUT_BYTES as u64 {
            self.unread_since = Some(self.mark.1);
            self.mark = (self.received_bytes, gaps.looked_at);
        }
    }

    /// For the first of these `unstarted` bytes.
    #[inline]
    pub fn sent_after(&mut self, unstarted: usize) -> Moment {
        let position = self.received_bytes - unstarted as u64;
        while let Some(&(_, since)) = self.newer.front().filter(|it| it.0 <= position) {
            self.newer.pop_front();
            self.oldest = since;
        }
        self.oldest
    }

    #[inline]
    pub fn unread_since(&self) -> Option<Moment> {
        self.unread_since
    }
}
