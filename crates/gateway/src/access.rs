//! Who a connection is, and what it may do: `AUTH`, `ACL`, and the check of each command's rights.

use std::sync::Arc;

use super::chain::split_chain;
use super::conversation::Conversation;
use super::keyword::Keyword;
use super::refusal::Refusal;
use super::turn::Turn;
use super::users::{CATEGORIES, DEFAULT};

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
        let matches = |password: &String| blake3::hash(password.as_bytes()) == blake3::hash(given);
        self.login = match user == DEFAULT.as_bytes() {
            true => turn.config.password.as_ref().is_none_or(matches).then_some(None),
            false => turn.shared.users.log_in(user, given).map(|login| Some(Box::new(login))),
        }
        .ok_or(Refusal::WrongPassword)?;
        self.auth_deadline = None;
        Ok(())
    }

    /// For a connection that has logged in by name. If its user has been deleted, it ends.
    /// For a script, it gives the [permit](tidemark_command::permit) that must go with it.
    #[cold]
    pub fn check_rights(
        &mut self,
        turn: &Turn,
        args: &[&[u8]],
    ) -> Result<Option<Arc<[u8]>>, Refusal> {
        let (users, login) = (&turn.shared.users, self.login.as_mut().expect("the caller checked"));
        if !login.refresh(users) {
            self.is_over = true;
            return Err(Refusal::NoPermission("this user has been deleted".to_owned()));
        }
        let is_carried = |word| matches!(Keyword::of(word).bytes(), b"DO" | b"RETRY");
        let is_script = match (Keyword::of(args[0]).bytes(), args) {
            (b"SESSION", [_, word, _token, command @ ..])
                if is_carried(word) && !command.is_empty() =>
            {
                match split_chain(command)? {
                    // A chain takes no scripts.
                    Some(steps) => {
                        steps.iter().try_fold(false, |_, it| login.check(it).and(Ok(false)))
                    }
                    None => login.check(command),
                }
            }
            (b"SESSION" | b"AUTH" | b"HELLO" | b"QUIT" | b"RESET", _) => Ok(false),
            _ => login.check(args),
        }
        .map_err(Refusal::NoPermission)?;
        Ok(is_script.then(|| login.permit()))
    }

    pub fn user_name(&self) -> &str {
        self.login.as_ref().map_or(DEFAULT, |login| &login.name)
    }

    pub fn acl(&mut self, turn: &Turn, subcommand: &[u8], args: &[&[u8]]) -> Result<(), Refusal> {
        let args: Result<Vec<_>, _> = args.iter().map(|arg| str::from_utf8(arg)).collect();
        let (args, users) = (args.map_err(|_| Refusal::syntax())?, &turn.shared.users);
        let lines = match (Keyword::of(subcommand).bytes(), &args[..]) {
            (b"WHOAMI", []) => {
                let name = self.user_name().to_owned();
                self.reply().bulk(name);
                return Ok(());
            }
            (b"SETUSER", [name, rules @ ..]) => {
                users.set(name, rules).map_err(Refusal::Other)?;
                self.reply().ok();
                return Ok(());
            }
            (b"DELUSER", [_, ..]) => {
                self.reply().int(args.iter().filter(|name| users.remove(name)).count());
                return Ok(());
            }
            (b"CAT", []) => CATEGORIES.map(str::to_owned).to_vec(),
            (b"USERS", []) => [DEFAULT.to_owned()].into_iter().chain(users.names()).collect(),
            (b"LIST", []) => {
                let named = users.names().into_iter().filter_map(|name| users.describe(&name));
                ["user default on ~* &* +@all".to_owned()].into_iter().chain(named).collect()
            }
            _ => return Err(Refusal::subcommand("ACL", subcommand)),
        };
        let mut reply = self.reply();
        reply.array(lines.len());
        lines.iter().for_each(|line| _ = reply.bulk(line));
        Ok(())
    }
}
