//! The short way from a cluster client to its worker's shards.
//!
//! Nearly every command is short, is for one of the worker's own slots, and can run at once. Such commands
//! are gathered from the front of each idle connection's input, and the worker runs them in order, while
//! the gateway waits. Their replies go straight to the output. Nothing is queued, timed or kept.
//!
//! A command leaves its input only once it has run. So whatever does not fit, or is refused, simply
//! goes the usual way in its connection's turn, with all that is behind it. Only that way gives errors.
//!
//! With mirrors, the usual way takes a round trip. So tokens behind such a command still run at once, and only
//! their replies queue. Every token is then [held](crate::queue::HeldTokens) in the output.

use std::sync::LazyLock;

use tidemark_client_core::Core;
use tidemark_command::{Command, Database, Route, SPECS, encode_command, shard_of};
use tidemark_dpr::{Attempt, ClientId, RanAt, ShardId};
use tidemark_proto::{Reply, ReplyLimit, Request, StartBy, Token, TokenClaim};

use super::Conversation;
use super::cluster::admission::Applicant;
use super::tokens::{is_ready, release_receipt};
use crate::command::{Port, Verb, slot_for_clients};
use crate::queue::UnmarkedToken;
use crate::resp::parse_short;
use crate::thread::{Tag, Turn};

/// With their requests, tokens and replies, so many stay in the processor's cache.
const ROUND_COMMANDS: usize = 128;
/// For the same reason, a round of large values ends at about this much of requests, or of replies.
const ROUND_BYTES: usize = 64 << 10;
const MIN_ROUND_COMMANDS: usize = 4;
/// A longer reply needs room reserved for it.
const MAX_REPLY_BYTES: usize = 64 << 10;

/// By each command's number, whether the gateway does no more than pass it on.
static IS_PASSED_ON: LazyLock<Vec<bool>> = LazyLock::new(|| {
    let names = SPECS.iter().map(|spec| spec.name.as_bytes());
    names.map(|name| Verb::named(name) == Verb::Data).collect()
});

/// The commands that the worker is given together.
pub struct Round {
    /// Names the receipts of plain writes. They all use one slot, since each ends before the next.
    pub client: ClientId,
    serial: u64,
    /// Judged by the replies of the last round.
    max_calls: usize,
    pub requests: Vec<u8>,
    pub calls: Vec<DirectCall>,
    /// Of the calls that have one.
    pub tokens: Vec<Token>,
}

#[derive(Clone, Copy)]
pub struct DirectCall {
    pub input_bytes: u32,
    is_write: bool,
    pub has_token: bool,
}

impl Round {
    pub fn new(core: &mut Core<Tag>) -> Round {
        let (requests, calls, tokens) = Default::default();
        let client = core.new_client_id();
        Round { client, serial: 0, max_calls: ROUND_COMMANDS, requests, calls, tokens }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.calls.len() == self.max_calls || self.requests.len() >= ROUND_BYTES
    }

    /// Empties it, once its calls have had this much of replies.
    pub fn end(&mut self, reply_bytes: usize) {
        self.max_calls = (ROUND_BYTES * self.calls.len() / reply_bytes.max(1))
            .clamp(MIN_ROUND_COMMANDS, ROUND_COMMANDS);
        self.requests.clear();
        self.calls.clear();
        self.tokens.clear();
    }
}

impl Conversation {
    #[inline]
    pub fn may_go_direct(&self, turn: &Turn) -> bool {
        let has_mirrors = || turn.core.view().is_some_and(|it| !it.streams.is_empty());
        (self.is_idle() || (!self.queue.has_plain() && has_mirrors()))
            && self.takes_commands(turn)
            && self.is_ordinary()
            && self.stopping.is_none()
            && !turn.is_replaced
            && !turn.shared.monitors.want_commands(turn.now.time)
            && !self.identity.is_editing()
            && !self.cluster_client.iter().any(|it| it.random_picks.is_redirecting(turn))
            && self.calls.forecast.bytes().max(self.queue.forecast().bytes()) <= MAX_REPLY_BYTES
    }

    /// Adds commands from the front of `input` to the round, for as long as they fit.
    #[inline]
    pub fn gather_direct(&mut self, turn: &mut Turn, mut input: &[u8], round: &mut Round) {
        while !round.is_full()
            && let Some(bytes) = self.gather_one(turn, input, round)
        {
            input = &input[bytes..];
        }
    }

    #[inline(always)]
    fn gather_one(&mut self, turn: &mut Turn, input: &[u8], round: &mut Round) -> Option<usize> {
        let mut words = [&[][..]; _];
        let (args, input_bytes) = parse_short(input, &mut words)?;
        let (text, args) = match args {
            [session, run, text, args @ ..] if is_word(session, b"session") => {
                (Some(*text).filter(|_| is_word(run, b"do")).map(Some)?, args)
            }
            _ if !self.calls.is_empty() => return None,
            _ if self.port == Port::Fast => (None, args),
            _ => return None,
        };
        if let Some(login) = self.identity.login() {
            text.map_or(Ok(()), |_| login.rights.check_implied("session", b"do")).ok()?;
            self.check_rights(args).ok()?;
        }
        let scratch = &mut *turn.scratch;
        scratch.clear();
        encode_command(scratch, args);
        let command = Command::parse_lone(scratch);
        let command = command.filter(|it| IS_PASSED_ON[usize::from(it.number())])?;
        let Ok(route @ Route::Slot(_)) = command.route() else { return None };
        let (view, is_write) = (turn.core.view()?, command.is_write());
        let slot = slot_for_clients(command, Database::SHARDED, route)?;
        let shard = shard_of(slot, view.settings.shards);
        if turn.core.server_of(shard)? != turn.home?.address
            || !turn.core.is_lane_clear(shard)
            || self.admit(turn, Applicant { slot: Some(slot), has_token: text.is_some() }).is_err()
        {
            return None;
        }
        round.serial += 1;
        let mut request = Request {
            worldline: view.frontier.worldline,
            shard,
            slot: 0,
            serial: round.serial,
            after: None,
            stamp: turn.core.stamp(),
            attempt: Attempt::First,
            start_by: StartBy::JUDGED,
            asks_last_change: false,
            versions_waited: 0,
            is_near_deadline: false,
            is_plain: text.is_none(),
            reply_limit: ReplyLimit::at_least(MAX_REPLY_BYTES),
            token: None,
            commands: &[],
        };
        let call =
            DirectCall { input_bytes: input_bytes as u32, is_write, has_token: text.is_some() };
        if let Some(text) = text {
            round.tokens.push(turn.core.read_token(turn.now, text).ok()?);
            let token = round.tokens.last_mut().expect("it was just pushed");
            let (session, made_in) = (token.session.id(), token.session.worldline());
            let fits = token.basis.database.is_sharded()
                && is_ready(turn, token)
                && !self.calls.is_running(session)
                && turn.core.may_go_on(turn.now, &mut token.session, token.basis.point, shard);
            if !fits {
                round.tokens.pop();
                return None;
            }
            let number = token.session.issued() + 1;
            request.token = Some(TokenClaim { session, number, made_in });
            (request.after, request.stamp) = (token.session.after(), token.stamp);
        }
        Request { commands: turn.scratch, ..request }.encode(&mut round.requests);
        round.calls.push(call);
        Some(input_bytes)
    }

    /// Answers a call, and returns true, if it ran.
    #[inline(always)]
    pub fn finish_direct(
        &mut self,
        turn: &mut Turn,
        call: DirectCall,
        token: Option<&mut Token>,
        reply: Reply,
    ) -> bool {
        let Some((at, replies)) = turn.core.take_direct(turn.now.time, reply) else { return false };
        let RanAt { shard, part, .. } = at;
        let (start, mut unmarked) = (self.queue.reply_position(), None);
        if let Some(token) = token {
            let writes: Option<ShardId> = call.is_write.then_some(shard);
            self.client.note_token_write_if(call.is_write);
            release_receipt(turn, token.receipt, &mut token.session, writes);
            token.session.record_in(at.edge(), part, 1, turn.now.time);
            let text_bytes = self.begin_token_reply(turn, &mut token.session, writes, token.basis);
            unmarked =
                UnmarkedToken::of(&token.session, self.queue.reply_position() - start, text_bytes);
        } else {
            self.client.note_write_if(call.is_write);
        }
        self.relay(replies, 1);
        // The connection may have been given up since.
        let held = unmarked.filter(|_| !self.is_over()).map(|token| (start, token));
        self.queue.file(turn, held);
        true
    }
}

/// `lower` is all letters.
#[inline(always)]
fn is_word<const N: usize>(word: &[u8], lower: &[u8; N]) -> bool {
    <[u8; N]>::try_from(word).is_ok_and(|word| word.map(|byte| byte | 0x20) == *lower)
}
