//! Commands that wait for data: their deadlines, clients that leave, and a clean stop.

use std::time::Duration;

use tidemark_command::annex::Annex;
use tidemark_command::popped::ClaimTerms;
use tidemark_command::{Reply, encode_command};
use tidemark_dpr::{Part, Seq, Version};
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::{BlockingHead, Busy, Intent, Outcome, Pinned};

use crate::rig::{OP_TIMEOUT_MS, Rig};
use crate::stopping::pause;

const FETCH_EVERY_MS: u64 = 2000;

fn find_nothing(rig: &mut Rig) {
    rig.respond(Outcome::Blocked { was_first: true }, &Reply::Nil);
}

fn intent(rig: &Rig) -> Intent {
    BlockingHead::split(&rig.last_request()).unwrap().0.intent
}

/// Runs and commits the one request that the worker holds.
fn finish(rig: &mut Rig) {
    rig.serve();
    rig.commit();
    rig.confirm();
}

fn on_each_port(test: impl Fn(&mut Rig, ConnectionId)) {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        test(&mut rig, id);
    }
}

#[test]
fn the_wait_counts_toward_no_deadline_of_its_pipeline() {
    on_each_port(|rig, id| {
        rig.send(id, "INCR n; BLPOP q 0; INCR n");
        finish(rig);
        rig.pass_ms(2);
        assert_eq!(rig.hear(id), ":1");
        for _ in 0..10 {
            find_nothing(rig);
            rig.pass_ms(FETCH_EVERY_MS);
            rig.confirm();
            assert_eq!((rig.hear(id), intent(rig)), (String::new(), Intent::Wait));
        }
        (0..2).for_each(|_| finish(rig));
        assert_eq!(rig.hear(id), ":1 :1");
    });
}

fn pass_in_touch(rig: &mut Rig, ms: u64) {
    for _ in 0..ms / 250 {
        rig.pass_ms(250);
        rig.confirm();
    }
}

fn words(line: &str) -> Reply {
    Reply::Array(line.split(' ').map(|word| Reply::Bulk(word.into())).collect())
}

fn encoded(line: &str) -> Vec<u8> {
    let mut command = Vec::new();
    encode_command(&mut command, &line.split(' ').map(str::as_bytes).collect::<Vec<_>>());
    command
}

#[test]
fn a_fetch_that_gets_no_answer_is_pursued_until_it_has_one() {
    on_each_port(|rig, id| {
        rig.send(id, "BLPOP q 0");
        find_nothing(rig);
        pass_in_touch(rig, 10 * OP_TIMEOUT_MS);
        assert_eq!((rig.hear(id), rig.requests().len()), (String::new(), 1));
        finish(rig);
        assert_eq!(rig.say(id, "PING"), ":1 +PONG");
    });
}

#[test]
fn a_waiting_command_outlasts_an_outage_even_past_its_own_time() {
    for command in
        ["BLPOP {a} 0", "BRPOP {a} 1", "BLMOVE {a} {a} LEFT LEFT 1", "XREAD BLOCK 0 STREAMS {a} 1"]
    {
        for has_token in [false, true] {
            on_each_port(|rig, id| {
                let prefix = format!("SESSION DO {} ", rig.new_token(id));
                rig.send(id, &format!("{}{command}", if has_token { &prefix } else { "" }));
                find_nothing(rig);
                rig.set_second_shard_serving(false);
                pass_in_touch(rig, 10 * OP_TIMEOUT_MS);
                assert_eq!((rig.hear(id), rig.requests().len()), (String::new(), 0), "{command}");
                rig.set_second_shard_serving(true);
                finish(rig);
                assert!(rig.hear(id).ends_with(":1"), "{command}");
            });
        }
    }
}

#[test]
fn a_popped_element_is_held_through_a_stall_and_popped_again_after_a_rollback() {
    for port in [Port::Session, Port::Durable] {
        let rig = &mut Rig::new();
        let id = rig.connect_stock(port);
        rig.send(id, "BLPOP q 1");
        rig.serve();
        pass_in_touch(rig, 10 * OP_TIMEOUT_MS);
        rig.roll_back();
        rig.confirm();
        assert_eq!((rig.hear(id), rig.requests()), (String::new(), vec![vec!["blpop"]]));
        finish(rig);
        assert_eq!(rig.hear(id), ":1");
    }
}

#[test]
fn a_pop_whose_claim_came_too_late_asks_for_more_time() {
    let rig = &mut Rig::new();
    let id = rig.connect_stock(Port::Durable);
    rig.send(id, "BLPOP q 0");
    rig.deliver_with(Outcome::Ran(Version(1)), &words("q a"), Some(&Reply::Bulk("note".into())));
    rig.settle();
    rig.commit();
    rig.confirm();
    rig.respond(Outcome::Ran(rig.open_version()), &Reply::Int(0));
    rig.confirm();
    let terms = ClaimTerms { worldline: 1, lost_claims: 1 };
    let mut pop = encoded("blpop q 0");
    Annex::attach_pop_note(&mut pop, &terms.encode());
    assert_eq!(BlockingHead::split(&rig.last_request()).unwrap().1, pop);
}

#[test]
fn what_was_popped_for_a_client_that_has_left_is_put_back() {
    let many = |all| Reply::Array(vec![Reply::Bulk("q".into()), all]);
    let member = Reply::Array(vec![Reply::Bulk("m".into()), Reply::Double(1.5)]);
    let cases = [
        ("BLPOP q 4", words("q a"), "lpush q a"),
        ("BRPOP q 0", words("q a"), "rpush q a"),
        ("BLMPOP 0 2 {q}p q left COUNT 2", many(words("a b")), "lpush q b a"),
        ("BLMPOP 0 1 q RIGHT COUNT 2", many(words("a b")), "rpush q b a"),
        ("BZMPOP 0 1 q MIN", many(Reply::Array(vec![member])), "zadd q nx 1.5e0 m"),
    ];
    for (pop, reply, push) in cases {
        for (port, is_reset) in
            [(Port::Session, false), (Port::Durable, false), (Port::Durable, true)]
        {
            let rig = &mut Rig::new();
            let id = rig.connect_stock(port);
            rig.send(id, pop);
            rig.respond(Outcome::Ran(Version(1)), &reply);
            if is_reset {
                rig.gateway.handle_reset(id)
            } else {
                rig.gateway.handle_end(id)
            }
            rig.settle();
            assert_eq!(rig.last_request(), encoded(push), "{pop}");
            assert!(!rig.gateway.is_finished(id));
            finish(rig);
            assert!(rig.gateway.is_finished(id));
        }
    }
}

#[test]
fn an_element_is_put_back_again_only_if_a_rollback_spares_its_pop() {
    for is_spared in [false, true] {
        let rig = &mut Rig::new();
        let id = rig.connect_stock(Port::Durable);
        rig.send(id, "BLPOP q 0");
        rig.respond(Outcome::Ran(Version(1)), &words("q a"));
        rig.gateway.handle_end(id);
        rig.settle();
        if is_spared {
            rig.commit();
        }
        rig.serve();
        rig.roll_back();
        rig.confirm();
        assert_eq!(
            (rig.requests().len(), rig.gateway.is_finished(id)),
            (is_spared.into(), !is_spared)
        );
    }
}

#[test]
fn a_command_that_is_unsafe_to_repeat_ends_within_a_second_of_its_own_time() {
    for port in [Port::Session, Port::Durable] {
        for commands in ["INCR n; BLPOP q 4", "BLMOVE q q LEFT LEFT 4"] {
            let (rig, follows_write) = (&mut Rig::new(), commands.starts_with("INCR"));
            let id = rig.connect_stock(port);
            rig.send(id, commands);
            if follows_write {
                finish(rig);
                assert_eq!(rig.hear(id), ":1");
            }
            find_nothing(rig);
            pass_in_touch(rig, 3750);
            rig.respond(Outcome::Ran(Version(2)), &words("q a"));
            pass_in_touch(rig, 750);
            assert_eq!(rig.hear(id), "");
            rig.pass_ms(300);
            assert_eq!(rig.hear_codes(id), "-INDOUBT");
            assert_eq!(rig.requests() == [["lpush"]], follows_write);
        }
    }
}

#[test]
fn a_reader_is_told_if_a_rollback_takes_what_its_dollar_stood_for() {
    for (has_token, is_spared) in [(false, false), (false, true), (true, false), (true, true)] {
        on_each_port(|rig, id| {
            let prefix = format!("SESSION DO {} ", rig.new_token(id));
            rig.send(
                id,
                &format!("{}XREAD BLOCK 0 STREAMS s $", if has_token { &prefix } else { "" }),
            );
            let mut body = encoded("xread BLOCK 0 STREAMS s 3-0");
            Pinned::finish(Seq::whole(Version(1)), &mut body);
            rig.respond(Outcome::Blocked { was_first: true }, &Reply::Bulk(body));
            if is_spared {
                rig.commit();
            }
            rig.roll_back();
            rig.confirm();
            assert_eq!(rig.hear_codes(id), if is_spared { "" } else { "-UNBLOCKED" });
        });
    }
}

#[test]
fn a_dollar_is_judged_by_how_much_of_its_version_a_mirror_saved() {
    for (saved_part, code) in [(1, "-UNBLOCKED"), (2, "")] {
        on_each_port(|rig, id| {
            rig.send(id, "XREAD BLOCK 0 STREAMS s $");
            let mut body = encoded("xread BLOCK 0 STREAMS s 3-0");
            Pinned::finish(Seq { version: Version(1), part: Part(2) }, &mut body);
            rig.respond(Outcome::Blocked { was_first: true }, &Reply::Bulk(body));
            rig.hold(saved_part);
            rig.roll_back();
            rig.confirm();
            assert_eq!(rig.hear_codes(id), code);
        });
    }
}

#[test]
fn a_token_does_not_expire_while_its_command_waits() {
    on_each_port(|rig, id| {
        rig.set_session_ttl(Duration::from_secs(5));
        let token = rig.new_token(id);
        rig.send(id, &format!("SESSION DO {token} BLPOP q 0"));
        for fetch in 1..200 {
            find_nothing(rig);
            rig.confirm_uptime(fetch * FETCH_EVERY_MS);
            pass_in_touch(rig, FETCH_EVERY_MS + 250);
            assert_eq!(rig.hear(id), "");
        }
        finish(rig);
        assert!(rig.hear(id).ends_with(":1"));
        assert_eq!(rig.say_codes(id, &format!("SESSION DO {token} BLPOP q 0")), "-BADTOKEN");
    });
}

#[test]
fn a_tokens_pop_that_may_have_run_is_in_doubt_once_it_is_forbidden() {
    for (is_answered, code) in [(true, "-NOPERM"), (false, "-INDOUBT")] {
        on_each_port(|rig, id| {
            rig.set_user("game", "~* +@all");
            assert_eq!(rig.say(id, "AUTH game sesame"), "+OK");
            let token = rig.new_token(id);
            rig.send(id, &format!("SESSION DO {token} BLPOP q 0"));
            if is_answered {
                find_nothing(rig);
            }
            rig.set_user("game", "~player:* +@all");
            pass_in_touch(rig, OP_TIMEOUT_MS);
            assert_eq!(rig.hear_codes(id), code);
        });
    }
}

#[test]
fn a_close_is_seen_behind_a_long_pipeline() {
    on_each_port(|rig, id| {
        rig.send(id, &format!("BLPOP q 0{}", "; INCR n".repeat(100_000)));
        find_nothing(rig);
        assert!(rig.gateway.wants_input(id));
        rig.gateway.handle_end(id);
        rig.pass_ms(FETCH_EVERY_MS);
        assert!(rig.requests().is_empty() && rig.gateway.is_finished(id));
    });
}

#[test]
fn a_client_whose_close_could_not_be_seen_takes_nothing() {
    let rig = &mut Rig::new();
    let id = rig.connect_stock(Port::Fast);
    rig.send(id, "BLPOP q 0");
    find_nothing(rig);
    let unknown = format!("*1\r\n${}\r\n{}\r\n", 1 << 20, "x".repeat(1 << 20));
    while rig.gateway.wants_input(id) {
        rig.gateway.handle_input(id, unknown.as_bytes());
        rig.settle();
    }
    rig.pass_ms(FETCH_EVERY_MS);
    assert!(rig.requests().is_empty() && rig.hear(id).starts_with("-INDOUBT this attempt failed"));
}

#[test]
fn a_fetch_that_a_busy_shard_has_put_off_takes_nothing_once_its_client_has_left() {
    for is_reset in [false, true] {
        on_each_port(|rig, id| {
            rig.send(id, "BLPOP q 0");
            rig.respond(Outcome::Busy(Busy::NotServing), &Reply::Nil);
            if is_reset {
                rig.gateway.handle_reset(id)
            } else {
                rig.gateway.handle_end(id)
            }
            rig.settle();
            rig.pass_ms(20);
            assert_eq!(intent(rig), Intent::Withdraw);
            find_nothing(rig);
            assert!(rig.gateway.is_finished(id));
        });
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic]
fn a_pop_for_a_client_that_has_left_is_caught() {
    tidemark_dpr::probe::observe(
        Some("wait for a client that has left"),
        a_fetch_that_a_busy_shard_has_put_off_takes_nothing_once_its_client_has_left,
    );
}

#[test]
fn a_stop_closes_a_waiting_connection_unless_a_write_would_then_be_sent_again() {
    on_each_port(|rig, id| {
        rig.send(id, "BLPOP q 0");
        find_nothing(rig);
        rig.stop_gateway();
        assert!(rig.requests().is_empty() && rig.gateway.is_finished(id));
    });
    for timeout in [0, 60] {
        on_each_port(|rig, id| {
            rig.send(id, &format!("INCR n; BLPOP q {timeout}"));
            finish(rig);
            find_nothing(rig);
            assert_eq!(rig.hear(id), ":1");
            rig.stop_gateway();
            assert!(rig.requests().is_empty());
            pause(rig, 250);
            assert_eq!(rig.hear_codes(id), "-INDOUBT");
            assert!(rig.gateway.is_finished(id));
        });
    }
}

#[test]
fn a_blocking_command_does_not_run_behind_a_refused_setting() {
    on_each_port(|rig, id| assert_eq!(rig.say_codes(id, "SELECT 16; BLPOP q 0"), "-ERR -ERR"));
}

#[test]
fn a_move_that_need_not_wait_ends_in_a_stall_as_any_write_does() {
    for port in [Port::Session, Port::Durable] {
        for timeout in [0, 60] {
            let rig = &mut Rig::new();
            let id = rig.connect_stock(port);
            rig.send(id, &format!("BLMOVE q q LEFT LEFT {timeout}"));
            rig.respond(Outcome::Ran(Version(1)), &Reply::Bulk("a".into()));
            pass_in_touch(rig, OP_TIMEOUT_MS - 250);
            assert_eq!(rig.hear(id), "");
            pass_in_touch(rig, 500);
            assert_eq!(rig.hear_codes(id), "-INDOUBT");
        }
    }
}

#[test]
fn an_overdue_pop_is_put_back_once_its_client_goes_on_without_it() {
    for is_overdue in [false, true] {
        let rig = &mut Rig::new();
        let id = rig.connect_stock(Port::Durable);
        rig.send(id, "BLPOP q 1");
        rig.respond(Outcome::Ran(Version(1)), &words("q a"));
        pass_in_touch(rig, if is_overdue { 1500 } else { 500 });
        rig.send(id, "PING");
        pass_in_touch(rig, 1500);
        assert_eq!(rig.hear(id).starts_with("-INDOUBT"), is_overdue);
        assert_eq!(rig.requests() == [["lpush"]], is_overdue);
    }
}
