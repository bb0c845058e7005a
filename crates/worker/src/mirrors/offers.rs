//! A stopped stream on its way to the disks and to the leader.
//!
//! Every copy of the shard is asked how much of it that copy has, and is then sent the rest, within one
//! window for each replica host. The leader is told which copies have it all, and judges whether those
//! are enough. It asks again until they are, and that is what retries a failure.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, MirrorStream, NodeId, Offer, Position, Seq, ShardId, Time};
use tidemark_proto::{
    Keep, KeptOffer, Link, Links, NodeToCoordinator, Pieces, ToMirror, WorkerToWorker,
};

use super::received::Blocks;
use crate::context::Context;

/// A copy that has failed is not asked again for this long.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A link that has not answered its greeting in this time is replaced, and the next gets as much more.
/// The kernel would take a second to repeat a first packet that was lost.
const GREETING_TIMEOUT: Duration = Duration::from_millis(80);
/// A longer block would not fit in a frame.
const MAX_BLOCK_BYTES: u64 = 256 << 20;

type Name = (ShardId, MirrorStream);
type Host = (NodeId, Incarnation);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    /// To a [`Keep`] with this many bytes of blocks.
    AwaitedOn(Link, u64),
    /// It has this many of the blocks, and the next wait for the window.
    Has(usize),
    FailedAt(Time),
    Kept,
}

struct Offering {
    through: Seq,
    /// `None` if there can be no offer.
    blocks: Option<Blocks>,
    answers: BTreeMap<Host, Answer>,
    is_news: bool,
}

impl Answer {
    fn is_awaited_on(self, link: Link) -> bool {
        matches!(self, Answer::AwaitedOn(it, _) if it == link)
    }
}

#[derive(Default)]
pub(crate) struct Offers {
    offerings: BTreeMap<Name, Offering>,
    /// To replica hosts, while there are any offerings. This worker may be one of them.
    links: BTreeMap<Host, Link>,
    /// When to give up each of those that has yet to answer.
    greeted: BTreeMap<Link, Time>,
    attempts: BTreeMap<Host, u32>,
}

impl Offers {
    pub(super) fn has(&self, name: Name) -> bool {
        self.offerings.contains_key(&name)
    }

    pub(super) fn add(&mut self, name: Name, through: Seq, blocks: Option<Blocks>) {
        let fits = |ends: &[Position]| ends[1].offset.abs_diff(ends[0].offset) <= MAX_BLOCK_BYTES;
        let blocks = blocks.filter(|it| it.positions.windows(2).all(fits));
        if blocks.is_none() {
            tracing::warn!(shard = %name.0, "cannot offer a stream that is damaged or too long");
        }
        let answers = BTreeMap::new();
        self.offerings.insert(name, Offering { through, blocks, answers, is_news: true });
    }

    pub(super) fn ask_copies(&mut self, cx: &mut Context, now: Time, name @ (shard, stream): Name) {
        cx.tend_by(now);
        while let Some((&link, _)) = self.greeted.iter().find(|&(_, &due)| due <= now) {
            reached("mirrors: a link to a copy is replaced");
            cx.links.close(link);
            self.handle_closed(Time::default(), link);
        }
        let Offering { blocks, answers, is_news, .. } =
            self.offerings.get_mut(&name).expect("added");
        *is_news = true;
        let blocks = blocks.as_ref().filter(|it| !it.is_empty());
        let Some((view, blocks)) = cx.view.as_ref().zip(blocks) else { return };
        for &node in view.layout.shards.get(shard.index()).iter().flat_map(|it| &it.copies) {
            let Some(member) = view.layout.member(view.layout.worker_on(node, shard)) else {
                continue;
            };
            let host = (node, member.incarnation);
            match answers.get(&host) {
                None => {}
                Some(&Answer::FailedAt(at)) if now - at >= RETRY_AFTER => {}
                Some(_) => continue,
            }
            let link = *self.links.entry(host).or_insert_with(|| {
                let link = cx.links.connect(member.address);
                cx.links.send(link, &WorkerToWorker::JobsFor(view.cluster, member.incarnation));
                Pieces(&[]).encode(cx.links.out(link));
                let attempts = self.attempts.entry(host).or_default();
                *attempts += 1;
                self.greeted.insert(link, now + GREETING_TIMEOUT * *attempts);
                link
            });
            let (revision, positions) = (view.revision, blocks.positions.clone());
            let question = Keep { shard, stream, revision, positions, blocks: Vec::new() };
            cx.links.send(link, &ToMirror::Keep(question));
            answers.insert(host, Answer::AwaitedOn(link, 0));
        }
    }

    /// Sends the copies what they have said that they lack, as far as the windows allow.
    pub(super) fn send_blocks(&mut self, cx: &mut Context) {
        let Some(revision) = cx.view.as_ref().map(|view| view.revision) else { return };
        for (host, &link) in &self.links {
            let unanswered = self.offerings.values().map(|it| match it.answers.get(host) {
                Some(&Answer::AwaitedOn(_, bytes)) => bytes,
                _ => 0,
            });
            let mut room = cx.config.tuning.log.log_window_bytes.saturating_sub(unanswered.sum());
            for (&(shard, stream), Offering { blocks, answers, .. }) in &mut self.offerings {
                if room > 0
                    && let (Some(all), Some(&Answer::Has(count))) = (blocks, answers.get(host))
                {
                    let (positions, blocks) = (vec![all.positions[count]], all.after(count, room));
                    let bytes = blocks.iter().map(|it| it.len()).sum();
                    let keep = Keep { shard, stream, revision, positions, blocks };
                    cx.links.send(link, &ToMirror::Keep(keep));
                    answers.insert(*host, Answer::AwaitedOn(link, bytes));
                    room = room.saturating_sub(bytes);
                }
            }
        }
    }

    /// For anything that a mirror or a replica host says.
    #[inline]
    pub fn note_answer(&mut self, link: Link) {
        self.greeted.remove(&link);
    }

    pub fn handle_kept(&mut self, now: Time, link: Link, name: Name, end: Option<Position>) {
        let Some(offering) = self.offerings.get_mut(&name) else { return };
        let new = match offering.blocks.as_ref().zip(end) {
            Some((all, end)) if end == all.end() => Answer::Kept,
            Some((all, end)) => {
                all.positions.binary_search(&end).map_or(Answer::FailedAt(now), Answer::Has)
            }
            None => Answer::FailedAt(now),
        };
        for answer in offering.answers.values_mut().filter(|it| it.is_awaited_on(link)) {
            *answer = new;
            offering.is_news |= new == Answer::Kept;
        }
    }

    /// Its copies count as having failed `at` that time.
    pub(super) fn handle_closed(&mut self, at: Time, link: Link) {
        self.greeted.remove(&link);
        let Some((&host, _)) = self.links.iter().find(|(_, open)| **open == link) else { return };
        self.links.remove(&host);
        let answers = self.offerings.values_mut().filter_map(|it| it.answers.get_mut(&host));
        answers.filter(|it| **it != Answer::Kept).for_each(|it| *it = Answer::FailedAt(at));
    }

    pub(super) fn tell_leader(&mut self, cx: &mut Context) {
        let Some(leader) = cx.uplink.leader() else { return };
        let news = self.offerings.iter_mut().filter_map(|(&(shard, stream), it)| {
            let position = it.blocks.as_ref().filter(|_| std::mem::take(&mut it.is_news))?.end();
            let kept = it.answers.iter().filter(|(_, answer)| **answer == Answer::Kept);
            let offer = Offer { stream, through: it.through, position };
            Some(KeptOffer { shard, offer, holders: kept.map(|(&host, _)| host).collect() })
        });
        let news: Vec<_> = news.collect();
        if !news.is_empty() {
            cx.links.send(leader, &NodeToCoordinator::Offers(news));
        }
    }

    /// An offer that is committed needs no copy.
    pub(super) fn drop_blocks(&mut self, is_committed: impl Fn(Name, Seq) -> bool) {
        for (_, it) in
            self.offerings.iter_mut().filter(|(name, it)| is_committed(**name, it.through))
        {
            it.blocks.iter_mut().for_each(Blocks::clear);
            it.answers.retain(|_, answer| !matches!(answer, Answer::Has(_)));
        }
    }

    pub(super) fn forget(
        &mut self,
        links: &mut Links,
        is_over: impl Fn(ShardId, MirrorStream) -> bool,
    ) {
        self.offerings.retain(|&(shard, stream), _| !is_over(shard, stream));
        if self.offerings.is_empty() {
            std::mem::take(self).links.into_values().for_each(|link| links.close(link));
        }
    }
}
