//! Copies of the commands that sessions may yet be told they lost.
//!
//! Each driver appends the commands that it has had answered to one log, and drops the front of it
//! as the cut moves. So a command costs no allocation, and an idle session holds no memory for it.
//! A rollback reads the log, to set aside what it took for the sessions that own it. If one shard
//! stalls while others commit, the front cannot move, and the log is compacted instead.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tidemark_dpr::cache::prefetch_bytes;
use tidemark_dpr::{Cut, Edge, Frontier, Part, RanAt, Recovery, ShardId, Version, WorldLine};
use zerocopy::native_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{Operation, lock};

const CHUNK_BYTES: usize = 32 << 10;
/// A log is compacted once it has this many committed versions for each that is not.
const COMPACT_AT: usize = 8;
/// No command has this number. It marks the end of its owner.
const OWNER_ENDED: u64 = 0;

/// Names one [`Session`](super::Session) value. A session that is resumed has a new one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Owner(pub u64);

/// The logs of all of a client's drivers. A session's commands may be in several.
pub struct Uncommitted(Box<[PaddedLog]>);

#[derive(Default)]
#[repr(align(128))]
struct PaddedLog(Mutex<Log>);

/// A set of logs, in which those 32 apart count as one.
#[derive(Clone, Copy, Default)]
pub struct LogSet(u32);

impl LogSet {
    #[inline]
    pub fn insert(&mut self, log: usize) {
        self.0 |= 1 << (log % 32);
    }
}

impl Uncommitted {
    pub fn new(logs: usize) -> Uncommitted {
        Uncommitted((0..logs).map(|_| PaddedLog::default()).collect())
    }

    #[inline]
    pub fn log(&self, index: usize) -> MutexGuard<'_, Log> {
        lock(&self.0[index].0)
    }

    /// A driver calls this before it tells any session of a rollback, since the others may not have
    /// heard of it yet.
    pub fn follow_all(&self, first: usize, frontier: &Frontier) {
        (first..self.0.len()).chain(0..first).for_each(|index| self.log(index).follow(frontier));
    }

    /// Oldest first.
    pub fn lost(&self, owner: Owner, logs: LogSet) -> Vec<Operation> {
        let of_log = |log: MutexGuard<Log>| log.lost.get(&owner).cloned();
        let mut lost: Vec<_> = self.among(logs).filter_map(of_log).flatten().collect();
        lost.sort_by_key(|operation| operation.number);
        lost
    }

    /// The owner has no more use for any of its commands so far, whether they are lost yet or not.
    pub fn forget(&self, owner: Owner, logs: LogSet) {
        self.among(logs).for_each(|mut log| log.forget(owner));
    }

    fn among(&self, logs: LogSet) -> impl Iterator<Item = MutexGuard<'_, Log>> {
        let indexes = (0..self.0.len()).filter(move |index| logs.0 & 1 << (index % 32) != 0);
        indexes.map(|index| self.log(index))
    }
}

#[derive(Default)]
pub struct Log {
    /// That of every entry.
    worldline: WorldLine,
    /// Entries, each a [`Head`] and a command.
    chunks: VecDeque<Vec<u8>>,
    chunks_dropped: u64,
    /// Each version that has entries, with the chunk of its first, in the order of the log.
    versions: VecDeque<(Edge, u64)>,
    /// By shard, the version of its last entry.
    latest: Vec<Version>,
    /// For answers that come after their world-line is known here to have ended.
    recoveries: BTreeMap<WorldLine, Arc<Recovery>>,
    lost: HashMap<Owner, Vec<Operation>>,
}

#[derive(Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Head {
    owner: U64,
    number: U64,
    version_and_shard: U64,
    part: U32,
    command_bytes: U32,
}

impl Head {
    #[inline(always)]
    fn at(&self) -> Edge {
        let packed = self.version_and_shard.get();
        Edge { shard: ShardId(packed as u16), version: Version(packed >> 16) }
    }
}

fn entries(mut chunk: &[u8]) -> impl Iterator<Item = (&Head, &[u8])> {
    std::iter::from_fn(move || {
        let head;
        (head, chunk) = Head::ref_from_prefix(chunk).ok()?;
        Some((head, chunk.split_off(..head.command_bytes.get() as usize)?))
    })
}

impl Log {
    /// It must have followed a frontier of `worldline`, or of a later one.
    #[inline]
    pub fn record(
        &mut self,
        (owner, number): (Owner, u64),
        (worldline, at): (WorldLine, RanAt),
        command: &[u8],
    ) {
        let head = Head {
            owner: owner.0.into(),
            number: number.into(),
            version_and_shard: (at.version.0 << 16 | u64::from(at.shard.0)).into(),
            part: at.part.0.into(),
            command_bytes: (command.len() as u32).into(),
        };
        if worldline != self.worldline {
            let cut = self.recoveries.get(&worldline).map(|recovery| &recovery.cut);
            return judge(&head, command, cut, &mut self.lost);
        }
        self.keep(&head, command);
    }

    #[inline(always)]
    fn keep(&mut self, head: &Head, command: &[u8]) {
        self.append(head, command);
        let at = head.at();
        if std::mem::replace(&mut self.latest[at.shard.index()], at.version) != at.version {
            self.versions.push_back((at, self.chunks_dropped + self.chunks.len() as u64 - 1));
        }
    }

    #[inline(always)]
    fn append(&mut self, head: &Head, command: &[u8]) {
        let bytes = size_of::<Head>() + command.len();
        if self.chunks.back().is_none_or(|chunk| chunk.capacity() - chunk.len() < bytes) {
            self.chunks.push_back(Vec::with_capacity(bytes.max(CHUNK_BYTES)));
        }
        let chunk = self.chunks.back_mut().expect("it has room");
        chunk.extend_from_slice(head.as_bytes());
        chunk.extend_from_slice(command);
        prefetch_bytes(chunk.as_ptr_range().end.wrapping_add(512), 128);
    }

    /// Drops what is committed, and sets aside what is lost. An older frontier does no harm.
    pub fn follow(&mut self, frontier: &Frontier) {
        let cut = frontier.cut_of(self.worldline);
        let is_committed =
            |(at, _): &(Edge, u64)| cut.is_some_and(|cut| cut.covers(at.shard, at.version));
        while self.versions.front().is_some_and(is_committed) {
            self.versions.pop_front();
        }
        let oldest = self.versions.front().map(|&(_, chunk)| chunk - self.chunks_dropped);
        let committed = oldest.map_or(self.chunks.len(), |oldest| oldest as usize);
        self.chunks.drain(..committed);
        self.chunks_dropped += committed as u64;
        if frontier.worldline <= self.worldline {
            let uncommitted = self.versions.iter().filter(|it| !is_committed(it)).count();
            if let Some(cut) = cut
                && self.versions.len() - uncommitted > COMPACT_AT * uncommitted
            {
                self.compact(cut);
            }
            return;
        }
        for chunk in self.chunks.drain(..) {
            entries(&chunk).for_each(|(head, command)| judge(head, command, cut, &mut self.lost));
        }
        self.versions.clear();
        self.latest = vec![Version(0); frontier.cut.shards()];
        (self.worldline, self.recoveries) = (frontier.worldline, frontier.recoveries.clone());
    }

    #[cold]
    fn compact(&mut self, cut: &Cut) {
        self.versions.clear();
        self.latest.fill(Version(0));
        let mut owners = HashSet::new();
        for chunk in std::mem::take(&mut self.chunks) {
            for (head, command) in entries(&chunk) {
                let Edge { shard, version } = head.at();
                if head.number == OWNER_ENDED {
                    if owners.remove(&head.owner) {
                        self.append(head, command);
                    }
                } else if !cut.covers(shard, version) {
                    owners.insert(head.owner);
                    self.keep(head, command);
                }
            }
        }
    }

    fn forget(&mut self, owner: Owner) {
        if self.lost.remove(&owner).is_some() && self.lost.is_empty() {
            self.lost = HashMap::new();
        }
        if !self.versions.is_empty() {
            let (owner, number) = (owner.0.into(), OWNER_ENDED.into());
            self.append(&Head { owner, number, ..Head::default() }, &[]);
        }
    }
}

/// `cut` is the one that ended the entry's world-line. Without it, the owner is told that it has
/// expired, and not what it lost.
#[cold]
fn judge(
    head: &Head,
    command: &[u8],
    cut: Option<&Cut>,
    lost: &mut HashMap<Owner, Vec<Operation>>,
) {
    let (owner, number) = (Owner(head.owner.get()), head.number.get());
    let at = RanAt { part: Part(head.part.get()), ..head.at().into() };
    if number == OWNER_ENDED {
        lost.remove(&owner);
    } else if cut.is_some_and(|cut| !at.is_in(cut)) {
        let encoded = Bytes::copy_from_slice(command);
        lost.entry(owner).or_default().push(Operation { number, encoded });
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::WallTime;

    use super::*;

    const ALL: LogSet = LogSet(u32::MAX);
    const ANN: Owner = Owner(1);
    const BOB: Owner = Owner(2);

    fn started() -> (Uncommitted, Frontier) {
        let (logs, frontier) = (Uncommitted::new(2), Frontier::new(2));
        logs.follow_all(0, &frontier);
        (logs, frontier)
    }

    fn at(shard: u16, version: u64) -> (WorldLine, RanAt) {
        (WorldLine(1), Edge { shard: ShardId(shard), version: Version(version) }.into())
    }

    fn roll_back(logs: &Uncommitted, frontier: &mut Frontier) {
        let recovery = Recovery::new(frontier.cut.clone(), WallTime(1));
        frontier.recoveries.insert(frontier.worldline, recovery.into());
        frontier.worldline = frontier.worldline.next();
        logs.follow_all(0, frontier);
    }

    fn numbers(logs: &Uncommitted, owner: Owner) -> Vec<u64> {
        logs.lost(owner, ALL).iter().map(|operation| operation.number).collect()
    }

    #[test]
    fn a_command_is_kept_until_its_own_shard_commits_it_and_no_longer() {
        let (logs, mut frontier) = started();
        let mut log = logs.log(0);
        (1..=100).for_each(|number| log.record((BOB, number), at(0, 1), &[0; 4000]));
        log.record((ANN, 1), at(1, 1), b"waits");
        (101..=200).for_each(|number| log.record((BOB, number), at(0, 2), &[0; 4000]));
        let chunks = log.chunks.len();
        frontier.cut[ShardId(0)] = Version(2);
        log.follow(&frontier);
        assert!(log.chunks.len().abs_diff(chunks / 2) <= 1);
        drop(log);
        roll_back(&logs, &mut frontier);
        assert_eq!(logs.lost(ANN, ALL)[0].encoded, b"waits"[..]);
        assert_eq!((numbers(&logs, BOB), logs.log(0).chunks.len()), (vec![], 0));
    }

    #[test]
    fn a_loss_is_gathered_from_every_driver_even_one_that_hears_of_the_rollback_late() {
        let (logs, mut frontier) = started();
        frontier.cut[ShardId(0)] = Version(1);
        let stale = frontier.clone();
        logs.log(0).record((ANN, 1), at(0, 1), b"kept");
        logs.log(1).record((ANN, 2), at(1, 1), b"lost");
        logs.log(0).record((ANN, 3), at(0, 2), b"lost");
        roll_back(&logs, &mut frontier);
        logs.log(1).follow(&stale);
        logs.log(1).record((BOB, 1), at(0, 1), b"kept");
        logs.log(1).record((ANN, 4), at(0, 2), b"lost");
        assert_eq!((numbers(&logs, ANN), numbers(&logs, BOB)), (vec![2, 3, 4], vec![]));
    }

    #[test]
    fn a_stalled_shard_does_not_keep_the_commands_that_others_commit() {
        let (logs, mut frontier) = started();
        let departed = Owner(3);
        logs.log(0).record((ANN, 1), at(1, 1), b"waits");
        logs.log(0).record((departed, 1), at(1, 1), b"waits");
        logs.forget(departed, ALL);
        for version in 1..=1000 {
            logs.log(0).record((BOB, version), at(0, version), &[0; CHUNK_BYTES]);
            frontier.cut[ShardId(0)] = Version(version - 1);
            logs.log(0).follow(&frontier);
            assert!(logs.log(0).chunks.len() <= 3 * COMPACT_AT);
        }
        roll_back(&logs, &mut frontier);
        assert_eq!(
            [ANN, BOB, departed].map(|it| numbers(&logs, it)),
            [vec![1], vec![1000], vec![]]
        );
    }

    #[test]
    fn nothing_stays_for_an_owner_that_ends_before_or_after_the_rollback() {
        let (logs, mut frontier) = started();
        logs.log(0).record((ANN, 1), at(0, 1), b"lost");
        logs.log(0).record((BOB, 1), at(0, 1), b"lost");
        logs.forget(ANN, ALL);
        roll_back(&logs, &mut frontier);
        assert_eq!((numbers(&logs, ANN), numbers(&logs, BOB)), (vec![], vec![1]));
        logs.forget(BOB, ALL);
        assert!(logs.log(0).lost.is_empty());
    }
}
