//! Finding a hot key, a large key and a slow command.

use std::process::Command;

use tidemark_gateway::Port;

use crate::common::{Cluster, eventually, skip};
use crate::raw::Raw;

/// A shard that moves forgets its activity.
const FLAGS: &str = "--shards 4 --workers 1 --op-timeout-ms 50000 --lease-ms 50000";

#[test]
fn the_shards_counts_and_slow_commands_are_joined_on_every_port() {
    let cluster = Cluster::up(FLAGS);
    for port in [Port::Session, Port::Fast, Port::Durable] {
        let mut client = Raw::on(&cluster, 0, port);
        assert_eq!(client.call("CONFIG RESETSTAT; SLOWLOG RESET; SLOWLOG LEN"), "+OK; +OK; :0");
        client.call("SET a 1; SET b 1; SET c 1; MULTI; GET a; GET a; EXEC");
        let counts = client.call("INFO commandstats");
        for line in ["cmdstat_set:calls=3\r", "cmdstat_get:calls=2\r", "cmdstat_exec:calls=1\r"] {
            assert!(counts.contains(line), "{counts}");
        }
        for command in ["SETRANGE a 30000000 x", "DEL a", "SETRANGE b 30000000 y", "DEL b"] {
            // Entries are ordered by their times, in milliseconds.
            let before = client.call("TIME");
            eventually("the clock to move", || client.call("TIME") != before);
            client.call(command);
        }
        let slow = client.call("SLOWLOG GET");
        let places = ["[setrange b 30000000 y]", "[setrange a 30000000 x]"].map(|it| slow.find(it));
        assert!(places[0].is_some() && places[0] < places[1], "{slow}");
        assert_eq!(client.call("SLOWLOG LEN"), ":2", "{slow}");
        assert!(!client.call("SLOWLOG GET 1").contains("setrange a"));
    }
}

#[test]
fn stock_tools_find_the_hot_key_and_the_large_key() {
    let cluster = Cluster::up(FLAGS);
    let mut client = Raw::on(&cluster, 0, Port::Fast);
    client.call("SET celebrity 1; SET small 1; SETRANGE whale 100000 x; RPUSH list a b c");
    let mut warm = || {
        let others: String = (0..200).map(|n| format!("GET other:{n}; GET celebrity;")).collect();
        (0..20).for_each(|_| _ = client.call(&(others.clone() + "PING")));
        client.call("HOTKEYS 1")
    };
    eventually("the hot key", || warm().ends_with(" celebrity :0]]"));

    let is_installed = |tool: &&str| Command::new(tool).arg("--version").output().is_ok();
    let Some(tool) = ["valkey-cli", "redis-cli"].into_iter().find(is_installed) else {
        return skip("it needs valkey-cli or redis-cli on the PATH");
    };
    let run = |flag: &str| {
        let port = (cluster.ports.first + 4).to_string();
        let output = Command::new(tool).args(["-h", "127.0.0.10", "-p", &port, flag]).output();
        output.map(|it| String::from_utf8_lossy(&it.stdout).replace(['"', '\''], ""))
    };
    let big = run("--bigkeys").unwrap();
    assert!(big.contains("string found whale has 100001 bytes"), "{big}");
    assert!(big.contains("list found list has 3 items"), "{big}");
    assert!(run("--memkeys").unwrap().contains("string found whale has 1"));
    eventually("the tool to name it", || {
        warm();
        run("--hotkeys").unwrap().contains("keyname: celebrity")
    });
}
