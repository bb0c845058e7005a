//! The replica hosts that this worker cannot reach.
//!
//! Once a link to one has broken, it is probed until it answers, even if no shard here needs it any more.
//! So the leader goes on hearing of the fault, and gives this node no shard that could not commit.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{Link, PathProbe, WorkerId};

use crate::context::Context;

const RETRY_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct UnreachedHosts {
    probes: BTreeMap<WorkerId, PathProbe>,
    retry_at: Time,
}

impl UnreachedHosts {
    pub fn add(&mut self, host: WorkerId) {
        self.probes.entry(host).or_default();
    }

    pub fn all(&self) -> Vec<WorkerId> {
        self.probes.keys().copied().collect()
    }

    pub fn send_probes(&mut self, cx: &mut Context, now: Time) {
        let Some(view) = cx.view.as_ref().filter(|_| now >= self.retry_at) else { return };
        self.retry_at = now + RETRY_EVERY;
        self.probes.retain(|&host, probe| {
            let member = view.layout.member(host);
            match member {
                Some(member) => probe.send(member.address, &mut cx.links),
                None => probe.close(&mut cx.links),
            }
            member.is_some()
        });
    }

    pub fn handle_answer(&mut self, cx: &mut Context, link: Link) {
        self.probes.retain(|_, probe| !probe.handle_answer(link));
        cx.links.close(link);
    }
}
