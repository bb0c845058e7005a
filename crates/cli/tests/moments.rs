//! Restoring moments of real clusters' archives, reading their changes, and standbys.

mod common;

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use common::{
    Cluster, Minio, Running, Signal, TIMEOUT, Trades, audit, eventually, key_on, signal, tidemark,
    wait_for,
};
use serde_json::Value;
use tidemark_client::{Call, Mode, Options, Reactor};
use tidemark_dpr::ShardId;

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
    let objects = objects_in(&url);
    let target = beside(&source, "--shards 1");
    assert!(objects.len() >= 2);
    for object in objects {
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
    // An archive that began after the crash would have the first writes only in its snapshots.
    eventually("a cut", || source.status().0["archive"]["cut"].is_u64());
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

fn follow(standby: &Cluster, url: &str) -> Running {
    let follower = Running::spawn(standby.command(&format!("restore {url} --follow")));
    eventually("it to follow", || follower.output().contains("following"));
    follower
}

/// Every key of two databases, with its value and deadline, and the functions.
fn contents(cluster: &Cluster) -> Vec<String> {
    let mut client = cluster.connect();
    let mut lines = vec![format!("{:?}", client.call::<redis::Value>("FUNCTION LIST").unwrap())];
    for database in [0, 3] {
        client.call::<()>(&format!("SELECT {database}")).unwrap();
        for key in client.call::<Vec<String>>("KEYS *").unwrap() {
            let read = match &*client.call::<String>(&format!("TYPE {key}")).unwrap() {
                "string" => "GET _",
                "list" => "LRANGE _ 0 -1",
                "zset" => "ZRANGE _ 0 -1 WITHSCORES",
                "stream" => "XRANGE _ - +",
                _ => "HGETALL _",
            };
            let ask = |it: &str| client.call::<redis::Value>(&it.replace('_', &key)).unwrap();
            lines.push(format!("{database} {key} {:?}", [read, "PEXPIRETIME _"].map(ask)));
        }
    }
    lines.sort();
    lines
}

#[test]
fn a_standby_of_another_shape_opens_with_exactly_what_a_restore_gives() {
    let (mut source, url) = archiving("--shards 4 --workers 2", None);
    let trades = Trades::start(&source);
    write(&source, "RPUSH {a}list 1 2 3; HSET hash f 1; SELECT 3; SET flushed 1");
    let (standby, rival) = (beside(&source, "--shards 3"), beside(&source, "--shards 1"));
    next_cut(&source);
    let (mut follower, loser) = (follow(&standby, &url), follow(&rival, &url));

    // The standby has the key with its deadline, and hears of PERSIST only after that.
    write(&source, "SET reprieved 1 PX 5000");
    next_cut(&source);
    write(&source, "LPOP {a}list; RENAME {a}list {a}moved; LPUSH {a}moved 0; ZADD board 1 ann");
    write(&source, "XADD log 1-1 f v; HPEXPIRE hash 900000 FIELDS 1 f; SELECT 3; FLUSHDB; SET k 1");
    let library = "#!lua name=lib\nredis.register_function('f', function() return 1 end)";
    redis::cmd("FUNCTION").arg("LOAD").arg(library).exec(&mut source.connect().0).unwrap();
    signal(follower.pid(), Signal::STOP);
    write(&source, "PERSIST reprieved; SET witness 1 PX 4000");
    eventually("that deadline to pass", || get(&source, "witness").is_none());
    signal(follower.pid(), Signal::CONT);

    source.crash();
    assert!(trades.finish().is_err());
    let restored = beside(&source, "--shards 2");
    let time = run(&restored, &format!("restore {url}")).unwrap();
    let said = run(&standby, "promote").unwrap();
    assert!(said.contains(time.split_whitespace().last().unwrap()), "{said}{time}");
    assert!(follower.wait_for_exit().success());
    assert_eq!(follower.output().matches("following").count(), 1, "it loaded only once");
    assert_eq!(contents(&standby), contents(&restored));
    assert!(audit(&standby) >= 1);

    assert_eq!(run(&standby, &format!("promote {url}")), Ok(said));
    assert!(loser.refusal().contains("another standby"));
    assert!(run(&rival, "promote").unwrap_err().contains("another standby"));
    assert!(rival.status().0["problems"].to_string().contains("closed to clients"));
}

#[test]
fn a_standby_opens_without_its_archive_or_its_follower_with_what_a_restore_gives() {
    let (mut source, url) = archiving("--shards 4 --workers 2", None);
    let (trades, standby) = (Trades::start(&source), beside(&source, "--shards 3"));
    next_cut(&source);
    let follower = follow(&standby, &url);
    let library = "#!lua name=lib\nredis.register_function('f', function() return 1 end)";
    redis::cmd("FUNCTION").arg("LOAD").arg(library).exec(&mut source.connect().0).unwrap();
    next_cut(&source);
    assert!(run(&standby, "promote --archive-is-lost").unwrap_err().contains("still adds cuts"));
    source.crash();
    assert!(trades.finish().is_err());
    let restored = beside(&source, "--shards 2");
    run(&restored, &format!("restore {url}")).unwrap();
    eventually("the follower", || follower.output().contains("stays at"));
    drop(follower);
    let away = format!("{url}-away");
    fs::rename(&url, &away).unwrap();
    assert!(run(&standby, "promote").unwrap_err().contains("--archive-is-lost"));
    run(&standby, "promote --archive-is-lost").unwrap();
    assert_eq!(contents(&standby), contents(&restored));
    assert!(audit(&standby) >= 1);

    // The region comes back, with the archive and a service that runs the follower again.
    fs::rename(&away, &url).unwrap();
    write(&standby, "FLUSHALL; FUNCTION FLUSH");
    assert!(
        run(&standby, &format!("restore {url} --follow"))
            .unwrap_err()
            .contains("follows it no more")
    );
    assert!(run(&standby, &format!("promote {url} --yes")).unwrap().contains("open already"));
    source.start_unready("--shards 4 --workers 2");
    eventually("it to close", || source.status().0["problems"].to_string().contains("for good"));
    assert_eq!(standby.connect().call::<u64>("DBSIZE").unwrap(), 0);
}

/// A gateway would flush them all.
fn flush_one_shard(cluster: &Cluster, shard: ShardId) {
    let seeds = tidemark_client::seeds_in(&cluster.dir()).unwrap();
    let options = Options { seeds, source_ip: None, security: Default::default() };
    let (mut reactor, mut commands) = (Reactor::new(&options).unwrap(), Vec::new());
    reactor.wait_for_view(TIMEOUT).unwrap();
    tidemark_command::encode_command(&mut commands, &[b"FLUSHALL"]);
    let call =
        Call { shard, commands: &commands, operations: 1, mode: Mode::Native, deadline: None };
    let (now, session) = (reactor.now(), reactor.core().new_session());
    reactor.core().submit(now, session, call, ());
    while reactor.core().poll_completion().is_none() {
        reactor.turn(None).unwrap();
    }
}

#[test]
fn one_old_shards_flush_leaves_its_neighbours_keys_in_a_merged_standby() {
    let (source, url) = archiving("--shards 2 --workers 2", None);
    let [flushed, kept] = [0, 1].map(|shard| key_on(shard, 2));
    write(&source, &format!("SET {flushed} 1; SET {kept} 1"));
    next_cut(&source);
    let standby = beside(&source, "--shards 1");
    let _follower = follow(&standby, &url);
    flush_one_shard(&source, ShardId(0));
    assert_eq!((get(&source, &flushed), get(&source, &kept)), (None, Some("1".into())));
    next_cut(&source);
    run(&standby, "promote --yes").unwrap();
    assert_eq!(standby.connect().call::<Vec<String>>("KEYS *").unwrap(), [kept]);
}

#[test]
fn a_standby_goes_past_a_gap_and_is_promoted_although_its_follower_has_died() {
    let (source, url) = archiving("--shards 2", None);
    let standby = beside(&source, "--shards 3");
    assert!(run(&standby, "promote").unwrap_err().contains("no standby"));
    assert!(run(&source, &format!("restore {url} --follow")).is_err());
    write(&source, "SET gold 1");
    let before = next_cut(&source);
    let follower = follow(&standby, &url);
    write(&source, "SET gold 2");
    run(&source, &format!("restore {url} --at {before} --shards 0-1 --yes")).unwrap();
    eventually("a second load", || follower.output().matches("following").count() == 2);
    drop(follower);
    write(&source, "INCRBY gold 10");
    next_cut(&source);
    run(&standby, "promote --yes").unwrap();
    assert_eq!(standby.connect().call::<Vec<String>>("KEYS *").unwrap(), ["gold"]);
    assert_eq!(get(&standby, "gold").unwrap(), "11");
}

#[test]
fn no_mark_closes_the_old_cluster_while_a_follower_has_yet_to_meet_a_damaged_object() {
    let (source, url) = archiving("--shards 1 --workers 1", None);
    let standby = beside(&source, "--shards 1");
    next_cut(&source);
    let follower = follow(&standby, &url);
    signal(follower.pid(), Signal::STOP);
    write(&source, "SET gold 1");
    next_cut(&source);
    for object in objects_in(&url) {
        let mut bytes = fs::read(&object).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(object, bytes).unwrap();
    }
    let promotion = Running::spawn(standby.command("promote --yes"));
    // So that it sees the follower alive, before that dies.
    next_cut(&source);
    signal(follower.pid(), Signal::CONT);
    let refusal = promotion.refusal();
    assert!(refusal.contains("nothing was promoted"), "{refusal}");
    next_cut(&source);
    assert_eq!(get(&source, "gold").unwrap(), "1");
}

fn objects_in(dir: &str) -> Vec<PathBuf> {
    let periods = fs::read_dir(format!("{dir}/data")).unwrap().flatten();
    periods.flat_map(|it| fs::read_dir(it.path()).unwrap().flatten()).map(|it| it.path()).collect()
}

#[test]
fn a_standby_that_gives_up_a_shard_is_loaded_again_before_it_opens() {
    let (source, url) = archiving("--shards 2 --workers 1", None);
    let flags = "--shards 2 --workers 1";
    let mut standby = beside(&source, flags);
    let keys = [0, 1].map(|shard| key_on(shard, 2));
    write(&source, &format!("SET {} 1; SET {} 1", keys[0], keys[1]));
    next_cut(&source);
    let follower = follow(&standby, &url);
    next_cut(&source);
    standby.stop();
    fs::remove_dir_all(standby.dir().join("node-0/shard-1")).unwrap();
    standby.start_unready(flags);
    eventually("the shard to be called lost", || {
        let status = standby.status().0.to_string();
        if status.contains("accept disk 0") {
            let _ = run(&standby, "accept disk 0 --yes");
        }
        status.contains("accept lost-shards")
    });
    run(&standby, "accept lost-shards --yes").unwrap();
    assert!(follower.refusal().contains("stopped part way"));
    assert!(run(&standby, "promote --archive-is-lost --yes").unwrap_err().contains("--torn"));
    run(&standby, &format!("promote {url} --yes")).unwrap();
    assert_eq!(keys.map(|key| get(&standby, &key).unwrap()), ["1", "1"]);

    // What the old cluster has committed since can still be got out.
    let backup = source.scratch().join("last");
    eventually("it to close", || source.status().0["problems"].to_string().contains("for good"));
    assert!(
        run(&source, &format!("backup {}", backup.display())).unwrap().contains("holds 2 shards")
    );
}
