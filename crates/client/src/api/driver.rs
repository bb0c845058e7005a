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

use std::ops::ControlFlow;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::task::{Poll, Waker};
use std::time::Duration;

use slab::Slab;
use tidemark_command::chain;
use tidemark_dpr::cache::prefetch;
use tidemark_dpr::{Now, Time, WorldLine};
use tidemark_proto::{Point, ReplyLimit, View};
use tidemark_runtime::{Clock, PollingPolicy};

use super::job::{Awaits, Job, Outcome};
use super::lock;
use super::uncommitted::{Owner, Uncommitted};
use crate::{Call, Completion, Core, Failure, Lent, Mode, Origin, Reactor, Replies};

/// A driver that no task has turned for this long is left to the pool's thread.
pub const UNLED_AFTER: Duration = Duration::from_millis(1);
/// Asking to be polled again makes some executors wake another thread. So a leader with nothing to
/// hand out turns again within its poll, for up to this long.
const LONGEST_POLL: Duration = Duration::from_micros(20);
/// The next leader is one of this many newest calls, which have the longest to wait.
const CANDIDATES: usize = 16;
/// Abandoned waits are ended once there may be this many, and they may be half of all the calls.
const MIN_ABANDONED: usize = 64;
/// Commands that have been abandoned are looked for at most this often, since that looks at every call.
const ABANDON_EVERY: Duration = Duration::from_millis(50);
/// Results are handed out this many at a time, so that no task waits long for the lock.
const RESULTS_PER_LOCK: usize = 32;
/// A leader usually wakes no more tasks than fit in its thread's own run queue, which in tokio holds 256.
/// The rest would spill into a queue that all threads share, and leave their caches behind.
const RESULTS_PER_POLL: usize = 192;
const LOOKAHEAD: usize = 4;
/// An empty buffer larger than this is given back.
const MAX_IDLE_BYTES: usize = 1 << 20;

/// Names a call from when it is submitted until it is done or abandoned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key(usize);

#[derive(Clone, Copy)]
pub struct Tag {
    key: Key,
    is_command: bool,
    seen: Option<Point>,
    owner: Owner,
}

/// A call is given its session's state, and gives it back with the result.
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
    /// When the first was abandoned that the core has yet to be told of.
    abandoned_at: Option<Now>,
    is_stopped: bool,
}

/// Each job comes with the length of its command, and the commands lie end to end.
#[derive(Default)]
struct Inbox {
    jobs: Vec<(Key, Lent, Job, usize)>,
    commands: Vec<u8>,
    /// When the first of its chains was called for.
    chained_at: Option<Now>,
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
    polling: PollingPolicy,
    /// How far the view had got when the log of uncommitted commands last followed it.
    followed: Option<(Point, WorldLine)>,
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

    /// Returns `None` if the driver has stopped. The caller leads if nobody does, but its first turn
    /// comes only when it is next polled, so that other tasks' calls can join the batch.
    #[inline]
    pub fn submit(&self, state: &mut Lent, job: Job, command: &[u8], waker: &Waker) -> Option<Key> {
        let kept_waker = waker.clone();
        let mut guard = lock(&self.calls);
        let calls = &mut *guard;
        if calls.is_stopped {
            return None;
        }
        let key = Key(calls.slots.insert(Slot::Waiting(Some(kept_waker))));
        // A wait may be abandoned, and its session must then be as it was.
        let session =
            if job.shard.is_some() { state.session.take() } else { state.session.clone() };
        calls.inbox.jobs.push((key, Lent { session, seen: state.seen }, job, command.len()));
        calls.inbox.commands.extend_from_slice(command);
        if command.starts_with(&chain::PREFIX) {
            calls.inbox.chained_at.get_or_insert_with(|| Clock::new().now());
        }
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
        let (is_worth_spinning, has_results_left) = match self.io.try_lock() {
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
                let found = (io.should_poll(now.time), io.has_results());
                unlock_and_wake(io);
                found
            }
            Err(error) => (matches!(error, TryLockError::WouldBlock), false),
        };
        let mut calls = lock(&self.calls);
        if let Some(outcome) = calls.take_outcome(key, state) {
            let has_successor = hand_over(calls, key);
            let help =
                if has_results_left && !has_successor { self.give_up_lead() } else { Help::None };
            return (Poll::Ready(outcome), help);
        }
        if has_results_left || is_worth_spinning || !calls.inbox.jobs.is_empty() {
            drop(calls);
            waker.wake_by_ref();
            return (Poll::Pending, Help::None);
        }
        calls.leader.take_if(|leader| *leader == key);
        (Poll::Pending, self.give_up_lead())
    }

    fn give_up_lead(&self) -> Help {
        self.led_at_ns.store(0, Relaxed);
        Help::WakeThread
    }

    /// The call's future has been dropped. Unless it is `abandoned`, it can be polled again.
    pub fn leave(&self, key: Key, is_abandoned: bool) {
        let mut calls = lock(&self.calls);
        let left = match &calls.slots[key.0] {
            Slot::Done(..) | Slot::Stopped if is_abandoned => Some(calls.slots.remove(key.0)),
            _ if is_abandoned => {
                calls.abandoned += 1;
                calls.abandoned_at.get_or_insert_with(|| Clock::new().now());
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
        let Io { reactor, inbox, woken, commands_running, active_at, followed, .. } = io;
        let (has_many_abandoned, abandoned_at) = {
            let mut calls = lock(&self.calls);
            if calls.is_stopped {
                return;
            }
            std::mem::swap(&mut calls.inbox, inbox);
            let abandoned_at = calls.abandoned_at.take_if(|at| now.since(*at) >= ABANDON_EVERY);
            (calls.abandoned >= MIN_ABANDONED.max(calls.slots.len() / 2), abandoned_at)
        };
        // Never fewer than it starts, or results would pile up in a program that has fallen behind.
        let most_results = leader.map_or(usize::MAX, |_| RESULTS_PER_POLL.max(inbox.jobs.len()));
        if !inbox.jobs.is_empty() {
            *active_at = now.time;
            self.jobs_started.store(self.jobs_started() + inbox.jobs.len() as u64, Relaxed);
            reactor.use_couriers(uses_multiplexer);
            // Only the wall clock shows that a session has aged through a suspension.
            let now = reactor.now_afresh();
            *commands_running += inbox.start(reactor.core(), now);
        }
        if let Some(at) = abandoned_at {
            self.limit_abandoned_commands(reactor.core(), now, at);
        }
        if has_many_abandoned {
            self.end_abandoned_waits(reactor.core(), now);
        }
        if let Err(error) = reactor.turn(Some(Duration::ZERO)) {
            tracing::error!("the Tidemark client has stopped: {error}");
            return self.stop_calls(woken);
        }
        let (core, (uncommitted, index)) = (reactor.core(), &self.uncommitted);
        if let Some(View { frontier, .. }) = core.view() {
            let known = (core.point(), frontier.worldline);
            match followed.replace(known) {
                Some(before) if before == known => {}
                Some((_, worldline)) if worldline == known.1 => {
                    uncommitted.log(*index).follow(frontier)
                }
                _ => uncommitted.follow_all(*index, frontier),
            }
        }
        for _ in 0..most_results.div_ceil(RESULTS_PER_LOCK) {
            if !io.has_results() || self.hand_out(io, leader).is_break() {
                break;
            }
            io.active_at = now.time;
        }
        if io.active_at == now.time {
            io.polling.note_work(now.time, io.commands_running > 0);
        }
    }

    /// Hands out a few results. It breaks if the driver has stopped.
    #[inline]
    fn hand_out(&self, io: &mut Io, leader: Option<Key>) -> ControlFlow<()> {
        let Io { reactor, woken, commands_running, .. } = io;
        let (core, (uncommitted, index)) = (reactor.core(), &self.uncommitted);
        let (mut log, mut calls) = (uncommitted.log(*index), lock(&self.calls));
        if calls.is_stopped {
            return ControlFlow::Break(());
        }
        while let Some(&Tag { key, .. }) = core.poll_overdue() {
            if let slot @ Slot::Waiting(_) = &mut calls.slots[key.0] {
                woken.extend(slot.fill(Slot::Overdue));
            }
        }
        let mut own_waker = None;
        for _ in 0..RESULTS_PER_LOCK {
            if let Some(ahead) = core.peek_tag(LOOKAHEAD) {
                prefetch(&calls.slots[ahead.key.0]);
            }
            if let Some((tag, session, command, at)) = core.peek_executed()
                && !matches!(calls.slots[tag.key.0], Slot::Abandoned)
            {
                log.record((tag.owner, session.issued()), (session.worldline(), at), command);
            }
            let Some(Completion { session, tag, result }) = core.poll_completion() else {
                break;
            };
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
        drop((calls, log));
        drop(own_waker);
        ControlFlow::Continue(())
    }

    /// Whoever dropped a session may since have written through another, so its command must not start late.
    #[cold]
    fn limit_abandoned_commands(&self, core: &mut Core<Tag>, now: Now, at: Now) {
        let (calls, since) = (lock(&self.calls), core.moment(now).earlier_by(now.since(at)));
        core.abandon(since, |tag| matches!(calls.slots[tag.key.0], Slot::Abandoned));
    }

    /// A session may begin and drop any number of waits while nothing commits.
    #[cold]
    fn end_abandoned_waits(&self, core: &mut Core<Tag>, now: Now) {
        let mut calls = lock(&self.calls);
        calls.abandoned = 0;
        core.end_waits(now.time, |tag| matches!(calls.slots[tag.key.0], Slot::Abandoned));
    }
}

impl Io {
    /// With no command running, the leader has no reply to poll for.
    #[inline]
    fn should_poll(&self, now: Time) -> bool {
        self.commands_running > 0 && self.polling.should_poll(now)
    }

    #[inline]
    fn has_results(&mut self) -> bool {
        self.reactor.core().has_completions() || self.reactor.core().has_overdue()
    }
}

#[inline]
fn unlock_and_wake(mut io: MutexGuard<Io>) {
    let woken = std::mem::take(&mut io.woken);
    drop(io);
    woken.into_iter().for_each(Waker::wake);
}

/// If `key` leads, it no longer does, and another waiting call is woken to take its place.
/// Returns whether one was.
#[inline]
fn hand_over(mut calls: MutexGuard<Calls>, key: Key) -> bool {
    if calls.leader.take_if(|leader| *leader == key).is_none() || calls.slots.is_empty() {
        return false;
    }
    let by_age = (1..=CANDIDATES).map(|age| calls.submitted.wrapping_sub(age) % CANDIDATES);
    let next = by_age.map(|at| calls.newest[at]).find_map(|key| match calls.slots.get(key) {
        Some(Slot::Waiting(Some(waker))) => Some((Key(key), waker.clone())),
        _ => None,
    });
    calls.leader = next.as_ref().map(|(key, _)| *key);
    drop(calls);
    next.map(|(_, waker)| waker.wake()).is_some()
}

impl Calls {
    #[inline(always)]
    fn take_outcome(&mut self, key: Key, state: &mut Lent) -> Option<Outcome> {
        match &mut self.slots[key.0] {
            Slot::Waiting(_) | Slot::Abandoned => None,
            slot @ Slot::Overdue => {
                *slot = Slot::Waiting(None);
                Some(Outcome::Overdue)
            }
            Slot::Done(after, result) => {
                std::mem::swap(state, after);
                let result = std::mem::replace(result, Err(Failure::NotRun));
                self.slots.remove(key.0);
                Some(Outcome::Done(result))
            }
            Slot::Stopped => {
                self.slots.remove(key.0);
                Some(Outcome::Stopped)
            }
        }
    }
}

impl Slot {
    /// Returns the waker of whoever waits.
    #[inline(always)]
    fn fill(&mut self, outcome: Slot) -> Option<Waker> {
        let waker = if let Slot::Waiting(waker) = self { waker.take() } else { None };
        *self = outcome;
        waker
    }
}

impl Inbox {
    /// Empties itself into the core, and returns how many of its jobs were commands.
    #[inline]
    fn start(&mut self, core: &mut Core<Tag>, now: Now) -> usize {
        let (mut unread, mut count) = (&self.commands[..], 0);
        let age = self.chained_at.take().map_or(Duration::ZERO, |at| now.since(at));
        for (key, state, Job { shard, timeout, owner, awaits }, length) in self.jobs.drain(..) {
            let commands = unread.split_off(..length).expect("a job comes with its command");
            let deadline = timeout.deadline(now.time);
            let tag = Tag { key, is_command: shard.is_some(), seen: state.seen, owner };
            count += usize::from(tag.is_command);
            match shard {
                Some(shard) => {
                    let call =
                        Call { shard, commands, operations: 1, mode: Mode::Native, deadline };
                    let origin = Origin { age, ..Origin::default() };
                    core.submit_for(now, state, call, ReplyLimit::NONE, origin, tag);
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
    use crate::api::job::Timeout;

    #[test]
    fn dropped_waits_do_not_pile_up_in_an_outage_and_the_others_go_on() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = Options { seeds: vec![silent.local_addr().unwrap()], ..Options::default() };
        let driver =
            Driver::new(Reactor::new(&options).unwrap(), (Uncommitted::new(1).into(), 0)).unwrap();
        let (mut session, waker) = (Session::new(SessionId(1)).into(), Waker::noop());
        let wait = Job {
            shard: None,
            timeout: Timeout::new(None),
            owner: Owner(0),
            awaits: Awaits::Commit,
        };
        let wanted = driver.submit(&mut session, wait, &[], waker).unwrap();
        for _ in 0..10 * MIN_ABANDONED {
            driver.leave(driver.submit(&mut session, wait, &[], waker).unwrap(), true);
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
            let driver =
                Driver::new(Reactor::new(&options).unwrap(), (Uncommitted::new(1).into(), 0))
                    .unwrap();
            let (mut session, waker) = (Session::new(SessionId(1)).into(), Waker::noop());
            let job = Job { shard: None, timeout: Timeout::new(None), owner: Owner(0), awaits };
            let wanted = driver.submit(&mut session, job, &[], waker).unwrap();
            for _ in 0..10 * MIN_ABANDONED {
                driver.leave(driver.submit(&mut session, job, &[], waker).unwrap(), true);
                assert!(driver.poll(wanted, &mut session, waker, false).0.is_pending());
            }
            assert!(driver.with_core(|core, _| core.pending()) <= MIN_ABANDONED);
            assert!(lock(&driver.calls).slots.len() <= MIN_ABANDONED);
        }
    }
}
