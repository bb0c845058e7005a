//! Bad flags, directories and disks get a clear error, and lose nothing.

mod common;

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use common::*;
use tidemark_node::stores::embedded::EmbeddedStore;

const SMALL: &str = "--shards 2 --workers 2";

/// A stopped cluster in which each counter is committed at 3.
fn with_data() -> Cluster {
    let mut cluster = Cluster::up(SMALL);
    let mut client = cluster.connect();
    for _ in 0..3 {
        client.count(2);
        client.commit();
    }
    cluster.stop();
    cluster
}

fn assert_intact(cluster: &mut Cluster) {
    cluster.start("");
    assert_eq!(cluster.connect().counters(2), [3; 2]);
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let files: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!files.is_empty());
    files
}

#[track_caller]
fn assert_says(text: &str, words: &str) {
    assert!(text.contains(words), "expected {words:?} in: {text}");
}

#[test]
fn more_shards_than_a_worker_may_keep_files_open_for_are_refused() {
    let cluster = Cluster::stopped();
    let port = cluster.gateway(0).rsplit_once(':').unwrap().1.to_owned();
    let up_with = |workers: u16| {
        let flags = format!("--port {port} --gateway-threads 1 --shards 160 --workers {workers}");
        let (up, mut limited) = (cluster.command(&format!("up {flags}")), Command::new("prlimit"));
        limited.arg("--nofile=300").arg(up.get_program()).args(up.get_args());
        Running::spawn(limited)
    };
    assert_says(&up_with(1).refusal(), "over 320 files open for its shards, and the limit is 300");
    up_with(4).wait_until_ready();
}

#[test]
fn a_bad_flag_is_refused_before_any_file_is_made() {
    let cluster = Cluster::stopped();
    for (flags, words) in [
        ("--shards 0", "shards"),
        ("--shards 20000", "shards must be"),
        ("--shards many", "--shards"),
        ("--nodes 0", "--nodes must be"),
        ("--nodes 3 --workers 2", "--workers must be"),
        ("--shards 4 --workers 5", "--workers must be"),
        ("--copies 3", "copies must be 1 or 2"),
        ("--copies 2 --nodes 2", "three or more nodes"),
        ("--checkpoint-ms 0", "checkpoint-ms must be"),
        ("--session-ttl soon", "--session-ttl"),
        ("--max-memory lots", "--max-memory"),
        ("--etcd ftp://etcd", "not an etcd URL"),
        ("--tls-ca ca.pem", "--tls-cert"),
    ] {
        assert_says(&cluster.refusal(flags), words);
        assert!(!cluster.dir().exists(), "{flags}");
    }
}

#[test]
fn a_port_in_use_is_named_and_fixes_nothing_about_the_directory() {
    let mut cluster = Cluster::stopped();
    for (ip, offset) in [
        ("127.0.0.1", 0),
        ("127.0.0.1", 4),
        ("127.0.0.10", 5),
        ("127.0.0.10", 1),
        ("127.0.0.10", 11),
    ] {
        let squatter = TcpListener::bind((ip, cluster.ports.first + offset)).unwrap();
        let words = format!("{} is already in use", squatter.local_addr().unwrap());
        assert_says(&cluster.refusal(SMALL), &words);
    }
    cluster.start("--shards 1");
}

#[test]
fn a_relays_port_in_use_is_refused_like_any_other() {
    let cluster = Cluster::stopped();
    let squatter = TcpListener::bind(("127.0.0.11", cluster.ports.first + 3)).unwrap();
    let words = format!("{} is already in use", squatter.local_addr().unwrap());
    assert_says(&cluster.refusal(&format!("{SMALL} --nodes 2 --relay-above 0")), &words);
}

#[test]
fn a_directory_in_use_is_refused_and_its_cluster_goes_on() {
    let mut cluster = Cluster::up(SMALL);
    let other_ports = Ports::reserve();
    let second = Running::spawn(cluster.command(&format!("up --port {}", other_ports.first)));
    assert_says(&second.refusal(), &format!("supervisor, pid {}", cluster.running().pid()));
    cluster.wait_until_healthy().assert_no_rollback();
}

#[test]
fn a_directory_made_with_another_shape_is_refused() {
    let mut cluster = with_data();
    assert_says(&cluster.refusal("--shards 3"), "made with --shards 2");
    assert_says(&cluster.refusal("--nodes 2"), "made with --nodes 1");
    assert_says(&cluster.refusal("--copies 2"), "made with --copies 1");
    assert_says(&cluster.refusal("--etcd http://127.0.0.1:1"), "made without --etcd");
    // The store remembers too.
    fs::remove_file(cluster.dir().join("cluster.toml")).unwrap();
    assert_says(&cluster.refusal("--shards 3"), "made with 2 shards");
    cluster.start(SMALL);
    assert_eq!(cluster.connect().counters(2), [3; 2]);
}

#[test]
fn a_missing_store_is_never_taken_for_a_new_cluster() {
    let mut cluster = with_data();
    let (store, aside) = (cluster.dir().join("coordinator"), cluster.scratch().join("aside"));
    fs::rename(&store, &aside).unwrap();
    let records = cluster.scratch().join("records");
    move_records(&cluster.dir().join("node-0"), &records);
    assert_says(&cluster.refusal(""), "is missing, but");
    move_records(&records, &cluster.dir().join("node-0"));
    assert_intact(&mut cluster);
}

#[test]
fn an_old_store_is_written_again_though_every_worker_has_restarted() {
    let mut cluster = with_data();
    let (store, scratch) = (cluster.dir().join("coordinator"), cluster.scratch().to_owned());
    let (old, newest) = (scratch.join("old"), scratch.join("newest"));
    assert!(Command::new("cp").arg("-a").args([&store, &old]).status().unwrap().success());
    cluster.start("");
    let mut client = cluster.connect();
    client.count(2);
    client.commit();
    cluster.stop();

    fs::rename(&store, &newest).unwrap();
    fs::rename(&old, &store).unwrap();
    cluster.start("");
    assert_eq!(cluster.connect().counters(2), [4; 2]);
}

#[test]
fn a_damaged_store_is_refused() {
    let mut cluster = with_data();
    let path = cluster.dir().join("coordinator/store.redb");
    let intact = fs::read(&path).unwrap();
    for damaged in [&[][..], &intact[..intact.len() / 2], &vec![0x5a; intact.len()]] {
        fs::write(&path, damaged).unwrap();
        assert_says(&cluster.refusal(""), "is damaged");
    }
    fs::write(&path, intact).unwrap();
    assert_intact(&mut cluster);
}

#[test]
fn damage_that_makes_the_stores_database_panic_is_still_called_damage() {
    let cluster = with_data();
    // redb trusts a file that was closed cleanly.
    drop(EmbeddedStore::open(&cluster.dir().join("coordinator")).unwrap());
    let path = cluster.dir().join("coordinator/store.redb");
    let mut bytes = fs::read(&path).unwrap();
    // After the header, each page begins with its kind.
    bytes.chunks_mut(4096).skip(1).for_each(|page| page[0] = 0x5a);
    fs::write(&path, bytes).unwrap();
    assert_says(&cluster.refusal(""), "is damaged: redb panicked");
}

#[test]
fn a_torn_log_tail_is_ignored() {
    let mut cluster = with_data();
    for path in files_in(&cluster.dir().join("node-0/shard-0")) {
        let torn = fs::read(&path).unwrap().split_off(17);
        fs::File::options().append(true).open(path).unwrap().write_all(&torn[..99]).unwrap();
    }
    assert_intact(&mut cluster);
    let mut client = cluster.connect();
    client.count(2);
    client.commit();
    cluster.crash();
    cluster.start("");
    assert_eq!(cluster.connect().counters(2), [4; 2]);
}

/// Spoils shard 0, sees it refuse while shard 1 serves, and then puts its files back.
fn assert_refuses_until_restored(spoil: impl Fn(&Path)) {
    let cluster = with_data();
    let dir = cluster.dir().join("node-0/shard-0");
    let intact: Vec<_> = files_in(&dir).into_iter().map(|p| (fs::read(&p).unwrap(), p)).collect();
    spoil(&dir);
    let mut up = cluster.spawn("--op-timeout-ms 300");
    eventually("the reason", || up.output().contains("restore this disk"));
    // The worker may say that before the gateway has started.
    eventually("the gateway", || std::net::TcpStream::connect(cluster.gateway(0)).is_ok());
    let get = |shard| cluster.connect().call::<u64>(&format!("GET {}", key_on(shard, 2)));
    eventually("the other shard", || get(1) == Ok(3));
    assert_eq!(get(0).unwrap_err().code(), Some("TRYAGAIN"));
    assert_says(&cluster.status().0["problems"].to_string(), "restore this disk");
    assert!(!up.has_said_ready());

    fs::create_dir_all(&dir).unwrap();
    intact.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    up.wait_until_ready();
    eventually("the restored shard", || get(0) == Ok(3));
}

#[test]
fn a_shard_whose_committed_data_is_missing_refuses_to_serve_and_says_why() {
    assert_refuses_until_restored(|dir| fs::remove_dir_all(dir).unwrap());
}

#[test]
fn a_shard_whose_committed_data_is_damaged_refuses_to_serve_and_says_why() {
    assert_refuses_until_restored(|dir| rot_from_the_key(dir, 300));
}

#[test]
fn a_shard_with_one_rotten_byte_in_each_file_is_mended() {
    let mut cluster = with_data();
    rot_from_the_key(&cluster.dir().join("node-0/shard-0"), 1);
    assert_intact(&mut cluster);
}

fn rot_from_the_key(dir: &Path, rotten_bytes: usize) {
    let key = key_on(0, 2);
    for path in files_in(dir) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(key.len()).position(|text| text == key.as_bytes()) {
            bytes[at..].iter_mut().take(rotten_bytes).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn a_full_disk_commits_nothing_more_says_so_and_loses_nothing() {
    let mut cluster = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(cluster.dir().join("node-0")) else { return };
    cluster.start(&format!("{SMALL} --evict-stalled-ms 0 --lease-ms 5000"));
    let mut client = cluster.connect();
    client.count(2);
    client.commit();
    disk.fill_all_but_2_mib();
    client.call::<()>(&format!("SET large {}", "x".repeat(4 << 20))).unwrap();
    eventually("the reason", || cluster.status().0["problems"].to_string().contains("No space"));
    assert_eq!(client.call("SESSION WAIT 200"), Ok(2));

    disk.empty();
    client.commit();
    cluster.crash();
    cluster.start("");
    assert_eq!(cluster.connect().call("STRLEN large"), Ok(4 << 20));
}

#[test]
fn with_one_copy_a_drain_passes_over_a_node_that_has_too_little_room() {
    let mut cluster = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(cluster.dir().join("node-2")) else { return };
    cluster.start("--nodes 3 --shards 6 --workers 3");
    let value = "x".repeat(4 << 20);
    let keys = [2, 3].map(|shard| key_on(shard, 6));
    let mut durable = Client::connect(&format!("127.0.0.10:{}", cluster.ports.first + 5));
    for key in &keys {
        eventually("a commit", || durable.call::<()>(&format!("SET {key} {value}")).is_ok());
    }
    disk.fill_all_but_2_mib();
    assert!(Running::spawn(cluster.command("drain 1")).wait_for_exit().success());
    for key in &keys {
        eventually("the value", || durable.call(&format!("STRLEN {key}")) == Ok(4 << 20));
    }
}

#[test]
fn the_embedded_store_outlives_a_full_disk() {
    use tidemark_coordinator::{CoordinatorStore, StoreReply, StoreRequest, Swap};
    use tidemark_node::stores::embedded::EmbeddedStore;
    use tidemark_proto::Revision;

    let scratch = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(scratch.path().join("disk")) else { return };
    let mut store = EmbeddedStore::open(&disk.0).unwrap();
    let puts = vec![("cut".to_owned(), vec![7; 4 << 20])];
    let swap = Swap { expected: Revision(0), next: Revision(1), puts, deletes: Vec::new() };
    disk.fill();
    let StoreReply::Failed(why) = store.call(StoreRequest::Swap(swap.clone())) else { panic!() };
    assert_says(&why, "No space");
    disk.empty();
    assert_eq!(store.call(StoreRequest::Swap(swap)), StoreReply::Swapped);
    drop(store);
    let revision = EmbeddedStore::open(&disk.0).unwrap().call(StoreRequest::ReadRevision);
    assert_eq!(revision, StoreReply::Revision(Revision(1)));
}

/// Returns once `status` has a problem with these words.
fn await_problem(cluster: &Cluster, words: &str) {
    eventually(words, || cluster.status().0["problems"].to_string().contains(words));
}

#[test]
fn up_keeps_its_number_of_workers_so_that_it_starts_again_on_a_full_disk() {
    let mut cluster = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(cluster.dir()) else { return };
    // This differs from the default, which is half the cores.
    let workers = if std::thread::available_parallelism().unwrap().get() < 4 { 2 } else { 1 };
    cluster.start(&format!("--shards 2 --workers {workers} --lease-ms 5000"));
    cluster.crash();
    disk.fill();
    cluster.start("--lease-ms 5000");
    assert_eq!(cluster.status().pids("worker").len(), workers);
}

#[test]
fn a_cluster_on_one_full_disk_is_read_and_backed_up_even_after_a_crash() {
    let mut cluster = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(cluster.dir()) else { return };
    cluster.start(&format!("{SMALL} --lease-ms 5000"));
    let mut client = cluster.connect();
    client.call::<()>("SET gold 30").unwrap();
    client.commit();
    for round in ["first", "second"] {
        disk.fill();
        await_problem(&cluster, "serving only reads");
        assert_eq!(cluster.connect().call("GET gold"), Ok(30));
        let backup = cluster.scratch().join(round);
        let taken = cluster.command(&format!("backup {}", backup.display())).output().unwrap();
        assert!(taken.status.success(), "{taken:?}");
        cluster.crash();
        disk.fill();
        cluster.start("--lease-ms 5000");
    }
    disk.empty();
    cluster.wait_until_healthy();
    assert_eq!(cluster.connect().call("INCR gold"), Ok(31));
}

#[test]
fn a_worker_that_has_the_only_copy_of_a_shard_is_resumed_and_not_killed_after_a_pause_and_puts_off_its_stop()
 {
    ["rollback", "recover"].into_iter().for_each(pause_and_stop_a_worker_with_the_only_copy);
}

fn pause_and_stop_a_worker_with_the_only_copy(on_crash: &str) {
    let mut cluster = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(cluster.dir().join("node-0")) else { return };
    let flags = &format!("--shards 1 --workers 1 --lease-ms 200 --on-crash {on_crash}");
    cluster.start(flags);
    let mut client = cluster.connect();
    client.call::<()>(&format!("SET large {}", "x".repeat(1 << 20))).unwrap();
    client.commit();
    // A file that is still open would give its space back only after the disk had been filled.
    cluster.stop();
    cluster.start(flags);
    let [worker, supervisor] = ["worker", "supervisor"].map(|role| cluster.status().pids(role)[0]);
    // The shard's files go while neither can look, and nothing can be written in their place.
    [supervisor, worker].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    fs::remove_dir_all(disk.0.join("shard-0")).unwrap();
    disk.fill();
    [worker, supervisor].into_iter().for_each(|pid| signal(pid, Signal::CONT));
    await_problem(&cluster, ".snap: No space");
    std::thread::sleep(Duration::from_millis(500));

    // A supervisor kills a worker that has stood still for ten seconds, or for half a second.
    signal(worker, Signal::STOP);
    std::thread::sleep(Duration::from_secs(5));
    let stat = || fs::read_to_string(format!("/proc/{worker}/stat")).expect("it is not killed");
    eventually("its supervisor to resume it", || !stat().contains(") T "));
    signal(worker, Signal::TERM);
    std::thread::sleep(Duration::from_secs(1));
    disk.empty();
    eventually("it has stopped", || !is_alive(worker));
    cluster.wait_until_healthy();
    assert_eq!(cluster.connect().call("STRLEN large"), Ok(1 << 20));
}

#[test]
fn an_empty_path_in_a_config_and_an_empty_workload_are_refused() {
    let cluster = Cluster::stopped();
    let file = cluster.scratch().join("file.toml");
    fs::write(&file, "dir = ''\n[[node]]\nid = 0\naddress = '127.0.0.1'\n").unwrap();
    let output = tidemark(["metrics-token", "--config"]).arg(&file).output().unwrap();
    assert_says(&String::from_utf8_lossy(&output.stderr), "has an empty path");
    fs::write(&file, "\n").unwrap();
    let output = tidemark(["bench", "--cluster", &cluster.gateway(0)]).arg(&file).output().unwrap();
    assert_says(&String::from_utf8_lossy(&output.stderr), "file.toml is empty");
}
