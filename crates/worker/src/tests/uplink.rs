//! How soon a worker dials, and asks for a lease.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::{ClusterId, Frontier, Incarnation, NodeId, Now, Time, WorldLine};
use tidemark_proto::{
    Action, Change, CoordinatorToNode, Event, Feed, Frame, Frames, Layout, Link, Member, Message,
    Node, NodeToCoordinator, ProgressReport, Revision, Settings, Step, TokenKey, View, WorkerId,
};

use crate::{Tuning, Worker, WorkerConfig};

fn address(port: u16) -> SocketAddr {
    ([10, 0, 0, 1], port).into()
}

fn new_worker(coordinators: u16, relays: &[SocketAddr]) -> Worker {
    let config = WorkerConfig {
        cluster_name: String::new(),
        worker: WorkerId { node: NodeId(0), index: 0 },
        member: Member { address: address(100), incarnation: Incarnation(1) },
        node_workers: 1,
        zone: None,
        supervisor: Incarnation(0),
        dead: Vec::new(),
        coordinators: (0..coordinators).map(address).collect(),
        relays: relays.to_vec(),
        on_disk: Vec::new(),
        disk: Default::default(),
        mark: None,
        tuning: Tuning::default(),
    };
    Worker::new(config, Now::default())
}

fn view_without_members() -> CoordinatorToNode {
    let (lease, node) = (Duration::from_secs(1), Node { workers: vec![None], is_draining: false });
    CoordinatorToNode::Feed(Feed::Whole(Box::new(View {
        revision: Revision(1),
        cluster: ClusterId(1),
        token_key: TokenKey([9; 32]),
        settings: Settings { shards: 0, copies: 1, max_loss: lease, session_ttl: lease, lease },
        layout: Layout { founders: 1, nodes: [(NodeId(0), node)].into(), shards: Vec::new() },
        frontier: Frontier::new(0),
        restore: None,
        restored: None,
        masters: Default::default(),
        in_one_zone: Default::default(),
        archives: Vec::new(),
        streams: Default::default(),
        zones: Default::default(),
        eras: Default::default(),
        uptime: Default::default(),
    })))
}

/// The links that the worker has opened since the last call, each with its address.
fn dials(worker: &mut Worker) -> Vec<(Link, SocketAddr)> {
    let dial =
        |action| if let Action::Connect(link, to) = action { Some((link, to)) } else { None };
    std::iter::from_fn(|| worker.links().poll_action()).filter_map(dial).collect()
}

fn lease_requests(worker: &mut Worker, link: Link) -> usize {
    let asks = |frame: &Frame| matches!(frame, Frame::Message(it) if matches!(it.decode().unwrap(), NodeToCoordinator::ProgressReport(ProgressReport { renewal: Some(_), .. })));
    Frames(worker.links().out(link)).map(Result::unwrap).filter(asks).count()
}

#[test]
fn a_worker_asks_for_a_lease_as_soon_as_it_is_admitted() {
    let (mut worker, now) = (new_worker(1, &[]), Now::default());
    worker.tick(now);
    let link = dials(&mut worker)[0].0;
    worker
        .handle_event(now, Event::Received(link, CoordinatorToNode::Lead(Revision(1)).to_frame()));
    worker.handle_event(now, Event::Received(link, view_without_members().to_frame()));
    worker.tick(now);
    assert_eq!(lease_requests(&mut worker, link), 1);

    let node = Node { workers: vec![Some(worker.cx.config.member)], is_draining: false };
    let (changes, fenced) = (vec![Change::Node(NodeId(0), node)], WorldLine(1));
    let step = Feed::Step(Step { revision: Revision(2), changes, fenced });
    worker.handle_event(now, Event::Received(link, CoordinatorToNode::Feed(step).to_frame()));
    worker.tick(now);
    assert_eq!(lease_requests(&mut worker, link), 2);
}

#[test]
fn a_stopping_worker_that_has_no_leader_passes_over_the_relays() {
    let mut worker = new_worker(1, &[address(10)]);
    worker.tick(Now::default());
    assert!(matches!(dials(&mut worker)[..], [(_, to)] if to == address(10)));
    worker.stop(Now::default());
    worker.tick(Now::default());
    assert!(matches!(dials(&mut worker)[..], [(_, to)] if to == address(0)));
}

#[test]
fn a_link_on_which_no_leader_speaks_is_made_again_within_a_lease_and_then_less_often() {
    let mut worker = new_worker(1, &[]);
    let dials_at = |ms: &u64| {
        worker.tick(Now { time: Time(ms * 1_000_000), ..Now::default() });
        !dials(&mut worker).is_empty()
    };
    assert_eq!((0..2000).filter(dials_at).collect::<Vec<_>>(), [0, 100, 300, 700, 1500]);
}

#[test]
fn another_clusters_coordinator_ends_only_a_worker_that_no_other_has_taken() {
    let exits_within = |coordinators: u16, is_taken: bool, seconds: u64| {
        let (mut worker, now) = (new_worker(coordinators, &[]), Now::default());
        worker.tick(now);
        let links: Vec<_> = dials(&mut worker).into_iter().map(|(link, _)| link).collect();
        worker.handle_event(
            now,
            Event::Received(
                links[0],
                CoordinatorToNode::Foreign("it is another's".into()).to_frame(),
            ),
        );
        if is_taken {
            worker.handle_event(
                now,
                Event::Received(links[1], CoordinatorToNode::Lead(Revision(1)).to_frame()),
            );
            worker.handle_event(now, Event::Received(links[1], view_without_members().to_frame()));
        }
        for second in 1..=seconds {
            worker.tick(Now { time: now.time + Duration::from_secs(second), ..now });
        }
        worker.exit().is_some()
    };
    assert!(!exits_within(3, true, 10));
    assert!(!exits_within(3, false, 1) && exits_within(3, false, 3));
    assert!(exits_within(1, false, 0));
}
