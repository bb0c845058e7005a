//! The gateway's part in Lua scripts and functions. Shards run them like any other data command.
//!
//! It remembers the [`Sources`] of `EVAL`, and gives each request that runs scripts an [`Annex`].
//! And it takes whatever loads or removes code to each shard in turn,
//! as a [sweep](super::sweep) in a session, on every port. On the plain ports that is
//! answered only once it is committed, or a rollback could leave some shards with old functions, and
//! nobody would know.

mod sources;

pub use sources::Sources;
use tidemark_client_core::Failure;
use tidemark_command::annex::Annex;
use tidemark_command::{Command, Keys};
use tidemark_dpr::Session;
use tidemark_proto::MAX_REQUEST_BYTES;

use super::conversation::{Conversation, Pending};
use super::keyword::Keyword;
use super::port::Port;
use super::refusal::Refusal;
use super::turn::{Step, Turn};

/// Whether a data command is one that this module must see.
#[inline]
pub fn is_about_scripts(name: &[u8]) -> bool {
    let is = |part: &[u8], word: &str| part.eq_ignore_ascii_case(word.as_bytes());
    name.get(..4).is_some_and(|start| is(start, "EVAL"))
        || is(name, "SCRIPT")
        || is(name, "FUNCTION")
}

/// Whether `SCRIPT` or `FUNCTION` with this subcommand changes what shards keep.
pub fn changes_code(subcommand: &[u8]) -> bool {
    matches!(Keyword::of(subcommand).bytes(), b"LOAD" | b"DELETE" | b"FLUSH")
}

/// Whether it is one of the other forms of `SCRIPT` or `FUNCTION`, which count as writes only by their name.
pub fn only_reads_code(args: &[&[u8]]) -> bool {
    matches!(Keyword::of(args[0]).bytes(), b"SCRIPT" | b"FUNCTION")
        && !args.get(1).is_some_and(|subcommand| changes_code(subcommand))
}

/// Whether it is a script, or a transaction with one. It must then be [annexed](Conversation::annex).
#[inline]
pub fn runs_scripts(command: Command) -> bool {
    let is_script = |it: Command| it.spec().keys == Keys::Script;
    is_script(command) || (command.spec().keys == Keys::Nested && command.nested().any(is_script))
}

/// The first line and the length of what a `FUNCTION LOAD` loads. Any other subcommand has none.
pub fn library_outline(args: &[&[u8]]) -> Vec<Vec<u8>> {
    match args {
        [_, verb, .., code] if verb.eq_ignore_ascii_case(b"LOAD") => {
            let line = code.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
            vec![line.to_vec(), code.len().to_string().into_bytes()]
        }
        _ => Vec::new(),
    }
}

impl Conversation {
    /// Adds what its scripts need to the one command in `request`, and gives that command.
    #[inline(never)]
    pub fn annex<'a>(
        &mut self,
        sources: &mut Sources,
        request: &'a mut Vec<u8>,
    ) -> Result<Command<'a>, Refusal> {
        let needed = sources.exchange(Command::parse(request)?.0);
        let permit = self.login.as_mut().map(|login| login.rights.permit());
        if permit.is_some() || !needed.is_empty() {
            Annex::attach(request, permit, needed.iter().map(|(&sha, source)| (sha, &**source)));
        }
        if request.len() > MAX_REQUEST_BYTES {
            return Err(Refusal::other(
                "it is too large with the sources of its scripts; split it",
            ));
        }
        Ok(Command::parse(request)?.0)
    }

    pub fn start_script_command(
        &mut self,
        turn: &mut Turn,
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        let subcommand = args.get(1).copied().unwrap_or_default();
        match (Keyword::of(args[0]).bytes(), Keyword::of(subcommand).bytes()) {
            (b"FUNCTION", b"EXPORT" | b"ADOPT") => Err(Refusal::subcommand("FUNCTION", subcommand)),
            (b"SCRIPT", b"EXPORT" | b"ADOPT") => Err(Refusal::subcommand("SCRIPT", subcommand)),
            _ if self.port == Port::Session => self.start_data(turn, args),
            (b"FUNCTION" | b"SCRIPT", _) if changes_code(subcommand) => {
                self.start_plain_load(turn, args)
            }
            _ => self.start_plain(turn, args),
        }
    }

    /// It borrows the connection's own session, for which the plain ports have no other use.
    fn start_plain_load(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        if !self.is_idle() {
            return Ok(Step::Later);
        }
        turn.hold(true, Refusal::NotRun).map_or_else(
            || self.start_data(turn, args),
            |outcome| outcome.map_err(|refusal| refusal.doubted_if(true)),
        )
    }

    /// Takes the outcome of a sweep on a plain port.
    pub fn commit_plain_load(
        &mut self,
        turn: &mut Turn,
        session: Session,
        outcome: Result<Vec<u8>, Failure>,
    ) {
        let Ok(reply) = outcome else { return self.finish_plain_load(turn, session, None) };
        let until = (turn.now.time + turn.config.op_timeout).min(self.last_moment(turn, true));
        let tag = self.suspend(turn, &session, Pending::PlainLoad(reply));
        turn.core.wait_committed(turn.now, session, Some(until), tag);
    }

    /// With no reply, some shards may have been changed.
    pub fn finish_plain_load(&mut self, turn: &Turn, session: Session, reply: Option<Vec<u8>>) {
        let worldline = turn.view().frontier.worldline;
        self.session = Some(Session::restore(session.id(), worldline, 0, [], turn.now.time));
        match reply {
            Some(reply) => self.relay(&reply, 1),
            None => _ = self.reply().error(Refusal::InDoubt),
        }
    }
}
