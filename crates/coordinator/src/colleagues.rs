//! A coordinator's links to the others. A standby passes on workers' detours by them. It does not
//! know which of the others leads, so it tells them all.
//!
//! A node's config may lack a coordinator that was added later, or whose name did not resolve. So
//! each introduces itself to those that it knows, and they tell whoever is connected to them. Where
//! neither of two knows the other, the leader's address in the store serves as its introduction.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::{ClusterId, Time};
use tidemark_proto::{CoordinatorToCoordinator, CoordinatorToNode, Link, Links, Message};

const REDIAL_EVERY: Duration = Duration::from_millis(100);
const INTRODUCE_EVERY: Duration = Duration::from_secs(1);
/// Nobody is told of a coordinator that has not introduced itself for this long.
const FORGET_AFTER: Duration = Duration::from_secs(10);

struct Colleague {
    address: SocketAddr,
    /// Made when it is first needed.
    link: Option<Link>,
    dial_at: Time,
}

impl Colleague {
    fn new(&address: &SocketAddr) -> Colleague {
        Colleague { address, link: None, dial_at: Time::default() }
    }
}

#[derive(Default)]
pub(super) struct Colleagues {
    all: Vec<Colleague>,
    introduce_at: Time,
    /// When each last introduced itself.
    introduced: BTreeMap<SocketAddr, Time>,
    /// The links of workers, heartbeats and relays, which are told of those.
    listeners: BTreeSet<Link>,
}

impl Colleagues {
    pub fn new(addresses: &[SocketAddr]) -> Colleagues {
        Colleagues { all: addresses.iter().map(Colleague::new).collect(), ..Colleagues::default() }
    }

    pub fn add(&mut self, address: SocketAddr) {
        if self.all.iter().all(|colleague| colleague.address != address) {
            self.all.push(Colleague::new(&address));
        }
    }

    pub fn introduce(&mut self, now: Time, word: &CoordinatorToCoordinator, links: &mut Links) {
        if now >= self.introduce_at {
            self.introduce_at = now + INTRODUCE_EVERY;
            self.introduced.retain(|_, at| now - *at < FORGET_AFTER);
            self.tell(now, word, links);
        }
    }

    pub fn handle_introduction(
        &mut self,
        now: Time,
        cluster: ClusterId,
        address: SocketAddr,
        links: &mut Links,
    ) {
        self.add(address);
        if self.introduced.insert(address, now).is_none() {
            let news = CoordinatorToNode::Coordinators(cluster, vec![address]);
            links.broadcast(self.listeners.iter().copied(), &news);
        }
    }

    pub fn introduced(&self) -> Vec<SocketAddr> {
        self.introduced.keys().copied().collect()
    }

    pub fn add_listener(&mut self, link: Link, cluster: Option<ClusterId>, links: &mut Links) {
        let is_due = self.listeners.insert(link) && !self.introduced.is_empty();
        if let Some(cluster) = cluster.filter(|_| is_due) {
            links.send(link, &CoordinatorToNode::Coordinators(cluster, self.introduced()));
        }
    }

    pub fn remove_listener(&mut self, link: Link) {
        self.listeners.remove(&link);
    }

    pub fn tell(&mut self, now: Time, message: &impl Message, links: &mut Links) {
        for colleague in &mut self.all {
            colleague.link.take_if(|link| !links.is_open(*link));
            if colleague.link.is_none() && now >= colleague.dial_at {
                colleague.link = Some(links.connect(colleague.address));
                colleague.dial_at = now + REDIAL_EVERY;
            }
        }
        links.broadcast(self.all.iter().filter_map(|colleague| colleague.link), message);
    }
}
