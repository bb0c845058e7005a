//! Making an old copy of the store the newest, when the one that came after it is lost.
//!
//! Nobody knows all that the lost history used, so the record leaps past it: its term, its mark, its
//! revision, its world-line and every epoch. They leap together. So if no witness has a newer record,
//! they have seen no earlier rewind that could have used the same numbers. If one has, the store is
//! refused, since it names a rewind that the witness's record lacks.
//!
//! Such a record outranks every one that lacks the rewind, even if the operator has thought better of
//! it and gone on from a snapshot. So a rewind gives up only the eras that it could read, and whatever
//! is committed afterwards is in a new one. A commit of any other era is a [dispute](crate::disputes).

use std::collections::BTreeSet;
use std::net::SocketAddr;

use tidemark_dpr::{NodeId, Position, ShardId, WallTime, WorldLine};
use tidemark_proto::{
    Announced, ArchiveId, Change, Copies, DisputeNote, Edition, EraId, Eras, Kept, Mark, Phase,
    Restore, RestoreId, Term, View,
};

use super::record::{Record, Source, ahead, may_trail, source, write_unchecked};
use super::sealing::SealedKey;
use super::witnesses::{MAX_WITNESSES, Marking, Nodes, in_turn};
use super::{Contents, Site, Swap};

/// More changes than a cluster makes in a century, and more rollbacks or loads of one shard than can
/// have come since any copy whose logs still exist.
const LEAP_CHANGES: u64 = 1 << 42;
const LEAP_TURNS: u32 = 1_000_000;

/// What a history's rewinds gave up.
pub(super) struct Rewound {
    /// The one that the last of them made. Its time is no earlier than that of any change that it knew of.
    pub mark: Mark,
    pub eras: BTreeSet<EraId>,
}

impl Rewound {
    pub fn gave_up(&self, commit: &Announced) -> bool {
        self.eras.contains(&commit.point.era)
    }

    pub fn is_missing_from(&self, other: &Record) -> bool {
        !other.lineage.rewinds.contains(&self.mark.id)
    }

    /// Whether `other` seems to have gone on after this rewind and without it, though it names no commit
    /// that shows so. Releases before 0.2.0 name none. The time can only add a refusal.
    pub fn is_outlived_by(&self, other: &Record) -> bool {
        let Record { view, marking, .. } = other;
        let is_known = marking.announced.is_some()
            && self.eras.contains(&view.eras.last_progress(&view.frontier).era);
        self.is_missing_from(other) && self.precedes(&marking.mark) && !is_known
    }

    /// The same, for a disk that shows only a mark. That of another rewind may have leapt as far as this one.
    pub fn is_outlived_at(&self, mark: &Mark) -> bool {
        mark.count < self.mark.count && self.precedes(mark)
    }

    fn precedes(&self, mark: &Mark) -> bool {
        mark.cluster == self.mark.cluster && mark.at > self.mark.at
    }
}

/// Every era that `record` knows of, in its own history or another.
fn eras_of(record: &Record) -> impl Iterator<Item = EraId> {
    let given_up = record.rewound.iter().flat_map(|it| it.eras.iter().copied());
    record.view.eras.ids().chain(record.disputes.eras()).chain(given_up)
}

/// What the histories that are given up knew of standbys. No rewind takes a promotion back.
#[derive(Default)]
struct Handovers {
    archives: Vec<ArchiveId>,
    closed_by: Option<RestoreId>,
}

fn is_handover(id: RestoreId) -> bool {
    id == RestoreId::REPLACED || id.is_of_switchover()
}

impl Handovers {
    fn note(&mut self, Record { view, .. }: &Record) {
        self.archives.extend(&view.archives);
        if self.closed_by != Some(RestoreId::REPLACED) {
            self.closed_by = view.closed_by().filter(|&it| is_handover(it)).or(self.closed_by);
        }
    }

    fn apply(&self, view: &mut View) {
        self.archives.iter().for_each(|&id| view.apply(&Change::Archive(id)));
        // An undone switchover would open the cluster on an unfinished restore.
        let is_open = view.closed_by().is_none_or(RestoreId::awaits_archive);
        if let Some(id) = self.closed_by.filter(|&it| is_open || it == RestoreId::REPLACED) {
            view.restore = Some(Restore::closing(id));
        }
    }
}

pub struct Rewind {
    found: Contents,
    record: Record,
    source: Source,
    /// The eras that it has read of, besides the record's.
    eras: BTreeSet<EraId>,
    without: BTreeSet<ShardId>,
    handovers: Handovers,
}

impl Rewind {
    pub fn of(found: Contents) -> Result<Rewind, String> {
        let record = Record::decode(&found)?;
        let source = source(&found).unwrap_or(Source {
            mark: record.marking.mark,
            is_one_of_two_histories: !record.disputes.open.is_empty(),
        });
        Ok(Rewind {
            record,
            found,
            source,
            eras: BTreeSet::new(),
            without: BTreeSet::new(),
            handovers: Handovers::default(),
        })
    }

    /// Starts from a node's record, whatever was `found` in the store. Other nodes may have another history.
    pub fn of_record(found: Contents, kept: &Kept) -> Result<Rewind, String> {
        let mut record = Record::decode_kept(kept)?;
        record.view.revision = record.view.revision.max(found.revision);
        let source = Source { mark: record.marking.mark, is_one_of_two_histories: true };
        Ok(Rewind {
            found,
            record,
            source,
            eras: BTreeSet::new(),
            without: BTreeSet::new(),
            handovers: Handovers::default(),
        })
    }

    /// A change that the witnesses accepted, and that neither the store nor a given record has.
    pub fn lacks(&self) -> Option<Mark> {
        let ahead = ahead(&self.found).ok()??;
        ahead.refutes(&self.record.marking.edition()).then_some(ahead.mark)
    }

    /// Takes a witness's record, if it has some of the commits that the store left to the witnesses.
    pub fn catch_up(&mut self, kept: &Kept) {
        let own = self.record.marking.edition();
        if self.lacks().is_some()
            && may_trail(&self.found, kept.edition, kept.announced())
            && kept.edition.refutes(&own)
            && let Ok(mut record) = Record::decode_kept(kept)
        {
            record.view.revision = record.view.revision.max(self.found.revision);
            (self.source.mark, self.record) = (record.marking.mark, record);
        }
    }

    /// Starts from a node's record in place of the store's, whatever their histories.
    pub fn start_from(&mut self, kept: &Kept) -> Result<(), String> {
        let new = Rewind::of_record(self.found.clone(), kept)?;
        if new.record.view.cluster != self.record.view.cluster {
            return Err("it is another cluster's".to_owned());
        }
        let former = std::mem::replace(self, new);
        self.eras.extend(eras_of(&former.record).chain(former.eras));
        self.handovers = former.handovers;
        self.handovers.note(&former.record);
        Ok(())
    }

    /// Gives up the history of a node's record too.
    pub fn note_record(&mut self, kept: &Kept) {
        let record = Record::decode_kept(kept).ok();
        if let Some(own) = record.filter(|it| it.view.cluster == self.record.view.cluster) {
            self.eras.extend(eras_of(&own));
            self.handovers.note(&own);
        }
    }

    /// Whether the cluster will stay closed, since it has handed its service to a standby or may have.
    pub fn stays_closed(&self) -> bool {
        let mut view = self.record.view.clone();
        self.handovers.apply(&mut view);
        view.closed_by().is_some_and(is_handover)
    }

    /// And the commits in a node's note.
    pub fn note_dispute(&mut self, note: &DisputeNote) {
        let own =
            note.commits().filter(|(_, it)| it.edition.mark.cluster == self.record.view.cluster);
        self.eras.extend(own.map(|(_, it)| it.point.era));
    }

    /// Lets the cluster start though the logs of these shards fall short.
    pub fn do_without(&mut self, shards: &[ShardId]) {
        self.without.extend(shards);
    }

    /// Where each node's first worker listens, which may not be where a config says.
    pub fn nodes(&self) -> impl Iterator<Item = SocketAddr> {
        let first = self.record.view.layout.members().filter(|(worker, _)| worker.index == 0);
        first.map(|(_, member)| member.address)
    }

    /// The later commits that nodes have [shown](crate::disputes), perhaps on other machines.
    pub fn disputed(&self) -> impl Iterator<Item = Mark> {
        self.record.disputes.open.values().map(|it| it.edition.mark)
    }

    /// The address of a worker on record, if `site` shows the cluster to be somewhere else.
    pub fn elsewhere(&self, site: &Site, own: NodeId) -> Option<SocketAddr> {
        site.elsewhere(own, &self.record.view.layout)
    }

    /// Of the last change that is kept.
    pub fn mark(&self) -> Mark {
        self.record.marking.mark
    }

    pub fn worldline(&self) -> WorldLine {
        self.record.view.frontier.worldline
    }

    pub fn has_one_copy(&self) -> bool {
        self.record.view.settings.copies == 1
    }

    /// What each shard goes back to, and which nodes kept its log then.
    pub fn shards(&self) -> impl Iterator<Item = (ShardId, Position, &Copies)> {
        let (placements, positions) = (&self.record.view.layout.shards, &self.record.positions);
        let shards = ShardId::all(placements.len()).zip(positions).zip(placements);
        shards.map(|((shard, position), placement)| (shard, *position, &placement.copies))
    }

    /// The swap that does it. `seen` is the newest mark that any node is known to have, and `nodes` are
    /// those that still exist. A coordinator will have the `unchecked` shards' logs read before it uses
    /// the store. `entropy` must be secret and random.
    pub fn into_swap(
        self,
        seen: Option<Mark>,
        nodes: &[NodeId],
        unchecked: &[ShardId],
        now: WallTime,
        entropy: [u8; 32],
    ) -> Swap {
        let Rewind { found, mut record, source, mut eras, without, handovers } = self;
        handovers.apply(&mut record.view);
        eras.extend(eras_of(&record));
        let (mark, view) = (record.marking.mark, &mut record.view);
        let leaps = 1 + seen
            .map_or(0, |it| (it.count / LEAP_CHANGES).saturating_sub(mark.count / LEAP_CHANGES));
        let turns = LEAP_TURNS * leaps as u32;
        view.revision.0 += LEAP_CHANGES * leaps;
        view.frontier.worldline.0 += turns;
        // A token may say that a lost write is committed, so none is accepted again. No secret opens
        // this key, and the next leader draws another.
        record.sealed_key = Some(SealedKey::default());
        view.frontier.recoveries.clear();
        // A held shard is loaded up to its partial block, which then stands for the whole version.
        view.frontier.cut = view.frontier.cut.rounded_up();
        for (placement, &position) in view.layout.shards.iter_mut().zip(&record.positions) {
            placement.epoch.0 += turns;
            (placement.phase, placement.migration_target) = (Phase::Loading(position), None);
        }

        let is_draining =
            |node: &NodeId| view.layout.nodes.get(node).is_none_or(|it| it.is_draining);
        let mut nodes = in_turn(nodes.iter().copied());
        nodes.sort_by_key(is_draining);
        let witnesses: Nodes = nodes.into_iter().take(MAX_WITNESSES).collect();
        let id = blake3::derive_key("tidemark mark ids", &entropy);
        let id = u64::from_le_bytes(*id.first_chunk().expect("a key is longer"));
        view.eras = Eras::only(EraId(id as u32));
        let count = (mark.count / LEAP_CHANGES + leaps) * LEAP_CHANGES;
        let known_at = seen.map_or(mark.at, |it| it.at.max(mark.at));
        let mark = Mark { count, id, at: now, ..mark };
        let at = now.max(known_at);
        record.rewound = Some(Rewound { mark: Mark { at, ..mark }, eras });
        // The operator has vouched for the store, so a witness with another disk, or no record, is no obstacle.
        let (term, former, unmarked) =
            (Term { number: count, id }, Nodes::new(), witnesses.clone());
        let (disks, since, announced) = (Default::default(), Edition { term, mark }, None);
        record.marking = Marking {
            term,
            mark,
            witnesses,
            former,
            unmarked,
            disks,
            since,
            announced,
            stopped: Nodes::new(),
        };
        record.disputes = Default::default();
        record.lineage.rewinds.push(id);
        let mut swap = record.replace(&found);
        write_unchecked(&mut swap, unchecked, &without, source);
        swap
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::Version;

    use super::*;
    use crate::record::{self, Deltas};
    use crate::standby::tests::{config, gone_on};
    use crate::{CoordinatorStore, StoreRequest};

    #[test]
    fn a_rewind_takes_from_a_witness_the_commits_that_the_store_has_only_a_note_of() {
        let mut store = gone_on(&config(), Contents::default(), 1);
        let (mut own, mut witness) = (Record::decode(&store).unwrap(), store.clone());
        let mut deltas = Deltas::new(&own.view, &own.positions);
        let changes = [Change::Cut(own.positions.iter().map(|_| Version(99)).collect())];
        own.view.apply(&changes[0]);
        (own.positions[0].offset, own.marking.mark.count) = (77, own.marking.mark.count + 1);
        let (mut swap, state) = (store.swap_to(&store), (&own.view, &own.positions[..]));
        record::write(&mut swap, &mut deltas, state, own.leader, &own.marking, &changes);
        witness.call(StoreRequest::Swap(swap));
        let entries = witness.entries.into_iter().map(|(name, it)| (name, it.into())).collect();
        let kept = Kept { entries, edition: own.marking.edition(), revision: witness.revision };

        // With no note, the operator has put that store there in order to go back to it.
        let mut rewind = Rewind::of(store.clone()).unwrap();
        rewind.catch_up(&kept);
        assert!(kept.edition.mark.refutes(&rewind.mark()));

        let mut note = store.swap_to(&store);
        let commit = tidemark_proto::Announced {
            point: own.view.point(),
            edition: kept.edition,
            lineage: 0,
        };
        record::write_ahead(&mut note, Some(commit));
        store.call(StoreRequest::Swap(note));
        let mut rewind = Rewind::of(store.clone()).unwrap();
        assert_eq!(rewind.lacks(), Some(kept.edition.mark));
        let mut later = kept.clone();
        later.edition.mark.count += 2;
        rewind.catch_up(&later);
        assert!(rewind.lacks().is_some(), "nor does it go on past the note of an old store");
        rewind.catch_up(&kept);
        assert_eq!((rewind.lacks(), rewind.mark()), (None, kept.edition.mark));
        let swap = rewind.into_swap(None, &[NodeId(0)], &[], WallTime(3), [2; 32]);
        store.call(StoreRequest::Swap(swap));
        assert_eq!(Record::decode(&store).unwrap().positions, own.positions);
        assert_eq!(ahead(&store), Ok(None));
    }
}
