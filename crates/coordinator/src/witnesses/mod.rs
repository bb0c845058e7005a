//! Witnesses: the few nodes that keep the record, so that it survives a store that has gone back.
//!
//! The record names up to nine. Any one of their disks may come back old or empty, along with the
//! store. These rules keep every announced change all the same:
//!
//! 1. A witness keeps a *promise* and the whole record, and refuses any term below its promise.
//!    Records are ordered by the *term* of the coordinator that wrote them, and then by their count.
//! 2. Each *run* of a worker begins as *suspect*. It makes promises, but accepts no record.
//! 3. A *check* asks for a promise, and then for a report. A report counts only if its run had promised
//!    before the asking began. [`quorum`] says how many are enough.
//! 4. A *claim* takes the newest record of the store and the reports, whose witnesses must pass a check.
//!    The coordinator puts its own term on it, and has that accepted before it serves.
//! 5. A check *clears* the suspects that had promised before it. They then accept the record.
//! 6. A change is announced once a majority have accepted it. A lease is granted once a majority have
//!    confirmed the term, in a round that began after it was asked for.
//! 7. A change of witnesses, and a check of that record, need both the old group and the new. Only a
//!    *handover*, which changes nothing else, may be followed once the old group alone has accepted it.
//! 8. The record [names](names) each node's disk. Any other disk, or an older copy, is empty in a check.
//!    Its vote counts only if every witness agrees.
//! 9. No node confirms a change [alone](crate::members), and the leader gives the record to every node, so
//!    that former witnesses go on refusing an old one.
//!
//! `models/named_disks.py` searches these rules.
//!
//! [`Witnesses`] is one coordinator's talk with them, in one term.

mod excuses;
mod lull;
mod marking;
mod names;
mod quorum;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Answer, Ask, CoordinatorToNode, Edition, Link, Links, Show, Term, Verdict};

pub(super) use self::lull::Lull;
pub(super) use self::marking::{Marking, in_turn};
pub(super) use self::names::{DiskNames, Stamps};
pub(super) use self::quorum::are_enough_to_start;
use self::quorum::{Standing, Support};
use self::witness::{Offer, Peer, Vote, Witness};
use super::Swap;
use super::members::Alone;

/// So that a large cluster goes on when any four machines are lost at once.
pub const MAX_WITNESSES: usize = 9;
/// The fewest that can do without any one of them.
pub(super) const ENOUGH_WITNESSES: usize = 3;
/// A question is repeated this often, so that an idle cluster knows how its witnesses are.
const SHOW_EVERY: Duration = Duration::from_millis(250);
/// A witness that has accepted nothing for this long, though it was asked, is overdue.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// One that has accepted a record this lately was not lost at the same moment as one that is overdue.
const PROMPT_WITHIN: Duration = Duration::from_millis(500);

pub(super) type Nodes = BTreeSet<NodeId>;

#[derive(Default)]
pub(super) struct Witnesses {
    /// While it is zero, the witnesses are asked only for reports, which bind nobody.
    term: Term,
    has_one_copy: bool,
    nodes: BTreeMap<NodeId, Witness>,
    round: u64,
    /// The latest round that a run's promise has begun, and the latest that a lease has.
    check_round: u64,
    lease_round: u64,
    offer: Option<Arc<Offer>>,
    /// With one copy, the nodes that have had all their shards loaded since they last joined, and may
    /// therefore accept alone.
    pub proven: Nodes,
    pub alone: Alone,
    /// The nodes that a check hears if its witnesses leave room for doubt, and whether the last one did.
    pub members: Nodes,
    needs_members: bool,
    /// For a claim, the witnesses that its record shows to be drained.
    pub drained: Nodes,
}

impl Witnesses {
    pub fn new(term: Term, copies: usize) -> Witnesses {
        Witnesses { term, has_one_copy: copies == 1, ..Witnesses::default() }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// From now on they are offered the record as `swap` leaves it, which has this marking.
    pub fn offer(&mut self, marking: &Marking, swap: Swap) {
        let (mark, disks) = (marking.mark, marking.disks.clone());
        let mut entries = self.offer.take().map(|it| it.entries.clone()).unwrap_or_default();
        let mut puts = BTreeMap::from_iter(swap.puts);
        entries.retain(|(_, name, value)| match puts.get(&**name) {
            Some(new) => new[..] == value[..] && puts.remove(&**name).is_some(),
            None => !swap.deletes.iter().any(|it| **it == **name),
        });
        entries
            .extend(puts.into_iter().map(|(name, value)| (mark.count, name.into(), value.into())));
        self.offer = Some(Arc::new(Offer { mark, disks, revision: swap.next, entries }));
    }

    pub fn record_bytes(&self) -> usize {
        self.offer.iter().flat_map(|it| &it.entries).map(|(.., value)| value.len()).sum()
    }

    /// Begins a round for the leases, and the like, that have been asked for so far.
    pub fn begin_lease_round(&mut self) -> u64 {
        self.round += 1;
        self.lease_round = self.round;
        self.round
    }

    /// Asks each of `audience` whatever is due. `known` is the newest record that the coordinator has,
    /// and `links_to` gives the links to a node's workers.
    pub fn ask(
        &mut self,
        now: Time,
        known: Option<Edition>,
        audience: impl Iterator<Item = NodeId>,
        links_to: impl Fn(NodeId) -> Vec<Link>,
        links: &mut Links,
    ) {
        let (cluster, term, round) = (known.map(|it| it.mark.cluster), self.term, self.round);
        let is_checking = self.offer.is_none() || self.has_suspects_to_clear();
        self.needs_members &= is_checking;
        for node in Nodes::from_iter(audience.chain(self.needed_members())) {
            let witness = self.nodes.entry(node).or_default();
            let current = links_to(node);
            witness.peers.retain(|link, _| current.contains(link));
            current.into_iter().for_each(|link| _ = witness.peers.entry(link).or_default());
            // A node that has gone is to be named as missing, whatever it last said.
            witness.failure.take_if(|_| witness.peers.is_empty());
            let mut send = |link, ask| {
                links.send(link, &CoordinatorToNode::Show(Show { cluster, term, round, ask }))
            };
            // A disk that can keep no promise can still say which record it has.
            let only_reads =
                self.needs_members && witness.failure.is_some() && !witness.has_reported();
            let may_promise = term != Term::default() && !only_reads;
            for (&link, peer) in &mut witness.peers {
                let (ask, due_in) = if peer.promised_by.is_none() && may_promise {
                    (Ask::Promise, 0)
                } else if is_checking {
                    (Ask::Report { known }, self.check_round)
                } else if peer.is_writing {
                    // A worker that hears nothing makes its link again, and its answer is then lost.
                    (Ask::Confirm, 0)
                } else {
                    continue;
                };
                let is_stale = is_checking && now - peer.asked_at > OVERDUE_AFTER;
                if peer.asked < Some(due_in) || now >= peer.ask_at || is_stale {
                    (peer.asked, peer.asked_at, peer.ask_at) = (Some(round), now, now + SHOW_EVERY);
                    send(link, ask);
                }
            }
            if let Some(offer) = &self.offer {
                witness.ask_to_confirm(now, self.lease_round, &mut send);
                witness.ask_to_accept(now, offer, &mut send);
            }
        }
    }

    fn needed_members(&self) -> impl Iterator<Item = NodeId> {
        self.needs_members.then_some(&self.members).into_iter().flatten().copied()
    }

    fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.nodes.values().flat_map(|witness| witness.peers.values())
    }

    fn has_suspects_to_clear(&self) -> bool {
        self.peers().any(|peer| peer.promised_by.is_some() && !peer.may_accept())
    }

    /// The node may have come back with another disk, so what it accepted before no longer counts.
    pub fn handle_join(&mut self, node: NodeId, link: Link) {
        if let Some(witness) = self.nodes.get_mut(&node).filter(|it| !it.peers.contains_key(&link))
        {
            *witness = Witness { peers: std::mem::take(&mut witness.peers), ..Witness::default() };
        }
    }

    /// A higher promise, and a newer record, are for the caller to act on.
    pub fn handle_verdict(&mut self, now: Time, (node, link): (NodeId, Link), verdict: &Verdict) {
        let &Verdict { term, round, writes, run, is_suspect, promised, disk, ref answer, .. } =
            verdict;
        let Some(witness) = self.nodes.get_mut(&node).filter(|_| term == self.term) else { return };
        let Some(peer) = witness.peers.get_mut(&link) else { return };
        peer.is_writing &= !writes || matches!(answer, Answer::Promised | Answer::Stamped(_));
        if peer.run.is_some_and(|known| known.losses > run.losses) {
            return;
        } else if peer.run.replace(run).is_none_or(|known| known != run) {
            if peer.promised_by.is_some() {
                let (sent, is_writing) = (peer.sent.take(), peer.is_writing);
                *peer = Peer { run: Some(run), sent, is_writing, ..Peer::default() };
                (witness.any.accepted, witness.on_record.accepted, witness.shown) =
                    (None, None, None);
            }
            (peer.is_suspect, peer.report) = (true, None);
        }
        // Its two threads' answers may overtake each other, and a run is cleared only once.
        peer.is_suspect &= is_suspect;
        let is_on_record =
            self.offer.as_ref().is_some_and(|it| it.disks.is_on_record(node, disk.stamp))
                || planted("another disk's vote counts");
        match answer {
            Answer::Failed(reason) => witness.failure = Some(reason.clone()),
            _ if promised > term && term != Term::default() => {}
            Answer::Refused | Answer::Stamped(_) | Answer::Noted => {}
            Answer::Promised if peer.promised_by.is_some() => {}
            Answer::Promised => {
                self.round += 1;
                (peer.promised_by, self.check_round) = (Some(self.round), self.round);
                peer.is_cleared = self.offer.is_some() && planted("clear a suspect unchecked");
            }
            Answer::Report { held, .. } => {
                (peer.report, peer.stamp) = (Some((round, *held, is_suspect)), disk.stamp)
            }
            Answer::Confirmed if is_suspect => {}
            Answer::Confirmed | Answer::Accepted(_) => {
                let accepted =
                    if let Answer::Accepted(count) = *answer { Some(count) } else { None };
                witness.note_confirmed(now, link, round, self.lease_round);
                accepted.into_iter().for_each(|count| witness.note_accepted(now, link, count));
                witness.any.note(now, round, accepted);
                if is_on_record {
                    witness.on_record.note(now, round, accepted);
                }
            }
        }
    }

    pub fn have_most_reported(&self, Marking { witnesses, .. }: &Marking) -> bool {
        let has_reported = |node: &&NodeId| self.nodes.get(node).is_some_and(Witness::has_reported);
        2 * witnesses.iter().filter(has_reported).count() > witnesses.len()
    }

    /// Whether a check of the record with this marking has passed. If so, it clears the suspects.
    pub fn check(&mut self, marking: &Marking) -> bool {
        let mut rounds: BTreeSet<u64> = self.peers().filter_map(|it| it.promised_by).collect();
        rounds.extend((self.term == Term::default()).then_some(0));
        let mut needs_members = false;
        let passes = |&round: &u64| match self.support(round, marking) {
            Some(Support::Enough) => true,
            Some(Support::IfEveryNodeAgrees) => {
                needs_members = true;
                self.members
                    .iter()
                    .all(|node| self.nodes.get(node).is_some_and(Witness::has_reported))
                    || planted("a check hears only the witnesses")
            }
            Some(Support::TooLittle) | None => false,
        };
        let passed = rounds.into_iter().rev().find(passes);
        self.needs_members = needs_members;
        let Some(round) = passed else { return false };
        for peer in self.nodes.values_mut().flat_map(|witness| witness.peers.values_mut()) {
            peer.is_cleared |= peer.promised_by.is_some_and(|by| by <= round);
        }
        true
    }

    /// The least that any group gives, in a check whose second asking began with `round`.
    fn support(&self, round: u64, marking: &Marking) -> Option<Support> {
        let standing = |&node: &NodeId| self.standing(node, round, marking);
        // A rival would have needed both of a pair, so a leader's record is the newest.
        let is_spared = |group| self.spares_one(group) || self.offer.is_some();
        let of = |group| {
            let standings = Nodes::iter(group).filter_map(standing);
            let counts = |it: &Standing| *it != Standing::Empty || is_spared(group);
            let is_lax = planted("an empty disk counts");
            quorum::support(group.len(), standings.filter(|it| counts(it) || is_lax))
        };
        marking.groups().map(of).min()
    }

    /// For a claim that has no term yet.
    pub fn have_all_failed_to_vouch(&self, marking: &Marking) -> bool {
        marking.audience().all(|node| self.standing(node, 0, marking).is_some())
            && self.support(0, marking) == Some(Support::TooLittle)
    }

    /// Whether a claim can pass though one of the group is empty. With one copy, an operator may have let
    /// one of a pair go on alone, which matters if both had shards.
    fn spares_one(&self, group: &Nodes) -> bool {
        group.len() > 1 + usize::from(self.has_one_copy && group.is_disjoint(&self.drained))
    }

    /// Whether the node has reported, and has run since it last accepted a record.
    fn is_sound(&self, node: NodeId) -> bool {
        let peers = self.nodes.get(&node).into_iter().flat_map(|it| it.peers.values());
        peers.filter_map(|peer| peer.report).any(|(.., was_suspect)| !was_suspect)
    }

    pub fn is_any_sound(&self, marking: &Marking) -> bool {
        marking.audience().any(|node| self.is_sound(node))
    }

    pub fn are_most_sound(&self, marking: &Marking) -> bool {
        let sound = |group: &Nodes| group.iter().filter(|&&node| self.is_sound(node)).count();
        marking.groups().all(|group| sound(group) >= quorum::needed(group.len()))
    }

    /// For a leader, which checks only to clear suspects.
    pub fn clear_suspects(&mut self, marking: &Marking) {
        if self.has_suspects_to_clear() && self.check(marking) && !self.has_suspects_to_clear() {
            reached("coordinator: clears a witness that has restarted");
        }
    }

    /// The best that the node has said in a check whose second asking began with `round`.
    fn standing(&self, node: NodeId, round: u64, marking: &Marking) -> Option<Standing> {
        // Where no witness can be spared, a check needs every node anyway. The cluster has one copy,
        // so the leader serves nothing from such a disk.
        let mut groups = marking.groups().filter(|group| group.contains(&node));
        let can_be_spared = groups.all(|group| self.spares_one(group))
            && !planted("a check knows a witness only by its node");
        let of_peer = |peer: &Peer| {
            let (answered, held, was_suspect) = peer.report?;
            let has_promised = peer.promised_by.is_some_and(|by| by <= round);
            (answered >= round && (has_promised || self.term == Term::default())).then_some(())?;
            Some(match held {
                // It has accepted a record that it can no longer give.
                Some(held) if held.refutes(&marking.edition()) => Standing::Empty,
                None if !marking.unmarked.contains(&node) => Standing::Empty,
                _ if can_be_spared && !marking.disks.is_on_record(node, peer.stamp) => {
                    Standing::Empty
                }
                _ if was_suspect => Standing::Suspect,
                _ => Standing::Sound,
            })
        };
        self.nodes.get(&node)?.peers.values().filter_map(of_peer).max()
    }

    fn is_quorum(&self, group: &Nodes, is_so: impl Fn(&Vote) -> bool) -> bool {
        let witnesses = || group.iter().filter_map(|&node| Some((node, self.nodes.get(&node)?)));
        let agreed = || witnesses().filter(|(_, it)| is_so(&it.on_record));
        let (count, in_all) =
            (agreed().count(), witnesses().filter(|(_, it)| is_so(&it.any)).count());
        in_all == group.len().max(1)
            || count >= quorum::needed(group.len())
            || (group.len() == 2 && agreed().any(|(node, _)| self.may_accept_alone(node)))
    }

    /// A node whose shards do not load may have the wrong disk. Its own will then be put back, and
    /// whatever it had accepted alone would be gone.
    pub fn is_proven(&self, node: NodeId) -> bool {
        self.proven.contains(&node) || planted("a wrong disk accepts alone")
    }

    pub fn may_accept_alone(&self, node: NodeId) -> bool {
        self.is_proven(node) && [Alone::OnlyMember, Alone::Allowed(node)].contains(&self.alone)
    }

    /// Whether the change may be announced.
    pub fn have_synced(&self, marking: &Marking) -> bool {
        self.have_synced_from(marking, marking.mark.count)
    }

    /// The same for the change with this `count`, since which only commits have led to `marking`.
    pub fn have_synced_from(&self, marking: &Marking, count: u64) -> bool {
        let has_accepted = |it: &Vote| it.accepted >= Some(count);
        // Beside an only witness, the other node is one that is about to become a witness.
        let has_second = self.nodes.values().filter(|it| has_accepted(&it.any)).count() > 1
            || planted("a growing cluster confirms alone")
            || planted("half may accept");
        marking.groups().all(|group| self.is_quorum(group, has_accepted))
            && (has_second || self.alone != Alone::Nobody)
    }

    /// Whether a handover may be followed by the next change.
    pub fn have_handed_over(&self, marking: &Marking) -> bool {
        self.is_quorum(&marking.former, |it| it.accepted == Some(marking.mark.count))
    }

    /// Whether the leases of this round may be granted.
    pub fn have_confirmed(&self, marking: &Marking, round: u64) -> bool {
        marking.groups().all(|group| self.is_quorum(group, |it| it.confirmed >= round))
            || planted("leases skip the witnesses")
    }

    /// Whether enough of `nodes` are answering just now for a change to be announced.
    pub fn are_prompt(&self, now: Time, nodes: &Nodes) -> bool {
        self.is_quorum(nodes, |it| it.accepted.is_some() && now - it.accepted_at < PROMPT_WITHIN)
    }

    pub fn has_accepted(&self, node: NodeId, marking: &Marking) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.any.accepted == Some(marking.mark.count))
    }

    /// Whether it has accepted some record since it last joined.
    pub fn has_a_record(&self, node: NodeId) -> bool {
        self.last_accepted(node).is_some()
    }

    /// The count of the newest such record, and when it last accepted that.
    pub fn last_accepted(&self, node: NodeId) -> Option<(u64, Time)> {
        let vote = &self.nodes.get(&node)?.any;
        Some((vote.accepted?, vote.accepted_at))
    }

    /// The link to the worker that was first to accept that.
    pub fn writer_of(&self, node: NodeId) -> Option<Link> {
        self.nodes.get(&node).and_then(|it| it.writer.filter(|link| it.peers.contains_key(link)))
    }

    /// Whether its disk has given an error, and has accepted nothing since.
    pub fn has_failed(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.failure.is_some())
    }

    pub fn is_overdue(&self, now: Time, node: NodeId) -> bool {
        let since = self.nodes.get(&node).and_then(|it| it.owing_since);
        since.is_some_and(|since| now - since > OVERDUE_AFTER)
    }

    /// Forgets the nodes that are no longer asked, since what they said has gone stale.
    pub fn retain(&mut self, is_asked: impl Fn(NodeId) -> bool) {
        let needed: Nodes = self.needed_members().collect();
        self.nodes.retain(|node, _| is_asked(*node) || needed.contains(node));
    }
}

#[cfg(test)]
mod tests;
