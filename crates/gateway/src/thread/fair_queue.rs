//! Which connections may start commands, when clients offer more than the cluster can run.
//!
//! A thread keeps about [`WINDOW`] commands at the workers, or fewer if those are slow. More would wait
//! there, time out together, and be left in doubt. So past that, connections queue for *shares*,
//! and each is read only about one share ahead. The rest stays in the sockets, and TCP slows the senders.
//!
//! A share is what the thread has finished in the last half of a timeout, divided among its busy
//! connections. So each hears something that often, and its batches are as long as that allows.
//! If the rate falls, those that have waited for longer get less, so that the rest do not wait longer still.
//! The order is that of self-clocked fair queueing: one that asks for less waits less long.
//!
//! Commands for a shard that is down would hold the window shut. So those of a connection that waits for
//! such a shard do not count towards it. Nor do any, once it has been shut for [`MAX_SHUT`]. They then
//! hold up only their own connections.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::Time;

use super::tag::ConnectionId;

/// About 20 ms of work for a thread, and as much as one connection may have unanswered.
const WINDOW: usize = 16_384;
/// While nothing finishes, one of these for each [`MAX_SHUT`] must still reach every connection in time.
const MIN_WINDOW: usize = WINDOW / 4;
const MAX_SHUT: Duration = Duration::from_millis(500);
const FADE_EVERY: Duration = Duration::from_millis(50);
/// So many bytes of commands are as much load as one more command.
pub const BYTES_PER_COMMAND: usize = 1 << 10;
const MIN_SHARE: Work = Work { commands: 4, bytes: 2 << 10 };
pub const MAX_SHARE_BYTES: usize = 64 << 10;
/// So many queued connections at most are read far ahead, only to spare their libraries a timeout.
const MAX_FAR_READERS: usize = 512;
/// Any library may time its write. So all slowed writers are read far ahead, unless they are so many that
/// each one's part of the room would be less than its socket holds.
const MAX_SLOWED_WRITERS: usize = 128;
/// A connection that has no more than this at the workers, and to start, need not queue.
const LIGHT: Work = Work { commands: 16, bytes: 1 << 10 };

#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub commands: usize,
    /// Of input.
    pub bytes: usize,
}

/// What a connection has at the workers.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub commands: usize,
    /// Its oldest command is for a shard that nobody serves.
    pub is_stuck: bool,
}

#[derive(Clone, Copy)]
struct Queued {
    since: Time,
    /// Its place.
    finish: u64,
    credit_bytes: usize,
}

/// One connection's part.
#[derive(Default)]
pub struct Flow {
    /// How much of its input it may start without queueing again.
    credit_bytes: usize,
    /// How much input it had when a command of its last turn was held back.
    held_bytes: Option<usize>,
    queued: Option<Queued>,
    /// It has left the queue since its last turn.
    has_waited: bool,
    /// Some of what it has at the workers is from a share.
    runs_share: bool,
    /// Whether it would be one of the [`MAX_FAR_READERS`], and whether it is.
    pub wants_to_read_far: bool,
    reads_far: bool,
    /// It has a long pipeline with writes that have no token, and whether it is counted as such.
    pub is_slowed_writer: bool,
    is_counted_writer: bool,
    /// Since its last turn.
    started: Work,
    /// How much input stood for one command of load, the last time that it started any.
    bytes_each: usize,
    /// What it has at the workers.
    load: usize,
    /// The part of that which counts towards the window of this number.
    in_window: (u64, usize),
    is_busy: bool,
}

impl Flow {
    /// Whether its next command may start. `share` is set while connections must queue.
    #[inline]
    pub fn admits(&mut self, share: Option<Work>, input_bytes: usize) -> bool {
        let is_admitted = share.is_none() || self.credit_bytes > 0 || !self.is_heavy(input_bytes);
        self.held_bytes = (!is_admitted).then_some(input_bytes);
        is_admitted
    }

    #[inline]
    pub fn is_heavy(&self, input_bytes: usize) -> bool {
        input_bytes > LIGHT.bytes || self.load > LIGHT.commands
    }

    pub fn admit_one(&mut self) {
        self.credit_bytes = self.credit_bytes.max(1);
    }

    #[inline]
    pub fn note_started(&mut self, bytes: usize) {
        self.credit_bytes = self.credit_bytes.saturating_sub(bytes);
        self.started.commands += 1;
        self.started.bytes += bytes;
    }

    /// Whether it is queued, or will be after this turn.
    #[inline]
    pub fn is_held(&self, share: Option<Work>) -> bool {
        self.is_queued()
            || (self.held_bytes.is_some() && share.is_some_and(|it| self.may_queue(it)))
    }

    /// One that still has much of a share at the workers has another turn when some of that comes back.
    fn may_queue(&self, share: Work) -> bool {
        self.load <= share.commands / 4
    }

    #[inline]
    pub fn may_read_far(&self) -> bool {
        self.reads_far
    }

    #[inline]
    pub fn runs_share(&self) -> bool {
        self.runs_share
    }

    #[inline]
    pub fn take_has_waited(&mut self) -> bool {
        std::mem::take(&mut self.has_waited)
    }

    #[inline]
    pub fn is_queued(&self) -> bool {
        self.queued.is_some()
    }
}

/// As much as a connection is read ahead.
fn most_credit(share: Work) -> usize {
    share.bytes * 3 / 2
}

#[derive(Default)]
pub struct FairQueue {
    /// By when each would finish its share, if all were served a byte at a time.
    waiting: BTreeSet<(u64, ConnectionId)>,
    /// That of the last to be served.
    virtual_time: u64,
    /// The sums over all flows.
    load: usize,
    in_window: usize,
    busy: usize,
    far_readers: usize,
    slowed_writers: usize,
    now: Time,
    window_number: u64,
    /// When the window last had room.
    open_at: Time,
    faded_at: Time,
    /// It fades, so as to cover about half of a timeout.
    finished: Work,
}

impl FairQueue {
    #[inline]
    pub fn tick(&mut self, now: Time, op_timeout: Duration) {
        self.now = now;
        if self.has_room() {
            self.open_at = now;
        } else if now >= self.open_at + MAX_SHUT {
            (self.window_number, self.in_window, self.open_at) = (self.window_number + 1, 0, now);
        }
        if now >= self.faded_at + FADE_EVERY {
            let kept = (-(now - self.faded_at).div_duration_f64(op_timeout / 2)).exp();
            let fade = |sum: usize| (sum as f64 * kept) as usize;
            let Work { commands, bytes } = self.finished;
            (self.finished, self.faded_at) =
                (Work { commands: fade(commands), bytes: fade(bytes) }, now);
        }
    }

    /// An overdue command gets a quarter of a timeout. If the window took longer than that to run, each
    /// share would time out because the last had. So it holds what finishes in about an eighth.
    #[inline]
    fn has_room(&self) -> bool {
        self.in_window < (self.finished.commands / 4).clamp(MIN_WINDOW, WINDOW)
    }

    /// Set if this flow must queue. The load of one alone has its own bounds.
    #[inline]
    pub fn share_for(&self, flow: &Flow) -> Option<Work> {
        let is_crowded = self.load >= WINDOW && self.load > flow.load;
        (is_crowded || !self.waiting.is_empty()).then(|| self.share())
    }

    fn share(&self) -> Work {
        let (Work { commands, bytes }, busy) = (self.finished, self.busy.max(1));
        Work {
            commands: (commands / busy).max(MIN_SHARE.commands),
            bytes: (bytes / busy).clamp(MIN_SHARE.bytes, MAX_SHARE_BYTES),
        }
    }

    /// Takes note of a connection's turn, after which it has `load` at the workers. Returns how many
    /// commands it started.
    #[inline]
    pub fn account(&mut self, id: ConnectionId, flow: &mut Flow, load: Load) -> usize {
        let Load { commands: load, is_stuck } = load;
        let started = std::mem::take(&mut flow.started);
        let added = started.commands + started.bytes / BYTES_PER_COMMAND;
        flow.bytes_each = started.bytes.checked_div(added).unwrap_or(flow.bytes_each);
        // What was answered as it started, or refused, shows nothing about the workers.
        let finished = (flow.load + added).saturating_sub(load).min(flow.load);
        self.finished.commands += finished;
        self.finished.bytes += finished * flow.bytes_each;
        let before = if flow.in_window.0 == self.window_number { flow.in_window.1 } else { 0 };
        let in_window = if is_stuck { 0 } else { load.min(before + added) };
        self.in_window = self.in_window - before + in_window;
        self.load = self.load - flow.load + load;
        (flow.load, flow.in_window) = (load, (self.window_number, in_window));
        if let Some(held_bytes) = flow.held_bytes.take().filter(|_| !flow.is_queued()) {
            self.enqueue(id, flow, held_bytes);
        }
        let is_busy = load > 0 || flow.is_queued();
        self.busy = self.busy - usize::from(flow.is_busy) + usize::from(is_busy);
        (flow.is_busy, flow.runs_share) = (is_busy, flow.runs_share && load > 0);
        let is_writer = flow.is_slowed_writer && is_busy;
        self.slowed_writers -=
            usize::from(std::mem::replace(&mut flow.is_counted_writer, is_writer));
        self.slowed_writers += usize::from(is_writer);
        let wants_to_read_far =
            flow.wants_to_read_far || (is_writer && self.slowed_writers <= MAX_SLOWED_WRITERS);
        if wants_to_read_far || flow.reads_far {
            let others = self.far_readers - usize::from(flow.reads_far);
            flow.reads_far = wants_to_read_far && others < MAX_FAR_READERS;
            self.far_readers = others + usize::from(flow.reads_far);
        }
        started.commands
    }

    fn enqueue(&mut self, id: ConnectionId, flow: &mut Flow, held_bytes: usize) {
        let share = self.share();
        if flow.may_queue(share) {
            // Its place goes by the part of a share that it wants, since shares may shrink meanwhile. All that
            // are read as far ahead as they may be go in the order in which they came.
            let credit_bytes = held_bytes.min(most_credit(share));
            let part = credit_bytes.min(share.bytes / 2) * MAX_SHARE_BYTES / share.bytes;
            let finish = self.virtual_time + part as u64;
            flow.queued = Some(Queued { since: self.now, finish, credit_bytes });
            self.waiting.insert((finish, id));
        }
    }

    /// The connection whose share comes next, if the window has room for it.
    #[inline]
    pub fn next(&self) -> Option<ConnectionId> {
        self.waiting.first().filter(|_| self.has_room()).map(|&(_, id)| id)
    }

    pub fn grant(&mut self, id: ConnectionId, flow: &mut Flow, op_timeout: Duration) {
        let Queued { since, finish, credit_bytes } = flow.queued.take().expect("it was next");
        let credit_bytes = credit_bytes.min(most_credit(self.share()));
        self.waiting.remove(&(finish, id));
        (self.virtual_time, self.open_at, flow.runs_share) = (finish, self.now, true);
        // It is halved for each tenth of a timeout past the usual wait.
        let lateness = (self.now - since).saturating_sub(op_timeout * 3 / 5);
        let part = (-lateness.div_duration_f64(op_timeout / 10)).exp2();
        (flow.credit_bytes, flow.has_waited) =
            ((credit_bytes as f64 * part).ceil().max(1.0) as usize, true);
    }

    pub fn remove(&mut self, id: ConnectionId, flow: &mut Flow) {
        if let Some(Queued { finish, .. }) = flow.queued.take() {
            self.waiting.remove(&(finish, id));
        }
        flow.wants_to_read_far = false;
        self.account(id, flow, Load::default());
    }

    /// When the window has room, at the latest.
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        let opens_at = || if self.has_room() { Time(0) } else { self.open_at + MAX_SHUT };
        (!self.waiting.is_empty()).then(opens_at)
    }
}
