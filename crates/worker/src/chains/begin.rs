//! A client's request for a chain, which the home records unless it is wrong whatever the data.
//!
//! The request is answered at once, with the chain's number while it is open. The reply follows on
//! the same link when it closes. A client that loses the link, or sees a rollback, asks again.
//!
//! A request whose name an open chain has is deferred with that chain's number, and asks again when it closes.

use std::fmt::Display;

use tidemark_command::chain::{Chain, ChainError, require_simple};
use tidemark_command::{Command, shard_of};
use tidemark_dpr::probe::{note_start, planted};
use tidemark_dpr::{Caller, ChainNumber, Claim, Now};
use tidemark_proto::{Link, ONE_CHAIN_CLAIM, Outcome, Request, RequestFrame, Trust};
use xxhash_rust::xxh3::xxh3_64;

use super::{Chains, Cost, Operation, Turn};
use crate::Tuning;
use crate::context::{Context, Visitor};
use crate::requests::admit::{NOT_SERVING, admit_to_reading, admit_to_turn};
use crate::requests::{MAX_JUMP, MAX_UNSENT_BYTES, Requests};
use crate::run::Run;

/// Only commands that end within this much of a chain have their arguments tried, since a trial runs the
/// command. The chain's check finds what is wrong with the others.
const MAX_TRIED_BYTES: usize = 64 << 10;
/// About how often a chain is read through, to parse it, route it and record it.
const READINGS: usize = 8;

impl Chains {
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        now: Now,
        requests: &mut Requests,
        link: Link,
        frame: RequestFrame,
    ) {
        let (request, visitor, mut body) = (frame.decode(), cx.visitor(link), Vec::new());
        let verdict = match visitor.is_some_and(|it| it.is_misdirected) {
            true => Err(NOT_SERVING),
            false => admit_to_turn(&requests.budget, cx.links.out(link).len() >= MAX_UNSENT_BYTES),
        };
        let outcome = claim_of(visitor, &request).and_then(|claim| match verdict {
            Err(refusal) => Ok(refusal),
            Ok(()) => self.begin(cx, (now, requests), &request, &claim, &mut body),
        });
        let outcome = outcome.unwrap_or_else(|reason| {
            body = reason.into_bytes();
            Outcome::Invalid
        });
        // A refusal takes a token's number, as if it had run. But a chain's reply names no part, since its
        // client waits for the whole version.
        let outcome = match outcome {
            Outcome::Streamed(version) if !planted("chains: a refusal claims to have parts") => {
                Outcome::Ran(version)
            }
            Outcome::Late { now: moment, .. } => {
                Outcome::Late { now: moment, is_kept: requests.late.keep(now.time, link, &request) }
            }
            other => other,
        };
        if let (Outcome::Ran(_) | Outcome::Deferred, Some(number)) =
            (outcome, ChainNumber::in_receipt(&body))
        {
            self.drivers.add_waiter((request.shard, number), link, request.reply_limit, cx);
        }
        frame.reply(cx.links.out(link), |out| {
            out.extend_from_slice(&body);
            outcome
        });
    }

    /// Fails with the reason if no attempt at the request can ever run.
    fn begin(
        &mut self,
        cx: &mut Context,
        (now, requests): (Now, &mut Requests),
        request: &Request,
        claim: &Claim,
        body: &mut Vec<u8>,
    ) -> Result<Outcome, String> {
        let Request { shard, worldline, after, versions_waited, commands, .. } = *request;
        let operation = Operation { shard, worldline, after, versions_waited };
        if requests.budget.needs_weighing() {
            requests.weigh(cx, now.time);
        }
        let Some(view) = cx.view.as_ref().filter(|it| it.frontier.worldline == worldline) else {
            return Ok(NOT_SERVING);
        };
        // Until it serves, this worker may not know how far versions have got.
        if !cx.shards.get(shard).is_some_and(|it| it.is_serving()) {
            return Ok(NOT_SERVING);
        }
        if !operation.has_possible_dependency(cx)
            || request.stamp.version().0 > cx.highest.0 + MAX_JUMP
        {
            return Err("the request names a version that cannot exist".into());
        }
        if let Err(refusal) = admit_to_reading(&requests.budget, commands.len()) {
            return Ok(refusal);
        }
        let moment = requests.clock.watch(now);
        let mut turn = Turn { now, requests, runner: &mut self.runner };
        let (chain, run) = parse(commands, &mut turn)?;
        let shards = view.settings.shards;
        if shard_of(chain.home_slot(), shards) != shard {
            return Err("a chain must be sent to the shard of its name or its first command".into());
        }
        let Tuning { max_unsettled_chains: window, min_order_lifetime, .. } = cx.config.tuning;
        let outcome =
            operation.admit(cx, &mut turn, Cost::Writes(&run, commands.len()), |home, with| {
                if let Some(outcome) = home.answer_known_chain(now.time, (request, claim), body) {
                    return Ok(outcome);
                }
                // Only now, since a repeat of an earlier release's chain must get that one's reply.
                require_simple_steps(chain)?;
                if chain.name().is_some_and(|name| name.lifetime() < min_order_lifetime) {
                    return Err(ChainError::Lifetime.to_string());
                }
                if let Some(name) = chain.name()
                    && let Some(outcome) = home.answer_by_name(with, (request, claim), name, body)
                {
                    return Ok(outcome);
                }
                if request.start_by.has_passed(moment) && !planted("begin a late chain") {
                    return Ok(home.refuse_late_chain(now.time, moment, (request, claim), body));
                }
                if claim.number != ONE_CHAIN_CLAIM
                    && home.receipts.is_closed(claim.stamp, run.may_grow)
                {
                    return Ok(home.refuse_closed_chain(
                        with,
                        (request, claim),
                        (chain, &run),
                        body,
                    ));
                }
                let refusal = if home.lacks_memory_for_chain(with.budget, &run) {
                    Outcome::OutOfMemory
                } else if home.files.defers_write(request, run.count, &mut with.budget.disks)
                    || home.files.allowance.is_some_and(|it| it.is_kept_for_deletions())
                    || !home.admits_chain(now.time, versions_waited, window)
                {
                    Outcome::Deferred
                } else {
                    note_start(commands);
                    let (number, record) = home.open_chain(now, (chain, claim), after);
                    self.drivers.add(home, number, &record, shards);
                    body.extend_from_slice(&number.placeholder());
                    return Ok(Outcome::Ran(home.versions.open()));
                };
                Ok(home.refuse_chain(with, (request, claim), (chain, &run), refusal, body))
            });
        outcome.unwrap_or_else(Ok)
    }
}

/// Finds what is wrong with a chain whatever the data, so that it takes no number.
fn parse<'a>(request: &'a [u8], turn: &mut Turn) -> Result<(Chain<'a>, Run<'a>), String> {
    turn.requests.budget.spend(READINGS * request.len());
    let chain = Chain::parse(request).map_err(|error| error.to_string())?;
    let run = Run::parse(chain.writes()).map_err(|error| error.to_string())?;
    let mut bytes = 0;
    for (place, step) in (1..).zip(chain.steps()) {
        bytes += step.command.as_bytes().len();
        if bytes > MAX_TRIED_BYTES {
            break;
        }
        if require_simple(step.command).is_ok() {
            let work = turn.runner.check_arguments(step.command, turn.now.wall);
            turn.requests.budget.spend(work.map_err(|it| refusal_at(place, step.command, it))?);
        }
    }
    Ok((chain, run))
}

fn require_simple_steps(chain: Chain) -> Result<(), String> {
    (1..).zip(chain.steps()).try_for_each(|(place, step)| {
        require_simple(step.command).map_err(|it| refusal_at(place, step.command, it))
    })
}

fn refusal_at(place: usize, command: Command, error: impl Display) -> String {
    format!("{error}, in command {place} ('{}'); none of the chain ran", command.spec().name)
}

fn claim_of(visitor: Option<Visitor>, request: &Request) -> Result<Claim, String> {
    let visitor = visitor.filter(|it| it.client.is_some());
    let visitor = visitor.ok_or("this connection has not been welcomed")?;
    let token = request.token.ok_or("a chain needs a session for its receipt")?;
    if token.number != ONE_CHAIN_CLAIM && visitor.trust != Trust::Peer {
        return Err("only a gateway may speak for a token".into());
    }
    let Request { stamp, attempt, .. } = *request;
    let caller = Caller::Session(visitor.receipt_name(token.session));
    let fingerprint = xxh3_64(request.commands) as u32;
    Ok(Claim { caller, number: token.number, fingerprint, stamp, attempt })
}
