//! The `MONITOR` command: how a command is written as a line, and how a watcher gets its lines.
//!
//! A line holds no secret. A command that is refused is not shown, since it may be a mistyped `AUTH`.
//! Of the others, only those that are known to be harmless show their arguments. And since applications
//! store tokens, whatever is long enough to be one is cut short, wherever it stands.
//!
//! A line is of the database that its command uses. After `SESSION BEGIN` a token may end a transaction,
//! and bring its own database, so the lines of such a transaction wait for its `EXEC`.

use std::fmt::Write;
use std::time::Duration;

use tidemark_command::{Database, Keys, SPECS};
use tidemark_dpr::Time;

use super::Conversation;
use super::dispatch::Step;
use super::tokens::decode;
use crate::command::{Refusal, Start, Verb, Wait, Words, encode};
use crate::thread::{MAX_WATCHERS, MonitorEvent, Turn, Watcher};

const POLL: Duration = Duration::from_millis(10);
/// About twice what a process makes in that time, at most.
const MAX_LINES_PER_POLL: usize = 200;
/// A watcher with this much unread is given no more, and so comes to miss some.
const MAX_UNSENT_BYTES: usize = 256 << 10;
const MAX_WORDS: usize = 32;
const MAX_WORD_BYTES: usize = 128;
const MAX_LINE_BYTES: usize = 1024;
/// A command whose keys take more is shown only to those who may see all keys.
const MAX_KEY_BYTES: usize = 1024;
/// No token is as short as this, and a UUID or a SHA-1 is.
const MAX_BASE64_RUN: usize = 48;
/// This much of a token is only the id of its session.
const SHOWN_OF_A_RUN: usize = 22;
const MAX_QUEUED_LINES: usize = 128;
const REDACTED: &[u8] = b"(redacted)";

pub struct Monitor {
    watcher: Watcher,
    poll_at: Time,
}

/// What is shown of a command, but for its time and database.
struct Shown {
    words: String,
    keys: Vec<Box<[u8]>>,
}

/// Those of the latest transaction.
#[derive(Default)]
pub struct QueuedLines {
    lines: Vec<Shown>,
    has_gap: bool,
}

impl Monitor {
    #[inline]
    pub fn alarm(&self) -> Time {
        self.poll_at
    }
}

impl Conversation {
    pub fn start_monitor(&mut self, turn: &Turn) -> Start<Step> {
        Wait::ForEarlier.when(!self.is_idle())?;
        if self.subscriber.is_some() {
            return Err(Refusal::other("MONITOR needs a connection with no subscription").into());
        }
        let too_many = || format!("at most {MAX_WATCHERS} connections may use MONITOR at once");
        let watcher = turn.shared.monitors.watch().ok_or_else(|| Refusal::Other(too_many()))?;
        self.monitor = Some(Box::new(Monitor { watcher, poll_at: turn.now.time + POLL }));
        self.listing.state.set_monitoring(true);
        self.reply().ok();
        Ok(Step::Taken)
    }

    pub(super) fn end_monitor(&mut self) {
        self.monitor = None;
        self.listing.state.set_monitoring(false);
    }

    /// Lines would be taken for the replies of any other command.
    pub(super) fn check_monitor(&self, verb: Verb) -> Result<(), Refusal> {
        match self.monitor.is_none() || matches!(verb, Verb::Ping | Verb::Quit | Verb::Reset) {
            true => Ok(()),
            false => Err(Refusal::other("only PING, QUIT and RESET are allowed after MONITOR")),
        }
    }

    #[cold]
    pub(super) fn feed_monitor(&mut self, turn: &Turn) {
        if self.is_over() {
            return self.end_monitor();
        }
        let has_room = self.is_idle() && self.queue.output().len() < MAX_UNSENT_BYTES;
        let Some(monitor) = self.monitor.as_mut().filter(|it| it.poll_at <= turn.now.time) else {
            return;
        };
        monitor.poll_at = turn.now.time + POLL;
        let events = monitor.watcher.take(if has_room { MAX_LINES_PER_POLL } else { return });
        for event in events {
            let line = match &*event {
                MonitorEvent::Command { database, keys, .. }
                    if self
                        .identity
                        .login()
                        .is_some_and(|it| !it.rights.may_see(*database, keys)) =>
                {
                    continue;
                }
                MonitorEvent::Command { line, .. } => line,
                // It has the form of the others, which tools parse.
                MonitorEvent::Gap => {
                    &format!("{} [0 0.0.0.0:0] \"(commands left out)\"", date(turn))
                }
            };
            self.queue.out_of_turn().extend_from_slice(format!("+{line}\r\n").as_bytes());
        }
    }

    /// Call it for each command that has been started or answered.
    #[inline(always)]
    pub fn note_taken(&mut self, turn: &Turn, args: &[&[u8]]) {
        if turn.shared.monitors.want_commands(turn.now.time) {
            self.show_to_monitors(turn, Words::of(args));
        }
    }

    #[cold]
    #[inline(never)]
    fn show_to_monitors(&mut self, turn: &Turn, words: Words) {
        if words.args.is_empty() || matches!(words.verb, Verb::Monitor | Verb::Http) {
            return;
        }
        if self.transaction.is_some() && words.verb != Verb::Multi && !self.client.may_resend() {
            let queued = self.queued_lines.get_or_insert_default();
            queued.has_gap = queued.lines.len() == MAX_QUEUED_LINES;
            return queued.lines.extend((!queued.has_gap).then(|| Shown::of(words)));
        }
        let database = match words.args.get(2).filter(|_| words.has_token()) {
            Some(text) => {
                turn.core.view().and_then(|_| decode(turn, text).ok()).map(|it| it.basis.database)
            }
            None => Some(self.database),
        };
        let Some(database) = database else { return };
        let queued = self.queued_lines.take_if(|_| words.verb_to_run() == Verb::Exec);
        let QueuedLines { lines, has_gap } = *queued.unwrap_or_default();
        let event = |Shown { words, keys }| {
            let line = format!("{} [{} {}]{words}", date(turn), database.number(), self.peer);
            MonitorEvent::Command { line, database, keys }
        };
        let earlier = lines.into_iter().map(event).chain(has_gap.then_some(MonitorEvent::Gap));
        for event in earlier.chain([event(Shown::of(words))]) {
            turn.shared.monitors.add(turn.now.time, event);
        }
    }
}

impl Shown {
    fn of(mut command: Words) -> Shown {
        let mut words = String::new();
        if command.has_token() && command.args.len() > 3 {
            write_words(&mut words, &[command.args[0], command.args[1], REDACTED]);
            command = Words::of(&command.args[3..]);
        }
        let shown = harmless_words(command);
        write_words(&mut words, &command.args[..shown]);
        if shown < command.args.len() {
            write_words(&mut words, &[REDACTED]);
        }
        Shown { words, keys: keys_of(command).unwrap_or_default() }
    }
}

fn date(turn: &Turn) -> String {
    format!("{}.{:03}000", turn.now.wall.0 / 1000, turn.now.wall.0 % 1000)
}

/// How many of its words may be shown.
fn harmless_words(Words { verb, args }: Words) -> usize {
    use Verb::*;
    match verb {
        Subscribe(_) | Unsubscribe(_) | Watch | Multi | Select | Info | Client | Ping => args.len(),
        Session | Acl | Config | Command | Cluster | Latency => args.len().min(2),
        Data if !SPECS.iter().any(|it| args[0].eq_ignore_ascii_case(it.name.as_bytes())) => 1,
        _ if verb.is_data() => args.len(),
        _ => 1,
    }
}

/// `None` unless a few short keys are all that the command is about.
fn keys_of(Words { verb, args }: Words) -> Option<Vec<Box<[u8]>>> {
    let bytes: usize = args.iter().map(|it| it.len() + 1).sum();
    if !matches!(verb, Verb::Data | Verb::Blocking) || bytes > MAX_UNSENT_BYTES {
        return None;
    }
    let mut encoded = Vec::new();
    let command = encode(&mut encoded, Database::SHARDED, args).ok()?;
    let keys = || command.keys().chain(command.destination());
    let is_plain = !matches!(command.spec().keys, Keys::Script | Keys::Nested | Keys::Channel);
    (is_plain && keys().map(|key| key.len() + 16).sum::<usize>() <= MAX_KEY_BYTES)
        .then(|| keys().map(Box::from).collect())
}

fn write_words(line: &mut String, words: &[&[u8]]) {
    for (index, word) in words.iter().enumerate() {
        if index == MAX_WORDS || line.len() > MAX_LINE_BYTES {
            _ = write!(line, " \"... ({} more arguments)\"", words.len() - index);
            return;
        }
        let (start, rest) = word.split_at(word.len().min(MAX_WORD_BYTES));
        line.push_str(" \"");
        for run in start.chunk_by(|a, b| is_base64(a) && is_base64(b)) {
            match run.len() > MAX_BASE64_RUN {
                true => _ = write!(line, "{}...", run[..SHOWN_OF_A_RUN].escape_ascii()),
                false => run.iter().for_each(|&byte| write_escaped(line, byte)),
            }
        }
        if !rest.is_empty() {
            _ = write!(line, "... ({} more bytes)", rest.len());
        }
        line.push('"');
    }
}

fn is_base64(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_')
}

/// As Redis writes it, which leaves an apostrophe alone.
fn write_escaped(line: &mut String, byte: u8) {
    match byte {
        b'\'' => line.push('\''),
        _ => line.extend(byte.escape_ascii().map(char::from)),
    }
}
