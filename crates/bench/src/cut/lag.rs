//! After a run: how long each version waited for the coordinator, and not for other shards.
//!
//! A version is *ready* once every report in its dependency closure has been sent. That is worked
//! out here from the pattern, with no use of the cut finder, so it also checks the finder: no
//! version may be announced before it is ready.

use std::ops::Range;

use anyhow::ensure;
use tidemark_dpr::{ShardId, Version};

use super::Pattern;
use crate::report::{Histogram, Recorder};

/// Microseconds since the run began.
pub type Micros = u32;
const NEVER: Micros = Micros::MAX;

/// For one shard, when each version from 1 was first passed.
#[derive(Clone, Default)]
pub struct Timeline(Vec<Micros>);

impl Timeline {
    pub fn reach(&mut self, version: Version, now: Micros) {
        self.0.resize(self.0.len().max(version.0 as usize), now);
    }

    fn at(&self, version: Version) -> Micros {
        self.0.get(version.0 as usize - 1).copied().unwrap_or(NEVER)
    }
}

/// What one shard reported.
#[derive(Clone, Default)]
pub struct Sent {
    pub times: Timeline,
    /// The versions that held operations, in order. The others depend on nothing.
    pub used: Vec<Version>,
}

/// The lags, in microseconds, of the used versions that became ready within `window`.
pub fn measure(
    pattern: Pattern,
    sent: &[Sent],
    heard: &[Timeline],
    window: Range<Micros>,
) -> anyhow::Result<Histogram> {
    let (mut lags, mut ready) = (Recorder::default(), vec![0; sent.len()]);
    let last = sent.iter().map(|shard| shard.times.0.len() as u64).max().unwrap_or(0);
    for version in (1..=last).map(Version) {
        for (ready, shard) in ready.iter_mut().zip(sent) {
            *ready = shard.times.at(version).max(*ready);
        }
        let is_used = |shard: &ShardId| sent[shard.index()].used.binary_search(&version).is_ok();
        let used: Vec<ShardId> = ShardId::all(sent.len()).filter(is_used).collect();
        spread(pattern, version, &used, &mut ready);
        for shard in used {
            let (ready, heard) = (ready[shard.index()], heard[shard.index()].at(version));
            ensure!(
                heard >= ready,
                "shard {shard}: version {version} was announced before all it needs was reported"
            );
            if window.contains(&ready) {
                ensure!(heard != NEVER, "shard {shard}: version {version} was never announced");
                lags.record((heard - ready).into(), 1);
            }
        }
    }
    Ok(lags.take())
}

/// Makes each used shard wait for all that it depends on, directly or not.
fn spread(pattern: Pattern, version: Version, used: &[ShardId], ready: &mut [Micros]) {
    let shards = ready.len();
    let deps: Vec<_> = used.iter().map(|&shard| pattern.deps(shards, shard, version)).collect();
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        // Neighbours in a group have the same run, which is scanned once.
        let mut last = (0..0, 0);
        for (shard, deps) in used.iter().zip(&deps) {
            for run in deps.runs() {
                if run != last.0 {
                    last = (run.clone(), ready[run].iter().copied().max().unwrap_or(0));
                }
                has_moved |= last.1 > ready[shard.index()];
                ready[shard.index()] = last.1.max(ready[shard.index()]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sixteen realms of two shards. Shard 1 reports version 1 at 50, and every other at 10.
    fn lags(heard_at: impl Fn(usize) -> Micros) -> anyhow::Result<Histogram> {
        let sent = |shard| Sent {
            times: Timeline(vec![if shard == 1 { 50 } else { 10 }]),
            used: vec![Version(1)],
        };
        let sent: Vec<_> = (0..32).map(sent).collect();
        let heard: Vec<_> = (0..32).map(|shard| Timeline(vec![heard_at(shard)])).collect();
        measure(Pattern::Realms, &sent, &heard, 0..100)
    }

    #[test]
    fn lag_runs_from_the_last_report_that_a_version_needs() {
        let prompt = lags(|shard| if shard < 2 { 53 } else { 13 }).unwrap();
        assert_eq!((prompt.count(), prompt.quantile(1.0)), (32, 3));
        assert_eq!(lags(|_| 53).unwrap().quantile(0.5), 43);
    }

    #[test]
    fn a_cut_that_comes_early_or_never_fails_the_run() {
        assert!(lags(|shard| if shard == 1 { 53 } else { 13 }).is_err());
        assert!(lags(|shard| if shard == 7 { NEVER } else { 53 }).is_err());
    }
}
