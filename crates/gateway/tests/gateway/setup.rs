//! Commands behind a refused one that was to change their meaning.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};

use crate::rig::{OP_TIMEOUT_MS, Rig};

fn on_each_port(test: impl Fn(&mut Rig, ConnectionId)) {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        test(&mut rig, id);
    }
}

/// The codes of the replies, once all that reached the worker has run and is committed.
fn run(rig: &mut Rig, id: ConnectionId, commands: &str) -> String {
    rig.send(id, commands);
    rig.serve_all(|_| Some(&Reply::Int(1)));
    rig.commit();
    rig.publish();
    rig.hear_codes(id)
}

const PURCHASE: &str = "MULTI; SET {a} me; EXEC";

#[test]
fn a_refused_watch_aborts_the_next_transaction_and_no_other() {
    on_each_port(|rig, id| {
        assert_eq!(run(rig, id, "WATCH {a} {b}; EXISTS {a}"), "-CROSSSLOT :1");
        assert_eq!(run(rig, id, PURCHASE), "+OK +QUEUED -EXECABORT");
        assert_eq!(rig.ran, 1);
        assert_eq!(run(rig, id, PURCHASE), "+OK +QUEUED :1");
    });
}

#[test]
fn a_refused_watch_aborts_a_tokens_transaction_too() {
    let rig = &mut Rig::new();
    let id = rig.connect();
    let token = rig.new_token(id);
    let commands = format!("WATCH {{a}} {{b}}; MULTI; SET {{a}} me; SESSION DO {token} EXEC");
    assert_eq!(run(rig, id, &commands), "-CROSSSLOT +OK +QUEUED -EXECABORT");
}

#[test]
fn whatever_would_end_a_watch_ends_its_refusal() {
    for (commands, replies) in [
        ("WATCH {a} {b}; UNWATCH", "-CROSSSLOT +OK"),
        ("WATCH {a} {b}; RESET", "-CROSSSLOT +RESET"),
        ("WATCH {a} {b}; MULTI; DISCARD", "-CROSSSLOT +OK +OK"),
        ("MULTI; WATCH {a} {b}; EXEC", "+OK -ERR -EXECABORT"),
    ] {
        on_each_port(|rig, id| {
            assert_eq!(run(rig, id, commands), replies);
            assert_eq!(run(rig, id, PURCHASE), "+OK +QUEUED :1", "{commands}");
        });
    }
}

#[test]
fn a_watched_transaction_takes_no_token() {
    let rig = &mut Rig::new();
    let id = rig.connect();
    let token = rig.new_token(id);
    assert_eq!(run(rig, id, "WATCH {a}"), ":1");
    let commands = format!("MULTI; SET {{a}} me; SESSION DO {token} EXEC");
    assert_eq!(run(rig, id, &commands), "+OK +QUEUED -EXECABORT");
}

#[test]
fn a_transaction_does_not_count_on_a_watch_that_may_reach_its_shard_late() {
    for is_answered in [true, false] {
        on_each_port(|rig, id| {
            rig.send(id, "WATCH {a}");
            let watch = rig.last_request();
            if is_answered {
                run(rig, id, "PING");
            } else {
                rig.pass_ms(OP_TIMEOUT_MS + 1);
                assert_eq!(rig.hear_codes(id), "-INDOUBT");
                rig.confirm();
                rig.say(id, "SESSION RESET");
            }
            rig.send(id, PURCHASE);
            let (exec, watch_id) = (rig.last_request(), &watch[watch.len() - 16..]);
            assert_ne!(exec, watch);
            assert_eq!(exec.windows(16).any(|it| it == watch_id), is_answered);
        });
    }
}

#[test]
fn a_watch_of_too_many_keys_aborts_its_transaction() {
    const KEYS: usize = 1 << 20;
    let watch = format!("*{}\r\n$5\r\nWATCH\r\n{}", KEYS + 1, "$1\r\nk\r\n".repeat(KEYS));
    on_each_port(|rig, id| {
        rig.gateway.handle_input(id, watch.as_bytes());
        assert_eq!(run(rig, id, PURCHASE), "-ERR +OK +QUEUED -EXECABORT");
    });
}

#[test]
fn no_data_command_runs_behind_a_refused_setting_until_it_is_withdrawn() {
    for (setting, withdrawal, reply) in [
        ("SELECT 16", "SELECT 0", "+OK"),
        ("SELECT -1", "SELECT 1", "+OK"),
        ("SELECT one", "RESET", "+RESET"),
        ("CLIENT TRACKING on OPTIN", "CLIENT TRACKING OFF", "+OK"),
        ("CLIENT REPLY OFF", "RESET", "+RESET"),
        ("client reply skip", "RESET", "+RESET"),
        ("SESSION RESUME token", "RESET", "+RESET"),
        ("MULTI now", "DISCARD", "+OK"),
    ] {
        on_each_port(|rig, id| {
            let token = rig.new_token(id);
            let commands = format!("{setting}; GET k; FLUSHDB; SESSION DO {token} INCR k; PING");
            assert_eq!(run(rig, id, &commands), "-ERR -ERR -ERR -ERR +PONG", "{setting}");
            assert_eq!(rig.ran, 0);
            assert_eq!(run(rig, id, &format!("{withdrawal}; INCR k")), format!("{reply} :1"));
        });
    }
}

#[test]
fn each_refused_setting_is_withdrawn_by_itself_and_stops_transactions_too() {
    on_each_port(|rig, id| {
        assert_eq!(run(rig, id, "MULTI; SELECT 1; EXEC"), "+OK -ERR -EXECABORT");
        assert_eq!(run(rig, id, "CLIENT TRACKING ON; CLIENT TRACKING OFF"), "-ERR +OK");
        assert_eq!(run(rig, id, PURCHASE), "+OK -ERR -EXECABORT");
        assert_eq!(run(rig, id, "SELECT 0; GET k"), "+OK :1");
        let back = "SELECT 1; MULTI; SELECT 0; EXEC; GET k";
        assert_eq!(run(rig, id, back), "+OK +OK -ERR -EXECABORT -ERR");
    });
}

#[test]
fn a_transaction_whose_multi_was_refused_ends_at_its_exec() {
    on_each_port(|rig, id| {
        let with_token = format!("SESSION DO {} EXEC", rig.new_token(id));
        for exec in ["EXEC", &with_token] {
            let commands = format!("MULTI now; INCR k; {exec}; GET k");
            assert_eq!(run(rig, id, &commands), "-ERR -ERR -EXECABORT :1");
        }
        assert_eq!(run(rig, id, &format!("MULTI now; {PURCHASE}")), "-ERR +OK +QUEUED :1");
    });
}

#[test]
fn commands_meant_for_a_session_do_not_run_on_a_port_that_has_none() {
    for port in [Port::Fast, Port::Durable] {
        let rig = &mut Rig::new();
        let id = rig.connect_to(port);
        assert_eq!(run(rig, id, "SESSION BEGIN; DEBIT {a} 5; INCRBY {b} 5"), "-ERR -ERR -ERR");
        assert_eq!(run(rig, id, "RESET; GET k"), "+RESET :1");
    }
}

#[test]
fn a_setting_that_was_refused_for_want_of_the_password_counts_too() {
    for (setting, replies) in [
        ("SELECT 1", "-NOAUTH +OK +OK -ERR -EXECABORT"),
        ("WATCH {a}", "-NOAUTH +OK +OK +QUEUED -EXECABORT"),
        ("SELECT 0", "-NOAUTH +OK +OK +QUEUED :1"),
    ] {
        let rig = &mut Rig::without_view(Some("sesame"));
        rig.publish();
        let id = rig.connect_stock(Port::Session);
        assert_eq!(run(rig, id, &format!("{setting}; AUTH sesame; {PURCHASE}")), replies);
    }
}

#[test]
fn what_stock_clients_try_as_they_connect_may_be_refused_and_stops_nothing() {
    for probe in [
        "HELLO 4",
        "HELLO 3 AUTH somebody secret",
        "AUTH secret",
        "CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip",
        "CLIENT CAPA redirect",
        "CLUSTER NODES",
        "SENTINEL MASTERS",
        "CONFIG SET notify-keyspace-events KEA",
        "ASKING",
    ] {
        on_each_port(|rig, id| {
            assert!(rig.say(id, probe).starts_with('-'), "{probe}");
            assert_eq!(run(rig, id, PURCHASE), "+OK +QUEUED :1", "{probe}");
        });
    }
}
