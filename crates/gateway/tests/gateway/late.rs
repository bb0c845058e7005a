//! Writes that a worker finds late, with no gap at the gateway.

use tidemark_command::Reply;
use tidemark_gateway::Port;
use tidemark_proto::Outcome;

use super::rig::Rig;

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.set_lease_ms(600);
    rig
}

fn pass_in_touch(rig: &mut Rig, ms: u64) {
    for _ in 0..ms / 50 {
        rig.pass_ms(50);
        rig.confirm();
    }
}

/// Returns whether the only request is sent again.
fn is_sent_again_if_late(rig: &mut Rig) -> bool {
    rig.deliver_lateness();
    rig.settle();
    rig.has_requests()
}

#[test]
fn a_late_write_is_sent_again_until_a_lease_after_its_client_was_last_seen() {
    let writes = ["SET a 1", "MULTI;INCR a;EXEC", "CHAIN 2 INCR a", "BLPOP a 0"];
    for (port, write) in Port::ALL.into_iter().flat_map(|port| writes.map(|it| (port, it))) {
        for has_left in [false, true] {
            let mut rig = rig();
            let id = rig.connect_to(port);
            rig.send(id, write);
            if has_left {
                rig.gateway.handle_end(id);
            }
            pass_in_touch(&mut rig, 700);
            assert_eq!(is_sent_again_if_late(&mut rig), !has_left, "{write} on {port:?}");
        }
    }
}

#[test]
fn a_client_that_has_only_stopped_sending_is_seen_by_the_replies_that_it_takes() {
    for (wait_ms, ran) in [(300, 8), (700, 1)] {
        let mut rig = rig();
        let id = rig.connect();
        rig.send(id, &["INCR {a}", "INCR {b}"].repeat(4).join(";"));
        rig.gateway.handle_end(id);
        while rig.has_requests() {
            pass_in_touch(&mut rig, wait_ms);
            rig.serve();
            pass_in_touch(&mut rig, 50);
            rig.hear(id);
        }
        assert_eq!(rig.ran, ran);
    }
}

#[test]
fn an_order_is_as_old_as_its_bytes_whatever_it_has_waited_for() {
    for (has_token, wait_ms) in [false, true].into_iter().flat_map(|it| [(it, 3500), (it, 4500)]) {
        let mut rig = rig();
        let id = rig.connect_to(Port::Fast);
        let head = if has_token { format!("SESSION DO {} ", rig.new_token(id)) } else { "".into() };
        rig.send(
            id,
            &format!("BLPOP jobs {};{head}CHAIN ONCE order 8 2 INCR a", wait_ms as f64 / 1e3),
        );
        rig.respond(Outcome::Blocked { was_first: true }, &Reply::Nil);
        pass_in_touch(&mut rig, wait_ms + 50);
        rig.respond(Outcome::Ran(rig.open_version()), &Reply::NilArray);
        rig.commit();
        rig.publish();
        assert_eq!(rig.requests(), [["chain"]]);
        assert_eq!(is_sent_again_if_late(&mut rig), wait_ms < 4000, "{head}");
    }
}

#[test]
fn an_order_in_a_socket_that_is_never_empty_is_dated_by_counts_until_its_reading_stalls() {
    // The socket's count, the time between two reads, and whether an order that follows for 5 s is still fresh.
    for (unread, every_ms, is_fresh) in [(10, 250, true), (1000, 250, false), (0, 1250, false)] {
        let mut rig = rig();
        let id = rig.connect_to(Port::Fast);
        for _ in 0..5000 / every_ms {
            rig.gateway.handle_some_input(id, b"PING\n");
            rig.gateway.handle_input_left(id, || Some(unread));
            pass_in_touch(&mut rig, every_ms);
            rig.hear(id);
        }
        rig.send(id, "CHAIN ONCE order 8 2 INCR a");
        assert_eq!(rig.requests(), [["chain"]]);
        assert_eq!(is_sent_again_if_late(&mut rig), is_fresh, "{unread} {every_ms}");
    }
}
