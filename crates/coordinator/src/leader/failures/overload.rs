//! Tells a machine whose link is full from one that is sick, by the work that it finishes.
//!
//! Both answer late. But a fault never lets a machine finish more work. So one that is late is only
//! *overloaded* if it finishes far more than it did while it was prompt, and than most machines do.
//! Moving its shards would just fill another link. Work is counted in the bytes of requests that ran, and
//! of their replies.

use std::collections::{BTreeMap, VecDeque};

use tidemark_dpr::NodeId;

// In samples, of which there is one in each lease.
/// Lateness takes this long to show, and a burst after a pause is over within it.
const RECENT: usize = 4;
const REMEMBERED: usize = 16;
/// A heartbeat goes on reporting its lapses for nearly this long after the load has ended.
const EXCUSED_FOR: u32 = 24;

/// Less fills no link.
const MIN_BYTES_PER_S: u64 = 256 << 10;
const PERCENT_OF_PROMPT_WORK: u64 = 150;
const TIMES_THE_MEDIAN: u64 = 2;

#[derive(Default)]
struct Work {
    recent: VecDeque<u64>,
    /// Earlier samples that no lateness followed.
    prompt: VecDeque<u64>,
    excused_for: u32,
}

impl Work {
    fn bytes_per_s(&self) -> u64 {
        self.recent.iter().sum::<u64>() / RECENT as u64
    }

    fn add(&mut self, bytes_per_s: u64, is_late: bool) {
        self.recent.push_front(bytes_per_s);
        if let Some(oldest) = self.recent.remove(RECENT).filter(|_| !is_late) {
            self.prompt.push_front(oldest);
            self.prompt.truncate(REMEMBERED);
        }
        self.excused_for = self.excused_for.saturating_sub(1);
    }

    /// Never if this leader has not seen it prompt.
    fn has_risen(&self) -> bool {
        self.prompt
            .iter()
            .max()
            .is_some_and(|most| self.bytes_per_s() * 100 > most * PERCENT_OF_PROMPT_WORK)
    }
}

#[derive(Default)]
pub struct Overloads(BTreeMap<NodeId, Work>);

impl Overloads {
    /// Call it once in each lease, with the work of every node.
    pub fn sample(
        &mut self,
        bytes_per_s: &BTreeMap<NodeId, u64>,
        is_late: impl Fn(NodeId) -> bool,
    ) {
        self.0.retain(|node, _| bytes_per_s.contains_key(node));
        for (&node, &work) in bytes_per_s {
            self.0.entry(node).or_default().add(work, is_late(node));
        }
        let usual = super::median(self.0.values().map(Work::bytes_per_s));
        let heavy = MIN_BYTES_PER_S.max(usual * TIMES_THE_MEDIAN);
        for (&node, work) in &mut self.0 {
            if is_late(node) && work.bytes_per_s() > heavy && work.has_risen() {
                if work.excused_for == 0 {
                    tracing::warn!(
                        "node {node} answers late since its load rose; its network may be full"
                    );
                }
                work.excused_for = EXCUSED_FOR;
            }
        }
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|work| work.excused_for > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 0 is prompt for a while, and then late. Work is in KB/s.
    fn is_overloaded(prompt: &[u64], late: &[u64], others: u64) -> bool {
        let mut overloads = Overloads::default();
        for (samples, is_late) in [(prompt, false), (late, true)] {
            for &own in samples {
                let work = (0..).map(NodeId).zip([own, others, others].map(|it| it * 1000));
                overloads.sample(&work.collect(), |node| is_late && node == NodeId(0));
            }
        }
        overloads.has(NodeId(0))
    }

    #[test]
    fn a_machine_that_is_late_since_its_work_rose_is_overloaded_for_as_long_as_that_lasts() {
        assert!(is_overloaded(&[100; 20], &[4000; 2], 100));
        assert!(is_overloaded(&[100; 20], &[4000; 500], 100));
        let ended = |ago| [vec![4000; 9], vec![100; ago]].concat();
        assert!(is_overloaded(&[100; 20], &ended(20), 100));
        assert!(!is_overloaded(&[100; 20], &ended(30), 100));
    }

    #[test]
    fn a_fault_is_excused_by_no_load_that_is_steady_light_or_shared_by_all() {
        assert!(!is_overloaded(&[4000; 20], &[4000; 9], 100));
        assert!(!is_overloaded(&[4000; 20], &[1000, 7000, 1000, 7000], 100));
        assert!(!is_overloaded(&[0; 20], &[200; 9], 0));
        assert!(!is_overloaded(&[0; 20], &[4000; 9], 3000));
        assert!(!is_overloaded(&[], &[4000; 9], 100));
    }
}
