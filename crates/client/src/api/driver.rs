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
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};
use std::task::{Poll, Waker};
use std::time::Duration;

use slab::Slab;
use tidemark_dpr::{Now, ShardId, Time};
use tidemark_proto::Point;

use crate::{Call, Completion, Core, Failure, Lent, Mode, Reactor, Replies};

/// A driver that no task has turned for this long is left to the pool's thread.
pub const UNLED_AFTER: Duration = Duration::from_millis(1);
/// Asking to be polled again makes some executors wake another thread. So a leader with nothing to
/// hand out turns again within its poll, for this share of a spin.
const POLLS_PER_SPIN: u32 = 8;
/// The next leader is one of this many newest calls, which have the longest to wait.
const CANDIDATES: usize = 16;
/// Abandoned waits are ended once there may be this many, and they may be half of all the calls.
const MIN_ABANDONED: usize = 64;
/// An empty buffer larger than this is given back.
const MAX_IDLE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Job {
    /// Where its command runs. With none, it only waits.
    pub shard: Option<ShardId>,
    pub timeout: Option<Duration>,
    pub awaits: Awaits,
}

/// What a job with no shard waits for.
#[derive(Clone, Copy)]
pub enum Awaits {
    Commit,
    Confirmation,
}

pub enum Outcome {
    Done(Result<Replies, Failure>),
    /// Its time is up, and it may have run. It goes on, and will be done later.
    Overdue,
    /// The driver stopped while it was under way, and it may have run.
    Stopped,
    /// The driver had stopped before it came.
    NotSent,
}

/// Names a call from when it is submitted until it is done or abandoned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key(usize);

#[derive(Clone, Copy)]
pub struct Tag {
    key: Key,
    is_command: bool,
    seen: Option<Point>,
}

/// A call works on a copy of its session's state, which replaces the original with the result.
enum Slot {
    Waiting(Option<Waker>),
    Done(Lent, Result<Replies, Failure>),
    Overdue,
    Stopped,
    Abandoned,
}

/// What tasks share. Its lock is never held across a system call.
#[derive(Default)]
struct Calls {
    slots: Slab<Slot>,
    inbox: Inbox,
    leader: Option<Key>,
    newest: [usize; CANDIDATES],
    submitted: usize,
    /// How many calls have been abandoned since the waits among them were last ended.
    abandoned: usize,
    is_stopped: bool,
}

/// Each job comes with the length of its command, and the commands lie end to end.
#[derive(Default)]
struct Inbox {
    jobs: Vec<(Key, Lent, Job, usize)>,
    commands: Vec<u8>,
}

struct Io {
    reactor: Reactor<Tag>,
    /// Swapped for the full one, so that tasks need not wait while that is read.
    inbox: Inbox,
    /// Woken only once the lock is released, since a waker may run its task at once.
    woken: Vec<Waker>,
    commands_running: usize,
    /// When it last had a job to start or a result to give.
    active_at: Time,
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
    /// How long a leader goes on turning while nothing happens.
    spin: Duration,
    /// When a task last turned it, or zero if that task then gave up the lead.
    led_at_ns: AtomicU64,
    jobs_started: AtomicU64,
    /// Readable when the reactor has something to do.
    pub readiness: OwnedFd,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Driver {
    pub fn new(mut reactor: Reactor<Tag>, spin: Duration) -> std::io::Result<Driver> {
        reactor.core().outlast_deadlines_when_in_doubt();
        let readiness = reactor.hub().registry().as_fd().try_clone_to_owned()?;
        let (inbox, woken, commands_running, active_at) = Default::default();
        let io = Mutex::new(Io { reactor, inbox, woken, commands_running, active_at });
        let (calls, led_at_ns, jobs_started) = Default::default();
        Ok(Driver { calls, io, spin, led_at_ns, jobs_started, readiness })
    }

    /// Returns `None` if the driver has stopped. The caller leads if nobody does, but its first turn
    /// comes only when it is next polled, so that other tasks' calls can join the batch.
    #[inline]
    pub fn submit(&self, state: &Lent, job: Job, command: &[u8], waker: &Waker) -> Option<Key> {
        let slot = Slot::Waiting(Some(waker.clone()));
        let mut guard = lock(&self.calls);
        let calls = &mut *guard;
        if calls.is_stopped {
            return None;
        }
        let key = Key(calls.slots.insert(slot));
        calls.inbox.jobs.push((key, state.clone(), job, command.len()));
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
        state: &mut Lent,
        waker: &Waker,
        uses_multiplexer: bool,
    ) -> (Poll<Outcome>, Help) {
        let mut calls = lock(&self.calls);
        if let Some(outcome) = calls.take_outcome(key, state) {
            hand_over(calls, key);
            return (Poll::Ready(outcome), Help::None);
        }
        let replaced = match &mut calls.slots[key.0] {
            Slot::Waiting(Some(known)) if known.will_wake(waker) => None,
            Slot::Waiting(known) => known.replace(waker.clone()),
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
        state: &mut Lent,
        waker: &Waker,
        uses_multiplexer: bool,
    ) -> (Poll<Outcome>, Help) {
        let is_worth_spinning = match self.io.try_lock() {
            Ok(mut io) => {
                let mut now = io.reactor.now();
                let poll_ends_at = now.time + self.spin / POLLS_PER_SPIN;
                self.led_at_ns.store(now.time.0, Relaxed);
                self.turn(&mut io, now, Some(key), uses_multiplexer);
                while io.commands_running > 0 && io.active_at < now.time && now.time < poll_ends_at
                {
                    now = io.reactor.now();
                    self.turn(&mut io, now, Some(key), uses_multiplexer);
                }
                let is_active = io.commands_running > 0 && now.time - io.active_at < self.spin;
                unlock_and_wake(io);
                is_active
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
        let left = match &calls.slots[key.0] {
            Slot::Done(..) | Slot::Stopped if is_abandoned => Some(calls.slots.remove(key.0)),
            _ if is_abandoned => {
                calls.abandoned += 1;
                Some(std::mem::replace(&mut calls.slots[key.0], Slot::Abandoned))
            }
            Slot::Waiting(_) => {
                Some(std::mem::replace(&mut calls.slots[key.0], Slot::Waiting(None)))
            }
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
        let timeout = io.reactor.prepare_to_wait().unwrap_or(Duration::MAX);
        unlock_and_wake(io);
        Some(timeout)
    }

    pub fn jobs_started(&self) -> u64 {
        self.jobs_started.load(Relaxed)
    }

    /// For what needs only the view.
    pub fn with_core<R>(&self, work: impl FnOnce(&mut Core<Tag>, Now) -> R) -> R {
        let reactor = &mut lock(&self.io).reactor;
        let now = reactor.now_afresh();
        work(reactor.core(), now)
    }

    /// Ends every call, and refuses new ones.
    pub fn stop(&self) {
        let mut woken = Vec::new();
        self.stop_calls(&mut woken);
        woken.into_iter().for_each(Waker::wake);
    }

    fn stop_calls(&self, woken: &mut Vec<Waker>) {
        let mut calls = lock(&self.calls);
        calls.is_stopped = true;
        for (_, slot) in &mut calls.slots {
            if !matches!(slot, Slot::Done(..)) {
                woken.extend(slot.fill(Slot::Stopped));
            }
        }
    }

    /// Starts the jobs that have come, and hands out results. The `leader` looks for its own.
    fn turn(&self, io: &mut Io, now: Now, leader: Option<Key>, uses_multiplexer: bool) {
        let Io { reactor, inbox, woken, commands_running, active_at } = io;
        let has_many_abandoned = {
            let mut calls = lock(&self.calls);
            if calls.is_stopped {
                return;
            }
            std::mem::swap(&mut calls.inbox, inbox);
            calls.abandoned >= MIN_ABANDONED.max(calls.slots.len() / 2)
        };
        if !inbox.jobs.is_empty() {
            *active_at = now.time;
            self.jobs_started.store(self.jobs_started() + inbox.jobs.len() as u64, Relaxed);
            reactor.use_couriers(uses_multiplexer);
            // Only the wall clock shows that a session has aged through a suspension.
            let now = reactor.now_afresh();
            *commands_running += inbox.start(reactor.core(), now);
        }
        if has_many_abandoned {
            self.end_abandoned_waits(reactor.core(), now);
        }
        if let Err(error) = reactor.turn(Some(Duration::ZERO)) {
            tracing::error!("the Tidemark client has stopped: {error}");
            return self.stop_calls(woken);
        }
        let core = reactor.core();
        if !core.has_completions() && !core.has_overdue() {
            return;
        }
        *active_at = now.time;
        let mut calls = lock(&self.calls);
        if calls.is_stopped {
            return;
        }
        while let Some(&Tag { key, .. }) = core.poll_overdue() {
            if let slot @ Slot::Waiting(_) = &mut calls.slots[key.0] {
                woken.extend(slot.fill(Slot::Overdue));
            }
        }
        let mut own_waker = None;
        while let Some(Completion { session, tag, result }) = core.poll_completion() {
            *commands_running -= usize::from(tag.is_command);
            match &mut calls.slots[tag.key.0] {
                Slot::Abandoned => drop(calls.slots.remove(tag.key.0)),
                slot => {
                    // Its next call may go to a driver that has not seen as much.
                    let state = Lent { session, seen: Some(core.furthest(tag.seen)) };
                    let waker = slot.fill(Slot::Done(state, result.map(|it| it.replies)));
                    if Some(tag.key) == leader { own_waker = waker } else { woken.extend(waker) }
                }
            }
        }
        drop(calls);
        drop(own_waker);
    }

    /// A session may begin and drop any number of waits while nothing commits.
    #[cold]
    fn end_abandoned_waits(&self, core: &mut Core<Tag>, now: Now) {
        let mut calls = lock(&self.calls);
        calls.abandoned = 0;
        core.end_waits(now.time, |tag| matches!(calls.slots[tag.key.0], Slot::Abandoned));
    }
}

#[inline]
fn unlock_and_wake(mut io: MutexGuard<Io>) {
    let woken = std::mem::take(&mut io.woken);
    drop(io);
    woken.into_iter().for_each(Waker::wake);
}

/// If `key` leads, it no longer does, and another waiting call is woken to take its place.
#[inline]
fn hand_over(mut calls: MutexGuard<Calls>, key: Key) {
    if calls.leader.take_if(|leader| *leader == key).is_none() || calls.slots.is_empty() {
        return;
    }
    let by_age = (1..=CANDIDATES).map(|age| calls.submitted.wrapping_sub(age) % CANDIDATES);
    let next = by_age.map(|at| calls.newest[at]).find_map(|key| match calls.slots.get(key) {
        Some(Slot::Waiting(Some(waker))) => Some((Key(key), waker.clone())),
        _ => None,
    });
    calls.leader = next.as_ref().map(|(key, _)| *key);
    drop(calls);
    next.into_iter().for_each(|(_, waker)| waker.wake());
}

impl Calls {
    #[inline]
    fn take_outcome(&mut self, key: Key, state: &mut Lent) -> Option<Outcome> {
        match &mut self.slots[key.0] {
            Slot::Waiting(_) | Slot::Abandoned => None,
            slot @ Slot::Overdue => {
                *slot = Slot::Waiting(None);
                Some(Outcome::Overdue)
            }
            Slot::Done(..) | Slot::Stopped => match self.slots.remove(key.0) {
                Slot::Done(after, result) => {
                    *state = after;
                    Some(Outcome::Done(result))
                }
                _ => Some(Outcome::Stopped),
            },
        }
    }
}

impl Slot {
    /// Returns the waker of whoever waits.
    #[inline]
    fn fill(&mut self, outcome: Slot) -> Option<Waker> {
        match std::mem::replace(self, outcome) {
            Slot::Waiting(waker) => waker,
            _ => None,
        }
    }
}

impl Inbox {
    /// Empties itself into the core, and returns how many of its jobs were commands.
    #[inline]
    fn start(&mut self, core: &mut Core<Tag>, now: Now) -> usize {
        let (mut unread, mut count) = (&self.commands[..], 0);
        for (key, state, Job { shard, timeout, awaits }, length) in self.jobs.drain(..) {
            let commands = unread.split_off(..length).expect("a job comes with its command");
            let deadline = timeout.and_then(|timeout| {
                Some(Time(now.time.0.checked_add(timeout.as_nanos().try_into().ok()?)?))
            });
            let tag = Tag { key, is_command: shard.is_some(), seen: state.seen };
            count += usize::from(tag.is_command);
            match shard {
                Some(shard) => {
                    let call =
                        Call { shard, commands, operations: 1, mode: Mode::Native, deadline };
                    core.submit(now, state, call, tag);
                }
                None => match awaits {
                    Awaits::Commit => core.wait_committed(now, state, deadline, tag),
                    Awaits::Confirmation => core.confirm(now, state, deadline, tag),
                },
            }
        }
        self.commands.clear();
        self.commands.shrink_to(MAX_IDLE_BYTES);
        count
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{Session, SessionId};

    use super::*;
    use crate::Options;

    #[test]
    fn dropped_waits_do_not_pile_up_in_an_outage_and_the_others_go_on() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = Options { seeds: vec![silent.local_addr().unwrap()], ..Options::default() };
        let driver = Driver::new(Reactor::new(&options).unwrap(), Duration::ZERO).unwrap();
        let (mut session, waker) = (Session::new(SessionId(1)).into(), Waker::noop());
        let wait = Job { shard: None, timeout: None, awaits: Awaits::Commit };
        let wanted = driver.submit(&session, wait, &[], waker).unwrap();
        for _ in 0..10 * MIN_ABANDONED {
            driver.leave(driver.submit(&session, wait, &[], waker).unwrap(), true);
            assert!(driver.poll(wanted, &mut session, waker, false).0.is_pending());
        }
        assert!(driver.with_core(|core, _| core.pending()) <= MIN_ABANDONED);
        assert!(lock(&driver.calls).slots.len() <= MIN_ABANDONED);
    }

    #[test]
    fn nor_do_the_confirmations_of_dropped_resumes() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = Options { seeds: vec![silent.local_addr().unwrap()], ..Options::default() };
        for awaits in [Awaits::Confirmation, Awaits::Commit] {
            let driver = Driver::new(Reactor::new(&options).unwrap(), Duration::ZERO).unwrap();
            let (mut session, waker) = (Session::new(SessionId(1)).into(), Waker::noop());
            let job = Job { shard: None, timeout: None, awaits };
            let wanted = driver.submit(&session, job, &[], waker).unwrap();
            for _ in 0..10 * MIN_ABANDONED {
                driver.leave(driver.submit(&session, job, &[], waker).unwrap(), true);
                assert!(driver.poll(wanted, &mut session, waker, false).0.is_pending());
            }
            assert!(driver.with_core(|core, _| core.pending()) <= MIN_ABANDONED);
            assert!(lock(&driver.calls).slots.len() <= MIN_ABANDONED);
        }
    }
}
