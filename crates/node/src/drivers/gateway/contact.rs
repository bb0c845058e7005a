//! Asking the kernel whether a client is still there.

use std::time::Duration;

use mio::net::TcpStream;
use socket2::{SockRef, TcpKeepalive};
use tidemark_gateway::Contact;
use tidemark_runtime::peer_silence;

/// The most that Linux allows. A client whose connection is closed sends its writes again.
const MAX_LOST_PROBES: u32 = 127;

pub fn begin_probing(socket: &TcpStream) {
    let every = Contact::PROBE_EVERY;
    let probes = TcpKeepalive::new().with_time(every).with_interval(every);
    if let Err(error) =
        SockRef::from(socket).set_tcp_keepalive(&probes.with_retries(MAX_LOST_PROBES))
    {
        tracing::warn!(%error, "could not probe a client, so its commands will not wait out an outage");
    }
}

pub fn contact(socket: &TcpStream) -> Contact {
    Contact {
        silent_for: peer_silence(socket).unwrap_or(Duration::MAX),
        has_unread_input: rustix::io::ioctl_fionread(socket) != Ok(0),
    }
}
