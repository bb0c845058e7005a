//! A trade across three shards that comes out right whatever fails.
//!
//!     cargo run --release -- up                                # in one terminal
//!     cargo run --release --example trade -- 127.0.0.1:6379    # in another
//!
//! Kill a worker while it runs (`tidemark status` lists them). Some traders are told of a rollback,
//! finish their trades, and the gold still adds up.

use std::error::Error as StdError;

use tidemark_client::{Client, Error, Session};

const PLAYERS: u64 = 32;
const TRADES_EACH: u64 = 100;
const STARTING_GOLD: i64 = 100;

fn gold(player: u64) -> String {
    format!("example:gold:{{{player}}}")
}

/// Pays `other`, and returns once that is committed. Returns false if `me` cannot afford it.
///
/// A rollback leaves a prefix of the three steps, so the session's operation count is all the
/// bookkeeping that is needed. If the debit survived and the credit did not, the gold is nowhere
/// for a moment, and the loop goes on from the credit. The reverse cannot happen.
async fn trade(session: &mut Session, me: u64, other: u64, amount: u32) -> Result<bool, Error> {
    let mut start = session.issued();
    loop {
        let step = match session.issued() - start {
            0 => session.debit(gold(me), amount.into()).await.map(drop),
            1 => session.incr_by(gold(other), amount.into()).await.map(drop),
            2 => session.zincr_by("example:spent", amount.into(), me.to_string()).await.map(drop),
            _ => match session.committed().await {
                Ok(()) => return Ok(true),
                error => error,
            },
        };
        match step {
            Err(Error::Insufficient) => return Ok(false),
            Err(Error::Rollback(rollback)) => {
                println!("player {me}: {rollback}");
                session.acknowledge(&rollback).await?;
                // Anything lost from before this trade was a debit that had failed anyway.
                start = start.min(rollback.kept);
            }
            other => other?,
        }
    }
}

async fn play(mut session: Session, me: u64) -> Result<u64, Error> {
    let mut made = 0;
    for turn in 0..TRADES_EACH {
        let (other, amount) = ((me * 7 + turn) % PLAYERS, (turn * 13 % 40 + 1) as u32);
        made += u64::from(trade(&mut session, me, other, amount).await?);
    }
    Ok(made)
}

async fn run(gateway: &str) -> Result<(), Box<dyn StdError>> {
    let client = Client::connect(gateway).await?;
    let mut bank = client.session();
    for player in 0..PLAYERS {
        bank.set(gold(player), STARTING_GOLD.to_string()).await?;
    }
    bank.committed().await?;

    // A game server would spawn tasks. Threads keep the example free of any runtime.
    let spawn = |me| {
        let session = client.session();
        std::thread::spawn(move || pollster::block_on(play(session, me)))
    };
    let mut made = 0;
    for player in (0..PLAYERS).map(spawn).collect::<Vec<_>>() {
        made += player.join().expect("a player does not panic")?;
    }

    let mut total = 0;
    for player in 0..PLAYERS {
        let balance = bank.get(gold(player)).await?.unwrap_or_default();
        total += String::from_utf8(balance)?.parse::<i64>()?;
    }
    let minted = STARTING_GOLD * PLAYERS as i64;
    println!(
        "{made} trades committed; the players hold {total} gold of the {minted} they began with"
    );
    if total == minted { Ok(()) } else { Err("gold was not conserved".into()) }
}

fn main() -> std::process::ExitCode {
    let gateway = std::env::args().nth(1).unwrap_or_else(|| "127.0.0.1:6379".into());
    let outcome = pollster::block_on(run(&gateway)).inspect_err(|error| eprintln!("{error}"));
    u8::from(outcome.is_err()).into()
}
