//! The requests that took much work, on their way to the leader, which keeps them for `SLOWLOG`.

use tidemark_command::Command;
use tidemark_dpr::{ShardId, WallTime};
use tidemark_proto::SlowCommand;

/// About a millisecond.
const SLOW_WORK: usize = 1_000_000;
const MAX_UNREPORTED: usize = 8;
const MAX_WORDS: usize = 8;
const MAX_WORD_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct SlowLog(Vec<SlowCommand>);

impl SlowLog {
    #[inline(always)]
    pub fn is_slow(work: usize) -> bool {
        work >= SLOW_WORK
    }

    /// Records a slow request. One with several commands is listed under its first.
    #[cold]
    pub fn note(&mut self, at: WallTime, shard: ShardId, work: usize, command: Command) {
        if self.0.len() < MAX_UNREPORTED {
            let words = [command.spec().name.as_bytes()].into_iter().chain(command.args());
            let start = |word: &[u8]| word[..word.len().min(MAX_WORD_BYTES)].to_vec();
            let words = words.take(MAX_WORDS).map(start).collect();
            self.0.push(SlowCommand { at, shard, work_us: work as u64 / 1000, words });
        }
    }

    pub fn take(&mut self) -> Vec<SlowCommand> {
        std::mem::take(&mut self.0)
    }
}
