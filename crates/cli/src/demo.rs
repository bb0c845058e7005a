//! `tidemark demo`: players trade, and the books are checked. First a worker is killed under them,
//! which loses nothing. Then the whole machine is, which loses no trade and splits none.
//!
//! Each trade is a chain across two shards. A counter meanwhile counts with plain commands, whose
//! newest are lost with the machine. The demo reads the data back to see that everyone was told the truth.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pollster::block_on;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidemark_client::{Chain, Client, Error, Session};
use tidemark_node::Role;
use tidemark_node::admin::{Report, runs};

const PLAYERS: [&str; 8] = ["ann", "bob", "cat", "dan", "eve", "fay", "gus", "hal"];
const STARTING_GOLD: i64 = 1_000_000;
const PRICE: i64 = 10;
const PACE: Duration = Duration::from_millis(2);
const TRADING_BEFORE_THE_KILL: Duration = Duration::from_millis(1500);
const SLOW_PAUSE: Duration = Duration::from_secs(10);
const TRADING_AFTER_IT: Duration = Duration::from_millis(500);

/// A cluster in a directory of its own. Both go when this does.
struct Sandbox {
    up: Child,
    port: u16,
    dir: TempDir,
}

#[derive(clap::Args)]
pub struct Args {
    /// Trade for longer around each fault, so that there is time to watch it in the web page
    #[arg(long)]
    slow: bool,
}

pub fn run(Args { slow }: Args) -> Result<()> {
    println!("Starting a cluster of 8 shards, each in its own process.");
    let mut sandbox = Sandbox::start()?;
    let hint = if slow { "" } else { ", with `tidemark demo --slow`" };
    println!("You can watch it at http://127.0.0.10:{}/{hint}", sandbox.port + 2);
    let pause = if slow { SLOW_PAUSE } else { Duration::ZERO };
    let client = block_on(Client::connect(&format!("127.0.0.1:{}", sandbox.port)))?;
    let (mut players, mut counter) = (PLAYERS.map(|_| client.session()), client.session());
    let mut bank = client.session();
    for name in PLAYERS {
        block_on(bank.set(format!("purse:{name}"), STARTING_GOLD))?;
    }
    block_on(bank.wait_committed())?;
    println!("Each player pays the next {PRICE} gold, over and over, by a chain across shards.");
    println!(
        "One more session counts with plain commands, which are answered before they are committed."
    );

    println!("\nFirst, a process dies.");
    play_through(&mut players, &mut counter, pause, || sandbox.kill_the_busiest_worker())?;
    ensure!(
        audit(&mut client.session(), &players, &mut counter)?,
        "a killed worker lost operations"
    );
    println!("Its successor saved all that it had answered. Nothing was lost.");

    println!("\nNow the machine dies, and its memory with it.");
    play_through(&mut players, &mut counter, pause, || sandbox.crash_and_restart())?;
    audit(&mut client.session(), &players, &mut counter)?;
    println!("No trade was split, and the data is exactly what each session was told.");
    Ok(())
}

fn play_through(
    players: &mut [Session],
    counter: &mut Session,
    pause: Duration,
    fault: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_over = AtomicBool::new(false);
    let turns = || (0..).take_while(|_| !is_over.load(Ordering::Relaxed));
    thread::scope(|scope| {
        // It stops at a rollback, which the audit then asks about.
        scope.spawn(|| {
            turns().try_for_each(|_| block_on(counter.incr("count")).map(|_| thread::sleep(PACE)))
        });
        let trade = |(player, session): (usize, &mut Session)| {
            let (purse, inbox) = keys(player);
            let chain = Chain::new().debit(purse, PRICE as u64).incrby(inbox, PRICE);
            turns().try_for_each(|_| block_on(session.chain(&chain)).map(drop))
        };
        let trading = players.iter_mut().enumerate().map(|it| scope.spawn(move || trade(it)));
        let trading: Vec<_> = trading.collect();
        thread::sleep(TRADING_BEFORE_THE_KILL + pause);
        let killed = fault();
        thread::sleep(TRADING_AFTER_IT + pause);
        is_over.store(true, Ordering::Relaxed);
        killed?;
        trading.into_iter().try_for_each(|player| Ok(player.join().expect("a player panicked")?))
    })
}

/// Where a player's gold comes from, and where it goes.
fn keys(player: usize) -> (String, String) {
    let payee = PLAYERS[(player + 1) % PLAYERS.len()];
    (format!("purse:{}", PLAYERS[player]), format!("inbox:{payee}"))
}

/// Prints what each was told beside what the shards hold. Returns whether nothing was lost.
fn audit(auditor: &mut Session, players: &[Session], counter: &mut Session) -> Result<bool> {
    let mut read = |key| block_on(auditor.get(key).to::<i64>());
    println!("\n{:<8}{:>15}{:>8}{:>9}", "player", "trades answered", "debits", "credits");
    let mut total = 0;
    for (player, (name, session)) in PLAYERS.iter().zip(players).enumerate() {
        let (purse, inbox) = keys(player);
        let (left, received, trades) = (read(purse)?, read(inbox)?, session.issued() as i64);
        let (debits, credits) = ((STARTING_GOLD - left) / PRICE, received / PRICE);
        println!("{name:<8}{trades:>15}{debits:>8}{credits:>9}");
        ensure!(debits == trades && credits == trades, "{name} was told wrong");
        total += left + received;
    }
    let minted = STARTING_GOLD * PLAYERS.len() as i64;
    println!("The players hold {total} gold of the {minted} that they began with.");

    let (kept, told) = match block_on(counter.wait_committed()) {
        Err(Error::Rollback(it)) => {
            (it.kept, format!("ROLLBACK: {:?} are lost", it.lost_numbers()))
        }
        waited => waited.map(|()| (counter.issued(), "all are committed".into()))?,
    };
    let count = read("count".into())?;
    println!("The counter was told of its commands: {told}. Its count is {count}.\n");
    ensure!(count as u64 == kept, "The counter was told wrong");
    Ok(kept == counter.issued())
}

impl Sandbox {
    fn start() -> Result<Sandbox> {
        let is_free =
            |first: &u16| (0..20).all(|n| TcpListener::bind(("0.0.0.0", first + n)).is_ok());
        let mut ports = (0..100).map(|_| rand::random_range(7000..11_000));
        let port = ports.find(is_free).context("there is no run of free ports")?;
        let dir = tempfile::Builder::new().prefix("tidemark-demo-").tempdir()?;
        let mut sandbox = Sandbox { up: Sandbox::spawn(port, &dir)?, port, dir };
        sandbox.wait_until_ready()?;
        Ok(sandbox)
    }

    fn spawn(port: u16, dir: &TempDir) -> Result<Child> {
        let up = Command::new(std::env::current_exe()?)
            .args(["up", "--shards=8", "--workers=8", &format!("--port={port}"), "--dir"])
            .arg(dir.path())
            // Slow checkpoints leave more to lose, and a long lease suits a busy laptop.
            .args(["--checkpoint-ms=200", "--min-checkpoint-ms=200", "--lease-ms=3000"])
            .env("TIDEMARK_LOG", "error")
            .stdout(Stdio::piped())
            .spawn()?;
        Ok(up)
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        let mut lines = BufReader::new(self.up.stdout.take().expect("it is piped")).lines();
        let is_ready = lines.any(|line| line.is_ok_and(|line| line.starts_with("ready")));
        ensure!(is_ready, "the cluster did not start");
        Ok(())
    }

    /// Every process dies with its supervisor, and so do the workers' tails.
    fn crash_and_restart(&mut self) -> Result<()> {
        println!("kill -9 {} and all its children, and start again from the disk", self.up.id());
        self.up.kill()?;
        self.up.wait()?;
        self.up = Sandbox::spawn(self.port, &self.dir)?;
        self.wait_until_ready()
    }

    fn kill_the_busiest_worker(&self) -> Result<()> {
        let report = Report::of_dir(self.dir.path())?;
        let shards = report.shards().iter();
        let busiest = shards.max_by_key(|shard| shard.state.as_ref().map(|state| state.operations));
        let role = Role::Worker(busiest.context("the coordinator does not answer")?.worker.index);
        let victim = report.processes.iter().find(|process| process.role == role);
        let victim = victim.context("the worker is not running")?;
        println!("kill -9 {}, which serves shard {}", victim.pid, runs(&report.shards_of(victim)));
        Ok(kill_process(Pid::from_raw(victim.pid as i32).context("no pid")?, Signal::KILL)?)
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        // Neither fails unless it has gone already.
        let _ = kill_process(Pid::from_child(&self.up), Signal::TERM);
        let _ = self.up.wait();
    }
}
