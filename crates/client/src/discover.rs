//! Finding a cluster's workers, from the one address or directory that a user knows.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::seq::SliceRandom;
use tidemark_proto::seeds_ticket;
use tidemark_runtime::{Security, Stream, Tls, os_rng};

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("asking the gateway at {gateway} for the cluster's workers: {why}")]
    Gateway { gateway: String, why: io::Error },
    #[error("reading {path}: {why}; is `tidemark up` running on that directory?")]
    SeedFile { path: PathBuf, why: io::Error },
    #[error("there is no worker's address to start from")]
    NoSeeds,
    #[error("no worker described the cluster within {waited:?}: {why}")]
    NoView { waited: Duration, why: String },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Asks a gateway, at `host:port`, where the workers are. It blocks.
///
/// They come in a random order, or every client would take its feed from the same one.
pub fn discover(gateway: &str, security: &Security) -> Result<Vec<SocketAddr>, ConnectError> {
    let ask_each = || {
        let mut outcome = Err(io::Error::other("the name has no address"));
        for address in gateway.to_socket_addrs()? {
            outcome = outcome.or_else(|_| ask(address, security));
        }
        outcome
    };
    let mut seeds =
        ask_each().map_err(|why| ConnectError::Gateway { gateway: gateway.into(), why })?;
    seeds.shuffle(&mut os_rng());
    Ok(seeds)
}

/// The workers of the cluster that `tidemark up` runs in `dir`.
pub fn seeds_in(dir: &Path) -> Result<Vec<SocketAddr>, ConnectError> {
    let path = dir.join("seeds");
    let seeds = File::open(&path).and_then(|file| {
        // `up` holds a lock on it. Without one it is stale, or a copy that names the original.
        if file.try_lock_shared().is_ok() {
            return Err(io::Error::other("the cluster is not running"));
        }
        io::read_to_string(file)?.split_whitespace().map(parse_address).collect()
    });
    seeds.map_err(|why| ConnectError::SeedFile { path, why })
}

fn ask(gateway: SocketAddr, security: &Security) -> io::Result<Vec<SocketAddr>> {
    let socket = TcpStream::connect_timeout(&gateway, GATEWAY_TIMEOUT)?;
    socket.set_read_timeout(Some(GATEWAY_TIMEOUT))?;
    socket.set_write_timeout(Some(GATEWAY_TIMEOUT))?;
    let tls = security.tls.as_ref().map(Tls::client).transpose()?;
    let stream = Stream::new(mio::net::TcpStream::from_std(socket), tls.as_ref())?;
    // A TLS stream fills all the room that it is given, and this socket would block meanwhile.
    let mut gateway = BufReader::with_capacity(1, Blocking(stream));
    let ticket = security.password.as_deref().map(|it| seeds_ticket(it).to_hex());
    let args: Vec<_> = ["TIDEMARK", "SEEDS"].into_iter().chain(ticket.as_deref()).collect();
    send(&mut gateway.get_mut().0, &args)?;
    let mut answer = gateway.take(MAX_ANSWER_BYTES);
    let count: usize = read_line(&mut answer, "*")?.parse().map_err(io::Error::other)?;
    let mut read_seed = || {
        read_line(&mut answer, "$")?;
        parse_address(&read_line(&mut answer, "")?)
    };
    (0..count).map(|_| read_seed()).collect()
}

/// A stream on a blocking socket, whose reads end only with data, an error or the socket's timeout.
struct Blocking(Stream);

impl Read for Blocking {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(_) if self.0.record_bytes() as u64 > 2 * MAX_ANSWER_BYTES => {
                    return Err(io::Error::other("it sends TLS records, and no answer"));
                }
                Err(_) if self.0.was_cut_short() => {}
                result => return result,
            }
        }
    }
}

fn send(stream: &mut Stream, args: &[&str]) -> io::Result<()> {
    let bulks: String = args.iter().map(|arg| format!("${}\r\n{arg}\r\n", arg.len())).collect();
    stream.write_all(format!("*{}\r\n{bulks}", args.len()).as_bytes())
}

/// The rest of a line that starts with `kind`. Any other line, such as an error, is quoted.
fn read_line(reader: &mut impl BufRead, kind: &str) -> io::Result<String> {
    let mut line = String::new();
    match reader.take(MAX_ANSWER_BYTES).read_line(&mut line) {
        Ok(0) => return Err(io::Error::other("it hung up; does it expect TLS?")),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "it did not answer"));
        }
        result => result?,
    };
    let rest = line.trim_end().strip_prefix(kind).map(str::to_owned);
    rest.ok_or_else(|| io::Error::other(format!("it answered {:?}", line.trim_end())))
}

fn parse_address(text: &str) -> io::Result<SocketAddr> {
    text.parse().map_err(|_| io::Error::other(format!("{text:?} is not an address and port")))
}
