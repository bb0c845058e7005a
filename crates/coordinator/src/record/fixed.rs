//! Records from before structs could gain fields. These shapes never change.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;
use tidemark_dpr::{Epoch, NodeId};
use tidemark_proto::{
    Copies, Format, Layout, Member, MigrationTarget, Node, Phase, Placement, Settings, WorkerId,
};

use super::{HEAD, Head, LAYOUT};
use crate::Contents;

type FixedSettings = (usize, usize, Duration, Duration, Duration);
type FixedPlacement =
    (NodeId, Epoch, Phase, Copies, Option<NodeId>, Vec<WorkerId>, Option<MigrationTarget>);

#[derive(Deserialize)]
struct FixedLayout {
    founders: usize,
    /// Each node's workers, and whether it is draining.
    nodes: BTreeMap<NodeId, (Vec<Option<Member>>, bool)>,
    shards: Vec<FixedPlacement>,
}

/// Such a cluster was stopped whole to be upgraded, so it goes straight to a format of this build's.
pub(super) fn read(contents: &Contents) -> Result<(Head, Layout), String> {
    let Head::<FixedSettings> { cluster, token_key, settings, worldline, fenced, leader, .. } =
        super::read(contents, HEAD)?;
    let (shards, copies, max_loss, session_ttl, lease) = settings;
    let settings = Settings { shards, copies, max_loss, session_ttl, lease };
    let head =
        Head { format: Format::OLDEST, cluster, token_key, settings, worldline, fenced, leader };

    let FixedLayout { founders, nodes, shards } = super::read(contents, LAYOUT)?;
    let node =
        |(id, (workers, is_draining))| (id, Node { workers, is_draining, ..Node::default() });
    let placement =
        |(owner, epoch, phase, copies, retiring, migrated, migration_target)| Placement {
            owner,
            epoch,
            retiring,
            migrated,
            migration_target,
            ..Placement::new(copies, phase)
        };
    let nodes = nodes.into_iter().map(node).collect();
    Ok((head, Layout { founders, nodes, shards: shards.into_iter().map(placement).collect() }))
}
