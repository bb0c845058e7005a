//! A gateway on a worker's own thread. Its client reaches that worker through a [`Loopback`], so a
//! command is read, run and answered in one turn of the event loop.

use tidemark_client_core::Core;
use tidemark_dpr::{Now, long_turn};
use tidemark_proto::{Endpoint, Event, Link, Links, Loopback};

use super::Gateway;
use crate::thread::{Home, Host, Tag};

/// A pipeline on one shard takes a few rounds. After so many, the worker has a turn for its own work.
const MAX_ROUNDS: usize = 4;

struct At<'a, T>(Now, &'a mut T);

impl<H: Host> Endpoint for At<'_, H> {
    #[inline]
    fn links(&mut self) -> &mut Links {
        self.1.links()
    }

    fn handle_event(&mut self, event: Event) {
        self.1.handle_event(self.0, event);
    }

    #[inline]
    fn handle_received(&mut self, link: Link, bytes: &[u8]) {
        self.1.handle_received(self.0, link, bytes);
    }
}

struct Client<'a>(Now, &'a mut Core<Tag>);

impl Endpoint for Client<'_> {
    #[inline]
    fn links(&mut self) -> &mut Links {
        self.1.links()
    }

    fn handle_event(&mut self, event: Event) {
        self.1.handle_event(self.0, event);
    }

    #[inline]
    fn handle_received(&mut self, link: Link, bytes: &[u8]) {
        self.1.handle_received(self.0, link, bytes);
    }
}

impl Gateway {
    /// Makes it a worker's gateway. `core` must not have connected to that worker yet.
    #[must_use]
    pub fn hosted(mut self, home: Home, core: &mut Core<Tag>) -> Gateway {
        self.loopback = Some(Loopback::new(core.links(), home.address));
        self.home = Some(home);
        self
    }

    /// [`advance`](Self::advance), with the worker's part in it. `now` must be read after the clients'
    /// input, since the worker judges its lease by it.
    pub fn advance_in(&mut self, now: Now, core: &mut Core<Tag>, host: &mut impl Host) {
        let mut loopback = self.loopback.take().expect("it is hosted");
        self.home.iter_mut().for_each(|home| home.review(now.time, host));
        long_turn::expect_bytes(self.held_bytes());
        let mut rounds = 0;
        loop {
            loopback.exchange(&mut Client(now, core), &mut At(now, host));
            if rounds == 0 {
                self.review_gaps(now, core);
                self.run_direct(now, core, host);
            }
            self.give_turns(now, core);
            rounds += 1;
            if rounds == MAX_ROUNDS || !loopback.has_news(core.links(), host.links()) {
                break;
            }
        }
        self.loopback = Some(loopback);
        self.release_tokens(core, host);
    }

    /// Whether it and its worker have something for each other.
    #[inline]
    pub fn has_news(&self, core: &mut Core<Tag>, host: &mut impl Host) -> bool {
        self.loopback.as_ref().is_some_and(|it| it.has_news(core.links(), host.links()))
            || self.may_release_tokens(host)
    }
}
