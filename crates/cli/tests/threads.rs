//! How a real node's threads are scheduled.

mod common;

use std::fs;

use common::{Cluster, eventually, stat_field};

/// The pinner confines the threads that have this policy to the cores that no loop has.
const SCHED_BATCH: u64 = 3;
const POLICY_FIELD: usize = 41;

/// Of each thread whose name begins so.
fn policies(cluster: &Cluster, name: &str) -> Vec<u64> {
    let pids = cluster.status().pids("").into_iter();
    let threads = pids.filter_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok()).flatten();
    let stats = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("stat")).ok());
    let named = stats.filter(|stat| stat.contains(&format!(" ({name}")));
    named.map(|stat| stat_field(&stat, POLICY_FIELD)).collect()
}

#[test]
fn threads_that_carry_signs_of_life_are_never_confined_with_the_disks() {
    let cluster = Cluster::up("--shards 4 --nodes 4 --workers 4 --relay-above 0");
    eventually("a background thread", || policies(&cluster, "disk").contains(&SCHED_BATCH));
    for name in ["heartbeat", "relay"] {
        eventually(name, || {
            let found = policies(&cluster, name);
            assert!(!found.contains(&SCHED_BATCH), "{name}");
            !found.is_empty()
        });
    }
}
