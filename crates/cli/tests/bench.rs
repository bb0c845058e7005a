//! `tidemark bench` against real clusters, whose every answer it checks while they are killed.

mod common;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use common::{Cluster, eventually, is_alive, tidemark, wait_for};
use serde_json::Value;

const WORKLOAD: &str = "
    sessions = 2_000
    players = 8_000
    rate = 10_000
    churn_per_s = 200
    [world]
    boards = 20
    queues = 8
    [mix]
    trade = 30
    read_state = 15
    write_state = 15
    peek = 10
    poke = 2
    inventory = 5
    loot = 10
    rank = 4
    top = 1
    matchmake = 5
    purchase = 1";

/// A `tidemark bench --json` that dies with its test.
struct Bench {
    child: Child,
    report: PathBuf,
    log: PathBuf,
}

impl Bench {
    fn start(cluster: &Cluster, name: &str, flags: &str) -> Bench {
        Bench::start_on(WORKLOAD, cluster, name, flags)
    }

    fn start_on(text: &str, cluster: &Cluster, name: &str, flags: &str) -> Bench {
        let file = |ending| cluster.scratch().join(format!("{name}.{ending}"));
        let (workload, report, log) = (file("toml"), file("json"), file("log"));
        std::fs::write(&workload, text).unwrap();
        let mut command = tidemark(["bench", "--json", "--warmup", "0"]);
        command.arg(workload).args(flags.split(' '));
        if !flags.contains("--cluster") && !flags.contains("--redis") {
            command.arg("--dir").arg(cluster.dir());
        }
        command.stdout(File::create(&report).unwrap()).stderr(File::create(&log).unwrap());
        Bench { child: command.spawn().unwrap(), report, log }
    }

    fn wait_until_measuring(&self) {
        eventually("the players to be loaded", || read(&self.log).contains("loaded"));
    }

    /// The report, and whether the command succeeded.
    fn outcome(&mut self) -> (Value, bool) {
        let status = wait_for("the run to end", || self.child.try_wait().unwrap());
        let report = serde_json::from_str(&read(&self.report));
        (report.unwrap_or_else(|_| panic!("{}", read(&self.log))), status.success())
    }

    #[track_caller]
    fn clean_report(&mut self) -> Value {
        let (report, has_succeeded) = self.outcome();
        assert_eq!(report["complaints"], serde_json::json!([]));
        assert!(has_succeeded && report["wrong_answers"] == 0 && report["errors"] == 0);
        assert!(report["answers_checked"].as_u64().unwrap() > 0);
        report
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn read(path: &Path) -> String {
    std::fs::read_to_string(path).unwrap()
}

/// Returns once a few checkpoints of the running load have been committed.
fn let_it_run(cluster: &Cluster) {
    let committed = || cluster.status().column("committed")[0];
    let before = committed();
    eventually("the load to commit", || committed() > before + 2);
}

#[test]
fn a_run_reports_what_the_contract_lists_and_can_be_repeated_through_a_gateway() {
    let cluster = Cluster::up("--shards 8 --workers 2");
    let report = Bench::start(&cluster, "first", "--seconds 1 --sessions 3000").clean_report();
    assert_eq!((&report["sessions"], &report["lost_ops"]), (&3_000.into(), &0.into()));
    for figure in [
        "/ops_per_s",
        "/reply_us/p50",
        "/reply_us/p99",
        "/reply_us/p999",
        "/reply_us/max",
        "/commit_ms/p50",
        "/commit_ms/p99",
        "/commit_ms/max",
        "/debits_worked_share",
        "/server_cores",
    ] {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure}");
    }
    let flags = format!("--seconds 1 --threads 2 --cluster {}", cluster.gateway(0));
    Bench::start(&cluster, "second", &flags).clean_report();
}

#[test]
fn a_run_refuses_a_cluster_that_holds_other_data_and_audits_again_after_a_restart() {
    let cluster = Cluster::up("--shards 4 --workers 2");
    let mut client = cluster.connect();
    client.call::<()>("SET gold:{7} 12").unwrap();
    let mut refused = Bench::start(&cluster, "refused", "--seconds 1");
    assert!(!refused.child.wait().unwrap().success());
    assert!(read(&refused.log).contains("holds other data"));
    assert_eq!(client.call("GET gold:{7}"), Ok(12));

    let workers = cluster.status().pids("worker");
    let report =
        Bench::start(&cluster, "forced", "--seconds 1 --overwrite --restart").clean_report();
    assert!(report["audit_checks"].as_u64() > Some(2 * 5 * 8_000));
    assert!(!workers.into_iter().any(is_alive));
}

#[test]
fn a_run_fails_if_the_cluster_refuses_operations() {
    let cluster = Cluster::up("--shards 2 --workers 1 --max-memory 64MiB");
    let mut bench = Bench::start(&cluster, "run", "--seconds 4 --threads 1");
    bench.wait_until_measuring();
    let mut client = cluster.connect();
    let fill = |number| client.call::<u64>(&format!("SETRANGE filler:{number} 1000000 x"));
    assert!((0..100).map(fill).any(|reply| reply.is_err()));
    // Whatever room that left is taken too.
    let mut client = cluster.connect();
    let fill = |number| client.call::<u64>(&format!("SETRANGE crumb:{number} 1000 x"));
    assert!((0..100_000).map(fill).any(|reply| reply.is_err()));
    let (report, has_succeeded) = bench.outcome();
    assert!(!has_succeeded && report["errors"] != 0 && report["wrong_answers"] == 0, "{report}");
}

#[test]
fn gold_from_nowhere_fails_the_run() {
    let cluster = Cluster::up("--shards 4 --workers 1");
    let mut bench = Bench::start(&cluster, "run", "--seconds 3 --threads 1");
    bench.wait_until_measuring();
    cluster.connect().call::<i64>("INCRBY gold:{77} 1").unwrap();
    let (report, has_succeeded) = bench.outcome();
    assert!(!has_succeeded && report["complaints"].to_string().contains("not conserved"));
}

#[test]
fn every_answer_is_right_through_the_death_of_a_worker_the_coordinator_and_everything() {
    run_through_deaths("--seconds 15 --threads 2");
}

#[test]
fn every_answer_is_right_through_those_deaths_when_threads_share_their_connections() {
    run_through_deaths("--seconds 15 --threads 3 --couriers 2");
}

#[test]
fn every_answer_is_right_through_those_deaths_with_the_async_client() {
    run_through_deaths("--seconds 15 --threads 3 --client async");
}

#[test]
fn every_answer_is_right_through_those_deaths_with_tokens() {
    run_through_deaths("--seconds 15 --threads 3 --client resp");
}

#[test]
fn every_answer_is_right_through_those_deaths_with_tokens_sent_straight_to_the_workers() {
    run_through_deaths_on(
        &format!("{WORKLOAD}\nsale = 5\norder = 5"),
        "--seconds 15 --threads 2 --client cluster --couriers 1",
    );
}

#[test]
fn both_cluster_clients_follow_shards_that_move() {
    let cluster = Cluster::up("--shards 8 --nodes 4 --workers 4");
    let plain = format!("--redis 127.0.0.10:{}", cluster.ports.first + 6);
    for (node, client) in [("1", "--client cluster"), ("2", &plain)] {
        let mut bench = Bench::start(
            &cluster,
            "run",
            &format!("--seconds 3 --threads 2 --couriers 2 {client}"),
        );
        bench.wait_until_measuring();
        let drained = cluster.command(&format!("drain {node}")).output().unwrap();
        assert!(drained.status.success(), "{drained:?}");
        assert_eq!(bench.clean_report()["rollbacks"], 0);
    }
}

#[test]
fn gold_and_goods_are_conserved_through_those_deaths_when_sales_are_chains() {
    std::thread::scope(|scope| {
        for client in ["reactor", "async", "resp"] {
            let flags = format!("--seconds 15 --threads 2 --client {client}");
            scope.spawn(move || {
                run_through_deaths_on(&format!("{WORKLOAD}\nsale = 10\norder = 10"), &flags)
            });
        }
    });
}

fn run_through_deaths(bench_flags: &str) {
    run_through_deaths_on(WORKLOAD, bench_flags);
}

fn run_through_deaths_on(workload: &str, bench_flags: &str) {
    // Checkpoints this far apart leave work uncommitted whenever a process dies.
    const FLAGS: &str =
        "--shards 8 --workers 2 --checkpoint-ms 200 --min-checkpoint-ms 200 --on-crash rollback";
    let mut cluster = Cluster::up(FLAGS);
    let mut bench = Bench::start_on(workload, &cluster, "run", bench_flags);
    bench.wait_until_measuring();
    for role in ["worker", "coordinator", "worker", "worker"] {
        let_it_run(&cluster);
        cluster.kill(role);
        cluster.wait_until_healthy();
    }
    let_it_run(&cluster);
    cluster.crash();
    cluster.start(FLAGS);
    let report = bench.clean_report();
    let count = |field: &str| report[field].as_u64().unwrap();
    // Tokens count only a rollback that took something, and one may come while the generator is stalled.
    let has_tokens =
        ["--client resp", "--client cluster"].iter().any(|it| bench_flags.contains(it));
    let seen = if has_tokens { 2 } else { 4 };
    assert!(count("rollbacks") >= seen && count("lost_ops") > 0, "{report}");
}

#[test]
fn tokens_count_every_rollback_that_surely_took_an_answer() {
    let cluster = Cluster::up(
        "--shards 1 --workers 1 --checkpoint-ms 3000 --min-checkpoint-ms 3000 --max-loss-ms 30000 \
         --lease-ms 15000 --on-crash rollback",
    );
    let workload = "sessions = 10\nplayers = 100\nrate = 2_000\n[mix]\nwrite_state = 1";
    let flags = "--seconds 30 --threads 1 --client resp";
    let mut bench = Bench::start_on(workload, &cluster, "run", flags);
    bench.wait_until_measuring();
    // Far more than ten sessions can send without an answer. It is false once the run is over.
    let mut gets_answers = || {
        let operations = || cluster.status().column("operations")[0];
        let before = operations();
        wait_for("answers", || match bench.child.try_wait().unwrap() {
            None => (operations() > before + 200).then_some(true),
            Some(_) => Some(false),
        })
    };
    let mut losses = 0;
    while losses < 4 {
        // A rollback that takes this takes all that follows it.
        let mark: u64 = cluster.connect().call("INCR mark").unwrap();
        // The first count may be from before the mark.
        if !(gets_answers() && gets_answers()) {
            break;
        }
        let worldline = cluster.status().worldline();
        cluster.kill("worker");
        eventually("the rollback", || cluster.wait_until_healthy().worldline() > worldline);
        let is_lost = cluster.connect().call::<u64>("INCRBY mark 0").unwrap() < mark;
        losses += u64::from(gets_answers() && is_lost);
    }
    let report = bench.clean_report();
    assert!(losses > 0 && report["rollbacks"].as_u64() >= Some(losses), "{losses}: {report}");
}

#[test]
fn the_reports_of_two_parts_merge_into_one_that_balances() {
    let cluster = Cluster::up("--shards 4 --workers 1");
    let mut parts = [0, 1].map(|part| {
        let flags = format!("--seconds 1 --threads 1 --seed 5 --part {part}/2");
        Bench::start(&cluster, &format!("part-{part}"), &flags)
    });
    let checked = |report: Value| report["answers_checked"].as_u64().unwrap();
    let sum: u64 = parts.iter_mut().map(|part| checked(part.clean_report())).sum();
    let merge = |parts: &[Bench]| {
        let mut command = tidemark(["bench-merge", "--json"]);
        command.args(parts.iter().map(|part| &part.report)).output().unwrap()
    };
    let merged = merge(&parts);
    assert!(merged.status.success(), "{merged:?}");
    assert_eq!(checked(serde_json::from_slice(&merged.stdout).unwrap()), sum);
    assert!(!merge(&parts[..1]).status.success());
}

#[test]
fn a_redis_cluster_passes_the_same_checks() {
    /// Stops the masters, however the test ends.
    struct Masters(PathBuf);
    impl Masters {
        fn script(&self, verb: &str, args: &[&str]) -> bool {
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/redis-cluster.sh");
            Command::new(script).arg(verb).arg(&self.0).args(args).status().unwrap().success()
        }
    }
    impl Drop for Masters {
        fn drop(&mut self) {
            self.script("stop", &[]);
        }
    }
    let version = Command::new("redis-server").arg("--version").output();
    if !version.is_ok_and(|output| String::from_utf8_lossy(&output.stdout).contains("v=7.")) {
        return common::skip("it needs redis-server 7 on the PATH");
    }
    let place = Cluster::stopped();
    let (masters, port) = (Masters(place.dir()), place.ports.first.to_string());
    assert!(masters.script("start", &["3", "everysec", &port]));
    let flags = format!("--seconds 1 --threads 2 --redis 127.0.0.1:{port}");
    let report = Bench::start(&place, "run", &flags).clean_report();
    assert_eq!((&report["shards"], &report["debits_worked_share"]), (&3.into(), &1.0.into()));
}
