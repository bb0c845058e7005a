//! One connection to each worker for a whole process, however many threads it has.
//!
//! A thread with connections of its own makes a read and a write for every worker in each turn of
//! its loop, and every worker does the same for it. Those calls are most of the reply time. With a
//! [`Multiplexer`], threads leave their requests in memory for a few *I/O threads*: threads that each
//! look after some of the workers, and carry everyone's requests to each on one
//! [trunk](tidemark_proto::trunk). Only requests go this way. The view comes by a thread's own link.

mod handle;
mod io_thread;
mod mail;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use tidemark_proto::Trust;
use tidemark_runtime::Hub;

pub(crate) use self::handle::Handle;
use self::io_thread::IoThread;
use self::mail::{Mailboxes, Notifier};
use crate::Options;

/// Its I/O threads end once it and every reactor that shares it have been dropped.
#[derive(Clone)]
pub struct Multiplexer(Arc<Shared>);

struct Shared {
    trust: Trust,
    io_threads: Vec<IoThreadRef>,
    /// Which I/O thread looks after each worker. They take turns.
    assigned: Mutex<BTreeMap<SocketAddr, usize>>,
}

/// How to reach one I/O thread. `None` tells it to end.
struct IoThreadRef {
    new_handles: Sender<Option<Arc<Mailboxes>>>,
    notifier: Arc<Notifier>,
}

impl Multiplexer {
    /// One I/O thread for every four busy threads is about right, or half as many if the threads also
    /// serve sockets of their own.
    pub fn start(
        trust: Trust,
        options: &Options,
        io_threads: NonZero<usize>,
    ) -> io::Result<Multiplexer> {
        let mut shared = Shared { trust, io_threads: Vec::new(), assigned: Mutex::default() };
        for number in 0..io_threads.get() {
            let hub = Hub::new(options.source_ip, &options.security, trust)?;
            let ((new_handles, handles), notifier) =
                (channel(), Arc::new(Notifier::new(hub.waker())));
            let io_thread = IoThread::new(hub, notifier.clone(), handles);
            thread::Builder::new().name(format!("io-{number}")).spawn(|| io_thread.run())?;
            shared.io_threads.push(IoThreadRef { new_handles, notifier });
        }
        Ok(Multiplexer(Arc::new(shared)))
    }

    pub(crate) fn trust(&self) -> Trust {
        self.0.trust
    }

    fn io_thread_for(&self, worker: SocketAddr) -> usize {
        let mut assigned = self.0.assigned.lock().expect("no holder panics");
        let next = assigned.len() % self.0.io_threads.len();
        *assigned.entry(worker).or_insert(next)
    }
}

impl IoThreadRef {
    fn tell(&self, news: Option<Arc<Mailboxes>>) {
        // An I/O thread listens until it has been told to end.
        let _ = self.new_handles.send(news);
        self.notifier.notify();
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.io_threads.iter().for_each(|io_thread| io_thread.tell(None));
    }
}
