//! The archive's writer on real processes, through moves, restarts, lost blocks and a bad store.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use common::*;
use tidemark_archive::{Body, Bucket, Entry, Index, Url};

const SHARDS: usize = 4;

fn run(cluster: &Cluster, words: &str) -> Result<String, String> {
    let mut running = Running::spawn(cluster.command(words));
    if running.wait_for_exit().success() { Ok(running.output()) } else { Err(running.output()) }
}

/// A cluster whose archive is a directory beside its own, and has a cut.
fn up(mut cluster: Cluster, flags: &str) -> Cluster {
    cluster.start(&format!("--shards {SHARDS} --archive {} {flags}", archive(&cluster).display()));
    catch_up(&cluster);
    cluster
}

fn archive(cluster: &Cluster) -> PathBuf {
    cluster.scratch().join("archive")
}

fn entries(dir: &Path) -> Vec<Entry> {
    let index = Index::new(Bucket::open(&Url::Directory(dir.into())).unwrap());
    let numbers = index.first().unwrap().unwrap()..index.last().unwrap().unwrap() + 1;
    index.read(numbers).map(Result::unwrap).collect()
}

fn gaps(cluster: &Cluster) -> usize {
    entries(&archive(cluster)).iter().filter(|it| matches!(it.body, Body::Gap { .. })).count()
}

/// Waits until the archive has all that is committed now.
fn catch_up(cluster: &Cluster) {
    let now = tidemark_archive::Timestamp(tidemark_runtime::Clock::new().now().wall).to_string();
    eventually("the archive", || cluster.status().0["archive"]["time"].as_str() > Some(&now));
}

fn wait_for_problem(status: impl Fn() -> Status, words: &str) {
    eventually(words, || status().0["archive"]["problem"].to_string().contains(words));
}

fn signal_archivers(cluster: &Cluster, which: Signal) {
    cluster.status().pids("archiver").into_iter().for_each(|pid| signal(pid, which));
}

/// Counts on every shard, and logs so much that each copy's log is cut. Gives the count.
fn churn(cluster: &Cluster, megabytes: usize) -> u64 {
    let (mut client, value) = (cluster.connect(), "x".repeat(64 << 10));
    for _ in 0..megabytes * 16 / SHARDS {
        for shard in 0..SHARDS {
            client.call::<()>(&format!("SET {{{}}} {value}", key_on(shard, SHARDS))).unwrap();
        }
        client.count(SHARDS);
        client.commit();
    }
    client.counters(SHARDS)[0]
}

/// The counters that a restore of the newest cut gives.
fn restored(url: &str, variables: Vec<(&'static str, String)>) -> Vec<u64> {
    let mut copy = Cluster::up("--shards 3 --workers 1");
    copy.variables = variables;
    run(&copy, &format!("restore {url}")).unwrap();
    copy.connect().counters(SHARDS)
}

fn assert_restores(cluster: &Cluster, counters: [u64; SHARDS]) {
    assert_eq!(restored(archive(cluster).to_str().unwrap(), Vec::new()), counters);
}

fn unarchived(cluster: &Cluster, node: u16) -> usize {
    fs::read_dir(cluster.dir().join(format!("node-{node}/unarchived"))).map_or(0, Iterator::count)
}

#[test]
fn blocks_that_wait_for_the_archive_outlast_compactions_moves_and_a_crash() {
    let flags = "--nodes 3 --workers 3";
    let mut cluster = up(Cluster::stopped(), flags);
    signal_archivers(&cluster, Signal::STOP);
    churn(&cluster, 8);
    eventually("a log to be cut", || unarchived(&cluster, 0) > 0);
    assert!(cluster.wait_until_healthy().is_healthy(), "the archive is no part of health");
    assert!(run(&cluster, "drain 1").unwrap_err().contains("the archive may need its files"));
    let moved = |it: usize| !cluster.dir().join(format!("node-1/shard-{it}")).exists();
    eventually("the old copies to be deleted", || (0..SHARDS).all(moved));
    let count = churn(&cluster, 1);
    cluster.crash();

    cluster.start(flags);
    catch_up(&cluster);
    assert_eq!(gaps(&cluster), 0);
    assert_restores(&cluster, [count; SHARDS]);
    eventually("the segments to go", || (0..3).all(|node| unarchived(&cluster, node) == 0));
}

#[test]
fn a_shard_whose_log_is_cut_many_times_a_second_gets_its_snapshots() {
    let mut cluster = Cluster::up(&format!("--shards {SHARDS} --workers 1"));
    churn(&cluster, 1);
    cluster.stop();
    let cluster = up(cluster, "");
    let snapshots = || {
        let entries = entries(&archive(&cluster));
        let listed = entries.iter().filter_map(Entry::cut).flat_map(|it| &it.snapshots);
        listed.filter(|it| it.shard.index() == 0).count()
    };
    let (mut client, value) = (cluster.connect(), "x".repeat(256 << 10));
    eventually("a second and a third snapshot", || {
        (0..4)
            .for_each(|_| client.call(&format!("SET {{{}}} {value}", key_on(0, SHARDS))).unwrap());
        snapshots() >= 3
    });
    assert_eq!(gaps(&cluster), 0);
}

#[test]
fn a_drained_node_may_be_switched_off_at_once() {
    let cluster = up(Cluster::stopped(), "--nodes 3 --workers 3");
    churn(&cluster, 1);
    catch_up(&cluster);
    let mut client = cluster.connect();
    client.count(SHARDS);
    client.commit();
    let committed_at = tidemark_runtime::Clock::new().now().wall;
    run(&cluster, "drain 1").unwrap();
    assert!(entries(&archive(&cluster)).last().unwrap().time >= committed_at);
}

#[test]
fn a_clean_stop_archives_its_last_commit() {
    let mut cluster = up(Cluster::stopped(), "--workers 2");
    cluster.connect().count(SHARDS);
    cluster.stop();
    assert_restores(&cluster, [1; SHARDS]);
}

#[test]
fn a_clean_stop_that_cannot_archive_its_last_commit_fails_and_says_so() {
    let cluster = Cluster::stopped();
    let mut running =
        cluster.spawn(&format!("--workers 1 --archive {}", archive(&cluster).display()));
    running.wait_until_ready();
    catch_up(&cluster);
    fs::rename(archive(&cluster), cluster.scratch().join("away")).unwrap();
    cluster.connect().count(SHARDS);
    signal(running.pid(), Signal::TERM);
    assert_eq!(running.wait_for_exit().code(), Some(1));
    let said = running.output();
    assert!(said.contains("the archive lacks the last of it"), "{said}");
}

#[test]
fn a_disk_that_needs_the_room_costs_a_gap_and_no_write() {
    let cluster = Cluster::stopped();
    let Some(_disk) = SmallDisk::mount(cluster.dir().join("node-0")) else { return };
    let mut cluster = up(cluster, "--workers 1");
    signal_archivers(&cluster, Signal::STOP);
    let count = churn(&cluster, 48);
    signal_archivers(&cluster, Signal::CONT);
    catch_up(&cluster);
    assert_eq!(gaps(&cluster), 1);
    assert_restores(&cluster, [count; SHARDS]);
    cluster.stop();
}

#[test]
fn a_full_store_is_reported_and_then_gets_all_that_it_missed() {
    let cluster = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(archive(&cluster)) else { return };
    let cluster = up(cluster, "--workers 2");
    disk.fill();
    let count = churn(&cluster, 8);
    wait_for_problem(|| cluster.status(), "No space left");
    cluster.wait_until_healthy();
    let metrics =
        http(&format!("127.0.0.10:{}", cluster.ports.first + 2), "GET /metrics HTTP/1.0\r\n\r\n");
    assert!(metrics.unwrap().contains("\ntidemark_archive_lag_seconds "));
    disk.empty();
    catch_up(&cluster);
    assert_eq!(gaps(&cluster), 0);
    assert_restores(&cluster, [count; SHARDS]);
}

#[test]
fn an_archive_on_s3_begins_with_snapshots_and_outlasts_a_pause_of_the_server() {
    let Some(minio) = Minio::start() else { return };
    let mut cluster = Cluster::up(&format!("--shards {SHARDS} --copies 2 --workers 3"));
    churn(&cluster, 8);
    cluster.stop();
    cluster.variables = minio.variables();
    cluster.start(&format!("--archive {}/eu", Minio::URL));
    catch_up(&cluster);
    signal(minio.pid(), Signal::STOP);
    cluster.kill("archiver");
    let count = churn(&cluster, 8);
    signal(minio.pid(), Signal::CONT);
    catch_up(&cluster);
    assert_eq!(restored(&format!("{}/eu", Minio::URL), minio.variables()), [count; SHARDS]);
}

#[test]
fn what_is_older_than_archive_keep_is_deleted() {
    let cluster = up(Cluster::stopped(), "--workers 1 --archive-keep 1");
    let count = churn(&cluster, 8);
    catch_up(&cluster);
    eventually("the first entry to go", || {
        !archive(&cluster).join("index/000000000/000000000001").exists()
    });
    let first_objects =
        fs::read_dir(archive(&cluster).join("data")).unwrap().map(|it| it.unwrap().path());
    let first_objects = first_objects.min().unwrap();
    eventually("its objects to go", || !first_objects.exists());
    assert_restores(&cluster, [count; SHARDS]);
}

#[test]
fn another_cluster_and_an_earlier_state_of_this_one_change_nothing() {
    let mut cluster = up(Cluster::stopped(), "--workers 1");
    cluster.stop();
    let earlier = Cluster::stopped();
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([cluster.dir(), earlier.dir()])
            .status()
            .unwrap()
            .success()
    );
    cluster.start("");
    let count = churn(&cluster, 1);
    cluster.stop();
    let before = entries(&archive(&cluster));

    for (mut other, words) in
        [(earlier, "another cluster's"), (Cluster::stopped(), "another cluster's")]
    {
        other.start(&format!("--workers 1 --archive {}", archive(&cluster).display()));
        churn(&other, 1);
        wait_for_problem(|| other.status(), words);
        other.stop();
    }
    assert_eq!(entries(&archive(&cluster)), before);
    assert_restores(&cluster, [count; SHARDS]);
}

#[test]
fn a_node_that_does_not_share_the_directory_uploads_nothing() {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("archive = 'elsewhere'", 2);
    let elsewhere = fleet.0.scratch().join("elsewhere");
    fs::create_dir(&elsewhere).unwrap();
    let mut second = fleet.spawn(1);
    eventually("it to read its config", || fleet.0.scratch().join("data/run/node-1.json").exists());
    fleet.edit("elsewhere", "archive");
    let mut first = fleet.spawn(0);
    [&mut first, &mut second].into_iter().for_each(Running::wait_until_ready);
    let mut client = fleet.0.connect();
    client.count(Fleet::SHARDS);
    client.commit();
    wait_for_problem(|| fleet.status(), "every node must share it");
    assert_eq!(fs::read_dir(elsewhere).unwrap().count(), 0);
}

#[test]
fn a_shard_that_is_given_up_leaves_a_gap_and_is_then_archived_as_empty() {
    let mut cluster = up(Cluster::stopped(), "--workers 2");
    let count = churn(&cluster, 1);
    cluster.stop();
    fs::remove_dir_all(cluster.dir().join("node-0/shard-0")).unwrap();
    cluster.start_unready("");
    eventually("the shard to be given up", || run(&cluster, "accept lost-shards --yes").is_ok());
    churn(&cluster, 1);
    catch_up(&cluster);
    assert_eq!(gaps(&cluster), 1);
    assert_restores(&cluster, [count, 2 * count, 2 * count, 2 * count]);
}

#[test]
fn a_leader_that_starts_on_a_bare_mount_point_begins_no_second_archive() {
    let mut cluster = up(Cluster::stopped(), "--nodes 3 --workers 3");
    let (mount_point, away) = (archive(&cluster), cluster.scratch().join("away"));
    churn(&cluster, 1);
    cluster.stop();
    fs::rename(&mount_point, &away).unwrap();
    fs::create_dir(&mount_point).unwrap();
    let start_without_it = |cluster: &mut Cluster| {
        cluster.start("");
        eventually("the archive to be missed", || {
            assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0, "a second archive");
            cluster.status().0["archive"]["problem"].to_string().contains("mount it again")
        });
    };
    start_without_it(&mut cluster);
    assert!(
        cluster.connect().call::<()>("SET early 1").is_err(),
        "a standby may have been promoted"
    );
    run(&cluster, "accept no-archive --yes").unwrap();
    cluster.wait_until_healthy();
    let count = churn(&cluster, 1);
    fs::rename(&away, &mount_point).unwrap();
    catch_up(&cluster);
    assert_eq!(gaps(&cluster), 0);
    assert_restores(&cluster, [count; SHARDS]);

    // One that has really been deleted is followed by a new URL.
    cluster.stop();
    fs::remove_dir_all(&mount_point).unwrap();
    fs::create_dir(&mount_point).unwrap();
    start_without_it(&mut cluster);
    cluster.stop();
    cluster.start(&format!("--archive {}", away.display()));
    catch_up(&cluster);
    assert_eq!(restored(away.to_str().unwrap(), Vec::new()), [count; SHARDS]);
}

#[test]
fn a_crash_just_after_the_first_cut_does_not_make_the_cluster_forget_its_archive() {
    let mut cluster = Cluster::stopped();
    let mount_point = archive(&cluster);
    let running = cluster.spawn(&format!("--workers 1 --archive {}", mount_point.display()));
    eventually("the index", || mount_point.join("index").exists());
    drop(running);
    fs::rename(&mount_point, cluster.scratch().join("away")).unwrap();
    fs::create_dir(&mount_point).unwrap();
    cluster.start("");
    eventually("the archive to be missed", || {
        assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0, "a second archive");
        cluster.status().0["archive"]["problem"].to_string().contains("mount it again")
    });
}
