//! The web page's files, and the summary that its script draws.

mod common;

use std::io::Write;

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

const HOSTILE_KEY: &str = "<img/src=x/onerror=document.title='taken'>";

fn up_with_password(flags: &str) -> Cluster {
    let mut cluster = Cluster::stopped();
    let file = cluster.scratch().join("password");
    std::fs::write(&file, "sesame").unwrap();
    cluster.start(&format!("{flags} --password-file {}", file.display()));
    cluster
}

fn make_hot(cluster: &Cluster, login: &str, key: &str) {
    let mut socket = std::net::TcpStream::connect(("127.0.0.10", cluster.ports.first + 4)).unwrap();
    let commands = format!("INCR \"{key}\"\r\n").repeat(3000);
    write!(socket, "{login}\r\n{commands}QUIT\r\n").unwrap();
    assert!(std::io::read_to_string(socket).unwrap().contains(":3000"));
}

fn token(cluster: &Cluster, flags: &str) -> String {
    let output = cluster.command(&format!("metrics-token {flags}")).output().unwrap();
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[test]
fn the_names_of_keys_need_their_own_token_wherever_the_data_needs_a_password() {
    let shows_keys = |cluster: &Cluster, headers: &str| {
        let address = format!("127.0.0.10:{}", cluster.ports.first + 2);
        let answer = http(&address, &format!("GET /summary.json HTTP/1.0\r\n{headers}\r\n\r\n"));
        let summary: Value =
            serde_json::from_str(answer.unwrap().split_once("\r\n\r\n").unwrap().1).unwrap();
        !summary["hot_keys"].is_null()
    };
    let (open, guarded) = (Cluster::up("--shards 1 --workers 1"), up_with_password("--shards 1"));
    let hosts = ["Host: 127.0.0.10:6381", "Host: localhost", "Host: elsewhere.example"];
    assert_eq!(hosts.map(|host| shows_keys(&open, host)), [true, true, false]);
    let tokens = ["sesame".into(), token(&guarded, ""), token(&guarded, "--keys")];
    let headers = tokens.map(|it| format!("Host: localhost\r\nAuthorization: Bearer {it}"));
    assert_eq!(headers.map(|it| shows_keys(&guarded, &it)), [false, false, true]);
}

#[test]
fn a_phone_logs_in_and_sees_a_hot_key_as_text_and_then_a_paused_node_and_what_a_rollback_cost() {
    let Some(browser) = Browser::phone(360) else { return skip("chromedriver is not installed") };
    let cluster = up_with_password("--shards 6 --nodes 3 --max-memory 64MiB --on-crash rollback");
    let address = format!("127.0.0.10:{}", cluster.ports.first + 2);
    make_hot(&cluster, "AUTH sesame", &format!("{HOSTILE_KEY}{}", "k".repeat(150)));
    browser.open(&format!("http://{address}/"));
    browser.wait_for_text("Log in to see them");
    assert!(!browser.text().contains("onerror"));

    browser.open(&format!("http://me:{}@{address}/login", token(&cluster, "--keys")));
    browser.wait_for_text(HOSTILE_KEY);
    assert_eq!(browser.evaluate("document.images.length"), 0);
    browser.wait_for_text("Nothing has committed for");
    eventually("each worker's limit", || {
        browser.evaluate("document.querySelector('meter')?.max") != Value::Null
    });

    let status = cluster.status();
    signal(status.pids_where(|it| it["role"] == "worker" && it["node"] == 2)[0], Signal::KILL);
    browser.wait_for_text("operations lost");
    signal(status.pids_where(|it| it["role"] == "gateway" && it["node"] == 1)[0], Signal::STOP);
    browser.wait_for_text("node 1: paused");
    let too_wide = "[document.documentElement, ...document.querySelectorAll('section')]\
                    .filter((it) => it.scrollWidth > Math.min(360, it.clientWidth)).map((it) => it.innerText)";
    assert_eq!(browser.evaluate(too_wide), serde_json::json!([]));
}

fn open_page(cluster: &Cluster, browser: &Browser) {
    browser.open(&format!("http://127.0.0.10:{}/", cluster.ports.first + 2));
    browser.wait_for_text("shard serve");
}

#[test]
fn a_summary_that_is_refused_is_not_blamed_on_a_dead_node() {
    open_bug("E729", || {
        let Some(browser) = Browser::phone(360) else {
            return skip("chromedriver is not installed");
        };
        let cluster = Cluster::up("--shards 1 --workers 1");
        open_page(&cluster, &browser);
        browser
            .evaluate("void (window.fetch = async () => new Response('no token', {status: 401}))");
        browser.wait_for_text("Not healthy");
        let text = browser.text();
        assert!(!text.contains("This node does not answer"), "open bug E729: {text}");
    });
}

#[test]
fn a_hot_key_is_shown_with_all_its_spaces() {
    open_bug("E730", || {
        let Some(browser) = Browser::phone(360) else {
            return skip("chromedriver is not installed");
        };
        let cluster = up_with_password("--shards 1 --workers 1");
        make_hot(&cluster, "AUTH sesame", "two  spaces");
        let (token, port) = (token(&cluster, "--keys"), cluster.ports.first + 2);
        browser.open(&format!("http://me:{token}@127.0.0.10:{port}/login"));
        browser.wait_for_text("spaces");
        assert!(browser.text().contains("two  spaces"), "open bug E730: its spaces are folded");
    });
}
