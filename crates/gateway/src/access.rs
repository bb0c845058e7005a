//! Who a connection is, and what it may do: `AUTH`, `ACL`, and the check of each command's rights.
//!
//! A command is checked as it starts. What outlasts that is checked again when its user changes: a
//! queued transaction is spoiled, a command that is blocked or waits in a pipeline is checked before it
//! is sent, and a subscriber that has lost a channel is closed. Every connection of a user that has
//! been deleted is dropped at once, with all that it holds.

use super::catalog::Verb;
use super::conversation::Conversation;
use super::keyword::Keyword;
use super::refusal::Refusal;
use super::turn::{Step, Turn};
use super::users::{CATEGORIES, Change, DEFAULT, Edit};

/// Bounds the work of one `ACL` command.
const MAX_ACL_ARGS: usize = 2048;

/// What a command is told that was allowed when it came, and no longer is.
#[cold]
pub fn revoked() -> Refusal {
    Refusal::NoPermission("this user's rights were changed while the command waited".to_owned())
}

impl Conversation {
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
        self.login = match user == DEFAULT.as_bytes() {
            true => first.is_none_or(|first| users.has_password(first, matches)).then_some(None),
            false => users.log_in(user, given).map(|login| Some(Box::new(login))),
        }
        .ok_or(Refusal::WrongPassword)?;
        (self.stranger_until, self.has_given_password) = (None, true);
        Ok(())
    }

    pub fn user_name(&self) -> &str {
        self.login.as_ref().map_or(DEFAULT, |login| &login.name)
    }

    /// Runs a command of a connection that has logged in by name.
    #[inline(never)]
    pub fn dispatch_named(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        let rights = &mut self.login.as_mut().expect("the caller checked").rights;
        rights.check_whole(args).inspect_err(|_| self.note_forbidden(args))?;
        let verb = args.first().and_then(|name| Verb::named(name));
        // What waits in the pipeline must stay subject to the user who sent it.
        if matches!(verb, Some(Verb::Auth | Verb::Hello | Verb::Reset))
            && !(self.plain.is_empty() && self.outbox.is_empty())
        {
            return Ok(Step::Later);
        }
        self.dispatch(turn, args)
    }

    /// For a data command that does not pass through [`execute`](Self::execute), and is no script.
    #[inline]
    pub fn check_rights(&mut self, args: &[&[u8]]) -> Result<(), Refusal> {
        match &mut self.login {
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
        let Some(login) = &mut self.login else { return false };
        let change = login.refresh(&turn.shared.users);
        if change == Change::None {
            return false;
        }
        if change == Change::Deleted || !login.rights.may_hear(turn.topics.of(turn.id)) {
            turn.topics.remove_all(turn.id);
            (self.subscriber, self.stopping, self.is_over) = (None, None, true);
        }
        self.is_broken |= change == Change::Deleted;
        self.plain.forbid_unless(|command| login.still_allows(command));
        self.transaction.iter_mut().for_each(|transaction| transaction.spoil());
        self.blocked.iter_mut().for_each(|blocked| blocked.wake());
        true
    }

    pub fn acl(&mut self, turn: &Turn, subcommand: &[u8], args: &[&[u8]]) -> Result<Step, Refusal> {
        if args.len() > MAX_ACL_ARGS {
            return Err(Refusal::Other(format!("ACL takes at most {MAX_ACL_ARGS} arguments")));
        }
        let args: Result<Vec<_>, _> =
            args.iter().map(|it| String::from_utf8(it.to_vec())).collect();
        let (args, users) = (args.map_err(|_| Refusal::syntax())?, &turn.shared.users);
        let lines = match (Keyword::of(subcommand).bytes(), &args[..]) {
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
            (b"CAT", []) => CATEGORIES.map(str::to_owned).to_vec(),
            (b"USERS", []) => [DEFAULT.to_owned()].into_iter().chain(users.names()).collect(),
            (b"LIST", []) => {
                let named = users.names().into_iter().filter_map(|name| users.line(&name));
                ["user default on ~* &* +@all".to_owned()].into_iter().chain(named).collect()
            }
            _ => return Err(Refusal::subcommand("ACL", subcommand)),
        };
        let mut reply = self.reply();
        reply.array(lines.len());
        lines.iter().for_each(|line| _ = reply.bulk(line));
        Ok(Step::Taken)
    }

    /// The command is offered again and again until the driver has written the file.
    fn edit_users(&mut self, turn: &Turn, edit: Edit) -> Result<Step, Refusal> {
        let outcome = match self.editing.take().filter(|it| it.0 == edit) {
            Some(editing) => editing.1,
            None => turn.shared.users.edit(edit.clone()).map_err(Refusal::other)?,
        };
        match (outcome.get(), &edit) {
            (Some(Ok(_)), Edit::Set { .. }) => _ = self.reply().ok(),
            (Some(&Ok(deleted)), Edit::Delete { .. }) => _ = self.reply().int(deleted),
            (Some(Err(why)), _) => return Err(Refusal::other(why.replace(['\r', '\n'], " "))),
            (None, _) if turn.is_overdue => return Err(Refusal::InDoubt),
            (None, _) => {
                self.editing = Some(Box::new((edit, outcome)));
                return Ok(Step::Soon);
            }
        }
        Ok(Step::Taken)
    }
}
