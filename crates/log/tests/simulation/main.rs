//! An owner, its deposed predecessor and their copies, under every fault at once.
//!
//! Whenever the owner says that a copy holds a position, that is a promise. It binds the copy until
//! the position is undone or overtaken by the committed one, or its disk is tampered with. Promises
//! are checked by cutting the power to a duplicate of the disk and loading from it.
//!
//! `SEEDS=7..8 cargo test -p tidemark-log --test simulation` replays one run.

#[path = "../common/mod.rs"]
mod common;
mod shard;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use common::{DIR, replica};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use shard::{History, Owner};
use tidemark_dpr::{Epoch, NodeId, Position, Time};
use tidemark_log::Recipient::All;
use tidemark_log::{DiskImage, Footprint, Limits, MemDisk, Replica, SnapshotPhase, Writer};
use tidemark_proto::{Ack, CopyState, Job};

const NODES: usize = 4;
const STEPS: usize = 1500;
const STEP: Duration = Duration::from_millis(5);
/// After the faults end, every copy must be current within this many steps: ten seconds.
const STEPS_TO_HEAL: usize = 2000;
const LIMITS: Limits = Limits {
    retained_bytes: 96 << 10,
    log_window_bytes: 32 << 10,
    snapshot_window_bytes: 16 << 10,
    piece_bytes: 2 << 10,
};

struct Node {
    disk: MemDisk,
    replica: Replica,
    jobs: VecDeque<Job>,
    acks: VecDeque<Ack>,
    old_disk: DiskImage,
    stalled_until: Time,
    cut_off_until: Time,
    sick_until: Time,
}

impl Node {
    fn new() -> Self {
        let disk = MemDisk::new();
        Self {
            replica: Self::boot(&disk),
            old_disk: disk.image(),
            disk,
            jobs: VecDeque::new(),
            acks: VecDeque::new(),
            stalled_until: Time(0),
            cut_off_until: Time(0),
            sick_until: Time(0),
        }
    }

    fn boot(disk: &MemDisk) -> Replica {
        replica(disk.fs(DIR)).with_segment_bytes(40 << 10)
    }

    fn run(&mut self, jobs: usize) {
        self.acks.extend(self.replica.run(self.jobs.drain(..jobs).collect()));
    }
}

struct World {
    rng: StdRng,
    now: Time,
    nodes: Vec<Node>,
    copies: Vec<NodeId>,
    needed: usize,
    epoch: Epoch,
    owner: Owner,
    deposed: Option<Owner>,
    /// The coordinator's view, which the owner learns late.
    committed: Position,
    persisted: BTreeSet<Position>,
    promises: BTreeMap<Position, BTreeSet<usize>>,
    /// How often each thing happened.
    events: BTreeMap<&'static str, u64>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (count, needed) = if seed.is_multiple_of(5) { (1, 1) } else { (3, 2) };
        let copies: Vec<_> = (0..count).map(NodeId).collect();
        let mut writer = Writer::new(Epoch(1), Position::default(), Footprint::default(), needed);
        writer.set_copies(&copies, Time(0));
        Self {
            rng: StdRng::seed_from_u64(seed),
            now: Time(0),
            nodes: (0..NODES).map(|_| Node::new()).collect(),
            copies,
            needed,
            epoch: Epoch(1),
            owner: Owner::new(writer.with_limits(LIMITS), History::default()),
            deposed: None,
            committed: Position::default(),
            persisted: BTreeSet::new(),
            promises: BTreeMap::new(),
            events: BTreeMap::new(),
        }
    }

    fn count(&mut self, event: &'static str) {
        *self.events.entry(event).or_default() += 1;
    }

    fn step(&mut self, write_chance: f64, compact_chance: f64) {
        self.now = self.now + STEP;
        let mut refills = 0;
        for owner in self.deposed.iter_mut().chain([&mut self.owner]) {
            if self.rng.random_bool(write_chance) {
                owner.write(&mut self.rng);
            }
            owner.writer.tick(self.now);
            refills += owner.tend_snapshot(self.rng.random_bool(compact_chance), self.now) as u64;
            while let Some((node, job)) = owner.writer.poll_job() {
                let node = &mut self.nodes[usize::from(node.0)];
                if node.cut_off_until <= self.now {
                    node.jobs.push_back(job);
                }
            }
        }
        *self.events.entry("refill").or_default() += refills;
        (0..NODES).for_each(|node| self.serve(node));
        self.coordinate();
    }

    fn serve(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if node.sick_until <= self.now {
            node.disk.heal();
        }
        if node.stalled_until <= self.now {
            node.run(self.rng.random_range(0..=node.jobs.len()));
        }
        // Both owners hear every ack, and must tell which are theirs.
        for ack in node.acks.drain(..self.rng.random_range(0..=node.acks.len())) {
            for owner in self.deposed.iter_mut().chain([&mut self.owner]) {
                owner.writer.handle_ack(NodeId(index as u16), ack.clone(), self.now);
            }
        }
    }

    /// Takes down the owner's promises, and sometimes commits one.
    fn coordinate(&mut self) {
        let Owner { writer, history, .. } = &self.owner;
        let ends = history.0.iter().rev().map(|&(end, _)| end);
        for position in ends.take_while(|&end| end >= self.committed) {
            let holds = |&node: &usize| writer.holds(NodeId(node as u16), position);
            assert_eq!(
                writer.is_persisted(position),
                (0..NODES).filter(holds).count() >= self.needed
            );
            self.promises.entry(position).or_default().extend((0..NODES).filter(holds));
            if writer.is_persisted(position) {
                self.persisted.insert(position);
            }
        }
        if let Some(&cut) = self.persisted.iter().choose(&mut self.rng)
            && self.rng.random_ratio(1, 4)
        {
            self.committed = cut;
            self.persisted.retain(|&position| position > cut);
            self.promises.retain(|&position, _| position >= cut);
            self.count("commit");
        }
        if self.rng.random_ratio(1, 2) {
            self.owner.writer.commit(self.committed);
        }
    }

    /// Checks a node's lowest and highest promise, and one other.
    fn check(&mut self, node: usize) {
        let promised = self.promises.iter().filter(|(_, nodes)| nodes.contains(&node));
        let promised = promised.map(|(&position, _)| position);
        let any = promised.clone().choose(&mut self.rng);
        let sample = [promised.clone().min(), any, promised.max()];
        for position in sample.into_iter().flatten().collect::<BTreeSet<_>>() {
            let spare = MemDisk::new();
            spare.restore(self.nodes[node].disk.image());
            spare.power_loss(self.rng.random());
            match self.owner.history.load(&mut replica(spare.fs(DIR)), position) {
                Ok(footprint) if footprint.snapshot_bytes > 0 => self.count("load from a snapshot"),
                Ok(_) => self.count("load from the empty log"),
                Err(error) => panic!("node {node} broke its promise: {error}"),
            }
        }
    }

    fn fault(&mut self) {
        let index = self.rng.random_range(0..NODES.min(self.needed * 2));
        let until = self.now + Duration::from_millis(1 << self.rng.random_range(0..12));
        let node = &mut self.nodes[index];
        match self.rng.random_range(0..14) {
            0 => node.stalled_until = until,
            1 => node.old_disk = node.disk.image(),
            2 => {
                node.cut_off_until = until;
                self.link_down(index);
            }
            3 | 4 => {
                match self.rng.random_range(0..3) {
                    0 => node.disk.fail_syncs(true),
                    1 => node.disk.fail_after(self.rng.random_range(0..9)),
                    _ => node.disk.set_capacity(Some(node.disk.bytes_used() + 10_000)),
                }
                node.sick_until = until;
            }
            5..=7 => self.crash(index),
            8 | 9 => self.tamper(index),
            10 | 11 => self.roll_back(),
            12 => self.change_owner(index),
            _ => self.move_copy(index),
        }
        self.check(index);
    }

    /// What was in flight is cut short at any point. The rest still arrives, late.
    fn link_down(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.jobs.truncate(self.rng.random_range(0..=node.jobs.len()));
        node.acks.truncate(self.rng.random_range(0..=node.acks.len()));
        for owner in self.deposed.iter_mut().chain([&mut self.owner]) {
            owner.writer.handle_link_down(NodeId(index as u16), self.now);
        }
    }

    /// Kills a node inside a batch, with or without its power.
    fn crash(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.disk.fail_after(self.rng.random_range(0..6));
        node.run(node.jobs.len());
        node.disk.heal();
        if self.rng.random() {
            node.disk.power_loss(self.rng.random());
        }
        node.replica = Node::boot(&node.disk);
        self.link_down(index);
        self.count("crash");
    }

    /// Brings a node back with a bad disk, unless it has the only copy of something persisted.
    fn tamper(&mut self, index: usize) {
        let elsewhere = |position| {
            let nodes = self.promises.get(position);
            nodes.is_none_or(|nodes| nodes.iter().any(|&node| node != index))
        };
        if !self.persisted.iter().chain([&self.committed]).all(elsewhere) {
            return;
        }
        self.crash(index);
        let node = &mut self.nodes[index];
        match self.rng.random_range(0..5) {
            0 => node.disk.wipe(),
            1 => node.disk.restore(node.old_disk.clone()),
            2 => node.replica.discard().unwrap(),
            _ => node.disk.damage(self.rng.random()),
        }
        for nodes in self.promises.values_mut() {
            nodes.remove(&index);
        }
        self.count("bad disk");
    }

    fn roll_back(&mut self) {
        if self.owner.writer.snapshot_phase(All) != SnapshotPhase::Idle {
            self.count("rollback through a snapshot");
        }
        self.owner.roll_back(self.committed);
        self.forget_uncommitted();
    }

    fn forget_uncommitted(&mut self) {
        self.persisted.clear();
        self.promises.retain(|&position, _| position == self.committed);
    }

    /// Tries to start an owner on any node. It may fail to load, but may not load wrongly.
    fn change_owner(&mut self, index: usize) {
        let history = History(self.owner.history.up_to(self.committed).to_vec());
        let Ok(footprint) = history.load(&mut self.nodes[index].replica, self.committed) else {
            return self.count("failed load");
        };
        self.epoch = self.epoch.next();
        let recent = self.nodes[index].replica.recent(self.committed, index as u64 * 20_000);
        let mut writer =
            Writer::new(self.epoch, self.committed, footprint, self.needed).with_recent(recent);
        writer.set_copies(&self.copies, self.now);
        let owner = Owner::new(writer.with_limits(LIMITS), history);
        self.deposed = Some(std::mem::replace(&mut self.owner, owner));
        self.forget_uncommitted();
        self.count("new owner");
    }

    fn move_copy(&mut self, index: usize) {
        let node = NodeId(index as u16);
        if !self.copies.contains(&node) {
            self.copies.push(node);
        } else if self.copies.len() >= self.needed * 2 {
            self.copies.retain(|&copy| copy != node);
        }
        self.owner.writer.set_copies(&self.copies, self.now);
    }

    fn is_settled(&self) -> bool {
        let writer = &self.owner.writer;
        writer.committed() == writer.tip()
            && writer.snapshot_phase(All) == SnapshotPhase::Idle
            && writer.copies().all(|copy| copy.state == CopyState::Current && copy.lag_bytes == 0)
    }

    /// Ends the faults. Every copy must become current, under load if there was any.
    fn heal(&mut self, write_chance: f64) {
        for node in &mut self.nodes {
            (node.stalled_until, node.cut_off_until, node.sick_until) = Default::default();
        }
        let current = |world: &mut World, write_chance| {
            world.step(write_chance, 0.0);
            world.owner.writer.copies().all(|copy| copy.state == CopyState::Current)
        };
        assert!((0..STEPS_TO_HEAL).any(|_| current(self, write_chance)), "a copy is stuck");
        assert!((0..STEPS_TO_HEAL).any(|_| current(self, 0.0) && self.is_settled()), "no commit");
    }
}

fn run(seed: u64) -> World {
    let mut world = World::new(seed);
    let write_chance = [0.02, 0.2, 0.5][world.rng.random_range(0..3)];
    let fault_chance = [0.01, 0.04, 0.15][world.rng.random_range(0..3)];
    for _ in 0..STEPS {
        world.step(write_chance, 0.01);
        if world.rng.random_bool(fault_chance) {
            world.fault();
        }
        if world.rng.random_ratio(1, 10) {
            let node = world.rng.random_range(0..NODES);
            world.check(node);
        }
    }
    world.heal(write_chance);
    (0..NODES).for_each(|node| world.check(node));
    world
}

#[test]
fn copies_keep_every_promise_through_faults_and_are_current_soon_after() {
    // `SEEDS=FIRST..LAST` runs other seeds than the usual 400, and `1000..17000` passed too
    // (journal/16-snapshots-and-refills.md). No gain was measured, and no reason for the default is
    // recorded. Set it after changing the log, or to replay a failure.
    let chosen = std::env::var("SEEDS").ok();
    let (first, last) = chosen.as_deref().unwrap_or("0..400").split_once("..").unwrap();
    let mut events = BTreeMap::<_, u64>::new();
    for seed in first.parse().unwrap()..last.parse().unwrap() {
        let world = std::panic::catch_unwind(|| run(seed).events);
        for (event, count) in world.unwrap_or_else(|_| panic!("seed {seed} failed")) {
            *events.entry(event).or_default() += count;
        }
    }
    println!("{events:#?}");
    if chosen.is_none() {
        assert!(events.len() == 9 && events.values().all(|&count| count > 100), "too tame");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let outcome = |world: World| (world.committed, world.nodes[0].disk.bytes_used(), world.events);
    assert_eq!(outcome(run(1)), outcome(run(1)));
}
