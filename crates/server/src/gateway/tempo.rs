//! How a serving thread suits itself to its traffic: when it sleeps, and how it reaches the workers.
//!
//! Waking a thread costs its waker about as much as a command does, and delays the command more.
//! So a thread stays awake while it has reason to expect work. A courier saves packets when many
//! commands are running, and only delays one that runs alone, which takes the thread's own link.

use std::time::Duration;

use tidemark_dpr::Time;

/// The longest that a thread polls in vain before it sleeps.
const STAY_AWAKE: Duration = Duration::from_micros(300);
/// How long a thread counts as crowded after it last had several commands at once.
const STAY_CROWDED: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Tempo {
    /// Whether the machine can afford to stay awake for a lone command.
    has_spare_cores: bool,
    awake_until: Time,
    crowded_until: Time,
    /// When the last command ended, if none is running.
    idle_since: Option<Time>,
    /// The last spell without a command was short enough to stay awake through.
    is_brisk: bool,
}

impl Tempo {
    pub fn new(has_spare_cores: bool) -> Tempo {
        Tempo { has_spare_cores, ..Tempo::default() }
    }

    /// `commands` are running, or about to.
    #[inline]
    pub fn note_crowd(&mut self, now: Time, commands: usize) {
        if commands > 1 {
            self.crowded_until = now + STAY_CROWDED;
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
    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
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

    /// Runs one command, which takes 50 µs. Returns whether the thread is awake during and after it.
    fn lone_command(tempo: &mut Tempo, us: u64) -> [bool; 2] {
        [(us, 1), (us + 50, 0)].map(|(us, running)| {
            tempo.note_work(at(us), running);
            tempo.stays_awake(at(us + 1))
        })
    }

    #[test]
    fn a_thread_stays_awake_between_commands_only_for_a_client_that_has_been_quick() {
        let tempo = &mut Tempo::new(true);
        assert_eq!(lone_command(tempo, 1_000), [true, false]);
        assert_eq!(lone_command(tempo, 1_100), [true, true]);
        assert_eq!(lone_command(tempo, 5_000), [true, false]);
    }

    #[test]
    fn a_small_machine_stays_awake_only_for_several_commands() {
        let tempo = &mut Tempo::new(false);
        assert_eq!(lone_command(tempo, 1_000), [false, false]);
        assert_eq!(lone_command(tempo, 1_100), [false, false]);
        tempo.note_work(at(1_200), 2);
        assert!(tempo.stays_awake(at(1_201)));
    }

    #[test]
    fn a_thread_sleeps_soon_even_if_its_commands_are_never_answered() {
        let mut tempo = Tempo::new(true);
        tempo.note_work(at(0), 100);
        assert!(!tempo.stays_awake(at(0) + STAY_AWAKE));
    }

    #[test]
    fn a_thread_is_crowded_only_for_a_while_after_several_commands() {
        let mut tempo = Tempo::new(true);
        tempo.note_crowd(at(0), 1);
        assert!(!tempo.is_crowded(at(0)));
        tempo.note_crowd(at(0), 2);
        tempo.note_crowd(at(100), 1);
        assert!(tempo.is_crowded(at(100)) && !tempo.is_crowded(at(0) + STAY_CROWDED));
    }
}
