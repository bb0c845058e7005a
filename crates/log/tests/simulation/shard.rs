//! A toy shard: a few keys, blocks that overwrite them, and snapshots read a key at a time.

use rand::Rng;
use rand::rngs::StdRng;
use tidemark_dpr::{Position, Time};
use tidemark_log::{Footprint, LoadError, Recipient, Replica, SnapshotPhase, Writer};

const KEYS: usize = 12;
const BLOCK: u8 = b'b';
const CHUNK: u8 = b'c';

/// Every block from the empty log on, with its end.
#[derive(Clone, Default)]
pub struct History(pub Vec<(Position, Vec<u8>)>);

impl History {
    pub fn up_to(&self, position: Position) -> &[(Position, Vec<u8>)] {
        &self.0[..self.0.partition_point(|(end, _)| end.offset <= position.offset)]
    }

    /// Loads `target`, and panics unless what comes is exactly this history's state there.
    pub fn load(&self, replica: &mut Replica, target: Position) -> Result<Footprint, LoadError> {
        let mut payloads = Vec::new();
        let attempt = replica.load_in_one_pass(target, &mut keep(&mut payloads));
        let footprint =
            attempt.map_or_else(|| replica.load(target, &mut keep(&mut payloads)), Ok)?;
        let expected: Vec<_> = self.up_to(target).iter().map(|(_, block)| block.clone()).collect();
        let chunks = payloads.iter().take_while(|payload| payload[0] == CHUNK).count();
        assert!(chunks == 0 || chunks == KEYS, "loaded part of a snapshot");
        assert!(expected.ends_with(&payloads[chunks..]), "loaded blocks of another history");
        assert!(chunks > 0 || payloads.len() == expected.len(), "skipped blocks");
        assert!(state(payloads.iter()) == state(expected.iter()), "loaded the wrong state");
        Ok(footprint)
    }
}

/// Starts `payloads` afresh.
fn keep(payloads: &mut Vec<Vec<u8>>) -> impl FnMut(&[u8]) -> Result<(), String> {
    payloads.clear();
    |payload| {
        payloads.push(payload.to_vec());
        Ok(())
    }
}

/// A payload is a tag, a key and that key's new value.
fn state<'a>(payloads: impl Iterator<Item = &'a Vec<u8>>) -> [&'a [u8]; KEYS] {
    let mut values = [&[][..]; KEYS];
    payloads.for_each(|payload| values[usize::from(payload[1])] = &payload[2..]);
    values
}

pub struct Owner {
    pub writer: Writer,
    pub history: History,
    /// Each snapshot that is under way, and its next key.
    snapshots: Vec<(Recipient, usize)>,
}

impl Owner {
    pub fn new(writer: Writer, history: History) -> Self {
        Self { writer, history, snapshots: Vec::new() }
    }

    pub fn write(&mut self, rng: &mut StdRng) {
        // Some blocks are all alike, so that a position that was undone can come up again.
        let mut block = vec![BLOCK, 0, 7];
        if rng.random_ratio(3, 4) {
            block[1] = rng.random_range(0..KEYS as u8);
            let most = if rng.random_ratio(1, 8) { 9000 } else { 40 };
            block.resize(rng.random_range(3..most), 0);
            rng.fill(&mut block[2..]);
        }
        self.history.0.push((self.writer.append(block.clone().into()), block));
    }

    pub fn roll_back(&mut self, committed: Position) {
        self.writer.roll_back(committed);
        self.history.0.truncate(self.history.up_to(committed).len());
    }

    /// Does a worker's next step of snapshot work. Says whether a refill began.
    pub fn tend_snapshot(&mut self, compact: bool, now: Time) -> bool {
        let Self { writer, history, snapshots } = self;
        let is_under_way =
            |phase| matches!(phase, SnapshotPhase::WantsChunk | SnapshotPhase::Blocked);
        snapshots.retain(|&(to, _)| is_under_way(writer.snapshot_phase(to)));
        let mut detached = None;
        for (to, key) in snapshots.iter_mut() {
            match writer.snapshot_phase(*to) {
                SnapshotPhase::WantsChunk if *key == KEYS => writer.end_snapshot(*to, now),
                SnapshotPhase::WantsChunk => {
                    let value = state(history.0.iter().map(|(_, block)| block))[*key];
                    writer.snapshot_chunk(*to, [&[CHUNK, *key as u8], value].concat().into(), now);
                    *key += 1;
                }
                _ if *to == Recipient::All && key.is_multiple_of(3) => {
                    let slowest = writer.slowest_in_snapshot();
                    slowest.inspect(|&node| writer.detach_from_snapshot(node));
                    detached = slowest.map(|node| (Recipient::One(node), *key));
                }
                _ => {}
            }
        }
        snapshots.retain(|&(to, _)| is_under_way(writer.snapshot_phase(to)));
        snapshots.extend(detached);

        let refill = writer.wanted_refills().next();
        let missed = writer.copies().find(|copy| writer.uncompacted_bytes(copy.node).is_some());
        let is_idle = writer.snapshot_phase(Recipient::All) == SnapshotPhase::Idle;
        let shared = is_idle.then_some(Recipient::All);
        let compaction = missed.map(|copy| Recipient::One(copy.node)).or(shared);
        if let Some(to) = refill.or(compaction.filter(|_| compact)) {
            writer.begin_snapshot(to, now);
            snapshots.push((to, 0));
        }
        refill.is_some()
    }
}
