//! Stores the players, over whatever an earlier run left. Each step can be repeated, and is
//! repeated if a rollback takes any of it.

use anyhow::{Result, bail};
use itoa::Buffer;
use tidemark_command::reply::Item;
use tidemark_dpr::Session;

use crate::bulk::{Bulk, Run};
use crate::keys::Kind;
use crate::model::{Model, Replies};
use crate::operation::text;
use crate::progress::Counter;
use crate::state::Write;
use crate::target::Link;
use crate::world::GOODS;

/// Progress is shared after this many players.
pub const PLAYERS_PER_REPORT: usize = 4_096;

fn expect_no_error((): (), reply: &[u8]) -> Result<()> {
    match Replies::new(reply).item() {
        Some(Item::Error(error)) => bail!("loading failed: {error}"),
        _ => Ok(()),
    }
}

/// Empties this thread's share of the boards and queues. All must be done before any is filled.
pub fn clear(link: &mut impl Link<Run<()>, Session = Session>, model: &Model) -> Result<()> {
    let world = model.world;
    loop {
        let mut bulk = Bulk::new(link, world.shards(), expect_no_error);
        for (kind, total) in [(Kind::Board, world.boards.total), (Kind::Queue, world.queues.total)]
        {
            for key in model.stripe.iter(total).map(|number| world.key(kind, number)) {
                bulk.push(key.shard, (), &[b"DEL", key.bytes()])?;
            }
        }
        if bulk.finish()? {
            return Ok(());
        }
    }
}

pub fn load(
    link: &mut impl Link<Run<()>, Session = Session>,
    model: &Model,
    progress: &Counter,
) -> Result<()> {
    while !load_once(link, model, progress)? {}
    Ok(())
}

fn load_once(
    link: &mut impl Link<Run<()>, Session = Session>,
    model: &Model,
    progress: &Counter,
) -> Result<bool> {
    let world = model.world;
    let mut bulk = Bulk::new(link, world.shards(), expect_no_error);
    let numbers = 0..world.workload.world.items.max(crate::world::MAX_STARTING_COUNT + 1);
    let numerals: Vec<String> = numbers.map(|number| number.to_string()).collect();
    let (mut a, mut b, mut scratch) = (Buffer::new(), Buffer::new(), Vec::new());
    for (done, player) in model.stripe.iter(world.players.total).enumerate() {
        let [gold, inventory, state] =
            [Kind::Gold, Kind::Inventory, Kind::State].map(|kind| world.key(kind, player));
        bulk.push(
            gold.shard,
            (),
            &[b"SET", gold.bytes(), text(&mut a, world.starting_gold(player))],
        )?;

        let value = world.states.value(player, Write::own(player, 0), &mut scratch);
        bulk.push(state.shard, (), &[b"SET", state.bytes(), value])?;

        let counts = model.inventory(player);
        let mut args: Vec<&[u8]> = Vec::with_capacity(2 + 2 * counts.len());
        args.extend([b"HSET", inventory.bytes()]);
        for (item, &count) in numerals.iter().zip(counts) {
            args.extend([item.as_bytes(), numerals[count as usize].as_bytes()]);
        }
        bulk.push_first(inventory.shard, (), &[b"DEL", inventory.bytes()]);
        if !counts.is_empty() {
            bulk.push(inventory.shard, (), &args)?;
        }

        if world.has_stalls() {
            let stall = world.key(Kind::Stall, player);
            let stock = text(&mut a, world.starting_stock(player));
            let fields = GOODS.iter().flat_map(|goods| [goods.as_bytes(), stock]);
            let args: Vec<_> = [b"HSET", stall.bytes()].into_iter().chain(fields).collect();
            bulk.push(stall.shard, (), &args)?;
        }

        let board = world.key(Kind::Board, model.board_of(player));
        let score = text(&mut a, world.starting_score(player));
        bulk.push(board.shard, (), &[b"ZADD", board.bytes(), score, text(&mut b, player)])?;
        if (done + 1).is_multiple_of(PLAYERS_PER_REPORT) {
            progress.add(PLAYERS_PER_REPORT as u64);
        }
    }
    bulk.finish()
}
