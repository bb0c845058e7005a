//! A link between two processes of one node, whose bytes go through shared [`Rings`].
//!
//! The dialler connects to a Unix socket that is named after the listener's TCP address, and passes
//! it the rings and an eventfd for each end. After that the socket only tells each end of the
//! other's death, and an eventfd is written only to wake an end that has said that it sleeps.
//!
//! Both ends must run as the same user, so TLS would hide nothing. The usual handshake still runs.

use std::io::ErrorKind::{InvalidData, PermissionDenied, UnexpectedEof, WouldBlock};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr as UnixAddr;

use bytes::BytesMut;
use mio::net::{UnixListener, UnixStream};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{EventfdFlags, eventfd};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg, sockopt,
};

use super::rings::{End, Rings};

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(3));

/// Like a port, the name belongs to one network namespace, and is freed when its process ends.
fn name_of(address: SocketAddr) -> io::Result<UnixAddr> {
    UnixAddr::from_abstract_name(format!("tidemark/{address}"))
}

pub(super) fn listen(address: SocketAddr) -> io::Result<UnixListener> {
    UnixListener::bind_addr(&name_of(address)?)
}

pub(super) struct LocalStream {
    socket: UnixStream,
    /// The listener has none until the dialler's first message has come.
    shared: Option<Shared>,
    /// The socket has closed, so the rings hold all that will ever come.
    has_peer_gone: bool,
}

struct Shared {
    rings: Rings,
    own_eventfd: OwnedFd,
    peer_eventfd: OwnedFd,
}

impl LocalStream {
    /// Fails at once unless a process of this user listens locally for that address.
    pub fn connect(address: SocketAddr) -> io::Result<LocalStream> {
        let mut stream = LocalStream::accept(UnixStream::connect_addr(&name_of(address)?)?)?;
        let file = Rings::create_file()?;
        let rings = Rings::map(&file, End::Dialler)?;
        let flags = EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK;
        let (own_eventfd, peer_eventfd) = (eventfd(0, flags)?, eventfd(0, flags)?);
        let passed = [file.as_fd(), peer_eventfd.as_fd(), own_eventfd.as_fd()];
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&passed));
        sendmsg(&stream.socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
        stream.shared = Some(Shared { rings, own_eventfd, peer_eventfd });
        Ok(stream)
    }

    pub fn accept(socket: UnixStream) -> io::Result<LocalStream> {
        if sockopt::socket_peercred(&socket)?.uid != rustix::process::geteuid() {
            return Err(io::Error::new(PermissionDenied, "it runs as another user"));
        }
        Ok(LocalStream { socket, shared: None, has_peer_gone: false })
    }

    /// News of the socket comes with `token`, and a wake-up with `wake_token`.
    pub fn register(
        &mut self,
        registry: &Registry,
        token: Token,
        wake_token: Token,
    ) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)?;
        self.register_eventfd(registry, wake_token)
    }

    fn register_eventfd(&self, registry: &Registry, token: Token) -> io::Result<()> {
        let Some(Shared { own_eventfd, .. }) = &self.shared else { return Ok(()) };
        registry.register(&mut SourceFd(&own_eventfd.as_raw_fd()), token, Interest::READABLE)
    }

    /// Closing is not enough, since the peer shares the eventfd.
    pub fn deregister(&mut self, registry: &Registry) {
        let _ = registry.deregister(&mut self.socket);
        if let Some(Shared { own_eventfd, .. }) = &self.shared {
            let _ = registry.deregister(&mut SourceFd(&own_eventfd.as_raw_fd()));
        }
    }

    /// The socket has news: the dialler's first message, or the peer's end.
    pub fn handle_readiness(
        &mut self,
        is_closing: bool,
        registry: &Registry,
        wake_token: Token,
    ) -> io::Result<()> {
        self.has_peer_gone |= is_closing;
        if self.shared.is_some() {
            return Ok(());
        }
        match self.receive_shared() {
            Err(error) if error.kind() == WouldBlock => return Ok(()),
            shared => self.shared = Some(shared?),
        }
        self.register_eventfd(registry, wake_token)
    }

    fn receive_shared(&self) -> io::Result<Shared> {
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        let buffers = &mut [IoSliceMut::new(&mut byte)];
        if recvmsg(&self.socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes == 0 {
            return Err(io::Error::new(UnexpectedEof, "it hung up"));
        }
        let passed = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(passed)) => passed.collect(),
            _ => Vec::new(),
        };
        let Ok([file, own_eventfd, peer_eventfd]) = <[OwnedFd; 3]>::try_from(passed) else {
            let why = "no shared memory came from it; check the limit on open files";
            return Err(io::Error::new(InvalidData, why));
        };
        Ok(Shared { rings: Rings::map(file, End::Listener)?, own_eventfd, peer_eventfd })
    }

    #[inline]
    pub fn rings(&self) -> Option<&Rings> {
        self.shared.as_ref().map(|shared| &shared.rings)
    }

    #[inline]
    pub fn set_coalescing(&mut self, is_coalescing: bool) {
        if let Some(shared) = &mut self.shared {
            shared.rings.is_coalescing = is_coalescing;
        }
    }

    /// As a socket's: it gives 0 at the end of the stream, and `WouldBlock` before that.
    #[inline]
    pub fn read_into(&mut self, buffer: &mut BytesMut, most: usize) -> io::Result<usize> {
        let shared = self.shared.as_mut();
        match shared.map_or(Ok(0), |shared| shared.rings.read_into(buffer, most))? {
            0 if !self.has_peer_gone => Err(WouldBlock.into()),
            count => Ok(count),
        }
    }

    #[inline]
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.shared.as_mut().map_or(Ok(0), |shared| shared.rings.write(bytes))
    }

    /// Call it after reading or writing, with a [`fence`](super::rings::fence) in between.
    #[inline]
    pub fn wake_peer(&mut self) {
        if let Some(Shared { rings, peer_eventfd, .. }) = &mut self.shared
            && rings.takes_wake_up()
        {
            // Nobody reads it, since epoll reports each write. Its 64-bit count will never overflow.
            let _ = rustix::io::write(peer_eventfd, &1u64.to_ne_bytes());
        }
    }
}
