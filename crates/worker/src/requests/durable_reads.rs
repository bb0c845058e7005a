//! The replies to durable reads, until the leader has confirmed that this worker is still in service.
//!
//! A read of keys with no uncommitted change needs no commit, but the shard may have a new owner. A
//! lease cannot rule that out, since a suspended machine's clocks may both stand still. So the reply
//! waits for a grant that was asked for after the read ran. The leader sends any rollback ahead of that
//! grant, and takes no shard from a live worker without one. One grant serves all the reads before it.

use std::collections::VecDeque;

use tidemark_dpr::WorldLine;
use tidemark_proto::{Link, Links, RequestFrame};

use super::MAX_UNSENT_BYTES;
use super::admit::NOT_SERVING;

struct Held {
    /// The number of the first renewal to be asked for after it ran.
    renewal: u64,
    worldline: WorldLine,
    link: Link,
    /// Its reply, and then the refusal that may take that one's place.
    frames: Vec<u8>,
    reply_bytes: usize,
}

#[derive(Default)]
pub(crate) struct DurableReads {
    /// Oldest first.
    held: VecDeque<Held>,
    held_bytes: usize,
}

impl DurableReads {
    #[inline]
    pub fn has_room(&self) -> bool {
        self.held_bytes < MAX_UNSENT_BYTES
    }

    pub fn hold(&mut self, renewal: u64, link: Link, request: &RequestFrame, reply: Vec<u8>) {
        let (reply_bytes, mut frames) = (reply.len(), reply);
        request.reply(&mut frames, |_| NOT_SERVING);
        self.held_bytes += frames.len();
        let worldline = request.decode().worldline;
        self.held.push_back(Held { renewal, worldline, link, frames, reply_bytes });
    }

    /// `worldline` is the worker's, now that the grant has come.
    pub fn handle_grant(&mut self, renewal: u64, worldline: Option<WorldLine>, links: &mut Links) {
        let count = self.held.partition_point(|it| it.renewal <= renewal);
        for held in self.held.drain(..count) {
            self.held_bytes -= held.frames.len();
            let (reply, refusal) = held.frames.split_at(held.reply_bytes);
            if links.is_open(held.link) {
                let is_confirmed = Some(held.worldline) == worldline;
                links.out(held.link).extend_from_slice(if is_confirmed { reply } else { refusal });
            }
        }
    }

    /// For when the lease has lapsed. Their clients will send them again.
    pub fn refuse_all(&mut self, links: &mut Links) {
        self.handle_grant(u64::MAX, None, links);
    }
}
