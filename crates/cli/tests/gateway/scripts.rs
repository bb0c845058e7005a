//! Lua scripts and streams, on real processes.

use tidemark_gateway::Port::{Durable, Fast};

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
    for step in ["", "if(s<s)then--[[]]end--[[]]"] {
        let start = "redis.call('set',KEYS[1],1)local--[[]]s=('x'):rep(4e6)";
        let endless = format!("EVAL {start}while(true)do--[[]]{step}end 1 k");
        assert_starts(raw.call(&endless), "-ERR too much work");
        assert_eq!(raw.call("GET k"), "$-1");
    }
    assert_eq!(workers(), before);
}
