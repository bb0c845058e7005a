//! The gateway's part in Lua scripts and functions. Shards run them like any other data command.
//!
//! It remembers the [`Sources`] of `EVAL`, and gives each request that runs scripts an [`Annex`].
//! And it takes whatever loads or removes code to each shard in turn,
//! as a [sweep](super::sweeps) in a session, on every port. On the plain ports that is
//! answered only once it is committed, or a rollback could leave some shards with old functions, and
//! nobody would know.

use tidemark_command::Command;
use tidemark_command::annex::Annex;
use tidemark_proto::MAX_REQUEST_BYTES;

use super::Conversation;
use super::dispatch::Step;
use crate::command::{Keyword, Port, Refusal, Start, Wait, changes_code};
use crate::thread::{Sources, Turn};

impl Conversation {
    /// Adds what its scripts need to the one command in `request`, and gives that command.
    #[inline(never)]
    pub fn annex<'a>(
        &mut self,
        sources: &mut Sources,
        request: &'a mut Vec<u8>,
    ) -> Result<Command<'a>, Refusal> {
        let needed = sources.exchange(Command::parse(request)?.0);
        let permit = self.identity.login().map(|login| login.rights.permit());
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

    pub fn start_script_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        let subcommand = args.get(1).copied().unwrap_or_default();
        match (Keyword::of(args[0]).bytes(), Keyword::of(subcommand).bytes()) {
            (b"FUNCTION", b"EXPORT" | b"ADOPT") => {
                Err(Refusal::subcommand("FUNCTION", subcommand).into())
            }
            (b"SCRIPT", b"EXPORT" | b"ADOPT") => {
                Err(Refusal::subcommand("SCRIPT", subcommand).into())
            }
            _ if self.port == Port::Session => self.start_data(turn, args),
            (b"FUNCTION" | b"SCRIPT", _) if changes_code(subcommand) => {
                self.start_plain_load(turn, args)
            }
            _ => self.start_plain(turn, args),
        }
    }

    /// It borrows the connection's own session, for which the plain ports have no other use.
    fn start_plain_load(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        Wait::ForEarlier.when(!self.is_idle())?;
        turn.allow_tokenless(true).map_err(|it| it.doubted_if(true))?;
        self.start_data(turn, args)
    }
}
