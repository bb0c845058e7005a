//! Reaching a worker through a third node, while the direct path to it is broken.
//!
//! A *tunnel* is a [channel](crate::channels) that another worker forwards. Like any link it is an ordered stream that
//! may break, so nothing that uses one need know. Once links to a worker keep failing, it is probed each
//! second both directly and through a tunnel. Tunnels are used only while that alone is answered, so a
//! worker that is dead, paused or cut off from everybody is never given one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Incarnation, NodeId, Time};

use crate::{Layout, Link, Links, Member, Probe};

const ROUND_EVERY: Duration = Duration::from_secs(1);
/// A path counts as working, or as broken, after this many rounds in a row.
const ROUNDS_TO_JUDGE: u32 = 2;
/// Links must go on failing for this long. A dead machine has lost its shards by then.
const SUSPECT_AFTER: Duration = Duration::from_secs(2);
/// A worker that no tunnel reaches is forgotten this long after its last link failed.
const SUSPICION_LASTS: Duration = Duration::from_secs(10);
const MAX_SUSPECTS: usize = 64;

/// The latest probes of one path.
#[derive(Default)]
struct Trials {
    link: Option<Link>,
    is_answered: bool,
    /// The outcome of the last round, and how many in a row have had it.
    run: (bool, u32),
}

impl Trials {
    fn begin_round(&mut self, link: Link, links: &mut Links) {
        links.send(link, &Probe::default());
        (self.link, self.is_answered) = (Some(link), false);
    }

    /// Returns whether the path works, if that is clear.
    fn end_round(&mut self, links: &mut Links) -> Option<bool> {
        links.close(self.link.take()?);
        let earlier = if self.run.0 == self.is_answered { self.run.1 } else { 0 };
        self.run = (self.is_answered, earlier + 1);
        (self.run.1 >= ROUNDS_TO_JUDGE).then_some(self.is_answered)
    }
}

struct Suspect {
    member: Member,
    suspected_at: Time,
    direct: Trials,
    indirect: Trials,
    /// The worker that is being tried, or used.
    via: Option<SocketAddr>,
    /// The tunnels that have been given out, once any may be.
    tunnels: Option<Vec<Link>>,
}

#[derive(Default)]
pub struct Tunnels {
    suspects: BTreeMap<Incarnation, Suspect>,
    first_failures: BTreeMap<Incarnation, Time>,
    /// How many third workers have been chosen.
    turns: usize,
    round_at: Time,
}

impl Tunnels {
    /// Call it whenever a link to this worker has failed. Answers in between prove nothing, since a path
    /// may lose only large packets.
    pub fn note_failure(&mut self, now: Time, member: Member) {
        self.first_failures.retain(|_, at| now - *at < SUSPICION_LASTS);
        if now - *self.first_failures.entry(member.incarnation).or_insert(now) < SUSPECT_AFTER {
            return;
        }
        if let Some(known) = self.suspects.get_mut(&member.incarnation) {
            known.suspected_at = now;
        } else if self.suspects.len() < MAX_SUSPECTS && !planted("use only the direct path") {
            let (direct, indirect, via, tunnels) = Default::default();
            let new = Suspect { member, suspected_at: now, direct, indirect, via, tunnels };
            self.suspects.insert(member.incarnation, new);
        }
    }

    /// A new tunnel to the process, if only that reaches it.
    pub fn connect(&mut self, to: Incarnation, links: &mut Links) -> Option<Link> {
        let suspect = self.suspects.get_mut(&to)?;
        let (tunnels, via) = suspect.tunnels.as_mut().zip(suspect.via)?;
        tunnels.retain(|&link| links.is_open(link));
        tunnels.push(links.connect_through(via, Some(to)));
        tunnels.last().copied()
    }

    /// The workers that only a tunnel reaches.
    pub fn in_use(&self) -> impl Iterator<Item = Member> + '_ {
        self.suspects.values().filter(|it| it.tunnels.is_some()).map(|it| it.member)
    }

    /// Returns whether the link is a probe's.
    pub fn handle_answer(&mut self, link: Link) -> bool {
        let mut all = self.suspects.values_mut().flat_map(|it| [&mut it.direct, &mut it.indirect]);
        all.find(|it| it.link == Some(link)).map(|it| it.is_answered = true).is_some()
    }

    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        (!self.suspects.is_empty()).then_some(self.round_at)
    }

    /// Call it at the deadline, on the node `own`. Returns the tunnels that their users must now give up.
    pub fn review(
        &mut self,
        now: Time,
        layout: &Layout,
        own: Option<NodeId>,
        links: &mut Links,
    ) -> Vec<Link> {
        self.round_at = now + ROUND_EVERY;
        let mut given_up = Vec::new();
        self.suspects.retain(|&process, it| {
            let (direct, indirect) = (it.direct.end_round(links), it.indirect.end_round(links));
            if indirect == Some(false) {
                given_up.extend(it.tunnels.take().unwrap_or_default());
                (it.via, it.indirect) = Default::default();
            } else if (direct, indirect) == (Some(false), Some(true)) {
                it.tunnels.get_or_insert_default();
                it.suspected_at = now;
            }
            let is_over = direct == Some(true) || now - it.suspected_at > SUSPICION_LASTS;
            let worker = layout.members().find(|&(_, member)| member == it.member);
            let Some((worker, _)) = worker.filter(|_| !is_over) else {
                given_up.extend(it.tunnels.take().unwrap_or_default());
                return false;
            };
            if it.via.is_none() {
                self.turns += 1;
                it.via =
                    third_worker(layout, [own.unwrap_or(worker.node), worker.node], self.turns);
            }
            it.direct.begin_round(links.connect(it.member.address), links);
            if let Some(via) = it.via {
                it.indirect.begin_round(links.connect_through(via, Some(process)), links);
            }
            true
        });
        given_up.retain(|&link| links.is_open(link));
        given_up
    }
}

/// Each turn takes another node.
fn third_worker(layout: &Layout, ends: [NodeId; 2], turn: usize) -> Option<SocketAddr> {
    let others: Vec<_> = layout.nodes.iter().filter(|(node, _)| !ends.contains(node)).collect();
    let turn = turn + usize::from(ends[0].0);
    let (_, node) = others[turn.checked_rem(others.len())?];
    Some(node.workers[(turn / others.len()).checked_rem(node.workers.len())?]?.address)
}
