//! Waiting to lead: watching for a leader that has gone quiet, and claiming the store.
//!
//! A leader's silence is usually noticed by [`suspicion`]. A standby that has not heard one [`watch`]es the store instead.
//!
//! It claims with the newest record of the store and the witnesses, so a store that has gone back is
//! written again. `choice` picks that record, and `claim` has the steps.
//!
//! Timing here is only a courtesy. Of two coordinators that both think it is their turn, one loses at
//! the witnesses or at the swap.

mod choice;
mod claim;
mod disputes;
mod evidence;
mod excuses;
mod findings;
mod histories;
mod notes;
mod rivals;
mod setbacks;
mod suspicion;
mod upgrade;
mod watch;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, NodeId, Now, Time};
use tidemark_proto::problems::IS_A_STANDBY;
use tidemark_proto::{
    Answer, DiskState, Dispute, DisputeNote, Edition, Join, Link, Links, Point, Revision, Term,
    Verdict, WorkerId,
};

use self::choice::Plan;
use self::claim::{Claim, Draft};
use self::disputes::Judge;
use self::evidence::Evidence;
use self::findings::Findings;
use self::histories::is_of_this_copy;
use self::rivals::Rivals;
pub(super) use self::setbacks::Setbacks;
use self::suspicion::Suspicion;
use self::upgrade::Origins;
use self::watch::Watch;
use super::leader::Vigil;
use super::record::Record;
use super::sealing::Lenders;
use super::store::log_store_written_again;
use super::timing::{ABDICATION, Timing, WATCH_EVERY};
use super::witnesses::Witnesses;
use super::{CoordinatorConfig, StoreReply, StoreRequest, wrong_disk};

#[derive(Clone, Copy)]
enum Step {
    Read,
    Watch,
    /// Read it again, and claim it if it is still at this revision.
    Check(Revision),
    /// A swap that claims nothing has been sent, which leaves the store at this revision.
    Note(Revision),
    /// The claim has been sent.
    Claim,
    /// The store has it, and the witnesses have yet to accept it.
    Accept,
}

pub(super) struct Standby {
    step: Step,
    ask_at: Time,
    pub watch: Watch,
    suspicion: Suspicion,
    began: Time,
    /// Until when an operator wants a cluster [founded](crate::founding).
    pub founds_until: Time,
    /// From the record when it was last read, until it is passed on.
    leader_address: Option<SocketAddr>,
    /// Whether the record, when last read, showed the cluster at other addresses.
    is_elsewhere: bool,
    /// That of the last record that this process found in the store, or wrote.
    cluster: Option<ClusterId>,
    /// Whether a request is out. A reply without one is to a request made as leader.
    has_asked: bool,
    claim: Option<Claim>,
    rivals: Rivals,
    findings: Findings,
    origins: Origins,
    /// Whether it must not claim if every witness has restarted, since it [cannot read](super::fallback) the store.
    pub needs_sound_witness: bool,
    /// Or unless most have not, since it has not waited long for the store.
    needs_most_sound: bool,
    /// Nor may it then claim a record that has fewer witnesses than this.
    pub fewest_witnesses: usize,
    /// The cluster's copies, if the config does not set them and implies another number.
    pub other_copies: Option<usize>,
    /// Witnesses' marks, which become evidence when the store is next asked.
    reported: BTreeMap<NodeId, Edition>,
    evidence: Evidence,
    judge: Judge,
    lenders: Lenders,
    excuse: String,
    /// The last that was logged for a claim that waits.
    logged: String,
}

impl Standby {
    pub fn new(now: Time, cluster: Option<ClusterId>) -> Standby {
        let excuse = "this coordinator is reading its store".to_owned();
        Standby {
            step: Step::Read,
            ask_at: now,
            suspicion: Suspicion::default(),
            began: now,
            founds_until: Time::default(),
            leader_address: None,
            is_elsewhere: false,
            cluster,
            has_asked: false,
            claim: None,
            rivals: Rivals::default(),
            findings: Findings::default(),
            watch: Watch::default(),
            origins: Origins::default(),
            needs_sound_witness: false,
            needs_most_sound: false,
            fewest_witnesses: 0,
            other_copies: None,
            reported: BTreeMap::new(),
            evidence: Evidence::default(),
            judge: Judge::default(),
            lenders: Lenders::default(),
            excuse,
            logged: String::new(),
        }
    }

    /// Stays out of the running for a while, having just abdicated.
    pub fn stand_aside(&mut self) {
        self.began = self.began + ABDICATION;
        self.ask_at = self.began;
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// Whether enough witnesses vouch for its claim, but they have all restarted.
    pub fn lacks_sound_witness(&self) -> bool {
        self.claim.as_ref().is_some_and(|claim| claim.lacks_sound_witness)
    }

    /// Whether it has found two histories, and waits for an operator to choose.
    pub fn is_in_dispute(&self) -> bool {
        self.judge.notes.is_spreading()
    }

    /// For one whose store is only [in memory](super::fallback).
    pub fn do_without_store(&mut self) {
        self.judge.is_without_store = true;
    }

    /// The same, for one that has not waited to see whether the store has failed.
    pub fn leave_late_store(&mut self) {
        (self.judge.is_without_store, self.needs_most_sound) = (true, true);
    }

    /// Forgets what it has made of the store in memory.
    pub fn return_to_store(&mut self, now: Time) {
        let (began, suspicion) = (self.began, self.suspicion);
        *self = Standby { began, suspicion, ..Standby::new(now, self.cluster) };
    }

    pub fn next_deadline(&self) -> Time {
        let begins = self.suspicion.begins().filter(|_| matches!(self.step, Step::Watch));
        begins.map_or(self.ask_at, |(at, _)| self.ask_at.min(at))
    }

    pub fn handle_resigned(&mut self, now: Time, last: Revision) {
        self.ask_at = now;
        self.watch.handle_resigned(now, last);
        self.handle_vacancy(now);
    }

    pub fn handle_vacancy(&mut self, now: Time) {
        self.suspicion.handle_vacancy(now);
    }

    pub fn suspects(&self, now: Time) -> bool {
        self.suspicion.holds(now)
    }

    pub fn hears_leader(&self, now: Time) -> bool {
        self.suspicion.begins().is_some() && !self.suspects(now)
    }

    /// When it will suspect the leader, or began to.
    pub fn suspects_from(&self) -> Option<(Time, Timing)> {
        self.suspicion.begins()
    }

    fn has_term(&self) -> bool {
        self.claim.as_ref().is_some_and(Claim::has_term)
    }

    /// A claim that has a term has deposed whoever sent it.
    pub fn handle_heartbeat(&mut self, now: Time, timing: Timing, timeout: Duration) {
        if !self.has_term() {
            if self.suspects(now) {
                self.call_off_claim(now);
            }
            self.suspicion.handle_heartbeat(now, timing, timeout);
        }
    }

    /// A witness has been granted a lease that it asked for so long `ago`.
    pub fn handle_grant(&mut self, now: Time, ago: Duration) {
        if self.claim.is_some() && !self.has_term() && self.suspicion.handle_grant(now, ago) {
            reached("coordinator: calls off a claim, since a leader grants leases");
            self.call_off_claim(now);
        }
    }

    fn call_off_claim(&mut self, now: Time) {
        if matches!(self.step, Step::Check(_)) {
            (self.claim, self.step) = (None, Step::Watch);
            self.watch.restart(now);
            self.excuse = IS_A_STANDBY.to_owned();
        }
    }

    /// Gives it once, and only if the store is in use. A copy of a cluster must not call the original.
    pub fn take_leader_address(&mut self) -> Option<SocketAddr> {
        self.leader_address.take_if(|_| self.watch.has_seen_leader && !self.is_elsewhere)
    }

    /// Must not be called while a request is out.
    pub fn note(&mut self, join: &Join) {
        self.judge.note(join.worker, join.disk.state);
        match self.judge.is_given_up(&join.disk.state) {
            true => self.evidence.note(&Join { mark: None, ..join.clone() }),
            false => self.evidence.note(join),
        }
    }

    /// A claim that lacks a commit which the disk shows goes no further, since it would overwrite that.
    pub fn note_disk(&mut self, now: Time, worker: WorkerId, disk: DiskState) {
        self.judge.note(worker, disk);
        let Some(claim) = &mut self.claim else { return };
        if !claim.draft.as_ref().is_some_and(|draft| self.judge.objects(&disk, &draft.record)) {
            return;
        }
        if claim.has_term() {
            (self.claim, self.step, self.ask_at) = (None, Step::Read, now);
        } else if !std::mem::replace(&mut claim.is_stale, true) {
            self.ask_at = now;
        }
    }

    /// Takes the note that made it step down, since its claim might not ask that node.
    pub fn note_dispute(&mut self, note: &DisputeNote) {
        self.judge.notes.add(note);
    }

    /// What an operator who is told `excuse` would give up, if that offers the choice.
    pub fn dispute(&self, excuse: &str) -> Option<Dispute> {
        let offer = self.judge.offer.as_ref().filter(|it| excuse.contains(&it.words))?;
        Some(Dispute { words: excuse.to_owned(), commits: offer.commits.clone() })
    }

    pub fn accept_lost_commits(&mut self, now: Time, commits: Vec<Point>) {
        self.judge.accept_loss(now, commits);
    }

    pub fn note_promise(&mut self, term: Term) {
        self.rivals.note_promise(term);
    }

    /// Until the store is next read, it may claim only with a witness's record.
    pub fn await_newer_record(&mut self) {
        if let Some(Claim { found, draft: Some(draft), is_stale, .. }) = &mut self.claim {
            *is_stale |= draft.source == *found;
        }
    }

    pub fn handle_join(&mut self, now: Time, join: &Join, link: Link) {
        let node = join.worker.node;
        self.claim.iter_mut().for_each(|claim| claim.witnesses.handle_join(node, link));
        if self.lenders.note(join)
            && matches!(self.step, Step::Check(_))
            && let Some(Claim { draft: Some(draft), is_stale, .. }) = &mut self.claim
        {
            *is_stale |= draft.has_new_key;
        }
        if !join.disk.is_copy {
            self.judge.forget_beyond(node, join.node_workers);
            self.note_disk(now, join.worker, join.disk.state);
        }
    }

    /// A wrong disk must neither be written to nor speak for its node. But while a cluster is being
    /// founded, any disk's mark is evidence that it is not new.
    pub fn turn_away_wrong_disks(
        &self,
        visitors: &mut BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) {
        let draft = self.claim.as_ref().and_then(|claim| claim.draft.as_ref());
        let Some(Draft { record, .. }) = draft.filter(|it| !it.is_founding()) else { return };
        for (&link, visitor) in visitors {
            let refusal = |join| wrong_disk::refusal(&record.view, &record.positions, join);
            if let Some((join, reason)) = visitor.as_ref().and_then(|it| Some((it, refusal(it)?))) {
                links.send(link, &wrong_disk::answer(record.view.cluster, join, reason));
                *visitor = None;
            }
        }
    }

    /// Whether the record that it is claiming takes that disk for its node's, and so would write to it.
    fn would_admit(&self, join: &Join) -> bool {
        let draft = self.claim.as_ref().and_then(|claim| claim.draft.as_ref());
        draft.is_some_and(|Draft { record, .. }| {
            wrong_disk::refusal(&record.view, &record.positions, join).is_none()
        })
    }

    pub fn ask_witnesses(
        &mut self,
        now: Time,
        visitors: &BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) {
        self.claim.iter_mut().for_each(|claim| claim.ask(now, visitors, links));
        self.judge.notes.send(links);
    }

    pub fn handle_verdict(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        (join, link): (&Join, Link),
        mut verdict: Verdict,
    ) {
        let node = join.worker.node;
        if !join.disk.is_copy || self.would_admit(join) {
            self.note_disk(now, join.worker, verdict.disk);
        }
        if let Answer::Report { held, record, .. } = &mut verdict.answer
            && self.judge.is_given_up(&verdict.disk)
        {
            (*held, *record) = (None, None);
        }
        let Some(claim) = &mut self.claim else { return };
        let draft = claim.draft.as_ref();
        if join.disk.is_copy && draft.is_none() && !is_of_this_copy(config, join, &verdict) {
            return;
        }
        let (is_founding, own) = (draft.is_some_and(Draft::is_founding), draft.map(Draft::edition));
        if let Some(draft) = draft {
            claim.lull.note(now, claim.witnesses.term(), &draft.record.marking, join, &verdict);
        }
        claim.witnesses.handle_verdict(now, (node, link), &verdict);
        self.rivals.note_promise(verdict.promised);
        let mut is_news = self.origins.note(join, &verdict.answer);
        let Answer::Report { held, record, dispute, .. } = verdict.answer else { return };
        is_news |= self.judge.notes.handle_report(link, held, dispute.as_deref());
        if let Some(held) = held {
            self.rivals.note_record(held.term);
            self.reported.insert(node, held);
            let is_bare = held.term == Term::default();
            is_news |= is_founding || (is_bare && own.is_some_and(|own| held.refutes(&own)));
        }
        if let Some(record) = record {
            self.judge.notes.handle_record(&record);
            is_news |= is_founding || own.is_none_or(|own| record.edition.refutes(&own));
            is_news |= self.findings.note(node, *record, draft.map(|it| &it.record));
        }
        if is_news && matches!(self.step, Step::Check(_)) {
            (claim.is_stale, self.ask_at) = (true, now);
        }
    }

    /// Takes a claim as far as the witnesses allow, and gives its swap when it is time.
    fn advance_claim(&mut self, now: Time, config: &CoordinatorConfig) -> Option<StoreRequest> {
        let (claim, rivals) = (self.claim.as_mut()?, &mut self.rivals);
        let is_outranked = claim.has_term() && rivals.outrank(claim.witnesses.term());
        let is_vouched_for = matches!(self.step, Step::Check(_)) && claim.is_vouched_for();
        let needs_most =
            self.needs_most_sound && !planted("one sound witness does for a late store");
        claim.lacks_sound_witness = is_vouched_for
            && (claim.have_all_restarted() || (needs_most && !claim.are_most_sound()));
        let mut groups = claim.draft.iter().flat_map(|it| it.record.marking.groups());
        let has_too_few = groups.any(|group| group.len() < self.fewest_witnesses);
        drop(groups);
        if has_too_few || (claim.lacks_sound_witness && self.needs_sound_witness) {
            return None;
        }
        if !is_outranked && !is_vouched_for {
            return None;
        }
        let stored = claim.draft.as_ref().map_or(Term::default(), |it| it.record.marking.term);
        rivals.review(now, config, stored, is_outranked);
        if is_outranked {
            (self.claim, self.step, self.ask_at) = (None, Step::Read, now);
        } else if claim.has_term() {
            self.step = Step::Claim;
            claim.await_archive(now, self.watch.has_seen_leader);
            return Some(StoreRequest::Swap(claim.seal()));
        } else if !rivals.are_awaited(now) && (!self.watch.defers(now) || self.suspicion.holds(now))
        {
            claim.witnesses =
                Witnesses::new(rivals.take_term(now, config, stored), config.settings.copies);
        }
        None
    }

    /// Its claim, if it is time to tell the others of it.
    pub fn poll_notice(&mut self, now: Time) -> Option<(ClusterId, Term)> {
        let claim =
            self.claim.as_ref().filter(|it| it.has_term() && self.rivals.poll_notice(now))?;
        Some((claim.draft.as_ref()?.record.view.cluster, claim.witnesses.term()))
    }

    pub fn handle_notice(&mut self, now: Time, config: &CoordinatorConfig, term: Term) {
        self.rivals.handle_notice(now, config, term);
    }

    /// What it leads with, once the witnesses have accepted its claim.
    pub fn poll_lead(&mut self, now: Time) -> Option<(Record, Witnesses, Vigil)> {
        let is_written = matches!(self.step, Step::Accept);
        let is_done = |it: &mut Claim| {
            is_written && !self.rivals.outrank(it.witnesses.term()) && it.is_accepted()
        };
        let Claim { draft, witnesses, lull, .. } = self.claim.take_if(is_done)?;
        let record = draft?.record;
        let leases_asked_by = lull.since(&record.marking).unwrap_or(now);
        Some((record, witnesses, Vigil { began: self.began, leases_asked_by }))
    }

    pub fn poll_store<'a>(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        joins: impl Iterator<Item = &'a Join>,
    ) -> Option<StoreRequest> {
        if !self.has_term() {
            self.suspicion.expire(now);
        }
        if matches!(self.step, Step::Watch) && self.suspects(now) {
            reached("coordinator: suspects the leader");
            (self.step, self.ask_at) = (Step::Read, now);
        }
        let stuck = self.claim.as_ref().filter(|_| config.settings.copies == 1);
        if let Some(note) = self.judge.swap.take().or_else(|| stuck?.save_draft(now)) {
            (self.claim, self.step, self.has_asked) = (None, Step::Note(note.next), true);
            return Some(StoreRequest::Swap(note));
        } else if let Some(swap) = self.advance_claim(now, config) {
            self.has_asked = true;
            return Some(swap);
        } else if now < self.ask_at {
            return None;
        }
        for join in joins {
            self.lenders.note(join);
            self.evidence.note_address(&config.site, join);
            // A copied disk may have gone on in another cluster. If it does speak for its node, it
            // will object as a witness, or to the leader that admits it.
            match join.disk.is_copy {
                true => self.evidence.has_data = Some(join.worker.node),
                false => self.note(join),
            }
        }
        for (node, mark) in std::mem::take(&mut self.reported) {
            self.evidence.note_mark(node, mark);
        }
        self.has_asked = true;
        Some(match self.step {
            Step::Watch | Step::Accept => StoreRequest::ReadRevision,
            _ => StoreRequest::Read,
        })
    }

    /// An error is a reason never to lead.
    pub fn handle_store(
        &mut self,
        now: Now,
        config: &CoordinatorConfig,
        setbacks: Setbacks,
        reply: StoreReply,
    ) -> Result<(), String> {
        if !std::mem::take(&mut self.has_asked) {
            return Ok(());
        }
        let Now { time: now, wall } = now;
        self.ask_at = now + WATCH_EVERY;
        let claim = self.claim.take();
        match (std::mem::replace(&mut self.step, Step::Read), reply) {
            (Step::Claim, StoreReply::Swapped) => {
                let mut claim = claim.expect("it was sent");
                if self.is_elsewhere && config.site.is_copy {
                    tracing::warn!("this is a copy of a cluster, whose tokens it will not accept");
                } else if self.is_elsewhere {
                    tracing::info!("the cluster has new addresses, and has forgotten the old ones");
                }
                if claim.mends_store && !self.judge.is_without_store {
                    log_store_written_again();
                }
                if claim.draft.as_ref().is_some_and(|it| it.has_new_key) {
                    tracing::warn!(
                        "neither the peer secret nor a former one opens the key for tokens, so there is a \
                         new key, and older tokens will get BADTOKEN"
                    );
                }
                claim.handle_swapped();
                self.watch.note_own_write(now, claim.found.revision);
                (self.step, self.claim) = (Step::Accept, Some(claim));
            }
            (Step::Note(revision), StoreReply::Swapped) => {
                self.watch.note_own_write(now, revision);
                (self.step, self.ask_at) = (Step::Check(revision), now);
            }
            (Step::Accept, StoreReply::Revision(revision))
                if claim.as_ref().is_some_and(|it| it.found.revision == revision) =>
            {
                (self.step, self.claim) = (Step::Accept, claim);
                self.explain_claim(now);
            }
            (step, StoreReply::Contents(contents)) => {
                self.note_revision(now, contents.revision);
                let is_quiet = matches!(step, Step::Check(at) if at == contents.revision)
                    || self.suspects(now);
                let draft = match self.consider(now, config, &contents, is_quiet)? {
                    Plan::Wait => return Ok(()),
                    Plan::Search => None,
                    Plan::Claim(mut draft) => {
                        draft.record.date_claim(wall);
                        Some(*draft)
                    }
                };
                // The witnesses' answers still count if the store has not moved since.
                self.step = Step::Check(contents.revision);
                let earlier = claim.filter(|it| it.found == contents);
                let mut claim =
                    earlier.unwrap_or_else(|| Claim::new(now, contents, config.settings.copies));
                claim.is_stale = draft.as_ref().is_some_and(|it| self.has_heard_more(it));
                claim.set_draft(config, draft);
                if let Some(Draft { record, lacks: Some(_), .. }) = &claim.draft
                    && claim.witnesses.have_most_reported(&record.marking)
                    && let Ok(found) = Record::decode(&claim.found)
                {
                    reached("coordinator: finds that the witnesses lack what its store notes");
                    let shown = crate::disputes::shown_by(&found, &claim.found);
                    self.judge.notes.spread(record.view.cluster, shown.into_iter());
                }
                // A claim that has a term will soon write the commits themselves.
                self.judge
                    .swap
                    .take_if(|_| claim.has_term() && claim.draft.is_some() && !claim.is_stale);
                self.claim = Some(claim);
                self.explain_claim(now);
            }
            (_, StoreReply::Revision(revision)) => {
                self.note_revision(now, revision);
                let due = self.watch.claim_at(now, config, setbacks);
                self.step = if now < due { Step::Watch } else { Step::Check(revision) };
                self.ask_at = self.ask_at.min(due);
                if self.is_elsewhere && self.watch.has_seen_leader {
                    self.step = Step::Read;
                }
            }
            (step, StoreReply::Failed(reason)) => {
                let excuse = format!("the coordinator's store is not working: {reason}");
                if self.excuse != excuse {
                    tracing::warn!("{excuse}");
                }
                self.excuse = excuse;
                if let Step::Watch | Step::Check(_) = step {
                    self.step = step;
                }
            }
            // Its promises have deposed whoever wrote first, so nobody leads while it waits.
            (Step::Claim, StoreReply::Conflict)
                if self.suspects(now)
                    && claim
                        .as_ref()
                        .is_some_and(|it| !self.rivals.outrank(it.witnesses.term())) =>
            {
                self.ask_at = now;
            }
            (_, StoreReply::Swapped | StoreReply::Conflict) => {}
        }
        Ok(())
    }

    /// Returns when the store first showed this revision.
    fn note_revision(&mut self, now: Time, revision: Revision) -> Time {
        let (since, has_moved) = self.watch.note_revision(now, revision);
        if has_moved {
            self.origins = Origins::default();
        }
        since
    }

    /// Whether a node has told of something that the draft lacks, and that no record can make good.
    fn has_heard_more(&self, draft: &Draft) -> bool {
        let (own, heard) = (draft.edition(), self.evidence.heard(draft.record.view.cluster));
        let is_ahead =
            |it: &Edition| draft.is_founding() || (it.term == Term::default() && it.refutes(&own));
        self.reported.values().chain(self.evidence.marks.values()).any(is_ahead)
            || heard > draft.record.view.revision
            || draft.lacks.is_some()
            || draft.objection.is_some()
    }
}

#[cfg(test)]
pub(super) mod tests;
