//! One shard's stream, at its owner.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{MirrorStream, NodeId, Part, Position, RanAt, Seq, ShardId, Source, Version};
use tidemark_proto::{Link, Links, Mirrored, Mirroring, Outcome, Parts};

use super::holds::Owed;
use crate::context::Context;
use crate::shard::Shard;
use crate::tail::put_work;

pub(crate) struct ShardStream {
    pub source: Source,
    /// Where its mirror is.
    pub node: NodeId,
    /// False once it has ended. Until another begins, replies still name its parts, and sessions wait
    /// for commits.
    pub is_fed: bool,
    /// The shard's stream in the view.
    pub recorded: Option<MirrorStream>,
    /// Where it begins, while a copy on another machine is still on its way there. That copy could not
    /// keep an offer's blocks, so the stream before it stays on record, and sessions wait for commits.
    pub awaited_base: Option<Position>,
    /// The mirror has been told that it may drop the log up to this offset.
    pub trimmed: u64,
    pub owed: Owed,
}

impl ShardStream {
    #[inline]
    pub fn mirrored(&self) -> Seq {
        let acknowledged = self.source.mirrored(self.recorded);
        let sent = acknowledged.filter(|_| planted("pass on what was only sent"));
        sent.map(|_| self.source.published()).or(acknowledged).unwrap_or_default()
    }

    #[inline]
    pub fn is_working(&self) -> bool {
        self.is_fed && self.recorded == Some(self.source.stream())
    }

    /// Call it whenever more may be mirrored.
    #[inline]
    pub fn tell_owed(&mut self, shard: ShardId, links: &mut Links) {
        let (worldline, through) = (self.source.stream().worldline, self.mirrored());
        self.owed.tell(Mirrored { worldline, shard, through }, links);
    }
}

impl Shard {
    pub fn mirroring(&self, is_wanted: bool) -> Mirroring {
        match &self.stream {
            _ if !(is_wanted && self.is_serving()) => Mirroring::Off,
            Some(it) if it.is_working() => Mirroring::By(it.node),
            _ => Mirroring::Lacking,
        }
    }

    /// The outcome of a request that has just run.
    #[inline(always)]
    pub fn ran(&self) -> Outcome {
        let open = self.versions.open();
        let Some(stream) = &self.stream else { return Outcome::Ran(open) };
        stream.source.assert_noted();
        Outcome::Streamed(open)
    }

    /// That of an operation which has just run, if the shard has a stream.
    #[inline]
    pub fn newest_seq(&self) -> Option<Seq> {
        let source = &self.stream.as_ref()?.source;
        Some(source.seq_of_reply(self.versions.open(), self.has_unpublished_changes()))
    }

    /// All that has run in `version` so far survives if this does.
    #[inline]
    pub fn latest_seq_in(&self, version: Version) -> Seq {
        self.newest_seq().filter(|it| it.version == version).unwrap_or(Seq::whole(version))
    }

    /// Ends a `Streamed` reply. Only a read that asks for the last change names a sealed version.
    /// The link that it is `owed_to` will be told when that part is mirrored.
    #[inline]
    pub fn append_parts(
        &mut self,
        version: Version,
        owed_to: Option<Link>,
        out: &mut Vec<u8>,
    ) -> RanAt {
        let seq = self.latest_seq_in(version);
        let stream = self.stream.as_mut().expect("it is streamed");
        let mirrored = stream.mirrored();
        if let Some(link) = owed_to.filter(|_| seq > mirrored) {
            stream.owed.add(seq, link);
        }
        let mirrored = Some(mirrored).filter(|it| it.version == version);
        Parts { ran: seq.part, mirrored: mirrored.map_or(Part::ANY, |it| it.part) }.append_to(out);
        RanAt::new(self.id, seq)
    }

    /// Whether a repeat of a write that ran in `version` must wait. A receipt does not say in which
    /// part it ran, and to name another would misjudge it. So it is answered once any part will do.
    #[cold]
    pub fn defers_repeat(&self, version: Version) -> bool {
        let Some((stream, newest)) = self.stream.as_ref().zip(self.newest_seq()) else {
            return false;
        };
        let is_deferred = version > self.versions.committed().0
            && stream.mirrored() < Seq::whole(version).min(newest)
            && !planted("answer a repeat before it is mirrored");
        if is_deferred {
            reached("mirrors: a repeat waits");
        }
        is_deferred
    }

    /// Appends the records that the tail is about to publish, and counts them.
    #[inline]
    pub fn write_piece(&mut self, max_bytes: usize, out: &mut Vec<u8>) {
        let named = self.newest_seq().filter(|_| self.versions.is_used());
        let Some(mut stream) = self.stream.take() else { return };
        let (id, (tail, open)) = (self.id, self.tail_and_open_version().expect("it has a stream"));
        let effects = open.map_or(&[][..], |(_, effects)| &effects[tail.effects_bytes..]);
        let lengths = [effects.len(), tail.receipts.len()];
        stream.is_fed &= tail.seals.len() + lengths[0] + lengths[1] <= max_bytes;
        if !tail.seals.is_empty() {
            stream.source.publish_seal(tail.sealed);
            out.extend_from_slice(if stream.is_fed { &tail.seals } else { &[] });
        }
        if let Some((version, _)) = open
            && stream.source.publish_part(version, lengths != [0; 2])
            && stream.is_fed
        {
            put_work(out, id, version, lengths);
            out.extend_from_slice(effects);
            out.extend_from_slice(&tail.receipts);
        }
        debug_assert!(
            named.is_none_or(|it| it == stream.source.published()),
            "a reply would name a part that the mirror is never sent"
        );
        self.stream = Some(stream);
    }
}

/// Whether work on other shards may follow an operation that ran here, in the present world-line.
#[inline]
pub(super) fn is_safe(cx: &Context, at: RanAt) -> bool {
    let stream = cx.shards.get(at.shard).and_then(|shard| shard.stream.as_ref());
    stream.is_some_and(|it| at.seq() <= it.mirrored())
        || cx.view.as_ref().is_some_and(|view| at.is_in(&view.frontier.cut))
}

/// The same, for a chain's next step.
pub(crate) fn may_step_follow(cx: &Context, at: RanAt) -> bool {
    is_safe(cx, at) || planted("chains: a step does not wait for the mirror")
}
