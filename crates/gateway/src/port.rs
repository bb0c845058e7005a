//! A gateway's three ports. They differ only in what a data command without a token means.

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

    pub fn number(self, port: Port) -> u16 {
        match port {
            Port::Session => self.session,
            Port::Fast => self.fast,
            Port::Durable => self.durable,
        }
    }
}
