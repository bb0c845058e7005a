//! A client that is owed a reply hears something soon after the timeout, or it would give up and send
//! its commands again.

use tidemark_server::gateway::{ConnectionId, Port};
use tidemark_store::Reply;

use crate::rig::{OP_TIMEOUT_MS, Rig};

const STEP_MS: u64 = 50;
const GRACE_MS: u64 = OP_TIMEOUT_MS / 4;

/// Lets time pass until the client hears something, and returns when that was, and the first line.
/// `meanwhile` is given the time before each step.
fn first_heard(
    rig: &mut Rig,
    id: ConnectionId,
    mut meanwhile: impl FnMut(&mut Rig, u64),
) -> (u64, String) {
    for now_ms in (0..4 * OP_TIMEOUT_MS).step_by(STEP_MS as usize) {
        meanwhile(rig, now_ms);
        if let Some(line) = rig.read(id).into_iter().next() {
            return (now_ms, line);
        }
        rig.pass_ms(STEP_MS);
    }
    panic!("nothing came in four timeouts");
}

#[test]
fn a_rollback_gives_the_first_command_no_new_time_though_others_are_held_back() {
    let (mut rig, large) = (Rig::new(), Reply::Bulk(vec![b'x'; 1 << 20]));
    let id = rig.connect_to(Port::Durable);
    rig.send(id, &format!("INCR {{a}}{}", "; GET {b}".repeat(40)));
    rig.serve();
    let heard = first_heard(&mut rig, id, |rig, now_ms| {
        if now_ms == 2500 {
            rig.roll_back();
            rig.set_second_shard_serving(false);
        }
        rig.serve_all(|_| Some(&large));
    });
    assert_eq!(heard, (OP_TIMEOUT_MS, "-TRYAGAIN".into()));
}

#[test]
fn commands_that_were_held_back_have_their_whole_time_once_the_first_is_answered() {
    let (mut rig, large) = (Rig::new(), Reply::Bulk(vec![b'x'; 1 << 20]));
    let id = rig.connect_to(Port::Fast);
    rig.set_second_shard_serving(false);
    rig.send(id, &format!("INCR {{a}}{}", "; GET {b}".repeat(40)));
    rig.serve_all(|_| Some(&large));
    rig.pass_ms(OP_TIMEOUT_MS);
    let mut heard = rig.read(id);
    rig.pass_ms(OP_TIMEOUT_MS - STEP_MS);
    for _ in 0..10 {
        rig.serve_all(|_| Some(&large));
        heard.extend(rig.read(id));
    }
    assert_eq!(heard, [&["-TRYAGAIN"][..], &["$1048576"; 40]].concat());
}

#[test]
fn a_series_of_rollbacks_does_not_put_off_a_reply_without_end() {
    let mut rig = Rig::new();
    let id = rig.connect_to(Port::Durable);
    rig.send(id, "INCR {a}");
    let (at_ms, _) = first_heard(&mut rig, id, |rig, now_ms| {
        if now_ms % 400 == 0 {
            rig.serve_all(|_| Some(&Reply::Int(1)));
        } else if now_ms % 400 == 200 {
            rig.roll_back();
            rig.publish();
        }
    });
    assert!((OP_TIMEOUT_MS..=OP_TIMEOUT_MS + GRACE_MS).contains(&at_ms), "{at_ms} ms");
}

#[test]
fn a_wait_for_room_does_not_add_a_timeout_to_a_wait_for_the_shard() {
    for port in Port::ALL {
        let (mut rig, huge) = (Rig::new(), Reply::Bulk(vec![b'x'; 60 << 20]));
        for _ in 0..3 {
            let greedy = rig.connect();
            rig.send(greedy, "GET {a}");
            rig.serve_all(|_| Some(&huge));
        }
        let id = rig.connect_to(port);
        rig.send(id, "GET {a}");
        let heard = first_heard(&mut rig, id, |rig, now_ms| {
            rig.serve_all(|_| Some(&huge).filter(|_| now_ms >= 2900));
        });
        assert_eq!(heard, (2900 + GRACE_MS, "-TRYAGAIN".into()), "{port:?}");
    }
}

#[test]
fn a_reply_that_awaits_its_commit_does_not_also_wait_for_a_much_later_command() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "CLIENT SETINFO LIB-NAME stock");
    rig.send(id, "INCR {a}; INCR {b}");
    rig.serve();
    let heard = first_heard(&mut rig, id, |rig, now_ms| {
        if now_ms == 2800 {
            rig.send(id, "INCR {a}");
            rig.serve();
        }
    });
    assert_eq!(heard, (2800 + GRACE_MS, "-INDOUBT".into()));
}

#[test]
fn a_late_reply_that_has_waited_for_later_commands_gets_no_more_time_for_its_commit() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "CLIENT SETINFO LIB-NAME stock");
    rig.send(id, "INCR {a}; INCR {b}; INCR {a}");
    let heard = first_heard(&mut rig, id, |rig, now_ms| {
        if now_ms == 2900 || now_ms == 3600 {
            rig.serve();
        }
    });
    assert_eq!((heard, rig.ran), ((2900 + 2 * GRACE_MS, "-INDOUBT".into()), 2));
}

#[test]
fn a_cluster_wide_command_keeps_no_earlier_reply_past_its_last_moment() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "CLIENT SETINFO LIB-NAME stock");
    rig.send(id, "INCR {a}; GET {b}; DBSIZE");
    let heard = first_heard(&mut rig, id, |rig, now_ms| {
        if [0, 2900, 3600].contains(&now_ms) {
            rig.serve();
        }
        if now_ms == 3600 {
            rig.commit();
            rig.publish();
        }
    });
    assert_eq!((heard, rig.ran), ((OP_TIMEOUT_MS + GRACE_MS, ":1".into()), 3));
}

#[test]
#[should_panic(expected = "open bug B36:")]
fn a_cluster_wide_command_at_the_front_lets_no_write_run_unanswered_for_five_seconds() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.say(id, "CLIENT SETINFO LIB-NAME stock");
    rig.send(id, "DBSIZE; INCR {a}");
    let (heard_ms, _) = first_heard(&mut rig, id, |rig, now_ms| {
        if [2900, 3600, 4300].contains(&now_ms) {
            rig.serve();
        }
    });
    assert!(heard_ms < 5000 || rig.ran < 3, "open bug B36: nothing came for {heard_ms} ms");
}

#[test]
fn a_series_of_rollbacks_does_not_put_off_a_command_for_several_shards_without_end() {
    for command in ["MSET {a} 1 {b} 1", "DEL {a} {b}", "MGET {a} {b}", "FLUSHALL", "RANDOMKEY"] {
        let mut rig = Rig::new();
        let id = rig.connect_to(Port::Durable);
        rig.send(id, command);
        let (at_ms, _) = first_heard(&mut rig, id, |rig, now_ms| {
            if now_ms % 400 == 0 {
                rig.serve_all(|_| Some(&Reply::Int(1)));
            } else if now_ms % 400 == 200 {
                rig.roll_back();
                rig.publish();
            }
        });
        let in_time = OP_TIMEOUT_MS..=OP_TIMEOUT_MS + GRACE_MS;
        assert!(in_time.contains(&at_ms), "{command}: {at_ms} ms");
    }
}
