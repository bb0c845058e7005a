//! Mirrors on real processes. How little a fault then costs depends on timing, so the simulator
//! checks that. These check that the promises and the procedures hold.

mod common;

use common::{Cluster, Load, Status, eventually, http};

const SHARDS: usize = 6;
const SHAPE: &str = "--shards 6 --nodes 3 --workers 3 --copies 2";

fn has_every_mirror(status: &Status) -> bool {
    let is_elsewhere = |it: &serde_json::Value| it["mirror"].is_u64() && it["mirror"] != it["node"];
    status.shards().len() == SHARDS && status.shards().iter().all(is_elsewhere)
}

#[test]
fn a_dead_worker_a_backup_and_a_clean_stop_lose_nothing_with_mirrors() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --lease-ms 3000"));
    let load = Load::start(&cluster.gateway(0), SHARDS);
    eventually("every shard to have a mirror", || has_every_mirror(&cluster.status()));
    cluster.kill("worker");
    load.wait_for_progress();
    cluster.wait_until_healthy();
    eventually("every shard to have a mirror again", || has_every_mirror(&cluster.status()));
    let backup = cluster.scratch().join("backup");
    let taken = cluster.command(&format!("backup {}", backup.display())).output().unwrap();
    assert!(taken.status.success(), "{taken:?}");
    let rounds = load.finish();
    let monitor = format!("127.0.0.10:{}", cluster.ports.first + 2);
    eventually("the metrics to show no worker without a mirror", || {
        let metrics =
            http(&monitor, "GET /metrics HTTP/1.1\r\nHost: tidemark\r\n\r\n").unwrap_or_default();
        metrics.contains("tidemark_workers_without_mirror 0\n")
    });

    cluster.stop();
    cluster.start(&format!("{SHAPE} --lease-ms 3000 --mirrors false"));
    assert_eq!(cluster.connect().counters(SHARDS), [rounds; SHARDS]);
    cluster.status().assert_no_rollback();
    assert!(cluster.status().shards().iter().all(|it| !it["mirror"].is_u64()));
}
