//! `tidemark demo`: players trade, and the books are checked. First a worker is killed under them,
//! which loses nothing. Then the whole machine is, which leaves each of them an exact prefix.
//!
//! Each player pays the next, again and again, by a chain. Meanwhile another session earns points, and
//! waits for no commit. What the two are told says exactly what the data must hold, and the demo reads
//! the data back to see that it does.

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
use tidemark_client::{Chain, Client, Error, Rollback, Session};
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
    trader: Trader,
    earner: Earner,
}

struct Trader {
    name: &'static str,
    payee: &'static str,
    session: Session,
    trades: i64,
}

struct Earner {
    name: &'static str,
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

    println!(
        "Each player pays the next {PRICE} gold, over and over: a chain of a debit and a credit."
    );
    println!("Each also earns points. Those replies come from memory, and wait for no commit.\n");
    let player = |(index, &name): (usize, &&'static str)| {
        let payee = PLAYERS[(index + 1) % PLAYERS.len()];
        Player {
            trader: Trader { name, payee, session: client.session(), trades: 0 },
            earner: Earner { name, session: client.session(), told: None },
        }
    };
    let mut players: Vec<_> = PLAYERS.iter().enumerate().map(player).collect();

    println!("First, a process dies.");
    trade_through(&mut players, || sandbox.kill_the_busiest_worker())?;
    audit(&mut client.session(), &players)?;
    ensure!(players.iter().all(|it| it.earner.told.is_none()), "a killed worker lost operations");
    println!("\nIts successor saved all that it had answered. Nothing was lost.\n");

    println!("Now the machine dies, and its memory with it.");
    // A crash just after a commit has nothing to show.
    while players.iter().all(|it| it.earner.told.is_none()) {
        trade_through(&mut players, || sandbox.crash_and_restart())?;
        audit(&mut client.session(), &players)?;
    }
    println!("\nEvery trade is whole, and the points are exactly what each session was told.");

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
        let mut playing = Vec::new();
        for (index, Player { trader, earner }) in (0..).zip(players) {
            let pause = Duration::from_millis(5 + 3 * index);
            playing.push(scope.spawn(move || block_on(trader.trade(is_over))));
            playing.push(scope.spawn(move || block_on(earner.earn(pause, is_over))));
        }
        thread::sleep(TRADING_BEFORE_THE_KILL);
        let killed = fault();
        thread::sleep(TRADING_AFTER_IT);
        is_over.store(true, Ordering::Relaxed);
        killed?;
        playing.into_iter().try_for_each(|player| Ok(player.join().expect("a player panicked")?))
    })
}

/// Prints what each player was told beside what the shards hold.
fn audit(auditor: &mut Session, players: &[Player]) -> Result<()> {
    println!("\nplayer  trades  debits  credits  points  was told of its points");
    for Player { trader, earner: Earner { session, told, .. } } in players {
        let &Trader { name, payee, trades, .. } = trader;
        let debits = (STARTING_GOLD - read(auditor, &purse(name))?) / PRICE;
        let credits = read(auditor, &inbox(payee))? / PRICE;
        let points = read(auditor, &score(name))?;
        let kept = told.as_ref().map_or(session.issued(), |rollback| rollback.kept) as i64;
        let words = match told {
            Some(lost) => {
                format!("ROLLBACK: 1..{kept} are kept, {}..{} are lost", kept + 1, lost.issued)
            }
            None => format!("nothing: all {kept} are committed"),
        };
        println!("{name:<6}{trades:>8}{debits:>8}{credits:>9}{points:>8}  {words}");
        ensure!((debits, credits, points) == (trades, trades, kept), "{name} was told wrong");
    }
    Ok(())
}

fn score(name: &str) -> String {
    format!("score:{name}")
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

impl Trader {
    /// A chain is answered only once it is committed, so no rollback takes one that is counted here.
    async fn trade(&mut self, is_over: &AtomicBool) -> Result<(), Error> {
        let pay =
            Chain::new().debit(purse(self.name), PRICE as u64).incrby(inbox(self.payee), PRICE);
        while !is_over.load(Ordering::Relaxed) {
            self.session.chain(&pay).to::<()>().await?;
            self.trades += 1;
        }
        Ok(())
    }
}

impl Earner {
    /// Until the demo is over, or the session hears of a rollback.
    async fn earn(&mut self, pause: Duration, is_over: &AtomicBool) -> Result<(), Error> {
        let mut outcome = Ok(());
        while outcome.is_ok() && !is_over.load(Ordering::Relaxed) {
            outcome = self.session.incrby(score(self.name), 1).await.map(drop);
            thread::sleep(pause);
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
