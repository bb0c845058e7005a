//! When a session that has caught up with the view may send its next request. Every way to a shard asks this.

use std::time::Duration;

use tidemark_dpr::{Seq, Session, SessionId, ShardId, Time};

use super::mirrors::Mirrors;
use super::suspensions::Suspensions;

pub(super) enum Obstacle {
    /// Its last operation is not known to be mirrored or committed.
    Unmirrored(ShardId, Seq),
    /// Its oldest uncommitted reply is too old, or it has too many.
    TooFarAhead,
}

pub(super) struct SendRule<'a> {
    pub mirrors: &'a Mirrors,
    pub suspensions: &'a Suspensions,
    pub max_exposure: Duration,
}

impl SendRule<'_> {
    /// A request `is_at_risk` if an attempt at it may have run in this world-line. Another adds no risk.
    #[inline(always)]
    pub fn check(
        &self,
        now: Time,
        session: &mut Session,
        to: ShardId,
        is_at_risk: bool,
    ) -> Result<(), Obstacle> {
        let is_lane = session.id() == SessionId::NONE;
        // A gateway's lane stays on its shard, and keeps a sequence number for each batch.
        if let Some((shard, seq)) =
            session.unmirrored().filter(|&(shard, _)| !(is_lane && shard == to))
        {
            if self.mirrors.lacks(shard, seq) {
                return Err(Obstacle::Unmirrored(shard, seq));
            }
            session.note_mirrored(session.worldline(), shard, seq);
        }
        let max_age = if is_lane {
            self.max_exposure
        } else {
            self.suspensions.limit(now, self.max_exposure)
        };
        if is_at_risk || session.may_send(now, max_age) {
            Ok(())
        } else {
            Err(Obstacle::TooFarAhead)
        }
    }
}
