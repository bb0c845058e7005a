//! Requests from a gateway on the worker's own thread, which waits for them.
//!
//! They run in the order given, up to the first that is not simple or does not run. So one connection's
//! commands can each be a request, and be prefetched together, and still none overtakes another.

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClientId, Now, Time};
use tidemark_proto::{Frames, Link, Outcome, Request, Trust};

use super::{Batch, Requests};
use crate::context::{Context, Visitor};

/// A token's command takes this worker twice as long as another request. The leader must know that it is
/// so much busier, or it would have versions end early for no gain.
const TOKEN_WEIGHT: u64 = 2;

impl Requests {
    /// A gateway hands over many rounds in one turn.
    pub fn begin_round(&mut self, cx: &mut Context, now: Time) {
        if self.in_order_at.replace(now) != Some(now) {
            self.begin_turn(cx, now);
        }
    }

    /// The link that their replies are written to.
    pub fn link_in_order(&mut self, cx: &mut Context, client: ClientId) -> Link {
        let is_its_own = |&link: &Link| {
            cx.links.is_open(link) && cx.visitor(link).is_some_and(|it| it.client == Some(client))
        };
        let link = self.in_order.filter(is_its_own).unwrap_or_else(|| {
            let link = cx.links.accept_looped();
            cx.set_visitor(link, Visitor { client: Some(client), ..Visitor::new(Trust::Peer) });
            link
        });
        *self.in_order.insert(link)
    }

    #[inline(never)]
    pub fn run_in_order(&mut self, cx: &mut Context, now: Now, link: Link, mut bytes: &[u8]) {
        let is_open = cx.may_answer(now);
        self.clock.watch(now);
        let (mut batch, mut have_all_run, mut was_full) = (Batch::new(), true, true);
        while have_all_run && was_full {
            bytes = self.gather_simple(cx, link, bytes, &mut batch);
            was_full = batch.is_full();
            batch.prefetch(&cx.shards);
            batch.drain_in_order(
                #[inline(always)]
                |pending, hint| {
                    if have_all_run || planted("run a command behind one that was refused") {
                        let start = cx.links.out(link).len();
                        let Request { shard, token, .. } = pending.frame.decode();
                        self.count += if token.is_some() { TOKEN_WEIGHT } else { 1 };
                        if let Some(shard) = cx.shards.get_mut(shard) {
                            shard.load_meter.add_hosted(token.is_some());
                        }
                        self.answer(cx, now, is_open, pending, hint);
                        let reply = Frames(&cx.links.out(link)[start..]).next_reply();
                        have_all_run &= reply.is_some_and(|it| {
                            matches!(it.outcome, Outcome::Ran(_) | Outcome::Streamed(_))
                        });
                    }
                },
            );
        }
    }
}
