//! A thread's end of the multiplexer.

use std::sync::Arc;
use std::time::Duration;

use mio::Waker;
use tidemark_dpr::Now;
use tidemark_proto::trunk::entry;
use tidemark_proto::{Event, Link, Links};
use tidemark_runtime::{Clock, PollingPolicy};

use super::Multiplexer;
use super::mail::{MAX_IDLE_BYTES, Mail, Mailbox, Mailboxes, Note, Notifier};
use crate::Core;

pub(crate) struct Handle {
    multiplexer: Multiplexer,
    notifier: Arc<Notifier>,
    /// By I/O thread.
    endpoints: Vec<Endpoint>,
    /// The I/O thread of each link, by index.
    io_threads: Vec<Option<usize>>,
    kept: Vec<(Link, usize)>,
    polling: PollingPolicy,
}

struct Endpoint {
    mailboxes: Arc<Mailboxes>,
    outgoing: Mail,
    incoming: Mail,
}

impl Handle {
    pub fn new(multiplexer: &Multiplexer, waker: Arc<Waker>) -> Handle {
        let notifier = Arc::new(Notifier::new(waker));
        let attach = |io_thread: &super::IoThreadRef| {
            let (requests, replies) = (Mailbox::default(), Mailbox::default());
            let mailboxes = Arc::new(Mailboxes { requests, replies, notifier: notifier.clone() });
            io_thread.tell(Some(mailboxes.clone()));
            Endpoint { mailboxes, outgoing: Mail::default(), incoming: Mail::default() }
        };
        let endpoints = multiplexer.0.io_threads.iter().map(attach).collect();
        Handle {
            multiplexer: multiplexer.clone(),
            notifier,
            endpoints,
            io_threads: Vec::new(),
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
        self.hand_over(links, |endpoint| endpoint.mailboxes.requests.has_mail());
    }

    #[inline]
    fn hand_over(&mut self, links: &mut Links, is_behind: impl Fn(&Endpoint) -> bool) {
        while let Some((link, to)) = links.poll_carried_connect() {
            let io_thread =
                *entry(&mut self.io_threads, link).insert(self.multiplexer.io_thread_for(to));
            self.endpoints[io_thread].outgoing.note(Note::Open(link, to));
        }
        while let Some(link) = links.poll_carried_close() {
            let io_thread = self.io_threads[link.index()].expect("it was opened");
            self.endpoints[io_thread].outgoing.note(Note::Close(link));
            links.recycle(link);
        }
        while let Some((link, out, requests)) = links.poll_carried() {
            let io_thread = self.io_threads[link.index()].expect("it was opened");
            if is_behind(&self.endpoints[io_thread]) {
                self.kept.push((link, requests));
            } else {
                self.endpoints[io_thread].outgoing.frames(link, out, requests);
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
        for (endpoint, io_thread) in self.endpoints.iter_mut().zip(&self.multiplexer.0.io_threads) {
            endpoint.mailboxes.requests.post(&mut endpoint.outgoing, &io_thread.notifier);
        }
    }

    /// Polls for replies that it is owed, and returns what is left of `timeout`.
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
            self.notifier.prepare_to_sleep();
        }
        if self.has_mail() { Some(Duration::ZERO) } else { timeout }
    }

    #[inline]
    fn has_mail(&self) -> bool {
        self.endpoints.iter().any(|endpoint| endpoint.mailboxes.replies.has_mail())
    }

    /// Gives the core what the I/O threads have brought.
    #[inline]
    pub fn deliver<T>(&mut self, now: Now, core: &mut Core<T>) {
        self.notifier.mark_awake();
        for Endpoint { mailboxes, incoming, .. } in &mut self.endpoints {
            mailboxes.replies.collect(incoming);
        }
        for endpoint in &mut self.endpoints {
            endpoint.incoming.read(|note, frames| match note {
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

impl Drop for Handle {
    fn drop(&mut self) {
        self.endpoints.iter_mut().for_each(|endpoint| endpoint.outgoing.note(Note::HangUp));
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
        let multiplexer = Multiplexer::start(Trust::Client, &options, NonZero::<usize>::MIN);
        let hub = Hub::new(None, &options.security, Trust::Client).unwrap();
        let (mut handle, mut links) =
            (Handle::new(&multiplexer.unwrap(), hub.waker()), Links::default());
        links.carry_requests(true);
        let link = links.connect_for_requests(([127, 0, 0, 1], 1).into());
        links.request(link).resize(16 << 20, 0);
        handle.flush(&mut links);
        assert!(links.out(link).capacity() < 2 << 20);
    }
}
