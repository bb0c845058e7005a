//! `tidemark bench-cut` against the real coordinator. The run itself fails if a version is announced
//! before all that it needs was reported, or never.

use std::process::Command;

use serde_json::Value;

fn bench_cut(flags: &str) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark"));
    let output = command.args(["bench-cut", "--json"]).args(flags.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn every_version_is_announced_and_none_early_under_each_pattern() {
    for deps in ["dense", "sparse", "realms"] {
        let outcome = bench_cut(&format!("--shards 203 --seconds 2 --deps {deps}"));
        let number = |pointer| outcome.pointer(pointer).and_then(Value::as_f64).unwrap();
        assert!(number("/report_to_cut_ms/p99") >= number("/report_to_cut_ms/p50"));
        assert!(number("/coordinator_bytes_in_per_s") > 0.0);
        assert!(number("/coordinator_cores").is_finite());
    }
}

#[test]
fn no_cut_passes_a_stalled_shard() {
    let outcome = bench_cut("--shards 64 --seconds 1 --deps realms --stall 1");
    assert!(outcome["stall"]["resident_bytes_at_end"].as_u64().unwrap() > 0);
}
