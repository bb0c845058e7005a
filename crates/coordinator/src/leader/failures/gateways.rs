//! Whether a write would get through each gateway to every shard.
//!
//! A gateway counts as working only while it says so. One that hangs, or that gets no view, says nothing.
//! This only shows in the status. Shards are [moved](crate::leader::placement) once real requests fail.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::GatewayReport;

use crate::leader::context::Context;
use crate::leader::health::timeouts::check_timeout;

/// A machine that is kept out is already named as slow, so its gateway may take this many times as long.
const TIMEOUTS_IF_SLOW: u32 = 2;
const MAX_PROBLEMS: usize = 16;

#[derive(Default)]
pub struct Gateways {
    /// The newest of each, with when it was made.
    reports: BTreeMap<NodeId, (Time, GatewayReport)>,
}

impl Gateways {
    pub fn handle_report(&mut self, now: Time, report: GatewayReport, age: Duration) {
        let at = Time(now.0.saturating_sub(age.as_nanos() as u64));
        if self.reports.get(&report.node).is_none_or(|&(newest, _)| newest <= at) {
            self.reports.insert(report.node, (at, report));
        }
    }

    /// Leaves out the nodes that are down, which the status names anyway, and those that are drained.
    pub fn problems(&self, cx: &Context, now: Time) -> Vec<(NodeId, String)> {
        let nodes = cx.announced.layout.nodes.iter();
        let staying = nodes.filter(|&(&node, it)| !it.is_draining && cx.does_node_stay(now, node));
        let problems = staying.filter_map(|(&node, _)| Some((node, self.problem(cx, now, node)?)));
        problems.take(MAX_PROBLEMS).collect()
    }

    fn problem(&self, cx: &Context, now: Time, node: NodeId) -> Option<String> {
        let times = if cx.verdicts(now).is_out(node) { TIMEOUTS_IF_SLOW } else { 1 };
        let timeout = check_timeout(cx.view.settings.grace()) * times;
        let Some((_, report)) = self.reports.get(&node).filter(|(at, _)| now - *at < timeout)
        else {
            return Some(format!(
                "the gateway of node {node} is not in touch with the coordinator"
            ));
        };
        let (worker, waited) = report.unanswered?;
        (waited >= timeout && cx.roster.is_up(now, &cx.view.layout, worker)).then(|| {
            format!("the gateway of node {node} gets no answer from {worker}; check the network")
        })
    }
}
