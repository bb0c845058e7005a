//! A gateway that was paused or cut off.

use tidemark_gateway::{ConnectionId, Port};

use super::rig::Rig;

const LEASE_MS: u64 = 600;
const HANG_UP_DELAY_MS: u64 = 100;

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.set_lease_ms(LEASE_MS);
    rig
}

fn connect_cluster_client(rig: &mut Rig) -> ConnectionId {
    let id = rig.connect_to(Port::Fast);
    rig.gateway.speak_cluster(id, ([127, 0, 0, 1], 7006).into());
    id
}

fn lose_touch(rig: &mut Rig) {
    (0..12).for_each(|_| rig.pass_ms(LEASE_MS / 2));
}

fn regain_touch(rig: &mut Rig) {
    (0..2).for_each(|_| rig.confirm());
    rig.pass_ms(HANG_UP_DELAY_MS);
}

#[test]
fn a_write_that_waited_through_a_pause_runs_only_if_its_client_is_still_there() {
    let writes = ["SET a 1", "MULTI\nINCR a\nEXEC", "CHAIN 2 INCR a", "FLUSHALL", "BLPOP a 0"];
    for (port, write) in Port::ALL.into_iter().flat_map(|port| writes.map(|it| (port, it))) {
        for has_left in [false, true] {
            let mut rig = rig();
            let id = rig.connect_to(port);
            rig.suspend_ms(2 * LEASE_MS);
            // The end shows only when all that is before it has been read.
            for piece in [write, "PING", "PING"] {
                rig.gateway.handle_input(id, format!("{piece}\n").as_bytes());
                rig.turn();
            }
            if has_left {
                rig.gateway.handle_end(id);
            }
            regain_touch(&mut rig);
            assert_eq!(rig.requests().is_empty(), has_left, "{write} on {port:?}");
        }
    }
}

#[test]
fn a_write_that_had_started_is_not_sent_again_for_a_client_that_has_left() {
    for (port, has_left) in Port::ALL.into_iter().flat_map(|port| [(port, false), (port, true)]) {
        let mut rig = rig();
        let id = rig.connect_to(port);
        rig.send(id, "SET a 1");
        rig.send(id, "SET a 2");
        rig.suspend_ms(2 * LEASE_MS);
        rig.roll_back();
        rig.hand_view();
        rig.turn();
        if has_left {
            rig.gateway.handle_hang_up(id);
        }
        regain_touch(&mut rig);
        assert_eq!(rig.requests().len(), if has_left { 1 } else { 2 }, "{port:?}");
    }
}

#[test]
fn a_write_that_tcp_delivers_after_a_cut_is_dropped_but_a_later_connection_may_hang_up_early() {
    let mut rig = rig();
    let old = rig.connect_to(Port::Fast);
    lose_touch(&mut rig);
    for _ in 0..5 {
        regain_touch(&mut rig);
        rig.pass_ms(LEASE_MS / 2);
    }
    for (id, write) in [(old, "SET a 1"), (rig.connect_to(Port::Fast), "INCR b")] {
        rig.send(id, write);
        rig.pass_ms(40);
        rig.gateway.handle_hang_up(id);
    }
    regain_touch(&mut rig);
    assert_eq!(rig.requests(), [["incr"]]);
}

#[test]
fn a_long_pipeline_that_tcp_delivers_after_a_gap_is_read_to_its_end_before_it_writes() {
    for (port, has_left) in Port::ALL.into_iter().flat_map(|port| [(port, false), (port, true)]) {
        let mut rig = rig();
        let id = rig.connect_to(port);
        rig.suspend_ms(2 * LEASE_MS);
        for _ in 0..8 {
            assert!(rig.gateway.wants_input(id));
            rig.send(id, &format!("SET a {}", "x".repeat(50_000)));
            rig.confirm();
            rig.pass_ms(40);
        }
        if has_left {
            rig.gateway.handle_end(id);
        }
        (0..2).for_each(|_| regain_touch(&mut rig));
        assert_eq!(rig.requests().is_empty(), has_left, "{port:?}");
    }
}

#[test]
fn a_pop_whose_client_is_known_to_have_left_never_fetches() {
    let mut rig = Rig::new();
    let id = rig.connect_to(Port::Durable);
    rig.gateway.handle_hang_up(id);
    rig.send(id, "BLPOP jobs 0");
    assert!(rig.requests().is_empty() && rig.gateway.is_finished(id));
}

#[test]
fn a_gateway_that_is_out_of_touch_sends_only_cluster_clients_plain_commands_away() {
    let mut rig = rig();
    let (id, plain) = (connect_cluster_client(&mut rig), rig.connect_to(Port::Fast));
    let token = rig.new_token(id);
    lose_touch(&mut rig);
    assert_eq!(
        rig.say_codes(id, "CLUSTER SLOTS; GET a; CHAIN 2 INCR a; WAITAOF 1 0 0"),
        "-CLUSTERDOWN -CLUSTERDOWN -CLUSTERDOWN -ERR"
    );
    assert!(rig.say(id, "CLUSTER INFO").contains("cluster_state:fail"));
    assert_eq!(rig.say_codes(plain, "TIDEMARK SLOTS"), "-TRYAGAIN");
    rig.send(plain, "INCR a");
    rig.send(id, &format!("SESSION DO {token} DECR a"));
    rig.pass_ms(HANG_UP_DELAY_MS);
    assert_eq!(rig.requests(), [["decr"], ["incr"]]);
    (0..2).for_each(|_| rig.serve());
    rig.hear(id);
    regain_touch(&mut rig);
    rig.send(id, "GET a");
    assert_eq!(rig.requests(), [["get"]]);
}

#[test]
fn a_gateway_that_wakes_asks_before_it_sends_anyone_away() {
    let mut rig = rig();
    let id = connect_cluster_client(&mut rig);
    rig.suspend_ms(20 * LEASE_MS);
    assert!(rig.say(id, "GET a").is_empty() && rig.requests().is_empty());
    regain_touch(&mut rig);
    rig.pass_ms(5);
    assert_eq!(rig.requests(), [["get"]]);
}

#[test]
#[should_panic(expected = "open bug E500:")]
fn a_gateway_that_hears_its_cluster_between_short_pauses_sends_nobody_away() {
    let mut rig = rig();
    let id = connect_cluster_client(&mut rig);
    for _ in 0..6 {
        rig.pass_ms(LEASE_MS + 100);
        rig.confirm();
        rig.turn();
    }
    let reply = rig.say(id, "GET a");
    assert!(!reply.contains("CLUSTERDOWN"), "open bug E500: {reply}");
}

#[test]
fn a_watched_transaction_is_never_sent_away() {
    let mut rig = rig();
    let id = connect_cluster_client(&mut rig);
    rig.send(id, "WATCH a");
    rig.serve();
    rig.hear(id);
    lose_touch(&mut rig);
    rig.send(id, "MULTI; INCR a; EXEC");
    rig.pass_ms(HANG_UP_DELAY_MS);
    assert_eq!(rig.requests(), [["exec"]]);
}
