//! Choosing the record to claim with: the store's, a witness's newer one, or a new cluster's.
//!
//! A record of another cluster, or of a history that was given up, is a reason never to lead.

use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::problems::{IS_A_STANDBY, all_blank, blank_without};
use tidemark_proto::{Edition, Kept, Mark, Revision, View};

use super::claim::Draft;
use super::disputes::Objection;
use super::histories::{check_rewinds, is_here};
use super::{Standby, Step, WATCH_EVERY};
use crate::record::{Record, ahead, commit_ahead, contents_of};
use crate::wrong_disk::two_histories;
use crate::{Contents, CoordinatorConfig};

const FOUND_EVERY: Duration = Duration::from_millis(10);
/// How long an empty store waits for half the nodes to show which cluster they are of.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

const OLD_COPY: &str = "it is an old copy, so put the newest back. If that is lost, \
                        `tidemark rewind` gives up what came after this one";

const ANOTHER_CLUSTER: &str = "the coordinator's store is empty, and it is called by a cluster that \
    has none of this config's nodes, as when this address was that cluster's. If so, take it out of \
    that cluster's config, restart those nodes in turn, and then restart this one. If the cluster is \
    this one, see that this config has its present addresses, and restart this node";

/// What to do about the store's contents.
pub(super) enum Plan {
    Wait,
    /// Ask every node for its record, since the store has lost its own or is in doubt.
    Search,
    Claim(Box<Draft>),
}

impl Standby {
    /// An error is a reason never to lead.
    pub(super) fn consider(
        &mut self,
        now: Time,
        config: &CoordinatorConfig,
        contents: &Contents,
        is_quiet: bool,
    ) -> Result<Plan, String> {
        let is_empty = contents.revision == Revision::default();
        let found = (!is_empty).then(|| decode(contents)).transpose()?;
        if let Some(found) = &found {
            self.cluster = Some(found.view.cluster);
            self.check_site(config, found)?;
            self.check(config, found)?;
            if config.is_store_shared && !is_quiet && found.leader != config.process_id() {
                self.excuse = IS_A_STANDBY.to_owned();
                (self.step, self.leader_address) = (Step::Watch, found.leader_address);
                return Ok(Plan::Wait);
            }
        }
        self.note_disputes(now, found.as_ref());
        let newer = self.newer_record(now, config, found.as_ref());
        let newer = newer.map(|source| decode(&source).map(|it| (it, source))).transpose()?;
        if let Some((record, _)) = newer.as_ref().filter(|_| self.cluster.is_none())
            && !self.evidence.listed.contains(&record.view.cluster)
        {
            self.explain_search(now, ANOTHER_CLUSTER.to_owned());
            return Ok(Plan::Search);
        }
        let newest = newer.as_ref().map(|(record, source)| (record, source));
        let newest = newest.or(found.as_ref().map(|record| (record, contents)));
        let judged = newest.and_then(|it| self.judge.judge(now, (found.as_ref(), contents), it));
        let objection = match judged {
            Some(Objection::Parted(excuse)) => {
                self.explain_search(now, excuse);
                return Ok(Plan::Search);
            }
            Some(Objection::Behind(excuse)) => Some(excuse),
            None => None,
        };
        if let Some((first, last)) =
            self.findings.parted.first().zip(self.findings.parted.iter().nth(1))
        {
            return Err(format!(
                "nodes {first} and {last} have the record of another history than the coordinator's \
                 store, as when the cluster has been started from a snapshot and one disk is from \
                 before that. To keep theirs, delete the store and empty the disk that came with it"
            ));
        }
        let (mut record, source) = match (newer, found) {
            (Some((record, source)), found) => {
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
        let is_later = |&(&node, it): &(&NodeId, &Edition)| {
            record.rewound.as_ref().is_some_and(|own| own.is_outlived_at(&it.mark))
                && !self.judge.has_shown_a_commit(node)
        };
        let later = self.evidence.marks.iter().find(is_later).map(|(&node, _)| node);
        if let Some(node) = self.findings.outliver.or(later) {
            return Err(two_histories(node));
        }
        // Most of the witnesses accepted the rewind before there was any progress, if it is theirs.
        // That holds even if a clock was wrong.
        let witnesses = &record.marking.witnesses;
        if 2 * witnesses.intersection(&self.findings.unrewound).count() > witnesses.len() {
            return Err(
                "most witnesses have the record of another history than the coordinator's store, \
                 which has been rewound and used without them. To keep theirs, delete the store and \
                 empty any disk that came with it. To keep the store's, put its disks back"
                    .to_owned(),
            );
        }
        // One node that has parted has only an old disk, if two others are of this record's term.
        let backers = self.evidence.marks.values().filter(|it| it.term == record.marking.term);
        if let Some(&node) = self.findings.parted.first().filter(|_| backers.count() < 2) {
            self.findings.doubted = Some(record);
            return self.await_second_node(now, node).map(|()| Plan::Search);
        }
        self.findings.doubted = None;
        if record.view.settings.copies != config.settings.copies {
            self.other_copies = Some(record.view.settings.copies);
            return Ok(Plan::Wait);
        }
        record.view.revision = record.view.revision.max(contents.revision);
        // A shorter lease would not cover those that are out, so it can only grow.
        let lease = record.view.settings.lease.max(config.settings.lease);
        record.view.uptime.note_new_settings(&record.view.settings, &config.settings);
        record.view.settings = config.settings.clone();
        record.view.settings.lease = lease;
        (record.leader, record.leader_address) = (config.process_id(), config.shared_address());
        record.disputes.settle(&self.judge.stored);
        let is_given_up = commit_ahead(contents).is_some_and(|it| record.disputes.is_given_up(&it));
        let lacks = ahead(contents).map_err(unusable)?.filter(|it| {
            it.refutes(&record.marking.edition())
                && !is_given_up
                && !planted("a claim ignores the store's note")
        });
        record.begin_era(config, now);
        let has_new_key = !record.open_token_key(config, &self.lenders);
        if self.is_elsewhere {
            record.view.layout.nodes.values_mut().for_each(|node| node.workers.fill(None));
            if config.site.is_copy {
                // A token says what is committed, and from here on the two clusters disagree.
                record.set_token_key(config, config.token_key());
                record.lineage.copied_by = Some(config.process_id());
                // They are the original's.
                record.view.archives.clear();
            }
        }
        Ok(Plan::Claim(Box::new(Draft { record, source, objection, lacks, has_new_key })))
    }

    /// An operator may have given up some of the records that it has heard of, so it asks for them anew.
    fn note_disputes(&mut self, now: Time, found: Option<&Record>) {
        let disputes = found.map(|it| it.disputes.clone()).unwrap_or_default();
        if disputes.gives_up_more_than(&self.judge.stored) {
            (self.findings.records, self.reported, self.findings.parted, self.findings.doubted) =
                Default::default();
            self.findings.outliver = None;
            self.evidence.marks.clear();
            self.judge.await_records(now);
        }
        self.judge.stored = disputes;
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
        self.findings.records.get(&cluster).filter(is_newer).map(contents_of)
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
        if newer.rewound.as_ref().is_some_and(|it| it.is_outlived_by(found)) {
            return ahead.first().map_or(Ok(false), |&node| Err(two_histories(node)));
        }
        // A rewind that was given up is another history too, but a lone node has no other to ask.
        let is_rewound_alone = own.rewinds != theirs.rewinds && layout.nodes.len() == 1;
        // Nor need another be asked if only this machine has gone back to before the rewind.
        let is_only_old = newer.rewound.as_ref().is_some_and(|it| it.is_missing_from(found))
            && self.findings.unrewound.iter().all(|&node| node == config.node);
        if is_rewound_alone || is_only_old || !eras.have_parted_from(frontier, &newer.view.eras) {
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
        let absent = config.first_nodes().into_iter().find(|it| !self.evidence.joined.contains(it));
        let is_wanted = config.founds_unasked || now < self.founds_until;
        match absent {
            None if is_wanted => {
                let (record, source) = (Record::found(config), Contents::default());
                let draft =
                    Draft { record, source, objection: None, lacks: None, has_new_key: false };
                return Ok(Plan::Claim(Box::new(draft)));
            }
            None => self.explain_search(now, all_blank()),
            Some(node) if is_wanted => {
                self.excuse = format!("the cluster is new, and waits for node {node} to join");
                self.ask_at = now + if config.is_store_shared { WATCH_EVERY } else { FOUND_EVERY };
            }
            Some(node) => self.excuse = blank_without(node),
        }
        Ok(Plan::Wait)
    }

    pub fn awaits_request_to_found(&self) -> bool {
        self.excuse == all_blank()
    }

    fn check(
        &self,
        config: &CoordinatorConfig,
        Record { view, marking, .. }: &Record,
    ) -> Result<(), String> {
        let (stored, asked) = (&view.settings, &config.settings);
        if stored.shards != asked.shards || (config.sets_copies && stored.copies != asked.copies) {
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
