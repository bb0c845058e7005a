//! What an operator asks of the leader: its status, a drain, the use of an old disk, and the steps of a restore.

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{
    Change, CoordinatorToOperator, Link, Links, Node, Restore, RestoreId, RestoreStep,
};

use super::{Leader, RENEWAL_TIMEOUT};

/// Why an order is not carried out. The operator is sent these words.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    #[error("there is no node {0}")]
    NoSuchNode(NodeId),
    #[error("node {0} is the last that could take shards; add another first")]
    LastNode(NodeId),
    #[error("the last order for node {0} is not durable yet; `tidemark status` says why")]
    EarlierOrder(NodeId),
    #[error("another restore has taken this one's place")]
    RestoreReplaced,
}

impl Leader {
    /// A deposed leader would show an old cut, so one that could be deposed answers after a swap and
    /// a round of the witnesses.
    pub fn handle_get_status(&mut self, now: Time, link: Link, links: &mut Links) {
        if self.config.is_store_shared {
            self.next.requests.askers.insert(link);
            self.write_within(now, RENEWAL_TIMEOUT);
        } else {
            links.send(link, &CoordinatorToOperator::Status(Box::new(self.status(now))));
        }
    }

    pub fn handle_get_health(&mut self, now: Time, link: Link, node: NodeId) {
        self.health_askers.add(link, node);
        self.write_for_health_askers(now);
    }

    pub(super) fn write_for_health_askers(&mut self, now: Time) {
        if let Some(turn) = self.health_askers.next_turn() {
            self.write_within(now, turn - now);
        }
    }

    pub fn set_draining(&mut self, id: NodeId, is_draining: bool) -> Result<(), OrderError> {
        let nodes = &self.view.layout.nodes;
        let node = nodes.get(&id).ok_or(OrderError::NoSuchNode(id))?;
        if is_draining && nodes.iter().all(|(&other, node)| other == id || node.is_draining) {
            return Err(OrderError::LastNode(id));
        }
        if node.is_draining != is_draining {
            // The status would show this order as carried out, and the earlier one could still outlive it.
            if self.announced.layout.nodes.get(&id).is_some_and(|it| it.is_draining) == is_draining
            {
                return Err(OrderError::EarlierOrder(id));
            }
            self.decide(Change::Node(id, Node { is_draining, ..node.clone() }));
        }
        Ok(())
    }

    /// It does nothing unless the node's disk waits for this order.
    pub fn accept_disk(&mut self, node: NodeId) {
        self.disks.accept(node);
    }

    /// Any step may be repeated. The newest restore to close the cluster has it.
    pub fn restore(&mut self, id: RestoreId, step: RestoreStep) -> Result<(), OrderError> {
        let current = self.view.restore;
        let is_filling = match step {
            RestoreStep::Close => current.is_some_and(|it| it.is_filling),
            RestoreStep::Open if self.view.restored == Some(id) => return Ok(()),
            _ if current.is_none_or(|it| it.id != id) => return Err(OrderError::RestoreReplaced),
            RestoreStep::Fill => true,
            RestoreStep::Open => {
                self.decide(Change::Restored(id));
                return Ok(());
            }
        };
        if current != Some(Restore { id, is_filling }) {
            self.decide(Change::Restore(Restore { id, is_filling }));
        }
        Ok(())
    }
}
