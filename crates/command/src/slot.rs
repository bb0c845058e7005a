//! Where a key lives: Redis Cluster's slots, dealt to shards in equal runs.

use tidemark_dpr::ShardId;

pub const SLOTS: usize = 16_384;

/// The key's slot. Only the text inside the first `{…}` counts, if there is any.
#[inline]
pub fn slot_of(key: &[u8]) -> u16 {
    crc16(tag(key).unwrap_or(key)) % SLOTS as u16
}

/// The shard that owns `slot` in a cluster of `shards`.
#[inline]
pub fn shard_of(slot: u16, shards: usize) -> ShardId {
    ShardId((usize::from(slot) * shards / SLOTS) as u16)
}

#[inline]
fn tag(key: &[u8]) -> Option<&[u8]> {
    let inside = &key[key.iter().position(|&b| b == b'{')? + 1..];
    let len = inside.iter().position(|&b| b == b'}')?;
    (len > 0).then(|| &inside[..len])
}

/// CRC-16/XMODEM, four bytes at a time so that the table look-ups overlap.
#[inline]
fn crc16(bytes: &[u8]) -> u16 {
    let at = |zeros: usize, byte: u8| CRC[zeros][usize::from(byte)];
    let (quads, tail) = bytes.as_chunks::<4>();
    let crc = quads.iter().fold(0u16, |crc, &[a, b, c, d]| {
        at(3, a ^ (crc >> 8) as u8) ^ at(2, b ^ crc as u8) ^ at(1, c) ^ at(0, d)
    });
    tail.iter().fold(crc, |crc, &byte| (crc << 8) ^ at(0, byte ^ (crc >> 8) as u8))
}

/// `CRC[n][b]` is the checksum of the byte `b` followed by `n` zero bytes.
static CRC: [[u16; 256]; 4] = {
    let mut tables = [[0; 256]; 4];
    let mut byte = 0;
    while byte < 256 {
        let mut crc = (byte as u16) << 8;
        let mut bit = 0;
        while bit < 32 {
            crc = (crc << 1) ^ if crc & 0x8000 == 0 { 0 } else { 0x1021 };
            tables[bit / 8][byte] = crc;
            bit += 1;
        }
        byte += 1;
    }
    tables
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_those_of_redis_cluster() {
        assert_eq!(slot_of(b"123456789"), 0x31c3);
        assert_eq!(slot_of(b"foo"), 12182);
        assert_eq!(slot_of(b"somekey"), 11058);
    }

    #[test]
    fn only_the_first_tag_counts_and_an_empty_one_is_no_tag() {
        assert_eq!(slot_of(b"gold:{foo}{bar}"), slot_of(b"foo"));
        assert_eq!(slot_of(b"a{{foo}}"), slot_of(b"{foo"));
        assert_eq!(slot_of(b"a{}{foo}"), crc16(b"a{}{foo}") % 16_384);
    }

    #[test]
    fn shards_own_equal_runs_of_slots() {
        assert_eq!([0, 127, 128, 16_383].map(|slot| shard_of(slot, 128).0), [0, 0, 1, 127]);
    }
}
