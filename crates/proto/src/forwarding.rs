//! What a client and a forwarder say to each other.
//!
//! A client of a thousand workers has a request or two for each at a time, and a packet costs as
//! much as several requests. So it may keep one [trunk](crate::trunk) to a *forwarder* in each group
//! of nodes, with a channel for each worker of that group. The forwarder puts the channels of all its
//! clients on one trunk to each worker. Both hops then carry full packets.
//!
//! A channel is an ordered stream that may break at any time, as any link is. A client resends what
//! was in flight, and the worker's receipts keep it from running twice. So losing a forwarder loses
//! no data.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::trunk::Channel;
use crate::{Frames, Message};

/// A forwarder's port lies this far below that of its node's first worker.
pub const PORTS_BELOW_WORKER: u16 = 1;

/// The channel of [`Control`] messages. The others are opened in order, and never used twice.
pub const CONTROL: Channel = Channel(0);
/// A client that has opened this many channels on a trunk needs a new one.
pub const MAX_CHANNELS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// The next channel leads to this worker.
    Open(SocketAddr),
    /// From either end. Whatever was sent on the channel may or may not have arrived.
    Close(u16),
    /// The forwarder sends it back.
    Ping,
}

impl Control {
    /// Appends it to a trunk's output.
    pub fn encode(self, trunk: &mut Vec<u8>) {
        CONTROL.carry(&[], trunk);
        Message::encode(&self, trunk);
    }

    /// Reads the frames of the control channel. Anything else gives `None`.
    pub fn decode(frames: &[u8]) -> impl Iterator<Item = Option<Control>> {
        Frames(frames).map(|frame| frame.ok()?.message())
    }
}
