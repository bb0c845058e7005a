//! A keep-alive HTTP client that connects from a chosen address. It is for etcd, and for asking
//! another node's supervisor about its processes or users.

use std::io;
use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, StatusCode, Uri, header};
use hyper_util::rt::TokioIo;
use tidemark_runtime::Tls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::names::KnownHost;

const MAX_RESPONSE_BYTES: usize = 1 << 30;
/// How much of a refusal is repeated in the error.
const MAX_QUOTED_BYTES: usize = 300;

/// A runtime that works only while its caller blocks on it.
pub(crate) fn runtime() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

pub(crate) struct Endpoint {
    pub url: Uri,
    host: KnownHost,
    /// Which of the host's addresses is dialled next. It passes over one that gave no answer.
    turn: usize,
    source_ip: Option<IpAddr>,
    tls: Option<Tls>,
    idle: Option<SendRequest<Full<Bytes>>>,
}

impl Endpoint {
    pub fn new(url: Uri, source_ip: Option<IpAddr>, tls: Option<Tls>) -> Endpoint {
        let host = KnownHost::new(url.host().unwrap_or_default().trim_matches(['[', ']']));
        Endpoint { url, host, turn: 0, source_ip, tls, idle: None }
    }

    /// Dropping the future closes the connection, so a late answer is never taken for the next.
    pub async fn send(&mut self, mut request: Request<Full<Bytes>>) -> io::Result<Bytes> {
        let authority = self.url.authority().map_or("", |authority| authority.as_str());
        request.headers_mut().insert(header::HOST, authority.parse().map_err(io::Error::other)?);
        let mut sender = match self.idle.take() {
            Some(sender) if !sender.is_closed() => sender,
            _ => self.connect().await?,
        };
        sender.ready().await.map_err(with_cause)?;
        let response = sender.send_request(request).await.map_err(with_cause)?;
        let status = response.status();
        let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await;
        let body = body.map_err(io::Error::other)?.to_bytes();
        self.idle = Some(sender);
        if status != StatusCode::OK {
            let text = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
            return Err(io::Error::other(format!("{status}: {}", text.trim())));
        }
        Ok(body)
    }

    async fn connect(&mut self) -> io::Result<SendRequest<Full<Bytes>>> {
        let stream = self.dial_any().await?;
        let Some(tls) = &self.tls else { return speak(stream).await };
        let name = ServerName::try_from(self.host.name().to_owned()).map_err(io::Error::other)?;
        speak(TlsConnector::from(tls.client_config()?).connect(name, stream).await?).await
    }

    async fn dial_any(&mut self) -> io::Result<TcpStream> {
        let port = self.url.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let ips = self.host.addresses().await?;
        let last = self.turn + ips.len() - 1;
        loop {
            let turn = self.turn;
            self.turn += 1;
            match self.dial(SocketAddr::new(ips[turn % ips.len()], port)).await {
                Err(_) if turn < last => {}
                outcome => return outcome.inspect(|_| self.turn = turn),
            }
        }
    }

    pub async fn dial(&self, to: SocketAddr) -> io::Result<TcpStream> {
        let socket = if to.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        // A loopback address can reach only this machine.
        let can_reach = |ip: &IpAddr| {
            ip.is_ipv4() == to.is_ipv4() && (!ip.is_loopback() || to.ip().is_loopback())
        };
        if let Some(ip) = self.source_ip.filter(can_reach) {
            socket.bind(SocketAddr::new(ip, 0))?;
        }
        socket.set_nodelay(true)?;
        // Every commit waits for etcd.
        tidemark_runtime::resend_early(&socket);
        socket.connect(to).await
    }
}

/// Under TLS 1.3 a refused certificate shows only after the handshake, where hyper would say no
/// more than "connection error".
fn with_cause(error: hyper::Error) -> io::Error {
    match std::error::Error::source(&error) {
        Some(cause) => io::Error::other(format!("{error}: {cause}")),
        None => io::Error::other(error),
    }
}

async fn speak(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> io::Result<SendRequest<Full<Bytes>>> {
    let (sender, connection) = handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
    tokio::spawn(connection);
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_broken_connection_is_reported_with_its_cause() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        // Closing with most of the request unread resets the connection.
        std::thread::spawn(move || listener.accept().unwrap().0.read_exact(&mut [0]).unwrap());
        let mut endpoint = Endpoint::new(url, None, None);
        let error = runtime().unwrap().block_on(endpoint.send(Request::default())).unwrap_err();
        assert!(error.to_string().contains("reset"), "{error}");
    }
}
