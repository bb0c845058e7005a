//! A client that is owed a reply hears something soon after the timeout, or it would give up and send
//! its commands again.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::rig::{OP_TIMEOUT_MS, Rig};

const STEP_MS: u64 = 50;
const GRACE_MS: u64 = OP_TIMEOUT_MS / 4;
const MAX_SILENCE_MS: u64 = OP_TIMEOUT_MS + 2 * GRACE_MS;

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
    rig.shows_refused = true;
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
    assert_eq!(heard, (OP_TIMEOUT_MS, "-REFUSED".into()));
}

#[test]
fn commands_that_were_held_back_have_their_whole_time_once_the_first_is_answered() {
    let (mut rig, large) = (Rig::new(), Reply::Bulk(vec![b'x'; 1 << 20]));
    rig.shows_refused = true;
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
    assert_eq!(heard, [&["-REFUSED"][..], &["$1048576"; 40]].concat());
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
    let id = rig.connect_stock(Port::Session);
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
    let id = rig.connect_stock(Port::Session);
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
    let id = rig.connect_stock(Port::Session);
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
fn a_cluster_wide_command_at_the_front_lets_no_write_run_unanswered_for_five_seconds() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.send(id, "DBSIZE; INCR {a}");
    let (heard_ms, _) = first_heard(&mut rig, id, |rig, now_ms| {
        if [2900, 3600, 4300].contains(&now_ms) {
            rig.serve();
        }
    });
    assert!(heard_ms < 5000 || rig.ran < 3, "nothing came for {heard_ms} ms");
}

fn serve_and_commit(rig: &mut Rig) {
    rig.serve();
    rig.commit();
    rig.publish();
}

/// Makes a cluster-wide command take 5 s, though none of its requests times out. Each of the two
/// shards first says that its reply is too long.
fn sweep_slowly(rig: &mut Rig, now_ms: u64) {
    match now_ms {
        2900 | 4300 => rig.respond(Outcome::TooLong(1 << 20), &Reply::Int(1)),
        3600 | 5000 => serve_and_commit(rig),
        _ => {}
    }
}

#[test]
fn a_long_cluster_wide_command_is_answered_but_no_write_behind_it_runs() {
    for (behind, codes) in [
        ("INCR {a}; INCR {b}", ":2 -REFUSED -INDOUBT"),
        ("MULTI; INCR {a}; EXEC", ":2 +OK +QUEUED -REFUSED"),
        ("FLUSHALL", ":2 -REFUSED"),
        ("GET {a}; GET {a}; INCR {a}", ":2 :1 :1 -REFUSED"),
    ] {
        let mut rig = Rig::new();
        rig.shows_refused = true;
        let id = rig.connect_stock(Port::Session);
        rig.send(id, &format!("DBSIZE; {behind}"));
        for now_ms in (STEP_MS..=5000).step_by(STEP_MS as usize) {
            rig.pass_ms(STEP_MS);
            sweep_slowly(&mut rig, now_ms);
        }
        while let Some(request) = rig.requests().first() {
            assert_eq!(request, &["get"], "{behind}");
            serve_and_commit(&mut rig);
        }
        assert_eq!(rig.hear_codes(id), codes);
        rig.send(id, "SESSION RESET; INCR {a}");
        assert_eq!(rig.requests(), [["incr"]]);
    }
}

#[test]
fn a_long_cluster_wide_command_that_is_sent_alone_has_no_limit() {
    let large = format!("SET {{a}} {}", "x".repeat(2000));
    for (before, pause_ms) in [("INCR {a}", 0), (&*large, OP_TIMEOUT_MS + STEP_MS)] {
        for (command, reply) in [("DBSIZE", ":2"), ("FLUSHALL", ":1")] {
            let mut rig = Rig::new();
            let id = rig.connect_stock(Port::Session);
            rig.send(id, before);
            serve_and_commit(&mut rig);
            assert_eq!(rig.hear(id), ":1");
            rig.pass_ms(pause_ms);
            rig.send(id, command);
            assert_eq!(first_heard(&mut rig, id, sweep_slowly), (5000, reply.into()));
            rig.send(id, "INCR {a}");
            assert_eq!(rig.requests(), [["incr"]]);
        }
    }
}

#[test]
fn a_client_that_is_no_library_may_write_behind_a_long_cluster_wide_command() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.send(id, "INCR {a}; DBSIZE; INCR {a}");
    rig.serve();
    rig.pass_ms(5);
    assert_eq!(rig.hear(id), ":1");
    assert_eq!(first_heard(&mut rig, id, sweep_slowly), (5000, ":2".into()));
    assert_eq!(rig.requests(), [["incr"]]);
}

#[test]
fn a_cluster_wide_command_ends_in_time_behind_a_write_that_is_already_answered() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.send(id, "INCR {a}; SESSION INFO; DBSIZE");
    serve_and_commit(&mut rig);
    assert_eq!(rig.read(id)[0], ":1");
    assert_eq!(first_heard(&mut rig, id, sweep_slowly).0, MAX_SILENCE_MS);
}

#[test]
fn a_cluster_wide_command_ends_in_time_behind_a_flush() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.send(id, "FLUSHALL; SESSION INFO; DBSIZE");
    rig.serve();
    serve_and_commit(&mut rig);
    assert_eq!(rig.read(id)[0], ":1");
    assert_eq!(first_heard(&mut rig, id, sweep_slowly).0, MAX_SILENCE_MS);
}

#[test]
fn a_large_pipeline_is_still_one_if_its_start_is_answered_before_its_end_comes() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.send(id, &format!("APPEND {{a}} {}", "x".repeat(2000)));
    serve_and_commit(&mut rig);
    assert_eq!(rig.hear(id), ":1");
    rig.pass_ms(200);
    rig.send(id, "DBSIZE");
    assert_eq!(first_heard(&mut rig, id, sweep_slowly).0, MAX_SILENCE_MS);
}

#[test]
fn a_flush_goes_no_further_once_its_library_has_given_up() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.send(id, "FLUSHALL");
    for (ms, bytes) in [(2900, 1 << 20), (700, 2 << 20), (700, 4 << 20)] {
        rig.pass_ms(ms);
        rig.respond(Outcome::TooLong(bytes), &Reply::Int(1));
    }
    rig.pass_ms(700);
    rig.gateway.handle_end(id);
    rig.serve();
    assert!(rig.requests().is_empty(), "it could empty a shard after its repeat was confirmed");
}

#[test]
fn a_second_request_for_a_long_reply_and_the_wait_for_its_commit_end_in_time() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.send(id, "LPOP {a}");
    let heard = first_heard(&mut rig, id, |rig, now_ms| match now_ms {
        2900 => rig.respond(Outcome::TooLong(1 << 20), &Reply::Int(1)),
        3600 => rig.respond(Outcome::TooLong(2 << 20), &Reply::Int(1)),
        4300 => rig.serve(),
        _ => {}
    });
    assert_eq!(heard, (MAX_SILENCE_MS, "-INDOUBT".into()));
}

#[test]
fn a_reply_that_keeps_growing_does_not_keep_a_library_waiting_behind_its_write() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        let token = rig.new_token(id);
        rig.send(id, &format!("INCR {{a}}; SESSION DO {token} GET {{a}}"));
        serve_and_commit(&mut rig);
        assert_eq!(rig.hear(id), ":1");
        let (at_ms, _) = first_heard(&mut rig, id, |rig, now_ms| {
            if now_ms % 700 == 0 {
                rig.respond(Outcome::TooLong((1 << 20) + 1000 * now_ms as u32), &Reply::Int(1));
            }
        });
        assert_eq!(at_ms, MAX_SILENCE_MS, "{port:?}");
    }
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

/// A wait for a token whose write is not committed.
fn long_wait(rig: &mut Rig, id: ConnectionId) -> String {
    let token = rig.new_token(id);
    format!("SESSION WAIT 20000 {}", rig.run(id, &token, "INCR {a}"))
}

#[test]
fn a_wait_ends_in_time_if_its_pipeline_has_written() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Fast);
    let wait = long_wait(&mut rig, id);
    rig.send(id, &format!("INCR {{b}}; {wait}"));
    rig.serve();
    assert_eq!(rig.hear(id), ":1");
    assert_eq!(first_heard(&mut rig, id, |_, _| {}), (MAX_SILENCE_MS, "-TRYAGAIN".into()));
}

#[test]
fn a_wait_ends_in_time_if_a_short_piece_has_written_just_before_its_long_one() {
    for (pause_ms, expected) in [(0, "-TRYAGAIN"), (OP_TIMEOUT_MS + 1, ":1")] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(Port::Fast);
        let wait = long_wait(&mut rig, id);
        rig.send(id, "INCR {a}");
        rig.serve();
        assert_eq!(rig.hear(id), ":1");
        rig.pass_ms(pause_ms);
        rig.send(id, &format!("GET {{a}}{}; {wait}", "x".repeat(6001)));
        rig.serve();
        rig.hear(id);
        let (_, heard) = first_heard(&mut rig, id, |rig, now_ms| {
            if now_ms == 6000 {
                rig.commit();
                rig.publish();
            }
        });
        assert_eq!(heard, expected);
    }
}

#[test]
fn a_long_wait_at_the_front_is_answered_but_no_write_that_waited_with_it_runs() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        rig.shows_refused = true;
        let id = rig.connect_stock(port);
        let token = rig.new_token(id);
        let token = rig.run(id, &token, "INCR {a}");
        rig.send(id, &format!("SESSION WAIT 9000 {token}; INCR {{b}}"));
        rig.pass_ms(6000);
        rig.commit();
        rig.publish();
        assert!(rig.requests().is_empty(), "{port:?}");
        assert_eq!(rig.hear_codes(id), ":1 -REFUSED", "{port:?}");
    }
}

#[test]
fn a_wait_that_is_sent_alone_has_no_limit() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Fast);
    let wait = long_wait(&mut rig, id);
    rig.send(id, "INCR {a}");
    rig.serve();
    rig.hear(id);
    rig.send(id, &wait);
    let heard = first_heard(&mut rig, id, |rig, now_ms| {
        if now_ms == 9000 {
            rig.commit();
            rig.publish();
        }
    });
    assert_eq!(heard, (9000, ":1".into()));
}

/// The first reply to a wait that comes once `writes` are answered, while commits stall for 9 s.
fn wait_after(library: &str, writes: &str, before: &str) -> String {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Fast);
    if !library.is_empty() {
        rig.say(id, &format!("CLIENT SETINFO LIB-NAME {library}"));
    }
    let wait = before.to_owned() + &long_wait(&mut rig, id);
    for piece in [writes, &wait] {
        rig.send(id, piece);
        rig.serve_all(|_| Some(&Reply::Int(1)));
        rig.pass_ms(200);
        rig.read(id);
    }
    let commit_late = |rig: &mut Rig, now_ms| {
        if now_ms == 9000 {
            rig.commit();
            rig.publish();
        }
    };
    first_heard(&mut rig, id, commit_late).1
}

fn sets(count: usize, bytes: usize) -> String {
    vec![format!("SET {{a}} {}", "x".repeat(bytes)); count].join(";")
}

#[test]
fn a_wait_after_large_writes_has_no_limit_unless_they_may_be_sent_again() {
    for (library, writes, before, heard) in [
        ("", sets(1, 2000), "", ":1"),
        ("", sets(1, 30_000), "", ":1"),
        ("", sets(5, 500), "", ":1"),
        ("ioredis", sets(50, 500), "", ":1"),
        ("", sets(50, 500), "", "-TRYAGAIN"),
        ("", sets(1, 2000), "INCR {a}; ", "-TRYAGAIN"),
        ("redis-py", sets(1, 2000), "", "-TRYAGAIN"),
    ] {
        assert_eq!(wait_after(library, &writes, before), heard, "{library}: {before}");
    }
}

#[test]
fn the_time_that_a_library_takes_to_write_or_to_read_is_no_silence() {
    for port in Port::ALL {
        let (mut rig, huge) = (Rig::new(), Reply::Bulk(vec![b'x'; 20 << 20]));
        let id = rig.connect_stock(port);
        rig.gateway.handle_input(id, b"GET {a");
        rig.settle();
        rig.pass_ms(10_000);
        rig.send(id, "}; SESSION NEW; DBSIZE; INCR {a}");
        rig.serve_all(|name| Some(&huge).filter(|_| name == "get"));
        for _ in 0..4 {
            rig.serve_all(|name| Some(&Reply::Int(1)).filter(|_| name == "dbsize"));
            rig.commit();
            rig.publish();
        }
        rig.pass_ms(10_000);
        let mut heard = rig.read(id);
        for _ in 0..4 {
            rig.serve_all(|_| Some(&Reply::Int(1)));
            rig.commit();
            rig.publish();
            heard.extend(rig.read(id));
        }
        assert_eq!(heard[2..], [":2", ":1"], "{port:?}");
    }
}

#[test]
fn go_redis_has_every_reply_to_a_pipeline_of_writes_within_its_one_timeout() {
    for (library, is_cut_short) in [("go-redis(,go1.24)", true), ("stock", false)] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(Port::Session);
        rig.say(id, &format!("CLIENT SETINFO LIB-NAME {library}"));
        // The second pipeline has all of its time too.
        for commands in [30, 200] {
            rig.send(id, &vec!["INCR {a}; INCR {b}"; commands / 2].join("; "));
            let (mut heard, mut now_ms) = (Vec::new(), 0);
            while heard.len() < commands {
                rig.pass_ms(STEP_MS);
                now_ms += STEP_MS;
                if !rig.requests().is_empty() {
                    rig.serve();
                }
                rig.commit();
                rig.publish();
                heard.extend(rig.read(id));
            }
            if is_cut_short && commands == 200 {
                assert_eq!(heard.split_off(commands), ["-HALTED", "HALTED"], "the halt ends");
            }
            let results = heard.iter().take_while(|it| *it == ":1").count();
            assert!(heard[results..].iter().all(|it| it == "-INDOUBT"), "{heard:?}");
            assert_eq!(results < commands, is_cut_short && commands == 200, "{library}");
            assert!(!is_cut_short || now_ms <= MAX_SILENCE_MS + 2 * STEP_MS, "{now_ms} ms");
        }
    }
}

#[test]
fn no_write_of_go_redis_starts_on_a_plain_port_once_its_pipeline_has_taken_too_long() {
    for port in [Port::Fast, Port::Durable] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        rig.say(id, "CLIENT SETINFO LIB-NAME go-redis(,go1.24)");
        rig.send(id, "GET {a}");
        // Something is always unanswered, and no command has waited for long.
        for now_ms in (0..MAX_SILENCE_MS + 1000).step_by(500) {
            rig.pass_ms(500);
            let name = if now_ms < MAX_SILENCE_MS { "GET" } else { "INCR" };
            rig.send(id, &format!("{name} {}", if now_ms % 1000 == 0 { "{b}" } else { "{a}" }));
            if !rig.requests().is_empty() {
                rig.serve();
            }
            rig.commit();
            rig.publish();
            let heard = rig.read(id);
            assert!(now_ms >= MAX_SILENCE_MS - 500 || heard == [":1"], "{port:?}: {heard:?}");
            if now_ms == MAX_SILENCE_MS {
                assert_eq!(heard, [":1", "-INDOUBT"], "{port:?}");
                break;
            }
        }
        rig.pass_ms(STEP_MS);
        rig.send(id, "INCR {a}");
        assert_eq!(rig.requests().len(), 1, "{port:?}: the next pipeline is refused too");
    }
}

#[test]
fn reads_behind_a_write_of_go_redis_end_within_its_one_timeout() {
    let large = Reply::Bulk(vec![b'x'; 1 << 20]);
    let held_back = format!("; GET {{b}}{}", "; GET {a}; GET {b}".repeat(40));
    for port in [Port::Fast, Port::Durable] {
        for behind in ["; DBSIZE".repeat(6), held_back.clone()] {
            let mut rig = Rig::new();
            let id = rig.connect_stock(port);
            rig.say(id, "CLIENT SETINFO LIB-NAME go-redis(,go1.24)");
            rig.set_second_shard_serving(false);
            rig.send(id, &format!("INCR {{b}}{behind}"));
            serve_and_commit(&mut rig);
            let mut heard = Vec::new();
            for _ in 0..MAX_SILENCE_MS / STEP_MS {
                rig.serve_all(|name| Some(&large).filter(|_| name == "get"));
                rig.pass_ms(STEP_MS);
                heard.extend(rig.read(id));
            }
            heard.extend(rig.read(id));
            assert_eq!(heard.len(), 1 + behind.matches(';').count(), "{port:?}: {heard:?}");
            assert_eq!(heard[0], ":1", "{port:?}");
            rig.send(id, "INCR {b}");
            rig.serve_all(|_| Some(&Reply::Int(1)));
            rig.commit();
            rig.publish();
            assert_eq!(rig.read(id), [":1"], "{port:?}: the next pipeline, after {behind}");
        }
    }
}

#[test]
fn a_write_of_go_redis_that_starts_late_ends_within_its_one_timeout() {
    for port in [Port::Fast, Port::Durable] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        rig.say(id, "CLIENT SETINFO LIB-NAME go-redis(,go1.24)");
        rig.send(id, "INCR {a}");
        for now_ms in (500..MAX_SILENCE_MS).step_by(500) {
            rig.pass_ms(500);
            rig.send(id, if now_ms % 1000 == 0 { "INCR {a}" } else { "INCR {b}" });
            serve_and_commit(&mut rig);
            assert_eq!(rig.read(id), [":1"], "{port:?}");
        }
        assert_eq!(first_heard(&mut rig, id, |_, _| {}), (500, "-INDOUBT".into()), "{port:?}");
    }
}

#[test]
fn no_write_of_go_redis_starts_behind_a_read_that_could_outlast_its_one_timeout() {
    for port in [Port::Fast, Port::Durable] {
        for write in ["INCR {b}", "MULTI; INCR {b}; EXEC"] {
            let mut rig = Rig::new();
            let id = rig.connect_stock(port);
            rig.say(id, "CLIENT SETINFO LIB-NAME go-redis(,go1.24)");
            rig.set_second_shard_serving(false);
            for (command, pause_ms) in [("GET {a}", 2700), ("GET {a}", 600)] {
                rig.send(id, command);
                (0..pause_ms / STEP_MS).for_each(|_| rig.pass_ms(STEP_MS));
            }
            rig.send(id, write);
            for _ in 0..OP_TIMEOUT_MS / STEP_MS {
                assert!(rig.requests().is_empty(), "{port:?}: {write} has started");
                rig.pass_ms(STEP_MS);
            }
            assert_eq!(rig.read(id).len(), 3 + write.matches(';').count(), "{port:?}: {write}");
        }
    }
}

#[test]
fn a_late_write_of_go_redis_starts_once_the_reads_before_it_are_answered() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Fast);
    rig.say(id, "CLIENT SETINFO LIB-NAME go-redis(,go1.24)");
    rig.send(id, "GET {a}");
    rig.pass_ms(2000);
    rig.send(id, "INCR {b}");
    (0..2).for_each(|_| serve_and_commit(&mut rig));
    assert_eq!(rig.read(id), [":1", ":1"]);
}
