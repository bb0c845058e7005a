//! A node as a witness: it keeps the newest record that a coordinator has shown it, and refuses any
//! term below the one that it has promised. `coordinator/witnesses` says why.
//!
//! Any worker can answer for its node, so one that is paused or dead holds nothing up. This file is
//! the event loop's part: it queues the questions for two threads, of which one never waits for a
//! sync. They answer with a [`MarkFile`], which is made of `slots`, `records`, `stamps` and `disputes`.

mod answers;
mod disputes;
mod image;
mod records;
mod slots;
mod stamps;
mod stopwatch;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, ShardId, Time, Version};
use tidemark_proto::{
    Answer, Ask, DisputeNote, Edition, Kept, Link, NodeToCoordinator, Run, Show, Stamp, Term,
    Verdict,
};
use xxhash_rust::xxh3::xxh3_64;

pub use self::answers::MarkFile;
pub use self::records::{RECORD_PREFIX, record_in};
pub use self::stamps::FILE as STAMP_FILE;
use self::stopwatch::Stopwatch;
use super::context::Context;

/// Each note of a commit costs a sync.
const NOTE_COMMITS_EVERY: Duration = Duration::from_millis(100);

/// Whether a file of a data directory is one that a witness overwrites.
pub fn is_witness_file(name: &str) -> bool {
    [slots::FILE, STAMP_FILE, RECORD_PREFIX].iter().any(|prefix| name.starts_with(prefix))
}

/// A [`Show`] that is ready for [`MarkFile::answer`].
pub struct Question {
    /// `None` if the worker itself asks.
    link: Option<Link>,
    cluster: Option<ClusterId>,
    term: Term,
    round: u64,
    job: Job,
}

enum Job {
    Confirm,
    Report { known: Option<Edition> },
    Promise,
    Accept { record: Kept, cleared: Option<Run> },
    Stamp { from: Option<Stamp>, to: Stamp, highest: Version },
    NoteCommit(Version),
    NoteDispute(Box<DisputeNote>),
}

impl Question {
    /// Whether it may have to wait for a sync. At most one of each sort is out at a time.
    pub fn writes(&self) -> bool {
        !matches!(self.job, Job::Confirm | Job::Report { .. })
    }
}

#[derive(Default)]
pub(super) struct Witness {
    /// Only the latest of each kind from each coordinator.
    waiting: VecDeque<Question>,
    /// Whether one that only reads is being answered, and whether one that writes is.
    is_out: [bool; 2],
    /// The record that is being written.
    offered: Option<Edition>,
    /// The entries of the last record on each link.
    entries: BTreeMap<Link, Vec<(String, Bytes)>>,
    /// Since the last question whose answer could grant a lease.
    unasked: Stopwatch,
    /// The last commit that the disk was asked to note, and when it may be asked again.
    noted: Version,
    note_at: Time,
    is_noting: bool,
}

impl Witness {
    pub fn tick(&mut self, now: Time) {
        self.unasked.tick(now);
    }

    /// Has the disk note the last commit of this worker's shards, unless a record shows it. With one
    /// copy, that is what tells a damaged disk from an old one, and most nodes seldom get a record.
    pub fn note_commits(&mut self, cx: &Context, now: Time) {
        let Some(view) = cx.view.as_ref().filter(|it| it.settings.copies == 1) else { return };
        let disk = cx.config.disk.state;
        if self.is_noting || disk.needs_count || (now < self.note_at && !cx.is_stopping) {
            return;
        }
        self.note_at = now + NOTE_COMMITS_EVERY;
        let shards = ShardId::all(view.layout.shards.len());
        let own = shards.filter(|&shard| view.layout.owner(shard) == cx.config.worker);
        let committed = own.map(|shard| view.frontier.cut[shard]).max().unwrap_or_default();
        // A disk that fails must not hold up a stop.
        if committed > disk.reached && !(cx.is_stopping && committed == self.noted) {
            (self.noted, self.is_noting) = (committed, true);
            let (cluster, job) = (Some(view.cluster), Job::NoteCommit(committed));
            let term = Term::default();
            self.waiting.push_back(Question { link: None, cluster, term, round: 0, job });
        }
    }

    pub fn is_noting(&self) -> bool {
        self.is_noting
    }

    pub fn forget(&mut self, link: Link) {
        self.waiting.retain(|question| question.link != Some(link));
        self.entries.remove(&link);
    }

    /// Fills in the values that have not changed. `None` if one was never sent.
    fn complete(
        &mut self,
        link: Link,
        same: usize,
        entries: Vec<(String, Option<Bytes>)>,
    ) -> Option<Vec<(String, Bytes)>> {
        let last = self.entries.entry(link).or_default();
        let mut rest: BTreeMap<_, _> = (same <= last.len()).then(|| last.drain(same..))?.collect();
        for (name, value) in entries {
            let value = value.or_else(|| rest.remove(&name))?;
            last.push((name, value));
        }
        Some(last.clone())
    }

    /// Returns false if the record leaves out a value that was never sent. The link must then be closed.
    pub fn handle_show(&mut self, cx: &mut Context, link: Link, show: Show) -> bool {
        let Show { cluster, term, round, ask } = show;
        if matches!(ask, Ask::Confirm | Ask::Accept { .. })
            && !planted("a witness forgets that it was asked")
        {
            self.unasked = Stopwatch::default();
        }
        let job = match ask {
            Ask::Confirm => Job::Confirm,
            Ask::Report { known } => Job::Report { known },
            Ask::Promise => Job::Promise,
            Ask::NoteDispute(note) => Job::NoteDispute(note),
            Ask::Stamp { from, to, highest } => Job::Stamp { from, to, highest },
            Ask::Accept { same, entries, mark, revision, cleared } => {
                let Some(entries) = self.complete(link, same, entries) else {
                    return false;
                };
                let record = Kept { entries, edition: Edition { term, mark }, revision };
                Job::Accept { record, cleared }
            }
        };
        let question = Question { link: Some(link), cluster, term, round, job };
        if cx.config.disk.cluster.zip(cluster).is_some_and(|(own, theirs)| own != theirs) {
            let run = Run { incarnation: cx.config.member.incarnation, losses: 0 };
            let answer = Answer::Failed(answers::FOREIGN_DISK.to_owned());
            let (writes, promised) = (question.writes(), Term::default());
            let verdict = Verdict {
                term,
                round,
                writes,
                run,
                is_suspect: true,
                promised,
                disk: cx.config.disk.state,
                unasked_for: Duration::ZERO,
                answer,
            };
            cx.links.send(link, &NodeToCoordinator::Verdict(verdict));
            return true;
        }
        let kind = (question.link, discriminant(&question.job));
        match self.waiting.iter_mut().find(|it| (it.link, discriminant(&it.job)) == kind) {
            Some(earlier) => *earlier = question,
            None => self.waiting.push_back(question),
        }
        true
    }

    #[inline]
    pub fn poll_question(&mut self) -> Option<Question> {
        let Witness { waiting, is_out, offered, .. } = self;
        let next = waiting.iter().position(|it| !is_out[usize::from(it.writes())])?;
        let question = waiting.remove(next)?;
        is_out[usize::from(question.writes())] = true;
        if let Job::Accept { record, .. } = &question.job {
            *offered = Some(record.edition);
        }
        Some(question)
    }

    #[inline]
    pub fn awaits_verdict(&self) -> bool {
        self.is_out != [false; 2]
    }

    pub fn handle_verdict(&mut self, cx: &mut Context, link: Option<Link>, verdict: Verdict) {
        self.is_out[usize::from(verdict.writes)] = false;
        cx.config.disk.state = verdict.disk;
        let Some(link) = link else { return self.is_noting = false };
        if let Answer::Accepted(_) = verdict.answer {
            cx.config.mark = self.offered;
        }
        let verdict = Verdict { unasked_for: self.unasked.at_least(), ..verdict };
        cx.links.send(link, &NodeToCoordinator::Verdict(verdict));
    }
}

/// A value, followed by its checksum.
pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("a vector takes any write");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// A value, if it is followed by its checksum.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    split(bytes).map(|(value, _)| value)
}

/// The same, and what comes after that.
fn split<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = xxh3_64(&bytes[..bytes.len() - rest.len()]).to_le_bytes();
    Some((value, rest.strip_prefix(&checksum)?))
}
