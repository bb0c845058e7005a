//! Links through shared memory, between hubs that sleep with no timeout, so a lost wake-up hangs.

use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr as UnixAddr, UnixListener};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tidemark_proto::{Event, Link, Links, Trust};
use tidemark_runtime::{Hub, Security};

const ECHO_ADDRESS: &str = "TIDEMARK_TEST_ECHO_ADDRESS";

fn hub() -> Hub {
    Hub::new(None, &Security::default(), Trust::Peer).unwrap()
}

fn listener(is_local: bool) -> (Hub, SocketAddr) {
    let mut hub = hub();
    let address = hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
    if is_local {
        hub.listen_locally(address).unwrap();
    }
    (hub, address)
}

fn echo(mut hub: Hub) {
    let (mut links, mut events) = (Links::default(), Vec::new());
    loop {
        hub.flush(&mut links);
        hub.poll(&mut links, None, &mut events).unwrap();
        for event in events.drain(..) {
            if let Event::Received(link, bytes) = event {
                links.out(link).extend_from_slice(&bytes);
            }
        }
    }
}

fn frame(size: usize) -> Vec<u8> {
    let body = (0..size).map(|at| ((at + size) % 251) as u8);
    (size as u32).to_le_bytes().into_iter().chain(body).collect()
}

struct Client {
    hub: Hub,
    links: Links,
    link: Link,
}

impl Client {
    fn new(address: SocketAddr) -> Client {
        let (mut hub, mut links) = (hub(), Links::default());
        hub.dial_locally(address, address);
        Client { link: links.connect(address), hub, links }
    }

    /// Returns what came, once that is `length` bytes or the link has closed.
    fn receive(&mut self, length: usize) -> Vec<u8> {
        let (mut received, mut events) = (Vec::new(), Vec::new());
        while received.len() < length && self.links.is_open(self.link) {
            self.hub.flush(&mut self.links);
            self.hub.poll(&mut self.links, None, &mut events).unwrap();
            for event in events.drain(..) {
                if let Event::Received(_, bytes) = event {
                    received.extend_from_slice(&bytes);
                }
            }
        }
        received
    }

    fn is_echoed(&mut self, frames: &[u8]) -> bool {
        self.links.out(self.link).extend_from_slice(frames);
        self.receive(frames.len()) == frames
    }
}

fn without_hanging(test: impl FnOnce() + Send + 'static) {
    let (ended, end) = mpsc::channel();
    std::thread::spawn(move || {
        test();
        ended.send(())
    });
    end.recv_timeout(Duration::from_secs(600)).expect("it failed, or was never woken");
}

#[test]
fn no_wake_up_is_lost_for_bytes_or_for_room() {
    echo_every_size(false);
}

#[test]
fn a_coalescing_writer_is_answered_too() {
    echo_every_size(true);
}

fn echo_every_size(is_coalescing: bool) {
    let (server, address) = listener(true);
    std::thread::spawn(|| echo(server));
    without_hanging(move || {
        let mut client = Client::new(address);
        client.hub.set_coalescing(is_coalescing);
        // The longest is enough for the listener to stop reading until its replies have been taken.
        let sizes = (0..5000).chain([65_531, 65_532, 65_533, 200_000]);
        sizes.for_each(|size| assert!(client.is_echoed(&frame(size))));
        assert!(client.is_echoed(&[frame(12 << 20), frame(12 << 20), frame(1)].concat()));
        assert_eq!(client.hub.local_links(), 1);
    });
}

#[test]
fn a_listener_that_shares_no_memory_is_reached_over_tcp() {
    let (server, address) = listener(false);
    std::thread::spawn(|| echo(server));
    without_hanging(move || {
        let mut client = Client::new(address);
        assert!(client.is_echoed(&frame(3)));
        assert_eq!(client.hub.local_links(), 0);
    });
}

#[test]
fn after_shared_memory_has_failed_the_next_link_tries_tcp() {
    let (server, address) = listener(false);
    let name = UnixAddr::from_abstract_name(format!("tidemark/{address}")).unwrap();
    let refuser = UnixListener::bind_addr(&name).unwrap();
    std::thread::spawn(|| echo(server));
    without_hanging(move || {
        let mut client = Client::new(address);
        client.hub.flush(&mut client.links);
        drop(refuser.accept().unwrap());
        assert!(!client.is_echoed(&frame(3)));
        client.link = client.links.connect(address);
        assert!(client.is_echoed(&frame(3)));
    });
}

#[test]
fn callers_beyond_the_bound_on_local_links_use_tcp() {
    let (server, address) = listener(true);
    std::thread::spawn(|| echo(server));
    without_hanging(move || {
        let connect = |_| {
            let mut client = Client::new(address);
            if !client.is_echoed(&frame(3)) {
                client.link = client.links.connect(address);
                assert!(client.is_echoed(&frame(3)));
            }
            client
        };
        let clients: Vec<_> = (0..70).map(connect).collect();
        assert_eq!(clients.iter().map(|client| client.hub.local_links()).sum::<usize>(), 64);
    });
}

struct Killed(Child);

impl Drop for Killed {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// It runs itself again, as the peer.
#[test]
fn a_paused_peer_loses_nothing_and_a_killed_one_leaves_whole_frames_and_a_close() {
    if let Ok(address) = std::env::var(ECHO_ADDRESS) {
        let mut hub = hub();
        hub.listen_locally(address.parse().unwrap()).unwrap();
        return echo(hub);
    }
    // The port is held only so that the name is this test's own.
    let (_holder, address) = listener(false);
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("a_paused_peer").env(ECHO_ADDRESS, address.to_string()).stdout(Stdio::null());
    let peer = Killed(command.spawn().unwrap());
    let signal = {
        let pid = Pid::from_child(&peer.0);
        move |signal| kill_process(pid, signal).unwrap()
    };
    without_hanging(move || {
        let mut client = Client::new(address);
        while !client.is_echoed(&frame(1)) {
            client = Client::new(address);
        }
        let frames = frame(9_996).repeat(1000);
        signal(Signal::STOP);
        client.links.out(client.link).extend_from_slice(&frames);
        client.hub.flush(&mut client.links);
        signal(Signal::CONT);
        assert!(client.receive(frames.len()) == frames);

        client.links.out(client.link).extend_from_slice(&frames);
        let mut received = client.receive(1);
        signal(Signal::KILL);
        received.extend(client.receive(usize::MAX));
        assert!(received.len().is_multiple_of(10_000) && frames.starts_with(&received));
        assert_eq!(client.hub.local_links(), 0);
    });
}
