//! The driver of the Rust library.

#[allow(dead_code)]
#[path = "../../../examples/trade.rs"]
mod example;

use std::collections::HashMap;
use std::io::Write;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use pollster::block_on;
use serde_json::{Value, json};
use tidemark_client::{ActionLog, Client, Config, Error, ErrorKind, Reply, Rollback, Session};

#[derive(Default)]
struct Driver {
    gateway: String,
    client: Option<Client>,
    sessions: HashMap<String, Session>,
    rollback: Option<Rollback>,
    action: Option<ActionLog>,
}

fn from_hex(word: &&str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&word[at..at + 2], 16).unwrap();
    (1..word.len()).step_by(2).map(byte).collect()
}

fn hex(bytes: &[u8]) -> Value {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>().into()
}

fn to_json(reply: Reply) -> Value {
    match reply {
        Reply::Int(number) => number.into(),
        Reply::Double(score) => score.into(),
        Reply::Bulk(bytes) => hex(&bytes),
        Reply::Status(text) => hex(text.as_bytes()),
        Reply::Array(items) | Reply::Set(items) => items.into_iter().map(to_json).collect(),
        Reply::Map(pairs) => pairs.into_iter().flat_map(<[_; 2]>::from).map(to_json).collect(),
        Reply::Error(text) => json!({"failed": text.split(' ').next()}),
        _ => Value::Null,
    }
}

fn describe(error: &Error) -> Value {
    let code = match error {
        Error::Insufficient => "INSUFFICIENT",
        Error::WrongType => "WRONGTYPE",
        Error::Command(text) => text.split(' ').next().unwrap(),
        Error::Rollback(rollback) => {
            let named = |number| {
                let found = rollback.lost.iter().find(|operation| operation.number == number);
                let args = found.map(|operation| {
                    let args = operation.args();
                    let name = hex(&args[0].to_ascii_uppercase());
                    [name].into_iter().chain(args[1..].iter().map(|a| hex(a))).collect::<Value>()
                });
                json!([number, args])
            };
            let lost: Value = rollback.lost_numbers().map(named).collect();
            return json!({"error": "rollback", "kept": rollback.kept, "lost": lost});
        }
        _ => "",
    };
    let kind = match error.kind() {
        ErrorKind::Command => "command",
        ErrorKind::Refused => "refused",
        ErrorKind::Unavailable => "unavailable",
        ErrorKind::Unresolved => "unresolved",
        ErrorKind::BadToken => "bad token",
        ErrorKind::NeedsRepair => "needs repair",
        ErrorKind::Ended => "ended",
        ErrorKind::InDoubt { is_final } => {
            return json!({"error": "in doubt", "is_final": is_final});
        }
        ErrorKind::Rollback | ErrorKind::Unexpected => "other",
    };
    json!({"error": kind, "code": code, "text": error.to_string()})
}

/// Drops the future if it has not finished in time.
fn within<T>(limit: Duration, future: impl Future<Output = T>) -> Option<T> {
    let (mut future, deadline) = (std::pin::pin!(future), Instant::now() + limit);
    loop {
        match future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(output) => return Some(output),
            Poll::Pending if Instant::now() >= deadline => return None,
            Poll::Pending => std::thread::yield_now(),
        }
    }
}

async fn play(mut session: Session, key: String, count: usize) -> Result<Value, Error> {
    let mut replies = Vec::new();
    while replies.len() < count {
        replies.push(session.incrby(&key, 1).await?);
        if replies.len() % 100 == 0 {
            session.wait_committed().await?;
        }
    }
    Ok(replies.into())
}

fn fork(session: &mut Session, gateway: &str) -> Value {
    let counts = |session: &mut Session, key, step: i64| {
        (1..=200).all(|n| block_on(session.incrby(key, step)) == Ok(n * step))
    };
    let (reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the C library's allocator is usable after `fork`, and the child ends with `_exit`.
    if unsafe { libc::fork() } == 0 {
        let inherited = block_on(session.incrby("n", 1)).map_or_else(|e| describe(&e), Value::from);
        let own = counts(&mut block_on(Client::connect(gateway)).unwrap().session(), "child", -1);
        write!(writer, "{}", json!([inherited, own])).unwrap();
        // SAFETY: it only ends the child.
        unsafe { libc::_exit(0) }
    }
    drop(writer);
    let is_right = counts(session, "parent", 1);
    let [inherited, own]: [Value; 2] = serde_json::from_reader(reader).unwrap();
    json!([inherited, own, is_right])
}

impl Driver {
    async fn obey(&mut self, words: &[&str]) -> Result<Value, Error> {
        let value = match (words, &self.client, self.sessions.get_mut(words[1])) {
            (["connect", patience_ms, _, url, ..], ..) => {
                self.gateway = url.trim_start_matches("redis://").into();
                let timeout = Some(Duration::from_millis(patience_ms.parse().unwrap()));
                let config = Config { timeout, ..Config::default() };
                self.client = Some(Client::connect_with(&self.gateway, config).await.unwrap());
                Value::Null
            }
            (["open", name, token @ ..], Some(client), _) => {
                let session = match token {
                    [token] => client.resume(token).await?,
                    _ => client.session(),
                };
                self.sessions.insert(name.to_string(), session);
                Value::Null
            }
            (["execute", _, args @ ..], _, Some(session)) => {
                let args: Vec<_> = args.iter().map(from_hex).collect();
                to_json(session.execute(args).await?)
            }
            (["abandon", _, after_us, args @ ..], _, Some(session)) => {
                let args: Vec<_> = args.iter().map(from_hex).collect();
                let limit = Duration::from_micros(after_us.parse().unwrap());
                match within(limit, session.execute(args)) {
                    Some(reply) => to_json(reply?),
                    None => return Ok(json!({"error": "abandoned"})),
                }
            }
            (["resolve", _], _, Some(session)) => match session.resolve().await {
                Some(reply) => to_json(reply?),
                None => return Ok(json!({"error": "nothing"})),
            },
            (["wait", _], _, Some(session)) => loop {
                match session.wait_committed().await {
                    Err(Error::Unavailable) => {}
                    outcome => break outcome.map(|()| true)?.into(),
                }
            },
            (["acknowledge", _], _, Some(session)) => match &self.rollback {
                Some(rollback) => session.acknowledge(rollback).await?.into(),
                None => Value::Null,
            },
            (["token", _], _, Some(session)) => session.token().await?.into(),
            (["issued", _], _, Some(session)) => session.issued().into(),
            (["trade", _, payer, payee, amount], _, Some(session)) => {
                example::trade(session, payer, payee, amount.parse().unwrap()).await?.into()
            }
            (["once", _, key, seconds, payer, payee, amount], _, Some(session)) => {
                let chain = tidemark_client::Chain::once(key, seconds.parse().unwrap());
                let chain = chain.then(("DEBIT", payer, amount)).then(("INCRBY", payee, amount));
                to_json(Reply::Array(session.chain(&chain).await?))
            }
            (["transact", _, key, other], _, Some(session)) => {
                let commands: [&[&[u8]]; 2] =
                    [&[b"INCR", key.as_bytes()], &[b"INCR", other.as_bytes()]];
                to_json(session.transaction(&commands).await?.remove(1))
            }
            (["act", _, payer, payee, amount], _, Some(session)) => {
                let left = session.run(async |action| {
                    let left: i64 = action.execute(("DEBIT", payer, amount)).to().await?;
                    action.execute(("INCRBY", payee, amount)).await.map(|_| left)
                });
                left.await?.into()
            }
            (["begin" | "cancel", _], _, Some(session)) => {
                self.action = (words[0] == "begin").then(|| ActionLog::new(session));
                Value::Null
            }
            (["step", _, args @ ..], _, Some(session)) => {
                let args: Vec<_> = args.iter().map(from_hex).collect();
                to_json(self.action.as_mut().unwrap().on(session).execute(args).await?)
            }
            (["end", _], _, Some(session)) => {
                self.action.as_mut().unwrap().on(session).finish().await?.into()
            }
            (["crowd", size, count], Some(client), _) => {
                let spawn = |player| {
                    let game =
                        play(client.session(), format!("n:{player}"), count.parse().unwrap());
                    std::thread::spawn(|| block_on(game))
                };
                let players: Vec<_> = (0..size.parse::<usize>().unwrap()).map(spawn).collect();
                players.into_iter().map(|it| it.join().unwrap()).collect::<Result<_, _>>()?
            }
            (["fork", _], _, Some(session)) => fork(session, &self.gateway),
            _ => panic!("cannot obey {words:?}"),
        };
        Ok(json!({"ok": value}))
    }
}

fn main() {
    let mut driver = Driver::default();
    for line in std::io::stdin().lines() {
        let line = line.unwrap();
        let answer = block_on(driver.obey(&line.split(' ').collect::<Vec<_>>()));
        if let Err(Error::Rollback(rollback)) = &answer {
            driver.rollback = Some(rollback.clone());
        }
        println!("= {}", answer.unwrap_or_else(|error| describe(&error)));
    }
}
