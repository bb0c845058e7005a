//! What `LATENCY` reports: the seconds in which one of a process's timed requests was slow.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use tidemark_client_core::Spikes;
use tidemark_dpr::WallTime;

/// As in Redis.
const MAX_SAMPLES: usize = 160;

/// From a request to its shard's answer, and from then to its commit.
pub const EVENTS: [&str; 2] = ["command", "commit"];

#[derive(Default)]
pub struct History {
    /// A second of Unix time, and its worst in milliseconds. The oldest is first.
    pub samples: VecDeque<(i64, u64)>,
    pub worst_ms: u64,
}

/// One for each of the [`EVENTS`].
#[derive(Default)]
pub struct Histories(Mutex<[History; EVENTS.len()]>);

impl Histories {
    pub fn get(&self) -> MutexGuard<'_, [History; EVENTS.len()]> {
        self.0.lock().expect("no thread panics while it holds them")
    }

    #[cold]
    pub fn add(&self, now: WallTime, Spikes { execute, commit }: Spikes) {
        let second = now.0 as i64 / 1000;
        for (history, spike) in self.get().iter_mut().zip([execute, commit]) {
            let Some(ms) = spike.map(|it| it.as_millis() as u64) else { continue };
            let earlier = history.samples.back().copied().filter(|&(at, _)| at == second);
            history.samples.truncate(history.samples.len() - earlier.iter().count());
            if history.samples.len() == MAX_SAMPLES {
                history.samples.pop_front();
            }
            history.samples.push_back((second, earlier.map_or(ms, |(_, it)| it.max(ms))));
            history.worst_ms = history.worst_ms.max(ms);
        }
    }
}
