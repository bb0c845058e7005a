//! An operator's orders: a drain, the turn to restart a node, a new archive, and the steps of a restore.

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{ArchiveId, Change, Node, RestartId, Restore, RestoreId, RestoreStep};

use super::context::Context;

/// Why an order is not carried out. The operator is sent these words.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    #[error("there is no node {0}")]
    NoSuchNode(NodeId),
    #[error("node {0} is the last that could take shards; add another first")]
    LastNode(NodeId),
    #[error("the last order for node {0} is not durable yet; `tidemark status` says why")]
    EarlierOrder(NodeId),
    #[error("another `tidemark restart` has the turn, for node {0}")]
    OtherRestart(NodeId),
    #[error("another restore has taken this one's place")]
    RestoreReplaced,
    #[error("another kind of restore is unfinished; `tidemark status` says which to run again")]
    OtherKindOfRestore,
    #[error("a restore of other shards is unfinished, and this one must include them")]
    OtherShards,
    #[error("a switchover has closed this cluster; run that again, or with --undo")]
    SwitchingOver,
    #[error("an undo, or another switchover, has taken this one's place")]
    SwitchoverReplaced,
    #[error("a standby has taken this cluster's place, so it stays closed; start a new one")]
    Replaced,
    #[error("the cluster has yet to read its archive; see `tidemark status`")]
    AwaitsArchive,
    #[error("this standby has been promoted, so it follows that archive no more")]
    Promoted,
}

pub fn set_draining(cx: &mut Context, id: NodeId, is_draining: bool) -> Result<(), OrderError> {
    let nodes = &cx.view.layout.nodes;
    let node = nodes.get(&id).ok_or(OrderError::NoSuchNode(id))?;
    if is_draining && nodes.iter().all(|(&other, node)| other == id || node.is_draining) {
        return Err(OrderError::LastNode(id));
    }
    if node.is_draining != is_draining {
        // The status would show this order as carried out, and the earlier one could still outlive it.
        if cx.announced.layout.nodes.get(&id).is_some_and(|it| it.is_draining) == is_draining {
            return Err(OrderError::EarlierOrder(id));
        }
        cx.decide(Change::Node(id, Node { is_draining, ..node.clone() }));
    }
    Ok(())
}

/// Lets one `tidemark restart` at a time look at the cluster and stop a node.
#[derive(Default)]
pub struct RestartTurn(Option<(RestartId, NodeId, Time)>);

impl RestartTurn {
    pub fn take(&mut self, now: Time, id: RestartId, node: NodeId) -> Result<(), OrderError> {
        match self.0 {
            Some((holder, node, until)) if holder != id && now < until => {
                Err(OrderError::OtherRestart(node))
            }
            _ => {
                self.0 = Some((id, node, now + RestartId::TURN));
                Ok(())
            }
        }
    }

    pub fn end(&mut self, id: RestartId) {
        self.0.take_if(|(holder, ..)| *holder == id);
    }
}

/// Keeps a restore that is filling the cluster from opening it, since some of what it wrote is lost.
pub fn disown_restore(cx: &mut Context) {
    if let Some(restore) = cx.view.restore.clone().filter(|it| it.is_filling) {
        let mut id = RestoreId(restore.id.0.wrapping_add(1));
        // Or notes that went with a shard would pass for those that its promotion had deleted.
        if id.is_of_standby() {
            id.0 &= !RestoreId(0).taken_over().0;
        }
        cx.decide(Change::Restore(Restore { id, ..restore }));
    }
}

/// While a switchover has the cluster closed, the archive stays the one that may get its mark.
pub fn record_archive(cx: &mut Context, id: ArchiveId) {
    let is_switching = cx.view.restore.as_ref().is_some_and(|it| it.id.is_of_switchover());
    if !is_switching && !cx.view.archives_to(id) {
        cx.decide(Change::Archive(id));
    }
}

/// Closes the cluster for good.
pub fn close_as_replaced(cx: &mut Context) {
    let replaced = Restore::closing(RestoreId::REPLACED);
    if cx.view.restore.as_ref() != Some(&replaced) {
        tracing::warn!("a standby has been promoted from this cluster's archive, so it closes");
        cx.decide(Change::Restore(replaced));
    }
}

/// A standby may have been promoted while the leader stood still.
pub fn await_archive(cx: &mut Context) {
    if cx.view.restore.is_none() && !cx.view.archives.is_empty() {
        cx.decide(Change::Restore(Restore::closing(RestoreId::RESUMED)));
    }
}

pub fn stop_awaiting_archive(cx: &mut Context) {
    if cx.view.closed_by().is_some_and(RestoreId::awaits_archive) {
        cx.decide(Change::Reopened);
    }
}

/// Any step may be repeated. The newest restore to close the cluster has it.
pub fn restore(cx: &mut Context, id: RestoreId, step: RestoreStep) -> Result<(), OrderError> {
    let current = cx.view.restore.as_ref();
    let next = match (step, current) {
        (_, Some(it)) if it.id == RestoreId::REPLACED => return Err(OrderError::Replaced),
        (_, Some(it)) if it.id.awaits_archive() => return Err(OrderError::AwaitsArchive),
        // Its keys are now its clients', even if it has none.
        (RestoreStep::Close, None)
            if cx.view.restored.is_some_and(|it| id.follows_same_source(it)) =>
        {
            return Err(OrderError::Promoted);
        }
        (_, Some(it)) if it.id.is_of_switchover() && !id.is_of_switchover() => {
            return Err(OrderError::SwitchingOver);
        }
        // Either would open the cluster on what the other has half written.
        (RestoreStep::Close | RestoreStep::CloseFor(_), Some(it))
            if it.id.is_of_some_shards() != id.is_of_some_shards()
                || it.id.is_of_switchover() != id.is_of_switchover() =>
        {
            return Err(OrderError::OtherKindOfRestore);
        }
        (RestoreStep::CloseFor(shards), Some(it)) if it.reaches_beyond(&shards) => {
            return Err(OrderError::OtherShards);
        }
        (RestoreStep::CloseFor(shards), _) => Restore { id, is_filling: false, shards },
        (RestoreStep::Close, Some(it)) => Restore { id, ..it.clone() },
        (RestoreStep::Close, None) => Restore::closing(id),
        (RestoreStep::Open, _) if cx.view.restored == Some(id) => return Ok(()),
        // A switchover fills nothing, and only asks whether it still has the cluster.
        (RestoreStep::Fill, Some(it)) if it.id == id && id.is_of_switchover() => return Ok(()),
        (RestoreStep::Fill, Some(it)) if it.id == id => Restore { is_filling: true, ..it.clone() },
        (RestoreStep::Open, Some(it)) if it.id == id => {
            cx.decide(Change::Restored(id));
            return Ok(());
        }
        _ if id.is_of_switchover() => return Err(OrderError::SwitchoverReplaced),
        (RestoreStep::Fill | RestoreStep::Open, _) => return Err(OrderError::RestoreReplaced),
    };
    if current != Some(&next) {
        cx.decide(Change::Restore(next));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarts_turn_passes_on_only_when_it_is_ended_or_has_run_out() {
        let (mut turn, start) = (RestartTurn::default(), Time::default());
        let (first, second, node) = (RestartId(1), RestartId(2), NodeId(0));
        turn.take(start, first, node).unwrap();
        turn.end(second);
        turn.take(start + RestartId::TURN / 2, second, node).unwrap_err();
        turn.take(start + RestartId::TURN, second, node).unwrap();
        turn.take(start + RestartId::TURN, first, node).unwrap_err();
        turn.end(second);
        turn.take(start + RestartId::TURN, first, node).unwrap();
    }
}
