//! The thread that reads logs back when a worker is asked how far they reach.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::{io, thread};

use mio::Waker;
use tidemark_log::Volume;
use tidemark_proto::{Link, LogCheck, NodeToCoordinator};
use tidemark_worker::{LogReader, Worker};

/// Runs a worker's checks on a thread that lasts only as long as they do.
pub(super) struct LogChecker {
    volume: Arc<dyn Volume>,
    waker: Arc<Waker>,
    answers: Option<Receiver<(Link, NodeToCoordinator)>>,
}

impl LogChecker {
    pub fn new(volume: Arc<dyn Volume>, waker: Arc<Waker>) -> LogChecker {
        LogChecker { volume, waker, answers: None }
    }

    #[inline]
    pub fn turn(&mut self, worker: &mut Worker) -> io::Result<()> {
        while let Some(answers) = &self.answers {
            match answers.try_recv() {
                Ok((link, answer)) => worker.links().send(link, &answer),
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => self.answers = None,
            }
        }
        let checks = worker.take_log_checks();
        if checks.is_empty() { Ok(()) } else { self.start(checks) }
    }

    #[cold]
    fn start(&mut self, checks: Vec<(Link, LogCheck)>) -> io::Result<()> {
        let (answer, answers) = channel();
        let reader = LogReader::new(self.volume.clone(), checks[0].1.cluster);
        let waker = self.waker.clone();
        thread::Builder::new().name("log-check".to_owned()).spawn(move || {
            tidemark_runtime::cores::mark_as_background();
            for (link, check) in checks {
                let outcome = reader.check(check).map_err(|error| error.to_string());
                // It fails only if the event loop has ended.
                let _ = answer.send((link, NodeToCoordinator::LogChecked(check, outcome)));
            }
            drop(answer);
            let _ = waker.wake();
        })?;
        self.answers = Some(answers);
        Ok(())
    }
}
