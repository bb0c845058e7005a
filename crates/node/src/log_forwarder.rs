//! Carries what the children write to standard error onward, each line under its writer's name.
//! When the disk or the terminal cannot keep up, lines are dropped and nobody waits.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::mem::take;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

use super::NodeError;

const MAX_QUEUED_LINES: usize = 8192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LINE_BYTES: u64 = 16 << 10;
/// One older file of this size is kept too.
const MAX_LOG_FILE_BYTES: u64 = 32 << 20;

pub struct LogForwarder {
    stderr: NonBlocking,
    /// If there is one it gets everything, and standard error only what is wrong.
    file: Option<NonBlocking>,
    flush_on_drop: Vec<WorkerGuard>,
}

impl LogForwarder {
    pub fn to_stderr() -> LogForwarder {
        let (stderr, guard) = queue(io::stderr());
        LogForwarder { stderr, file: None, flush_on_drop: vec![guard] }
    }

    pub fn to_dir(dir: &Path) -> Result<LogForwarder, NodeError> {
        fs::create_dir_all(dir).map_err(NodeError::file("create", dir))?;
        let (file, guard) = queue(LogFile { path: dir.join("tidemark.log"), open: None });
        let mut log_forwarder = LogForwarder::to_stderr();
        log_forwarder.file = Some(file);
        log_forwarder.flush_on_drop.push(guard);
        Ok(log_forwarder)
    }

    /// The thread ends with the child, and returns its last words about what was wrong.
    pub fn follow(
        &self,
        name: String,
        output: impl Read + Send + 'static,
    ) -> io::Result<JoinHandle<String>> {
        let (mut stderr, mut file) = (self.stderr.clone(), self.file.clone());
        thread::Builder::new().name("log-forwarder".into()).spawn(move || {
            let (mut output, mut bytes) = (BufReader::new(output), Vec::new());
            let mut last_words = String::new();
            while output.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes).unwrap_or(0)
                > 0
            {
                let text = String::from_utf8_lossy(&bytes).trim_end().to_owned();
                bytes.clear();
                let line = match text.strip_prefix('{') {
                    Some(fields) => format!("{{\"process\":\"{name}\",{fields}\n"),
                    None => format!("{name}: {text}\n"),
                };
                let is_trouble = is_trouble(&text);
                // The queues take a whole line or drop it, and cannot fail.
                if let Some(file) = &mut file {
                    let _ = file.write_all(line.as_bytes());
                }
                if is_trouble || file.is_none() {
                    let _ = stderr.write_all(line.as_bytes());
                }
                // Neither a panic's advice nor its backtrace says what went wrong.
                if is_trouble && !["note: ", "stack ", " "].iter().any(|s| text.starts_with(s)) {
                    last_words = text;
                }
            }
            last_words
        })
    }
}

/// With its queue full, a guard complains on standard output, which may be the same stuck pipe.
impl Drop for LogForwarder {
    fn drop(&mut self) {
        let (guards, (flushing, flushed)) = (take(&mut self.flush_on_drop), mpsc::channel::<()>());
        if thread::Builder::new().spawn(move || drop((guards, flushing))).is_ok() {
            let _ = flushed.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// Warnings, errors, and whatever did not come through the logger, such as a panic.
fn is_trouble(line: &str) -> bool {
    let mut first_words = line.split([' ', '"']).filter(|word| !word.is_empty()).take(8);
    !line.is_empty() && !first_words.any(|word| matches!(word, "INFO" | "DEBUG" | "TRACE"))
}

fn queue(writer: impl Write + Send + 'static) -> (NonBlocking, WorkerGuard) {
    NonBlockingBuilder::default().lossy(true).buffered_lines_limit(MAX_QUEUED_LINES).finish(writer)
}

struct LogFile {
    path: PathBuf,
    /// And its length.
    open: Option<(File, u64)>,
}

impl Write for LogFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.open.take_if(|(_, bytes)| *bytes > MAX_LOG_FILE_BYTES).is_some() {
            fs::rename(&self.path, self.path.with_extension("log.old"))?;
        }
        let (file, bytes) = match &mut self.open {
            Some(open) => open,
            None => {
                let file =
                    File::options().append(true).create(true).mode(0o600).open(&self.path)?;
                let bytes = file.metadata()?.len();
                self.open.insert((file, bytes))
            }
        };
        file.write(line).inspect(|written| *bytes += *written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
