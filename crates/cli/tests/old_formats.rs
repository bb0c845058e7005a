//! What an earlier release wrote must open for ever: a data directory with its coordinator's store,
//! a backup, and tokens. `fixtures/make.py` says what each archive holds.

mod common;

use std::collections::HashMap;
use std::process::Command;
use std::time::UNIX_EPOCH;

use common::{Client, Cluster, Ports, Running, skip};
use redis::{Value, from_redis_value};
use tidemark_coordinator::{CoordinatorStore, StoreReply, StoreRequest};
use tidemark_node::stores::embedded::EmbeddedStore;

const RELEASES: [&str; 4] = ["13c9553", "253b789", "496776a", "3dcb6e1e"];
const OLD_PORT: u16 = 15300;
const OLD_FLAGS: &str = "--workers 3 --session-ttl 365days";

/// A stopped cluster whose scratch directory holds the archive's files.
fn unpack(release: &str) -> Cluster {
    let cluster = Cluster::stopped();
    let archive = format!("{}/tests/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xzf", &archive, "-C"]).arg(cluster.scratch()).status();
    assert!(tar.unwrap().success());
    cluster
}

/// Keys named `snapshot:…` are in the archive's snapshots, and those named `log:…` only in its logs.
fn assert_holds_the_old_data(client: &mut Client) {
    let numbered = |prefix: &'static str| (0..300).map(move |n| format!("{prefix}{n}"));
    for era in ["snapshot", "log"] {
        let mut ask = |command: &str| -> Vec<String> {
            let reply: Value = client.call(&command.replace('@', &format!("{era}:"))).unwrap();
            let items = reply.into_sequence().unwrap_or_else(|single| vec![single]);
            items.iter().map(|item| from_redis_value(item).unwrap()).collect()
        };
        assert_eq!(ask("GET @text"), ["hello"]);
        assert_eq!(ask("GET @long"), ["x".repeat(5000)]);
        assert_eq!(ask("GET @gold"), ["70"]);
        assert_eq!(ask("PEXPIRETIME @expiring"), ["32503680000000"]);
        assert_eq!(ask("EXISTS @deleted"), ["0"]);
        assert_eq!(ask("HMGET @small-hash sword name"), ["1", "ann"]);
        assert_eq!(ask("HLEN @hash"), ["300"]);
        assert_eq!(ask("HMGET @hash f0 f299"), ["0", "299"]);
        assert_eq!(ask("SCARD @set"), ["299"]);
        assert_eq!(ask("SMISMEMBER @set m0 m1 m299"), ["0", "1", "1"]);
        assert_eq!(ask("ZREVRANGE @board 0 1 WITHSCORES"), ["m7", "1007.5", "m299", "299.5"]);
        let board: Vec<_> = numbered("m").filter(|member| member != "m7").collect();
        assert_eq!(ask("ZRANGE @board 0 -2"), board);
        let mut list: Vec<_> = numbered("e").skip(1).collect();
        list[1] = "changed".to_owned();
        assert_eq!(ask("LRANGE @list 0 -1"), list);
    }
    assert_eq!(client.call("GET kept"), Ok(1));
    assert_eq!(client.call("EXISTS lost"), Ok(0));
    assert_eq!(client.call("GET retried"), Ok(5));
}

#[test]
fn an_old_data_directory_opens_and_goes_on_through_a_crash() {
    RELEASES.into_iter().for_each(open_data_directory);
}

fn open_data_directory(release: &str) {
    let mut cluster = unpack(release);
    cluster.start(OLD_FLAGS);
    cluster.wait_until_healthy();
    let mut client = cluster.connect();
    assert_holds_the_old_data(&mut client);
    let counts = client.count(4);
    client.commit();

    cluster.crash();
    cluster.start(OLD_FLAGS);
    assert_holds_the_old_data(&mut cluster.connect());
    assert_eq!(cluster.connect().counters(4), counts);
}

/// 0.3.0 reads records of up to format 7, and logs and backups of format 1. It would misread a list.
#[test]
fn what_an_upgraded_cluster_writes_has_formats_that_earlier_releases_refuse() {
    let mut cluster = unpack(RELEASES[3]);
    cluster.start(OLD_FLAGS);
    assert_eq!(cluster.connect().call("LREM log:list 1 e7"), Ok(1));
    let backup = cluster.scratch().join("later");
    assert!(cluster.command("backup").arg(&backup).output().unwrap().status.success());
    cluster.stop();

    let manifest = std::fs::read(backup.join("manifest.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    assert!(manifest["format"].as_u64().unwrap() > 1);
    let mut store = EmbeddedStore::open(&cluster.dir().join("coordinator")).unwrap();
    let StoreReply::Contents(record) = store.call(StoreRequest::Read) else { panic!("no record") };
    assert!(record.entries["head"][0] > 7);
}

#[test]
fn chains_that_began_without_a_check_are_finished_from_a_log_and_from_a_backup() {
    let (mut cluster, restored) = (unpack("open-chains"), Cluster::up("--shards 3"));
    let restore = restored.command("restore").arg(cluster.scratch().join("backup")).output();
    assert!(restore.unwrap().status.success());
    cluster.start("--workers 3");
    for cluster in [&cluster, &restored] {
        common::eventually("every chain to end", || {
            let keys = [
                "{b}plain",
                "{a}plain",
                "{b}refused",
                "{a}refused",
                "{b}failed",
                "{b}half",
                "{a}half",
            ];
            let get = |key| cluster.connect().call(&format!("INCRBY {key} 0")).ok();
            keys.map(get) == [70, 30, 100, 0, 70, 15, 15].map(Some)
        });
    }
}

/// Six chains of `fixtures/make_any_steps.py` had begun, and one of their keys has since expired.
fn assert_whole_but_for_the_last_chain(cluster: &Cluster) {
    let ask = |command: &str| -> Vec<String> {
        let reply: Value = cluster.connect().call(command).unwrap();
        let items = reply.into_sequence().unwrap_or_else(|single| vec![single]);
        items.iter().map(|item| from_redis_value(item).unwrap()).collect()
    };
    for (command, expected) in [
        ("MGET {b}gold {b}paid", "40 60"),
        ("GET {c}sales", "6"),
        ("MGET {a}owned {a}token-owned {a}late-offer {a}name {a}float", "sword shield bow ann 0.5"),
        ("LRANGE {a}recent 0 -1", "4 5"),
        ("SCARD {a}deck", "1"),
        ("LRANGE {a}sold 0 -1", "1"),
        ("XLEN {a}ledger", "1"),
    ] {
        assert_eq!(ask(command).join(" "), expected, "{command}");
    }
}

#[test]
fn chains_whose_steps_are_no_longer_allowed_are_finished_from_a_backup() {
    let (old, restored) = (unpack("any-steps"), Cluster::up("--shards 2 --workers 2"));
    let restore = restored.command("restore").arg(old.scratch().join("backup")).output();
    assert!(restore.unwrap().status.success());
    assert_whole_but_for_the_last_chain(&restored);
}

#[test]
fn chains_whose_steps_are_no_longer_allowed_are_finished_from_a_log_and_a_retry_has_the_reply() {
    let mut cluster = unpack("any-steps");
    move_to_old_ports(&mut cluster);
    let Some((_running, tokens)) = start_an_hour_later(&cluster) else { return };
    common::eventually("every chain to end", || {
        let counts = cluster.status().0["chains"].take();
        counts["begun"] == 7 && counts["unfinished"] == 0
    });
    assert_whole_but_for_the_last_chain(&cluster);
    let (_, replies): (String, Vec<Value>) = cluster.connect().call(&tokens["retry"]).unwrap();
    assert_eq!(replies.last(), Some(&Value::Okay));
    assert_whole_but_for_the_last_chain(&cluster);
}

/// A sorted set that was once large keeps `-0`, as in Redis. 496776a was the first to record which were.
fn assert_knows_which_sets_were_large(client: &mut Client) {
    for era in ["snapshot", "log"] {
        for (key, score) in [("shrunk", "-0"), ("small", "0")] {
            assert_eq!(client.call(&format!("ZADD {era}:{key} -0 new")), Ok(1));
            assert_eq!(client.call(&format!("ZSCORE {era}:{key} new")), Ok(score.to_owned()));
            assert_eq!(client.call(&format!("ZCARD {era}:{key}")), Ok(3));
        }
    }
}

#[test]
fn old_witnesses_records_stand_in_for_a_store_that_is_gone() {
    RELEASES[2..].iter().copied().for_each(open_without_its_store);
}

fn open_without_its_store(release: &str) {
    let mut cluster = unpack(release);
    std::fs::remove_file(cluster.scratch().join("data/coordinator/store.redb")).unwrap();
    cluster.start(OLD_FLAGS);
    cluster.wait_until_healthy();
    assert_holds_the_old_data(&mut cluster.connect());
    assert_knows_which_sets_were_large(&mut cluster.connect());
}

#[test]
fn a_store_from_before_an_upgrade_is_refused_until_it_is_deleted() {
    let mut cluster = unpack(RELEASES[1]);
    let store = cluster.scratch().join("data/coordinator/store.redb");
    let before = std::fs::read(&store).unwrap();
    cluster.start(OLD_FLAGS);
    cluster.wait_until_healthy();
    cluster.stop();

    std::fs::write(&store, before).unwrap();
    let mut refused = cluster.spawn(OLD_FLAGS);
    common::eventually("the steps", || refused.output().contains("stop every node and choose"));
    assert!(!refused.has_said_ready());
    refused.stop();

    std::fs::remove_file(store).unwrap();
    cluster.start(OLD_FLAGS);
    cluster.wait_until_healthy();
    assert_holds_the_old_data(&mut cluster.connect());
}

#[test]
fn old_tokens_keep_their_place_their_losses_and_their_receipts() {
    RELEASES.into_iter().for_each(use_tokens);
}

/// Tokens keep their age through an upgrade, so the wall clock is set to an hour after they were made.
/// `None` if the test is skipped.
fn start_an_hour_later(cluster: &Cluster) -> Option<(Running, HashMap<String, String>)> {
    let library =
        format!("/usr/lib/{}-linux-gnu/faketime/libfaketime.so.1", std::env::consts::ARCH);
    if !std::fs::exists(&library).unwrap() {
        skip("libfaketime is not installed");
        return None;
    }
    let tokens = std::fs::read(cluster.scratch().join("tokens.json")).unwrap();
    let tokens: HashMap<String, String> = serde_json::from_slice(&tokens).unwrap();
    let then = tokens["made-at"].parse::<i64>().unwrap() + 3600;
    let offset = then - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    let mut up = cluster.command(&format!("up --port {} {OLD_FLAGS}", cluster.ports.first));
    up.env("LD_PRELOAD", library).env("FAKETIME", format!("{offset:+}"));
    up.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("NO_FAKE_STAT", "1");
    let mut running = Running::spawn(up);
    running.wait_until_ready();
    Some((running, tokens))
}

/// At other addresses it would be a copy of the cluster, and a copy refuses the original's tokens.
fn move_to_old_ports(cluster: &mut Cluster) {
    if cluster.ports.first != OLD_PORT {
        cluster.ports = Ports::reserve_among(|| OLD_PORT);
    }
}

fn use_tokens(release: &str) {
    let mut cluster = unpack(release);
    // The first release did not record its addresses, so its tokens are good at any.
    if release != RELEASES[0] {
        move_to_old_ports(&mut cluster);
    }
    let Some((_running, tokens)) = start_an_hour_later(&cluster) else { return };
    let mut client = cluster.connect();

    let retry = format!("SESSION RETRY {} INCRBY retried 5", tokens["retried"]);
    assert_eq!(client.call::<(String, i64)>(&retry).unwrap().1, 5, "it must not run again");

    // The token is from before a rollback, so it can be renewed, or else its write must be retried.
    let _renewed: String = client.call(&format!("SESSION ACK 1 {}", tokens["committed"])).unwrap();
    let next = |verb| format!("SESSION {verb} {} INCRBY retried 1", tokens["committed"]);
    assert_eq!(client.call::<()>(&next("DO")).unwrap_err().code(), Some("INDOUBT"));
    assert_eq!(client.call("GET retried"), Ok(5));
    let (token, balance): (String, i64) = client.call(&next("RETRY")).unwrap();
    assert_eq!(balance, 6);
    assert_eq!(client.call(&format!("SESSION WAIT 60000 {token}")), Ok(2));

    let refusal = client.call::<()>(&format!("SESSION DO {} GET kept", tokens["rolled-back"]));
    let refusal = refusal.unwrap_err();
    assert_eq!(refusal.code(), Some("ROLLBACK"));
    assert!(refusal.detail().unwrap().contains("kept=1 issued=2"), "{refusal}");
}

#[test]
fn an_old_backup_restores() {
    RELEASES.into_iter().for_each(restore_backup);
}

fn restore_backup(release: &str) {
    let old = unpack(release);
    let cluster = Cluster::up("--shards 3 --workers 2");
    let restore = cluster.command("restore").arg(old.scratch().join("backup")).output().unwrap();
    assert!(restore.status.success(), "{}", String::from_utf8_lossy(&restore.stderr));
    assert_holds_the_old_data(&mut cluster.connect());
    if RELEASES[2..].contains(&release) {
        assert_knows_which_sets_were_large(&mut cluster.connect());
    }
}
