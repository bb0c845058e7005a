//! Procedures of `docs/operations.md` and `docs/recovery.md`, each followed to the letter. Journal 93
//! lists them all, with the tests in other files.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use common::*;

const SHARDS: usize = Fleet::SHARDS;

fn configured(top: &str, nodes: u16) -> Fleet {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure(top, nodes);
    fleet
}

/// Commits one more on every counter, through node 0, and returns what they all hold.
fn count(fleet: &Fleet) -> u64 {
    let mut client = fleet.0.connect();
    let counters = client.count(SHARDS);
    client.commit();
    assert_eq!(counters, [counters[0]; SHARDS]);
    counters[0]
}

fn stop_all(nodes: &mut [Running]) {
    nodes.iter().for_each(|node| signal(node.pid(), Signal::TERM));
    nodes.iter_mut().for_each(Running::expect_clean_exit);
}

fn crash(node: &mut Running) {
    signal(node.pid(), Signal::KILL);
    node.wait_for_exit();
}

fn restart(fleet: &Fleet, nodes: &mut [Running], id: u16) {
    let node = &mut nodes[usize::from(id)];
    node.stop();
    *node = fleet.spawn(id);
    node.wait_until_ready();
    fleet.wait_until_healthy();
}

fn disk_of(fleet: &Fleet, id: u16) -> PathBuf {
    fleet.0.dir().join(format!("node-{id}"))
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[track_caller]
fn wait_until_it_says(node: &Running, words: &str) {
    eventually(words, || node.output().contains(words));
}

#[test]
fn the_only_coordinator_is_moved_and_the_copy_that_is_left_behind_is_brought_up_to_date() {
    let fleet = configured("", 3);
    let mut nodes = fleet.start(3);
    count(&fleet);
    stop_all(&mut nodes);
    let before = fs::read(fleet.config()).unwrap();
    fleet.set(0, "coordinator = false");
    fleet.set(2, "coordinator = true\ndir = 'other'\ndata_dir = 'data/node-2'");
    let other = fleet.0.scratch().join("other");
    fs::create_dir(&other).unwrap();
    copy(&fleet.0.dir().join("coordinator"), &other);
    nodes = fleet.start(3);
    assert_eq!((count(&fleet), fleet.status().0["leader"].as_u64()), (2, Some(2)));

    stop_all(&mut nodes);
    fs::write(fleet.config(), before).unwrap();
    nodes = fleet.start(3);
    wait_until_it_says(&nodes[0], "writing it again");
    assert_eq!(count(&fleet), 3);
}

/// Whether a token is still good after a stop in which the peer secret is changed and this is done.
fn token_outlives_a_new_secret_and(change: impl FnOnce(&Fleet)) -> bool {
    let fleet = configured("peer_secret_file = 'secret'", 3);
    fs::write(fleet.0.scratch().join("secret"), "first").unwrap();
    let mut nodes = fleet.start(3);
    let token: String = fleet.0.connect().call("SESSION NEW").unwrap();
    stop_all(&mut nodes);
    fs::write(fleet.0.scratch().join("secret"), "second").unwrap();
    change(&fleet);
    let _nodes = fleet.start(3);
    fleet.0.connect().call::<u64>(&format!("SESSION WAIT 0 {token}")).is_ok()
}

#[test]
fn tokens_outlive_a_new_peer_secret_in_the_stop_that_moves_the_coordinator() {
    assert!(token_outlives_a_new_secret_and(|fleet| {
        fleet.set(0, "coordinator = false");
        fleet.set(2, "coordinator = true");
    }));
}

#[test]
fn tokens_outlive_a_new_peer_secret_though_the_coordinators_machine_has_lost_its_keys() {
    let lose = |fleet: &Fleet| fs::remove_file(fleet.0.dir().join("run/node-0.keys")).unwrap();
    assert!(token_outlives_a_new_secret_and(lose));
}

#[test]
fn tokens_outlive_a_new_peer_secret_though_the_coordinators_machine_is_empty() {
    assert!(token_outlives_a_new_secret_and(|fleet| {
        let dir = fleet.0.dir();
        fs::remove_file(dir.join("run/node-0.keys")).unwrap();
        ["node-0", "coordinator"].iter().for_each(|it| fs::remove_dir_all(dir.join(it)).unwrap());
    }));
}

#[test]
fn a_leaked_key_for_tokens_is_replaced_though_one_machines_file_is_overlooked() {
    assert!(!token_outlives_a_new_secret_and(|fleet| {
        for node in 0..2 {
            fs::remove_file(fleet.0.dir().join(format!("run/node-{node}.keys"))).unwrap();
        }
    }));
}

#[test]
fn a_dead_machine_that_ran_a_coordinator_is_replaced_at_a_new_address() {
    let Some(etcd) = Etcd::start() else { return };
    let fleet = configured(&format!("etcd = {:?}", etcd.urls), 3);
    let mut nodes = fleet.start(3);
    count(&fleet);
    crash(&mut nodes[2]);
    fs::rename(disk_of(&fleet, 2), fleet.0.scratch().join("dead")).unwrap();

    fleet.edit("127.0.0.12", "127.0.0.22");
    fleet.set(2, "coordinator = false");
    nodes[2] = fleet.spawn(2);
    let worldline = fleet.wait_until_healthy().worldline();
    fleet.edit("coordinator = false", "coordinator = true");
    (0..3).for_each(|id| restart(&fleet, &mut nodes, id));
    assert_eq!((count(&fleet), fleet.status().worldline()), (2, worldline));

    let others = fleet.status().pids_where(|it| it["role"] == "coordinator" && it["node"] != 2);
    others.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    assert_eq!(count(&fleet), 3);
}

#[test]
fn zones_are_given_to_a_running_cluster_whose_leader_they_leave_without_a_coordinator() {
    let Some(etcd) = Etcd::start() else { return };
    let fleet = configured(&format!("etcd = {:?}", etcd.urls), 4);
    // With these zones nodes 0, 2 and 3 run the coordinators, so node 1 is made to lead at first.
    [0, 2].into_iter().for_each(|id| fleet.set(id, "coordinator = false"));
    let mut nodes = fleet.start(4);
    count(&fleet);
    fleet.edit("coordinator = false", "");
    (0..).zip([0, 0, 1, 2]).for_each(|(id, zone)| fleet.set(id, &format!("zone = {zone}")));
    (0..4).for_each(|id| restart(&fleet, &mut nodes, id));
    assert_ne!(fleet.wait_until_healthy().0["leader"], 1);
    assert_eq!(count(&fleet), 2);
}

#[test]
fn the_dead_machine_of_the_only_coordinator_is_replaced_at_a_new_address() {
    let fleet = configured("", 3);
    fleet.set(0, "dir = 'first'");
    let mut nodes = fleet.start(3);
    count(&fleet);
    fleet.wait_until_healthy();
    crash(&mut nodes[0]);

    fleet.edit("'first'", "'second'");
    fleet.edit("127.0.0.10", "127.0.0.20");
    stop_all(&mut nodes[1..]);
    nodes = fleet.start(3);
    wait_until_it_says(&nodes[0], "writing it again");
    fleet.wait_until_healthy();
    let mut client = Client::connect(&format!("127.0.0.20:{}", fleet.0.ports.first));
    assert_eq!(client.count(SHARDS), [2; SHARDS]);
    client.commit();
}

#[test]
fn a_node_whose_files_were_copied_to_a_new_address_joins_once_its_label_is_deleted() {
    let fleet = configured("", 2);
    let mut nodes = fleet.start(2);
    count(&fleet);
    nodes[1].stop();
    let moved = fleet.0.scratch().join("moved");
    copy(&disk_of(&fleet, 1), &moved);
    fleet.edit("'127.0.0.11'", "'127.0.0.21'\ndata_dir = 'moved'");
    nodes[1] = fleet.spawn(1);
    wait_until_it_says(&nodes[1], "delete the file `label`");
    fs::remove_file(moved.join("label")).unwrap();
    fleet.wait_until_healthy();
    assert_eq!((count(&fleet), fleet.status().worldline()), (2, 1));
}

#[test]
fn a_node_that_takes_the_cluster_past_relay_above_is_added_and_the_others_restart() {
    let fleet = configured("founders = 3", 3);
    fleet.edit("[tuning]", "[tuning]\nrelay_above = 3");
    let mut nodes = fleet.start(3);
    count(&fleet);
    fleet.configure("founders = 3", 4);
    fleet.edit("[tuning]", "[tuning]\nrelay_above = 3");
    nodes.push(fleet.spawn(3));
    fleet.wait_until_it_owns_shards(3);
    (0..3).for_each(|id| restart(&fleet, &mut nodes, id));
    assert_eq!((count(&fleet), fleet.status().worldline()), (2, 1));
}

#[test]
fn a_drain_goes_on_when_its_command_is_interrupted_and_the_emptied_disk_suits_another_node() {
    let fleet = configured("founders = 2", 2);
    let mut nodes = fleet.start(2);
    count(&fleet);
    let drain = Running::spawn(fleet.command("drain 1"));
    eventually("the drain to begin", || fleet.status().0["draining"][0] == 1);
    drop(drain);
    let is_only_on_node_0 = |shard: &serde_json::Value| shard["copies"] == serde_json::json!([0]);
    eventually("it to end", || fleet.wait_until_healthy().shards().iter().all(is_only_on_node_0));
    fleet.remove_the_second_of_two(&mut nodes);

    fleet.configure("founders = 2", 2);
    fleet.edit("id = 1\n", "id = 2\ndata_dir = 'data/node-1'\n");
    assert!(fleet.spawn(2).refusal().contains("is the disk of node 1"));
    fs::remove_dir_all(disk_of(&fleet, 1)).unwrap();
    nodes.push(fleet.spawn(2));
    fleet.wait_until_it_owns_shards(2);
    assert_eq!((count(&fleet), fleet.status().worldline()), (2, 1));
}

/// One of two nodes has lost a shard's files, so it may not be the only witness when the other is drained.
fn drain_beside_a_lost_shard(top: &str, drained: u16) {
    let (fleet, kept) = (configured(&format!("{top}\ncopies = 1\nfounders = 2"), 2), 1 - drained);
    let mut nodes = fleet.start(2);
    count(&fleet);
    let owners = fleet.wait_until_healthy().column("node");
    let lost = owners.iter().position(|&node| node == u64::from(kept)).unwrap();
    nodes[usize::from(kept)].stop();
    fs::remove_dir_all(disk_of(&fleet, kept).join(format!("shard-{lost}"))).unwrap();
    nodes[usize::from(kept)] = fleet.spawn(kept);
    fleet.wait_for_problem("restore this disk");

    let order = format!("drain {drained}");
    let mut drain = Running::spawn(fleet.command(&order));
    assert!(!drain.wait_for_exit().success(), "{}", drain.output());
    wait_until_it_says(&drain, &format!("shard {lost} does not load"));

    fleet.configure(&format!("{top}\ncopies = 1\nfounders = 2"), 3);
    let _added = fleet.spawn(2);
    eventually("the drain", || fleet.command(&order).output().unwrap().status.success());
    if drained != 0 {
        nodes[usize::from(drained)].stop();
    }
    let (mut client, sound) = (fleet.0.connect(), key_on((lost + 1) % SHARDS, SHARDS));
    assert_eq!(client.call(&format!("INCR {sound}")), Ok(2));
    client.commit();
}

#[test]
fn a_drain_says_that_its_node_must_stay_while_the_only_other_has_a_shard_that_does_not_load() {
    (0..2).for_each(|drained| drain_beside_a_lost_shard("", drained));
}

/// Of three nodes with one copy, node 2 runs on a copy of its disk that lacks the last write to the
/// first of the two shards returned. Its own disk is set aside as "own".
fn run_on_an_old_disk() -> (Fleet, Vec<Running>, [usize; 2]) {
    let fleet = configured("copies = 1\nfounders = 3", 3);
    let mut nodes = fleet.start(3);
    count(&fleet);
    let owners = fleet.wait_until_healthy().column("node");
    let its: Vec<_> = (0..SHARDS).filter(|&shard| owners[shard] == 2).collect();
    let (disk, [old, own]) =
        (disk_of(&fleet, 2), ["old", "own"].map(|it| fleet.0.scratch().join(it)));
    nodes[2].stop();
    copy(&disk, &old);
    nodes[2] = fleet.spawn(2);
    nodes[2].wait_until_ready();
    fleet.wait_until_healthy();
    count_to_two(&fleet, its[0]);
    nodes[2].stop();
    // Even a shard that nobody writes to logs a few bytes now and then, which the copy must not lack.
    let idle = format!("shard-{}", its[1]);
    fs::remove_dir_all(old.join(&idle)).unwrap();
    copy(&disk.join(&idle), &old.join(&idle));
    fs::rename(&disk, own).unwrap();
    fs::rename(old, disk).unwrap();
    nodes[2] = fleet.spawn(2);
    eventually("each of its shards to say what to do", || {
        let status = fleet.status().0;
        let says = |&it: &usize| {
            status["shards"][it]["problem"].to_string().contains("`tidemark accept disk 2`")
        };
        its.iter().all(says)
    });
    fleet.wait_for_problem("may be newer here; node 2's disk is an old one");
    (fleet, nodes, [its[0], its[1]])
}

/// Commits a shard's second write.
fn count_to_two(fleet: &Fleet, shard: usize) {
    let mut client = fleet.0.connect();
    assert_eq!(client.call(&format!("INCR {}", key_on(shard, SHARDS))), Ok(2));
    client.commit();
}

fn counter_on(fleet: &Fleet, shard: usize) -> Option<u64> {
    fleet.0.connect().call(&format!("GET {}", key_on(shard, SHARDS))).ok()
}

fn give_node_2_its_own_disk(fleet: &Fleet, nodes: &mut [Running]) {
    nodes[2].stop();
    fs::remove_dir_all(disk_of(fleet, 2)).unwrap();
    fs::rename(fleet.0.scratch().join("own"), disk_of(fleet, 2)).unwrap();
    nodes[2] = fleet.spawn(2);
}

#[test]
fn with_one_copy_a_write_outlasts_the_return_of_a_nodes_own_disk() {
    let (fleet, mut nodes, [behind, idle]) = run_on_an_old_disk();
    let write = fleet.0.connect().call::<u64>(&format!("INCR {}", key_on(idle, SHARDS)));
    assert!(write.is_err(), "it is only on the wrong disk");
    give_node_2_its_own_disk(&fleet, &mut nodes);
    fleet.wait_until_healthy();
    assert_eq!([behind, idle].map(|it| counter_on(&fleet, it)), [Some(2), Some(1)]);
}

/// Node 2 runs on a disk that has lost the first of the two shards returned, and a whole one is set
/// aside as "own". One of the two is a copy of the other.
fn run_without_a_shard(is_the_copy: bool) -> (Fleet, Vec<Running>, [usize; 2]) {
    let fleet = configured("copies = 1\nfounders = 3", 3);
    let mut nodes = fleet.start(3);
    count(&fleet);
    let owners = fleet.wait_until_healthy().column("node");
    let its: Vec<_> = (0..SHARDS).filter(|&shard| owners[shard] == 2).collect();
    let (disk, own) = (disk_of(&fleet, 2), fleet.0.scratch().join("own"));
    nodes[2].stop();
    if is_the_copy {
        fs::rename(&disk, &own).unwrap();
        copy(&own, &disk);
    } else {
        copy(&disk, &own);
    }
    fs::remove_dir_all(disk.join(format!("shard-{}", its[0]))).unwrap();
    nodes[2] = fleet.spawn(2);
    (fleet, nodes, [its[0], its[1]])
}

#[test]
fn with_one_copy_an_incomplete_copy_of_a_disk_confirms_no_write() {
    let (fleet, mut nodes, [lost, sound]) = run_without_a_shard(true);
    fleet.wait_for_problem("restore this disk");
    let write = fleet.0.connect().call::<u64>(&format!("INCR {}", key_on(sound, SHARDS)));
    assert!(write.is_err(), "it is only on the copy");
    fleet.wait_for_problem("give it the disk that it last ran on");
    give_node_2_its_own_disk(&fleet, &mut nodes);
    fleet.wait_until_healthy();
    assert_eq!([lost, sound].map(|it| counter_on(&fleet, it)), [Some(1); 2]);
}

#[test]
fn with_one_copy_a_write_to_a_damaged_disk_outlasts_the_repair_that_the_status_gives() {
    let (fleet, mut nodes, [lost, sound]) = run_without_a_shard(false);
    fleet.wait_for_problem("restore this disk's copy of the shard, and overwrite nothing else");
    eventually("the sound shard to serve", || {
        // This is asked for only if the node stopped before it had heard of the last commit.
        fleet.command("accept disk 2 --yes").output().unwrap();
        counter_on(&fleet, sound) == Some(1)
    });
    count_to_two(&fleet, sound);
    crash(&mut nodes[2]);
    let own = fleet.0.scratch().join("own");
    let parts = [own.join(format!("shard-{lost}")), own.join("spool"), disk_of(&fleet, 2)];
    assert!(Command::new("cp").arg("-an").args(parts).status().unwrap().success());
    nodes[2] = fleet.spawn(2);
    fleet.wait_until_healthy();
    assert_eq!([lost, sound].map(|it| counter_on(&fleet, it)), [Some(1), Some(2)]);
}

#[test]
fn with_one_copy_a_drain_saves_what_was_written_to_a_wrong_disk() {
    let (fleet, mut nodes, [behind, idle]) = run_on_an_old_disk();
    assert!(
        Running::spawn(fleet.command("accept disk 1 --yes"))
            .refusal()
            .contains("nothing to accept")
    );
    let said = fleet.run("accept disk 2 --yes");
    assert!(said.contains(&format!("Shards [{behind}] are lost")), "{said}");
    eventually("the idle shard to serve", || counter_on(&fleet, idle) == Some(1));
    count_to_two(&fleet, idle);
    let _drain = Running::spawn(fleet.command("drain 2"));
    eventually("the moves", || {
        fleet.status().0["shards"].as_array().is_some_and(|shards| {
            let has_left = |it: &serde_json::Value| it["node"] != 2 && it["problem"].is_null();
            (0..SHARDS).all(|shard| shard == behind || has_left(&shards[shard]))
        })
    });

    // It is now the one that is not on record.
    give_node_2_its_own_disk(&fleet, &mut nodes);
    eventually("its acceptance", || {
        fleet.command("accept disk 2 --yes").output().unwrap().status.success()
    });
    fleet.wait_until_healthy();
    assert_eq!([behind, idle].map(|it| counter_on(&fleet, it)), [Some(2); 2]);
}

#[test]
fn a_drain_frees_no_needed_witness_on_etcd_either() {
    let Some(etcd) = Etcd::start() else { return };
    drain_beside_a_lost_shard(&format!("etcd = {:?}", etcd.urls), 1);
}

#[test]
fn a_coordinator_that_waits_for_witnesses_takes_an_empty_machine_for_one_that_is_gone() {
    let fleet = configured("", 3);
    let mut nodes = fleet.start(3);
    count(&fleet);
    fleet.wait_until_healthy();
    // None is dropped as a witness, however long the others take to die.
    let pids = fleet.status().pids_where(|it| it["role"] == "coordinator");
    pids.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    nodes.iter_mut().for_each(crash);
    fs::remove_dir_all(disk_of(&fleet, 2)).unwrap();
    nodes = (0..2).map(|id| fleet.spawn(id)).collect();
    fleet.wait_for_problem("node 1 has restarted, node 2 has not answered");
    fleet.wait_for_problem("start a node with its id and an empty disk");
    nodes.push(fleet.spawn(2));
    fleet.wait_until_healthy();
    assert_eq!(count(&fleet), 2);
}

#[test]
fn with_one_copy_a_coordinator_waits_for_both_of_two_witnesses_with_their_own_disks() {
    let fleet = configured("", 2);
    let mut nodes = fleet.start(2);
    count(&fleet);
    fleet.wait_until_healthy();
    nodes.iter_mut().for_each(crash);
    let aside = fleet.0.scratch().join("aside");
    fs::rename(disk_of(&fleet, 1), &aside).unwrap();
    nodes[0] = fleet.spawn(0);
    fleet.wait_for_problem("with its own disk");
    nodes[1] = fleet.spawn(1);
    fleet.wait_for_problem("node 1 has lost its record");

    nodes[1].stop();
    fs::remove_dir_all(disk_of(&fleet, 1)).unwrap();
    fs::rename(aside, disk_of(&fleet, 1)).unwrap();
    nodes[1] = fleet.spawn(1);
    fleet.wait_until_healthy();
    assert_eq!(count(&fleet), 2);
}

#[test]
fn with_one_copy_a_rewind_lets_one_of_two_nodes_serve_when_the_others_disk_is_lost() {
    let fleet = configured("", 2);
    let mut nodes = fleet.start(2);
    count(&fleet);
    // A crash within a commit is the scene of D182, which has its own case.
    let versions = || -> Vec<_> {
        fleet.wait_until_healthy().shards().iter().map(|it| it["committed"].clone()).collect()
    };
    eventually("commits to end", || {
        let before = versions();
        std::thread::sleep(std::time::Duration::from_secs(2));
        versions() == before
    });
    nodes.iter_mut().for_each(crash);
    let aside = fleet.0.scratch().join("aside");
    fs::rename(disk_of(&fleet, 1), &aside).unwrap();
    nodes = (0..2).map(|id| fleet.spawn(id)).collect();
    fleet.wait_for_problem("`tidemark rewind` starts from it");
    stop_all(&mut nodes);
    let said = fleet.run("rewind --yes");
    assert!(said.contains("have lost their only disk") && said.contains("Rewound"), "{said}");
    nodes = (0..2).map(|id| fleet.spawn(id)).collect();
    fleet.wait_for_problem("restore this disk");
    assert_eq!(fleet.0.connect().call(&format!("GET {}", key_on(0, SHARDS))), Ok(1));

    nodes[1].stop();
    fs::remove_dir_all(disk_of(&fleet, 1)).unwrap();
    fs::rename(aside, disk_of(&fleet, 1)).unwrap();
    nodes[1] = fleet.spawn(1);
    fleet.wait_until_healthy();
    assert_eq!(count(&fleet), 2);
}

#[test]
fn a_shard_whose_reachable_copies_fall_short_serves_when_a_node_that_is_no_witness_is_started() {
    let fleet = configured("", 3);
    let mut nodes = fleet.start(3);
    count(&fleet);
    fleet.wait_until_healthy();
    nodes[2].stop();
    wait_until_it_says(&nodes[0], "the witnesses of the store are now nodes [0, 1]\n");
    stop_all(&mut nodes[..2]);
    (0..2).for_each(|id| fs::remove_dir_all(disk_of(&fleet, id).join("shard-0")).unwrap());

    nodes = (0..2).map(|id| fleet.spawn(id)).collect();
    fleet.wait_for_problem("restore this disk");
    nodes.push(fleet.spawn(2));
    fleet.wait_until_healthy();
    assert_eq!(count(&fleet), 2);
}

#[test]
fn a_shard_whose_reachable_copies_fall_short_serves_when_the_node_with_another_is_started() {
    let fleet = configured("", 3);
    let mut nodes = fleet.start(3);
    nodes[1].stop();
    count(&fleet);
    stop_all(&mut nodes);
    fs::remove_dir_all(disk_of(&fleet, 0).join("shard-0")).unwrap();

    // Node 2 is one of only two witnesses, so it is waited for before any shard is loaded.
    nodes = (0..2).map(|id| fleet.spawn(id)).collect();
    fleet.wait_for_problem("node 2 has not answered");
    nodes.push(fleet.spawn(2));
    fleet.wait_until_healthy();
    assert_eq!(count(&fleet), 2);
}

#[test]
fn a_missing_store_is_written_again_or_put_back_and_deleting_all_the_data_starts_a_new_cluster() {
    let fleet = configured("", 2);
    let mut nodes = fleet.start(2);
    count(&fleet);
    stop_all(&mut nodes);
    let (store, aside) = (fleet.0.dir().join("coordinator"), fleet.0.scratch().join("aside"));
    let see_it_refused = || {
        let mut nodes: Vec<_> = (0..2).map(|id| fleet.spawn(id)).collect();
        wait_until_it_says(&nodes[0], "store is empty");
        wait_until_it_says(&nodes[1], "gateway started");
        stop_all(&mut nodes);
    };
    fs::remove_dir_all(&store).unwrap();
    nodes = fleet.start(2);
    assert_eq!(count(&fleet), 2);

    stop_all(&mut nodes);
    let records = |id| fleet.0.scratch().join(format!("records-{id}"));
    (0..2).for_each(|id| move_records(&disk_of(&fleet, id), &records(id)));
    fs::rename(&store, &aside).unwrap();
    see_it_refused();
    copy(&aside.join("."), &store);
    nodes = fleet.start(2);
    assert_eq!(count(&fleet), 3);

    stop_all(&mut nodes);
    (0..2).for_each(|id| move_records(&disk_of(&fleet, id), &records(id)));
    fs::remove_dir_all(&store).unwrap();
    see_it_refused();
    (0..2).for_each(|id| fs::remove_dir_all(disk_of(&fleet, id)).unwrap());
    let _nodes = fleet.start(2);
    assert_eq!(count(&fleet), 1);
}

#[test]
fn nothing_is_lost_while_a_majority_of_etcd_is_away() {
    let Some(etcd) = Etcd::start() else { return };
    let fleet = configured(&format!("etcd = {:?}", etcd.urls), 2);
    let _nodes = fleet.start(2);
    count(&fleet);
    (0..2).for_each(|member| signal(etcd.pid(member), Signal::STOP));
    fleet.wait_for_problem("store is not working");
    (0..2).for_each(|member| signal(etcd.pid(member), Signal::CONT));
    assert_eq!((fleet.wait_until_healthy().worldline(), count(&fleet)), (1, 2));
}

#[test]
fn a_cluster_that_has_restarted_waits_for_a_silent_etcd_until_the_risk_is_accepted() {
    let Some(mut etcd) = Etcd::start() else { return };
    let fleet = configured(&format!("copies = 2\netcd = {:?}", etcd.urls), 3);
    let refusal = |words| Running::spawn(fleet.command(words)).refusal();
    let mut nodes = fleet.start(3);
    count(&fleet);
    eventually("a refusal", || refusal("accept no-etcd --yes").contains("nothing to accept"));
    stop_all(&mut nodes);
    etcd.stop_members();

    let nodes = [0, 1, 2].map(|id| fleet.spawn(id));
    fleet.wait_for_problem("run `tidemark accept no-etcd`");
    eventually("the question", || refusal("accept no-etcd").contains("not confirmed"));
    assert!(!nodes.iter().any(|node| node.output().contains("leading")));
    assert!(fleet.run("accept no-etcd --yes").contains("every write since then is lost"));
    eventually("every shard to serve", || {
        let status = fleet.status().0;
        status["shards"].as_array().is_some_and(|it| it.iter().all(|it| it["serving"] == true))
    });
    assert_eq!(count(&fleet), 2);
    etcd.start_members();
    fleet.wait_until_healthy();
    assert_eq!(count(&fleet), 3);
}

/// Two writes, a start from a snapshot that lacks the second, and then the newest disks again.
fn stopped_on_the_newest_disks_after_a_snapshot(
    etcd: &Etcd,
    end: fn(&mut [Running]),
    on_the_snapshot: fn(&Fleet),
) -> Fleet {
    let fleet = configured(&format!("etcd = {:?}", etcd.urls), 3);
    let [old, newest] = ["old", "newest"].map(|name| fleet.0.scratch().join(name));
    let spawn_all = || [0, 1, 2].map(|id| fleet.spawn(id));
    // A restart after the snapshot would show its disks to be old, so no slow worker is replaced.
    fleet.edit("[tuning]", "[tuning]\non_crash = 'rollback'");
    let mut nodes = fleet.start(3);
    fleet.wait_until_healthy();
    count(&fleet);
    eventually("a copy during which no file vanishes", || {
        let _ = fs::remove_dir_all(&old);
        Command::new("cp").arg("-a").arg(fleet.0.dir()).arg(&old).status().unwrap().success()
    });
    count(&fleet);
    end(&mut nodes);
    fs::rename(fleet.0.dir(), &newest).unwrap();
    fs::rename(&old, fleet.0.dir()).unwrap();
    let mut nodes = spawn_all();
    fleet.wait_for_problem("No copy has it");
    fleet.wait_for_problem("put their newest disks back");
    on_the_snapshot(&fleet);
    nodes.iter_mut().for_each(crash);

    fs::rename(fleet.0.dir(), &old).unwrap();
    fs::rename(&newest, fleet.0.dir()).unwrap();
    fleet
}

#[test]
fn the_steps_in_the_status_lose_nothing_after_a_start_from_a_snapshot_that_left_out_etcd() {
    let Some(mut etcd) = Etcd::start() else { return };
    let fleet = stopped_on_the_newest_disks_after_a_snapshot(&etcd, stop_all, |fleet| {
        eventually("the snapshot's disks to be in use", || {
            fleet.command("accept lost-shards --yes").output().unwrap();
            fleet.status().is_healthy()
        });
    });
    let mut nodes = [0, 1, 2].map(|id| fleet.spawn(id));
    fleet.wait_for_problem("and start it empty");
    stop_all(&mut nodes);
    etcd.stop_members();
    fs::remove_dir_all(etcd.dir()).unwrap();
    fs::create_dir(etcd.dir()).unwrap();
    etcd.start_members();
    let _nodes = [0, 1, 2].map(|id| fleet.spawn(id));
    fleet.wait_until_healthy();
    assert_eq!(count(&fleet), 3);
}

#[test]
fn the_newest_disks_serve_again_after_a_start_from_a_snapshot_that_left_out_etcd() {
    assert_the_newest_disks_serve_again(stop_all);
}

#[test]
fn the_newest_disks_serve_again_though_a_crash_came_before_the_snapshot_that_left_out_etcd() {
    assert_the_newest_disks_serve_again(|nodes| nodes.iter_mut().for_each(crash));
}

fn assert_the_newest_disks_serve_again(end: fn(&mut [Running])) {
    let Some(etcd) = Etcd::start() else { return };
    let fleet = stopped_on_the_newest_disks_after_a_snapshot(&etcd, end, |_| {});
    let _nodes = [0, 1, 2].map(|id| fleet.spawn(id));
    eventually("a healthy cluster", || {
        let status = fleet.status();
        let problems = status.0["problems"].to_string();
        assert!(!problems.contains("has an old disk"), "{problems}");
        status.is_healthy()
    });
    assert_eq!(count(&fleet), 3);
}

/// One release stands in for both.
#[test]
fn an_upgrade_is_backed_out_on_etcd_by_putting_its_members_back_with_the_nodes() {
    let Some(mut etcd) = Etcd::start() else { return };
    let fleet = configured(&format!("etcd = {:?}", etcd.urls), 3);
    let (data, store) = ((fleet.0.dir().to_owned(), "nodes"), (etcd.dir().to_owned(), "etcd"));
    let take = |(dir, name): &(PathBuf, &str)| copy(dir, &fleet.0.scratch().join(name));
    let put_back = |(dir, name): &(PathBuf, &str)| {
        fs::remove_dir_all(dir).unwrap();
        copy(&fleet.0.scratch().join(name), dir);
    };
    let count_and_stop = |etcd: &mut Etcd, expected| {
        let mut nodes = fleet.start(3);
        fleet.wait_until_healthy();
        assert_eq!(count(&fleet), expected);
        stop_all(&mut nodes);
        etcd.stop_members();
    };
    count_and_stop(&mut etcd, 1);
    [&data, &store].into_iter().for_each(take);
    etcd.start_members();
    count_and_stop(&mut etcd, 2);

    // The nodes' directories are not enough.
    put_back(&data);
    etcd.start_members();
    let mut nodes: Vec<_> = (0..3).map(|id| fleet.spawn(id)).collect();
    fleet.wait_for_problem("has an old disk");
    stop_all(&mut nodes);
    etcd.stop_members();

    [&data, &store].into_iter().for_each(put_back);
    // The second round is the next upgrade.
    for expected in [2, 3] {
        etcd.start_members();
        count_and_stop(&mut etcd, expected);
    }
}

#[test]
fn a_backup_restores_on_the_same_etcd_under_a_new_name() {
    let Some(etcd) = Etcd::start() else { return };
    let top = format!("etcd = {:?}", etcd.urls);
    let (old, new) = (configured(&top, 1), configured(&top, 1));
    let _old_node = old.start(1);
    count(&old);
    let backup = old.0.scratch().join("backup");
    old.run(&format!("backup {}", backup.display()));
    let mut node = new.spawn(0);
    wait_until_it_says(&node, "give this one its own `name`");
    node.stop();
    new.configure(&format!("{top}\nname = 'second'"), 1);
    let _new_node = new.start(1);
    new.run(&format!("restore {}", backup.display()));
    assert_eq!((count(&new), count(&old)), (2, 2));
}

/// Deletes node 1 from the config, and has node 0 recover alone from a crash.
fn go_on_alone(fleet: &Fleet, nodes: &mut Vec<Running>) {
    fleet.remove_the_second_of_two(nodes);
    crash(&mut nodes[0]);
    fleet.configure("founders = 2", 1);
    nodes[0] = fleet.spawn(0);
    fleet.wait_until_healthy();
}

#[test]
fn a_node_whose_disk_is_full_is_drained() {
    let fleet = configured("", 2);
    let Some(disk) = SmallDisk::mount(disk_of(&fleet, 1)) else { return };
    let mut nodes = fleet.start(2);
    count(&fleet);
    disk.fill();
    fleet.wait_for_problem("serving only reads");
    fleet.drain_the_second_of_two();
    go_on_alone(&fleet, &mut nodes);
    assert_eq!(count(&fleet), 2);
}

/// A key on the last shard, which is node 1's.
fn large_key() -> String {
    format!("{{{}}}large", key_on(SHARDS - 1, SHARDS))
}

/// Two nodes. Node 1 has been told to stop, but has a shard that is only in memory, over a full disk.
fn not_stopping_yet() -> Option<(Fleet, SmallDisk, Vec<Running>)> {
    not_stopping_after(|_, node| signal(node.pid(), Signal::TERM))
}

fn not_stopping_after(stop: impl Fn(&Fleet, &Running)) -> Option<(Fleet, SmallDisk, Vec<Running>)> {
    let fleet = configured("", 2);
    // The worker is paused for as long as the disk takes to fill.
    fleet.edit("[tuning]", "[tuning]\non_crash = 'rollback'");
    let disk = SmallDisk::mount(disk_of(&fleet, 1))?;
    let mut nodes = fleet.start(2);
    count(&fleet);
    // A small shard would fit in the few blocks that its worker frees by itself.
    let mut client = fleet.0.connect();
    client.call::<()>(&format!("SET {} {}", large_key(), "x".repeat(1 << 20))).unwrap();
    client.commit();
    // A file that is still open would give its space back only after the disk had been filled.
    restart(&fleet, &mut nodes, 1);
    let status = fleet.status();
    let worker = status.pids_where(|it| it["role"] == "worker" && it["node"] == 1)[0];
    [nodes[1].pid(), worker].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    fs::remove_dir_all(disk.0.join(format!("shard-{}", SHARDS - 1))).unwrap();
    disk.fill();
    [worker, nodes[1].pid()].into_iter().for_each(|pid| signal(pid, Signal::CONT));
    fleet.wait_for_problem(".snap: No space");
    stop(&fleet, &nodes[1]);
    wait_until_it_says(&nodes[1], "not stopping yet");
    Some((fleet, disk, nodes))
}

#[test]
fn a_node_that_is_not_stopping_yet_stops_at_a_second_signal() {
    let Some((_fleet, _disk, mut nodes)) = not_stopping_yet() else { return };
    wait_until_it_says(&nodes[1], "signal again to kill it");
    nodes[1].stop();
}

#[test]
fn a_first_signal_kills_nothing_in_a_restart_that_is_not_stopping_yet() {
    let order = |fleet: &Fleet, _: &Running| {
        let said = Running::spawn(fleet.command("restart 1 --timeout 0")).refusal();
        assert!(said.contains("was told to restart"), "{said}");
    };
    let Some((fleet, _disk, mut nodes)) = not_stopping_after(order) else { return };
    wait_until_it_says(&nodes[1], "signal again to kill it");
    signal(nodes[1].pid(), Signal::TERM);
    // A signal to kill is heeded within a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(is_alive(nodes[1].pid()), "the only copy of a shard was killed");
    let _drain = Running::spawn(fleet.command("drain 1"));
    assert!(nodes[1].wait_for_exit().success());
    nodes[1] = fleet.spawn(1);
    fleet.wait_until_healthy();
    assert_eq!(fleet.0.connect().call(&format!("STRLEN {}", large_key())), Ok(1 << 20));
}

#[test]
fn a_node_that_is_not_stopping_yet_stops_once_it_is_drained() {
    let Some((fleet, _disk, mut nodes)) = not_stopping_yet() else { return };
    let _drain = Running::spawn(fleet.command("drain 1"));
    assert!(nodes[1].wait_for_exit().success());
    nodes[1] = fleet.spawn(1);
    fleet.wait_until_healthy();
    go_on_alone(&fleet, &mut nodes);
    assert_eq!(fleet.0.connect().call(&format!("STRLEN {}", large_key())), Ok(1 << 20));
    assert_eq!(count(&fleet), 2);
}

#[test]
fn a_rewind_reads_only_its_own_disk_where_every_machine_has_the_same_path_for_it() {
    let fleet = configured("", 2);
    let mut nodes = fleet.start(2);
    count(&fleet);
    stop_all(&mut nodes);
    let real = fs::read(fleet.config()).unwrap();
    fleet.set(1, "data_dir = 'data/node-0'");
    assert!(fleet.run("rewind --yes").contains("are on other machines"));
    fs::write(fleet.config(), real).unwrap();
    let _nodes = fleet.start(2);
    assert_eq!(count(&fleet), 2);
}

#[test]
fn a_rewind_does_not_take_one_empty_disk_for_that_of_every_node_with_the_same_path() {
    let fleet = configured("", 2);
    let mut nodes = fleet.start(2);
    count(&fleet);
    stop_all(&mut nodes);
    fs::remove_dir_all(disk_of(&fleet, 0)).unwrap();
    fs::create_dir(disk_of(&fleet, 0)).unwrap();
    let real = fs::read(fleet.config()).unwrap();
    fleet.set(1, "data_dir = 'data/node-0'");
    assert!(fleet.run("rewind --yes").contains("Rewound"));
    fs::write(fleet.config(), real).unwrap();
    let _nodes: Vec<_> = (0..2).map(|id| fleet.spawn(id)).collect();
    fleet.wait_for_problem("restore this disk");
    assert_eq!(fleet.0.connect().call(&format!("GET {}", key_on(SHARDS - 1, SHARDS))), Ok(1));
}

#[test]
fn a_restarted_worker_finds_a_coordinator_whose_name_has_moved_to_a_new_address() {
    if !Command::new("unshare").args(["--mount", "true"]).status().is_ok_and(|it| it.success()) {
        return skip("a private /etc/hosts needs a mount namespace");
    }
    let fleet = configured("", 2);
    let [hosts, named] = ["hosts", "named.toml"].map(|name| fleet.0.scratch().join(name));
    let config = fs::read_to_string(fleet.config()).unwrap();
    fs::write(&named, config.replace("127.0.0.10", "first.test")).unwrap();
    fs::write(&hosts, "127.0.0.10 first.test\n").unwrap();
    let mut second = Command::new("unshare");
    second
        .args(["--mount", "sh", "-c", r#"mount --bind "$0" /etc/hosts && exec "$@""#])
        .arg(&hosts);
    second.args([env!("CARGO_BIN_EXE_tidemark"), "node", "--id", "1", "--config"]).arg(&named);
    second.env("TIDEMARK_INIT", "1");
    let mut nodes = [fleet.spawn(0), Running::spawn(second)];
    nodes.iter_mut().for_each(Running::wait_until_ready);
    count(&fleet);

    nodes[0].stop();
    fleet.edit("127.0.0.10", "127.0.0.20");
    // It is written in place, so that no lookup finds it empty and asks a name server.
    let mut file = fs::File::options().write(true).open(&hosts).unwrap();
    std::io::Write::write_all(&mut file, b"127.0.0.20").unwrap();
    nodes[0] = fleet.spawn(0);
    wait_until_it_says(&nodes[1], "node 0 is now at 127.0.0.20");
    let is_worker = |it: &serde_json::Value| it["role"] == "worker" && it["node"] == 1;
    signal(wait_for("its worker", || fleet.status().pids_where(is_worker).pop()), Signal::KILL);
    fleet.wait_until_healthy();
    assert_eq!(Client::connect(&fleet.0.gateway(1)).counters(SHARDS), [1; SHARDS]);
}

#[test]
fn a_node_says_how_many_shards_the_cluster_has_and_not_how_many_its_config_names() {
    let fleet = configured("", 2);
    let _first = fleet.spawn(0);
    fleet.wait_for_problem("waits for node 1");
    fleet.edit("shards = 6", "shards = 12");
    let mut second = fleet.spawn(1);
    second.wait_until_ready();
    assert!(second.output().contains("ready: 6 shards"), "{}", second.output());
    wait_until_it_says(&second, "the config says 12 shards, but the cluster has 6");
}
