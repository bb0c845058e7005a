//! A second node with the same id or disk, and copies of a whole cluster.

use super::*;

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
    Status::wait_until_healthy(|| status_of_nodes(&cluster)).assert_no_rollback();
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
    Status::wait_until_healthy(|| status_of_nodes(&cluster)).assert_no_rollback();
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
    status_of_nodes(&cluster).assert_no_rollback();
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
    // A commit between two of these copies would leave the first disk behind the second's witness.
    signal(coordinator, Signal::STOP);
    for node in 0..3 {
        fs::remove_dir_all(node_dir(&clone, node)).unwrap();
        copy(&node_dir(&original, node), &node_dir(&clone, node));
    }
    signal(coordinator, Signal::CONT);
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
    original.wait_until_healthy().assert_no_rollback();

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
