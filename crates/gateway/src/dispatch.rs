//! Gives each new command, and each request that comes back, to its handler.
//!
//! Each handler is a part of `impl Conversation`, in a file of its own. It writes a reply, or
//! returns a [`Refusal`], or hands a request to the client and notes what is [`Pending`].

use tidemark_client_core::{Answer, Failure};
use tidemark_dpr::Session;

use super::catalog::Verb;
use super::conversation::{Conversation, Step};
use super::limits::{MAX_BACKLOG_BYTES, MAX_HELD_REPLY_BYTES};
use super::outbox::Running;
use super::pending::Pending;
use super::port::Port;
use super::refusal::Refusal;
use super::resp::Limits;
use super::tag::{PlaceId, Purpose};
use super::tools::info;
use super::turn::Turn;

impl Conversation {
    /// Call [`file_reply`](Self::file_reply) after this, or after any other way to a new reply.
    #[inline]
    pub fn execute(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Step {
        let is_named = self.login.is_some() && !args.is_empty();
        let permit = match is_named.then(|| self.check_rights(turn, args)) {
            Some(Err(refusal)) => return self.refuse(refusal),
            Some(Ok(permit)) => permit,
            None => None,
        };
        let permitted = permit.as_deref().map(|permit| [args, &[permit]].concat());
        let args = permitted.as_deref().unwrap_or(args);
        let Some((name, rest)) = args.split_first() else { return Step::Taken };
        let verb = Verb::named(name);
        if self.subscriber.is_some()
            && let Some(outcome) = self.as_subscriber(verb, args)
        {
            return outcome.unwrap_or_else(|refusal| self.refuse(refusal));
        }
        let outcome = match verb {
            verb if self.is_unauthenticated()
                && !verb.is_some_and(Verb::is_allowed_before_auth) =>
            {
                Err(Refusal::NoAuth)
            }
            verb if self.transaction.is_some() => self.in_transaction(turn, verb, args),
            None => self.data_command(turn, args),
            Some(Verb::Blocking) => self.blocking_command(turn, args),
            Some(Verb::Watch) if !rest.is_empty() => self.watch(turn, rest),
            Some(Verb::Publish) => self.publish(turn, args),
            Some(Verb::Subscribe(kind)) if !rest.is_empty() => self.subscribe(turn, kind, rest),
            Some(Verb::Unsubscribe(kind)) => Ok(self.unsubscribe(turn, kind, rest)),
            Some(Verb::Session) => self.session_command(turn, rest),
            Some(verb) => self.local_command(turn, verb, args),
        };
        outcome.unwrap_or_else(|refusal| self.refuse(refusal))
    }

    #[inline(always)]
    pub fn data_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        match self.port {
            Port::Session => self.start_data(turn, args),
            Port::Fast | Port::Durable => self.start_plain(turn, args),
        }
    }

    #[cold]
    fn blocking_command(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        if self.prepare_to_block(turn, args)? {
            self.data_command(turn, args)
        } else {
            Ok(Step::Later)
        }
    }

    /// Any command between `MULTI` and its end.
    fn in_transaction(
        &mut self,
        turn: &mut Turn,
        verb: Option<Verb>,
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        let is_chain = self.transaction.as_ref().is_some_and(|it| it.is_chain());
        match (verb, args) {
            (Some(Verb::Exec), [_]) if is_chain => return self.exec_chain(turn),
            (Some(Verb::Exec), [_]) if self.port == Port::Session => return self.exec(turn),
            (Some(Verb::Exec), [_]) => return self.exec_plain(turn),
            (Some(Verb::Exec), _) => return Err(Refusal::arity("exec")),
            (Some(Verb::Session), [_, rest @ ..]) => {
                return self.session_in_transaction(turn, rest);
            }
            (Some(Verb::Discard), [_]) => {
                self.transaction = None;
                self.reply().ok();
            }
            (Some(Verb::Multi), [_] | [_, _]) => {
                // Redis refuses this without spoiling the transaction.
                self.reply().error("ERR MULTI calls can not be nested");
            }
            (Some(Verb::Watch), _) => {
                self.reply().error("ERR WATCH inside MULTI is not allowed");
            }
            (Some(verb @ (Verb::Quit | Verb::Reset)), _) => {
                return self.local_command(turn, verb, args);
            }
            (Some(Verb::Info), [_, sections @ ..]) => {
                // No shard knows these figures, so the transaction only carries them to their place.
                return match info::text(turn, sections) {
                    Ok(text) => self.in_transaction(turn, None, &[b"echo", text.as_bytes()]),
                    Err(at) => Ok(Step::NotBefore(at)),
                };
            }
            (
                None | Some(Verb::Ping | Verb::Echo | Verb::Time | Verb::Blocking | Verb::Publish),
                _,
            )
            | (Some(Verb::Unwatch), [_]) => {
                self.transaction
                    .as_mut()
                    .expect("the caller checked")
                    .queue(self.database, args)?;
                self.reply().status("QUEUED");
            }
            _ => return Err(Refusal::other("Command not allowed inside a transaction")),
        }
        Ok(Step::Taken)
    }

    pub fn refuse_large(&mut self) -> Step {
        let (mib, args) = (Limits::TRUSTED.bytes >> 20, Limits::TRUSTED.args);
        let why = format!("a command may have at most {mib} MiB and {args} arguments; split it");
        self.refuse(Refusal::Other(why))
    }

    fn refuse(&mut self, refusal: Refusal) -> Step {
        if let Some(transaction) = &mut self.transaction {
            transaction.spoil();
        }
        self.reply().error(refusal);
        Step::Taken
    }

    #[inline]
    pub fn complete(
        &mut self,
        turn: &mut Turn,
        purpose: Purpose,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        match purpose {
            Purpose::Place(place) => self.resume(turn, place, session, result),
            Purpose::Batch(batch) => self.plain.complete(turn, batch, session.worldline(), result),
            Purpose::Watch => self.plain.end_watch(),
        }
    }

    #[inline]
    fn resume(
        &mut self,
        turn: &mut Turn,
        place: PlaceId,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        let reply_bytes = result.as_ref().map_or(0, |answer| answer.replies.len());
        let running = self.outbox.take(place);
        let took = match &running.pending {
            Pending::TokenCall(token_call) if result.is_ok() => {
                token_call.time_taken(turn.now.time)
            }
            _ => None,
        };
        self.outbox.window.note(reply_bytes, took, turn.config.op_timeout);
        let unsent_bytes = self.output.bytes().len();
        let is_wanted = self.outbox.is_first(place) && unsent_bytes < MAX_BACKLOG_BYTES;
        let has_room = unsent_bytes + self.outbox.bytes() + reply_bytes <= MAX_HELD_REPLY_BYTES;
        if !(has_room || is_wanted || result.is_err())
            && matches!(&running.pending, Pending::TokenCall(token_call) if token_call.can_be_repeated())
        {
            return self.outbox.defer(place, running);
        }
        self.proceed(turn, place, running, |this, turn, pending| match pending {
            Pending::Run(run) => this.finish_run(turn, session, run, result),
            Pending::Sweep(sweep) => this.continue_sweep(turn, session, sweep, result),
            Pending::TokenCall(token_call) => {
                this.finish_token_call(turn, session, token_call, result)
            }
            Pending::Chain { .. } => this.finish_chain(turn, session, result),
            Pending::Inquiry(inquiry) => this.resume_inquiry(turn, session, inquiry, result),
        });
    }

    /// Runs a token's read again, if its reply was dropped and its turn has come. Returns whether
    /// there was one.
    #[inline]
    pub fn repeat_deferred(&mut self, turn: &mut Turn) -> bool {
        let Some((place, running)) = self.outbox.take_deferred() else { return false };
        self.proceed(turn, place, running, |this, turn, pending| match pending {
            Pending::TokenCall(token_call) => this.repeat_token_call(turn, token_call),
            _ => unreachable!("nothing else is deferred"),
        });
        true
    }

    /// Takes a command that has a place one step further.
    #[inline]
    fn proceed(
        &mut self,
        turn: &mut Turn,
        place: PlaceId,
        Running { pending, protocol, .. }: Running,
        step: impl FnOnce(&mut Self, &mut Turn, Pending),
    ) {
        let latest_protocol = std::mem::replace(&mut self.protocol, protocol);
        self.resumed = Some(place);
        step(self, turn, pending);
        self.file_reply(turn);
        (self.protocol, self.resumed) = (latest_protocol, None);
        self.outbox.drain(self.output.tail(), turn.spare);
    }
}
