//! One leader of 1,000 workers and 8,192 shards, judged by the bytes that it sends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{Cut, Deps, Incarnation, NodeId, Now, Position, Report, ShardId, Version};
use tidemark_proto::channels::{Arrival, Channels, Role};
use tidemark_proto::{
    CoordinatorToNode, CoordinatorToOperator, Feed, Frame, Frames, Join, Link, Links, Member,
    OperatorToCoordinator, Phase, ProgressReport, Settings, ShardReport, ShardState, Stage, Term,
    Verdict, View, WorkerId,
};

use super::admission::refusal;
use super::operator::set_draining;
use super::stops::finish_for_stopped_owners;
use super::{Admission, Leader, Vigil};
use crate::record::Record;
use crate::witnesses::{MAX_WITNESSES, Witnesses};
use crate::{Contents, CoordinatorConfig};

mod handover;
mod reach;
mod retention;
mod room;

const WORKERS: u16 = 1000;
const SHARDS: usize = 8192;
const TURN: Duration = Duration::from_millis(100);

/// The relays' ends of trunks and channels.
struct Relays {
    links: Links,
    channels: Channels,
    /// By the leader's end.
    trunks: BTreeMap<Link, Link>,
    /// The leader's end of each channel.
    far_ends: BTreeMap<Link, Link>,
}

impl Default for Relays {
    fn default() -> Relays {
        let (links, trunks, far_ends) = Default::default();
        Relays { links, channels: Channels::new(Role::Multiplexer), trunks, far_ends }
    }
}

impl Relays {
    /// What these bytes bring to each of the leader's links.
    fn unpack(&mut self, link: Link, mut bytes: &[u8]) -> Vec<(Link, Vec<u8>)> {
        let Some(&trunk) = self.trunks.get(&link) else { return vec![(link, bytes.to_vec())] };
        let arrivals =
            std::iter::from_fn(|| self.channels.read(trunk, &mut bytes, &mut self.links));
        let unpack = |arrival| match arrival {
            Arrival::Frames(near, frames) => (self.far_ends[&near], frames.to_vec()),
            Arrival::Shared(near, frames) => (self.far_ends[&near], frames.to_vec()),
            other => panic!("a relay is sent only frames, not {other:?}"),
        };
        arrivals.map(unpack).collect()
    }
}

struct Rig {
    leader: Leader,
    links: Links,
    channels: Channels,
    relays: Relays,
    /// How many whole views workers have been sent.
    views: usize,
    workers: Vec<(Link, WorkerId)>,
    /// Nodes that do not answer as witnesses.
    frozen: Vec<NodeId>,
    /// A shard that gets no further than this stage.
    stuck: Option<(ShardId, Stage)>,
    /// The nodes that have been asked as witnesses, and how many bytes that took.
    asked: BTreeSet<NodeId>,
    witness_bytes: usize,
    now: Now,
}

impl Rig {
    fn founded() -> Rig {
        Rig::leading(Rig::config(), Record::found(&Rig::config()))
    }

    fn config() -> CoordinatorConfig {
        let second = Duration::from_secs(1);
        CoordinatorConfig {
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
            founds_unasked: true,
            sets_copies: true,
            nodes: (0..WORKERS).map(NodeId).collect(),
            is_store_shared: true,
            fall_back_after: None,
            waits_for_store: true,
            evict_stalled_after: None,
            balance_above: None,
            follow_above_bytes: crate::FOLLOW_ABOVE_BYTES,
            max_memory_bytes: None,
            min_checkpoint: Duration::ZERO,
            large_above: tidemark_membership::LARGE_CLUSTER_WORKERS,
            max_witnesses: crate::MAX_WITNESSES,
            store_bytes_per_swap: crate::ETCD_BYTES_PER_SWAP,
            sealing_key: Default::default(),
            former_sealing_keys: Vec::new(),
            entropy: [1; 32],
        }
    }

    fn leading(config: CoordinatorConfig, record: Record) -> Rig {
        Rig::leading_workers(config, record, WORKERS)
    }

    fn leading_workers(config: CoordinatorConfig, mut record: Record, count: u16) -> Rig {
        let (mut links, now) = (Links::default(), Now::default());
        let vigil = Vigil { began: now.time, leases_asked_by: now.time };
        record.marking.term = Term { number: 1, id: 1 };
        let mut witnesses = Witnesses::new(record.marking.term, config.settings.copies);
        witnesses.offer(&record.marking, record.replace(&Contents::default()));
        let mut leader = Leader::new(config, record, witnesses, vigil, now);
        let join = |node: u16| {
            let (link, worker) = (links.accept(), WorkerId { node: NodeId(node), index: 0 });
            let address = ([10, 0, 0, 1], node).into();
            let member = Member { address, incarnation: Incarnation(u64::MAX - u64::from(node)) };
            let join = Join {
                worker,
                member,
                node_workers: 1,
                zone: None,
                supervisor: Incarnation(0),
                dead: vec![],
                is_blank: true,
                disk: Default::default(),
                seen: None,
                mark: None,
                tails: vec![],
                saved: vec![],
            };
            leader.handle_join(now.time, link, join, &mut links);
            (link, worker)
        };
        let workers = (0..count).map(join).collect();
        let (frozen, stuck, asked) = Default::default();
        let (channels, relays) = (Channels::new(Role::Coordinator), Relays::default());
        Rig {
            leader,
            links,
            channels,
            relays,
            views: 0,
            workers,
            frozen,
            stuck,
            asked,
            witness_bytes: 0,
            now,
        }
    }

    /// Every worker joins again, through one of 32 relays.
    fn take_relays(&mut self) {
        let Relays { links, channels, trunks, far_ends } = &mut self.relays;
        let address = ([127, 0, 0, 1], 1).into();
        let relays: Vec<Link> = (0..32).map(|_| self.links.accept()).collect();
        trunks.extend(relays.iter().map(|&far| (far, channels.dial(address, links))));
        for (nth, (link, worker)) in self.workers.iter_mut().enumerate() {
            let relay = relays[nth % 32];
            let near = channels.open_on(trunks[&relay], links);
            let said = std::mem::take(links.out(trunks[&relay]));
            self.channels
                .claims(relay, &said, &mut self.links, || Some(tidemark_proto::Trust::Peer));
            let opened = self.channels.read(relay, &mut &said[..], &mut self.links);
            let Some(Arrival::Opened { link: strand, .. }) = opened else { panic!("{opened:?}") };
            far_ends.insert(near, strand);
            let join = self.leader.cx.roster.workers[worker].join.clone().unwrap();
            self.leader.handle_join(self.now.time, strand, join, &mut self.links);
            *link = strand;
        }
    }

    /// Every worker says that it has whatever it was given. Returns all that is then sent.
    fn turn(&mut self) -> BTreeMap<Link, Vec<u8>> {
        self.now.time = self.now.time + TURN;
        let mut progress_reports = vec![ProgressReport::default(); self.workers.len()];
        for (shard, at) in ShardId::all(SHARDS).zip(&self.leader.cx.announced.layout.shards) {
            let stage = if at.phase == Phase::Serving { Stage::Serving } else { Stage::Loaded };
            let stage = self.stuck.clone().filter(|it| it.0 == shard).map_or(stage, |it| it.1);
            let state = ShardState { shard, epoch: at.epoch, stage, ..ShardState::default() };
            progress_reports[usize::from(at.owner.0)].states.push(state);
        }
        for (&(link, worker), progress_report) in self.workers.iter().zip(progress_reports) {
            self.leader.handle_progress_report(
                self.now.time,
                link,
                worker,
                progress_report,
                &mut self.links,
            );
        }
        let signs = self.workers.iter().map(|&(_, worker)| (worker, self.now.time)).collect();
        self.leader.tick(self.now, &signs, &mut self.links);
        self.swap();
        self.sent()
    }

    /// Goes on until every node has been given the record, which takes at most a turn for each.
    fn inform_every_node(&mut self) {
        let count = self.workers.len();
        assert!((0..count).any(|_| {
            self.turn();
            self.asked.len() == count
        }));
    }

    /// For `ms` milliseconds, each worker persists a version every 50, `lag` ms after it ends.
    /// Returns the cuts that were announced, and the bytes that were sent apart from the witnesses' record.
    fn report_for(&mut self, ms: u64, lag: impl Fn(WorkerId) -> u64) -> (Vec<Cut>, usize) {
        let mut owned = vec![Vec::new(); self.workers.len()];
        for (shard, at) in ShardId::all(SHARDS).zip(&self.leader.cx.announced.layout.shards) {
            owned[usize::from(at.owner.0)].push((shard, at.epoch));
        }
        let (mut cuts, mut bytes) = (vec![self.leader.cx.announced.frontier.cut.clone()], 0);
        self.witness_bytes = 0;
        for at in (0..ms).step_by(5) {
            self.now.time = self.now.time + Duration::from_millis(5);
            for (&(link, worker), shards) in self.workers.iter().zip(&owned) {
                let through = Version(at.saturating_sub(lag(worker)) / 50);
                let after = self.leader.cx.finder.persisted(shards[0].0);
                if through > after {
                    let (deps, position) =
                        (Deps::default(), Position { offset: through.0, checksum: 0 });
                    let report = Report { after, through, needs: through, deps, position };
                    let of = |&(shard, epoch)| ShardReport { shard, epoch, report: report.clone() };
                    let (worldline, highest) =
                        (self.leader.cx.view.frontier.worldline, through.next());
                    let reports = shards.iter().map(of).collect();
                    let progress_report =
                        ProgressReport { worldline, highest, reports, ..ProgressReport::default() };
                    self.leader.handle_progress_report(
                        self.now.time,
                        link,
                        worker,
                        progress_report,
                        &mut self.links,
                    );
                }
            }
            self.swap();
            bytes += self.sent().values().map(Vec::len).sum::<usize>();
            cuts.push(self.leader.cx.announced.frontier.cut.clone());
        }
        cuts.dedup();
        // The record's positions and a ragged cut, and never its layout.
        let each = self.witness_bytes / MAX_WITNESSES / cuts.len();
        assert!(each < 10 * SHARDS, "a witness is sent {each} bytes for a cut");
        (cuts, bytes - self.witness_bytes)
    }

    /// The store takes the next swap, if one is due.
    fn swap(&mut self) {
        if self.leader.poll_swap(self.now.time).is_some() {
            self.leader.ask_witnesses(self.now.time, &mut self.links);
            self.leader.handle_swapped(self.now.time, &mut self.links);
        }
    }

    /// All that is sent. Questions to witnesses are answered at once.
    fn sent(&mut self) -> BTreeMap<Link, Vec<u8>> {
        let mut sent = BTreeMap::<Link, Vec<u8>>::new();
        loop {
            self.channels.send(&mut self.links);
            let next = || self.links.poll_output().map(|(link, out)| (link, std::mem::take(out)));
            let outputs: Vec<_> = std::iter::from_fn(next).collect();
            if outputs.is_empty() {
                return sent;
            }
            for (link, bytes) in outputs {
                for (link, frames) in self.relays.unpack(link, &bytes) {
                    let witness_bytes = self.answer(link, &frames);
                    self.witness_bytes += witness_bytes;
                }
                if let Some(&trunk) = self.relays.trunks.get(&link) {
                    let credit = std::mem::take(self.relays.links.out(trunk));
                    assert_eq!(self.channels.read(link, &mut &credit[..], &mut self.links), None);
                }
                sent.entry(link).or_default().extend(bytes);
            }
        }
    }

    /// Returns how many of the bytes were questions to witnesses.
    fn answer(&mut self, link: Link, bytes: &[u8]) -> usize {
        let mut asked_bytes = 0;
        for message in messages(bytes) {
            match &message {
                CoordinatorToNode::Feed(Feed::Whole(_)) => self.views += 1,
                CoordinatorToNode::Show(show) => {
                    let &(_, worker) = self.workers.iter().find(|it| it.0 == link).unwrap();
                    self.asked.insert(worker.node);
                    asked_bytes += postcard::to_stdvec(&message).unwrap().len();
                    if !self.frozen.contains(&worker.node) {
                        let (from, verdict) =
                            ((worker.node, link), Verdict::agreeing(show, Incarnation(0)));
                        self.leader.handle_verdict(self.now.time, from, &verdict, &mut self.links);
                    }
                }
                _ => {}
            }
        }
        asked_bytes
    }

    /// Since this was last called, a turn ago. Each is sent the whole record twice at most.
    fn take_witness_bytes(&mut self) -> usize {
        assert!(self.witness_bytes < 2 * MAX_WITNESSES * 25 * SHARDS, "{}", self.witness_bytes);
        std::mem::take(&mut self.witness_bytes)
    }

    fn serving(&self) -> usize {
        let shards = &self.leader.cx.announced.layout.shards;
        shards.iter().filter(|at| at.phase == Phase::Serving).count()
    }
}

fn messages(bytes: &[u8]) -> impl Iterator<Item = CoordinatorToNode> {
    Frames(bytes).filter_map(|frame| match frame {
        Ok(Frame::Message(message)) => message.decode(),
        other => panic!("a coordinator sends only messages, not {other:?}"),
    })
}

#[test]
fn a_machine_is_missing_until_a_worker_that_has_joined_reports() {
    let mut rig = Rig::founded();
    assert!(rig.leader.cx.roster.is_missing(rig.now.time, NodeId(1)));
    rig.turn();
    assert!(!rig.leader.cx.roster.is_missing(rig.now.time, NodeId(1)));
}

#[test]
fn a_cold_start_sends_at_most_ten_megabytes_in_a_tenth_of_a_second() {
    start_cold();
}

#[test]
fn what_the_witnesses_are_sent_fits_within_a_turns_limits_too() {
    let most = (start_cold(), send_everyone_the_whole_view());
    assert!(most.0 < 10_000_000 && most.1 < 18_000_000, "{most:?} bytes in a turn");
}

/// Returns the most bytes of any turn, with those for the witnesses.
fn start_cold() -> usize {
    let mut most = 0;
    let mut rig = Rig::founded();
    for _ in 0..150 {
        let all = rig.turn().values().map(Vec::len).sum::<usize>();
        most = most.max(all);
        let bytes = all - rig.take_witness_bytes();
        assert!(bytes < 10_000_000, "{bytes} bytes, with {} shards serving", rig.serving());
    }
    assert_eq!(rig.serving(), SHARDS);
    most
}

#[test]
fn a_copy_from_before_any_shard_served_lacks_the_point_of_every_answer() {
    let mut rig = Rig::founded();
    let mut copy = rig.leader.cx.announced.clone();
    while rig.serving() == 0 {
        copy = rig.leader.cx.announced.clone();
        rig.turn();
    }
    let (earlier, answered) = (copy.point(), rig.leader.cx.announced.point());
    assert_eq!(answered.progress, earlier.progress);
    copy.eras.begin(tidemark_proto::EraId(1), &copy.frontier);
    assert!(!copy.eras.include(answered));
    assert!(copy.eras.include(earlier) && rig.leader.cx.announced.eras.include(earlier));
}

#[test]
fn a_review_looks_for_a_recorded_owner_once_however_many_shards_are_loaded() {
    let mut rig = Rig::founded();
    while rig.serving() == 0 {
        let (_, reached) = tidemark_dpr::probe::observe(None, || rig.turn());
        let walks = reached.get("coordinator: looks through every shard for a recorded owner");
        assert!(walks.is_none_or(|&walks| walks == 1), "{walks:?}");
    }
}

#[test]
fn the_last_leader_stays_for_as_long_as_a_dead_worker_is_being_freed() {
    let mut rig = Rig::founded();
    while rig.serving() == 0 {
        rig.turn();
    }
    rig.leader.resign(rig.now.time);
    for _ in 0..50 {
        rig.leader.handle_freeing(rig.now.time, rig.workers[0].1);
        rig.turn();
        assert_eq!(rig.leader.has_resigned(rig.now.time), None);
    }
    // Three leases, and the three seconds that any leader waits.
    (0..65).for_each(|_| drop(rig.turn()));
    assert!(rig.leader.has_resigned(rig.now.time).is_some());
}

#[test]
fn the_status_shows_a_drain_only_once_the_witnesses_have_it() {
    let (mut rig, node) = (Rig::founded(), NodeId(500));
    rig.turn();
    set_draining(&mut rig.leader.cx, node, true).unwrap();
    assert_eq!(rig.leader.status(rig.now.time).draining, []);
    assert!(set_draining(&mut rig.leader.cx, node, false).is_err());
    (0..3).for_each(|_| drop(rig.turn()));
    assert_eq!(rig.leader.status(rig.now.time).draining, [node]);
    set_draining(&mut rig.leader.cx, node, false).unwrap();
    assert_eq!(rig.leader.status(rig.now.time).draining, [node]);
}

#[test]
fn a_new_leader_needs_under_a_hundred_bytes_for_a_worker_that_has_the_layout() {
    let mut old = Rig::founded();
    old.turn();
    let (known, mut record) =
        (old.leader.cx.announced.clone(), Record::found(&old.leader.cx.config));
    record.view = known.clone();
    record.view.revision.0 += 7;
    record.view.frontier.cut = std::iter::repeat_n(Version(9), SHARDS).collect();
    record.begin_era(&old.leader.cx.config, Default::default());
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
    send_everyone_the_whole_view();
}

/// Returns the most bytes of any turn, with those for the witnesses.
fn send_everyone_the_whole_view() -> usize {
    let mut most = 0;
    let mut rig = Rig::founded();
    rig.workers.iter().for_each(|&(link, _)| rig.leader.handle_get_view(link, &mut rig.links));
    let is_whole = |message| matches!(message, CoordinatorToNode::Feed(Feed::Whole(_)));
    let mut served = 0;
    for _ in 0..60 {
        let sent = rig.turn();
        // The first turn also carries what was sent before it began.
        let all = sent.values().map(Vec::len).sum::<usize>();
        assert!(all - rig.take_witness_bytes() < 18_000_000);
        most = most.max(all);
        served += sent.values().filter(|bytes| messages(bytes).any(is_whole)).count();
    }
    assert_eq!(served, usize::from(WORKERS));
    most
}

#[test]
fn workers_behind_relays_all_get_the_whole_view_at_once_from_one_copy_for_each_relay() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    rig.take_relays();
    rig.views = 0;
    rig.workers.iter().for_each(|&(link, _)| rig.leader.handle_get_view(link, &mut rig.links));
    let sent = rig.turn();
    assert!(sent.len() == 32 && sent.values().map(Vec::len).sum::<usize>() < 8_000_000);
    assert_eq!(rig.views, usize::from(WORKERS));
}

#[test]
fn a_supervisor_hears_of_the_last_shard_to_serve_in_a_few_kilobytes() {
    let mut rig = Rig::founded();
    (0..20).for_each(|_| drop(rig.turn()));
    loop {
        let asker = rig.links.accept();
        rig.leader.handle_operator(
            rig.now.time,
            asker,
            OperatorToCoordinator::GetHealth(NodeId(3)),
            &mut rig.links,
        );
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
fn only_workers_that_have_not_reached_the_highest_version_are_told_of_it() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    let (worldline, highest) =
        (rig.leader.cx.view.frontier.worldline, rig.leader.cx.highest.next());
    for &(link, worker) in &rig.workers[2..] {
        let progress_report = ProgressReport { worldline, highest, ..ProgressReport::default() };
        rig.leader.handle_progress_report(
            rig.now.time,
            link,
            worker,
            progress_report,
            &mut rig.links,
        );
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
    let (link, worker) = rig.workers[0];
    rig.leader.handle_progress_report(rig.now.time, link, worker, progress_report, &mut rig.links);
    rig.turn();
    assert_eq!(rig.leader.cx.announced.frontier.cut[waiting], after);

    // As when every worker is stopping, so that no other report will ever come.
    rig.leader.placer.assign(&mut rig.leader.cx, rig.now.time, idle, NodeId(0));
    rig.now.time = rig.now.time + TURN;
    rig.leader.poll_swap(rig.now.time);
    assert_eq!(rig.leader.cx.view.frontier.cut[waiting], through);
}

#[test]
fn a_worker_that_is_stopping_is_still_so_when_it_joins_by_another_relay() {
    let mut rig = Rig::founded();
    let ((link, worker), progress_report) =
        (rig.workers[5], ProgressReport { is_stopping: true, ..ProgressReport::default() });
    rig.leader.handle_progress_report(rig.now.time, link, worker, progress_report, &mut rig.links);
    rig.take_relays();
    assert!(rig.leader.cx.roster.is_stopping(worker.node));
}

#[test]
fn a_large_cluster_has_nine_witnesses_and_replaces_four_whose_disks_freeze_at_once() {
    let mut rig = Rig::founded();
    (0..150).for_each(|_| drop(rig.turn()));
    rig.inform_every_node();
    let shown_for = |rig: &mut Rig, turns: usize| -> BTreeSet<NodeId> {
        rig.asked.clear();
        (0..turns).for_each(|_| drop(rig.turn()));
        rig.asked.clone()
    };
    shown_for(&mut rig, 10);
    let shown = shown_for(&mut rig, 5);
    let witnesses = Vec::from_iter(rig.leader.publisher.marks.stored().witnesses.clone());
    // One other node has its turn each second.
    assert!(witnesses.iter().all(|it| shown.contains(it)) && shown.len() <= 10, "{shown:?}");
    assert_eq!(witnesses.len(), 9);
    assert!(witnesses.windows(2).all(|pair| pair[1].0 - pair[0].0 > 40), "{witnesses:?}");

    rig.frozen = witnesses[..4].to_vec();
    shown_for(&mut rig, 30);
    let now_witnesses = &rig.leader.publisher.marks.stored().witnesses;
    assert!(now_witnesses.len() == 9 && rig.frozen.iter().all(|it| !now_witnesses.contains(it)));
    assert!(!rig.leader.publisher.marks.needs_change() && !rig.leader.cx.is_holding());
}

#[test]
fn only_the_workers_that_share_a_disk_with_a_larger_shard_are_told_to_keep_room_for_it() {
    let mut rig = Rig::founded();
    for (shard, heard) in ShardId::all(SHARDS).zip(&mut rig.leader.cx.heard) {
        let bytes = if shard == ShardId(0) { 1 << 30 } else { 100 << 20 };
        let (memory_bytes, disk_bytes) = (bytes, 2 * bytes);
        heard.state = Some(ShardState { shard, memory_bytes, disk_bytes, ..ShardState::default() });
    }
    let signs = rig.workers.iter().map(|&(_, worker)| (worker, rig.now.time)).collect();
    rig.leader.tick(rig.now, &signs, &mut rig.links);
    let sent = rig.sent();
    let is_told = |link| {
        messages(&sent[link])
            .any(|it| matches!(it, CoordinatorToNode::KeepRoomFor(bytes) if bytes == 1 << 30))
    };
    let told = rig.workers.iter().filter(|(link, _)| is_told(link)).map(|(_, it)| it.node);

    let [large, others @ ..] = &rig.leader.cx.view.layout.shards[..] else { unreachable!() };
    let beside =
        others.iter().filter(|it| it.copies.iter().any(|node| large.copies.contains(node)));
    let owners = beside.map(|it| it.owner).filter(|&owner| owner != large.owner);
    assert_eq!(told.collect::<BTreeSet<_>>(), owners.collect());
}

#[test]
fn a_worker_is_told_what_only_the_others_could_log_to_its_disks() {
    let mut rig = Rig::founded();
    let (shard, memory_bytes, disk_bytes) = (ShardId(0), 1 << 30, 1 << 31);
    rig.leader.cx.heard[0].state =
        Some(ShardState { shard, memory_bytes, disk_bytes, ..ShardState::default() });
    let signs = rig.workers.iter().map(|&(_, worker)| (worker, rig.now.time)).collect();
    rig.leader.tick(rig.now, &signs, &mut rig.links);
    let sent = rig.sent();
    let is_told = |link| {
        messages(&sent[link])
            .any(|it| matches!(it, CoordinatorToNode::OthersMayLog(n) if n == 1 << 30))
    };
    let told = rig.workers.iter().filter(|(link, _)| is_told(link)).map(|(_, it)| it.node);

    let [large, others @ ..] = &rig.leader.cx.view.layout.shards[..] else { unreachable!() };
    let beside =
        others.iter().filter(|it| it.copies.iter().any(|node| large.copies.contains(node)));
    let owners = beside.map(|it| it.owner).filter(|&owner| owner != large.owner);
    assert_eq!(told.collect::<BTreeSet<_>>(), owners.collect());
}

#[test]
fn a_node_takes_its_id_to_a_new_address_after_five_seconds_though_few_others_are_heard() {
    let mut rig = Rig::founded();
    (0..20).for_each(|_| drop(rig.turn()));
    let mut moved = rig.leader.cx.roster.workers[&rig.workers[0].1].join.clone().unwrap();
    moved.member = Member { address: ([10, 0, 0, 2], 1).into(), incarnation: Incarnation(1) };
    let mut is_refused_after = |turns| {
        for _ in 0..turns {
            rig.now.time = rig.now.time + TURN;
            rig.leader.tick(rig.now, &BTreeMap::new(), &mut rig.links);
        }
        refusal(&rig.leader.cx, rig.now.time, &moved).is_some()
    };
    assert_eq!([45, 10].map(&mut is_refused_after), [true, false]);
}

/// A cluster at work, and a join for its first worker from another supervisor at the same address.
fn with_a_second_run() -> (Rig, Join) {
    let mut rig = Rig::founded();
    (0..20).for_each(|_| drop(rig.turn()));
    let mut join = rig.leader.cx.roster.workers[&rig.workers[0].1].join.clone().unwrap();
    (join.member.incarnation, join.supervisor) = (Incarnation(1), Incarnation(1));
    (rig, join)
}

#[test]
fn a_second_machine_at_the_same_address_is_turned_away_while_the_first_is_heard() {
    let (mut rig, second) = with_a_second_run();
    let asked_at = rig.now.time;
    for _ in 0..=10 {
        assert_eq!(rig.leader.admission(rig.now.time, &second, asked_at), Admission::Hold);
        rig.turn();
    }
    let (now, (link, worker)) = (rig.now.time, rig.workers[0]);
    assert!(matches!(rig.leader.admission(now, &second, asked_at), Admission::Refuse(_)));

    // The first machine restarts, and keeps the id.
    rig.leader.handle_closed(link, worker);
    let (restarted, later) =
        (Join { supervisor: Incarnation(2), ..second.clone() }, now + 45 * TURN);
    assert_eq!(rig.leader.admission(now, &restarted, now), Admission::Admit);
    assert!(matches!(rig.leader.admission(later, &second, later), Admission::Refuse(_)));
    assert_eq!(rig.leader.admission(later + 10 * TURN, &second, later), Admission::Admit);
}

#[test]
fn a_machine_that_was_turned_away_does_not_take_the_id_by_reaching_a_new_leader_first() {
    let mut rig = Rig::leading_workers(Rig::config(), Record::found(&Rig::config()), WORKERS - 1);
    let (now, worker) = (rig.now.time, WorkerId { node: NodeId(WORKERS - 1), index: 0 });
    let other = rig.leader.cx.roster.workers[&rig.workers[0].1].join.clone().unwrap();
    let first = Join { worker, ..other };
    let mut second = Join { supervisor: Incarnation(1), ..first.clone() };
    second.disk.was_turned_away = true;
    assert_eq!(rig.leader.admission(now + 45 * TURN, &second, now), Admission::Hold);
    assert_eq!(rig.leader.admission(now + 55 * TURN, &second, now), Admission::Admit);
    assert_eq!(rig.leader.admission(now, &first, now), Admission::Admit);
}

#[test]
fn a_stopped_owners_last_version_that_cannot_commit_does_not_keep_its_successor_out_for_ever() {
    let (mut rig, successor) = with_a_second_run();
    let is_its = |shard: &ShardId| rig.leader.cx.view.layout.owner(*shard) == successor.worker;
    let shards: Vec<_> = ShardId::all(SHARDS).filter(is_its).collect();
    let (shard, worldline) = (shards[0], rig.leader.cx.view.frontier.worldline);
    for shard in shards {
        let epoch = rig.leader.cx.placement(shard).epoch;
        rig.leader.cx.view.layout.shards[shard.index()].phase = Phase::Serving;
        rig.leader.cx.heard[shard.index()].end = Some((epoch, worldline, Version(1000)));
    }
    let start = rig.now.time;
    let is_kept_after = |leader: &mut Leader, seconds| {
        finish_for_stopped_owners(
            &mut leader.cx,
            &mut leader.placer,
            start + Duration::from_secs(seconds),
            false,
        );
        leader.cx.last_version(shard).is_some()
    };
    assert_eq!([0, 10].map(|it| is_kept_after(&mut rig.leader, it)), [true; 2]);
    rig.leader.cx.roster.join(start, rig.workers[0].0, successor);
    assert_eq!([10, 14, 16].map(|it| is_kept_after(&mut rig.leader, it)), [true, true, false]);
}

#[test]
fn nor_does_it_keep_out_another_worker_of_a_node_that_comes_back_with_a_new_size() {
    let (mut rig, mut other) = with_a_second_run();
    let is_its = |shard: &ShardId| rig.leader.cx.view.layout.owner(*shard) == other.worker;
    let shard = ShardId::all(SHARDS).find(is_its).unwrap();
    let (epoch, worldline) =
        (rig.leader.cx.placement(shard).epoch, rig.leader.cx.view.frontier.worldline);
    rig.leader.cx.view.layout.shards[shard.index()].phase = Phase::Serving;
    rig.leader.cx.heard[shard.index()].end = Some((epoch, worldline, Version(1000)));
    (other.worker.index, other.node_workers) = (other.node_workers, other.node_workers + 1);
    let start = rig.now.time;
    rig.leader.cx.roster.join(start, rig.workers[0].0, other.clone());
    rig.leader.cx.roster.workers.get_mut(&other.worker).unwrap().has_answered = true;
    let is_kept = [0, 4, 6].map(|seconds| {
        finish_for_stopped_owners(
            &mut rig.leader.cx,
            &mut rig.leader.placer,
            start + Duration::from_secs(seconds),
            false,
        );
        rig.leader.cx.last_version(shard).is_some()
    });
    assert_eq!(is_kept, [true, true, false]);
}

#[test]
fn a_join_that_a_dead_run_left_behind_does_not_turn_a_restarted_node_away() {
    let (mut rig, restarted) = with_a_second_run();
    let (asked_at, link) = (rig.now.time, rig.workers[0].0);
    let now = asked_at + 11 * TURN;
    rig.leader.cx.roster.join(now, link, Join { supervisor: Incarnation(2), ..restarted.clone() });
    assert_eq!(rig.leader.admission(now, &restarted, asked_at), Admission::Hold);
    assert_eq!(rig.leader.admission(now + 5 * TURN, &restarted, asked_at), Admission::Admit);
}

#[test]
fn a_node_that_has_lost_power_is_admitted_before_its_old_lease_ends_and_a_successor_at_once() {
    let (mut rig, restarted) = with_a_second_run();
    let (now, successor) = (rig.now.time, Join { supervisor: Incarnation(0), ..restarted.clone() });
    assert_eq!(rig.leader.admission(now, &successor, now), Admission::Admit);
    assert_eq!(rig.leader.admission(now + 4 * TURN, &restarted, now), Admission::Hold);
    assert_eq!(rig.leader.admission(now + 5 * TURN, &restarted, now), Admission::Admit);
}

#[test]
fn a_leader_gives_way_if_only_heartbeats_reach_it() {
    let mut rig = Rig::founded();
    (0..40).for_each(|_| drop(rig.turn()));
    rig.workers.iter().for_each(|&(link, worker)| rig.leader.handle_closed(link, worker));
    for _ in 0..50 {
        rig.now.time = rig.now.time + TURN;
        let signs = rig.workers.iter().map(|&(_, worker)| (worker, rig.now.time)).collect();
        rig.leader.tick(rig.now, &signs, &mut rig.links);
    }
    assert!(rig.leader.is_isolated(rig.now.time));
}

#[test]
fn with_one_copy_no_shard_moves_to_a_node_until_its_own_have_loaded() {
    let (own, target) = (ShardId(5), NodeId(2));
    for stage in [Stage::Unloadable("lost".to_owned()), Stage::Loading] {
        let mut config = CoordinatorConfig { founders: vec![1; 3], ..Rig::config() };
        (config.settings.shards, config.settings.copies) = (6, 1);
        let mut rig = Rig::leading_workers(config.clone(), Record::found(&config), 3);
        let moves_after_a_while = |rig: &mut Rig, stage: Option<Stage>| {
            if stage.is_some() {
                rig.leader.placer.assign(&mut rig.leader.cx, rig.now.time, own, target);
            }
            rig.stuck = stage.map(|stage| (own, stage));
            (0..20).for_each(|_| drop(rig.turn()));
            ShardId::all(6)
                .filter(|&it| rig.leader.placer.moves.target_of(it) == Some(target))
                .count()
        };
        moves_after_a_while(&mut rig, None);
        assert_eq!(rig.serving(), 6);
        (0..2).for_each(|node| set_draining(&mut rig.leader.cx, NodeId(node), true).unwrap());
        assert_eq!(moves_after_a_while(&mut rig, None), 4);

        // Those are called off, and no others begin.
        assert_eq!(moves_after_a_while(&mut rig, Some(stage.clone())), 0);
        let problem = rig.leader.status(rig.now.time).shards[0].problem.clone().unwrap_or_default();
        assert_eq!(problem.contains("node 2 takes no shards"), stage != Stage::Loading);
        assert_eq!(moves_after_a_while(&mut rig, None), 4);
    }
}
