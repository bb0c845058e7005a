//! Tries a write every second, so that a disk that hangs or fails shows even while no shard writes to it.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use tidemark_dpr::Time;

use crate::data_dir::{DataDir, Root};

const CHECK_EVERY: Duration = Duration::from_secs(1);

pub struct DiskCheck {
    ask: Sender<()>,
    answers: Receiver<bool>,
    /// `None` while a write is under way.
    check_at: Option<Time>,
    failing_since: Option<Time>,
}

impl DiskCheck {
    pub fn start(dir: DataDir) -> io::Result<DiskCheck> {
        let ((ask, asked), (answer, answers)) = (channel(), channel());
        let check = move |()| answer.send(dir.accepted().is_none_or(|root| takes_writes(&root)));
        thread::Builder::new()
            .name("write-check".into())
            .spawn(|| asked.into_iter().try_for_each(check))?;
        Ok(DiskCheck { ask, answers, check_at: Some(Time::default()), failing_since: None })
    }

    /// Returns when the first write began that no success has followed.
    pub fn tick(&mut self, now: Time) -> Option<Time> {
        if self.check_at.is_none()
            && let Ok(has_worked) = self.answers.try_recv()
        {
            self.failing_since.take_if(|_| has_worked);
            self.check_at = Some(now + CHECK_EVERY);
        } else if self.check_at.take_if(|at| *at <= now).is_some() {
            self.failing_since.get_or_insert(now);
            self.ask.send(()).expect("its thread lives as long as the process");
        }
        self.failing_since
    }
}

/// The file has no name and no data, so it takes no room and leaves nothing behind. A full disk is
/// reported elsewhere, and a file system that has no such files is trusted.
fn takes_writes(root: &Root) -> bool {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let outcome = rustix::fs::open(root.path(), flags, Mode::empty()).and_then(rustix::fs::fsync);
    !matches!(outcome, Err(Errno::IO | Errno::ROFS))
}
