//! Which nodes relay, and for whom. Each worker works it out from its config, and they need not agree.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use tidemark_dpr::NodeId;
use tidemark_proto::{WorkerId, Zones};
use xxhash_rust::xxh3::xxh3_64;

/// With fewer, losing one would leave no other.
const MIN_RELAYS: usize = 2;

/// About the square root of `workers`, so that a relay and a coordinator have as many links.
/// They are spread over `nodes`, and keep off those that `coordinate` if enough others are left.
pub fn choose_nodes<N: Copy>(
    nodes: &[N],
    coordinate: impl Fn(N) -> bool,
    workers: usize,
) -> Vec<N> {
    let wanted = workers.isqrt().max(MIN_RELAYS);
    let others: Vec<N> = nodes.iter().copied().filter(|&node| !coordinate(node)).collect();
    let fit = if others.len() >= wanted { &others } else { nodes };
    let count = if fit.len() < MIN_RELAYS { 0 } else { wanted.min(fit.len()) };
    (0..count).map(|nth| fit[nth * fit.len() / count]).collect()
}

/// The order in which a worker tries the relays. Each has its own, so that the workers of a relay
/// that is lost scatter over the rest. Zones take turns in it, so that the next is outside a lost zone.
pub fn order_for(
    worker: WorkerId,
    relays: &BTreeMap<NodeId, SocketAddr>,
    zones: &Zones,
) -> Vec<SocketAddr> {
    let mut nodes: Vec<NodeId> = relays.keys().copied().collect();
    nodes.sort_by_cached_key(|node| xxh3_64(format!("{worker} {}", relays[node]).as_bytes()));
    zones.in_turns(nodes.into_iter()).into_iter().map(|(_, node)| relays[&node]).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_thousand_workers_share_the_relays_and_scatter_when_one_is_lost() {
        let nodes = choose_nodes(&(0..1024).collect::<Vec<u16>>(), |node| node < 3, 1024);
        assert!(nodes.len() == 32 && nodes.iter().all(|&node| node >= 3));
        let relays = nodes.iter().map(|&it| (NodeId(it), ([10, 0, 0, 1], it).into())).collect();
        let mut seconds = BTreeMap::<_, Vec<_>>::new();
        for node in (0..1024).map(NodeId) {
            let order = order_for(WorkerId { node, index: 0 }, &relays, &Zones::default());
            seconds.entry(order[0]).or_default().push(order[1]);
        }
        for next in seconds.values() {
            assert!(next.len() < 64 && BTreeSet::from_iter(next).len() > 8, "{next:?}");
        }
    }

    #[test]
    fn one_node_has_no_relay_and_two_have_two() {
        assert!(choose_nodes(&[0], |_| true, 200).is_empty());
        assert_eq!(choose_nodes(&[0, 1], |node| node == 0, 200), [0, 1]);
    }
}
