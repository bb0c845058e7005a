//! The web page's files, and the summary that its script draws.

mod common;

use common::*;
use serde_json::Value;

fn get(cluster: &Cluster, path: &str) -> String {
    let address = format!("127.0.0.10:{}", cluster.ports.first + 2);
    http(&address, &format!("GET {path} HTTP/1.0\r\n\r\n")).unwrap_or_default()
}

#[track_caller]
fn wait_for_summary(cluster: &Cluster, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    wait_for(what, || {
        let response = get(cluster, "/summary.json");
        serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok().filter(&holds)
    })
}

#[test]
fn the_page_shows_health_and_the_rollback_that_a_dead_worker_cost() {
    let cluster = Cluster::up("--shards 6 --nodes 3 --workers 3 --copies 1 --on-crash rollback");
    cluster.connect().count(6);
    wait_for_summary(&cluster, "health", |it| it["healthy"] == true && it["cluster"]["keys"] == 6);

    let worker = cluster.status().pids_where(|p| p["role"] == "worker" && p["node"] == 2)[0];
    signal(worker, Signal::KILL);
    wait_for_summary(&cluster, "the rollback, and its cause", |it| {
        it["cluster"]["rollbacks"].to_string().contains("worker 0 of node 2 ")
    });
    wait_for_summary(&cluster, "health again", |it| it["healthy"] == true);
}

/// A problem may quote a path or another machine's words.
#[test]
fn the_page_runs_only_its_own_script_and_that_makes_no_markup_from_text() {
    let cluster = Cluster::up("--shards 1 --workers 1");
    let fetch = |path| wait_for(path, || Some(get(&cluster, path)).filter(|it| !it.is_empty()));
    assert!(fetch("/").contains("content-security-policy: default-src 'self'"));
    let script = fetch("/page.js");
    assert!(script.contains("textContent"));
    for sink in ["innerHTML", "outerHTML", "insertAdjacentHTML", "document.write", "eval("] {
        assert!(!script.contains(sink), "{sink}");
    }
}

#[test]
fn every_metric_in_the_grafana_dashboard_is_served() {
    let cluster = Cluster::up("--shards 3 --nodes 3 --workers 3");
    let dashboard = include_str!("../../../deploy/grafana.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    let words = dashboard.split(|it: char| !it.is_ascii_lowercase() && it != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("tidemark_")).collect();
    eventually("every metric", || {
        let metrics = get(&cluster, "/metrics");
        names
            .iter()
            .all(|name| metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)))
    });
}
