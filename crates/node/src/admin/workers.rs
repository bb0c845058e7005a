//! Puts one question to several workers.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use tidemark_proto::{Event, Frames, Links, Trust, TrustedToWorker, WorkerToClient};
use tidemark_runtime::Hub;

use super::ASK_TIMEOUT;
use crate::Cluster;

/// So that a large cluster does not use up the command's file descriptors.
const MAX_OPEN_LINKS: usize = 256;

/// Each answer is under its worker's label. Those that are down or silent are left out.
pub(crate) fn ask<L: Copy + Ord>(
    cluster: &Cluster,
    workers: &[(L, SocketAddr)],
    question: &TrustedToWorker,
) -> io::Result<BTreeMap<L, WorkerToClient>> {
    let mut answers = BTreeMap::new();
    for workers in workers.chunks(MAX_OPEN_LINKS) {
        let mut hub = Hub::new(None, &cluster.security(), Trust::Peer)?;
        let (mut links, mut events, mut asked) = (Links::default(), Vec::new(), BTreeMap::new());
        for &(label, address) in workers {
            let link = links.connect(address);
            links.send(link, question);
            asked.insert(link, label);
        }
        let deadline = Instant::now() + ASK_TIMEOUT;
        while let Some(wait) = deadline.checked_duration_since(Instant::now())
            && asked.keys().any(|&link| links.is_open(link))
        {
            hub.flush(&mut links);
            hub.poll(&mut links, Some(wait), &mut events)?;
            for event in events.drain(..) {
                let Event::Received(link, bytes) = event else { continue };
                answers.extend(Frames(&bytes).next_message().map(|it| (asked[&link], it)));
                links.close(link);
            }
        }
    }
    Ok(answers)
}
