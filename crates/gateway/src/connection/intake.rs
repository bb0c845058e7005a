//! How far a connection's reading may get ahead of its running, and what becomes of the excess.
//!
//! Usually reading stays only a little ahead, so a fast writer is slowed and loses nothing. But a stock
//! client writes a whole pipeline before it reads any reply, and sends it all again if a write times
//! out. So a connection whose commands have stalled goes on reading, while there is room. Some
//! libraries have one timeout for the whole write, so one that has been slowed for a second is read
//! ahead too, however well its commands advance. That input is read *early*. It has a room of its own,
//! and its time does not run until it would have been read anyway.
//!
//! When that room is full too, and the stall is one that may last, its oldest unstarted commands are
//! *shed* to make room for more. Only their kinds are kept, and each is refused when its turn comes.
//! So are those of a library that is known to time its whole write, once half of that time has gone.
//!
//! In an outage, another client's commands are shed only once their time is up, and its reading waits
//! for that. It still writes a whole room's worth in each timeout. In a crowded thread that would be too little.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::Time;

use crate::command::Shed;
use crate::resp::ProtocolError;
use crate::thread::{KEPT_DEPTH, Turn};

pub const USUAL_READ_AHEAD_BYTES: usize = 64 << 10;
pub const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
/// Reading stops at this many runs of shed commands, or a client that only writes would add to them
/// without end. They then take 16 MiB.
const MAX_SHED_RUNS: usize = 3 << 20;
/// Commands have stalled if less than this much of them has started in that time. A peer can write
/// again only once a good part of its socket's buffer is free, so a trickle is no better than a stop.
const PROGRESS_BYTES: usize = 512 << 10;
const STALL: Duration = Duration::from_secs(1);
/// Half of the default timeout for a whole write. The other half is for reading the rest.
const MAX_SLOWED: Duration = Duration::from_millis(2500);
/// How often a connection that is not being read, or is read early, looks at why.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Intake {
    /// Set while it must [queue](crate::thread::FairQueue): the input past which it is not usually read.
    paced_bytes: Option<usize>,
    /// When the client was first kept from writing, since all its commands were last answered.
    slowed_at: Option<Time>,
    /// When commands last made progress, and how much of them has started since.
    progress: Option<(Time, usize)>,
    has_stalled: bool,
    /// Its client has been slowed for so long that it may give up the write.
    may_give_up: bool,
    reads_far_ahead: bool,
    /// Set while commands are shed: how much input is kept.
    kept_bytes: Option<usize>,
    /// Set while the excess may not be shed yet: when the next command is due.
    sheds_at: Option<Time>,
    review_at: Option<Time>,
}

/// What holds up a connection's commands.
#[derive(Clone, Copy)]
pub struct StallCauses {
    /// Its replies wait for the client to read them.
    pub is_backlogged: bool,
    /// The next command has waited for its whole timeout.
    pub is_overdue: bool,
    /// A command waits for data.
    pub is_blocked: bool,
    /// An earlier command has lately timed out.
    pub has_timed_out: bool,
    /// Its client may send them all again if it cannot soon finish writing them.
    pub may_resend: bool,
    /// It is known to, or to drop those that it cannot write.
    pub must_be_read: bool,
}

impl Intake {
    #[inline]
    pub fn wants_more(&self, unread: usize) -> bool {
        unread < self.usual_bytes()
            || (self.reads_far_ahead && (unread < MAX_READ_AHEAD_BYTES || self.reads_early()))
            || (self.kept_bytes.is_some() && self.sheds_at.is_none())
    }

    #[inline]
    fn usual_bytes(&self) -> usize {
        self.paced_bytes.unwrap_or(USUAL_READ_AHEAD_BYTES)
    }

    #[inline]
    pub fn reads_early(&self) -> bool {
        self.may_give_up && !self.has_stalled
    }

    #[inline]
    pub fn note_started(&mut self, bytes: usize) {
        if let Some((_, started)) = &mut self.progress {
            *started += bytes;
        }
    }

    /// The input is empty. Unless all is answered too, the client may be in the middle of a pipeline.
    #[inline]
    pub fn restart(&mut self, turn: &Turn, is_all_answered: bool) {
        let slowed_at = self.slowed_at.filter(|_| !is_all_answered);
        *self = Intake { slowed_at, paced_bytes: paced_bytes(turn), ..Intake::default() };
    }

    /// The client is reading its replies, so it is not stuck in a write.
    pub fn note_reading(&mut self) {
        self.kept_bytes = None;
    }

    /// Decides how far to read. Returns how much input to keep, if the rest must be shed.
    pub fn review(&mut self, turn: &Turn, unread: usize, why: StallCauses) -> Option<usize> {
        let now = turn.now.time;
        self.paced_bytes = paced_bytes(turn);
        self.progress.take_if(|(_, started)| *started >= PROGRESS_BYTES);
        let is_slow = now >= self.progress.get_or_insert((now, 0)).0 + STALL;
        self.slowed_at = self.slowed_at.or((unread >= self.usual_bytes()).then_some(now));
        self.may_give_up |= (why.may_resend || why.must_be_read)
            && self.slowed_at.is_some_and(|at| now >= at + STALL);
        self.has_stalled |= is_slow || why.is_backlogged || why.is_blocked;
        self.reads_far_ahead = (self.has_stalled && turn.holdings.admits_read_ahead())
            || (self.reads_early() && turn.holdings.admits_early_input());

        let kept_bytes = self.kept_bytes.take();
        self.sheds_at = None;
        let is_full = !self.wants_more(unread);
        let may_last = why.has_timed_out || (why.is_backlogged && why.is_overdue);
        let is_late = self.may_give_up && self.slowed_at.is_some_and(|at| now >= at + MAX_SLOWED);
        if is_late && why.must_be_read {
            self.kept_bytes = kept_bytes.or(is_full.then_some(unread));
        } else if is_slow && is_full && (may_last || (kept_bytes.is_some() && why.is_backlogged)) {
            self.kept_bytes = kept_bytes.or(Some(unread));
        } else if is_slow && (why.has_timed_out || why.is_backlogged) {
            self.kept_bytes = kept_bytes;
        }
        let next = self.review_at.filter(|&at| at > now).unwrap_or(now + REVIEW_EVERY);
        // The time of early input starts with a stall, so that must be seen even if all has been read.
        self.review_at = (!self.wants_more(unread) || self.reads_early()).then_some(next);
        self.kept_bytes.filter(|_| is_full)
    }

    /// Nothing more is read until then.
    pub fn put_off_shedding(&mut self, until: Time) {
        self.sheds_at = Some(until);
    }

    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        self.review_at.into_iter().chain(self.sheds_at).min()
    }
}

/// A read brings one share, so this keeps the input under one and a half.
#[inline]
fn paced_bytes(turn: &Turn) -> Option<usize> {
    turn.share.map(|share| share.bytes / 2)
}

/// The commands that have been shed and not yet refused. They come before all that is in the input.
#[derive(Default)]
pub struct ShedCommands {
    /// Runs of one kind, oldest first.
    runs: VecDeque<(Shed, u16)>,
    /// What followed them, if it was no command. All later input is discarded.
    pub error: Option<ProtocolError>,
}

impl ShedCommands {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.error.is_none()
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.runs.len() >= MAX_SHED_RUNS
    }

    pub fn push(&mut self, shed: Shed) {
        match self.runs.back_mut() {
            Some((last, count)) if *last == shed && *count < u16::MAX => *count += 1,
            _ => self.runs.push_back((shed, 1)),
        }
    }

    pub fn pop(&mut self) -> Option<Shed> {
        let (shed, count) = self.runs.front_mut()?;
        let shed = *shed;
        *count -= 1;
        if *count == 0 {
            self.runs.pop_front();
        }
        if self.runs.is_empty() {
            self.runs.shrink_to(KEPT_DEPTH);
        }
        Some(shed)
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.runs.capacity() * size_of::<(Shed, u16)>()
    }
}
