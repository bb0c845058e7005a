//! Disks that are swapped, foreign, or unmounted under `up`.

use super::*;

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
