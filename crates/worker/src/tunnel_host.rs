//! Passes frames between two nodes that cannot reach each other, for their [tunnels](tidemark_proto::Tunnels).
//!
//! A tunnel lasts only while its host's lease does. What waited in it through a pause or a cut may be a
//! write that its client has since given up, and followed with others.

use std::collections::BTreeMap;

use tidemark_dpr::{Incarnation, Now, Time};
use tidemark_proto::{Link, Links};

use crate::context::{Context, Visitor};

#[derive(Default)]
pub(super) struct TunnelHost {
    /// Each half of a tunnel leads to the other.
    halves: BTreeMap<Link, Link>,
    /// The latest turn that began without a lease.
    lapsed_at: Time,
}

impl TunnelHost {
    /// Returns the links to close unread. Call it before a turn's events, since a grant among them
    /// would hide the lapse.
    #[inline]
    pub fn review_lease(&mut self, cx: &Context, now: Now) -> Vec<Link> {
        if cx.uplink.has_lease(now) {
            return Vec::new();
        }
        self.lapsed_at = now.time;
        self.halves.keys().copied().collect()
    }

    /// Fails if the link is older than the lease, or the view lacks that process. No other address is
    /// ever called.
    pub fn open(
        &mut self,
        cx: &mut Context,
        near: Link,
        visitor: Visitor,
        to: Incarnation,
    ) -> bool {
        if visitor.accepted_at <= self.lapsed_at {
            return false;
        }
        let mut members = cx.view.iter().flat_map(|view| view.layout.members());
        let Some((_, member)) = members.find(|(_, it)| it.incarnation == to) else { return false };
        let far = cx.links.connect(member.address);
        self.halves.extend([(near, far), (far, near)]);
        true
    }

    #[inline]
    pub fn other_half(&self, link: Link) -> Option<Link> {
        self.halves.get(&link).copied()
    }

    pub fn handle_closed(&mut self, link: Link, links: &mut Links) {
        if let Some(other) = self.halves.remove(&link) {
            self.halves.remove(&other);
            links.close(other);
        }
    }
}
