//! Disks and stores from a history that was given up, by a rewind or a start from a snapshot.

use super::*;

/// The cluster says `words`, and never becomes ready.
fn disputed(cluster: &mut Cluster, words: &str) -> Running {
    let running = cluster.spawn(THREE_NODES);
    wait_until_it_says(&running, words);
    assert!(!running.has_said_ready());
    running
}

fn give_up_the_other_history(cluster: &mut Cluster) {
    let mut running = disputed(cluster, "run `tidemark accept lost-commits`");
    assert!(cluster.command("accept lost-commits --yes").output().unwrap().status.success());
    running.wait_until_ready();
    running.stop();
}

/// Waits until all are ready. A dispute that the nodes had time to note outlasts the disks that caused
/// it, so this makes the choice if it is asked to.
fn choose_if_asked(running: &mut [Running], accept: impl Fn() -> std::process::Command) {
    eventually("the cluster to be ready", || {
        if running.iter().any(|it| it.output().contains("run `tidemark accept lost-commits`")) {
            accept().output().unwrap();
        }
        running.iter().all(Running::has_said_ready)
    });
    running.iter_mut().for_each(Running::wait_until_ready);
}

const ACCEPT: &str = "accept lost-commits --yes";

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
    disputed(&mut cluster, "node 1 has the record of another history").stop();
    fs::remove_dir_all(node_dir(&cluster, 1)).unwrap();
    give_up_the_other_history(&mut cluster);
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
    disputed(&mut cluster, "nodes 1 and 2 have the record of another").stop();
    let aside = cluster.scratch().join("aside");
    fs::rename(node_dir(&cluster, 1), &aside).unwrap();
    disputed(&mut cluster, "nodes 1 and 2 have the record of another").stop();
    let _ = fs::remove_dir_all(node_dir(&cluster, 1));
    fs::rename(&aside, node_dir(&cluster, 1)).unwrap();
    swap_first_machine(&cluster);
    cluster.start(THREE_NODES);

    // Once its term is the lower, that history's store is only an old one, since it has been given up.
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
    disputed(&mut cluster, "node 1 has the record of another history").stop();
    fs::remove_dir_all(node_dir(&cluster, 1)).unwrap();
    give_up_the_other_history(&mut cluster);
    cluster.start(THREE_NODES);
    assert_eq!(cluster.connect().counters(SHARDS), [2; SHARDS]);
}

#[test]
fn a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_that_went_on() {
    let (mut cluster, later) = put_back_after_a_rewind();
    for name in ["node-0", "coordinator"] {
        swap(&cluster.dir().join(name), &later.join(name));
    }
    disputed(&mut cluster, "nodes 1 and 2 have the record of another history").stop();
    fs::remove_file(cluster.dir().join("coordinator/store.redb")).unwrap();
    fs::remove_dir_all(node_dir(&cluster, 0)).unwrap();
    let mut running = [cluster.spawn(THREE_NODES)];
    choose_if_asked(&mut running, || cluster.command(ACCEPT));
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
        wait_until_it_says(&running[0], "the record of another history");
        running.iter_mut().for_each(Running::stop);
        self.swap("abandoned", parts);
        let mut running: Vec<_> = (0..self.nodes).map(|id| self.fleet.spawn(id)).collect();
        choose_if_asked(&mut running, || self.fleet.command(ACCEPT));
        assert_eq!(self.fleet.0.connect().counters(SHARDS), [2; SHARDS]);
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

/// Nodes 0 and 1 have gone back to a snapshot and counted to 2. Node 2, which has counted to 9, stops them.
/// If `is_rewound`, its history was rewound after the snapshot.
fn disputed_by_a_disk_that_was_left_out(is_rewound: bool) -> (Histories, [Running; 3]) {
    let histories = Histories::begin(3);
    let fleet = &histories.fleet;
    histories.count(0, 2);
    copy(&fleet.0.dir(), &histories.aside("pair"));
    if is_rewound {
        histories.rewind();
    }
    // Each start raises the shards' epochs.
    (0..8).for_each(|_| histories.count(1, 3));
    histories.swap("pair", &["coordinator", "node-0", "node-1"]);
    let mut running = Vec::from([0, 1].map(|id| fleet.spawn(id)));
    running.iter_mut().for_each(Running::wait_until_ready);
    count_once(&fleet.0);
    running.iter_mut().for_each(Running::stop);

    let running = [0, 1, 2].map(|id| fleet.spawn(id));
    fleet.wait_for_problem("Node 2 has shown commits up to version");
    fleet.wait_for_problem("`tidemark rewind --from DIR`");
    (histories, running)
}

#[test]
fn a_rewind_from_its_record_keeps_the_commits_of_a_disk_that_was_left_out_of_a_snapshot() {
    for is_rewound in [false, true] {
        let (histories, mut running) = disputed_by_a_disk_that_was_left_out(is_rewound);
        running.iter_mut().for_each(Running::stop);
        let disk = node_dir(&histories.fleet.0, 2);
        histories.fleet.run(&format!("rewind --yes --from {}", disk.display()));
        histories.assert_counters(9);
        histories.assert_counters(9);
    }
}

#[test]
fn a_disk_that_was_left_out_of_a_snapshot_is_refilled_once_an_operator_gives_its_commits_up() {
    for is_rewound in [false, true] {
        let (histories, mut running) = disputed_by_a_disk_that_was_left_out(is_rewound);
        let fleet = &histories.fleet;
        fleet.run("accept lost-commits --yes");
        eventually("its refill", || fleet.status().is_healthy());
        assert_eq!(fleet.0.connect().counters(SHARDS), [2; SHARDS]);
        // Every commit now needs node 2's copies.
        running[1].stop();
        count_once(&fleet.0);
        assert_eq!(fleet.0.connect().counters(SHARDS), [3; SHARDS]);
    }
}

#[test]
fn a_node_that_went_on_without_the_stores_rewind_stops_the_cluster_even_when_it_is_off() {
    let histories = abandon_a_rewind(3, 2);
    let fleet = &histories.fleet;
    histories.swap("abandoned", &["coordinator", "node-0", "node-1"]);
    let mut running = [0, 1, 2].map(|id| fleet.spawn(id));
    fleet.wait_for_problem("run `tidemark accept lost-commits`");
    running.iter_mut().for_each(Running::stop);

    let mut running = [0, 1].map(|id| fleet.spawn(id));
    fleet.wait_for_problem("run `tidemark accept lost-commits`");
    fleet.run("accept lost-commits --yes");
    let _last = fleet.spawn(2);
    fleet.wait_until_healthy();
    assert_eq!(fleet.0.connect().counters(SHARDS), [6; SHARDS]);
    // Every commit now needs node 2's copies.
    running[1].stop();
    count_once(&fleet.0);
    assert_eq!(fleet.0.connect().counters(SHARDS), [7; SHARDS]);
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
    fleet.wait_for_problem("node 1 has not answered. Too few witnesses are sure");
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

/// The command's machine has gone back whole, and cannot read the others, which went on in later eras.
#[test]
fn commits_that_a_rewind_never_heard_of_are_given_up_only_by_a_second_command() {
    for nodes in [2, 3] {
        let histories = Histories::begin(nodes);
        let fleet = &histories.fleet;
        histories.count(1, nodes);
        histories.swap("snapshot", FIRST_MACHINE);
        let others = || (1..nodes).map(|id| format!("node-{id}"));
        let places = |name: String| (fleet.0.dir().join(&name), histories.aside(&name));
        others().map(places).for_each(|(own, aside)| fs::rename(own, aside).unwrap());
        histories.rewind();
        others().map(places).for_each(|(own, aside)| fs::rename(aside, own).unwrap());

        let _running: Vec<_> = (0..nodes).map(|id| fleet.spawn(id)).collect();
        fleet.wait_for_problem(["node 1 has the", "nodes 1 and 2 have"][usize::from(nodes) - 2]);
        fleet.wait_for_problem("run `tidemark accept lost-commits`");
        fleet.run(ACCEPT);
        fleet.wait_until_healthy();
        assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
    }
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

/// The copy has had more leaders, so its claim would write over that witness's record.
#[test]
fn the_newest_disk_stops_a_snapshot_at_new_addresses_when_it_is_copied_to_one_of_its_witnesses() {
    let (mut original, mut moved) = (counted("--copies 2"), Cluster::stopped());
    original.stop();
    copy(&original.dir(), &moved.dir());
    original.start(THREE_NODES);
    count_once(&original);
    original.wait_until_healthy();
    original.stop();
    for _ in 0..4 {
        moved.start(THREE_NODES);
        moved.wait_until_healthy();
        moved.stop();
    }
    fs::remove_dir_all(node_dir(&moved, 1)).unwrap();
    copy(&node_dir(&original, 1), &node_dir(&moved, 1));
    disputed(&mut moved, "Node 1 has shown commits up to version").stop();
    let records = |cluster| -> std::collections::BTreeSet<_> {
        let files = fs::read_dir(node_dir(cluster, 1)).unwrap().flatten();
        let records = files.filter(|it| it.file_name().to_string_lossy().starts_with("record."));
        records.map(|it| fs::read(it.path()).unwrap()).collect()
    };
    assert!(!records(&original).is_empty());
    assert!(records(&moved) == records(&original), "its record was overwritten");
    give_up_the_other_history(&mut moved);
    moved.start(THREE_NODES);
    assert_eq!(moved.connect().counters(SHARDS), [1; SHARDS]);
}
