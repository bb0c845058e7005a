//! A state machine's timer table: one deadline for each kind of thing that it waits for.
//!
//! The machine's `tick` takes the timers that are due, and its `next_deadline` is [`Timers::next`].
//! So a component that sets a timer cannot forget to have the event loop woken for it.

use crate::Time;

/// `K` is usually an enum. Lookups are linear, so it should have a handful of values.
#[derive(Clone, Debug)]
pub struct Timers<K>(Vec<(K, Time)>);

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Timers(Vec::new())
    }
}

impl<K: Copy + Eq> Timers<K> {
    #[inline]
    pub fn get(&self, timer: K) -> Option<Time> {
        self.0.iter().find(|&&(it, _)| it == timer).map(|&(_, at)| at)
    }

    /// Replaces the timer's deadline. `None` stops it.
    pub fn set(&mut self, timer: K, at: impl Into<Option<Time>>) {
        self.0.retain(|&(it, _)| it != timer);
        self.0.extend(at.into().map(|at| (timer, at)));
    }

    /// Makes the timer due no later than `at`.
    #[inline]
    pub fn set_by(&mut self, timer: K, at: Time) {
        match self.0.iter_mut().find(|(it, _)| *it == timer) {
            Some((_, due)) => *due = at.min(*due),
            None => self.0.push((timer, at)),
        }
    }

    /// Stops the timer if it is due, and says whether it was.
    #[inline]
    pub fn take(&mut self, timer: K, now: Time) -> bool {
        let place = self.0.iter().position(|&(it, at)| it == timer && at <= now);
        place.map(|place| self.0.swap_remove(place)).is_some()
    }

    /// The soonest deadline.
    #[inline]
    pub fn next(&self) -> Option<Time> {
        self.next_of(|_| true)
    }

    /// The same, among the timers that the machine could act on now.
    #[inline]
    pub fn next_of(&self, counts: impl Fn(K) -> bool) -> Option<Time> {
        self.0.iter().filter(|&&(it, _)| counts(it)).map(|&(_, at)| at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_fires_once_and_the_soonest_is_the_next_deadline() {
        let mut timers = Timers::default();
        timers.set('a', Time(5));
        timers.set_by('b', Time(9));
        timers.set_by('a', Time(7));
        assert_eq!((timers.next(), timers.take('a', Time(4))), (Some(Time(5)), false));
        assert_eq!([timers.take('a', Time(5)), timers.take('a', Time(5))], [true, false]);
        timers.set('b', Time(20));
        assert_eq!(timers.next(), Some(Time(20)));
        timers.set('b', None);
        assert_eq!(timers.next(), None);
    }
}
