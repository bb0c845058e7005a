//! Finds out whether large packets get to one process and back.
//!
//! It has a link of its own, since a packet that never arrives holds up all that follow it.

use std::net::SocketAddr;

use tidemark_proto::{Link, Links, Probe};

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
