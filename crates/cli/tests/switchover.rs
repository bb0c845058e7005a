//! Handing the service to a standby, and what becomes of the old cluster.

mod common;

use std::{fs, thread};

use common::*;
use tidemark_archive::{Bucket, Index};

const SHARDS: usize = 4;

fn run(cluster: &Cluster, words: &str) -> Result<String, String> {
    let mut running = Running::spawn(cluster.command(words));
    if running.wait_for_exit().success() { Ok(running.output()) } else { Err(running.output()) }
}

struct Pair {
    follower: Running,
    old: Cluster,
    standby: Cluster,
    url: String,
}

impl Pair {
    fn start(flags: &str) -> Pair {
        let (mut old, standby) = (Cluster::stopped(), Cluster::up("--shards 3 --workers 1"));
        let url = old.scratch().join("archive").display().to_string();
        old.start(&format!("--shards {SHARDS} --archive {url} --op-timeout-ms 500 {flags}"));
        eventually("a cut", || old.status().0["archive"]["cut"].is_u64());
        let follower = Running::spawn(standby.command(&format!("restore {url} --follow")));
        eventually("the standby", || follower.output().contains("following"));
        Pair { follower, old, standby, url }
    }

    fn switchover(&self) -> String {
        format!("switchover --to {}", self.standby.dir().display())
    }

    /// Leaves the old cluster closed by a switchover that has made no mark, with its archiver paused.
    fn interrupt_a_switchover(&self) {
        signal(self.old.status().pids("archiver")[0], Signal::STOP);
        self.old.connect().count(SHARDS);
        let _switchover = Running::spawn(self.old.command(&self.switchover()));
        self.wait_until_old_says("for a switchover");
    }

    /// Gives the new URL, once the leader has read it.
    fn restart_on_a_new_url(&mut self) -> String {
        let url = format!("{}-new", self.url);
        self.old.start_unready(&format!("--archive {url} --op-timeout-ms 500"));
        eventually("the new URL to be read", || {
            let archive = &self.old.status().0["archive"];
            archive["cut"].is_u64() || archive["problem"].to_string().contains("switchover")
        });
        url
    }

    fn wait_until_old_says(&self, words: &str) {
        eventually(words, || self.old.status().0["problems"].to_string().contains(words));
    }
}

#[test]
fn a_switchover_under_load_keeps_every_answered_write_and_the_old_cluster_stays_closed() {
    let mut pair = Pair::start("--copies 2 --workers 3");
    let count = |shard| {
        let (mut client, mut answered) = (pair.old.connect(), 0);
        let increment = format!("INCR {}", key_on(shard, SHARDS));
        client.call::<u64>(&increment).unwrap();
        thread::spawn(move || {
            while let Ok(count) = client.call::<u64>(&increment) {
                answered = count;
            }
            answered
        })
    };
    let counters = Vec::from_iter((0..SHARDS).map(count));
    let said = run(&pair.old, &pair.switchover()).unwrap();
    assert!(pair.follower.wait_for_exit().success());
    let kept = pair.standby.connect().counters(SHARDS);
    for (counter, kept) in counters.into_iter().zip(kept) {
        // The last may have run, and not been answered.
        let answered = counter.join().unwrap();
        assert!(answered > 1 && (answered..=answered + 1).contains(&kept), "{answered} {kept}");
    }

    pair.wait_until_old_says("closed to clients for good");
    assert_eq!(run(&pair.old, &pair.switchover()), Ok(said));
    assert!(run(&pair.old, "switchover --undo").unwrap_err().contains("has been promoted"));
    pair.old.crash();
    pair.old.start("--no-archive --op-timeout-ms 500");
    assert!(run(&pair.old, "switchover --undo").unwrap_err().contains("has been promoted"));
    assert!(run(&pair.old, &format!("restore {}", pair.url)).unwrap_err().contains("stays closed"));
    assert!(pair.old.connect().call::<()>("SET late 1").is_err());
}

#[test]
fn an_interrupted_switchover_is_undone_with_no_gap_or_is_run_again() {
    let pair = Pair::start("--workers 2");
    let archiver = pair.old.status().pids("archiver")[0];
    let interrupt = |count: u64| {
        eventually("the archive", || {
            pair.old.status().0["archive"]["lag_ms"].as_u64() < Some(1500)
        });
        signal(archiver, Signal::STOP);
        assert_eq!(pair.old.connect().count(SHARDS), [count; SHARDS]);
        let switchover = Running::spawn(pair.old.command(&pair.switchover()));
        pair.wait_until_old_says("for a switchover");
        drop(switchover);
        signal(archiver, Signal::CONT);
    };
    interrupt(1);
    assert!(pair.old.connect().call::<()>("SET late 1").is_err());
    assert!(run(&pair.old, &format!("restore {}", pair.url)).unwrap_err().contains("--undo"));
    assert!(run(&pair.old, "switchover --undo").unwrap().contains("open again"));
    assert!(run(&pair.old, "switchover --undo").unwrap().contains("was not closed"));
    interrupt(2);
    run(&pair.old, &pair.switchover()).unwrap();
    assert_eq!(pair.standby.connect().counters(SHARDS), [2; SHARDS]);
    assert!(tidemark(["changes", &pair.url]).output().unwrap().status.success(), "a gap");
}

#[test]
fn a_switchover_that_is_still_running_adds_no_mark_after_an_undo() {
    let pair = Pair::start("--workers 1");
    let archiver = pair.old.status().pids("archiver")[0];
    signal(archiver, Signal::STOP);
    pair.old.connect().count(SHARDS);
    let mut switchover = Running::spawn(pair.old.command(&pair.switchover()));
    pair.wait_until_old_says("for a switchover");
    // It now gets as far as waiting for the follower.
    signal(pair.follower.pid(), Signal::STOP);
    signal(archiver, Signal::CONT);
    let first = wait_for("a cut", || pair.old.status().0["archive"]["cut"].as_u64());
    eventually("more cuts", || pair.old.status().0["archive"]["cut"].as_u64() > Some(first + 1));
    signal(switchover.pid(), Signal::STOP);
    assert!(run(&pair.old, "switchover --undo").unwrap().contains("open again"));
    [pair.follower.pid(), switchover.pid()].into_iter().for_each(|it| signal(it, Signal::CONT));
    assert!(!switchover.wait_for_exit().success());
    assert_eq!(pair.old.connect().count(SHARDS), [2; SHARDS]);
    assert!(pair.standby.status().0["problems"].to_string().contains("closed to clients"));
}

#[test]
fn a_promotion_closes_the_old_cluster_and_a_standby_that_lags_closes_nothing() {
    let pair = Pair::start("--workers 1");
    signal(pair.follower.pid(), Signal::STOP);
    assert!(run(&pair.old, &pair.switchover()).unwrap_err().contains("--follow"));
    assert!(pair.old.status().is_healthy());
    signal(pair.follower.pid(), Signal::CONT);
    assert!(run(&pair.standby, "promote").unwrap_err().contains("still adds cuts"));
    let is_ready = |it: &Cluster| {
        let answer =
            http(&format!("127.0.0.10:{}", it.ports.first + 2), "GET /ready HTTP/1.0\r\n\r\n");
        answer.unwrap().contains(" 200 ")
    };
    eventually("only the open one to be ready", || is_ready(&pair.old) && !is_ready(&pair.standby));
    let mut consumer = pair.old.connect();
    let consumer = thread::spawn(move || consumer.call::<()>("BLPOP jobs 0"));
    run(&pair.standby, "promote --yes").unwrap();
    pair.wait_until_old_says("closed to clients for good");
    assert!(consumer.join().unwrap().is_err_and(|it| !it.is_timeout()));
    eventually("the reason", || {
        let client = redis::Client::open(format!("redis://{}", pair.old.gateway(0))).unwrap();
        let late = redis::cmd("SET").arg("late").arg(1).exec(&mut client.get_connection().unwrap());
        late.unwrap_err().to_string().contains("closed for good")
    });
    eventually("only the open one to be ready", || !is_ready(&pair.old) && is_ready(&pair.standby));
}

#[test]
fn an_undo_whose_config_does_not_name_the_clusters_archive_reopens_nothing() {
    let (pair, other) = (Pair::start("--workers 1"), Pair::start("--workers 1"));
    pair.interrupt_a_switchover();
    // The mark is added where the old leader cannot see it.
    signal(pair.follower.pid(), Signal::KILL);
    let away = format!("{}-away", pair.url);
    fs::rename(&pair.url, &away).unwrap();
    run(&pair.standby, &format!("promote {away}")).unwrap();

    let file = pair.old.dir().join("cluster.toml");
    let config = fs::read_to_string(&file).unwrap();
    let without = Vec::from_iter(config.lines().filter(|it| !it.contains(&pair.url))).join("\n");
    for (config, words) in [
        (without, "does not name"),
        (config.replace(&pair.url, &other.url), "does not name"),
        (config.replace(&pair.url, &away), "has been promoted"),
    ] {
        fs::write(&file, config).unwrap();
        let refusal = run(&pair.old, "switchover --undo").unwrap_err();
        assert!(refusal.contains(words), "{refusal}");
    }
    assert!(pair.old.connect().call::<()>("SET late 1").is_err());
}

#[test]
fn a_follower_says_when_its_archive_gets_no_more_cuts_and_when_it_does_again() {
    let mut pair = Pair::start("--workers 1");
    pair.old.stop();
    eventually("the warning", || pair.follower.output().contains("has had no cut"));
    pair.old.start("");
    eventually("the next cut", || {
        pair.follower.output().rsplit("has had no cut").next().unwrap().contains("following")
    });
}

#[test]
fn a_restart_on_a_new_url_does_not_hide_the_mark_from_an_undo() {
    let mut pair = Pair::start("--workers 1");
    pair.interrupt_a_switchover();
    pair.old.crash();
    run(&pair.standby, "promote").unwrap();
    let new_url = pair.restart_on_a_new_url();
    let refusal = run(&pair.old, "switchover --undo").unwrap_err();
    assert!(refusal.contains("does not name"), "{refusal}");

    let file = pair.old.dir().join("cluster.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&new_url, &pair.url)).unwrap();
    for undo in ["switchover --undo", "switchover --undo --archive-is-lost"] {
        assert!(run(&pair.old, undo).unwrap_err().contains("has been promoted"));
    }
    assert!(pair.old.connect().call::<()>("SET late 1").is_err());
}

#[test]
fn a_cluster_that_was_down_at_the_promotion_is_not_opened_by_another_url_or_by_none() {
    for has_url in [true, false] {
        let mut pair = Pair::start("--workers 1");
        // A node remembers its archive by the time it has uploaded anything.
        pair.old.connect().count(SHARDS);
        pair.old.stop();
        run(&pair.standby, "promote --yes").unwrap();
        let flag =
            if has_url { format!("--archive {}-new", pair.url) } else { "--no-archive".into() };
        pair.old.start_unready(&flag);
        pair.wait_until_old_says("closed to clients for good");
    }
}

#[test]
fn a_cluster_whose_archive_is_lost_in_a_switchover_is_reopened_on_the_operators_word() {
    let mut pair = Pair::start("--workers 1");
    pair.interrupt_a_switchover();
    pair.old.crash();
    fs::remove_dir_all(&pair.url).unwrap();
    pair.restart_on_a_new_url();
    assert!(run(&pair.old, "switchover --undo --archive-is-lost").unwrap().contains("open again"));
    pair.old.wait_until_healthy();
    pair.old.connect().count(SHARDS);
    eventually("a cut", || pair.old.status().0["archive"]["cut"].is_u64());
}

#[test]
fn a_standby_of_the_clusters_former_url_is_not_switched_to_and_is_promoted_from_the_url_given() {
    let mut pair = Pair::start("--workers 1");
    pair.old.stop();
    let url = pair.restart_on_a_new_url();
    pair.old.wait_until_healthy();
    pair.old.connect().count(SHARDS);
    let refusal = run(&pair.old, &pair.switchover()).unwrap_err();
    assert!(refusal.contains(&format!("the standby follows {},", pair.url)), "{refusal}");

    let mut client = pair.old.connect();
    assert_eq!(client.count(SHARDS), [2; SHARDS]);
    client.commit();
    let now = tidemark_archive::Timestamp(tidemark_runtime::Clock::new().now().wall).to_string();
    eventually("the archive", || pair.old.status().0["archive"]["time"].as_str() > Some(&now));
    run(&pair.standby, &format!("promote {url} --yes")).unwrap();
    assert_eq!(pair.standby.connect().counters(SHARDS), [2; SHARDS]);
}

#[test]
fn a_standby_that_is_ahead_of_an_index_that_has_lost_its_end_opens_with_what_the_index_has() {
    let mut pair = Pair::start("--workers 1");
    let index = Index::new(Bucket::open(&pair.url.parse().unwrap()).unwrap());
    pair.old.connect().count(SHARDS);
    pair.old.stop();
    let lost = index.last().unwrap().unwrap();
    pair.old.start("");
    pair.old.connect().count(SHARDS);
    pair.old.stop();
    // The follower says so once it has had the last cut for some time.
    let last = index.last_cut().unwrap();
    eventually("the follower", || pair.follower.output().contains(&format!("stays at {last}")));
    index.delete(lost + 1..last.number + 1).unwrap();
    let said = run(&pair.standby, "promote").unwrap();
    assert!(said.contains(&index.last_cut().unwrap().to_string()), "{said}");
    let restored = Cluster::up("--shards 2 --workers 1");
    run(&restored, &format!("restore {}", pair.url)).unwrap();
    let get =
        |it: &Cluster| it.connect().call::<Option<u64>>(&format!("GET {}", key_on(0, SHARDS)));
    assert_eq!(get(&pair.standby), get(&restored));
}
