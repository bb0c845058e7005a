//! What the runner asks of Linux: signals, a firewall, and disks that can stall or lose power.
//!
//! The firewall and the mounts live in the runner's own namespaces, and everything that it starts
//! dies with it. So even a runner that is killed leaves nothing behind but files.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::FallocateFlags;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

/// Sparse, so only what is written takes room.
const DISK_BYTES: u64 = 8 << 30;
const SHORT_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs a command to its end.
pub fn run(command: &mut Command) -> Result<()> {
    let output = command.process_group(0).output().with_context(|| format!("{command:?}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {}", said.trim());
    Ok(())
}

/// Tries until it works, and otherwise gives the last error.
pub fn persist<T>(timeout: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(20)),
            result => return result,
        }
    }
}

/// A child that ends when this is dropped, or when the thread that started it dies.
pub struct Daemon(Child);

impl Daemon {
    pub fn start(command: &mut Command, log: &Path) -> Result<Daemon> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        // SAFETY: the closure makes one system call, and touches no memory that the parent shares.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok(Daemon(command.spawn().with_context(|| format!("cannot start {command:?}"))?))
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.0)
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None))
    }

    /// Its living children, each with its last argument.
    pub fn children(&self) -> Vec<(Pid, String)> {
        let child = |entry: fs::DirEntry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            stat(pid).filter(|&(_, parent)| parent == self.0.id())?;
            let arguments = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            Some((pid, arguments.split_terminator('\0').next_back()?.to_owned()))
        };
        fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(child).collect()
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // Either fails only if it has been reaped already.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A process's state, and its parent.
fn stat(pid: Pid) -> Option<(char, u32)> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.chars().next()?, fields.next()?.parse().ok()?))
}

/// A process that has just died by itself is no error.
pub fn signal(pids: &[Pid], signal: Signal) {
    pids.iter().for_each(|&pid| kill_process(pid, signal).unwrap_or_default());
}

/// Signals the processes, and waits until each has stopped or died.
pub fn halt(pids: &[Pid], with: Signal) -> Result<()> {
    signal(pids, with);
    let is_halted = |state| state == 'Z' || (state == 'T' && with == Signal::STOP);
    persist(SHORT_TIMEOUT, || {
        match pids.iter().find(|&&pid| stat(pid).is_some_and(|(state, _)| !is_halted(state))) {
            Some(pid) => bail!("process {pid:?} ignores {with:?}"),
            None => Ok(()),
        }
    })
}

/// Stops a process's first thread for a while, as a debugger would. Its other threads run on.
pub fn hold_first_thread(pid: Pid, span: Duration) -> Result<()> {
    let (tid, none) = (pid.as_raw_nonzero().get(), std::ptr::null_mut::<libc::c_void>());
    let trace = |request| {
        // SAFETY: none of these requests reads or writes memory.
        let is_done = unsafe { libc::ptrace(request, tid, none, none) } == 0;
        is_done.then_some(()).ok_or_else(io::Error::last_os_error).context("cannot trace a process")
    };
    trace(libc::PTRACE_SEIZE)?;
    trace(libc::PTRACE_INTERRUPT)?;
    sleep(span);
    // It can be let go only once it has stopped, which a starved thread may not have yet.
    // If its supervisor has killed it meanwhile, it is let go by waiting for it.
    let has_died = || {
        let status = rustix::process::waitpid(Some(pid), rustix::process::WaitOptions::NOHANG);
        status.is_ok_and(|it| it.is_some_and(|(_, status)| status.signaled()))
    };
    persist(SHORT_TIMEOUT, || if has_died() { Ok(()) } else { trace(libc::PTRACE_DETACH) })
}

/// The local ports of the established connections from one address to another's port.
pub fn ports_between(from: Ipv4Addr, to: SocketAddrV4) -> Result<Vec<u16>> {
    const ESTABLISHED: &str = "01";
    let hex = |ip: Ipv4Addr| format!("{:08X}:", u32::from_ne_bytes(ip.octets()));
    let (near, far) = (hex(from), format!("{}{:04X}", hex(*to.ip()), to.port()));
    let port = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, remote, ESTABLISHED, ..] if remote == far => {
            u16::from_str_radix(local.strip_prefix(&near)?, 16).ok()
        }
        _ => None,
    };
    Ok(fs::read_to_string("/proc/thread-self/net/tcp")?.lines().filter_map(port).collect())
}

/// Gives this thread, and all that it starts, a loopback network and mounts of their own.
pub fn enter_namespaces() -> Result<()> {
    // SAFETY: it takes no pointers, and these flags leave memory and descriptors shared.
    if unsafe { libc::unshare(libc::CLONE_NEWNET | libc::CLONE_NEWNS) } != 0 {
        return Err(io::Error::last_os_error()).context("cannot make namespaces without root");
    }
    Ok(())
}

pub fn furnish_namespaces() -> Result<()> {
    run(Command::new("mount").args(["--make-rprivate", "/"]))?;
    run(Command::new("ip").args(["link", "set", "lo", "up"]))
}

/// Made only inside the runner's namespaces.
pub struct Firewall(());

impl Firewall {
    pub const HARASSMENT: &str = "harassment";

    pub fn new() -> Result<Firewall> {
        run(Command::new("nft").arg("add table ip chaos"))?;
        Ok(Firewall(()))
    }

    /// Silently drops every packet from one set to the other, until the cut `name` is healed.
    pub fn cut(&self, name: &str, from: &[Ipv4Addr], to: &[Ipv4Addr]) -> Result<()> {
        let set =
            |ips: &[Ipv4Addr]| ips.iter().map(Ipv4Addr::to_string).collect::<Vec<_>>().join(",");
        run(Command::new("nft").arg(format!(
            "add chain ip chaos {name} {{ type filter hook input priority 0; }}; \
             add rule ip chaos {name} ip saddr {{ {} }} ip daddr {{ {} }} drop",
            set(from),
            set(to)
        )))
    }

    /// Gives `verdict` on some of the packets to and from `ip`, until [`Self::HARASSMENT`] is healed.
    pub fn harass(&self, ip: Ipv4Addr, percent: u32, verdict: &str) -> Result<()> {
        let name = Self::HARASSMENT;
        let rule = format!(
            "ip protocol tcp tcp flags & rst == 0 numgen random mod 100 < {percent} {verdict}"
        );
        run(Command::new("nft").arg(format!(
            "add chain ip chaos {name} {{ type filter hook input priority 0; }}; \
             add rule ip chaos {name} ip saddr {ip} {rule}; \
             add rule ip chaos {name} ip daddr {ip} {rule}"
        )))
    }

    /// Drops the data that one connection sends, until the cut `name` is healed. It still
    /// acknowledges what it is sent, as one that has backed off after lost packets does.
    pub fn stall(&self, name: &str, ip: Ipv4Addr, port: u16) -> Result<()> {
        run(Command::new("nft").arg(format!(
            "add chain ip chaos {name} {{ type filter hook input priority 0; }}; \
             add rule ip chaos {name} ip saddr {ip} tcp sport {port} tcp flags & psh != 0 drop"
        )))
    }

    pub fn heal(&self, name: &str) -> Result<()> {
        run(Command::new("nft").arg(format!("flush chain ip chaos {name}")))
    }
}

/// An ext4 filesystem in a file.
pub struct Disk {
    image: PathBuf,
    mount_point: PathBuf,
}

impl Disk {
    pub fn new(image: PathBuf, mount_point: PathBuf) -> Result<Disk> {
        File::create(&image)?.set_len(DISK_BYTES)?;
        let disk = Disk { image, mount_point };
        let lazily = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
        run(Command::new("mkfs.ext4").args(["-q", "-E", lazily]).arg(&disk.image))?;
        disk.mount()?;
        Ok(disk)
    }

    fn mount(&self) -> Result<()> {
        let options = ["-o", "loop,discard,noinit_itable"];
        run(Command::new("mount").args(options).args([&self.image, &self.mount_point]))
    }

    fn unmount(&self) -> Result<()> {
        // A killed process lets go of its files a moment after it shows as dead.
        persist(SHORT_TIMEOUT, || run(Command::new("umount").arg(&self.mount_point)))
    }

    /// Every write blocks until the result is dropped, or the runner dies.
    pub fn freeze(&self) -> Result<Frozen> {
        let script = r#"trap '' PIPE; fsfreeze -f "$0" && { echo; read -r _; fsfreeze -u "$0"; }"#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).arg(&self.mount_point).process_group(0);
        let mut frozen = Frozen(shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        let said = BufReader::new(frozen.0.stdout.take().expect("it is piped")).lines().next();
        said.with_context(|| format!("cannot freeze {}", self.mount_point.display()))??;
        Ok(frozen)
    }

    /// Takes all the free space, until the result is dropped.
    pub fn fill(&self) -> Result<File> {
        let path = self.mount_point.join("ballast");
        let ballast = File::create(&path)?;
        fs::remove_file(path)?;
        // It is meant to fail, having taken what there is.
        let _ = rustix::fs::fallocate(&ballast, FallocateFlags::empty(), 0, DISK_BYTES);
        Ok(ballast)
    }

    /// Nothing more reaches the disk, not even the journal, and every later call fails.
    pub fn fail(&self) -> Result<()> {
        const EXT4_IOC_SHUTDOWN: libc::Ioctl = 0x8004_587d_u32 as libc::Ioctl;
        const NO_LOG_FLUSH: u32 = 2;
        let root = File::open(&self.mount_point)?;
        // SAFETY: this request only reads a `u32` through the pointer.
        if unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN, &NO_LOG_FLUSH) } != 0 {
            return Err(io::Error::last_os_error()).context("cannot shut ext4 down");
        }
        Ok(())
    }

    /// After [`Self::fail`], this forgets whatever had not been synced.
    pub fn remount(&self) -> Result<()> {
        self.unmount()?;
        self.mount()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // The loop device goes with the mount, and the mount at the latest with the namespace.
        let _ = run(Command::new("umount").arg("--lazy").arg(&self.mount_point));
        let _ = fs::remove_file(&self.image);
    }
}

pub struct Frozen(Child);

impl Drop for Frozen {
    fn drop(&mut self) {
        // Waiting closes the shell's input, which is its cue to thaw.
        let _ = self.0.wait();
    }
}
