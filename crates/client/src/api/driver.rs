//! A [`Reactor`] that is turned by the tasks that wait for it.
//!
//! Waking a task from another thread costs more than the whole of its request. So one of the
//! waiting futures is the *leader*: each time that it is polled it turns the reactor, wakes the
//! futures whose results have come, and asks to be polled again. They are woken on the executor's
//! own thread, whichever executor that is. When the leader has its own result, it wakes another
//! future to take its place.
//!
//! Nothing depends on a leader being polled. The [pool](super::pool)'s thread turns any driver that
//! no task has turned for a millisecond, and does all the waiting that takes longer than a spin.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::task::{Poll, Waker};
use std::time::Duration;

use slab::Slab;
use tidemark_dpr::cache::prefetch;
use tidemark_dpr::{Now, Session, ShardId, Time, WorldLine};
use tidemark_proto::Revision;
use tidemark_runtime::PollingPolicy;

use super::lock;
use super::uncommitted::{Owner, Uncommitted};
use crate::{Call, Completion, Core, Failure, Mode, Reactor, Replies};

/// A driver that no task has turned for this long is left to the pool's thread.
pub const UNLED_AFTER: Duration = Duration::from_millis(1);
/// Asking to be polled again makes some executors wake another thread. So a leader with nothing to
/// hand out turns again within its poll, for up to this long.
const LONGEST_POLL: Duration = Duration::from_micros(20);
/// The next leader is one of this many newest calls, which have the longest to wait.
const CANDIDATES: usize = 16;
/// Results are handed out this many at a time, so that no task waits long for the lock.
const RESULTS_PER_LOCK: usize = 32;
/// A leader usually wakes no more tasks than fit in its thread's own run queue, which in tokio holds 256.
/// The rest would spill into a queue that all threads share, and leave their caches behind.
const RESULTS_PER_POLL: usize = 192;
const LOOKAHEAD: usize = 4;
/// An empty buffer larger than this is given back.
const MAX_IDLE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Job {
    /// Where its command runs. With none, it waits for the session to be committed.
    pub shard: Option<ShardId>,
    pub timeout: Timeout,
    pub owner: Owner,
}

/// An `Option<Duration>` in half the space.
#[derive(Clone, Copy)]
pub struct Timeout {
    ns: u64,
}

impl Timeout {
    /// One of 584 years or more never ends.
    pub fn new(timeout: Option<Duration>) -> Timeout {
        Timeout { ns: timeout.and_then(|it| it.as_nanos().try_into().ok()).unwrap_or(u64::MAX) }
    }

    #[inline]
    fn deadline(self, now: Time) -> Option<Time> {
        now.0.checked_add(self.ns).map(Time)
    }
}

pub enum Outcome {
    Done(Result<Replies, Failure>),
    /// Its time is up, and it may have run. It goes on, and will be done later.
    Overdue,
    Stopped,
}

/// Names a call from when it is submitted until it is done or abandoned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key(u32);

impl Key {
    #[inline]
    fn index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Copy)]
pub struct Tag {
    key: Key,
    is_command: bool,
    owner: Owner,
}

/// A call is given its session's state, and gives it back with the result.
enum CallState {
    Waiting(Option<Waker>),
    Done(Session, Result<Replies, Failure>),
    Overdue,
    Stopped,
    Abandoned,
}

/// What tasks share. Its lock is never held across a system call.
#[derive(Default)]
struct Calls {
    call_states: Slab<CallState>,
    inbox: Inbox,
    leader: Option<Key>,
    newest: [u32; CANDIDATES],
    submitted: usize,
    is_stopped: bool,
}

/// Each job comes with the length of its command, and the commands lie end to end.
#[derive(Default)]
struct Inbox {
    jobs: Vec<(Key, Session, Job, usize)>,
    commands: Vec<u8>,
}

struct Io {
    reactor: Reactor<Tag>,
    /// Swapped for the full one, so that tasks need not wait while that is read.
    inbox: Inbox,
    woken: Vec<Waker>,
    commands_running: usize,
    /// When it last had a job to start or a result to give.
    active_at: Time,
    polling: PollingPolicy,
    /// The view that the uncommitted commands were last held against.
    followed: Option<(Revision, WorldLine)>,
}

/// What the caller must do for the driver.
#[derive(PartialEq, Eq)]
pub enum Help {
    None,
    /// No task will turn it, so the pool's thread must.
    WakeThread,
}

#[repr(align(128))]
pub struct Driver {
    calls: Mutex<Calls>,
    io: Mutex<Io>,
    /// The client's logs, and the index of this driver's. Lock a log before `calls`.
    uncommitted: (Arc<Uncommitted>, usize),
    /// When a task last turned it, or zero if that task then gave up the lead.
    led_at_ns: AtomicU64,
    jobs_started: AtomicU64,
    /// Readable when the reactor has something to do.
    pub readiness: OwnedFd,
}

impl Driver {
    pub fn new(
        mut reactor: Reactor<Tag>,
        uncommitted: (Arc<Uncommitted>, usize),
    ) -> std::io::Result<Driver> {
        reactor.core().outlast_deadlines_when_in_doubt();
        let readiness = reactor.hub().registry().as_fd().try_clone_to_owned()?;
        let (inbox, woken, commands_running, active_at, polling, followed) = Default::default();
        let io = Mutex::new(Io {
            reactor,
            inbox,
            woken,
            commands_running,
            active_at,
            polling,
            followed,
        });
        let (calls, led_at_ns, jobs_started) = Default::default();
        Ok(Driver { calls, io, uncommitted, led_at_ns, jobs_started, readiness })
    }

    /// Returns `None` if the driver has stopped. The caller leads if nobody does, but its first
    /// turn comes only when it is next polled, so that other tasks' calls can join the batch.
    #[inline]
    pub fn submit(
        &self,
        state: &mut Session,
        job: Job,
        command: &[u8],
        waker: &Waker,
    ) -> Option<Key> {
        let kept_waker = waker.clone();
        let mut guard = lock(&self.calls);
        let calls = &mut *guard;
        if calls.is_stopped {
            return None;
        }
        let key = calls.call_states.insert(CallState::Waiting(Some(kept_waker)));
        let key = Key(key.try_into().expect("fewer than four billion sessions are busy"));
        // A wait may be abandoned, and its session must then be as it was.
        let state = if job.shard.is_some() { state.take() } else { state.clone() };
        calls.inbox.jobs.push((key, state, job, command.len()));
        calls.inbox.commands.extend_from_slice(command);
        calls.newest[calls.submitted % CANDIDATES] = key.0;
        calls.submitted = calls.submitted.wrapping_add(1);
        let is_leader = *calls.leader.get_or_insert(key) == key;
        drop(guard);
        if is_leader {
            waker.wake_by_ref();
        }
        Some(key)
    }

    /// After any outcome but `Overdue`, the key is no longer the caller's.
    #[inline]
    pub fn poll(
        &self,
        key: Key,
        state: &mut Session,
        waker: &Waker,
        uses_multiplexer: bool,
    ) -> (Poll<Outcome>, Help) {
        let mut calls = lock(&self.calls);
        if let Some(outcome) = calls.take_outcome(key, state) {
            hand_over(calls, key);
            return (Poll::Ready(outcome), Help::None);
        }
        let replaced = match &mut calls.call_states[key.index()] {
            CallState::Waiting(Some(known)) if known.will_wake(waker) => None,
            CallState::Waiting(known) => known.replace(waker.clone()),
            _ => None,
        };
        let is_leader = *calls.leader.get_or_insert(key) == key;
        drop(calls);
        // Only now, for the same reason as in `leave`.
        drop(replaced);
        if !is_leader {
            return (Poll::Pending, Help::None);
        }
        self.lead(key, state, waker, uses_multiplexer)
    }

    #[inline(never)]
    fn lead(
        &self,
        key: Key,
        state: &mut Session,
        waker: &Waker,
        uses_multiplexer: bool,
    ) -> (Poll<Outcome>, Help) {
        let is_worth_spinning = match self.io.try_lock() {
            Ok(mut io) => {
                let mut now = io.reactor.now();
                let poll_ends_at = now.time + LONGEST_POLL;
                self.led_at_ns.store(now.time.0, Relaxed);
                self.turn(&mut io, now, Some(key), uses_multiplexer);
                while io.should_poll(now.time) && io.active_at < now.time && now.time < poll_ends_at
                {
                    now = io.reactor.now();
                    self.turn(&mut io, now, Some(key), uses_multiplexer);
                }
                io.should_poll(now.time)
            }
            Err(error) => matches!(error, TryLockError::WouldBlock),
        };
        let mut calls = lock(&self.calls);
        if let Some(outcome) = calls.take_outcome(key, state) {
            hand_over(calls, key);
            return (Poll::Ready(outcome), Help::None);
        }
        if is_worth_spinning || !calls.inbox.jobs.is_empty() {
            drop(calls);
            waker.wake_by_ref();
            return (Poll::Pending, Help::None);
        }
        calls.leader.take_if(|leader| *leader == key);
        self.led_at_ns.store(0, Relaxed);
        (Poll::Pending, Help::WakeThread)
    }

    /// The call's future has been dropped. Unless it is `abandoned`, it can be polled again.
    pub fn leave(&self, key: Key, is_abandoned: bool) {
        let mut calls = lock(&self.calls);
        let left = match &calls.call_states[key.index()] {
            CallState::Done(..) | CallState::Stopped if is_abandoned => {
                Some(calls.call_states.remove(key.index()))
            }
            _ if is_abandoned => {
                Some(std::mem::replace(&mut calls.call_states[key.index()], CallState::Abandoned))
            }
            CallState::Waiting(_) => Some(std::mem::replace(
                &mut calls.call_states[key.index()],
                CallState::Waiting(None),
            )),
            _ => None,
        };
        hand_over(calls, key);
        // Dropping a waker may drop a task, whose own calls then need the lock.
        drop(left);
    }

    /// For the pool's thread. Returns how long it may wait for [`readiness`](Self::readiness), or
    /// `None` if tasks are looking after the driver.
    pub fn turn_unless_led(&self, now: Now, uses_multiplexer: bool) -> Option<Duration> {
        if now.time - Time(self.led_at_ns.load(Relaxed)) < UNLED_AFTER {
            return None;
        }
        let mut io = lock(&self.io);
        lock(&self.calls).leader = None;
        self.turn(&mut io, now, None, uses_multiplexer);
        Some(io.reactor.prepare_to_wait().unwrap_or(Duration::MAX))
    }

    pub fn jobs_started(&self) -> u64 {
        self.jobs_started.load(Relaxed)
    }

    /// For what needs only the view.
    pub fn with_core<R>(&self, work: impl FnOnce(&mut Core<Tag>, Now) -> R) -> R {
        let reactor = &mut lock(&self.io).reactor;
        let now = reactor.now();
        work(reactor.core(), now)
    }

    pub fn is_stopped(&self) -> bool {
        lock(&self.calls).is_stopped
    }

    /// Ends every call, and refuses new ones.
    pub fn stop(&self) {
        let mut woken = Vec::new();
        let mut calls = lock(&self.calls);
        calls.is_stopped = true;
        for (_, call_state) in &mut calls.call_states {
            if !matches!(call_state, CallState::Done(..)) {
                woken.extend(call_state.fill(CallState::Stopped));
            }
        }
        drop(calls);
        woken.into_iter().for_each(Waker::wake);
    }

    /// Starts the jobs that have come, and hands out results. The `leader` looks for its own.
    fn turn(&self, io: &mut Io, now: Now, leader: Option<Key>, uses_multiplexer: bool) {
        let Io { reactor, inbox, woken, commands_running, active_at, polling, followed } = io;
        {
            let mut calls = lock(&self.calls);
            if calls.is_stopped {
                return;
            }
            std::mem::swap(&mut calls.inbox, inbox);
        }
        // Never fewer than it starts, or results would pile up in a program that has fallen behind.
        let most_results = leader.map_or(usize::MAX, |_| RESULTS_PER_POLL.max(inbox.jobs.len()));
        if !inbox.jobs.is_empty() {
            *active_at = now.time;
            self.jobs_started.store(self.jobs_started() + inbox.jobs.len() as u64, Relaxed);
            reactor.use_multiplexer(uses_multiplexer);
            *commands_running += inbox.start(reactor.core(), now);
        }
        if let Err(error) = reactor.turn(Some(Duration::ZERO)) {
            tracing::error!("the Tidemark client has stopped: {error}");
            return self.stop();
        }
        if reactor.core().is_replaced() {
            tracing::error!(
                "the Tidemark client has stopped: another cluster has replaced its own"
            );
            return self.stop();
        }
        let (core, (uncommitted, index)) = (reactor.core(), &self.uncommitted);
        if let Some(view) = core.view() {
            let known = (view.revision, view.frontier.worldline);
            match followed.replace(known) {
                Some(before) if before == known => {}
                Some((_, worldline)) if worldline == known.1 => {
                    uncommitted.log(*index).follow(&view.frontier);
                }
                _ => uncommitted.follow_all(*index, &view.frontier),
            }
        }
        for _ in 0..most_results.div_ceil(RESULTS_PER_LOCK) {
            if !core.has_completions() && !core.has_overdue() {
                break;
            }
            *active_at = now.time;
            let (mut log, mut calls) = (uncommitted.log(*index), lock(&self.calls));
            if calls.is_stopped {
                return;
            }
            while let Some(&Tag { key, .. }) = core.poll_overdue() {
                if let call_state @ CallState::Waiting(_) = &mut calls.call_states[key.index()] {
                    woken.extend(call_state.fill(CallState::Overdue));
                }
            }
            let mut own_waker = None;
            for _ in 0..RESULTS_PER_LOCK {
                if let Some(ahead) = core.peek_tag(LOOKAHEAD) {
                    prefetch(&calls.call_states[ahead.key.index()]);
                }
                if let Some((tag, session, command, at)) = core.peek_executed()
                    && !matches!(calls.call_states[tag.key.index()], CallState::Abandoned)
                {
                    log.record((tag.owner, session.issued()), (session.worldline(), at), command);
                }
                let Some(Completion { session, tag, result }) = core.poll_completion() else {
                    break;
                };
                *commands_running -= usize::from(tag.is_command);
                match &mut calls.call_states[tag.key.index()] {
                    CallState::Abandoned => drop(calls.call_states.remove(tag.key.index())),
                    call_state => match call_state
                        .fill(CallState::Done(session, result.map(|it| it.replies)))
                    {
                        waker if Some(tag.key) == leader => own_waker = waker,
                        Some(waker) => woken.push(waker),
                        None => {}
                    },
                }
            }
            drop((calls, log));
            drop(own_waker);
            woken.drain(..).for_each(Waker::wake);
        }
        if *active_at == now.time {
            polling.note_work(now.time, *commands_running > 0);
        }
    }
}

impl Io {
    /// With no command running, the leader has no reply to poll for.
    #[inline]
    fn should_poll(&self, now: Time) -> bool {
        self.commands_running > 0 && self.polling.should_poll(now)
    }
}

/// If `key` leads, it no longer does, and another waiting call is woken to take its place.
#[inline]
fn hand_over(mut calls: MutexGuard<Calls>, key: Key) {
    if calls.leader.take_if(|leader| *leader == key).is_none() || calls.call_states.is_empty() {
        return;
    }
    let by_age = (1..=CANDIDATES).map(|age| calls.submitted.wrapping_sub(age) % CANDIDATES);
    let next = by_age.map(|at| calls.newest[at]).find_map(|key| {
        match calls.call_states.get(key as usize) {
            Some(CallState::Waiting(Some(waker))) => Some((Key(key), waker.clone())),
            _ => None,
        }
    });
    calls.leader = next.as_ref().map(|(key, _)| *key);
    drop(calls);
    next.into_iter().for_each(|(_, waker)| waker.wake());
}

impl Calls {
    #[inline(always)]
    fn take_outcome(&mut self, key: Key, state: &mut Session) -> Option<Outcome> {
        match &mut self.call_states[key.index()] {
            CallState::Waiting(_) | CallState::Abandoned => None,
            call_state @ CallState::Overdue => {
                *call_state = CallState::Waiting(None);
                Some(Outcome::Overdue)
            }
            CallState::Done(after, result) => {
                std::mem::swap(state, after);
                let result = std::mem::replace(result, Err(Failure::NotRun));
                self.call_states.remove(key.index());
                Some(Outcome::Done(result))
            }
            CallState::Stopped => {
                self.call_states.remove(key.index());
                Some(Outcome::Stopped)
            }
        }
    }
}

impl CallState {
    /// Returns the waker of whoever waits.
    #[inline(always)]
    fn fill(&mut self, outcome: CallState) -> Option<Waker> {
        let waker = if let CallState::Waiting(waker) = self { waker.take() } else { None };
        *self = outcome;
        waker
    }
}

impl Inbox {
    /// Empties itself into the core, and returns how many of its jobs were commands.
    #[inline]
    fn start(&mut self, core: &mut Core<Tag>, now: Now) -> usize {
        let (mut unread, mut count) = (&self.commands[..], 0);
        for (key, state, Job { shard, timeout, owner }, length) in self.jobs.drain(..) {
            let commands = unread.split_off(..length).expect("a job comes with its command");
            let deadline = timeout.deadline(now.time);
            let tag = Tag { key, is_command: shard.is_some(), owner };
            count += usize::from(tag.is_command);
            match shard {
                Some(shard) => {
                    let call =
                        Call { shard, commands, operations: 1, mode: Mode::Native, deadline };
                    core.submit(now, state, call, tag);
                }
                None => core.wait_committed(now, state, deadline, tag),
            }
        }
        self.commands.clear();
        self.commands.shrink_to(MAX_IDLE_BYTES);
        count
    }
}
