//! Waiting to lead: watching the store for a leader that has gone quiet, and claiming it.
//!
//! Before it claims, it shows the store's mark to the witnesses. So an old copy of the store is
//! refused untouched, unless this coordinator led last and can write it again from memory.

mod claim;
mod evidence;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{NodeId, Now, Time};
use tidemark_membership::FailureDetector;
use tidemark_proto::{Join, Link, Links, Revision, Show, Timing, Verdict};

use self::claim::Claim;
use self::evidence::Evidence;
pub(super) use self::watch::Setbacks;
use self::watch::StoreWatch;
use super::leader::Handover;
use super::record::Record;
use super::{Contents, CoordinatorConfig, CoordinatorStore, StoreReply, StoreRequest};

const FOUND_EVERY: Duration = Duration::from_millis(10);
/// How long a new cluster waits for the nodes that are not founders, in case it is not new.
const LATECOMER_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) enum Progress {
    None,
    /// With what the store now holds.
    Lead(Box<Record>, Contents, Box<Handover>),
    Refuse(String),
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

pub(super) struct Standby {
    step: Step,
    ask_at: Time,
    /// When the request that is out was made. A reply without one is to a request made as leader.
    asked_at: Option<Time>,
    /// It only listens, until this coordinator leads.
    pub detector: FailureDetector,
    watch: StoreWatch,
    evidence: Evidence,
    claim: Option<Claim>,
    /// Whether the record, when last read, showed the cluster at other addresses.
    is_elsewhere: bool,
    /// What the store held when this coordinator stopped leading.
    written: Option<Contents>,
    excuse: String,
}

impl Standby {
    pub fn new(now: Time, written: Option<Contents>) -> Standby {
        Standby {
            step: Step::Read,
            ask_at: now,
            asked_at: None,
            detector: FailureDetector::new(now),
            watch: StoreWatch::default(),
            evidence: Evidence::default(),
            claim: None,
            is_elsewhere: false,
            written,
            excuse: "this coordinator is reading its store".to_owned(),
        }
    }

    /// Makes no claim for a while, because this coordinator has just given up the lead.
    pub fn stand_aside(&mut self) {
        self.ask_at = self.ask_at + Timing::ABDICATION;
    }

    /// Why it is not leading, for an operator.
    pub fn excuse(&self) -> &str {
        &self.excuse
    }

    pub fn next_deadline(&self) -> Time {
        self.ask_at
    }

    pub fn handle_resigned(&mut self, now: Time, last: Revision) {
        (self.watch.resigned_at, self.ask_at) = (Some(last), now);
    }

    /// Must not be called while a request is out.
    pub fn note(&mut self, join: &Join) {
        self.evidence.note(join);
    }

    pub fn handle_join(&mut self, node: NodeId) {
        self.claim.iter_mut().for_each(|claim| claim.witnesses.handle_join(node));
    }

    pub fn show_mark(
        &mut self,
        now: Time,
        visitors: &mut BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) {
        self.claim.iter_mut().for_each(|claim| claim.show_mark(now, visitors, links));
    }

    pub fn handle_verdict(
        &mut self,
        now: Time,
        from: (NodeId, Link),
        show: Show,
        verdict: Verdict,
    ) {
        if let Verdict::Holds(mark) = verdict {
            self.evidence.objections.insert(from.0, mark);
        }
        if self.claim.as_mut().is_some_and(|it| it.handle_verdict(now, from, show, verdict)) {
            self.ask_at = now;
        }
    }

    pub fn poll_store<'a>(
        &mut self,
        now: Time,
        joins: impl Iterator<Item = &'a Join>,
    ) -> Option<StoreRequest> {
        if let Some(claim) =
            self.claim.as_ref().filter(|it| it.is_allowed(self.watch.is_unbroken(now)))
        {
            (self.step, self.asked_at) = (Step::Claim, Some(now));
            return Some(StoreRequest::Swap(claim.swap.clone()));
        } else if now < self.ask_at {
            return None;
        }
        self.evidence.gather(joins);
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
        self.ask_at = now + Timing::WATCH_INTERVAL;
        self.watch.note_reply(now, asked_at, &reply);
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
                let shown_at = self.watch.note_revision(now, found.revision);
                let leases_asked_by = if config.is_store_shared { shown_at } else { now };
                found.call(StoreRequest::Swap(swap));
                let handover = Handover { detector: self.detector.clone(), leases_asked_by };
                return Progress::Lead(record, found, Box::new(handover));
            }
            (step, StoreReply::Contents(contents)) => {
                self.watch.note_revision(now, contents.revision);
                let is_quiet = matches!(step, Step::Check(at) if at == contents.revision);
                match self.consider(now, config, &contents, is_quiet) {
                    Ok(Some(record)) => {
                        self.prepare_claim(Claim::new(now, record, contents, claim))
                    }
                    Ok(None) => {}
                    Err(reason) => return Progress::Refuse(reason),
                }
            }
            (_, StoreReply::Revision(revision)) => {
                let due = self.watch.takeover_at(now, revision, config.rank, setbacks);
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
            (_, StoreReply::Swapped | StoreReply::Conflict) => {}
        }
        Progress::None
    }

    /// Decides what to do about the store's contents, and gives the record to claim it with, if it
    /// is time. An error is a reason never to lead.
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
                check_settings(config, &found)?;
                self.evidence.check(&found)?;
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
        if self.is_elsewhere {
            record.view.layout.nodes.values_mut().for_each(|node| node.workers.fill(None));
            if config.site.is_copy {
                // A token says what is committed, and from here on the two clusters disagree.
                record.view.token_key = config.token_key();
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
            Some(address) if self.watch.has_seen_leader => Err(format!(
                "the store in etcd is in use by a cluster that has a worker at {address}, which is \
                 not where this config puts it. Stop that cluster, or give this one its own `name`"
            )),
            _ => Ok(()),
        }
    }

    /// The record that this coordinator wrote as leader, if the store has gone back to before that
    /// and no node is known to have seen a later one.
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

    fn prepare_claim(&mut self, claim: Claim) {
        self.excuse = format!(
            "the coordinator waits for witnesses, to be sure that its store is not an old copy: {}",
            claim.witnesses.excuses(&claim.record.marking)
        );
        (self.step, self.claim) = (Step::Check(claim.found.revision), Some(claim));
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
        if self.watch.has_seen_a_record {
            return Err("the coordinator's store has been emptied; restore it".to_owned());
        }
        let founders = (0..config.founders.len() as u16).map(NodeId);
        let empty_for = now - self.watch.note_revision(now, Revision::default());
        let latecomers = config.latecomers.iter().filter(|_| empty_for < LATECOMER_TIMEOUT);
        let mut awaited = founders.chain(latecomers.copied());
        let Some(node) = awaited.find(|node| !self.evidence.joined.contains_key(node)) else {
            return Ok(Some(Record::found(config, |node| self.evidence.joined[&node].clone())));
        };
        self.excuse = format!("the cluster is new, and waits for node {node} to join");
        self.ask_at =
            now + if config.is_store_shared { Timing::WATCH_INTERVAL } else { FOUND_EVERY };
        Ok(None)
    }
}

fn check_settings(config: &CoordinatorConfig, record: &Record) -> Result<(), String> {
    let (stored, asked) = (&record.view.settings, &config.settings);
    if (stored.shards, stored.copies) != (asked.shards, asked.copies) {
        return Err(format!(
            "this cluster was made with {} shards and {} copies, not {} and {}; start it with those",
            stored.shards, stored.copies, asked.shards, asked.copies
        ));
    }
    Ok(())
}
