//! A standby's links to the other coordinators, by which it passes on workers' detours. It does not
//! know which of them leads, so it tells them all.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_wire::{Link, Links, Message};

const REDIAL_EVERY: Duration = Duration::from_millis(100);

struct Colleague {
    address: SocketAddr,
    /// Made when it is first needed.
    link: Option<Link>,
    dial_at: Time,
}

pub(super) struct Colleagues(Vec<Colleague>);

impl Colleagues {
    pub fn new(addresses: &[SocketAddr]) -> Colleagues {
        let unlinked = |&address| Colleague { address, link: None, dial_at: Time::default() };
        Colleagues(addresses.iter().map(unlinked).collect())
    }

    pub fn tell(&mut self, now: Time, message: &Message, links: &mut Links) {
        for colleague in &mut self.0 {
            colleague.link.take_if(|link| !links.is_open(*link));
            if colleague.link.is_none() && now >= colleague.dial_at {
                colleague.link = Some(links.connect(colleague.address));
                colleague.dial_at = now + REDIAL_EVERY;
            }
        }
        links.broadcast(self.0.iter().filter_map(|colleague| colleague.link), message);
    }
}
