//! One thread's stand-ins, each on a link of its own.

use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, bail};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{
    Change, CoordinatorToNode, Event, Feed, Frames, Link, Links, Message, NodeToCoordinator, Trust,
};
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
    /// By link index.
    members: Vec<(Link, StandIn)>,
    /// The stand-in that the coordinator writes to last.
    last: Option<Link>,
    heard: Vec<Timeline>,
    /// Real workers decode a broadcast side by side. A group would take turns, so it does it once.
    decoded: Vec<(Vec<u8>, Rc<CoordinatorToNode>)>,
}

/// Runs the stand-ins for `nodes` until the plan is over.
pub fn run(plan: &Plan, coordinator: SocketAddr, nodes: Range<usize>) -> anyhow::Result<Account> {
    let mut hub = Hub::new(None, &Security::default(), Trust::Peer)?;
    let (mut links, mut events, clock) = (Links::default(), Vec::new(), Clock::new());
    let join = |node| {
        let (link, stand_in) = (links.connect(coordinator), StandIn::new(NodeId(node as u16)));
        links.send(link, &NodeToCoordinator::Join(stand_in.join()));
        (link, stand_in)
    };
    let members: Vec<_> = nodes.clone().map(join).collect();
    let last = members.last().filter(|_| nodes.end == plan.workers).map(|&(link, _)| link);
    let heard = vec![Timeline::default(); if last.is_some() { plan.shards } else { 0 }];
    let mut group = Group { plan, members, last, heard, decoded: Vec::new() };
    let mut is_serving = false;
    while !plan.is_over.load(Relaxed) {
        let now = clock.now().time;
        let deadline = group.tend(now, &mut links);
        hub.flush(&mut links);
        hub.poll(&mut links, Some(deadline - now), &mut events)?;
        let now = clock.now().time;
        for event in events.drain(..) {
            let Event::Received(link, bytes) = event else {
                bail!("lost the coordinator: {}", hub.last_failure().unwrap_or("it hung up"));
            };
            group.receive(now, link, &bytes, &mut links)?;
        }
        if !is_serving && group.members.iter().all(|(_, stand_in)| stand_in.is_serving()) {
            plan.serving.fetch_add(nodes.len(), Relaxed);
            is_serving = true;
        }
    }
    let lapses = group.members.iter().map(|(_, stand_in)| stand_in.lapses).sum();
    let sent = group.members.into_iter().flat_map(|(_, stand_in)| stand_in.into_sent()).collect();
    Ok(Account { sent, heard: group.heard, lapses })
}

impl Group<'_> {
    /// Returns when to come back.
    fn tend(&mut self, now: Time, links: &mut Links) -> Time {
        let (mut deadline, mut bytes) = (Time(u64::MAX), 0);
        for (link, stand_in) in &mut self.members {
            if now >= stand_in.tend_at
                && let Some(progress_report) = stand_in.tend(now, self.plan)
            {
                let out = links.out(*link);
                let before = out.len();
                NodeToCoordinator::ProgressReport(progress_report).encode(out);
                bytes += out.len() - before;
            }
            deadline = deadline.min(stand_in.tend_at);
        }
        self.plan.bytes_in.fetch_add(bytes as u64, Relaxed);
        deadline
    }

    fn receive(
        &mut self,
        now: Time,
        link: Link,
        mut bytes: &[u8],
        links: &mut Links,
    ) -> anyhow::Result<()> {
        self.plan.bytes_out.fetch_add(bytes.len() as u64, Relaxed);
        while let Some(length) = bytes.first_chunk() {
            let frame;
            (frame, bytes) = bytes.split_at(length.len() + u32::from_le_bytes(*length) as usize);
            let message = self.decode(frame).context("the coordinator sent a malformed frame")?;
            if let Some(answer) = self.members[link.index()].1.handle(now, &message)? {
                links.send(link, &answer);
            }
            if let (CoordinatorToNode::Feed(Feed::Step(step)), true) =
                (&*message, self.last == Some(link))
            {
                step.changes.iter().for_each(|change| self.note(now, change));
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
