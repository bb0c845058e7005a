//! `tidemark import`, from real Redis servers.

mod common;

use std::collections::HashMap;
use std::process::Command;

use common::*;
use redis::Value;

const FLAGS: &str = "--shards 4 --workers 2 --op-timeout-ms 50000";

struct Redis {
    _process: Running,
    address: String,
}

impl Redis {
    /// On one of the ports of `place`, which stays stopped.
    fn start(place: &Cluster, index: u16, flags: &str) -> Option<Redis> {
        Redis::start_program("redis-server", place, index, flags)
    }

    fn start_program(program: &str, place: &Cluster, index: u16, flags: &str) -> Option<Redis> {
        if Command::new(program).arg("--version").output().is_err() {
            skip(&format!("it needs {program} on the PATH"));
            return None;
        }
        let (port, mut command) = (place.ports.first + 2 * index, Command::new(program));
        command.current_dir(place.scratch()).args(["--save", "", "--port", &port.to_string()]);
        command.args(["--bind", "127.0.0.1", "--cluster-port", &(port + 1).to_string()]);
        command.args(["--cluster-config-file", &format!("{index}.conf")]);
        command.args(flags.split_whitespace());
        let redis =
            Redis { _process: Running::spawn(command), address: format!("127.0.0.1:{port}") };
        eventually("Redis", || std::net::TcpStream::connect(&redis.address).is_ok());
        Some(redis)
    }
}

fn import(cluster: &Cluster, words: &str) -> (bool, String) {
    let mut running = Running::spawn(cluster.command(&format!("import {words}")));
    (running.wait_for_exit().success(), running.output())
}

fn options(redis: &Redis, cluster: &Cluster) -> tidemark_import::Options {
    tidemark_import::Options {
        source_certificate: None,
        source: format!("redis://{}", redis.address).parse().unwrap(),
        target: format!("redis://127.0.0.1:{}", cluster.ports.first + 5).parse().unwrap(),
        database: 0,
        may_overwrite: false,
        unrelated: Vec::new(),
        max_passes: 4,
    }
}

/// It has one function, which returns its own name.
fn load_library(client: &mut Client, library: &str, function: &str) {
    let code = format!(
        "#!lua name={library}\nredis.register_function('{function}', function() return '{function}' end)"
    );
    redis::cmd("FUNCTION").arg(&["LOAD", "REPLACE", &code]).exec(&mut client.0).unwrap();
}

fn fast_port(cluster: &Cluster) -> Client {
    Client::connect(&format!("127.0.0.1:{}", cluster.ports.first + 4))
}

fn run_all(client: &mut Client, commands: &str) {
    commands.split(';').for_each(|command| drop(client.call::<Value>(command.trim()).unwrap()));
}

#[test]
fn every_type_arrives_with_its_deadline_and_in_its_database() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let mut source = Client::connect(&redis.address);
    let numbers =
        |step: usize| (0..2500 * step).map(|n| n.to_string()).collect::<Vec<_>>().join(" ");
    run_all(
        &mut source,
        &format!(
            "SET text hello; PEXPIREAT text 32503680000123; SETBIT bits 100 1; \
             RPUSH list {0}; SADD set {0}; HSET hash {1}; ZADD board {1} 0.1 tenth -inf last; \
             PFADD visitors {0}; GEOADD map 13.36 38.11 palermo; \
             XADD jobs 1-1 a 1; XADD jobs 2-1 b 2; XADD jobs 3-1 c 3; XADD jobs 4-1 d 4; \
             XGROUP CREATE jobs crew 0; XREADGROUP GROUP crew ann COUNT 3 STREAMS jobs >; \
             XDEL jobs 2-1 4-1; XGROUP CREATE idle crew $ MKSTREAM; \
             SELECT 3; SET text three; SELECT 0",
            numbers(1),
            numbers(2)
        ),
    );
    let cluster = Cluster::up(FLAGS);
    let (is_ok, output) = import(&cluster, &redis.address);
    assert!(is_ok && output.contains("imported 11 keys"), "{output}");

    let mut target = fast_port(&cluster);
    let questions = "GET text; PEXPIRETIME text; BITPOS bits 1; LRANGE list 0 -1; SCARD set; \
        HMGET hash 0 4998; HLEN hash; ZRANGE board 0 -1; ZSCORE board last; PFCOUNT visitors; \
        GEOHASH map palermo; XRANGE jobs - +; XPENDING jobs crew; XINFO GROUPS jobs; \
        XINFO GROUPS idle; XADD jobs 4-* e 5; SELECT 3; GET text; DBSIZE";
    for question in questions.split(';').map(str::trim) {
        assert_eq!(target.call::<Value>(question), source.call(question), "{question}");
    }
}

#[test]
fn a_hashs_fields_keep_their_deadlines() {
    // Debian's Redis has no such deadlines, and `.ci/run` installs Valkey only where it can.
    if Command::new("valkey-server").arg("--version").output().is_err() {
        return skip_even_in_ci("it needs valkey-server on the PATH");
    }
    let place = Cluster::stopped();
    let Some(valkey) = Redis::start_program("valkey-server", &place, 0, "") else { return };
    let commands = "HSET hash a 1 b 2; HPEXPIREAT hash 32503680000123 FIELDS 1 b";
    run_all(&mut Client::connect(&valkey.address), commands);
    let cluster = Cluster::up(FLAGS);
    let (is_ok, output) = import(&cluster, &valkey.address);
    assert!(is_ok, "{output}");
    let deadlines = fast_port(&cluster).call("HPEXPIRETIME hash FIELDS 2 a b");
    assert_eq!(deadlines, Ok([-1, 32503680000123i64]));
    let (is_ok, output) = import(&cluster, &format!("{} --overwrite", cluster.gateway(0)));
    assert!(!is_ok && output.contains("the source is a Tidemark cluster"), "{output}");
}

#[test]
fn a_cluster_with_keys_is_changed_only_when_told_and_then_catches_up() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let mut source = Client::connect(&redis.address);
    run_all(&mut source, "SET kept 1; SET deleted 1; SADD changed a b");
    let cluster = Cluster::up(FLAGS);
    assert!(import(&cluster, &format!("{} --database 1", redis.address)).0);

    run_all(&mut source, "DEL deleted; SREM changed a");
    let (is_ok, output) = import(&cluster, &format!("{} --database 1", redis.address));
    assert!(!is_ok && output.contains("--overwrite"), "{output}");
    assert!(import(&cluster, &format!("{} --database 1 --overwrite", redis.address)).0);
    let mut target = fast_port(&cluster);
    assert_eq!(target.call("DBSIZE"), Ok(0));
    run_all(&mut target, "SELECT 1");
    assert_eq!(target.call("EXISTS kept deleted"), Ok(1));
    assert_eq!(target.call("SMEMBERS changed"), Ok(vec!["b".to_owned()]));
}

#[test]
fn a_database_that_the_source_has_emptied_is_neither_called_verified_nor_deleted() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let mut source = Client::connect(&redis.address);
    run_all(&mut source, "SET kept 1; SELECT 3; RPUSH jobs pay-ann");
    let cluster = Cluster::up(FLAGS);
    assert!(import(&cluster, &redis.address).0);

    run_all(&mut source, "LPOP jobs");
    let catch_up = |flags| import(&cluster, &format!("{} --overwrite {flags}", redis.address));
    let (is_ok, output) = catch_up("");
    assert!(!is_ok && output.contains("database 3: it is empty at the source"), "{output}");
    assert!(catch_up("--unrelated 3").0 && !catch_up("--unrelated 3 --unrelated 0").0);
    let mut target = fast_port(&cluster);
    run_all(&mut target, "SELECT 3");
    assert_eq!(target.call("DEL jobs"), Ok(1));
    assert!(catch_up("").0);
}

#[test]
fn a_database_that_appears_during_an_import_overwrites_nothing() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let cluster = Cluster::up(FLAGS);
    let (mut source, mut target) = (Client::connect(&redis.address), fast_port(&cluster));
    run_all(&mut source, "SET first 1; SELECT 3");
    run_all(&mut target, "SELECT 3; SET precious 1");
    let options = options(&redis, &cluster);
    let outcome = tidemark_import::import(&options, |_| run_all(&mut source, "SET late 1"));
    assert_eq!(target.call("GET precious"), Ok(1));
    assert!(outcome.is_err_and(|error| error.to_string().contains("--overwrite")));
}

#[test]
fn values_that_no_one_command_or_reply_could_carry_are_copied_and_verified() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let (mut source, element) = (Client::connect(&redis.address), "x".repeat(22 << 20));
    source.call::<()>(&format!("SETRANGE string {} x", (64 << 20) - 1)).unwrap();
    for n in 0..6 {
        let commands = format!("RPUSH list {element}; HSET hash {n} {element}");
        run_all(&mut source, &format!("{commands}; XADD stream * field {element}"));
    }
    let cluster = Cluster::up(FLAGS);
    let (is_ok, output) = import(&cluster, &redis.address);
    assert!(is_ok && output.contains("imported 4 keys"), "{output}");
    let lengths = ["STRLEN string", "LLEN list", "HLEN hash", "XLEN stream"];
    assert_eq!(lengths.map(|it| fast_port(&cluster).call::<u64>(it).unwrap()), [64 << 20, 6, 6, 6]);
}

#[test]
fn many_large_values_are_not_asked_of_the_source_at_once() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let mut source = Client::connect(&redis.address);
    (0..24).for_each(|n| source.call(&format!("SETRANGE {n} 4000000 x")).unwrap());
    // Redis closes a connection whose unread replies pass this limit.
    let limit = ["SET", "client-output-buffer-limit", "normal 48mb 0 0"];
    redis::cmd("CONFIG").arg(&limit).exec(&mut source.0).unwrap();
    let (is_ok, output) = import(&Cluster::up(FLAGS), &redis.address);
    assert!(is_ok && output.contains("imported 24 keys"), "{output}");
}

#[test]
fn what_cannot_be_copied_is_named_and_the_rest_arrives() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "--databases 32") else { return };
    let commands = "SET small 1; SETRANGE huge 70000000 x; SELECT 20; SET far 1";
    run_all(&mut Client::connect(&redis.address), commands);
    let cluster = Cluster::up(FLAGS);
    let (is_ok, output) = import(&cluster, &redis.address);
    assert!(!is_ok && output.contains("not copied: database 20"), "{output}");
    assert!(output.contains("not copied: \"huge\" in database 0"), "{output}");
    assert_eq!(fast_port(&cluster).call("KEYS *"), Ok(vec!["small".to_owned()]));
}

fn two_masters(place: &Cluster) -> Option<(Vec<Redis>, Vec<Client>)> {
    let start = |index| Redis::start(place, index, "--cluster-enabled yes");
    let masters = (0..2).map(start).collect::<Option<Vec<_>>>()?;
    let mut clients: Vec<_> = masters.iter().map(|it| Client::connect(&it.address)).collect();
    run_all(&mut clients[0], "CLUSTER ADDSLOTSRANGE 0 8000");
    let (port, bus) = (place.ports.first, place.ports.first + 1);
    let join = format!("CLUSTER ADDSLOTSRANGE 8001 16383; CLUSTER MEET 127.0.0.1 {port} {bus}");
    run_all(&mut clients[1], &join);
    for client in &mut clients {
        eventually("the cluster", || {
            client.call::<String>("CLUSTER INFO").unwrap().contains(":ok")
        });
    }
    Some((masters, clients))
}

#[test]
fn every_master_of_a_redis_cluster_is_copied() {
    let place = Cluster::stopped();
    let Some((masters, mut clients)) = two_masters(&place) else { return };
    for key in 0..3000 {
        assert!(clients.iter_mut().any(|it| it.call::<()>(&format!("SET k{key} {key}")).is_ok()));
    }
    let cluster = Cluster::up(FLAGS);
    let (is_ok, output) = import(&cluster, &masters[1].address);
    assert!(is_ok, "{output}");
    assert_eq!(fast_port(&cluster).call("DBSIZE"), Ok(3000));
    assert_eq!(fast_port(&cluster).call("MGET k0 k1 k2999"), Ok([0, 1, 2999]));
}

#[test]
fn a_cluster_is_refused_unless_every_slot_has_a_known_master() {
    let place = Cluster::stopped();
    let flags = "--cluster-enabled yes --cluster-require-full-coverage no";
    let Some(redis) = Redis::start(&place, 0, flags) else { return };
    let cluster = Cluster::up(FLAGS);
    let (is_ok, output) = import(&cluster, &redis.address);
    assert!(!is_ok && output.contains("knows of no slots"), "{output}");
    run_all(&mut Client::connect(&redis.address), "CLUSTER ADDSLOTSRANGE 0 8000");
    let (is_ok, output) = import(&cluster, &redis.address);
    assert!(!is_ok && output.contains("knows no master of slot 8001"), "{output}");
}

#[test]
fn a_url_that_names_a_database_is_refused_and_nothing_is_deleted() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let cluster = Cluster::up(FLAGS);
    run_all(&mut Client::connect(&redis.address), "SET job 1");
    run_all(&mut fast_port(&cluster), "SET gold 100");
    let (from, to) = (&redis.address, format!("redis://127.0.0.1:{}", cluster.ports.first + 5));
    for urls in [format!("{from} --to {to}/5"), format!("{from}/5 --to {to}")] {
        let mut running = Running::spawn(tidemark(format!("import {urls} --overwrite").split(' ')));
        assert!(!running.wait_for_exit().success());
        assert!(running.output().contains("names database 5"), "{}", running.output());
        assert_eq!(fast_port(&cluster).call("KEYS *"), Ok(vec!["gold".to_owned()]));
    }
}

#[test]
fn a_library_is_replaced_only_when_told() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let cluster = Cluster::up(FLAGS);
    let mut target = fast_port(&cluster);
    load_library(&mut target, "mylib", "trade");
    load_library(&mut Client::connect(&redis.address), "mylib", "chat");
    let (is_ok, output) = import(&cluster, &redis.address);
    assert!(!is_ok && output.contains("another library named mylib"), "{output}");
    assert_eq!(target.call("FCALL trade 1 key"), Ok("trade".to_owned()));
    assert!(import(&cluster, &format!("{} --overwrite", redis.address)).0);
    assert_eq!(target.call("FCALL chat 1 key"), Ok("chat".to_owned()));
}

#[test]
fn every_masters_libraries_are_copied_unless_they_disagree() {
    let place = Cluster::stopped();
    let Some((masters, mut clients)) = two_masters(&place) else { return };
    for (client, name) in clients.iter_mut().zip(["first", "second"]) {
        load_library(client, name, name);
        load_library(client, "disputed", &format!("{name}_version"));
    }
    let cluster = Cluster::up(FLAGS);
    let (is_ok, output) = import(&cluster, &masters[0].address);
    assert!(!is_ok && output.contains("not copied: library disputed"), "{output}");
    for name in ["first", "second"] {
        assert_eq!(fast_port(&cluster).call(&format!("FCALL {name} 1 key")), Ok(name.to_owned()));
    }
}

#[test]
fn a_key_that_the_source_will_not_be_asked_about_is_neither_verified_nor_deleted() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let (mut source, cluster) = (Client::connect(&redis.address), Cluster::up(FLAGS));
    run_all(&mut source, "SET kept 1; SET sold 1");
    assert!(import(&cluster, &redis.address).0);
    run_all(&mut source, "DEL sold; ACL SETUSER default -exists");
    let (is_ok, output) = import(&cluster, &format!("{} --overwrite", redis.address));
    assert!(!is_ok && output.contains("\"sold\" in database 0: NOPERM"), "{output}");
    assert_eq!(fast_port(&cluster).call("DBSIZE"), Ok(2));
}

#[test]
fn a_streams_idle_times_and_counters_catch_up() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let (mut source, cluster) = (Client::connect(&redis.address), Cluster::up(FLAGS));
    for key in ["renewed", "counted"] {
        let commands = format!(
            "XADD {key} 1-1 a 1; XADD {key} 2-1 b 2; XGROUP CREATE {key} crew 0; \
             XREADGROUP GROUP crew ann STREAMS {key} >; XTRIM {key} MAXLEN 1; \
             XCLAIM {key} crew ann 0 2-1 IDLE 7200000 JUSTID"
        );
        run_all(&mut source, &commands);
    }
    assert!(import(&cluster, &redis.address).0);
    run_all(&mut source, "XCLAIM renewed crew ann 0 2-1 JUSTID; XSETID counted 2-1 ENTRIESADDED 9");
    let (is_ok, output) = import(&cluster, &format!("{} --overwrite", redis.address));
    assert!(is_ok, "{output}");

    let mut target = fast_port(&cluster);
    let idle = ["renewed", "counted"].map(|key| {
        target.call::<Vec<Value>>(&format!("XPENDING {key} crew IDLE 3600000 2 + 9")).unwrap().len()
    });
    assert_eq!(idle, [0, 1]);
    let info: HashMap<String, Value> = target.call("XINFO STREAM counted").unwrap();
    assert_eq!(info["entries-added"], Value::Int(9));
    assert_eq!(info["max-deleted-entry-id"], Value::BulkString(b"0-0".into()));
}

#[test]
fn keys_that_expire_during_a_pass_do_not_keep_it_from_verifying() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let (mut source, cluster) = (Client::connect(&redis.address), Cluster::up(FLAGS));
    let fill = "for i = 1, 30000 do redis.call('SET', i, i, 'PX', i) end";
    redis::cmd("EVAL").arg(fill).arg(0).exec(&mut source.0).unwrap();
    let (is_ok, output) = import(&cluster, &format!("{} --passes 2", redis.address));
    assert!(is_ok, "{output}");
}

#[test]
fn a_source_that_closes_its_connection_is_read_on_unless_it_has_restarted() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let (mut source, cluster) = (Client::connect(&redis.address), Cluster::up(FLAGS));
    let fill = "redis.call('SELECT', 3) for i = 1, 2500 do redis.call('SET', i, i) end";
    redis::cmd("EVAL").arg(fill).arg(0).exec(&mut source.0).unwrap();
    let options = tidemark_import::Options { may_overwrite: true, ..options(&redis, &cluster) };
    let close = |_: &_| run_all(&mut source, "CLIENT KILL TYPE normal");
    let last = tidemark_import::import(&options, close).unwrap();
    assert_eq!((last.seen_keys, last.changed, last.failures.len()), (2500, 0, 0));

    let mut running = Some(redis);
    let restart = |_: &_| {
        drop(running.take());
        running = Redis::start(&place, 0, "");
    };
    let outcome = tidemark_import::import(&options, restart);
    assert!(outcome.is_err_and(|error| error.to_string().contains("has restarted")));
    let mut target = fast_port(&cluster);
    run_all(&mut target, "SELECT 3");
    assert_eq!(target.call("DBSIZE"), Ok(2500));
}

#[test]
fn a_source_that_is_made_an_empty_servers_replica_stops_the_import() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let _empty = Redis::start(&place, 1, "--repl-diskless-sync-delay 0");
    let (mut source, cluster) = (Client::connect(&redis.address), Cluster::up(FLAGS));
    let fill = "for i = 1, 2500 do redis.call('SET', i, i) end";
    redis::cmd("EVAL").arg(fill).arg(0).exec(&mut source.0).unwrap();
    let options = tidemark_import::Options { may_overwrite: true, ..options(&redis, &cluster) };
    tidemark_import::import(&options, |_| {}).unwrap();

    run_all(&mut source, "APPEND 1 changed");
    let follow = |_: &_| {
        run_all(&mut source, &format!("REPLICAOF 127.0.0.1 {}", place.ports.first + 2));
        eventually("it to be emptied", || source.call("DBSIZE") == Ok(0));
    };
    let outcome = tidemark_import::import(&options, follow);
    assert!(outcome.is_err_and(|error| error.to_string().contains("may have lost keys")));
    assert_eq!(fast_port(&cluster).call("DBSIZE"), Ok(2500));
}

#[test]
fn what_others_write_during_an_import_is_kept_and_named() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let cluster = Cluster::up(FLAGS);
    let (mut source, mut target) = (Client::connect(&redis.address), fast_port(&cluster));
    run_all(&mut source, "MSET shared 1 changed 1 deleted 1");
    let meddle = |pass: &tidemark_import::Pass| {
        if pass.number == 1 {
            run_all(&mut target, "SET gold 100; SET shared 100");
            run_all(&mut source, "SET changed 2; DEL deleted");
        }
    };
    let last = tidemark_import::import(&options(&redis, &cluster), meddle).unwrap();
    assert!(last.failures.keys().eq(["\"gold\" in database 0", "\"shared\" in database 0"]));
    let values = target.call("MGET gold shared changed deleted");
    assert_eq!(values, Ok([Some(100), Some(100), Some(2), None]));
}

#[test]
fn an_import_goes_through_another_gateway_while_the_first_node_is_down() {
    let (place, fleet) = (Cluster::stopped(), Fleet(Cluster::stopped()));
    let Some((redis, etcd)) = Redis::start(&place, 0, "").zip(Etcd::start()) else { return };
    run_all(&mut Client::connect(&redis.address), "SET gold 100");
    fleet.configure(&format!("etcd = {:?}", etcd.urls), 3);
    fleet.edit("[tuning]", "[tuning]\nop_timeout_ms = 50000");
    let mut nodes = fleet.start(3);
    nodes[0].stop();
    let import = || fleet.command(&format!("import {} --overwrite", redis.address)).output();
    eventually("an import", || import().unwrap().status.success());
}

#[test]
fn what_others_remove_during_an_import_stays_away_and_is_named() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let cluster = Cluster::up(FLAGS);
    let mut target = fast_port(&cluster);
    run_all(&mut Client::connect(&redis.address), "RPUSH jobs pay; SET voucher 100 EX 9000");
    let take = |pass: &tidemark_import::Pass| {
        if pass.number == 1 {
            run_all(&mut target, "LPOP jobs; GETDEL voucher");
        }
    };
    let last = tidemark_import::import(&options(&redis, &cluster), take).unwrap();
    assert_eq!((target.call("DBSIZE"), last.failures.len()), (Ok(0), 2));
}

#[test]
fn a_write_between_the_reading_and_the_writing_of_a_batch_is_kept() {
    let place = Cluster::stopped();
    let Some(redis) = Redis::start(&place, 0, "") else { return };
    let mut source = Client::connect(&redis.address);
    let fill = "for i = 1, 300 do redis.call('HSET', i, 'pass', ARGV[1], 'x', ('x'):rep(8000)) end";
    // The first pass makes the keys, and the second replaces them.
    for number in [1, 2] {
        let cluster = Cluster::up(FLAGS);
        redis::cmd("EVAL").arg(fill).arg(0).arg(1).exec(&mut source.0).unwrap();
        let (_, keys): (u64, Vec<String>) = source.call("SCAN 0 COUNT 1000").unwrap();
        let (mut target, options) = (fast_port(&cluster), options(&redis, &cluster));
        let change =
            |_: &_| redis::cmd("EVAL").arg(fill).arg(0).arg(2).exec(&mut source.0).unwrap();
        std::thread::scope(|scope| {
            let run = scope.spawn(|| tidemark_import::import(&options, change).unwrap());
            let ask = format!("HGET {} pass", keys[0]);
            while !run.is_finished() && target.call::<Option<u8>>(&ask).unwrap() < Some(number) {}
            run_all(&mut target, &format!("HSET {} gold 100", keys[299]));
        });
        assert_eq!(target.call(&format!("HGET {} gold", keys[299])), Ok(Some(100)), "{number}");
    }
}

#[test]
fn a_field_that_expires_is_not_taken_for_another_writers_work() {
    if Command::new("valkey-server").arg("--version").output().is_err() {
        return skip_even_in_ci("it needs valkey-server on the PATH");
    }
    let place = Cluster::stopped();
    let Some(valkey) = Redis::start_program("valkey-server", &place, 0, "") else { return };
    let (mut source, cluster) = (Client::connect(&valkey.address), Cluster::up(FLAGS));
    run_all(&mut source, "HSET player gold 1 boost 1; HPEXPIRE player 4000 FIELDS 1 boost");
    let play = |_: &_| {
        eventually("the deadline", || source.call("HEXISTS player boost") == Ok(0));
        run_all(&mut source, "HSET player gold 2");
    };
    let last = tidemark_import::import(&options(&valkey, &cluster), play).unwrap();
    assert_eq!((fast_port(&cluster).call("HGET player gold"), last.failures.len()), (Ok(2), 0));
}
