//! Finds out whether large packets get to one process and back.
//!
//! It has a link of its own, since a packet that never arrives holds up all that follow it.

use std::net::SocketAddr;

use tidemark_proto::{Link, Links, Probe};

// These count only signs of life that were answered, so a pause at either end loses no probe.
const SIGNS_PER_PROBE: u32 = 12;
/// After so many, a probe is sent again on a new link. After twice as many it counts as lost.
const SIGNS_FOR_A_PROBE: u32 = 4;

#[derive(Default)]
pub struct PathProbe {
    link: Option<Link>,
    is_owed: bool,
}

impl PathProbe {
    /// Does nothing while an earlier probe may still be answered.
    pub fn send(&mut self, to: SocketAddr, links: &mut Links) {
        let open = self.link.filter(|&link| links.is_open(link));
        if open.is_none() || !self.is_owed {
            let link = open.unwrap_or_else(|| links.connect(to));
            links.send(link, &Probe::default());
            (self.link, self.is_owed) = (Some(link), true);
        }
    }

    pub fn is_owed(&self) -> bool {
        self.is_owed
    }

    /// Returns whether the answer is to this probe.
    pub fn handle_answer(&mut self, link: Link) -> bool {
        let is_own = self.link == Some(link);
        self.is_owed &= !is_own;
        is_own
    }

    /// The next probe then takes a new link.
    pub fn close(&mut self, links: &mut Links) {
        self.link.take().into_iter().for_each(|link| links.close(link));
    }
}

/// Probes one path every few leases, for as long as small messages pass it.
#[derive(Default)]
pub(crate) struct PeriodicProbe {
    probe: PathProbe,
    /// Whether an echo has come since the last sign.
    has_echo: bool,
    /// How many signs have been answered since the probe was first sent.
    answered_signs: u32,
}

impl PeriodicProbe {
    pub fn note_echo(&mut self) {
        self.has_echo = true;
    }

    /// Returns whether the answer is to this probe.
    pub fn handle_answer(&mut self, link: Link) -> bool {
        self.probe.handle_answer(link)
    }

    /// Call it with each sign. Returns whether the path passes echoes, and has lost the probe.
    pub fn review(&mut self, to: SocketAddr, links: &mut Links) -> bool {
        if !std::mem::take(&mut self.has_echo) {
            return false;
        }
        self.answered_signs += 1;
        if self.probe.is_owed() {
            if self.answered_signs >= SIGNS_FOR_A_PROBE && self.answered_signs.is_power_of_two() {
                self.probe.close(links);
            }
            self.probe.send(to, links);
        } else if self.answered_signs >= SIGNS_PER_PROBE {
            self.answered_signs = 0;
            self.probe.send(to, links);
        }
        self.probe.is_owed() && self.answered_signs >= 2 * SIGNS_FOR_A_PROBE
    }

    /// Forgets the probe that is out. The next is sent as soon as a sign is answered.
    pub fn reset(&mut self, links: &mut Links) {
        self.probe.close(links);
        *self = PeriodicProbe { answered_signs: SIGNS_PER_PROBE, ..PeriodicProbe::default() };
    }
}
