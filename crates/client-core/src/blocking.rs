//! Requests whose command may wait for data.
//!
//! An attempt that is answered `Blocked` has not run. The request is parked, with no slot, until the
//! worker wakes it, its time is up, or the worker may have forgotten it. Each attempt has a deadline of
//! its own, so a long wait is not taken for a fault.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{Now, Session, ShardId, Time};
use tidemark_proto::{BlockingHead, ClientToWorker, Link, WaiterId};

use super::table::{Goal, Key, Kind, Place, Until};
use super::{Call, Core, round_up};

/// How often a blocked request is sent again unasked. That finds a link which has silently broken.
const REFRESH_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocking {
    /// No other pending request may have it.
    pub waiter: WaiterId,
    /// When the command gives up, and replies nil.
    pub until: Option<Time>,
    /// How long each attempt after the first may take.
    pub attempt_timeout: Duration,
}

struct Waiter {
    key: Key,
    blocking: Blocking,
    /// Whether a worker may have it in its queues.
    was_blocked: bool,
    /// Set if it was woken while an attempt was in flight, since the two may come by different links.
    is_woken: bool,
}

#[derive(Default)]
pub(super) struct Waiters {
    by_id: BTreeMap<WaiterId, Waiter>,
    /// Those woken in this turn, and in the last.
    woken: Vec<WaiterId>,
    due: Vec<WaiterId>,
    blocked: usize,
}

impl Waiters {
    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        (!self.due.is_empty()).then_some(Time(0))
    }
}

impl<T> Core<T> {
    /// Like [`submit`](Self::submit), for a call of one blocking command.
    pub fn submit_blocking(
        &mut self,
        now: Now,
        session: Session,
        call: Call,
        blocking: Blocking,
        tag: T,
    ) {
        let head = BlockingHead { waiter: blocking.waiter, has_timed_out: false };
        let call = Call { commands: &head.encode(call.commands), ..call };
        let Some(key) = self.admit_call(now.time, session, call, true, tag) else { return };
        let waiter = Waiter { key, blocking, was_blocked: false, is_woken: false };
        let earlier = self.waiters.by_id.insert(blocking.waiter, waiter);
        assert!(earlier.is_none(), "a waiter has one request at a time");
        self.advance(now.time, key);
    }

    /// Makes no further attempt at a blocking request. One that is in flight may still run.
    pub fn cancel(&mut self, now: Now, id: WaiterId) {
        let Some(&Waiter { key, .. }) = self.waiters.by_id.get(&id) else { return };
        self.table[key].run().is_cancelled = true;
        if !matches!(self.table[key].place, Place::InFlight(..)) {
            self.expire(now.time, key).into_iter().for_each(|shard| self.pump(now.time, shard));
        }
    }

    /// Ends a blocking request's wait now, as if its time were up.
    pub fn time_out(&mut self, id: WaiterId) {
        if let Some(waiter) = self.waiters.by_id.get_mut(&id) {
            waiter.blocking.until = Some(Time(0));
            self.waiters.woken.push(id);
        }
    }

    /// How many pending requests have had to wait for data.
    pub fn blocked(&self) -> usize {
        self.waiters.blocked
    }

    /// Takes the outcome `Blocked` and its body.
    #[cold]
    pub(super) fn block(&mut self, now: Time, shard: ShardId, key: Key, command: &[u8]) {
        let head = self.head_of(key);
        if !command.is_empty() {
            self.table.replace_commands(key, head.encode(command));
        }
        let run = self.table[key].run();
        run.unanswered_in.take_if(|_| run.kind == Kind::Native);
        run.waits_since = None;
        self.park(key, Until::Woken(shard));
        let waiter = self.waiters.by_id.get_mut(&head.waiter).expect("it is pending");
        self.waiters.blocked += usize::from(!std::mem::replace(&mut waiter.was_blocked, true));
        self.waiters.woken.extend(std::mem::take(&mut waiter.is_woken).then_some(head.waiter));
        let wake_at = waiter.blocking.until.unwrap_or(Time(u64::MAX)).min(now + REFRESH_EVERY);
        self.set_deadline(key, round_up(wake_at, now));
        if self.table[key].run().is_cancelled {
            self.expire(now, key);
        }
    }

    /// A worker may have a waiter for a request that ended with an attempt still in flight.
    pub(super) fn handle_wake(&mut self, link: Link, id: WaiterId) {
        match self.waiters.by_id.contains_key(&id) {
            true => self.waiters.woken.push(id),
            false => self.links.send(link, &ClientToWorker::StopWaiting(id)),
        }
    }

    /// Wakes a shard's blocked requests, oldest first, since its worker may have forgotten them.
    pub(super) fn wake_all(&mut self, shard: ShardId) {
        let Waiters { by_id, woken, .. } = &mut self.waiters;
        let is_of_shard =
            |it: &Waiter| matches!(&self.table[it.key].goal, Goal::Run(run) if run.shard == shard);
        if self.parked.groups_from(Until::Woken(shard)).next() == Some(Until::Woken(shard)) {
            woken.extend(by_id.iter().filter(|(_, it)| is_of_shard(it)).map(|(&id, _)| id));
        }
    }

    /// An entry's deadline has passed. Returns whether that only means that it should ask again.
    pub(super) fn wake_if_blocked(&mut self, key: Key) -> bool {
        let is_blocked = matches!(self.table[key].place, Place::Parked(Until::Woken(_)));
        if is_blocked {
            self.set_deadline(key, None);
            let id = self.head_of(key).waiter;
            self.waiters.woken.push(id);
        }
        is_blocked
    }

    /// Sends again the blocked requests that were woken before the last call. Call it after each turn's
    /// events, once any that are no longer wanted have been [cancelled](Self::cancel). The delay lets
    /// the caller look at its own clients once more, and so see any that left before the wake-up came.
    #[inline]
    pub fn resume_woken(&mut self, now: Now) {
        let woken = std::mem::take(&mut self.waiters.woken);
        for id in std::mem::replace(&mut self.waiters.due, woken) {
            self.resume(now.time, id);
        }
    }

    #[cold]
    fn resume(&mut self, now: Time, id: WaiterId) {
        let Some(waiter) = self.waiters.by_id.get_mut(&id) else { return };
        let (key, Blocking { until, attempt_timeout, .. }) = (waiter.key, waiter.blocking);
        let Place::Parked(group @ Until::Woken(_)) = self.table[key].place else {
            waiter.is_woken = true;
            return;
        };
        self.parked.remove(group, key);
        if until.is_some_and(|until| until <= now) {
            let command =
                BlockingHead::split(self.table.with_commands(key).1).expect("it has one").1;
            let commands = BlockingHead { waiter: id, has_timed_out: true }.encode(command);
            self.table.replace_commands(key, commands);
        }
        self.set_deadline(key, round_up(now + attempt_timeout, now));
        self.advance(now, key);
    }

    /// A blocking request has its result. Unless it ran, its worker may still be waiting for it.
    #[cold]
    pub(super) fn retire_waiter(&mut self, key: Key, has_run: bool) {
        let id = self.head_of(key).waiter;
        let waiter = self.waiters.by_id.remove(&id).expect("it was pending");
        self.waiters.blocked -= usize::from(waiter.was_blocked);
        let owner = self.lanes.get(self.table[key].run().shard.index()).and_then(|it| it.route);
        if let Some(owner) = owner.filter(|_| waiter.was_blocked && !has_run) {
            let link = self.peers.link(self.latest, owner.peer, &mut self.links);
            self.links.send(link, &ClientToWorker::StopWaiting(id));
        }
    }

    fn head_of(&mut self, key: Key) -> BlockingHead {
        BlockingHead::split(self.table.with_commands(key).1).expect("the request may block").0
    }

    fn set_deadline(&mut self, key: Key, new: Option<Time>) {
        let old = std::mem::replace(&mut self.table[key].deadline, new);
        old.into_iter().for_each(|old| self.deadlines.remove(old, key));
        new.into_iter().for_each(|new| self.deadlines.insert(new, key));
    }
}
