//! `tidemark demo`: players trade, and the books are checked. First a worker is killed under them,
//! which loses nothing. Then the whole machine is, which leaves each of them an exact prefix.
//!
//! Each player pays the next, again and again, by a debit on one shard and a credit on another.
//! Odd operations are debits and even ones credits, so what a session is told says exactly what the
//! data must hold. The demo reads the data back to see that it does.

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
use tidemark_client::{Client, Error, Rollback, Session};
use tidemark_node::Role;
use tidemark_node::admin::{Report, runs};

const PLAYERS: [&str; 8] = ["ann", "bob", "cat", "dan", "eve", "fay", "gus", "hal"];
const STARTING_GOLD: i64 = 1_000_000;
const PRICE: i64 = 10;
const TRADING_BEFORE_THE_KILL: Duration = Duration::from_millis(1500);
const TRADING_AFTER_IT: Duration = Duration::from_millis(500);

/// A cluster in a directory of its own. Both go when this does.
struct Sandbox {
    up: Child,
    port: u16,
    dir: TempDir,
}

struct Player {
    name: &'static str,
    payee: &'static str,
    session: Session,
    told: Option<Rollback>,
}

pub fn run() -> Result<()> {
    println!("Starting a cluster of 8 shards, each in its own process.");
    let mut sandbox = Sandbox::start()?;
    let client = block_on(Client::connect(&format!("127.0.0.1:{}", sandbox.port)))?;
    let mut bank = client.session();
    for name in PLAYERS {
        block_on(bank.set(purse(name), STARTING_GOLD.to_string()))?;
    }
    block_on(bank.wait_committed())?;

    println!("Each player pays the next {PRICE} gold, over and over: a DEBIT, then a credit.");
    println!("Every reply comes from memory, and nobody waits for a commit.\n");
    let player = |(index, &name): (usize, &&'static str)| {
        let payee = PLAYERS[(index + 1) % PLAYERS.len()];
        Player { name, payee, session: client.session(), told: None }
    };
    let mut players: Vec<_> = PLAYERS.iter().enumerate().map(player).collect();

    println!("First, a process dies.");
    trade_through(&mut players, || sandbox.kill_the_busiest_worker())?;
    audit(&mut client.session(), &players)?;
    ensure!(players.iter().all(|it| it.told.is_none()), "a killed worker lost operations");
    println!("\nIts successor saved all that it had answered. Nothing was lost.\n");

    println!("Now the machine dies, and its memory with it.");
    trade_through(&mut players, || sandbox.crash_and_restart())?;
    let in_flight = audit(&mut client.session(), &players)?;
    println!("\nNo credit outlived its debit, and the data is exactly what each session was told.");

    for player in &mut players {
        block_on(player.finish())?;
    }
    println!("{in_flight} of the players had a debit without its credit, and have now finished.");
    let (mut auditor, mut total) = (client.session(), 0);
    for key in PLAYERS.into_iter().flat_map(|name| [purse(name), inbox(name)]) {
        total += read(&mut auditor, &key)?;
    }
    let minted = STARTING_GOLD * PLAYERS.len() as i64;
    println!("The players hold {total} gold of the {minted} that they began with.");
    ensure!(total == minted, "gold was not conserved");
    Ok(())
}

fn trade_through(players: &mut [Player], fault: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let mut trading = Vec::new();
        for (index, player) in (0..).zip(players) {
            let pace = Duration::from_millis(5 + 3 * index);
            trading.push(scope.spawn(move || block_on(player.trade(pace, is_over))));
        }
        thread::sleep(TRADING_BEFORE_THE_KILL);
        let killed = fault();
        thread::sleep(TRADING_AFTER_IT);
        is_over.store(true, Ordering::Relaxed);
        killed?;
        trading.into_iter().try_for_each(|player| Ok(player.join().expect("a player panicked")?))
    })
}

/// Prints what each player was told beside what the shards hold. Returns how many are mid-trade.
fn audit(auditor: &mut Session, players: &[Player]) -> Result<usize> {
    println!("\n{:<8}{:<48}{:>7}{:>9}", "player", "was told", "debits", "credits");
    let mut in_flight = 0;
    for Player { name, payee, session, told } in players {
        let debits = (STARTING_GOLD - read(auditor, &purse(name))?) / PRICE;
        let credits = read(auditor, &inbox(payee))? / PRICE;
        let kept = told.as_ref().map_or(session.issued(), |rollback| rollback.kept) as i64;
        let words = match told {
            Some(lost) => {
                format!("ROLLBACK: 1..{kept} are kept, {}..{} are lost", kept + 1, lost.issued)
            }
            None => format!("nothing: all {kept} operations are committed"),
        };
        println!("{name:<8}{words:<48}{debits:>7}{credits:>9}");
        ensure!((debits, credits) == ((kept + 1) / 2, kept / 2), "{name} was told wrong");
        in_flight += usize::from(debits > credits);
    }
    Ok(in_flight)
}

fn purse(name: &str) -> String {
    format!("purse:{name}")
}

fn inbox(name: &str) -> String {
    format!("inbox:{name}")
}

fn read(session: &mut Session, key: &str) -> Result<i64> {
    let value = block_on(session.get(key))?.unwrap_or(b"0".into());
    Ok(String::from_utf8(value)?.parse()?)
}

impl Player {
    /// Until the demo is over, or the session hears of a rollback.
    async fn trade(&mut self, pace: Duration, is_over: &AtomicBool) -> Result<(), Error> {
        let mut outcome = Ok(());
        while outcome.is_ok() && !is_over.load(Ordering::Relaxed) {
            outcome = self.step().await;
            thread::sleep(pace);
        }
        if outcome.is_ok() {
            outcome = self.session.wait_committed().await;
        }
        match outcome {
            Err(Error::Rollback(rollback)) => self.told = Some(rollback),
            other => other?,
        }
        Ok(())
    }

    /// The session's count of operations is all the bookkeeping that a trade needs.
    async fn step(&mut self) -> Result<(), Error> {
        match self.session.issued() % 2 {
            0 => self.session.debit(purse(self.name), PRICE as u64).await.map(drop),
            _ => self.session.incrby(inbox(self.payee), PRICE).await.map(drop),
        }
    }

    async fn finish(&mut self) -> Result<(), Error> {
        if let Some(rollback) = &self.told {
            self.session.acknowledge(rollback).await?;
        }
        if self.session.issued() % 2 == 1 {
            self.step().await?;
        }
        self.session.wait_committed().await
    }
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
