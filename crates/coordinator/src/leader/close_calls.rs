//! How near each machine has lately come to losing its lease, so that an operator can choose one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::CloseCall;

/// Each is remembered for one of these at least, and two at most.
const PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct CloseCalls {
    /// The worst of this period, and of the one before.
    periods: [BTreeMap<NodeId, CloseCall>; 2],
    period_ends: Time,
}

impl CloseCalls {
    pub fn note(&mut self, now: Time, node: NodeId, call: CloseCall) {
        if now >= self.period_ends {
            self.periods = [BTreeMap::new(), std::mem::take(&mut self.periods[0])];
            self.period_ends = now + PERIOD;
        }
        let worst = self.periods[0].entry(node).or_default();
        *worst = worst.worst(call);
    }

    pub fn of(&self, node: NodeId) -> CloseCall {
        let calls = self.periods.iter().filter_map(|period| period.get(&node).copied());
        calls.fold(CloseCall::default(), CloseCall::worst)
    }
}
