//! What a user's rules mean, and how they reach its scripts.

use std::io::Write;

use tidemark_command::Sha;
use tidemark_gateway::Port;

use crate::cluster::address_of;
use crate::common::{Cluster, eventually};
use crate::raw::{Raw, assert_starts};

const FLAGS: &str = "--shards 2 --workers 2 --op-timeout-ms 50000";

/// Makes the user `u` anew with these rules, and logs in as it.
fn user_with(cluster: &Cluster, rules: &str) -> Raw {
    let mut client = Raw::to(cluster, 0);
    assert_eq!(client.call(&format!("ACL SETUSER u reset on >p {rules}; AUTH u p")), "+OK; +OK");
    client
}

#[test]
fn no_argument_of_a_script_is_taken_for_a_permit() {
    let cluster = Cluster::guarded(FLAGS);
    let call = "EVAL return(redis.call('incr',KEYS[1])+#ARGV) 1 k \0tidemark_permit\0\0";
    let words = call.split(' ').map(|it| format!("${}\r\n{}\r\n", it.len(), it.replace('_', " ")));
    let mut client = Raw::to(&cluster, 0);
    let bytes = format!("*5\r\n{}", words.collect::<String>());
    client.0.get_mut().write_all(bytes.as_bytes()).unwrap();
    assert_eq!(client.read(), ":2");
}

#[test]
fn a_repeated_script_gives_its_first_reply_though_its_users_rights_have_changed() {
    let cluster = Cluster::guarded(FLAGS);
    let token = Raw::to(&cluster, 0).call("SESSION NEW");
    for rules in ["~k +@all", "~k &chat +@all"] {
        let script = "EVAL return(redis.call('incr',KEYS[1])) 1 k";
        assert_eq!(user_with(&cluster, rules).with_token("DO", &mut token.clone(), script), ":1");
    }
}

#[test]
fn a_users_rules_do_not_make_its_transaction_larger_for_each_script() {
    let cluster = Cluster::guarded(FLAGS);
    let patterns: String = (0..200).map(|n| format!("~{n:0200}* ")).collect();
    let mut user = user_with(&cluster, &format!("{patterns} +eval"));
    let (mut token, scripts) = (user.call("SESSION NEW"), "3 EVAL return(1) 0 ".repeat(1000));
    assert_starts(user.with_token("DO", &mut token, &format!("TRANSACTION {scripts}")), "[:1 :1");
}

#[test]
fn a_long_transaction_has_the_source_of_every_script_that_it_names() {
    let cluster = Cluster::guarded(FLAGS);
    for port in [Port::Session, Port::Durable] {
        let mut client = Raw::on(&cluster, 0, port);
        let calls = ["decr", "incr"].map(|name| {
            let source = format!("redis.call('{name}',KEYS[1])--{port:?}{}", "x".repeat(100_000));
            assert_eq!(client.call(&format!("EVAL {source} 1 {{a}}")), "$-1");
            format!("EVALSHA {} 1 {{b}};", Sha::of(source.as_bytes())).repeat(50)
        });
        assert!(!client.call(&format!("MULTI; {} EXEC", calls.concat())).contains("NOSCRIPT"));
        assert_eq!(client.call("GET {b}"), "0");
    }
}

#[test]
fn a_script_has_exactly_its_users_subcommands() {
    let cluster = Cluster::guarded(FLAGS);
    for (rules, group) in [("+eval +xgroup|create", 1), ("+@all -xgroup|destroy", 2)] {
        let mut user = user_with(&cluster, &format!("~* {rules}"));
        let mut call = |args: &str| user.call(&format!("EVAL redis.call('xgroup',{args}) 1 s"));
        assert_eq!(call(&format!("'CREATE','s',{group},'$','MKSTREAM'")), "$-1");
        assert_starts(call("'Destroy','s',1"), "-ERR The user executing the script can't run");
    }
}

#[test]
fn an_option_needs_only_the_keys_that_it_names() {
    let cluster = Cluster::guarded(FLAGS);
    for (rules, command, is_allowed) in [
        ("~{a}*", "SORT {a}l STORE {a}d", true),
        ("~{a}*", "SORT {a}l BY nosort GET #", true),
        ("~{a}*", "GEORADIUSBYMEMBER {a}map store 1 km", true),
        ("%R~*", "SORT_RO {a}l BY {a}w*", true),
        ("~{a}*", "SORT {a}l STORE {a}d STORE x{a}", false),
        ("~{a}*", "SORT {a}l BY store GET x{a}*", false),
        ("~{a}*", "GEORADIUSBYMEMBER {a}map get 1 km STOREDIST x{a}", false),
    ] {
        let mut user = user_with(&cluster, &format!("{rules} +@all"));
        let script = format!("EVAL redis.call(unpack(ARGV)) 1 {{a}} {command}");
        let script = if rules == "%R~*" { script.replace("EVAL", "EVAL_RO") } else { script };
        for reply in [user.call(command), user.call(&script)] {
            assert_eq!(!reply.starts_with('-'), is_allowed, "{command}: {reply}");
        }
    }
}

#[test]
fn a_rule_is_refused_or_forbids_what_it_names() {
    let cluster = Cluster::guarded(FLAGS);
    let mut admin = Raw::to(&cluster, 0);
    for rule in ["-select|2", "-acl|setusr", "-unknown", "-auth", "-client|", "a-password"] {
        let reply = admin.call(&format!("ACL SETUSER u {rule}"));
        assert!(reply.starts_with("-ERR") && !reply.contains(rule), "{rule}: {reply}");
    }
    let token = admin.call("SESSION NEW");
    for (number, (rule, command)) in (0..).zip([
        ("-@write", "FUNCTION LOAD code"),
        ("-@write", "FUNCTION DELETE shop"),
        ("-@dangerous", "SORT_RO k"),
        ("-select +select|0", "SELECT 2"),
        ("-cluster", "CLUSTER SLOTS"),
        ("-session", "SESSION NEW"),
        ("-session|do", &format!("SESSION DO {token} GET k")),
        ("-@transaction", &format!("SESSION DO {token} TRANSACTION 2 GET k")),
        ("-multi|chain", &format!("SESSION DO {token} CHAIN 2 INCR k")),
        ("-chain", &format!("SESSION DO {token} CHAIN 2 INCR k")),
        ("-multi|chain", "CHAIN 2 INCR k"),
        ("-chain", "CHAIN 2 INCR k"),
        ("-incr", "CHAIN 2 DEL k 2 INCR k"),
        ("-@hash", "HDEBIT k f 1"),
        ("-@stream", "XGROUP DESTROY k g"),
        ("-select +select|0", "FLUSHALL"),
        ("-select +select|0", "HOTKEYS"),
        ("-select +select|0", "SLOWLOG GET"),
    ]) {
        assert_eq!(admin.call(&format!("ACL SETUSER u{number} on >p ~* +@all {rule}")), "+OK");
        let mut user = Raw::at(address_of(&cluster, Port::Fast, "k"));
        eventually("a login", || user.call(&format!("AUTH u{number} p")) == "+OK");
        assert_eq!(user.call("GET k"), "$-1");
        assert_starts(user.call(command), "-NOPERM");
    }
    let mut user = user_with(&cluster, "~* +@all -sort_ro");
    assert_starts(user.call("SORT\x7fRO k"), "-ERR unknown command");
    assert_starts(user.call("SORT_RO k"), "-NOPERM");
}

#[test]
fn checking_a_commands_keys_is_bounded() {
    let cluster = Cluster::guarded(FLAGS);
    let patterns: String = (0..30).map(|n| format!("~player:*:{n} &player:*:{n} ")).collect();
    let mut user = user_with(&cluster, &format!("{patterns} +@all"));
    let name = format!("player{}", ":".repeat(2 << 20));
    for command in [format!("GET {name}"), format!("PUBLISH {name} hello")] {
        assert_starts(user.call(&command), "-NOPERM it would take too long");
    }
    assert_eq!(user.call(&format!("EXISTS {}", "player:{123456}:29 ".repeat(100_000))), ":0");
}

#[test]
fn checking_a_commands_steps_is_bounded() {
    let cluster = Cluster::guarded(FLAGS);
    let rules: String = (0..1000).map(|n| format!("+select|{n} ")).collect();
    let mut user = user_with(&cluster, &format!("~* +@all {rules}"));
    let steps: String = (0..1000).map(|n| format!("3 OBJECT {n} k ")).collect();
    let mut token = user.call("SESSION NEW");
    let reply = user.with_token("DO", &mut token, &format!("TRANSACTION {steps}"));
    assert_starts(reply, "top-level -NOPERM it would take too long");
    let alike = format!("TRANSACTION {}", "3 OBJECT REFCOUNT k ".repeat(10_000));
    assert_starts(user.with_token("DO", &mut token, &alike), "[$-1 $-1");
    assert!(user.call(&format!("CHAIN {}", "2 INCR k ".repeat(100_000))).contains("64"));
    assert!(user.call("HELLO 2 AUTH u wrong AUTH u p").contains("tidemark"));
}

#[test]
fn a_database_that_a_user_may_not_select_is_shut_to_its_tokens_and_connections() {
    let cluster = Cluster::guarded(FLAGS);
    let mut selected = user_with(&cluster, "~* +@all");
    assert_eq!(selected.call("SELECT 2"), "+OK");
    let token = selected.call("SESSION NEW");
    let mut user = user_with(&cluster, "~* +@all -select +select|0");
    for command in ["GET k", "BLPOP k 1", "TRANSACTION 2 INCR k", "CHAIN 2 INCR k"] {
        for verb in ["DO", "RETRY"] {
            assert_starts(user.call(&format!("SESSION {verb} {token} {command}")), "-NOPERM");
        }
    }
    assert_starts(
        user.call(&format!("MULTI; INCR k; SESSION DO {token} EXEC")),
        "+OK; +QUEUED; -NOPERM",
    );
    for command in ["GET k", "BLPOP k 1", "WATCH k", "CHAIN 2 INCR k", "EVAL return 0"] {
        assert_starts(selected.call(command), "-NOPERM");
    }
    assert_eq!(user.call("GET k"), "$-1");
}

#[test]
fn monitor_shows_a_tokens_commands_as_those_of_its_database() {
    let cluster = Cluster::guarded(FLAGS);
    let mut limited = user_with(&cluster, "~* &* +@all -select +select|0");
    let [mut unlimited, mut pooled] = [0; 2].map(|_| Raw::to(&cluster, 0));
    pooled.call("SELECT 2");
    let mut token = pooled.call("SESSION NEW");
    pooled.call("SELECT 0");
    assert_eq!([limited.call("MONITOR"), unlimited.call("MONITOR")], ["+OK"; 2]);
    pooled.with_token("DO", &mut token, "SET card 1");
    pooled.call(&format!("MULTI; SET card 2; SESSION DO {token} EXEC; SET last 1"));
    let cards = |watcher: &mut Raw| {
        let lines = std::iter::repeat_with(|| watcher.read()).take_while(|it| !it.contains("last"));
        Vec::from_iter(lines.filter(|it| it.contains("card")).map(|it| it.contains(" [2 ")))
    };
    assert_eq!([cards(&mut limited), cards(&mut unlimited)], [vec![], vec![true; 2]]);
}
