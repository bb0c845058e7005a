//! Nodes that start while their disks are not mounted.

use super::stand_ins::start_without_disk;
use super::*;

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
    fs::create_dir(format!("{}.tidemark-new", note.display())).unwrap();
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
