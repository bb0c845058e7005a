//! What workers send, and which sessions it lets go on.
//!
//! A link brings the feed of the view, published messages, or replies. One that brings a refusal or
//! a malformed frame is given up, as if it had closed.

use tidemark_dpr::cache::prefetch_bytes;
use tidemark_dpr::{Now, Part, Seq, Time};
use tidemark_proto::channels::Arrival;
use tidemark_proto::{
    ClientToWorker, Encoded, Event, Frame, FrameError, Frames, Link, Mirrored, WorkerToClient,
};

use super::late_answers::LateAnswers;
use super::subscription::News;
use super::table::Until;
use super::{Core, LOOKAHEAD};

impl<T> Core<T> {
    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.latest = now.time;
        match event {
            Event::Received(link, bytes) => self.handle_received(now, link, &bytes),
            Event::Closed(link) => {
                self.channels.end(link, &mut self.links);
                self.lose(now.time, link);
                self.lose_broken_channels(now.time);
            }
            Event::Accepted(link, _) => self.links.close(link),
        }
    }

    /// [`Event::Received`], for a driver that only lends the bytes.
    pub fn handle_received(&mut self, now: Now, link: Link, bytes: &[u8]) {
        self.latest = now.time;
        self.pacing.turn += 1;
        self.own_hops.end_packet();
        self.suspensions.watch(now, self.subscription.stamp, self.max_exposure);
        self.sightings.clock.watch(now);
        if !self.channels.claims(link, bytes, &mut self.links, || None) {
            return self.handle_frames(now, link, bytes);
        }
        let mut unread = bytes;
        while let Some(arrival) = self.channels.read(link, &mut unread, &mut self.links) {
            if let Arrival::Frames(channel, frames) = arrival {
                self.handle_frames(now, channel, frames);
            }
        }
        self.lose_broken_channels(now.time);
    }

    #[inline]
    fn handle_frames(&mut self, now: Now, link: Link, bytes: &[u8]) {
        let handled = if self.subscription.hears(now.time, link, &mut self.links) {
            self.handle_feed(now, bytes)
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
        let Some(peer) = self.peers.at(link) else {
            if !self.path_checks.as_mut().is_some_and(|checks| checks.handle_answer(link))
                && !self.peers.tunnels.handle_answer(link)
            {
                self.probes.handle_answer(link, &mut self.links);
            }
            return Ok(());
        };
        let (mut unread, mut ahead, mut replies) = (Frames(bytes), Frames(bytes), 0);
        let mut advice = None;
        (0..LOOKAHEAD).for_each(|_| self.prefetch_next(&mut ahead));
        while !unread.0.is_empty() {
            let from = unread.0;
            if let Some(reply) = unread.next_reply() {
                self.prefetch_next(&mut ahead);
                let body_onward = &from[from.len() - unread.0.len() - reply.body.len()..];
                if replies == 0 {
                    self.peers.clock(peer).note_replies(now, link);
                }
                self.handle_reply(now, link, reply, body_onward);
                replies += 1;
            } else if let Some(news) = Mirrored::take(&mut unread) {
                self.handle_mirrored(now, news);
            } else if let Some(frame) = unread.next()
                && let Frame::Message(message) = frame.map_err(|error| error.to_string())?
            {
                match decode(message)? {
                    WorkerToClient::ChainClosed(closed) => self.handle_chain_closed(now, closed),
                    WorkerToClient::Clock(reading) => {
                        self.peers.handle_clock(now, peer, reading, &mut self.links)
                    }
                    WorkerToClient::Hops(size) => advice = Some(size),
                    WorkerToClient::Grant(grant) => self.handle_grant(now, peer, link, grant),
                    WorkerToClient::Wake(waiter) => self.handle_wake(link, waiter),
                    WorkerToClient::ListingAge(number, age) => self.posted.note_age(number, age),
                    WorkerToClient::Clients(number, lines) if number > self.posted.list.0 => {
                        self.posted.list = (number, lines);
                    }
                    other => check_not_refused(other)?,
                }
            }
        }
        self.links.note_replies(link, replies);
        if let Some(Some(allowance)) = self.peers.allowance(peer) {
            allowance.note_replies(link, replies);
        }
        self.peers.answered(peer);
        self.own_hops.note_replies(replies, bytes.len());
        if self.peers.has_entry(peer) {
            self.meter.count_two_hop_replies(replies);
        }
        if let Some(size) = advice {
            self.peers.note_advice(peer, size);
            self.choose_way(now, peer);
        }
        Ok(())
    }

    /// In a backlog, entries leave the cache before their replies come. Without looking ahead,
    /// falling behind would make each reply dearer, and the client would never catch up.
    #[inline(always)]
    fn prefetch_next(&self, ahead: &mut Frames) {
        let reply = loop {
            match ahead.next_reply() {
                Some(reply) => break reply,
                None if Mirrored::take(ahead).is_some() => {}
                None => return,
            }
        };
        // Another core may have written these bytes, and each frame leads to the next.
        prefetch_bytes(reply.body.as_ptr().wrapping_add(512), 128);
        let lane = self.lanes.get(reply.shard.index());
        if let Some(key) = lane.and_then(|lane| lane.holder(reply.slot)) {
            self.table.prefetch(key);
        }
    }

    fn handle_feed(&mut self, clocks: Now, bytes: &[u8]) -> Result<(), String> {
        let now = clocks.time;
        for frame in Frames(bytes) {
            let Frame::Message(message) = frame.map_err(|error| error.to_string())? else {
                continue;
            };
            match decode(message)? {
                WorkerToClient::Feed(feed) => {
                    let news = self.subscription.follow(clocks, feed, &mut self.links)?;
                    self.handle_news(now, news);
                }
                WorkerToClient::Figures(figures) => self.figures = Some((now, figures)),
                WorkerToClient::Confirmed(number) => {
                    // The worker has just heard from a coordinator, so it can pass these on.
                    if let Some(readings) = self.meter.poll_report(now) {
                        self.subscription
                            .send(&ClientToWorker::Readings(readings), &mut self.links);
                    }
                    for (ended, lost) in self.meter.lost.drain(..) {
                        self.subscription.send(&ClientToWorker::Lost(ended, lost), &mut self.links);
                    }
                    if self.subscription.confirm(clocks, number, &mut self.links) {
                        let answered = self.parked.take_from(Until::Confirmed(0), |until| {
                            until <= Until::Confirmed(number)
                        });
                        answered.into_iter().for_each(|key| self.advance(now, key));
                    }
                }
                other => check_not_refused(other)?,
            }
        }
        Ok(())
    }

    fn handle_news(&mut self, now: Time, news: News) {
        let view = self.subscription.view.as_ref().expect("news is of it");
        self.meter.follow(now, &view.frontier, &self.mirrors.shards);
        let released = self.mirrors.follow(view, news.has_worldline || news.has_era);
        if news.has_worldline || news.has_era {
            self.late_answers = LateAnswers::default();
        }
        self.late_answers.sweep(now, &view.frontier);
        if news.has_layout || news.has_worldline {
            self.reroute(now, news.has_worldline);
            self.listener.note_new_layout();
            self.path_checks.iter_mut().for_each(|checks| checks.note_new_layout());
        }
        self.probe_refused_lanes(now);
        let cut = &self.subscription.view.as_ref().expect("news is of a view").frontier.cut;
        let woken = self.parked.take_from(Until::Decided, |until| match until {
            Until::Decided => news.has_worldline || news.has_fence || news.has_era,
            Until::Committed(shard, version) => {
                news.has_worldline
                    || news.has_era
                    || cut.reaches(shard, Seq { version, part: Part::ANY })
            }
            Until::Confirmed(_) | Until::Closed(..) | Until::Seen(_) => false,
            Until::Turn(..) => news.has_worldline,
        });
        woken.into_iter().chain(released).for_each(|key| self.advance(now, key));
    }
}

pub(super) fn decode(message: Encoded<'_>) -> Result<WorkerToClient, String> {
    message.decode().ok_or_else(|| FrameError::Malformed.to_string())
}

pub(super) fn check_not_refused(message: WorkerToClient) -> Result<(), String> {
    match message {
        WorkerToClient::Refused(why) => Err(format!("it refused this client: {why}")),
        _ => Ok(()),
    }
}
