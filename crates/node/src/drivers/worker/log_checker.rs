//! The thread that reads logs back when a worker is asked how far they reach.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::{io, thread};

use mio::Waker;
use tidemark_log::Volume;
use tidemark_proto::{Link, Links, LogCheck, LogFault, NodeToCoordinator};
use tidemark_worker::{LogReader, Worker};

type Outcome = Result<(), LogFault>;

/// Runs a worker's checks on a thread that lasts only as long as they do.
///
/// With no leader, a worker keeps making its links again, and is asked anew on each. So a check runs once
/// for all who ask meanwhile, and an answer that nobody is left to hear is kept for the next to ask.
pub(super) struct LogChecker {
    volume: Arc<dyn Volume>,
    waker: Arc<Waker>,
    /// Who waits for each check that is queued or under way.
    askers: BTreeMap<LogCheck, Vec<Link>>,
    queued: Vec<LogCheck>,
    answers: Option<Receiver<(LogCheck, Outcome)>>,
    unheard: BTreeMap<LogCheck, Outcome>,
}

impl LogChecker {
    pub fn new(volume: Arc<dyn Volume>, waker: Arc<Waker>) -> LogChecker {
        let (askers, queued, answers, unheard) = Default::default();
        LogChecker { volume, waker, askers, queued, answers, unheard }
    }

    #[inline]
    pub fn turn(&mut self, worker: &mut Worker) -> io::Result<()> {
        for (link, check) in worker.take_log_checks() {
            self.ask(worker.links(), link, check);
        }
        while let Some(answers) = &self.answers {
            match answers.try_recv() {
                Ok((check, outcome)) => self.answer(worker.links(), check, outcome),
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => self.answers = None,
            }
        }
        if self.queued.is_empty() { Ok(()) } else { self.start() }
    }

    #[cold]
    fn ask(&mut self, links: &mut Links, link: Link, check: LogCheck) {
        let is_new = !self.askers.contains_key(&check);
        let askers = self.askers.entry(check).or_default();
        askers.retain(|&it| links.is_open(it));
        askers.push(link);
        if let Some(outcome) = self.unheard.remove(&check) {
            self.answer(links, check, outcome);
        } else if is_new {
            self.queued.push(check);
        }
    }

    #[cold]
    fn answer(&mut self, links: &mut Links, check: LogCheck, outcome: Outcome) {
        let mut askers = self.askers.remove(&check).unwrap_or_default();
        askers.retain(|&it| links.is_open(it));
        if askers.is_empty() {
            self.unheard.insert(check, outcome);
        } else {
            links.broadcast(askers, &NodeToCoordinator::LogChecked(check, outcome));
        }
    }

    #[cold]
    fn start(&mut self) -> io::Result<()> {
        let ((answer, answers), checks) = (channel(), std::mem::take(&mut self.queued));
        let reader = LogReader::new(self.volume.clone(), checks[0].cluster);
        let waker = self.waker.clone();
        thread::Builder::new().name("log-check".to_owned()).spawn(move || {
            tidemark_runtime::cores::mark_as_background();
            for check in checks {
                let outcome = reader.check(check).map_err(|error| LogFault {
                    reason: error.to_string(),
                    has_files: reader.has_files(check.shard),
                });
                // It fails only if the event loop has ended.
                let _ = answer.send((check, outcome));
            }
            drop(answer);
            let _ = waker.wake();
        })?;
        self.answers = Some(answers);
        Ok(())
    }
}
