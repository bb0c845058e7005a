//! One thread's stand-ins.

use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use tidemark_dpr::{NodeId, Time};
use tidemark_membership::Topology;
use tidemark_proto::{Change, CoordinatorToNode, Event, Feed, Frames, Link, Links, Trust};
use tidemark_runtime::{Clock, Hub, Security};

use super::Plan;
use super::lag::{Sent, Timeline};
use super::stand_in::StandIn;

/// How many items of the feed are remembered in their decoded form.
const MAX_DECODED: usize = 16;

/// What a group's stand-ins sent and heard.
pub struct Account {
    /// By shard, from the group's first.
    pub sent: Vec<Sent>,
    /// By shard, from 0. Only the group that has the last stand-in fills it.
    pub heard: Vec<Timeline>,
    pub lapses: u64,
}

struct Group<'a> {
    plan: &'a Plan,
    members: Vec<StandIn>,
    /// Which of them each link has turned out to belong to.
    owners: HashMap<Link, usize>,
    /// The stand-in that the coordinator writes to last.
    last: Option<usize>,
    heard: Vec<Timeline>,
    /// Real workers decode a broadcast side by side. A group would take turns, so it does it once.
    decoded: Vec<(Vec<u8>, Rc<CoordinatorToNode>)>,
}

/// Runs the stand-ins for `nodes` until the plan is over.
pub fn run(plan: &Plan, topology: &Topology, nodes: Range<usize>) -> anyhow::Result<Account> {
    let mut hub = Hub::new(None, &Security::default(), Trust::Peer)?;
    let (mut links, mut events, clock) = (Links::default(), Vec::new(), Clock::new());
    let members = Vec::from_iter(nodes.clone().map(|it| StandIn::new(NodeId(it as u16), topology)));
    let last = (nodes.end == plan.workers).then(|| members.len() - 1);
    let heard = vec![Timeline::default(); if last.is_some() { plan.shards } else { 0 }];
    let mut group =
        Group { plan, members, owners: HashMap::new(), last, heard, decoded: Vec::new() };
    let mut is_serving = false;
    while !plan.is_over.load(Relaxed) {
        let now = clock.now().time;
        let deadline = group.tend(now, &mut links);
        hub.flush(&mut links);
        hub.poll(&mut links, Some(deadline - now), &mut events)?;
        let now = clock.now().time;
        events.drain(..).try_for_each(|event| group.handle_event(now, &event, &mut links))?;
        if !is_serving && group.members.iter().all(StandIn::is_serving) {
            plan.serving.fetch_add(nodes.len(), Relaxed);
            is_serving = true;
        }
    }
    let lapses = group.members.iter().map(|stand_in| stand_in.lapses).sum();
    let sent = group.members.into_iter().flat_map(StandIn::into_sent).collect();
    Ok(Account { sent, heard: group.heard, lapses })
}

impl Group<'_> {
    /// Returns when to come back.
    fn tend(&mut self, now: Time, links: &mut Links) -> Time {
        let due = self.members.iter_mut().filter(|stand_in| now >= stand_in.tend_at);
        due.for_each(|stand_in| stand_in.tend(now, self.plan, links));
        self.members.iter().map(|stand_in| stand_in.tend_at).min().expect("there is a stand-in")
    }

    fn handle_event(&mut self, now: Time, event: &Event, links: &mut Links) -> anyhow::Result<()> {
        let (Event::Accepted(link, _) | Event::Received(link, _) | Event::Closed(link)) = *event;
        let find = || self.members.iter().position(|stand_in| stand_in.has(link));
        let Some(owner) = self.owners.get(&link).copied().or_else(find) else { return Ok(()) };
        self.owners.insert(link, owner);
        self.members[owner].handle_event(now, event, links);
        let Event::Received(_, bytes) = event else { return Ok(()) };
        let mut bytes = &bytes[..];
        while let Some(length) = bytes.first_chunk() {
            let frame;
            (frame, bytes) = bytes.split_at(length.len() + u32::from_le_bytes(*length) as usize);
            let message = self.decode(frame).context("the coordinator sent a malformed frame")?;
            let is_news = self.members[owner].handle_message(now, link, &message, links)?;
            match &*message {
                _ if !is_news || self.last != Some(owner) => {}
                CoordinatorToNode::Feed(Feed::Step(step)) => {
                    step.changes.iter().for_each(|change| self.note(now, change));
                }
                CoordinatorToNode::Feed(Feed::Whole(view)) => {
                    self.note(now, &Change::Cut(view.frontier.cut.clone()));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn note(&mut self, now: Time, change: &Change) {
        let Change::Cut(cut) = change else { return };
        self.plan.cuts.fetch_add(1, Relaxed);
        for (timeline, &version) in self.heard.iter_mut().zip(cut.versions()) {
            timeline.reach(version, self.plan.micros(now));
        }
    }

    fn decode(&mut self, frame: &[u8]) -> Option<Rc<CoordinatorToNode>> {
        if let Some((_, message)) = self.decoded.iter().find(|(bytes, _)| bytes == frame) {
            return Some(message.clone());
        }
        let message = Rc::new(Frames(frame).next_message()?);
        if let CoordinatorToNode::Feed(_) = *message {
            self.decoded.truncate(MAX_DECODED - 1);
            self.decoded.insert(0, (frame.to_vec(), message.clone()));
        }
        Some(message)
    }
}
