//! A connection that ends after a minute's silence, and which a pause of this process does not break.
//!
//! Linux fails a read after a stop signal if its socket has a timeout, and the client library's own
//! connection then skips a reply. So the socket is kept here, and the library only parses.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use redis::{ConnectionAddr, Parser, Value};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::Socket;
use tidemark_runtime::{TextFile, tls_provider};

/// A reply may take any time, so long as its bytes keep coming.
const MAX_SILENCE: Duration = Duration::from_secs(60);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// What is shown to a server that asks its clients for a certificate.
#[derive(Clone)]
pub struct ClientCertificate(Arc<SingleCertAndKey>);

impl ClientCertificate {
    /// From two PEM files.
    pub fn read(cert: &Path, key: &Path) -> anyhow::Result<ClientCertificate> {
        let failed = || format!("cannot use {} with {}", cert.display(), key.display());
        let read = || {
            let [cert, key] = [TextFile::read_lossy(cert)?, TextFile::read_lossy(key)?];
            let chain =
                CertificateDer::pem_slice_iter(cert.as_bytes()).collect::<Result<_, _>>()?;
            let key = PrivateKeyDer::from_pem_slice(key.as_bytes())?;
            anyhow::Ok(CertifiedKey::from_der(chain, key, &tls_provider())?)
        };
        Ok(ClientCertificate(Arc::new(read().with_context(failed)?.into())))
    }
}

pub struct Connection {
    stream: Box<dyn Stream>,
    parser: Parser,
}

impl Connection {
    pub fn open(
        address: &ConnectionAddr,
        certificate: Option<&ClientCertificate>,
    ) -> anyhow::Result<Connection> {
        let stream: Box<dyn Stream> = match address {
            ConnectionAddr::Tcp(host, port) => Box::new(connect(host, *port)?),
            ConnectionAddr::TcpTls { insecure: true, .. } => {
                bail!("leave out #insecure, and put the server's authority in SSL_CERT_FILE")
            }
            ConnectionAddr::TcpTls { host, port, .. } => {
                let config = ClientConfig::builder_with_provider(tls_provider())
                    .with_safe_default_protocol_versions()?
                    .with_root_certificates(authorities()?);
                let name = ServerName::try_from(host.clone())?;
                let config = match certificate {
                    Some(ClientCertificate(own)) => config.with_client_cert_resolver(own.clone()),
                    None => config.with_no_client_auth(),
                };
                let tls = ClientConnection::new(config.into(), name)?;
                Box::new(StreamOwned::new(tls, connect(host, *port)?))
            }
            ConnectionAddr::Unix(path) => {
                Box::new(Timed::new(UnixStream::connect(path)?.into(), MAX_SILENCE)?)
            }
        };
        Ok(Connection { stream, parser: Parser::new() })
    }

    /// After an error the connection is of no more use.
    pub fn exchange(&mut self, commands: &[u8], count: usize) -> anyhow::Result<Vec<Value>> {
        self.stream.write_all(commands)?;
        self.stream.flush()?;
        (0..count).map(|_| Ok(self.parser.parse_value(&mut self.stream)?)).collect()
    }
}

fn connect(host: &str, port: u16) -> io::Result<Timed> {
    let mut socket = Err(io::Error::other("the name has no address"));
    for address in (host, port).to_socket_addrs()? {
        socket = socket.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    }
    Timed::new(socket?.into(), MAX_SILENCE)
}

/// The system's, or those that the environment names.
fn authorities() -> anyhow::Result<RootCertStore> {
    let mut found = rustls_native_certs::load_native_certs();
    // That library skips a certificate that follows a byte-order mark.
    if let Some(path) = std::env::var_os("SSL_CERT_FILE") {
        let failed = || format!("cannot use SSL_CERT_FILE, {}", path.display());
        let pem = TextFile::read_lossy(Path::new(&path)).with_context(failed)?;
        for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
            found.certs.push(certificate.with_context(failed)?);
        }
    }
    ensure!(found.errors.is_empty(), "cannot read the trusted authorities: {}", found.errors[0]);
    let mut roots = RootCertStore::empty();
    found.certs.into_iter().try_for_each(|it| roots.add(it))?;
    Ok(roots)
}

/// A socket with a timeout, which starts again when a signal interrupts it.
struct Timed {
    socket: Socket,
    timeout: Duration,
}

impl Timed {
    fn new(socket: Socket, timeout: Duration) -> io::Result<Timed> {
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        Ok(Timed { socket, timeout })
    }

    fn transfer(&self, mut call: impl FnMut(&Socket) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match call(&self.socket) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let why = format!("it was silent for {:?}", self.timeout);
                    return Err(io::Error::new(ErrorKind::TimedOut, why));
                }
                outcome => return outcome,
            }
        }
    }
}

impl Read for Timed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.transfer(|mut socket| socket.read(buffer))
    }
}

impl Write for Timed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.transfer(|mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_falls_silent_within_a_reply_ends_the_wait() {
        let (near, mut far) = UnixStream::pair().unwrap();
        let stream = Box::new(Timed::new(near.into(), Duration::from_millis(20)).unwrap());
        let mut connection = Connection { stream, parser: Parser::new() };
        far.write_all(b":1\r\n$5\r\nab").unwrap();
        assert_eq!(connection.exchange(b"DBSIZE\r\n", 1).unwrap(), [Value::Int(1)]);
        let error = connection.exchange(b"GET a\r\n", 1).unwrap_err();
        assert!(error.to_string().contains("silent for"), "{error}");
    }
}
