//! `tidemark up` and `tidemark status`, as the contract describes them.

mod common;

use std::net::TcpStream;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use common::*;

const SMALL: &str = "--shards 4 --workers 2";

#[test]
fn status_lists_every_process_at_its_nodes_address() {
    let mut cluster = Cluster::up("--shards 8 --nodes 2 --workers 4");
    let (status, supervisor) = (cluster.wait_until_healthy(), cluster.running().pid());
    let counts = ["supervisor", "coordinator", "gateway", "worker"].map(|r| status.pids(r).len());
    assert_eq!(counts, [1, 1, 2, 4]);
    assert_eq!(status.pids("supervisor"), [supervisor]);
    let mut served = Vec::new();
    for process in status.processes() {
        let address = process["address"].as_str().unwrap();
        let ip = format!("127.0.0.{}:", 10 + process["node"].as_u64().unwrap());
        assert!(address.starts_with(&ip), "{process}");
        TcpStream::connect(address).unwrap();
        served.extend(process["shards"].as_array().unwrap().iter().map(|id| id.as_u64().unwrap()));
    }
    assert_eq!(served, status.column("id"));
    assert_eq!(status.column("node"), [0, 0, 0, 0, 1, 1, 1, 1]);
    for field in ["version", "persisted", "committed", "uncommitted_bytes"] {
        assert_eq!(status.column(field).len(), 8);
    }
    Client::connect(&format!("127.0.0.1:{}", cluster.ports.first)).count(8);
    assert_eq!(Client::connect(&cluster.gateway(1)).counters(8), [1; 8]);
}

#[test]
fn sigterm_commits_everything_that_was_answered() {
    // No checkpoint falls due by itself during this test.
    let mut cluster =
        Cluster::up("--shards 4 --workers 2 --checkpoint-ms 20000 --max-loss-ms 90000");
    let pids = cluster.status().pids("");
    cluster.connect().count(4);
    cluster.stop();
    assert!(!pids.into_iter().any(is_alive));
    cluster.start("--workers 3");
    assert_eq!(cluster.connect().counters(4), [1; 4]);
}

#[test]
fn a_signal_to_the_whole_group_stops_even_paused_processes_in_order() {
    let mut cluster = Cluster::up(SMALL);
    let status = cluster.status();
    cluster.connect().count(4);
    status.pids_where(|p| p["role"] != "supervisor").iter().for_each(|&p| signal(p, Signal::STOP));
    let group = rustix::process::Pid::from_raw(cluster.running().pid() as i32).unwrap();
    rustix::process::kill_process_group(group, Signal::INT).unwrap();
    assert!(cluster.running().wait_for_exit().success());
    assert!(!cluster.running().output().contains("is killed"));
    assert!(!status.pids("").into_iter().any(is_alive));
    cluster.start("");
    assert_eq!(cluster.connect().counters(4), [1; 4]);
}

/// Runs `up` with this disposition for SIGHUP, whatever the test's own is.
fn up_with_sighup(cluster: &Cluster, disposition: &str) -> Running {
    let up = cluster.command(&format!("up --port {} {SMALL}", cluster.ports.first));
    let mut command = std::process::Command::new("env");
    command.arg(format!("--{disposition}-signal=HUP")).arg(up.get_program()).args(up.get_args());
    let mut running = Running::spawn(command);
    running.wait_until_ready();
    running
}

#[test]
fn sighup_is_a_clean_stop_unless_it_is_ignored_as_under_nohup() {
    let cluster = Cluster::stopped();
    let mut running = up_with_sighup(&cluster, "default");
    cluster.connect().count(4);
    signal(running.pid(), Signal::HUP);
    assert!(running.wait_for_exit().success());

    let mut running = up_with_sighup(&cluster, "ignore");
    signal(running.pid(), Signal::HUP);
    assert_eq!(cluster.connect().counters(4), [1; 4]);
    cluster.wait_until_healthy();
    assert!(!running.output().contains("stopping"));
    running.stop();
}

#[test]
fn what_was_committed_survives_a_kill_of_everything() {
    let mut cluster = Cluster::up(SMALL);
    let committed = Load::start(&cluster.gateway(0), 4).finish();
    let mut client = cluster.connect();
    (0..50).for_each(|_| drop(client.count(4)));
    let before = cluster.status().column("committed");
    cluster.crash();
    cluster.start("");
    let counters = cluster.connect().counters(4);
    let is_prefix = counters.is_sorted_by(|a, b| a >= b) && counters[0] - counters[3] <= 1;
    assert!(is_prefix && counters[3] >= committed, "{counters:?} after {committed}");
    let after = cluster.status().column("committed");
    assert!(before.iter().zip(&after).all(|(then, now)| then <= now), "{before:?}, {after:?}");
}

#[test]
fn any_process_that_dies_is_started_again() {
    let cluster = Cluster::up(SMALL);
    for (role, round) in ["worker", "coordinator", "gateway"].into_iter().zip(1..) {
        let killed = cluster.kill(role);
        let status = cluster.wait_until_healthy();
        assert_eq!(status.pids("").len(), 5);
        assert!(!status.pids("").contains(&killed));
        let mut client = cluster.connect();
        assert_eq!(client.count(4), [round; 4]);
        client.commit();
    }
}

#[test]
fn no_child_outlives_a_killed_supervisor() {
    let cluster = Cluster::up(SMALL);
    let status = cluster.status();
    signal(status.pids("worker")[0], Signal::STOP);
    cluster.kill("supervisor");
    eventually("the children to die", || !status.pids("").into_iter().any(is_alive));
    assert!(!cluster.status().is_healthy());
    assert_eq!(cluster.status().pids(""), [0; 0]);
}

#[test]
fn without_a_coordinator_status_lists_the_processes_and_no_stale_shards() {
    let cluster = Cluster::up(SMALL);
    let before = cluster.status();
    signal(before.pids("coordinator")[0], Signal::STOP);
    signal(before.pids("supervisor")[0], Signal::STOP);
    let status = wait_for("silence", || Some(cluster.status()).filter(|s| s.shards().is_empty()));
    assert!(!status.is_healthy());
    assert_eq!(status.pids(""), before.pids(""));
    let text = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
    assert!(text.contains("node-0/coordinator") && text.contains("is paused"), "{text}");
}

#[test]
fn a_password_is_required_and_no_secret_is_in_arguments_or_logs() {
    let mut cluster = Cluster::stopped();
    let file = cluster.scratch().join("password");
    std::fs::write(&file, "swordfish\n").unwrap();
    cluster.start(&format!("{SMALL} --password-file {}", file.display()));
    let mut client = cluster.connect();
    assert_eq!(client.call::<u64>("INCR gold").unwrap_err().code(), Some("NOAUTH"));
    client.call::<()>("AUTH swordfish").unwrap();
    client.count(4);
    let read = |path: String| std::fs::read_to_string(cluster.dir().join(path)).unwrap();
    let mut public: String =
        cluster.status().pids("").iter().map(|pid| read(format!("/proc/{pid}/cmdline"))).collect();
    public +=
        &["logs/tidemark.log", "cluster.toml", "run/up.json"].map(|p| read(p.into())).concat();
    assert!(!public.contains("swordfish"));
    assert!(!public.contains(read("coordinator/peer-secret".into()).trim()));
}

fn get(cluster: &Cluster, path: &str) -> String {
    let address = format!("127.0.0.10:{}", cluster.ports.first + 2);
    http(&address, &format!("GET {path} HTTP/1.1\r\nHost: tidemark\r\n\r\n")).unwrap()
}

#[test]
fn health_and_metrics_follow_the_cluster() {
    let cluster = Cluster::up(&format!("{SMALL} --on-crash rollback"));
    let is = |path, code| get(&cluster, path).starts_with(&format!("HTTP/1.1 {code}"));
    eventually("health", || is("/health", 200) && is("/live", 200));
    cluster.connect().count(4);
    eventually("a client's four requests to be timed", || {
        let metrics = get(&cluster, "/metrics");
        metrics.contains("tidemark_shard_serving{shard=\"3\"} 1")
            && metrics.contains("tidemark_reply_seconds_count 4\n")
            && metrics.contains("tidemark_commit_seconds_bucket{le=\"+Inf\"} 4\n")
    });
    let worker = cluster.status().pids("worker")[0];
    signal(worker, Signal::STOP);
    eventually("ill health", || is("/health", 503) && is("/live", 503));
    signal(worker, Signal::KILL);
    cluster.wait_until_healthy();
    eventually("the restart and the rollback to be counted", || {
        let metrics = get(&cluster, "/metrics");
        metrics.contains("tidemark_process_restarts_total{process=\"worker-0\"} 1")
            && metrics.contains("tidemark_healthy 1")
            && !metrics.contains("tidemark_rollbacks_total 0")
    });
}

#[test]
fn silent_strangers_do_not_keep_out_a_health_check() {
    let cluster = Cluster::up(SMALL);
    let address = ("127.0.0.10", cluster.ports.first + 2);
    // Served in turn, they would take longer than a request waits.
    let _strangers: Vec<_> = (0..250).map(|_| std::net::TcpStream::connect(address)).collect();
    assert!(get(&cluster, "/live").starts_with("HTTP/1.1 200"));
}

#[test]
fn every_metric_in_the_alert_rules_is_exported() {
    let mut cluster = Cluster::stopped();
    cluster.start(&format!("{SMALL} --archive {}/archive", cluster.scratch().display()));
    let words = include_str!("../../../deploy/alerts.yml").split(['(', ')', '[', ' ', '\n']);
    let names: Vec<_> = words.filter(|word| word.starts_with("tidemark_")).collect();
    assert!(names.len() > 5);
    for name in names {
        let is_sample = |line: &str| line.split(['{', ' ']).next() == Some(name);
        eventually(name, || get(&cluster, "/metrics").lines().any(is_sample));
    }
}

#[test]
fn a_rollback_counts_what_it_undoes_and_what_died_with_the_worker() {
    let cluster = Cluster::up(&format!(
        "{SMALL} --checkpoint-ms 20000 --max-loss-ms 90000 --on-crash rollback"
    ));
    let mut client = cluster.connect();
    client.count(4);
    client.count(4);
    cluster.kill("worker");
    // Shards 2 and 3 live on, but all that they ran came after something that died.
    eventually("the count", || cluster.status().column("undone_operations") == [0, 0, 2, 2]);
    let told = client.call::<()>("SESSION WAIT 60000").unwrap_err().to_string();
    let kept = (0..2).find(|kept| told.contains(&format!("kept={kept} issued=8"))).expect(&told);
    let sample = format!("tidemark_lost_operations_total {}\n", 8 - kept);
    eventually("what the session lost", || get(&cluster, "/metrics").contains(&sample));
    eventually("that one session", || cluster.status().0["last_rollback_sessions"] == 1);
    let sample = "tidemark_rolled_back_sessions_total 1\n";
    eventually("the metrics to count it", || get(&cluster, "/metrics").contains(sample));
}

#[test]
fn lost_operations_are_counted_though_their_gateway_has_died_and_then_the_leader() {
    let cluster = Cluster::up(&format!(
        "{SMALL} --checkpoint-ms 200000 --min-checkpoint-ms 200000 --max-loss-ms 900000 \
         --lease-ms 3000 --on-crash rollback"
    ));
    let mut client = cluster.connect();
    client.count(4);
    client.count(4);
    cluster.kill("gateway");
    cluster.kill("worker");
    // Only the dead knew of the other four.
    let is_counted = || get(&cluster, "/metrics").contains("tidemark_lost_operations_total 4\n");
    let mut metrics = String::new();
    eventually("a shard to count what it undid", || {
        metrics = get(&cluster, "/metrics");
        let mut undone = metrics.lines().filter(|it| it.starts_with("tidemark_shard_undone"));
        undone.any(|sample| !sample.ends_with(" 0"))
    });
    assert!(metrics.contains("tidemark_lost_operations_total 4\n"), "{metrics}");
    cluster.kill("coordinator");
    cluster.wait_until_healthy();
    eventually("the next leader to have the count", is_counted);
}

#[test]
fn top_names_the_shard_whose_worker_holds_commits_back() {
    let cluster = Cluster::up("--shards 2 --workers 2 --on-crash rollback");
    let top = || String::from_utf8(cluster.command("top").output().unwrap().stdout).unwrap();
    eventually("a clean bill", || top().contains("Nothing is holding the commit point back"));
    signal(cluster.status().pids("worker")[1], Signal::STOP);
    eventually("the culprit", || top().contains("Shard 1 is"));
}

#[test]
fn the_demo_finds_its_books_in_order() {
    let mut demo = Running::spawn(tidemark(["demo"]));
    assert!(demo.wait_for_exit().success());
    assert!(demo.output().contains("Nothing was lost") && demo.output().contains("ROLLBACK"));
    assert!(demo.output().contains("8000000 gold of the 8000000"));
}

#[test]
fn a_busy_workers_shards_shift_with_no_rollback_and_stay_shifted_through_a_restart() {
    let flags = "--shards 4 --workers 2 --balance-above 100";
    let mut cluster = Cluster::up(flags);
    let shares = |cluster: &Cluster| -> Vec<usize> {
        let status = cluster.status();
        let workers = status.processes().iter().filter(|process| process["role"] == "worker");
        workers.map(|worker| worker["shards"].as_array().unwrap().len()).collect()
    };
    assert_eq!(shares(&cluster), [2, 2]);
    let (mut client, mut counts) = (cluster.connect(), [0; 2]);
    let mut count = |client: &mut Client| {
        for shard in [0, 1].repeat(50) {
            counts[shard] += 1;
            assert_eq!(
                client.call::<u64>(&format!("INCR {}", key_on(shard, 4))).unwrap(),
                counts[shard]
            );
        }
    };
    eventually("a shard to shift", || {
        count(&mut client);
        shares(&cluster) == [1, 3]
    });
    count(&mut client);
    client.commit();
    cluster.wait_until_healthy().assert_no_rollback();

    cluster.crash();
    cluster.start(flags);
    assert_eq!(shares(&cluster), [1, 3]);
    count(&mut cluster.connect());
}

#[test]
fn the_cluster_stays_healthy_while_shards_move_between_the_workers_of_a_node() {
    // The long lease spares a starved worker.
    let cluster = Cluster::up("--shards 8 --workers 2 --balance-above 100 --lease-ms 3000");
    let workers = cluster.wait_until_healthy().column("worker");
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let mut client = cluster.connect();
        let is_over = &is_over;
        scope.spawn(move || {
            for shard in (0..4).cycle().take_while(|_| !is_over.load(Relaxed)) {
                client.call::<u64>(&format!("INCR {}", key_on(shard, 8))).unwrap();
            }
        });
        let (start, mut problems) = (Instant::now(), Vec::new());
        let mut settled_polls = 0;
        while settled_polls < 50 && start.elapsed() < TIMEOUT {
            let status = cluster.status();
            problems.extend((!status.is_healthy()).then(|| status.0["problems"].clone()));
            settled_polls += usize::from(status.column("worker") != workers);
        }
        is_over.store(true, Relaxed);
        assert!(problems.is_empty(), "{problems:?}");
        assert_eq!(settled_polls, 50, "no shard moved");
    });
}

#[test]
fn workers_go_through_relays_and_each_relay_can_be_restarted_with_no_rollback() {
    // Each worker has a link for the coordinator, and two for its heartbeat. A supervisor has two.
    // A heartbeat also probes each of the two relays that is on another node, which makes four more.
    restart_each_relay("rollback", 13);
    restart_each_relay("recover", 19);
}

fn restart_each_relay(on_crash: &str, links: usize) {
    let shape = "--shards 6 --nodes 3 --workers 3 --relay-above 2";
    let cluster = Cluster::up(&format!("{shape} --on-crash {on_crash}"));
    let load = Load::start(&cluster.gateway(0), 6);
    // The kernel lists an accepted connection by its port, in hexadecimal, and then state 01.
    let relays_port = format!(":{:04X}", cluster.ports.first + 3);
    let links_to_relays = || {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let fields = sockets.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        fields.filter(|it| it[1].ends_with(&relays_port) && it[3] == "01").count()
    };
    for pid in cluster.status().pids("worker") {
        eventually("every worker to use the relays", || links_to_relays() == links);
        signal(pid, Signal::TERM);
        eventually("the worker to exit", || !common::is_alive(pid));
        cluster.wait_until_healthy();
        load.wait_for_progress();
    }
    load.finish();
    cluster.status().assert_no_rollback();
}
