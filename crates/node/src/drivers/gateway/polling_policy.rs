//! How a serving thread suits itself to its traffic: when it sleeps, and how it reaches the workers.
//!
//! Waking a thread costs its waker about as much as a command does, and delays the command more.
//! So a thread stays awake while it has reason to expect work. An I/O thread saves packets when several
//! threads each have several commands running. Otherwise it only delays them, so they take the
//! thread's own links.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_dpr::Time;

/// The longest that a thread polls in vain before it sleeps.
const STAY_AWAKE: Duration = Duration::from_micros(300);
/// How long a thread counts as crowded after it last had several commands at once.
const STAY_CROWDED: Duration = Duration::from_millis(2);
/// How many threads must be crowded for an I/O thread to save more than it costs.
const MIN_CROWDED_THREADS: usize = 3;

#[derive(Default)]
pub struct PollingPolicy {
    /// Until when each of the gateway's threads is crowded, and which of them this is.
    threads: Arc<[AtomicU64]>,
    index: usize,
    /// When it next tells the others that it is crowded, and looks whether they are.
    compare_at: Time,
    /// Whether the machine can afford to stay awake for a lone command.
    has_spare_cores: bool,
    awake_until: Time,
    shares_until: Time,
    /// When the last command ended, if none is running.
    idle_since: Option<Time>,
    /// The last spell without a command was short enough to stay awake through.
    is_brisk: bool,
}

impl PollingPolicy {
    /// One for each of a gateway's threads.
    pub fn for_threads(count: usize, has_spare_cores: bool) -> impl Iterator<Item = PollingPolicy> {
        let threads: Arc<[_]> = (0..count).map(|_| AtomicU64::new(0)).collect();
        let of = move |index| PollingPolicy {
            threads: threads.clone(),
            index,
            has_spare_cores,
            ..PollingPolicy::default()
        };
        (0..count).map(of)
    }

    /// `commands` are running, or about to.
    #[inline]
    pub fn note_crowd(&mut self, now: Time, commands: usize) {
        if commands > 1 && now >= self.compare_at {
            self.compare_at = now + STAY_CROWDED / 2;
            self.threads[self.index].store((now + STAY_CROWDED).0, Relaxed);
            let crowded = self.threads.iter().filter(|until| now.0 < until.load(Relaxed));
            if crowded.count() >= MIN_CROWDED_THREADS {
                self.shares_until = now + STAY_CROWDED;
            }
        }
    }

    /// Input or a reply came, and has left `running` commands with the workers.
    #[inline]
    pub fn note_work(&mut self, now: Time, running: usize) {
        if let Some(since) = self.idle_since {
            self.is_brisk = now - since < STAY_AWAKE;
        }
        self.idle_since = (running == 0).then_some(now);
        let expects_more = running > 0 || self.is_brisk;
        let is_worthwhile = self.has_spare_cores || running > 1;
        if !expects_more {
            self.awake_until = now;
        } else if is_worthwhile {
            self.awake_until = now + STAY_AWAKE;
        }
    }

    #[inline]
    pub fn shares_links(&self, now: Time) -> bool {
        now < self.shares_until
    }

    #[inline]
    pub fn stays_awake(&self, now: Time) -> bool {
        now < self.awake_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(us: u64) -> Time {
        Time(0) + Duration::from_micros(us)
    }

    fn alone(has_spare_cores: bool) -> PollingPolicy {
        PollingPolicy::for_threads(1, has_spare_cores).next().unwrap()
    }

    /// Runs one command, which takes 50 µs. Returns whether the thread is awake during and after it.
    fn lone_command(polling_policy: &mut PollingPolicy, us: u64) -> [bool; 2] {
        [(us, 1), (us + 50, 0)].map(|(us, running)| {
            polling_policy.note_work(at(us), running);
            polling_policy.stays_awake(at(us + 1))
        })
    }

    #[test]
    fn a_thread_stays_awake_between_commands_only_for_a_client_that_has_been_quick() {
        let polling_policy = &mut alone(true);
        assert_eq!(lone_command(polling_policy, 1_000), [true, false]);
        assert_eq!(lone_command(polling_policy, 1_100), [true, true]);
        assert_eq!(lone_command(polling_policy, 5_000), [true, false]);
    }

    #[test]
    fn a_small_machine_stays_awake_only_for_several_commands() {
        let polling_policy = &mut alone(false);
        assert_eq!(lone_command(polling_policy, 1_000), [false, false]);
        assert_eq!(lone_command(polling_policy, 1_100), [false, false]);
        polling_policy.note_work(at(1_200), 2);
        assert!(polling_policy.stays_awake(at(1_201)));
    }

    #[test]
    fn a_thread_sleeps_soon_even_if_its_commands_are_never_answered() {
        let mut polling_policy = alone(true);
        polling_policy.note_work(at(0), 100);
        assert!(!polling_policy.stays_awake(at(0) + STAY_AWAKE));
    }

    #[test]
    fn links_are_shared_only_for_a_while_after_several_threads_had_several_commands() {
        let mut threads: Vec<_> = PollingPolicy::for_threads(4, true).collect();
        let shares = [(0, 2), (1, 1), (2, 2), (3, 2)].map(|(index, commands)| {
            threads[index].note_crowd(at(0), commands);
            threads[index].shares_links(at(100))
        });
        assert_eq!(shares, [false, false, false, true]);
        threads[3].note_crowd(at(0) + STAY_CROWDED, 2);
        assert!(!threads[3].shares_links(at(0) + STAY_CROWDED));
    }
}
