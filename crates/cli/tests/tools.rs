//! What monitoring tools and administrators use: `INFO`, `SLOWLOG`, `CLIENT LIST` and named users.

mod common;

use std::fs;

use common::*;
use redis::{InfoDict, Value};

const USERS: &str = "\
# A game server, a queue's worker, and someone who has left.
user game on >sesame ~player:* %R~config:* &chat:* +@all -@dangerous
user queue on >jobs ~* &* +@all -flushall
user gone off >sesame ~* +@all
";

fn with_users() -> Cluster {
    let mut cluster = Cluster::stopped();
    let path = cluster.scratch().join("users.acl");
    fs::write(&path, USERS).unwrap();
    cluster.start(&format!("--shards 4 --workers 2 --acl-file {}", path.display()));
    cluster
}

fn as_user(cluster: &Cluster, login: &str) -> Client {
    let mut client = cluster.connect();
    client.call::<()>(&format!("AUTH {login}")).unwrap();
    client
}

fn code(client: &mut Client, command: &str) -> Option<String> {
    client.call::<Value>(command).err().map(|error| error.code().unwrap_or("closed").to_owned())
}

#[test]
fn info_counts_the_clusters_keys_and_the_gateways_clients_and_commands() {
    let cluster = Cluster::up("--shards 4 --workers 2");
    let (mut client, _other) = (cluster.connect(), cluster.connect());
    client.count(4);
    for command in ["SET brief 1 EX 100", "SELECT 3", "SET elsewhere 1"] {
        client.call::<()>(command).unwrap();
    }
    let info = wait_for("the keys to be counted", || {
        let info: InfoDict = client.call("INFO").unwrap();
        let keys = |database| info.get::<String>(database).unwrap_or_default();
        (keys("db0").starts_with("keys=5,expires=1") && keys("db3").starts_with("keys=1,"))
            .then_some(info)
    });
    assert_eq!(info.get("connected_clients"), Some(2));
    assert!(info.get::<u64>("used_memory") > Some(0));
    assert!(info.get::<u64>("total_commands_processed") >= Some(7));
    assert_eq!(client.call("SESSION WAIT 60000"), Ok(6), "INFO is not an operation");
}

#[test]
fn info_is_answered_while_the_coordinator_is_away() {
    let cluster = Cluster::up("--shards 4 --workers 2");
    let coordinator = cluster.status().pids_where(|p| p["role"] == "coordinator")[0];
    signal(coordinator, Signal::STOP);
    let info = cluster.connect().call::<InfoDict>("INFO");
    signal(coordinator, Signal::CONT);
    assert_eq!(info.unwrap().get("loading"), Some(0));
}

#[test]
fn client_list_has_the_connections_of_every_thread_until_they_close() {
    let cluster = Cluster::up("--shards 4 --workers 2 --gateway-threads 3");
    let mut clients: Vec<_> = (0..6).map(|_| cluster.connect()).collect();
    for (index, client) in clients.iter_mut().enumerate() {
        client.call::<()>(&format!("CLIENT SETNAME c{index}")).unwrap();
    }
    clients[4].call::<()>("SELECT 2").unwrap();
    let list: String = clients[0].call("CLIENT LIST").unwrap();
    assert!((0..6).all(|index| list.contains(&format!("name=c{index} "))), "{list}");
    assert!(list.contains("name=c4 db=2"), "{list}");
    clients.truncate(1);
    eventually("the others to go", || {
        clients[0].call::<String>("CLIENT LIST").unwrap().lines().count() == 1
    });
}

#[test]
fn a_long_command_is_in_the_slow_log_until_that_is_reset() {
    let cluster = Cluster::up("--shards 4 --workers 2");
    let mut client = cluster.connect();
    client.call::<()>("SET short 1").unwrap();
    client.call::<()>("SETRANGE long 30000000 x").unwrap();
    type Entry = (u64, u64, u64, Vec<String>, String, String);
    let entries: Vec<Entry> = wait_for("the slow log", || {
        client.call::<Vec<Value>>("SLOWLOG GET").ok().filter(|it| !it.is_empty())
    })
    .iter()
    .map(|entry| redis::from_redis_value(entry).unwrap())
    .collect();
    assert!(entries.len() == 1 && entries[0].2 > 1000, "{entries:?}");
    assert_eq!(entries[0].3, ["setrange", "long", "30000000", "x"]);
    client.call::<()>("SLOWLOG RESET").unwrap();
    assert_eq!(client.call("SLOWLOG LEN"), Ok(0));
}

#[test]
fn a_named_user_has_only_its_own_commands_keys_and_channels() {
    let cluster = with_users();
    for login in ["game wrong", "gone sesame", "nobody sesame"] {
        assert_eq!(code(&mut cluster.connect(), &format!("AUTH {login}")).unwrap(), "WRONGPASS");
    }
    let mut game = as_user(&cluster, "game sesame");
    assert_eq!(game.call("ACL WHOAMI"), Ok("game".to_owned()));
    let token: String = game.call("SESSION NEW").unwrap();
    for allowed in ["SET player:1 x", "GET config:a", "PING"] {
        assert_eq!(code(&mut game, allowed), None, "{allowed}");
    }
    for forbidden in [
        "FLUSHALL",
        "flushdb",
        "GET secret",
        "SET config:a 1",
        "RENAME player:{1} secret{1}",
        "GEORADIUS player:{1} 0 0 1 km STORE secret{1}",
        "EVAL return 1 secret",
        "PUBLISH news hello",
        "PSUBSCRIBE *",
        "ACL SETUSER game +@all",
        "CLIENT KILL TYPE normal",
        &format!("SESSION DO {token} GET secret"),
        &format!("SESSION DO {token} CHAIN 3 SET player:1 y 3 SET secret y"),
        &format!("SESSION RETRY {token} FLUSHALL"),
        &format!("SESSION DO {token} CHAIN 2 INCR player:2 2 DEL secret"),
    ] {
        assert_eq!(code(&mut game, forbidden).as_deref(), Some("NOPERM"), "{forbidden}");
    }
    for (call, error) in [
        ("'get','player:1'", None),
        ("'get','config:a'", None),
        ("'publish','chat:all',1", None),
        ("'get','secret'", Some("ERR")),
        ("'set','config:a',1", Some("ERR")),
        ("'publish','news',1", Some("ERR")),
        ("'georadius','player:1',0,0,1,'m','store','secret'", Some("ERR")),
        ("'flushdb'", Some("ERR")),
    ] {
        let script = format!("EVAL redis.call({call})assert(#ARGV==1) 0 argument");
        game.call::<()>("SELECT 1").unwrap();
        assert_eq!(code(&mut game, &script).as_deref(), error, "{call}");
        game.call::<()>("MULTI").and_then(|()| game.call::<()>(&script)).unwrap();
        assert_eq!(code(&mut game, "EXEC").is_some(), error.is_some(), "{call}");
    }
    let mut queue = as_user(&cluster, "queue jobs");
    assert_eq!(code(&mut queue, "EVAL return 0"), None);
    assert_eq!(code(&mut queue, "EVAL redis.call('flushall') 0").as_deref(), Some("ERR"));
    assert_eq!(queue.call("GET player:1"), Ok("x".to_owned()));
}

#[test]
fn neither_a_pipeline_nor_a_transaction_is_a_way_round_a_limit() {
    let cluster = with_users();
    let mut game = as_user(&cluster, "game sesame");
    let mut pipeline = redis::pipe();
    (0..50).for_each(|n| _ = pipeline.set("player:{1}", n));
    assert!(pipeline.set("secret{1}", 1).exec(&mut game.0).is_err());
    for start in ["MULTI", "MULTI CHAIN"] {
        game.call::<()>(start).unwrap();
        game.call::<()>("SET player:{1} changed").unwrap();
        assert_eq!(code(&mut game, "SET secret{1} 1").unwrap(), "NOPERM");
        assert_eq!(code(&mut game, "EXEC").unwrap(), "EXECABORT");
    }
    assert_eq!(cluster.connect().call("MGET player:{1} secret{1}"), Ok([Some(49), None]));
}

#[test]
fn a_change_to_a_user_reaches_its_open_connections() {
    let cluster = with_users();
    let (mut game, mut admin) = (as_user(&cluster, "game sesame"), cluster.connect());
    assert_eq!(code(&mut admin, "ACL SETUSER game -get +flushal").unwrap(), "ERR");
    assert_eq!(code(&mut game, "GET player:1"), None, "a bad rule changes nothing");
    admin.call::<()>("ACL SETUSER game -get").unwrap();
    assert_eq!(code(&mut game, "GET player:1").unwrap(), "NOPERM");
    assert_eq!(admin.call("ACL DELUSER game"), Ok(1));
    assert_eq!(code(&mut game, "PING").unwrap(), "NOPERM");
    assert_eq!(code(&mut game, "PING").unwrap(), "closed");
}

#[test]
fn a_mistake_in_the_file_of_users_stops_the_start_and_names_its_line() {
    let cluster = Cluster::stopped();
    let path = cluster.scratch().join("users.acl");
    fs::write(&path, "\nuser game on -flushal").unwrap();
    let output = cluster.command(&format!("up --acl-file {}", path.display())).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("line 2: there is no command"), "{error}");
}
