//! Lua scripts and streams, on real processes.

use std::time::Duration;

use tidemark_client::{Call, Mode, Options, Reactor};
use tidemark_command::{Sha, encode_command};
use tidemark_dpr::{NodeId, SessionId, ShardId};
use tidemark_gateway::Port::{Durable, Fast, Session};
use tidemark_node::up;
use tidemark_proto::Trust;

use crate::TWO_NODES;
use crate::common::{Cluster, Running, eventually};
use crate::raw::{Raw, assert_starts};

const COUNT: &str = "return(redis.call('incr',KEYS[1]))";
const LIBRARY: &str = "#!lua name=game\nredis.register_function('seven', function() return 7 end)";

#[test]
fn scripts_and_streams_are_on_every_gateway_and_outlive_a_crash_a_restart_and_a_restore() {
    let mut cluster = Cluster::up(TWO_NODES);
    let mut raw = Raw::on(&cluster, 0, Durable);
    let sha = raw.call(&format!("SCRIPT LOAD {COUNT}"));
    redis::cmd("FUNCTION").arg("LOAD").arg(LIBRARY).exec(&mut cluster.connect().0).unwrap();
    raw.call("FLUSHALL; XGROUP CREATE s g 0 MKSTREAM; XADD s 1 a b; XADD s 2 c d");
    assert_eq!(raw.call("XREADGROUP GROUP g ann COUNT 1 STREAMS s >"), "[[s [[1-0 [a b]]]]]");
    let check = |cluster: &Cluster, node, count: u32| {
        let mut raw = Raw::on(cluster, node, Durable);
        for key in ["a", "b", "c", "d"] {
            let both = raw.call(&format!("EVALSHA {sha} 1 {key}; FCALL seven 1 {key}"));
            assert_eq!(both, format!(":{count}; :7"));
        }
        let state = raw.call(&format!("SCRIPT EXISTS {sha} other; DBSIZE; XPENDING s g; XLEN s"));
        assert_eq!(state, "[:1 :0]; :5; [:1 1-0 1-0 [[ann 1]]]; :2");
    };
    check(&cluster, 1, 1);
    let killed = cluster.kill("worker");
    eventually("a new worker", || {
        let status = cluster.status();
        status.is_healthy() && !status.pids_where(|it| it["role"] == "worker").contains(&killed)
    });
    check(&cluster, 0, 2);
    cluster.stop();
    cluster.start("");
    check(&cluster, 1, 3);

    let (backup, other) = (cluster.scratch().join("backup"), Cluster::up("--shards 7 --workers 2"));
    for (cluster, verb) in [(&cluster, "backup"), (&other, "restore")] {
        let mut command = cluster.command(verb);
        command.arg(&backup);
        assert!(Running::spawn(command).wait_for_exit().success());
    }
    check(&other, 0, 4);
}

#[test]
fn a_script_that_never_ends_is_undone_and_costs_no_worker_and_no_rollback() {
    let cluster = Cluster::up("--shards 2 --op-timeout-ms 60000");
    let workers = || cluster.status().pids_where(|it| it["role"] == "worker");
    let (before, mut raw) = (workers(), Raw::on(&cluster, 0, Fast));
    // The second takes few instructions and much time, so only the clock can stop it.
    let join = "local--[[]]t={}for--[[]]n=1,(5e5)do--[[]]t[n]=(0.5)end--[[]]while(t)do--[[]]table.concat(t)end--[[]]";
    for step in ["", "if(s<s)then--[[]]end--[[]]", join] {
        let start = "redis.call('set',KEYS[1],1)local--[[]]s=('x'):rep(4e6)";
        let endless = format!("EVAL {start}while(true)do--[[]]{step}end 1 k");
        assert_starts(raw.call(&endless), "-ERR too much work");
        assert_eq!(raw.call("GET k"), "$-1");
    }
    assert_eq!(workers(), before);
}

#[test]
fn a_script_that_was_only_run_is_found_for_any_key_on_its_connection() {
    let cluster = Cluster::up(TWO_NODES);
    for (port, number) in [(Session, 1), (Fast, 2), (Durable, 3)] {
        let mut raw = Raw::on(&cluster, 0, port);
        for (before, after) in [("", ""), ("MULTI;", ";EXEC")] {
            let script = format!("return({number})--{}", before.len());
            let sha = Sha::of(script.as_bytes());
            let replies = raw.call(&format!("EVAL {script} 1 a;{before} EVALSHA {sha} 1 b{after}"));
            assert!(replies.trim_end_matches(']').ends_with(&format!(":{number}")), "{replies}");
            assert_eq!(raw.call(&format!("SCRIPT EXISTS {sha}; SCRIPT FLUSH")), "[:1]; +OK");
            assert_starts(raw.call(&format!("EVALSHA {sha} 1 a")), "-NOSCRIPT");
        }
    }
}

#[test]
fn a_tokens_script_runs_once_whichever_gateway_its_retry_passes() {
    let cluster = Cluster::up(TWO_NODES);
    let (mut first, mut second) = (Raw::on(&cluster, 0, Fast), Raw::on(&cluster, 1, Fast));
    let sha = first.call(&format!("SCRIPT LOAD {COUNT}"));
    first.call(&format!("EVAL {COUNT} 1 other"));
    let (token, command) = (first.call("SESSION NEW"), format!("EVALSHA {sha} 1 n"));
    assert_eq!(first.with_token("DO", &mut token.clone(), &command), ":1");
    assert_eq!(second.with_token("RETRY", &mut token.clone(), &command), ":1");
    assert_eq!(second.call("GET n"), "1");
}

#[test]
fn at_the_memory_limit_only_the_script_that_adds_is_refused() {
    let cluster = Cluster::up("--shards 1 --workers 1 --max-memory 8MiB --op-timeout-ms 60000");
    let (mut raw, add) = (Raw::to(&cluster, 0), "redis.call('set',KEYS[1],('x'):rep(1e5))");
    raw.call("SET a 1; SET b 1; XGROUP CREATE s g 0 MKSTREAM");
    let mut filler = Raw::on(&cluster, 0, Fast);
    assert!((0..200).any(|n| filler.call(&format!("EVAL {add} 1 k{n}")).starts_with("-OOM")));
    let delete = raw.call("SCRIPT LOAD return(redis.call('del',KEYS[1]))");
    let all = format!("EVALSHA {delete} 1 a; XGROUP DESTROY s g; DEL b; EVAL {add} 1 new");
    assert_starts(raw.call(&all), ":1; :1; :1; -OOM");
}

#[test]
fn a_workers_shards_share_one_heap_for_lua() {
    let cluster = Cluster::up("--shards 2 --workers 1");
    let (mut raw, kib) = (Raw::on(&cluster, 0, Fast), "return(collectgarbage('count')>900)");
    assert_eq!(raw.call(&format!("EVAL {kib} 1 b")), "$-1");
    raw.call(&format!("EVAL return(#'{}') 1 a", "x".repeat(1_000_000)));
    assert_eq!(raw.call(&format!("EVAL {kib} 1 b")), ":1");
}

#[test]
fn a_load_that_has_reached_only_one_shard_reaches_the_others_without_its_gateway() {
    for (first, tag) in [(0, "{b}"), (1, "{a}")] {
        let cluster = Cluster::up(TWO_NODES);
        let mut commands = Vec::new();
        encode_command(&mut commands, &[b"FUNCTION", b"LOAD", LIBRARY.as_bytes()]);

        // This plays a gateway that dies after its first visit.
        let config = up::open(&cluster.dir()).unwrap();
        let (seeds, security) = (config.seeds(NodeId(0)), config.security());
        let options = Options { seeds, source_ip: None, security };
        let mut peer = Reactor::<()>::connecting_as(Trust::Peer, &options).unwrap();
        peer.wait_for_view(Duration::from_secs(60)).unwrap();
        let (now, shard) = (peer.now(), ShardId(first));
        let call =
            Call { shard, commands: &commands, operations: 1, mode: Mode::Native, deadline: None };
        peer.core().submit(now, tidemark_dpr::Session::new(SessionId(1)), call, ());
        let call_on = |tag| Raw::on(&cluster, 0, Durable).call(&format!("FCALL seven 1 {tag}"));
        eventually("the first visit", || {
            peer.turn(Some(Duration::from_millis(10))).unwrap();
            call_on(tag) == ":7"
        });
        eventually("every shard to have it", || ["{a}", "{b}"].map(call_on) == [":7"; 2]);
    }
}
