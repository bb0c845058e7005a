//! Replies that are large or many cost no connection, and take bounded memory.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};

use crate::rig::{OP_TIMEOUT_MS, Rig};

const MIB: usize = 1 << 20;

fn value(bytes: usize) -> Reply {
    Reply::Bulk(vec![b'x'; bytes])
}

/// Serves, commits and reads until `count` values like `large` have come, with no error among them.
/// The worker is never more than 64 MiB ahead of the client.
fn collect(rig: &mut Rig, id: ConnectionId, large: &Reply, count: usize) {
    let Reply::Bulk(bytes) = large else { unreachable!() };
    let (header, ran_before, mut heard) = (format!("${}", bytes.len()), rig.ran, 0);
    for _ in 0..4 * count {
        rig.serve_all(|_| Some(large));
        assert!(!rig.gateway.is_finished(id), "it was dropped");
        assert!((rig.ran - ran_before - heard) * bytes.len() <= 64 * MIB);
        rig.commit();
        rig.publish();
        rig.pass_ms(2);
        let lines = rig.read(id);
        assert!(!lines.iter().any(|line| line.starts_with('-')), "{lines:?}");
        heard += lines.iter().filter(|&line| *line == header).count();
    }
    assert_eq!((heard, rig.ran - ran_before), (count, count));
}

/// Small replies, after which the gateway asks for many at once.
fn warm_up(rig: &mut Rig, id: ConnectionId, pipeline: &str) {
    rig.send(id, pipeline);
    for _ in 0..20 {
        rig.serve_all(|_| Some(&Reply::Nil));
        rig.commit();
        rig.publish();
        rig.read(id);
    }
}

#[test]
fn every_value_that_a_pipeline_pops_is_delivered() {
    for (port, has_tokens) in [(Port::Fast, false), (Port::Durable, false), (Port::Fast, true)] {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        let command = |n: usize| {
            let prefix = format!("SESSION DO {} ", rig.new_token(id));
            format!("{}GETDEL {}", if has_tokens { &prefix } else { "" }, ["{a}", "{b}"][n % 2])
        };
        let pipeline = (0..400).map(command).collect::<Vec<_>>().join(";");
        (0..2).for_each(|_| warm_up(&mut rig, id, &pipeline));
        rig.send(id, &pipeline);
        collect(&mut rig, id, &value(MIB), 400);
    }
}

#[test]
fn a_run_that_is_sent_singly_waits_for_its_client_to_read() {
    for greeting in ["SESSION BEGIN", "PING"] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(Port::Session);
        rig.say(id, greeting);
        warm_up(&mut rig, id, &["GET {a}"; 21].join(";"));
        rig.send(id, &["GET {a}"; 64].join(";"));
        assert_eq!(rig.requests()[0].len(), 64);
        rig.respond(tidemark_proto::Outcome::Invalid, &Reply::Nil);
        collect(&mut rig, id, &value(8 * MIB), 64);
    }
}

#[test]
fn replies_that_wait_behind_a_stalled_shard_get_no_connection_dropped() {
    let (mut rig, large) = (Rig::new(), value(MIB / 4));
    let ids = [(); 60].map(|()| rig.connect_to(Port::Fast));
    ids.into_iter().for_each(|id| warm_up(&mut rig, id, &["GET {b}"; 48].join(";")));
    rig.ran = 0;
    rig.set_second_shard_serving(false);
    for id in ids {
        rig.send(id, &format!("INCR {{a}};{}", ["GET {b}"; 48].join(";")));
        rig.serve_all(|_| Some(&large));
    }
    assert!(ids.iter().all(|&id| !rig.gateway.is_finished(id)), "one was dropped");
    assert!((32..128).contains(&(rig.ran / 4)), "{} MiB is held", rig.ran / 4);
    rig.set_second_shard_serving(true);
    let mut heard = Vec::new();
    for _ in 0..100 {
        rig.serve_all(|name| Some(if name == "get" { &large } else { &Reply::Nil }));
        rig.pass_ms(5);
        heard.extend(ids.iter().flat_map(|&id| rig.read(id)));
    }
    assert_eq!(
        (heard.iter().filter(|&line| line == "$262144").count(), rig.ran),
        (60 * 48, 60 * 49)
    );
}

#[test]
fn clients_that_ask_for_much_and_read_nothing_do_not_occupy_a_worker() {
    let (mut rig, huge, modest) = (Rig::new(), value(60 * MIB), value(MIB));
    let reply = |name: &str| Some(if name == "mget" { &huge } else { &modest });
    let greedy = Port::ALL.repeat(4).into_iter().map(|port| rig.connect_to(port));
    let greedy: Vec<_> = greedy.collect();
    greedy.iter().for_each(|&id| rig.send(id, "MGET {a}"));
    rig.serve_all(reply);
    assert_eq!(rig.ran, 3, "only so many fit");

    let bystander = rig.connect();
    rig.send(bystander, "GET {a}");
    rig.serve_all(reply);
    assert_eq!(rig.read(bystander), ["$1048576"]);

    rig.commit();
    rig.publish();
    rig.pass_ms(OP_TIMEOUT_MS);
    greedy[3..].iter().for_each(|&id| assert_eq!(rig.read(id), ["-TRYAGAIN"]));
    assert!(greedy.iter().all(|&id| !rig.gateway.is_finished(id)));
}

#[test]
fn a_client_that_has_stopped_reading_goes_only_when_another_needs_its_room() {
    let (mut rig, huge) = (Rig::new(), value(100 * MIB));
    let (stopped, other) = (rig.connect(), rig.connect());
    rig.send(stopped, "GET {a}");
    rig.serve_all(|_| Some(&huge));
    rig.pass_ms(60_000);
    assert!(!rig.gateway.is_finished(stopped));

    rig.send(other, "GET {a}");
    rig.serve_all(|_| Some(&huge));
    assert!(rig.gateway.is_finished(stopped));
    rig.pass_ms(5);
    rig.serve_all(|_| Some(&huge));
    assert_eq!(rig.read(other), ["$104857600"]);
}

#[test]
fn a_client_that_has_written_keeps_its_connection_however_long_it_is_paused() {
    let huge = value(100 * MIB);
    let pipelines = [
        (Port::Fast, "GETDEL {a}"),
        (Port::Fast, "MULTI; GETDEL {a}; EXEC"),
        (Port::Session, "GETDEL {a}"),
        (Port::Session, "MULTI; GETDEL {a}; EXEC"),
        // A stock client would send the write again, though its reply has left.
        (Port::Session, "TTL {a}; TTL {a}; PERSIST {a}; GET {b}"),
    ];
    for (port, pipeline) in pipelines {
        let mut rig = Rig::new();
        let (paused, other) = (rig.connect_to(port), rig.connect());
        rig.send(paused, pipeline);
        let reply = |name: &str| Some(if name == "ttl" { &Reply::Nil } else { &huge });
        rig.serve_all(reply);
        rig.pass_ms(600_000);
        rig.send(other, "GET {a}");
        rig.serve_all(reply);
        rig.pass_ms(OP_TIMEOUT_MS);
        assert_eq!(rig.read(paused).pop().as_deref(), Some("$104857600"), "{pipeline}");
        assert_eq!(rig.read(other), ["-TRYAGAIN"]);
    }
}

#[test]
fn a_flood_of_small_unread_replies_is_bounded_and_drops_no_popped_value() {
    let (mut rig, large, small) = (Rig::new(), value(MIB), value(60 << 10));
    let popper = rig.connect_to(Port::Fast);
    rig.send(popper, "GETDEL {a}");
    rig.serve_all(|_| Some(&large));
    for _ in 0..10_500 {
        let id = rig.connect();
        rig.send(id, "GET {a}; GET {b}");
        rig.serve_all(|_| Some(&small));
    }
    assert!(rig.ran < 20_400, "{} replies are held", rig.ran);
    let bystander = rig.connect();
    rig.send(bystander, "INCR {a}");
    rig.serve();
    assert_eq!(rig.read(bystander), [":1"]);
    assert_eq!(rig.read(popper), ["$1048576"]);
}

#[test]
fn a_reset_ends_no_connection_before_its_replies_have_been_taken() {
    let mut rig = Rig::without_view(Some("sesame"));
    rig.publish();
    let id = rig.connect_stock(Port::Fast);
    rig.send(id, "AUTH sesame; GETDEL {a}; RESET");
    rig.respond(tidemark_proto::Outcome::Ran(tidemark_dpr::Version(1)), &value(50_000));
    rig.pass_ms(60_000);
    assert_eq!(rig.read(id), ["+OK", "$50000", "+RESET"]);
    rig.pass_ms(30_000);
    assert!(rig.gateway.is_finished(id), "it must still give the password");
}

/// Clients that each pop a value, which they have not read ten minutes later.
fn pause_writers(rig: &mut Rig) -> Vec<ConnectionId> {
    let mut paused = Vec::new();
    for (count, popped) in [(40, value(8 * MIB)), (300, value(200_000))] {
        for _ in 0..count {
            let id = rig.connect_to(Port::Fast);
            rig.send(id, "GETDEL {a}");
            rig.serve_all(|_| Some(&popped));
            paused.push(id);
        }
        // After a gap, such as an earlier call's ten minutes, a write first waits for a hang-up.
        for _ in 0..20 {
            rig.pass_ms(10);
            rig.serve_all(|_| Some(&popped));
        }
    }
    rig.pass_ms(600_000);
    paused
}

fn connect_and_write(rig: &mut Rig) -> ConnectionId {
    let id = rig.connect_to(Port::Fast);
    rig.send(id, "INCR {b}");
    rig.pass_ms(100);
    rig.serve();
    assert_eq!(rig.hear(id), ":1");
    id
}

#[test]
fn paused_writers_leave_room_for_a_client_that_only_reads() {
    let (mut rig, large) = (Rig::new(), value(2_000_000));
    (0..2).for_each(|_| _ = pause_writers(&mut rig));
    let reader = rig.connect_to(Port::Fast);
    rig.send(reader, "GET {b}");
    rig.serve_all(|_| Some(&large));
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.read(reader), ["$2000000"]);
}

/// What a writer gets for a read of 200 kB, after other writers have paused on so many occasions.
fn read_after_pauses(occasions: usize) -> Vec<String> {
    let (mut rig, modest) = (Rig::new(), value(200_000));
    (0..occasions).for_each(|_| _ = pause_writers(&mut rig));
    let bystander = connect_and_write(&mut rig);
    rig.send(bystander, "GET {b}");
    rig.serve_all(|_| Some(&modest));
    rig.pass_ms(OP_TIMEOUT_MS);
    rig.read(bystander)
}

#[test]
fn paused_writers_cost_a_bystander_nothing() {
    assert_eq!(read_after_pauses(1), ["$200000"]);
}

#[test]
#[should_panic(expected = "open bug E41:")]
fn nor_do_more_that_pause_while_the_first_are_still_there() {
    assert_eq!(read_after_pauses(2), ["$200000"], "open bug E41: its reply found no room");
}

/// What must hold in spite of E41. Each of those replies is the only copy of its value.
#[test]
fn paused_writers_keep_out_large_replies_until_they_read_and_lose_none_of_their_own() {
    let (mut rig, modest) = (Rig::new(), value(200_000));
    let paused = [pause_writers(&mut rig), pause_writers(&mut rig)].concat();
    let (popped, bystander) = (rig.ran, connect_and_write(&mut rig));
    let ask = |rig: &mut Rig, reply: &Reply| {
        rig.send(bystander, "GET {b}");
        rig.serve_all(|_| Some(reply));
        rig.pass_ms(OP_TIMEOUT_MS);
        rig.read(bystander)
    };
    assert_eq!(ask(&mut rig, &value(60_000)), ["$60000"]);
    assert_eq!(ask(&mut rig, &modest), ["-TRYAGAIN"]);

    let heard: Vec<_> = paused.into_iter().flat_map(|id| rig.read(id)).collect();
    let values = heard.iter().filter(|line| line.starts_with('$')).count();
    assert_eq!((heard.len(), values), (680, popped));
    assert_eq!(ask(&mut rig, &modest), ["$200000"]);
}
