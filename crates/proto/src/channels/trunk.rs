//! One end of one trunk: its channels by number, and what it has gathered.

use std::net::SocketAddr;

use bytes::Bytes;
use tidemark_dpr::Time;

use super::envelope::Envelope;
use super::rounds::Rounds;
use crate::{Link, Links, Trust};

/// A channel, as one end of its trunk knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub trunk: Link,
    pub number: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Holder {
    #[default]
    Nobody,
    /// It ends here, as this link.
    Link(Link),
    /// It is passed on, as this channel of another trunk.
    Forwarder(Place),
    /// This end has said `Close`, and drops what comes until the other does.
    Closing,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Channel {
    pub holder: Holder,
    /// Bytes of data that have not been credited, each way.
    pub sent: usize,
    pub received: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Accepted(Trust),
    /// It is shared by the channels to this address, and closes with the last of them.
    DialledFor(SocketAddr),
    /// The state machine dialled it, and has its own use for it.
    Dialled,
}

pub(super) struct Trunk {
    pub link: Link,
    pub origin: Origin,
    /// What waits for the next round, if it is written in rounds.
    pub gathered: Option<Vec<u8>>,
    pub channels: Vec<Channel>,
    /// Numbers that the dialling end may give out again.
    pub free: Vec<u16>,
    /// The channels that have a link or a forwarder.
    pub in_use: usize,
    /// The last `Shared` frames that it sent, or received.
    pub shared: Bytes,
    /// Until the pong comes.
    pub pinged_at: Option<Time>,
}

impl Trunk {
    pub fn new(link: Link, origin: Origin) -> Trunk {
        let (gathered, channels, free, in_use, shared, pinged_at) = Default::default();
        Trunk { link, origin, gathered, channels, free, in_use, shared, pinged_at }
    }

    #[inline]
    pub fn is_accepted(&self) -> bool {
        matches!(self.origin, Origin::Accepted(_))
    }

    #[inline(always)]
    pub fn put(&mut self, number: u16, what: Envelope, rounds: &mut Rounds, links: &mut Links) {
        let out = match &mut self.gathered {
            Some(gathered) => {
                if gathered.is_empty() {
                    rounds.waiting.push(self.link);
                }
                gathered
            }
            None => links.out(self.link),
        };
        what.encode(number, out);
    }

    /// Gives a free number to a channel.
    pub fn hold(&mut self, number: u16, holder: Holder) -> Place {
        self.channels.resize(self.channels.len().max(usize::from(number) + 1), Channel::default());
        self.channels[usize::from(number)] = Channel { holder, ..Channel::default() };
        self.in_use += 1;
        Place { trunk: self.link, number }
    }
}
