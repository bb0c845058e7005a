//! The lines of `CLIENT LIST`, which a process's threads share.
//!
//! A line has a [`Description`], which few commands change, and a [`State`], which any may. So the
//! description is kept under a lock, and the state where only its connection writes.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use tidemark_dpr::Time;

/// Times of input are rounded down to this, about 67 ms, so a busy connection seldom has a new state.
const GRAIN_NS: u64 = 1 << 26;
/// What the line of a connection with no subscription has.
pub const NO_SUBSCRIPTIONS: &str = " sub=0 psub=0 ssub=0 ";

/// A line for each of a process's connections, by its id.
#[derive(Default)]
pub struct ClientLines {
    lines: Mutex<BTreeMap<u64, Line>>,
    /// Counts `CLIENT KILL`s, so that a thread can tell without the lock whether to look for marks.
    kills: AtomicU64,
}

impl ClientLines {
    pub fn get(&self) -> MutexGuard<'_, BTreeMap<u64, Line>> {
        self.lines.lock().expect("no thread panics while it holds the lines")
    }

    /// Marks these connections, for their threads to end.
    pub fn kill(&self, ids: impl Iterator<Item = u64>) {
        let lines = self.get();
        ids.filter_map(|id| lines.get(&id)).for_each(|it| it.state.is_killed.store(true, Relaxed));
        self.kills.fetch_add(1, Release);
    }

    #[inline]
    pub fn kills(&self) -> u64 {
        self.kills.load(Acquire)
    }
}

/// The fields before a line's state, and those after it.
#[derive(Clone, PartialEq, Eq)]
pub struct Description {
    pub before: String,
    pub after: String,
}

impl Description {
    /// The line as other processes list it. They cannot know its state, so that is left out.
    pub fn alone(&self) -> String {
        format!("{} {}\n", self.before, self.after)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct State {
    input_at: Time,
    /// How many commands its open transaction has, or -1 with none.
    queued: i64,
    is_blocked: bool,
}

impl State {
    #[inline]
    pub fn new(input_at: Time, queued: Option<usize>, is_blocked: bool) -> State {
        let input_at = Time(input_at.0 - input_at.0 % GRAIN_NS);
        State { input_at, queued: queued.map_or(-1, |count| count as i64), is_blocked }
    }
}

#[derive(Default)]
struct SharedState {
    input_at_ns: AtomicU64,
    queued: AtomicI64,
    is_blocked: AtomicBool,
    is_monitoring: AtomicBool,
    /// The only one that other connections write.
    is_killed: AtomicBool,
}

/// A connection's end of its line.
#[derive(Default)]
pub struct StateWriter {
    pub opened_at: Time,
    /// A copy, so that a turn which changes nothing touches no shared memory.
    written: State,
    shared: Arc<SharedState>,
    has_taken_kill: bool,
}

impl StateWriter {
    #[inline]
    pub fn write(&mut self, state: State) {
        if self.written != state {
            self.written = state;
            self.shared.input_at_ns.store(state.input_at.0, Relaxed);
            self.shared.queued.store(state.queued, Relaxed);
            self.shared.is_blocked.store(state.is_blocked, Relaxed);
        }
    }

    pub fn set_monitoring(&self, is_so: bool) {
        self.shared.is_monitoring.store(is_so, Relaxed);
    }

    /// It is true once, after the connection has been marked.
    pub fn take_kill(&mut self) -> bool {
        self.shared.is_killed.load(Relaxed) && !std::mem::replace(&mut self.has_taken_kill, true)
    }

    pub fn line(&self, description: Description) -> Line {
        Line { description, opened_at: self.opened_at, state: self.shared.clone() }
    }
}

pub struct Line {
    pub description: Description,
    opened_at: Time,
    state: Arc<SharedState>,
}

impl Line {
    pub fn text(&self, now: Time) -> String {
        let (Description { before, after }, state) = (&self.description, &self.state);
        let input_at = Time(state.input_at_ns.load(Relaxed)).max(self.opened_at);
        let [age, idle] = [self.opened_at, input_at].map(|since| (now - since).as_secs());
        let queued = state.queued.load(Relaxed);
        let flags = [
            ('O', state.is_monitoring.load(Relaxed)),
            ('P', !after.contains(NO_SUBSCRIPTIONS)),
            ('x', queued >= 0),
            ('b', state.is_blocked.load(Relaxed)),
            ('c', state.is_killed.load(Relaxed)),
        ];
        let flags: String = flags.iter().filter(|it| it.1).map(|it| it.0).collect();
        let flags = if flags.is_empty() { "N" } else { &flags };
        format!("{before} age={age} idle={idle} flags={flags} multi={queued} {after}\n")
    }
}
