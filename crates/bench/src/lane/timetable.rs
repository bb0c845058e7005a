//! When each lane's actions fall due, kept where the other lanes can reach it.
//!
//! One core of a shared machine can run at half speed for seconds, or be taken away for
//! milliseconds. A lane on it would fall behind, and its queue would be blamed on the cluster. So
//! the sessions of a lane that is behind count as busy, and a lane that is on time takes over
//! what is overdue. An action keeps its due time, so no wait goes uncounted.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tidemark_dpr::Time;

use crate::schedule::{NEVER, Schedule};

/// Due times are taken out this many at a time.
const HANDFUL: usize = 16;
/// A lane is behind once an action that it has not yet taken out is this late.
const OVERDUE: Duration = Duration::from_micros(100);
/// A lane has time to spare while its own next action is no later than this.
const ON_TIME: Duration = Duration::from_micros(25);
/// Each look at another lane's page costs both of them a cache miss.
const LOOK_EVERY: Duration = Duration::from_micros(5);

/// One lane's schedule.
#[repr(align(128))]
pub struct Page {
    schedule: Mutex<Schedule>,
    /// The first due time that nobody has taken. It changes only under the lock.
    first: AtomicU64,
}

impl Page {
    pub fn new(mut schedule: Schedule) -> Page {
        Page { first: schedule.next().0.into(), schedule: schedule.into() }
    }

    fn first(&self) -> Time {
        Time(self.first.load(Relaxed))
    }

    fn lock(&self) -> MutexGuard<'_, Schedule> {
        self.schedule.lock().expect("no holder panics")
    }

    /// Moves a handful of the due times that are before `limit` to `hand`.
    fn deal(&self, schedule: &mut Schedule, limit: Time, hand: &mut VecDeque<Time>) {
        let mut first = self.first();
        while hand.len() < HANDFUL && first < limit {
            hand.push_back(std::mem::replace(&mut first, schedule.next()));
        }
        self.first.store(first.0, Relaxed);
    }
}

pub struct Timetable<'a> {
    pages: &'a [Page],
    own: &'a Page,
    /// It is empty only once the lane's own page is used up.
    hand: VecDeque<Time>,
    taken_over: VecDeque<Time>,
    looked_at: usize,
    look_at: Time,
}

impl<'a> Timetable<'a> {
    pub fn new(pages: &'a [Page], lane: usize) -> Timetable<'a> {
        let (own, mut hand) = (&pages[lane], VecDeque::new());
        own.deal(&mut own.lock(), NEVER, &mut hand);
        let taken_over = VecDeque::new();
        Timetable { pages, own, hand, taken_over, looked_at: lane, look_at: Time(0) }
    }

    pub fn set_rate(&self, per_s: f64) {
        self.own.lock().set_rate(per_s);
    }

    #[inline]
    pub fn next_due(&self) -> Time {
        self.taken_over.front().or(self.hand.front()).map_or(NEVER, |&due| due)
    }

    #[inline]
    pub fn advance(&mut self) {
        if self.taken_over.pop_front().is_none()
            && self.hand.pop_front().is_some()
            && self.hand.is_empty()
        {
            self.own.deal(&mut self.own.lock(), NEVER, &mut self.hand);
        }
    }

    /// If this lane is on time, takes over some of another lane's overdue actions. Says how many.
    #[inline]
    pub fn lend_a_hand(&mut self, now: Time) -> usize {
        if now < self.look_at || !self.taken_over.is_empty() || now - self.next_due() > ON_TIME {
            return 0;
        }
        let page = &self.pages[self.looked_at];
        if now - page.first() > OVERDUE
            && let Ok(mut schedule) = page.schedule.try_lock()
        {
            page.deal(&mut schedule, now, &mut self.taken_over);
        } else {
            self.looked_at = (self.looked_at + 1) % self.pages.len();
            self.look_at = now + LOOK_EVERY;
        }
        self.taken_over.len()
    }

    /// Gives up on what is left, as `(due, actions)`. A vast backlog is told in a few large steps.
    pub fn abandon(&mut self, mut each: impl FnMut(Time, f64)) {
        self.taken_over.drain(..).chain(self.hand.drain(..)).for_each(|due| each(due, 1.0));
        let mut schedule = self.own.lock();
        let (mut due, mut actions) = (Time(self.own.first.swap(NEVER.0, Relaxed)), 1.0);
        for step in 0u64.. {
            if due == NEVER {
                return;
            }
            each(due, actions);
            actions = (1 + step / 16) as f64;
            due = schedule.skip(actions);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Rng;
    use crate::workload::Burst;

    const END: Time = Time(10_000_000);

    fn schedule(seed: u64) -> Schedule {
        Schedule::new(Rng(seed), 1e6, Burst::default(), Time(0), END)
    }

    /// Turns two lanes, the second only while `is_awake`. Gives each action's due time and its
    /// lateness, and how many were taken over.
    fn play(is_awake: impl Fn(Time) -> bool) -> (Vec<(Time, Duration)>, usize) {
        let pages = [1, 2].map(|seed| Page::new(schedule(seed)));
        let mut lanes = [0, 1].map(|lane| Timetable::new(&pages, lane));
        let (mut started, mut taken_over) = (Vec::new(), 0);
        for now in (0..=END.0).step_by(2_000).map(Time) {
            for lane in &mut lanes[..1 + usize::from(is_awake(now))] {
                taken_over += lane.lend_a_hand(now);
                while lane.next_due() <= now {
                    started.push((lane.next_due(), now - lane.next_due()));
                    lane.advance();
                }
            }
        }
        started.sort();
        (started, taken_over)
    }

    #[test]
    fn lanes_that_keep_up_take_nothing_from_each_other() {
        assert_eq!(play(|_| true).1, 0);
    }

    #[test]
    fn a_stalled_lanes_actions_are_started_by_another_once_each_and_keep_their_due_times() {
        let (started, taken_over) = play(|now| !(2_000_000..7_000_000).contains(&now.0));
        let dues = |started: &[(Time, Duration)]| started.iter().map(|it| it.0).collect::<Vec<_>>();
        assert_eq!(dues(&started), dues(&play(|_| true).0));
        let late = started.iter().filter(|(_, late)| *late > 2 * OVERDUE);
        assert!(taken_over > 4_000 && late.count() <= HANDFUL);
    }
}
