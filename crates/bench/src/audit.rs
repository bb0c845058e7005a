//! Reads back every key, once every session has ended and all that survived is committed.

use anyhow::Result;
use itoa::Buffer;

use crate::bulk::{Bulk, Run};
use crate::keys::Kind;
use crate::lane::Window;
use crate::load::PLAYERS_PER_REPORT;
use crate::model::{Answer, Model, Replies, show};
use crate::operation::text;
use crate::progress::Counter;
use crate::random::Stripe;
use crate::report::Tally;
use crate::target::Link;
use crate::world::World;

#[derive(Clone, Copy, Debug)]
pub enum Question {
    Gold { player: u32 },
    Inventory { player: u32 },
    State { player: u32 },
    Score { player: u32 },
    Size { board: u32 },
    Members { queue: u32 },
}

/// A rollback meanwhile changes nothing: these reads see only what is committed.
pub fn audit(
    link: &mut impl Link<Run<Question>>,
    model: &mut Model,
    window: Window,
    progress: &Counter,
) -> Result<Tally> {
    let (world, stripe, began) = (model.world, model.stripe, window.now());
    let mut tally = Tally::default();
    let mut bulk = Bulk::new(link, world.shards(), |question, bytes: &[u8]| {
        let reply = &mut Replies::new(bytes);
        let holds = match question {
            Question::Gold { player } => model.find_gold(player, reply),
            Question::Inventory { player } => model.is_inventory(player, reply),
            Question::State { player } => {
                let (now, worldline) = (window.now(), Default::default());
                model.is_own_state(player, reply, &Answer { bytes, due: began, now, worldline })
            }
            Question::Score { player } => model.is_score(player, reply),
            Question::Size { board } => Some(reply.int() == Some(world.board_size(board).into())),
            Question::Members { queue } => model.leave_queue(queue, reply).map(|_| true),
        };
        tally.audit_checks += 1;
        if holds != Some(true) {
            tally.wrong(|| format!("audit: {question:?} cannot be {}", show(bytes)));
        }
        Ok(())
    });
    ask_everything(&mut bulk, world, stripe, progress)?;
    bulk.finish()?;
    Ok(Tally { ledger: model.ledger, ..tally })
}

fn ask_everything(
    bulk: &mut Bulk<impl Link<Run<Question>>, Question, impl FnMut(Question, &[u8]) -> Result<()>>,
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
