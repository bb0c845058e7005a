//! Leading with the witnesses alone, when a shared store has stopped working.
//!
//! A member of etcd that votes with an old disk can leave all of etcd hung, or split in two. But the
//! witnesses' rules trust no store, and only need one to show the standbys that a leader lives. So:
//!
//! - A leader tells the other coordinators whenever a swap succeeds, and they do not claim meanwhile.
//! - If most coordinators have known no leader for a while, one whose store fails takes a store in its
//!   own memory. To the witnesses' rules that is only an old or empty store.
//! - While it leads so, it keeps trying to write its record to the real store. Once it has, it steps
//!   down, and the next claim is an ordinary one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{ClusterId, NodeId, Time};
use tidemark_wire::{Revision, Term};

use super::record::Record;
use super::{Contents, CoordinatorStore, StoreReply, StoreRequest};

/// It outlasts an election of etcd's. A claim with the store in memory is also given this long.
const FALL_BACK_AFTER: Duration = Duration::from_secs(10);
/// Standbys take turns to fail at a claim, and each may take seconds over it.
const FAILURE_LASTS: Duration = Duration::from_secs(30);
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// How long it counts that the store has moved, or that a coordinator knows no leader.
const SIGN_LASTS: Duration = Duration::from_secs(1);
const HEARTBEAT_EVERY: Duration = Duration::from_millis(90);
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Fallback {
    /// When it last led, or had a sign that another does.
    led_at: Time,
    /// When each other coordinator last said that it knows no leader.
    leaderless: BTreeMap<NodeId, Time>,
    /// The highest revision that the real store has shown, and when it first did.
    highest: (Revision, Time),
    /// What the real store last gave.
    contents: Contents,
    /// When and why the real store last failed, and whether at a write, unless it has worked since.
    failure: Option<(Time, String, bool)>,
    /// Whether the real store's latest request was a swap.
    is_writing: bool,
    /// The store in memory, while it is in use.
    memory: Option<Contents>,
    /// When that was last taken or given up.
    switched_at: Time,
    /// The leader's next request to the real store, if that is the swap.
    probe: Option<StoreRequest>,
    /// Whether the real store's latest request was the leader's own attempt to go back to it.
    is_probing: bool,
    probe_at: Time,
    heartbeat_at: Time,
    review_at: Time,
}

impl Fallback {
    pub fn new(now: Time) -> Fallback {
        Fallback { led_at: now, switched_at: now, ..Fallback::default() }
    }

    pub fn is_active(&self) -> bool {
        self.memory.is_some()
    }

    /// What is wrong with the real store, while the one in memory is in use.
    pub fn problem(&self) -> Option<String> {
        let (_, reason, _) = self.failure.as_ref().filter(|_| self.is_active())?;
        Some(format!("the coordinator's store is not working: {reason}"))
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

    pub fn note_leaderless(&mut self, now: Time, colleague: NodeId) {
        self.leaderless.insert(colleague, now);
    }

    /// For a leader whose swap has succeeded.
    pub fn is_heartbeat_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.heartbeat_at;
        self.heartbeat_at = if is_due { now + HEARTBEAT_EVERY } else { self.heartbeat_at };
        is_due
    }

    pub fn is_leaderless(&self, now: Time) -> bool {
        now - self.led_at > FALL_BACK_AFTER
    }

    /// Whether a standby should take the store in memory. One that is only cut off from the store and
    /// the leader must not, so most of the `coordinators` have to agree that there is none.
    pub fn is_needed(&self, now: Time, coordinators: usize) -> bool {
        let others = self.leaderless.values().filter(|&&at| now - at < SIGN_LASTS);
        now - self.led_at.max(self.switched_at) > FALL_BACK_AFTER
            && self.failure.as_ref().is_some_and(|(at, ..)| now - *at < FAILURE_LASTS)
            && 2 * (others.count() + 1) > coordinators
    }

    /// Whether a standby should go back to the real store, which may work by now.
    pub fn has_expired(&self, now: Time) -> bool {
        !self.is_leaderless(now) || now - self.switched_at > FALL_BACK_AFTER
    }

    /// Whether the real store had a record with a term when it was last read.
    pub fn has_record(&self) -> bool {
        Record::decode(&self.contents).is_ok_and(|it| it.marking.term != Term::default())
    }

    /// It begins with what the real store last gave, since that may have been rewound.
    pub fn enter(&mut self, now: Time) {
        (self.memory, self.switched_at) = (Some(self.contents.clone()), now);
    }

    pub fn leave(&mut self, now: Time) {
        if self.memory.take().is_some() {
            (self.switched_at, self.probe, self.is_probing) = (now, None, false);
        }
    }

    /// # Panics
    /// Unless it is active.
    pub fn call(&mut self, request: StoreRequest) -> StoreReply {
        self.memory.as_mut().expect("it is active").call(request)
    }

    /// For the real store, which must be idle.
    pub fn poll_probe(&mut self, now: Time) -> Option<StoreRequest> {
        let read = (self.is_active() && now >= self.probe_at).then_some(StoreRequest::Read);
        self.probe.take().or(read).inspect(|_| self.is_probing = true)
    }

    /// Takes note of each request to the real store.
    pub fn note_request(&mut self, request: &StoreRequest) {
        self.is_writing = matches!(request, StoreRequest::Swap(_));
    }

    /// And of each reply, unless the store in memory is in use.
    pub fn note_reply(&mut self, now: Time, reply: &StoreReply) {
        let revision = match reply {
            StoreReply::Failed(reason) => return self.note_failure(now, reason),
            StoreReply::Swapped | StoreReply::Conflict => return self.failure = None,
            StoreReply::Revision(revision) => *revision,
            StoreReply::Contents(contents) => {
                self.contents.clone_from(contents);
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
        self.failure = Some((now, reason.to_owned(), self.is_writing));
    }

    /// Takes the real store's reply while the one in memory is in use. Gives `true` if it is time for
    /// the leader of `cluster` to step down.
    pub fn handle_probe(
        &mut self,
        now: Time,
        cluster: Option<ClusterId>,
        reply: StoreReply,
    ) -> bool {
        self.probe_at = now + PROBE_EVERY;
        let is_probe = std::mem::take(&mut self.is_probing);
        match (reply, self.memory.as_ref().filter(|_| is_probe)) {
            (StoreReply::Failed(reason), _) => self.note_failure(now, &reason),
            (StoreReply::Contents(found), Some(memory)) => {
                let is_ours = |record: Record| Some(record.view.cluster) == cluster;
                if found.revision != Revision::default()
                    && !Record::decode(&found).is_ok_and(is_ours)
                {
                    return true;
                }
                // Even a store that was rewound gives way, since writes have been confirmed without it.
                let mut swap = found.swap_to(memory);
                swap.next = Revision(swap.next.max(found.revision).0 + 1);
                self.probe = Some(StoreRequest::Swap(swap));
            }
            (StoreReply::Swapped, Some(_)) => {
                self.failure = None;
                return true;
            }
            _ => {}
        }
        false
    }
}
