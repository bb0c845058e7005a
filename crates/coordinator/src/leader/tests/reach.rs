//! Whether the other nodes have room for the shards of two that cannot reach each other.

use super::*;

const GIB: u64 = 1 << 30;

struct Cluster {
    rig: Rig,
    /// The memory that each shard takes.
    sizes: Vec<u64>,
    dead: Option<NodeId>,
    slow: Option<NodeId>,
    is_cut: bool,
}

impl Cluster {
    fn new(nodes: u16, copies: usize, limit: Option<u64>, sizes: &[u64]) -> Cluster {
        let mut config = Rig::config();
        (config.settings.shards, config.settings.copies) = (sizes.len(), copies);
        (config.founders, config.max_memory_bytes) = (vec![1; nodes.into()], limit);
        let rig = Rig::leading_workers(config.clone(), Record::found(&config), nodes);
        let mut cluster =
            Cluster { rig, sizes: sizes.to_vec(), dead: None, slow: None, is_cut: false };
        cluster.play(2);
        cluster
    }

    /// While they are cut, the gateways of nodes 1 and 2 each name the other's worker.
    fn play(&mut self, seconds: u64) {
        for _ in 0..seconds * 10 {
            let Rig { leader, links, workers, now, .. } = &mut self.rig;
            now.time = now.time + TURN;
            let live = workers.iter().filter(|(_, worker)| Some(worker.node) != self.dead);
            for &(link, worker) in live.clone() {
                let View { layout, frontier, .. } = &leader.cx.announced;
                let mut progress_report =
                    ProgressReport { worldline: frontier.worldline, ..ProgressReport::default() };
                for shard in ShardId::all(self.sizes.len()).filter(|&it| layout.owner(it) == worker)
                {
                    let (at, memory_bytes) =
                        (&layout.shards[shard.index()], self.sizes[shard.index()]);
                    let stage =
                        if at.phase == Phase::Serving { Stage::Serving } else { Stage::Loaded };
                    let epoch = at.epoch;
                    progress_report.states.push(ShardState {
                        shard,
                        epoch,
                        stage,
                        memory_bytes,
                        ..ShardState::default()
                    });
                }
                progress_report.is_link_slow = self.slow == Some(worker.node);
                if self.is_cut && [1, 2].contains(&worker.node.0) {
                    let other = WorkerId { node: NodeId(3 - worker.node.0), index: 0 };
                    progress_report
                        .unreachable
                        .extend(layout.member(other).map(|it| (worker.node, it.incarnation)));
                }
                leader.handle_progress_report(now.time, link, worker, progress_report, links);
            }
            let signs = live.map(|&(_, worker)| (worker, now.time)).collect();
            leader.tick(*now, &signs, links);
            self.rig.swap();
            self.rig.sent();
        }
    }

    fn cut(&mut self) {
        self.is_cut = true;
        self.play(10);
    }

    fn avoided(&self) -> usize {
        [1, 2]
            .into_iter()
            .filter(|&node| self.rig.leader.cx.health.exclusions.of(NodeId(node)).is_some())
            .count()
    }

    /// What the fullest node will hold once the planned moves are done.
    fn fullest(&self) -> u64 {
        let (leader, mut held) = (&self.rig.leader, BTreeMap::<NodeId, u64>::new());
        for (shard, size) in ShardId::all(self.sizes.len()).zip(&self.sizes) {
            let node =
                leader.placer.moves.target_of(shard).unwrap_or(leader.cx.placement(shard).owner);
            *held.entry(node).or_default() += size;
        }
        held.into_values().max().unwrap()
    }
}

#[test]
fn a_dead_node_is_not_counted_as_room() {
    let mut cluster = Cluster::new(4, 2, Some(8 * GIB), &[3 * GIB; 3]);
    cluster.dead = Some(NodeId(3));
    cluster.play(10);
    cluster.cut();
    assert_eq!((cluster.avoided(), cluster.fullest() / GIB), (1, 6));
}

#[test]
fn a_node_that_dies_during_the_cut_is_no_longer_counted_as_room() {
    for (limit, size) in [(Some(8 * GIB), 3 * GIB), (None, GIB / 4)] {
        let mut cluster = Cluster::new(4, 2, limit, &[size; 3]);
        cluster.cut();
        assert_eq!(cluster.avoided(), 2);
        cluster.dead = Some(NodeId(3));
        cluster.play(10);
        assert_eq!(cluster.avoided(), 1, "{limit:?}");
    }
}

#[test]
fn shards_return_before_growth_fills_the_other_nodes() {
    let mut cluster = Cluster::new(3, 2, Some(100 * GIB), &[12 * GIB; 6]);
    cluster.cut();
    let avoided_at = |size| {
        cluster.sizes.fill(size * GIB);
        cluster.play(10);
        cluster.avoided()
    };
    // Sizes that hover at the threshold move nothing.
    assert_eq!([12, 14, 12, 15, 14, 15].map(avoided_at), [2, 2, 2, 1, 1, 1]);
}

#[test]
fn large_shards_are_not_moved_to_one_worker_because_the_mean_fits() {
    for large in [[0, 1], [0, 2], [1, 2], [1, 3], [2, 3]] {
        let sizes = [0, 1, 2, 3].map(|shard| if large.contains(&shard) { 6 * GIB } else { 0 });
        let mut cluster = Cluster::new(4, 2, Some(10 * GIB), &sizes);
        cluster.cut();
        assert_eq!(cluster.fullest(), 6 * GIB, "{large:?}");
    }
}

/// No failover ever gives such a node more, so nobody has left room for that.
#[test]
fn with_one_copy_and_no_limit_a_node_is_given_little_more_than_it_has() {
    for (size, avoided) in [(GIB, 0), (GIB / 1024, 2)] {
        let mut cluster = Cluster::new(3, 1, None, &[size; 6]);
        cluster.cut();
        assert_eq!(cluster.avoided(), avoided);
    }
}

#[test]
fn the_word_of_a_node_that_lost_its_shards_for_a_slow_link_moves_none_for_a_while() {
    let mut cluster = Cluster::new(4, 2, None, &[1024; 4]);
    cluster.slow = Some(NodeId(1));
    cluster.play(20);
    assert_eq!(cluster.rig.leader.cx.announced.frontier.worldline.0, 2);
    cluster.slow = None;
    cluster.cut();
    assert!(
        cluster.rig.leader.cx.health.exclusions.of(NodeId(2)).is_none(),
        "a sound node is emptied"
    );
    cluster.play(45);
    assert_eq!(cluster.avoided(), 2);
}

#[test]
fn a_rollback_names_the_shards_that_failed_and_no_others() {
    let mut cluster = Cluster::new(4, 2, None, &[1; 12]);
    cluster.dead = Some(NodeId(2));
    cluster.play(10);
    let recovery = cluster.rig.leader.cx.announced.frontier.recoveries.values().next().unwrap();
    let failed: Vec<_> = (0..12).filter(|&it| recovery.has_failed(ShardId(it))).collect();
    assert_eq!(failed, [6, 7, 8]);
}
