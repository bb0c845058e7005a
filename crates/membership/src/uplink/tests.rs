//! Which ways a worker takes to the coordinators, and when it gives one up.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Action, Event, Links, WorkerId};

use super::Uplink;
use super::route::{Route, Way};
use crate::Heartbeats;

#[test]
fn a_workers_links_take_different_relays_whichever_of_them_have_been_made_again() {
    let mut links = Links::default();
    let addresses = |ports: std::ops::Range<u16>| ports.map(|port| ([10, 0, 0, 1], port).into());
    let mut uplink =
        Uplink::new(&addresses(1..4).collect::<Vec<_>>(), addresses(10..15).collect(), None);
    for (step, broken) in (0..).zip([0, 0, 1, 2, 2, 0, 1, 1, 1, 2]) {
        let now = Time(step * 25_000_000);
        uplink.tick(now, None, false, &mut links);
        let [a, b, c] = [0, 1, 2].map(|rank| uplink.routes[rank].dialled.port());
        assert!(a.min(b).min(c) >= 10 && a != b && b != c && a != c, "{a} {b} {c}");
        uplink.routes.iter_mut().for_each(Route::handle_relaying);
        uplink.routes.iter_mut().for_each(|route| route.handle_echo(now));
        uplink.close(now, uplink.routes[broken].link.unwrap(), &mut links);
    }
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
    let worker = WorkerId { node: NodeId(0), index: 0 };
    let coordinators = [([127, 0, 0, 1], 1).into()];
    let mut heartbeats = Heartbeats::new(worker, &coordinators, &[], Duration::from_millis(600));
    let mut dials = 0;
    for _ in 0..1000 {
        heartbeats.tick(heartbeats.next_deadline());
        while let Some(Action::Connect(link, _)) = heartbeats.links().poll_action() {
            dials += 1;
            if dials > 1 {
                heartbeats.handle_event(Time(0), &Event::Closed(link));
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
        route.link = Some(Links::default().connect(route.dialled));
        if is_answered {
            route.handle_relaying();
        }
        let is_left_at =
            |ms| route.take_stale(Time(0) + Duration::from_millis(ms), true, true).is_some();
        assert_eq!([500, 1000].map(is_left_at), [false, !is_answered]);
    }
}
