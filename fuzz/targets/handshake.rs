//! Any bytes to a worker's or a coordinator's port from a caller with no secret: it is never
//! admitted, and its socket is closed once it has no more to say.

#![no_main]

use std::cell::RefCell;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

use libfuzzer_sys::fuzz_target;
use tidemark_proto::{Links, Trust};
use tidemark_runtime::{Hub, Security};

/// The magic and the version, with which each end's greeting begins.
const PREFIX_BYTES: usize = 10;

struct Listener {
    hub: Hub,
    links: Links,
    address: SocketAddr,
}

impl Listener {
    fn new() -> Listener {
        let (peer_secret, password) = (Some("the peer secret".into()), Some("the password".into()));
        let security = Security { peer_secret, password, ..Security::default() };
        let mut hub = Hub::new(None, &security, Trust::Peer).unwrap();
        let address = hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
        Listener { hub, links: Links::default(), address }
    }

    /// Takes a turn, and returns whether the caller's socket is still open.
    fn turn(&mut self, caller: &mut TcpStream, heard: &mut Vec<u8>) -> bool {
        let mut events = Vec::new();
        self.hub.poll(&mut self.links, Some(Duration::ZERO), &mut events).unwrap();
        self.hub.flush(&mut self.links);
        assert!(events.is_empty(), "a stranger was admitted");
        caller.read_to_end(heard).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

thread_local!(static LISTENER: RefCell<Listener> = RefCell::new(Listener::new()));

fuzz_target!(|input: &[u8]| {
    let [echoed, piece, input @ ..] = input else { return };
    LISTENER.with_borrow_mut(|listener| {
        let (mut caller, mut heard) = (TcpStream::connect(listener.address).unwrap(), Vec::new());
        caller.set_nonblocking(true).unwrap();
        caller.set_nodelay(true).unwrap();
        while heard.len() < PREFIX_BYTES && listener.turn(&mut caller, &mut heard) {}
        // It begins with some of the listener's own greeting, and may reflect all of it.
        let said = [&heard[..heard.len().min(usize::from(*echoed))], input].concat();
        for piece in said.chunks(usize::from(*piece) + 1) {
            if caller.write_all(piece).is_err() || !listener.turn(&mut caller, &mut heard) {
                return;
            }
        }
        let _ = caller.shutdown(Shutdown::Write);
        while listener.turn(&mut caller, &mut heard) {}
    });
});
