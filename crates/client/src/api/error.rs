//! What can go wrong with a session's command, and what each error says of its fate.

use std::fmt;
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidemark_command::{Command, Reply};
use tidemark_dpr::WorldLine;
use tidemark_proto::BadToken;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    // The command ran, and took an operation number.
    /// A debit would have gone below zero, and changed nothing.
    #[error("the balance is less than the amount")]
    Insufficient,
    /// The key holds another type of value. Nothing was changed.
    #[error("the key holds the wrong type of value for this command")]
    WrongType,
    /// Any other error of the command's own, as Redis words it.
    #[error("{0}")]
    Command(String),
    /// A chain's conditions held, and then some of its commands failed on the data. The others ran,
    /// and nothing was paid back. This has each one's reply. The cluster has logged the chain.
    #[error("{}; the rest of the chain ran, and it needs repair", failures(.0))]
    NeedsRepair(Vec<Reply>),
    /// The command ran, but its reply is not of the type that was asked for.
    #[error("the command ran, but its reply is not of the type that was asked for: {0:?}")]
    Unexpected(Reply),

    // The command may have run, or may yet.
    /// It goes on. [`resolve`](super::Session::resolve) gives its outcome, and must come next.
    #[error(
        "the command was not answered in time and may still run; call resolve() for its outcome"
    )]
    TimedOut,

    // The command has no effect, and the session can go on.
    /// Every call fails with this until it is [acknowledged](super::Session::acknowledge).
    #[error(transparent)]
    Rollback(Rollback),
    /// The future of an earlier command was dropped. [`resolve`](super::Session::resolve) it first.
    #[error("an earlier command was abandoned and may have run; call resolve() for its outcome")]
    Unresolved,
    /// The call's time ran out before its command could run, or before a wait for commit was over.
    #[error("the cluster could not serve the call in time; it had no effect")]
    Unavailable,
    #[error("the shard is at its memory limit; the command did not run")]
    OutOfMemory,
    /// An unknown command, a wrong number of arguments, keys in different slots, and the like.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    BadToken(#[from] BadToken),

    // The session is over. What survives of it is still a prefix.
    #[error("the session has been idle for too long to know what it kept; start a new one")]
    Expired,
    #[error("the session has been handed over; resume it from its token to go on")]
    Exported,
    /// Nothing was sent. The parent's copy of the session is unharmed.
    #[error("this client was made before the process forked; connect again in the child")]
    Forked,
    /// Nothing was sent. What survives of the session is whatever the other cluster was given.
    #[error(
        "another cluster has taken the place of this client's, as after a restore; connect again"
    )]
    Replaced,
    /// The cluster was out of reach for so long that it has dropped the command's receipt, or its
    /// record of a rollback. Or it was replaced while the command was under way.
    #[error("whether the session's last command ran can no longer be known; start a new session")]
    InDoubt,
    #[error("the client's thread has stopped; the session's last command may or may not have run")]
    Stopped,
    /// Nothing was sent. An earlier call failed with [`InDoubt`](Self::InDoubt), or the client has
    /// [stopped](Self::Stopped).
    #[error("the session is over, and this call was not sent; start a new one")]
    Ended,
}

fn failures(replies: &[Reply]) -> String {
    let describe = |(place, reply): (u32, &Reply)| match reply {
        Reply::Error(error) => Some(format!("command {place} failed ({error})")),
        _ => None,
    };
    (1..).zip(replies).filter_map(describe).collect::<Vec<_>>().join(", ")
}

/// The kinds of error that the libraries of all languages share. Each says what became of the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// It ran and failed, and took a number.
    Command,
    /// It did not run. Fix it, or make room.
    Refused,
    /// It did not run. Try later.
    Unavailable,
    /// It has no effect. Acknowledge the rollback.
    Rollback,
    /// It may have run. Resolve it, or if the doubt is final, start a new session.
    InDoubt { is_final: bool },
    /// It was not sent. Resolve the earlier command first.
    Unresolved,
    /// It did not run. Start a new session.
    BadToken,
    /// It was not sent. Start a new session.
    Ended,
    /// A chain ran, but for some commands that failed on the data. Do not send it again.
    NeedsRepair,
    /// It ran and took effect, but its reply could not be converted.
    Unexpected,
}

impl Error {
    pub fn kind(&self) -> ErrorKind {
        match self {
            Error::Insufficient | Error::WrongType | Error::Command(_) => ErrorKind::Command,
            Error::OutOfMemory | Error::Invalid(_) => ErrorKind::Refused,
            Error::Unavailable => ErrorKind::Unavailable,
            Error::Rollback(_) => ErrorKind::Rollback,
            Error::TimedOut => ErrorKind::InDoubt { is_final: false },
            Error::InDoubt | Error::Stopped => ErrorKind::InDoubt { is_final: true },
            Error::Unresolved => ErrorKind::Unresolved,
            Error::BadToken(_) | Error::Expired => ErrorKind::BadToken,
            Error::Exported | Error::Forked | Error::Replaced | Error::Ended => ErrorKind::Ended,
            Error::NeedsRepair(_) => ErrorKind::NeedsRepair,
            Error::Unexpected(_) => ErrorKind::Unexpected,
        }
    }

    pub(super) fn from_reply(text: &str) -> Error {
        match text.split(' ').next() {
            Some("INSUFFICIENT") => Error::Insufficient,
            Some("WRONGTYPE") => Error::WrongType,
            _ => Error::Command(text.into()),
        }
    }
}

/// A failure undid the session's newest operations. All those before them are committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rollback {
    /// The world-line that the rollback began.
    pub worldline: WorldLine,
    /// Operations `1..=kept` survived.
    pub kept: u64,
    /// Operations `kept + 1..=issued` were answered, and are lost.
    pub issued: u64,
    /// The lost operations, oldest first, but for any from before the session was resumed.
    pub lost: Vec<Operation>,
}

impl Rollback {
    pub fn lost_numbers(&self) -> RangeInclusive<u64> {
        self.kept + 1..=self.issued
    }
}

impl fmt::Display for Rollback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_SHOWN: usize = 8;
        write!(f, "a failure undid operations {:?} of the session", self.lost_numbers())?;
        for (at, operation) in self.lost.iter().take(MAX_SHOWN).enumerate() {
            write!(f, "{}{operation}", if at == 0 { ": " } else { ", " })?;
        }
        let more = if self.lost.len() > MAX_SHOWN { ", …" } else { "" };
        write!(f, "{more}; acknowledge the rollback to go on")
    }
}

impl std::error::Error for Rollback {}

/// A command that a session issued, and its number. It prints as its name and first argument, so
/// that stored values stay out of logs.
#[derive(Clone, PartialEq, Eq)]
pub struct Operation {
    pub number: u64,
    pub(super) encoded: Bytes,
}

impl Operation {
    /// The command's name in lower case, then its arguments, as [`execute`] takes them.
    ///
    /// [`execute`]: super::Session::execute
    pub fn args(&self) -> Vec<&[u8]> {
        let (command, _) = Command::parse(&self.encoded).expect("it was parsed before it was sent");
        [command.spec().name.as_bytes()].into_iter().chain(command.args()).collect()
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let args = self.args();
        write!(f, "#{} {}", self.number, args[0].to_ascii_uppercase().escape_ascii())?;
        let key = args.get(1).filter(|_| args[0] != b"exec");
        key.map_or(Ok(()), |key| write!(f, " {}", key.escape_ascii()))
    }
}

impl fmt::Debug for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
