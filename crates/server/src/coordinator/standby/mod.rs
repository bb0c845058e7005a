//! Waiting to lead: watching the store for a leader that has gone quiet, and claiming it.
//!
//! Before it claims, it shows the store's mark to the witnesses. So a store that has gone back is
//! refused untouched, unless this coordinator led last and can write it again from memory.
//!
//! Timing here is only a courtesy. Two coordinators that both think it is their turn meet at the
//! swap, and one loses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ClusterId, NodeId, Now, Time};
use tidemark_wire::{Join, Link, Links, Mark, Message, Revision, Show, Verdict};

use super::leader::Vigil;
use super::record::Record;
use super::witnesses::Witnesses;
use super::wrong_disk;
use super::{Contents, CoordinatorConfig, CoordinatorStore, StoreReply, StoreRequest, Swap};

const WATCH_EVERY: Duration = Duration::from_millis(50);
const FOUND_EVERY: Duration = Duration::from_millis(10);
/// No store can be stopped, put back and started again between two reads as close as this.
const MAX_WATCH_GAP: Duration = Duration::from_millis(300);
/// How long a leader may go without writing. Each rank waits a little longer than the one before.
const PATIENCE: Duration = Duration::from_millis(450);
const PATIENCE_PER_RANK: Duration = Duration::from_millis(60);
/// How long a leader that gave way stays out of the running.
const ABDICATION: Duration = Duration::from_secs(2);
/// How long a lost lead makes a coordinator more patient, and how many times that can double.
const SETBACKS_LAST: Duration = Duration::from_secs(60);
const MAX_SETBACKS: u32 = 3;

const OLD_COPY: &str = "it is an old copy, so put the newest back. If that is lost, \
                        `tidemark rewind` gives up what came after this one";

/// The times that this coordinator has lately lost the lead of a crowd, though it lived.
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

pub(super) enum Progress {
    None,
    /// With what the store now holds.
    Lead(Box<Record>, Contents, Vigil),
    Refuse(String),
}

/// What workers had said before the store was last asked. Anything said later could be the work
/// of a leader that the answer does not show yet.
#[derive(Default)]
struct Evidence {
    joined: BTreeSet<NodeId>,
    has_data: Option<NodeId>,
    newest: Option<(ClusterId, Revision)>,
    marks: BTreeMap<NodeId, Mark>,
}

impl Evidence {
    fn note_mark(&mut self, node: NodeId, mark: Mark) {
        self.has_data = Some(node);
        let known = self.marks.entry(node).or_insert(mark);
        *known = std::cmp::max_by_key(*known, mark, Mark::age_order);
    }

    fn refuting(&self, stored: &Mark) -> Option<(&NodeId, &Mark)> {
        self.marks.iter().find(|(_, mark)| mark.refutes(stored))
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
}

/// A claim that waits for the witnesses.
struct Claim {
    record: Box<Record>,
    found: Contents,
    swap: Swap,
    witnesses: Witnesses,
    has_objection: bool,
}

impl Claim {
    fn is_founding(&self) -> bool {
        self.record.view.revision == Revision(1)
    }
}

pub(super) struct Standby {
    step: Step,
    ask_at: Time,
    /// The last revision of a leader that said it was leaving.
    resigned_at: Option<Revision>,
    began: Time,
    /// The revision that the store last showed, and when it first did.
    shown: Option<(Revision, Time)>,
    /// Whether it has seen another coordinator write.
    has_seen_leader: bool,
    /// Whether the record, when last read, showed the cluster at other addresses.
    is_elsewhere: bool,
    has_seen_a_record: bool,
    /// When the request that is out was made. A reply without one is to a request made as leader.
    asked_at: Option<Time>,
    /// When the request before it was made, if that was answered.
    watched_at: Option<Time>,
    /// Whether it has seen a leader write to the store, and has not looked away since. Such a store
    /// has not gone back, since every leader checks it first.
    has_watched: bool,
    /// What the store held when this coordinator stopped leading.
    written: Option<Contents>,
    claim: Option<Claim>,
    /// Witnesses' objections, which become evidence when the store is next asked.
    objections: BTreeMap<NodeId, Mark>,
    evidence: Evidence,
    excuse: String,
}

impl Standby {
    pub fn new(now: Time, written: Option<Contents>) -> Standby {
        let excuse = "this coordinator is reading its store".to_owned();
        Standby {
            step: Step::Read,
            ask_at: now,
            resigned_at: None,
            began: now,
            shown: None,
            has_seen_leader: false,
            is_elsewhere: false,
            has_seen_a_record: false,
            asked_at: None,
            watched_at: None,
            has_watched: false,
            written,
            claim: None,
            objections: BTreeMap::new(),
            evidence: Evidence::default(),
            excuse,
        }
    }

    /// Stays out of the running for a while, having just abdicated.
    pub fn stand_aside(&mut self) {
        self.began = self.began + ABDICATION;
        self.ask_at = self.began;
    }

    /// Why it is not leading, for an operator.
    pub fn excuse(&self) -> &str {
        &self.excuse
    }

    pub fn next_deadline(&self) -> Time {
        self.ask_at
    }

    pub fn handle_resigned(&mut self, now: Time, last: Revision) {
        (self.resigned_at, self.ask_at) = (Some(last), now);
    }

    /// Must not be called while a request is out.
    pub fn note(&mut self, join: &Join) {
        let evidence = &mut self.evidence;
        evidence.joined.insert(join.worker.node);
        if !join.is_blank || join.disk.cluster.is_some() || join.seen.is_some() {
            evidence.has_data = Some(join.worker.node);
        }
        join.mark.into_iter().for_each(|mark| evidence.note_mark(join.worker.node, mark));
        let both = evidence.newest.into_iter().chain(join.seen);
        evidence.newest = both.max_by_key(|&(_, revision)| revision);
    }

    pub fn handle_join(&mut self, node: NodeId) {
        self.claim.iter_mut().for_each(|claim| claim.witnesses.handle_join(node));
    }

    /// A wrong disk must neither be written to nor speak for its node. But while a cluster is being
    /// founded, any disk's mark is evidence that it is not new.
    pub fn turn_away_wrong_disks(
        &self,
        visitors: &mut BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) {
        let Some(Claim { record, .. }) = self.claim.as_ref().filter(|it| !it.is_founding()) else {
            return;
        };
        for (&link, visitor) in visitors {
            let refusal = |join| wrong_disk::refusal(&record.view, &record.positions, join);
            if let Some(reason) = visitor.as_ref().and_then(refusal) {
                links.send(link, &Message::Refused(reason));
                *visitor = None;
            }
        }
    }

    pub fn show_mark(
        &mut self,
        now: Time,
        visitors: &BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) {
        if let Some(Claim { record, witnesses, .. }) = &mut self.claim {
            let links_to = |node: NodeId| {
                let is_its = |join: &Join| join.worker.node == node;
                let its = visitors.iter().filter(|(_, join)| join.as_ref().is_some_and(is_its));
                its.map(|(&link, _)| link).collect()
            };
            witnesses.show(now, &record.marking, record.marking.audience(), links_to, links);
        }
    }

    pub fn handle_verdict(
        &mut self,
        now: Time,
        from: (NodeId, Link),
        show: Show,
        verdict: Verdict,
    ) {
        if let Verdict::Holds(mark) = verdict {
            self.objections.insert(from.0, mark);
        }
        let Some(claim) = &mut self.claim else { return };
        let stored = &claim.record.marking.mark;
        let is_founding = claim.is_founding();
        if matches!(&verdict, Verdict::Holds(mark) if is_founding || mark.refutes(stored)) {
            (claim.has_objection, self.ask_at) = (true, now);
        }
        claim.witnesses.handle_verdict(now, from, show, verdict);
    }

    /// The claim, once the witnesses allow it. One who has watched the store needs only as many of
    /// them as a leader does, which is how one node of two takes over from the other.
    fn allowed_claim(&self) -> Option<&Claim> {
        self.claim.as_ref().filter(|Claim { record, witnesses, has_objection, .. }| {
            !has_objection
                && (witnesses.vouch_for(&record.marking)
                    || (self.has_watched && witnesses.have_synced(&record.marking)))
        })
    }

    pub fn poll_store<'a>(
        &mut self,
        now: Time,
        joins: impl Iterator<Item = &'a Join>,
    ) -> Option<StoreRequest> {
        self.has_watched &= self.watched_at.is_some_and(|at| now - at <= MAX_WATCH_GAP);
        if let Some(swap) = self.allowed_claim().map(|claim| claim.swap.clone()) {
            (self.step, self.asked_at) = (Step::Claim, Some(now));
            return Some(StoreRequest::Swap(swap));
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
        for (node, mark) in std::mem::take(&mut self.objections) {
            self.evidence.note_mark(node, mark);
        }
        self.asked_at = Some(now);
        Some(match self.step {
            Step::Watch => StoreRequest::ReadRevision,
            _ => StoreRequest::Read,
        })
    }

    pub fn handle_store(
        &mut self,
        now: Now,
        config: &CoordinatorConfig,
        setbacks: Setbacks,
        reply: StoreReply,
    ) -> Progress {
        let Some(asked_at) = self.asked_at.take() else { return Progress::None };
        let now = now.time;
        self.ask_at = now + WATCH_EVERY;
        self.note_watch(now, asked_at, &reply);
        let claim = self.claim.take();
        match (std::mem::replace(&mut self.step, Step::Read), reply) {
            (Step::Claim, StoreReply::Swapped) => {
                let Claim { record, mut found, swap, .. } = claim.expect("it was sent");
                if self.is_elsewhere && config.site.is_copy {
                    tracing::warn!("this is a copy of a cluster, whose tokens it will not accept");
                } else if self.is_elsewhere {
                    tracing::info!("the cluster has new addresses, and has forgotten the old ones");
                }
                // A leader that has the store to itself grants leases without moving its revision.
                let shown_at = self.note_revision(now, found.revision);
                let leases_asked_by = if config.is_store_shared { shown_at } else { now };
                found.call(StoreRequest::Swap(swap));
                return Progress::Lead(record, found, Vigil { began: self.began, leases_asked_by });
            }
            (step, StoreReply::Contents(contents)) => {
                self.note_revision(now, contents.revision);
                let is_quiet = matches!(step, Step::Check(at) if at == contents.revision);
                match self.consider(now, config, &contents, is_quiet) {
                    Ok(Some(record)) => self.prepare_claim(now, record, contents, claim),
                    Ok(None) => {}
                    Err(reason) => return Progress::Refuse(reason),
                }
            }
            (_, StoreReply::Revision(revision)) => {
                let patience = if self.resigned_at == Some(revision) {
                    Duration::ZERO
                } else {
                    PATIENCE * (1 << setbacks.at(now)) + PATIENCE_PER_RANK * config.rank as u32
                };
                let due = self.note_revision(now, revision) + patience;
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
        Progress::None
    }

    /// Returns when the store first showed this revision.
    fn note_revision(&mut self, now: Time, revision: Revision) -> Time {
        self.has_seen_a_record |= revision > Revision::default();
        self.has_seen_leader |= self.shown.take_if(|(shown, _)| *shown != revision).is_some();
        self.shown.get_or_insert((revision, now)).1
    }

    fn note_watch(&mut self, now: Time, asked_at: Time, reply: &StoreReply) {
        let revision = match reply {
            StoreReply::Revision(revision) => Some(*revision),
            StoreReply::Contents(contents) => Some(contents.revision),
            _ => None,
        };
        let before = std::mem::replace(&mut self.watched_at, revision.map(|_| asked_at));
        let is_unbroken = before.is_some_and(|before| now - before <= MAX_WATCH_GAP);
        self.has_watched = match revision.zip(self.shown) {
            Some((revision, (shown, _))) if is_unbroken && revision >= shown => {
                self.has_watched || revision > shown
            }
            _ => false,
        };
    }

    /// Decides what to do about the store's contents, and gives the record to claim it with, if it is
    /// time. An error is a reason never to lead.
    fn consider(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        contents: &Contents,
        is_quiet: bool,
    ) -> Result<Option<Record>, String> {
        let decode = |contents| {
            Record::decode(contents).map_err(|reason| {
                format!("the coordinator's store cannot be used: {reason}; restore it, or run the version that wrote it")
            })
        };
        let is_empty = contents.revision == Revision::default();
        let found = (!is_empty).then(|| decode(contents)).transpose()?;
        let mut record = match (self.lost_record(found.as_ref()), found) {
            (Some(mut lost), _) => {
                lost.view.revision = lost.view.revision.max(self.evidence.heard(lost.view.cluster));
                lost
            }
            (None, None) => return self.consider_founding(now, config),
            (None, Some(found)) => {
                self.check_site(config, &found)?;
                self.check(config, &found)?;
                if config.is_store_shared && !is_quiet && found.leader != config.process_id() {
                    self.excuse = "this coordinator is a standby".to_owned();
                    self.step = Step::Watch;
                    return Ok(None);
                }
                found
            }
        };
        // A shorter lease would not cover those that are out, so it can only grow.
        let lease = record.view.settings.lease.max(config.settings.lease);
        record.view.settings = config.settings.clone();
        record.view.settings.lease = lease;
        record.leader = config.process_id();
        record.begin_era(config, now);
        record.open_token_key(config);
        if self.is_elsewhere {
            record.view.layout.nodes.values_mut().for_each(|node| node.workers.fill(None));
            if config.site.is_copy {
                // A token says what is committed, and from here on the two clusters disagree.
                record.set_token_key(config, config.token_key());
            }
        }
        Ok(Some(record))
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

    /// The record that this coordinator wrote as leader, if the store has gone back to before that and
    /// no node is known to have seen a later one.
    fn lost_record(&mut self, found: Option<&Record>) -> Option<Record> {
        let written = self.written.as_ref().and_then(|it| Record::decode(it).ok());
        let lost = written.filter(|Record { view, marking, .. }| {
            let is_older = |found: &Record| {
                found.view.cluster == view.cluster
                    && found.view.revision < view.revision
                    && !found.marking.mark.refutes(&marking.mark)
            };
            found.is_none_or(is_older) && self.evidence.refuting(&marking.mark).is_none()
        });
        self.written.take_if(|_| lost.is_none());
        lost
    }

    /// The witnesses' answers to an `earlier` claim still count if the store has not moved since.
    fn prepare_claim(
        &mut self,
        now: Time,
        mut record: Record,
        found: Contents,
        earlier: Option<Claim>,
    ) {
        let is_same = |it: &Claim| it.found == found && it.record.marking == record.marking;
        let earlier = earlier.filter(is_same);
        if earlier.is_none() && record.view.revision > found.revision {
            reached("coordinator: writes a store again that has gone back");
            tracing::warn!(
                "the coordinator's store has been emptied or put back; writing it again"
            );
        }
        let has_objection = earlier.as_ref().is_some_and(|it| it.has_objection);
        let witnesses = earlier.map_or(Witnesses::to_check(now), |it| it.witnesses);
        self.excuse = format!(
            "the coordinator waits for witnesses, to be sure that its store is not an old copy: {}",
            witnesses.excuses(&record.marking)
        );
        record.view.revision.0 += 1;
        let (swap, record) = (record.replace(&found), Box::new(record));
        self.step = Step::Check(found.revision);
        self.claim = Some(Claim { record, found, swap, witnesses, has_objection });
    }

    fn consider_founding(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
    ) -> Result<Option<Record>, String> {
        if let Some(node) = self.evidence.has_data {
            return Err(format!(
                "the coordinator's store is empty, but node {node} has been part of a cluster; restore \
                 the store, or delete every node's data to start a new cluster"
            ));
        }
        // The joins that a standby keeps may be from before the cluster was founded.
        if self.has_seen_a_record {
            return Err("the coordinator's store has been emptied; restore it".to_owned());
        }
        let founders = (0..config.founders.len() as u16).map(NodeId);
        // However late it is, any node might hold the data of an earlier cluster.
        let mut awaited = founders.chain(config.latecomers.iter().copied());
        let Some(node) = awaited.find(|node| !self.evidence.joined.contains(node)) else {
            return Ok(Some(Record::found(config)));
        };
        self.excuse = format!("the cluster is new, and waits for node {node} to join");
        self.ask_at = now + if config.is_store_shared { WATCH_EVERY } else { FOUND_EVERY };
        Ok(None)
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
        if let Some((node, mark)) = self.evidence.refuting(&marking.mark) {
            let Mark { count, highest, .. } = marking.mark;
            return Err(format!(
                "the coordinator's store ends at change {count} (version {highest}), and lacks change \
                 {} (version {}), which node {node} has seen; {OLD_COPY}",
                mark.count, mark.highest
            ));
        }
        let (Revision(stored), Revision(heard)) =
            (view.revision, self.evidence.heard(view.cluster));
        if heard > stored {
            return Err(format!(
                "the coordinator's store is at revision {stored} but workers have heard {heard}; {OLD_COPY}"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests;
