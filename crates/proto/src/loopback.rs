//! Links between a client and a worker that share one thread. Their bytes never leave it.

use std::net::SocketAddr;

use crate::{Event, Link, Links, Trust};

/// One end of a [`Loopback`].
pub trait Endpoint {
    fn links(&mut self) -> &mut Links;
    fn handle_event(&mut self, event: Event);
    /// [`Event::Received`], with bytes that are only lent.
    fn handle_received(&mut self, link: Link, bytes: &[u8]);
}

/// What a buffer keeps allocated after a large message.
const KEPT_BYTES: usize = 256 << 10;

/// A hub never hears of these links.
pub struct Loopback {
    /// The client's end of each link, and the worker's.
    pairs: Vec<(Link, Link)>,
    spare: Vec<u8>,
}

impl Loopback {
    /// From now on, it has the links that `client` makes to `worker`.
    pub fn new(client: &mut Links, worker: SocketAddr) -> Loopback {
        client.loop_back(worker);
        Loopback { pairs: Vec::new(), spare: Vec::new() }
    }

    /// Whether an exchange would do anything.
    #[inline]
    pub fn has_news(&self, client: &Links, worker: &Links) -> bool {
        client.has_looped_connects()
            || self.pairs.iter().any(|&(near, far)| client.has_news(near) || worker.has_news(far))
    }

    /// Gives the worker all that the client has sent, and then the client all that the worker has.
    #[inline]
    pub fn exchange(&mut self, client: &mut impl Endpoint, worker: &mut impl Endpoint) {
        while let Some(near) = client.links().poll_looped_connect() {
            let far = worker.links().accept_looped();
            self.pairs.push((near, far));
            worker.handle_event(Event::Accepted(far, Trust::Peer));
        }
        let spare = &mut self.spare;
        self.pairs.retain(|&(near, far)| pass((client, near), (worker, far), spare));
        self.pairs.retain(|&(near, far)| pass((worker, far), (client, near), spare));
    }
}

/// Returns whether the sender still has the link open.
#[inline]
fn pass(
    (sender, from): (&mut impl Endpoint, Link),
    (receiver, to): (&mut impl Endpoint, Link),
    spare: &mut Vec<u8>,
) -> bool {
    let links = sender.links();
    if !links.is_open(from) {
        if receiver.links().forget(to) {
            receiver.handle_event(Event::Closed(to));
        }
        return false;
    }
    links.swap_output(from, spare);
    if !spare.is_empty() && receiver.links().is_open(to) {
        receiver.handle_received(to, spare);
    }
    spare.clear();
    spare.shrink_to(KEPT_BYTES);
    true
}
