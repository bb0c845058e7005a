//! Which extents lead to a position of a shard's log, and reading them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tidemark_dpr::{Position, ShardId};
use tidemark_log::end_with;
use tidemark_proto::copy::Payload;

use super::Apply;
use crate::error::Result;
use crate::{ArchiveError, ArchivedCut, Bucket, Extent, Flaw, Index, ObjectId, Run, Snapshot};

/// What some entries list, by shard.
#[derive(Default)]
pub(super) struct Listing {
    runs: BTreeMap<ShardId, Vec<Run>>,
    snapshots: BTreeMap<ShardId, Vec<Snapshot>>,
    /// Why an entry could not be read. That matters only if a plan needs it.
    unread: Option<ArchiveError>,
}

/// A snapshot's chunks, if any, and then the blocks after `begin`.
pub(super) struct Plan {
    chunks: Vec<Extent>,
    begin: Position,
    /// Each run, and where the next takes over from it.
    runs: Vec<(Run, Position)>,
}

impl Listing {
    /// Of one shard, or of all.
    pub fn read(index: &Index, numbers: Range<u64>, only: Option<ShardId>) -> Result<Listing> {
        let mut listing = Listing::default();
        for entry in index.read(numbers) {
            match entry {
                Ok(entry) => entry.cut().into_iter().for_each(|cut| listing.add(cut, only)),
                Err(error @ ArchiveError::Store { .. }) => return Err(error),
                Err(error) => listing.unread = Some(error),
            }
        }
        Ok(listing)
    }

    pub fn add(&mut self, cut: &ArchivedCut, only: Option<ShardId>) {
        let is_wanted = |shard| only.is_none_or(|only| only == shard);
        for run in cut.runs.iter().filter(|it| is_wanted(it.shard)) {
            self.runs.entry(run.shard).or_default().push(*run);
        }
        for snapshot in cut.snapshots.iter().filter(|it| is_wanted(it.shard)) {
            self.snapshots.entry(snapshot.shard).or_default().push(snapshot.clone());
        }
    }

    /// Why there is no plan for the cut of this number.
    pub fn blame(self, index: &Index, number: u64) -> ArchiveError {
        self.unread.unwrap_or_else(|| index.damaged(number, Flaw::Inconsistent))
    }

    /// From an empty store, by the newest snapshot that will do.
    pub fn plan(&mut self, shard: ShardId, target: Position) -> Option<Plan> {
        let snapshots = self.snapshots.remove(&shard).unwrap_or_default().into_iter();
        let usable = snapshots.filter(|it| it.position.offset <= target.offset);
        let snapshot = usable.max_by_key(|it| it.position.offset);
        let begin = snapshot.as_ref().map_or(Position::default(), |it| it.position);
        match self.walk_back(shard, target, begin) {
            Ok(plan) => Some(Plan { chunks: snapshot.map_or(Vec::new(), |it| it.chunks), ..plan }),
            Err(shorter) => Some(shorter).filter(|it| it.begin.is_fresh_start()),
        }
    }

    /// Only the blocks between two positions.
    pub fn path(&mut self, shard: ShardId, from: Position, to: Position) -> Option<Plan> {
        self.walk_back(shard, to, from).ok()
    }

    /// If the runs do not reach `begin`, the error is the plan from as far back as they do.
    fn walk_back(
        &mut self,
        shard: ShardId,
        target: Position,
        begin: Position,
    ) -> std::result::Result<Plan, Plan> {
        let mut listed = self.runs.remove(&shard).unwrap_or_default();
        listed.sort_by_key(|run| run.from.offset);
        let (mut runs, mut at) = (Vec::new(), target);
        for run in listed.into_iter().rev() {
            let reaches = run.to == at || run.to.offset > at.offset;
            if at.offset > begin.offset && run.from.offset < at.offset && reaches {
                runs.push((run, at));
                at = if run.from.offset < begin.offset { begin } else { run.from };
            }
        }
        runs.reverse();
        let plan = Plan { chunks: Vec::new(), begin: at, runs };
        if at == begin { Ok(plan) } else { Err(plan) }
    }
}

impl Plan {
    pub fn bytes(&self) -> u64 {
        self.extents().map(|it| it.bytes).sum()
    }

    pub fn extents(&self) -> impl Iterator<Item = &Extent> + Clone {
        self.chunks.iter().chain(self.runs.iter().map(|(run, _)| &run.extent))
    }

    pub fn read(&self, bucket: &Bucket, apply: Apply) -> Result<()> {
        self.follow(bucket, &mut fetch(bucket, self.extents()), |_, payload, extent| {
            apply(&payload.bytes).map_err(|why| rejected(bucket, extent, why))
        })
    }

    /// Takes its own extents from `fetched`. `visit` gets each payload with the position before it.
    pub fn follow(
        &self,
        bucket: &Bucket,
        fetched: &mut impl Iterator<Item = Result<Vec<Payload>>>,
        mut visit: impl FnMut(Position, &Payload, &Extent) -> Result<()>,
    ) -> Result<()> {
        let (mut next, mut at) = (|| fetched.next().expect("one for each extent"), self.begin);
        for extent in &self.chunks {
            next()?.iter().try_for_each(|chunk| visit(at, chunk, extent))?;
        }
        for (run, until) in &self.runs {
            let mut before = run.from;
            for block in next()? {
                let after = end_with(before, &block);
                if before == at && at != *until {
                    visit(at, &block, &run.extent)?;
                    at = after;
                }
                before = after;
            }
            if at != *until {
                return Err(damaged(bucket, &run.extent, Flaw::Inconsistent));
            }
        }
        Ok(())
    }
}

/// Each shard's blocks between two cuts.
pub(super) fn paths(base: Option<&ArchivedCut>, cut: &ArchivedCut) -> Option<Vec<Plan>> {
    let mut listing = Listing::default();
    listing.add(cut, None);
    let path = |(shard, &to): (ShardId, _)| {
        let from =
            base.map_or(Some(Position::default()), |it| it.positions.get(shard.index()).copied());
        listing.path(shard, from?, to)
    };
    ShardId::all(cut.positions.len()).zip(&cut.positions).map(path).collect()
}

/// Extents that lie together in an object are read by one request, of about this much at most.
const JOINED_BYTES: u64 = 4 << 20;

/// The payloads of each extent, read ahead and checked.
pub(super) fn fetch<'a>(
    bucket: &Bucket,
    extents: impl Iterator<Item = &'a Extent> + Clone,
) -> impl Iterator<Item = Result<Vec<Payload>>> {
    let mut requests = Vec::<(ObjectId, Range<u64>)>::new();
    for it in extents.clone().filter(|it| it.bytes > 0) {
        match requests.last_mut() {
            Some((object, range))
                if (*object, range.end) == (it.object, it.offset)
                    && range.end - range.start < JOINED_BYTES =>
            {
                range.end += it.bytes;
            }
            _ => requests.push((it.object, it.offset..it.offset + it.bytes)),
        }
    }
    let ranges =
        requests.clone().into_iter().map(|(object, range)| (object.to_string(), Some(range)));
    let (mut found, mut unread, mut unread_bytes) =
        (bucket.get_many(ranges).zip(requests), Bytes::new(), 0);
    extents.map(move |extent| {
        if extent.bytes == 0 {
            return Ok(Vec::new());
        } else if unread_bytes == 0 {
            let missing =
                || ArchiveError::Missing { place: bucket.place(&extent.object.to_string()) };
            let (bytes, (_, range)) = found.next().expect("it was asked for");
            unread_bytes = range.end - range.start;
            unread = bytes?.ok_or_else(missing)?;
        }
        unread_bytes -= extent.bytes;
        let bytes = unread.split_to(unread.len().min(extent.bytes as usize));
        extent.decode(bytes).map_err(|flaw| damaged(bucket, extent, flaw))
    })
}

fn damaged(bucket: &Bucket, extent: &Extent, flaw: Flaw) -> ArchiveError {
    ArchiveError::Damaged { place: bucket.place(&extent.object.to_string()), flaw }
}

pub(super) fn rejected(bucket: &Bucket, extent: &Extent, why: impl ToString) -> ArchiveError {
    ArchiveError::Rejected { place: bucket.place(&extent.object.to_string()), why: why.to_string() }
}
