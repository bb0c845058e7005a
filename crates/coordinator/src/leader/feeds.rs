//! Sends workers the view at a rate that leaves room for their leases.
//!
//! The layout and the number of workers both grow with the cluster, so the cost of sending it to
//! all of them grows with the square, and lease grants queue behind it. So a worker that joins gets
//! an outline, and whole views and changes of layout share a bounded [allowance](super::allowance).

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_dpr::WorldLine;
use tidemark_proto::{CoordinatorToNode, Feed, Link, Links, Message, Revision, View};

use super::context::Context;

#[derive(Default)]
pub(super) struct Feeds {
    outline: Encoded,
    whole: Encoded,
    /// Links that have asked for the whole view, and wait for the allowance.
    awaiting_view: BTreeSet<Link>,
}

impl Feeds {
    pub fn greet(&mut self, cx: &Context, link: Link, is_flushing: bool, links: &mut Links) {
        let view = &cx.announced;
        links.share(link, self.outline.get(view, || CoordinatorToNode::Outline(view.outline())));
        repeat_orders(cx, link, is_flushing, links);
    }

    /// A worker behind a relay waits for the review, when one copy does for all who have asked.
    pub fn handle_get_view(
        &mut self,
        cx: &mut Context,
        link: Link,
        is_flushing: bool,
        links: &mut Links,
    ) {
        self.awaiting_view.insert(link);
        if !links.is_carried(link) {
            self.send_views(cx, is_flushing, links);
        }
    }

    pub fn handle_closed(&mut self, link: Link) {
        self.awaiting_view.remove(&link);
    }

    pub fn send_views(&mut self, cx: &mut Context, is_flushing: bool, links: &mut Links) {
        if cx.allowance.is_spent() {
            return;
        }
        let mut paid_for = BTreeSet::new();
        self.awaiting_view.retain(|&link| {
            let whole = || CoordinatorToNode::Feed(Feed::Whole(Box::new(cx.announced.clone())));
            let (frame, connection) =
                (self.whole.get(&cx.announced, whole), links.connection_of(link));
            if !cx.allowance.is_spent() && paid_for.insert(connection) {
                cx.allowance.spend(frame.len());
            }
            if paid_for.contains(&connection) {
                links.share(link, frame);
                repeat_orders(cx, link, is_flushing, links);
            }
            !paid_for.contains(&connection)
        });
    }
}

/// Repeats the leader's current orders on a link. A worker cannot act on them until it has the
/// view.
fn repeat_orders(cx: &Context, link: Link, is_flushing: bool, links: &mut Links) {
    links.send(link, &cx.highest_message());
    if is_flushing {
        links.send(link, &CoordinatorToNode::Flush(cx.view.frontier.worldline));
    }
}

/// A frame that begins a feed, encoded once for everyone who joins at one revision.
#[derive(Default)]
struct Encoded {
    of: Option<(Revision, WorldLine)>,
    frame: Bytes,
}

impl Encoded {
    fn get(&mut self, view: &View, message: impl FnOnce() -> CoordinatorToNode) -> &Bytes {
        let of = (view.revision, view.frontier.fenced);
        if self.of.replace(of) != Some(of) {
            self.frame = message().to_frame();
        }
        &self.frame
    }
}
