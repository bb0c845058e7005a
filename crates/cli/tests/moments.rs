//! Restoring moments of real clusters' archives, and reading their changes.

mod common;

use std::fs;
use std::time::SystemTime;

use common::{Cluster, Minio, Running, Trades, audit, eventually, key_on, tidemark, wait_for};
use serde_json::Value;

fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

/// What it printed, if it succeeded, or else its complaint.
fn run(cluster: &Cluster, words: &str) -> Result<String, String> {
    let output = cluster.command(words).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn archiving(flags: &str, minio: Option<&Minio>) -> (Cluster, String) {
    let mut cluster = Cluster::stopped();
    let in_directory = cluster.scratch().join("archive").display().to_string();
    let url = minio.map_or(in_directory, |_| format!("{}/eu", Minio::URL));
    cluster.variables = minio.map_or(Vec::new(), Minio::variables);
    cluster.start(&format!("{flags} --archive {url}"));
    (cluster, url)
}

fn beside(source: &Cluster, flags: &str) -> Cluster {
    let mut cluster = Cluster::up(flags);
    cluster.variables = source.variables.clone();
    cluster
}

/// The time of a cut that has all that is committed now.
fn next_cut(cluster: &Cluster) -> String {
    let mut after = now();
    for _ in 0..2 {
        after = wait_for("a cut", || {
            let status = cluster.status().0;
            status["archive"]["time"].as_str().filter(|&it| *it > *after).map(String::from)
        });
    }
    after
}

fn write(cluster: &Cluster, commands: &str) {
    let mut client = cluster.connect();
    commands.split("; ").for_each(|it| drop(client.call::<redis::Value>(it).unwrap()));
    client.commit();
}

fn get(cluster: &Cluster, key: &str) -> Option<String> {
    cluster.connect().call(&format!("GET {key}")).unwrap()
}

fn goes_back_to_a_time(minio: Option<&Minio>) {
    let (source, url) = archiving("--shards 4 --nodes 2 --workers 2", minio);
    let trades = Trades::start(&source);
    write(&source, "SET gold 100; SET fleeting 1 PX 2500");
    let token: String = source.connect().call("SESSION NEW").unwrap();
    let before = next_cut(&source);
    write(&source, "SET gold 1000000");
    next_cut(&source);
    trades.finish().unwrap();

    let (past, present) = (beside(&source, "--shards 3"), beside(&source, "--shards 7"));
    let too_old = run(&past, &format!("restore {url} --at 2020-01-01T01:00:00+01:00")).unwrap_err();
    assert!(too_old.contains("the oldest that it has is 20"), "{too_old}");
    assert!(run(&past, &format!("restore {url} --at {before}")).unwrap().contains(&before));
    run(&present, &format!("restore {url}")).unwrap();
    assert_eq!([&past, &present].map(|it| get(it, "gold").unwrap()), ["100", "1000000"]);
    assert!((1..audit(&present)).contains(&audit(&past)));
    eventually("a deadline to pass", || get(&past, "fleeting").is_none());
    let refusal = past.connect().call::<()>(&format!("SESSION DO {token} GET gold")).unwrap_err();
    assert_eq!(refusal.code(), Some("BADTOKEN"));
}

#[test]
fn a_cluster_of_another_shape_goes_back_to_a_time_in_a_directory() {
    goes_back_to_a_time(None);
}

#[test]
fn a_cluster_of_another_shape_goes_back_to_a_time_on_s3() {
    Minio::start().inspect(|minio| goes_back_to_a_time(Some(minio)));
}

#[test]
fn a_lost_object_is_named_and_leaves_the_new_cluster_empty_and_open() {
    let (mut source, url) = archiving("--shards 2 --nodes 2 --workers 2", None);
    write(&source, &format!("SET {} 1; SET {} 1", key_on(0, 2), key_on(1, 2)));
    next_cut(&source);
    source.stop();
    let periods = fs::read_dir(format!("{url}/data")).unwrap().flatten();
    let objects = Vec::from_iter(periods.flat_map(|it| fs::read_dir(it.path()).unwrap().flatten()));
    let target = beside(&source, "--shards 1");
    assert!(objects.len() >= 2);
    for object in objects.iter().map(|it| it.path()) {
        let bytes = fs::read(&object).unwrap();
        fs::remove_file(&object).unwrap();
        for flags in ["", "--check", "--shards 0 --yes"] {
            let refusal = run(&target, &format!("restore {url} {flags}")).unwrap_err();
            assert!(refusal.contains(&format!("{} is missing", object.display())), "{refusal}");
            assert_eq!(target.connect().call::<u64>("DBSIZE").unwrap(), 0);
        }
        fs::write(&object, bytes).unwrap();
    }
    assert!(run(&target, &format!("restore {url}")).unwrap().contains("restored 2 keys"));
}

#[test]
fn a_reader_that_goes_on_after_its_last_whole_cut_gets_each_change_once_through_a_crash() {
    let flags = "--shards 2 --workers 2";
    let (mut source, url) = archiving(flags, None);
    let (mut after, mut values) = (0, Vec::new());
    for round in 0..2 {
        let words = format!("changes {url} --after {after} --match gold --follow");
        let reader = Running::spawn(tidemark(words.split(' ')));
        write(&source, "INCR gold; SET other 1; INCR gold");
        source.crash();
        source.start(flags);
        let last = format!(r#""value":"{}""#, 2 * round + 2);
        let output = wait_for("the changes", || {
            Some(reader.output()).filter(|it| it.contains(&last) && it.ends_with("\"cut\"}\n"))
        });
        for line in output.lines().map(|it| it.parse::<Value>().unwrap()) {
            after = line["cut"].as_u64().unwrap();
            values.extend(line["value"].as_str().map(String::from));
        }
    }
    assert_eq!(values, ["1", "2", "3", "4"]);
}
