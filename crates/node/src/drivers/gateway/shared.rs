//! What a gateway's threads share, and the thread that fetches the cluster's figures for `INFO`.

use std::sync::{Arc, mpsc};
use std::{io, process, thread};

use tidemark_dpr::NodeId;
use tidemark_gateway::{Process, Shared, UsageCache};
use tidemark_runtime::Clock;

use crate::Cluster;
use crate::admin::Admin;

pub fn shared(cluster: &Cluster, node: NodeId) -> io::Result<Arc<Shared>> {
    let (clock, admin) = (Clock::new(), Admin::new(cluster));
    let process = Process {
        id: process::id(),
        started_at: clock.now().wall,
        max_clients: super::max_clients(),
        max_memory_bytes: cluster.config.tuning.max_memory.map(|limit| limit.0),
    };
    let (ask, questions) = mpsc::channel();
    let usage = UsageCache::new(move || _ = ask.send(()));
    let shared = Arc::new(Shared::new(process, cluster.users(), usage));
    let answers = shared.clone();
    thread::Builder::new().name("usage".into()).spawn(move || {
        for () in questions {
            let usage = admin.health(node).ok().map(|status| status.usage);
            answers.usage.set(clock.now().wall, usage);
        }
    })?;
    Ok(shared)
}
