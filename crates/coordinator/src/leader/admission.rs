//! Which processes may not join. One that is turned away changes nothing: it replaces no link,
//! causes no rollback, and what it has heard is not held against the store.
//!
//! A second machine with an id that is in use may give the same address as the first. It then looks
//! like a restart, until the first is heard again. So a worker from a new supervisor is held back while
//! one from the last is connected and has spoken within half a [grace](tidemark_proto::Settings::grace).
//! If the other is still speaking a grace later, the newcomer is turned away.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::{Join, Member, WorkerId};

use super::context::Context;
use crate::wrong_disk;

/// How long a node must have been silent before one at another address may take its id.
const REPLACE_AFTER: Duration = Duration::from_secs(5);
/// A supervisor knows by these words that another machine has its node's id.
pub const ALREADY_RUNNING: &str = "is already running";

/// What to do with a process that has asked to join.
#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Admit,
    /// Ask again soon.
    Hold,
    /// With the reason, for its operator.
    Refuse(String),
}

/// `asked_at` is when the join arrived.
pub fn judge(cx: &mut Context, now: Time, join: &Join, asked_at: Time) -> Admission {
    match refusal(cx, now, join) {
        Some(reason) => Admission::Refuse(reason),
        None if cx.is_on_record(join) => Admission::Admit,
        None if is_too_early(cx, now, join) => Admission::Hold,
        None => judge_beside_another_run(cx, now, join, asked_at),
    }
}

/// A new leader does not know which machines the last one turned away, so they say it themselves.
/// Such a one waits until the leader has listened for the other for as long as usual.
fn is_too_early(cx: &Context, now: Time, join: &Join) -> bool {
    join.disk.was_turned_away
        && cx.roster.unheard_for(now, join.worker) < replace_after(cx)
        && cx.roster.workers_of(join.worker.node).all(|it| it.join.is_none())
}

fn judge_beside_another_run(cx: &mut Context, now: Time, join: &Join, asked_at: Time) -> Admission {
    let (node, grace) = (join.worker.node, cx.view.settings.grace());
    let is_known = cx.roster.turned_away.get(&node) == Some(&join.supervisor);
    let others = cx.roster.workers_of(node).filter(|it| is_known || it.link.is_some());
    let others = others.filter_map(|it| Some((it.heard, it.join.as_ref()?)));
    let others = others.filter(|(_, other)| other.supervisor != join.supervisor);
    let Some((heard, &Join { worker, .. })) = others.max_by_key(|&(heard, _)| heard) else {
        return Admission::Admit;
    };
    // One that is known to be a second machine waits as long as it would at another address, so that
    // it does not take the id whenever the first pauses or restarts.
    let is_second = match is_known {
        true => cx.roster.unheard_for(now, worker) < replace_after(cx),
        // A join alone shows nothing, since a run that lost power may have left it on an open link.
        false => cx.roster.workers[&worker].has_answered && heard > asked_at + grace,
    };
    if is_second {
        cx.roster.turned_away.insert(node, join.supervisor);
        return Admission::Refuse(already_running(worker, "on another machine with this address"));
    }
    if is_known {
        cx.roster.turned_away.remove(&node);
    }
    if now - heard < grace / 2 { Admission::Hold } else { Admission::Admit }
}

fn replace_after(cx: &Context) -> Duration {
    REPLACE_AFTER.max(cx.view.settings.grace() * 2)
}

/// Why this process must not join, for its operator.
pub fn refusal(cx: &Context, now: Time, join: &Join) -> Option<String> {
    if join.worker.index >= join.node_workers {
        return Some("its index is out of range".to_owned());
    }
    wrong_disk::refusal(&cx.view, cx.finder.positions(), join).or_else(|| {
        let (worker, member) = wrong_disk::rivals(&cx.view.layout, join)
            .find(|&(worker, member)| may_be_running(cx, now, worker, member))?;
        reached("coordinator: turns away a second node with one id");
        Some(already_running(worker, &format!("at {}", member.address)))
    })
}

fn may_be_running(cx: &Context, now: Time, worker: WorkerId, member: Member) -> bool {
    let latest = cx.roster.workers.get(&worker).and_then(|presence| presence.join.as_ref());
    // Once a successor has been let in, what is heard from this worker is the successor's word.
    // Hearing few nodes is no excuse here, since the rest may be those that are turned away.
    latest.is_none_or(|join| join.member.address == member.address)
        && cx.roster.unheard_for(now, worker) < replace_after(cx)
}

fn already_running(worker: WorkerId, place: &str) -> String {
    format!(
        "{worker} {ALREADY_RUNNING}, {place}. Give this node an id of its own, or stop that one, and \
         this one will replace it after {REPLACE_AFTER:?}"
    )
}
