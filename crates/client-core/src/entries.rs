//! The workers through which a client reaches others in two hops.
//!
//! A worker with too many clients, or a client with too many workers, chooses a size of group. The workers that serve shards
//! are divided into such groups in the order of their addresses, so all clients make the same ones. For each
//! group a client draws one member as its *entry*, which [forwards](tidemark_proto::channels) to the rest.
//!
//! An entry that breaks, loses its shards or is slow to answer a ping is left for another. That breaks the
//! links through it, so their requests are sent again, and receipts keep them from running twice.

use std::collections::BTreeMap;
use std::time::Duration;

use siphasher::sip::SipHasher13;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClientId, Time};
use tidemark_proto::channels::Channels;
use tidemark_proto::{GroupSize, Link, Links, Member};

/// How often entries that owe replies are pinged.
const REVIEW_EVERY: Duration = Duration::from_millis(25);
/// An entry is left when a ping has waited this long, and four times as long as is usual.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_USUAL_WAIT: Duration = Duration::from_millis(500);

/// How many groups there are, and which of them it is.
type Group = (usize, usize);

struct Entry {
    member: Member,
    is_left: bool,
    /// How long its latest ping has been seen to wait.
    waited: Duration,
    /// It outlasts the entry, so that a client whose entries are all slow does not keep leaving them.
    usual_wait: Duration,
}

pub struct Entries {
    hasher: SipHasher13,
    draws: u64,
    /// In the order of their addresses.
    members: Vec<Member>,
    by_group: BTreeMap<Group, Entry>,
    pub review_at: Option<Time>,
}

impl Entries {
    pub fn new(client: ClientId) -> Entries {
        let hasher = SipHasher13::new_with_key(&client.0.to_le_bytes());
        let (draws, members, by_group, review_at) = Default::default();
        Entries { hasher, draws, members, by_group, review_at }
    }

    /// Takes the workers that now serve shards. Returns the entries that are not among them.
    pub fn follow(&mut self, members: Vec<Member>) -> Vec<Member> {
        let entries = self.by_group.values().filter(|it| !it.is_left).map(|it| it.member);
        let gone = entries.filter(|it| !members.contains(it)).collect();
        self.by_group.retain(|_, it| members.contains(&it.member));
        self.members = members;
        gone
    }

    /// Opens a link to `to`. Returns it with its entry, which may be that worker itself.
    pub fn connect(&mut self, to: Member, size: GroupSize, links: &mut Links) -> (Link, Member) {
        let all = self.members.len();
        let groups = ((all + size.workers() / 2) / size.workers()).max(1);
        let place = self.members.partition_point(|it| it.address < to.address);
        let number = place * groups / all;
        let known = self.by_group.get(&(groups, number));
        let entry = known.filter(|it| !it.is_left).map(|it| it.member).unwrap_or_else(|| {
            let start = |number: usize| (number * all).div_ceil(groups);
            self.draw((groups, number), start(number)..start(number + 1))
        });
        (links.connect_through(entry.address, (entry != to).then_some(to.incarnation)), entry)
    }

    fn draw(&mut self, group: Group, places: std::ops::Range<usize>) -> Member {
        let (last, members) = (self.by_group.get(&group), &self.members[places]);
        let is_new = |member: &&Member| last.is_none_or(|it| it.member != **member);
        let others: Vec<_> = members.iter().filter(is_new).collect();
        self.draws += 1;
        let draw = self.hasher.hash(&self.draws.to_le_bytes()) as usize;
        let member = draw.checked_rem(others.len()).map_or(members[0], |it| *others[it]);
        let usual_wait = last.map_or(Duration::ZERO, |it| it.usual_wait);
        self.by_group
            .insert(group, Entry { member, is_left: false, waited: Duration::ZERO, usual_wait });
        member
    }

    pub fn leave(&mut self, member: Member) {
        self.by_group.values_mut().for_each(|it| it.is_left |= it.member == member);
    }

    /// Call it whenever something waits to be written to a trunk.
    #[inline]
    pub fn watch(&mut self, now: Time) {
        if self.review_at.is_none() && !self.by_group.is_empty() {
            self.review_at = Some(now + REVIEW_EVERY);
        }
    }

    /// Pings the entries through which replies are owed, and ends the trunks to those that are too slow.
    pub fn review(
        &mut self,
        now: Time,
        owing: &[Member],
        channels: &mut Channels,
        links: &mut Links,
    ) {
        // If the client itself was held up, a ping may not have left yet.
        let is_on_time = self.review_at.is_some_and(|due| now - due < REVIEW_EVERY);
        self.review_at = (!owing.is_empty()).then(|| now + REVIEW_EVERY);
        for entry in self.by_group.values_mut().filter(|it| owing.contains(&it.member)) {
            let Some(trunk) = channels.trunk_to(entry.member.address) else { continue };
            let waited = channels.ping(now, trunk, links);
            if waited.is_zero() {
                entry.usual_wait = (entry.usual_wait * 15 + entry.waited) / 16;
            }
            let is_too_slow = waited >= MIN_TIMEOUT + 4 * entry.usual_wait;
            entry.waited = waited.min(MAX_USUAL_WAIT);
            if is_too_slow && is_on_time && !planted("stay with a silent entry") {
                reached("hops: a client leaves a slow entry");
                entry.usual_wait = (waited / 2).clamp(entry.usual_wait, MAX_USUAL_WAIT);
                channels.end(trunk, links);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidemark_dpr::Incarnation;

    use super::*;

    fn member(port: u16) -> Member {
        Member { address: ([127, 0, 0, 1], port).into(), incarnation: Incarnation(port.into()) }
    }

    #[test]
    fn among_a_thousand_of_each_no_client_or_worker_has_many_trunks() {
        let (members, size) = (Vec::from_iter((0..1000).map(member)), GroupSize::at_least(32));
        let (mut inward, mut onward) = (vec![0; 1000], vec![BTreeSet::new(); 1000]);
        for client in 0..1000 {
            let (mut entries, links) = (Entries::new(ClientId(client)), &mut Links::default());
            entries.follow(members.clone());
            let mut used = BTreeSet::new();
            for &to in &members {
                let entry = usize::from(entries.connect(to, size, links).1.address.port());
                inward[entry] += usize::from(used.insert(entry));
                onward[entry].insert(to.address);
            }
            assert_eq!(used.len(), 31);
        }
        assert!(inward.iter().all(|&it| it < 60) && onward.iter().all(|it| it.len() <= 33));
    }

    #[test]
    fn an_entry_that_was_left_is_not_the_next() {
        let (mut entries, links) = (Entries::new(ClientId(1)), &mut Links::default());
        entries.follow(vec![member(1), member(2)]);
        let mut draw = || {
            let (_, entry) = entries.connect(member(1), GroupSize::at_least(2), links);
            entries.leave(entry);
            entry
        };
        assert!(Vec::from_iter((0..20).map(|_| draw())).windows(2).all(|it| it[0] != it[1]));
    }
}
