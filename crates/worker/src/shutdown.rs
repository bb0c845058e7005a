//! Stopping cleanly: the shards are released once all that they ran is committed, and the worker
//! stays for as long as other workers' shards need its copies or its marks.
//!
//! While a shard's committed data is only in this worker's memory, the worker keeps running,
//! however long it takes to refill a copy.
//!
//! If nothing commits, it gives up waiting, and leaves a [`ReportFile`](crate::ReportFile) for the next leader.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::{planted, reached};
use tidemark_proto::Phase;

use super::context::{Context, Timer};
use super::copies::ReplicaHost;
use super::ownership::Ownership;
use super::reporting::{is_leader_at_work, send_last_reports};
use super::shard::Shard;
use super::witness::Witness;

/// How long a stopping worker waits for its shards to be released and for the leader to let it go,
/// once nothing more is being persisted.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);
/// How long it then stays, so that the witnesses can be changed and its last messages leave.
const STOP_LINGER: Duration = Duration::from_millis(150);
/// With no leader, others answer until their leases end, and then need its copies to persist that.
const STAY_PAST_LEASE: Duration = Duration::from_secs(3);
/// Those that it sends as it exits may be lost, along with a relay that is stopping too.
const LAST_REPORTS_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Shutdown {
    /// It has been told to stop, and has put that off until its shards are on disk.
    is_stop_put_off: bool,
    /// Once it is stopping, when it gives up waiting.
    stop_at: Option<Time>,
    last_reports_at: Time,
    /// It has found no leader at work, and has put off giving up until its lease is over.
    has_lacked_leader: bool,
    /// The leader has said that no shard needs it.
    may_exit: bool,
    /// Since when it has had nothing to wait for.
    unneeded_since: Option<Time>,
}

impl Shutdown {
    pub fn begin(&mut self, cx: &mut Context, now: Time, ownership: &Ownership) {
        if let Some(shard) = ownership.only_in_memory(cx) {
            reached("worker: puts off stopping");
            tracing::error!(
                %shard,
                "not stopping yet: no disk holds this shard, and it is being written again from \
                 memory. If its disk takes no writes, free some space or drain this node. Killing \
                 this process would lose the shard"
            );
            self.is_stop_put_off = true;
            return;
        }
        self.is_stop_put_off = false;
        cx.is_stopping = true;
        self.stop_at.get_or_insert(now + STOP_TIMEOUT);
        self.last_reports_at = now + LAST_REPORTS_EVERY;
        cx.shards.iter_mut().for_each(|shard| shard.writer.probe(now));
        cx.uplink.send_states_soon();
        cx.timers.set_by(Timer::Chores, now);
    }

    /// Returns whether the worker may exit.
    pub fn review(
        &mut self,
        cx: &mut Context,
        now: Time,
        ownership: &Ownership,
        witness: &Witness,
        host: &mut ReplicaHost,
    ) -> bool {
        let is_wanted = (self.is_stop_put_off || cx.is_stopping) && !host.is_closing();
        let is_probing = || cx.shards.iter().any(Shard::is_probing);
        if is_wanted && ownership.only_in_memory(cx).is_some() {
            // The leader is told that it stays, so it must ask again.
            self.may_exit = false;
            self.handle_still_needed(now);
            return false;
        } else if is_wanted && is_probing() {
            return false;
        }
        if self.is_stop_put_off {
            self.begin(cx, now, ownership);
        }
        let is_needed = cx.is_stopping && self.is_needed(cx, ownership);
        let Some(stop_at) = &mut self.stop_at else { return false };
        self.unneeded_since = (!is_needed).then(|| self.unneeded_since.unwrap_or(now));
        if is_needed && is_wanted {
            let deadlines = cx.shards.iter().map(|shard| shard.reported.1 + STOP_TIMEOUT);
            *stop_at = deadlines.fold(*stop_at, Time::max);
            if !is_leader_at_work(cx, now)
                && !std::mem::replace(&mut self.has_lacked_leader, true)
                && !planted("wait out a long lease")
            {
                *stop_at = (*stop_at).max(cx.uplink.lease_until() + STAY_PAST_LEASE);
            }
        }
        let linger = if witness.is_noting() { STOP_TIMEOUT } else { STOP_LINGER };
        let is_due = host.is_closing()
            || now >= self.unneeded_since.map_or(*stop_at, |since| since + linger);
        if is_needed && is_wanted && (is_due || now >= self.last_reports_at) {
            self.last_reports_at = now + LAST_REPORTS_EVERY;
            send_last_reports(cx, now);
        }
        is_due && host.close_copies(cx, now)
    }

    /// Whether an answered operation might be lost if this worker exited now. Only a leader knows
    /// that none would. While there is none, any shard in service may yet need this worker.
    pub fn is_needed(&self, cx: &Context, ownership: &Ownership) -> bool {
        let is_any_in_service = match &cx.view {
            Some(view) => {
                view.layout.shards.iter().any(|it| !matches!(it.phase, Phase::Loading(_)))
            }
            // A dead worker's successor has its copies, though it has not heard of them yet.
            None => !cx.config.dead.is_empty(),
        };
        let may_others_need_it = !self.may_exit && (cx.uplink.has_leader() || is_any_in_service);
        (may_others_need_it && !planted("stop without the leader's word"))
            || ownership.is_yet_to_adopt()
            || cx.shards.iter().any(|shard| !shard.is_loaded_only())
    }

    pub fn handle_still_needed(&mut self, now: Time) {
        self.stop_at = self.stop_at.map(|at| at.max(now + STOP_TIMEOUT));
    }

    pub fn handle_may_exit(&mut self) {
        self.may_exit = self.stop_at.is_some();
    }
}
