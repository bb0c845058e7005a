//! One connection to each worker for a whole process, however many threads it has.
//!
//! A thread with connections of its own makes a read and a write for every worker in each turn of
//! its loop, and every worker does the same for it. Those calls are most of the reply time. With a
//! [`Switchboard`], threads leave their requests in memory for a few *I/O threads*: threads that each
//! look after some of the workers, and carry everyone's requests to each on one
//! [trunk](tidemark_proto::channels). Only requests go this way. The view comes by a thread's own link.

mod io_thread;
mod line;
pub mod mail;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use tidemark_proto::Trust;
use tidemark_runtime::Hub;

use self::io_thread::IoThread;
pub(crate) use self::line::Line;
use self::mail::{Bell, Jack};
use crate::Options;

/// Its I/O threads end once it and every reactor that shares it have been dropped.
#[derive(Clone)]
pub struct Switchboard(Arc<Board>);

struct Board {
    trust: Trust,
    desks: Vec<Desk>,
    /// Which desk looks after each worker. They take turns.
    assigned: Mutex<BTreeMap<SocketAddr, usize>>,
}

/// How to reach one I/O thread. `None` tells it to end.
struct Desk {
    new_lines: Sender<Option<Arc<Jack>>>,
    bell: Arc<Bell>,
}

impl Switchboard {
    /// One I/O thread for every six busy threads is about right, or half as many if the threads also
    /// serve sockets of their own.
    pub fn start(
        trust: Trust,
        options: &Options,
        io_threads: NonZero<usize>,
    ) -> io::Result<Switchboard> {
        let mut board = Board { trust, desks: Vec::new(), assigned: Mutex::default() };
        for number in 0..io_threads.get() {
            let hub = Hub::new(options.source_ip, &options.security, trust)?;
            let ((new_lines, lines), bell) = (channel(), Arc::new(Bell::new(hub.waker())));
            let io_thread = IoThread::new(hub, bell.clone(), lines);
            thread::Builder::new().name(format!("io-{number}")).spawn(|| io_thread.run())?;
            board.desks.push(Desk { new_lines, bell });
        }
        Ok(Switchboard(Arc::new(board)))
    }

    pub(crate) fn trust(&self) -> Trust {
        self.0.trust
    }

    fn desk_for(&self, worker: SocketAddr) -> usize {
        let mut assigned = self.0.assigned.lock().expect("no holder panics");
        let next = assigned.len() % self.0.desks.len();
        *assigned.entry(worker).or_insert(next)
    }
}

impl Desk {
    fn tell(&self, news: Option<Arc<Jack>>) {
        // An I/O thread listens until it has been told to end.
        let _ = self.new_lines.send(news);
        self.bell.ring();
    }
}

impl Drop for Board {
    fn drop(&mut self) {
        self.desks.iter().for_each(|desk| desk.tell(None));
    }
}
