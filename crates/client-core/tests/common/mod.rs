//! A view of a small cluster, for tests that play its workers.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::{ClusterId, Frontier, Incarnation, NodeId};
use tidemark_proto::{Layout, Member, Node, Phase, Placement, Revision, Settings, TokenKey, View};

/// One node for each address, with one worker, and `shards` dealt among them in runs.
pub fn view_of(workers: &[SocketAddr], shards: usize) -> View {
    let node = |address| {
        let member = Member { address, incarnation: Incarnation(1) };
        Node { workers: vec![Some(member)], is_draining: false }
    };
    let placement = |shard| {
        let owner = NodeId((shard * workers.len() / shards) as u16);
        Placement::new([owner].into_iter().collect(), Phase::Serving)
    };
    View {
        revision: Revision(1),
        cluster: ClusterId(7),
        token_key: TokenKey([7; 32]),
        settings: Settings {
            shards,
            copies: 1,
            max_loss: Duration::from_secs(1),
            session_ttl: Duration::from_secs(3600),
            lease: Duration::from_millis(600),
        },
        layout: Layout {
            founders: workers.len(),
            nodes: (0..).map(NodeId).zip(workers.iter().copied().map(node)).collect(),
            shards: (0..shards).map(placement).collect(),
        },
        frontier: Frontier::new(shards),
        restore: None,
        restored: None,
        masters: Default::default(),
        in_one_zone: Default::default(),
        archives: Vec::new(),
        streams: Default::default(),
        zones: Default::default(),
        eras: Default::default(),
        uptime: Default::default(),
    }
}
