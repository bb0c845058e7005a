//! What receipts take of a cluster's memory, and that it comes back.

use crate::common::{Cluster, eventually};
use crate::raw::{Raw, assert_starts};

const MIB: u64 = 1 << 20;

fn receipt_bytes(cluster: &Cluster) -> u64 {
    cluster.status().column("receipt_bytes").iter().sum()
}

#[test]
fn a_cluster_that_is_full_of_receipts_recovers_by_itself_through_a_restart() {
    const FLAGS: &str = "--shards 1 --max-memory 8MiB --session-ttl 3";
    let mut cluster = Cluster::up(FLAGS);
    let mut pooled = Raw::to(&cluster, 0);
    let mut once = |command: &str| {
        let mut token = pooled.call("SESSION NEW");
        pooled.with_token("DO", &mut token, command)
    };
    once(&format!("SETRANGE text {MIB} x"));
    let refusal = (0..20).map(|_| once("GETEX text")).find(|it| it.contains("-OOM"));
    assert_starts(refusal.expect("receipts are not counted"), "-OOM");
    assert_eq!(pooled.call("DEL text"), ":1");
    cluster.stop();
    cluster.start(FLAGS);
    eventually("status shows the receipts", || receipt_bytes(&cluster) > 7 * MIB);
    eventually("they expire", || receipt_bytes(&cluster) < MIB);

    let mut pooled = Raw::to(&cluster, 0);
    let mut token = pooled.call("SESSION NEW");
    assert_eq!(pooled.with_token("DO", &mut token, "INCR coins"), ":1");
    assert_eq!(pooled.call("INCR coins"), ":2");
}

#[test]
fn a_gateways_slot_lets_go_of_a_large_reply_once_it_has_arrived() {
    let cluster = Cluster::up("--shards 1");
    let mut own = Raw::to(&cluster, 0);
    own.call(&format!("SETRANGE text {MIB} x"));
    own.call("GETDEL text");
    eventually("only a small receipt is left", || {
        let status = cluster.status();
        status.column("operations") == [2] && status.column("receipt_bytes")[0] < MIB / 100
    });
}
