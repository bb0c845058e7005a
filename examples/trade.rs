//! Moves gold between two players, who may be on different shards.
//!
//!     cargo run --release -- up                                # in one terminal
//!     cargo run --release --example trade -- 127.0.0.1:6379    # in another
//!
//! Kill a worker while it runs (`tidemark status` lists them). Some traders are told of a rollback,
//! finish their trades, and the gold still adds up.
//!
//! A session loses only its newest operations, so a credit can never outlive its debit. What is
//! left to handle is a debit with no credit: a rollback took the credit, or the payee's shard would
//! not run it. From the debit on, the gold is in `trade`'s hands. It does not return or give up
//! until the gold is in one purse or the other, so never drop its future. To put a time
//! limit on a trade, spawn it as a task and stop waiting for that.

use std::error::Error as StdError;
use std::time::Duration;

use tidemark_client::{Client, Error, ErrorKind, Session};

const PLAYERS: u64 = 32;
const TRADES_EACH: u64 = 100;
const STARTING_GOLD: i64 = 100;
const PAUSE: Duration = Duration::from_millis(100);

fn name(player: u64) -> String {
    format!("example-{player}")
}

fn gold(player: &str) -> String {
    format!("gold:{{{player}}}")
}

/// Returns true once the trade is committed, or false if the payer cannot afford it.
///
/// If the payee cannot take the gold, the payer gets it back, and the reason is the error. A
/// rollback that took earlier work took the whole trade too, and is the caller's to acknowledge.
/// The gold can end in neither purse only if the session expires, by default a day into an outage.
pub async fn trade(
    session: &mut Session,
    payer: &str,
    payee: &str,
    amount: u32,
) -> Result<bool, Error> {
    let start = session.issued();
    let mut debit = None; // The number of the debit, while it stands.
    loop {
        let attempt = async {
            if debit.is_none() {
                match run(session, "DEBIT", payer, amount).await {
                    Ok(()) => debit = Some(session.issued()),
                    // The balance that it saw could still be undone.
                    Err(Error::Insufficient) => return wait(session).await.map(|()| false),
                    Err(error) => return Err(error),
                }
            }
            let refusal = credit(session, payer, payee, amount).await?;
            wait(session).await?;
            refusal.map_or(Ok(true), Err)
        };
        match attempt.await {
            Err(Error::Rollback(rollback)) if rollback.kept >= start => {
                println!("player {payer}: {rollback}");
                session.acknowledge(&rollback).await?;
                // If both halves are gone, start again.
                // Otherwise the payer has paid for good, and only the credit is owed.
                debit = debit.filter(|&number| number <= rollback.kept);
            }
            outcome => return outcome,
        }
    }
}

/// Offers the gold to each in turn until one takes it. Returns why, if that is not the payee.
async fn credit(
    session: &mut Session,
    payer: &str,
    payee: &str,
    amount: u32,
) -> Result<Option<Error>, Error> {
    let has_no_effect = |error: &Error| {
        matches!(error.kind(), ErrorKind::Command | ErrorKind::Refused | ErrorKind::Unavailable)
    };
    loop {
        let refusal = match run(session, "INCRBY", payee, amount).await {
            Err(error) if has_no_effect(&error) => error,
            paid => return paid.map(|()| None),
        };
        match run(session, "INCRBY", payer, amount).await {
            // Under a runtime, use its timer.
            Err(error) if has_no_effect(&error) => std::thread::sleep(PAUSE),
            paid_back => return paid_back.map(|()| Some(refusal)),
        }
    }
}

/// Even if the client has a timeout, this waits as long as it takes to learn whether the command ran.
async fn run(session: &mut Session, name: &str, player: &str, amount: u32) -> Result<(), Error> {
    match session.execute((name, gold(player), amount)).to().await {
        Err(Error::TimedOut) => session.resolve().await.expect("it is in doubt").map(drop),
        outcome => outcome,
    }
}

pub async fn wait(session: &mut Session) -> Result<(), Error> {
    loop {
        match session.wait_committed().await {
            Err(Error::Unavailable) => {}
            outcome => return outcome,
        }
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
