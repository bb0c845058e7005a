//! Tells clients how far a shard is mirrored.
//!
//! A question would cost a waiting session a round trip, and a place in a queue at each end. So a client
//! that has asked once is told of all its replies, unasked, until the next version ends. One whose sessions
//! never wait is sent nothing.
//!
//! The mirror tells it, if it has asked that worker too. So the news does not wait for another of the
//! owner's turns.

use std::collections::{BTreeMap, VecDeque};

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ClientId, RanAt, Seq, ShardId, Version, WorldLine};
use tidemark_proto::{Link, Links, Mirrored, Notice};

use super::ShardStream;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Askers {
    /// By link index.
    by_link: Vec<Option<Asker>>,
    /// The link on which each last asked.
    by_client: BTreeMap<ClientId, Link>,
    /// For the mirror, behind the next pieces.
    pub notices: Vec<Notice>,
}

#[derive(Clone, Copy)]
struct Asker {
    link: Link,
    client: ClientId,
    /// It is told of every reply in the versions after the first, up to the second.
    told_after: Version,
    version: Version,
    /// It is this worker's own gateway, to which the mirror has no shorter way.
    is_hosted: bool,
}

impl Askers {
    /// Sees to it that a link which has asked is told when the part that its reply names is mirrored.
    #[inline]
    pub fn note_reply(&mut self, link: Link, shard: ShardId, stream: &mut ShardStream, seq: Seq) {
        let Some(asker) = self.on(link).filter(|it| seq.version <= it.version) else { return };
        if asker.is_hosted || !stream.is_working() {
            return stream.owed.add(seq, link);
        }
        let notice = Notice::new(asker.client, (shard, stream.source.stream().number, seq));
        if self.notices.last() != Some(&notice) {
            self.notices.push(notice);
        }
    }

    #[inline]
    pub fn link_to(&self, client: ClientId, links: &Links) -> Option<Link> {
        self.by_client.get(&client).copied().filter(|&link| links.is_open(link))
    }

    #[inline]
    fn on(&self, link: Link) -> Option<&Asker> {
        self.by_link.get(link.index())?.as_ref().filter(|it| it.link == link)
    }

    /// It replaces whoever had the link's index, so neither table outgrows the links. Returns the version
    /// after which the link is told of every reply.
    fn add(&mut self, mut asker: Asker) -> Version {
        let link = asker.link;
        if let Some(unlapsed) = self.on(link).filter(|it| it.version >= asker.told_after) {
            asker.told_after = unlapsed.told_after;
            asker.version = asker.version.max(unlapsed.version);
        }
        self.by_link.resize(self.by_link.len().max(link.index() + 1), None);
        if let Some(earlier) = self.by_link[link.index()].replace(asker)
            && earlier.client != asker.client
            && self.by_client.get(&earlier.client) == Some(&earlier.link)
        {
            self.by_client.remove(&earlier.client);
        }
        self.by_client.insert(asker.client, link);
        asker.told_after
    }
}

/// Who is to be told when one shard is mirrored so far, in that order.
#[derive(Default)]
pub(crate) struct Owed(VecDeque<(Seq, Link)>);

impl Owed {
    #[inline]
    pub fn add(&mut self, seq: Seq, link: Link) {
        match self.0.back() {
            Some(&last) if last == (seq, link) => {}
            Some(&(last, _)) if last > seq => self.add_once(seq, link),
            _ => self.0.push_back((seq, link)),
        }
    }

    fn add_once(&mut self, seq: Seq, link: Link) {
        let end = self.0.partition_point(|&(it, _)| it <= seq);
        let mut alike = self.0.range(..end).rev().take_while(|&&(it, _)| it == seq);
        if !alike.any(|&(_, it)| it == link) {
            self.0.insert(end, (seq, link));
        }
    }

    #[inline]
    pub fn tell(&mut self, news: Mirrored, links: &mut Links) {
        while let Some(&(_, link)) = self.0.front().filter(|&&(seq, _)| seq <= news.through) {
            self.0.pop_front();
            news.encode(links.out(link));
        }
    }

    /// Clients hear of that from their feeds.
    pub fn note_committed(&mut self, through: Version) {
        self.0.drain(..self.0.partition_point(|(seq, _)| seq.version <= through));
    }
}

pub(crate) fn handle_await(cx: &mut Context, link: Link, worldline: WorldLine, at: RanAt) {
    let Some(client) = cx.visitor(link).and_then(|it| it.client) else { return };
    let Some(shard) = cx.shards.get_untouched(at.shard) else { return };
    let Some((newest, stream)) = shard.newest_seq().zip(shard.stream.as_mut()) else { return };
    if stream.source.stream().worldline == worldline {
        let version = at.version.min(newest.version).next();
        let (told_after, is_hosted) = (cx.highest.max(newest.version), cx.links.is_looped(link));
        let told_after = cx.askers.add(Asker { link, client, told_after, version, is_hosted });
        stream.owed.add_once(at.seq().min(newest), link);
        // Some replies may have crossed the question.
        if at.version <= told_after {
            let last = if shard.versions.is_used() { newest } else { stream.source.published() };
            stream.owed.add_once(last, link);
        }
        stream.tell_askers(at.shard, &mut cx.links);
    }
}

/// The mirror has no link to their clients.
pub(crate) fn handle_returned(cx: &mut Context, notices: &[Notice]) {
    reached("mirrors: a notice is sent back");
    for (client, (shard, _, seq)) in notices.iter().map(|it| it.get()) {
        let stream = cx.shards.get_untouched(shard).and_then(|it| it.stream.as_mut());
        if let Some((stream, link)) = stream.zip(cx.askers.link_to(client, &cx.links)) {
            stream.owed.add(seq, link);
            stream.tell_askers(shard, &mut cx.links);
        }
    }
}
