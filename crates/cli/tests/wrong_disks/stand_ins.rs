//! Directories that stood in for a disk, and the disks that come back.

use super::*;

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
pub fn start_without_disk(fleet: &Fleet, id: u16) -> Running {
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
    notes(&fleet)
        .iter()
        .for_each(|note| fs::create_dir(format!("{}.tidemark-new", note.display())).unwrap());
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
