//! A blocking Redis connection, written apart from the gateway so that they share no mistake.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use tidemark_command::Reply;
use tidemark_dpr::{Rollback, WorldLine};

use crate::history::{Ask, Outcome, Value, Words, Workload};

/// How far the fast and durable ports are above the session port, and their cluster ports.
pub const FAST: u16 = 4;
pub const DURABLE: u16 = 5;
pub const CLUSTER_FAST: u16 = 6;
pub const CLUSTER_DURABLE: u16 = 7;

pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(300);
/// Longer than any pause that the runner injects and the gateway's own timeout together.
pub const TIMEOUT: Duration = Duration::from_secs(15);

pub struct Redis(BufReader<TcpStream>);

impl Redis {
    pub fn connect(gateway: SocketAddr, password: Option<&str>) -> io::Result<Redis> {
        let stream = TcpStream::connect_timeout(&gateway, CONNECT_TIMEOUT)?;
        stream.set_nodelay(true)?;
        let mut redis = Redis(BufReader::new(stream));
        if let Some(password) = password {
            redis.send(&[vec!["AUTH".into(), password.into()]])?;
            redis.receive(CONNECT_TIMEOUT)?;
        }
        Ok(redis)
    }

    /// Whether the gateway has closed a connection on which nothing is awaited.
    pub fn is_closed(&self) -> bool {
        let stream = self.0.get_ref();
        let peeked = stream.set_nonblocking(true).and_then(|()| stream.peek(&mut [0]));
        let is_quiet = peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
        !is_quiet || stream.set_nonblocking(false).is_err()
    }

    /// A chain may end any of them, as [`Words`] has it.
    pub fn send(&mut self, commands: &[Vec<String>]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for words in commands {
            let at = words.iter().position(|word| word == Words::CHAIN).unwrap_or(words.len());
            let chain = Words(words[at..].into()).as_one_command();
            write_command(&mut bytes, &[&words[..at], &chain.0].concat());
        }
        self.0.get_mut().write_all(&bytes)
    }

    /// Returns once a reply has begun to come, or the connection has closed.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        self.0.get_ref().set_read_timeout(Some(timeout))?;
        self.0.fill_buf()?;
        self.0.get_ref().set_read_timeout(Some(TIMEOUT))
    }

    pub fn receive(&mut self, timeout: Duration) -> io::Result<Reply> {
        if self.0.buffer().is_empty() {
            self.0.get_ref().set_read_timeout(Some(timeout))?;
        }
        read_value(&mut self.0, &mut Vec::new())
    }
}

pub fn write_command(bytes: &mut Vec<u8>, words: &[String]) {
    bytes.extend(format!("*{}\r\n", words.len()).bytes());
    words.iter().for_each(|word| bytes.extend(format!("${}\r\n{word}\r\n", word.len()).bytes()));
}

/// Reads RESP2, and as much of RESP3 as the load meets. What it reads is also added to `raw`.
pub fn read_value(input: &mut impl BufRead, raw: &mut Vec<u8>) -> io::Result<Reply> {
    let mut line = String::new();
    input.read_line(&mut line)?;
    raw.extend(line.bytes());
    let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
    let (kind, rest) = line.split_at_checked(1).unwrap_or_default();
    Ok(match (kind, rest.parse::<i64>()) {
        ("+", _) => Reply::Status(rest.into()),
        ("-", _) => Reply::Error(rest.into()),
        (":", Ok(n)) => Reply::Int(n),
        ("$" | "*", Ok(-1)) | ("_", _) => Reply::Nil,
        ("$" | "=", Ok(length @ 0..)) => {
            let mut bytes = vec![0; length as usize + 2];
            input.read_exact(&mut bytes)?;
            raw.extend(&bytes);
            bytes.truncate(length as usize);
            Reply::Bulk(bytes)
        }
        ("*" | "%" | "~", Ok(count @ 0..)) => {
            let items = 0..if kind == "%" { 2 * count } else { count };
            Reply::Array(items.map(|_| read_value(input, raw)).collect::<Result<_, _>>()?)
        }
        _ => Reply::Error(format!("not RESP: {line:?}")),
    })
}

/// Where a `MOVED` or an `ASK` points. The command that it answers has not run.
pub fn redirection(reply: &Reply) -> Option<SocketAddr> {
    let Reply::Error(error) = reply else { return None };
    let ["MOVED" | "ASK", _slot, server] = error.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    server.parse().ok()
}

/// `SESSION`, then the rest.
pub fn session_command<'a>(rest: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    std::iter::once("SESSION").chain(rest).map(String::from).collect()
}

/// What the reply of an operation that has run means.
pub fn value(workload: &Workload, ask: Ask, reply: &Reply) -> Outcome {
    Outcome::Value(match ask {
        Ask::Do(op) | Ask::Retry(op) | Ask::Stray(op) => workload.value(op, reply),
        Ask::Info | Ask::Ack(_) => reply.into(),
    })
}

/// What a reply means, once any token has been taken out of it.
pub fn outcome(ask: Ask, reply: &Reply) -> Outcome {
    let understood = match (ask, reply) {
        (_, Reply::Error(error)) => match error.split(' ').next() {
            Some("ERR") if error.contains("fast ports cannot confirm") => {
                Some(Outcome::WaitRefused)
            }
            Some("ROLLBACK") => rollback(error).map(Outcome::Rollback),
            Some("TRYAGAIN" | "OOM" | "CLUSTERDOWN") => Some(Outcome::NotRun),
            Some("HALTED") => Some(Outcome::Halted),
            // It allows for an earlier attempt, but no command without a token is sent twice here.
            Some("INDOUBT") if error.contains("the session is halted") => Some(Outcome::Halted),
            Some("INDOUBT") => Some(Outcome::Unknown),
            Some("BADTOKEN") => Some(Outcome::Expired),
            Some(_) if matches!(reply.into(), Value::Insufficient | Value::Conflict) => {
                Some(Outcome::Value(reply.into()))
            }
            _ => None,
        },
        (Ask::Info, &Reply::Int(committed)) => {
            Some(Outcome::Progress { committed: committed as u64, issued: None })
        }
        (Ask::Info, Reply::Array(items)) => match items[..] {
            // The reply to `WAITAOF`.
            [Reply::Int(local), Reply::Int(_)] => {
                Some(Outcome::Progress { committed: local as u64, issued: None })
            }
            _ => field(items, "committed")
                .zip(field(items, "issued"))
                .map(|(committed, issued)| Outcome::Progress { committed, issued: Some(issued) }),
        },
        (Ask::Ack(_), Reply::Status(_) | Reply::Bulk(_)) => Some(Outcome::Acked),
        (Ask::Info | Ask::Ack(_), _) => None,
        (Ask::Do(_) | Ask::Retry(_) | Ask::Stray(_), _) => Some(Outcome::Value(reply.into())),
    };
    understood.unwrap_or_else(|| Outcome::Error(format!("{reply:?}").into()))
}

fn field(map: &[Reply], name: &str) -> Option<u64> {
    map.chunks(2).find_map(|pair| match pair {
        [Reply::Bulk(key), Reply::Int(n)] if key == name.as_bytes() => Some(*n as u64),
        [Reply::Status(key), Reply::Int(n)] if key == name => Some(*n as u64),
        _ => None,
    })
}

fn rollback(error: &str) -> Option<Rollback> {
    let (worldline, rest) = error.strip_prefix("ROLLBACK worldline=")?.split_once(" kept=")?;
    let (kept, issued) = rest.split_once(" issued=")?;
    let (issued, _advice) = issued.split_once(' ')?;
    let worldline = WorldLine(worldline.parse().ok()?);
    Some(Rollback { worldline, kept: kept.parse().ok()?, issued: issued.parse().ok()? })
}
