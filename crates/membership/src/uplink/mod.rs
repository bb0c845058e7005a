//! A worker's side of its protocol with the coordinators: joining, following the feed, reporting,
//! and renewing its lease.
//!
//! It joins every coordinator on every path, so that a standby that takes over is heard at once.
//! Each link to the leader is complete by itself. It brings the feed from a whole view on, and the
//! first progress report that it carries repeats every uncommitted report. So the worker can take
//! each item of the feed from whichever link brings it first, the leader can do the same with the
//! numbered progress reports, and neither has anything to do when one of two links stalls or
//! breaks.

mod renewal;
mod schedule;

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Time, Version};
use tidemark_proto::{
    CoordinatorToNode, Feed, Link, Links, NodeToCoordinator, ProgressReport, Revision, ShardReport,
    Timing, View,
};

use self::renewal::LeaseRenewal;
use self::schedule::Schedule;
use crate::Routes;
use crate::paths::Paths;

/// While the leader answers, the paths to standbys are probed this many times less often.
const STANDBY_SLOWDOWN: u32 = 3;

/// How far the worker's shards have got.
#[derive(Clone, Copy)]
pub struct Progress {
    /// The highest version that is open.
    pub highest: Version,
    /// Every sealed version has been reported. During a flush, all are sealed.
    pub is_all_reported: bool,
    /// There is something else that the leader should hear at once.
    pub is_urgent: bool,
    /// How many nodes are reporting alongside it.
    pub nodes: usize,
}

pub struct Uplink {
    timing: Timing,
    /// To each coordinator.
    paths: Vec<Paths>,
    /// The newest lead heard of, and the index of its coordinator.
    term: Option<(Revision, usize)>,
    /// The links on which that leader has spoken, each with whether its whole view has come.
    /// Nothing is said or believed on a link before that.
    leader_links: Vec<(Link, bool)>,
    /// The term of a leader that has asked for a flush of this world-line.
    flush_for: Option<Revision>,
    /// Until when the leader suspects someone, and the bound on uncommitted work that holds
    /// meanwhile.
    suspicion: Option<(Time, Duration)>,
    must_report_again: bool,
    renewal: LeaseRenewal,
    schedule: Schedule,
    progress_reports: u64,
}

impl Uplink {
    pub fn new(routes: Vec<Routes>, timing: Timing) -> Uplink {
        Uplink {
            timing,
            paths: routes.into_iter().map(|it| Paths::new(it, timing.probe_interval())).collect(),
            term: None,
            leader_links: Vec::new(),
            flush_for: None,
            suspicion: None,
            must_report_again: false,
            renewal: LeaseRenewal::default(),
            schedule: Schedule::default(),
            progress_reports: 0,
        }
    }

    /// Whether `link` is one of its own.
    pub fn has(&self, link: Link) -> bool {
        self.paths.iter().any(|paths| paths.has(link))
    }

    /// The links on which the leader can be spoken to.
    pub fn leader_links(&self) -> impl Iterator<Item = Link> + '_ {
        self.leader_links.iter().filter(|(_, has_view)| *has_view).map(|&(link, _)| link)
    }

    pub fn has_leader(&self) -> bool {
        self.leader_links().next().is_some()
    }

    #[inline]
    pub fn has_lease(&self, now: Time) -> bool {
        self.renewal.has_lease(now) || planted("answer without a lease")
    }

    #[inline]
    pub fn is_flushing(&self) -> bool {
        self.flush_for.is_some()
    }

    /// How old a shard's uncommitted work may be before it holds requests back. While someone is
    /// suspected, a shard whose commits have stalled is probably answering only to be rolled back.
    #[inline]
    pub fn max_uncommitted_age(&self, max_loss: Duration) -> Duration {
        self.suspicion.map_or(max_loss, |(_, age)| age.min(max_loss))
    }

    /// Keeps the paths up. Returns the links on which the worker must now send its `Join`.
    pub fn tick(&mut self, now: Time, links: &mut Links) -> Vec<Link> {
        self.suspicion.take_if(|(until, _)| *until <= now);
        let leader = self.term.map(|(_, index)| index);
        let leader = leader.filter(|&it| self.has_leader() && self.paths[it].is_answering(now));
        let mut new_links = Vec::new();
        for (index, paths) in self.paths.iter_mut().enumerate() {
            let slowdown = if leader.is_some_and(|it| it != index) { STANDBY_SLOWDOWN } else { 1 };
            paths.interval = self.timing.probe_interval() * slowdown;
            new_links.extend(paths.tick(now, &NodeToCoordinator::Probe, links));
        }
        self.leader_links.retain(|&(link, _)| links.is_open(link));
        new_links
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let progress_report =
            self.schedule.next_deadline().fold(self.renewal.next_deadline(), Time::min);
        self.paths
            .iter()
            .map(Paths::next_deadline)
            .chain(self.has_leader().then_some(progress_report))
            .min()
    }

    pub fn handle_closed(&mut self, now: Time, link: Link) {
        self.paths.iter_mut().for_each(|paths| paths.handle_closed(now, link));
        self.leader_links.retain(|&(it, _)| it != link);
    }

    /// Takes what a coordinator has said, and returns it if the worker has to act on it. An item of
    /// the feed is returned only if it is news to `view`, and the worker must then follow it.
    pub fn handle_message(
        &mut self,
        now: Time,
        link: Link,
        message: CoordinatorToNode,
        view: Option<&View>,
        links: &mut Links,
    ) -> Option<CoordinatorToNode> {
        let coordinator = self.paths.iter().position(|paths| paths.has(link))?;
        let has_view = self.leader_links.iter().find(|(it, _)| *it == link).map(|&(_, has)| has);
        let worldline = view.map(|view| view.frontier.worldline);
        match message {
            CoordinatorToNode::Refused(_) | CoordinatorToNode::Show(_) => return Some(message),
            CoordinatorToNode::Echo => self.paths[coordinator].handle_echo(now, link, links),
            CoordinatorToNode::Lead(term) => self.handle_lead(link, term, coordinator),
            _ if has_view.is_none() => {}
            CoordinatorToNode::Outline(outline) => {
                match view.and_then(|view| view.fill_in(outline)) {
                    Some(whole) => {
                        reached("worker: fills in an outline of the view");
                        return self.handle_whole(link, Box::new(whole), view);
                    }
                    None => links.send(link, &NodeToCoordinator::GetView),
                }
            }
            CoordinatorToNode::Feed(Feed::Whole(whole)) => {
                return self.handle_whole(link, whole, view);
            }
            _ if has_view == Some(false) => {}
            CoordinatorToNode::Feed(feed) => {
                return is_news(&feed, view).then_some(CoordinatorToNode::Feed(feed));
            }
            CoordinatorToNode::Grant(renewal) => {
                return self
                    .renewal
                    .handle_grant(renewal, view?.settings.timing())
                    .then_some(message);
            }
            CoordinatorToNode::Highest(of, version) if Some(of) == worldline => {
                self.schedule.note_leader_knows(version);
                return Some(message);
            }
            CoordinatorToNode::Flush(of) if Some(of) == worldline => {
                self.flush_for = self.term.map(|(term, _)| term);
            }
            CoordinatorToNode::Suspicion(of, _) if Some(of) == worldline => {
                let timing = view?.settings.timing();
                self.suspicion =
                    Some((now + timing.suspicion_life(), timing.max_age_under_suspicion()));
                return Some(message);
            }
            CoordinatorToNode::MayDelete(_) | CoordinatorToNode::FullShards(_) => {
                return Some(message);
            }
            _ => {}
        }
        None
    }

    fn handle_lead(&mut self, link: Link, term: Revision, coordinator: usize) {
        if self.term.is_none_or(|(newest, _)| term >= newest) {
            let is_same = self.term.replace((term, coordinator)) == Some((term, coordinator));
            self.leader_links.retain(|&(it, _)| is_same && it != link);
            self.leader_links.push((link, false));
        }
    }

    fn handle_whole(
        &mut self,
        link: Link,
        whole: Box<View>,
        view: Option<&View>,
    ) -> Option<CoordinatorToNode> {
        if view.is_some_and(|view| view.cluster != whole.cluster) {
            self.leader_links.clear();
            return Some(CoordinatorToNode::Refused(
                "the coordinator is another cluster's".to_owned(),
            ));
        }
        // A deposed leader can no longer end the world-line, and this view shows if it did.
        let term = self.term.map(|(term, _)| term);
        if self.flush_for.take_if(|asker| Some(*asker) != term).is_some() {
            reached("worker: a new leader calls off a flush");
        }
        self.leader_links.iter_mut().for_each(|(it, has_view)| *has_view |= *it == link);
        self.must_report_again = !planted("never resend reports");
        self.start_afresh();
        let feed = Feed::Whole(whole);
        is_news(&feed, view).then_some(CoordinatorToNode::Feed(feed))
    }

    /// Reports from before a rollback name numbers that will be used again.
    pub fn handle_new_worldline(&mut self) {
        (self.flush_for, self.suspicion) = (None, None);
        self.start_afresh();
    }

    fn start_afresh(&mut self) {
        self.schedule = Schedule::default();
        self.renewal.renew_now();
    }

    /// Called when the worker is admitted. Its earlier requests earned no lease, and its shards
    /// must not be reported ready without one.
    pub fn handle_admitted(&mut self) {
        self.renewal.renew_now();
    }

    /// Asks for a lease renewal that is granted as soon as can be. Returns its number.
    pub fn request_renewal(&mut self) -> u64 {
        self.renewal.request_urgent()
    }

    pub fn send_states_soon(&mut self) {
        self.schedule.send_states_soon();
    }

    /// Whether the shards must start their reports again from the cut, for a new link. Ask before
    /// adding any.
    pub fn poll_report_again(&mut self) -> bool {
        std::mem::take(&mut self.must_report_again)
    }

    pub fn add_report(&mut self, now: Time, report: ShardReport) {
        self.schedule.add_report(now, report);
    }

    /// The next progress report, if one is due, and whether the shards' states are to go with it.
    /// The worker fills in what it has to add, and must [send](Self::send_progress_report) it.
    pub fn poll_progress_report(
        &mut self,
        now: Time,
        view: &View,
        progress: Progress,
    ) -> Option<(ProgressReport, bool)> {
        self.has_leader().then_some(())?;
        let is_flushed = self.is_flushing() && progress.is_all_reported;
        let has_news = self.schedule.has_news(now, progress, is_flushed);
        let renewal = self.renewal.poll_request(now, view.settings.timing(), has_news);
        (has_news || renewal.is_some()).then_some(())?;
        let (reports, needs_states) = self.schedule.take(now, progress.highest, is_flushed);
        self.progress_reports += 1;
        let progress_report = ProgressReport {
            number: self.progress_reports,
            worldline: view.frontier.worldline,
            revision: view.revision,
            renewal,
            highest: progress.highest,
            reports,
            is_flushed,
            ..ProgressReport::default()
        };
        Some((progress_report, needs_states))
    }

    pub fn send_progress_report(
        &mut self,
        now: Time,
        progress_report: ProgressReport,
        links: &mut Links,
    ) {
        links.broadcast(self.leader_links(), &NodeToCoordinator::ProgressReport(progress_report));
        for paths in &mut self.paths {
            paths.probe_early(now, &NodeToCoordinator::Probe, links);
        }
    }
}

fn is_news(feed: &Feed, view: Option<&View>) -> bool {
    let (revision, fenced) = match feed {
        Feed::Whole(whole) => (whole.revision, whole.frontier.fenced),
        Feed::Step(step) => (step.revision, step.fenced),
    };
    view.is_none_or(|view| revision > view.revision || fenced > view.frontier.fenced)
}
