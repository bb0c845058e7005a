//! Reads back every key, once every session has ended and all that survived is committed.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::Result;
use itoa::Buffer;
use tidemark_dpr::Session;

use crate::bulk::{Bulk, Run};
use crate::keys::Kind;
use crate::lane::Window;
use crate::load::PLAYERS_PER_REPORT;
use crate::model::{Answer, Model, Replies, Standing, show};
use crate::operation::{TOP, text};
use crate::progress::Counter;
use crate::random::Stripe;
use crate::report::Tally;
use crate::target::Link;
use crate::world::{GOODS, World};

/// How many of a board's members are read at once.
const PAGE: u32 = 2_000;

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "a rank's player is only shown in complaints")]
pub enum Question {
    Gold { player: u32 },
    Inventory { player: u32 },
    State { player: u32 },
    Stall { player: u32 },
    Score { player: u32 },
    Size { board: u32 },
    Members { queue: u32 },
    Page { board: u32, from: u32 },
    Rank { player: u32, rank: u32 },
    Top { board: u32 },
}

/// A rollback meanwhile changes nothing: these reads see only what is committed. The model is left
/// as it was, so that it can be audited against again.
pub fn audit(
    link: &mut impl Link<Run<Question>, Session = Session>,
    model: &mut Model,
    window: Window,
    progress: &Counter,
) -> Result<Tally> {
    let (world, stripe, began) = (model.world, model.stripe, window.now());
    let (mut tally, ledger) = (Tally::default(), model.ledger);
    let sizes: Vec<_> =
        stripe.iter(world.boards.total).map(|it| (it, model.board_size(it))).collect();
    // Each of this thread's boards as the cluster lists it, lowest first.
    let unread = |&(board, size)| (board, vec![Standing::new(0, 0); size as usize]);
    let listings = RefCell::new(sizes.iter().map(unread).collect::<BTreeMap<_, _>>());
    let mut judge = |question, bytes: &[u8]| {
        let reply = &mut Replies::new(bytes);
        let holds = match question {
            Question::Gold { player } => model.find_gold(player, reply),
            Question::Inventory { player } => model.is_inventory(player, reply),
            Question::State { player } => {
                let (now, worldline) = (window.now(), Default::default());
                model.is_own_state(player, reply, &Answer { bytes, due: began, now, worldline })
            }
            Question::Stall { player } => model.find_stall(player, reply),
            Question::Score { player } => model.is_score(player, reply),
            Question::Size { board } => Some(reply.int() == Some(model.board_size(board).into())),
            Question::Members { queue } => model.leave_queue(queue, reply).map(|_| true),
            Question::Page { board, from } => {
                let mut listings = listings.borrow_mut();
                let page =
                    listings.get_mut(&board).expect("it was asked for")[from as usize..].iter_mut();
                read_standings(reply).map(|read| {
                    let is_whole = read.len() == page.len().min(PAGE as usize);
                    page.zip(&read).for_each(|(place, standing)| *place = *standing);
                    is_whole && read.iter().all(|&standing| model.is_on_board(board, standing))
                })
            }
            Question::Rank { rank, .. } => Some(reply.int() == Some(rank.into())),
            Question::Top { board } => {
                let listings = listings.borrow();
                let (listing, is_sorted) =
                    (&listings[&board], listings[&board].is_sorted_by(|a, b| a < b));
                read_standings(reply)
                    .map(|top| is_sorted && top.iter().eq(listing.iter().rev().take(TOP)))
            }
        };
        tally.audit_checks += 1;
        if holds != Some(true) {
            tally.wrong(|| format!("audit: {question:?} cannot be {}", show(bytes)));
        }
        Ok(())
    };
    let mut bulk = Bulk::new(link, world.shards(), &mut judge);
    ask_everything(&mut bulk, world, stripe, progress)?;
    list_boards(&mut bulk, world, &sizes)?;
    bulk.finish()?;
    let mut bulk = Bulk::new(link, world.shards(), &mut judge);
    ask_ranks(&mut bulk, world, &listings.borrow())?;
    bulk.finish()?;
    Ok(Tally { ledger: std::mem::replace(&mut model.ledger, ledger), ..tally })
}

fn read_standings(reply: &mut Replies) -> Option<Vec<Standing>> {
    (0..reply.pairs()?).map(|_| reply.standing()).collect()
}

fn list_boards(
    bulk: &mut Bulk<
        impl Link<Run<Question>, Session = Session>,
        Question,
        impl FnMut(Question, &[u8]) -> Result<()>,
    >,
    world: &World,
    sizes: &[(u32, u32)],
) -> Result<()> {
    bulk.expect_replies_of(20 * PAGE as usize);
    let (mut a, mut b) = (Buffer::new(), Buffer::new());
    for &(board, size) in sizes {
        let key = world.key(Kind::Board, board);
        for from in (0..size).step_by(PAGE as usize) {
            let (first, last) = (text(&mut a, from), text(&mut b, from + PAGE - 1));
            let args = [b"ZRANGE", key.bytes(), first, last, b"WITHSCORES"];
            bulk.push(key.shard, Question::Page { board, from }, &args)?;
        }
    }
    Ok(())
}

/// The listings have been checked against the model, so they give every rank and top ten exactly.
fn ask_ranks(
    bulk: &mut Bulk<
        impl Link<Run<Question>, Session = Session>,
        Question,
        impl FnMut(Question, &[u8]) -> Result<()>,
    >,
    world: &World,
    listings: &BTreeMap<u32, Vec<Standing>>,
) -> Result<()> {
    let mut digits = Buffer::new();
    for (&board, listing) in listings {
        let key = world.key(Kind::Board, board);
        let args = [b"ZREVRANGE", key.bytes(), b"0", text(&mut digits, TOP - 1), b"WITHSCORES"];
        bulk.push(key.shard, Question::Top { board }, &args)?;
        for (rank, &Standing { player, .. }) in (0..).zip(listing.iter().rev()) {
            let args = [b"ZREVRANK", key.bytes(), text(&mut digits, player)];
            bulk.push(key.shard, Question::Rank { player, rank }, &args)?;
        }
    }
    Ok(())
}

fn ask_everything(
    bulk: &mut Bulk<
        impl Link<Run<Question>, Session = Session>,
        Question,
        impl FnMut(Question, &[u8]) -> Result<()>,
    >,
    world: &World,
    stripe: Stripe,
    progress: &Counter,
) -> Result<()> {
    let shape = &world.workload.world;
    bulk.expect_replies_of(shape.state_bytes[1].max(16 * shape.items as usize));
    for (done, player) in stripe.iter(world.players.total).enumerate() {
        for (kind, question, name) in [
            (Kind::Gold, Question::Gold { player }, "GET"),
            (Kind::Inventory, Question::Inventory { player }, "HGETALL"),
            (Kind::State, Question::State { player }, "GET"),
        ] {
            let key = world.key(kind, player);
            bulk.push(key.shard, question, &[name.as_bytes(), key.bytes()])?;
        }
        if world.has_stalls() {
            let (stall, [a, b, c, d]) = (world.key(Kind::Stall, player), GOODS.map(str::as_bytes));
            bulk.push(
                stall.shard,
                Question::Stall { player },
                &[b"HMGET", stall.bytes(), a, b, c, d],
            )?;
        }
        let (board, mut digits) = (world.key(Kind::Board, world.board_of(player)), Buffer::new());
        let args = [b"ZSCORE", board.bytes(), text(&mut digits, player)];
        bulk.push(board.shard, Question::Score { player }, &args)?;
        if (done + 1).is_multiple_of(PLAYERS_PER_REPORT) {
            progress.add(PLAYERS_PER_REPORT as u64);
        }
    }
    for board in stripe.iter(world.boards.total) {
        let key = world.key(Kind::Board, board);
        bulk.push(key.shard, Question::Size { board }, &[b"ZCARD", key.bytes()])?;
    }
    for queue in stripe.iter(world.queues.total) {
        let key = world.key(Kind::Queue, queue);
        let args = [b"ZRANGE", key.bytes(), b"0", b"-1", b"WITHSCORES"];
        bulk.push(key.shard, Question::Members { queue }, &args)?;
    }
    Ok(())
}
