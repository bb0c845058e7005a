//! A session's reply waits here until its part is mirrored, and then leaves *marked*: it names no part, so
//! the session's next request waits for nothing, wherever it is made.
//!
//! A hold is only a delay. If the mirror is late, or the stream ends, the reply leaves as it was written.
//! Its session then waits for a commit, or until this worker tells that link of the mirror. So no reply
//! waits for a disk, and nobody asks anybody.

use std::collections::VecDeque;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{RanAt, Seq, Version, WorldLine};
use tidemark_proto::{Hold, Link, Links, Mirrored, Reply};

use super::stream::is_safe;
use crate::context::Context;

/// With more than this, all are let go.
const MAX_HELD_BYTES: usize = 16 << 20;
/// What stays allocated after long replies.
const KEPT_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Holds {
    /// Their frames, after those of some that have left.
    pub frames: Vec<u8>,
    left_bytes: usize,
    /// Oldest first, which is the order in which the mirror answers for them.
    replies: VecDeque<Held>,
    /// A session's request has come since the mirror was last fed.
    pub is_awaited: bool,
    /// The mirror has owed an answer for longer than a reply may wait.
    pub(super) is_mirror_late: bool,
}

#[derive(Clone, Copy)]
struct Held {
    link: Link,
    worldline: WorldLine,
    at: RanAt,
    bytes: u32,
}

impl Holds {
    /// Takes the reply that has been written to `frames` from `start` on. One that names no part leaves now.
    #[inline]
    pub fn add(
        &mut self,
        links: &mut Links,
        link: Link,
        start: usize,
        ran: Option<(WorldLine, RanAt)>,
    ) {
        let Some((worldline, at)) = ran else {
            links.out(link).extend_from_slice(&self.frames[start..]);
            return self.frames.truncate(start);
        };
        let bytes = (self.frames.len() - start) as u32;
        self.replies.push_back(Held { link, worldline, at, bytes });
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }
}

/// What becomes of a reply that names this part. Its piece must have been published.
#[inline]
pub(crate) fn judge(cx: &Context, worldline: WorldLine, at: RanAt) -> Hold {
    let is_current = cx.view.as_ref().is_some_and(|view| view.frontier.worldline == worldline);
    if !is_current && !planted("mark a reply by the next world-line") {
        return Hold::Unmarked;
    } else if is_safe(cx, at) {
        return Hold::Marked;
    }
    let stream = cx.shards.get(at.shard).and_then(|shard| shard.stream.as_ref());
    match stream.is_some_and(|it| it.is_working()) {
        true if !cx.holds.is_mirror_late => Hold::Stays,
        true if planted("mark a reply when its time is up") => Hold::Marked,
        _ => Hold::Unmarked,
    }
}

/// Sends the replies that need wait no longer.
#[inline(never)]
pub(crate) fn release(cx: &mut Context) {
    let is_full = cx.holds.frames.len() - cx.holds.left_bytes > MAX_HELD_BYTES;
    let mut has_marked = false;
    while let Some(&Held { link, worldline, at, bytes }) = cx.holds.replies.front() {
        let hold = match judge(cx, worldline, at) {
            Hold::Stays if has_marked && planted("mark every reply by the first") => Hold::Marked,
            Hold::Stays if !is_full && tidemark_proto::switch!("TM_TELL", 0) == 0 => break,
            hold => hold,
        };
        let frame = &cx.holds.frames[cx.holds.left_bytes..][..bytes as usize];
        if hold == Hold::Marked {
            reached("mirrors: a reply leaves marked");
            has_marked = true;
            Reply::append_marked(frame, cx.links.out(link));
        } else {
            reached("mirrors: a reply leaves unmarked");
            cx.links.out(link).extend_from_slice(frame);
            let stream = cx.shards.get_untouched(at.shard).and_then(|it| it.stream.as_mut());
            let stream = stream.filter(|it| it.source.stream().worldline == worldline);
            stream.into_iter().for_each(|it| it.owed.add(at.seq(), link));
        }
        cx.holds.left_bytes += bytes as usize;
        cx.holds.replies.pop_front();
    }
    let Holds { frames, left_bytes, .. } = &mut cx.holds;
    // The rest moves down only once it is the smaller part.
    if 2 * *left_bytes >= frames.len() {
        frames.drain(..std::mem::take(left_bytes));
        frames.shrink_to(KEPT_BYTES.max(2 * frames.len()));
    }
}

/// The links that one shard has sent unmarked replies, by the parts that those name.
#[derive(Default)]
pub(crate) struct Owed(VecDeque<(Seq, Link)>);

impl Owed {
    fn add(&mut self, seq: Seq, link: Link) {
        if self.0.back() != Some(&(seq, link)) {
            self.0.push_back((seq, link));
        }
    }

    #[inline]
    pub(super) fn tell(&mut self, news: Mirrored, links: &mut Links) {
        while let Some(&(_, link)) = self.0.front().filter(|(seq, _)| *seq <= news.through) {
            self.0.pop_front();
            reached("mirrors: a link is told unasked");
            news.encode(links.out(link));
        }
    }

    /// Clients hear of that from their feeds.
    pub(super) fn note_committed(&mut self, through: Version) {
        self.0.drain(..self.0.partition_point(|(seq, _)| seq.version <= through));
    }
}
