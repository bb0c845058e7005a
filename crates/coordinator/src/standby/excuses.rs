//! What a standby tells an operator while its claim waits.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::problems::IS_A_STANDBY;
use tidemark_proto::{Edition, Revision};

use super::Standby;
use super::claim::{Claim, Draft};
use crate::timing::QUIET_STORE;

/// A claim that has waited this long for its witnesses is worth an operator's attention.
const NOTABLE_WAIT: Duration = Duration::from_secs(2);

impl Standby {
    /// Why it is not leading, for an operator.
    pub fn excuse(&self) -> &str {
        &self.excuse
    }

    pub(super) fn explain_claim(&mut self, now: Time) {
        let Some(Claim { draft: Some(draft), witnesses, began, .. }) = &self.claim else {
            return;
        };
        let Draft { record, lacks, objection, .. } = draft;
        if self.rivals.are_awaited(now) || self.watch.defers(now) {
            return self.excuse = IS_A_STANDBY.to_owned();
        }
        let excuses = witnesses.excuses(now, &record.marking);
        let (Revision(stored), Revision(heard)) =
            (record.view.revision, self.evidence.heard(record.view.cluster));
        self.excuse = if let Some(Edition { mark, .. }) = lacks {
            format!(
                "etcd shows that the witnesses accepted change {} (version {}), and none has given \
                 it: {excuses}. If every disk has gone back to a snapshot, put the newest back{}",
                mark.count,
                mark.highest,
                objection.as_ref().map_or(String::new(), |it| format!(". As it is, {it}"))
            )
        } else if let Some(objection) = objection {
            format!("{objection}. The coordinator waits for witnesses that have them: {excuses}")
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
        if self.excuse != excuse && now - self.began > QUIET_STORE {
            tracing::warn!("{excuse}");
            self.excuse = excuse;
        }
    }
}
