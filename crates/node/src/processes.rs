//! The file that lists a supervisor's processes. It is also the lock on their directory.
//!
//! Every child inherits the locked file, so the lock is free only once the supervisor and all its
//! children are gone. A reader checks each entry against `/proc`, so a stale list misleads nobody,
//! and `status` works while the supervisor is paused. The list names the file that it was written to,
//! so a copy of it lists nobody, although the original's processes run.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};
use tidemark_dpr::{Incarnation, NodeId};
use tidemark_runtime::Release;

use super::{AccessStatus, NodeError, Role};

/// How long to wait for the children of a dead supervisor. Freeing their memory takes a while.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(20);
/// A supervisor that holds the lock has listed itself within this long.
const LISTING_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a reader waits for the holder of the lock to list anything.
const FIRST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// A port on this machine that nobody listens on refuses at once.
const CALL_TIMEOUT: Duration = Duration::from_millis(20);
/// The file is written in place and padded to this for each process, so a full disk is harmless.
const BYTES_PER_PROCESS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub role: Role,
    /// `None` for the supervisor of `up`, which belongs to no one node.
    pub node: Option<NodeId>,
    pub address: SocketAddr,
    pub pid: u32,
    /// In clock ticks since boot. It tells the process from a later one with its pid.
    pub started: u64,
    pub incarnation: Incarnation,
    pub state: State,
    pub restarts: u64,
    /// Why the one before it ended, or it did if it is gone.
    pub last_exit: Option<String>,
    /// Its supervisor's, whose binary it runs.
    #[serde(default = "unnamed_release")]
    pub release: String,
    /// Only a supervisor has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access: Option<AccessStatus>,
}

/// The only one that did not list its name.
fn unnamed_release() -> String {
    "0.1.0".into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// A gateway that is not listening yet.
    Starting,
    Running,
    /// By SIGSTOP.
    Paused,
    Gone,
}

impl Process {
    pub(super) fn new(role: Role, node: Option<NodeId>, address: SocketAddr) -> Process {
        let (pid, started, restarts, incarnation) = Default::default();
        let (state, last_exit, release) = (State::Gone, None, Release::this().name.clone());
        Process {
            role,
            node,
            address,
            pid,
            started,
            incarnation,
            state,
            restarts,
            last_exit,
            release,
            access: None,
        }
    }

    pub(super) fn runs_as(&mut self, pid: u32) {
        (self.pid, self.state) = (pid, State::Running);
        self.started = inspect(pid).map_or(0, |(started, _)| started);
    }

    pub fn name(&self) -> String {
        self.node.map_or(self.role.to_string(), |node| format!("node-{node}/{}", self.role))
    }

    /// What all its threads have used so far, in the kernel too.
    pub fn processor_time(&self) -> Option<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).ok()?;
        // Fields 14 and 15 of proc_pid_stat(5), in hundredths of a second.
        let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let ticks = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()?;
        Some(Duration::from_millis(ticks * 10))
    }

    pub(super) fn is_paused(&self) -> bool {
        inspect(self.pid).is_some_and(|(_, state)| state == State::Paused)
    }

    fn checked(mut self) -> Process {
        let same = inspect(self.pid).filter(|(started, _)| *started == self.started);
        self.state = same.map_or(State::Gone, |(_, state)| state);
        // The coordinator may still go by the last report of the gateway that this one replaces.
        if (self.role, self.state) == (Role::Gateway, State::Running) && self.refuses_callers() {
            self.state = State::Starting;
        }
        self
    }

    fn refuses_callers(&self) -> bool {
        let call = TcpStream::connect_timeout(&self.address, CALL_TIMEOUT);
        call.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    }
}

/// A process's start time and state. One that has been killed counts as gone at once.
fn inspect(pid: u32) -> Option<(u64, State)> {
    const IS_EXITING: u64 = 0x4;
    const KILL_IS_PENDING: u64 = 1 << (libc::SIGKILL - 1);
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Fields are numbered as in proc_pid_stat(5). The second is a name, which may hold spaces.
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
    let state = match fields[0] {
        _ if number(9)? & IS_EXITING != 0 || number(31)? & KILL_IS_PENDING != 0 => State::Gone,
        "Z" | "X" => State::Gone,
        "T" => State::Paused,
        _ => State::Running,
    };
    Some((number(22)?, state))
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// Its device and inode.
    file: (u64, u64),
    processes: Vec<Process>,
}

fn identity(file: &File) -> (u64, u64) {
    file.metadata().map_or((0, 0), |metadata| (metadata.dev(), metadata.ino()))
}

#[derive(Default)]
struct Listing {
    processes: Vec<Process>,
    is_written: bool,
}

#[derive(Clone)]
pub struct ProcessList {
    shared: Arc<(Mutex<Listing>, Condvar)>,
    file: Arc<File>,
}

impl ProcessList {
    /// Takes the lock for this process and every child that it starts.
    pub(super) fn claim(dir: &Path, name: &str) -> Result<ProcessList, NodeError> {
        let (run, path) = (dir.join("run"), path_of(dir, name));
        fs::create_dir_all(&run).map_err(NodeError::file("create", &run))?;
        let file = File::options().write(true).create(true).truncate(false).open(&path);
        let file = file.map_err(NodeError::file("open", &path))?;
        let start = Instant::now();
        while let Err(error) = file.try_lock() {
            if let TryLockError::Error(error) = error {
                return Err(NodeError::file("lock", &path)(error));
            }
            let holder = ProcessList::read(dir, name).into_iter().find(|p| p.state != State::Gone);
            let is_supervised = holder.as_ref().is_some_and(|p| p.role == Role::Supervisor);
            if start.elapsed() > if is_supervised { LISTING_TIMEOUT } else { ORPHAN_TIMEOUT } {
                let by = holder
                    .map_or("processes of an earlier run that have yet to exit".into(), |p| {
                        format!("Tidemark's {}, pid {}", p.name(), p.pid)
                    });
                return Err(NodeError::DirInUse { dir: dir.into(), by });
            }
            thread::sleep(Duration::from_millis(10));
        }
        fcntl_setfd(&file, FdFlags::empty()).map_err(io::Error::from)?;
        let listing = Listing { is_written: true, ..Listing::default() };
        let list = ProcessList {
            shared: Arc::new((Mutex::new(listing), Condvar::new())),
            file: file.into(),
        };
        let writer = list.clone();
        thread::Builder::new()
            .name("process-list".into())
            .spawn(move || writer.keep_written(&writer.file))?;
        Ok(list)
    }

    /// So that the next program of this process can take the lock.
    pub(super) fn unlock_on_exec(&self) -> io::Result<()> {
        Ok(fcntl_setfd(&self.file, FdFlags::CLOEXEC)?)
    }

    /// Never waits for the disk.
    pub(super) fn publish(&self, processes: Vec<Process>) {
        let mut listing = self.shared.0.lock().unwrap();
        if listing.processes != processes {
            *listing = Listing { processes, is_written: false };
            self.shared.1.notify_one();
        }
    }

    /// The supervisor first, and each as it is now.
    pub fn processes(&self) -> Vec<Process> {
        self.published().into_iter().map(Process::checked).collect()
    }

    pub(super) fn published(&self) -> Vec<Process> {
        self.shared.0.lock().unwrap().processes.clone()
    }

    /// As [`processes`](Self::processes), from outside the supervisor. Empty if none has ever run.
    pub fn read(dir: &Path, name: &str) -> Vec<Process> {
        // A read may overlap a write.
        let whole = (0..3).find_map(|_| {
            let file = File::open(path_of(dir, name)).ok()?;
            let contents: Contents = serde_json::from_str(&io::read_to_string(&file).ok()?).ok()?;
            (contents.file == identity(&file)).then_some(contents.processes)
        });
        whole.into_iter().flatten().map(Process::checked).collect()
    }

    /// Whether any process runs. The list can lag, so it is waited for while something holds the lock.
    pub fn is_any_alive(dir: &Path, name: &str) -> bool {
        let start = Instant::now();
        while ProcessList::read(dir, name).iter().all(|process| process.state == State::Gone) {
            let is_locked = File::open(path_of(dir, name))
                .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)));
            if !is_locked || start.elapsed() > FIRST_WRITE_TIMEOUT {
                return false;
            }
            thread::sleep(Duration::from_millis(10));
        }
        true
    }

    fn keep_written(&self, file: &File) {
        let ((listing, changed), identity) = (&*self.shared, identity(file));
        let mut file_bytes = file.metadata().map_or(0, |metadata| metadata.len() as usize);
        loop {
            let mut latest = changed.wait_while(listing.lock().unwrap(), |l| l.is_written).unwrap();
            latest.is_written = true;
            let contents = Contents { file: identity, processes: latest.processes.clone() };
            let mut bytes = serde_json::to_vec(&contents).expect("plain data");
            file_bytes =
                file_bytes.max(bytes.len()).max(latest.processes.len() * BYTES_PER_PROCESS);
            drop(latest);
            bytes.resize(file_bytes, b' ');
            if let Err(error) = file.write_all_at(&bytes, 0) {
                tracing::warn!("cannot list the processes for `tidemark status`: {error}");
                thread::sleep(Duration::from_secs(1));
                listing.lock().unwrap().is_written = false;
            }
        }
    }
}

fn path_of(dir: &Path, name: &str) -> PathBuf {
    dir.join("run").join(format!("{name}.json"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_supervisor_that_has_yet_to_write_its_list_is_not_taken_for_stopped() {
        let dir = tempfile::tempdir().unwrap();
        let path = path_of(dir.path(), "up");
        fs::create_dir(path.parent().unwrap()).unwrap();
        let file = File::create(path).unwrap();
        assert!(!ProcessList::is_any_alive(dir.path(), "up"));

        file.lock().unwrap();
        let mut supervisor = Process::new(Role::Supervisor, None, ([127, 0, 0, 1], 1).into());
        supervisor.runs_as(std::process::id());
        let contents = Contents { file: identity(&file), processes: vec![supervisor] };
        let bytes = serde_json::to_vec(&contents).unwrap();
        thread::scope(|scope| {
            let reader = scope.spawn(|| ProcessList::is_any_alive(dir.path(), "up"));
            thread::sleep(Duration::from_millis(100));
            file.write_all_at(&bytes, 0).unwrap();
            assert!(reader.join().unwrap());
        });
    }
}
