//! Waiting to lead: watching the store for a leader that has gone quiet, and claiming it.
//!
//! It claims with the newest record of the store and the witnesses, so a store that has gone back is
//! written again. `claim` has the steps.
//!
//! Timing here is only a courtesy. Of two coordinators that both think it is their turn, one loses at
//! the witnesses or at the swap.

mod claim;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, NodeId, Now, Time};
use tidemark_proto::{
    Answer, Edition, Join, Kept, Link, Links, Mark, Revision, Term, Verdict, View,
};

use self::claim::{Claim, Draft};
use self::upgrade::Origins;
use super::alone::nodes_to_hear;
use super::leader::Vigil;
use super::record::{Record, ahead, contents_of};
use super::rewind::{GivenUp, Rewound};
use super::witnesses::{Nodes, Witnesses};
use super::wrong_disk::{self, two_histories};
use super::{Contents, CoordinatorConfig, StoreReply, StoreRequest};

const WATCH_EVERY: Duration = Duration::from_millis(50);
const FOUND_EVERY: Duration = Duration::from_millis(10);
/// How long an empty store waits for half the nodes to show which cluster they are of.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// A claim that has waited this long for its witnesses is worth an operator's attention.
const NOTABLE_WAIT: Duration = Duration::from_secs(2);
/// How long a leader may go without writing. Each rank waits a little longer than the one before.
const TIMEOUT: Duration = Duration::from_millis(450);
const TIMEOUT_PER_RANK: Duration = Duration::from_millis(60);
/// For this long after it has heard more nodes than the leader, a standby takes over ahead of the rest.
const PRECEDENCE_LASTS: Duration = Duration::from_secs(1);
/// A claim that takes longer than this tells the other coordinators, and again as often.
const CLAIM_NOTICE_EVERY: Duration = Duration::from_millis(200);
/// But for no longer than this, since one that hears other witnesses might do better.
const CLAIM_NOTICES_LAST: Duration = Duration::from_secs(60);
/// How long a leader that gave way stays out of the running.
const ABDICATION: Duration = Duration::from_secs(2);
/// How long a lost lead makes a coordinator more patient, and how many times that can double.
const SETBACKS_LAST: Duration = Duration::from_secs(60);
const MAX_SETBACKS: u32 = 3;

const OLD_COPY: &str = "it is an old copy, so put the newest back. If that is lost, \
                        `tidemark rewind` gives up what came after this one";

/// The times that this coordinator has lately lost the lead of a large cluster, though it lived.
///
/// That is the mark of an overload, which a takeover only adds to: every worker joins again and
/// repeats its reports. So each one doubles how long it gives the next leader. A crash leaves no mark.
#[derive(Clone, Copy, Default)]
pub(super) struct Setbacks {
    count: u32,
    until: Time,
}

impl Setbacks {
    pub fn note(&mut self, now: Time) {
        *self =
            Setbacks { count: (self.at(now) + 1).min(MAX_SETBACKS), until: now + SETBACKS_LAST };
    }

    fn at(self, now: Time) -> u32 {
        if now < self.until { self.count } else { 0 }
    }
}

/// What workers had said before the store was last asked. Anything said later could be the work
/// of a leader that the answer does not show yet.
#[derive(Default)]
struct Evidence {
    joined: BTreeSet<NodeId>,
    has_data: Option<NodeId>,
    newest: Option<(ClusterId, Revision)>,
    marks: BTreeMap<NodeId, Edition>,
    /// The cluster that each node's disk is of.
    clusters: BTreeMap<NodeId, ClusterId>,
}

impl Evidence {
    fn note_mark(&mut self, node: NodeId, mark: Edition) {
        self.has_data = Some(node);
        self.clusters.insert(node, mark.mark.cluster);
        let known = self.marks.entry(node).or_insert(mark);
        *known = std::cmp::max_by_key(*known, mark, Edition::age_order);
    }

    /// The marks, if they are all from before there were terms. No witness has a record then.
    fn bare_marks(&self) -> impl Iterator<Item = (&NodeId, &Edition)> {
        let are_bare = self.marks.values().all(|it| it.term == Term::default());
        self.marks.iter().filter(move |_| are_bare)
    }

    /// The cluster that more disks are of than any other.
    fn likeliest_cluster(&self) -> Option<ClusterId> {
        let mut counts = BTreeMap::<ClusterId, usize>::new();
        self.clusters.values().for_each(|&cluster| *counts.entry(cluster).or_default() += 1);
        let most = counts.values().copied().max()?;
        let mut leading = counts.into_iter().filter(|&(_, count)| count == most);
        Some(leading.next().filter(|_| leading.next().is_none())?.0)
    }

    /// The newest revision of this cluster's that a worker has heard.
    fn heard(&self, cluster: ClusterId) -> Revision {
        self.newest.filter(|(of, _)| *of == cluster).unwrap_or_default().1
    }
}

#[derive(Clone, Copy)]
enum Step {
    Read,
    Watch,
    /// Read it again, and claim it if it is still at this revision.
    Check(Revision),
    /// The claim has been sent.
    Claim,
    /// The store has it, and the witnesses have yet to accept it.
    Accept,
}

/// What to do about the store's contents.
enum Plan {
    Wait,
    /// Ask every node for its record, since the store has lost its own or is in doubt.
    Search,
    Claim(Box<Draft>),
}

/// The other coordinators' claims, as the witnesses' promises show them.
#[derive(Default)]
struct Rivals {
    /// The highest term that a witness has promised.
    promised: Term,
    /// The highest that is no claim under way: it is on a record, or this coordinator's own, or has
    /// been waited for.
    settled: Term,
    /// How many it has waited for. Each gets twice as long, so that one finishes on slow disks too.
    count: u32,
    until: Time,
}

pub(super) struct Standby {
    step: Step,
    ask_at: Time,
    /// The last revision of a leader that said it was leaving.
    resigned_at: Option<Revision>,
    /// Until when it defers to a leader that the store does not show.
    defers_until: Time,
    precedes_until: Time,
    began: Time,
    /// The revision that the store last showed, and when it first did.
    shown: Option<(Revision, Time)>,
    /// Whether it has seen another coordinator write.
    has_seen_leader: bool,
    /// From the record when it was last read, until it is passed on.
    leader_address: Option<SocketAddr>,
    /// Whether the record, when last read, showed the cluster at other addresses.
    is_elsewhere: bool,
    /// That of the last record that this process found in the store, or wrote.
    cluster: Option<ClusterId>,
    /// Whether a request is out. A reply without one is to a request made as leader.
    has_asked: bool,
    claim: Option<Claim>,
    /// When it last took a term, and when it is next to tell the others of that.
    claimed_at: Time,
    notice_at: Time,
    rivals: Rivals,
    /// The newest record of each cluster that a witness has given.
    records: BTreeMap<ClusterId, Kept>,
    /// Each witness's record, if the store has just been rewound.
    given_up: BTreeMap<NodeId, Kept>,
    /// The nodes whose records are older than the draft, and yet of a history that it lacks.
    parted: BTreeSet<NodeId>,
    /// The record that the first of those put in doubt. A search has no draft to judge the next by.
    doubted: Option<Record>,
    /// The nodes whose records lack the draft's last rewind, though it has made progress since.
    unrewound: BTreeSet<NodeId>,
    /// A node whose record lacks the draft's last rewind, and has itself been changed since.
    outliver: Option<NodeId>,
    origins: Origins,
    /// Whether it must not claim if every witness has restarted, since it [cannot read](super::fallback) the store.
    pub needs_sound_witness: bool,
    /// Nor may it then claim a record that has fewer witnesses than this.
    pub fewest_witnesses: usize,
    /// Witnesses' marks, which become evidence when the store is next asked.
    reported: BTreeMap<NodeId, Edition>,
    evidence: Evidence,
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
            resigned_at: None,
            defers_until: Time::default(),
            precedes_until: Time::default(),
            began: now,
            shown: None,
            has_seen_leader: false,
            leader_address: None,
            is_elsewhere: false,
            cluster,
            has_asked: false,
            claim: None,
            claimed_at: now,
            notice_at: now,
            rivals: Rivals::default(),
            records: BTreeMap::new(),
            given_up: BTreeMap::new(),
            parted: BTreeSet::new(),
            doubted: None,
            unrewound: BTreeSet::new(),
            outliver: None,
            origins: Origins::default(),
            needs_sound_witness: false,
            fewest_witnesses: 0,
            reported: BTreeMap::new(),
            evidence: Evidence::default(),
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

    /// Why it is not leading, for an operator.
    pub fn excuse(&self) -> &str {
        &self.excuse
    }

    /// Whether enough witnesses vouch for its claim, but they have all restarted.
    pub fn lacks_sound_witness(&self) -> bool {
        self.claim.as_ref().is_some_and(|claim| claim.lacks_sound_witness)
    }

    pub fn next_deadline(&self) -> Time {
        self.ask_at
    }

    pub fn handle_resigned(&mut self, now: Time, last: Revision) {
        (self.resigned_at, self.ask_at, self.defers_until) = (Some(last), now, now);
    }

    /// A leader says that its swaps succeed. That is news only if this store has stopped showing them.
    pub fn handle_heartbeat(&mut self, now: Time) {
        if self.shown.is_none_or(|(_, since)| now - since > TIMEOUT / 2) {
            self.defers_until = now + 2 * TIMEOUT;
        }
    }

    /// Whether its store works, and shows another coordinator at work.
    pub fn sees_leader(&self, now: Time) -> bool {
        self.has_seen_leader && self.shown.is_some_and(|(_, since)| now - since < TIMEOUT)
    }

    /// Gives it once, and only if the store is in use. A copy of a cluster must not call the original.
    pub fn take_leader_address(&mut self) -> Option<SocketAddr> {
        self.leader_address.take_if(|_| self.has_seen_leader && !self.is_elsewhere)
    }

    pub fn note_hearing_more(&mut self, now: Time) {
        self.precedes_until = now + PRECEDENCE_LASTS;
    }

    /// Must not be called while a request is out.
    pub fn note(&mut self, join: &Join) {
        let evidence = &mut self.evidence;
        evidence.joined.insert(join.worker.node);
        if !join.is_blank || join.disk.cluster.is_some() || join.seen.is_some() {
            evidence.has_data = Some(join.worker.node);
        }
        evidence.clusters.extend(join.disk.cluster.map(|cluster| (join.worker.node, cluster)));
        join.mark.into_iter().for_each(|mark| evidence.note_mark(join.worker.node, mark));
        let both = evidence.newest.into_iter().chain(join.seen);
        evidence.newest = both.max_by_key(|&(_, revision)| revision);
    }

    pub fn note_promise(&mut self, term: Term) {
        self.rivals.promised = self.rivals.promised.max(term);
    }

    /// It has just been deposed. If the store has split, it may never show by whom.
    pub fn await_successor(&mut self, now: Time, config: &CoordinatorConfig) {
        if config.is_store_shared {
            self.defers_until = self.defers_until.max(now + TIMEOUT);
        }
    }

    /// Until the store is next read, it may claim only with a witness's record.
    pub fn await_newer_record(&mut self) {
        if let Some(Claim { found, draft: Some(draft), is_stale, .. }) = &mut self.claim {
            *is_stale |= draft.source == *found;
        }
    }

    pub fn handle_join(&mut self, node: NodeId, link: Link) {
        self.claim.iter_mut().for_each(|claim| claim.witnesses.handle_join(node, link));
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

    pub fn ask_witnesses(
        &mut self,
        now: Time,
        visitors: &BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) {
        self.claim.iter_mut().for_each(|claim| claim.ask(now, visitors, links));
    }

    pub fn handle_verdict(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        (join, link): (&Join, Link),
        verdict: Verdict,
    ) {
        let node = join.worker.node;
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
        self.rivals.promised = self.rivals.promised.max(verdict.promised);
        let mut is_news = self.origins.note(join, &verdict.answer);
        let Answer::Report { held, record, .. } = verdict.answer else { return };
        if let Some(held) = held {
            self.rivals.settled = self.rivals.settled.max(held.term);
            self.reported.insert(node, held);
            let is_bare = held.term == Term::default();
            is_news |= is_founding || (is_bare && own.is_some_and(|own| held.refutes(&own)));
        }
        if let Some(record) = record {
            let (edition, cluster) = (record.edition, record.edition.mark.cluster);
            is_news |= is_founding || own.is_none_or(|own| edition.refutes(&own));
            let judged = draft.map(|draft| &draft.record).or(self.doubted.as_ref());
            if judged.is_some_and(|judged| has_parted(node, &record, judged)) {
                is_news |= self.parted.insert(node);
            }
            if draft.is_some_and(|draft| has_missed_a_rewind(&record, &draft.record)) {
                is_news |= self.unrewound.insert(node);
            }
            if draft.and_then(|it| it.record.rewound).is_some_and(|it| has_outlived(&record, it)) {
                is_news |= self.outliver.replace(node).is_none();
            }
            if let Some(Draft { record: own, .. }) = draft
                && own.is_just_rewound()
                && own.view.cluster == cluster
                && own.marking.witnesses.contains(&node)
            {
                self.given_up.insert(node, (*record).clone());
            }
            if self.records.get(&cluster).is_none_or(|known| edition.refutes(&known.edition)) {
                self.records.insert(cluster, *record);
            }
        }
        if is_news && matches!(self.step, Step::Check(_)) {
            (claim.is_stale, self.ask_at) = (true, now);
        }
    }

    /// Takes a claim as far as the witnesses allow, and gives its swap when it is time.
    fn advance_claim(&mut self, now: Time, config: &CoordinatorConfig) -> Option<StoreRequest> {
        let (claim, rivals) = (self.claim.as_mut()?, &mut self.rivals);
        let is_outranked = claim.has_term() && rivals.promised > claim.witnesses.term();
        let is_vouched_for = matches!(self.step, Step::Check(_)) && claim.is_vouched_for();
        claim.lacks_sound_witness = is_vouched_for && claim.have_all_restarted();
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
        if config.is_store_shared && (is_outranked || rivals.promised > rivals.settled.max(stored))
        {
            let timeout = TIMEOUT + TIMEOUT_PER_RANK * config.rank as u32;
            rivals.until = now + timeout * (1 << rivals.count.min(MAX_SETBACKS));
            (rivals.count, rivals.settled) = (rivals.count + 1, rivals.promised);
        }
        if is_outranked {
            (self.claim, self.step, self.ask_at) = (None, Step::Read, now);
        } else if claim.has_term() {
            self.step = Step::Claim;
            let record = &mut claim.draft.as_mut()?.record;
            if record.is_just_rewound() {
                record.given_up = GivenUp::of(&self.given_up);
            }
            return Some(StoreRequest::Swap(claim.seal()));
        } else if now >= rivals.until.max(self.defers_until) {
            let number = rivals.promised.max(stored).number + 1;
            let term = Term { number, id: config.term_id(now) };
            (rivals.promised, rivals.settled) = (term, term);
            claim.witnesses = Witnesses::new(term, config.settings.copies);
            (self.claimed_at, self.notice_at) = (now, now + CLAIM_NOTICE_EVERY);
        }
        None
    }

    /// Its claim, if it is time to tell the others of it. While the witnesses sync, the store shows
    /// them nothing, and each would depose it with a claim that is just as slow.
    pub fn poll_notice(&mut self, now: Time) -> Option<(ClusterId, Term)> {
        let is_due = now >= self.notice_at && now - self.claimed_at < CLAIM_NOTICES_LAST;
        let claim = self.claim.as_ref().filter(|it| is_due && it.has_term())?;
        self.notice_at = now + CLAIM_NOTICE_EVERY;
        Some((claim.draft.as_ref()?.record.view.cluster, claim.witnesses.term()))
    }

    /// It waits for that claim, and gives up its own if that is of a lower term.
    pub fn handle_notice(&mut self, now: Time, config: &CoordinatorConfig, term: Term) {
        let rivals = &mut self.rivals;
        if term >= rivals.promised {
            (rivals.promised, rivals.settled) = (term, term);
            let timeout = TIMEOUT + TIMEOUT_PER_RANK * config.rank as u32;
            rivals.until = rivals.until.max(now + timeout);
        }
    }

    /// What it leads with, once the witnesses have accepted its claim.
    pub fn poll_lead(&mut self, now: Time) -> Option<(Record, Witnesses, Vigil)> {
        let is_written = matches!(self.step, Step::Accept);
        let is_done = |it: &mut Claim| {
            is_written && self.rivals.promised <= it.witnesses.term() && it.is_accepted()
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
        if let Some(swap) = self.advance_claim(now, config) {
            self.has_asked = true;
            return Some(swap);
        } else if now < self.ask_at {
            return None;
        }
        for join in joins {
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
                claim.handle_swapped();
                self.shown = Some((claim.found.revision, now));
                (self.step, self.claim) = (Step::Accept, Some(claim));
            }
            (Step::Accept, StoreReply::Revision(revision))
                if claim.as_ref().is_some_and(|it| it.found.revision == revision) =>
            {
                (self.step, self.claim) = (Step::Accept, claim);
                self.explain_claim(now);
            }
            (step, StoreReply::Contents(contents)) => {
                self.note_revision(now, contents.revision);
                let is_quiet = matches!(step, Step::Check(at) if at == contents.revision);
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
                claim.draft = draft;
                self.claim = Some(claim);
                self.explain_claim(now);
            }
            (_, StoreReply::Revision(revision)) => {
                let for_rank = TIMEOUT_PER_RANK * config.rank as u32;
                let timeout = if self.resigned_at == Some(revision) {
                    Duration::ZERO
                } else if now < self.precedes_until {
                    (TIMEOUT + for_rank) / 2
                } else {
                    TIMEOUT * (1 << setbacks.at(now)) + for_rank
                };
                let due = self.note_revision(now, revision) + timeout;
                self.step = if now < due { Step::Watch } else { Step::Check(revision) };
                self.ask_at = self.ask_at.min(due);
                if self.is_elsewhere && self.has_seen_leader {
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
            (_, StoreReply::Swapped | StoreReply::Conflict) => {}
        }
        Ok(())
    }

    /// Returns when the store first showed this revision.
    fn note_revision(&mut self, now: Time, revision: Revision) -> Time {
        if self.shown.take_if(|(shown, _)| *shown != revision).is_some() {
            (self.has_seen_leader, self.origins) = (true, Origins::default());
        }
        self.shown.get_or_insert((revision, now)).1
    }

    /// Whether a node has told of something that the draft lacks, and that no record can make good.
    fn has_heard_more(&self, draft: &Draft) -> bool {
        let (own, heard) = (draft.edition(), self.evidence.heard(draft.record.view.cluster));
        let is_ahead =
            |it: &Edition| draft.is_founding() || (it.term == Term::default() && it.refutes(&own));
        self.reported.values().chain(self.evidence.marks.values()).any(is_ahead)
            || heard > draft.record.view.revision
            || draft.lacks.is_some()
    }

    fn explain_claim(&mut self, now: Time) {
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

    fn explain_search(&mut self, now: Time, excuse: String) {
        if self.excuse != excuse && now - self.began > TIMEOUT {
            tracing::warn!("{excuse}");
            self.excuse = excuse;
        }
    }

    /// An error is a reason never to lead.
    fn consider(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        contents: &Contents,
        is_quiet: bool,
    ) -> Result<Plan, String> {
        if let Some((first, last)) = self.parted.first().zip(self.parted.iter().nth(1)) {
            return Err(format!(
                "nodes {first} and {last} have the record of another history than the coordinator's \
                 store, as when the cluster has been started from a snapshot and one disk is from \
                 before that. To keep theirs, delete the store and empty the disk that came with it"
            ));
        }
        let is_empty = contents.revision == Revision::default();
        let found = (!is_empty).then(|| decode(contents)).transpose()?;
        if let Some(found) = &found {
            self.cluster = Some(found.view.cluster);
            self.check_site(config, found)?;
            self.check(config, found)?;
            if config.is_store_shared && !is_quiet && found.leader != config.process_id() {
                self.excuse = "this coordinator is a standby".to_owned();
                (self.step, self.leader_address) = (Step::Watch, found.leader_address);
                return Ok(Plan::Wait);
            }
        }
        let (mut record, source) = match (self.newer_record(now, config, found.as_ref()), found) {
            (Some(source), found) => {
                let record = decode(&source)?;
                found.iter().try_for_each(|found| check_rewinds(found, &record))?;
                if let Some(excuse) = self.origins.objection(found.as_ref(), &record) {
                    self.explain_search(now, excuse);
                    return Ok(Plan::Search);
                }
                if let Some(found) = &found
                    && !self.may_replace(now, config, found, &record)?
                {
                    return Ok(Plan::Search);
                }
                self.check_site(config, &record)?;
                self.check(config, &record)?;
                (record, source)
            }
            (None, Some(found)) => (found, contents.clone()),
            (None, None) => return self.consider_founding(now, config),
        };
        let is_later =
            |it: &Edition| record.rewound.is_some_and(|own| own.is_outlived_at(&it.mark));
        let later = self.evidence.marks.iter().find(|(_, it)| is_later(it)).map(|(&node, _)| node);
        if let Some(node) = self.outliver.or(later) {
            return Err(two_histories(node));
        }
        // Most of the witnesses accepted the rewind before there was any progress, if it is theirs.
        // That holds even if a clock was wrong.
        let witnesses = &record.marking.witnesses;
        if 2 * witnesses.intersection(&self.unrewound).count() > witnesses.len() {
            return Err(
                "most witnesses have the record of another history than the coordinator's store, \
                 which has been rewound and used without them. To keep theirs, delete the store and \
                 empty any disk that came with it. To keep the store's, put its disks back"
                    .to_owned(),
            );
        }
        // One node that has parted has only an old disk, if two others are of this record's term.
        let backers = self.evidence.marks.values().filter(|it| it.term == record.marking.term);
        if let Some(&node) = self.parted.first().filter(|_| backers.count() < 2) {
            self.doubted = Some(record);
            return self.await_second_node(now, node).map(|()| Plan::Search);
        }
        self.doubted = None;
        record.view.revision = record.view.revision.max(contents.revision);
        // A shorter lease would not cover those that are out, so it can only grow.
        let lease = record.view.settings.lease.max(config.settings.lease);
        record.view.uptime.note_new_settings(&record.view.settings, &config.settings);
        record.view.settings = config.settings.clone();
        record.view.settings.lease = lease;
        (record.leader, record.leader_address) = (config.process_id(), config.shared_address());
        let must_hear = nodes_to_hear(config, &record);
        let lacks = ahead(contents).map_err(unusable)?.filter(|it| {
            it.refutes(&record.marking.edition()) && !planted("a claim ignores the store's note")
        });
        record.begin_era(config, now);
        record.open_token_key(config);
        if self.is_elsewhere {
            record.view.layout.nodes.values_mut().for_each(|node| node.workers.fill(None));
            if config.site.is_copy {
                // A token says what is committed, and from here on the two clusters disagree.
                record.set_token_key(config, config.token_key());
                record.lineage.copied_by = Some(config.process_id());
            }
        }
        Ok(Plan::Claim(Box::new(Draft { record, source, must_hear, lacks })))
    }

    /// An embedded store is copied along with its cluster, but one in etcd stays the original's.
    fn check_site(&mut self, config: &CoordinatorConfig, record: &Record) -> Result<(), String> {
        let elsewhere = config.site.elsewhere(config.node, &record.view.layout);
        self.is_elsewhere = elsewhere.is_some();
        match elsewhere.filter(|_| config.is_store_shared) {
            Some(address) if config.site.is_copy => Err(format!(
                "this is a copy of a cluster that has a worker at {address}, and the store in etcd \
                 is that cluster's. To make a second cluster, restore a backup into a new one. If \
                 this replaces the original, delete the file `label` from each node's disk"
            )),
            Some(address) if self.has_seen_leader => Err(format!(
                "the store in etcd is in use by a cluster that has a worker at {address}, which is \
                 not where this config puts it. Stop that cluster, or give this one its own `name`"
            )),
            _ => Ok(()),
        }
    }

    /// A witness's record, if it is newer than the one `found` in the store.
    fn newer_record(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        found: Option<&Record>,
    ) -> Option<Contents> {
        // The first node to join may have another cluster's disk.
        let are_many = 2 * self.evidence.joined.len() > config.first_nodes().len();
        let may_choose = are_many || now - self.began > SEARCH_TIMEOUT;
        let cluster = self.cluster.or(self.evidence.likeliest_cluster().filter(|_| may_choose))?;
        let is_newer =
            |it: &&Kept| found.is_none_or(|own| it.edition.refutes(&own.marking.edition()));
        self.records.get(&cluster).filter(is_newer).map(contents_of)
    }

    /// A witness's `newer` record takes the place of the one `found` only if it is of the same history,
    /// or if it is the store that has strayed. Gives `false` while more nodes may yet show that.
    fn may_replace(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        found: &Record,
        newer: &Record,
    ) -> Result<bool, String> {
        let (own, theirs) = (&found.lineage, &newer.lineage);
        if own.copied_by != theirs.copied_by {
            // The store is from before this cluster was copied, and the witness's record from after.
            if !is_here(config, found) && is_here(config, newer) {
                return Ok(true);
            }
            return Err(
                "a witness has the record of a copy of this cluster, or the store is from \
                        before this cluster was copied. Give each node its own disk, or an empty \
                        one. If the store is the old one, delete it, and it will be written again"
                    .to_owned(),
            );
        }
        let View { eras, frontier, layout, .. } = &found.view;
        let edition = found.marking.edition();
        let ahead = self.evidence.marks.iter().filter(|(_, it)| it.refutes(&edition));
        let ahead: Vec<_> = ahead.map(|(&node, _)| node).collect();
        if newer.rewound.is_some_and(|it| it.is_outlived_by(found)) {
            return ahead.first().map_or(Ok(false), |&node| Err(two_histories(node)));
        }
        // A rewind that was given up is another history too, but a lone node has no other to ask.
        let is_rewound_alone = own.rewinds != theirs.rewinds && layout.nodes.len() == 1;
        // Nor need another be asked if only this machine has gone back to before the rewind.
        let is_only_old = newer.rewound.is_some_and(|it| it.gave_up(found))
            && self.unrewound.iter().all(|&node| node == config.node);
        let has_gone_on = newer.given_up.as_ref().is_some_and(|it| it.lacks(newer.rewound, found));
        if (!has_gone_on && (is_rewound_alone || is_only_old))
            || !eras.have_parted_from(frontier, &newer.view.eras)
        {
            return Ok(true);
        }
        // Terms do not order two histories. Only one disk strays at a time, so two nodes settle it.
        match ahead[..] {
            [] => Ok(false),
            [node] => self.await_second_node(now, node).map(|()| false),
            _ => Ok(true),
        }
    }

    /// `node` and the store are of two histories. It refuses if no other node soon settles that.
    fn await_second_node(&mut self, now: Time, node: NodeId) -> Result<(), String> {
        self.excuse = format!(
            "node {node} has the record of another history than the coordinator's store, as when the \
             cluster has been started from a snapshot and one disk is from before that. Start every \
             node. If the store's history is the one to keep, give node {node} its own disk or an \
             empty one. If not, delete the store, and empty any disk that came with it"
        );
        if now - self.began > SEARCH_TIMEOUT { Err(self.excuse.clone()) } else { Ok(()) }
    }

    fn consider_founding(&mut self, now: Time, config: &CoordinatorConfig) -> Result<Plan, String> {
        let used = |node: NodeId| {
            format!("the coordinator's store is empty, but node {node} has been part of a cluster")
        };
        let remedy = "restore the store, or delete every node's data to start a new cluster";
        if let Some((&node, _)) = self.evidence.bare_marks().next() {
            return Err(format!("{}; {remedy}", used(node)));
        }
        if let Some(node) = self.evidence.has_data {
            let excuse = format!(
                "{}. It waits for witnesses that have the record, so start every node. If none has \
                 it, {remedy}",
                used(node)
            );
            self.explain_search(now, excuse);
            return Ok(Plan::Search);
        }
        // The joins that a standby keeps may be from before the cluster was founded.
        if self.cluster.is_some() {
            let is_over = now - self.note_revision(now, Revision::default()) > SEARCH_TIMEOUT;
            let refusal = "the coordinator's store has been emptied; restore it".to_owned();
            return if is_over { Err(refusal) } else { Ok(Plan::Search) };
        }
        // However late it is, any node might hold the data of an earlier cluster.
        let Some(node) =
            config.first_nodes().into_iter().find(|node| !self.evidence.joined.contains(node))
        else {
            let (record, source) = (Record::found(config), Contents::default());
            let draft = Draft { record, source, must_hear: Nodes::new(), lacks: None };
            return Ok(Plan::Claim(Box::new(draft)));
        };
        self.excuse = format!("the cluster is new, and waits for node {node} to join");
        self.ask_at = now + if config.is_store_shared { WATCH_EVERY } else { FOUND_EVERY };
        Ok(Plan::Wait)
    }

    fn check(
        &self,
        config: &CoordinatorConfig,
        Record { view, marking, .. }: &Record,
    ) -> Result<(), String> {
        let (stored, asked) = (&view.settings, &config.settings);
        if (stored.shards, stored.copies) != (asked.shards, asked.copies) {
            return Err(format!(
                "this cluster was made with {} shards and {} copies, not {} and {}; start it with those",
                stored.shards, stored.copies, asked.shards, asked.copies
            ));
        }
        let refuting = self.evidence.bare_marks().find(|(_, it)| it.refutes(&marking.edition()));
        if let Some((node, mark)) = refuting {
            let (mark, Mark { count, highest, .. }) = (mark.mark, marking.mark);
            return Err(format!(
                "the coordinator's store ends at change {count} (version {highest}), and lacks change \
                 {} (version {}), which node {node} has seen; {OLD_COPY}",
                mark.count, mark.highest
            ));
        }
        Ok(())
    }
}

fn decode(contents: &Contents) -> Result<Record, String> {
    Record::decode(contents).map_err(unusable)
}

fn unusable(reason: String) -> String {
    format!(
        "the coordinator's store cannot be used: {reason}; restore it, or run the version that wrote it"
    )
}

/// A rewind leaps only past what its own machine has seen, so a witness's record may be `newer` still.
fn check_rewinds(found: &Record, newer: &Record) -> Result<(), String> {
    if found.lineage.rewinds.iter().all(|id| newer.lineage.rewinds.contains(id)) {
        return Ok(());
    }
    Err("the coordinator's store has been rewound, but it is an old copy that was rewound once \
         before. Stop every node, and run `tidemark rewind` again"
        .to_owned())
}

/// Whether a node's record that seems older than `draft` is not from its past.
fn has_parted(node: NodeId, kept: &Kept, draft: &Record) -> bool {
    let is_older = draft.marking.edition().refutes(&kept.edition);
    is_older
        && Record::decode_kept(kept).is_ok_and(|theirs| {
            theirs.has_parted_from(&draft.lineage, &draft.view.eras)
                || draft
                    .given_up
                    .as_ref()
                    .is_some_and(|it| it.lacks_from(draft.rewound, node, &theirs))
        })
}

/// Whether `draft` has been rewound, and has made progress since, with no trace of it in this record.
fn has_missed_a_rewind(kept: &Kept, draft: &Record) -> bool {
    let (Some(rewind), own) = (draft.lineage.rewinds.last(), &draft.view) else { return false };
    draft.marking.edition().refutes(&kept.edition)
        && Record::decode_kept(kept).is_ok_and(|Record { view, lineage, .. }| {
            !lineage.rewinds.contains(rewind)
                && own.eras.have_parted_from(&own.frontier, &view.eras)
        })
}

fn has_outlived(kept: &Kept, rewound: Rewound) -> bool {
    Record::decode_kept(kept).is_ok_and(|record| rewound.is_outlived_by(&record))
}

fn is_here(config: &CoordinatorConfig, record: &Record) -> bool {
    config.site.elsewhere(config.node, &record.view.layout).is_none()
}

/// Whether a copied disk speaks for its node, when there is no store to judge it by. It does if the
/// whole cluster is a copy, as the coordinator's own disk or the record that it reports may show.
fn is_of_this_copy(config: &CoordinatorConfig, join: &Join, verdict: &Verdict) -> bool {
    let Answer::Report { record: Some(kept), .. } = &verdict.answer else { return false };
    config.site.is_copy
        || Record::decode_kept(kept).is_ok_and(|record| {
            is_here(config, &record) && wrong_disk::rivals(&record.view.layout, join).count() == 0
        })
}

#[cfg(test)]
pub(super) mod tests;
