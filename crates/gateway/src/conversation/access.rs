//! Who a connection is, and what it may do: `AUTH`, `ACL`, and the check of each command's rights.
//!
//! A command is checked as it starts. What outlasts that is checked again when its user changes: a
//! queued transaction is spoiled, a command that is blocked, or waits in a pipeline or for its shard, is
//! checked before it is sent or sent again, and a subscriber that has lost a channel is closed, as is a watcher that has lost `MONITOR`.
//! Every connection of a user that has been deleted is dropped at once, with all that it holds.

use std::time::Duration;

use tidemark_command::Database;
use tidemark_dpr::Time;
use tidemark_proto::BlockingHead;

use super::dispatch::Step;
use super::pending::Pending;
use super::{Conversation, Life};
use crate::command::{Keyword, NotStarted, Refusal, Start, Verb, Wait, Words};
use crate::thread::{GatewayConfig, Purpose, Turn};
use crate::users::{Change, DEFAULT, Edit, Login, categories};

/// Bounds the work of one `ACL` command.
const MAX_ACL_ARGS: usize = 2048;

/// How long a connection may hold its place without giving the password.
const AUTH_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Identity {
    /// Set until the password is given.
    stranger_until: Option<Time>,
    /// It stays set when `RESET` asks for the password again.
    has_given_password: bool,
    /// Set if it has logged in by name. Its rights are then checked for every command.
    login: Option<Box<Login>>,
    /// The change to the users that its next command has asked for.
    editing: Option<Box<(Edit, crate::users::Outcome)>>,
}

impl Identity {
    pub(super) fn require_password(&mut self, config: &GatewayConfig, now: Time) {
        self.stranger_until = config.password.is_some().then(|| now + AUTH_TIMEOUT);
    }

    pub(super) fn reset(&mut self, turn: &Turn) {
        self.login = None;
        if !self.is_stranger() {
            self.require_password(turn.config, turn.now.time);
        }
    }

    /// The connection has been given up.
    pub(super) fn stop_waiting(&mut self) {
        self.stranger_until = None;
    }

    #[inline]
    pub fn stranger_until(&self) -> Option<Time> {
        self.stranger_until
    }

    #[inline]
    pub fn is_stranger(&self) -> bool {
        self.stranger_until.is_some()
    }

    #[inline]
    pub fn has_always_been_stranger(&self) -> bool {
        self.is_stranger() && !self.has_given_password
    }

    #[inline]
    pub(super) fn is_named(&self) -> bool {
        self.login.is_some()
    }

    #[inline]
    pub(super) fn is_editing(&self) -> bool {
        self.editing.is_some()
    }

    #[inline]
    pub(super) fn login(&mut self) -> Option<&mut Login> {
        self.login.as_deref_mut()
    }

    #[inline]
    pub(super) fn check_database(&self, database: Database) -> Result<(), Refusal> {
        self.login.as_ref().map_or(Ok(()), |login| login.rights.check_database(database))
    }

    /// For a command that was allowed when it came.
    pub(super) fn still_allows(&mut self, command: &[u8]) -> bool {
        self.login().is_none_or(|login| login.still_allows(command))
    }
}

impl Conversation {
    /// Returns whether it has run out of time to give the password. After `RESET`, it may still be owed
    /// the replies to commands that it was entitled to, and is then given more.
    #[inline]
    pub fn is_login_overdue(&mut self, turn: &Turn) -> bool {
        if self.identity.stranger_until.is_none_or(|until| turn.now.time < until) {
            return false;
        }
        let is_owed = !self.is_idle() || !self.queue.output().is_empty();
        self.identity.require_password(turn.config, turn.now.time);
        !(self.identity.has_given_password && is_owed)
    }

    pub fn auth(
        &mut self,
        turn: &Turn,
        user: Option<&[u8]>,
        password: &[u8],
    ) -> Result<(), Refusal> {
        if user.is_none() && turn.config.password.is_none() {
            return Err(Refusal::other(
                "AUTH <password> called without any password configured for the default user. \
                 Are you sure your configuration is correct?",
            ));
        }
        self.check_password(turn, user.unwrap_or(DEFAULT.as_bytes()), password)?;
        self.reply().ok();
        Ok(())
    }

    pub fn check_password(
        &mut self,
        turn: &Turn,
        user: &[u8],
        given: &[u8],
    ) -> Result<(), Refusal> {
        // Hashes are compared in constant time, and hide the password's length too.
        let matches = |password: &str| blake3::hash(password.as_bytes()) == blake3::hash(given);
        let (users, first) = (&turn.shared.users, turn.config.password.as_deref());
        self.identity.login = match user == DEFAULT.as_bytes() {
            true => first.is_none_or(|first| users.has_password(first, matches)).then_some(None),
            false => users.log_in(user, given).map(|login| Some(Box::new(login))),
        }
        .ok_or(Refusal::WrongPassword)?;
        (self.identity.stranger_until, self.identity.has_given_password) = (None, true);
        Ok(())
    }

    pub fn user_name(&self) -> &str {
        self.identity.login.as_ref().map_or(DEFAULT, |login| &login.name)
    }

    /// For each command of a connection that has logged in by name.
    #[inline(never)]
    pub fn check_named(&mut self, words: Words) -> Start<()> {
        let rights = &mut self.identity.login().expect("the caller checked").rights;
        rights.check_whole(words.args).inspect_err(|_| self.note_forbidden(words))?;
        if (words.verb.is_data() && words.verb != Verb::Publish) || words.verb == Verb::Watch {
            self.identity.check_database(self.database)?;
        }
        // What waits in the pipeline must stay subject to the user who sent it.
        let changes_user = matches!(words.verb, Verb::Auth | Verb::Hello | Verb::Reset);
        Wait::ForEarlier.when(changes_user && (self.queue.has_plain() || !self.calls.is_empty()))
    }

    /// For a data command that does not pass through [`execute`](Self::execute), and is no script.
    #[inline]
    pub fn check_rights(&mut self, args: &[&[u8]]) -> Result<(), Refusal> {
        match &mut self.identity.login {
            None => Ok(()),
            Some(login) => login.rights.check(args).and_then(|is_script| match is_script {
                true => Err(Refusal::NoPermission("a script cannot run here".to_owned())),
                false => Ok(()),
            }),
        }
    }

    /// Takes up a change to the users. Returns whether the connection needs a turn.
    #[cold]
    pub fn review_login(&mut self, turn: &mut Turn) -> bool {
        let Some(login) = &mut self.identity.login else { return false };
        let change = login.refresh(&turn.shared.users);
        if change == Change::None {
            return false;
        }
        let has_lost_monitor = self.monitor.is_some() && login.rights.check(&[b"monitor"]).is_err();
        if change == Change::Deleted
            || has_lost_monitor
            || !login.rights.may_hear(turn.topics.of(turn.id))
        {
            turn.topics.remove_all(turn.id);
            (self.subscriber, self.stopping) = (None, None);
            self.life =
                self.life.max(if change == Change::Deleted { Life::Broken } else { Life::Over });
        }
        self.queue.forbid_unless(|command| login.still_allows(command));
        self.transaction.iter_mut().for_each(|transaction| transaction.spoil());
        self.blocked.iter_mut().for_each(|blocked| blocked.wake());
        true
    }

    /// Whether a request that the client holds must not be sent any more.
    #[cold]
    pub fn must_withdraw(&mut self, purpose: Purpose, request: &[u8], may_have_run: bool) -> bool {
        let is_the_users = match purpose {
            Purpose::Batch(_) => true,
            // The others wait for a commit, or finish what has begun on another shard.
            Purpose::Call(id) => matches!(
                self.calls.get(id).pending,
                Pending::Run(_)
                    | Pending::TokenCall(_)
                    | Pending::Chain { .. }
                    | Pending::LoneChain { .. }
            ),
            // What a pop may have taken must be found out, and put back.
            Purpose::Fetch(_) => !may_have_run && BlockingHead::split(request).is_some(),
            Purpose::Watch | Purpose::FetchCommit => false,
        };
        is_the_users && !self.identity.still_allows(request)
    }

    pub fn acl(&mut self, turn: &Turn, subcommand: &[u8], args: &[&[u8]]) -> Start<Step> {
        if args.len() > MAX_ACL_ARGS {
            return Err(
                Refusal::Other(format!("ACL takes at most {MAX_ACL_ARGS} arguments")).into()
            );
        }
        let args: Result<Vec<_>, _> =
            args.iter().map(|it| String::from_utf8(it.to_vec())).collect();
        let (args, users) = (args.map_err(|_| Refusal::syntax())?, &turn.shared.users);
        let lines: Vec<_> = match (Keyword::of(subcommand).bytes(), &args[..]) {
            (b"WHOAMI", []) => {
                let name = self.user_name().to_owned();
                self.reply().bulk(name);
                return Ok(Step::Taken);
            }
            (b"SETUSER", [name, rules @ ..]) => {
                return self
                    .edit_users(turn, Edit::Set { name: name.clone(), rules: rules.into() });
            }
            (b"DELUSER", [_, ..]) => return self.edit_users(turn, Edit::Delete { names: args }),
            (b"CAT", []) => categories().map(str::to_owned).collect(),
            (b"USERS", []) => [DEFAULT.to_owned()].into_iter().chain(users.names()).collect(),
            (b"LIST", []) => {
                let named = users.names().into_iter().filter_map(|name| users.line(&name));
                ["user default on ~* &* +@all".to_owned()].into_iter().chain(named).collect()
            }
            _ => return Err(Refusal::subcommand("ACL", subcommand).into()),
        };
        let mut reply = self.reply();
        reply.array(lines.len());
        lines.iter().for_each(|line| _ = reply.bulk(line));
        Ok(Step::Taken)
    }

    /// The command is offered again and again until the driver has written the file.
    fn edit_users(&mut self, turn: &Turn, edit: Edit) -> Start<Step> {
        let outcome = match self.identity.editing.take().filter(|it| it.0 == edit) {
            Some(editing) => editing.1,
            None => turn.shared.users.edit(edit.clone()).map_err(Refusal::other)?,
        };
        match (outcome.get(), &edit) {
            (Some(Ok(_)), Edit::Set { .. }) => _ = self.reply().ok(),
            (Some(&Ok(deleted)), Edit::Delete { .. }) => _ = self.reply().int(deleted),
            (Some(Err(why)), _) => {
                return Err(Refusal::other(why.replace(['\r', '\n'], " ")).into());
            }
            (None, _) if turn.is_overdue => return Err(Refusal::InDoubt.into()),
            (None, _) => {
                self.identity.editing = Some(Box::new((edit, outcome)));
                return Err(NotStarted::Waits(Wait::Briefly));
            }
        }
        Ok(Step::Taken)
    }
}
