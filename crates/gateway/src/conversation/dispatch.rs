//! The checks that every command passes, the choice of its handler, and what a refusal does.

use super::Conversation;
use super::runs::Run;
use crate::command::{Halt, NotStarted, Port, Refusal, Setup, Shed, Start, Verb, Wait, Words};
use crate::resp::Limits;
use crate::thread::Turn;

/// How a command started.
pub enum Step {
    /// It is answered or pending.
    Taken,
    /// It begins a run, which the commands behind it may join.
    Run(Run),
}

impl Conversation {
    /// Call [`file_reply`](Self::file_reply) after this.
    #[inline]
    pub fn execute(&mut self, turn: &mut Turn, words: Words) -> Result<Step, Wait> {
        match self.dispatch(turn, words) {
            Ok(step) => {
                self.note_taken(turn, words.args);
                Ok(step)
            }
            Err(NotStarted::Waits(wait)) => Err(wait),
            Err(NotStarted::Refused(refusal)) => Ok(self.refuse_command(words, refusal)),
        }
    }

    /// Whether nothing that it has said so far bears on its next data command, but for its user's rights.
    /// If so, that command may also go [the short way](super::direct).
    #[inline]
    pub(super) fn is_ordinary(&self) -> bool {
        self.client.has_opened()
            && !self.identity.is_stranger()
            && self.subscriber.is_none()
            && self.monitor.is_none()
            && self.refused_setups.is_empty()
            && self.transaction.is_none()
    }

    #[inline]
    fn dispatch(&mut self, turn: &mut Turn, words: Words) -> Start<Step> {
        let Words { verb, args } = words;
        if self.identity.is_named() {
            self.check_named(words)?;
        }
        let Some((_, rest)) = args.split_first() else { return Ok(Step::Taken) };
        self.is_at_watched_exec = false;
        if !self.handshake.is_over() {
            self.follow_handshake(verb);
        }
        if !self.is_ordinary()
            && let Some(step) = self.check_state(words)?
        {
            return Ok(step);
        }
        // A session halts at its first fault, and a cluster client is sent elsewhere. So neither is untimed.
        if matches!(verb, Verb::Script | Verb::Publish | Verb::Subscribe(_))
            && self.port != Port::Session
            && self.cluster_client.is_none()
        {
            self.client.note_application(args);
        }
        match verb {
            Verb::Data
            | Verb::Script
            | Verb::Blocking
            | Verb::Chain
            | Verb::Publish
            | Verb::Subscribe(_)
            | Verb::Watch
            | Verb::Session
                if turn.is_replaced =>
            {
                self.end_with("ERR this cluster is closed for good, since a standby has taken its place; connect to that");
                Ok(Step::Taken)
            }
            _ if self.transaction.is_some() => self.in_transaction(turn, words),
            Verb::Data => self.data_command(turn, args),
            Verb::Script => self.start_script_command(turn, args),
            Verb::Blocking => self.start_blocking(turn, args),
            Verb::Chain => self.start_chain(turn, args),
            Verb::Publish => self.publish(turn, args),
            Verb::Subscribe(kind) if !rest.is_empty() => self.subscribe(turn, kind, rest),
            Verb::Unsubscribe(kind) => self.unsubscribe(turn, kind, rest),
            Verb::Watch if !rest.is_empty() => self.watch(turn, rest),
            Verb::Session => self.session_command(turn, rest),
            _ => self.local_command(turn, words),
        }
    }

    /// What follows from not being [ordinary](Self::is_ordinary). It gives a step if it has answered.
    fn check_state(&mut self, words: Words) -> Start<Option<Step>> {
        self.client.note_command(words);
        if self.identity.is_stranger() && !words.verb.admits_strangers() {
            return Err(Refusal::NoAuth.into());
        }
        self.check_monitor(words.verb)?;
        if let Some(step) = self.as_subscriber(words)? {
            return Ok(Some(step));
        }
        if !self.refused_setups.is_empty() {
            self.refused_setups.check(words)?;
        }
        Ok(None)
    }

    #[inline(always)]
    pub(super) fn data_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        match self.port {
            Port::Session => self.start_data(turn, args),
            Port::Fast | Port::Durable => self.start_plain(turn, args),
        }
    }

    /// What a data command without a token is told, if this attempt at it was refused.
    #[cold]
    pub(super) fn of_attempt(&self, refusal: Refusal, is_write: bool) -> Refusal {
        refusal.doubted_if(is_write && self.client.may_resend())
    }

    /// [`Turn::allow_tokenless`], with the same doubt.
    #[inline]
    pub(super) fn allow_attempt(&self, turn: &Turn, may_write: bool, is_write: bool) -> Start<()> {
        turn.allow_tokenless(may_write)
            .map_err(|it| it.doubted_if(is_write && self.client.may_resend()))
    }

    pub fn refuse_large(&mut self, first_words: Words) -> Step {
        let (mib, args) = (Limits::TRUSTED.bytes >> 20, Limits::TRUSTED.args);
        let why = format!("a command may have at most {mib} MiB and {args} arguments; split it");
        self.refuse_command(first_words, Refusal::Other(why))
    }

    #[cold]
    fn refuse_command(&mut self, words: Words, refusal: Refusal) -> Step {
        self.refuse_as(Setup::of(words), words.verb_to_run() == Verb::Exec, refusal);
        Step::Taken
    }

    /// What a refusal does to the connection depends on the command alone, and never on the reason.
    /// An `EXEC` ends its transaction, or the connection's next user would be inside that.
    fn refuse_as(&mut self, setup: Option<Setup>, is_exec: bool, refusal: Refusal) {
        setup.into_iter().for_each(|setup| self.note_refused(setup));
        if is_exec {
            self.transaction = None;
            if refusal.to_string().starts_with("TRYAGAIN") {
                self.queue.note_failed_read();
            }
            self.refused_setups.withdraw(Setup::Multi);
        }
        self.refuse(refusal);
    }

    pub(super) fn refuse(&mut self, refusal: Refusal) {
        self.transaction.iter_mut().for_each(|transaction| transaction.spoil());
        if let Some(client) = &mut self.cluster_client {
            client.is_turned_away |= refusal == Refusal::OutOfTouch;
        }
        self.reply().error(refusal);
    }

    #[cold]
    fn note_refused(&mut self, setup: Setup) {
        let is_harmless = match setup {
            // It has spoiled the transaction that it is in.
            Setup::Watch | Setup::Multi if self.transaction.is_some() => true,
            // The rest of its transaction gets `NOAUTH` too.
            Setup::Multi => self.identity.is_stranger(),
            Setup::FirstDatabase if self.database.is_sharded() => true,
            Setup::FirstDatabase => return self.note_refused(Setup::Database),
            Setup::BeginSession => self.port == Port::Session,
            _ => false,
        };
        if !is_harmless {
            self.refused_setups.add(setup);
        }
    }

    /// Answers a command that was shed.
    #[cold]
    pub fn refuse_shed(&mut self, turn: &mut Turn, shed: Shed) {
        if let Some(words) = shed.words() {
            _ = self.execute(turn, Words::of(words));
            return;
        }
        let is_data =
            matches!(shed, Shed::Data | Shed::RepeatedWrite) || self.transaction.is_some();
        let mut is_write = shed == Shed::RepeatedWrite;
        if let Some(transaction) = &mut self.transaction {
            transaction.has_write |= is_write;
            is_write = transaction.has_write;
        } else {
            // It may end a transaction whose `MULTI` went on another connection.
            is_write |= shed == Shed::Exec;
        }
        // `EXECABORT` would say that it never ran, and with a token an earlier attempt may have.
        self.transaction.iter_mut().for_each(|transaction| transaction.shed());
        let cause = if self.stopping.is_some() {
            Refusal::Stopping
        } else if self.client.gives_up_slow_writes() && !self.has_timed_out(turn) {
            Refusal::Excess
        } else {
            Refusal::NoRoom
        };
        let refusal = if matches!(shed, Shed::Token | Shed::TokenExec) {
            Refusal::InDoubt
        } else if is_data && self.port == Port::Session {
            self.refusal_if_halted(turn).unwrap_or_else(|| {
                let refusal = self.of_attempt(cause.clone(), is_write);
                self.halt = Some(Halt::after(&refusal, self.ports));
                cause
            })
        } else {
            cause
        };
        let setup = if let Shed::Setup(setup) = shed { Some(setup) } else { None };
        let is_exec = matches!(shed, Shed::Exec | Shed::TokenExec);
        self.refuse_as(setup, is_exec, self.of_attempt(refusal, is_write));
    }

    /// Gives up any transaction or watches, for want of room.
    pub fn shed_guards(&mut self) {
        if self.watched.take().is_some() {
            self.note_refused(Setup::Watch);
        }
        self.transaction.iter_mut().for_each(|transaction| transaction.shed());
    }
}
