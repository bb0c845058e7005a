//! Waiting to lead: watching the store for a leader that has gone quiet, and claiming it.
//!
//! Timing here is only a courtesy. Two coordinators that both think it is their turn meet at the
//! swap, and one loses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{ClusterId, NodeId, Now, Time};
use tidemark_wire::{HighWater, Join, Revision, WorkerId};

use super::leader::Vigil;
use super::record::Record;
use super::{Contents, CoordinatorConfig, StoreReply, StoreRequest};

const WATCH_EVERY: Duration = Duration::from_millis(50);
const FOUND_EVERY: Duration = Duration::from_millis(10);
/// How long a leader may go without writing. Each rank waits a little longer than the one before.
const PATIENCE: Duration = Duration::from_millis(450);
const PATIENCE_PER_RANK: Duration = Duration::from_millis(60);
/// How long a leader that gave way stays out of the running.
const ABDICATION: Duration = Duration::from_secs(2);
/// How long a lost lead makes a coordinator more patient, and how many times that can double.
const SETBACKS_LAST: Duration = Duration::from_secs(60);
const MAX_SETBACKS: u32 = 3;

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
    Lead(Box<Record>, Vigil),
    Refuse(String),
}

/// What workers had said before the store was last asked. Anything said later could be the work
/// of a leader that the answer does not show yet.
#[derive(Default)]
struct Evidence {
    joined: BTreeSet<NodeId>,
    has_data: Option<WorkerId>,
    newest: Option<(ClusterId, Revision)>,
    high_water: BTreeMap<NodeId, HighWater>,
}

enum Step {
    Read,
    Watch,
    /// Read it again, and claim it if it is still at this revision.
    Check(Revision),
    Claim(Box<Record>),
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
    /// A reply that comes while this is false is to a request made as leader.
    has_asked: bool,
    evidence: Evidence,
    excuse: String,
}

impl Standby {
    pub fn new(now: Time) -> Standby {
        let excuse = "this coordinator is reading its store".to_owned();
        Standby {
            step: Step::Read,
            ask_at: now,
            resigned_at: None,
            began: now,
            shown: None,
            has_seen_leader: false,
            is_elsewhere: false,
            has_asked: false,
            evidence: Evidence::default(),
            excuse,
        }
    }

    pub fn after_abdicating(now: Time) -> Standby {
        Standby::new(now + ABDICATION)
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
            evidence.has_data = Some(join.worker);
        }
        if let Some(mark) = join.high_water {
            let known = evidence.high_water.entry(join.worker.node).or_insert(mark);
            *known = std::cmp::max_by_key(*known, mark, |it| it.version);
        }
        let both = evidence.newest.into_iter().chain(join.seen);
        evidence.newest = both.max_by_key(|&(_, revision)| revision);
    }

    pub fn poll_store<'a>(
        &mut self,
        now: Time,
        joins: impl Iterator<Item = &'a Join>,
    ) -> Option<StoreRequest> {
        if now < self.ask_at {
            return None;
        }
        joins.for_each(|join| self.note(join));
        self.has_asked = true;
        Some(match &self.step {
            Step::Read | Step::Check(_) => StoreRequest::Read,
            Step::Watch => StoreRequest::ReadRevision,
            Step::Claim(record) => StoreRequest::Swap(record.claim()),
        })
    }

    pub fn handle_store(
        &mut self,
        now: Now,
        config: &CoordinatorConfig,
        setbacks: Setbacks,
        reply: StoreReply,
    ) -> Progress {
        if !std::mem::take(&mut self.has_asked) {
            return Progress::None;
        }
        let now = now.time;
        self.ask_at = now + WATCH_EVERY;
        match (std::mem::replace(&mut self.step, Step::Read), reply) {
            (Step::Claim(mut record), StoreReply::Swapped) => {
                // A leader that has the store to itself grants leases without moving its revision.
                let shown_at = self.note_revision(now, record.view.revision);
                let leases_asked_by = if config.is_store_shared { shown_at } else { now };
                record.view.revision.0 += 1;
                return Progress::Lead(record, Vigil { began: self.began, leases_asked_by });
            }
            (step, StoreReply::Contents(contents)) => {
                self.note_revision(now, contents.revision);
                let is_quiet = matches!(step, Step::Check(at) if at == contents.revision);
                if let Err(reason) = self.consider(now, config, &contents, is_quiet) {
                    return Progress::Refuse(reason);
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
        self.has_seen_leader |= self.shown.take_if(|(shown, _)| *shown != revision).is_some();
        self.shown.get_or_insert((revision, now)).1
    }

    /// Decides what to do about the store's contents. An error is a reason never to lead.
    fn consider(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        contents: &Contents,
        is_quiet: bool,
    ) -> Result<(), String> {
        if contents.revision == Revision::default() {
            return self.consider_founding(now, config);
        }
        let mut record = Record::decode(contents).map_err(|reason| {
            format!("the coordinator's store cannot be used: {reason}; restore it, or run the version that wrote it")
        })?;
        self.check_site(config, &record)?;
        self.check(config, &record)?;
        if config.is_store_shared && !is_quiet && record.leader != config.process_id() {
            self.excuse = "this coordinator is a standby".to_owned();
            self.step = Step::Watch;
            return Ok(());
        }
        // A shorter lease would not cover those that are out, so it can only grow.
        let lease = record.view.settings.lease.max(config.settings.lease);
        record.view.settings = config.settings.clone();
        record.view.settings.lease = lease;
        record.leader = config.process_id();
        if self.is_elsewhere {
            tracing::info!("the cluster has new addresses, so its workers' old ones are forgotten");
            record.view.layout.nodes.values_mut().for_each(|node| node.workers.fill(None));
        }
        (self.step, self.ask_at) = (Step::Claim(Box::new(record)), now);
        Ok(())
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

    fn consider_founding(&mut self, now: Time, config: &CoordinatorConfig) -> Result<(), String> {
        if let Some(worker) = self.evidence.has_data {
            return Err(format!(
                "the coordinator's store is empty, but node {} holds shards' data; restore the \
                 store, or delete every node's data to start a new cluster",
                worker.node
            ));
        }
        let mut founders = (0..config.founders.len() as u16).map(NodeId);
        if let Some(node) = founders.find(|node| !self.evidence.joined.contains(node)) {
            self.excuse = format!("the cluster is new, and waits for node {node} to join");
            self.ask_at = now + if config.is_store_shared { WATCH_EVERY } else { FOUND_EVERY };
        } else {
            (self.step, self.ask_at) = (Step::Claim(Box::new(Record::found(config))), now);
        }
        Ok(())
    }

    fn check(
        &self,
        config: &CoordinatorConfig,
        Record { view, .. }: &Record,
    ) -> Result<(), String> {
        let (stored, asked) = (&view.settings, &config.settings);
        if (stored.shards, stored.copies) != (asked.shards, asked.copies) {
            return Err(format!(
                "this cluster was made with {} shards and {} copies, not {} and {}; start it with those",
                stored.shards, stored.copies, asked.shards, asked.copies
            ));
        }
        let mut marks = self.evidence.high_water.iter();
        if let Some((node, mark)) = marks.find(|(_, mark)| mark.is_above(view)) {
            return Err(format!(
                "the coordinator's store has committed version {} but node {node} has heard of {}; \
                 it is an old copy, so restore the newest",
                view.frontier.cut.highest(),
                mark.version
            ));
        }
        match self.evidence.newest {
            Some((cluster, heard)) if cluster == view.cluster && heard > view.revision => {
                Err(format!(
                    "the coordinator's store is at revision {} but workers have heard {}; it is an old \
                 copy, so restore the newest",
                    view.revision.0, heard.0
                ))
            }
            _ => Ok(()),
        }
    }
}
