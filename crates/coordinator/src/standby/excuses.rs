//! What a standby tells an operator while its claim waits.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{Edition, Revision};

use super::claim::{Claim, Draft};
use super::{Standby, TIMEOUT};

/// A claim that has waited this long for its witnesses is worth an operator's attention.
const NOTABLE_WAIT: Duration = Duration::from_secs(2);

impl Standby {
    /// Why it is not leading, for an operator.
    pub fn excuse(&self) -> &str {
        &self.excuse
    }

    pub(super) fn explain_claim(&mut self, now: Time) {
        let Some(claim @ Claim { draft: Some(draft), witnesses, began, .. }) = &self.claim else {
            return;
        };
        let Draft { record, lacks, .. } = draft;
        if now < self.rivals.until.max(self.defers_until) {
            return self.excuse = "this coordinator is a standby".to_owned();
        }
        let excuses = witnesses.excuses(now, &record.marking);
        let (Revision(stored), Revision(heard)) =
            (record.view.revision, self.evidence.heard(record.view.cluster));
        let unheard: Vec<u16> = claim.unheard().map(|node| node.0).collect();
        self.excuse = if !unheard.is_empty() {
            format!(
                "the coordinator waits for nodes {unheard:?}, since its own machine is the only witness \
                 of its store, and they may have a newer record. Start each with its own disk. If one \
                 is gone for good, start a node with its id and an empty directory. One that holds no \
                 shard may instead be deleted from the config, before this node is restarted"
            )
        } else if let Some(Edition { mark, .. }) = lacks {
            format!(
                "etcd shows that the witnesses accepted change {} (version {}), and none has given \
                 it: {excuses}. If every disk has gone back to a snapshot, put the newest back, or \
                 delete the store in etcd to give up what came after the snapshot",
                mark.count, mark.highest
            )
        } else if heard > stored {
            format!(
                "the coordinator's store is at revision {stored} but workers have heard {heard}, so \
                 it waits for witnesses that have a newer record: {excuses}"
            )
        } else {
            format!(
                "the coordinator waits for witnesses, to be sure that it has the newest record: \
                 {excuses}"
            )
        };
        if now - *began > NOTABLE_WAIT && self.logged != self.excuse {
            tracing::warn!("{}", self.excuse);
            self.logged.clone_from(&self.excuse);
        }
    }

    pub(super) fn explain_search(&mut self, now: Time, excuse: String) {
        if self.excuse != excuse && now - self.began > TIMEOUT {
            tracing::warn!("{excuse}");
            self.excuse = excuse;
        }
    }
}
