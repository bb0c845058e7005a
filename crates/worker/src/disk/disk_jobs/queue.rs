//! The tasks that wait for one shard's disk.

use std::mem;

use tidemark_proto::Job;

use super::Lane;
use crate::disk::{DiskTask, ShardDisk};

/// It is bounded by the log's windows.
pub(super) struct ShardQueue {
    /// `None` while it is out on a disk job.
    pub disk: Option<Box<ShardDisk>>,
    pub tasks: Vec<DiskTask>,
    /// The oldest shared log file that the shard needed when its last disk job finished.
    pub pin: Option<u64>,
    pub must_file: bool,
    pub is_waiting: bool,
    /// What its disk job in the write lane has been given.
    pub writing_bytes: usize,
}

impl ShardQueue {
    /// An owner that opens a new stream has given up on the last, so that one's jobs are dropped. A
    /// frozen disk would otherwise keep a window of blocks in memory for every shard.
    pub fn push(&mut self, task: DiskTask) {
        if let Some((origin, new)) = task.job().filter(|(_, job)| job.is_open()) {
            let is_replaced = |(from, old): (_, &Job)| {
                from == origin && old.stream.epoch == new.stream.epoch && old.stream < new.stream
            };
            self.tasks.retain(|queued| !queued.job().is_some_and(is_replaced));
        }
        self.tasks.push(task);
    }

    /// Takes the tasks for one disk job. They are acknowledged together, and a commit waits for the
    /// blocks among them. So whatever follows the last block, such as the sync that ends a
    /// snapshot, is left for the next disk job. So is whatever follows the first `most_bytes`.
    pub fn take_tasks(&mut self, lane: Lane, most_bytes: usize) -> Vec<DiskTask> {
        let mut count = self.tasks.len();
        if lane == Lane::Write {
            let mut bytes = 0;
            let is_within = |task: &&DiskTask| {
                let before = bytes;
                bytes += task.bytes();
                before < most_bytes
            };
            count = self.tasks.iter().take_while(is_within).count();
            let is_block = |task: &DiskTask| task.job().is_some_and(|(_, job)| job.is_block());
            count = self.tasks[..count].iter().rposition(is_block).map_or(count, |last| last + 1);
        }
        let later = self.tasks.split_off(count);
        mem::replace(&mut self.tasks, later)
    }
}
