//! Reading trunks, and forwarding their [channels](tidemark_proto::channels) to other workers.
//!
//! A request may wait in a forwarder through a pause or a cut. That is harmless, since it says when it is
//! [too late](tidemark_proto::StartBy).

use tidemark_dpr::{Now, Time};
use tidemark_proto::Link;
use tidemark_proto::channels::{Arrival, Channels, Role, ToForward};

use crate::Worker;
use crate::context::Visitor;
use crate::requests::Batch;

pub(super) struct Trunks {
    pub channels: Channels,
}

impl Default for Trunks {
    fn default() -> Trunks {
        Trunks { channels: Channels::new(Role::Worker) }
    }
}

impl Worker {
    #[inline]
    pub(super) fn tick_trunks(&mut self, now: Now) {
        if self.trunks.channels.next_deadline().is_some_and(|due| due <= now.time) {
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
                Arrival::Forward(asked) => self.forward(asked),
                Arrival::Frames(..) | Arrival::Shared(..) => self.close(now.time, trunk),
            }
        }
        if !self.cx.links.is_open(trunk) {
            self.close(now.time, trunk);
        }
        self.close_broken_channels(now.time);
    }

    /// It calls no address but that of a process in the view.
    fn forward(&mut self, asked: ToForward) {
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
