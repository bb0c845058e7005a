//! One kernel timer that stays set across a loop's sleeps.
//!
//! A wait with a timeout starts a timer, and the wake-up cancels it. Each may reprogram the processor's
//! own timer, which is slow in a virtual machine. A lightly loaded worker sleeps thousands of times a
//! second, while its next deadline changes far less often (journal/287-the-cores-again.md).

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

/// A shorter wait will probably run its course.
const MIN_TIMEOUT: Duration = Duration::from_micros(300);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// The kernel lets any other timeout end this late.
const SLACK: Duration = Duration::from_micros(50);

pub(super) struct Alarm {
    timer: OwnedFd,
    /// By the monotonic clock. Set until the poll has reported it.
    rings_at: Option<Duration>,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Alarm> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Alarm { timer, rings_at: None })
    }

    /// Returns the timeout that the wait still needs. If none, the alarm rings by then, and maybe sooner.
    pub fn take_over(&mut self, timeout: Duration) -> io::Result<Option<Duration>> {
        if !(MIN_TIMEOUT..MAX_TIMEOUT).contains(&timeout) {
            return Ok(Some(timeout));
        }
        self.ring_by(now() + timeout).map(|()| None)
    }

    /// The kernel is given a time, since a span would start late if the thread were paused on the way.
    fn ring_by(&mut self, due: Duration) -> io::Result<()> {
        if self.rings_at.is_none_or(|at| at > due + SLACK) {
            let it_value = Timespec::try_from(due).expect("it is soon");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.rings_at = Some(due);
        }
        Ok(())
    }

    pub fn note_rung(&mut self) {
        self.rings_at = None;
    }
}

fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("it is never negative")
}

#[cfg(test)]
mod tests {
    use tidemark_proto::{Links, Trust};

    use super::*;
    use crate::{Hub, Security};

    /// Nothing else would ever end these waits.
    #[test]
    fn a_wait_ends_whether_the_last_one_was_interrupted_or_not() {
        let mut hub = Hub::new(None, &Security::default(), Trust::Peer).unwrap();
        hub.keep_alarm().unwrap();
        for (ms, is_interrupted) in [(900, true), (2, false), (2, false), (1, true), (5, false)] {
            if is_interrupted {
                hub.waker().wake().unwrap();
            }
            let timeout = Some(Duration::from_millis(ms));
            hub.poll(&mut Links::default(), timeout, &mut Vec::new()).unwrap();
        }
    }

    #[test]
    fn it_is_set_again_only_for_an_earlier_deadline() {
        let poll = mio::Poll::new().unwrap();
        let mut alarm = Alarm::new(poll.registry(), Token(0)).unwrap();
        let mut left_after = |ms| {
            assert_eq!(alarm.take_over(Duration::from_millis(ms)).unwrap(), None);
            let left = rustix::time::timerfd_gettime(&alarm.timer).unwrap().it_value;
            Duration::try_from(left).unwrap()
        };
        let [_, second, third] = [900, 100, 800].map(&mut left_after);
        assert!(third <= second && second <= Duration::from_millis(100));
    }

    #[test]
    fn a_pause_just_before_it_is_set_delays_no_later_wait() {
        let poll = mio::Poll::new().unwrap();
        let mut alarm = Alarm::new(poll.registry(), Token(0)).unwrap();
        let (pause, short) = (Duration::from_millis(100), Duration::from_millis(1));
        let due = now() + pause;
        std::thread::sleep(pause);
        alarm.ring_by(due).unwrap();
        assert_eq!(alarm.take_over(short).unwrap(), None);
        let left = rustix::time::timerfd_gettime(&alarm.timer).unwrap().it_value;
        assert!(Duration::try_from(left).unwrap() <= short);
    }
}
