//! What a shard has been asked to do: how often each command ran, its hot keys and its slow commands.
//!
//! None of this is data. It is not logged or undone, and starts again when the shard is loaded. A
//! command pays one increment and one test, and only the rare one that is sampled pays more.

use std::collections::VecDeque;

use tidemark_command::{Command, Database, SPECS};

/// One command in this many is sampled.
const SAMPLE_EVERY: u64 = 128;
/// A key that has more than one in this many of the samples is sure to be among the candidates.
const MAX_CANDIDATES: usize = 32;
const HALF_LIFE_MS: i64 = 10_000;
/// Keys that begin with the same bytes count as one.
const MAX_KEY_BYTES: usize = 256;

/// About a millisecond.
pub const SLOW_WORK: usize = 1_000_000;
const MAX_SLOW_COMMANDS: usize = 16;
const MAX_WORDS: usize = 8;
const MAX_WORD_BYTES: usize = 128;

pub struct Activity {
    /// By the command's number.
    calls: [u64; SPECS.len()],
    candidates: Vec<Candidate>,
    /// The period of one half-life in which the samples were last halved.
    period: i64,
    /// Oldest first.
    pub slow_commands: VecDeque<SlowCommand>,
}

struct Candidate {
    database: Database,
    key: Box<[u8]>,
    samples: u64,
}

pub struct SlowCommand {
    pub at_ms: i64,
    pub work: usize,
    /// The starts of its first few.
    pub words: Vec<Box<[u8]>>,
}

impl Default for Activity {
    fn default() -> Activity {
        let (candidates, slow_commands) = Default::default();
        Activity { calls: [0; SPECS.len()], candidates, period: 0, slow_commands }
    }
}

impl Activity {
    /// Returns whether to [sample](Self::sample) the command.
    #[inline(always)]
    pub fn count(&mut self, command: Command) -> bool {
        let calls = &mut self.calls[usize::from(command.number())];
        *calls += 1;
        // Multiples of the golden ratio fall evenly, and keep in step with no cycle of keys.
        calls.wrapping_mul(0x9e37_79b9_7f4a_7c15) <= u64::MAX / SAMPLE_EVERY
    }

    /// Misra and Gries's count: a key that finds no place takes one sample from each candidate.
    #[cold]
    pub fn sample(&mut self, command: Command, database: Database, now_ms: i64) {
        // The key of a `WATCH` may be the gateway's own.
        let key = command.keys().next().filter(|_| command.spec().name != "watch");
        let Some(key) = key.map(|key| start(key, MAX_KEY_BYTES)) else { return };
        self.age(now_ms);
        let is_it = |it: &&mut Candidate| *it.key == *key && it.database == database;
        if let Some(candidate) = self.candidates.iter_mut().find(is_it) {
            candidate.samples += 1;
        } else if self.candidates.len() < MAX_CANDIDATES {
            self.candidates.push(Candidate { database, key: key.into(), samples: 1 });
        } else {
            self.reduce(|samples| samples - 1);
        }
    }

    fn age(&mut self, now_ms: i64) {
        let period = now_ms / HALF_LIFE_MS;
        let halvings = std::mem::replace(&mut self.period, period).abs_diff(period).min(63);
        if halvings > 0 {
            self.reduce(|samples| samples >> halvings);
        }
    }

    fn reduce(&mut self, to: impl Fn(u64) -> u64) {
        self.candidates.iter_mut().for_each(|it| it.samples = to(it.samples));
        self.candidates.retain(|it| it.samples > 0);
    }

    /// Each with about how many commands have lately named it first. One sample may be chance.
    pub fn hot_keys(&mut self, now_ms: i64) -> impl Iterator<Item = (u64, Database, &[u8])> {
        self.age(now_ms);
        let hot = self.candidates.iter().filter(|it| it.samples > 1);
        hot.map(|it| (it.samples * SAMPLE_EVERY, it.database, &*it.key))
    }

    pub fn heat(&mut self, database: Database, key: &[u8], now_ms: i64) -> u64 {
        let wanted = (database, start(key, MAX_KEY_BYTES));
        self.hot_keys(now_ms).find(|it| (it.1, it.2) == wanted).map_or(0, |it| it.0)
    }

    #[cold]
    pub fn note_slow(&mut self, command: Command, work: usize, at_ms: i64) {
        let name = |command: Command| command.spec().name.as_bytes();
        let inner = command.nested().flat_map(|it| [name(it)].into_iter().chain(it.keys().take(1)));
        let own =
            command.args().take(if command.nested().next().is_some() { 0 } else { MAX_WORDS });
        let words = [name(command)].into_iter().chain(inner).chain(own).take(MAX_WORDS);
        let words = words.map(|word| start(word, MAX_WORD_BYTES).into()).collect();
        if self.slow_commands.len() == MAX_SLOW_COMMANDS {
            self.slow_commands.pop_front();
        }
        self.slow_commands.push_back(SlowCommand { at_ms, work, words });
    }

    /// Of the commands that have run.
    pub fn calls(&self) -> impl Iterator<Item = (&'static str, u64)> {
        SPECS.iter().map(|spec| spec.name).zip(self.calls).filter(|&(_, calls)| calls > 0)
    }

    pub fn reset_calls(&mut self) {
        self.calls.fill(0);
    }
}

fn start(bytes: &[u8], most: usize) -> &[u8] {
    &bytes[..bytes.len().min(most)]
}

#[cfg(test)]
mod tests {
    use tidemark_command::encode_command;

    use super::*;

    #[test]
    fn a_key_with_a_tenth_of_the_commands_is_found_whatever_its_place_in_a_cycle_and_then_fades() {
        for (cycle, place) in [(8, 0), (8, 5), (10, 3), (13, 12)] {
            let (mut activity, commands) = (Activity::default(), 100_000);
            for number in 0..commands {
                let key = if number % cycle == place { "hot".into() } else { number.to_string() };
                let mut encoded = Vec::new();
                encode_command(&mut encoded, &[b"get", key.as_bytes()]);
                let (command, _) = Command::parse(&encoded).unwrap();
                if activity.count(command) {
                    activity.sample(command, Database::SHARDED, 0);
                }
            }
            let (hot, truth) = (activity.hot_keys(0).collect::<Vec<_>>(), commands / cycle);
            let [(calls, _, b"hot")] = hot[..] else { panic!("{hot:?}") };
            assert!((truth / 2..truth * 5 / 4).contains(&calls), "{calls} for {truth}");
            assert_eq!(activity.hot_keys(10 * HALF_LIFE_MS).count(), 0);
        }
    }
}
