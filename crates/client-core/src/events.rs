//! What arrives on a client's links: replies, changes to the view, published messages, and breaks.

use tidemark_dpr::cache::prefetch_bytes;
use tidemark_dpr::{Now, ShardId, Time};
use tidemark_proto::{
    ClientToWorker, Encoded, Event, Frame, FrameError, Frames, Link, WorkerToClient,
};

use super::lane::{Lane, ShardOwner};
use super::subscription::News;
use super::table::Until;
use super::{Core, LOOKAHEAD};

impl<T> Core<T> {
    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.latest = now.time;
        match event {
            Event::Received(link, bytes) => self.handle_received(now, link, &bytes),
            Event::Closed(link) => self.lose(now.time, link),
            Event::Accepted(link, _) => self.links.close(link),
        }
    }

    /// [`Event::Received`], for a driver that only lends the bytes.
    pub fn handle_received(&mut self, now: Now, link: Link, bytes: &[u8]) {
        self.latest = now.time;
        let handled = if self.subscription.is_on(link) {
            self.handle_feed(now.time, bytes)
        } else if self.listener.is_on(link) {
            self.handle_messages(now.time, link, bytes)
        } else {
            self.handle_replies(now.time, link, bytes)
        };
        if let Err(why) = handled {
            if self.refusal.as_ref() != Some(&why) {
                tracing::warn!("leaving a worker: {why}");
            }
            self.refusal = Some(why);
            self.lose(now.time, link);
        }
    }

    fn handle_replies(&mut self, now: Time, link: Link, bytes: &[u8]) -> Result<(), String> {
        let Some(peer) = self.peers.at(link) else { return Ok(()) };
        let (mut unread, mut ahead, mut replies) = (Frames(bytes), Frames(bytes), 0);
        (0..LOOKAHEAD).for_each(|_| self.prefetch_next(&mut ahead));
        while !unread.0.is_empty() {
            let from = unread.0;
            if let Some(reply) = unread.next_reply() {
                self.prefetch_next(&mut ahead);
                let body_onward = &from[from.len() - unread.0.len() - reply.body.len()..];
                self.handle_reply(now, link, reply, body_onward);
                replies += 1;
            } else if let Some(frame) = unread.next()
                && let Frame::Message(message) = frame.map_err(|error| error.to_string())?
            {
                match decode(message)? {
                    WorkerToClient::Wake(waiter) => self.handle_wake(link, waiter),
                    WorkerToClient::ChainClosed(closed) => self.handle_chain_closed(now, closed),
                    other => check_not_refused(other)?,
                }
            }
        }
        self.links.note_replies(link, replies);
        self.peers.answered(peer);
        Ok(())
    }

    /// In a backlog, entries leave the cache before their replies come. Without looking ahead,
    /// falling behind would make each reply dearer, and the client would never catch up.
    #[inline(always)]
    fn prefetch_next(&self, ahead: &mut Frames) {
        let Some(reply) = ahead.next_reply() else { return };
        // Another core may have written these bytes, and each frame leads to the next.
        prefetch_bytes(reply.body.as_ptr().wrapping_add(512), 128);
        let lane = self.lanes.get(reply.shard.index());
        if let Some(key) = lane.and_then(|lane| lane.holder(reply.slot)) {
            self.table.prefetch(key);
        }
    }

    fn handle_messages(&mut self, now: Time, link: Link, bytes: &[u8]) -> Result<(), String> {
        for frame in Frames(bytes) {
            if let Frame::Message(message) = frame.map_err(|error| error.to_string())? {
                match decode(message)? {
                    refusal @ WorkerToClient::Refused(_) => check_not_refused(refusal)?,
                    message => self.listener.handle(now, link, message, &mut self.links),
                }
            }
        }
        Ok(())
    }

    fn handle_feed(&mut self, now: Time, bytes: &[u8]) -> Result<(), String> {
        for frame in Frames(bytes) {
            let Frame::Message(message) = frame.map_err(|error| error.to_string())? else {
                continue;
            };
            match decode(message)? {
                WorkerToClient::Feed(feed) => {
                    let news = self.subscription.follow(feed)?;
                    self.handle_news(now, news);
                }
                WorkerToClient::Confirmed(number) => {
                    // The worker has just heard from a coordinator, so it can pass these on.
                    if let Some(readings) = self.meter.poll_report(now) {
                        self.subscription
                            .send(&ClientToWorker::Readings(readings), &mut self.links);
                    }
                    if self.subscription.confirm(now, number) {
                        let answered = self.parked.take_from(Until::Confirmed(0), |until| {
                            until <= Until::Confirmed(number)
                        });
                        answered.into_iter().for_each(|key| self.advance(now, key));
                    }
                }
                other => check_not_refused(other).inspect_err(|why| {
                    if why.ends_with(WorkerToClient::OF_ANOTHER_CLUSTER) {
                        self.subscription.note_foreign();
                    }
                })?,
            }
        }
        Ok(())
    }

    fn handle_news(&mut self, now: Time, news: News) {
        self.meter.follow(now, &self.subscription.view.as_ref().expect("news is of it").frontier);
        if news.has_layout || news.has_worldline {
            self.reroute(now, news.has_worldline);
            self.listener.note_new_layout();
        }
        self.probe_refused_lanes(now);
        let cut = &self.subscription.view.as_ref().expect("news is of a view").frontier.cut;
        let woken = self.parked.take_from(Until::Decided, |until| match until {
            Until::Decided => news.has_worldline || news.has_fence,
            Until::Committed(shard, version) => news.has_worldline || cut.covers(shard, version),
            Until::Confirmed(_) | Until::Woken(_) | Until::Closed(..) => false,
            Until::Turn(_) => news.has_worldline,
        });
        woken.into_iter().for_each(|key| self.advance(now, key));
    }

    /// Retries the paused lanes at once after a commit, since a commit makes room in a shard. If a
    /// lane waited out its pause, other clients would take that room every time.
    fn probe_refused_lanes(&mut self, now: Time) {
        let paused = self.pauses.iter().map(|&(_, shard)| shard);
        let refused: Vec<_> = paused.filter(|it| self.lanes[it.index()].was_refused()).collect();
        for shard in refused {
            self.lanes[shard.index()].note_commit();
            self.end_pause(shard);
            self.pump(now, shard);
        }
    }

    /// Points every lane at its shard's worker, and ends every pause.
    fn reroute(&mut self, now: Time, is_new_worldline: bool) {
        let view = self.subscription.view.as_ref().expect("routes come from a view");
        self.peers.join(view.cluster);
        self.max_exposure = view.settings.max_loss * 9 / 10;
        let mut route_of = |shard: ShardId| {
            let peer = self.peers.meet(view.layout.route(shard)?);
            Some(ShardOwner { epoch: view.layout.shards[shard.index()].epoch, peer })
        };
        let shards = ShardId::all(view.layout.shards.len());
        let routes: Vec<_> = shards.map(|shard| (shard, route_of(shard))).collect();
        let peers = routes.iter().filter_map(|(_, route)| route.map(|route| route.peer));
        self.peers.keep_only(&peers.collect(), &mut self.links);
        self.lanes.resize_with(routes.len(), Lane::default);
        self.pauses.clear();
        for (shard, route) in routes {
            let lane = &mut self.lanes[shard.index()];
            lane.reopen();
            if std::mem::replace(&mut lane.route, route) != route || is_new_worldline {
                self.recall(shard);
                self.wake_all(shard);
            }
            if is_new_worldline {
                self.reconsider(now, shard);
            }
            self.pump(now, shard);
        }
    }

    pub(super) fn lose(&mut self, now: Time, link: Link) {
        if self.subscription.is_on(link) {
            return self.subscription.abandon(now, &mut self.links);
        }
        if self.listener.is_on(link) {
            return self.listener.lose(now, link, &mut self.links);
        }
        let Some(peer) = self.peers.at(link) else { return };
        let until = now + self.peers.disconnect(peer, &mut self.links);
        for shard in ShardId::all(self.lanes.len()) {
            if self.lanes[shard.index()].route.is_some_and(|route| route.peer == peer) {
                self.recall(shard);
                self.pause(shard, until);
                self.wake_all(shard);
            }
        }
    }
}

fn decode(message: Encoded) -> Result<WorkerToClient, String> {
    message.decode().ok_or_else(|| FrameError::Malformed.to_string())
}

fn check_not_refused(message: WorkerToClient) -> Result<(), String> {
    match message {
        WorkerToClient::Refused(why) => Err(format!("it refused this client: {why}")),
        _ => Ok(()),
    }
}
