//! Gives the space of removed files back a little at a time, on a thread of its own.
//!
//! A file system that discards keeps the disk busy for as long as it frees, some 10 ms for a
//! segment. All of a machine's workers prune at about the same moment, and every commit would wait
//! behind the sum (journal 59). So a removed file is held open, and cut shorter in steps.
//!
//! A crash may bring such a file back in part. That is no worse than bringing it back whole, since
//! any file may end in a torn write.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

/// Files in hand, and as many again on their way. Beyond this, whoever removes one frees it.
const MAX_FILES: usize = 32;
const STEP_BYTES: u64 = 2 << 20;
const MAX_PAUSE: Duration = Duration::from_millis(25);
/// The pace is at least that which would free all that is in hand in this long.
const WORK_OFF: Duration = Duration::from_millis(1500);

/// `file` has been removed, and is open for writing.
pub(super) fn free_later(file: File) {
    static FREER: LazyLock<SyncSender<File>> = LazyLock::new(|| {
        let (sender, files) = sync_channel(MAX_FILES);
        // Without the thread nothing can be sent, so files are freed at once.
        let _ = thread::Builder::new().name("disk-free".to_owned()).spawn(move || serve(&files));
        sender
    });
    drop(FREER.try_send(file));
}

fn serve(files: &Receiver<File>) {
    let mut backlog = Backlog::default();
    for first in files {
        backlog.add(first);
        while let Some(pause) = backlog.step() {
            thread::sleep(pause);
            files.try_iter().take(MAX_FILES - backlog.0.len()).for_each(|file| backlog.add(file));
        }
    }
}

/// Files, each with the size that it has left.
#[derive(Default)]
struct Backlog(VecDeque<(File, u64)>);

impl Backlog {
    /// A file that still has a name, such as an operator's hard link, is not ours to cut.
    fn add(&mut self, file: File) {
        let nameless = file.metadata().ok().filter(|metadata| metadata.nlink() == 0);
        self.0.extend(nameless.map(|metadata| (file, metadata.len())));
    }

    /// Frees a little, and says how long to wait. `None` if there was nothing to free.
    fn step(&mut self) -> Option<Duration> {
        let steps: u64 = self.0.iter().map(|(_, bytes)| bytes.div_ceil(STEP_BYTES)).sum();
        let (file, bytes) = self.0.front_mut()?;
        *bytes = bytes.saturating_sub(STEP_BYTES);
        if *bytes == 0 || file.set_len(*bytes).is_err() {
            self.0.pop_front();
        }
        Some(WORK_OFF.div_f64(steps.max(1) as f64).min(MAX_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn backlog_of(file: &File, bytes: u64) -> Backlog {
        let mut backlog = Backlog::default();
        file.set_len(bytes).unwrap();
        backlog.add(file.try_clone().unwrap());
        backlog
    }

    #[test]
    fn space_is_freed_in_small_steps_that_come_faster_the_more_there_is() {
        let [small, large] = [8, 800].map(|steps| {
            let file = tempfile::tempfile().unwrap();
            let mut backlog = backlog_of(&file, steps * STEP_BYTES);
            let pause = backlog.step().unwrap();
            assert_eq!(file.metadata().unwrap().len(), (steps - 1) * STEP_BYTES);
            assert_eq!(std::iter::from_fn(|| backlog.step()).count() as u64, steps - 1);
            pause
        });
        assert!(small == MAX_PAUSE && large * 799 < WORK_OFF);
    }

    #[test]
    fn a_file_that_has_another_name_is_left_whole() {
        let named = tempfile::NamedTempFile::new().unwrap();
        assert_eq!(backlog_of(named.as_file(), 3 * STEP_BYTES).step(), None);
        assert_eq!(named.as_file().metadata().unwrap().len(), 3 * STEP_BYTES);
    }
}
