//! Watches the cluster's status, and drains whichever node the faults call for.

use std::time::Duration;

use tidemark_dpr::{Time, Version};
use tidemark_proto::{
    CoordinatorToOperator, Event, Frames, Link, Links, OperatorToCoordinator, Point, Risk,
};

use crate::sim::env::Env;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

const ASK_EVERY: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Operator {
    links: Links,
    wires: Wires,
    /// For each coordinator, its link and the question that is out on it.
    lines: Vec<Option<(Link, Option<Asked>)>>,
    due: Time,
    /// The highest that any status has shown for each shard.
    committed: Vec<Version>,
    /// The commits that it was shown when it began to accept their loss.
    shown: Option<Vec<Point>>,
}

#[derive(Clone)]
struct Asked {
    at: Time,
    committed: Vec<Version>,
}

impl Operator {
    fn hear(&mut self, env: &mut Env, link: Link, bytes: &[u8]) {
        let line = self.lines.iter_mut().flatten().find(|(open, _)| *open == link);
        let Some(asked) = line.and_then(|(_, asked)| asked.take()) else { return };
        let Some(message) = Frames(bytes).next_message() else { return };
        let problem = match &message {
            CoordinatorToOperator::Refused(excuse) => Some(excuse),
            CoordinatorToOperator::Status(status) => status.shards[0].problem.as_ref(),
            CoordinatorToOperator::Colleagues(_) => None,
            CoordinatorToOperator::Dispute(dispute) => {
                self.shown.get_or_insert_with(|| dispute.commits.clone());
                None
            }
        };
        if let Some((problem, lost)) = problem.zip(env.lost)
            && problem.contains(&format!("node {lost} has not answered"))
            && problem.contains("an empty disk")
        {
            env.replacement_asked_at = Some(env.now);
        }
        let CoordinatorToOperator::Status(status) = message else { return };

        let committed: Vec<_> = status.shards.iter().map(|shard| shard.committed).collect();
        let reaches =
            |floor: &[Version]| committed.iter().zip(floor).all(|(it, floor)| it >= floor);
        let gives_up = env.accepting == Some(Risk::LostCommits);
        assert!(reaches(&asked.committed) || gives_up, "the status showed `committed` going down");
        // An operator who sees `healthy` may take the next disk away.
        let well = status.shards.iter().filter(|shard| shard.problem.is_none());
        let mut states = well.filter_map(|shard| shard.state.as_ref());
        let is_safe = states.all(|state| state.holders.len() >= status.settings.copies);
        assert!(is_safe, "a shard is healthy, yet too few disks hold what is committed");
        if reaches(&self.committed) || gives_up {
            (self.committed, env.status) = (committed, Some((asked.at, *status)));
        }
    }

    /// A drain may be refused, so every other question is for the status alone.
    fn question(env: &mut Env, shown: Option<Vec<Point>>) -> OperatorToCoordinator {
        let mut draining = env.status.iter().flat_map(|(_, status)| status.draining.clone());
        let is_wanted = |node| Some(node) == env.draining || env.still_draining.contains(&node);
        match (draining.find(|&node| !is_wanted(node)), env.draining) {
            (Some(unwanted), _) => OperatorToCoordinator::SetDraining(unwanted, false),
            (None, Some(node)) if env.dice.chance(0.5) => {
                OperatorToCoordinator::SetDraining(node, true)
            }
            _ if env.accepting == Some(Risk::LostCommits) => {
                shown.map_or(OperatorToCoordinator::GetDispute, OperatorToCoordinator::GiveUp)
            }
            _ => env
                .accepting
                .map_or(OperatorToCoordinator::GetStatus, OperatorToCoordinator::Accept),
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
            self.shown.take_if(|_| env.accepting != Some(Risk::LostCommits));
            self.lines.resize(env.shape.coordinators, None);
            for (line, address) in self.lines.iter_mut().zip(env.coordinators()) {
                let is_dead = |(link, asked): &mut (Link, Option<Asked>)| {
                    let is_late = asked.as_ref().is_some_and(|it| env.now - it.at > TIMEOUT);
                    is_late || !self.links.is_open(*link)
                };
                line.take_if(is_dead).inspect(|&(link, _)| self.links.close(link));
                let (link, asked) = line.get_or_insert_with(|| (self.links.connect(address), None));
                if asked.is_none() {
                    *asked = Some(Asked { at: env.now, committed: self.committed.clone() });
                    self.links.send(*link, &Operator::question(env, self.shown.clone()));
                }
            }
        }
        self.wires.flush(&mut self.links, env, me);
        Some(self.due)
    }
}
