//! A supervisor that a test has started, and all that it has printed.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use super::{Signal, eventually, signal, wait_for};

/// It leads a process group of its own. Dropping it kills it, and its children die with it.
pub struct Running {
    child: Child,
    output: Arc<Mutex<String>>,
    reader: JoinHandle<()>,
}

impl Running {
    pub fn spawn(mut command: Command) -> Running {
        let (pipe, end) = std::io::pipe().unwrap();
        command.stdin(Stdio::null()).stdout(end.try_clone().unwrap()).stderr(end).process_group(0);
        let (child, output) = (command.spawn().unwrap(), Arc::<Mutex<String>>::default());
        let kept = output.clone();
        let reader = thread::spawn(move || {
            for line in BufReader::new(pipe).lines().map_while(Result::ok) {
                // The test runner shows this if the test fails.
                println!("| {line}");
                *kept.lock().unwrap() += &(line + "\n");
            }
        });
        Running { child, output, reader }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Standard output and standard error, so far.
    pub fn output(&self) -> String {
        self.output.lock().unwrap().clone()
    }

    pub fn has_said_ready(&self) -> bool {
        self.output().lines().any(|line| line.starts_with("ready"))
    }

    pub fn wait_until_ready(&mut self) {
        eventually("`ready`", || {
            assert_eq!(self.child.try_wait().unwrap(), None, "it exited: {}", self.output());
            self.has_said_ready()
        });
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        let status = wait_for("it to exit", || self.child.try_wait().unwrap());
        eventually("the end of its output", || self.reader.is_finished());
        status
    }

    pub fn stop(&mut self) {
        signal(self.pid(), Signal::TERM);
        self.expect_clean_exit();
    }

    /// On a busy machine, `TERM` can end a new process before it has begun to handle signals.
    pub fn expect_clean_exit(&mut self) {
        use std::os::unix::process::ExitStatusExt;
        let status = self.wait_for_exit();
        let is_unhandled = status.signal() == Some(Signal::TERM.as_raw());
        assert!(status.success() || (is_unhandled && self.output().is_empty()), "{status}");
    }

    /// What it says as it exits with an error, never having been ready.
    pub fn refusal(mut self) -> String {
        assert!(self.wait_for_exit().code().is_some_and(|code| code != 0));
        assert!(!self.has_said_ready());
        self.output()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
