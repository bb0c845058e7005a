//! What every Tidemark process sets up before it starts work.

use std::io::IsTerminal;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// Lines that may wait for standard error. Past this they are dropped.
const MAX_QUEUED_LOG_LINES: usize = 4096;

/// Logs go to standard error from a thread of their own, so that a stalled disk or a full pipe
/// costs log lines and never blocks an event loop. Dropping the guard writes what is queued.
///
/// `TIDEMARK_LOG` sets the level, and `TIDEMARK_LOG_FORMAT=json` gives one object a line.
pub fn start_logging() -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .lossy(true)
        .buffered_lines_limit(MAX_QUEUED_LOG_LINES)
        .thread_name("log")
        .finish(std::io::stderr());
    // `TIDEMARK_LOG=debug` says more. No reason for the default is recorded. Set it while you trace
    // a problem. No journal entry covers it, and no gain was measured.
    let filter = EnvFilter::try_from_env("TIDEMARK_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    // It tells of every retry, and may quote what S3 has said of a request's credentials.
    let filter = filter.add_directive("object_store=off".parse().expect("it is valid"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // JSON lines can be read by a program. They are off because the text is for people. Turn them
    // on for a log collector. No journal entry covers it, and no gain was measured.
    if std::env::var("TIDEMARK_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logs.json().flatten_event(true).init();
    } else {
        logs.with_target(false).with_ansi(std::io::stderr().is_terminal()).init();
    }
    guard
}

/// A gateway holds a socket for each client, and the usual soft limit is only 1,024.
pub fn raise_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    // Failing leaves the old limit, and whoever reaches that says so.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
