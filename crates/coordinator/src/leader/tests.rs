//! One leader of 1,000 workers and 8,192 shards, judged by the bytes that it sends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{Cut, Deps, Incarnation, NodeId, Now, Position, Report, ShardId, Version};
use tidemark_membership::FailureDetector;
use tidemark_proto::{
    Bundle, CoordinatorToNode, CoordinatorToOperator, Event, Feed, Format, Frames, Join, Link,
    Links, Member, OperatorToCoordinator, Phase, ProgressReport, RelayChannel, RelayChannels,
    RestoreId, RestoreStep, Settings, ShardReport, ShardState, Show, Stage, Verdict, View,
    WorkerId, Zone,
};

use super::{Handover, Leader};
use crate::CoordinatorConfig;
use crate::record::Record;

const WORKERS: u16 = 1000;
const SHARDS: usize = 8192;
const TURN: Duration = Duration::from_millis(100);

struct Rig {
    leader: Leader,
    links: Links,
    channels: RelayChannels,
    workers: Vec<(Link, WorkerId)>,
    /// Nodes that accept no mark.
    frozen: Vec<NodeId>,
    /// Nodes that send no progress reports in a turn.
    silent: BTreeSet<NodeId>,
    now: Now,
}

impl Rig {
    fn founded() -> Rig {
        Rig::founded_in(|_| None)
    }

    fn founded_in(zone_of: fn(NodeId) -> Option<Zone>) -> Rig {
        let second = Duration::from_secs(1);
        let config = CoordinatorConfig {
            node: NodeId(0),
            rank: 0,
            site: Default::default(),
            colleagues: Vec::new(),
            settings: Settings {
                shards: SHARDS,
                copies: 2,
                max_loss: second,
                session_ttl: second,
                lease: second,
            },
            founders: vec![1; WORKERS.into()],
            latecomers: Vec::new(),
            is_store_shared: true,
            evict_stalled_after: None,
            balance_above: None,
            slow_above: None,
            min_checkpoint: Duration::ZERO,
            large_above: tidemark_membership::LARGE_CLUSTER_WORKERS,
            entropy: [1; 32],
        };
        Rig::leading(config.clone(), Record::found(&config, zone_of))
    }

    fn leading(config: CoordinatorConfig, record: Record) -> Rig {
        let (mut links, now) = (Links::default(), Now::default());
        let handover =
            Handover { detector: FailureDetector::new(now.time), leases_asked_by: now.time };
        let nodes = record.view.layout.nodes.clone();
        let mut leader = Leader::new(config, record, handover, now);
        let join = |node: u16| {
            let (link, worker) = (links.accept(), WorkerId { node: NodeId(node), index: 0 });
            let address = ([10, 0, 0, 1], node).into();
            let member = Member { address, incarnation: Incarnation(u64::MAX - u64::from(node)) };
            let join = Join {
                worker,
                member,
                node_workers: 1,
                zone: nodes.get(&worker.node).and_then(|it| it.zone.clone()),
                dead: vec![],
                is_blank: true,
                disk: Default::default(),
                seen: None,
                mark: None,
                tails: vec![],
                format: Format::NEWEST,
            };
            leader.handle_join(link, join, &mut links);
            (link, worker)
        };
        let workers = (0..WORKERS).map(join).collect();
        let (channels, frozen, silent) = Default::default();
        Rig { leader, links, channels, workers, frozen, silent, now }
    }

    /// Every worker joins again, through one of 32 relays.
    fn take_relays(&mut self) {
        let relays: Vec<Link> = (0..32).map(|_| self.links.accept()).collect();
        for (nth, (link, worker)) in self.workers.iter_mut().enumerate() {
            let mut bundle = Bundle::default();
            bundle.opened.push(RelayChannel(nth as u64));
            let events = self.channels.receive(relays[nth % 32], &bundle, &mut self.links);
            let [Event::Accepted(channel, _)] = events[..] else { panic!("it did not open") };
            let join = self.leader.cx.roster.workers[worker].join.clone().unwrap();
            self.leader.handle_join(channel, join, &mut self.links);
            self.leader.handle_closed(std::mem::replace(link, channel), *worker);
        }
    }

    /// Every worker says that it has whatever it was given. Returns all that is then sent.
    fn turn(&mut self) -> BTreeMap<Link, Vec<u8>> {
        self.now.time = self.now.time + TURN;
        let mut progress_reports = vec![ProgressReport::default(); self.workers.len()];
        for (shard, at) in ShardId::all(SHARDS).zip(&self.leader.cx.announced.layout.shards) {
            let stage = if at.phase == Phase::Serving { Stage::Serving } else { Stage::Loaded };
            let state = ShardState { shard, epoch: at.epoch, stage, ..ShardState::default() };
            progress_reports[usize::from(at.owner.0)].states.push(state);
        }
        for (&(_, worker), progress_report) in self.workers.iter().zip(progress_reports) {
            if !self.silent.contains(&worker.node) {
                self.leader.handle_progress_report(self.now.time, worker, progress_report);
            }
        }
        self.leader.tick(self.now, &mut self.links);
        self.swap();
        self.sent()
    }

    /// For `ms` milliseconds, each worker persists a version every 50, `lag` ms after it ends.
    /// Returns the cuts that were announced, and the bytes that were sent.
    fn report_for(&mut self, ms: u64, lag: impl Fn(WorkerId) -> u64) -> (Vec<Cut>, usize) {
        self.report_with_deps_for(ms, lag, |_| Deps::default())
    }

    fn report_with_deps_for(
        &mut self,
        ms: u64,
        lag: impl Fn(WorkerId) -> u64,
        deps: impl Fn(ShardId) -> Deps,
    ) -> (Vec<Cut>, usize) {
        let mut owned = vec![Vec::new(); self.workers.len()];
        for (shard, at) in ShardId::all(SHARDS).zip(&self.leader.cx.announced.layout.shards) {
            owned[usize::from(at.owner.0)].push((shard, at.epoch));
        }
        let (mut cuts, mut bytes) = (vec![self.leader.cx.announced.frontier.cut.clone()], 0);
        for at in (0..ms).step_by(5) {
            self.now.time = self.now.time + Duration::from_millis(5);
            for (&(_, worker), shards) in self.workers.iter().zip(&owned) {
                let through = Version(at.saturating_sub(lag(worker)) / 50);
                let after = self.leader.cx.finder.persisted(shards[0].0);
                if through > after {
                    let position = Position { offset: through.0, checksum: 0 };
                    let report = |deps| Report { after, through, needs: through, deps, position };
                    let of =
                        |&(shard, epoch)| ShardReport { shard, epoch, report: report(deps(shard)) };
                    let (worldline, highest) =
                        (self.leader.cx.view.frontier.worldline, through.next());
                    let reports = shards.iter().map(of).collect();
                    let progress_report =
                        ProgressReport { worldline, highest, reports, ..ProgressReport::default() };
                    self.leader.handle_progress_report(self.now.time, worker, progress_report);
                }
            }
            self.swap();
            cuts.push(self.leader.cx.announced.frontier.cut.clone());
            bytes += self.sent().values().map(Vec::len).sum::<usize>();
        }
        cuts.dedup();
        (cuts, bytes)
    }

    /// The store takes the next swap, if one is due, and the witnesses accept its mark.
    fn swap(&mut self) {
        let now = self.now.time;
        if self.leader.poll_swap(now).is_none() {
            return;
        }
        let marking = self.leader.publisher.marking_being_written();
        self.leader.handle_swapped(now, &mut self.links);
        let Some(marking) = marking else { return };
        let show = Show { mark: marking.mark, may_be_first: true, sent: now };
        for node in marking.audience().filter(|node| !self.frozen.contains(node)) {
            let from = (node, self.workers[usize::from(node.0)].0);
            self.leader.handle_verdict(now, from, show, Verdict::Accepted, &mut self.links);
        }
    }

    fn sent(&mut self) -> BTreeMap<Link, Vec<u8>> {
        self.channels.send(&mut self.links);
        let next = || self.links.poll_output().map(|(link, out)| (link, std::mem::take(out)));
        std::iter::from_fn(next).collect()
    }

    fn serving(&self) -> usize {
        let shards = &self.leader.cx.announced.layout.shards;
        shards.iter().filter(|at| at.phase == Phase::Serving).count()
    }
}

fn messages(bytes: &[u8]) -> impl Iterator<Item = CoordinatorToNode> {
    Frames(bytes).map(|frame| frame.unwrap().message().expect("only nodes are listening"))
}

#[test]
fn a_cold_start_sends_at_most_ten_megabytes_in_a_tenth_of_a_second() {
    let mut rig = Rig::founded();
    for _ in 0..150 {
        let bytes: usize = rig.turn().values().map(Vec::len).sum();
        assert!(bytes < 10_000_000, "{bytes} bytes, with {} shards serving", rig.serving());
    }
    assert_eq!(rig.serving(), SHARDS);
}

#[test]
fn a_new_leader_needs_under_a_hundred_bytes_for_a_worker_that_has_the_layout() {
    let mut old = Rig::founded();
    old.turn();
    let (known, mut record) =
        (old.leader.cx.announced.clone(), Record::found(&old.leader.cx.config, |_| None));
    record.view = known.clone();
    record.view.revision.0 += 7;
    record.view.frontier.cut = std::iter::repeat_n(Version(9), SHARDS).collect();
    let stored = record.view.clone();

    let sent = Rig::leading(old.leader.cx.config.clone(), record).sent();
    assert_eq!(sent.len(), usize::from(WORKERS));
    assert!(sent.values().all(|bytes| bytes.len() < 100));
    let fill_in = |view: &View| {
        messages(sent.values().next().unwrap()).find_map(|message| match message {
            CoordinatorToNode::Outline(outline) => view.fill_in(outline),
            _ => None,
        })
    };
    assert!(fill_in(&known) == Some(stored));
    let mut behind = known;
    behind.layout.shards[SHARDS - 1].phase = Phase::Serving;
    assert!(fill_in(&behind).is_none());
}

#[test]
fn workers_that_all_ask_for_the_whole_view_get_it_a_few_at_a_time() {
    let mut rig = Rig::founded();
    rig.workers.iter().for_each(|&(link, _)| rig.leader.handle_get_view(link, &mut rig.links));
    let is_whole = |message| matches!(message, CoordinatorToNode::Feed(Feed::Whole(_)));
    let mut served = 0;
    for _ in 0..60 {
        let sent = rig.turn();
        // The first turn also carries what was sent before it began.
        assert!(sent.values().map(Vec::len).sum::<usize>() < 18_000_000);
        served += sent.values().filter(|bytes| messages(bytes).any(is_whole)).count();
    }
    assert_eq!(served, usize::from(WORKERS));
}

#[test]
fn workers_behind_relays_all_get_the_whole_view_at_once_from_one_copy_for_each_relay() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    rig.take_relays();
    rig.workers.iter().for_each(|&(link, _)| rig.leader.handle_get_view(link, &mut rig.links));
    let sent = rig.turn();
    assert!(sent.len() == 32 && sent.values().map(Vec::len).sum::<usize>() < 8_000_000);
    let views_in = |message| match message {
        CoordinatorToNode::Bundle(bundle) => {
            bundle.deliveries().filter(|it| it.1.len() > SHARDS).count()
        }
        other => panic!("{other:?} is not a bundle"),
    };
    let views = sent.values().flat_map(|bytes| messages(bytes)).map(views_in);
    assert_eq!(views.sum::<usize>(), usize::from(WORKERS));
}

#[test]
fn a_supervisor_hears_of_the_last_shard_to_serve_in_a_few_kilobytes() {
    let mut rig = Rig::founded();
    (0..20).for_each(|_| drop(rig.turn()));
    loop {
        let asker = rig.links.accept();
        let question = OperatorToCoordinator::GetHealth(NodeId(3));
        rig.leader.handle_operator(rig.now.time, asker, question, &mut rig.links);
        let bytes = (0..3).find_map(|_| rig.turn().remove(&asker)).expect("it has had its turn");
        assert!(bytes.len() < 4000, "{} bytes", bytes.len());
        let Some(CoordinatorToOperator::Status(status)) = Frames(&bytes).next_message() else {
            panic!("no status")
        };
        assert!(status.workers.iter().map(|it| it.worker.node).eq([NodeId(3)]));
        if status.shards.iter().all(|shard| shard.serves()) {
            return assert_eq!(rig.serving(), SHARDS);
        }
    }
}

#[test]
fn a_restore_that_another_has_replaced_and_finished_is_not_told_that_it_opened_the_cluster() {
    let mut rig = Rig::founded();
    let mut is_agreed = |id, step| {
        let (link, order) =
            (rig.links.accept(), OperatorToCoordinator::Restore(RestoreId(id), step));
        rig.leader.handle_operator(rig.now.time, link, order, &mut rig.links);
        let answer = Frames(rig.links.out(link)).next_message();
        !matches!(answer, Some(CoordinatorToOperator::Refused(_)))
    };
    assert!(is_agreed(1, RestoreStep::Close) && is_agreed(1, RestoreStep::Fill));
    assert!(is_agreed(2, RestoreStep::Close) && is_agreed(2, RestoreStep::Open));
    assert!(!is_agreed(1, RestoreStep::Open));
}

#[test]
fn only_workers_that_have_not_reached_the_highest_version_are_told_of_it() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    let (worldline, highest) =
        (rig.leader.cx.view.frontier.worldline, rig.leader.cx.highest.next());
    for &(_, worker) in &rig.workers[2..] {
        let progress_report = ProgressReport { worldline, highest, ..ProgressReport::default() };
        rig.leader.handle_progress_report(rig.now.time, worker, progress_report);
    }
    let is_news =
        |message| matches!(message, CoordinatorToNode::Highest(_, version) if version == highest);
    let told = rig.turn().into_iter().filter(|(_, bytes)| messages(bytes).any(is_news));
    assert!(told.map(|(link, _)| link).eq(rig.workers[..2].iter().map(|&(link, _)| link)));
}

fn spread_over_120_ms(worker: WorkerId) -> u64 {
    u64::from(worker.node.0) * 37 % 120
}

#[test]
fn reports_that_are_spread_over_several_versions_still_make_level_cuts() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    let (cuts, bytes) = rig.report_for(2000, spread_over_120_ms);
    assert!(cuts.iter().all(|cut| cut.runs() == 1));
    assert!(cuts.last().unwrap().highest() >= Version(36));
    assert!(bytes < 2_000_000, "{bytes} bytes");
}

#[test]
fn in_a_large_cluster_a_realm_does_not_wait_for_a_late_worker_of_another() {
    const REALM: u16 = SHARDS as u16 / 16;
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    rig.take_relays();
    // Too short a lag to count as a stall.
    let lag = |it: WorkerId| if it.node == NodeId(7) { 140 } else { spread_over_120_ms(it) / 8 };
    let realm_of = |ShardId(shard)| {
        let first = shard / REALM * REALM;
        Deps::span(ShardId(first), ShardId(first + REALM - 1))
    };
    let (cuts, _) = rig.report_with_deps_for(2050, lag, realm_of);
    assert!(cuts.iter().all(|cut| cut.runs() <= 16));
    let (late, others) = cuts.last().unwrap().versions().split_at(REALM.into());
    assert!(late.iter().all(|&it| it <= Version(38)), "{:?}", late[0]);
    assert!(others.iter().all(|&it| it == Version(40)), "{:?}", others[0]);
}

#[test]
fn a_large_cluster_commits_around_a_stalled_worker_within_twenty_megabytes_a_second() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    let lag = |it: WorkerId| if it.node == NodeId(7) { u64::MAX } else { spread_over_120_ms(it) };
    let (cuts, bytes) = rig.report_for(4000, lag);
    let committed = cuts.last().unwrap().versions().iter().filter(|&&it| it >= Version(60));
    let stalled = rig.leader.cx.view.layout.shards.iter().filter(|at| at.owner == NodeId(7));
    assert_eq!(committed.count(), SHARDS - stalled.count());
    assert!(bytes < 90_000_000, "{bytes} bytes");
}

#[test]
fn with_relays_a_stalled_worker_does_not_make_the_others_cuts_rarer() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    rig.take_relays();
    rig.turn();
    let lag = |it: WorkerId| if it.node == NodeId(7) { u64::MAX } else { spread_over_120_ms(it) };
    let (cuts, bytes) = rig.report_for(4000, lag);
    assert!(cuts.len() > 70 && bytes < 20_000_000, "{} cuts in {bytes} bytes", cuts.len());
}

#[test]
fn a_version_commits_once_the_shard_that_it_waits_for_leaves_service() {
    let mut rig = Rig::founded();
    while rig.serving() < SHARDS {
        rig.turn();
    }
    rig.leader.cx.config.large_above = usize::MAX;
    let (waiting, idle) = (ShardId(0), ShardId(1));
    let (after, epoch) = (Version(0), rig.leader.cx.placement(waiting).epoch);
    let (through, position) = (after.next(), Position { offset: 1, checksum: 0 });
    let report =
        Report { after, through, needs: through, deps: [idle].into_iter().collect(), position };
    let reports = vec![ShardReport { shard: waiting, epoch, report }];
    let progress_report = ProgressReport {
        worldline: rig.leader.cx.view.frontier.worldline,
        reports,
        ..ProgressReport::default()
    };
    let (_, worker) = rig.workers[0];
    rig.leader.handle_progress_report(rig.now.time, worker, progress_report);
    rig.turn();
    assert_eq!(rig.leader.cx.announced.frontier.cut[waiting], after);

    // As when every worker is stopping, so that no other report will ever come.
    rig.leader.placer.assign(&mut rig.leader.cx, idle, NodeId(0));
    rig.now.time = rig.now.time + TURN;
    rig.leader.poll_swap(rig.now.time);
    assert_eq!(rig.leader.cx.view.frontier.cut[waiting], through);
}

#[test]
fn a_large_cluster_has_nine_witnesses_and_replaces_four_whose_disks_freeze_at_once() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    // Returns the nodes that were shown a mark. All but the frozen accept it.
    let turn = |rig: &mut Rig| {
        let (sent, mut shown) = (rig.turn(), Vec::new());
        for (link, worker) in rig.workers.clone() {
            for message in sent.get(&link).into_iter().flat_map(|bytes| messages(bytes)) {
                let CoordinatorToNode::Show(show) = message else { continue };
                shown.push(worker.node);
                if !rig.frozen.contains(&worker.node) {
                    let (now, from) = (rig.now.time, (worker.node, link));
                    rig.leader.handle_verdict(now, from, show, Verdict::Accepted, &mut rig.links);
                }
            }
        }
        shown
    };
    let shown_for = |rig: &mut Rig, turns: usize| -> BTreeSet<NodeId> {
        (0..turns).flat_map(|_| turn(rig)).collect()
    };
    shown_for(&mut rig, 10);
    let witnesses = Vec::from_iter(shown_for(&mut rig, 5));
    assert_eq!(witnesses.len(), 9);
    assert!(witnesses.windows(2).all(|pair| pair[1].0 - pair[0].0 > 40), "{witnesses:?}");

    rig.frozen = witnesses[..4].to_vec();
    shown_for(&mut rig, 30);
    let now_witnesses = rig.leader.publisher.marks.next(rig.now.time, Version(0)).witnesses;
    assert!(now_witnesses.len() == 9 && rig.frozen.iter().all(|it| !now_witnesses.contains(it)));
    assert!(!rig.leader.publisher.marks.needs_change() && !rig.leader.publisher.marks.is_holding());
}

/// Of the nodes of one zone, `at_first` in each ten go silent, and the rest two seconds later.
/// Returns how many shards that zone owned between the two, and the number of rollbacks.
fn lose_a_zone_in_two_steps(at_first: u16) -> (usize, usize) {
    let mut rig = Rig::founded_in(|node| Some(Zone((node.0 % 3).to_string())));
    (0..150).for_each(|_| drop(rig.turn()));
    let zone = || (0..WORKERS).filter(|node| node % 3 == 1).map(NodeId);
    rig.silent.extend(zone().filter(|node| node.0 % 10 < at_first));
    (0..20).for_each(|_| drop(rig.turn()));
    let shards = rig.leader.cx.view.layout.shards.iter();
    let kept = shards.filter(|at| at.owner.0 % 3 == 1 && at.phase == Phase::Serving).count();
    rig.silent.extend(zone());
    (0..150).for_each(|_| drop(rig.turn()));
    assert_eq!(rig.serving(), SHARDS);
    (kept, rig.leader.recovery.history.len())
}

#[test]
fn a_zone_costs_one_rollback_though_some_of_its_machines_go_seconds_after_most() {
    assert_eq!(lose_a_zone_in_two_steps(7), (0, 1));
}

#[test]
fn a_zone_that_loses_under_half_its_machines_keeps_the_others_shards() {
    assert!(lose_a_zone_in_two_steps(4).0 > SHARDS / 6);
}
