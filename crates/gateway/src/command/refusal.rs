//! The top-level errors of the contract, and which one a failure is to each kind of request.

use std::net::SocketAddr;

use tidemark_client_core::Failure;
use tidemark_command::chain::ChainError;
use tidemark_command::{CommandError, CrossSlot};
use tidemark_dpr::Rollback;
use tidemark_dpr::probe::planted;
use tidemark_proto::BadToken;

use super::port::Ports;

/// Why a connection's own session runs no more data commands. This is what keeps a credit from
/// running behind its unexecuted debit. Closing the connection would not, since stock clients then
/// connect again and send the credit on a new session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "an earlier command got {first_error}; send SESSION RESET on this same connection, or \
     reconnect. A pool should use the durable port {} or the fast port {}",
    .ports.durable,
    .ports.fast
)]
pub struct Halt {
    first_error: &'static str,
    ports: Ports,
}

impl Halt {
    pub fn after(refusal: &Refusal, ports: Ports) -> Halt {
        let first_error = match refusal {
            Refusal::NotRun | Refusal::NoRoom | Refusal::Stopping | Refusal::TooLate => "TRYAGAIN",
            Refusal::Excess => "TRYAGAIN",
            Refusal::ExcessButMayHaveRun => "INDOUBT",
            Refusal::InDoubt | Refusal::MayHaveRun | Refusal::HaltedButMayHaveRun(_) => "INDOUBT",
            Refusal::OutOfMemory => "OOM",
            _ => "ERR",
        };
        Halt { first_error, ports }
    }
}

const EXCESS: &str = "this pipeline cannot run before your library would give up writing it; send shorter \
    ones, or turn off its timeout or retries and give the client a name that begins with no-resend";

/// Why a command has no result. It is displayed as the error that the client gets.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "{0} means that this session's operations after number {kept} are lost; \
         send SESSION ACK {worldline} to go on",
        kept = .0.kept,
        worldline = .0.worldline
    )]
    Rollback(#[from] Rollback),
    #[error("HALTED not executed, because {0}")]
    Halted(Halt),
    #[error(
        "ERR a connection to this port has no session; give a token, or use the session port {}",
        .0.session
    )]
    NoSession(Ports),
    #[error(
        "NOSESSION this attempt was not executed, because your library could send a credit \
         without its debit; send SESSION BEGIN once (with node-redis, only if commandOptions is \
         {{ timeout: undefined }}), use tokens or CHAIN ONCE, or use the durable port {}",
        .0.durable
    )]
    NotBegun(Ports),
    #[error(
        "ERR the fast ports cannot confirm a write that has no token; send it to the durable port \
         {}, or use SESSION DO and give SESSION WAIT the token",
        .0.durable
    )]
    WaitOnFastPort(Ports),
    #[error(
        "ERR this connection has carried a token's write, which this wait would not cover; \
         give SESSION WAIT the token"
    )]
    WaitAfterToken,
    #[error("TRYAGAIN the shard could not be reached in time; the command was not executed")]
    NotRun,
    #[error(
        "UNBLOCKED a rollback undid the change that $ stood for; read again from an id that you have seen"
    )]
    LostPin,
    #[error("TRYAGAIN the gateway had no room for the command or its reply; it was not executed")]
    NoRoom,
    #[error("TRYAGAIN not executed, because {EXCESS}")]
    Excess,
    #[error(
        "INDOUBT your client may have sent this write before, but this attempt was refused: {EXCESS}"
    )]
    ExcessButMayHaveRun,
    #[error("TRYAGAIN the gateway is stopping; the command was not executed")]
    Stopping,
    #[error(
        "TRYAGAIN an earlier command took so long that your client may have sent this write again; \
         it was not executed"
    )]
    TooLate,
    #[error("TRYAGAIN this gateway cannot learn the cluster's state just now")]
    CannotKnow,
    #[error("INDOUBT the command may or may not have been executed")]
    InDoubt,
    #[error(
        "INDOUBT this attempt failed, but your client may have sent the write before, \
         on a connection that broke; see whether it took effect before you send it again"
    )]
    MayHaveRun,
    #[error(
        "INDOUBT your client may have sent this write before, but this attempt was refused: the \
         session is halted, because {0}"
    )]
    HaltedButMayHaveRun(Halt),
    #[error("OOM command not allowed when used memory > 'maxmemory'.")]
    OutOfMemory,
    #[error("BADTOKEN {0}")]
    BadToken(#[from] BadToken),
    #[error(
        "BADTOKEN the session has moved past this token, or it is too old; always use the newest"
    )]
    Superseded,
    #[error("MOVED {slot} {to}")]
    Moved { slot: u16, to: Address },
    #[error(
        "CLUSTERDOWN this node is out of touch with its cluster, and did not start this attempt; ask another"
    )]
    OutOfTouch,
    #[error(
        "CLUSTERDOWN your list of the masters may be too old; list the slots, and ask them all again"
    )]
    OldList,
    #[error("NOAUTH Authentication required.")]
    NoAuth,
    #[error("WRONGPASS invalid username-password pair or user is disabled.")]
    WrongPassword,
    #[error("NOPERM {0}")]
    NoPermission(String),
    #[error("NOPROTO unsupported protocol version")]
    NoProtocol,
    #[error("EXECABORT Transaction discarded because of previous errors.")]
    ExecAbort,
    #[error("EXECABORT Transaction discarded because its WATCH was refused.")]
    Unguarded,
    #[error(
        "EXECABORT Transaction discarded because WATCH belongs to this connection, and a token's \
         retry could not count on it. Use a script, or end it with a plain EXEC."
    )]
    WatchedWithToken,
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    CrossSlot(#[from] CrossSlot),
    #[error("ERR {0}")]
    Other(String),
}

impl Refusal {
    pub fn other(reason: impl Into<String>) -> Refusal {
        Refusal::Other(reason.into())
    }

    pub fn arity(name: &'static str) -> Refusal {
        CommandError::Arity(name).into()
    }

    pub fn syntax() -> Refusal {
        Refusal::other("syntax error")
    }

    pub fn subcommand(command: &str, subcommand: &[u8]) -> Refusal {
        let shown = subcommand[..subcommand.len().min(128)].escape_ascii();
        Refusal::Other(format!(
            "unknown subcommand or wrong number of arguments for '{shown}' of {command}"
        ))
    }

    /// Withdraws the claim that a fault kept a command from running, if an earlier attempt may have.
    /// `OOM` stays, and so does the halt behind it, or no stock client would hear that memory is full.
    pub fn doubted_if(self, may_have_run: bool) -> Refusal {
        match self {
            _ if !may_have_run || planted("call a repeated write not run") => self,
            Refusal::NotRun | Refusal::NoRoom | Refusal::Stopping | Refusal::TooLate => {
                Refusal::MayHaveRun
            }
            Refusal::Excess => Refusal::ExcessButMayHaveRun,
            Refusal::Halted(halt @ Halt { first_error: "TRYAGAIN" | "INDOUBT", .. }) => {
                Refusal::HaltedButMayHaveRun(halt)
            }
            _ => self,
        }
    }

    /// For `SESSION DO`.
    pub fn of_token(failure: Failure) -> Refusal {
        match failure {
            Failure::Lost(rollback) => rollback.into(),
            Failure::Expired => BadToken::Expired.into(),
            Failure::OtherHistory => BadToken::OtherHistory.into(),
            Failure::Stale => Refusal::Superseded,
            Failure::NotRun | Failure::Deferred | Failure::Blocked(_) => Refusal::NotRun,
            Failure::TooLong(_) => Refusal::NoRoom,
            Failure::InDoubt => Refusal::InDoubt,
            Failure::OutOfMemory => Refusal::OutOfMemory,
            Failure::Invalid(reason) => {
                Refusal::other(reason.strip_prefix("ERR ").unwrap_or(&reason))
            }
        }
    }

    /// For `SESSION DO` of a write. A stock client may have sent it to another gateway before, and
    /// only the shard could say whether that attempt ran.
    pub fn of_token_write(failure: Failure) -> Refusal {
        match failure {
            Failure::NotRun if !planted("call a repeated DO not run") => Refusal::InDoubt,
            Failure::TooLong(_) => Refusal::InDoubt,
            failure => Refusal::of_token(failure),
        }
    }

    /// For `SESSION RETRY`. That this attempt did not run says nothing about the others.
    pub fn of_retry(failure: Failure) -> Refusal {
        match failure {
            Failure::NotRun | Failure::TooLong(_) | Failure::OutOfMemory => Refusal::InDoubt,
            failure => Refusal::of_token(failure),
        }
    }

    /// For a connection's own session, which has no token to blame.
    pub fn of_connection(failure: Failure) -> Refusal {
        match failure {
            Failure::Expired => {
                Refusal::other("this connection's session has expired; send SESSION RESET")
            }
            Failure::Stale => Refusal::InDoubt,
            failure => Refusal::of_token(failure),
        }
    }
}

/// As Redis writes one, with no brackets round an IPv6 address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address(pub SocketAddr);

impl std::fmt::Display for Address {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.0.ip(), self.0.port())
    }
}

/// What a command is told that was allowed when it came, and no longer is.
#[cold]
pub fn revoked() -> Refusal {
    Refusal::NoPermission("this user's rights were changed while the command waited".to_owned())
}

/// When a command that could not start is offered again. Nothing was done.
#[derive(Clone, Copy)]
pub enum Wait {
    /// When there is a view, or a newer one, or its time is up.
    ForView,
    /// In a few milliseconds, since it waits for another thread.
    Briefly,
    /// When an earlier command has been answered.
    ForEarlier,
}

impl Wait {
    #[inline]
    pub fn when(self, is_so: bool) -> Start<()> {
        if is_so { Err(NotStarted::Waits(self)) } else { Ok(()) }
    }
}

pub enum NotStarted {
    Waits(Wait),
    Refused(Refusal),
}

/// The outcome of an attempt to start a command, or of one check on the way.
pub type Start<T> = Result<T, NotStarted>;

impl NotStarted {
    /// As [`Refusal::doubted_if`].
    #[cold]
    pub fn doubted_if(self, may_have_run: bool) -> NotStarted {
        match self {
            NotStarted::Refused(refusal) => refusal.doubted_if(may_have_run).into(),
            waits => waits,
        }
    }
}

impl<E: Into<Refusal>> From<E> for NotStarted {
    fn from(refusal: E) -> NotStarted {
        NotStarted::Refused(refusal.into())
    }
}
