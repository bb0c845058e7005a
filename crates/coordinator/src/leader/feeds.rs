//! Sends the view to the workers that lack it: an outline when they join, and the whole if they ask.

use std::collections::BTreeSet;

use tidemark_proto::{CoordinatorToNode, Link, Links};

use super::context::Context;
use super::large_cluster::Greetings;

#[derive(Default)]
pub(super) struct Feeds {
    greetings: Greetings,
    /// Links that have asked for the whole view, and wait for the allowance.
    awaiting_view: BTreeSet<Link>,
}

impl Feeds {
    pub fn greet(&mut self, cx: &Context, link: Link, is_flushing: bool, links: &mut Links) {
        links.share(link, self.greetings.outline(&cx.announced));
        repeat_orders(cx, link, is_flushing, links);
    }

    pub fn handle_closed(&mut self, link: Link) {
        self.awaiting_view.remove(&link);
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

    pub fn send_views(&mut self, cx: &mut Context, is_flushing: bool, links: &mut Links) {
        if cx.allowance.is_spent() {
            return;
        }
        let mut paid_for = BTreeSet::new();
        for link in std::mem::take(&mut self.awaiting_view) {
            let (frame, connection) =
                (self.greetings.whole(&cx.announced), links.connection_of(link));
            if !cx.allowance.is_spent() && paid_for.insert(connection) {
                cx.allowance.spend(frame.len());
            }
            if paid_for.contains(&connection) {
                links.share(link, frame);
                repeat_orders(cx, link, is_flushing, links);
            } else {
                self.awaiting_view.insert(link);
            }
        }
    }
}

/// These mean nothing to a worker until it has the view.
fn repeat_orders(cx: &Context, link: Link, is_flushing: bool, links: &mut Links) {
    links.send(link, &CoordinatorToNode::Highest(cx.view.frontier.worldline, cx.highest));
    if is_flushing {
        links.send(link, &CoordinatorToNode::Flush(cx.view.frontier.worldline));
    }
}
