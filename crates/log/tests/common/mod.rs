//! An owner and its copies, wired together with no delay, for tests that read as stories.

#![allow(dead_code, reason = "each test file uses a part")]

use std::time::Duration;

use tidemark_dpr::{ClusterId, Epoch, NodeId, Position, ShardId, Time};
use tidemark_log::Recipient::All;
use tidemark_log::{Footprint, Fs, Limits, LoadError, MemDisk, Replica, SnapshotPhase, Writer};
use tidemark_proto::{CopyState, Job};

pub const CLUSTER: ClusterId = ClusterId(0xc1);
pub const SHARD: ShardId = ShardId(17);
pub const DIR: &str = "shard-17";

pub fn replica(fs: Box<dyn Fs>) -> Replica {
    Replica::new(fs, CLUSTER, SHARD)
}

/// The chunks and blocks that `replica` gives for `target`.
pub fn load(replica: &mut Replica, target: Position) -> Result<Vec<String>, LoadError> {
    let mut payloads = Vec::new();
    replica.load(target, &mut |payload| {
        payloads.push(String::from_utf8_lossy(payload).into_owned());
        Ok(())
    })?;
    Ok(payloads)
}

/// What `disk` would give for `target` if it lost power now.
pub fn recover(disk: &MemDisk, target: Position) -> Result<Vec<String>, LoadError> {
    let spare = MemDisk::new();
    spare.restore(disk.image());
    spare.power_loss(target.checksum);
    load(&mut replica(spare.fs(DIR)), target)
}

pub struct Rig {
    pub writer: Writer,
    pub replicas: Vec<Replica>,
    /// Jobs that each replica has yet to do.
    pub inboxes: Vec<Vec<Job>>,
    pub stalled: Option<usize>,
    pub now: Time,
    needed: usize,
}

impl Rig {
    pub fn new(replicas: Vec<Replica>, needed: usize) -> Self {
        let mut rig = Self {
            writer: Writer::new(Epoch(0), Position::default(), Footprint::default(), needed),
            inboxes: vec![Vec::new(); replicas.len()],
            replicas,
            stalled: None,
            now: Time(0),
            needed,
        };
        rig.take_over(Epoch(1), Position::default(), Limits::default());
        rig
    }

    pub fn in_memory<const N: usize>(needed: usize) -> (Self, [MemDisk; N]) {
        let disks = std::array::from_fn(|_| MemDisk::new());
        (Self::new(disks.iter().map(|disk| replica(disk.fs(DIR))).collect(), needed), disks)
    }

    /// Installs a new owner, and returns the old.
    pub fn take_over(&mut self, epoch: Epoch, committed: Position, limits: Limits) -> Writer {
        let writer = Writer::new(epoch, committed, Footprint::default(), self.needed);
        let old = std::mem::replace(&mut self.writer, writer.with_limits(limits));
        let nodes: Vec<_> = (0..self.replicas.len() as u16).map(NodeId).collect();
        self.writer.set_copies(&nodes, self.now);
        self.pump();
        old
    }

    pub fn restart(&mut self, node: usize, fs: Box<dyn Fs>) {
        self.replicas[node] = replica(fs);
        self.inboxes[node].clear();
        self.writer.handle_link_down(NodeId(node as u16), self.now);
        self.wait_ms(20);
    }

    /// Carries jobs and acks until there are none.
    pub fn pump(&mut self) {
        loop {
            while let Some((node, job)) = self.writer.poll_job() {
                self.inboxes[usize::from(node.0)].push(job);
            }
            let ready =
                |&node: &usize| self.stalled != Some(node) && !self.inboxes[node].is_empty();
            let Some(node) = (0..self.replicas.len()).find(ready) else { return };
            for ack in self.replicas[node].run(std::mem::take(&mut self.inboxes[node])) {
                self.writer.handle_ack(NodeId(node as u16), ack, self.now);
            }
        }
    }

    pub fn wait_ms(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now = self.now + Duration::from_millis(10);
            self.writer.tick(self.now);
            self.pump();
        }
    }

    pub fn write(&mut self, text: &str) -> Position {
        let end = self.writer.append(text.into());
        self.pump();
        end
    }

    pub fn commit(&mut self, text: &str) -> Position {
        let end = self.write(text);
        assert!(self.writer.is_persisted(end));
        self.writer.commit(end);
        self.pump();
        end
    }

    /// A refill if a copy needs one, or else a compaction.
    pub fn snapshot(&mut self, chunks: &[&str]) {
        let to = self.writer.wanted_refills().next().unwrap_or(All);
        self.writer.begin_snapshot(to, self.now);
        for &chunk in chunks {
            assert_eq!(self.writer.snapshot_phase(to), SnapshotPhase::WantsChunk);
            self.writer.snapshot_chunk(to, chunk.into(), self.now);
            self.pump();
        }
        self.writer.end_snapshot(to, self.now);
        self.pump();
    }

    pub fn state(&self, node: usize) -> CopyState {
        self.writer.copies().nth(node).unwrap().state
    }
}
