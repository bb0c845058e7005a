//! Finding out whether a node's log of a shard reaches a position, for `tidemark rewind` and for a
//! coordinator whose store it has rewound. Nothing is written.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::{io, thread};

use mio::Waker;
use tidemark_dpr::{ClusterId, Incarnation};
use tidemark_log::{LoadError, Replica, Shelf, SpoolId, SpoolLimits, Volume};
use tidemark_wire::{Link, LogCheck, Message};

use super::Worker;

pub(crate) struct LogReader {
    volume: Arc<dyn Volume>,
    shelf: Shelf,
}

impl LogReader {
    pub fn new(volume: Arc<dyn Volume>, cluster: ClusterId) -> LogReader {
        let reader = SpoolId { cluster, worker: 0, incarnation: Incarnation(0) };
        LogReader { shelf: Shelf::new(volume.clone(), reader, SpoolLimits::default()), volume }
    }

    /// Blocks.
    pub fn check(&self, LogCheck { cluster, shard, position }: LogCheck) -> Result<(), LoadError> {
        let replica = Replica::new(self.volume.shard(shard), cluster, shard);
        replica.with_shelf(self.shelf.clone()).rehearse(position, &mut |_| Ok(()))
    }
}

/// Runs a worker's checks on a thread that lasts only as long as they do.
pub(super) struct LogChecker {
    volume: Arc<dyn Volume>,
    waker: Arc<Waker>,
    answers: Option<Receiver<(Link, Message)>>,
}

impl LogChecker {
    pub fn new(volume: Arc<dyn Volume>, waker: Arc<Waker>) -> LogChecker {
        LogChecker { volume, waker, answers: None }
    }

    #[inline]
    pub fn turn(&mut self, worker: &mut Worker) -> io::Result<()> {
        while let Some(answers) = &self.answers {
            match answers.try_recv() {
                Ok((link, answer)) => worker.links.send(link, &answer),
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => self.answers = None,
            }
        }
        if worker.log_checks.is_empty() { Ok(()) } else { self.start(worker) }
    }

    #[cold]
    fn start(&mut self, worker: &mut Worker) -> io::Result<()> {
        let (checks, (answer, answers)) = (std::mem::take(&mut worker.log_checks), channel());
        let reader = LogReader::new(self.volume.clone(), checks[0].1.cluster);
        let waker = self.waker.clone();
        thread::Builder::new().name("log-check".to_owned()).spawn(move || {
            for (link, check) in checks {
                let outcome = reader.check(check).map_err(|error| error.to_string());
                // It fails only if the event loop has ended.
                let _ = answer.send((link, Message::LogChecked(check, outcome)));
            }
            drop(answer);
            let _ = waker.wake();
        })?;
        self.answers = Some(answers);
        Ok(())
    }
}
