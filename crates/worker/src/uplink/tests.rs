//! How soon a worker dials, and asks for a lease.

use tidemark_dpr::{ClusterId, Frontier, Incarnation, NodeId, WorldLine};
use tidemark_membership::Heartbeats;
use tidemark_proto::{
    Action, Change, Event, Layout, Member, Node, Settings, Step, TokenKey, View, WorkerId,
};

use super::*;
use crate::{Tuning, WorkerConfig};

fn new_worker() -> Worker {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    let config = WorkerConfig {
        worker: WorkerId { node: NodeId(0), index: 0 },
        member: Member { address, incarnation: Incarnation(1) },
        node_workers: 1,
        supervisor: Incarnation(0),
        dead: Vec::new(),
        coordinators: vec![address],
        relays: Vec::new(),
        on_disk: Vec::new(),
        disk: Default::default(),
        mark: None,
        tuning: Tuning::default(),
    };
    Worker::new(config, Now::default())
}

fn view_without_members() -> Message {
    let (lease, node) = (Duration::from_secs(1), Node { workers: vec![None], is_draining: false });
    Message::Feed(Feed::Whole(Box::new(View {
        revision: Revision(1),
        cluster: ClusterId(1),
        token_key: TokenKey([9; 32]),
        settings: Settings { shards: 0, copies: 1, max_loss: lease, session_ttl: lease, lease },
        layout: Layout { founders: 1, nodes: [(NodeId(0), node)].into(), shards: Vec::new() },
        frontier: Frontier::new(0),
        restore: None,
        restored: None,
        eras: Default::default(),
    })))
}

#[test]
fn a_worker_asks_for_a_lease_as_soon_as_it_is_admitted() {
    let (mut worker, now) = (new_worker(), Now::default());
    worker.tick(now);
    let link = worker.uplink.routes[0].link.unwrap();
    worker.handle_coordinator(now, link, Message::Lead(Revision(1)));
    worker.handle_coordinator(now, link, view_without_members());
    worker.tick(now);
    assert_eq!(worker.uplink.next_renewal, 1);

    let node = Node { workers: vec![Some(worker.config.member)], is_draining: false };
    let (changes, fenced) = (vec![Change::Node(NodeId(0), node)], WorldLine(1));
    let step = Feed::Step(Step { revision: Revision(2), changes, fenced });
    worker.handle_coordinator(now, link, Message::Feed(step));
    worker.tick(now);
    assert_eq!(worker.uplink.next_renewal, 2);
}

#[test]
fn a_workers_links_take_different_relays_whichever_of_them_have_been_made_again() {
    let mut worker = new_worker();
    let addresses = |ports: std::ops::Range<u16>| ports.map(|port| ([10, 0, 0, 1], port).into());
    worker.uplink = Uplink::new(&addresses(1..4).collect::<Vec<_>>());
    worker.config.relays = addresses(10..15).collect();
    for (step, broken) in (0..).zip([0, 0, 1, 2, 2, 0, 1, 1, 1, 2]) {
        let now = Time(step * 25_000_000);
        worker.connect_to_coordinators(now);
        let [a, b, c] = [0, 1, 2].map(|rank| worker.uplink.routes[rank].dialled.port());
        assert!(a.min(b).min(c) >= 10 && a != b && b != c && a != c, "{a} {b} {c}");
        worker.uplink.routes.iter_mut().for_each(Route::handle_relaying);
        worker.uplink.routes.iter_mut().for_each(|route| route.handle_echo(now));
        worker.close(now, worker.uplink.routes[broken].link.unwrap());
    }
}

#[test]
fn a_stopping_worker_that_has_no_leader_passes_over_the_relays() {
    let mut worker = new_worker();
    worker.config.relays = vec![([10, 0, 0, 1], 10).into()];
    worker.connect_to_coordinators(Time(0));
    assert_eq!(worker.uplink.routes[0].dialled, worker.config.relays[0]);
    worker.stop(Now::default());
    worker.connect_to_coordinators(Time(0));
    assert_eq!(worker.uplink.routes[0].dialled, worker.config.coordinators[0]);
}

#[test]
fn a_link_on_which_no_leader_speaks_is_made_again_within_a_lease_and_then_less_often() {
    let mut worker = new_worker();
    let dials = |ms: &u64| {
        worker.tick(Now { time: Time(ms * 1_000_000), ..Now::default() });
        let actions = std::iter::from_fn(|| worker.links().poll_action());
        actions.filter(|action| matches!(action, Action::Connect(..))).count() > 0
    };
    assert_eq!((0..2000).filter(dials).collect::<Vec<_>>(), [0, 100, 300, 700, 1500]);
}

#[test]
fn a_direct_link_that_fails_is_not_made_again_on_an_old_probes_word() {
    let relays = [10, 11, 12].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let (mut route, now) = (Route::new(([127, 0, 0, 1], 1).into()), Time(0));
    let mut next_way = |probes_echoes| {
        route.dial(now, &relays, &[]);
        match route.way {
            Way::Relayed => route.handle_relaying(),
            Way::Probe => (0..probes_echoes).for_each(|_| route.handle_echo(now)),
            Way::Direct => {}
        }
        route.handle_closed(now);
        route.way
    };
    assert!((0..10).any(|_| next_way(8) == Way::Direct));
    assert!((0..100).all(|_| next_way(0) != Way::Direct));
}

#[test]
fn a_heartbeat_dials_ever_fewer_spares_to_a_coordinator_that_is_stalled() {
    let WorkerConfig { worker, coordinators, .. } = new_worker().config;
    let mut heartbeats = Heartbeats::new(worker, &coordinators, &[], Duration::from_millis(600));
    let mut dials = 0;
    for _ in 0..1000 {
        heartbeats.tick(heartbeats.next_deadline());
        while let Some(Action::Connect(link, _)) = heartbeats.links().poll_action() {
            dials += 1;
            if dials > 1 {
                heartbeats.handle_event(&Event::Closed(link));
            }
        }
    }
    assert!((3..12).contains(&dials), "{dials}");
}

#[test]
fn a_link_to_a_standby_does_not_wait_at_a_dead_relay_until_it_is_needed() {
    let relays = [10, 11, 12].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    for is_answered in [false, true] {
        let mut route = Route::new(([127, 0, 0, 1], 1).into());
        route.dial(Time(0), &relays, &[]);
        route.link = Some(new_worker().connect(route.dialled));
        if is_answered {
            route.handle_relaying();
        }
        let is_left_at =
            |ms| route.take_stale(Time(0) + Duration::from_millis(ms), true, true).is_some();
        assert_eq!([500, 1000].map(is_left_at), [false, !is_answered]);
    }
}

#[test]
fn another_clusters_coordinator_ends_only_a_worker_that_no_other_has_taken() {
    let exits_within = |coordinators: u16, is_taken: bool, seconds: u64| {
        let (mut worker, now) = (new_worker(), Now::default());
        let addresses: Vec<_> =
            (0..coordinators).map(|port| ([10, 0, 0, 1], port).into()).collect();
        worker.uplink = Uplink::new(&addresses);
        worker.tick(now);
        let links: Vec<_> = worker.uplink.routes.iter().filter_map(|route| route.link).collect();
        worker.handle_coordinator(now, links[0], Message::Foreign("it is another's".into()));
        if is_taken {
            worker.handle_coordinator(now, links[1], Message::Lead(Revision(1)));
            worker.handle_coordinator(now, links[1], view_without_members());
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
