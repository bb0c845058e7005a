//! A gateway's own check that it could get a write to every shard, whether or not any client is writing.
//!
//! It sends each owner on another machine a large probe every second, and keeps telling the leader of the
//! longest wait. If there are many owners it takes them in turn, from its own node onwards. A fault of one
//! machine then still shows at once, and only that of a single path waits for its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{GatewayReport, Layout, Link, Links, Member, PathProbe, WorkerId};

const REPORT_EVERY: Duration = Duration::from_millis(250);
const ROUND_EVERY: Duration = Duration::from_secs(1);
/// Up to this many owners are all probed in each round, on links that stay open.
const MAX_KEPT_LINKS: usize = 16;
/// How many are probed in each round if there are more.
const PROBES_IN_TURN: usize = 2;

struct Path {
    member: Member,
    probe: PathProbe,
    /// For the probe's answer, leaving out any time in which the gateway itself was held up.
    waited: Duration,
}

pub struct PathChecks {
    node: NodeId,
    /// In the order of their turns. `None` once the layout has changed.
    owners: Option<Vec<(WorkerId, Member)>>,
    turns: usize,
    paths: BTreeMap<WorkerId, Path>,
    round_at: Time,
    report_at: Time,
}

impl PathChecks {
    pub fn new(node: NodeId) -> PathChecks {
        let (owners, turns, paths, round_at, report_at) = Default::default();
        PathChecks { node, owners, turns, paths, round_at, report_at }
    }

    pub fn note_new_layout(&mut self) {
        self.owners = None;
    }

    pub fn next_deadline(&self) -> Time {
        self.report_at
    }

    /// Returns whether the link is a probe's.
    pub fn handle_answer(&mut self, link: Link) -> bool {
        self.paths.values_mut().any(|path| path.probe.handle_answer(link))
    }

    /// Sends the probes that are due, and returns the report if that is.
    pub fn tick(&mut self, now: Time, layout: &Layout, links: &mut Links) -> Option<GatewayReport> {
        if now < self.report_at {
            return None;
        }
        self.report_at = now + REPORT_EVERY;
        let owners = self.owners.get_or_insert_with(|| owners_in_turn(layout, self.node));
        let are_few = owners.len() <= MAX_KEPT_LINKS;
        self.paths.retain(|&worker, path| {
            let is_kept =
                (are_few || path.probe.is_owed()) && owners.contains(&(worker, path.member));
            if !is_kept {
                path.probe.close(links);
            } else if path.probe.is_owed() {
                path.waited += REPORT_EVERY;
                path.probe.send(path.member.address, links);
            } else {
                path.waited = Duration::ZERO;
            }
            is_kept
        });
        // A cluster that is starting or recovering is not healthy anyway, and has better use for new links.
        if now >= self.round_at
            && ShardId::all(layout.shards.len()).all(|it| layout.route(it).is_some())
        {
            self.round_at = now + ROUND_EVERY;
            let room = MAX_KEPT_LINKS.saturating_sub(self.paths.len());
            for _ in 0..if are_few { owners.len() } else { PROBES_IN_TURN.min(room) } {
                let (worker, member) = owners[self.turns % owners.len()];
                self.turns += 1;
                let new = Path { member, probe: PathProbe::default(), waited: Duration::ZERO };
                self.paths.entry(worker).or_insert(new).probe.send(member.address, links);
            }
        }
        let waits = self.paths.iter().map(|(&worker, path)| (worker, path.waited));
        let unanswered = waits.filter(|it| !it.1.is_zero()).max_by_key(|it| it.1);
        Some(GatewayReport { node: self.node, unanswered })
    }
}

/// One worker of each other node comes before a second of any. Neighbours begin with different ones.
fn owners_in_turn(layout: &Layout, own: NodeId) -> Vec<(WorkerId, Member)> {
    let shards = ShardId::all(layout.shards.len());
    let owners: BTreeMap<_, _> =
        shards.filter_map(|it| layout.route(it).map(|member| (layout.owner(it), member))).collect();
    let mut owners: Vec<_> = owners.into_iter().filter(|(worker, _)| worker.node != own).collect();
    owners.sort_by_cached_key(|(WorkerId { node, index }, _)| {
        let place = (usize::from(*index) + usize::from(own.0)) % layout.nodes[node].workers.len();
        (place, node.0.wrapping_sub(own.0))
    });
    owners
}
