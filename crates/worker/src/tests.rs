//! One worker with one shard, at edges that the simulator's small keys and honest gateways miss.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_command::{Reply, chain, encode_command};
use tidemark_dpr::{
    Attempt, ClientId, ClusterId, Epoch, Frontier, Incarnation, NodeId, Position, Recovery,
    SessionId, Stamp, TombstoneLimits, Version, WorldLine,
};
use tidemark_log::{MemDisk, SharedLogLimits, Writer};
use tidemark_proto::channels::{Arrival, Channels, Role};
use tidemark_proto::{
    Action, BackupAsk, BackupPart, Busy, ClientToWorker, CoordinatorToNode, Feed, Frame, Frames,
    Layout, Member, Message, Node, NodeToCoordinator, Outcome, Phase, Placement, Release,
    RenewalRequest, ReplyLimit, Request, Restore, RestoreId, Revision, Settings, TokenClaim,
    TokenKey, Trust, TrustedToWorker, View, WorkerId, WorkerToClient, WorkerToWorker,
};

use super::*;
use crate::context::Timer;
use crate::shard::Shard;

mod attempts;
mod chains;
mod held_replies;
mod holds;
mod late;
mod leases;
mod logs;
mod long_turns;
mod memory;
mod mirrors;
mod names;
mod scripts;
mod simple_steps;
#[expect(clippy::disallowed_types, reason = "a tail outlives its process in a real file")]
mod tails;
mod uplink;
mod waiters;
mod window;

const SHARD: ShardId = ShardId(0);
const SESSION: SessionId = SessionId(7);

/// It plays the coordinator and one visitor. Time stands still, so nothing is ever committed.
struct Rig {
    versions_waited: u8,
    reply_limit: ReplyLimit,
    worker: Worker,
    view: View,
    coordinator: Link,
    visitor: Link,
    session: SessionId,
    /// Whether requests have a token, and its world-line if that is not the view's.
    has_token: bool,
    made_in: Option<WorldLine>,
    stamp: Stamp,
}

impl Rig {
    fn serving(max_uncommitted_bytes: usize) -> Rig {
        Rig::serving_as(Incarnation(1), TokenKey([0; 32]), max_uncommitted_bytes)
    }

    fn serving_as(incarnation: Incarnation, key: TokenKey, max_uncommitted_bytes: usize) -> Rig {
        let mut rig = Rig::started_as(incarnation, max_uncommitted_bytes);
        rig.view.token_key = key;
        rig.serve();
        rig.tell(rig.visitor, ClientToWorker::Hello { client: ClientId(1), cluster: None });
        rig
    }

    fn without_a_view(max_uncommitted_bytes: usize) -> Rig {
        Rig::started_as(Incarnation(1), max_uncommitted_bytes)
    }

    fn started_as(incarnation: Incarnation, max_uncommitted_bytes: usize) -> Rig {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let member = Member { address, incarnation };
        let config = WorkerConfig {
            cluster_name: String::new(),
            worker: WorkerId { node: NodeId(0), index: 0 },
            member,
            node_workers: 1,
            zone: None,
            supervisor: Incarnation(0),
            dead: Vec::new(),
            coordinators: vec![address],
            relays: Vec::new(),
            on_disk: Vec::new(),
            disk: Default::default(),
            mark: None,
            tuning: Tuning { max_uncommitted_bytes, ..Tuning::default() },
        };
        let mut worker = Worker::new(config, Now::default());
        worker.tick(Now::default());
        let Some(Action::Connect(coordinator, _)) = worker.links().poll_action() else {
            panic!("a worker first calls its coordinator")
        };
        let visitor = worker.links().accept();
        worker.handle_event(Now::default(), Event::Accepted(visitor, Trust::Peer));

        Rig {
            worker,
            view: founded(member),
            coordinator,
            visitor,
            session: SESSION,
            versions_waited: 0,
            reply_limit: ReplyLimit::NONE,
            has_token: true,
            made_in: None,
            stamp: Stamp(1),
        }
    }

    fn serve(&mut self) {
        let (coordinator, rig) = (self.coordinator, self);
        rig.tell(coordinator, CoordinatorToNode::Lead(Revision(1)));
        rig.announce();
        rig.worker.tick(Now::default());
        let load = rig.worker.poll_disk().expect("it has been given a shard");
        for done in ShardDisk::new(MemDisk::new().fs("shard")).run(vec![load]) {
            rig.worker.handle_disk(Now::default(), SHARD, done);
        }
        rig.view.layout.shards[0].phase = Phase::Serving;
        rig.announce();
        rig.tell(
            coordinator,
            CoordinatorToNode::Grant(RenewalRequest { number: 0, sent: Time(0), is_urgent: false }),
        );
    }

    fn tell(&mut self, link: Link, message: impl Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        self.worker.handle_event(Now::default(), Event::Received(link, bytes.into()));
    }

    fn announce(&mut self) {
        self.view.revision.0 += 1;
        self.tell(
            self.coordinator,
            CoordinatorToNode::Feed(Feed::Whole(Box::new(self.view.clone()))),
        );
    }

    fn roll_back(&mut self) {
        let frontier = &mut self.view.frontier;
        let recovery = Recovery::new(frontier.cut.clone(), Now::default().wall);
        frontier.recoveries.insert(frontier.worldline, recovery.into());
        frontier.worldline = frontier.worldline.next();
        self.announce();
    }

    fn release(&mut self, worldline: WorldLine, number: u64) {
        let hint = Release { worldline, shard: SHARD, session: SESSION, number };
        self.tell(self.visitor, TrustedToWorker::Release(vec![hint]));
    }

    fn heard(&mut self) -> Vec<u8> {
        std::mem::take(self.worker.links().out(self.visitor))
    }

    /// The session's request `number`, as a frame. A `;` parts the commands of a run or a `chain`.
    fn request(&self, number: u64, line: &str) -> Vec<u8> {
        self.attempt(Attempt::First, number, line)
    }

    fn attempt(&self, attempt: Attempt, number: u64, line: &str) -> Vec<u8> {
        let (mut commands, mut bytes) = (Vec::new(), Vec::new());
        let line =
            line.strip_prefix("chain ").inspect(|_| commands.extend(chain::PREFIX)).unwrap_or(line);
        for line in line.split(';') {
            if let Some(key) = line.strip_prefix("once ") {
                chain::Name::encode(&mut commands, Default::default(), key.as_bytes(), b"600");
                continue;
            }
            encode_command(&mut commands, &line.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        }
        let made_in = self.made_in.unwrap_or(self.view.frontier.worldline);
        let request = Request {
            worldline: self.view.frontier.worldline,
            shard: SHARD,
            slot: 0,
            serial: number,
            after: None,
            stamp: self.stamp,
            attempt,
            start_by: tidemark_proto::StartBy::JUDGED,
            asks_last_change: false,
            versions_waited: self.versions_waited,
            is_near_deadline: false,
            is_plain: false,
            reply_limit: self.reply_limit,
            token: self.has_token.then_some(TokenClaim { session: self.session, number, made_in }),
            commands: &commands,
        };
        request.encode(&mut bytes);
        bytes
    }

    /// Sends these frames in one turn at `now`. Returns each outcome and body, in order of number.
    fn turn(&mut self, now: Time, frames: &[Vec<u8>]) -> Vec<(Outcome, Vec<u8>)> {
        self.turn_at(Now { time: now, ..Now::default() }, frames)
    }

    fn turn_at(&mut self, now: Now, frames: &[Vec<u8>]) -> Vec<(Outcome, Vec<u8>)> {
        self.worker.handle_event(now, Event::Received(self.visitor, frames.concat().into()));
        let (heard, mut replies) = (self.heard(), BTreeMap::new());
        for frame in Frames(&heard) {
            let Ok(Frame::Reply(reply)) = frame else { panic!("no reply") };
            replies.insert(reply.serial, (reply.outcome, reply.body.to_vec()));
        }
        replies.into_values().collect()
    }

    /// Sends it. `None` if the worker would not run it.
    fn ask(&mut self, number: u64, line: &str) -> Option<Reply> {
        let bytes = self.request(number, line);
        self.worker.handle_event(Now::default(), Event::Received(self.visitor, bytes.into()));
        let heard = self.heard();
        let Some(Ok(Frame::Reply(reply))) = Frames(&heard).next() else { panic!("no reply") };
        matches!(reply.outcome, Outcome::Ran(_)).then(|| Reply::decode(reply.body).unwrap().0)
    }
}

/// A command that takes several times its own length in memory.
fn large_addition(members: usize) -> String {
    (0..members).fold("sadd a".into(), |line, member| line + &format!(" {member:x}"))
}

fn empty_disks(shards: usize) -> Vec<ShardDisk> {
    (0..shards).map(|_| ShardDisk::new(MemDisk::new().fs("shard"))).collect()
}

fn founded(member: Member) -> View {
    let placement =
        Placement::new([NodeId(0)].into_iter().collect(), Phase::Loading(Position::default()));
    let node = Node { workers: vec![Some(member)], is_draining: false };
    let second = Duration::from_secs(1);
    View {
        revision: Revision(1),
        cluster: ClusterId(1),
        token_key: TokenKey([0; 32]),
        settings: Settings {
            shards: 1,
            copies: 1,
            max_loss: second,
            session_ttl: second,
            lease: second,
        },
        layout: Layout { founders: 1, nodes: [(NodeId(0), node)].into(), shards: vec![placement] },
        frontier: Frontier::new(1),
        restore: None,
        restored: None,
        masters: Default::default(),
        in_one_zone: Default::default(),
        archives: Vec::new(),
        streams: Default::default(),
        zones: Default::default(),
        eras: Default::default(),
        uptime: Default::default(),
    }
}

#[test]
fn a_request_whose_replies_pass_its_limit_changes_nothing() {
    for has_token in [false, true] {
        let mut rig = Rig::serving(usize::MAX);
        rig.has_token = has_token;
        rig.ask(1, "setrange parcel 4999 x");
        rig.reply_limit = ReplyLimit::at_least(4096);
        let repeat = rig.attempt(Attempt::Again, 2, "getdel parcel");
        assert_eq!(rig.turn(Time(0), &[repeat])[0].0, Outcome::TooLong(5001));

        rig.reply_limit = ReplyLimit::at_least(5001);
        let late = rig.ask(2, "getdel parcel");
        assert_eq!(
            late.is_some(),
            has_token,
            "a slot's request is over, but a token's is repeated"
        );
        let next = rig.ask(if has_token { 2 } else { 3 }, "getdel parcel");
        assert!(matches!(next, Some(Reply::Bulk(value)) if value.len() == 5000));
    }
}

#[test]
fn a_release_hint_from_an_old_world_line_is_ignored() {
    let count_after_a_hint_from = |worldline| {
        let mut rig = Rig::serving(usize::MAX);
        rig.ask(1, "incr coins");
        rig.roll_back();
        assert_eq!(rig.ask(1, "incr coins"), Some(Reply::Int(1)));
        rig.release(worldline, 1);
        rig.ask(1, "incr coins")
    };
    assert_eq!(count_after_a_hint_from(WorldLine(1)), Some(Reply::Int(1)));
    assert_eq!(count_after_a_hint_from(WorldLine(2)), None, "only a tombstone is left");
}

#[test]
fn the_order_of_a_scan_outlives_a_worker_and_is_secret_but_random_draws_are_new() {
    let scan_and_draws = |incarnation, key| {
        let mut rig = Rig::serving_as(Incarnation(incarnation), TokenKey([key; 32]), usize::MAX);
        let keys: String = (0..50).map(|n| format!(" {{k}}{n} v")).collect();
        rig.ask(1, &format!("mset{keys}"));
        let scan = rig.ask(2, "scan 0 count 10");
        rig.ask(3, "zadd z 1 a 2 b");
        (scan.unwrap(), rig.ask(4, "zrandmember z -64").unwrap())
    };
    let (first, successor) = (scan_and_draws(1, 1), scan_and_draws(2, 1));
    assert_eq!(first.0, successor.0, "a cursor must be good for the successor");
    assert_ne!(first.1, successor.1, "the successor repeats the same draws");
    assert_ne!(first.0, scan_and_draws(1, 2).0, "the seed follows from what clients are told");
}

#[test]
fn a_reply_that_no_frame_could_carry_is_an_error() {
    let mut rig = Rig::serving(usize::MAX);
    rig.ask(1, &format!("sadd set {}", "x".repeat(1 << 20)));
    let reply = rig.ask(2, "srandmember set -513");
    assert!(matches!(reply, Some(Reply::Error(_))), "it was sent");
    assert_eq!(rig.ask(3, "scard set"), Some(Reply::Int(1)));
}

#[test]
fn a_run_whose_errors_alone_could_overfill_a_frame_is_refused_whole() {
    let mut rig = Rig::serving(usize::MAX);
    let run = |commands: usize| format!("incr coins{}", ";llen coins".repeat(commands - 1));
    assert_eq!(rig.ask(1, &run((1 << 20) + 1)), None);
    assert_eq!(rig.ask(1, &run(1 << 20)), Some(Reply::Int(1)));
}

#[test]
fn no_string_grows_too_long_for_a_snapshot_to_carry() {
    let mut rig = Rig::serving(usize::MAX);
    let reply = rig.ask(1, &format!("setrange text {} x", tidemark_proto::MAX_FRAME_BYTES - 1));
    assert!(matches!(reply, Some(Reply::Error(_))), "{reply:?}");
}

#[test]
fn the_replies_in_receipts_count_as_uncommitted_bytes() {
    let mut rig = Rig::serving(10_000);
    rig.ask(1, "setrange text 4000 x");
    let run = (2..10).take_while(|&number| rig.ask(number, "getex text").is_some());
    assert_eq!(run.count(), 3);
}

#[test]
fn a_log_is_weighed_by_its_effects_and_not_by_its_bytes() {
    let effects_after = |times, line: &str| {
        let mut rig = Rig::serving(usize::MAX);
        (1..=times).for_each(|number| _ = rig.ask(number, line));
        let shard = rig.worker.cx.shards.get_mut(SHARD).unwrap();
        shard.seal(Time(0));
        shard.files.log_effects as f64
    };
    assert!((1000.0..2000.0).contains(&effects_after(1000, "zincrby board 1 ann")));
    assert!(effects_after(1, &format!("set text {}", "x".repeat(100_000))) < 2.0);
}

#[test]
fn a_backup_is_not_cut_off_for_the_chunks_that_it_asked_for() {
    let mut rig = Rig::serving(usize::MAX);
    for key in 1..=4 {
        rig.ask(key, &format!("setrange {key} {} x", 24 << 20));
    }
    rig.tell(
        rig.visitor,
        TrustedToWorker::BackupAsk(BackupAsk::Begin(SHARD, WorldLine(1), Epoch(1))),
    );
    (0..5)
        .for_each(|_| rig.tell(rig.visitor, TrustedToWorker::BackupAsk(BackupAsk::Next(SHARD, 1))));
    // It reads none of them for longer than a backup may leave its blocks unread.
    let (mut ask, later) = (Vec::new(), Time(0) + Duration::from_secs(10));
    TrustedToWorker::BackupAsk(BackupAsk::Received(0)).encode(&mut ask);
    let event = Event::Received(rig.visitor, ask.into());
    rig.worker.handle_event(Now { time: later, ..Now::default() }, event);
    (0..6).for_each(|_| {
        rig.tell(rig.visitor, TrustedToWorker::BackupAsk(BackupAsk::Received(16 << 20)))
    });
    let heard = rig.heard();
    let Some(Ok(Frame::Message(last))) = Frames(&heard).last() else { panic!("it was cut off") };
    assert!(matches!(last.decode().unwrap(), WorkerToClient::BackupPart(_, BackupPart::Ended(_))));
}

#[test]
fn a_backup_outlasts_a_rollback_and_reads_again_only_what_may_show_an_undone_write() {
    let parts_after_a_rollback = |writes: bool| {
        let mut rig = Rig::serving(usize::MAX);
        rig.tell(
            rig.visitor,
            TrustedToWorker::BackupAsk(BackupAsk::Begin(SHARD, WorldLine(1), Epoch(1))),
        );
        if writes {
            rig.ask(1, "SET undone 1").unwrap();
        }
        rig.tell(rig.visitor, TrustedToWorker::BackupAsk(BackupAsk::Next(SHARD, 1)));
        rig.heard();
        rig.roll_back();
        rig.tell(rig.visitor, TrustedToWorker::BackupAsk(BackupAsk::Next(SHARD, 1)));
        rig.tell(rig.visitor, TrustedToWorker::BackupAsk(BackupAsk::Finish(SHARD)));
        let parts = Frames(&rig.heard())
            .map(|frame| match frame {
                Ok(Frame::Message(message)) => match message.decode().unwrap() {
                    WorkerToClient::BackupPart(_, part) => part,
                    other => panic!("{other:?}"),
                },
                _ => panic!("no message"),
            })
            .collect::<Vec<_>>();
        parts.into_iter().skip_while(|it| matches!(it, BackupPart::Block(..))).collect::<Vec<_>>()
    };
    let (kept, finished) = (BackupPart::RolledBack(WorldLine(2), Version(0)), BackupPart::Finished);
    assert_eq!(parts_after_a_rollback(false), [kept.clone(), finished.clone()]);
    let (empty, ended) =
        (BackupPart::Chunk(Version(0), Default::default()), BackupPart::Ended(Version(0)));
    assert_eq!(parts_after_a_rollback(true), [kept, empty, ended, finished]);
}

#[test]
fn a_password_neither_learns_the_token_key_nor_speaks_for_a_token() {
    for trust in [Trust::Client, Trust::Peer] {
        let mut rig = Rig::serving(usize::MAX);
        rig.worker.handle_event(Now::default(), Event::Accepted(rig.visitor, trust));
        rig.tell(rig.visitor, ClientToWorker::Hello { client: ClientId(1), cluster: None });
        assert_eq!(rig.ask(1, "incr coins").is_some(), trust == Trust::Peer);

        rig.tell(rig.visitor, ClientToWorker::Subscribe);
        rig.announce();
        let has_key = |frame: &Frame| match frame {
            Frame::Message(message) => {
                matches!(message.decode().unwrap(), WorkerToClient::Feed(Feed::Whole(it)) if it.token_key == TokenKey([0; 32]))
            }
            _ => false,
        };
        let keys: Vec<_> = Frames(&rig.heard()).map(|frame| has_key(&frame.unwrap())).collect();
        assert_eq!(keys, [trust == Trust::Peer; 2]);
    }
}

#[test]
fn another_clusters_client_is_refused_even_if_it_came_before_the_first_view() {
    for (cluster, reply) in [(ClusterId(1), Some(Reply::Int(1))), (ClusterId(2), None)] {
        let mut rig = Rig::without_a_view(usize::MAX);
        rig.tell(
            rig.visitor,
            ClientToWorker::Hello { client: ClientId(1), cluster: Some(cluster) },
        );
        rig.serve();
        assert_eq!(rig.heard().is_empty(), reply.is_some(), "only a stranger is told anything");
        assert_eq!(rig.ask(1, "incr coins"), reply);
    }
}

#[test]
fn a_run_with_a_key_of_another_shard_is_refused_whole() {
    let mut rig = Rig::serving(usize::MAX);
    // Of two shards, the first has the tag {b}, and the second has {a}.
    rig.worker.cx.view.as_mut().unwrap().settings.shards = 2;
    assert_eq!(rig.ask(1, "incr {a}"), None);
    assert_eq!(rig.ask(1, "incr {b};incr {a}"), None);
    assert_eq!(rig.ask(1, "incr {b}"), Some(Reply::Int(1)));
}

#[test]
fn a_shard_that_can_only_read_defers_writes_so_that_they_hold_up_no_read() {
    let mut rig = Rig::serving(usize::MAX);
    rig.worker.cx.shards.get_mut(SHARD).unwrap().is_writable = false;
    let frames = [rig.request(1, "incr coins"), rig.request(2, "get coins")];
    let outcomes = rig.turn(Time(0), &frames);
    assert!(matches!(outcomes[..], [(Outcome::Deferred, _), (Outcome::Ran(_), _)]), "{outcomes:?}");
}

#[test]
fn a_password_cannot_send_what_only_peers_may() {
    let backup = BackupAsk::Begin(SHARD, WorldLine(1), Epoch(1));
    let messages = [
        TrustedToWorker::Release(Vec::new()).to_frame(),
        TrustedToWorker::Restoring(RestoreId(1)).to_frame(),
        TrustedToWorker::BackupAsk(backup).to_frame(),
        CoordinatorToNode::Lead(Revision(9)).to_frame(),
        CoordinatorToNode::Flush(WorldLine(1)).to_frame(),
    ];
    for message in messages {
        let mut rig = Rig::serving(usize::MAX);
        rig.worker.handle_event(Now::default(), Event::Accepted(rig.visitor, Trust::Client));
        rig.worker.handle_event(Now::default(), Event::Received(rig.visitor, message.clone()));
        assert!(!rig.worker.links().is_open(rig.visitor), "{message:?}");
    }
}

#[test]
fn a_job_is_taken_only_on_a_link_that_names_this_cluster_and_this_process() {
    let is_taken = |opening: Option<(u128, u64)>| {
        let mut rig = Rig::serving(usize::MAX);
        let mut writer = Writer::new(Epoch(9), Position::default(), Default::default(), 1);
        writer.set_copies(&[NodeId(0)], Time(0));
        let (_, job) = writer.poll_job().expect("it opens the copy");
        while rig.worker.poll_disk().is_some() {}
        if let Some((cluster, replica_host)) = opening {
            rig.tell(
                rig.visitor,
                WorkerToWorker::JobsFor(ClusterId(cluster), Incarnation(replica_host)),
            );
        }
        rig.tell(rig.visitor, WorkerToWorker::Job(SHARD, Revision(99), Position::default(), job));
        rig.worker.poll_disk().is_some()
    };
    let openings = [Some((1, 1)), Some((2, 1)), Some((1, 2)), None];
    assert_eq!(openings.map(is_taken), [true, false, false, false]);
}

#[test]
fn a_restore_is_served_only_while_the_view_names_it_and_then_nobody_else_is() {
    let is_served = |named: Option<u64>, asker: Option<u64>| {
        let mut rig = Rig::serving(usize::MAX);
        rig.view.restore =
            named.map(|id| Restore { id: RestoreId(id), is_filling: true, shards: vec![] });
        rig.announce();
        asker
            .into_iter()
            .for_each(|id| rig.tell(rig.visitor, TrustedToWorker::Restoring(RestoreId(id))));
        rig.ask(1, "incr coins").is_some()
    };
    assert!(is_served(None, None) && is_served(Some(1), Some(1)));
    assert!(!is_served(Some(1), None) && !is_served(Some(2), Some(1)) && !is_served(None, Some(1)));
}

#[test]
fn a_request_that_is_meant_for_another_process_is_not_run() {
    let mut rig = Rig::serving(usize::MAX);
    rig.tell(rig.visitor, ClientToWorker::RequestsFor(Incarnation(2)));
    let frames = [rig.request(1, "incr coins"), rig.request(2, "get coins")];
    let outcomes = rig.turn(Time(0), &frames);
    assert!(
        matches!(
            outcomes[..],
            [(Outcome::Busy(Busy::NotServing), _), (Outcome::Busy(Busy::NotServing), _)]
        ),
        "{outcomes:?}"
    );
    rig.tell(rig.visitor, ClientToWorker::RequestsFor(Incarnation(1)));
    assert_eq!(rig.ask(2, "incr coins"), Some(Reply::Int(1)));
}

#[test]
fn subscribing_again_gets_no_second_view() {
    let mut rig = Rig::serving(usize::MAX);
    (0..3).for_each(|_| rig.tell(rig.visitor, ClientToWorker::Subscribe));
    assert_eq!(Frames(&rig.heard()).count(), 1);
}

/// The dialling end of a trunk to the worker.
struct Caller {
    links: Links,
    channels: Channels,
    /// The worker's end.
    trunk: Link,
}

impl Caller {
    fn new(rig: &mut Rig, now: Now, trust: Trust, role: Role) -> Caller {
        let trunk = rig.worker.links().accept();
        rig.worker.handle_event(now, Event::Accepted(trunk, trust));
        Caller { links: Links::default(), channels: Channels::new(role), trunk }
    }

    fn open(&mut self, to: Option<Incarnation>, frames: &[u8]) -> Link {
        let link = self.links.connect_through(([127, 0, 0, 1], 1).into(), to);
        self.links.out(link).extend(frames);
        link
    }

    fn said(&mut self, now: Now) -> Event {
        self.channels.tick(now.time, &mut self.links);
        Event::Received(self.trunk, std::mem::take(self.links.poll_output().unwrap().1).into())
    }

    /// The frames that the worker has for its channels.
    fn hear(&mut self, rig: &mut Rig) -> Vec<u8> {
        let (bytes, mut heard) = (std::mem::take(rig.worker.links().out(self.trunk)), Vec::new());
        let (trunk, mut unread) = (self.channels.dialled().next().unwrap(), &bytes[..]);
        while let Some(Arrival::Frames(_, frames)) =
            self.channels.read(trunk, &mut unread, &mut self.links)
        {
            heard.extend(frames);
        }
        heard
    }
}

#[test]
fn all_the_channels_of_a_trunk_share_one_bound_on_unsent_replies() {
    let (mut rig, now) = (Rig::serving(usize::MAX), Now::default());
    rig.ask(1, &format!("setrange text {} x", 4 << 20));
    let mut frames = Vec::new();
    ClientToWorker::Hello { client: ClientId(2), cluster: None }.encode(&mut frames);
    frames.extend(rig.request(2, "get text"));
    let mut caller = Caller::new(&mut rig, now, Trust::Peer, Role::Multiplexer);
    (0..64).for_each(|_| _ = caller.open(None, &frames));
    let other = Event::Received(rig.visitor, rig.request(2, "get text").into());
    rig.worker.handle_events(now, &[caller.said(now), other]);

    let unsent = caller.hear(&mut rig);
    assert!((60 << 20..70 << 20).contains(&unsent.len()), "{} MiB", unsent.len() >> 20);
    assert_eq!(tidemark_proto::count_replies(&unsent), 64);
    assert!(rig.heard().len() > 4 << 20, "another connection was refused for its sake");
}

#[test]
fn a_channel_is_given_no_feed_so_one_connection_cannot_have_a_thousand() {
    let (mut rig, now) = (Rig::serving(usize::MAX), Now::default());
    let mut caller = Caller::new(&mut rig, now, Trust::Client, Role::Multiplexer);
    let link = caller.open(None, &ClientToWorker::Subscribe.to_frame());
    rig.worker.handle_event(now, caller.said(now));
    assert_eq!(caller.hear(&mut rig), []);
    assert!(!caller.links.is_open(link));
}

#[test]
fn a_write_is_taken_as_soon_as_memory_has_been_freed() {
    let mut rig = Rig::serving(usize::MAX);
    rig.ask(1, &format!("set hoard {}", "x".repeat(1 << 20)));
    rig.worker.limit_memory(Some(1 << 19));
    assert!(is_oom(rig.ask(2, "incr coins")));
    assert_eq!(rig.ask(3, "del hoard"), Some(Reply::Int(1)));
    rig.stamp.0 += 1;
    assert_eq!(rig.ask(4, "incr coins"), Some(Reply::Int(1)));
}

#[test]
fn a_write_without_a_token_is_taken_as_soon_as_memory_has_been_freed_and_needs_no_later_stamp() {
    let mut rig = Rig::serving(usize::MAX);
    rig.has_token = false;
    rig.ask(1, &format!("set hoard {}", "x".repeat(1 << 20)));
    rig.worker.limit_memory(Some(1 << 19));
    assert_eq!(rig.ask(2, "incr coins"), None);
    assert_eq!(rig.ask(2, "del hoard"), Some(Reply::Int(1)));
    assert_eq!(rig.ask(3, "incr coins"), Some(Reply::Int(1)));
}

fn is_oom(reply: Option<Reply>) -> bool {
    matches!(reply, Some(Reply::Error(error)) if error.starts_with("OOM"))
}

fn is_error(body: &[u8], start: &str) -> bool {
    matches!(Reply::decode(body), Ok((Reply::Error(error), [])) if error.starts_with(start))
}

#[test]
fn long_requests_take_turns_and_short_ones_run_between_them() {
    let mut rig = Rig::serving(usize::MAX);
    rig.ask(1, &format!("sadd set {}", "a".repeat(20_000)));
    let scan = format!("sscan set 0 match *{}b", "a".repeat(1000));
    let large = format!("get {}", "k".repeat(1 << 20));
    let frames = [(2, &*scan), (3, &scan), (4, "incr coins"), (5, &large)];
    let frames = frames.map(|(number, line)| rig.request(number, line));
    let mut ran_at = |ms| {
        let replies = rig.turn(Time(0) + Duration::from_millis(ms), &frames);
        replies.iter().map(|(outcome, _)| *outcome != Outcome::Deferred).collect::<Vec<_>>()
    };
    assert_eq!(ran_at(0), [true, false, true, false]);
    assert_eq!(ran_at(150), [false, false, true, false]);
    assert_eq!(ran_at(160), [false, false, true, false]);
    assert_eq!(ran_at(250), [true, false, true, false]);
}

#[test]
fn behind_a_write_that_passes_the_bound_short_ones_get_a_share_and_long_ones_wait() {
    let mut rig = Rig::serving(1 << 20);
    let set = |bytes| format!("set text {}", "x".repeat(bytes));
    let mut outcome = |number, line: &str| rig.turn(Time(0), &[rig.request(number, line)])[0].0;
    assert!(matches!(outcome(1, &set(2 << 20)), Outcome::Ran(_)));
    assert_eq!(outcome(2, &set(2 << 20)), Outcome::Deferred);
    let append = format!("append log {}", "x".repeat(10_000));
    let ran = (2..100)
        .take_while(|&number| outcome(number, &append) != Outcome::Busy(Busy::Uncommitted))
        .count();
    assert!((10..15).contains(&ran), "{ran}");
}

#[test]
fn a_disk_gets_time_for_a_burst_of_writes_before_it_counts_as_stalled() {
    let stalled_after_6_s = |bytes: usize| {
        let mut rig = Rig::serving(usize::MAX);
        rig.ask(1, &format!("set text {}", "x".repeat(bytes)));
        let mut sent = Vec::new();
        for number in 1..=60 {
            let now = Now { time: Time(0) + Duration::from_millis(100 * number), ..Now::default() };
            let grant = CoordinatorToNode::Grant(RenewalRequest {
                number,
                sent: now.time,
                is_urgent: false,
            });
            rig.worker.handle_event(now, Event::Received(rig.coordinator, grant.to_frame()));
            rig.worker.tick(now);
            sent.append(rig.worker.links().out(rig.coordinator));
        }
        let stall = |frame| match frame {
            Frame::Message(message) => match message.decode().unwrap() {
                NodeToCoordinator::ProgressReport(progress_report) => {
                    Some(progress_report.states.first()?.stalled_for.as_secs())
                }
                _ => None,
            },
            _ => None,
        };
        Frames(&sent).flatten().filter_map(stall).max()
    };
    assert_eq!([1 << 20, 22 << 20].map(stalled_after_6_s), [Some(5), Some(2)]);
}

#[test]
fn a_turn_ends_however_many_short_requests_it_brings() {
    let mut rig = Rig::serving(usize::MAX);
    rig.ask(1, &format!("sadd set {}", "a".repeat(10_000)));
    let frames: Vec<_> = (2..2000).map(|n| rig.request(n, "sscan set 0 match *b")).collect();
    let replies = rig.turn(Time(0), &frames);
    let ran =
        replies.iter().filter(|(outcome, _)| *outcome != Outcome::Busy(Busy::TurnSpent)).count();
    assert!((100..1000).contains(&ran), "{ran}");
}

#[test]
fn too_much_work_is_a_commands_own_error_and_a_retry_gets_the_same() {
    let mut rig = Rig::serving(usize::MAX);
    let push = format!("rpush {}{}", "k".repeat(100_000), " x".repeat(10_000));
    let first = rig.turn(Time(0), &[rig.request(1, &push)]);
    assert!(matches!(first[0].0, Outcome::Ran(_)) && is_error(&first[0].1, "ERR too much work"));
    assert_eq!(rig.turn(Time(0), &[rig.attempt(Attempt::Retry, 1, &push)]), first);
    assert_eq!(rig.ask(2, "dbsize"), Some(Reply::Int(0)));
}

#[test]
fn a_run_that_is_too_much_together_is_undone_whole() {
    let run = format!("incr coins{}", ";setrange text 67000000 x;del text".repeat(5));
    for attempt in [Attempt::First, Attempt::Again] {
        let mut rig = Rig::serving(usize::MAX);
        rig.has_token = false;
        let (outcome, _) = rig.turn(Time(0), &[rig.attempt(attempt, 1, &run)]).remove(0);
        assert_eq!(outcome, Outcome::Invalid, "its commands must not each get an error");
        // That tells a client that no other attempt can run either, even where it would fit.
        assert_eq!(rig.turn(Time(0), &[rig.request(1, "incr coins")])[0].0, Outcome::Invalid);
        assert_eq!(rig.ask(20, "dbsize"), Some(Reply::Int(0)));
    }
}

#[test]
fn neither_one_request_nor_one_turn_goes_far_past_the_memory_limit() {
    const LIMIT: usize = 8 << 20;
    let mut rig = Rig::serving(usize::MAX);
    rig.worker.limit_memory(Some(LIMIT));
    let huge = "setrange text 60000000 x";
    assert!(is_oom(rig.ask(1, huge)));
    let retried = rig.turn(Time(0), &[rig.attempt(Attempt::Retry, 1, huge)]);
    assert!(is_error(&retried[0].1, "OOM"), "a retry would wait for ever");

    let frames: Vec<_> =
        (2..500).map(|n| rig.request(n, &format!("setrange {n} 60000 x"))).collect();
    rig.turn(Time(0), &frames);
    let used = rig.worker.cx.shards.get(SHARD).unwrap().memory_bytes();
    assert!((LIMIT..LIMIT + (1 << 20)).contains(&used), "{used}");
    assert_eq!(rig.ask(500, "del 2 3"), Some(Reply::Int(2)));
}

#[test]
fn tokens_cannot_pile_up_receipts_past_the_memory_limit_with_writes_that_grow_no_data() {
    const MIB: usize = 1 << 20;
    let mut rig = Rig::serving(usize::MAX);
    rig.ask(1, &format!("setrange text {MIB} x"));
    rig.worker.limit_memory(Some(4 * MIB));
    let mut ask_as = |session, line: &str| {
        rig.session = SessionId(session);
        rig.ask(1, line).is_some_and(|reply| !is_oom(Some(reply)))
    };
    assert_eq!((2..100).filter(|&session| ask_as(session, "getex text")).count(), 3);
    assert!(ask_as(100, "get text"));

    rig.session = SessionId(2);
    assert!(is_oom(rig.ask(2, "incr coins")));
    rig.stamp.0 += 1;
    assert_eq!(rig.ask(3, "incr coins"), Some(Reply::Int(1)), "it has freed its own receipt");
}

#[test]
fn a_request_that_lost_the_race_for_a_full_shards_room_finds_some_after_the_next_commit() {
    let (mut rig, mut numbers) = (Rig::serving(10_000), 1..);
    let mut fill = |rig: &mut Rig, versions_waited| {
        rig.versions_waited = versions_waited;
        let write = |number: &u64| {
            rig.ask(*number, &format!("set {number} {}", "x".repeat(1000))).is_some()
        };
        numbers.by_ref().take_while(write).count()
    };
    let commit = |rig: &mut Rig, version| {
        rig.tell(rig.coordinator, CoordinatorToNode::Highest(WorldLine(1), Version(version + 1)));
        rig.worker.tick(Now::default());
        rig.view.frontier.cut[SHARD] = Version(version);
        rig.announce();
    };
    let room = fill(&mut rig, 0);
    commit(&mut rig, 1);
    assert_eq!((fill(&mut rig, 0), fill(&mut rig, 1)), (room, 0));
    commit(&mut rig, 2);
    let (newer, older) = (fill(&mut rig, 1), fill(&mut rig, 2));
    assert!(newer + older == room && older >= 4, "{newer} and {older} of {room}");
    commit(&mut rig, 3);
    assert!(fill(&mut rig, 0) < room);
    commit(&mut rig, 4);
    assert_eq!(fill(&mut rig, 0), room);
}

#[test]
fn a_full_shard_is_sealed_once_a_request_has_to_wait() {
    let mut rig = Rig::serving(1000);
    rig.ask(1, &format!("set text {}", "x".repeat(1000)));
    for _ in 0..3 {
        assert_eq!(rig.ask(2, "incr coins"), None);
        let open = rig.worker.cx.shards.get(SHARD).unwrap().versions.open();
        assert_eq!((open, rig.worker.cx.highest), (Version(2), Version(2)));
    }
}

#[test]
fn overdue_requests_may_pass_the_bound_but_not_by_much() {
    let mut rig = Rig::serving(1000);
    rig.versions_waited = Request::MAX_VERSIONS_WAITED;
    let write = |number| rig.ask(number, &format!("set {number} {}", "x".repeat(1000)));
    let ran = (1..100).map_while(write).count();
    assert!((50..70).contains(&ran), "{ran}");
}

#[test]
fn a_client_that_knows_a_gateways_id_leaves_no_receipt_in_its_name() {
    let mut rig = Rig::serving(usize::MAX);
    let write_as = |rig: &mut Rig, trust, line: &str| {
        rig.visitor = rig.worker.links().accept();
        rig.worker.handle_event(Now::default(), Event::Accepted(rig.visitor, trust));
        rig.tell(rig.visitor, ClientToWorker::Hello { client: ClientId(7), cluster: None });
        let (for_token, mut for_slot) = (rig.request(1, line), Vec::new());
        let Some(Ok(Frame::Request(request))) = Frames(&for_token).next() else { panic!() };
        Request { token: None, ..request }.encode(&mut for_slot);
        Reply::decode(&rig.turn(Time(0), &[for_slot])[0].1).unwrap().0
    };
    assert_eq!(write_as(&mut rig, Trust::Client, "incrby decoy 60"), Reply::Int(60));
    assert_eq!(write_as(&mut rig, Trust::Peer, "incrby gold 5"), Reply::Int(5));
    assert_eq!(write_as(&mut rig, Trust::Client, "incrby decoy 60"), Reply::Int(60), "a repeat");
}
