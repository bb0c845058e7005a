//! Watches the cluster's status, and drains whichever node the faults call for.

use std::time::Duration;

use tidemark_dpr::{Time, Version};
use tidemark_wire::{Event, Frame, Frames, Link, Links, Message};

use crate::sim::env::Env;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

const ASK_EVERY: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Operator {
    links: Links,
    wires: Wires,
    /// For each coordinator, its link and when the question that is out on it was asked.
    lines: Vec<Option<(Link, Option<Time>)>>,
    due: Time,
    /// The highest `committed` of each shard, and when it was heard.
    last: (Time, Vec<Version>),
}

impl Operator {
    fn hear(&mut self, env: &mut Env, link: Link, bytes: &[u8]) {
        let line = self.lines.iter_mut().flatten().find(|(open, _)| *open == link);
        let Some(asked) = line.and_then(|(_, asked)| asked.take()) else { return };
        if let Some(Ok(Frame::Message(message))) = Frames(bytes).next()
            && let Message::Status(status) = *message
        {
            let committed = status.shards.iter().map(|shard| shard.committed);
            let (heard_at, before) = &self.last;
            let is_lower = committed.clone().zip(before).any(|(now, &before)| now < before);
            assert!(asked < *heard_at || !is_lower, "the status showed `committed` going down");
            // An operator who sees `healthy` may take the next disk away.
            let mut states = status.shards.iter().filter_map(|shard| shard.state.as_ref());
            let is_safe = states.all(|state| state.holders.len() >= status.settings.copies);
            assert!(
                is_safe || !status.healthy,
                "healthy, yet too few disks hold what is committed"
            );
            if !is_lower {
                self.last = (env.now, committed.collect());
                env.status = Some((asked, *status));
            }
        }
    }

    /// A drain may be refused, so every other question is for the status alone.
    fn question(env: &mut Env) -> Message {
        let mut draining = env.status.iter().flat_map(|(_, status)| status.draining.clone());
        match (draining.find(|&node| Some(node) != env.draining), env.draining) {
            (Some(unwanted), _) => Message::SetDraining(unwanted, false),
            (None, Some(node)) if env.dice.chance(0.5) => Message::SetDraining(node, true),
            _ => Message::GetStatus,
        }
    }
}

impl Program for Operator {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        for event in self.wires.events(&mut self.links, inbox) {
            if let Event::Received(link, bytes) = event {
                self.hear(env, link, &bytes);
            }
        }
        if self.due <= env.now {
            self.due = env.now + ASK_EVERY;
            self.lines.resize(env.shape.coordinators, None);
            for (line, address) in self.lines.iter_mut().zip(env.coordinators()) {
                let is_dead = |&mut (link, asked): &mut (Link, Option<Time>)| {
                    !self.links.is_open(link) || asked.is_some_and(|at| env.now - at > PATIENCE)
                };
                line.take_if(is_dead).inspect(|&(link, _)| self.links.close(link));
                let (link, asked) = line.get_or_insert_with(|| (self.links.connect(address), None));
                if asked.is_none() {
                    *asked = Some(env.now);
                    self.links.send(*link, &Operator::question(env));
                }
            }
        }
        self.wires.flush(&mut self.links, env, me);
        Some(self.due)
    }
}
