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
/// Tests share their cores, and a starved worker must not be taken for a dead one.
const THREE_NODES: &str = "--shards 6 --nodes 3 --workers 3 --lease-ms 3000 --op-timeout-ms 30000";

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
    let Some((mut cluster, _aside)) = stopped_and_unmounted("--copies 2") else { return };
    cluster.start(THREE_NODES);
    wait_until_it_says(cluster.running(), "node 1's disk is not mounted");
    cluster.wait_until_healthy();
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

#[test]
fn a_cloned_node_never_joins_but_the_node_itself_may_move() {
    let ((cluster, mut nodes), ports) = (separate_nodes(), Ports::reserve());
    copy(&node_dir(&cluster, 1), &cluster.dir().join("copy"));
    let port = format!("port = {}", ports.first);
    let clone =
        spawn_node(&cluster, "clone", 1, &format!("{port}\ndir = 'clone'\ndata_dir = 'copy'"));
    wait_until_it_says(&clone, "its disk is a copy of node 1's");
    count_once(&cluster);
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
    for (nodes, words) in [(1, "is not mounted at"), (3, "has been part of a cluster")] {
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

/// Whether a lone node founds a new cluster when it starts again without the disk of its directory.
fn founds_anew_after(fleet: &Fleet, unmount: impl FnOnce()) -> bool {
    fleet.configure("", 1);
    let mut running = fleet.start(1);
    count_once(&fleet.0);
    running.iter_mut().for_each(Running::stop);
    unmount();
    let node = fleet.spawn(0);
    eventually("a wait or a new cluster", || {
        node.has_said_ready() || node.output().contains("is not mounted at")
    });
    node.has_said_ready()
}

#[test]
fn no_cluster_is_founded_when_the_mount_point_has_gone_with_its_disk() {
    open_bug("A19a", || {
        let fleet = Fleet(Cluster::stopped());
        let Some(aside) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
        let disk = bind(&aside, &fleet.0.dir());
        let is_founded = founds_anew_after(&fleet, || {
            drop(disk);
            fs::remove_dir(fleet.0.dir()).unwrap();
        });
        assert!(!is_founded, "open bug A19a: an empty cluster has been founded");
    });
}

#[test]
fn no_cluster_is_founded_in_the_mount_point_of_a_bind_mount_from_the_same_device() {
    open_bug("A19b", || {
        let fleet = Fleet(Cluster::stopped());
        let Some(_may_mount) = SmallDisk::mount(fleet.0.scratch().join("aside")) else { return };
        let source = fleet.0.scratch().join("source");
        fs::create_dir(&source).unwrap();
        let disk = bind_dir(&source, &fleet.0.dir());
        let is_founded = founds_anew_after(&fleet, || drop(disk));
        assert!(!is_founded, "open bug A19b: an empty cluster has been founded");
    });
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

    let mut up = spawn();
    eventually("a wait", || {
        assert!(!up.has_said_ready(), "an empty cluster has been founded");
        up.output().contains("is not mounted at")
    });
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
    assert!(cluster.refusal(THREE_NODES).contains("most witnesses have the record of another"));
    fs::remove_file(cluster.dir().join("coordinator/store.redb")).unwrap();
    fs::remove_dir_all(node_dir(&cluster, 0)).unwrap();
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);
}

#[test]
#[should_panic(expected = "open bug A20c:")]
fn a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_of_two_nodes() {
    let flags = &THREE_NODES.replace("--nodes 3 --workers 3", "--nodes 2 --workers 2");
    let run = |cluster: &mut Cluster, counts| {
        cluster.start(flags);
        (0..counts).for_each(|_| count_once(cluster));
        cluster.wait_until_healthy();
        cluster.stop();
    };
    let mut cluster = Cluster::stopped();
    run(&mut cluster, 1);
    let [snapshot, later] = ["snapshot", "later"].map(|name| cluster.scratch().join(name));
    copy(&cluster.dir(), &snapshot);
    assert!(cluster.command("rewind --yes").output().unwrap().status.success());
    run(&mut cluster, 5);
    fs::rename(cluster.dir(), &later).unwrap();
    fs::rename(&snapshot, cluster.dir()).unwrap();
    run(&mut cluster, 1);
    for name in ["node-0", "coordinator"] {
        swap(&cluster.dir().join(name), &later.join(name));
    }
    let up = cluster.spawn(flags);
    let read = || {
        let url = format!("redis://{}", cluster.gateway(0));
        let mut client = redis::Client::open(url).unwrap().get_connection().ok()?;
        redis::cmd("GET").arg(common::key_on(0, SHARDS)).query::<u64>(&mut client).ok()
    };
    eventually("a refusal or an answer", || up.output().contains("history") || read().is_some());
    assert_ne!(read(), Some(6), "open bug A20c: the history that was given up is served");
}
