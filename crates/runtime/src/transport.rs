//! What carries a link's bytes: a socket, or memory that two processes of a node share.

use std::io::{self, Write};

use bytes::BytesMut;

use super::Stream;
use super::local::LocalStream;

pub(super) enum Transport {
    Tcp(Stream),
    Local(LocalStream),
}

impl Transport {
    #[inline]
    pub fn tcp(&self) -> Option<&Stream> {
        match self {
            Transport::Tcp(stream) => Some(stream),
            Transport::Local(_) => None,
        }
    }

    #[inline]
    pub fn was_cut_short(&self) -> bool {
        self.tcp().is_some_and(Stream::was_cut_short)
    }

    #[inline]
    pub fn read_into(&mut self, buffer: &mut BytesMut, most: usize) -> io::Result<usize> {
        match self {
            Transport::Tcp(stream) => stream.read_into(buffer, most),
            Transport::Local(stream) => stream.read_into(buffer, most),
        }
    }

    #[inline]
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Transport::Tcp(stream) => stream.write(bytes),
            Transport::Local(stream) => stream.write(bytes),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            Transport::Tcp(stream) => stream.flush(),
            Transport::Local(_) => Ok(()),
        }
    }
}
