//! The coordinator's store is deleted, replaced or put back, and `tidemark rewind` is the last resort.

mod common;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use common::*;
use tidemark_node::stores::embedded::EmbeddedStore;

const SHARDS: usize = 2;
const SMALL: &str = "--shards 2 --workers 2";

fn store(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("coordinator")
}

fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn count_and_commit(cluster: &Cluster) -> Vec<u64> {
    let mut client = cluster.connect();
    let counters = client.count(SHARDS);
    client.commit();
    counters
}

/// Whether it succeeded, and all that it printed.
fn rewind(cluster: &Cluster, answer: &str) -> (bool, String) {
    let mut command = cluster.command("rewind");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    // It may have ended without asking.
    let _ = writeln!(child.stdin.take().unwrap(), "{answer}");
    let output = child.wait_with_output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
fn assert_no_rewind(cluster: &Cluster, answer: &str, words: &str) {
    let (has_worked, said) = rewind(cluster, answer);
    assert!(!has_worked && said.contains(words), "{said}");
}

#[test]
fn a_store_that_lacks_only_a_rollback_is_written_again() {
    let mut cluster = Cluster::up(SMALL);
    count_and_commit(&cluster);
    cluster.crash();
    let old = cluster.scratch().join("old");
    copy(&store(&cluster), &old);
    cluster.start("");
    assert_eq!(cluster.status().worldline(), 2);
    cluster.crash();
    copy(&old, &store(&cluster));
    cluster.start("");
    assert_eq!(cluster.status().worldline(), 3);
    assert!(cluster.running().output().contains("writing it again"));
}

#[test]
fn with_two_copies_the_store_may_be_lost_or_damaged_along_with_the_first_nodes_disk() {
    let harms: [fn(&Path); 4] = [
        |file| fs::remove_dir_all(file.parent().unwrap()).unwrap(),
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, [0x5a; 10_000]).unwrap(),
        |file| {
            // This makes redb panic, since it trusts a file that was closed cleanly.
            drop(EmbeddedStore::open(file.parent().unwrap()).unwrap());
            let mut bytes = fs::read(file).unwrap();
            bytes.chunks_mut(4096).skip(1).for_each(|page| page[0] = 0x5a);
            fs::write(file, bytes).unwrap();
        },
    ];
    let mut cluster = Cluster::up("--shards 2 --copies 2 --workers 3 --lease-ms 3000");
    for harm in harms {
        let counters = count_and_commit(&cluster);
        cluster.wait_until_healthy();
        cluster.crash();
        harm(&store(&cluster).join("store.redb"));
        fs::remove_dir_all(cluster.dir().join("node-0")).unwrap();
        cluster.start("");
        assert_eq!(cluster.connect().counters(SHARDS), counters);
    }
}

#[test]
fn an_old_store_is_not_taken_when_the_only_witness_is_damaged_until_it_is_rewound() {
    let mut cluster = Cluster::up(SMALL);
    let kept = count_and_commit(&cluster);
    cluster.stop();
    let (old, disk) = (cluster.scratch().join("old"), cluster.dir().join("node-0"));
    copy(&store(&cluster), &old);
    cluster.start("");
    count_and_commit(&cluster);
    cluster.stop();
    copy(&old, &store(&cluster));
    move_records(&disk, &cluster.scratch().join("records"));
    fs::write(disk.join("marks"), [0xa5; 4096]).unwrap();

    let mut up = Running::spawn(cluster.command(&format!("up --port {}", cluster.ports.first)));
    eventually("a wait", || {
        assert!(!up.has_said_ready(), "the old store has been taken");
        up.output().contains("node 0 has lost its record")
    });
    up.stop();
    assert!(rewind(&cluster, "rewind").0);
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), kept);
}

/// An upgrade is backed out like this, and the earlier release leaves the witnesses' records alone.
#[test]
fn one_rewind_is_enough_after_saved_files_are_put_back_over_a_cluster_that_was_rewound() {
    let mut cluster = Cluster::up(SMALL);
    let kept = count_and_commit(&cluster);
    cluster.stop();
    let (saved, records) = (cluster.scratch().join("saved"), cluster.scratch().join("records"));
    copy(&cluster.dir(), &saved);
    assert!(rewind(&cluster, "rewind").0);
    cluster.start("");
    count_and_commit(&cluster);
    cluster.stop();

    let disk = cluster.dir().join("node-0");
    move_records(&disk, &records);
    copy(&saved, &cluster.dir());
    move_records(&disk, &cluster.scratch().join("saved-records"));
    move_records(&records, &disk);
    assert!(rewind(&cluster, "rewind").0);
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), kept);
}

#[test]
fn a_store_that_is_deleted_or_replaced_while_it_is_in_use_is_written_again() {
    let meddlings: [fn(&Path, &Path); 4] = [
        |file, _| fs::remove_file(file).unwrap(),
        |file, old| fs::copy(old, file).map(drop).unwrap(),
        |file, old| fs::rename(old, file).unwrap(),
        |file, old| fs::rename(file.parent().unwrap(), old.with_extension("dir")).unwrap(),
    ];
    let mut cluster = Cluster::up(SMALL);
    let (file, old) = (store(&cluster).join("store.redb"), cluster.scratch().join("old"));
    for meddle in meddlings {
        fs::copy(&file, &old).unwrap();
        count_and_commit(&cluster);
        let pids = cluster.status().pids("");
        meddle(&file, &old);
        let counters = count_and_commit(&cluster);
        assert!(cluster.running().output().lines().all(|line| !line.contains("is gone")));
        pids.into_iter().for_each(|pid| signal(pid, Signal::KILL));
        cluster.start("");
        assert_eq!(cluster.connect().counters(SHARDS), counters);
    }
}

#[test]
fn a_rewind_asks_first_and_then_uses_no_world_line_or_token_again() {
    let mut cluster = Cluster::up("--shards 2 --copies 2 --workers 3 --lease-ms 3000");
    let kept = count_and_commit(&cluster);
    assert_no_rewind(&cluster, "rewind", "stop every node first");
    cluster.crash();
    let old = cluster.scratch().join("old");
    copy(&store(&cluster), &old);

    // The second time, the history that is lost began with a rewind of the same copy.
    for _ in 0..2 {
        cluster.start("");
        cluster.crash();
        cluster.start("");
        let (mut client, key) = (cluster.connect(), key_on(0, SHARDS));
        let token: String = client.call("SESSION NEW").unwrap();
        let (token, _): (String, u64) =
            client.call(&format!("SESSION DO {token} INCR {key}")).unwrap();
        assert_eq!(client.call(&format!("SESSION WAIT 30000 {token}")), Ok(1));
        // This token says by itself that the write is committed.
        let (token, _): (String, u64) =
            client.call(&format!("SESSION DO {token} GET {key}")).unwrap();
        let used = cluster.status().worldline();
        cluster.stop();

        copy(&old, &store(&cluster));
        assert_no_rewind(&cluster, "yes", "nothing has been changed");
        let (has_worked, said) = rewind(&cluster, "rewind");
        assert!(has_worked && said.contains("went on at least to change"), "{said}");

        cluster.start("");
        assert!(cluster.wait_until_healthy().worldline() > used);
        let mut client = cluster.connect();
        assert_eq!(client.counters(SHARDS), kept);
        let told = client.call::<redis::Value>(&format!("SESSION INFO {token}")).unwrap_err();
        assert_eq!(told.code(), Some("BADTOKEN"));
        let counters = count_and_commit(&cluster);
        cluster.crash();
        cluster.start("");
        assert_eq!(cluster.connect().counters(SHARDS), counters);
        cluster.stop();
    }
}

#[test]
fn a_rewound_store_does_not_give_way_to_the_record_of_an_earlier_rewind() {
    let mut cluster = Cluster::up(SMALL);
    let kept = count_and_commit(&cluster);
    cluster.stop();
    let (old, twin) = (cluster.scratch().join("old"), cluster.scratch().join("twin"));
    copy(&store(&cluster), &old);
    assert!(rewind(&cluster, "rewind").0);
    copy(&store(&cluster), &twin);
    copy(&old, &store(&cluster));
    assert!(rewind(&cluster, "rewind").0);
    cluster.start("");
    count_and_commit(&cluster);
    cluster.stop();

    copy(&twin, &store(&cluster));
    assert!(cluster.refusal("").contains("run `tidemark rewind` again"));
    assert!(rewind(&cluster, "rewind").0);
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), kept);
}

#[test]
fn a_rewind_that_the_logs_do_not_reach_changes_nothing() {
    let mut cluster = Cluster::up(SMALL);
    let counters = count_and_commit(&cluster);
    cluster.stop();
    let (shard, aside) = (cluster.dir().join("node-0/shard-1"), cluster.scratch().join("aside"));
    fs::rename(&shard, &aside).unwrap();
    assert_no_rewind(&cluster, "rewind", "restore a backup");
    fs::rename(&aside, &shard).unwrap();
    cluster.start("");
    assert_eq!((cluster.connect().counters(SHARDS), cluster.status().worldline()), (counters, 1));
}

#[test]
fn a_store_that_was_copied_file_by_file_is_rewound_and_refused_until_then() {
    let mut cluster = Cluster::up(SMALL);
    let kept = count_and_commit(&cluster);
    cluster.stop();
    let (file, old) = (store(&cluster).join("store.redb"), cluster.scratch().join("old"));
    fs::copy(&file, &old).unwrap();
    cluster.start("");
    count_and_commit(&cluster);
    cluster.stop();
    fs::copy(&old, &file).unwrap();

    assert_no_rewind(&cluster, "no", "nothing has been changed");
    assert!(cluster.refusal("").contains("copied while it was in use"));
    assert!(rewind(&cluster, "rewind").0);
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), kept);
}

#[test]
fn with_two_copies_a_store_that_was_copied_file_by_file_is_kept_until_it_has_been_written_again() {
    let mut cluster = Cluster::up("--shards 2 --copies 2 --workers 3 --lease-ms 3000");
    let kept = count_and_commit(&cluster);
    cluster.stop();
    let (file, old) = (store(&cluster).join("store.redb"), cluster.scratch().join("old"));
    fs::copy(&file, &old).unwrap();
    cluster.start("");
    let newest = count_and_commit(&cluster);
    cluster.stop();
    fs::copy(&old, &file).unwrap();
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), newest);
    cluster.stop();

    // The witnesses of an earlier release have only marks.
    fs::copy(&old, &file).unwrap();
    let records = cluster.scratch().join("records");
    (0..3).for_each(|node| move_records(&cluster.dir().join(format!("node-{node}")), &records));
    let mut up = Running::spawn(cluster.command(&format!("up --port {}", cluster.ports.first)));
    eventually("a wait", || up.output().contains("waits for witnesses"));
    up.stop();
    assert!(rewind(&cluster, "rewind").0);
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), kept);
}

/// Runs `rewind` as if `nodes` were on other machines.
fn rewind_without(cluster: &Cluster, nodes: &[u16]) -> (bool, String) {
    let paths =
        |node| [cluster.dir(), cluster.scratch().into()].map(|it| it.join(format!("node-{node}")));
    nodes.iter().map(paths).for_each(|[here, away]| fs::rename(here, away).unwrap());
    let outcome = rewind(cluster, "rewind");
    nodes.iter().map(paths).for_each(|[here, away]| fs::rename(away, here).unwrap());
    outcome
}

/// Writes until three nodes have each deleted their oldest file of shard 0.
fn cut_every_log(cluster: &Cluster) {
    let mut oldest = [None, None, None];
    let mut is_cut = |node: usize| {
        let files = fs::read_dir(cluster.dir().join(format!("node-{node}/shard-0")));
        let files = files.into_iter().flatten().flatten();
        let first = files.map(|file| file.file_name().into_string().unwrap()).min();
        first.is_some_and(|name| *oldest[node].get_or_insert(name.clone()) != name)
    };
    let (mut client, key, value) = (cluster.connect(), key_on(0, SHARDS), "x".repeat(300_000));
    eventually("every log to be cut", || {
        client.call::<()>(&format!("SET {{{key}}}large {value}")).unwrap();
        client.commit();
        (0..3).filter(|&node| is_cut(node)).count() == 3
    });
}

#[test]
fn a_rewind_that_a_log_has_been_cut_past_leaves_the_newest_store_usable_wherever_that_log_is() {
    let mut cluster = Cluster::up("--shards 2 --copies 2 --workers 3 --lease-ms 3000");
    count_and_commit(&cluster);
    cluster.stop();
    let [old, newest] = ["old", "newest"].map(|name| cluster.scratch().join(name));
    copy(&store(&cluster), &old);
    cluster.start("");
    cut_every_log(&cluster);
    let counters = count_and_commit(&cluster);
    cluster.stop();
    copy(&store(&cluster), &newest);
    copy(&old, &store(&cluster));

    let (has_worked, said) = rewind_without(&cluster, &[1, 2]);
    assert!(!has_worked && said.contains("no longer reach back"), "{said}");
    assert!(rewind_without(&cluster, &[0, 1, 2]).0);
    assert!(cluster.refusal("").contains("no longer reach back"));
    copy(&newest, &store(&cluster));
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), counters);
}

#[test]
fn a_rewind_does_without_a_damaged_shard_only_once_it_is_named_wherever_its_log_is() {
    let mut cluster = Cluster::up(SMALL);
    let counters = count_and_commit(&cluster);
    cluster.stop();
    fs::remove_dir_all(cluster.dir().join("node-0/shard-1")).unwrap();
    let advice = format!("`tidemark rewind --dir {} --without 1`", cluster.dir().display());
    assert_no_rewind(&cluster, "rewind", &advice);
    assert!(rewind_without(&cluster, &[0]).0);
    assert!(cluster.refusal("").contains("`tidemark rewind --without 1`"));

    let succeeds = |shards| {
        let mut command = cluster.command(&format!("rewind --yes --without {shards}"));
        command.output().unwrap().status.success()
    };
    assert_eq!(["2", "0-1", "0", "1"].map(succeeds), [false, false, false, true]);
    cluster.start_unready("");
    let read = || cluster.connect().call(&format!("GET {}", key_on(0, SHARDS)));
    eventually("the gateway", || std::net::TcpStream::connect(cluster.gateway(0)).is_ok());
    eventually("the sound shard to serve", || read() == Ok(counters[0]));
}

#[test]
fn a_rewind_goes_ahead_if_the_only_log_on_its_machine_lags() {
    let mut cluster = Cluster::up("--shards 2 --copies 2 --workers 3 --lease-ms 3000");
    cluster.stop();
    let (disk, lagging) = (cluster.dir().join("node-0"), cluster.scratch().join("lagging"));
    copy(&disk, &lagging);
    cluster.start("");
    let counters = count_and_commit(&cluster);
    cluster.stop();
    copy(&lagging, &disk);

    let (has_worked, said) = rewind_without(&cluster, &[1, 2]);
    assert!(has_worked && said.contains("were not checked"), "{said}");
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), counters);
}

#[test]
fn a_store_from_just_after_a_rewind_is_written_again_though_the_logs_have_left_it_behind() {
    let mut cluster = Cluster::up("--shards 2 --copies 2 --workers 3 --lease-ms 3000");
    count_and_commit(&cluster);
    cluster.stop();
    assert!(rewind_without(&cluster, &[0, 1, 2]).0);
    let rewound = cluster.scratch().join("rewound");
    copy(&store(&cluster), &rewound);
    cluster.start("");
    count_and_commit(&cluster);
    cut_every_log(&cluster);
    let counters = count_and_commit(&cluster);
    cluster.stop();
    copy(&rewound, &store(&cluster));
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), counters);
}

#[test]
fn a_damaged_secret_beside_the_store_is_replaced_and_tokens_outlive_it() {
    let mut cluster = Cluster::up(SMALL);
    let counters = count_and_commit(&cluster);
    let token: String = cluster.connect().call("SESSION NEW").unwrap();
    let file = store(&cluster).join("peer-secret");
    for damage in [&[0xff; 65][..], &[], &[0; 65], b"7", &[b'7'; 63]] {
        cluster.stop();
        fs::write(&file, damage).unwrap();
        cluster.start("");
        assert_ne!(fs::read(&file).unwrap(), damage);
        let mut client = cluster.connect();
        client.call::<redis::Value>(&format!("SESSION INFO {token}")).unwrap();
        assert_eq!(client.counters(SHARDS), counters);
    }
}
