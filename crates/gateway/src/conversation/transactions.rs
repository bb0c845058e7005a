//! `MULTI`, and the commands up to its end.

use super::Conversation;
use super::dispatch::Step;
use crate::command::{
    Halt, Port, Refusal, Setup, Shed, Start, Transaction, Verb, Words, integer, is_chain_word,
    name_of,
};
use crate::thread::Turn;

impl Conversation {
    pub fn outside_transaction(
        &mut self,
        turn: &Turn,
        Words { verb, args }: Words,
    ) -> Result<(), Refusal> {
        match (verb, &args[1..]) {
            (Verb::Multi, [kind]) if is_chain_word(kind) && self.client.may_resend() => {
                return Err(Refusal::other(
                    "MULTI CHAIN needs SESSION BEGIN, since a client may part its steps; \
                     send DISCARD, and then one command, as in CHAIN 3 DEBIT ann 30 3 INCRBY bob 30",
                ));
            }
            (Verb::Multi, kind @ ([] | [_])) if kind.iter().all(|word| is_chain_word(word)) => {
                self.has_sent_multi_or_exec = true;
                let is_unguarded = self.refused_setups.withdraw(Setup::Watch);
                let mut transaction = Transaction::new(turn.now.time, is_unguarded);
                transaction.watched = self.watched.take();
                let transaction =
                    if kind.is_empty() { transaction } else { transaction.into_chain() };
                (self.transaction, self.queued_lines) = (Some(Box::new(transaction)), None);
                self.withdraw(Setup::Multi);
            }
            (Verb::Exec, []) => return Err(self.refuse_lone_exec()),
            (Verb::Discard, []) if self.refused_setups.withdraw(Setup::Multi) => {
                self.reply().ok();
            }
            (Verb::Discard, []) => return Err(Refusal::other("DISCARD without MULTI")),
            (Verb::Unwatch, []) => {
                self.watched = None;
                self.withdraw(Setup::Watch);
            }
            _ => return Err(Refusal::arity(name_of(args[0]))),
        }
        Ok(())
    }

    /// A library repeats only what was unanswered when its connection broke, so its first `EXEC`
    /// may end a transaction that has run.
    fn refuse_lone_exec(&mut self) -> Refusal {
        let is_first = !std::mem::replace(&mut self.has_sent_multi_or_exec, true);
        if !(is_first && self.client.may_resend()) {
            return Refusal::other("EXEC without MULTI");
        }
        if self.port == Port::Session {
            self.halt.get_or_insert(Halt::after(&Refusal::InDoubt, self.ports));
        }
        Refusal::InDoubt
    }

    pub fn in_transaction(&mut self, turn: &mut Turn, words: Words) -> Start<Step> {
        let (Words { verb, args }, may_resend) = (words, self.client.may_resend());
        let transaction = self.transaction.as_mut().expect("the caller checked");
        let shed = transaction.is_shed.then(|| Shed::of(words, true, may_resend));
        if let Some(shed) = shed.filter(|shed| shed.words().is_none()) {
            self.refuse_shed(turn, shed);
            return Ok(Step::Taken);
        }
        match (verb, &args[1..]) {
            (Verb::Exec, []) => {
                let is_chain = transaction.is_chain();
                self.admit_transaction(turn)?;
                return match self.port {
                    _ if is_chain => self.exec_chain(turn),
                    Port::Session => self.exec(turn),
                    Port::Fast | Port::Durable => self.exec_plain(turn),
                };
            }
            (Verb::Exec, _) => return Err(Refusal::arity("exec").into()),
            // `SESSION DO token EXEC` ends it too, and runs it in the token's session.
            (Verb::Session, rest @ [_, _, _]) if words.verb_to_run() == Verb::Exec => {
                if !may_resend {
                    return self.session_command(turn, rest);
                }
                let why = "EXEC with a token needs SESSION BEGIN, since a client may part its commands; \
                           send one command, as in SESSION DO token TRANSACTION 2 INCR a 2 GET a, \
                           or SESSION DO token CHAIN";
                return Err(Refusal::other(why).into());
            }
            (Verb::Discard, []) => {
                self.transaction = None;
                self.reply().ok();
            }
            // Redis refuses this without spoiling the transaction.
            (Verb::Multi, []) => _ = self.reply().error("ERR MULTI calls can not be nested"),
            (Verb::Quit | Verb::Reset | Verb::Wait, _) => return self.local_command(turn, words),
            (Verb::Watch, _) => {
                return Err(Refusal::other("WATCH inside MULTI is not allowed").into());
            }
            // StackExchange.Redis adds this after a script. `UNWATCH` there only says `OK`.
            (Verb::Select, [index]) if integer::<u8>(index) == Ok(self.database.number()) => {
                return self.in_transaction(turn, Words::of(&[b"unwatch"]));
            }
            _ if verb.is_queued() || (verb, args.len()) == (Verb::Unwatch, 1) => {
                transaction.queue(self.database, args)?;
                self.reply().status("QUEUED");
            }
            _ => return Err(Refusal::other("Command not allowed inside a transaction").into()),
        }
        Ok(Step::Taken)
    }
}
