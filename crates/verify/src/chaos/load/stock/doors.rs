//! The addresses at which a stock client meets its proxy.
//!
//! The first stands for all the gateways. A cluster client also learns the workers' addresses from
//! replies, so each of those is swapped for a port of the proxy's own.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Mutex;

use hashbrown::HashMap;
use tidemark_command::Reply;

use crate::chaos::load::resp::redirection;

/// A listener, and the servers of which any will do for its clients.
pub struct Door {
    pub listener: TcpListener,
    pub servers: Vec<SocketAddr>,
}

#[derive(Default)]
pub struct Doors(Mutex<State>);

#[derive(Default)]
struct State {
    ports: HashMap<Vec<SocketAddr>, u16>,
    /// Those that nobody serves yet.
    fresh: Vec<Door>,
    is_closed: bool,
}

impl Doors {
    pub fn port_for(&self, servers: Vec<SocketAddr>) -> io::Result<u16> {
        let mut state = self.0.lock().unwrap();
        if let Some(&port) = state.ports.get(&servers) {
            return Ok(port);
        }
        if state.is_closed {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let port = listener.local_addr()?.port();
        state.ports.insert(servers.clone(), port);
        state.fresh.push(Door { listener, servers });
        Ok(port)
    }

    pub fn take_fresh(&self) -> Vec<Door> {
        std::mem::take(&mut self.0.lock().unwrap().fresh)
    }

    pub fn is_closed(&self) -> bool {
        self.0.lock().unwrap().is_closed
    }

    /// Wakes whoever waits at a door.
    pub fn close(&self) {
        self.0.lock().unwrap().is_closed = true;
        let ports: Vec<_> = self.0.lock().unwrap().ports.values().copied().collect();
        ports.into_iter().for_each(|port| drop(TcpStream::connect((Ipv4Addr::LOCALHOST, port))));
    }

    /// Swaps the addresses in the `text` of a redirection, or of a reply to `CLUSTER SLOTS`.
    pub fn disguise(&self, reply: &Reply, mut text: String) -> io::Result<String> {
        if let Some(server) = redirection(reply) {
            let own = format!("127.0.0.1:{}", self.port_for(vec![server])?);
            return Ok(text.replace(&server.to_string(), &own));
        }
        let Reply::Array(runs) = reply else { return Ok(text) };
        let listed = |ip: String, port| format!("${}\r\n{ip}\r\n:{port}\r\n", ip.len());
        for server in runs.iter().filter_map(master_of) {
            let own = listed("127.0.0.1".into(), self.port_for(vec![server])?);
            text = text.replace(&listed(server.ip().to_string(), server.port()), &own);
        }
        Ok(text)
    }
}

fn master_of(run: &Reply) -> Option<SocketAddr> {
    let Reply::Array(fields) = run else { return None };
    let Reply::Array(master) = fields.get(2)? else { return None };
    let [Reply::Bulk(ip), Reply::Int(port), ..] = &master[..] else { return None };
    Some(SocketAddr::new(str::from_utf8(ip).ok()?.parse().ok()?, *port as u16))
}
