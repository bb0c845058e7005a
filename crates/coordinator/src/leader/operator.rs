//! What an operator may order: a drain, and the steps of a restore.

use tidemark_dpr::NodeId;
use tidemark_proto::{Change, Node, Restore, RestoreId, RestoreStep};

use super::context::Context;

/// Why an order is not carried out. The operator is sent these words.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    #[error("there is no node {0}; `tidemark status` lists the nodes")]
    NoSuchNode(NodeId),
    #[error("node {0} is the last that could take shards; add another first")]
    LastNode(NodeId),
    #[error("this restore is not the one under way; let that one finish, or start again")]
    RestoreReplaced,
}

pub(super) fn set_draining(
    cx: &mut Context,
    id: NodeId,
    is_draining: bool,
) -> Result<(), OrderError> {
    let nodes = &cx.view.layout.nodes;
    let node = nodes.get(&id).ok_or(OrderError::NoSuchNode(id))?;
    if is_draining && nodes.iter().all(|(&other, node)| other == id || node.is_draining) {
        return Err(OrderError::LastNode(id));
    }
    if node.is_draining != is_draining {
        cx.decide(Change::Node(id, Node { is_draining, ..node.clone() }));
    }
    Ok(())
}

/// Runs one step of a restore. The cluster belongs to the restore that closed it last. An open
/// cluster refuses to be opened, since it may hold the backup of a restore that took this one's place.
pub(super) fn restore(
    cx: &mut Context,
    id: RestoreId,
    step: RestoreStep,
) -> Result<(), OrderError> {
    let current = cx.view.restore;
    let next = match step {
        RestoreStep::Close => {
            Some(Restore { id, is_filling: current.is_some_and(|it| it.is_filling) })
        }
        _ if current.is_none_or(|it| it.id != id) => {
            return Err(OrderError::RestoreReplaced);
        }
        RestoreStep::Fill => Some(Restore { id, is_filling: true }),
        RestoreStep::Open => None,
    };
    if next != current {
        cx.decide(Change::Restore(next));
    }
    Ok(())
}
