//! Reading trunks, and forwarding their [channels](tidemark_proto::channels) to other workers.
//!
//! A worker forwards only while its lease lasts. What has waited in it through a pause or a cut may be a
//! write that its client has since given up, and followed with others. So when it finds that its lease has
//! ended, it closes every trunk that has forwarded, unread and unsent. Nor does it forward for a trunk that
//! it accepted before then, since the request to do so may have waited too.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Now, Time};
use tidemark_proto::Link;
use tidemark_proto::channels::{Arrival, Channels, Role, ToForward};

use crate::Worker;
use crate::context::Visitor;
use crate::requests::Batch;

pub(super) struct Trunks {
    pub channels: Channels,
    /// The latest turn that began without a lease.
    lapsed_at: Time,
}

impl Default for Trunks {
    fn default() -> Trunks {
        Trunks { channels: Channels::new(Role::Worker), lapsed_at: Time(0) }
    }
}

impl Worker {
    /// Call it before a turn's events, since a grant among them would hide the lapse, and before a round.
    #[inline]
    pub(super) fn stop_forwarding_without_lease(&mut self, now: Now) {
        if !self.cx.uplink.has_lease(now) && !planted("forward without a lease") {
            self.trunks.lapsed_at = now.time;
            for trunk in self.trunks.channels.forwarding() {
                reached("channels: a forwarder's lease ends");
                self.close(now.time, trunk);
            }
        }
    }

    #[inline]
    pub(super) fn tick_trunks(&mut self, now: Now) {
        if self.trunks.channels.next_deadline().is_some_and(|due| due <= now.time) {
            self.stop_forwarding_without_lease(now);
            self.close_broken_channels(now.time);
            self.publish_tail();
            self.trunks.channels.space_packets(self.cx.grants.packet_gap());
            self.trunks.channels.tick(now.time, &mut self.cx.links);
        }
    }

    #[inline]
    pub(super) fn read_link<'a>(
        &mut self,
        now: Now,
        link: Link,
        bytes: &'a [u8],
        batch: &mut Batch<'a>,
    ) {
        let trust = self.cx.visitor(link).map(|it| it.trust);
        match self.trunks.channels.claims(link, bytes, &mut self.cx.links, || trust) {
            true => self.read_trunk(now, link, bytes, batch),
            false => self.handle_frames(now, link, bytes, batch),
        }
        self.hop_advice.end_packet();
    }

    fn read_trunk<'a>(
        &mut self,
        now: Now,
        trunk: Link,
        mut unread: &'a [u8],
        batch: &mut Batch<'a>,
    ) {
        while self.cx.links.is_open(trunk)
            && let Some(arrival) = self.trunks.channels.read(trunk, &mut unread, &mut self.cx.links)
        {
            match arrival {
                Arrival::Frames(link, frames) if link != trunk => {
                    self.handle_frames(now, link, frames, batch);
                }
                Arrival::Opened { link, trust } => {
                    self.cx.set_visitor(link, Visitor::new(trust));
                }
                Arrival::Forward(asked) => self.forward(now.time, trunk, asked),
                Arrival::Frames(..) | Arrival::Shared(..) => self.close(now.time, trunk),
            }
        }
        if !self.cx.links.is_open(trunk) {
            self.close(now.time, trunk);
        }
        self.close_broken_channels(now.time);
    }

    /// It calls no address but that of a process in the view.
    fn forward(&mut self, now: Time, trunk: Link, asked: ToForward) {
        if self.cx.visitor(trunk).is_none_or(|it| it.accepted_at <= self.trunks.lapsed_at) {
            return self.close(now, trunk);
        }
        let mut members = self.cx.view.iter().flat_map(|view| view.layout.members());
        let to = members.find(|(_, it)| it.incarnation == asked.to).map(|(_, it)| it.address);
        self.trunks.channels.forward(asked, to, &mut self.cx.links);
    }

    #[inline]
    pub(super) fn close_broken_channels(&mut self, now: Time) {
        while let Some((link, _)) = self.trunks.channels.poll_broken(&mut self.cx.links) {
            self.forget(now, link);
        }
    }
}
