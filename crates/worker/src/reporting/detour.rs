//! Getting reports to the leader when the path between the two machines has stalled.
//!
//! Every commit waits for every worker's reports, and a stalled path holds up all the connections
//! on it, the heartbeat's too. So a worker whose renewals go unanswered repeats its reports to the
//! standbys, which pass them on. A report is true whichever way it comes, and the leader ignores
//! those that it has. No lease is earned this way.
//!
//! A worker that has to stop while no leader is at work leaves its last reports with every coordinator.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ShardId, Time, Version};
use tidemark_proto::{Detour, LastReports, NodeToCoordinator, ShardReport};

use crate::context::{Context, Timer};

/// No leader is at work if none has renewed the lease for this long. A lease may outlast a whole stop.
const LAST_REPORTS_WITHIN: Duration = Duration::from_secs(2);
/// A little longer than a leader takes to answer, which grows with what it has to gather.
const TIMEOUT: Duration = Duration::from_millis(40);
const TIMEOUT_PER_WORKER: Duration = Duration::from_micros(80);
const MAX_TIMEOUT: Duration = Duration::from_millis(150);
/// With nothing to report, it still shows this often that the worker lives.
const SIGN_EVERY: Duration = Duration::from_millis(100);

/// What has gone by the detour since the leader last answered, in this world-line.
#[derive(Default)]
pub(super) struct Detoured {
    through: BTreeMap<ShardId, Version>,
    sign_at: Time,
    /// The highest version, and since when it has been that.
    highest: (Version, Time),
}

impl Detoured {
    pub fn send(&mut self, cx: &mut Context, now: Time) {
        let (Some(since), Some(view)) = (cx.uplink.unanswered_since(), &cx.view) else {
            return *self = Detoured::default();
        };
        if !cx.uplink.has_standbys() {
            return;
        }
        let mut due = since + TIMEOUT;
        if now >= due {
            let workers = view.layout.members().count() as u32;
            due = since + (TIMEOUT + TIMEOUT_PER_WORKER * workers).min(MAX_TIMEOUT);
        }
        if now < due {
            return cx.timers.set_by(Timer::Tend, due);
        }
        let may_be_awaited = now - since < view.settings.max_loss * 2;
        let mut reports = Vec::new();
        for shard in cx.shards.iter_mut().filter(|shard| shard.is_in_service()) {
            let sent = self.through.entry(shard.id).or_default();
            for report in shard.versions.all_reports(|at| shard.writer.may_commit(at)) {
                if report.through > *sent {
                    *sent = report.through;
                    reports.push(ShardReport { shard: shard.id, epoch: shard.epoch, report });
                }
            }
        }
        if !reports.is_empty() || now >= self.sign_at {
            reached("worker: sends its reports by a detour");
            self.sign_at = now + SIGN_EVERY;
            let (worker, incarnation) = (cx.config.worker, cx.config.member.incarnation);
            let (worldline, highest) = (view.frontier.worldline, cx.highest);
            let detour = Detour { worker, incarnation, worldline, highest, reports };
            cx.links.broadcast(cx.uplink.other_links(), &NodeToCoordinator::Detour(detour));
        }
        if may_be_awaited {
            self.keep_pace(cx, now);
        }
    }

    /// A version that depends on this worker commits only once this worker has passed its number.
    /// Word of the highest cannot get here, so without requests it moves on at the usual pace.
    fn keep_pace(&mut self, cx: &mut Context, now: Time) {
        let (version, since) = &mut self.highest;
        if *version != cx.highest {
            (*version, *since) = (cx.highest, now);
        } else if now - *since > cx.config.tuning.checkpoint {
            cx.highest = cx.highest.next();
            cx.timers.set_by(Timer::Tend, now);
        }
    }
}

/// With these, whoever leads next can commit what this worker ran before it has been started again.
pub(crate) fn send_last_reports(cx: &mut Context, now: Time) {
    if !is_leader_at_work(cx, now)
        && !planted("leave no last reports")
        && let Some(last) = last_reports(cx, now)
    {
        cx.links.broadcast(cx.uplink.links(), &NodeToCoordinator::LastReports(last));
    }
}

pub(crate) fn is_leader_at_work(cx: &Context, now: Time) -> bool {
    let lease = cx.view.as_ref().map_or(Duration::ZERO, |view| view.settings.lease);
    let excess = lease.saturating_sub(LAST_REPORTS_WITHIN);
    let excess = if planted("wait out a long lease") { Duration::ZERO } else { excess };
    now + excess < cx.uplink.lease_until()
}

/// Of all that it has persisted above the cut, if it is on record.
pub(crate) fn last_reports(cx: &mut Context, now: Time) -> Option<LastReports> {
    let view = cx.view.as_ref().filter(|_| cx.is_admitted())?;
    let (worldline, highest) = (view.frontier.worldline, cx.highest);
    let (mut reports, mut ends) = (Vec::new(), Vec::new());
    for shard in cx.shards.iter_mut() {
        let (id, epoch) = (shard.id, shard.epoch);
        let all = shard.lasting_reports();
        reports.extend(all.into_iter().map(|report| ShardReport { shard: id, epoch, report }));
        ends.push((id, epoch, shard.versions.newest_used()));
    }
    let (worker, incarnation) = (cx.config.worker, cx.config.member.incarnation);
    let detour = Detour { worker, incarnation, worldline, highest, reports };
    Some(LastReports { detour, ends, made_at: now })
}
