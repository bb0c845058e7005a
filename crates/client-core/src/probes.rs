//! Calling a worker that could not be reached, after its shards have been moved away for that.
//!
//! No request takes that path any more. Without a probe the leader would hear no more of the fault,
//! and would give the shards back.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{ClientToWorker, Layout, Link, Links, Member};

use super::subscription::Subscription;

/// How long each call has to bring an answer. The leader remembers a report for over twice as long.
const CALL_EVERY: Duration = Duration::from_secs(2);
/// A cut may flap, so a probe ends only after this many answers in a row. Shards are back before that.
const ANSWERS_TO_END: u32 = 45;

struct Probe {
    member: Member,
    /// Until it brings an answer.
    link: Option<Link>,
    answers: u32,
    due: Time,
}

#[derive(Default)]
pub struct Probes(Vec<Probe>);

impl Probes {
    pub fn begin(&mut self, now: Time, member: Member) {
        self.0.push(Probe { member, link: None, answers: 0, due: now });
    }

    /// Ends those of processes that are gone, or that requests will try again.
    pub fn follow(
        &mut self,
        layout: &Layout,
        is_routed: impl Fn(Member) -> bool,
        links: &mut Links,
    ) {
        let is_gone = |member| layout.members().all(|(_, it)| it != member);
        self.end(|probe| is_routed(probe.member) || is_gone(probe.member), links);
    }

    pub fn handle_answer(&mut self, link: Link, links: &mut Links) {
        if let Some(probe) = self.0.iter_mut().find(|probe| probe.link == Some(link)) {
            links.close(link);
            (probe.link, probe.answers) = (None, probe.answers + 1);
            self.end(|probe| probe.answers == ANSWERS_TO_END, links);
        }
    }

    fn end(&mut self, is_over: impl Fn(&Probe) -> bool, links: &mut Links) {
        let over = self.0.extract_if(.., |probe| is_over(probe));
        over.filter_map(|probe| probe.link).for_each(|link| links.close(link));
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.0.iter().map(|probe| probe.due).min()
    }

    pub fn call_again(
        &mut self,
        now: Time,
        hello: &ClientToWorker,
        feed: &Subscription,
        links: &mut Links,
    ) {
        for probe in self.0.iter_mut().filter(|probe| probe.due <= now) {
            if let Some(unanswered) = probe.link {
                links.close(unanswered);
                probe.answers = 0;
                feed.report_unreachable(probe.member.incarnation, links);
            }
            let link = links.connect(probe.member.address);
            links.send(link, hello);
            links.send(link, &ClientToWorker::Subscribe);
            (probe.link, probe.due) = (Some(link), now + CALL_EVERY);
        }
    }
}
