//! A client's request for a chain. This is the only point at which a chain can be refused.
//!
//! The request is answered at once, with the chain's number while it is open. The reply follows on
//! the same link when it closes. A client that loses the link, or sees a rollback, asks again.

use std::sync::Arc;

use tidemark_command::chain::{Chain, Course};
use tidemark_command::shard_of;
use tidemark_dpr::probe::reached;
use tidemark_dpr::{Caller, ChainNumber, Claim, Edge, Now, ShardId};
use tidemark_proto::{Format, Link, ONE_CHAIN_CLAIM, Outcome, Request, Trust};
use xxhash_rust::xxh3::xxh3_64;

use super::{Chains, Operation};
use crate::backpressure::LARGE_WRITE_BYTES;
use crate::budget::Budget;
use crate::context::{Context, Visitor};
use crate::requests::MAX_UNSENT_BYTES;
use crate::shard::{Shard, StepContext};

/// A shard's open chains may take this much, and then one more.
const MAX_RECORD_BYTES: usize = 32 << 20;

/// What a request is judged by, apart from its shard.
struct Limits<'a> {
    cluster_shards: usize,
    full: &'a [ShardId],
    window: u64,
}

struct Begun {
    number: ChainNumber,
    commands: Arc<[u8]>,
    first_result: Vec<u8>,
}

impl Chains {
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        now: Now,
        budget: &mut Budget,
        link: Link,
        request: Request,
    ) {
        let mut body = Vec::new();
        let outcome = match claim_of(cx.visitor(link), &request) {
            Ok(_) if cx.links.out(link).len() >= MAX_UNSENT_BYTES => Outcome::Busy,
            Ok(claim) => self.begin(cx, (now, budget), &request, &claim, &mut body),
            Err(reason) => invalid(reason, &mut body),
        };
        if let (Outcome::Ran(_), Some(number)) = (outcome, ChainNumber::in_receipt(&body)) {
            self.drivers.add_waiter((request.shard, number), link, &cx.links);
        }
        request.reply(cx.links.out(link), |out| {
            out.extend_from_slice(&body);
            outcome
        });
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        (now, budget): (Now, &mut Budget),
        request: &Request,
        claim: &Claim,
        body: &mut Vec<u8>,
    ) -> Outcome {
        let Request { shard, worldline, after, versions_waited, .. } = *request;
        let operation = Operation { shard, worldline, after, versions_waited };
        let Some(view) = cx.view.as_ref().filter(|it| it.frontier.worldline == worldline) else {
            return Outcome::Busy;
        };
        if view.format < Format::CHAINS {
            return invalid("chains can be used once every node has been upgraded", body);
        }
        if !operation.has_possible_dependency(cx) {
            return invalid("the request depends on a version that cannot exist", body);
        }
        if Budget::is_long_to_read(request.commands.len()) && !budget.allows_long() {
            return Outcome::Deferred;
        }
        let limits = Limits {
            cluster_shards: view.settings.shards,
            full: if now.time < self.full.1 { &self.full.0 } else { &[] },
            window: cx.config.tuning.max_unsettled_chains,
        };
        let mut with = StepContext { now, budget, runner: &mut self.runner };
        let outcome = operation.admit(cx, &mut with, |shard, with| {
            with.budget.spend(request.commands.len());
            if let Some(outcome) = shard.repeat_chain(now.time, claim, after, body) {
                return Some(outcome);
            }
            let outcome = match open(shard, with, (request, claim), &limits, body) {
                Ok(Begun { number, commands, first_result }) => {
                    let (mut course, version) = (Course::new(commands), shard.versions.open());
                    course.advance(&first_result).expect("the store has just given it");
                    self.drivers.add(
                        shard,
                        number,
                        course,
                        Some(Edge { shard: shard.id, version }),
                    );
                    body.extend_from_slice(&number.placeholder());
                    Outcome::Ran(version)
                }
                Err(outcome) => shard.not_run(now.time, Some(*claim), outcome),
            };
            Some(outcome)
        });
        outcome.unwrap_or(Outcome::Busy)
    }
}

/// Checks a chain that has not run before, and begins it.
fn open(
    shard: &mut Shard,
    with: &mut StepContext,
    (request, claim): (&Request, &Claim),
    limits: &Limits,
    body: &mut Vec<u8>,
) -> Result<Begun, Outcome> {
    let chain =
        Chain::parse(request.commands).map_err(|error| invalid(&error.to_string(), body))?;
    if shard_of(chain.first().slot(), limits.cluster_shards) != shard.id {
        return Err(invalid("a chain must be sent to the shard of its first command", body));
    }
    let mut is_short_of_memory = with.budget.is_out_of_memory() && shard.has_too_many_receipts();
    for (place, step) in (1..).zip(chain.steps()) {
        let work = with.runner.check_arguments(step.command, with.now.wall).map_err(|error| {
            let name = step.command.spec().name;
            invalid(&format!("{error}, in command {place} ('{name}'); none of the chain ran"), body)
        })?;
        with.budget.spend(work);
        let its_shard = || shard_of(step.slot(), limits.cluster_shards);
        // A chain that only takes away must run, since it may be what makes room.
        is_short_of_memory |= step.command.may_grow()
            && (with.budget.is_out_of_memory()
                || !limits.full.is_empty() && limits.full.binary_search(&its_shard()).is_ok());
    }
    if is_short_of_memory {
        return Err(Outcome::OutOfMemory);
    }
    // One chain that waits for a dead shard holds the floor, and so every later chain's receipts.
    let chains = shard.receipts.chains();
    if chains.next().0 - chains.floor().0 >= limits.window
        || chains.record_bytes() >= MAX_RECORD_BYTES
    {
        reached("chains: a shard has too many unsettled");
        return Err(Outcome::Deferred);
    }
    let bytes = request.commands.len();
    if bytes >= LARGE_WRITE_BYTES && !with.budget.disks.admit(bytes, request.versions_waited > 0) {
        return Err(Outcome::Deferred);
    }
    let mut first_result = Vec::new();
    let opened = shard.open_chain(with, (chain, claim), request.after, &mut first_result);
    let (number, commands) = opened.ok_or(Outcome::Deferred)?;
    Ok(Begun { number, commands, first_result })
}

fn claim_of(visitor: Option<Visitor>, request: &Request) -> Result<Claim, &'static str> {
    let visitor = visitor.filter(|it| it.client.is_some());
    let trust = visitor.ok_or("this connection has not sent Hello")?.trust;
    let token = request.token.ok_or("a chain needs a session for its receipt")?;
    if token.number != ONE_CHAIN_CLAIM && trust != Trust::Peer {
        return Err("only a gateway may speak for a token");
    }
    let (Request { stamp, attempt, .. }, caller) = (*request, Caller::Session(token.session));
    let fingerprint = xxh3_64(request.commands) as u32;
    Ok(Claim { caller, number: token.number, fingerprint, stamp, attempt })
}

fn invalid(reason: &str, body: &mut Vec<u8>) -> Outcome {
    body.extend_from_slice(reason.as_bytes());
    Outcome::Invalid
}
