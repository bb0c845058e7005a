//! Backups of real clusters under load, and what comes back from them.

mod common;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use common::{
    ACCOUNTS, Client, Cluster, Minio, Running, Signal, SmallDisk, Trades, audit, eventually,
    key_on, signal, stat_field, wait_for,
};
use redis::{RedisResult, Value};
use rustix::fs::{CWD, FileType, Mode, OFlags, fcntl_setfl, mknodat, open};
use tidemark_node::admin::Admin;

/// Enough data that a backup at a low rate spans many versions.
fn add_ballast(cluster: &Cluster) {
    let (mut client, mut pipe) = (cluster.connect(), redis::pipe());
    for key in 0..2000 {
        pipe.set(format!("ballast:{key}"), "x".repeat(500));
    }
    pipe.exec(&mut client.0).unwrap();
    client.commit();
}

fn spawn(cluster: &Cluster, words: &str, dir: &Path) -> Running {
    let mut command = cluster.command(words);
    command.arg(dir);
    Running::spawn(command)
}

fn succeed(cluster: &Cluster, words: &str, dir: &Path) {
    assert!(spawn(cluster, words, dir).wait_for_exit().success());
}

fn back_up(cluster: &Cluster, name: &str, rate: &str) -> PathBuf {
    let dir = cluster.scratch().join(name);
    succeed(cluster, &format!("backup --rate {rate}"), &dir);
    dir
}

fn wait_until_under_way(dir: &Path) {
    eventually("a backup's first chunk", || {
        dir.join("shard-0").metadata().is_ok_and(|m| m.len() > 0)
    });
}

#[test]
fn no_backup_taken_under_load_has_a_credit_without_its_debit() {
    let source = Cluster::up("--shards 8 --nodes 3 --workers 3 --copies 2 --checkpoint-ms 10");
    add_ballast(&source);
    let trades = Trades::start(&source);
    let rates = ["1MiB", "1GiB", "2MiB", "1GiB", "4MiB", "1GiB"].into_iter().enumerate();
    let backups: Vec<_> = rates.map(|(n, rate)| back_up(&source, &format!("b{n}"), rate)).collect();
    trades.finish().unwrap();
    source.status().assert_no_rollback();

    let (target, mut rounds) = (Cluster::up("--shards 5 --workers 2"), Vec::new());
    for backup in backups {
        succeed(&target, "restore", &backup);
        rounds.push(audit(&target));
        target.connect().call::<()>("FLUSHALL").unwrap();
    }
    assert!(rounds[0] >= 1 && rounds.is_sorted() && rounds[0] < rounds[5], "{rounds:?}");
}

#[test]
fn a_backup_that_meets_a_rollback_starts_again_and_is_still_a_cut() {
    kill_a_worker_under_a_backup("rollback", 2);
}

#[test]
fn so_does_a_backup_whose_worker_is_replaced_with_no_rollback() {
    kill_a_worker_under_a_backup("recover", 1);
}

fn kill_a_worker_under_a_backup(on_crash: &str, worldline: u64) {
    let source = Cluster::up(&format!("--shards 8 --workers 2 --on-crash {on_crash}"));
    add_ballast(&source);
    let (trades, dir) = (Trades::start(&source), source.scratch().join("backup"));
    let mut backup = spawn(&source, "backup --rate 256KiB", &dir);
    wait_until_under_way(&dir);
    signal(backup.pid(), Signal::STOP);
    source.kill("worker");
    eventually("the rollback, if any", || source.status().worldline() >= worldline);
    signal(backup.pid(), Signal::CONT);
    assert!(backup.wait_for_exit().success());
    assert!(backup.output().contains("starting the backup again"));
    let _may_be_told_of_a_loss = trades.finish();

    let target = Cluster::up("--shards 8 --workers 1");
    succeed(&target, "restore", &dir);
    assert!(audit(&target) >= 1);
}

/// Each rollback undoes writes that the backup has been sent, on the shards of the worker that lives.
/// Nothing overwrites them later, so any that the backup kept would show.
#[test]
fn a_backup_outlasts_many_rollbacks_and_holds_what_survived_them() {
    const ROLLBACKS: u64 = 7;
    let source = Cluster::up(
        "--shards 4 --workers 2 --on-crash rollback --checkpoint-ms 200000 --max-loss-ms 900000 \
         --lease-ms 5000 --op-timeout-ms 30000",
    );
    add_ballast(&source);
    let write = |round: u64| {
        let (mut client, lasting) = (source.connect(), [2, 3].map(|shard| key_on(shard, 4)));
        lasting.iter().for_each(|key| client.call(&format!("RPUSH {key} kept")).unwrap());
        client.commit();
        client.call::<()>(&format!("INCR {}", key_on(0, 4))).unwrap();
        for key in lasting {
            client.call::<()>(&format!("RPUSH {key} undone")).unwrap();
            let pairs: Vec<_> = (0..200).map(|n| format!("{{{key}}}{round}:{n} undone")).collect();
            client.call::<()>(&format!("MSET {}", pairs.join(" "))).unwrap();
        }
    };
    let (mut rollbacks, mut written_at) = (0, None);
    // This runs between the backup's turns, so it cannot end before the last rollback.
    let disturb = |ended: usize, all: usize| {
        if rollbacks == ROLLBACKS {
            return;
        }
        let at = *written_at.get_or_insert_with(|| {
            write(rollbacks);
            Instant::now()
        });
        if at.elapsed() > Duration::from_millis(300) || ended == all {
            source.kill("worker");
            (rollbacks, written_at) = (rollbacks + 1, None);
            eventually("the rollback", || source.status().worldline() > rollbacks);
            source.wait_until_healthy();
        }
    };
    let config = tidemark_node::up::open(&source.dir()).unwrap();
    let dir = source.scratch().join("backup");
    tidemark_node::backup::take(&config, &dir, &[], 256 << 10, disturb).unwrap();
    assert_eq!(rollbacks, ROLLBACKS);

    let target = Cluster::up("--shards 3 --workers 1");
    succeed(&target, "restore", &dir);
    let restored = dump(&mut target.connect());
    assert!(
        restored.len() == 2002 && restored == dump(&mut source.connect()),
        "{}",
        restored.len()
    );
}

/// A worker cannot tell a silent coordinator from one that has given its shards to another.
#[test]
fn no_backup_is_taken_on_the_word_of_a_worker_that_cannot_hear_the_coordinator() {
    let mut cluster = Cluster::up("--shards 2 --workers 1");
    let mut client = cluster.connect();
    client.count(2);
    client.commit();
    // The supervisor too, or it would replace the coordinator.
    let paused = [cluster.running().pid(), cluster.status().pids("coordinator")[0]];
    paused.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    let dir = cluster.scratch().join("backup");
    let mut backup = spawn(&cluster, "backup", &dir);
    thread::sleep(Duration::from_secs(2));
    let has_begun = dir.join("shard-0").exists();
    paused.into_iter().rev().for_each(|pid| signal(pid, Signal::CONT));
    assert!(!has_begun, "{}", backup.output());
    assert!(backup.wait_for_exit().success());
}

#[test]
fn a_backup_that_hangs_or_dies_holds_up_no_commit_and_no_later_backup() {
    let cluster = Cluster::up("--shards 1 --workers 1");
    add_ballast(&cluster);
    let dir = cluster.scratch().join("hung");
    let hung = spawn(&cluster, "backup --rate 16KiB", &dir);
    wait_until_under_way(&dir);
    signal(hung.pid(), Signal::STOP);
    let (mut client, value) = (cluster.connect(), "x".repeat(1 << 20));
    // More than a worker will hold for a backup.
    for _ in 0..80 {
        client.call::<()>(&format!("SET big {value}")).unwrap();
    }
    client.commit();
    back_up(&cluster, "beside", "1GiB");

    let dir = cluster.scratch().join("killed");
    let killed = spawn(&cluster, "backup --rate 16KiB", &dir);
    wait_until_under_way(&dir);
    drop(killed);
    back_up(&cluster, "after", "1GiB");
    assert!(spawn(&cluster, "restore --check", &dir).refusal().contains("not a finished backup"));
    cluster.status().assert_no_rollback();
}

/// Each key's type, deadline and contents.
fn dump(client: &mut Client) -> BTreeMap<String, String> {
    let keys: Vec<String> = client.call("KEYS *").unwrap();
    let describe = |key: String| {
        let kind: String = client.call(&format!("TYPE {key}")).unwrap();
        let deadline: i64 = client.call(&format!("PEXPIRETIME {key}")).unwrap();
        let mut read = |command: &str| client.call::<Value>(&command.replace('K', &key)).unwrap();
        let contents = match kind.as_str() {
            "string" => format!("{:?}", read("get K")),
            "list" => format!("{:?}", read("lrange K 0 -1")),
            "zset" => format!("{:?}", read("zrange K 0 -1 withscores")),
            unordered => {
                let (command, width) =
                    if unordered == "set" { ("smembers K", 1) } else { ("hgetall K", 2) };
                let cells = read(command).into_sequence().unwrap();
                let mut cells: Vec<_> = cells.chunks(width).map(|c| format!("{c:?}")).collect();
                cells.sort();
                cells.concat()
            }
        };
        let of_fields = (kind == "hash").then(|| read("hpexpiretime K fields 2 a field7"));
        (key, format!("{kind} {deadline} {of_fields:?} {contents}"))
    };
    keys.into_iter().map(describe).collect()
}

#[test]
fn every_type_and_deadline_comes_back_exactly_and_survives_a_crash() {
    let source = Cluster::up("--shards 4 --workers 2");
    let mut client = source.connect();
    let many = |each: fn(usize) -> String| (0..20_000).map(each).collect::<Vec<_>>().join(" ");
    let commands = [
        "SET empty ".to_owned(),
        "SET number 007 EX 100000".to_owned(),
        format!("SET long {}", many(|n| format!("{n}-{n}-{n}")).replace(' ', ",")),
        "HSET small a 1 b ".to_owned(),
        "ZADD odd inf a -inf b 0.1 c 1e308 d 5e-324 e".to_owned(),
        format!("HSET hash {}", many(|n| format!("field{n} {n}"))),
        format!("SADD set {}", many(|n| format!("member{n}"))),
        format!("LPUSH list {}", many(|n| format!("element{}", n % 7))),
        format!("ZADD zset {}", many(|n| format!("{} m{n}", n as f64 / 3.0))),
        "EXPIRE list 100000".to_owned(),
        "HSETEX buffs EX 100000 FIELDS 1 a 1".to_owned(),
        "HEXPIRE hash 100000 FIELDS 1 field7".to_owned(),
        "GEOADD map 13.4 38.1 ann".to_owned(),
        "SETBIT bits 1 1".to_owned(),
    ];
    for database in ["SELECT 5", "SELECT 0"] {
        client.call::<()>(database).unwrap();
        commands.iter().for_each(|command| client.call::<()>(command).unwrap());
    }
    client.call::<()>("SET only-here 1").unwrap();
    let token: String = client.call("SESSION NEW").unwrap();
    let backup = back_up(&source, "backup", "1GiB");

    let flags = "--shards 7 --nodes 3 --workers 3 --copies 2";
    let mut target = Cluster::up(flags);
    succeed(&target, "restore", &backup);
    target.crash();
    target.start(flags);
    let mut restored = target.connect();
    for (database, keys) in [("SELECT 5", 12), ("SELECT 6", 0), ("SELECT 0", 13)] {
        let dumps =
            [&mut restored, &mut client].map(|it| (it.call::<()>(database).unwrap(), dump(it)).1);
        assert!(dumps[0].len() == keys && dumps[0] == dumps[1], "{database}");
    }
    restored.call::<()>("FLUSHDB").unwrap();
    assert!(!spawn(&target, "restore", &backup).wait_for_exit().success(), "database 5 has keys");
    let refusal = target.connect().call::<()>(&format!("SESSION INFO {token}")).unwrap_err();
    assert_eq!(refusal.code(), Some("BADTOKEN"));
}

#[test]
fn nothing_is_overwritten_and_nothing_damaged_is_restored() {
    let cluster = Cluster::up("--shards 2 --workers 1");
    add_ballast(&cluster);
    let dir = back_up(&cluster, "backup", "1GiB");
    assert!(spawn(&cluster, "backup", &dir).refusal().contains("is not empty"));
    assert!(spawn(&cluster, "restore", &dir).refusal().contains("already has keys"));

    cluster.connect().call::<()>("FLUSHALL").unwrap();
    let mut bytes = std::fs::read(dir.join("shard-1")).unwrap();
    bytes[100_000] ^= 1;
    std::fs::write(dir.join("shard-1"), bytes).unwrap();
    assert!(spawn(&cluster, "restore", &dir).refusal().contains("shard-1 is damaged"));
    assert_eq!(cluster.connect().call::<u64>("DBSIZE").unwrap(), 0);
}

#[test]
fn a_backup_that_never_reached_its_cluster_leaves_the_directory_for_the_next() {
    let mut cluster = Cluster::up("--shards 2 --workers 1");
    let dir = cluster.scratch().join("backup");
    cluster.stop();
    assert!(spawn(&cluster, "backup", &dir).refusal().contains("is not running"));
    cluster.start("");
    cluster.status().pids("").into_iter().for_each(|pid| signal(pid, Signal::STOP));
    let backup = spawn(&cluster, "backup", &dir);
    eventually("the directory", || dir.exists());
    thread::sleep(std::time::Duration::from_millis(200));
    drop(backup);
    cluster.crash();
    cluster.start("");
    succeed(&cluster, "backup", &dir);
}

fn replace_with_a_pipe(path: &Path) {
    fs::remove_file(path).unwrap();
    mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0).unwrap();
}

fn open_once_it_is_read(pipe: &Path) -> fs::File {
    let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = wait_for("the pipe's reader", || open(pipe, flags, Mode::empty()).ok());
    fcntl_setfl(&file, OFlags::empty()).unwrap();
    file.into()
}

#[test]
fn an_interrupted_restore_serves_nobody_until_another_finishes() {
    let source = Cluster::up("--shards 8 --workers 1");
    add_ballast(&source);
    let large = back_up(&source, "large", "1GiB");
    source.connect().call::<()>("FLUSHALL").unwrap();
    source.connect().call::<()>("SET only one").unwrap();
    let small = back_up(&source, "small", "1GiB");

    // With so little room, each of the restore's requests waits for the last one's commit.
    let flags = "--shards 2 --workers 2 --op-timeout-ms 300 --max-uncommitted-bytes 1000";
    let mut target = Cluster::up(flags);
    let is_closed = |target: &Cluster| {
        let refusal = target.connect().call::<()>("GET ballast:1").unwrap_err();
        refusal.code() == Some("TRYAGAIN") && !target.status().is_healthy()
    };
    // The second shard's file is a pipe, which holds the restore up once it has sent the first shard.
    let second = large.join("shard-1");
    let bytes = fs::read(&second).unwrap();
    replace_with_a_pipe(&second);
    let stale = spawn(&target, "restore", &large);
    let mut being_checked = open_once_it_is_read(&second);
    replace_with_a_pipe(&second);
    being_checked.write_all(&bytes).unwrap();
    drop(being_checked);
    let mut being_loaded = open_once_it_is_read(&second);
    fs::remove_file(&second).unwrap();
    fs::write(&second, &bytes).unwrap();

    eventually("the first keys", || target.status().column("keys").iter().any(|&keys| keys > 0));
    assert!(is_closed(&target));
    target.crash();
    target.start(flags);
    assert!(is_closed(&target), "a restart opened it");
    let dir = target.scratch().join("of-a-part");
    assert!(spawn(&target, "backup", &dir).refusal().contains("unfinished restore"));

    succeed(&target, "restore", &small);
    being_loaded.write_all(&bytes).unwrap();
    drop(being_loaded);
    let refusal = stale.refusal();
    assert!(refusal.contains("stopped part way: another restore has begun"), "{refusal}");
    assert_eq!(target.connect().call::<Vec<String>>("KEYS *").unwrap(), ["only"]);
    target.wait_until_healthy();
}

#[test]
fn a_restore_that_is_replaced_before_its_last_step_does_not_report_success() {
    let source = Cluster::up("--shards 1 --workers 1");
    let empty = back_up(&source, "empty", "1GiB");
    source.connect().call::<()>("SET only one").unwrap();
    let other = back_up(&source, "other", "1GiB");

    // An empty backup has no commit to wait for, so only the last step follows its progress.
    let target = Cluster::up("--shards 1 --workers 1");
    let config = tidemark_node::up::open(&target.dir()).unwrap();
    let overtake = |_, _| succeed(&target, "restore", &other);
    let backup = tidemark_node::backup::Source::backup(&empty).unwrap();
    let refusal = tidemark_node::backup::restore(&config, &backup, overtake).unwrap_err();
    assert!(refusal.to_string().contains("another restore"), "{refusal}");
    assert_eq!(target.connect().call::<Vec<String>>("KEYS *").unwrap(), ["only"]);
}

#[test]
fn a_cluster_that_a_restore_has_closed_still_names_a_full_disk() {
    let source = Cluster::up("--shards 1 --workers 1");
    let empty = back_up(&source, "empty", "1GiB");
    let mut target = Cluster::stopped();
    let Some(disk) = SmallDisk::mount(target.dir().join("node-0")) else { return };
    target.start("--shards 1 --workers 1 --lease-ms 5000");
    let config = tidemark_node::up::open(&target.dir()).unwrap();
    let fill = |_, _| {
        disk.fill();
        eventually("both problems", || {
            let problems = target.status().0["problems"].to_string();
            problems.contains("until a restore finishes") && problems.contains("serving only reads")
        });
        disk.empty();
    };
    let backup = tidemark_node::backup::Source::backup(&empty).unwrap();
    tidemark_node::backup::restore(&config, &backup, fill).unwrap();
}

#[test]
fn no_shard_shifts_between_the_attempts_of_a_backup() {
    let cluster = Cluster::up("--shards 4 --workers 2 --balance-above 100 --lease-ms 3000");
    let mut client = cluster.connect();
    for shard in 0..4 {
        client.call::<u64>(&format!("SETRANGE {} 300000 x", key_on(shard, 4))).unwrap();
        client.call::<u64>(&format!("SETRANGE {{{}}}2 300000 x", key_on(shard, 4))).unwrap();
    }
    let dir = cluster.scratch().join("backup");
    let backup = spawn(&cluster, "backup --rate 1KiB", &dir);
    wait_until_under_way(&dir);
    let leader = Admin::new(&tidemark_node::up::open(&cluster.dir()).unwrap());
    let mut heard_at = Instant::now();
    eventually("the leader to hear of the backup", || {
        heard_at = Instant::now();
        let shards = leader.status().into_iter().flat_map(|status| status.shards);
        shards.filter_map(|shard| shard.state).any(|state| state.is_tapped)
    });
    signal(backup.pid(), Signal::KILL);
    eventually("a shard to shift", || {
        for shard in [0, 1].repeat(50) {
            client.call::<u64>(&format!("STRLEN {}", key_on(shard, 4))).unwrap();
        }
        let status = cluster.status();
        let mut workers = status.processes().iter().filter(|process| process["role"] == "worker");
        workers.any(|worker| worker["shards"].as_array().unwrap().len() == 3)
    });
    assert!(heard_at.elapsed().as_secs() >= 4, "a second attempt would have been interrupted");
}

#[test]
fn no_shard_shifts_under_a_backup_however_uneven_the_traffic_becomes() {
    let cluster = Cluster::up("--shards 4 --workers 2 --balance-above 100");
    let mut client = cluster.connect();
    // A key of the same size on each shard, so that there is no reason to shift as yet.
    for shard in 0..4 {
        client.call::<u64>(&format!("SETRANGE {} 300000 x", key_on(shard, 4))).unwrap();
        client.call::<u64>(&format!("SETRANGE {{{}}}2 300000 x", key_on(shard, 4))).unwrap();
    }
    let dir = cluster.scratch().join("backup");
    let mut backup = spawn(&cluster, "backup --rate 200KiB", &dir);
    wait_until_under_way(&dir);
    let mut load = || {
        for shard in [0, 1].repeat(50) {
            client.call::<u64>(&format!("STRLEN {}", key_on(shard, 4))).unwrap();
        }
    };
    eventually("the backup to end", || {
        load();
        dir.join("manifest.json").exists()
    });
    assert!(backup.wait_for_exit().success());
    assert!(!backup.output().contains("starting the backup again"), "{}", backup.output());
    eventually("a shard to shift, now that it may", || {
        load();
        let status = cluster.status();
        let mut workers = status.processes().iter().filter(|process| process["role"] == "worker");
        workers.any(|worker| worker["shards"].as_array().unwrap().len() == 3)
    });
}

#[test]
fn a_backup_ends_although_the_writes_outrun_its_rate() {
    let cluster = Cluster::up("--shards 2 --workers 2");
    add_ballast(&cluster);
    let dir = cluster.scratch().join("backup");
    // At this rate the ballast alone would take a day.
    let mut backup = spawn(&cluster, "backup --rate 10B", &dir);
    wait_until_under_way(&dir);
    let (mut client, element) = (cluster.connect(), "x".repeat(100_000));
    eventually("the backup to end", || {
        let keys = [key_on(0, 2), key_on(1, 2)];
        for key in keys.iter().cycle().take(10) {
            client.call::<()>(&format!("RPUSH {key} {element}")).unwrap();
            client.call::<()>(&format!("LTRIM {key} -10 -1")).unwrap();
        }
        dir.join("manifest.json").exists()
    });
    assert!(backup.wait_for_exit().success());
    succeed(&cluster, "restore --check", &dir);
}

/// Holds a call to the default timeout, in the cluster's processor time, which a busy machine does not stretch.
#[track_caller]
fn within_the_default_timeout<T>(cluster: &Cluster, call: impl FnOnce() -> RedisResult<T>) -> T {
    let pids = cluster.status().pids("");
    let used_ms = || -> u64 {
        let stats = pids.iter().map(|pid| fs::read_to_string(format!("/proc/{pid}/stat")).unwrap());
        stats.map(|stat| 10 * (stat_field(&stat, 14) + stat_field(&stat, 15))).sum()
    };
    let (before, reply) = (used_ms(), call().unwrap());
    let took_ms = used_ms() - before;
    assert!(took_ms < 3000, "it took {took_ms} ms of processor time");
    reply
}

#[test]
fn a_key_that_no_one_command_could_write_comes_back_and_survives_a_crash() {
    let source = Cluster::up("--shards 2 --workers 1 --op-timeout-ms 30000");
    let (name, element) = (format!("{{k}}{}", "n".repeat(2 << 20)), "x".repeat(63 << 20));
    let far_off = i64::MAX - 1;
    let mut client = source.connect();
    within_the_default_timeout(&source, || client.call::<()>(&format!("RPUSH {{k}} {element}")));
    within_the_default_timeout(&source, || client.call::<()>(&format!("RENAME {{k}} {name}")));
    within_the_default_timeout(&source, || {
        client.call::<()>(&format!("PEXPIREAT {name} {far_off}"))
    });
    client.commit();
    let backup = back_up(&source, "backup", "1GiB");

    let flags = "--shards 3 --workers 1 --op-timeout-ms 30000";
    let mut target = Cluster::up(flags);
    succeed(&target, "restore", &backup);
    target.crash();
    target.start(flags);
    let mut client = target.connect();
    let read = || client.call::<Vec<String>>(&format!("LRANGE {name} 0 -1"));
    assert!(within_the_default_timeout(&target, read) == [element]);
    assert_eq!(client.call::<i64>(&format!("PEXPIRETIME {name}")).unwrap(), far_off);
}

#[test]
fn a_restore_may_pass_the_memory_limit_a_little_but_not_by_far() {
    let source = Cluster::up("--shards 2 --workers 1");
    add_ballast(&source);
    let small = back_up(&source, "small", "1GiB");
    for key in 0..20 {
        source.connect().call::<()>(&format!("SETRANGE {key} {} x", 8 << 20)).unwrap();
    }
    let large = back_up(&source, "large", "1GiB");

    let target = Cluster::up("--shards 2 --workers 1 --max-memory 512KiB");
    assert!(spawn(&target, "restore", &large).refusal().contains("memory limit"));
    succeed(&target, "restore", &small);
    assert_eq!(target.connect().call::<u64>("DBSIZE").unwrap(), 2000);
    assert_eq!(target.connect().call::<()>("SET one more").unwrap_err().code(), Some("OOM"));
}

/// Chains that move an item and its price between players at random, many of which are refused.
/// Half of the traders name theirs, and list those that run.
fn trade_in_chains(client: &mut Client, trader: usize, round: usize) -> RedisResult<()> {
    let (buyer, seller) = ((trader * 7 + round) % ACCOUNTS, (trader + round * 5) % ACCOUNTS);
    let mut pipe = redis::pipe();
    pipe.cmd("CHAIN");
    if trader.is_multiple_of(2) {
        pipe.arg(("ONCE", format!("order:{trader}:{round}"), 3600));
    }
    pipe.arg((3, "DEBIT", format!("gold:{buyer}"), 1));
    pipe.arg((3, "DEBIT", format!("items:{seller}"), 1 + round % 3));
    pipe.arg((3, "INCRBY", format!("gold:{seller}"), 1));
    pipe.arg((3, "INCRBY", format!("items:{buyer}"), 1 + round % 3));
    pipe.arg((3, "INCRBY", format!("bought:{buyer}"), 1));
    pipe.arg((3, "INCRBY", format!("sold:{seller}"), 1));
    if trader.is_multiple_of(2) {
        pipe.arg((3, "SADD", "orders", format!("order:{trader}:{round}")));
    }
    let is_refusal = |error: &redis::RedisError| error.to_string().contains("INSUFFICIENT");
    pipe.exec(&mut client.0).or_else(|error| if is_refusal(&error) { Ok(()) } else { Err(error) })
}

#[test]
fn every_chain_in_a_backup_is_whole_or_paid_back_on_any_number_of_shards() {
    let source =
        Cluster::up("--shards 8 --nodes 3 --workers 3 --checkpoint-ms 10 --op-timeout-ms 30000");
    let (mut client, is_over) = (source.connect(), Arc::new(AtomicBool::new(false)));
    for account in 0..ACCOUNTS {
        client.call::<()>(&format!("SET gold:{account} 20")).unwrap();
        client.call::<()>(&format!("SET items:{account} 5")).unwrap();
    }
    client.commit();
    let start = |trader| {
        let (mut client, is_over) = (source.connect(), is_over.clone());
        thread::spawn(move || {
            let mut rounds = (0..).take_while(|_| !is_over.load(Relaxed));
            rounds.try_for_each(|round| trade_in_chains(&mut client, trader, round))
        })
    };
    let trades = Trades { threads: (0..64).map(start).collect(), is_over };

    let (target, mut unfinished) = (Cluster::up("--shards 5 --workers 2"), 0);
    for attempt in 0..100 {
        let backup = back_up(&source, &format!("b{attempt}"), "1GiB");
        let mut restore = spawn(&target, "restore", &backup);
        assert!(restore.wait_for_exit().success());
        let mut client = target.connect();
        let mut total = |name| -> u64 {
            let mut get = |n| client.call::<Option<u64>>(&format!("GET {name}:{n}")).unwrap();
            (0..ACCOUNTS).filter_map(&mut get).sum()
        };
        assert_eq!([total("gold"), total("items")], [20, 5].map(|each| each * ACCOUNTS as u64));
        assert_eq!(total("bought"), total("sold"));
        let mut names: BTreeSet<String> = client.call("KEYS order:*").unwrap();
        names.retain(|name| client.call::<String>(&format!("GET {name}")).unwrap().contains("\n="));
        assert_eq!(names, client.call("SMEMBERS orders").unwrap());
        client.call::<()>("FLUSHALL").unwrap();
        unfinished += u32::from(restore.output().contains("unfinished chains"));
        if unfinished == 2 {
            return trades.finish().unwrap();
        }
    }
    panic!("too few backups caught a chain part way");
}

#[test]
fn a_backup_goes_to_s3_and_comes_back_and_a_refusal_shows_no_credentials() {
    let Some(minio) = Minio::start() else { return };
    let [mut source, mut target] = ["--shards 3", "--shards 2"].map(Cluster::up);
    (source.variables, target.variables) = (minio.variables(), minio.variables());
    let (url, large) = (PathBuf::from(format!("{}/monday", Minio::URL)), "x".repeat(20 << 20));
    // It is sent and fetched in two parts.
    redis::cmd("SET").arg("large").arg(&large).exec(&mut source.connect().0).unwrap();
    let trades = Trades::start(&source);
    assert!(spawn(&target, "restore", &url).refusal().contains("holds no backup"));
    succeed(&source, "backup --rate 1GiB", &url);
    trades.finish().unwrap();
    assert!(spawn(&source, "backup", &url).refusal().contains("s3://game/monday/ is not empty"));
    succeed(&target, "restore", &url);
    assert!(audit(&target) >= 1);
    assert!(target.connect().call::<String>("GET large").unwrap() == large);

    let refusal = spawn(&target, "restore", "s3://id:a-secret@game".as_ref()).refusal();
    assert!(refusal.contains("AWS_ACCESS_KEY_ID") && !refusal.contains("a-secret"), "{refusal}");
    target.variables.push(("AWS_SECRET_ACCESS_KEY", "a-wrong-secret".into()));
    target.variables.push(("TIDEMARK_LOG", "trace".into()));
    let refusal = spawn(&target, "restore", &url).refusal();
    assert!(refusal.contains("SignatureDoesNotMatch"), "{refusal}");
    assert!(!refusal.contains("a-wrong-secret") && !refusal.contains(Minio::KEY_ID), "{refusal}");
}
