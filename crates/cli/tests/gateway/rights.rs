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
    let cluster = Cluster::up(FLAGS);
    let call = "EVAL return(redis.call('incr',KEYS[1])+#ARGV) 1 k \0tidemark_permit\0\0";
    let words = call.split(' ').map(|it| format!("${}\r\n{}\r\n", it.len(), it.replace('_', " ")));
    let mut client = Raw::to(&cluster, 0);
    let bytes = format!("*5\r\n{}", words.collect::<String>());
    client.0.get_mut().write_all(bytes.as_bytes()).unwrap();
    assert_eq!(client.read(), ":2");
}

#[test]
fn a_repeated_script_gives_its_first_reply_though_its_users_rights_have_changed() {
    let cluster = Cluster::up(FLAGS);
    let token = Raw::to(&cluster, 0).call("SESSION NEW");
    for rules in ["~k +@all", "~k &chat +@all"] {
        let script = "EVAL return(redis.call('incr',KEYS[1])) 1 k";
        assert_eq!(user_with(&cluster, rules).with_token("DO", &mut token.clone(), script), ":1");
    }
}

#[test]
fn a_users_rules_do_not_make_its_transaction_larger_for_each_script() {
    let cluster = Cluster::up(FLAGS);
    let patterns: String = (0..200).map(|n| format!("~{n:0200}* ")).collect();
    let mut user = user_with(&cluster, &format!("{patterns} +eval"));
    let (mut token, scripts) = (user.call("SESSION NEW"), "3 EVAL return(1) 0 ".repeat(1000));
    assert_starts(user.with_token("DO", &mut token, &format!("TRANSACTION {scripts}")), "[:1 :1");
}

#[test]
fn a_long_transaction_has_the_source_of_every_script_that_it_names() {
    let cluster = Cluster::up(FLAGS);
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
    let cluster = Cluster::up(FLAGS);
    for (rules, group) in [("+eval +xgroup|create", 1), ("+@all -xgroup|destroy", 2)] {
        let mut user = user_with(&cluster, &format!("~* {rules}"));
        let mut call = |args: &str| user.call(&format!("EVAL redis.call('xgroup',{args}) 1 s"));
        assert_eq!(call(&format!("'CREATE','s',{group},'$','MKSTREAM'")), "$-1");
        assert_starts(call("'Destroy','s',1"), "-ERR The user executing the script can't run");
    }
}

#[test]
fn an_option_needs_only_the_keys_that_it_names() {
    let cluster = Cluster::up(FLAGS);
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
    let cluster = Cluster::up(FLAGS);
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
    let cluster = Cluster::up(FLAGS);
    let patterns: String = (0..30).map(|n| format!("~player:*:{n} &player:*:{n} ")).collect();
    let mut user = user_with(&cluster, &format!("{patterns} +@all"));
    let name = format!("player{}", ":".repeat(2 << 20));
    for command in [format!("GET {name}"), format!("PUBLISH {name} hello")] {
        assert_starts(user.call(&command), "-NOPERM it would take too long");
    }
    assert_eq!(user.call(&format!("EXISTS {}", "player:{123456}:29 ".repeat(100_000))), ":0");
}
