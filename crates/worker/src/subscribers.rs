//! Passing the coordinator's feed on to clients, and confirming that it is up to date.
//!
//! The key that gateways sign tokens with is in the view, and goes no further than peers.
//!
//! A client refuses any history that lacks a view which it has had. A lone node may be running on a wrong
//! disk, and what it announces there goes with that disk. So its feed *opens* only once the leader has
//! accepted the disk. Nothing is served before that in any case.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::{Incarnation, NodeId, Time, long_turn};
use tidemark_proto::{
    Census, Feed, Figures, GatewayReport, Link, Links, Readings, RenewalRequest, Trust, View,
    WorkerToClient,
};

/// A question that has waited this many renewals is dropped. Its client has gone elsewhere by then.
const MAX_RENEWALS_WAITED: u64 = 100;
/// The work of passing one in a search.
const CONFIRM_WORK: usize = 10;
const KEEPALIVE_EVERY: Duration = Duration::from_millis(50);
/// A gateway's last report is repeated for this long, so that a new leader has it at once.
const GATEWAY_REPORT_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Subscribers {
    links: BTreeMap<Link, Trust>,
    is_open: bool,
    /// What they have measured, until the coordinator is next told.
    pub readings: Readings,
    /// The processes that they could not reach, likewise.
    pub unreachable: BTreeSet<(NodeId, Incarnation)>,
    pub tunnelled: BTreeSet<(NodeId, Incarnation)>,
    /// With when each came.
    gateways: BTreeMap<NodeId, (GatewayReport, Time)>,
    /// The newest `Confirm` of each link, by the renewal whose grant will answer it.
    confirms: BTreeMap<(u64, Link), u64>,
    keepalive_at: Time,
    /// The worker's share of the last census, and when that came.
    pub own_figures: Option<(Time, Figures)>,
    /// The last to say that a session waits. Each wake-up delays the next, so it is fed first.
    waiter: Option<Link>,
}

impl Subscribers {
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn open(&mut self, view: Option<&View>, links: &mut Links) {
        if !std::mem::replace(&mut self.is_open, true) {
            view.into_iter().for_each(|view| self.send_whole(view, links));
        }
    }

    /// Without a view yet, the subscriber's feed starts when the worker's own does.
    pub fn add(&mut self, link: Link, trust: Trust, view: Option<&View>, links: &mut Links) {
        // A few bytes must not be able to ask for a whole view again and again.
        if self.links.insert(link, trust).is_none()
            && self.is_open
            && let Some(view) = view
        {
            links.send(link, &whole(view, trust));
        }
    }

    pub fn remove(&mut self, link: Link) {
        if self.links.remove(&link).is_some() {
            self.waiter.take_if(|waiter| *waiter == link);
            long_turn::expect(self.confirms.len() * CONFIRM_WORK);
            self.confirms.retain(|&(_, asker), _| asker != link);
        }
    }

    /// Returns whether the leader should hear of it soon.
    pub fn note_gateway(&mut self, now: Time, report: GatewayReport) -> bool {
        self.gateways.insert(report.node, (report, now)).is_none_or(|(last, _)| last != report)
    }

    pub fn poll_gateways(&mut self, now: Time) -> Vec<(GatewayReport, Duration)> {
        let reports = self.gateways.values().map(|&(report, at)| (report, now - at)).collect();
        self.gateways.retain(|_, (_, at)| now - *at < GATEWAY_REPORT_LASTS);
        reports
    }

    pub fn handle_census(&mut self, now: Time, census: Census, links: &mut Links) {
        self.own_figures = Some((now, census.worker));
        if self.is_open {
            links.broadcast(self.links_with(Trust::Peer), &WorkerToClient::Figures(census.cluster));
        }
    }

    fn links_with(&self, trust: Trust) -> impl Iterator<Item = Link> {
        self.links.iter().filter(move |(_, theirs)| **theirs == trust).map(|(&link, _)| link)
    }

    pub fn note_waiter(&mut self, link: Link) {
        if self.links.contains_key(&link) {
            self.waiter = Some(link);
        }
    }

    pub fn relay(&self, feed: Feed, links: &mut Links) {
        if !self.is_open {
            return;
        }
        let Feed::Whole(view) = feed else {
            let others = self.links.keys().copied().filter(|&link| Some(link) != self.waiter);
            return links
                .broadcast(self.waiter.into_iter().chain(others), &WorkerToClient::Feed(feed));
        };
        self.send_whole(&view, links);
    }

    fn send_whole(&self, view: &View, links: &mut Links) {
        for trust in [Trust::Peer, Trust::Client] {
            links.broadcast(self.links_with(trust), &whole(view, trust));
        }
    }

    /// `renewal` must not have been sent yet.
    pub fn await_grant(&mut self, link: Link, number: u64, renewal: u64) {
        if self.links.contains_key(&link) {
            self.confirms.insert((renewal, link), number);
        }
        while let Some(oldest) = self.confirms.first_entry()
            && oldest.key().0 + MAX_RENEWALS_WAITED < renewal
        {
            oldest.remove();
        }
    }

    pub fn handle_grant(&mut self, now: Time, renewal: RenewalRequest, links: &mut Links) {
        if !self.is_open {
            return;
        }
        while let Some(oldest) = self.confirms.first_entry()
            && oldest.key().0 <= renewal.number
        {
            let ((_, link), number) = oldest.remove_entry();
            links.send(link, &WorkerToClient::Confirmed(number));
        }
        if now >= self.keepalive_at {
            self.keepalive_at = now + KEEPALIVE_EVERY;
            links.broadcast(self.links.keys().copied(), &WorkerToClient::Confirmed(0));
        }
    }
}

fn whole(view: &View, trust: Trust) -> WorkerToClient {
    let token_key = match trust {
        Trust::Peer => view.token_key.clone(),
        Trust::Client => view.token_key.for_clients(),
    };
    WorkerToClient::Feed(Feed::Whole(Box::new(View { token_key, ..view.clone() })))
}
