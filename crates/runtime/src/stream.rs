//! A non-blocking socket that reads and writes alike with TLS or without.

use std::io::ErrorKind::{InvalidData, UnexpectedEof, WouldBlock};
use std::io::{self, Read, Write};

use bytes::BytesMut;
use mio::net::TcpStream;
use socket2::SockRef;
use tidemark_dpr::long_turn;

use super::Tls;

/// How much room is zeroed at a time for plaintext: one TLS record's worth.
const RECORD_BYTES: usize = 16 << 10;
/// One read takes twice its room from the socket and this much more, at most. Records need carry no
/// data, so without a bound their sender could keep a read from ever returning.
const SPARE_READ_BYTES: usize = 4 << 10;
/// The work of opening each byte of records. Data takes far less, and changes of key some ten times more.
const RECORD_BYTE_WORK: usize = 16;

/// A short read, or one that would block, means that the socket is drained, unless it was
/// [cut short](Self::was_cut_short). A short write means that it is full. TLS may hold bytes back, so
/// call [`flush`](Write::flush) whenever the socket becomes writable.
pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
    was_cut_short: bool,
    record_bytes: usize,
}

impl Stream {
    pub fn new(socket: TcpStream, tls: Option<&Tls>) -> io::Result<Stream> {
        let tls = tls.map(Tls::start).transpose()?;
        Ok(Stream { socket, tls: tls.map(Box::new), was_cut_short: false, record_bytes: 0 })
    }

    /// For registering and for options. Never read or write it.
    pub fn socket(&mut self) -> &mut TcpStream {
        &mut self.socket
    }

    /// How many costly steps its TLS handshake may yet take: answering the hello, and exchanging keys.
    /// Each lowers this, and no other read does.
    pub fn tls_steps_left(&self) -> usize {
        self.tls.as_ref().filter(|tls| tls.is_handshaking()).map_or(0, |tls| {
            usize::from(tls.protocol_version().is_none())
                + usize::from(tls.negotiated_key_exchange_group().is_none())
        })
    }

    /// Whether bytes that `write` took have yet to reach the socket.
    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Whether the last read stopped only to be fair. No event will announce what it left.
    #[inline]
    pub fn was_cut_short(&self) -> bool {
        self.was_cut_short
    }

    /// How many bytes of TLS records it has received, whatever they carried.
    pub fn record_bytes(&self) -> usize {
        self.record_bytes
    }

    /// As `read`, but appends at most `most` bytes to `buffer`, without zeroing room for them all.
    #[inline]
    pub fn read_into(&mut self, buffer: &mut BytesMut, most: usize) -> io::Result<usize> {
        buffer.reserve(most);
        let start = buffer.len();
        if self.tls.is_none() {
            let room = &mut buffer.spare_capacity_mut()[..most];
            let count = SockRef::from(&self.socket).recv(room)?;
            // SAFETY: `recv` has initialised `count` bytes of the spare capacity.
            unsafe { buffer.set_len(start + count) };
            return Ok(count);
        }
        loop {
            let at = buffer.len();
            let room = RECORD_BYTES.min(start + most - at);
            buffer.resize(at + room, 0);
            let result = self.read(&mut buffer[at..]);
            buffer.truncate(at + result.as_ref().map_or(0, |&count| count));
            match result {
                Ok(count) if count == room && buffer.len() < start + most => {}
                Err(error) if at == start || error.kind() != WouldBlock => return Err(error),
                _ => return Ok(buffer.len() - start),
            }
        }
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        let (mut filled, limit) = (0, self.record_bytes + 2 * buffer.len() + SPARE_READ_BYTES);
        self.was_cut_short = false;
        while filled < buffer.len() {
            match tls.reader().read(&mut buffer[filled..]) {
                Ok(0) => break,
                Ok(count) => filled += count,
                // Whatever is carried here frames itself, so a bare hang-up hides no truncation.
                Err(error) if error.kind() == UnexpectedEof => break,
                Err(error) if error.kind() != WouldBlock => return Err(error),
                Err(error) if self.record_bytes >= limit => {
                    self.was_cut_short = true;
                    return if filled > 0 { Ok(filled) } else { Err(error) };
                }
                Err(_) => match receive_records(tls, &mut self.socket) {
                    Err(error) if error.kind() == WouldBlock && filled > 0 => break,
                    result => self.record_bytes += result?,
                },
            }
        }
        Ok(filled)
    }
}

impl Write for Stream {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        let mut taken = 0;
        while send_records(tls, &mut self.socket)? && taken < bytes.len() {
            match tls.writer().write(&bytes[taken..])? {
                0 => break,
                count => taken += count,
            }
        }
        long_turn::expect(taken);
        if taken == 0 && !bytes.is_empty() { Err(WouldBlock.into()) } else { Ok(taken) }
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return Ok(()) };
        if send_records(tls, &mut self.socket)? { Ok(()) } else { Err(WouldBlock.into()) }
    }
}

/// Returns how many bytes it took from the socket.
fn receive_records(tls: &mut rustls::Connection, socket: &mut TcpStream) -> io::Result<usize> {
    let count = tls.read_tls(socket)?;
    long_turn::expect(count * RECORD_BYTE_WORK);
    let processed = tls.process_new_packets().map(drop);
    // The next step of the handshake, or an alert that says what went wrong.
    let sent = send_records(tls, socket);
    processed.map_err(|error| io::Error::new(InvalidData, format!("TLS: {error}")))?;
    sent.map(|_| count)
}

/// The standard library's vectored write raises `SIGPIPE` on a closed connection. Rust programs
/// ignore that signal, but it would kill a game server that has loaded the C library.
struct NoSignal<'a>(SockRef<'a>);

impl Write for NoSignal<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[io::IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice]) -> io::Result<usize> {
        self.0.send_vectored_with_flags(slices, libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns whether the socket took them all.
fn send_records(tls: &mut rustls::Connection, socket: &mut TcpStream) -> io::Result<bool> {
    while tls.wants_write() {
        match tls.write_tls(&mut NoSignal(SockRef::from(&*socket))) {
            Err(error) if error.kind() == WouldBlock => return Ok(false),
            result => result?,
        };
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;
    use crate::tls::{provider, service_name};

    #[test]
    fn writing_records_to_a_closed_connection_raises_no_signal() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        let config = ClientConfig::builder_with_provider(provider());
        let config = config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore::empty());
        let name = service_name();
        let tls = ClientConnection::new(config.with_no_client_auth().into(), name).unwrap();
        // SAFETY: the set is ours, and only this test's thread has its mask changed.
        unsafe {
            // A signal that is blocked stays pending, even though Rust programs ignore it.
            let mut signals = std::mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGPIPE);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
            assert!(send_records(&mut tls.into(), &mut TcpStream::from_std(socket)).is_err());
            libc::sigpending(&mut signals);
            assert_eq!(libc::sigismember(&signals, libc::SIGPIPE), 0);
        }
    }
}
