//! Shards leave a worker that is nearly full for workers that have room, and then stay there.

use tidemark_proto::{CopyState, CopyStatus, Followed, Following, WorkerMemory};

use super::*;

const LIMIT: u64 = 100;

/// Nodes of one worker each, which do whatever a move asks of them.
struct Cluster {
    rig: Rig,
    /// The memory that each shard takes.
    sizes: Vec<u64>,
    limits: Vec<Option<u64>>,
    dead: Option<NodeId>,
    is_backing_up: bool,
    /// Each shard's owners, in order.
    owners: Vec<Vec<u16>>,
}

impl Cluster {
    fn new(copies: usize, sizes: &[&[u64]]) -> Cluster {
        let (nodes, sizes) = (sizes.len(), sizes.concat());
        let mut config = Rig::config();
        (config.settings.shards, config.settings.copies) = (sizes.len(), copies);
        config.founders = vec![1; nodes];
        let rig = Rig::leading_workers(config.clone(), Record::found(&config), nodes as u16);
        let (limits, owners) = (vec![Some(LIMIT); nodes], vec![Vec::new(); sizes.len()]);
        Cluster { rig, sizes, limits, dead: None, is_backing_up: false, owners }
    }

    fn report(&self, worker: WorkerId) -> ProgressReport {
        let View { layout, frontier, revision, .. } = &self.rig.leader.cx.announced;
        let shards = || ShardId::all(self.sizes.len());
        let state = |shard: ShardId| {
            let at = &layout.shards[shard.index()];
            let holders: Vec<_> =
                at.copies.iter().copied().filter(|&it| Some(it) != self.dead).collect();
            let copy = |&node| CopyStatus {
                node,
                state: CopyState::Current,
                lag_bytes: 0,
                is_unwritable: false,
                late_bytes: 0,
                fence: None,
            };
            ShardState {
                shard,
                epoch: at.epoch,
                stage: match at.phase {
                    Phase::Loading(_) => Stage::Loaded,
                    Phase::Serving => Stage::Serving,
                    Phase::Leaving { .. } => Stage::Released,
                },
                copies: holders.iter().map(copy).collect(),
                holders,
                retired: at.retiring,
                memory_bytes: self.sizes[shard.index()],
                is_tapped: self.is_backing_up,
                ..ShardState::default()
            }
        };
        let states: Vec<_> = shards().filter(|&it| layout.owner(it) == worker).map(state).collect();
        let used_bytes = states.iter().map(|it| it.memory_bytes).sum();
        let limit_bytes = self.limits[usize::from(worker.node.0)];
        let is_full = limit_bytes.is_some_and(|limit| used_bytes > limit);
        ProgressReport {
            worldline: frontier.worldline,
            revision: *revision,
            states,
            followed: Some(Followed {
                shards: shards().map(|it| (it, Following::Warm(Position::default()))).collect(),
                ..Followed::default()
            }),
            memory: Some(WorkerMemory { used_bytes, limit_bytes, is_full, ..Default::default() }),
            ..ProgressReport::default()
        }
    }

    fn play(&mut self, seconds: u64) -> &mut Cluster {
        for _ in 0..seconds * 10 {
            let live = self.rig.workers.iter().filter(|(_, it)| Some(it.node) != self.dead);
            let reports: Vec<_> = live.map(|&(link, it)| (link, it, self.report(it))).collect();
            let Rig { leader, links, now, .. } = &mut self.rig;
            now.time = now.time + TURN;
            let signs = reports.iter().map(|&(_, worker, _)| (worker, now.time)).collect();
            for (link, worker, report) in reports {
                leader.handle_progress_report(now.time, link, worker, report, links);
            }
            leader.tick(*now, &signs, links);
            self.rig.swap();
            self.rig.sent();
            for (owners, at) in self.owners.iter_mut().zip(&self.rig.leader.cx.view.layout.shards) {
                owners.push(at.owner.0);
                owners.dedup();
            }
        }
        self
    }

    /// By node.
    fn held(&self) -> Vec<u64> {
        let memory = |&(_, worker): &(Link, WorkerId)| self.report(worker).memory.unwrap();
        self.rig.workers.iter().map(memory).map(|it| it.used_bytes).collect()
    }

    fn moves(&self) -> usize {
        self.owners.iter().map(|it| it.len() - 1).sum()
    }

    fn full_workers(&self) -> usize {
        self.rig.leader.status(self.rig.now.time).full_workers.len()
    }
}

#[test]
fn a_full_worker_gives_up_its_largest_shard_that_fits_and_is_not_given_it_back() {
    for copies in [1, 2] {
        let mut cluster = Cluster::new(copies, &[&[60, 30, 15], &[20; 3], &[15; 3]]);
        assert_eq!(cluster.play(60).held(), [75, 60, 75]);
        assert_eq!((cluster.moves(), cluster.full_workers()), (1, 0));
    }
}

#[test]
fn a_worker_is_relieved_before_it_refuses_writes_and_no_sooner_than_need_be() {
    let mut cluster = Cluster::new(1, &[&[43, 43], &[1, 1]]);
    assert_eq!(cluster.play(20).moves(), 0);
    cluster.sizes[0] = 46;
    // That leaves the counts uneven, so a small shard takes its place.
    assert_eq!(cluster.play(20).held(), [44, 47]);
    assert_eq!(cluster.owners[0], [0, 1]);
}

#[test]
fn nothing_moves_if_every_target_would_be_nearly_full() {
    let mut cluster = Cluster::new(2, &[&[55, 55], &[20, 20], &[44, 44]]);
    assert_eq!((cluster.play(60).moves(), cluster.full_workers()), (0, 1));
    assert!(cluster.rig.leader.status(cluster.rig.now.time).healthy, "a drain would wait for it");
}

#[test]
fn two_full_workers_do_not_both_count_on_the_same_room() {
    let mut cluster = Cluster::new(2, &[&[51, 51], &[51, 51], &[0, 0]]);
    assert!(cluster.play(60).held()[2] <= 51);
    assert_eq!(cluster.full_workers(), 1);
}

#[test]
fn each_worker_is_held_to_its_own_limit() {
    let mut cluster = Cluster::new(1, &[&[55, 55], &[1, 1], &[60, 60], &[0, 0]]);
    cluster.limits = vec![Some(LIMIT), Some(40), Some(400), None];
    cluster.play(60);
    assert_eq!([&cluster.owners[0][..], &cluster.owners[1][..]], [&[0, 2][..], &[0][..]]);
}

#[test]
fn relief_waits_for_a_backup() {
    let mut cluster = Cluster::new(1, &[&[55, 55], &[1, 1]]);
    cluster.is_backing_up = true;
    assert_eq!(cluster.play(20).moves(), 0);
    cluster.is_backing_up = false;
    assert_eq!(cluster.play(20).full_workers(), 0);
}

#[test]
fn a_node_that_returns_to_a_nearly_full_cluster_takes_its_share_again() {
    let mut cluster = Cluster::new(2, &[&[42; 2], &[42; 2], &[42; 2]]);
    cluster.play(2).dead = Some(NodeId(2));
    assert_eq!(cluster.play(20).held(), [126, 126, 0]);
    cluster.dead = None;
    assert_eq!(cluster.play(60).held(), [84; 3]);
}

#[test]
fn shards_of_any_sizes_come_to_rest_and_fill_no_worker_that_had_room() {
    for seed in 0..60u64 {
        let draw = |n: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&n.to_le_bytes(), seed);
        let size = |n| draw(n) % [8, 25, 45, 70][draw(n / 4 + 100) as usize % 4];
        let sizes: Vec<_> = (0..16).map(size).collect();
        let mut cluster = Cluster::new(1 + seed as usize % 2, &Vec::from_iter(sizes.chunks(4)));
        let before = cluster.held();
        let moves = cluster.play(40).moves();
        assert_eq!(cluster.play(20).moves(), moves, "{sizes:?}");
        for (before, after) in before.into_iter().zip(cluster.held()) {
            assert!(after <= before.max(LIMIT * 15 / 16), "{sizes:?}: {:?}", cluster.held());
        }
    }
}
