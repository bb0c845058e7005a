//! Checking the requests that have arrived, and gathering them into a batch.

use tidemark_command::{Command, Keys, chain};
use tidemark_dpr::Now;
use tidemark_proto::{BlockingHead, Link, Outcome, RequestFrame, Trust};

use super::admit::{NOT_SERVING, admit_to_reading};
use super::{Batch, Requests};
use crate::budget::Budget;
use crate::context::{Context, Visitor};
use crate::import::{is_import, memory_limit};
use crate::run::{Pending, Run, is_misrouted};
use crate::shard::Shard;

impl Requests {
    /// Takes the requests at the start of `bytes`, running the batch whenever it is full. Returns
    /// the rest, which may begin with a chain, or with a request whose commands were [kept](super::late).
    #[inline]
    pub fn read<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        link: Link,
        mut bytes: &'a [u8],
        batch: &mut Batch<'a>,
    ) -> &'a [u8] {
        loop {
            bytes = self.gather_simple(cx, link, bytes, batch);
            if batch.is_full() {
                self.execute(cx, now, batch);
            } else if let Some((frame, rest)) = RequestFrame::split(bytes)
                && !frame.commands.starts_with(&chain::PREFIX)
                && !frame.commands.is_empty()
            {
                bytes = rest;
                self.handle_request(cx, now, link, frame, batch);
            } else {
                return bytes;
            }
        }
    }

    /// A large request is run alone, or refused without even being read.
    #[inline(never)]
    fn handle_request<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        link: Link,
        frame: RequestFrame<'a>,
        batch: &mut Batch<'a>,
    ) {
        if !Budget::is_long_to_read(frame.commands.len()) {
            return self.gather(cx, now, link, frame, batch);
        }
        self.execute(cx, now, batch);
        if let Err(refusal) = admit_to_reading(&self.budget, frame.commands.len()) {
            return frame.reply(cx.links.out(link), |_| refusal);
        }
        self.gather(cx, now, link, frame, batch);
        self.execute(cx, now, batch);
        self.budget.spend(frame.commands.len());
    }

    /// Does what [`gather`](Self::gather) would, for as long as each frame is a request of one short
    /// command that needs no refusal. Nearly all are. Returns the frames that are left.
    #[inline(never)]
    pub(super) fn gather_simple<'a>(
        &self,
        cx: &Context,
        link: Link,
        mut bytes: &'a [u8],
        batch: &mut Batch<'a>,
    ) -> &'a [u8] {
        let Some(view) = cx.view.as_ref().filter(|view| view.restore.is_none()) else {
            return bytes;
        };
        let Some(Visitor {
            trust, client: Some(client), restore: None, is_misdirected: false, ..
        }) = cx.visitor(link)
        else {
            return bytes;
        };
        let limits_slots = self.limits_slots(trust);
        while !batch.is_full()
            && let Some((frame, rest)) = RequestFrame::split(bytes)
            && !Budget::is_long_to_read(frame.commands.len())
            && (frame.decode().token.is_none() || trust == Trust::Peer)
            && let Some(shard) = cx.shards.get(frame.decode().shard)
            && let Some(command) = Command::parse_lone(frame.commands)
            && (trust == Trust::Peer || !is_for_peers(command))
            && !is_misrouted(command, shard.id, view.settings.shards)
        {
            let run = Run::of(command).with_slot_limit(limits_slots);
            batch.push(Pending { link, client, frame, run }, &shard.store);
            bytes = rest;
        }
        bytes
    }

    /// Adds a request to a batch that has room, or refuses it.
    fn gather<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        link: Link,
        frame: RequestFrame<'a>,
        batch: &mut Batch<'a>,
    ) {
        let request = frame.decode();
        let Some(Visitor { trust, client: Some(client), restore, is_misdirected, .. }) =
            cx.visitor(link)
        else {
            return reject(cx, link, frame, "this connection has not been welcomed");
        };
        if request.token.is_some() && trust != Trust::Peer {
            return reject(cx, link, frame, "only a gateway may speak for a token");
        }
        // While a restore is unfinished only it is served, and it is served at no other time.
        let is_admitted =
            restore == cx.view.as_ref().and_then(|view| Some(view.restore.as_ref()?.id));
        let Some(shard) = cx.shards.get(request.shard).filter(|_| is_admitted && !is_misdirected)
        else {
            return frame.reply(cx.links.out(link), |_| NOT_SERVING);
        };
        if let Some((head, command)) = BlockingHead::split(frame.commands)
            && trust == Trust::Peer
        {
            let mut frame = frame;
            frame.commands = command;
            return self.run_blocking(cx, now, (link, client), (head, frame), batch);
        }
        let is_import = restore.is_some() && is_import(request.commands);
        let run = match is_import {
            true => Ok(Run::import(is_too_full_to_import(cx))),
            false => Run::parse(request.commands),
        };
        let shards = cx.view.as_ref().map_or(1, |view| view.settings.shards);
        match run {
            Ok(run) if run.is_misrouted(request.shard, shards) => {
                reject(cx, link, frame, "ERR the key belongs to another shard");
            }
            Ok(run) if trust != Trust::Peer && run.commands().any(holds_one_for_peers) => {
                reject(cx, link, frame, "ERR only a gateway may manage scripts and functions");
            }
            Ok(run) => {
                let run = run.with_slot_limit(self.limits_slots(trust));
                batch.push(Pending { link, client, frame, run }, &shard.store);
            }
            Err(error) => reject(cx, link, frame, &error.to_string()),
        }
    }

    /// Whether the receipts of a link's writes need room under the memory limit.
    fn limits_slots(&self, trust: Trust) -> bool {
        trust == Trust::Client && self.budget.limits_slots()
    }
}

/// Whether it manages code. Every shard must have the same, and only a gateway sees to that.
#[inline(always)]
fn is_for_peers(command: Command) -> bool {
    command.spec().keys == Keys::Everything && matches!(command.spec().name, "function" | "script")
}

fn holds_one_for_peers(command: Command) -> bool {
    is_for_peers(command) || command.nested().any(is_for_peers)
}

#[cold]
fn is_too_full_to_import(cx: &Context) -> bool {
    // So that an earlier release's full cluster still fits a like one.
    let excused = |shard: &Shard| shard.store.once_uncounted_bytes();
    let used: usize =
        cx.shards.iter().map(|it| it.memory_bytes().saturating_sub(excused(it))).sum();
    cx.config.tuning.max_memory_bytes.is_some_and(|limit| used > memory_limit(limit))
}

#[cold]
pub(super) fn reject(cx: &mut Context, link: Link, frame: RequestFrame, reason: &str) {
    frame.reply(cx.links.out(link), |out| {
        out.extend_from_slice(reason.as_bytes());
        Outcome::Invalid
    });
}
