//! Moves gold between two players, who may be on different shards.
//!
//!     cargo run --release -- up                                # in one terminal
//!     cargo run --release --example trade -- 127.0.0.1:6379    # in another
//!
//! A trade is one chain, so it happens whole or not at all. The cluster sees to that, even if this
//! process dies half-way.
//! Kill a worker while it runs (`tidemark status` lists them), and the gold still adds up.

use std::error::Error as StdError;

use tidemark_client::{Chain, Client, Error, Session};

const PLAYERS: u64 = 32;
const TRADES_EACH: u64 = 100;
const STARTING_GOLD: i64 = 100;

fn name(player: u64) -> String {
    format!("example-{player}")
}

fn gold(player: &str) -> String {
    format!("gold:{{{player}}}")
}

/// Returns true once the trade is committed, or false if the payer cannot afford it.
pub async fn trade(
    session: &mut Session,
    payer: &str,
    payee: &str,
    amount: u32,
) -> Result<bool, Error> {
    // The debit of 0 refuses the trade if the payee's key is not a purse.
    let chain = Chain::new()
        .debit(gold(payer), amount.into())
        .debit(gold(payee), 0)
        .incrby(gold(payee), amount.into());
    let outcome = match session.chain(&chain).to::<()>().await {
        // Even if the client has a timeout, this waits as long as it takes to learn the outcome.
        Err(Error::TimedOut) => session.resolve().await.expect("it is in doubt").map(drop),
        outcome => outcome,
    };
    match outcome {
        Err(Error::Insufficient) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

async fn play(mut session: Session, me: u64) -> Result<u64, Error> {
    let mut made = 0;
    for turn in 0..TRADES_EACH {
        let (other, amount) = ((me * 7 + turn) % PLAYERS, (turn * 13 % 40 + 1) as u32);
        made += u64::from(trade(&mut session, &name(me), &name(other), amount).await?);
    }
    Ok(made)
}

async fn play_all(gateway: &str) -> Result<(), Box<dyn StdError>> {
    let client = Client::connect(gateway).await?;
    let mut bank = client.session();
    for player in 0..PLAYERS {
        bank.set(gold(&name(player)), STARTING_GOLD).await?;
    }
    bank.wait_committed().await?;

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
        total += bank.get(gold(&name(player))).to::<i64>().await?;
    }
    let minted = STARTING_GOLD * PLAYERS as i64;
    println!(
        "{made} trades committed; the players hold {total} gold of the {minted} they began with"
    );
    if total == minted { Ok(()) } else { Err("gold was not conserved".into()) }
}

fn main() -> std::process::ExitCode {
    let gateway = std::env::args().nth(1).unwrap_or_else(|| "127.0.0.1:6379".into());
    let outcome = pollster::block_on(play_all(&gateway)).inspect_err(|error| eprintln!("{error}"));
    u8::from(outcome.is_err()).into()
}
