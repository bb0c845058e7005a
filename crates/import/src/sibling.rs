//! How to reach a server that the source names, such as its master, without exposing the password.

use anyhow::{Context, ensure};
use redis::{ConnectionAddr, ConnectionInfo, RedisError};

use crate::connection::Connection;

pub type HostAndPort = (String, u16);

/// A password goes over plain TCP only to a port that `is_plain`. And the operator must have named a
/// plain port, or a Unix socket whose server says that it uses plain TCP there itself.
pub fn address(
    named: &ConnectionInfo,
    (host, port): &HostAndPort,
    is_said_to_be_plain: bool,
    is_plain: impl FnOnce(&ConnectionAddr) -> anyhow::Result<bool>,
) -> anyhow::Result<ConnectionAddr> {
    let (named_host, may_be_plain, may_show_password) = match &named.addr {
        ConnectionAddr::Tcp(host, _) => (host, true, true),
        ConnectionAddr::TcpTls { host, .. } => (host, is_said_to_be_plain, false),
        ConnectionAddr::Unix(_) if host.is_empty() => return Ok(named.addr.clone()),
        ConnectionAddr::Unix(_) => (host, true, is_said_to_be_plain),
    };
    let (host, port) = (if host.is_empty() { named_host } else { host }.clone(), *port);
    let plain = ConnectionAddr::Tcp(host.clone(), port);
    if !(may_be_plain && is_plain(&plain).with_context(|| format!("cannot connect to {plain}"))?) {
        return Ok(ConnectionAddr::TcpTls { host, port, insecure: false, tls_params: None });
    }
    ensure!(
        may_show_password || named.redis.password.is_none(),
        "the password is not sent to {plain} without TLS unless you ask for that. Name that server, with rediss:// or redis://"
    );
    Ok(plain)
}

/// A plain port answers, if only to ask for the password. One that has TLS closes the connection.
pub fn is_plain(address: &ConnectionAddr) -> anyhow::Result<bool> {
    match Connection::open(address, None)?.exchange(&redis::cmd("PING").get_packed_command(), 1) {
        Err(error) if error.downcast_ref().is_some_and(RedisError::is_timeout) => Err(error),
        outcome => Ok(outcome.is_ok()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(url: &str, is_said_to_be_plain: bool, is_plain: bool) -> &'static str {
        let master = ("master".into(), 7000);
        match address(&url.parse().unwrap(), &master, is_said_to_be_plain, |_| Ok(is_plain)) {
            Ok(ConnectionAddr::Tcp(..)) => "plain",
            Ok(ConnectionAddr::TcpTls { .. }) => "TLS",
            Ok(ConnectionAddr::Unix(_)) => "local",
            Err(_) => "refused",
        }
    }

    #[test]
    fn a_password_goes_over_plain_tcp_only_if_that_was_chosen() {
        for (url, links_to_a_plain_port) in [
            ("redis://:secret@replica", ["plain", "plain"]),
            ("rediss://:secret@replica", ["refused", "TLS"]),
            ("rediss://replica", ["plain", "TLS"]),
            ("redis+unix:///replica?pass=secret", ["plain", "refused"]),
            ("redis+unix:///replica", ["plain", "plain"]),
        ] {
            let links = |is_plain| [true, false].map(|is_said| link(url, is_said, is_plain));
            assert_eq!(links(true), links_to_a_plain_port, "{url}");
            assert_eq!(links(false), ["TLS"; 2], "{url}");
        }
    }
}
