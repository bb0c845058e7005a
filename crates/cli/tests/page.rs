//! The web page, as a real browser shows it.

mod common;

use std::process::Command;

use common::*;

/// The document once its script has run for a while, or `None` if there is no browser.
fn rendered(cluster: &Cluster) -> Option<String> {
    let mut chromium = Command::new("chromium");
    chromium.args(["--headless", "--no-sandbox", "--no-proxy-server", "--dump-dom"]);
    chromium.args(["--disable-background-networking", "--virtual-time-budget=1500"]);
    chromium.arg(format!("--user-data-dir={}", cluster.scratch().join("browser").display()));
    let output = chromium.arg(format!("http://127.0.0.10:{}/", cluster.ports.first + 2)).output();
    output
        .inspect_err(|_| skip("it needs chromium"))
        .ok()
        .map(|it| String::from_utf8(it.stdout).unwrap())
}

#[track_caller]
fn wait_until_it_shows(cluster: &Cluster, phrases: &[&str]) {
    eventually(&format!("the page to show {phrases:?}"), || {
        rendered(cluster).is_none_or(|page| phrases.iter().all(|phrase| page.contains(phrase)))
    });
}

#[test_with::executable(chromium)]
#[test]
fn the_page_shows_health_then_a_lost_machine_and_the_rollback_that_it_cost() {
    let cluster =
        Cluster::up("--shards 6 --nodes 3 --zones 3 --workers 3 --copies 1 --on-crash rollback");
    cluster.connect().count(6);
    let healthy =
        [">Healthy<", "6 of 6 shards serve", "6 keys", "zone 2", "node 0: 2 shards, leads"];
    wait_until_it_shows(&cluster, &healthy);

    let worker = cluster.status().pids_where(|p| p["role"] == "worker" && p["node"] == 2)[0];
    signal(worker, Signal::STOP);
    let faulty = [">Not healthy<", "4 of 6 shards serve", "node 2: silent", "check that machine"];
    wait_until_it_shows(&cluster, &faulty);
    signal(worker, Signal::CONT);
    wait_until_it_shows(&cluster, &[">Healthy<", "<td>worker 0 of node 2 "]);
}

#[test]
fn every_metric_in_the_grafana_dashboard_is_served() {
    let cluster = Cluster::up("--shards 3 --nodes 3 --workers 3");
    let dashboard = include_str!("../../../deploy/grafana.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    let words = dashboard.split(|it: char| !it.is_ascii_lowercase() && it != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("tidemark_")).collect();
    let address = format!("127.0.0.10:{}", cluster.ports.first + 2);
    eventually("every metric", || {
        let metrics = http(&address, "GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        names
            .iter()
            .all(|name| metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)))
    });
}
