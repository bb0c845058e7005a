//! What has been read from a server, and not yet parsed.

use std::io::{self, Read};

use mio::net::TcpStream;

const MIN_READ_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Input {
    /// Those from `parsed` to `filled` have not been taken.
    bytes: Vec<u8>,
    parsed: usize,
    filled: usize,
}

impl Input {
    #[inline]
    pub fn unread(&self) -> &[u8] {
        &self.bytes[self.parsed..self.filled]
    }

    #[inline]
    pub fn take(&mut self, length: usize) {
        self.parsed += length;
    }

    pub fn clear(&mut self) {
        (self.parsed, self.filled) = (0, 0);
    }

    #[inline]
    pub fn extend(&mut self, bytes: &[u8]) {
        self.room(bytes.len())[..bytes.len()].copy_from_slice(bytes);
        self.filled += bytes.len();
    }

    /// Reads all that has come. A short read says so, unless the server `is_closing`.
    pub fn read(&mut self, stream: &mut TcpStream, is_closing: bool) -> io::Result<()> {
        loop {
            self.filled += match stream.read(self.room(MIN_READ_BYTES)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => read?,
            };
            if self.filled < self.bytes.len() && !is_closing {
                return Ok(());
            }
        }
    }

    #[inline]
    fn room(&mut self, least: usize) -> &mut [u8] {
        if self.parsed > 0 {
            self.bytes.copy_within(self.parsed..self.filled, 0);
            self.filled -= std::mem::take(&mut self.parsed);
        }
        if self.bytes.len() < self.filled + least {
            self.bytes.resize(2 * (self.filled + least), 0);
        }
        &mut self.bytes[self.filled..]
    }
}
