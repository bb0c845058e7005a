//! Named users, and changing a password under running clients.

use std::fs;
use std::time::Duration;

use tidemark_client::{Client, Config, Security, discover};
use tidemark_gateway::Port;

use crate::cluster::address_of;
use crate::common::{Cluster, eventually};
use crate::raw::{Raw, assert_starts};

const USERS: &str = "\
# A game server, a queue's worker, and someone who has left.
user game on >sesame ~player:* %R~config:* &chat:* +@all -@dangerous
user queue on >jobs ~* &* +@all -flushall
user gone off >sesame ~* +@all
";
const FLAGS: &str = "--shards 4 --nodes 2 --workers 2 --gateway-threads 2 --op-timeout-ms 50000";

fn with_users() -> Cluster {
    let mut cluster = Cluster::stopped();
    let path = cluster.scratch().join("users.acl");
    fs::write(&path, USERS).unwrap();
    cluster.start(&format!("{FLAGS} {} --acl-file {}", cluster.guard(), path.display()));
    cluster
}

fn as_user(cluster: &Cluster, node: u16, login: &str) -> Raw {
    let mut client = Raw::to(cluster, node);
    eventually("the node to know the user", || client.call(&format!("AUTH {login}")) == "+OK");
    client
}

#[test]
fn a_named_user_has_only_its_own_commands_keys_and_channels() {
    let cluster = with_users();
    for login in ["game wrong", "gone sesame", "nobody sesame"] {
        assert_starts(Raw::to(&cluster, 0).call(&format!("AUTH {login}")), "-WRONGPASS");
    }
    let mut game = as_user(&cluster, 0, "game sesame");
    assert_eq!(
        game.call("ACL WHOAMI; SET player:1 x; GET config:a; PING"),
        "game; +OK; $-1; +PONG"
    );
    let mut token = game.call("SESSION NEW");
    for forbidden in [
        "FLUSHALL",
        "flushdb",
        "GET secret",
        "SET config:a 1",
        "RENAME player:{1} secret{1}",
        "GEORADIUS player:{1} 0 0 1 km STORE secret{1}",
        "EVAL return 1 secret",
        "BLPOP player:{1} secret{1} 1",
        "WATCH player:{1} secret{1}",
        "PUBLISH news hello",
        "PSUBSCRIBE *",
        "ACL SETUSER game +@all",
        "FUNCTION FLUSH",
        "CHAIN 3 SET player:1 y 3 SET secret y",
        "CHAIN ONCE secret 60 3 SET player:1 y",
        "CHAIN ONCE player:2 60 3 SET secret y",
        &format!("SESSION DO {token} chain once secret 60 3 SET player:1 y"),
        &format!("SESSION DO {token} GET secret"),
        &format!("SESSION DO {token} CHAIN 3 SET player:1 y 3 SET secret y"),
        &format!("SESSION DO {token} TRANSACTION 2 INCR player:{{1}} 2 DEL secret{{1}}"),
        &format!("SESSION DO {token} EXEC \x02\x03get\x06secret"),
        &format!("SESSION RETRY {token} FLUSHALL"),
    ] {
        assert_starts(game.call(forbidden), "-NOPERM");
    }
    assert_eq!(game.call("UNWATCH; SELECT 1"), "+OK; +OK");
    token = game.call("SESSION NEW");
    for (call, is_allowed) in [
        ("'get','player:1'", true),
        ("'get','config:a'", true),
        ("'publish','chat:all',1", true),
        ("'get','secret'", false),
        ("'set','config:a',1", false),
        ("'publish','news',1", false),
        ("'georadius','player:1',0,0,1,'m','store','secret'", false),
        ("'flushdb'", false),
    ] {
        let script = format!("EVAL redis.call({call})assert(#ARGV==1) 0 argument");
        for reply in [
            game.call(&script),
            game.call(&format!("MULTI; {script}; EXEC")),
            game.with_token("DO", &mut token, &script),
            game.with_token("DO", &mut token, &format!("TRANSACTION 4 {script}")),
        ] {
            let expected = if is_allowed { "$-1" } else { "The user executing the script" };
            assert!(reply.contains(expected), "{call}: {reply}");
        }
    }
    let mut queue = as_user(&cluster, 0, "queue jobs");
    assert_starts(queue.call("EVAL redis.call('flushall') 0"), "-ERR");
    assert_eq!(queue.call("GET player:1"), "x");
}

#[test]
fn neither_a_pipeline_nor_a_transaction_is_a_way_round_a_limit() {
    let cluster = with_users();
    for port in [Port::Session, Port::Fast, Port::Durable] {
        let mut game = Raw::on(&cluster, 0, port);
        let pipeline = format!("AUTH game sesame; {}", "SET player:{1} 1; ".repeat(50));
        let replies = game.call(&format!("{pipeline} SET secret{{1}} 1"));
        assert_starts(replies, &format!("{}-NOPERM", "+OK; ".repeat(51)));
        for start in ["MULTI", "MULTI CHAIN"] {
            if start != "MULTI" {
                game = Raw::on(&cluster, 0, Port::Session);
                assert_eq!(game.call("AUTH game sesame; SESSION BEGIN"), "+OK; +OK");
            }
            assert_eq!(game.call(&format!("{start}; SET player:{{1}} 2")), "+OK; +QUEUED");
            assert_starts(game.call("SET secret{1} 1"), "-NOPERM");
            assert_starts(game.call("EXEC"), "-EXECABORT");
        }
    }
    assert_eq!(Raw::to(&cluster, 0).call("MGET player:{1} secret{1}"), "[1 $-1]");
}

#[test]
fn a_change_to_a_user_reaches_what_its_connections_are_doing_and_outlasts_a_restart() {
    let mut cluster = Cluster::guarded(FLAGS);
    let mut admin = Raw::to(&cluster, 0);
    for change in ["SETUSER u resetkeys resetchannels", "DELUSER u"] {
        assert_eq!(admin.call("ACL SETUSER u on >p ~* &* +@all"), "+OK");
        let [mut subscriber, mut popper, mut queuer] = [0; 3].map(|_| as_user(&cluster, 0, "u p"));
        assert_starts(admin.call("ACL SETUSER u -get +flushal"), "-ERR there is no command");
        assert_eq!(queuer.call("GET k; MULTI; SET k 1"), "$-1; +OK; +QUEUED");
        assert_eq!(subscriber.call("SUBSCRIBE chat"), "[subscribe chat :1]");
        popper.send("BLPOP jobs 0");
        eventually("it to wait", || admin.call("INFO clients").contains("blocked_clients:1"));

        assert!(!admin.call(&format!("ACL {change}")).starts_with('-'));
        admin.call("PUBLISH chat private; RPUSH jobs job");
        assert!(subscriber.is_closed());
        if change == "DELUSER u" {
            assert!(popper.is_closed() && queuer.is_closed());
        } else {
            assert_starts(popper.read(), "-NOPERM");
            assert_starts(queuer.call("EXEC"), "-EXECABORT");
        }
        assert_eq!(admin.call("LPOP jobs"), "job");
        eventually("it to leave", || admin.call("INFO clients").contains("blocked_clients:0"));
    }
    assert_eq!(admin.call("ACL SETUSER kept on >p +acl|whoami"), "+OK");
    as_user(&cluster, 1, "kept p");
    cluster.stop();
    cluster.start(FLAGS);
    assert_eq!(Raw::to(&cluster, 1).call("AUTH kept p; ACL WHOAMI"), "+OK; kept");
    assert_starts(Raw::to(&cluster, 1).call("AUTH u p"), "-WRONGPASS");
}

#[test]
fn a_workers_own_port_has_the_same_users_as_its_nodes_gateway() {
    let cluster = with_users();
    let mut game = Raw::at(address_of(&cluster, Port::Fast, "player:1"));
    assert_eq!(game.call("AUTH game sesame; SET player:1 x"), "+OK; +OK");
    assert_starts(game.call("GET secret{player:1}"), "-NOPERM");
    assert_eq!(Raw::to(&cluster, 0).call("ACL SETUSER game -set"), "+OK");
    eventually("the worker to follow", || game.call("SET player:1 x").starts_with("-NOPERM"));
}

/// A short command on an idle connection takes the worker's direct path.
#[test]
fn a_token_gives_its_user_no_more_rights_on_a_workers_own_port() {
    let cluster = with_users();
    let mut game = Raw::at(address_of(&cluster, Port::Fast, "player:1"));
    assert_eq!(game.call("AUTH game sesame; SET player:1 x"), "+OK; +OK");
    for forbidden in ["GET secret{player:1}", "SET config:{player:1} x"] {
        let token = game.call("SESSION NEW");
        assert_starts(game.call(&format!("SESSION DO {token} {forbidden}")), "-NOPERM");
    }
    assert_eq!(game.call("GET config:{player:1}"), "$-1");
}

#[test]
fn the_password_is_changed_with_no_restart_and_no_connection_lost() {
    let mut cluster = Cluster::stopped();
    let [path, next] = ["password", "password.next"].map(|name| cluster.scratch().join(name));
    fs::write(&path, "old\n").unwrap();
    cluster.start(&format!("--shards 2 --workers 1 --password-file {}", path.display()));
    let connect = || Raw::on(&cluster, 0, Port::Fast);
    let worker = format!("127.0.0.10:{}", cluster.ports.first + 10).parse().unwrap();
    let admits = |password: &str| {
        let security = Security { password: Some(password.to_owned()), ..Security::default() };
        let connect_timeout = Duration::from_secs(2);
        let config = Config { security: security.clone(), connect_timeout, ..Config::default() };
        [
            connect().call(&format!("AUTH {password}")) == "+OK",
            discover(&cluster.gateway(0), &security).is_ok(),
            pollster::block_on(Client::connect_to_workers(vec![worker], config)).is_ok(),
        ]
    };
    let mut early = connect();
    assert_eq!(early.call("AUTH old"), "+OK");
    assert_starts(connect().call("AUTH new"), "-WRONGPASS");

    fs::write(&next, "new\n").unwrap();
    eventually("the new password to be good", || admits("new") == [true; 3]);
    eventually("the old one to be good too", || admits("old") == [true; 3]);

    fs::rename(&next, &path).unwrap();
    eventually("the old password to end", || admits("old") == [false; 3]);
    assert_eq!(early.call("PING"), "+PONG");
    // Their supervisor was started with the old one.
    cluster.kill("worker");
    cluster.wait_until_healthy();
    eventually("a new worker to take the new password", || admits("new") == [true; 3]);
}

#[test]
fn a_mistake_in_the_file_of_users_stops_the_start_and_names_its_line() {
    let cluster = Cluster::stopped();
    let path = cluster.scratch().join("users.acl");
    fs::write(&path, "\nuser game on -flushal").unwrap();
    let error = cluster.refusal(&format!("--acl-file {}", path.display()));
    assert!(error.contains("line 2: there is no command"), "{error}");
}
