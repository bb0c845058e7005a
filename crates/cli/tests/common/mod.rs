//! Real clusters for tests. Each has its own directory and ports, and dies with its test.
//!
//! ```text
//! let cluster = Cluster::up("--shards 4 --workers 2");
//! let gold: i64 = cluster.connect().call("INCRBY gold 5").unwrap();
//! cluster.kill("worker");
//! cluster.wait_until_healthy();
//! ```

#![allow(dead_code, unused_imports, reason = "each test program uses its own part of this")]

mod browser;
mod disk;
mod etcd;
mod fleet;
mod load;
mod minio;
mod running;
mod trades;

use std::cell::Cell;
use std::ffi::OsStr;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

pub use browser::Browser;
pub use disk::SmallDisk;
pub use etcd::Etcd;
pub use fleet::Fleet;
pub use load::{Client, Load, key_on};
pub use minio::Minio;
pub use running::Running;
pub use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tidemark_gateway::WORKER_PORT_SHIFT;
pub use trades::{ACCOUNTS, Trades, audit};

/// How long anything may take before a test calls it stuck. It is no speed target.
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const PASSWORD: &str = "the-default-password";

pub fn tidemark(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark"));
    command.args(args).env("TIDEMARK_INIT", "1");
    command
}

/// Polls until `probe` gives something.
#[track_caller]
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(start.elapsed() < TIMEOUT, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

thread_local! {
    static IS_SKIPPED: Cell<bool> = const { Cell::new(false) };
}

/// Says that a test cannot run here. Under `.ci/run` that fails it.
pub fn skip(why: &str) {
    // `TIDEMARK_RUN_EVERY_TEST` makes a skipped check fail (journal/111-making-ci-dependable.md).
    // No gain was measured. It is off so that a machine without root or a tool can run the rest.
    // Set it where everything must run, as `.ci/run` does.
    assert!(std::env::var_os("TIDEMARK_RUN_EVERY_TEST").is_none(), "no test may be skipped: {why}");
    skip_even_in_ci(why);
}

/// Says that a test cannot run here, for want of a tool that `.ci/run` installs only where it can.
pub fn skip_even_in_ci(why: &str) {
    IS_SKIPPED.set(true);
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    // The test runner would hide a `println!`.
    std::io::stderr().write_all(format!("SKIPPED {test}: {why}\n").as_bytes()).unwrap();
}

/// Runs a test that is expected to fail with `open bug A1` in its message, for `bug` "A1". It does what
/// `#[should_panic(expected = "open bug A1")]` does, for a test that may have to [`skip`].
#[track_caller]
pub fn open_bug(bug: &str, test: impl FnOnce()) {
    let Err(panic) = catch_unwind(AssertUnwindSafe(test)) else {
        return assert!(IS_SKIPPED.get(), "{bug} no longer shows; make this an ordinary test");
    };
    let message = panic.downcast_ref::<String>().map(String::as_str);
    let message = message.or(panic.downcast_ref().copied()).unwrap_or_default();
    if !message.contains(&format!("open bug {bug}:")) {
        resume_unwind(panic);
    }
}

/// Sends a raw HTTP request, and returns the raw response.
pub fn http(address: &str, request: &str) -> std::io::Result<String> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(Duration::from_secs(10)))?;
    socket.write_all(request.as_bytes())?;
    std::io::read_to_string(socket)
}

/// Writes `ca.pem`, `cert.pem` and `key.pem`, good for Tidemark and for a local etcd.
pub fn write_certificates(dir: &Path) {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
    let mut ca = CertificateParams::default();
    ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    ca.distinguished_name.push(DnType::CommonName, "test authority");
    let ca = CertifiedIssuer::self_signed(ca, KeyPair::generate().unwrap()).unwrap();
    let (key, names) = (KeyPair::generate().unwrap(), ["tidemark".into(), "127.0.0.1".into()]);
    let cert = CertificateParams::new(names).unwrap().signed_by(&key, &ca).unwrap();
    for (name, pem) in [("ca", ca.pem()), ("cert", cert.pem()), ("key", key.serialize_pem())] {
        std::fs::write(dir.join(format!("{name}.pem")), pem).unwrap();
    }
}

pub fn signal(pid: u32, signal: Signal) {
    let pid = rustix::process::Pid::from_raw(pid as i32).expect("a pid");
    // It may be gone already.
    let _ = rustix::process::kill_process(pid, signal);
}

/// A zombie does not count, once its other threads have gone. Until then they hold its files and locks.
pub fn is_alive(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
        || std::fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|threads| threads.count() > 1)
}

/// A field of a `stat` file that comes after the name, numbered as in proc(5).
pub fn stat_field(stat: &str, number: usize) -> u64 {
    stat.rsplit_once(") ").unwrap().1.split(' ').nth(number - 3).unwrap().parse().unwrap()
}

/// `first..first + Ports::COUNT` on every loopback address, and the two ranges that workers' ports are
/// shifted to, shared with no other test in any process. They lie below the range that outgoing connections are given.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

impl Ports {
    pub const COUNT: u16 = 55;

    pub fn reserve() -> Ports {
        Ports::reserve_among(|| {
            let block = 16_100 + rand::random_range(0..15) * 3 * WORKER_PORT_SHIFT;
            block + rand::random_range(0..WORKER_PORT_SHIFT / Ports::COUNT) * Ports::COUNT
        })
    }

    /// Waits until `choose` names the first port of a range that is free.
    pub fn reserve_among(choose: impl Fn() -> u16) -> Ports {
        wait_for("free ports", || {
            let first = choose();
            // No cluster uses this one.
            let _claim = TcpListener::bind(("127.0.0.1", first + 9)).ok()?;
            let is_free = |port| port == first + 9 || TcpListener::bind(("0.0.0.0", port)).is_ok();
            let ranges = [0, 1, 2].map(|shifts| first + shifts * WORKER_PORT_SHIFT);
            ranges
                .into_iter()
                .flat_map(|it| it..it + Ports::COUNT)
                .all(is_free)
                .then_some(Ports { first, _claim })
        })
    }
}

/// A directory for `tidemark up`, running or not.
pub struct Cluster {
    /// First, so that it stops before its files and ports go.
    running: Option<Running>,
    pub ports: Ports,
    scratch: TempDir,
    /// For the environment of its commands.
    pub variables: Vec<(&'static str, String)>,
}

impl Cluster {
    pub fn stopped() -> Cluster {
        let (ports, scratch) = (Ports::reserve(), tempfile::tempdir().unwrap());
        Cluster { running: None, ports, scratch, variables: Vec::new() }
    }

    /// `flags` are split at spaces. Returns once it is ready.
    pub fn up(flags: &str) -> Cluster {
        let mut cluster = Cluster::stopped();
        cluster.start(flags);
        cluster
    }

    pub fn dir(&self) -> PathBuf {
        self.scratch().join("data")
    }

    /// For a test's other files.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// The gateway of a node, as `ip:port`.
    pub fn gateway(&self, node: u16) -> String {
        format!("127.0.0.{}:{}", 10 + node, self.ports.first)
    }

    pub fn connect(&self) -> Client {
        Client::connect(&self.gateway(0))
    }

    /// A subcommand with this cluster's `--dir`.
    pub fn command(&self, words: &str) -> Command {
        let mut command = tidemark(words.split_whitespace());
        command.arg("--dir").arg(self.dir()).envs(self.variables.clone());
        command
    }

    /// Runs `up`, and waits for nothing.
    pub fn spawn(&self, flags: &str) -> Running {
        Running::spawn(self.command(&format!("up --port {} {flags}", self.ports.first)))
    }

    pub fn start(&mut self, flags: &str) {
        self.running = Some(self.spawn(flags));
        self.running().wait_until_ready();
    }

    /// Named users need a password too. Gives the flag for `up`, whose password is [`PASSWORD`].
    pub fn guard(&self) -> String {
        let path = self.scratch().join(PASSWORD);
        std::fs::write(&path, PASSWORD).unwrap();
        format!("--password-file {}", path.display())
    }

    pub fn is_guarded(&self) -> bool {
        self.scratch().join(PASSWORD).exists()
    }

    /// As [`up`](Self::up), with a [`guard`](Self::guard).
    pub fn guarded(flags: &str) -> Cluster {
        let mut cluster = Cluster::stopped();
        cluster.start(&format!("{flags} {}", cluster.guard()));
        cluster
    }

    /// For a cluster in which not every shard will serve.
    pub fn start_unready(&mut self, flags: &str) {
        self.running = Some(self.spawn(flags));
    }

    /// What `up` says as it refuses to run.
    pub fn refusal(&self, flags: &str) -> String {
        self.spawn(flags).refusal()
    }

    pub fn running(&mut self) -> &mut Running {
        self.running.as_mut().expect("the cluster runs")
    }

    /// SIGTERM, and a clean exit.
    pub fn stop(&mut self) {
        self.running().stop();
        self.running = None;
    }

    /// SIGKILL to every process, the supervisor first.
    pub fn crash(&mut self) {
        let status = self.status();
        status.pids("").into_iter().for_each(|pid| signal(pid, Signal::KILL));
        self.running = None;
    }

    pub fn status(&self) -> Status {
        Status::from(self.command("status --json").output().unwrap())
    }

    pub fn wait_until_healthy(&self) -> Status {
        Status::wait_until_healthy(|| self.status())
    }

    /// SIGKILL to the first process of a role. Returns once it is dead.
    pub fn kill(&self, role: &str) -> u32 {
        let pid = self.status().pids(role)[0];
        signal(pid, Signal::KILL);
        eventually("a killed process to die", || !is_alive(pid));
        pid
    }
}

/// The output of `tidemark status --json`.
#[derive(Debug)]
pub struct Status(pub Value);

impl From<Output> for Status {
    fn from(output: Output) -> Status {
        let json = serde_json::from_slice(&output.stdout);
        Status(json.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr))))
    }
}

impl Status {
    /// As the procedures do, for which a worker at its memory limit is no cause.
    pub fn wait_until_healthy(ask: impl Fn() -> Status) -> Status {
        let mut problems = Value::Null;
        wait_for("a healthy cluster", || {
            let status = ask();
            if problems != status.0["problems"] {
                problems = status.0["problems"].clone();
                println!("problems: {problems}");
            }
            (status.is_healthy() || status.0["healthy_but_for_memory"] == true).then_some(status)
        })
    }

    pub fn is_healthy(&self) -> bool {
        self.0["healthy"] == true
    }

    /// CI knows these words. A machine that stalls for a lease causes a rollback by itself.
    #[track_caller]
    pub fn assert_no_rollback(&self) {
        assert!(self.worldline() == 1, "there was a rollback, to world-line {}", self.worldline());
    }

    pub fn worldline(&self) -> u64 {
        self.0["worldline"].as_u64().unwrap()
    }

    pub fn processes(&self) -> &[Value] {
        self.0["processes"].as_array().unwrap()
    }

    pub fn shards(&self) -> &[Value] {
        self.0["shards"].as_array().unwrap()
    }

    /// Of one role, or of all for `""`.
    pub fn pids(&self, role: &str) -> Vec<u32> {
        self.pids_where(|process| role.is_empty() || process["role"] == role)
    }

    pub fn pids_where(&self, is_wanted: impl Fn(&Value) -> bool) -> Vec<u32> {
        let supervisor = Some(&self.0["supervisor"]).filter(|process| !process.is_null());
        let wanted =
            supervisor.into_iter().chain(self.processes()).filter(|process| is_wanted(process));
        wanted.map(|process| process["pid"].as_u64().unwrap() as u32).collect()
    }

    /// One number for each shard.
    pub fn column(&self, field: &str) -> Vec<u64> {
        self.shards().iter().map(|shard| shard[field].as_u64().unwrap()).collect()
    }
}

/// Moves the records that a node keeps as a witness to another directory.
pub fn move_records(from: &std::path::Path, to: &std::path::Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("record.") {
            std::fs::rename(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}
