//! Delays one node's packets, on a kernel that may lack netem.
//!
//! What the node sends to others is routed to a TUN device. A thread reads it there, and writes it
//! back when it is due, as if it had just arrived. Use it only inside the runner's namespaces.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};

use super::host;

const DEVICE: &str = "late";
const MAX_PACKET_BYTES: usize = 65_535;
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// It lasts until this is dropped.
pub struct Delay {
    is_over: Arc<AtomicBool>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

fn ip(arguments: &str) -> Result<()> {
    host::run(Command::new("ip").args(arguments.split(' ')))
}

impl Delay {
    pub fn is_possible() -> bool {
        File::open("/dev/net/tun").is_ok()
    }

    pub fn begin(from: Ipv4Addr, by: Duration) -> Result<Delay> {
        let (device, is_over) = (open_device()?, Arc::new(AtomicBool::new(false)));
        let sees_end = is_over.clone();
        let thread = Some(thread::spawn(move || carry(device, by, &sees_end)));
        let delay = Delay { is_over, thread };
        for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]
        {
            for device in [DEVICE, "all"] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{device}/{setting}"), value)?;
            }
        }
        ip(&format!("link set {DEVICE} up mtu {MAX_PACKET_BYTES} txqueuelen 30000"))?;
        ip(&format!("route add default dev {DEVICE} table 100"))?;
        ip("rule add pref 3 lookup local")?;
        ip(&format!("rule add pref 1 from {from} to {from} lookup local"))?;
        ip(&format!("rule add pref 2 from {from} iif lo lookup 100"))?;
        ip("rule del pref 0")?;
        Ok(delay)
    }
}

impl Drop for Delay {
    fn drop(&mut self) {
        // A step fails only if `begin` never got as far as the one that it undoes.
        for step in ["add pref 0 lookup local", "del pref 1", "del pref 2", "del pref 3"] {
            let _ = ip(&format!("rule {step}"));
        }
        self.is_over.store(true, Ordering::Relaxed);
        if let Some(Ok(Err(error))) = self.thread.take().map(JoinHandle::join) {
            println!("packets were lost instead of delayed: {error}");
        }
    }
}

/// The device exists for as long as the file is open.
fn open_device() -> Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    // SAFETY: all zeros is a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(DEVICE.bytes()).for_each(|(to, byte)| *to = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: this request reads and writes only the `ifreq`.
    if unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &mut request) } != 0 {
        return Err(io::Error::last_os_error()).context("cannot make a TUN device");
    }
    Ok(file)
}

fn carry(mut device: File, delay: Duration, is_over: &AtomicBool) -> io::Result<()> {
    let (mut held, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), vec![0; MAX_PACKET_BYTES]);
    while !is_over.load(Ordering::Relaxed) {
        let due_in = held.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        if due_in == Some(Duration::ZERO) {
            device.write_all(&held.pop_front().expect("it is due").1)?;
            continue;
        }
        let timeout = due_in.unwrap_or(LOOK_EVERY).try_into().ok();
        match poll(&mut [PollFd::new(&device, PollFlags::IN)], timeout.as_ref()) {
            Ok(0) | Err(rustix::io::Errno::INTR) => {}
            Ok(_) => {
                let bytes = device.read(&mut buffer)?;
                held.push_back((Instant::now() + delay, buffer[..bytes].to_vec()));
            }
            Err(error) => return Err(error.into()),
        }
    }
    held.iter().try_for_each(|(_, packet)| device.write_all(packet))
}
