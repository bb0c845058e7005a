//! A thread's end of the switchboard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::Waker;
use tidemark_dpr::Now;
use tidemark_proto::trunk::entry;
use tidemark_proto::{Event, Link, Links};

use super::Switchboard;
use super::mail::{Bell, Jack, MAX_IDLE_BYTES, Mail, Mailbox, Note};
use crate::Core;

/// A thread that is owed replies waits this long for one before it sleeps. Waking it would cost a
/// I/O thread as much as a write to a worker.
const SPIN: Duration = Duration::from_micros(30);

pub(crate) struct Line {
    multiplexer: Switchboard,
    bell: Arc<Bell>,
    /// By desk.
    cords: Vec<Cord>,
    /// The desk of each link, by index.
    desks: Vec<Option<usize>>,
    kept: Vec<(Link, usize)>,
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
        Line { multiplexer: multiplexer.clone(), bell, cords, desks: Vec::new(), kept: Vec::new() }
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

    /// Gets ready to wait for at most `timeout`, and returns how long the hub may sleep.
    pub fn settle(&self, timeout: Option<Duration>, is_owed: bool) -> Option<Duration> {
        let has_mail = || self.cords.iter().any(|cord| cord.jack.replies.has_mail());
        let spin = if is_owed { timeout.map_or(SPIN, |it| it.min(SPIN)) } else { Duration::ZERO };
        let began = Instant::now();
        while !has_mail() && began.elapsed() < spin {
            std::hint::spin_loop();
        }
        let left = timeout.map(|timeout| timeout - spin);
        if left != Some(Duration::ZERO) && !has_mail() {
            self.bell.lie_down();
        }
        if has_mail() { Some(Duration::ZERO) } else { left }
    }

    /// Gives the core what the I/O threads have brought.
    #[inline]
    pub fn deliver<T>(&mut self, now: Now, core: &mut Core<T>) {
        self.bell.get_up();
        for Cord { jack, incoming, .. } in &mut self.cords {
            jack.replies.collect(incoming);
        }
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
