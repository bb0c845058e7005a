//! Probes one path with large packets every few leases, for as long as small messages pass it.

use std::net::SocketAddr;

use tidemark_proto::{Link, Links, PathProbe};

// These count only signs of life that were answered, so a pause at either end loses no probe.
const SIGNS_PER_PROBE: u32 = 12;
/// After so many, a probe is sent again on a new link. After twice as many it counts as lost.
const SIGNS_FOR_A_PROBE: u32 = 4;
/// A busy process may echo while it is slow to take new links, and more links would make that worse.
const SIGNS_UNTIL_DOUBT: u32 = 32;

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

    /// Whether it has been lost for so long that the paths around the relays should be probed.
    pub fn is_long_lost(&self) -> bool {
        self.probe.is_owed() && self.answered_signs >= SIGNS_UNTIL_DOUBT
    }

    /// Forgets the probe that is out. The next is sent as soon as a sign is answered.
    pub fn reset(&mut self, links: &mut Links) {
        self.probe.close(links);
        *self = PeriodicProbe { answered_signs: SIGNS_PER_PROBE, ..PeriodicProbe::default() };
    }
}
