//! Leading with the witnesses alone, while a shared store is late or has stopped working.
//!
//! An election of etcd's takes seconds, and a member that votes with an old disk can leave all of it hung, or split in
//! two. But the witnesses' rules trust no store. To them, one in a coordinator's own memory is only an old one. So:
//!
//! - A leader whose swap is [late](crate::timing), or fails, makes it in memory instead, and goes on granting leases.
//! - But only the real store can show that every disk has gone back. So the leader *withholds* any change that it lacks,
//!   until it is *waived*: it has been away for ten seconds of late, or is [too slow](crate::store_timing). No lease shortens that.
//! - A standby that suspects a leader which had waived the store takes it in memory too. It needs most witnesses to have
//!   run since they accepted a record, and then no disk that has gone back can matter.
//! - If most coordinators or nodes have [known no leader](crate::leaderless) for a while, one whose store fails takes
//!   the store in memory too, with the usual witnesses.
//! - But if every witness has restarted, all their disks may be from one snapshot, and only the real
//!   store could show that. So it then waits until that can be read, or an operator accepts the risk.
//! - The nodes keep a note of any [dispute](crate::disputes), so doing without the store ends none.
//! - While it leads so, it keeps trying to write its record to the real store, and goes back once that is
//!   [quick](crate::store_timing). It steps down, with nothing written, if that store has a successor's record or
//!   [shows commits](crate::disputes) that its own lacks. `models/lagging_store.py` searches these rules.
//! - Workers that are stopping are asked to stay until it leads, so that all they answered commits. A leader that is
//!   stopping writes the real store once more.
//!
//! With one copy, an operator may let one witness go on alone, and then only the store shows that its
//! disk has gone back. So such a cluster does this only for a stop, and only while it has three.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::{planted, reached};
use tidemark_proto::{Announced, DisputeNote, Revision, Term};

use super::disputes::shown_by;
use super::record::{Record, commit_ahead};
use super::store::log_store_written_again;
use super::witnesses::ENOUGH_WITNESSES;
use super::{Contents, CoordinatorConfig, CoordinatorStore, StoreReply, StoreRequest};
use crate::timing::{FAILURE_LASTS, LAST_WRITE_TIMEOUT, NOTABLE_ABSENCE, SIGN_LASTS, SILENT_STORE};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A stopping worker repeats its last reports each second.
const STOP_LASTS: Duration = Duration::from_secs(3);
/// Stopping workers are kept for this many timeouts at most, which allows for a claim that expires.
const TIMEOUTS_FOR_A_STOP: u32 = 3;
/// While the store works, its absences are forgiven at this share of the time.
const FORGIVEN_SHARE: u32 = 4;
const PROBE_EVERY: Duration = Duration::from_secs(1);
const PROBE_WHILE_AWAITED_EVERY: Duration = Duration::from_millis(100);
/// How often a standby reads all of the store, so that one in memory would name the present witnesses.
const REFRESH_EVERY: Duration = Duration::from_secs(2);

/// What a leader with the store in memory must do about the real store's reply.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    LeadOn,
    /// Its record is being written to the real store at this revision, so it goes on from there.
    SkipTo(Revision),
    /// With the commits that the real store shows, if it is of another history.
    StepDown(DisputeNote),
}

#[derive(Default)]
pub(super) struct Fallback {
    /// `None` if it never does without the store.
    timeout: Option<Duration>,
    is_only_for_stops: bool,
    waits_for_store: bool,
    /// Whether changes may be announced that the real store lacks. A standby has that from the leader.
    is_waived: bool,
    /// For how long the leader has lately done without the real store, and when that was counted.
    away: (Duration, Time),
    /// Whether the real store lacks one.
    is_behind: bool,
    /// When a stopping leader gives up its last write.
    last_write_by: Option<Time>,
    /// Since when, and until when, workers have been stopping with no leader.
    stop: Option<(Time, Time)>,
    /// When the real store last answered.
    answered_at: Time,
    /// The same, while the one in memory was in use.
    heard_at: Time,
    /// When it last led, or had a sign that another does.
    led_at: Time,
    /// The highest revision that the real store has shown, and when it first did.
    highest: (Revision, Time),
    /// What the real store last gave, with the swaps that it has made since.
    contents: Contents,
    refresh_at: Time,
    /// The request that the real store has, and whether it was widened from one for the revision.
    request: Option<(StoreRequest, bool)>,
    /// When and why the real store last failed, and whether at a write, unless it has worked since.
    failure: Option<(Time, String, bool)>,
    /// Whether the real store gave `contents` when it was last read.
    is_readable: bool,
    /// When an operator last said to go on though it is not.
    accepted_at: Option<Time>,
    /// The store in memory, while it is in use.
    memory: Option<Contents>,
    /// When that was taken, if the real store was only late.
    late_since: Option<Time>,
    /// Whether the leader's next swap takes it back to the real store.
    may_return: bool,
    /// When the one in memory was otherwise last taken or given up, or its claim last waited for the real store.
    switched_at: Time,
    /// The leader's next request to the real store, if that is the swap.
    probe: Option<StoreRequest>,
    /// Whether the real store's latest request was the leader's own attempt to go back to it.
    is_probing: bool,
    probe_at: Time,
    review_at: Time,
}

impl Fallback {
    pub fn new(now: Time, config: &CoordinatorConfig) -> Fallback {
        let is_only_for_stops =
            config.settings.copies == 1 && !planted("do without the store with one copy");
        let may = !is_only_for_stops || config.nodes.len() >= ENOUGH_WITNESSES;
        let timeout = config.fall_back_after.filter(|_| may);
        let (led_at, switched_at, answered_at) = (now, now, now);
        Fallback {
            timeout,
            is_only_for_stops,
            waits_for_store: config.waits_for_store && !planted("announce what a late store lacks"),
            led_at,
            switched_at,
            answered_at,
            ..Fallback::default()
        }
    }

    pub fn is_active(&self) -> bool {
        self.memory.is_some()
    }

    /// Whether it may be used at any time, and not only for a stop.
    pub fn is_open(&self) -> bool {
        self.timeout.is_some() && !self.is_only_for_stops
    }

    /// A standby that has yet to read a record has none to take into memory.
    pub fn may_leave_late_store(&self) -> bool {
        self.is_open() && !self.is_active() && self.contents.revision != Revision::default()
    }

    /// For how long it has been in use, if the real store was only late.
    pub fn late_for(&self, now: Time) -> Option<Duration> {
        self.late_since.map(|since| now - since)
    }

    pub fn is_waived(&self) -> bool {
        self.is_waived || !self.waits_for_store
    }

    /// Whether the leader must announce nothing yet.
    pub fn withholds(&self) -> bool {
        self.is_behind && !self.is_waived()
    }

    /// For a leader. A waiver lasts until it goes back to the real store. Absences add up, since a store may keep
    /// coming back for a moment, but each must have lasted long enough for `status` to show it.
    pub fn review_waiver(&mut self, now: Time, is_too_slow: bool) {
        let is_new = !self.is_active() && planted("each absence of the store counts alone");
        let (away, at) = if is_new { (Duration::ZERO, now) } else { self.away };
        let passed = (now - at).min(NOTABLE_ABSENCE);
        let away = if self.is_active() {
            away + passed
        } else {
            away.saturating_sub(passed / FORGIVEN_SHARE)
        };
        self.away = (away.min(self.timeout.unwrap_or_default()), now);
        let is_due = |late_for| is_too_slow || (self.is_long(away) && late_for >= NOTABLE_ABSENCE);
        self.is_waived =
            self.is_active() && (self.is_waived || self.late_for(now).is_none_or(is_due));
    }

    /// For a standby, with each of the leader's heartbeats.
    pub fn follow_waiver(&mut self, is_waived: bool) {
        self.is_waived = is_waived;
    }

    /// Whether a leader that is ready to exit should stay for the real store.
    pub fn awaits_last_write(&mut self, now: Time) -> bool {
        if !self.is_behind || planted("a stop leaves the store behind") {
            return false;
        }
        if self.last_write_by.is_none() {
            let timeout = if self.do_reads_fail() { NOTABLE_ABSENCE } else { LAST_WRITE_TIMEOUT };
            (self.last_write_by, self.probe_at) = (Some(now + timeout), now);
        }
        Some(now) < self.last_write_by
    }

    /// What is wrong with the real store, while the one in memory is in use.
    pub fn problem(&self, now: Time) -> Option<String> {
        if !self.is_active() || self.late_for(now).is_some_and(|it| it < NOTABLE_ABSENCE) {
            return None;
        }
        let reason = match &self.failure {
            Some((_, reason, _)) => reason.clone(),
            None => format!("it has not answered for {} s", self.late_for(now)?.as_secs()),
        };
        Some(format!("the coordinator's store is not working: {reason}"))
    }

    pub fn do_reads_fail(&self) -> bool {
        self.is_active() && matches!(self.failure, Some((_, _, false)))
    }

    pub fn has_answered_lately(&self, now: Time) -> bool {
        now - self.answered_at <= SIGN_LASTS
    }

    /// Whether a leader has heard nothing from the real store for longer than a slow write takes.
    pub fn is_silent(&self, now: Time) -> bool {
        now - self.answered_at.max(self.heard_at) > SILENT_STORE
    }

    pub fn next_deadline(&self) -> Time {
        self.review_at
    }

    pub fn is_review_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.review_at;
        self.review_at = if is_due { now + REVIEW_EVERY } else { self.review_at };
        is_due
    }

    pub fn note_leader(&mut self, now: Time) {
        self.led_at = now;
    }

    pub fn is_long(&self, wait: Duration) -> bool {
        self.timeout.is_some_and(|timeout| wait > timeout)
    }

    pub fn is_leaderless(&self, now: Time) -> bool {
        self.is_long(now - self.led_at)
    }

    /// Whether a standby should take the store in memory. One that is only cut off from the store and
    /// the leader must not, so others have to agree that there is none.
    pub fn is_needed(&self, now: Time, others_agree: bool) -> bool {
        self.is_long(now - self.led_at.max(self.switched_at))
            && self.has_failed(now)
            && others_agree
            && (!self.is_only_for_stops || self.stop_began(now).is_some())
    }

    fn has_failed(&self, now: Time) -> bool {
        self.failure.as_ref().is_some_and(|(at, ..)| now - *at < FAILURE_LASTS)
    }

    fn stop_began(&self, now: Time) -> Option<Time> {
        self.stop.filter(|&(_, last)| now - last < STOP_LASTS).map(|(first, _)| first)
    }

    /// Takes note of a stopping worker's last reports. Gives `true` if it should stay, since the store
    /// does not work and a coordinator may soon lead without it.
    pub fn handle_stop(&mut self, now: Time, others_agree: bool) -> bool {
        let began = self.stop_began(now).unwrap_or(now);
        self.stop = Some((began, now));
        let Some(timeout) = self.timeout else { return false };
        let leaderless_for = now - self.led_at;
        (self.has_failed(now) || !self.has_answered_lately(now))
            && leaderless_for > SIGN_LASTS
            && (leaderless_for < timeout + SIGN_LASTS || others_agree)
            && now - began.max(self.led_at) < TIMEOUTS_FOR_A_STOP * timeout
            && !planted("a stop does not wait for a leader without the store")
    }

    /// The fewest witnesses that a record may have, if the store in memory is in use.
    pub fn fewest_witnesses(&self) -> usize {
        let is_bound = self.is_active() && self.is_only_for_stops;
        if is_bound && !planted("a stop does without the store and a third witness") {
            ENOUGH_WITNESSES
        } else {
            0
        }
    }

    /// Whether a standby should go back to the real store, which may work by now.
    pub fn has_expired(&self, now: Time) -> bool {
        !self.is_leaderless(now) || self.is_long(now - self.switched_at)
    }

    pub fn is_unreadable(&self) -> bool {
        self.is_active()
            && !self.is_readable
            && !planted("restarted witnesses do without the store")
    }

    /// Whether a claim must wait if every witness has restarted.
    pub fn needs_sound_witness(&self, now: Time) -> bool {
        let lasts = |at| now - at < SIGN_LASTS || planted("an accepted risk stays accepted");
        self.is_unreadable() && !self.accepted_at.is_some_and(lasts)
    }

    pub fn accept_risk(&mut self, now: Time) {
        self.accepted_at = Some(now);
    }

    /// A claim that waits for the real store does not expire, so it is ready for an operator's order.
    pub fn note_waiting(&mut self, now: Time) {
        self.switched_at = now;
    }

    /// Whether the real store had a record with a term when it was last read.
    pub fn has_record(&self) -> bool {
        Record::decode(&self.contents).is_ok_and(|it| it.marking.term != Term::default())
    }

    /// It begins with what the real store last gave, since that may have been rewound.
    pub fn enter(&mut self, now: Time) {
        (self.memory, self.switched_at) = (Some(self.contents.clone()), now);
        self.is_waived = true;
    }

    /// Gives what the store in memory answers to the request that the real one is late with.
    pub fn leave_late_store(&mut self, now: Time) -> StoreReply {
        (self.memory, self.late_since) = (Some(self.contents.clone()), Some(now));
        (self.is_readable, self.probe_at) = (false, now);
        match self.request.clone().expect("one is out") {
            (_, true) => self.call(StoreRequest::ReadRevision),
            (request, false) => self.call(request),
        }
    }

    /// Gives the store that was in memory.
    pub fn leave(&mut self, now: Time) -> Option<Contents> {
        (self.is_behind, self.last_write_by) = (false, None);
        let memory = self.memory.take()?;
        self.is_waived = false;
        if self.late_since.take().is_none() {
            self.switched_at = now;
        }
        (self.probe, self.is_probing, self.may_return) = (None, false, false);
        Some(memory)
    }

    /// If it is time, goes back to the real store with a swap that brings it level with the one in memory.
    pub fn poll_return(&mut self, now: Time) -> Option<StoreRequest> {
        let is_behind = self.is_behind;
        let memory = self.may_return.then(|| self.leave(now))??;
        self.is_behind = is_behind;
        reached("coordinator: goes back to its store");
        Some(StoreRequest::Swap(self.contents.swap_to(&memory)))
    }

    /// # Panics
    /// Unless it is active.
    pub fn call(&mut self, request: StoreRequest) -> StoreReply {
        self.is_behind |= matches!(&request, StoreRequest::Swap(it) if !it.puts.is_empty());
        self.memory.as_mut().expect("it is active").call(request)
    }

    /// For the real store, which must be idle, to see whether it answers again.
    pub fn poll_read(&self, now: Time) -> Option<StoreRequest> {
        (self.is_active() && now >= self.probe_at && !self.may_return).then_some(StoreRequest::Read)
    }

    /// The same for a leader, which goes on to write its record there.
    pub fn poll_probe(&mut self, now: Time) -> Option<StoreRequest> {
        let read = self.poll_read(now);
        self.probe.take().or(read).inspect(|_| self.is_probing = true)
    }

    /// Takes note of each request to the real store, and gives the one to send. A standby that `has_leader` now and then
    /// reads more than it has asked for.
    pub fn note_request(
        &mut self,
        now: Time,
        request: StoreRequest,
        has_leader: bool,
    ) -> StoreRequest {
        let is_due = has_leader && self.is_open() && now >= self.refresh_at;
        let is_widened = is_due && request == StoreRequest::ReadRevision;
        let request = if is_widened { StoreRequest::Read } else { request };
        self.refresh_at = if is_widened { now + REFRESH_EVERY } else { self.refresh_at };
        self.request = self.timeout.map(|_| (request.clone(), is_widened));
        request
    }

    /// And of each reply, unless the store in memory is in use. Gives the answer to what was asked for.
    pub fn handle_reply(&mut self, now: Time, reply: StoreReply) -> StoreReply {
        self.note_reply(now, &reply);
        match (reply, &self.request) {
            (StoreReply::Contents(all), Some((_, true))) => StoreReply::Revision(all.revision),
            (reply, _) => reply,
        }
    }

    fn note_swapped(&mut self) {
        self.failure = None;
        if let Some((swap, _)) = self.request.take() {
            self.contents.call(swap);
        }
        self.is_behind = self.memory.as_ref().is_some_and(|it| it.entries != self.contents.entries);
    }

    fn note_reply(&mut self, now: Time, reply: &StoreReply) {
        if !matches!(reply, StoreReply::Failed(_)) {
            self.answered_at = now;
        }
        let revision = match reply {
            StoreReply::Failed(reason) => return self.note_failure(now, reason),
            StoreReply::Swapped => return self.note_swapped(),
            StoreReply::Conflict => return self.failure = None,
            StoreReply::Revision(revision) => {
                self.is_readable &= *revision == self.contents.revision;
                *revision
            }
            StoreReply::Contents(contents) => {
                self.contents.clone_from(contents);
                self.is_readable = true;
                contents.revision
            }
        };
        // One step may be a claim that was never answered, or another member's word.
        let has_risen = revision > self.highest.0;
        let shows_leader = has_risen && now - self.highest.1 < SIGN_LASTS;
        self.highest = if has_risen { (revision, now) } else { self.highest };
        self.led_at = if shows_leader { now } else { self.led_at };
        // A store that can be read may still take no writes.
        self.failure.take_if(|(.., was_writing)| shows_leader || !*was_writing);
    }

    fn note_failure(&mut self, now: Time, reason: &str) {
        let is_writing = matches!(self.request, Some((StoreRequest::Swap(_), _)));
        self.failure = Some((now, reason.to_owned(), is_writing));
        self.is_readable &= is_writing;
    }

    /// Takes the real store's reply while the one in memory is in use. A write that succeeds with some `slowness` is no
    /// reason to go back.
    pub fn handle_probe(&mut self, now: Time, reply: StoreReply, slowness: Option<String>) -> Next {
        let is_probe = std::mem::take(&mut self.is_probing);
        if !matches!(reply, StoreReply::Failed(_)) {
            self.heard_at = now;
        }
        if is_probe || matches!(reply, StoreReply::Failed(_)) {
            let is_awaited = !self.is_waived() || self.last_write_by.is_some();
            self.probe_at = now + if is_awaited { PROBE_WHILE_AWAITED_EVERY } else { PROBE_EVERY };
        }
        match (reply, self.memory.as_mut().filter(|_| is_probe)) {
            (StoreReply::Failed(reason), _) => self.note_failure(now, &reason),
            (StoreReply::Contents(found), Some(memory)) => {
                if found.revision != Revision::default()
                    && let Err(note) = check_replacing(&found, memory)
                {
                    reached("coordinator: finds a record in its store that it must not replace");
                    return Next::StepDown(note);
                }
                if found.revision < self.contents.revision {
                    log_store_written_again();
                }
                let next = Revision(memory.revision.max(found.revision).0 + 1);
                memory.revision = next;
                (self.probe, self.contents) =
                    (Some(StoreRequest::Swap(found.swap_to(memory))), found);
                return Next::SkipTo(next);
            }
            (StoreReply::Swapped, _) => {
                self.note_swapped();
                self.may_return = is_probe && slowness.is_none();
                self.failure = slowness.map(|reason| (now, reason, true));
            }
            _ => {}
        }
        Next::LeadOn
    }
}

/// Whether the leader's record, in `memory`, may take the place of the one `found` in the real store.
fn check_replacing(store: &Contents, memory: &Contents) -> Result<(), DisputeNote> {
    let mut note = DisputeNote::default();
    let (Ok(found), Ok(own)) = (Record::decode(store), Record::decode(memory)) else {
        return Err(note);
    };
    let shown = shown_by(&found, store);
    // The record in memory may lag behind the leader's own commits, as the real store's does.
    let is_own = |it: &Announced| {
        commit_ahead(memory).is_some_and(|Announced { point, .. }| {
            it.point.era == point.era && it.point.progress <= point.progress
        })
    };
    if found.view.cluster != own.view.cluster {
        return Err(note);
    } else if shown.iter().any(|(_, it)| own.lacks(it) && !is_own(it)) {
        // A successor's record only continues this history.
        let has_parted = own.marking.announced.is_some_and(|it| found.lacks(&it));
        let is_successors = found.marking.edition().refutes(&own.marking.edition()) && !has_parted;
        note.add(shown.into_iter().filter(|_| !is_successors));
        return Err(note);
    }
    let is_newer = found.marking.edition().refutes(&own.marking.edition());
    // A rewind that nobody has claimed gives way, since writes have been confirmed without it.
    let is_only_rewound = found.is_just_rewound();
    if is_newer && is_only_rewound {
        tracing::warn!(
            "the store has been rewound, but the cluster has since gone on from the witnesses' \
             record, which lacks nothing; undoing the rewind"
        );
    }
    (!is_newer || is_only_rewound || planted("write over a successor's record"))
        .then_some(())
        .ok_or(note)
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{NodeId, WallTime, probe};

    use super::*;
    use crate::Rewind;
    use crate::standby::tests::{config, gone_on};

    /// Whether a leader that has `own` in memory writes it over what it has `found` in the real store.
    fn replaces(own: &Contents, found: &Contents) -> bool {
        let (now, mut fallback) = (Time::default(), Fallback::default());
        fallback.note_reply(now, &StoreReply::Contents(own.clone()));
        fallback.enter(now);
        assert_eq!(fallback.poll_probe(now), Some(StoreRequest::Read));
        let next = fallback.handle_probe(now, StoreReply::Contents(found.clone()), None);
        let steps_down = matches!(next, Next::StepDown(_));
        assert_eq!(fallback.poll_probe(now).is_none(), steps_down);
        !steps_down
    }

    #[test]
    fn a_leader_that_goes_back_to_its_store_replaces_no_record_that_a_later_leader_wrote() {
        let old = gone_on(&config(), Contents::default(), 1);
        let own = gone_on(&config(), old.clone(), 2);
        let (mut rewound, rewind) = (old.clone(), Rewind::of(old.clone()).unwrap());
        let swap = rewind.into_swap(None, &[NodeId(0)], &[], WallTime(3), [2; 32]);
        rewound.call(StoreRequest::Swap(swap));
        for found in [&Contents::default(), &old, &rewound] {
            assert!(replaces(&own, found));
        }
        let stranger = CoordinatorConfig { entropy: [3; 32], ..config() };
        assert!(!replaces(&own, &gone_on(&stranger, Contents::default(), 1)));
        let later = gone_on(&config(), own.clone(), 4);
        assert!(!replaces(&own, &later));
        let bug = Some("write over a successor's record");
        assert!(!cfg!(debug_assertions) || probe::observe(bug, || replaces(&own, &later)).0);
        assert!(!replaces(&own, &gone_on(&config(), rewound, 4)));
    }
}
