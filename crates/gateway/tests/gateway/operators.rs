//! `CLIENT KILL`, `MONITOR` and `LATENCY`.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};

use crate::rig::Rig;
use crate::stopping::pause;

fn work(rig: &mut Rig) {
    rig.serve_all(|_| Some(&Reply::Int(1)));
    rig.commit();
    rig.publish();
}

fn watcher(rig: &mut Rig, login: &str) -> ConnectionId {
    let id = rig.connect_stock(Port::Fast);
    assert!(rig.say(id, &format!("{login}; MONITOR")).ends_with("+OK"));
    id
}

/// What a watcher is sent at its next poll, without times and addresses.
fn seen(rig: &mut Rig, id: ConnectionId) -> Vec<String> {
    rig.pass_ms(10);
    let heard = rig.hear(id);
    let words = |line: &str| line.split_once("] ").unwrap().1.trim_end().replace('"', "");
    heard.split("+1800").skip(1).map(words).collect()
}

#[test]
fn a_killed_connection_gets_its_whole_pipeline_run_and_answered_before_it_closes() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let (victim, operator) = (rig.connect_stock(port), rig.connect());
        rig.send(victim, "DEBIT {a} 1");
        rig.settle();
        assert_eq!(rig.say(operator, "CLIENT KILL ID 1"), "");
        rig.pass_ms(5);
        rig.send(victim, "INCR {b}");
        (0..2).for_each(|_| work(&mut rig));
        assert!(!rig.gateway.is_finished(victim));
        pause(&mut rig, 250);
        assert_eq!((rig.hear_codes(victim), rig.ran), (":1 :1".into(), 2));
        assert!(rig.gateway.is_finished(victim));
        rig.remove(victim);
        rig.pass_ms(5);
        assert_eq!(rig.hear(operator), ":1");
    }
}

#[test]
fn a_killed_connection_that_reads_nothing_is_listed_as_closing_and_then_cut() {
    let mut rig = Rig::new();
    let (victim, operator) = (rig.connect(), rig.connect());
    rig.send(victim, "PING");
    rig.settle();
    rig.send(operator, "CLIENT KILL TYPE normal");
    rig.settle();
    rig.pass_ms(1);
    rig.pass_ms(1000);
    assert_eq!(rig.hear(operator), ":1");
    assert!(!rig.gateway.is_finished(victim));
    rig.pass_ms(9000);
    assert!(rig.gateway.is_finished(victim) && !rig.gateway.is_finished(operator));
}

#[test]
fn a_kill_takes_only_those_that_meet_all_its_conditions() {
    let mut rig = Rig::new();
    rig.set_user("game", "~* +@all -@admin");
    let ids = [(); 4].map(|()| rig.connect());
    rig.say(ids[0], "AUTH game sesame; CLIENT SETNAME shop");
    rig.say(ids[1], "AUTH game sesame");
    rig.say(ids[2], "CLIENT SETNAME user=game");
    assert_eq!(
        rig.say_codes(ids[0], "CLIENT KILL ID 3; MONITOR; LATENCY LATEST"),
        ["-NOPERM"; 3].join(" ")
    );
    let mistakes =
        "CLIENT KILL; CLIENT KILL ID x; CLIENT KILL USER game NAME; CLIENT KILL 1.2.3.4:5";
    assert_eq!(rig.say_codes(ids[3], mistakes), ["-ERR"; 4].join(" "));
    assert_eq!(rig.say(ids[3], "CLIENT KILL ID 4; CLIENT KILL MAXAGE 60"), ":0 :0");
    for (filter, closed) in [
        ("USER game NAME shop", [true, false, false, false]),
        ("ID 2 3 USER game", [true, true, false, false]),
        ("ID 4 SKIPME no", [true, true, false, true]),
    ] {
        let mut reply = rig.say(ids[3], &format!("CLIENT KILL {filter}"));
        rig.pass_ms(1000);
        reply += &rig.hear(ids[3]);
        assert_eq!((&*reply, ids.map(|id| rig.gateway.is_finished(id))), (":1", closed));
    }
}

#[test]
fn a_monitor_sees_each_command_once_on_every_port() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let (id, watcher) = (rig.connect_to(port), watcher(&mut rig, "PING"));
        for _ in 0..4 {
            rig.send(id, "INCR {a}; INCR {a}; GET {b}; MULTI; INCR {a}; EXEC");
            (0..6).for_each(|_| work(&mut rig));
            rig.hear(id);
            let all = ["INCR {a}", "INCR {a}", "GET {b}", "MULTI", "INCR {a}", "EXEC"];
            assert_eq!(seen(&mut rig, watcher), all);
        }
        assert_eq!(rig.say_codes(watcher, "GET {a}; AUTH x y; RESET"), "-ERR -ERR +RESET");
        rig.say(id, "PING");
        assert_eq!(seen(&mut rig, watcher), [""; 0]);
    }
}

#[test]
fn a_monitor_sees_no_password_and_no_token() {
    let mut rig = Rig::new();
    rig.set_user("game", "~* +@all");
    let (id, watcher) = (rig.connect_to(Port::Fast), watcher(&mut rig, "PING"));
    let token = rig.new_token(id);
    rig.say(id, "AUTH game sesame; HELLO 2 AUTH game sesame; AUHT sesame; AUTH sesame");
    rig.say(id, &format!("SESSION INFO {token}; CONFIG SET requirepass sesame; ECHO sesame"));
    rig.send(id, &format!("SESSION DO {token} SET {{a}} t:{token}"));
    work(&mut rig);
    let last = format!("SESSION DO (redacted) SET {{a}} t:{}...", &token[..22]);
    let hidden = ["AUTH", "HELLO", "SESSION INFO", "ECHO"].map(|it| format!("{it} (redacted)"));
    assert_eq!(seen(&mut rig, watcher), [&["SESSION NEW".into()], &hidden[..], &[last]].concat());
}

#[test]
fn a_monitor_sees_only_the_keys_that_its_user_may_read_and_ends_with_the_right() {
    let mut rig = Rig::new();
    rig.set_user("oncall", "%R~{a}* +monitor");
    let (id, watcher) = (rig.connect_to(Port::Fast), watcher(&mut rig, "AUTH oncall sesame"));
    rig.send(
        id,
        "SET {a}1 x; SET {b}1 x; MGET {a}1 {b}1; PUBLISH {a} x; EVAL x 1 {a} {b}; PING {b}",
    );
    (0..6).for_each(|_| work(&mut rig));
    assert_eq!(seen(&mut rig, watcher), ["SET {a}1 x"]);
    rig.set_user("oncall", "%R~{a}*");
    rig.send(id, "SET {a}1 x");
    assert_eq!(seen(&mut rig, watcher), [""; 0]);
    assert!(rig.gateway.is_finished(watcher));
}

#[test]
fn a_monitor_is_bounded_and_says_where_it_leaves_commands_out() {
    let mut rig = Rig::new();
    let id = rig.connect_to(Port::Fast);
    let watchers = [(); 8].map(|()| watcher(&mut rig, "CLIENT ID"));
    assert_eq!(rig.say_codes(id, "MONITOR"), "-ERR");
    let (reader, idler) = (watchers[7], watchers[0]);
    rig.pass_ms(100);
    let long = format!("PING {}", "x.".repeat(500));
    for _ in 0..20 {
        (0..1500).for_each(|_| _ = rig.say(id, &long));
        let lines = Vec::from_iter((0..10).flat_map(|_| seen(&mut rig, reader)));
        assert_eq!((lines.len(), &*lines[1000]), (1001, "(commands left out)"));
        assert!(lines[0].ends_with("x.... (872 more bytes)"), "{}", lines[0]);
    }
    assert!(rig.gateway.unsent(idler).len() < 512 << 10);
    rig.hear(idler);
    assert_eq!(seen(&mut rig, idler)[0], "(commands left out)");
}

#[test]
fn latency_lists_slow_answers_and_slow_commits_apart() {
    let mut rig = Rig::new();
    let id = rig.connect_to(Port::Fast);
    for (answer_ms, commit_ms) in [(99, 99), (300, 0), (0, 1200), (150, 0)] {
        rig.say(id, "INCR {a}");
        rig.pass_ms(answer_ms);
        rig.serve();
        rig.hear(id);
        rig.pass_ms(commit_ms);
        work(&mut rig);
    }
    let latest = "*2 *4 $7 command :1800000001 :150 :300 *4 $6 commit :1800000001 :1200 :1200";
    assert_eq!(rig.say(id, "LATENCY LATEST"), latest);
    assert_eq!(
        rig.say(id, "LATENCY HISTORY command"),
        "*2 *2 :1800000000 :300 *2 :1800000001 :150"
    );
    assert_eq!(rig.say(id, "LATENCY RESET commit; LATENCY RESET; LATENCY LATEST"), ":1 :1 *0");
}
