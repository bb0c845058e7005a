//! A worker that is killed or paused loses nothing, while its supervisor lives.

mod common;

use common::{Cluster, Signal, eventually, is_alive, key_on, signal};

const SHARDS: usize = 6;
/// Whatever a test does between two waits is still uncommitted when it strikes.
const RARE_COMMITS: &str = "--shards 6 --checkpoint-ms 20000 --max-loss-ms 90000";

/// Each round counts on every shard, and sends the signal to some workers with nothing committed.
fn count_through(shape: &str, sent: Signal, victims: usize) {
    let mut cluster = Cluster::up(&format!("{RARE_COMMITS} {shape} --op-timeout-ms 60000"));
    let mut client = cluster.connect();
    for round in 1..=3 {
        let workers = cluster.wait_until_healthy().pids("worker");
        assert_eq!(client.count(SHARDS), [round; SHARDS]);
        let victims: Vec<_> = workers.iter().cycle().skip(round as usize).take(victims).collect();
        victims.iter().for_each(|&&pid| signal(pid, sent));
        eventually("them to die", || !victims.iter().any(|&&pid| is_alive(pid)));
        assert_eq!(client.counters(SHARDS), [round; SHARDS]);
    }
    cluster.wait_until_healthy().assert_no_rollback();
    cluster.stop();
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), [3; SHARDS]);
}

#[test]
fn a_killed_worker_loses_nothing() {
    count_through("--workers 2", Signal::KILL, 1);
}

#[test]
fn a_worker_that_is_ended_by_other_signals_time_after_time_loses_nothing() {
    count_through("--workers 1", Signal::USR1, 1);
    count_through("--workers 1", Signal::ABORT, 1);
}

#[test]
fn a_workers_core_dump_would_hold_neither_its_data_nor_its_tail() {
    const ANONYMOUS_MEMORY: u32 = 0b11;
    let cluster = Cluster::up("--shards 1 --workers 1");
    let worker = cluster.wait_until_healthy().pids("worker")[0];
    let filter = std::fs::read_to_string(format!("/proc/{worker}/coredump_filter")).unwrap();
    assert_eq!(u32::from_str_radix(filter.trim(), 16).unwrap() & ANONYMOUS_MEMORY, 0);
}

#[test]
fn every_worker_killed_at_once_loses_nothing_with_two_copies() {
    count_through("--nodes 3 --workers 3 --copies 2", Signal::KILL, 3);
}

#[test]
fn a_paused_worker_that_is_alone_on_its_node_is_replaced_and_loses_nothing() {
    count_through("--nodes 3 --workers 3", Signal::STOP, 1);
}

#[test]
fn workers_that_die_just_as_the_cluster_is_stopped_lose_nothing() {
    for shape in ["--workers 2", "--nodes 3 --workers 3 --copies 2"] {
        let mut cluster = Cluster::up(&format!("{RARE_COMMITS} {shape}"));
        for round in 1..=3 {
            let workers = cluster.wait_until_healthy().pids("worker");
            assert_eq!(cluster.connect().count(SHARDS), [round; SHARDS]);
            workers.iter().for_each(|&pid| signal(pid, Signal::KILL));
            cluster.stop();
            cluster.start("");
        }
        assert_eq!(cluster.connect().counters(SHARDS), [3; SHARDS]);
    }
}

#[test]
fn a_large_uncommitted_value_outlives_its_worker() {
    let cluster = Cluster::up(&format!("{RARE_COMMITS} --workers 1 --op-timeout-ms 60000"));
    let (mut client, key) = (cluster.connect(), key_on(0, SHARDS));
    client.call::<()>(&format!("SET {key} {}", "x".repeat(10 << 20))).unwrap();
    cluster.kill("worker");
    assert_eq!(client.call(&format!("STRLEN {key}")), Ok(10 << 20));
    cluster.wait_until_healthy().assert_no_rollback();
}

#[test]
fn a_worker_whose_tail_has_been_overwritten_costs_an_ordinary_rollback() {
    let cluster = Cluster::up(&format!("{RARE_COMMITS} --workers 1 --op-timeout-ms 60000"));
    let mut client = cluster.connect();
    client.count(SHARDS);
    let worker = cluster.status().pids("worker")[0];
    let is_tail = |path: &std::path::PathBuf| {
        path.read_link().is_ok_and(|it| it.to_string_lossy().contains("tidemark-tail"))
    };
    let files = std::fs::read_dir(format!("/proc/{worker}/fd")).unwrap();
    let tail = files.map(|file| file.unwrap().path()).find(is_tail).unwrap();
    // Past the header, where the first segments hold what has just been answered.
    let tail = std::fs::File::options().write(true).open(tail).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&tail, &[0xff; 1 << 17], 1 << 16).unwrap();
    signal(worker, Signal::KILL);
    let told = client.call::<()>("SESSION WAIT 60000").unwrap_err().to_string();
    // An idle shard seals its first operation at once.
    let kept = (0..2).find(|kept| told.contains(&format!("kept={kept} issued=6"))).expect(&told);
    assert_eq!(cluster.connect().counters(SHARDS), [kept, 0, 0, 0, 0, 0]);
}
