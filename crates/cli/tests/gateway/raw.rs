//! A Redis client that hides nothing: no retries, no conversions, and the exact shape of replies.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use tidemark_gateway::{Port, Ports};

use crate::common::{Cluster, PASSWORD, TIMEOUT};

pub struct Raw<S = TcpStream>(pub BufReader<S>);

pub fn socket(cluster: &Cluster, node: u16) -> TcpStream {
    socket_on(cluster, node, Port::Session)
}

fn socket_on(cluster: &Cluster, node: u16, port: Port) -> TcpStream {
    let session: SocketAddr = cluster.gateway(node).parse().unwrap();
    let socket =
        TcpStream::connect((session.ip(), Ports::above(session.port()).number(port))).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

impl Raw {
    /// A session that is answered from memory.
    pub fn to(cluster: &Cluster, node: u16) -> Raw {
        let mut raw = Raw::on(cluster, node, Port::Session);
        assert_eq!(raw.call("SESSION BEGIN"), "+OK");
        raw
    }

    pub fn at(address: SocketAddr) -> Raw {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        Raw(BufReader::new(socket))
    }

    pub fn on(cluster: &Cluster, node: u16, port: Port) -> Raw {
        Raw(BufReader::new(socket_on(cluster, node, port))).into_default_of(cluster)
    }

    /// Gives the password, if the cluster has a [`guard`](Cluster::guard).
    pub fn into_default_of(mut self, cluster: &Cluster) -> Raw {
        if cluster.is_guarded() {
            assert_eq!(self.call(&format!("AUTH {PASSWORD}")), "+OK");
        }
        self
    }
}

impl<S: Read + Write> Raw<S> {
    /// Commands are split at semicolons and spaces, and go in one write.
    pub fn send(&mut self, commands: &str) {
        let encode = |command: &str| {
            let bulks =
                command.split_whitespace().map(|arg| format!("${}\r\n{arg}\r\n", arg.len()));
            format!("*{}\r\n{}", command.split_whitespace().count(), bulks.collect::<String>())
        };
        let bytes: String = commands.split(';').map(encode).collect();
        self.0.get_mut().write_all(bytes.as_bytes()).unwrap();
    }

    /// The next reply. A bulk string is bare, an aggregate is bracketed, and the rest are as sent.
    pub fn read(&mut self) -> String {
        let line = self.line().expect("the gateway closed the connection");
        let mut several =
            |count: usize| (0..count).map(|_| self.read()).collect::<Vec<_>>().join(" ");
        match (&line[..1], line[1..].parse()) {
            ("*", Ok(count)) => format!("[{}]", several(count)),
            (kind @ ("~" | ">"), Ok(count)) => format!("{kind}[{}]", several(count)),
            ("%", Ok(count)) => format!("{{{}}}", several(2 * count)),
            ("$" | "=", Ok(length)) => {
                let mut bytes = vec![0; length + 2];
                self.0.read_exact(&mut bytes).unwrap();
                String::from_utf8_lossy(&bytes[..length]).into_owned()
            }
            _ => line,
        }
    }

    /// Pipelines the commands, and joins their replies with semicolons.
    pub fn call(&mut self, commands: &str) -> String {
        self.send(commands);
        commands.split(';').map(|_| self.read()).collect::<Vec<_>>().join("; ")
    }

    /// The command's reply. The token is replaced by the next, if one came.
    pub fn with_token(&mut self, verb: &str, token: &mut String, command: &str) -> String {
        let reply = self.call(&format!("SESSION {verb} {token} {command}"));
        let Some(pair) = reply.strip_prefix('[') else { return format!("top-level {reply}") };
        let (next, reply) = pair[..pair.len() - 1].split_once(' ').unwrap();
        *token = next.to_owned();
        reply.to_owned()
    }

    /// Whether the next thing is an orderly close. A reset fails the test.
    pub fn is_closed(&mut self) -> bool {
        self.line().is_none()
    }

    fn line(&mut self) -> Option<String> {
        let mut line = String::new();
        (self.0.read_line(&mut line).unwrap() > 0).then(|| line.trim_end().to_owned())
    }
}

#[track_caller]
pub fn assert_starts(reply: String, start: &str) {
    assert!(reply.starts_with(start), "got {reply:?}, not {start:?}…");
}
