//! What follows from refusing a command that sets up those behind it.
//!
//! A client may pipeline past such a command, or never read its reply. The commands behind it would
//! then run with another meaning: unguarded, one by one, or in the wrong database. So the connection
//! remembers each refused setup, and refuses what rests on it until the client withdraws it.
//!
//! Other refusals change no meaning, and stock clients count on going on after them. A connection keeps
//! only the rights that it has proved (`AUTH`). A reply shows its own
//! protocol (`HELLO`). On the session port, a refused `SESSION BEGIN` only leaves replies waiting for
//! their commit.

use super::keyword::integer;
use super::refusal::Refusal;
use super::verb::{Verb, Words};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setup {
    /// Only the next transaction rests on this one. Every data command rests on the others.
    Watch,
    Multi,
    Database,
    /// `SELECT 0`, which changes nothing unless another database has been selected.
    FirstDatabase,
    /// The client would cache what it reads, and never hear that it had changed.
    Tracking,
    /// The client would pair each later reply with the wrong command, even after `CLIENT REPLY ON`.
    NoReplies,
    BeginSession,
    ResumeSession,
}

impl Setup {
    /// What a command asks for that a new connection lacks.
    pub fn of(words: Words) -> Option<Setup> {
        let is_zero = |arg: &&[u8]| integer::<i64>(arg) == Ok(0);
        Some(match (words.verb, words.keyword(1).bytes(), words.keyword(2).bytes()) {
            (Verb::Watch, ..) => Setup::Watch,
            (Verb::Multi, ..) => Setup::Multi,
            (Verb::Select, ..) if !words.args.get(1).is_none_or(is_zero) => Setup::Database,
            (Verb::Select, ..) => Setup::FirstDatabase,
            (Verb::Client, b"TRACKING", b"ON") => Setup::Tracking,
            (Verb::Client, b"REPLY", b"OFF" | b"SKIP") => Setup::NoReplies,
            (Verb::Session, b"BEGIN", _) => Setup::BeginSession,
            (Verb::Session, b"RESUME", _) => Setup::ResumeSession,
            _ => return None,
        })
    }

    /// What a data command gets while this is refused.
    fn refusal(self) -> Option<Refusal> {
        let (command, withdrawal) = match self {
            Setup::Watch => return None,
            Setup::Multi => ("MULTI", "DISCARD"),
            Setup::Database | Setup::FirstDatabase => ("SELECT", "SELECT with 0 to 15"),
            Setup::Tracking => ("CLIENT TRACKING", "CLIENT TRACKING OFF"),
            Setup::NoReplies => ("CLIENT REPLY", "RESET"),
            Setup::BeginSession => ("SESSION BEGIN", "RESET"),
            Setup::ResumeSession => ("SESSION RESUME", "RESET"),
        };
        Some(Refusal::Other(format!(
            "not executed, because this connection's {command} was refused; \
             send {withdrawal} to go on without it"
        )))
    }
}

/// Oldest first, and each at most once.
#[derive(Default)]
pub struct RefusedSetups(Vec<Setup>);

impl RefusedSetups {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, setup: Setup) -> bool {
        self.0.contains(&setup)
    }

    pub fn has_any_but_watch(&self) -> bool {
        self.0.iter().any(|&setup| setup != Setup::Watch)
    }

    pub fn add(&mut self, setup: Setup) {
        if !self.0.contains(&setup) {
            self.0.push(setup);
        }
    }

    /// Refuses a command that rests on one of them.
    #[cold]
    pub fn check(&self, words: Words) -> Result<(), Refusal> {
        let is_new_token = words.verb == Verb::Session && words.keyword(1).bytes() == b"NEW";
        let refusal = match words.verb_to_run() {
            verb if verb.is_data() => self.0.iter().find_map(|setup| setup.refusal()),
            Verb::Exec if self.0.contains(&Setup::Multi) => Some(Refusal::ExecAbort),
            // A token keeps the database that it was made in.
            _ if is_new_token && self.0.contains(&Setup::Database) => Setup::Database.refusal(),
            _ => None,
        };
        refusal.map_or(Ok(()), Err)
    }

    /// The client no longer counts on it. Returns whether it had been refused.
    pub fn withdraw(&mut self, setup: Setup) -> bool {
        self.0.extract_if(.., |refused| *refused == setup).next().is_some()
    }
}
