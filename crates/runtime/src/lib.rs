//! The real network and the real clock, for the drivers of Tidemark's state machines.
//!
//! A [`Hub`] carries one thread's [`Links`](tidemark_proto::Links) over TCP. A busy turn of its loop costs
//! one wait, one read for each link with news, and one write for each link with output. Between a
//! gateway and the workers beside it, those reads and writes are of shared memory (`local`).

mod alarm;
mod clock;
mod connection;
pub mod cores;
mod handshake;
mod hub;
mod local;
mod os;
mod polling;
mod release;
mod rings;
mod security;
pub mod signals;
mod stream;
mod text_file;
mod tls;
mod transport;

pub use clock::Clock;
pub use handshake::admit_passwords;
pub use hub::Hub;
pub use os::{
    Readiness, connect, listen, os_rng, peer_silence, resend_early, unacknowledged_bytes,
};
pub use polling::PollingPolicy;
pub use release::Release;
pub use security::{Security, TlsFiles};
pub use stream::Stream;
pub use text_file::TextFile;
pub use tls::{Pems, Tls, provider as tls_provider};
