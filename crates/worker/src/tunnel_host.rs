//! Passes frames between two nodes that cannot reach each other, for their [tunnels](tidemark_proto::Tunnels).

use std::collections::BTreeMap;

use tidemark_dpr::Incarnation;
use tidemark_proto::{Link, Links};

use crate::context::Context;

#[derive(Default)]
pub(super) struct TunnelHost {
    /// Each half of a tunnel leads to the other.
    halves: BTreeMap<Link, Link>,
}

impl TunnelHost {
    /// Returns whether the view has that process. No other address is ever called.
    pub fn open(&mut self, cx: &mut Context, near: Link, to: Incarnation) -> bool {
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
