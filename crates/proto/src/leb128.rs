//! Numbers as postcard writes them, seven bits to a byte, without its call for each.

use tidemark_dpr::ShardId;

pub struct Writer<'a> {
    pub bytes: &'a mut [u8],
    pub at: usize,
}

impl Writer<'_> {
    #[inline(always)]
    pub fn put_bytes<const N: usize>(&mut self, bytes: [u8; N]) -> &mut Self {
        self.bytes[self.at..][..N].copy_from_slice(&bytes);
        self.at += N;
        self
    }

    #[inline(always)]
    pub fn put_signed(&mut self, number: i64) -> &mut Self {
        self.put(((number << 1) ^ (number >> 63)).cast_unsigned())
    }

    #[inline(always)]
    pub fn put(&mut self, mut number: u64) -> &mut Self {
        while number >= 0x80 {
            self.bytes[self.at] = number as u8 | 0x80;
            (self.at, number) = (self.at + 1, number >> 7);
        }
        self.bytes[self.at] = number as u8;
        self.at += 1;
        self
    }
}

pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    #[inline(always)]
    pub fn take_bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    #[inline(always)]
    pub fn take_signed(&mut self) -> Option<i64> {
        self.take().map(|zigzag| (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
    }

    #[inline(always)]
    pub fn take(&mut self) -> Option<u64> {
        let (mut number, mut shift) = (0, 0);
        while shift < u64::BITS {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
            shift += 7;
        }
        None
    }

    #[inline(always)]
    pub fn take_shard(&mut self) -> Option<ShardId> {
        self.take()?.try_into().ok().map(ShardId)
    }
}
