//! A shard whose every copy is gone: backing up the rest, and starting it again.

mod common;

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use common::*;
use tidemark_dpr::ShardId;
use tidemark_node::backup::{Source, restore_shards};
use tidemark_node::up;

const SHARDS: usize = 4;
const FLAGS: &str = "--shards 4 --workers 3 --op-timeout-ms 50000";
const LIBRARY: &str = "#!lua name=l\nredis.register_function('seven', function() return 7 end)";

fn run(cluster: &Cluster, words: &str) -> Result<String, String> {
    let mut running = Running::spawn(cluster.command(words));
    let is_ok = running.wait_for_exit().success();
    if is_ok { Ok(running.output()) } else { Err(running.output()) }
}

fn durable(cluster: &Cluster) -> Client {
    Client::connect(&format!("127.0.0.10:{}", cluster.ports.first + 5))
}

fn counters(cluster: &Cluster) -> Vec<Option<u64>> {
    let mut client = durable(cluster);
    (0..SHARDS).map(|it| client.call(&format!("GET {}", key_on(it, SHARDS))).unwrap()).collect()
}

/// Adds one to every counter, by a chain whose home is shard 0.
fn count_by_chain(cluster: &Cluster) {
    let steps: String = (0..SHARDS).map(|it| format!(" 2 INCR {}", key_on(it, SHARDS))).collect();
    durable(cluster).call::<()>(&format!("CHAIN{steps}")).unwrap();
}

/// The counters are 1 in the backup `old`, and 2 when shard 0 loses its files.
fn without_shard_0(flags: &str) -> Cluster {
    let mut cluster = Cluster::up(&format!("{FLAGS} {flags}"));
    count_by_chain(&cluster);
    run(&cluster, &format!("backup {}/old", cluster.scratch().display())).unwrap();
    count_by_chain(&cluster);
    redis::cmd("FUNCTION").arg("LOAD").arg(LIBRARY).exec(&mut durable(&cluster).0).unwrap();
    durable(&cluster).call::<()>("SCRIPT LOAD return(8)").unwrap();
    let nothing = run(&cluster, "accept lost-shards --yes").unwrap_err();
    assert!(nothing.contains("nothing to accept"), "{nothing}");
    cluster.stop();
    for node in fs::read_dir(cluster.dir()).unwrap() {
        let _ = fs::remove_dir_all(node.unwrap().path().join("shard-0"));
    }
    cluster.start_unready(FLAGS);
    eventually("the shard to be called lost", || {
        let status = cluster.command("status").output().unwrap();
        let status = String::from_utf8_lossy(&status.stdout).into_owned();
        if status.contains("accept disk 0") {
            let _ = run(&cluster, "accept disk 0 --yes");
        }
        status.contains("accept lost-shards")
    });
    cluster
}

fn assert_goes_on(mut cluster: Cluster, first: u64) {
    cluster.wait_until_healthy();
    assert_eq!(durable(&cluster).call(&format!("FCALL seven 1 {}", key_on(0, SHARDS))), Ok(7));
    let eight = format!("EVALSHA ac755094c6f49e2db217979cda1c2f2456002853 1 {}", key_on(0, SHARDS));
    assert_eq!(durable(&cluster).call(&eight), Ok(8));
    count_by_chain(&cluster);
    cluster.crash();
    cluster.start(FLAGS);
    count_by_chain(&cluster);
    assert_eq!(counters(&cluster), [first + 2, 4, 4, 4].map(Some));
}

#[test]
fn the_other_shards_are_backed_up_and_the_lost_one_starts_empty_once_the_operator_agrees() {
    let cluster = without_shard_0("");
    let rest = cluster.scratch().join("rest").display().to_string();
    let refusal = run(&cluster, &format!("backup {rest}")).unwrap_err();
    assert!(refusal.contains("--without 0"), "{refusal}");
    run(&cluster, &format!("backup {rest} --without 0")).unwrap();
    let other = Cluster::up(FLAGS);
    assert!(run(&other, &format!("restore {rest}")).unwrap().contains("without shards 0"));
    assert_eq!(counters(&other), [None, Some(2), Some(2), Some(2)]);
    drop(other);
    let refusal = run(&cluster, &format!("restore {rest} --shards 0 --yes")).unwrap_err();
    assert!(refusal.contains("taken without shard 0"), "{refusal}");

    let unconfirmed = run(&cluster, "accept lost-shards").unwrap_err();
    assert!(unconfirmed.contains("though clients were told"), "{unconfirmed}");
    assert!(!cluster.status().is_healthy());
    run(&cluster, "accept lost-shards --yes").unwrap();
    assert_eq!(counters(&cluster), [None, Some(2), Some(2), Some(2)]);
    assert_goes_on(cluster, 0);
}

#[test]
fn a_restore_of_other_shards_does_not_open_the_cluster_on_an_unfinished_one() {
    let mut cluster = Cluster::up(FLAGS);
    count_by_chain(&cluster);
    let old = cluster.scratch().join("old").display().to_string();
    run(&cluster, &format!("backup {old}")).unwrap();
    let (config, backup) =
        (up::open(&cluster.dir()).unwrap(), Source::backup(old.as_ref()).unwrap());
    // It empties both shards, and dies once it has written the first.
    let (both, die) = ([ShardId(0), ShardId(1)], |_, _| resume_unwind(Box::new(())));
    let attempt = || restore_shards(&config, &backup, &both, die);
    catch_unwind(AssertUnwindSafe(attempt)).unwrap_err();
    let assert_refused = |cluster: &Cluster, flag: &str| {
        eventually("a cluster that is closed, and otherwise sound", || {
            let shards = cluster.status().0["shards"].to_string();
            shards.matches("closed to clients").count() == SHARDS
        });
        let refusal = run(cluster, &format!("restore {old} {flag}")).unwrap_err();
        assert!(refusal.contains("run it again, with --shards 0-1"), "{refusal}");
    };
    assert_refused(&cluster, "--shards 0 --yes");
    assert_refused(&cluster, "");
    cluster.crash();
    cluster.start_unready(FLAGS);
    assert_refused(&cluster, "--shards 1,2 --yes");
    assert_refused(&cluster, "--shards 0 --yes");
    run(&cluster, &format!("restore {old} --shards 3,1,0 --yes")).unwrap();
    assert_eq!(counters(&cluster), [Some(1); SHARDS]);
}

#[test]
fn a_restore_that_cannot_finish_is_given_up_and_the_other_shards_serve_again() {
    let cluster = without_shard_0("");
    let old = cluster.scratch().join("old");
    let (config, backup) = (up::open(&cluster.dir()).unwrap(), Source::backup(&old).unwrap());
    let die = |_, _| resume_unwind(Box::new(()));
    let attempt = || restore_shards(&config, &backup, &[ShardId(0)], die);
    catch_unwind(AssertUnwindSafe(attempt)).unwrap_err();
    fs::remove_dir_all(old).unwrap();

    let unconfirmed = run(&cluster, "accept lost-shards").unwrap_err();
    assert!(unconfirmed.contains("restore of shards 0 will be given up"), "{unconfirmed}");
    run(&cluster, "accept lost-shards --yes").unwrap();
    assert_eq!(counters(&cluster), [None, Some(2), Some(2), Some(2)]);
    assert_goes_on(cluster, 0);
}

#[test]
fn a_shard_that_has_lost_all_three_copies_is_restored_from_a_backup_and_the_others_are_not() {
    let cluster = without_shard_0("--copies 2");
    let old = cluster.scratch().join("old").display().to_string();
    let refusal = run(&cluster, &format!("restore {old}")).unwrap_err();
    assert!(refusal.contains("--shards 0"), "{refusal}");
    let unconfirmed = run(&cluster, &format!("restore {old} --shards 0")).unwrap_err();
    assert!(unconfirmed.contains("though clients were told"), "{unconfirmed}");
    // The first attempt dies once it has written, and the cluster stays closed.
    let (config, backup) =
        (up::open(&cluster.dir()).unwrap(), Source::backup(old.as_ref()).unwrap());
    let die = |_, _| resume_unwind(Box::new(()));
    let attempt = || restore_shards(&config, &backup, &[ShardId(0)], die);
    catch_unwind(AssertUnwindSafe(attempt)).unwrap_err();
    eventually("the advice", || {
        cluster.status().0["problems"].to_string().contains("same --shards")
    });
    assert!(run(&cluster, &format!("restore {old}")).unwrap_err().contains("is unfinished"));

    let report = run(&cluster, &format!("restore {old} --shards 0 --yes")).unwrap();
    assert!(report.contains("restored 1 keys"), "{report}");
    assert_eq!(counters(&cluster), [1, 2, 2, 2].map(Some));
    assert_goes_on(cluster, 1);
}
