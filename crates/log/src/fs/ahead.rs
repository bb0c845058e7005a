//! Reading ahead. Direct I/O has none of the kernel's, so a load would otherwise leave the disk idle
//! while it applies, and the processor idle while it reads.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, thread};

use super::buffers::Mapping;

/// A thread that fills buffers with consecutive parts of a file, until this is dropped.
pub(super) struct ReadAhead {
    /// Where the next buffer starts.
    at: u64,
    filled: Receiver<io::Result<(Mapping, usize)>>,
    /// Both queues are bounded by the spare buffers that it started with.
    spare: Sender<Mapping>,
}

impl ReadAhead {
    pub fn start(file: &File, at: u64, buffers: Vec<Mapping>) -> io::Result<Self> {
        let ((spare, spares), (fill, filled)) = (channel(), channel());
        let (file, mut next) = (file.try_clone()?, at);
        thread::Builder::new().name("read-ahead".to_owned()).spawn(move || {
            buffers.into_iter().chain(spares).try_for_each(|mut buffer| {
                let len = file.read_at(&mut buffer, next);
                next += len.as_ref().map_or(0, |&len| len as u64);
                fill.send(len.map(|len| (buffer, len)))
            })
        })?;
        Ok(Self { at, filled, spare })
    }

    /// Swaps `buffer` for one filled from `at`, and returns how far. `None` if the reader has gone
    /// elsewhere or the read failed: it should then read for itself, and drop this.
    pub fn take(&mut self, at: u64, buffer: &mut Mapping) -> Option<usize> {
        let (next, len) = (at == self.at).then(|| self.filled.recv())?.ok()?.ok()?;
        self.at += len as u64;
        // The thread outlives this.
        let _ = self.spare.send(std::mem::replace(buffer, next));
        Some(len)
    }
}
