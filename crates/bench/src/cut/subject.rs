//! The coordinator under test: the process that a supervisor would start, on the embedded store.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};
use tempfile::TempDir;
use tidemark_dpr::NodeId;
use tidemark_node::{Cluster, Config, Knobs, NodeConfig};

const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Stand-ins share a few threads, so they can be late in ways that real workers are not. They renewal
/// at the real pace and count the real lease's lapses, but the coordinator is told to wait longer.
const LEASE_MS: u64 = 30_000;

pub struct Subject {
    pub address: SocketAddr,
    child: Child,
    _dir: TempDir,
}

impl Subject {
    pub fn start(parent: &Path, shards: usize, workers: usize) -> anyhow::Result<Subject> {
        let dir = tempfile::Builder::new().prefix("tidemark-cut-").tempdir_in(parent);
        let dir =
            dir.with_context(|| format!("cannot make a directory in {}", parent.display()))?;
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let node = |id| NodeConfig {
            id: NodeId(id as u16),
            address: address.ip().to_string(),
            ..NodeConfig::default()
        };
        let mut cluster = Cluster::new(Config {
            shards,
            dir: dir.path().into(),
            // A coordinator listens just above its node's port.
            port: address.port() - 1,
            workers: 1,
            tuning: Knobs { lease_ms: LEASE_MS, evict_stalled_ms: 0, ..Knobs::default() },
            nodes: (0..workers).map(node).collect(),
            ..Config::default()
        })?;
        cluster.founds_unasked = true;
        let mut subject =
            Subject { address, child: tidemark_node::spawn_coordinator(&cluster)?, _dir: dir };
        let began = Instant::now();
        while TcpStream::connect(address).is_err() {
            let is_alive = subject.child.try_wait()?.is_none();
            ensure!(is_alive && began.elapsed() < START_TIMEOUT, "the coordinator did not start");
            thread::sleep(Duration::from_millis(10));
        }
        Ok(subject)
    }

    /// The processor time of all its threads, in the kernel too.
    pub fn cpu_time(&self) -> anyhow::Result<Duration> {
        let stat = self.read("stat")?;
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let user_and_system = after_name.split_whitespace().skip(11).take(2);
        let ticks = user_and_system.map(str::parse::<u64>).sum::<Result<u64, _>>()?;
        // Linux gives these in hundredths of a second, whatever its own tick.
        Ok(Duration::from_millis(ticks * 10))
    }

    pub fn resident_bytes(&self) -> anyhow::Result<u64> {
        let status = self.read("status")?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
        let kib = line.context("the coordinator has died")?.trim_end_matches("kB").trim();
        Ok(kib.parse::<u64>()? << 10)
    }

    fn read(&self, name: &str) -> anyhow::Result<String> {
        let path = format!("/proc/{}/{name}", self.child.id());
        fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        // These fail only if it has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
