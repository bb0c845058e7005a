//! Operators' mistakes with directories: disks that are swapped, shared or foreign, and clones.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use common::*;
use pollster::block_on;

const SHARDS: usize = 6;
/// Dozens of these clusters share the cores, so a starved one gets time to answer. Its lease is the default.
const THREE_NODES: &str = "--shards 6 --nodes 3 --workers 3 --op-timeout-ms 30000";

/// A running cluster in which every counter is 1.
fn counted(flags: &str) -> Cluster {
    let cluster = Cluster::up(&format!("{THREE_NODES} {flags}"));
    count_once(&cluster);
    cluster
}

fn count_once(cluster: &Cluster) {
    let mut client = cluster.connect();
    client.count(SHARDS);
    client.commit();
}

fn node_dir(cluster: &Cluster, node: u16) -> PathBuf {
    cluster.dir().join(format!("node-{node}"))
}

fn swap(a: &Path, b: &Path) {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    renameat_with(CWD, a, CWD, b, RenameFlags::EXCHANGE).unwrap();
}

fn copy(from: &Path, to: &Path) {
    // A running cluster may delete a file under it.
    Command::new("cp").arg("-a").args([from, to]).status().unwrap();
}

/// Every file under `dir`, with its bytes.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entry = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    fs::read_dir(dir).unwrap().flat_map(|it| entry(it.unwrap().path())).collect()
}

#[track_caller]
fn assert_unchanged(dir: &Path, before: &BTreeMap<PathBuf, Vec<u8>>) {
    let after = contents(dir);
    let changed = after.keys().chain(before.keys()).find(|&it| before.get(it) != after.get(it));
    assert_eq!(changed, None);
}

/// A killed process may still finish the write that it is in. It holds this lock until it has.
fn crash_and_wait(cluster: &mut Cluster) {
    cluster.crash();
    fs::File::open(cluster.dir().join("run/up.json")).unwrap().lock().unwrap();
}

#[track_caller]
fn wait_until_it_says(running: &Running, words: &str) {
    eventually(words, || running.output().contains(words));
}

#[test]
fn swapped_disks_are_refused_untouched() {
    let mut cluster = counted("");
    crash_and_wait(&mut cluster);
    let [first, second] = [0, 1].map(|node| node_dir(&cluster, node));
    swap(&first, &second);
    let before = [&first, &second].map(|dir| contents(dir));
    assert!(cluster.refusal("").contains("is the disk of node 1, and this is node 0"));
    assert_unchanged(&first, &before[0]);
    assert_unchanged(&second, &before[1]);
    swap(&first, &second);
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn swapped_disks_with_no_labels_are_known_by_their_shards() {
    let mut cluster = counted("");
    crash_and_wait(&mut cluster);
    let [first, second] = [0, 1].map(|node| node_dir(&cluster, node));
    [&first, &second].iter().for_each(|dir| fs::remove_file(dir.join("label")).unwrap());
    swap(&first, &second);
    let before = [&first, &second].map(|dir| contents(dir));
    let mut up = cluster.spawn(THREE_NODES);
    wait_until_it_says(&up, "holds the shards of node 1, and lacks those of node 0");
    wait_until_it_says(&up, "holds the shards of node 0, and lacks those of node 1");
    up.stop();
    assert_unchanged(&first, &before[0]);
    assert_unchanged(&second, &before[1]);
    swap(&first, &second);
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [1; SHARDS]);
    eventually("a label", || {
        fs::read_to_string(second.join("label")).is_ok_and(|it| it.contains("node 1"))
    });
}

/// That is where it ends up if it moved, or was refilled, while the disks were mixed up.
#[test]
fn a_shard_is_found_on_another_nodes_disk_that_has_no_label() {
    let mut cluster = counted("");
    cluster.stop();
    let [first, second] = [0, 1].map(|node| node_dir(&cluster, node));
    fs::rename(second.join("shard-2"), first.join("shard-2")).unwrap();
    fs::remove_file(first.join("label")).unwrap();
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn a_disk_is_not_labelled_while_another_node_is_away_whose_disk_it_may_be() {
    let mut cluster = counted("--copies 2");
    cluster.stop();
    let label = node_dir(&cluster, 1).join("label");
    let mut nodes: Vec<_> =
        (0..3).map(|id| spawn_node(&cluster, &format!("n{id}"), id, "")).collect();
    nodes.iter_mut().for_each(Running::wait_until_ready);
    // Node 1 can restart without node 2 once that is no longer a witness.
    nodes.pop().unwrap().stop();
    count_once(&cluster);
    wait_until_it_says(&nodes[0], "the witnesses of the store are now nodes [0, 1]\n");
    count_once(&cluster);
    nodes[1].stop();
    fs::remove_file(&label).unwrap();
    nodes[1] = spawn_node(&cluster, "n1", 1, "");
    nodes[1].wait_until_ready();
    count_once(&cluster);
    // A worker asks once a second whether it may label its disk.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!label.exists());
    nodes.push(spawn_node(&cluster, "n2", 2, ""));
    eventually("a label", || label.exists());
}

#[test]
fn disks_that_are_swapped_under_running_nodes_are_left_alone_until_they_are_swapped_back() {
    let mut cluster = counted("");
    let [first, second] = [1, 2].map(|node| node_dir(&cluster, node));
    swap(&first, &second);
    let problems = || cluster.status().0["problems"].to_string();
    eventually("the reason", || problems().contains("is the disk of node 2, and this is node 1"));
    assert!(!first.join("shard-2").exists() && !second.join("shard-4").exists());
    swap(&first, &second);
    cluster.wait_until_healthy();
    count_once(&cluster);
    cluster.crash();
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);
}

#[test]
fn nothing_is_saved_in_the_mount_point_of_a_disk_that_is_unmounted() {
    let cluster = Cluster::stopped();
    let (disk, dir) = (cluster.scratch().join("disk"), node_dir(&cluster, 0));
    [&disk, &dir].iter().for_each(|it| fs::create_dir_all(it).unwrap());
    // The mounts are in a namespace that ends with `up`.
    let mut up = Command::new("unshare");
    let script = r#"mount -t tmpfs disk "$0" && mount --bind "$0" "$1" && shift && exec "$@""#;
    up.args(["--mount", "sh", "-c", script]).args([&disk, &dir]);
    if !Command::new("unshare")
        .args(["--mount", "true"])
        .output()
        .is_ok_and(|it| it.status.success())
    {
        return skip("mounting needs root");
    }
    let inner = cluster.command(&format!("up --port {} {THREE_NODES}", cluster.ports.first));
    up.arg(inner.get_program()).args(inner.get_args());
    let mut up = Running::spawn(up);
    up.wait_until_ready();
    count_once(&cluster);
    let inside = |command: &[&str], paths: &[&PathBuf]| {
        let mut nsenter = Command::new("nsenter");
        nsenter.args(["--mount", "--target", &up.pid().to_string()]).args(command).args(paths);
        assert!(nsenter.status().unwrap().success());
    };
    inside(&["umount", "--lazy"], &[&dir]);
    eventually("the reason", || cluster.status().0["problems"].to_string().contains("unmounted"));
    assert!(contents(&dir).is_empty());
    cluster.kill("worker");
    eventually("the next worker's reason", || {
        let problems = cluster.status().0["problems"].as_array().unwrap().clone();
        problems.iter().filter_map(|problem| problem.as_str()).any(|problem| {
            problem.starts_with("node-0/worker-0 is not running; last time:")
                && problem.contains("has been unmounted")
        })
    });
    assert!(contents(&dir).is_empty());
    inside(&["mount", "--bind"], &[&disk, &dir]);
    cluster.wait_until_healthy();
    assert_eq!(cluster.connect().counters(SHARDS), [1; SHARDS]);
}

/// A new cluster that has been stopped, and the disk that node 1 had, which is now mounted elsewhere.
fn stopped_and_unmounted(flags: &str) -> Option<(Cluster, SmallDisk)> {
    let mut cluster = Cluster::stopped();
    let aside = SmallDisk::mount(cluster.scratch().join("aside"))?;
    let _disk = bind(&aside, &node_dir(&cluster, 1));
    cluster.start(&format!("{THREE_NODES} {flags}"));
    cluster.stop();
    Some((cluster, aside))
}

fn bind(disk: &SmallDisk, at: &Path) -> SmallDisk {
    bind_dir(&disk.0, at)
}

fn bind_dir(source: &Path, at: &Path) -> SmallDisk {
    fs::create_dir_all(at).unwrap();
    assert!(Command::new("mount").arg("--bind").args([source, at]).status().unwrap().success());
    SmallDisk(at.into())
}

#[test]
fn with_one_copy_a_node_that_starts_before_its_disk_is_mounted_waits_for_it() {
    // Its shards are empty, so the bare mount point would do for them.
    let Some((cluster, aside)) = stopped_and_unmounted("") else { return };
    let (dir, mut up) = (node_dir(&cluster, 1), cluster.spawn(THREE_NODES));
    wait_until_it_says(&up, "has been unmounted");
    assert!(contents(&dir).is_empty());
    let disk = bind(&aside, &dir);
    up.wait_until_ready();
    // With the coordinator paused, all three stay witnesses, so any one may come back empty.
    let status = cluster.wait_until_healthy();
    signal(status.pids("coordinator")[0], Signal::STOP);
    status.pids("").into_iter().for_each(|pid| signal(pid, Signal::KILL));
    up.wait_for_exit();

    drop(disk);
    fs::remove_file(cluster.dir().join("run/node-1.mount")).unwrap();
    cluster.spawn(THREE_NODES).wait_until_ready();
}

#[test]
fn with_two_copies_a_node_whose_disk_is_not_mounted_says_so_and_is_refilled() {
    let Some((cluster, aside)) = stopped_and_unmounted("--copies 2") else { return };
    let (dir, mut up) = (node_dir(&cluster, 1), cluster.spawn(THREE_NODES));
    wait_until_it_says(&up, "node 1's disk is not mounted");
    wait_until_it_says(&up, "has been unmounted");
    assert!(contents(&dir).is_empty());
    fs::create_dir(aside.0.join("new")).unwrap();
    let _new_disk = bind_dir(&aside.0.join("new"), &dir);
    up.wait_until_ready();
    cluster.wait_until_healthy();
    up.stop();
}

#[test]
fn files_that_are_deleted_just_before_a_clean_stop_are_written_again_first() {
    for flags in ["", "--copies 2"] {
        let mut cluster = counted(flags);
        cluster.wait_until_healthy();
        for node in 0..3 {
            let aside = cluster.scratch().join(format!("gone-{node}"));
            fs::rename(node_dir(&cluster, node), aside).unwrap();
        }
        cluster.stop();
        cluster.start(THREE_NODES);
        assert_eq!(cluster.connect().counters(SHARDS), [1; SHARDS]);
    }
}

#[test]
fn a_directory_that_has_lost_its_config_does_not_come_to_remember_too_few_nodes() {
    let mut cluster = counted("");
    cluster.stop();
    fs::remove_file(cluster.dir().join("cluster.toml")).unwrap();
    assert!(cluster.refusal("--shards 6").contains("give --nodes as it was"));
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn another_clusters_disk_is_refused_untouched_with_or_without_its_label() {
    let (mut ours, mut theirs) = (counted(""), counted(""));
    ours.stop();
    theirs.stop();
    let dir = node_dir(&ours, 1);
    swap(&dir, &node_dir(&theirs, 1));
    for _ in 0..2 {
        let (before, mut up) = (contents(&dir), ours.spawn(THREE_NODES));
        wait_until_it_says(&up, "its disk belongs to another cluster");
        up.stop();
        assert_unchanged(&dir, &before);
        let _ = fs::remove_file(dir.join("label"));
    }
}

/// Runs one `node` of the cluster that `up` made. `edit` changes that node's part of the config.
fn spawn_node(cluster: &Cluster, name: &str, id: u16, edit: &str) -> Running {
    let config = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let id_line = format!("id = {id}\n");
    let path = cluster.dir().join(format!("{name}.toml"));
    fs::write(&path, config.replace(&id_line, &format!("{id_line}{edit}\n"))).unwrap();
    let mut node = tidemark(["node", "--id", &id.to_string(), "--config"]);
    node.arg(path);
    Running::spawn(node)
}

/// The nodes of a cluster in which every counter is 1, each with a supervisor of its own.
fn separate_nodes() -> (Cluster, Vec<Running>) {
    let mut cluster = counted("");
    cluster.stop();
    let mut nodes: Vec<_> =
        (0..3).map(|id| spawn_node(&cluster, &format!("n{id}"), id, "")).collect();
    nodes.iter_mut().for_each(Running::wait_until_ready);
    (cluster, nodes)
}

fn status_of_nodes(cluster: &Cluster) -> Status {
    let mut status = tidemark(["status", "--json", "--config"]);
    Status::from(status.arg(cluster.dir().join("cluster.toml")).output().unwrap())
}

#[test]
fn a_second_node_can_take_neither_the_disk_nor_the_id_of_one_that_runs() {
    let ((cluster, _nodes), ports) = (separate_nodes(), Ports::reserve());
    let elsewhere = format!("port = {}\ndir = 'second'", ports.first);
    let sharing =
        |id| spawn_node(&cluster, "second", id, &format!("{elsewhere}\ndata_dir = 'node-1'"));
    assert!(sharing(2).refusal().contains("is the disk of node 1"));
    assert!(sharing(1).refusal().contains("already in use by another node"));

    let load = Load::start(&cluster.gateway(0), SHARDS);
    let empty = spawn_node(&cluster, "second", 1, &elsewhere);
    wait_until_it_says(&empty, "worker 0 of node 1 is already running");
    load.finish();
    assert_eq!(Status::wait_until_healthy(|| status_of_nodes(&cluster)).worldline(), 1);
}

/// It listens elsewhere, as another machine would with `listen = "0.0.0.0"`.
#[test]
fn a_second_node_cannot_take_the_id_of_one_that_runs_by_giving_the_same_address() {
    let (cluster, _nodes) = separate_nodes();
    let load = Load::start(&cluster.gateway(0), SHARDS);
    let elsewhere = "listen = '127.0.0.99'\ndir = 'second'\ndata_dir = 'second/disk'";
    let second = spawn_node(&cluster, "second", 1, elsewhere);
    wait_until_it_says(&second, "of node 1 is already running, on another machine");
    load.finish();
    assert_eq!(Status::wait_until_healthy(|| status_of_nodes(&cluster)).worldline(), 1);
}

#[test]
fn a_cloned_node_never_joins_but_the_node_itself_may_move() {
    let ((cluster, mut nodes), ports) = (separate_nodes(), Ports::reserve());
    copy(&node_dir(&cluster, 1), &cluster.dir().join("copy"));
    let port = format!("port = {}", ports.first);
    let clone =
        spawn_node(&cluster, "clone", 1, &format!("{port}\ndir = 'clone'\ndata_dir = 'copy'"));
    wait_until_it_says(&clone, "its disk is a copy of node 1's");
    count_once(&cluster);
    wait_until_it_says(&clone, "gateway started");
    let mut through_clone = Client::connect(&format!("127.0.0.11:{}", ports.first));
    through_clone.0.set_read_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    assert!(through_clone.call::<u64>("DBSIZE").is_err(), "its gateway must not serve");

    nodes[1].stop();
    drop(clone);
    let mut moved = spawn_node(&cluster, "moved", 1, &port);
    moved.wait_until_ready();
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);
    assert_eq!(status_of_nodes(&cluster).worldline(), 1);
}

#[test]
fn a_copy_of_a_running_clusters_directory_names_neither_its_processes_nor_its_addresses() {
    let (original, clone) = (counted(""), Cluster::stopped());
    copy(&original.dir(), &clone.dir());
    assert!(clone.status().pids("").is_empty() && clone.status().shards().is_empty());
    let backup = format!("backup {}", clone.scratch().join("backup").display());
    let bench = concat!("bench ", env!("CARGO_MANIFEST_DIR"), "/../../workloads/tidewater.toml");
    for command in ["drain 1", &backup, &format!("{bench} --sessions 10 --seconds 1")] {
        let said = Running::spawn(clone.command(command)).refusal();
        assert!(said.contains("is not running"), "{said}");
    }
}

#[test]
fn a_clone_dials_none_of_the_originals_addresses_and_is_a_cluster_of_its_own() {
    let (mut original, mut clone) = (counted("--copies 2"), Cluster::stopped());
    let status = original.wait_until_healthy();
    // All at one instant, as a snapshot of the file system would be.
    status.pids("").into_iter().for_each(|pid| signal(pid, Signal::STOP));
    copy(&original.dir(), &clone.dir());
    status.pids("").into_iter().for_each(|pid| signal(pid, Signal::CONT));
    original.crash();
    let listen = |process: &serde_json::Value| {
        wait_for("its port", || TcpListener::bind(process["address"].as_str()?).ok())
    };
    let originals: Vec<_> = status.processes().iter().map(listen).collect();

    let mut up = clone.spawn(THREE_NODES);
    eventually("the gateway", || std::net::TcpStream::connect(clone.gateway(0)).is_ok());
    count_once(&clone);
    up.wait_until_ready();
    up.stop();
    clone.start(THREE_NODES);
    assert_eq!(clone.connect().counters(SHARDS), [2; SHARDS]);
    for listener in originals {
        listener.set_nonblocking(true).unwrap();
        assert!(listener.accept().is_err(), "it dialled {:?}", listener.local_addr());
    }
}

fn token_after_a_write(cluster: &Cluster) -> String {
    let mut client = cluster.connect();
    let token: String = client.call("SESSION NEW").unwrap();
    client.call::<(String, u64)>(&format!("SESSION DO {token} INCR gold")).unwrap().0
}

fn wait_with(cluster: &Cluster, token: &str) -> Result<u64, String> {
    let told = cluster.connect().call(&format!("SESSION WAIT 30000 {token}"));
    told.map_err(|error| error.code().unwrap_or_default().to_owned())
}

#[test]
fn a_clone_and_its_original_refuse_each_others_tokens_and_keep_their_own_at_a_new_port() {
    let (mut original, mut clone) = (counted(""), Cluster::stopped());
    original.stop();
    copy(&original.dir(), &clone.dir());
    original.start(THREE_NODES);
    clone.start(THREE_NODES);
    let tokens = [&original, &clone].map(token_after_a_write);
    assert_eq!(wait_with(&clone, &tokens[0]), Err("BADTOKEN".into()));
    assert_eq!(wait_with(&original, &tokens[1]), Err("BADTOKEN".into()));

    let label = node_dir(&clone, 0).join("label");
    let is_own = |text: String| text.contains(&clone.gateway(0));
    eventually("the clone's own label", || fs::read_to_string(&label).is_ok_and(is_own));
    for (mut cluster, token) in [original, clone].into_iter().zip(tokens) {
        cluster.stop();
        cluster.ports = Ports::reserve();
        cluster.start(THREE_NODES);
        assert_eq!(wait_with(&cluster, &token), Ok(1));
    }
}

#[test]
fn a_node_of_a_clone_that_has_gone_further_does_not_keep_the_originals_coordinator_from_leading() {
    let (mut cluster, mut clone) = (counted(""), Cluster::stopped());
    cluster.stop();
    copy(&cluster.dir(), &clone.dir());
    clone.start(THREE_NODES);
    (0..5).for_each(|_| count_once(&clone));
    clone.stop();
    copy(&node_dir(&clone, 1), &cluster.dir().join("copy"));
    let ports = Ports::reserve();
    let edit = format!("port = {}\ndir = 'stray'\ndata_dir = 'copy'", ports.first);
    let stray = spawn_node(&cluster, "stray", 1, &edit);

    let mut nodes = vec![spawn_node(&cluster, "n0", 0, "")];
    wait_until_it_says(&stray, "its disk is a copy of node 1's");
    nodes.extend((1..3).map(|id| spawn_node(&cluster, &format!("n{id}"), id, "")));
    nodes.iter_mut().for_each(Running::wait_until_ready);
    assert!(!nodes[0].output().contains("it is an old copy"));
}

#[test]
fn a_copy_whose_store_was_taken_before_its_disks_takes_the_record_from_those_disks() {
    let (original, mut clone) = (counted(""), Cluster::stopped());
    let coordinator = original.wait_until_healthy().pids("coordinator")[0];
    signal(coordinator, Signal::STOP);
    copy(&original.dir(), &clone.dir());
    signal(coordinator, Signal::CONT);
    count_once(&original);
    for node in 0..3 {
        fs::remove_dir_all(node_dir(&clone, node)).unwrap();
        copy(&node_dir(&original, node), &node_dir(&clone, node));
    }
    clone.start(THREE_NODES);
    assert_eq!(clone.connect().counters(SHARDS), [2; SHARDS]);
    assert_eq!(original.connect().counters(SHARDS), [2; SHARDS]);
}

#[test]
fn a_clone_never_takes_the_originals_store_in_etcd_but_the_original_may_change_its_port() {
    let Some(etcd) = Etcd::start() else { return };
    let (mut original, clone) =
        (counted(&format!("--etcd {}", etcd.urls.join(","))), Cluster::stopped());
    copy(&original.dir(), &clone.dir());
    let labels = [0, 1, 2].map(|node| node_dir(&clone, node).join("label"));
    let texts = labels.each_ref().map(|path| fs::read(path).unwrap());
    labels.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert!(clone.refusal(THREE_NODES).contains("the store in etcd is in use"));
    assert_eq!(original.wait_until_healthy().worldline(), 1);

    labels.iter().zip(texts).for_each(|(path, text)| fs::write(path, text).unwrap());
    original.crash();
    assert!(clone.refusal(THREE_NODES).contains("this is a copy of a cluster"));
    original.ports = Ports::reserve();
    original.start(THREE_NODES);
    assert_eq!(original.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn data_stores_logs_and_backups_are_for_their_owner_alone() {
    let mut cluster = counted("--copies 2");
    let backup = cluster.dir().join("backup");
    assert!(cluster.command("backup").arg(&backup).status().unwrap().success());
    cluster.stop();
    for part in ["node-0", "coordinator", "logs", "backup"] {
        let files = contents(&cluster.dir().join(part));
        assert!(!files.is_empty());
        for path in files.keys() {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
}

#[test]
fn no_cluster_is_founded_in_the_mount_point_of_the_disk_that_holds_the_whole_directory() {
    let words = "is not mounted at";
    for nodes in [1, 3] {
        let fleet = Fleet(Cluster::stopped());
        let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
        fleet.configure("", nodes);
        let disk = bind(&aside, &fleet.0.dir());
        let mut running = fleet.start(nodes);
        count_once(&fleet.0);
        running.iter_mut().for_each(Running::stop);
        drop(disk);

        // What the first try leaves in the mount point must not sway the second.
        for _ in 0..2 {
            let running: Vec<_> = (0..nodes).map(|id| fleet.spawn(id)).collect();
            eventually(words, || {
                assert!(!running[0].has_said_ready(), "an empty cluster has been founded");
                running[0].output().contains(words)
            });
        }
        let _disk = bind(&aside, &fleet.0.dir());
        let _running = fleet.start(nodes);
        assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
    }
}

/// Runs a cluster, new or not, and adds 1 to every counter.
fn count_and_stop(fleet: &Fleet, nodes: u16) {
    fleet.configure("", nodes);
    let mut running = fleet.start(nodes);
    count_once(&fleet.0);
    running.iter_mut().for_each(Running::stop);
}

#[track_caller]
fn assert_waits(running: &Running, words: &str) {
    eventually(words, || {
        assert!(!running.has_said_ready(), "it has started without its disk");
        running.output().contains(words)
    });
}

#[test]
fn no_cluster_is_founded_when_the_mount_point_has_gone_with_its_disk() {
    let words = "is not mounted at";
    for nodes in [1, 3] {
        let fleet = Fleet(Cluster::stopped());
        let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
        let disk = bind(&aside, &fleet.0.dir());
        count_and_stop(&fleet, nodes);
        drop(disk);
        fs::remove_dir(fleet.0.dir()).unwrap();
        let running: Vec<_> = (0..nodes).map(|id| fleet.spawn(id)).collect();
        assert_waits(&running[0], words);
        drop(running);

        let _disk = bind(&aside, &fleet.0.dir());
        let _running = fleet.start(nodes);
        assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
    }
}

#[test]
fn a_mount_point_that_has_gone_stops_no_cluster_with_other_nodes_nor_one_whose_note_is_deleted() {
    for nodes in [1, 2] {
        let fleet = Fleet(Cluster::stopped());
        let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
        let disk = bind(&aside, &fleet.0.dir());
        count_and_stop(&fleet, 1);
        drop(disk);
        fs::remove_dir(fleet.0.dir()).unwrap();
        fleet.configure("", nodes);
        let mut running = vec![fleet.spawn(0)];
        if nodes == 1 {
            assert_waits(&running[0], ".mount\n");
            let said = running[0].output();
            fs::remove_file(said.rsplit_once("delete ").unwrap().1.trim()).unwrap();
        } else {
            // Node 1 shares the directory here, and would bring the mount point back.
            eventually("node 0 to start", || running[0].output().contains("gateway started"));
            running.push(fleet.spawn(1));
        }
        running.iter_mut().for_each(Running::wait_until_ready);
    }
}

/// A directory to bind, if this user may. The space has to be unescaped from the table of mounts.
fn source_to_bind(fleet: &Fleet) -> Option<PathBuf> {
    SmallDisk::mount(fleet.0.scratch().join("aside"))?;
    let source = fleet.0.scratch().join("the source");
    fs::create_dir(&source).unwrap();
    Some(source)
}

#[test]
fn no_cluster_is_founded_in_the_mount_point_of_a_bind_mount_from_the_same_device() {
    let fleet = Fleet(Cluster::stopped());
    let (Some(source), dir) = (source_to_bind(&fleet), fleet.0.dir()) else { return };
    let disk = bind_dir(&source, &dir);
    count_and_stop(&fleet, 1);
    drop(disk);
    assert_waits(&fleet.spawn(0), "is not mounted at");

    // A sandbox binds whatever it finds there onto itself.
    let _sandbox = bind_dir(&dir, &dir);
    let mut node = fleet.spawn(0);
    assert_waits(&node, "is not mounted at");
    let _disk = bind_dir(&source, &dir);
    node.wait_until_ready();
    assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn with_one_copy_a_node_waits_for_a_data_directory_that_is_bound_from_the_same_device() {
    let fleet = Fleet(Cluster::stopped());
    let (Some(source), dir) = (source_to_bind(&fleet), node_dir(&fleet.0, 0)) else { return };
    let disk = bind_dir(&source, &dir);
    count_and_stop(&fleet, 1);
    drop(disk);
    let mut node = fleet.spawn(0);
    assert_waits(&node, "has been unmounted");
    assert!(contents(&dir).is_empty());
    let _disk = bind_dir(&source, &dir);
    node.wait_until_ready();
    assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn nobody_waits_for_a_directory_that_was_only_bound_onto_itself_or_for_a_volume_that_is_new() {
    let fleet = Fleet(Cluster::stopped());
    let (Some(source), dir) = (source_to_bind(&fleet), fleet.0.dir()) else { return };
    let sandbox = bind_dir(&dir, &dir);
    count_and_stop(&fleet, 1);
    drop(sandbox);
    fs::remove_dir_all(&dir).unwrap();
    count_and_stop(&fleet, 1);

    for volume in ["first", "second"].map(|name| source.join(name)) {
        fs::create_dir(&volume).unwrap();
        let _volume = bind_dir(&volume, &dir);
        count_and_stop(&fleet, 1);
    }
}

/// Node 0, with no state directory. Its directory in `/var/tmp` is the scratch directory's `var-tmp`.
/// The script may mount more, since this is all in a namespace of its own.
fn spawn_homeless(fleet: &Fleet, script: &str) -> Running {
    spawn_homeless_node(fleet, 0, script)
}

fn spawn_homeless_node(fleet: &Fleet, id: u16, script: &str) -> Running {
    let (inner, mut command) = (fleet.command(&format!("node --id {id}")), Command::new("unshare"));
    let script =
        format!(r#"mkdir -p var-tmp "$0" && mount --bind var-tmp "$0" && {script} && exec "$@""#);
    command.args(["--mount", "sh", "-c", &script, "/var/tmp/tidemark-0"]);
    command.arg(inner.get_program()).args(inner.get_args());
    command.current_dir(fleet.0.scratch()).env_remove("HOME").env_remove("XDG_STATE_HOME");
    Running::spawn(command)
}

#[test]
fn no_cluster_is_founded_in_a_mount_point_by_a_node_with_a_read_only_config_and_no_home() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let disk = bind(&aside, &fleet.0.dir());
    fleet.configure("", 1);
    let read_only = r#"mount --rbind "$PWD" "$PWD" && mount -o remount,bind,ro "$PWD""#;
    let mut node = spawn_homeless(&fleet, read_only);
    node.wait_until_ready();
    node.stop();
    drop(disk);
    assert_waits(&spawn_homeless(&fleet, "true"), "delete /var/tmp/tidemark-0/");
}

#[test]
fn a_note_that_cannot_be_written_again_still_counts() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let disk = bind(&aside, &fleet.0.dir());
    count_and_stop(&fleet, 1);
    let mut files = fs::read_dir(fleet.0.scratch()).unwrap().map(|it| it.unwrap().path());
    let note = files.find(|it| it.extension().is_some_and(|it| it == "mount")).unwrap();
    // An earlier release wrote it, and its replacement cannot be made.
    let text = fs::read_to_string(&note).unwrap();
    fs::write(&note, text.split("\nIts cluster").next().unwrap()).unwrap();
    fs::create_dir(note.with_extension("new")).unwrap();
    let mut node = spawn_homeless(&fleet, r#"mount -o remount,bind,ro "$0""#);
    node.wait_until_ready();
    node.stop();
    drop(disk);
    assert_waits(&fleet.spawn(0), "is not mounted at");
}

#[test]
fn an_old_copy_underneath_a_mount_point_is_not_served_but_a_directory_may_be_moved_there() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let dir = fleet.0.dir();
    count_and_stop(&fleet, 1);
    copy(&dir.join("."), &aside.0);
    let disk = bind(&aside, &dir);
    count_and_stop(&fleet, 1);
    drop(disk);
    assert_waits(&fleet.spawn(0), "is not mounted at");

    fs::remove_dir_all(&dir).unwrap();
    copy(&aside.0, &dir);
    let _running = fleet.start(1);
    assert_eq!(fleet.0.connect().counters(SHARDS), [2; SHARDS]);
}

#[test]
fn with_two_copies_a_node_that_has_lost_its_disk_and_its_mount_point_is_refilled_and_restarts() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let dir = fleet.0.scratch().join("own");
    fleet.configure("", 3);
    fleet.set(2, "dir = 'own'");
    let disk = bind(&aside, &dir);
    let mut running = fleet.start(3);
    count_once(&fleet.0);
    fleet.wait_until_healthy();
    running[2].stop();
    drop(disk);
    fs::remove_dir(&dir).unwrap();
    for start in [start_without_disk, Fleet::spawn] {
        running[2] = start(&fleet, 2);
        running[2].wait_until_ready();
        eventually("a label", || dir.join("node-2/label").exists());
        fleet.wait_until_healthy();
        running[2].stop();
    }
}

#[test]
fn a_directory_that_stood_in_for_a_disk_is_not_served_once_that_disk_has_been_back() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let dir = fleet.0.scratch().join("own");
    fleet.configure("", 3);
    fleet.set(2, "dir = 'own'");
    let disk = bind(&aside, &dir);
    let mut running = fleet.start(3);
    fleet.wait_until_healthy();
    running[2].stop();
    drop(disk);
    start_without_disk(&fleet, 2).stop();
    let disk = bind(&aside, &dir);
    run_until_healthy(&fleet, fleet.spawn(2));
    drop(disk);
    assert_waits(&fleet.spawn(2), "from the old copy underneath");
}

/// Three nodes that each have a disk, of which the second runs the coordinator.
fn on_three_disks(fleet: &Fleet, aside: &SmallDisk) -> Vec<Option<SmallDisk>> {
    fleet.configure("", 3);
    fleet.set(0, "coordinator = false");
    fleet.set(1, "coordinator = true");
    (0..3).for_each(|id| fleet.set(id, &format!("dir = 'own-{id}'")));
    (0..3).map(|id| Some(mount_own(fleet, aside, id))).collect()
}

fn mount_own(fleet: &Fleet, aside: &SmallDisk, id: u16) -> SmallDisk {
    let name = format!("own-{id}");
    fs::create_dir_all(aside.0.join(&name)).unwrap();
    bind_dir(&aside.0.join(&name), &fleet.0.scratch().join(name))
}

/// Starts a node whose disk is not mounted, sees it wait, and deletes the note as it says.
fn start_without_disk(fleet: &Fleet, id: u16) -> Running {
    let mut node = fleet.spawn(id);
    assert_waits(&node, "waiting, since the disk that held");
    let is_own = |note: &PathBuf| note.to_string_lossy().contains(&format!("/node-{id}-"));
    notes(fleet).into_iter().filter(is_own).for_each(|note| fs::remove_file(note).unwrap());
    node.wait_until_ready();
    fleet.wait_until_healthy();
    node
}

/// How often the coordinator of [`on_three_disks`] has found that node 2 has another disk.
fn replacements(running: &[Running]) -> usize {
    running[1].output().matches("node 2's disk is not the one on record").count()
}

#[test]
fn a_directory_that_stood_in_for_a_disk_is_not_served_though_the_note_could_not_be_written_again() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let (_running, mut disks) = after_a_stand_in(&fleet, &aside);

    // As on a full disk, files can be deleted and none can be made.
    disks[2] = Some(mount_own(&fleet, &aside, 2));
    notes(&fleet).iter().for_each(|note| fs::create_dir(note.with_extension("new")).unwrap());
    let script = r#"mount -o remount,bind,ro "$0""#;
    run_until_healthy(&fleet, spawn_homeless_node(&fleet, 2, script));
    disks[2] = None;
    assert_waits(&spawn_homeless_node(&fleet, 2, script), "from the old copy underneath");
}

#[test]
fn a_directory_that_stood_in_for_a_disk_is_not_on_record_though_the_note_is_lost() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let (running, mut disks) = after_a_stand_in(&fleet, &aside);
    disks[2] = Some(mount_own(&fleet, &aside, 2));
    run_until_healthy(&fleet, fleet.spawn(2));
    disks[2] = None;
    notes(&fleet).into_iter().for_each(|note| fs::remove_file(note).unwrap());
    run_until_healthy(&fleet, fleet.spawn(2));
    eventually("each change of disk to be noticed", || replacements(&running) == 3);
}

#[test]
fn disks_that_come_back_together_do_not_hide_what_their_stand_ins_committed() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let mut disks = on_three_disks(&fleet, &aside);
    let mut running = fleet.start(3);
    for id in 0..3 {
        fleet.wait_until_healthy();
        running[usize::from(id)].stop();
        disks[usize::from(id)] = None;
        running[usize::from(id)] = start_without_disk(&fleet, id);
    }
    count_once(&fleet.0);
    running.iter_mut().for_each(Running::stop);

    disks = (0..3).map(|id| Some(mount_own(&fleet, &aside, id))).collect();
    running = (0..3).map(|id| fleet.spawn(id)).collect();
    assert_old_disks_are_not_served(&fleet);

    // The remedy that the status gives.
    running.iter_mut().for_each(Running::stop);
    disks.clear();
    notes(&fleet).into_iter().for_each(|note| fs::remove_file(note).unwrap());
    running = fleet.start(3);
    for id in 0..3 {
        fleet.wait_until_healthy();
        running[usize::from(id)].stop();
        disks.push(Some(mount_own(&fleet, &aside, id)));
        running[usize::from(id)] = fleet.spawn(id);
        running[usize::from(id)].wait_until_ready();
    }
    fleet.wait_until_healthy();
    assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
    running.iter_mut().for_each(Running::stop);
}

/// Node 2 has stood in for its disk, which is still not mounted, and has been stopped.
fn after_a_stand_in(fleet: &Fleet, aside: &SmallDisk) -> (Vec<Running>, Vec<Option<SmallDisk>>) {
    let mut disks = on_three_disks(fleet, aside);
    let mut running = fleet.start(3);
    fleet.wait_until_healthy();
    running[2].stop();
    disks[2] = None;
    start_without_disk(fleet, 2).stop();
    (running, disks)
}

#[test]
fn disks_that_come_back_together_do_not_hide_what_was_committed_on_those_mounted_over_them() {
    for is_a_copy in [false, true] {
        let fleet = Fleet(Cluster::stopped());
        let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
        let _old_disks = on_three_disks(&fleet, &aside);
        let (mut new_disks, mut running) = (Vec::new(), fleet.start(3));
        for id in 0..3 {
            fleet.wait_until_healthy();
            let [old, new] = ["own", "new"].map(|it| aside.0.join(format!("{it}-{id}")));
            let node = format!("node-{id}");
            fs::create_dir(&new).unwrap();
            if is_a_copy {
                copy_of_a_running_node(&old.join(&node), &new.join(&node));
            }
            new_disks.push(bind_dir(&new, &fleet.0.scratch().join(format!("own-{id}"))));
            let stamp = |disk: &Path| fs::read(disk.join(&node).join("stamp")).ok();
            eventually("a new stamp", || stamp(&new).is_some() && stamp(&new) != stamp(&old));
        }
        fleet.wait_until_healthy();
        count_once(&fleet.0);
        running.iter_mut().for_each(Running::stop);

        drop(new_disks);
        let _running: Vec<_> = (0..3).map(|id| fleet.spawn(id)).collect();
        assert_old_disks_are_not_served(&fleet);
    }
}

/// A file may go while it is being copied.
fn copy_of_a_running_node(from: &Path, to: &Path) {
    eventually("a copy", || {
        Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success()
    });
}

fn assert_old_disks_are_not_served(fleet: &Fleet) {
    eventually("the coordinator to wait", || {
        let status = fleet.status();
        assert!(!status.is_healthy(), "the old disks are served");
        status.0["problems"]
            .to_string()
            .contains("has an old disk, or another than the one it last")
    });
}

fn run_until_healthy(fleet: &Fleet, mut node: Running) {
    node.wait_until_ready();
    fleet.wait_until_healthy();
    node.stop();
}

fn notes(fleet: &Fleet) -> Vec<PathBuf> {
    let files = fs::read_dir(fleet.0.scratch()).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.extension().is_some_and(|it| it == "mount")).collect()
}

#[test]
fn a_disk_that_has_run_since_its_stand_in_stays_on_record() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let (running, mut disks) = after_a_stand_in(&fleet, &aside);
    disks[2] = Some(mount_own(&fleet, &aside, 2));
    for _ in 0..2 {
        run_until_healthy(&fleet, fleet.spawn(2));
        eventually("two changes of disk", || replacements(&running) == 2);
    }
}

#[test]
fn a_stand_in_and_its_disk_are_known_however_the_config_is_reached() {
    for is_disk_back in [false, true] {
        let fleet = Fleet(Cluster::stopped());
        let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
        let (running, mut disks) = after_a_stand_in(&fleet, &aside);
        disks[2] = is_disk_back.then(|| mount_own(&fleet, &aside, 2));
        let link = fleet.0.scratch().join("current");
        std::os::unix::fs::symlink(".", &link).unwrap();
        let mut command = tidemark(["node", "--id", "2", "--config"]);
        command.arg(link.join("tidemark.toml"));
        run_until_healthy(&fleet, Running::spawn(command));
        eventually("its changes of disk", || {
            replacements(&running) == 1 + usize::from(is_disk_back)
        });
    }
}

#[test]
fn a_start_that_is_refused_does_not_make_an_outdated_disk_look_as_if_it_had_run() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let (running, mut disks) = after_a_stand_in(&fleet, &aside);
    disks[2] = Some(mount_own(&fleet, &aside, 2));
    let taken =
        wait_for("its port", || TcpListener::bind(("127.0.0.12", fleet.0.ports.first)).ok());
    assert!(!fleet.spawn(2).wait_for_exit().success());
    drop(taken);
    run_until_healthy(&fleet, fleet.spawn(2));
    eventually("two changes of disk", || replacements(&running) == 2);
}

#[test]
fn a_disk_is_noted_though_the_first_start_on_it_is_refused() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let dir = fleet.0.dir();
    count_and_stop(&fleet, 1);
    copy(&dir.join("."), &aside.0);
    fs::remove_dir_all(&dir).unwrap();
    let disk = bind(&aside, &dir);
    let taken =
        wait_for("its port", || TcpListener::bind(("127.0.0.10", fleet.0.ports.first)).ok());
    assert!(!fleet.spawn(0).wait_for_exit().success());
    drop((taken, disk));

    let mut node = fleet.spawn(0);
    assert_waits(&node, "is not mounted at");
    let _disk = bind(&aside, &dir);
    node.wait_until_ready();
    assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn disks_that_come_back_together_do_not_hide_what_their_second_stand_ins_committed() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let mut disks = on_three_disks(&fleet, &aside);
    let mut running = fleet.start(3);
    for id in 0..3 {
        let at = usize::from(id);
        fleet.wait_until_healthy();
        running[at].stop();
        disks[at] = None;
        start_without_disk(&fleet, id).stop();
        let disk = mount_own(&fleet, &aside, id);
        run_until_healthy(&fleet, fleet.spawn(id));
        drop(disk);
        running[at] = start_without_disk(&fleet, id);
        assert!(running[at].output().contains("from the old copy underneath"));
    }
    count_once(&fleet.0);
    running.iter_mut().for_each(Running::stop);

    let _disks: Vec<_> = (0..3).map(|id| mount_own(&fleet, &aside, id)).collect();
    let _running: Vec<_> = (0..3).map(|id| fleet.spawn(id)).collect();
    assert_old_disks_are_not_served(&fleet);
}

#[test]
fn a_new_disk_that_replaces_a_stand_in_keeps_its_record() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let mut disks = on_three_disks(&fleet, &aside);
    let mut running = fleet.start(3);
    fleet.wait_until_healthy();
    running[2].stop();
    disks[2] = None;
    start_without_disk(&fleet, 2).stop();
    fs::remove_dir_all(aside.0.join("own-2")).unwrap();
    disks[2] = Some(mount_own(&fleet, &aside, 2));
    for _ in 0..2 {
        running[2] = fleet.spawn(2);
        running[2].wait_until_ready();
        fleet.wait_until_healthy();
        running[2].stop();
        eventually("two changes of disk", || replacements(&running) == 2);
    }
}

#[test]
fn an_old_copy_underneath_a_mount_point_is_not_served_though_the_shards_are_beside_the_directory() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let point = fleet.0.scratch().join("point");
    fleet.configure("", 1);
    fleet.set(0, "dir = 'point/own'\ndata_dir = 'point/shards'");
    let run_once = || {
        let mut running = fleet.start(1);
        count_once(&fleet.0);
        running[0].stop();
    };
    run_once();
    copy(&point.join("."), &aside.0);
    let disk = bind(&aside, &point);
    run_once();
    drop(disk);
    assert_waits(&fleet.spawn(0), "from the old copy underneath");
}

#[test]
fn a_directory_that_stood_in_for_a_disk_is_not_served_once_that_disk_was_mounted_over_it() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let dir = fleet.0.scratch().join("own");
    fleet.configure("", 3);
    fleet.set(2, "dir = 'own'");
    let disk = bind(&aside, &dir);
    let mut running = fleet.start(3);
    fleet.wait_until_healthy();
    running[2].stop();
    drop(disk);
    running[2] = start_without_disk(&fleet, 2);
    eventually("a label", || dir.join("node-2/label").exists());
    let list = || fs::read(aside.0.join("run/node-2.points")).ok();
    let (old_list, disk) = (list(), bind(&aside, &dir));
    eventually("the node to note its disk", || list() != old_list);
    running[2].stop();
    drop(disk);
    assert_waits(&fleet.spawn(2), "from the old copy underneath");
}

#[test]
fn a_disk_that_was_mounted_over_a_running_node_only_for_a_while_is_not_waited_for() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    fleet.configure("", 1);
    let mut running = fleet.start(1);
    count_once(&fleet.0);
    let list = fleet.0.dir().join("run/node-0.points");
    fs::write(&list, "old").unwrap();
    fs::create_dir(aside.0.join("run")).unwrap();
    let disk = bind(&aside, &fleet.0.dir());
    eventually("the node to note the disk", || list.exists());
    let start = std::time::Instant::now();
    drop(disk);
    eventually("the node to forget the disk", || !fs::read(&list).is_ok_and(|it| it == b"old"));
    assert!(start.elapsed().as_secs() >= 5, "its files may not have been written again yet");
    running[0].stop();
    let _running = fleet.start(1);
    assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn a_disk_that_has_gone_is_not_forgotten_while_the_one_underneath_takes_no_writes() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let underneath = SmallDisk::mount(fleet.0.scratch().join("under")).unwrap();
    fleet.configure("", 1);
    fleet.set(0, "dir = 'under/own'");
    let _running = fleet.start(1);
    let dir = underneath.0.join("own");
    let is_noted = || {
        let files = fs::read_dir(fleet.0.scratch()).unwrap().map(|it| it.unwrap().path());
        let mut notes = files.filter(|it| it.extension().is_some_and(|it| it == "mount"));
        let points = format!("mounted at\n{}\n", dir.display());
        notes.any(|it| fs::read_to_string(it).is_ok_and(|text| text.contains(&points)))
    };
    let disk = bind(&aside, &dir);
    eventually("the node to note the disk", is_noted);
    fleet.wait_until_healthy();
    count_once(&fleet.0);
    underneath.fill();
    drop(disk);
    std::thread::sleep(std::time::Duration::from_secs(8));
    assert!(is_noted(), "only that disk has the last writes");
    underneath.empty();
    eventually("the node to forget the disk", || !is_noted());
}

#[test]
fn old_copies_underneath_two_mount_points_are_not_served() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    fleet.configure("", 1);
    fleet.set(0, "dir = 'own'\ndata_dir = 'shards'");
    let run_once = || {
        let mut running = fleet.start(1);
        count_once(&fleet.0);
        running[0].stop();
    };
    run_once();
    let disks = ["own", "shards"].map(|name| {
        copy(&fleet.0.scratch().join(name), &aside.0);
        bind_dir(&aside.0.join(name), &fleet.0.scratch().join(name))
    });
    run_once();
    drop(disks);
    assert_waits(&fleet.spawn(0), "from the old copy underneath");
}

#[test]
fn a_node_waits_for_its_disk_though_its_config_is_given_from_another_directory() {
    let fleet = Fleet(Cluster::stopped());
    let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
    let (scratch, dir) = (fleet.0.scratch(), fleet.0.scratch().join("own"));
    fleet.configure("", 1);
    fleet.set(0, &format!("dir = '{}'", dir.display()));
    let spawn = |config: &Path| {
        let mut node = tidemark(["node", "--id", "0", "--config", config.to_str().unwrap()]);
        node.env("XDG_STATE_HOME", scratch.join("state"));
        Running::spawn(node)
    };
    let (disk, mut node) = (bind(&aside, &dir), spawn(&fleet.config()));
    node.wait_until_ready();
    node.stop();
    drop(disk);
    let other = scratch.join("other/cluster.toml");
    fs::create_dir(scratch.join("other")).unwrap();
    fs::copy(fleet.config(), &other).unwrap();
    let node = spawn(&other);
    assert_waits(&node, "is not mounted at");

    let output = node.output();
    let note = output.split("delete ").nth(1).unwrap().split_whitespace().next().unwrap();
    fs::remove_file(note).unwrap();
    drop(node);
    spawn(&fleet.config()).wait_until_ready();
}

#[test]
fn up_waits_for_its_disk_however_the_directory_is_spelled() {
    let cluster = Cluster::stopped();
    let Some(aside) = SmallDisk::mount(cluster.scratch().join("aside")) else { return };
    let spawn = |dir: &str| {
        let mut up = Command::new(env!("CARGO_BIN_EXE_tidemark"));
        up.args(["up", "--dir", dir, "--shards", "1", "--port", &cluster.ports.first.to_string()]);
        up.current_dir(cluster.scratch()).env("XDG_STATE_HOME", cluster.scratch().join("state"));
        Running::spawn(up)
    };
    let run_once = |dir: &str| {
        let mut up = spawn(dir);
        up.wait_until_ready();
        up.stop();
    };
    let point = cluster.scratch().join("point");
    let disk = bind(&aside, &point);
    std::os::unix::fs::symlink("point/data", cluster.scratch().join("link")).unwrap();
    run_once("point/data");
    drop(disk);
    for dir in ["point/data/", "state/../point/data", "link"] {
        assert_waits(&spawn(dir), "is not mounted at");
    }

    // A link that is on the disk leads nowhere without it.
    let disk = bind(&aside, &point);
    std::os::unix::fs::symlink("data", point.join("current")).unwrap();
    run_once("point/current");
    drop(disk);
    for dir in ["point/data", "point/current"] {
        assert_waits(&spawn(dir), "is not mounted at");
    }

    // The notes of earlier spellings do not hold up a move to the disk beneath.
    let disk = bind(&aside, &point);
    run_once("link");
    drop(disk);
    copy(&aside.0.join("data"), &point.join("data"));
    run_once("point/data");
}

#[test]
fn up_waits_for_the_disk_that_holds_its_directory() {
    let cluster = Cluster::stopped();
    let Some(aside) = SmallDisk::mount(cluster.scratch().join("aside")) else { return };
    let spawn = || {
        let mut up = cluster.command(&format!("up --port {} {THREE_NODES}", cluster.ports.first));
        up.env("XDG_STATE_HOME", cluster.scratch().join("state"));
        Running::spawn(up)
    };
    let (disk, mut up) = (bind(&aside, &cluster.dir()), spawn());
    up.wait_until_ready();
    count_once(&cluster);
    up.stop();
    drop(disk);

    assert_waits(&spawn(), "is not mounted at");
    // Nor does it matter if the mount point goes too, and another cluster tidies the notes.
    fs::remove_dir(cluster.dir()).unwrap();
    let other = Cluster::stopped();
    let mut command = other.command(&format!("up --port {} --shards 1", other.ports.first));
    command.env("XDG_STATE_HOME", cluster.scratch().join("state"));
    Running::spawn(command).wait_until_ready();
    let mut up = spawn();
    assert_waits(&up, "is not mounted at");
    let _disk = bind(&aside, &cluster.dir());
    up.wait_until_ready();
    assert_eq!(cluster.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn an_old_copy_in_the_originals_place_takes_only_the_tokens_that_it_has_the_past_of() {
    let mut cluster = counted("");
    let before = token_after_a_write(&cluster);
    cluster.stop();
    let snapshot = cluster.scratch().join("snapshot");
    copy(&cluster.dir(), &snapshot);
    cluster.start(THREE_NODES);
    let after = token_after_a_write(&cluster);
    assert_eq!(wait_with(&cluster, &after), Ok(1));
    cluster.stop();

    swap(&cluster.dir(), &snapshot);
    cluster.start(THREE_NODES);
    count_once(&cluster);
    assert_eq!(wait_with(&cluster, &after), Err("BADTOKEN".into()));
    assert_eq!(wait_with(&cluster, &before), Ok(1));
}

#[test]
fn an_old_copy_in_the_originals_place_runs_nothing_for_a_native_client_that_has_seen_more() {
    let flags = "--shards 1 --lease-ms 5000 --op-timeout-ms 30000";
    let mut cluster = Cluster::up(flags);
    cluster.stop();
    let snapshot = cluster.scratch().join("snapshot");
    copy(&cluster.dir(), &snapshot);
    cluster.start(flags);
    let gateway = format!("127.0.0.1:{}", cluster.ports.first);
    let mut session = block_on(tidemark_client::Client::connect(&gateway)).unwrap().session();
    for _ in 0..10 {
        block_on(session.incrby("gold", 10)).unwrap();
        block_on(session.wait_committed()).unwrap();
    }
    cluster.crash();

    swap(&cluster.dir(), &snapshot);
    let credit = std::thread::spawn(move || {
        let balance = block_on(session.incrby("gold", 1));
        (balance, block_on(session.wait_committed()))
    });
    cluster.start(flags);
    let outcome = credit.join().unwrap();
    assert!(outcome.0.is_err(), "{outcome:?}");
    assert_eq!(cluster.connect().call("GET gold"), Ok(None::<i64>));
}

#[test]
fn a_copy_is_rewound_while_its_original_runs() {
    let (mut original, clone) = (counted(""), Cluster::stopped());
    original.stop();
    copy(&original.dir(), &clone.dir());
    original.start(THREE_NODES);
    assert!(clone.command("rewind --yes").status().unwrap().success());
}

/// Its workers have not restarted since their disks were copies, and still say so.
#[test]
fn a_clone_outlives_the_disk_with_its_store_whether_that_comes_back_empty_or_as_it_was_copied() {
    let mut original = counted("--copies 2");
    original.stop();
    for is_emptied in [true, false] {
        let clone = Cluster::stopped();
        copy(&original.dir(), &clone.dir());
        let (config, ports) = (clone.dir().join("cluster.toml"), [&original, &clone]);
        let [old, new] = ports.map(|it| format!("port = {}", it.ports.first));
        fs::write(&config, fs::read_to_string(&config).unwrap().replace(&old, &new)).unwrap();
        let mut nodes: Vec<_> =
            (0..3).map(|id| spawn_node(&clone, &format!("n{id}"), id, "")).collect();
        nodes.iter_mut().for_each(Running::wait_until_ready);
        count_once(&clone);
        nodes[0].stop();
        let store = clone.dir().join("coordinator");
        fs::remove_dir_all(node_dir(&clone, 0)).unwrap();
        ["store.redb", "witness"].iter().for_each(|it| fs::remove_file(store.join(it)).unwrap());
        if !is_emptied {
            copy(&node_dir(&original, 0), &node_dir(&clone, 0));
            copy(&original.dir().join("coordinator/store.redb"), &store);
        }
        nodes[0] = spawn_node(&clone, "n0", 0, "");
        nodes[0].wait_until_ready();
        assert_eq!(clone.connect().counters(SHARDS), [2; SHARDS]);
        nodes.iter_mut().for_each(Running::stop);
    }
}

#[test]
fn a_clone_that_lacks_its_store_takes_the_record_from_its_disks() {
    let (mut original, mut clone) = (counted("--copies 2"), Cluster::stopped());
    original.stop();
    copy(&original.dir(), &clone.dir());
    fs::remove_file(clone.dir().join("coordinator/store.redb")).unwrap();
    clone.start(THREE_NODES);
    assert_eq!(clone.connect().counters(SHARDS), [1; SHARDS]);
}

/// The disks are put back from a snapshot, and the cluster goes on. The history that was given up had
/// more leaders, so its record has the higher term.
#[test]
fn a_disk_from_a_history_that_was_given_up_does_not_replace_the_one_that_went_on() {
    let mut cluster = counted("--copies 2");
    cluster.stop();
    let [snapshot, later] = ["snapshot", "later"].map(|name| cluster.scratch().join(name));
    copy(&cluster.dir(), &snapshot);
    for _ in 0..4 {
        cluster.start(THREE_NODES);
        (0..3).for_each(|_| count_once(&cluster));
        cluster.wait_until_healthy();
        cluster.stop();
    }
    fs::rename(cluster.dir(), &later).unwrap();
    fs::rename(&snapshot, cluster.dir()).unwrap();
    cluster.start(THREE_NODES);
    count_once(&cluster);
    cluster.wait_until_healthy();
    cluster.stop();

    swap(&node_dir(&cluster, 1), &later.join("node-1"));
    assert!(cluster.refusal(THREE_NODES).contains("node 1 has the record of another history"));
    fs::remove_dir_all(node_dir(&cluster, 1)).unwrap();
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);

    // The same goes for the disk that holds the store, which no witness's record is newer than.
    let swap_first_machine = |cluster: &Cluster| {
        ["node-0", "coordinator"]
            .iter()
            .for_each(|it| swap(&cluster.dir().join(it), &later.join(it)));
    };
    cluster.wait_until_healthy();
    cluster.stop();
    swap_first_machine(&cluster);
    assert!(cluster.refusal(THREE_NODES).contains("nodes 1 and 2 have the record of another"));
    let aside = cluster.scratch().join("aside");
    fs::rename(node_dir(&cluster, 1), &aside).unwrap();
    assert!(cluster.refusal(THREE_NODES).contains("node 2 has the record of another history"));
    let _ = fs::remove_dir_all(node_dir(&cluster, 1));
    fs::rename(&aside, node_dir(&cluster, 1)).unwrap();
    swap_first_machine(&cluster);
    cluster.start(THREE_NODES);

    // Once its term is the lower, that history's store is only an old one, and two nodes say so.
    for _ in 0..3 {
        cluster.wait_until_healthy();
        cluster.stop();
        cluster.start(THREE_NODES);
    }
    cluster.wait_until_healthy();
    cluster.stop();
    swap_first_machine(&cluster);
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);
}

/// A cluster that was rewound, and then put back from a snapshot, on which it counted to 2. The
/// directory has the disks of the history that was given up.
fn put_back_after_a_rewind() -> (Cluster, PathBuf) {
    let mut cluster = counted("--copies 2");
    cluster.stop();
    let [snapshot, later] = ["snapshot", "later"].map(|name| cluster.scratch().join(name));
    copy(&cluster.dir(), &snapshot);
    assert!(cluster.command("rewind --yes").output().unwrap().status.success());
    cluster.start(THREE_NODES);
    (0..5).for_each(|_| count_once(&cluster));
    cluster.wait_until_healthy();
    cluster.stop();
    fs::rename(cluster.dir(), &later).unwrap();
    fs::rename(&snapshot, cluster.dir()).unwrap();
    cluster.start(THREE_NODES);
    count_once(&cluster);
    cluster.wait_until_healthy();
    cluster.stop();
    (cluster, later)
}

#[test]
fn one_disk_from_a_rewind_that_was_given_up_does_not_replace_the_history_that_went_on() {
    let (mut cluster, later) = put_back_after_a_rewind();
    swap(&node_dir(&cluster, 1), &later.join("node-1"));
    assert!(cluster.refusal(THREE_NODES).contains("node 1 has the record of another history"));
    fs::remove_dir_all(node_dir(&cluster, 1)).unwrap();
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);
}

#[test]
fn a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_that_went_on() {
    let (mut cluster, later) = put_back_after_a_rewind();
    for name in ["node-0", "coordinator"] {
        swap(&cluster.dir().join(name), &later.join(name));
    }
    assert!(cluster.refusal(THREE_NODES).contains("has the record of another history"));
    fs::remove_file(cluster.dir().join("coordinator/store.redb")).unwrap();
    fs::remove_dir_all(node_dir(&cluster, 0)).unwrap();
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);
}

/// Nodes with a supervisor each, so that some can stop early or stay away.
struct Histories {
    fleet: Fleet,
    nodes: u16,
}

impl Histories {
    /// Every counter is 1, and there is a snapshot of that.
    fn begin(nodes: u16) -> Histories {
        let this = Histories { fleet: Fleet(Cluster::stopped()), nodes };
        this.fleet.configure("", nodes);
        this.count(1, nodes);
        copy(&this.fleet.0.dir(), &this.aside("snapshot"));
        this
    }

    fn aside(&self, name: &str) -> PathBuf {
        self.fleet.0.scratch().join(name)
    }

    /// Runs the cluster, and kills it when only the first `witnesses` nodes are its witnesses.
    fn count(&self, times: usize, witnesses: u16) {
        let mut running = self.fleet.start(self.nodes);
        (0..times).for_each(|_| count_once(&self.fleet.0));
        self.keep_witnesses(&mut running, witnesses);
        // On a busy machine, one may have been dropped at the last moment.
        if !self.crash(running) {
            self.count(0, witnesses);
        }
    }

    /// Stops the nodes after the first `count`. To leave one, it also deletes the other from the config.
    fn keep_witnesses(&self, running: &mut Vec<Running>, count: u16) {
        self.fleet.wait_until_healthy();
        if (count, self.nodes) == (1, 2) {
            self.fleet.drain_the_second_of_two();
            self.fleet.remove_the_second_of_two(running);
        }
        running.drain(usize::from(count)..).for_each(|mut node| node.stop());
        if count < self.nodes {
            eventually("fewer witnesses", || are_all_witnesses(running) == Some(true));
            // The change after that one forgets the former witnesses.
            let mut client = self.fleet.0.connect();
            client.call::<u64>(&format!("INCRBY {} 0", key_on(0, SHARDS))).unwrap();
            client.commit();
        }
    }

    /// Returns whether those nodes were the witnesses. The config then has every node again.
    fn crash(&self, running: Vec<Running>) -> bool {
        // The coordinator goes first, so that it drops none of them.
        let status = self.fleet.status();
        signal(status.pids("coordinator")[0], Signal::STOP);
        let were_witnesses = are_all_witnesses(&running) != Some(false);
        drop(running);
        eventually("every process to die", || !status.pids("").into_iter().any(is_alive));
        self.fleet.configure("", self.nodes);
        were_witnesses
    }

    fn rewind(&self) {
        self.fleet.run("rewind --yes");
    }

    fn put_the_snapshot_back(&self) {
        fs::rename(self.fleet.0.dir(), self.aside("abandoned")).unwrap();
        copy(&self.aside("snapshot"), &self.fleet.0.dir());
    }

    fn swap(&self, from: &str, parts: &[&str]) {
        for part in parts {
            swap(&self.fleet.0.dir().join(part), &self.aside(from).join(part));
        }
    }

    /// The first `nodes` start with those `parts` of the abandoned history, and node 0 must refuse.
    /// With the parts put back, nothing has been lost.
    fn assert_refused(&self, parts: &[&str], nodes: u16) {
        self.swap("abandoned", parts);
        let mut running: Vec<_> = (0..nodes).map(|id| self.fleet.spawn(id)).collect();
        wait_until_it_says(&running[0], "has the record of another history");
        running.iter_mut().for_each(Running::stop);
        self.swap("abandoned", parts);
        self.assert_counters(2);
    }

    /// Puts back the record that a node had as a witness. With one copy its logs must stay, since even
    /// an idle shard's may have grown.
    fn put_back_record(&self, from: &str, node: &str) {
        let (old, dir) = (self.aside(from).join(node), self.fleet.0.dir().join(node));
        move_records(&dir, &self.aside("records"));
        move_records(&old, &dir);
        swap(&old.join("marks"), &dir.join("marks"));
    }

    fn assert_counters(&self, count: u64) {
        let _running = self.fleet.start(self.nodes);
        assert_eq!(self.fleet.0.connect().counters(SHARDS), [count; SHARDS]);
    }
}

#[test]
fn a_disk_that_was_left_out_when_the_others_went_back_to_a_snapshot_is_refilled() {
    let histories = Histories::begin(3);
    let fleet = &histories.fleet;
    histories.count(0, 2);
    copy(&fleet.0.dir(), &histories.aside("pair"));
    // Each start raises the shards' epochs.
    (0..8).for_each(|_| histories.count(1, 3));
    histories.swap("pair", &["coordinator", "node-0", "node-1"]);
    let mut running = Vec::from([0, 1].map(|id| fleet.spawn(id)));
    running.iter_mut().for_each(Running::wait_until_ready);
    count_once(&fleet.0);
    running.iter_mut().for_each(Running::stop);

    let _running = [0, 1, 2].map(|id| fleet.spawn(id));
    eventually("its refill", || {
        let status = fleet.status();
        // A slow claim also asks node 2, and is then refused.
        let problems = status.0["problems"].to_string();
        let signs = ["has been replaced by that of", "another history"];
        assert!(!signs.iter().any(|it| problems.contains(it)), "{problems}");
        status.is_healthy()
    });
}

/// Whether the last change of witnesses, if there has been one, left just these nodes.
fn are_all_witnesses(running: &[Running]) -> Option<bool> {
    let ids = format!("{:?}", Vec::from_iter(0..running.len()));
    Some(running[0].output().rsplit_once("are now nodes ")?.1.starts_with(&ids))
}

const FIRST_MACHINE: &[&str] = &["node-0", "coordinator"];

/// The rewound history ends with that many `witnesses`, and the one that goes on counts to 2.
fn abandon_a_rewind(nodes: u16, witnesses: u16) -> Histories {
    let histories = Histories::begin(nodes);
    histories.rewind();
    histories.count(5, witnesses);
    histories.put_the_snapshot_back();
    histories.count(1, nodes);
    histories
}

#[test]
fn a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_of_two_nodes() {
    abandon_a_rewind(2, 2).assert_refused(FIRST_MACHINE, 2);
}

#[test]
fn a_store_from_a_rewind_that_was_given_up_is_refused_though_its_disk_was_its_only_witness() {
    abandon_a_rewind(2, 1).assert_refused(FIRST_MACHINE, 2);
}

#[test]
fn a_store_from_a_rewind_that_was_given_up_is_refused_though_it_had_two_witnesses_of_three() {
    abandon_a_rewind(3, 2).assert_refused(FIRST_MACHINE, 3);
}

#[test]
fn a_store_from_a_rewind_that_was_given_up_is_refused_while_one_of_four_nodes_is_away() {
    abandon_a_rewind(4, 4).assert_refused(FIRST_MACHINE, 3);
}

/// The same, but the clock is a day ahead during the rewind, so all that comes later seems to precede it.
fn abandon_a_rewind_that_seems_later(nodes: u16, witnesses: u16) -> Option<Histories> {
    let library =
        format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    if !fs::exists(&library).unwrap() {
        skip("libfaketime is not installed");
        return None;
    }
    let histories = Histories::begin(nodes);
    let mut rewind = histories.fleet.command("rewind --yes");
    rewind.env("LD_PRELOAD", library).env("FAKETIME", "+1d");
    rewind.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("NO_FAKE_STAT", "1");
    assert!(Running::spawn(rewind).wait_for_exit().success());
    histories.count(5, witnesses);
    histories.put_the_snapshot_back();
    histories.count(1, nodes);
    Some(histories)
}

#[test]
fn a_store_from_a_rewind_that_was_given_up_is_refused_though_the_clock_has_been_set_back() {
    for witnesses in [2, 1] {
        let Some(histories) = abandon_a_rewind_that_seems_later(2, witnesses) else { return };
        histories.assert_refused(FIRST_MACHINE, 2);
    }
}

#[test]
fn a_lone_nodes_disk_from_a_rewind_that_was_given_up_is_refused_though_the_clock_has_been_set_back()
{
    let Some(histories) = abandon_a_rewind_that_seems_later(1, 1) else { return };
    histories.assert_refused(&["node-0"], 1);
}

#[test]
fn a_store_from_a_history_that_was_given_up_is_refused_though_its_disk_was_its_only_witness() {
    let histories = Histories::begin(2);
    [2, 2, 1].into_iter().for_each(|witnesses| histories.count(1, witnesses));
    histories.put_the_snapshot_back();
    histories.count(1, 2);
    histories.assert_refused(FIRST_MACHINE, 2);
}

#[test]
fn a_store_that_goes_back_with_its_only_witness_does_not_replace_what_its_leader_went_on_to_commit()
{
    let histories = Histories::begin(2);
    let fleet = &histories.fleet;
    let mut running = fleet.start(2);
    histories.keep_witnesses(&mut running, 1);
    let coordinator = fleet.status().pids("coordinator")[0];
    signal(coordinator, Signal::STOP);
    copy(&fleet.0.dir(), &histories.aside("abandoned"));
    signal(coordinator, Signal::CONT);
    fleet.configure("", 2);
    running.push(fleet.spawn(1));
    fleet.run("drain 1 --undo");
    fleet.wait_until_it_owns_shards(1);
    count_once(&fleet.0);
    histories.keep_witnesses(&mut running, 1);
    histories.crash(running);

    // A claim before node 1 is back gives the old store the higher term.
    histories.swap("abandoned", FIRST_MACHINE);
    fleet.configure("", 1);
    let mut alone = fleet.spawn(0);
    wait_until_it_says(&alone, "leading");
    alone.stop();
    fleet.configure("", 2);
    histories.swap("abandoned", FIRST_MACHINE);
    histories.assert_refused(FIRST_MACHINE, 2);
}

#[test]
fn with_one_copy_a_whole_machine_that_is_older_than_the_other_nodes_record_is_not_served() {
    let histories = Histories::begin(2);
    let fleet = &histories.fleet;
    histories.count(1, 2);
    histories.swap("snapshot", FIRST_MACHINE);
    let mut running = [0, 1].map(|id| fleet.spawn(id));
    let shard = || fleet.status().0["shards"][0].clone();
    let is_refused =
        |it: &serde_json::Value| it["problem"].to_string().contains("restore this disk");
    assert_eq!(wait_for("a refusal", || Some(shard()).filter(is_refused))["serving"], false);
    running.iter_mut().for_each(Running::stop);
    histories.swap("snapshot", FIRST_MACHINE);
    histories.assert_counters(2);
}

/// So a snapshot of node 0 from while node 1 is down lacks nothing that was confirmed without node 1.
#[test]
fn with_one_copy_the_machine_with_the_store_confirms_no_write_while_the_other_is_down() {
    let histories = Histories::begin(2);
    let (fleet, key) = (&histories.fleet, key_on(0, SHARDS));
    let mut running = fleet.start(2);
    running[1].stop();
    fleet.wait_for_problem("run `tidemark accept one-witness`");
    let durable_port = format!("127.0.0.10:{}", fleet.0.ports.first + 5);
    let write = || Client::connect(&durable_port).call::<u64>(&format!("INCRBY {key} 0"));
    assert!(write().is_err());
    fleet.run("accept one-witness --yes");
    eventually("a write to be confirmed", || write() == Ok(1));
    running[1] = fleet.spawn(1);
    fleet.wait_until_healthy();
    assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
}

/// The disk is from when node 0 was the whole cluster, and node 1 has seen a later commit.
#[test]
fn with_one_copy_the_old_disk_of_an_only_witness_is_not_served() {
    let histories = Histories { nodes: 2, ..Histories::begin(1) };
    let fleet = &histories.fleet;
    fleet.configure("", 2);
    histories.count(1, 2);
    histories.swap("snapshot", FIRST_MACHINE);
    let mut alone = fleet.spawn(0);
    fleet.wait_for_problem("waits for nodes [1], since its own machine is the only witness");
    assert!(!alone.output().contains("leading"), "{}", alone.output());
    alone.stop();
    histories.swap("snapshot", FIRST_MACHINE);
    histories.assert_counters(2);
}

#[test]
fn a_lone_nodes_disk_from_a_rewind_that_was_given_up_does_not_replace_its_store() {
    abandon_a_rewind(1, 1).assert_refused(&["node-0"], 1);
}

#[test]
fn a_rewind_that_was_never_used_does_not_give_up_what_was_committed_after_it() {
    let histories = Histories::begin(2);
    histories.rewind();
    histories.put_the_snapshot_back();
    histories.count(1, 2);
    histories.assert_refused(&["coordinator"], 2);
}

/// Both histories have leapt as far, and the one that was given up has had more leaders.
#[test]
fn a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_of_a_later_rewind() {
    for witnesses in [2, 1] {
        let histories = Histories::begin(2);
        histories.rewind();
        [2, 2, witnesses].into_iter().for_each(|witnesses| histories.count(1, witnesses));
        histories.put_the_snapshot_back();
        histories.rewind();
        histories.count(1, 2);
        histories.assert_refused(FIRST_MACHINE, 2);
    }
}

/// That disk has commits that the store lacks, in an era of their own, but the rewind gave them up.
#[test]
fn a_machine_that_has_only_gone_back_to_before_a_rewind_rejoins_by_itself() {
    for (nodes, parts) in [(3, FIRST_MACHINE), (3, &["node-1"]), (2, &[])] {
        let histories = Histories::begin(nodes);
        histories.count(1, nodes);
        copy(&histories.fleet.0.dir(), &histories.aside("before"));
        histories.swap("snapshot", &["coordinator"]);
        histories.rewind();
        histories.count(0, nodes);
        match nodes {
            2 => histories.put_back_record("before", "node-1"),
            _ => histories.swap("before", parts),
        }
        histories.assert_counters(1);
    }
}

#[test]
fn the_first_of_two_machines_rejoins_by_itself_with_a_store_from_before_a_rewind() {
    let histories = Histories::begin(2);
    histories.count(1, 2);
    copy(&histories.fleet.0.dir(), &histories.aside("before"));
    histories.rewind();
    histories.count(0, 2);
    // The store is older than its witness.
    histories.swap("snapshot", &["coordinator"]);
    histories.put_back_record("before", "node-0");
    histories.assert_counters(2);
}

/// The two are of one history, so it must not be told to empty a disk.
#[test]
fn the_first_of_two_machines_rejoins_with_a_store_and_a_record_from_just_before_a_rewind() {
    let histories = Histories::begin(2);
    histories.count(1, 2);
    copy(&histories.fleet.0.dir(), &histories.aside("before"));
    histories.rewind();
    histories.count(0, 2);
    histories.swap("before", &["coordinator"]);
    histories.put_back_record("before", "node-0");
    histories.assert_counters(2);
}
