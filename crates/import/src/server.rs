//! A connection to Redis or to a gateway.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, bail, ensure};
use redis::{ConnectionAddr, ConnectionInfo, FromRedisValue, Value, from_owned_redis_value};

use crate::clocks::Clock;
use crate::connection::{ClientCertificate, Connection};
use crate::sibling::{self, HostAndPort};

/// How many keys or elements are asked for, or written, with one command.
pub const PAGE: usize = 1000;
/// Replies are read after this much has been sent. More might fill both ends' buffers.
const MAX_UNANSWERED_BYTES: usize = 64 << 10;
/// A run of keys that are read together ends once their values take this much.
const BATCH_BYTES: usize = 16 << 20;

/// A command's name and arguments.
pub type Words = Vec<Vec<u8>>;

macro_rules! words {
    ($($word:expr),*) => { Words::from([$(AsRef::<[u8]>::as_ref(&$word).to_vec()),*]) };
}
pub(crate) use words;

pub struct Server {
    connection: Connection,
    address: ConnectionInfo,
    certificate: Option<ClientCertificate>,
    database: u32,
    /// Names the server's process, if the connection may be made again.
    run_id: Option<String>,
    /// Redis has `PEXPIRETIME` from 7.0, and deadlines on a hash's fields from 7.4.
    pub has_exact_deadlines: bool,
    pub has_field_deadlines: bool,
    pub clock: Clock,
}

impl Server {
    pub fn connect(
        address: &ConnectionInfo,
        certificate: Option<&ClientCertificate>,
    ) -> anyhow::Result<Server> {
        let failed = || format!("cannot connect to {}", address.addr);
        let mut server = Server {
            connection: Connection::open(&address.addr, certificate).with_context(failed)?,
            address: address.clone(),
            certificate: certificate.cloned(),
            database: 0,
            run_id: None,
            has_exact_deadlines: false,
            has_field_deadlines: false,
            clock: Clock::unread(),
        };
        server.authenticate().with_context(failed)?;
        let known: Vec<Value> =
            server.call(words![b"COMMAND", b"INFO", b"PEXPIRETIME", b"HPEXPIRETIME"])?;
        let has = |at| known.get(at).is_some_and(|it| *it != Value::Nil);
        (server.has_exact_deadlines, server.has_field_deadlines) = (has(0), has(1));
        Ok(server)
    }

    fn authenticate(&mut self) -> anyhow::Result<()> {
        let Some(password) = self.address.redis.password.clone() else { return Ok(()) };
        let plain = words![b"AUTH", password.clone()];
        let named = self.address.redis.username.clone().map(|user| words![b"AUTH", user, password]);
        let mut code = String::new();
        for command in named.into_iter().chain([plain]) {
            let Value::ServerError(error) = self.pipeline([command])?.remove(0) else {
                return Ok(());
            };
            // The rest of the error may repeat the password.
            code = error.code().to_owned();
            // Before 6.0, Redis has no users.
            if !error.details().is_some_and(|it| it.contains("wrong number of arguments")) {
                break;
            }
        }
        bail!("password authentication failed ({code})")
    }

    pub fn address(&self) -> &ConnectionAddr {
        &self.address.addr
    }

    /// For a server that is only read. Redis may close an idle connection, and what was under way is
    /// then sent again on another.
    pub fn connect_to_read(
        address: &ConnectionInfo,
        certificate: Option<&ClientCertificate>,
    ) -> anyhow::Result<Server> {
        let mut server = Server::connect(address, certificate).map_err(|error| {
            match format!("{error:#}").contains("CertificateRequired") {
                true => error.context(format!(
                    "{} asks for a certificate; give --source-cert and --source-key",
                    address.addr
                )),
                false => error,
            }
        })?;
        server.run_id = server.info("run_id")?;
        Ok(server)
    }

    /// A field of `INFO server`.
    pub fn info(&mut self, name: &str) -> anyhow::Result<Option<String>> {
        Ok(self.info_section("server")?.remove(name))
    }

    pub fn info_section(&mut self, section: &str) -> anyhow::Result<HashMap<String, String>> {
        let info: String = self.call(words![b"INFO", section])?;
        let fields = info.lines().filter_map(|line| line.split_once(':'));
        Ok(fields.map(|(name, value)| (name.into(), value.into())).collect())
    }

    /// A server that has restarted may have lost keys, whose only copies the target then has.
    fn reconnect(&mut self) -> anyhow::Result<()> {
        let mut new = Server::connect(&self.address, self.certificate.as_ref())?;
        ensure!(
            new.info("run_id")? == self.run_id,
            "{} has restarted or been replaced. Check that it has its data, and run this again",
            self.address.addr
        );
        new.select(self.database)?;
        self.connection = new.connection;
        Ok(())
    }

    /// With this one's credentials. An empty host is this one's. `is_said_to_be_plain` is what the
    /// source's settings show of that port.
    pub fn connect_to_sibling(
        &self,
        place: &HostAndPort,
        is_said_to_be_plain: bool,
    ) -> anyhow::Result<Server> {
        let addr = sibling::address(&self.address, place, is_said_to_be_plain, sibling::is_plain)?;
        Server::connect_to_read(
            &ConnectionInfo { addr, ..self.address.clone() },
            self.certificate.as_ref(),
        )
    }

    /// One reply for each command. A command's own error is a [`Value`].
    pub fn pipeline(
        &mut self,
        commands: impl IntoIterator<Item = Words>,
    ) -> anyhow::Result<Vec<Value>> {
        let (mut commands, mut replies) = (commands.into_iter().peekable(), Vec::new());
        while commands.peek().is_some() {
            let (mut bytes, mut count) = (Vec::new(), 0);
            while let Some(words) = commands.next_if(|_| bytes.len() < MAX_UNANSWERED_BYTES) {
                bytes.extend(redis::Cmd::new().arg(words).get_packed_command());
                count += 1;
            }
            let mut outcome = self.connection.exchange(&bytes, count);
            if outcome.is_err() && self.run_id.is_some() {
                self.reconnect()?;
                outcome = self.connection.exchange(&bytes, count);
            }
            let lost = || format!("lost the connection to {}", self.address.addr);
            replies.extend(outcome.with_context(lost)?);
        }
        Ok(replies)
    }

    pub fn call<T: FromRedisValue>(&mut self, command: Words) -> anyhow::Result<T> {
        parse(self.pipeline([command])?.remove(0))
    }

    /// `None` if the server lacks the command.
    fn ask<T: FromRedisValue>(&mut self, command: Words) -> anyhow::Result<Option<T>> {
        match self.pipeline([command])?.remove(0) {
            Value::ServerError(it) if it.details().is_some_and(|it| it.starts_with("unknown ")) => {
                Ok(None)
            }
            reply => parse(reply).map(Some),
        }
    }

    pub fn select(&mut self, database: u32) -> anyhow::Result<()> {
        self.database = database;
        self.call(words![b"SELECT", database.to_string()])
    }

    /// Returns whether the server has such a database.
    fn try_select(&mut self, database: u32) -> anyhow::Result<bool> {
        let reply = self.pipeline([words![b"SELECT", database.to_string()]])?.remove(0);
        let is_selected = error(reply).is_none();
        if is_selected {
            self.database = database;
        }
        Ok(is_selected)
    }

    pub fn setting(&mut self, name: &str) -> anyhow::Result<Option<String>> {
        let settings: Option<HashMap<String, String>> =
            self.ask(words![b"CONFIG", b"GET", name])?;
        Ok(settings.and_then(|mut settings| settings.remove(name)))
    }

    /// A setting that the server lacks is off. One that it hides may be on.
    pub fn is_off(&mut self, name: &str) -> bool {
        self.call::<HashMap<String, String>>(words![b"CONFIG", b"GET", name])
            .is_ok_and(|settings| settings.get(name).is_none_or(|it| it == "no"))
    }

    /// The last slot of each range, and its master's host and port. `None` if it is no cluster.
    pub fn cluster_slots(&mut self) -> anyhow::Result<Option<Vec<(u16, HostAndPort)>>> {
        if !self.call::<String>(words![b"INFO", b"cluster"])?.contains("cluster_enabled:1") {
            return Ok(None);
        }
        let range = |range: Vec<Value>| {
            let [_, last, Value::Array(master), ..] = &range[..] else { bail!("a bad range") };
            let [host, port, ..] = &master[..] else { bail!("a bad master") };
            let host = parse::<Option<String>>(host.clone())?.unwrap_or_default();
            Ok((parse(last.clone())?, (host, parse(port.clone())?)))
        };
        let ranges: Vec<Value> = self.call(words![b"CLUSTER", b"SLOTS"])?;
        ranges.into_iter().map(|it| range(parse(it)?)).collect::<Result<_, _>>().map(Some)
    }

    /// The databases that have keys, and about how many. Some servers leave databases out of `INFO`, or
    /// list them from an old count, so each of the others is scanned for a first key.
    pub fn key_counts(&mut self) -> anyhow::Result<BTreeMap<u32, u64>> {
        let mut counts = self.listed_key_counts()?;
        // A server that takes an impossible number ignores `SELECT`, and has one database.
        let databases = if self.try_select(i32::MAX as u32)? { 0..1 } else { 0..u32::MAX };
        for database in databases {
            if counts.contains_key(&database) {
                continue;
            }
            if !self.try_select(database)? && database > 0 {
                break;
            }
            let mut cursor = Some(0);
            while let Some(keys) = self.scan(&mut cursor)? {
                if !keys.is_empty() {
                    counts.insert(database, keys.len() as u64);
                    break;
                }
            }
        }
        Ok(counts)
    }

    /// From lines such as `db0:keys=3,expires=1`.
    fn listed_key_counts(&mut self) -> anyhow::Result<BTreeMap<u32, u64>> {
        let count = |line: &str| {
            let (database, rest) = line.strip_prefix("db")?.split_once(":keys=")?;
            Some((database.parse().ok()?, rest.split(',').next()?.parse().ok()?))
        };
        Ok(self.call::<String>(words![b"INFO", b"keyspace"])?.lines().filter_map(count).collect())
    }

    /// The next page of keys. Start with a cursor of `Some(0)`.
    pub fn scan(&mut self, cursor: &mut Option<u64>) -> anyhow::Result<Option<Vec<Vec<u8>>>> {
        let Some(from) = *cursor else { return Ok(None) };
        let (next, keys) =
            self.call(words![b"SCAN", from.to_string(), b"COUNT", PAGE.to_string()])?;
        *cursor = Some(next).filter(|&next| next != 0);
        Ok(Some(keys))
    }

    /// Divides keys into runs that are small enough to be read at once. A server holds all the
    /// replies to a pipeline in its own memory. One that will not tell sizes gets a single run.
    pub fn batches<'k>(&mut self, keys: &'k [Vec<u8>]) -> anyhow::Result<Vec<&'k [Vec<u8>]>> {
        let sizes = self.pipeline(keys.iter().map(|key| words![b"MEMORY", b"USAGE", key]))?;
        let (mut batches, mut start, mut bytes) = (Vec::new(), 0, 0);
        for (size, end) in sizes.into_iter().zip(1..) {
            bytes += parse(size).unwrap_or(0usize);
            if bytes >= BATCH_BYTES || end == keys.len() {
                batches.push(&keys[start..end]);
                (start, bytes) = (end, 0);
            }
        }
        Ok(batches)
    }

    /// Each library's code, by its name.
    pub fn libraries(&mut self) -> anyhow::Result<BTreeMap<String, Vec<u8>>> {
        let list: Option<Vec<Fields>> = self.ask(words![b"FUNCTION", b"LIST", b"WITHCODE"])?;
        let library =
            |mut it| Ok((field(&mut it, "library_name")?, field(&mut it, "library_code")?));
        list.into_iter().flatten().map(library).collect()
    }
}

/// Reads one collection a page at a time. Tidemark refuses a reply that is too long, so a page that
/// is refused is asked for again with fewer elements.
pub struct Pages {
    /// The reply for a first page of [`PAGE`], if that has been asked for already.
    first: Option<Value>,
    /// How many elements the last page was to have.
    pub count: usize,
}

impl Pages {
    pub fn new(first: Option<Value>) -> Pages {
        Pages { first, count: PAGE }
    }

    pub fn next<T: FromRedisValue>(
        &mut self,
        server: &mut Server,
        page_of: impl Fn(usize) -> Words,
    ) -> anyhow::Result<T> {
        loop {
            let reply = match self.first.take() {
                Some(reply) => reply,
                None => server.pipeline([page_of(self.count)])?.remove(0),
            };
            if self.count == 1 || !matches!(reply, Value::ServerError(_)) {
                return parse(reply);
            }
            self.count = self.count.div_ceil(8);
        }
    }
}

pub type Fields = HashMap<String, Value>;

/// A missing field reads as nil.
pub fn field<T: FromRedisValue>(fields: &mut Fields, name: &str) -> anyhow::Result<T> {
    parse(fields.remove(name).unwrap_or(Value::Nil))
}

pub fn parse<T: FromRedisValue>(reply: Value) -> anyhow::Result<T> {
    match reply {
        Value::ServerError(_) => bail!(error(reply).expect("it is an error")),
        reply => Ok(from_owned_redis_value(reply)?),
    }
}

pub fn error(reply: Value) -> Option<String> {
    let Value::ServerError(error) = reply else { return None };
    Some(format!("{} {}", error.code(), error.details().unwrap_or_default()))
}
