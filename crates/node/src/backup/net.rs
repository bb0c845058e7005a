//! A backup's links, and its copy of the view, which any one worker feeds.
//!
//! A worker that is cut off goes on giving its last view, and the data of shards that it has lost. So
//! a view is believed only once the coordinator has confirmed it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tidemark_client::Lineage;
use tidemark_dpr::{ClientId, ClusterId, NodeId, ShardId};
use tidemark_proto::{
    BackupAsk, BackupPart, ClientToWorker, Event, Feed, Frames, Link, Links, Trust,
    TrustedToWorker, View, WorkerToClient,
};
use tidemark_runtime::Hub;

use super::BackupError::{self, Interrupted};
use crate::Cluster;

/// How long an attempt may go without a step forward.
pub(super) const TIMEOUT: Duration = Duration::from_secs(20);
pub(super) const IDLE_WAIT: Duration = Duration::from_millis(100);
pub(super) const UNCONFIRMED: &str =
    "the workers that can be reached do not hear from the coordinator";
/// How long a worker may go without confirming the view before the next is asked.
const SEED_TIMEOUT: Duration = Duration::from_secs(2);

/// What comes on the links to shards' owners.
pub(super) enum Arrival {
    Part(ShardId, BackupPart),
    Refused(String),
    Closed,
}

pub(super) struct Net {
    hub: Hub,
    links: Links,
    seeds: Vec<SocketAddr>,
    /// The only cluster that it may back up, if that is known before it has a view.
    expected: Option<ClusterId>,
    tried: usize,
    view: Option<View>,
    /// The link that the view comes by, and whether a whole one has.
    feed: Option<(Link, bool)>,
    switch_at: Instant,
    /// Why the last feed was left.
    trouble: String,
    /// The numbers of the last confirmation asked for, and of the last given.
    asked: u64,
    confirmed: u64,
}

impl Net {
    /// Returns once it has a confirmed view in which every shard serves that is not `left_out`.
    pub fn subscribe(cluster: &Cluster, left_out: &[ShardId]) -> Result<Net, BackupError> {
        let began = Instant::now();
        let mut net = Net {
            hub: Hub::new(None, &cluster.security(), Trust::Peer)?,
            links: Links::default(),
            seeds: cluster.seeds(NodeId(0)),
            expected: cluster.roll.cluster,
            tried: 0,
            view: None,
            feed: None,
            switch_at: began,
            trouble: UNCONFIRMED.to_owned(),
            asked: 1,
            confirmed: 0,
        };
        if net.seeds.is_empty() {
            return Err(BackupError::NotServing("no worker's address resolves".to_owned()));
        }
        let out = |view: &View| {
            let wanted = ShardId::all(view.settings.shards).filter(|it| !left_out.contains(it));
            wanted.filter(|&shard| view.layout.route(shard).is_none()).collect::<Vec<_>>()
        };
        while !(net.is_confirmed() && out(net.view()).is_empty()) {
            if began.elapsed() > TIMEOUT {
                return Err(match net.is_confirmed() {
                    true => BackupError::out_of_service(out(net.view()), left_out),
                    false => BackupError::NotServing(net.trouble),
                });
            }
            net.turn(IDLE_WAIT)?;
        }
        Ok(net)
    }

    pub fn view(&self) -> &View {
        self.view.as_ref().expect("a view has been confirmed")
    }

    /// Once it [is confirmed](Self::is_confirmed), the view has all that was committed before this.
    pub fn ask_to_confirm(&mut self) {
        self.asked += 1;
        if let Some((link, _)) = self.feed {
            self.links.send(link, &ClientToWorker::Confirm(self.asked));
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed >= self.asked
    }

    pub fn connect(&mut self, to: SocketAddr) -> Link {
        let link = self.links.connect(to);
        let cluster = self.view.as_ref().map(|it| it.cluster).or(self.expected);
        self.links.send(link, &ClientToWorker::Hello { client: ClientId(rand::random()), cluster });
        link
    }

    pub fn close(&mut self, link: Link) {
        self.links.close(link);
    }

    pub fn ask(&mut self, link: Link, ask: BackupAsk) {
        self.links.send(link, &TrustedToWorker::BackupAsk(ask));
    }

    /// Sends, waits, follows the feed, and returns what else has arrived.
    pub fn turn(&mut self, timeout: Duration) -> Result<Vec<(Link, Arrival)>, BackupError> {
        if Instant::now() >= self.switch_at {
            self.switch_feed();
        }
        let (mut events, mut arrivals) = (Vec::new(), Vec::new());
        self.hub.flush(&mut self.links);
        self.hub.poll(&mut self.links, Some(timeout), &mut events)?;
        for event in events {
            match event {
                Event::Accepted(..) => {}
                Event::Closed(link) if self.is_feed(link) => {
                    let why = self.hub.last_failure().unwrap_or("a worker hung up");
                    self.leave_feed(why.to_owned());
                }
                Event::Closed(link) => arrivals.push((link, Arrival::Closed)),
                Event::Received(link, bytes) => {
                    for frame in Frames(&bytes) {
                        let Some(message) = frame.ok().and_then(|it| it.message()) else {
                            return Err(Interrupted("a worker sent a malformed frame".to_owned()));
                        };
                        match message {
                            message if self.is_feed(link) => self.follow(link, message)?,
                            WorkerToClient::Refused(why) => {
                                arrivals.push((link, Arrival::Refused(why)))
                            }
                            WorkerToClient::BackupPart(shard, part) => {
                                arrivals.push((link, Arrival::Part(shard, part)));
                            }
                            _ => {}
                        }
                    }
                }
            }
        }
        Ok(arrivals)
    }

    fn is_feed(&self, link: Link) -> bool {
        self.feed.is_some_and(|(feed, _)| feed == link)
    }

    fn leave_feed(&mut self, why: String) {
        self.feed.take().into_iter().for_each(|(link, _)| self.links.close(link));
        (self.trouble, self.switch_at) = (why, Instant::now() + IDLE_WAIT);
    }

    fn switch_feed(&mut self) {
        if self.feed.is_some() {
            self.leave_feed(UNCONFIRMED.to_owned());
        }
        // Another cluster may have a seed's address, and an unconfirmed view may be that one's.
        self.view.take_if(|_| self.confirmed == 0);
        let link = self.connect(self.seeds[self.tried % self.seeds.len()]);
        self.links.send(link, &ClientToWorker::Subscribe);
        self.links.send(link, &ClientToWorker::Confirm(self.asked));
        (self.feed, self.tried) = (Some((link, false)), self.tried + 1);
        self.switch_at = Instant::now() + SEED_TIMEOUT;
    }

    fn follow(&mut self, link: Link, message: WorkerToClient) -> Result<(), BackupError> {
        let has_whole = self.feed == Some((link, true));
        match (message, &mut self.view) {
            (WorkerToClient::Feed(Feed::Whole(whole)), _)
                if self.expected.is_some_and(|it| it != whole.cluster) =>
            {
                self.leave_feed(BackupError::OtherCluster.to_string());
            }
            (WorkerToClient::Feed(Feed::Whole(whole)), Some(view))
                if !Lineage::of(view).has(&whole)
                    || whole.is_later_than(view) != (whole.revision > view.revision) =>
            {
                return Err(Interrupted("the cluster has gone back to an old copy".to_owned()));
            }
            // If this cluster is a snapshot's copy, that worker may be the original's.
            (WorkerToClient::Feed(Feed::Whole(whole)), Some(view))
                if whole.point().era != view.point().era && !whole.is_later_than(view) =>
            {
                self.leave_feed(UNCONFIRMED.to_owned());
            }
            (WorkerToClient::Feed(Feed::Whole(whole)), view) => {
                view.get_or_insert_with(|| (*whole).clone()).follow(&Feed::Whole(whole));
                self.feed = Some((link, true));
            }
            (WorkerToClient::Feed(step), Some(view)) if has_whole => view.follow(&step),
            (WorkerToClient::Confirmed(number), _) if has_whole => {
                self.confirmed = self.confirmed.max(number);
                self.switch_at = Instant::now() + SEED_TIMEOUT;
            }
            (WorkerToClient::Refused(why), _) => self.leave_feed(why),
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{ClusterId, Frontier};
    use tidemark_proto::{EraId, Eras, Layout, Revision, Settings, TokenKey};
    use tidemark_runtime::Security;

    use super::*;

    /// Of a cluster that has committed nothing, in its first era or its second.
    fn view(is_second_era: bool, revision: u64) -> View {
        let (second, frontier, mut eras) =
            (Duration::from_secs(1), Frontier::new(1), Eras::default());
        if is_second_era {
            eras.begin(EraId(1), &frontier);
        }
        View {
            revision: Revision(revision),
            cluster: ClusterId(1),
            token_key: TokenKey([1; 32]),
            settings: Settings {
                shards: 1,
                copies: 1,
                max_loss: second,
                session_ttl: second,
                lease: second,
            },
            layout: Layout { founders: 1, nodes: Default::default(), shards: Vec::new() },
            frontier,
            restore: None,
            restored: None,
            masters: Default::default(),
            in_one_zone: Default::default(),
            archives: Vec::new(),
            streams: Default::default(),
            zones: Default::default(),
            eras,
            uptime: Default::default(),
        }
    }

    /// Whether a worker that offers `theirs` goes on to confirm the view.
    fn is_believed(ours: View, theirs: View) -> Result<bool, BackupError> {
        let mut net = Net {
            hub: Hub::new(None, &Security::default(), Trust::Peer)?,
            links: Links::default(),
            seeds: vec![([127, 0, 0, 1], 1).into()],
            expected: None,
            tried: 0,
            view: Some(ours),
            feed: None,
            switch_at: Instant::now(),
            trouble: String::new(),
            asked: 2,
            confirmed: 1,
        };
        net.switch_feed();
        let (link, _) = net.feed.unwrap();
        net.follow(link, WorkerToClient::Feed(Feed::Whole(theirs.into())))?;
        net.follow(link, WorkerToClient::Confirmed(2))?;
        Ok(net.is_confirmed())
    }

    #[test]
    fn a_backup_stops_if_eras_and_revisions_disagree_about_which_view_is_later() {
        assert!(is_believed(view(false, 5), view(true, 9)).unwrap());
        assert!(matches!(is_believed(view(false, 9), view(true, 5)), Err(Interrupted(_))));
        assert!(matches!(is_believed(view(true, 5), view(false, 9)), Err(Interrupted(_))));
    }

    #[test]
    fn a_backup_believes_a_worker_that_is_behind_only_within_one_era() {
        assert!(is_believed(view(true, 9), view(true, 5)).unwrap());
        assert!(!is_believed(view(true, 9), view(false, 5)).unwrap());
    }
}
