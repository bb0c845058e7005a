//! The talk with one witness: which of its workers is asked, what each is sent, and what it has agreed to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_dpr::Time;
use tidemark_proto::{Ask, Edition, Link, Mark, Revision, Run, Stamp};

use super::{DiskNames, SHOW_EVERY};

/// One worker answers for its node. If it has not by now, they are all asked.
const ASK_ALL_AFTER: Duration = Duration::from_millis(50);

/// What the run at the end of one link has been asked, and has said.
#[derive(Default)]
pub(super) struct Peer {
    pub run: Option<Run>,
    pub is_suspect: bool,
    pub is_cleared: bool,
    /// The first round that began after it had promised.
    pub promised_by: Option<u64>,
    /// The round of its latest report, what its node then held, and whether it was then suspect.
    pub report: Option<(u64, Option<Edition>, bool)>,
    /// Its disk's, in that report.
    pub stamp: Option<Stamp>,
    /// The round in which it was last asked for a promise or a report, and when to ask again.
    pub asked: Option<u64>,
    pub ask_at: Time,
    /// When it was asked. Each record puts `ask_at` off, but a check may need a newer report.
    pub asked_at: Time,
    pub asked_to_confirm: u64,
    /// The last record that it was sent.
    pub sent: Option<Arc<Offer>>,
    /// Its count, but only since this run was cleared.
    pub offered: Option<u64>,
    /// Whether it has yet to answer that. No other is sent meanwhile.
    pub is_writing: bool,
}

impl Peer {
    pub fn may_accept(&self) -> bool {
        self.promised_by.is_some() && (!self.is_suspect || self.is_cleared)
    }
}

/// What a node has agreed to.
#[derive(Default)]
pub(super) struct Vote {
    /// The count of the newest record that it has accepted.
    pub accepted: Option<u64>,
    pub accepted_at: Time,
    /// The latest round in which it has confirmed the term.
    pub confirmed: u64,
}

impl Vote {
    pub fn note(&mut self, now: Time, round: u64, accepted: Option<u64>) {
        self.confirmed = self.confirmed.max(round);
        if accepted.is_some() {
            (self.accepted, self.accepted_at) = (accepted.max(self.accepted), now);
        }
    }
}

/// What one node has been asked, and has said.
#[derive(Default)]
pub(super) struct Witness {
    pub peers: BTreeMap<Link, Peer>,
    /// With whatever disk, and with one that was on record.
    pub any: Vote,
    pub on_record: Vote,
    pub failure: Option<String>,
    /// To the worker that was first to accept that record, and the first to confirm that round.
    pub writer: Option<Link>,
    pub confirmer: Option<Link>,
    pub shown: Option<u64>,
    pub show_at: Time,
    /// Since when it has owed an answer, and accepted nothing.
    pub owing_since: Option<Time>,
    pub unconfirmed_since: Option<Time>,
}

/// The record that the witnesses are to accept.
pub(super) struct Offer {
    pub mark: Mark,
    pub disks: DiskNames,
    pub revision: Revision,
    /// Each with the count at which it last changed, in that order.
    pub entries: Vec<(u64, Arc<str>, Bytes)>,
}

impl Offer {
    /// For a link that last carried `sent`, so that the question grows only with what has changed.
    pub fn ask_after(&self, sent: Option<&Offer>, cleared: Option<Run>) -> Ask {
        let pairs = self.entries.iter().zip(sent.into_iter().flat_map(|it| &it.entries));
        let same = pairs.take_while(|(new, old)| (new.0, &new.1) == (old.0, &old.1)).count();
        let part = |(changed, name, value): &(u64, Arc<str>, Bytes)| {
            let is_new = sent.is_none_or(|it| *changed > it.mark.count);
            (name.to_string(), is_new.then(|| value.clone()))
        };
        let entries = self.entries[same..].iter().map(part).collect();
        Ask::Accept { same, entries, mark: self.mark, revision: self.revision, cleared }
    }
}

impl Witness {
    pub fn has_reported(&self) -> bool {
        self.peers.values().any(|peer| peer.report.is_some())
    }

    /// The usual link, unless it has gone or is late.
    fn usual(&self, link: Option<Link>, owed_for: Duration) -> Option<Link> {
        let is_fit = |link: &Link| self.peers.get(link).is_some_and(|peer| !peer.is_suspect);
        link.filter(|link| owed_for < ASK_ALL_AFTER && is_fit(link))
    }

    pub fn ask_to_confirm(&mut self, now: Time, round: u64, send: &mut impl FnMut(Link, Ask)) {
        if self.any.confirmed >= round {
            return;
        }
        let owed_for = now - *self.unconfirmed_since.get_or_insert(now);
        let usual = self.usual(self.confirmer, owed_for);
        for (&link, peer) in &mut self.peers {
            let is_chosen =
                !peer.is_suspect && peer.may_accept() && usual.is_none_or(|it| it == link);
            if is_chosen && std::mem::replace(&mut peer.asked_to_confirm, round) < round {
                send(link, Ask::Confirm);
            }
        }
    }

    pub fn ask_to_accept(
        &mut self,
        now: Time,
        offer: &Arc<Offer>,
        send: &mut impl FnMut(Link, Ask),
    ) {
        let count = Some(offer.mark.count);
        let is_due = std::mem::replace(&mut self.shown, count) != count || now >= self.show_at;
        if is_due {
            let owed_for = now - *self.owing_since.get_or_insert(now);
            self.show_at = now + owed_for.clamp(ASK_ALL_AFTER, SHOW_EVERY);
        }
        let usual = self.usual(self.writer, now - self.owing_since.unwrap_or(now));
        for (&link, peer) in self.peers.iter_mut().filter(|(_, it)| it.may_accept()) {
            // Each suspect accepts one record, so that it can later stand in for the usual worker.
            let is_chosen = peer.is_suspect || usual.is_none_or(|it| it == link);
            let is_behind =
                peer.offered != count && (peer.is_suspect || self.owing_since.is_some());
            if is_chosen && !peer.is_writing && (is_due || is_behind) {
                send(link, offer.ask_after(peer.sent.as_deref(), peer.run));
                (peer.sent, peer.offered, peer.is_writing) = (Some(offer.clone()), count, true);
                peer.ask_at = now + SHOW_EVERY;
            }
        }
    }

    pub fn note_confirmed(&mut self, now: Time, link: Link, round: u64, wanted: u64) {
        if round > self.any.confirmed {
            self.confirmer = Some(link);
            self.unconfirmed_since = (round < wanted).then_some(now);
        }
    }

    pub fn note_accepted(&mut self, now: Time, link: Link, count: u64) {
        if Some(count) > self.any.accepted || self.owing_since.is_some() {
            self.writer = Some(link);
        }
        self.failure = None;
        if self.any.accepted.max(Some(count)) == self.shown {
            (self.owing_since, self.show_at) = (None, now + SHOW_EVERY);
        } else {
            self.owing_since = Some(now);
        }
    }
}
