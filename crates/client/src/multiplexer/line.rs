//! A thread's end of the switchboard.

use std::sync::Arc;
use std::time::Duration;

use mio::Waker;
use tidemark_dpr::Now;
use tidemark_proto::{Event, Link, Links, entry};
use tidemark_runtime::{Clock, PollingPolicy};

use super::Switchboard;
use super::mail::{Bell, Jack, MAX_IDLE_BYTES, Mail, Mailbox, Note};
use crate::Core;

pub(crate) struct Line {
    multiplexer: Switchboard,
    bell: Arc<Bell>,
    /// By desk.
    cords: Vec<Cord>,
    /// The desk of each link, by index.
    desks: Vec<Option<usize>>,
    kept: Vec<(Link, usize)>,
    polling: PollingPolicy,
}

struct Cord {
    jack: Arc<Jack>,
    outgoing: Mail,
    incoming: Mail,
}

impl Line {
    pub fn new(multiplexer: &Switchboard, waker: Arc<Waker>) -> Line {
        let bell = Arc::new(Bell::new(waker));
        let plug_in = |desk: &super::Desk| {
            let (requests, replies) = (Mailbox::default(), Mailbox::default());
            let jack = Arc::new(Jack { requests, replies, bell: bell.clone() });
            desk.tell(Some(jack.clone()));
            Cord { jack, outgoing: Mail::default(), incoming: Mail::default() }
        };
        let cords = multiplexer.0.desks.iter().map(plug_in).collect();
        Line {
            multiplexer: multiplexer.clone(),
            bell,
            cords,
            desks: Vec::new(),
            kept: Vec::new(),
            polling: PollingPolicy::default(),
        }
    }

    /// Hands the I/O threads all that has been done to the carried links.
    #[inline]
    pub fn flush(&mut self, links: &mut Links) {
        self.hand_over(links, |_| false);
    }

    /// The same, but keeps what is for an I/O thread that has yet to collect the last mail. It then
    /// gathers by link, so an I/O thread that is behind has less to do for each request, and catches up.
    #[inline]
    pub fn flush_to_the_ready(&mut self, links: &mut Links) {
        self.hand_over(links, |cord| cord.jack.requests.has_mail());
    }

    #[inline]
    fn hand_over(&mut self, links: &mut Links, is_behind: impl Fn(&Cord) -> bool) {
        while let Some((link, to)) = links.poll_carried_connect() {
            let desk = *entry(&mut self.desks, link).insert(self.multiplexer.desk_for(to));
            self.cords[desk].outgoing.note(Note::Open(link, to));
        }
        while let Some(link) = links.poll_carried_close() {
            let desk = self.desks[link.index()].expect("it was opened");
            self.cords[desk].outgoing.note(Note::Close(link));
            links.recycle(link);
        }
        while let Some((link, out, requests)) = links.poll_carried() {
            let desk = self.desks[link.index()].expect("it was opened");
            if is_behind(&self.cords[desk]) {
                self.kept.push((link, requests));
            } else {
                self.cords[desk].outgoing.frames(link, out, requests);
                out.clear();
                out.shrink_to(MAX_IDLE_BYTES);
            }
        }
        for (link, requests) in self.kept.drain(..) {
            links.requests(link, requests);
        }
        self.post();
    }

    #[inline]
    fn post(&mut self) {
        for (cord, desk) in self.cords.iter_mut().zip(&self.multiplexer.0.desks) {
            cord.jack.requests.post(&mut cord.outgoing, &desk.bell);
        }
    }

    /// Polls for replies for a while, since waking this thread would cost an I/O thread as much as a
    /// write to a worker. Returns what is left of `timeout`.
    pub fn poll_replies(&mut self, clock: &Clock, timeout: Option<Duration>) -> Option<Duration> {
        let began = clock.now().time;
        self.polling.note_work(began, true);
        loop {
            let now = clock.now().time;
            let left = timeout.map(|timeout| timeout.saturating_sub(now - began));
            if self.has_mail() || left == Some(Duration::ZERO) || !self.polling.should_poll(now) {
                return left;
            }
            std::hint::spin_loop();
        }
    }

    /// Gets ready to wait for at most `timeout`, and returns how long the hub may sleep.
    pub fn settle(&self, timeout: Option<Duration>) -> Option<Duration> {
        if timeout != Some(Duration::ZERO) && !self.has_mail() {
            self.bell.lie_down();
        }
        if self.has_mail() { Some(Duration::ZERO) } else { timeout }
    }

    #[inline]
    fn has_mail(&self) -> bool {
        self.cords.iter().any(|cord| cord.jack.replies.has_mail())
    }

    /// Takes what the I/O threads have brought.
    #[inline]
    pub fn collect(&mut self) {
        self.bell.get_up();
        for Cord { jack, incoming, .. } in &mut self.cords {
            jack.replies.collect(incoming);
        }
    }

    /// Hands the core what has been collected.
    pub fn deliver<T>(&mut self, now: Now, core: &mut Core<T>) {
        for cord in &mut self.cords {
            cord.incoming.read(|note, frames| match note {
                Note::Frames { link, .. } if core.links().is_open(link) => {
                    core.handle_received(now, link, frames);
                }
                Note::Close(link) if core.links().forget(link) => {
                    core.handle_event(now, Event::Closed(link));
                }
                _ => {}
            });
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.cords.iter_mut().for_each(|cord| cord.outgoing.note(Note::HangUp));
        self.post();
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;

    use tidemark_proto::Trust;
    use tidemark_runtime::Hub;

    use super::*;
    use crate::Options;

    #[test]
    fn a_large_request_leaves_no_large_buffer_behind() {
        let options = Options::default();
        let multiplexer = Switchboard::start(Trust::Client, &options, NonZero::<usize>::MIN);
        let hub = Hub::new(None, &options.security, Trust::Client).unwrap();
        let (mut line, mut links) =
            (Line::new(&multiplexer.unwrap(), hub.waker()), Links::default());
        links.carry_requests(true);
        let link = links.connect_for_requests(([127, 0, 0, 1], 1).into());
        links.request(link).resize(16 << 20, 0);
        line.flush(&mut links);
        assert!(links.out(link).capacity() < 2 << 20);
    }
}
