//! What machines send to find out, and to say, how well they are connected.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A jumbo frame, so that at least one packet is as large as the network allows.
const PROBE_BYTES: usize = 9000;

/// Padding, which a coordinator, a relay or a worker sends straight back to a peer. A path with a wrong
/// MTU passes every heartbeat and no real work, and it does not pass this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe(Bytes);

impl Default for Probe {
    fn default() -> Probe {
        Probe(Bytes::from_static(&[0; PROBE_BYTES]))
    }
}

/// How long a worker's heartbeat has lately waited for its *hearers*, which are coordinators or relays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness {
    /// In all, for the promptest of them.
    pub total: Duration,
    /// That one, if no other is up. The fault may then be at either end.
    pub only_hearer: Option<SocketAddr>,
    /// Those that were far later than that one, so that the fault is not this worker's.
    pub slow_hearers: Vec<SocketAddr>,
}
