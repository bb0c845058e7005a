//! A cluster that starts on another archive, or on none, first looks for a mark in the one that it had.
//!
//! If that cannot be read, the change of the config is the operator's word that it does not matter.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;
use std::{io, thread};

use mio::Waker;
use tidemark_archive::{Body, Bucket, Entry, Index, Url};
use tidemark_coordinator::Coordinator;
use tidemark_dpr::Time;
use tidemark_proto::{ArchiveId, RestoreId};

use super::memo::Memo;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);

pub struct FormerArchive {
    /// Gives its id and its last entry, if it can be read.
    end: Receiver<Option<(ArchiveId, Entry)>>,
    give_up_at: Time,
}

impl FormerArchive {
    /// `present` is the config's. The thread may wait for ever on a disk or a mount.
    pub fn start(
        dir: PathBuf,
        present: Option<Url>,
        now: Time,
        waker: Arc<Waker>,
    ) -> io::Result<FormerArchive> {
        let (answer, end) = channel();
        let read = move || {
            let url = Memo::read(&dir)?.url;
            let url = Some(url).filter(|it| Some(it.id()) != present.as_ref().map(Url::id))?;
            Some((url.id(), Index::new(Bucket::open(&url).ok()?.reporting_failures()).end().ok()?))
        };
        thread::Builder::new().name("former-archive".into()).spawn(move || {
            // Neither fails unless it has been given up on.
            let _ = answer.send(read());
            let _ = waker.wake();
        })?;
        Ok(FormerArchive { end, give_up_at: now + ANSWER_WITHIN })
    }

    /// Says whether it has done, so that the cluster may open. It closes one that has been replaced.
    pub fn tick(&mut self, now: Time, coordinator: &mut Coordinator) -> bool {
        let Some(view) = coordinator.leadership(now).map(|it| it.decided) else { return false };
        if !view.closed_by().is_some_and(RestoreId::awaits_archive) {
            return true;
        }
        let Ok(end) = self.end.try_recv() else { return now >= self.give_up_at };
        // A copy of a cluster has the original's memo, and none of its archives on record.
        let is_own = |(id, end): &(ArchiveId, Entry)| {
            view.archives.contains(id) && end.cluster == view.cluster
        };
        if end.filter(is_own).is_some_and(|(_, end)| matches!(end.body, Body::Promoted { .. })) {
            coordinator.close_as_replaced();
        }
        true
    }
}
