//! The first bytes of every link: each end shows that it speaks this protocol and knows a secret.
//!
//! ```text
//! both ends   magic, version, nonce     the dialler adds the trust it wants, the secret it holds
//!                                       and the address that it dialled; the listener adds the
//!                                       link's addresses and how long it has been listening
//! dialler     proof
//! listener    verdict, proof
//! ```
//!
//! A proof is a keyed hash of both greetings and the prover's side, so it cannot be replayed or
//! reflected. The listener proves last, and so gives a stranger nothing to guess against. Every
//! step has a fixed size, so a stranger cannot make it set memory aside either.
//!
//! Whoever has taken a vacant address could still pass a dialler's proof on to another listener, and
//! keep the link. So the listener checks that it is the one that was dialled. Under TLS that attack
//! gains nothing, and the dialler names no address.
//!
//! Or it could give the address back, and pass the proof to the process that takes it next. So a
//! dialler proves nothing to a listener that is younger than the link and sees other addresses on it.
//! Behind a router, that refuses an honest link only in the listener's first moment.

use std::net::SocketAddr;
use std::sync::RwLock;
use std::time::{Duration, Instant};

use rand::Rng;
use tidemark_proto::Trust;
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Release, Security, os_rng};

const MAGIC: [u8; 8] = *b"TIDEMARK";
const PROOF_BYTES: usize = blake3::OUT_LEN;
const ADMITTED: u8 = 1;
const MISDIRECTED: u8 = 2;
/// Of a greeting's flags. A peer's secret is good for a client's trust too.
const HOLDS_PEER: u8 = 1;
const NAMES_LISTENER: u8 = 2;
const DESCRIBES_CALL: u8 = 4;
/// [`Release::speaks_previous`].
const SPEAKS_PREVIOUS: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Refusal {
    #[error("it does not speak Tidemark's native protocol; check the port, and TLS at both ends")]
    Stranger,
    #[error(
        "it speaks protocol {0}, and cannot run beside this release, {this}; run the same release at \
         both ends. To upgrade between the two, stop every node and rebuild native clients, or go by \
         way of each release between them",
        this = Release::this()
    )]
    Version(u16),
    #[error("it does not know the {0}")]
    Unproved(&'static str),
    #[error("it refused our {0}; give this process the cluster's")]
    Refused(&'static str),
    #[error(
        "the link was meant for another address than the one that it reached; dial a node by the \
         `address` in its config, or use TLS"
    )]
    Misdirected,
    #[error("it began to listen only after it was dialled, so another process took the call")]
    PassedOn,
}

/// If there are any, they take the place of the password for which this process's listeners ask.
static ADMITTED_KEYS: RwLock<Vec<[u8; 32]>> = RwLock::new(Vec::new());

/// From now on, a listener in this process that asks for a password takes any of these, and no other.
pub fn admit_passwords(passwords: &[String]) {
    *ADMITTED_KEYS.write().unwrap() = passwords.iter().map(key).collect();
}

fn key(secret: &String) -> [u8; 32] {
    blake3::derive_key("tidemark link 1", secret.as_bytes())
}

/// The secrets, hashed. `None` is an open door.
#[derive(Clone, Copy)]
pub(super) struct Keys {
    client: Option<[u8; 32]>,
    peer: Option<[u8; 32]>,
}

impl Keys {
    pub fn new(security: &Security) -> Keys {
        let client = security.password.as_ref().map(key);
        Keys { client, peer: security.peer_secret.as_ref().map(key).or(client) }
    }

    fn get(&self, is_peer: bool) -> Option<[u8; 32]> {
        if is_peer { self.peer } else { self.client }
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
struct Greeting {
    magic: [u8; 8],
    version: U16,
    wants_peer: u8,
    flags: u8,
    nonce: [u8; 16],
    /// From a dialler with [`NAMES_LISTENER`], that [`Name`]. From a listener with
    /// [`DESCRIBES_CALL`], a [`Call`].
    about: [u8; 16],
}

/// A link as its listener sees it.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Call {
    /// A hash of both addresses. A stranger can share the dialler's, but not on a link to the same one.
    ends: [u8; 8],
    listening_for_us: U64,
}

impl Call {
    fn new(caller: SocketAddr, callee: SocketAddr, listening_for: Duration) -> Call {
        let hash = blake3::hash([caller, callee].map(name_of).as_flattened());
        let ends = *hash.as_bytes().first_chunk().expect("a hash is longer");
        Call { ends, listening_for_us: (listening_for.as_micros() as u64).into() }
    }
}

/// A link without TLS, as its dialler sees it.
#[derive(Clone, Copy)]
pub(super) struct Dial {
    pub from: SocketAddr,
    pub to: SocketAddr,
    /// From before it began to connect.
    pub at: Instant,
}

/// An address, hashed to a fixed size.
type Name = [u8; 16];

fn name_of(address: SocketAddr) -> Name {
    let text = SocketAddr::new(address.ip().to_canonical(), address.port()).to_string();
    *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

/// Which end of a link this is.
pub(super) enum End {
    Dialler {
        trust: Trust,
        dial: Option<Dial>,
    },
    Listener {
        /// Every address by which it may have been dialled.
        addresses: Vec<SocketAddr>,
        caller: SocketAddr,
        /// The address at which the call arrived.
        callee: SocketAddr,
        listening_for: Duration,
    },
}

impl Greeting {
    fn proves_peer_secret(&self) -> bool {
        self.wants_peer != 0 || self.flags & HOLDS_PEER != 0
    }
}

pub(super) struct Handshake {
    keys: Keys,
    is_dialler: bool,
    /// A listener's own.
    addresses: Vec<SocketAddr>,
    dial: Option<Dial>,
    ours: Greeting,
    theirs: Option<Greeting>,
    received: Vec<u8>,
}

impl Handshake {
    /// Appends this end's greeting to `out`.
    pub fn start(keys: Keys, end: End, out: &mut Vec<u8>) -> Handshake {
        let (flag, about) = match end {
            End::Dialler { dial: None, .. } => Default::default(),
            End::Dialler { dial: Some(dial), .. } => (NAMES_LISTENER, name_of(dial.to)),
            End::Listener { caller, callee, listening_for, .. } => {
                (DESCRIBES_CALL, zerocopy::transmute!(Call::new(caller, callee, listening_for)))
            }
        };
        let (dial_as, dial, addresses) = match end {
            End::Dialler { trust, dial } => (Some(trust), dial, Vec::new()),
            End::Listener { addresses, .. } => (None, None, addresses),
        };
        let is_dialler = dial_as.is_some();
        let holds_peer = is_dialler && keys.client.is_none() && keys.peer.is_some();
        let release = Release::this();
        let offer = if release.speaks_previous { SPEAKS_PREVIOUS } else { 0 };
        let ours = Greeting {
            magic: MAGIC,
            version: release.protocol.into(),
            wants_peer: (dial_as == Some(Trust::Peer)).into(),
            flags: if holds_peer { HOLDS_PEER } else { 0 } | flag | offer,
            nonce: os_rng().random(),
            about,
        };
        out.extend_from_slice(ours.as_bytes());
        Handshake { keys, is_dialler, addresses, dial, ours, theirs: None, received: Vec::new() }
    }

    /// How many more bytes the next step takes. What follows them may not be the handshake's.
    pub fn wanted(&self) -> usize {
        let step = match self.theirs {
            None => size_of::<Greeting>(),
            Some(_) => PROOF_BYTES + usize::from(self.is_dialler),
        };
        step - self.received.len()
    }

    /// Takes at most [`wanted`](Self::wanted) bytes. Returns the dialler's trust once it is over.
    pub fn receive(&mut self, bytes: &[u8], out: &mut Vec<u8>) -> Result<Option<Trust>, Refusal> {
        self.received.extend_from_slice(bytes);
        if self.theirs.is_none() && self.received.iter().zip(&MAGIC).any(|(a, b)| a != b) {
            return Err(Refusal::Stranger);
        }
        if self.wanted() > 0 {
            return Ok(None);
        }
        let step = std::mem::take(&mut self.received);
        let Some(theirs) = self.theirs else { return self.greet(&step, out).map(|()| None) };
        let dialler = if self.is_dialler { self.ours } else { theirs };
        let (wants_peer, proves_peer) = (dialler.wants_peer != 0, dialler.proves_peer_secret());
        let secret = if proves_peer { "peer secret" } else { "password" };
        // Comparing a hash takes the same time wherever it differs.
        let check =
            |it: &Self| it.proof(theirs, !it.is_dialler) == step[step.len() - PROOF_BYTES..];
        if !self.is_dialler && self.keys.client.is_some() {
            for &key in ADMITTED_KEYS.read().unwrap().iter() {
                self.keys.client = Some(key);
                if check(self) {
                    break;
                }
            }
        }
        let is_proved = check(self);
        if self.is_dialler {
            match step[0] {
                ADMITTED => {}
                MISDIRECTED => return Err(Refusal::Misdirected),
                _ => return Err(Refusal::Refused(secret)),
            }
            if !is_proved && self.keys.get(proves_peer).is_some() {
                return Err(Refusal::Unproved(secret));
            }
        } else if is_proved && self.keys.get(wants_peer).is_some() && !self.was_meant(theirs) {
            out.push(MISDIRECTED);
            out.extend_from_slice(&[0; PROOF_BYTES]);
            return Err(Refusal::Misdirected);
        } else if is_proved || self.keys.get(wants_peer).is_none() {
            out.push(ADMITTED);
            out.extend_from_slice(self.proof(theirs, false).as_bytes());
        } else {
            out.extend_from_slice(&[0; 1 + PROOF_BYTES]);
            return Err(Refusal::Unproved(secret));
        }
        Ok(Some(if wants_peer { Trust::Peer } else { Trust::Client }))
    }

    /// The proof covers the flag, so nobody in between can clear it.
    fn was_meant(&self, dialler: Greeting) -> bool {
        dialler.flags & NAMES_LISTENER == 0
            || self.addresses.iter().any(|&ours| name_of(ours) == dialler.about)
    }

    /// The proof covers this greeting too, so nobody in between can change it.
    fn was_passed_on(&self, listener: Greeting) -> bool {
        let has_secret = self.keys.get(self.ours.proves_peer_secret()).is_some();
        self.dial.filter(|_| has_secret && listener.flags & DESCRIBES_CALL != 0).is_some_and(
            |dial| {
                // The margin is for clocks that run at different rates.
                let direct = Call::new(dial.from, dial.to, dial.at.elapsed() * 17 / 16);
                let call: Call = zerocopy::transmute!(listener.about);
                call.ends != direct.ends && call.listening_for_us <= direct.listening_for_us
            },
        )
    }

    fn greet(&mut self, step: &[u8], out: &mut Vec<u8>) -> Result<(), Refusal> {
        let theirs = Greeting::read_from_bytes(step).expect("a step has its exact size");
        if !Release::this().talks_to(theirs.version.get(), theirs.flags & SPEAKS_PREVIOUS != 0) {
            return Err(Refusal::Version(theirs.version.get()));
        }
        // TCP lets a socket that dials a vacant local port connect to itself.
        if theirs.nonce == self.ours.nonce {
            return Err(Refusal::Stranger);
        }
        if self.was_passed_on(theirs) {
            return Err(Refusal::PassedOn);
        }
        self.theirs = Some(theirs);
        if self.is_dialler {
            out.extend_from_slice(self.proof(theirs, true).as_bytes());
        }
        Ok(())
    }

    fn proof(&self, theirs: Greeting, is_by_dialler: bool) -> blake3::Hash {
        let greetings = if self.is_dialler { [self.ours, theirs] } else { [theirs, self.ours] };
        let key = self.keys.get(greetings[0].proves_peer_secret()).unwrap_or_default();
        let mut hasher = blake3::Hasher::new_keyed(&key);
        hasher.update(&[is_by_dialler.into()]).update(greetings.as_bytes()).finalize()
    }
}
