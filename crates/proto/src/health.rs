//! What machines send to find out, and to say, how well they are connected.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;

use crate::{Link, Links, WorkerId};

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

/// Finds out whether large packets get to one process and back.
///
/// It has a link of its own, since a packet that never arrives holds up all that follow it.
#[derive(Default)]
pub struct PathProbe {
    link: Option<Link>,
    is_owed: bool,
}

impl PathProbe {
    /// Does nothing while an earlier probe may still be answered.
    pub fn send(&mut self, to: SocketAddr, links: &mut Links) {
        let open = self.link.filter(|&link| links.is_open(link));
        if open.is_none() || !self.is_owed {
            let link = open.unwrap_or_else(|| links.connect(to));
            links.send(link, &Probe::default());
            (self.link, self.is_owed) = (Some(link), true);
        }
    }

    pub fn is_owed(&self) -> bool {
        self.is_owed
    }

    /// Returns whether the answer is to this probe.
    pub fn handle_answer(&mut self, link: Link) -> bool {
        let is_own = self.link == Some(link);
        self.is_owed &= !is_own;
        is_own
    }

    /// The next probe then takes a new link.
    pub fn close(&mut self, links: &mut Links) {
        self.link.take().into_iter().for_each(|link| links.close(link));
    }
}

/// What a gateway tells the leader several times a second, by way of the worker that feeds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReport {
    pub node: NodeId,
    /// The owner of shards that has left a probe unanswered for longest, and for how long.
    pub unanswered: Option<(WorkerId, Duration)>,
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
