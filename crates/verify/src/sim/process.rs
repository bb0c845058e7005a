//! What every simulated process has: an inbox, an alarm, and sockets behind its [`Links`].

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_dpr::Time;
use tidemark_proto::{Action, Event, Frames, Link, Links};

use super::env::Env;
use super::network::{Arrival, Me, Socket};

pub type Inbox<'a> = std::vec::Drain<'a, (Socket, Arrival)>;

pub trait Program {
    /// One turn of its event loop. Returns the true time at which it wants the next.
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time>;

    /// Whether a server has exited, or a client has nothing left to ask.
    fn is_done(&self) -> bool {
        false
    }

    /// SIGTERM.
    fn stop(&mut self, _: &mut Env, _: Me) {}

    /// Its event loop gets no turn before `until`, but its other threads do.
    fn hold(&mut self, _until: Time) {}

    /// It is killed after so many steps of its event loop, or soon in any case.
    fn kill_after_steps(&mut self, _: &mut Env, _steps: u64) {}

    /// Its other threads are killed in the middle of whatever they were doing.
    fn die(&mut self, _: &mut Env, _: Me) {}
}

/// Does for simulated sockets what the real hub does for real ones.
#[derive(Default)]
pub struct Wires {
    links: BTreeMap<Socket, Link>,
    sockets: BTreeMap<Link, Socket>,
}

impl Wires {
    pub fn has(&self, socket: Socket) -> bool {
        self.links.contains_key(&socket)
    }

    pub fn events(
        &mut self,
        links: &mut Links,
        arrivals: impl Iterator<Item = (Socket, Arrival)>,
    ) -> Vec<Event> {
        let event = |(socket, arrival)| match arrival {
            Arrival::Accepted(trust) => {
                let link = links.accept();
                self.links.insert(socket, link);
                self.sockets.insert(link, socket);
                Some(Event::Accepted(link, trust))
            }
            Arrival::Data(bytes) => {
                let link = *self.links.get(&socket)?;
                if tracing::enabled!(tracing::Level::TRACE) {
                    Frames(&bytes).flatten().for_each(|f| tracing::trace!("{socket:?}: {f:?}"));
                }
                Some(Event::Received(link, bytes))
            }
            Arrival::Closed => {
                let link = self.links.remove(&socket)?;
                tracing::trace!("{socket:?} has closed");
                self.sockets.remove(&link);
                links.forget(link).then_some(Event::Closed(link))
            }
        };
        arrivals.filter_map(event).collect()
    }

    pub fn flush(&mut self, links: &mut Links, env: &mut Env, me: Me) {
        while let Some(action) = links.poll_action() {
            match action {
                Action::Connect(link, to) => {
                    let socket = env.connect(me, to);
                    tracing::trace!("{socket:?} connects to {to}");
                    self.links.insert(socket, link);
                    self.sockets.insert(link, socket);
                }
                Action::Close(link) => {
                    if let Some(socket) = self.sockets.remove(&link) {
                        self.links.remove(&socket);
                        env.close(socket);
                    }
                }
            }
        }
        while let Some((link, out)) = links.poll_output() {
            env.send(self.sockets[&link], Bytes::copy_from_slice(out));
            out.clear();
        }
    }
}
