//! A seeded model of the writer: the real indexer, releases, index and reader, with made-up nodes.
//!
//! Each shard has one copy, so a segment that is released too early makes a gap. Copies are cut and
//! moved, nodes and the store go away, replies are lost, and deposed leaders go on for a while.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidemark_dpr::probe::observe;
use tidemark_dpr::{ClusterId, NodeId, Position, ShardId, Time, WallTime};
use tidemark_log::{Footprint, end_with};
use tidemark_proto::copy::Payload;
use tidemark_proto::{ArchiveId, EraId, Point, RestoreId};

use super::messages::{Outcome, Span};
use super::orders::Cluster;
use super::sampler::Sample;
use super::*;
use crate::{
    Arrival, Body, Bucket, Entry, Follower, Index, Moment, Object, ObjectId, Snapshot, Url,
};

const NODES: u16 = 3;
const SHARDS: usize = 4;
const STEP_MS: u64 = 100;
const KEEP: Duration = Duration::from_secs(40);
const ARCHIVE: ArchiveId = ArchiveId(1);

/// What a leader knows.
#[derive(Clone)]
struct Known {
    id: ClusterId,
    archives: Vec<ArchiveId>,
    eras: Vec<EraId>,
    owners: Vec<NodeId>,
}

impl Cluster for Known {
    fn id(&self) -> ClusterId {
        self.id
    }

    fn archives(&self) -> &[ArchiveId] {
        &self.archives
    }

    fn lacks(&self, point: Point) -> bool {
        !self.eras.contains(&point.era)
    }

    fn copies(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        [self.owners[shard.index()]].into_iter()
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..NODES).map(NodeId)
    }
}

struct Leader {
    known: Known,
    indexer: Indexer,
    noted: Option<Sample>,
    requests: Vec<Request>,
    orders: VecDeque<(NodeId, Order)>,
    /// For one that is deposed: its last cut, and the step at which it finds out.
    deposed: Option<(Sample, u64)>,
}

#[derive(Default)]
struct Shard {
    blocks: Vec<Payload>,
    /// One more than `blocks`.
    positions: Vec<Position>,
    /// The owner's snapshot has the blocks before this one.
    snapshot: usize,
}

#[derive(Default)]
struct Node {
    unarchived: BTreeMap<String, (ShardId, Range<usize>)>,
    releases: Releases,
    backlog: Backlog,
    down_until: u64,
    used: Option<(ArchiveId, u64)>,
}

struct World {
    rng: SmallRng,
    step: u64,
    /// How far the leader's clock is ahead.
    skew_ms: u64,
    index: Index,
    away_until: u64,
    known: Known,
    restore: (Option<RestoreId>, u64),
    shards: Vec<Shard>,
    nodes: Vec<Node>,
    leaders: Vec<Leader>,
    /// Every entry that was ever appended.
    entries: Vec<Entry>,
    /// While this is so, a new cut need not be readable.
    is_damaged: bool,
    is_copy: bool,
    /// Whether the leaders' appends are refused.
    is_read_only: bool,
    steps_per_request: u64,
}

impl World {
    fn new(seed: u64) -> World {
        let bucket = Bucket::over(&Url::Directory("model".into()), Arc::new(InMemory::new()));
        let owners = (0..SHARDS as u16).map(|it| NodeId(it % NODES)).collect();
        let shard = |_| Shard { positions: vec![Position::default()], ..Shard::default() };
        let mut world = World {
            rng: SmallRng::seed_from_u64(seed),
            step: 0,
            skew_ms: 0,
            index: Index::new(bucket.unwrap()),
            away_until: 0,
            known: Known { id: ClusterId(1), archives: Vec::new(), eras: Vec::new(), owners },
            restore: (None, 0),
            shards: (0..SHARDS).map(shard).collect(),
            nodes: (0..NODES).map(|_| Node::default()).collect(),
            leaders: Vec::new(),
            entries: Vec::new(),
            is_damaged: false,
            is_copy: false,
            is_read_only: false,
            steps_per_request: 1,
        };
        world.change_leader();
        world
    }

    fn now(&self) -> (Time, WallTime) {
        let ms = self.step * STEP_MS;
        (Time(ms * 1_000_000), WallTime(1_800_000_000_000 + ms + self.skew_ms))
    }

    fn once_in(&mut self, steps: u32) -> bool {
        self.rng.random_ratio(1, steps)
    }

    fn cut(&self) -> Sample {
        let positions = self.shards.iter().map(|it| *it.positions.last().unwrap());
        Sample {
            time: self.now().1,
            point: Point { era: *self.known.eras.last().unwrap(), progress: 0 },
            restore: self.restore.0,
            positions: (self.step >= self.restore.1).then(|| positions.collect()),
        }
    }

    fn change_leader(&mut self) {
        if let Some(old) = self.leaders.len().checked_sub(1) {
            self.leaders[old].deposed = Some((self.cut(), self.step + self.rng.random_range(0..9)));
        }
        self.known.eras.push(EraId(self.rng.random()));
        self.skew_ms = self.rng.random_range(0..3000);
        let indexer = Indexer::new(self.rng.random(), ARCHIVE, KEEP, self.is_copy, self.now().1);
        let (noted, requests, orders, deposed) = Default::default();
        let known = self.known.clone();
        self.leaders.push(Leader { known, indexer, noted, requests, orders, deposed });
    }

    fn write(&mut self, shard: usize) {
        let block = Payload::new(self.rng.random::<u64>().to_string());
        let Shard { blocks, positions, .. } = &mut self.shards[shard];
        positions.push(end_with(*positions.last().unwrap(), &block));
        blocks.push(block);
    }

    /// The owner takes a snapshot, and removes its log.
    fn compact(&mut self, index: usize) {
        let shard = &mut self.shards[index];
        let removed =
            std::mem::replace(&mut shard.snapshot, shard.blocks.len())..shard.blocks.len();
        let node = &mut self.nodes[usize::from(self.known.owners[index].0)];
        node.unarchived
            .insert(self.rng.random::<u64>().to_string(), (ShardId(index as u16), removed));
    }

    fn harmless_faults(&mut self) {
        let (shard, node) = (self.rng.random_range(0..SHARDS), self.rng.random_range(0..NODES));
        if self.once_in(20) {
            self.compact(shard);
            self.known.owners[shard] = NodeId(node);
        }
        if self.once_in(150) && self.nodes.iter().all(|it| it.down_until + 50 < self.step) {
            let down_until = self.step + self.rng.random_range(1..200);
            let node = &mut self.nodes[usize::from(node)];
            (node.down_until, node.releases) = (down_until, Releases::default());
        }
        if self.once_in(300) {
            self.away_until = self.step + self.rng.random_range(1..300);
        }
        if self.once_in(100) {
            self.change_leader();
        }
    }

    fn losses(&mut self) {
        if self.once_in(200) {
            self.nodes[self.rng.random_range(0..NODES.into())].unarchived.clear();
        }
        if self.once_in(500) {
            self.restore = (Some(RestoreId(self.step)), self.step + self.rng.random_range(0..50));
        }
    }

    fn upload(&self, node: NodeId, order: &Order) -> Vec<Outcome> {
        let mut object = Object::new(ObjectId::new(node, order.period));
        let store = |&Span { shard: id, from, to }: &Span| {
            let (shard, is_owner) =
                (&self.shards[id.index()], self.known.owners[id.index()] == node);
            let [first, end] = [from, to].map(|it| shard.positions.binary_search(&it).unwrap());
            let removed = self.nodes[usize::from(node.0)].unarchived.values();
            if order.task == Task::Snapshots {
                let chunks = vec![object.add(&shard.blocks[..end])];
                let snapshot = Outcome::Snapshot(Snapshot { shard: id, position: to, chunks });
                let has = (is_owner && end >= shard.snapshot)
                    || removed.clone().any(|(of, range)| *of == id && range.contains(&end));
                return if has { snapshot } else { Outcome::Lacking };
            }
            let has = |block: &usize| {
                (is_owner && *block >= shard.snapshot)
                    || removed.clone().any(|(of, range)| *of == id && range.contains(block))
            };
            let start = (first..end).rev().take_while(has).last();
            start.map_or(Outcome::Lacking, |start| {
                let run = object.add_run(id, shard.positions[start], &shard.blocks[start..end]);
                Outcome::Runs(vec![run], Footprint { snapshot_bytes: 40, ..Footprint::default() })
            })
        };
        let outcomes = order.spans.iter().map(store).collect();
        self.index.bucket().put_object(object).unwrap();
        outcomes
    }

    fn ask_store(&mut self, request: Request) -> Reply {
        let away = || crate::ArchiveError::Store { place: "model".into(), why: "away".into() };
        if self.step < self.away_until
            || (self.is_read_only && matches!(request, Request::Append { .. }))
        {
            return request.run(Err(away()));
        }
        let reply = request.clone().run(Ok(self.index.clone()));
        if let (Request::Append { entry, .. }, Reply::Appended(Ok(true))) = (&request, &reply)
            && entry.number > self.entries.len() as u64
        {
            assert_eq!(self.known.archives, [ARCHIVE], "the next leader would not know of it");
            self.entries.push(entry.clone());
            self.check_restores(entry.number);
        }
        if self.once_in(30) { request.run(Err(away())) } else { reply }
    }

    fn lead(&mut self, leader: &mut Leader) {
        let (now, wall) = self.now();
        if leader.deposed.is_none() {
            leader.known = self.known.clone();
            if self.step % 20 == 19 {
                self.known.archives.extend(leader.indexer.unrecorded(&leader.known));
            }
        }
        if let Some(sample) = leader.noted.take_if(|_| self.rng.random()) {
            let sample = Sample { time: wall, ..sample };
            if !leader.indexer.is_nearly_idle() && leader.deposed.is_none() {
                self.nodes.iter_mut().for_each(|it| it.backlog.handle_cut(sample.clone()));
            }
            leader.indexer.handle_sample(sample);
        } else if self.step.is_multiple_of(10) {
            leader.noted =
                Some(leader.deposed.as_ref().map_or_else(|| self.cut(), |it| it.0.clone()));
        }
        for (id, node) in (0..).map(NodeId).zip(&mut self.nodes) {
            if self.step < node.down_until {
                leader.indexer.handle_gone(id);
                leader.orders.retain(|(to, _)| *to != id);
            } else if self.rng.random() {
                let poll = node.releases.begin_poll(node.unarchived.keys().cloned());
                let shards = node.unarchived.values().map(|it| it.0).collect();
                let progress = leader.indexer.handle_poll(id, shards, node.used);
                node.used = Some(progress.used);
                node.backlog
                    .handle_progress(progress)
                    .into_iter()
                    .for_each(|it| leader.indexer.handle_backlog(it));
                for name in node.releases.handle_progress(poll, progress) {
                    node.unarchived.remove(&name);
                }
            }
        }
        for (node, order) in std::mem::take(&mut leader.orders) {
            if self.once_in(if order.task == Task::Runs { 2 } else { 8 }) {
                let outcomes = (self.step >= self.away_until).then(|| self.upload(node, &order));
                leader.indexer.handle_done(now, node, order.id, outcomes.ok_or("away".into()));
            } else {
                leader.orders.push_back((node, order));
            }
        }
        let is_answered = self.step.is_multiple_of(self.steps_per_request);
        for request in if is_answered { std::mem::take(&mut leader.requests) } else { Vec::new() } {
            let reply = self.ask_store(request);
            leader.indexer.handle_reply(now, reply, &leader.known);
        }
        leader.orders.extend(leader.indexer.poll_orders(now, &leader.known));
        leader
            .requests
            .extend(std::iter::from_fn(|| leader.indexer.poll_request(now, &leader.known)));
    }

    fn run(&mut self, seconds: u64, faults: impl Fn(&mut World)) {
        for _ in 0..seconds * 1000 / STEP_MS {
            self.step += 1;
            // Shard 0 is busy, and the last stays empty.
            let shard = self.rng.random_range(0..20_usize).saturating_sub(17);
            self.write(shard);
            faults(self);
            let mut leaders = std::mem::take(&mut self.leaders);
            leaders.retain(|it| it.deposed.as_ref().is_none_or(|it| self.step < it.1));
            leaders.iter_mut().for_each(|it| self.lead(it));
            self.leaders = leaders;
        }
    }

    /// The newest cut of that entry's time must give exactly the committed blocks.
    fn check_restores(&self, number: u64) {
        let time = self.entries[number as usize - 1].time;
        let entry = self.entries.iter().rfind(|it| it.time <= time).unwrap();
        let Some(cut) = entry.cut().filter(|_| !self.is_damaged) else { return };
        let moment = Moment::find(&self.index, Some(time)).unwrap();
        for (id, shard) in ShardId::all(SHARDS).zip(&self.shards) {
            let mut read = Vec::new();
            let mut apply = |payload: &[u8]| {
                read.push(Payload::new(payload.to_vec()));
                Ok(())
            };
            moment.read(id, &mut apply).unwrap();
            let end = shard.positions.binary_search(&cut.positions[id.index()]).unwrap();
            assert_eq!(read, shard.blocks[..end]);
        }
    }

    /// Once the faults have ended, it must catch up, and keep neither too little nor too much.
    fn settle(&mut self) {
        self.run(100, |_| {});
        let status = self.leaders[0].indexer.status(self.now().1, &self.known);
        assert!(status.lag < Duration::from_secs(5), "{status:?}");
        assert!(self.nodes.iter().all(|it| it.unarchived.is_empty()));
        assert!(self.entries.is_sorted_by_key(|it| it.time));
        for shard in 0..SHARDS {
            let cuts = self.entries.iter().filter_map(Entry::cut);
            assert!(cuts.is_sorted_by_key(|it| it.positions[shard].offset));
        }
        let horizon = self.entries.last().unwrap().time.0 - KEEP.as_millis() as u64;
        let oldest = self.entries.iter().rfind(|it| it.time.0 <= horizon).unwrap().number;
        (oldest..=self.entries.len() as u64).for_each(|number| self.check_restores(number));
        let first = self.index.first().unwrap().unwrap();
        assert!(first + KEEP.as_secs() > oldest, "{first} is kept for {oldest}");
        let periods = self.index.bucket().folders(ObjectId::FOLDER).unwrap();
        assert!(periods.len() <= 10, "{periods:?}");
    }

    fn gaps(&self) -> usize {
        self.entries.iter().filter(|it| matches!(it.body, Body::Gap { .. })).count()
    }

    fn objects(&self) -> usize {
        let bucket = self.index.bucket();
        let folders = bucket.folders(ObjectId::FOLDER).unwrap();
        folders.iter().map(|it| bucket.list(it).unwrap().len()).sum()
    }
}

fn seeds() -> Range<u64> {
    0..std::env::var("SEEDS").map_or(20, |it| it.parse().unwrap())
}

#[test]
fn moves_restarts_failovers_and_an_absent_store_leave_no_gap() {
    // In this one a shard leaves a node just as that comes back.
    for seed in seeds().chain([54]) {
        let mut world = World::new(seed);
        world.run(120, World::harmless_faults);
        world.settle();
        let gap = world.entries.iter().find(|it| it.cut().is_none());
        assert_eq!(gap, None, "seed {seed}");
    }
}

#[test]
fn lost_blocks_and_restores_leave_gaps_that_end() {
    let gaps = seeds().map(|seed| {
        let mut world = World::new(seed);
        world.run(120, |it| (it.harmless_faults(), it.losses()).1);
        world.settle();
        world.gaps()
    });
    assert!(gaps.sum::<usize>() > 10);
}

#[test]
fn another_cluster_or_history_changes_nothing_and_keeps_no_segments() {
    let other_cluster = |world: &mut World| world.known.id = ClusterId(2);
    for part in [other_cluster, |world: &mut World| world.known.eras.clear()] {
        let mut world = World::new(0);
        world.run(10, |_| {});
        world.leaders.clear();
        part(&mut world);
        world.change_leader();
        let before = (world.entries.len(), world.objects());
        world.compact(0);
        world.run(60, |_| {});
        assert_eq!((world.entries.len(), world.objects()), before);
        let status = world.leaders[0].indexer.status(world.now().1, &world.known);
        assert!(status.problem.unwrap().contains("a new URL"));
        assert!(world.nodes.iter().all(|it| it.unarchived.is_empty()));
    }
}

#[test]
fn the_seconds_for_which_the_store_was_away_are_all_listed() {
    let mut world = World::new(0);
    world.run(5, |_| {});
    world.away_until = world.step + 300;
    world.run(45, |_| {});
    assert!(world.entries.windows(2).all(|it| it[1].time.0 - it[0].time.0 <= 2000));
    assert!(world.entries.len() > 45);
}

#[test]
fn an_archive_that_has_lost_an_entry_or_an_object_starts_again() {
    let entry = |world: &World| world.index.delete(12..13);
    let object = |world: &World| {
        let run = world.entries.last().unwrap().cut().unwrap().runs[0];
        world.index.bucket().delete([run.extent.object.to_string()])
    };
    for lose in [entry, object] {
        let mut world = World::new(0);
        world.run(15, |_| {});
        lose(&world).unwrap();
        world.is_damaged = true;
        world.run(15, |_| {});
        assert_eq!(world.gaps(), 1);
        world.is_damaged = false;
        world.settle();
    }
}

#[test]
fn the_mark_is_seen_even_while_no_cut_can_be_stored() {
    let mut world = World::new(0);
    world.run(5, |_| {});
    world.nodes[0].down_until = u64::MAX;
    world.run(5, |_| {});
    let last = world.entries.last().unwrap().clone();
    let mark = Entry { number: last.number + 1, body: Body::Promoted { by: ClusterId(2) }, ..last };
    assert!(world.index.append(&mark).unwrap());
    world.run(5, |_| {});
    assert!(world.leaders[0].indexer.is_promoted());
    assert_eq!(world.index.last().unwrap(), Some(mark.number));
}

#[test]
fn the_model_notices_a_file_that_is_released_one_cut_early() {
    let has_gap = |seed| {
        let mut world = World::new(seed);
        observe(Some("release by a noted cut"), || world.run(120, World::harmless_faults));
        world.gaps() > 0
    };
    assert!((0..100).any(has_gap));
}

#[test]
fn a_directory_that_is_unmounted_gets_nothing_and_its_mark_is_seen_afterwards() {
    let mut world = World::new(0);
    world.run(5, |_| {});
    let real = std::mem::replace(&mut world.index, World::new(1).index);
    world.run(15, |_| {});
    assert!(
        world.index.last().unwrap().is_none() && world.index.bucket().list("").unwrap().is_empty()
    );
    real.promote(ClusterId(2), || Ok::<_, crate::ArchiveError>(())).unwrap();
    world.index = real;
    world.run(3, |_| {});
    assert!(world.leaders[0].indexer.is_promoted());
}

#[test]
fn a_mark_that_was_allowed_before_a_fence_does_not_get_past_it() {
    let mut world = World::new(0);
    world.run(5, |_| {});
    let mut is_undone = false;
    let allow = || match std::mem::replace(&mut is_undone, true) {
        true => Err(crate::ArchiveError::PromotedOther),
        false => world.index.fence().map(|is_unmarked| assert!(is_unmarked)),
    };
    assert!(world.index.promote(ClusterId(2), allow).is_err());
    world.entries.push(world.index.end().unwrap());
    world.settle();
    assert_eq!(world.gaps(), 0);
}

#[test]
fn a_url_that_holds_a_backup_is_refused() {
    let mut world = World::new(0);
    world.index.bucket().put("shard-0", "keys".into()).unwrap();
    world.run(5, |_| {});
    assert!(world.entries.is_empty());
    assert!(
        world.leaders[0]
            .indexer
            .status(world.now().1, &world.known)
            .problem
            .unwrap()
            .contains("a backup")
    );
}

#[test]
fn a_follower_takes_no_mark_that_follows_another_cut_of_the_same_number() {
    let mut world = World::new(0);
    world.run(10, |_| {});
    let mut follower = Follower::after(&Moment::find(&world.index, None).unwrap());
    let last = world.index.end().unwrap();
    world.index.delete(last.number..last.number + 1).unwrap();
    world.index.append(&Entry { time: WallTime(last.time.0 + 1), ..last }).unwrap();
    world.index.promote(ClusterId(2), || Ok::<_, crate::ArchiveError>(())).unwrap();
    assert!(matches!(follower.poll(), Ok(Some(Arrival::CutAfterGap))));
}

#[test]
fn the_mark_is_seen_by_a_leader_that_may_not_write() {
    let mut world = World::new(0);
    world.run(5, |_| {});
    world.is_read_only = true;
    world.run(5, |_| {});
    world.index.promote(ClusterId(2), || Ok::<_, crate::ArchiveError>(())).unwrap();
    world.run(5, |_| {});
    assert!(world.leaders[0].indexer.is_promoted());
}

#[test]
fn a_copy_of_the_cluster_adds_nothing_to_its_originals_index() {
    let mut world = World::new(0);
    world.run(5, |_| {});
    let last = world.index.last().unwrap();
    (world.leaders, world.known.archives, world.is_copy) = (Vec::new(), Vec::new(), true);
    world.change_leader();
    world.run(20, |_| {});
    assert_eq!(world.index.last().unwrap(), last);
    assert!(world.leaders[0].indexer.is_refused());
}

#[test]
fn no_number_is_used_for_a_second_cut_by_this_leader_or_the_next() {
    for has_new_leader in [false, true] {
        let mut world = World::new(0);
        world.run(15, |_| {});
        let last = world.nodes.iter().map(|it| it.used.unwrap().1).max().unwrap();
        world.index.delete(last - 4..last + 9).unwrap();
        world.is_damaged = true;
        if has_new_leader {
            world.leaders.clear();
            world.change_leader();
        }
        world.run(15, |_| {});
        assert!(world.index.read(last - 4..last + 2).all(|it| it.unwrap().cut().is_none()));
        assert!(Moment::find(&world.index, None).unwrap().number > last);
    }
}

#[test]
fn pruning_leaves_what_is_not_the_archives_and_puts_back_its_claim() {
    let mut world = World::new(0);
    let bucket = world.index.bucket().clone();
    let others = ["data/20270110/shard-0", "data/0000000007/1-f"];
    others.iter().for_each(|it| bucket.put(it, "mine".into()).unwrap());
    world.run(20, |_| {});
    bucket.delete(["cluster".into()]).unwrap();
    world.change_leader();
    world.run(100, |_| {});
    assert!(world.index.first().unwrap() > Some(20));
    assert!(others.iter().chain(&["cluster"]).all(|it| bucket.get(it).unwrap().is_some()));
}

#[test]
fn a_store_that_takes_no_more_is_still_pruned() {
    let mut world = World::new(0);
    world.run(35, |_| {});
    world.is_read_only = true;
    world.run(60, |_| {});
    assert!(world.index.first().unwrap() > Some(10));
    Moment::find(&world.index, None).unwrap();
}

#[test]
fn a_clock_that_was_a_year_off_spoils_only_its_own_cuts_times() {
    const YEAR_MS: u64 = 365 * 86_400_000;
    for skews in [[0, YEAR_MS, 0], [YEAR_MS, 0, YEAR_MS]] {
        let mut world = World::new(0);
        world.is_damaged = true;
        for skew_ms in skews {
            world.leaders.clear();
            world.skew_ms = skew_ms;
            world.run(1, |_| {});
            world.change_leader();
            world.skew_ms = skew_ms;
            world.run(6, |_| {});
        }
        let wanted = world.now().1;
        world.run(5, |_| {});
        let found = Moment::find(&world.index, Some(wanted)).unwrap();
        assert!(wanted.0 - found.time.0 < 2000);
        let early = &world.entries[2];
        assert_eq!(Moment::find(&world.index, Some(early.time)).unwrap().number, early.number);
        world.run(200, |_| {});
        assert!(world.index.first().unwrap() > Some(100) && world.objects() < 200);
    }
}

#[test]
fn a_node_that_never_answers_holds_up_no_cut_that_another_has() {
    struct Mirrored(Known);
    impl Cluster for Mirrored {
        fn id(&self) -> ClusterId {
            self.0.id
        }
        fn archives(&self) -> &[ArchiveId] {
            &[]
        }
        fn lacks(&self, _: Point) -> bool {
            false
        }
        fn copies(&self, _: ShardId) -> impl Iterator<Item = NodeId> {
            self.nodes()
        }
        fn nodes(&self) -> impl Iterator<Item = NodeId> {
            self.0.nodes()
        }
    }
    let (cluster, mut orders) = (Mirrored(World::new(0).known), orders::Orders::default());
    cluster.nodes().for_each(|it| orders.handle_poll(it, Vec::new()));
    let span = Span { shard: ShardId(0), from: Position::default(), to: Position::default() };
    orders.want_runs(Serial(1), span);
    let mut asked_at = |seconds: u64| {
        let given = orders.poll(Time(seconds * 1_000_000_000), &cluster, 0);
        Vec::from_iter(given.into_iter().map(|it| it.0.0))
    };
    assert_eq!([0, 1, 4, 5].map(&mut asked_at), [vec![0], vec![], vec![1], vec![]]);
}

#[test]
fn appends_that_are_slow_each_stand_for_several_cuts() {
    let mut world = World::new(0);
    world.steps_per_request = 15;
    world.run(120, |_| {});
    let status = world.leaders[0].indexer.status(world.now().1, &world.known);
    assert!(status.lag < Duration::from_secs(10), "{status:?}");
    assert_eq!(world.gaps(), 0);
}

#[test]
fn a_shard_that_is_seldom_written_is_not_due_for_a_snapshot() {
    let (mut chain, shard, day) =
        (chain::Chain::empty(1, None), ShardId(0), Duration::from_secs(86_400));
    chain.set_base(shard, Position::default(), 1);
    chain.positions[0].offset = 100;
    chain.footprints.insert(shard, Footprint { snapshot_bytes: 8 << 20, ..Footprint::default() });
    chain.runs.insert(shard, 1);
    assert!(!chain.is_due(shard, 1000, day));
    chain.runs.insert(shard, 1000);
    assert!(chain.is_due(shard, 1000, day));
}

#[test]
fn the_seconds_of_an_outage_outlast_the_leader() {
    let mut world = World::new(0);
    world.run(5, |_| {});
    world.away_until = world.step + 300;
    world.run(20, |_| {});
    world.change_leader();
    world.run(25, |_| {});
    assert!(world.entries.windows(2).all(|it| it[1].time.0 - it[0].time.0 <= 6000));
    assert_eq!(world.gaps(), 0);
}
