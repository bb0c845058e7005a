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

use super::catalog::Verb;
use super::conversation::Conversation;
use super::keyword::{Keyword, integer};
use super::port::Port;
use super::refusal::Refusal;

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
    /// What a command asks for that a new connection lacks. `args` may be only the first of its own.
    pub fn of(args: &[&[u8]]) -> Option<Setup> {
        let word = |index| Keyword::of(args.get(index).copied().unwrap_or_default());
        let is_zero = |arg: &&[u8]| integer::<i64>(arg) == Ok(0);
        Some(match (Verb::named(args.first()?)?, word(1).bytes(), word(2).bytes()) {
            (Verb::Watch, ..) => Setup::Watch,
            (Verb::Multi, ..) => Setup::Multi,
            (Verb::Select, ..) if !args.get(1).is_none_or(is_zero) => Setup::Database,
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

    pub fn has_any_but_watch(&self) -> bool {
        self.0.iter().any(|&setup| setup != Setup::Watch)
    }

    /// The client no longer counts on it. Returns whether it had been refused.
    pub fn withdraw(&mut self, setup: Setup) -> bool {
        self.0.extract_if(.., |refused| *refused == setup).next().is_some()
    }
}

impl Conversation {
    #[cold]
    pub fn note_refused(&mut self, setup: Setup) {
        let is_harmless = match setup {
            // It has spoiled the transaction that it is in.
            Setup::Watch | Setup::Multi if self.transaction.is_some() => true,
            // The rest of its transaction gets `NOAUTH` too.
            Setup::Multi => self.is_stranger(),
            Setup::FirstDatabase if self.database.is_sharded() => true,
            Setup::FirstDatabase => return self.note_refused(Setup::Database),
            Setup::BeginSession => self.port == Port::Session,
            _ => false,
        };
        if !is_harmless && !self.refused_setups.0.contains(&setup) {
            self.refused_setups.0.push(setup);
        }
    }

    /// Refuses a command that rests on a refused setup.
    #[cold]
    pub fn check_setups(&self, verb: Option<Verb>, args: &[&[u8]]) -> Result<(), Refusal> {
        let refused = &self.refused_setups.0;
        let is_new_token = verb == Some(Verb::Session)
            && args.get(1).is_some_and(|word| word.eq_ignore_ascii_case(b"NEW"));
        let refusal = match verb_to_run(args).filter(|verb| !verb.is_data()) {
            None => refused.iter().find_map(|setup| setup.refusal()),
            Some(Verb::Exec) if refused.contains(&Setup::Multi) => Some(Refusal::ExecAbort),
            // A token keeps the database that it was made in.
            _ if is_new_token && refused.contains(&Setup::Database) => Setup::Database.refusal(),
            Some(_) => None,
        };
        refusal.map_or(Ok(()), Err)
    }
}

/// With a token or without, and whatever follows it.
pub fn is_exec(args: &[&[u8]]) -> bool {
    verb_to_run(args) == Some(Verb::Exec)
}

/// The command's own, unless it runs another with a token.
fn verb_to_run(args: &[&[u8]]) -> Option<Verb> {
    let runs_with_token = |word| matches!(Keyword::of(word).bytes(), b"DO" | b"RETRY");
    match (Verb::named(args.first()?), args) {
        (Some(Verb::Session), [_, word, _, name, ..]) if runs_with_token(word) => Verb::named(name),
        (verb, _) => verb,
    }
}
