//! Tells clients how far a shard is mirrored.
//!
//! A question would cost a waiting session a round trip, and a place in a queue at each end. So a client
//! that has asked once is told of all its replies, unasked, until the next version ends. One whose sessions
//! never wait is sent nothing.

use std::collections::VecDeque;

use tidemark_dpr::{RanAt, Seq, Version, WorldLine};
use tidemark_proto::{Link, Links, Mirrored};

use crate::context::Context;

/// The links that have asked, by index, each with the last version of which it is told.
#[derive(Default)]
pub(crate) struct Askers(Vec<Option<(Link, Version)>>);

impl Askers {
    #[inline]
    pub fn has(&self, link: Link, version: Version) -> bool {
        matches!(self.0.get(link.index()), Some(&Some((it, last))) if it == link && version <= last)
    }

    fn add(&mut self, link: Link, last: Version) {
        if !self.has(link, last) {
            self.0.resize(self.0.len().max(link.index() + 1), None);
            self.0[link.index()] = Some((link, last));
        }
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
    let Some(shard) = cx.shards.get_untouched(at.shard) else { return };
    let Some((newest, stream)) = shard.newest_seq().zip(shard.stream.as_mut()) else { return };
    if stream.source.stream().worldline == worldline {
        cx.askers.add(link, at.version.min(newest.version).next());
        stream.owed.add_once(at.seq().min(newest), link);
        // Some replies have crossed the question.
        let last_named = if shard.versions.is_used() { newest } else { stream.source.published() };
        stream.owed.add_once(last_named, link);
        stream.tell_askers(at.shard, &mut cx.links);
    }
}
