//! A gateway's three ports. They differ only in what a data command without a token means.

use std::net::SocketAddr;

/// A worker's fast port for cluster clients lies this far above its own, and its durable one as far
/// again. So they are free wherever the workers' own ports are, even among nodes that share an address.
pub const WORKER_PORT_SHIFT: u16 = 330;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    /// It is an operation of the connection's own session.
    Session,
    /// It belongs to no session, and is answered from memory.
    Fast,
    /// It belongs to no session, and is answered once all that it wrote or saw is committed.
    Durable,
}

impl Port {
    pub const ALL: [Port; 3] = [Port::Session, Port::Fast, Port::Durable];
    /// Those that cluster clients have too.
    pub const PLAIN: [Port; 2] = [Port::Fast, Port::Durable];

    /// Where the worker with this address serves cluster clients of this kind.
    pub fn at_worker(self, worker: SocketAddr) -> SocketAddr {
        let shift = if self == Port::Durable { 2 * WORKER_PORT_SHIFT } else { WORKER_PORT_SHIFT };
        SocketAddr::new(worker.ip(), worker.port().wrapping_add(shift))
    }
}

/// Their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Ports {
    pub session: u16,
    pub fast: u16,
    pub durable: u16,
}

impl Ports {
    /// The usual numbers that go with this session port.
    pub fn above(session: u16) -> Ports {
        Ports { session, fast: session.saturating_add(4), durable: session.saturating_add(5) }
    }

    /// Where cluster clients of this kind first connect, unless another port has been given that number.
    pub fn seed(self, port: Port) -> Option<u16> {
        let number = self.session.checked_add(if port == Port::Durable { 7 } else { 6 })?;
        (number != self.fast && number != self.durable).then_some(number)
    }

    pub fn number(self, port: Port) -> u16 {
        match port {
            Port::Session => self.session,
            Port::Fast => self.fast,
            Port::Durable => self.durable,
        }
    }
}
