//! A command that keeps killing its worker.

use std::fs;

use rustix::process::Signal;
use tidemark_gateway::Port;

use crate::common::{Cluster, eventually, is_alive, signal, wait_for};
use crate::raw::{Raw, assert_starts};

/// Whether a worker's note says that it is inside a command.
fn is_in_command(pid: u32) -> bool {
    let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let is_note = |path: &std::path::PathBuf| {
        fs::read_link(path).is_ok_and(|it| it.to_string_lossy().contains("suspects"))
    };
    let note = files.map(|it| it.path()).find(is_note).and_then(|it| fs::read(it).ok());
    note.is_some_and(|bytes| bytes[..8] != [0; 8])
}

/// No command is known to crash a worker, so this does it while one runs. Returns whether one did.
fn crash_in_command(pid: u32) -> bool {
    signal(pid, Signal::STOP);
    let stat = || fs::read_to_string(format!("/proc/{pid}/stat"));
    eventually("a pause", || stat().map_or(true, |it| it.contains(") T ")));
    let is_caught = is_in_command(pid);
    if is_caught {
        signal(pid, Signal::SYS);
    }
    signal(pid, Signal::CONT);
    is_caught
}

#[test]
fn a_command_that_has_killed_two_workers_is_not_run_by_a_third() {
    for on_crash in ["recover", "rollback"] {
        let flags = "--shards 1 --workers 1 --op-timeout-ms 50000 --lease-ms 5000";
        let cluster = Cluster::up(&format!("{flags} --on-crash {on_crash}"));
        let mut client = Raw::on(&cluster, 0, Port::Fast);
        let asking = std::thread::spawn(move || {
            let script = "EVAL_RO repeat(type)(1)until(false) 1 k";
            wait_for("a refusal", || Some(client.call(script)).filter(|it| it.contains("twice")))
        });
        eventually("the command to be refused", || {
            for pid in cluster.status().pids("worker") {
                if is_in_command(pid) && crash_in_command(pid) {
                    eventually("a death", || !is_alive(pid));
                }
            }
            asking.is_finished()
        });
        assert_starts(asking.join().unwrap(), "-ERR this command has crashed");
        assert_eq!(Raw::on(&cluster, 0, Port::Durable).call("EVAL_RO return(1) 1 k"), ":1");
    }
}
