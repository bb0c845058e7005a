//! The name of a `CHAIN ONCE`, and the outcome that its key holds.
//!
//! In a request and in a record, a name is [`MARK`] and a `SETEX` with no value, before the steps. The
//! closing runs that command with the outcome for its value. An outcome is stored, so its form must not
//! change. It is text, so that any client can read it: a digest of the steps, and a line for each item of the reply.
//! An error is in the clear. A result's lines are [sealed](super::sealing) into one, though not in 0.4.0's outcomes.
//!
//! ```text
//! ONCE 9f2c…e1       ONCE 9f2c…e1            ONCE 9f2c…e1
//! =Zk3q…7A           -INSUFFICIENT …         *2
//! @90412+3600        @90412+3600             :70
//!                                            :30
//! ```
//!
//! The last line is its [`Lifetime`]. An outcome that 0.4.0 wrote has none.

use std::io::Write;
use std::time::Duration;

use super::simple::MAX_LIFETIME;
use super::{ChainError, Role, Step, commands_in, lacked_memory, sealing};
use crate::reply::{Item, Reader};
use crate::{Command, Database, encode_command, parse_int};

/// No command starts with this, so no record of a chain that has no name does.
const MARK: [u8; 2] = [0, 0xC1];
const HEAD: &[u8] = b"ONCE ";
const SEALED: &[u8] = b"\n=";
const DIGEST_DIGITS: usize = 32;
const CONFLICT: &str = "CONFLICT this name's key holds something other than the outcome of these \
    steps; nothing was changed";

/// How long a name lives by the cluster's uptime, which no machine's clock can hasten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lifetime {
    /// The uptime at its closing, or when it was imported.
    pub began: Duration,
    pub length: Duration,
}

impl Lifetime {
    /// Parts a value into an outcome and its lifetime, if it has both.
    pub fn split(value: &[u8]) -> Option<(&[u8], Lifetime)> {
        value.strip_prefix(HEAD).filter(|_| value.len() <= Name::MAX_OUTCOME_BYTES)?;
        let (outcome, line) = value.split_at(value.iter().rposition(|&it| it == b'\n')?);
        let (began, length) = str::from_utf8(line).ok()?.strip_prefix("\n@")?.split_once('+')?;
        let seconds = |text: &str| text.parse().ok().map(Duration::from_secs);
        Some((outcome, Lifetime { began: seconds(began)?, length: seconds(length)? }))
    }

    pub fn write(self, out: &mut Vec<u8>) {
        for (mark, span) in [("\n@", self.began), ("+", self.length)] {
            out.extend_from_slice(mark.as_bytes());
            out.extend_from_slice(itoa::Buffer::new().format(span.as_secs()).as_bytes());
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    command: Command<'a>,
    /// The commands of its chain.
    steps: &'a [u8],
}

impl<'a> Name<'a> {
    /// No outcome is longer.
    pub const MAX_OUTCOME_BYTES: usize = 64 << 10;

    /// An attempt must begin within half of them, which has to outlast a timeout and a lease.
    pub const MIN_SECONDS: u64 = 8;

    /// Appends a name to a request that so far has only its prefix.
    pub fn encode(out: &mut Vec<u8>, database: Database, key: &[u8], seconds: &[u8]) {
        out.extend_from_slice(&MARK);
        database.write_prefix(out);
        encode_command(out, &[b"setex", key, seconds, b""]);
    }

    /// Parts what follows a chain's prefix into any name, and the steps.
    pub fn split(bytes: &'a [u8]) -> Result<(Option<Name<'a>>, &'a [u8]), ChainError> {
        let Some(marked) = bytes.strip_prefix(&MARK) else { return Ok((None, bytes)) };
        let (command, steps) = Command::parse(marked)?;
        let seconds = command.args().nth(1).and_then(parse_int);
        match seconds.filter(|_| command.spec().name == "setex") {
            Some(1..=MAX_LIFETIME) => Ok((Some(Name { command, steps }), steps)),
            _ => Err(ChainError::Lifetime),
        }
    }

    /// The write that a check must allow for. Its value is left out.
    pub fn as_step(self) -> Step<'a> {
        Step { command: self.command, role: Role::Forward }
    }

    pub fn key(self) -> &'a [u8] {
        self.command.args().bytes()
    }

    pub fn seconds(self) -> &'a [u8] {
        self.command.args().nth(1).unwrap_or_default()
    }

    pub fn lifetime(self) -> Duration {
        Duration::from_secs(parse_int(self.seconds()).map_or(0, i64::unsigned_abs))
    }

    /// How much the digest of its steps has to read.
    pub fn digested_bytes(self) -> usize {
        self.steps.len()
    }

    /// The write with which a chain closes, unless its reply is no outcome.
    pub fn closing<'b>(
        self,
        reply: &[u8],
        uptime: Duration,
        out: &'b mut Vec<u8>,
    ) -> Option<Step<'b>> {
        if lacked_memory(reply) {
            return None;
        }
        let mut value = Vec::with_capacity(128);
        let digest = self.write_head(&mut value);
        let (mut items, mut lines) = (Reader::new(reply), Vec::with_capacity(64));
        while let Ok(item) = items.next() {
            write_line(item, &mut lines);
        }
        if lines.starts_with(b"\n-") {
            value.append(&mut lines);
        } else {
            value.extend_from_slice(SEALED);
            sealing::seal(&digest, lines, &mut value);
        }
        Lifetime { began: uptime, length: self.lifetime() }.write(&mut value);
        out.clear();
        self.command.database().write_prefix(out);
        encode_command(out, &[b"setex", self.key(), self.seconds(), &value]);
        Some(Step { command: Command::parse(out).ok()?.0, role: Role::Forward })
    }

    /// Appends the reply to a repeat whose key exists. It has no `value` unless it is a string.
    pub fn write_repeat(self, value: Option<&[u8]>, out: &mut Vec<u8>) {
        let start = out.len();
        let digest = self.write_head(out);
        let value = value.map(|it| Lifetime::split(it).map_or(it, |(outcome, _)| outcome));
        let lines = value.and_then(|value| value.strip_prefix(&out[start..]));
        let opened = lines.and_then(|it| sealing::open(&digest, it.strip_prefix(SEALED)?));
        let lines = opened.as_deref().or(lines);
        out.truncate(start);
        // Anyone may write to the key, so nothing in it is trusted.
        if lines.and_then(|lines| read_lines(lines, out)).is_none() {
            out.truncate(start);
            Item::Error(CONFLICT).encode(out);
        }
    }

    /// The digest ignores the case of a command's name, in which libraries differ.
    fn write_head(self, out: &mut Vec<u8>) -> blake3::Hash {
        let start = out.len();
        for command in commands_in(self.steps) {
            let args = command.args();
            out.extend_from_slice(&(args.len() as u32).to_le_bytes());
            for word in std::iter::once(command.spec().name.as_bytes()).chain(args) {
                out.extend_from_slice(&(word.len() as u32).to_le_bytes());
                out.extend_from_slice(word);
            }
        }
        let digest = blake3::hash(&out[start..]);
        out.truncate(start);
        out.extend_from_slice(HEAD);
        out.extend_from_slice(&digest.to_hex().as_bytes()[..DIGEST_DIGITS]);
        digest
    }
}

fn write_line(item: Item, out: &mut Vec<u8>) {
    let mut line = |kind: u8, text: &[u8]| {
        out.extend_from_slice(&[b'\n', kind]);
        out.extend_from_slice(text);
    };
    match item {
        Item::Array(count) => line(b'*', itoa::Buffer::new().format(count).as_bytes()),
        Item::Int(number) => line(b':', itoa::Buffer::new().format(number).as_bytes()),
        Item::Status(text) => line(b'+', text.as_bytes()),
        Item::Error(text) => line(b'-', text.replace(['\r', '\n'], " ").as_bytes()),
        // It is a stream's id.
        Item::Bulk(text) => line(b'$', text),
        Item::Double(score) => write!(out, "\n,{score:?}").expect("a vector takes any write"),
        _ => unreachable!("no simple step has such a reply"),
    }
}

/// Appends the reply, if the lines are one error, or one array of scalars.
fn read_lines(lines: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let text = str::from_utf8(lines).ok().filter(|it| !it.contains('\r'))?;
    let mut items = text.strip_prefix('\n')?.split('\n').map(read_line);
    let first = items.next()?.filter(|it| matches!(it, Item::Array(_) | Item::Error(_)))?;
    first.encode(out);
    for _ in 0..first.children() {
        items.next()?.filter(|it| !matches!(it, Item::Array(_)))?.encode(out);
    }
    items.next().is_none().then_some(())
}

fn read_line(line: &str) -> Option<Item<'_>> {
    let (kind, text) = line.split_at_checked(1)?;
    Some(match kind {
        "*" => Item::Array(text.parse().ok()?),
        ":" => Item::Int(text.parse().ok()?),
        "+" => Item::Status(text),
        "-" => Item::Error(text),
        "$" => Item::Bulk(text.as_bytes()),
        "," => Item::Double(text.parse().ok().filter(|it: &f64| !it.is_nan())?),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Reply;
    use crate::chain::{Chain, Course, PREFIX};

    fn request(seconds: &str, steps: &[&str]) -> Vec<u8> {
        let mut out = PREFIX.to_vec();
        Name::encode(&mut out, Database::SHARDED, b"order", seconds.as_bytes());
        for step in steps {
            encode_command(&mut out, &step.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        }
        out
    }

    fn outcome(steps: &[&str], reply: &Reply) -> Option<Vec<u8>> {
        let (request, mut encoded, mut out) = (request("60", steps), Vec::new(), Vec::new());
        reply.encode(&mut encoded);
        let closing = Chain::parse(&request).unwrap().name().unwrap().closing(
            &encoded,
            Duration::from_millis(7500),
            &mut out,
        );
        Some(closing?.command.args().last().unwrap().to_vec())
    }

    fn repeat(steps: &[&str], value: &[u8]) -> Reply {
        let (request, mut out) = (request("5", steps), Vec::new());
        Chain::parse(&request).unwrap().name().unwrap().write_repeat(Some(value), &mut out);
        Reply::decode(&out).unwrap().0
    }

    #[test]
    fn the_same_steps_get_the_stored_reply_and_others_a_conflict() {
        let scalars = [
            Reply::Int(-7),
            Reply::Status("OK".into()),
            Reply::Bulk(b"17-0".to_vec()),
            Reply::Double(0.1),
            Reply::Double(f64::INFINITY),
            Reply::Error("ERR command 2 did not run".into()),
        ];
        for reply in [Reply::Array(scalars.into()), Reply::Error("INSUFFICIENT gold".into())] {
            let value = outcome(&["DEBIT a 1", "SET b c"], &reply).unwrap();
            assert_eq!(repeat(&["debit a 1", "Set b c"], &value), reply);
            for other in [&["DEBIT a 1"][..], &["DEBIT a 1", "SET b C"], &["DEBIT a 1", "SET bc "]]
            {
                assert_eq!(repeat(other, &value), Reply::Error(CONFLICT.into()));
            }
        }
        assert_eq!(outcome(&["INCR a"], &Reply::Error("OOM no room".into())), None);
    }

    #[test]
    fn a_stored_outcome_keeps_its_form_and_a_damaged_one_is_a_conflict() {
        let value = outcome(&["INCR a"], &Reply::Array(vec![Reply::Int(1)])).unwrap();
        let sealed = "=V5Cx0xoIUErc/r3k/Q1uYq6qoilTYiS391c8F62gyOC1AncrMgw7rQ";
        let form = format!("ONCE 5d3750001eceb1228efffe6e59c7cd46\n{sealed}\n@7+60");
        assert_eq!(str::from_utf8(&value), Ok(&*form));
        let (timeless, _) = Lifetime::split(&value).unwrap();
        assert_eq!(repeat(&["INCR a"], timeless), Reply::Array(vec![Reply::Int(1)]));
        let head = &value[..HEAD.len() + DIGEST_DIGITS];
        let unsealed = [head, b"\n*1\n:1"].concat();
        assert_eq!(repeat(&["INCR a"], &unsealed), Reply::Array(vec![Reply::Int(1)]));
        let mut altered = value.clone();
        altered[head.len() + 8] ^= 0x20;
        assert_eq!(repeat(&["INCR a"], &altered), Reply::Error(CONFLICT.into()));
        for rest in ["", "\n", "\n:1", "\n*2\n:1", "\n*1\n:1\n:1", "\n*1\n*0", "\n-a\rb", "\né"] {
            let damaged = [head, rest.as_bytes()].concat();
            assert_eq!(repeat(&["INCR a"], &damaged), Reply::Error(CONFLICT.into()), "{rest:?}");
        }
    }

    #[test]
    fn an_outcome_shows_neither_a_balance_nor_its_length() {
        let [short, long] =
            [7, 987654321].map(|it| Reply::Array(vec![Reply::Int(it), Reply::Int(it)]));
        let [short, long] = [short, long].map(|it| outcome(&["INCR a", "INCR b"], &it).unwrap());
        assert!(!str::from_utf8(&long).unwrap().contains("987654321"));
        assert_eq!(short.len(), long.len());
    }

    #[test]
    #[should_panic(expected = "open bug C697:")]
    fn an_outcome_keeps_its_replies_from_a_reader_who_guesses_its_steps() {
        let balance = Reply::Array(vec![Reply::Int(987654321)]);
        let value = outcome(&["DEBIT gold:ann 30"], &balance).unwrap();
        let mut guesses =
            (1..100).map(|price| repeat(&[&format!("DEBIT gold:ann {price}")], &value));
        assert!(guesses.all(|it| it != balance), "open bug C697: the key alone gives the balance");
    }

    #[test]
    fn a_record_keeps_its_form_with_a_name_and_without() {
        let named = b"\0\xC1\x04\x05setex\x05order\x0260\0\x02\x04INCR\x01a";
        assert_eq!(Chain::parse(&request("60", &["INCR a"])).unwrap().as_bytes(), named);
        for (record, key) in [(&named[..], Some(&b"order"[..])), (b"\0\x03\x02\x04INCR\x01a", None)]
        {
            let course = Course::new(record.into());
            assert_eq!((course.name().map(Name::key), course.steps().count()), (key, 1));
        }
    }

    #[test]
    fn a_name_needs_a_lifetime_and_steps_that_leave_its_key_alone() {
        let error = |seconds, steps: &[&str]| Chain::parse(&request(seconds, steps)).err();
        assert_eq!(error("1", &["INCR a"; 64]), None);
        for seconds in ["0", "-1", "1.5", "soon", "1000000000000001"] {
            assert_eq!(error(seconds, &["INCR a"]), Some(ChainError::Lifetime));
        }
        assert_eq!(error("1", &[]), Some(ChainError::Empty));
        assert_eq!(error("1", &["INCR a", "DEL {order}1 order"]), Some(ChainError::OwnName));
    }
}
