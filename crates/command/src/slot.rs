//! Where a key lives: Redis Cluster's slots, dealt to shards in equal runs.

use tidemark_dpr::ShardId;

pub const SLOTS: usize = 16_384;

/// The key's slot. Only the text inside the first `{…}` counts, if there is any.
#[inline]
pub fn slot_of(key: &[u8]) -> u16 {
    crc_of_short_tag(key).unwrap_or_else(|| crc16(tag(key).unwrap_or(key))) % SLOTS as u16
}

/// For a key of 8 to 16 bytes with a tag of up to eight, as most have. Loops over its bytes would end
/// at a different place for each key, and the processor would guess wrong up to three times.
#[inline(always)]
fn crc_of_short_tag(key: &[u8]) -> Option<u16> {
    let overlap = 16usize.checked_sub(key.len())?;
    let word = |bytes: &[u8; 8]| u128::from(u64::from_le_bytes(*bytes));
    let whole = word(key.first_chunk()?) | word(key.last_chunk()?) << (64 - 8 * overlap);
    let inside = whole.checked_shr(8 * (first_place(whole, b'{') + 1))?;
    let len = first_place(inside, b'}');
    // Zeros in front change nothing, since the checksum starts at zero.
    let tag = (1..=8).contains(&len).then(|| (inside as u64) << (64 - 8 * len))?.to_le_bytes();
    Some((0..8).fold(0, |crc, at| crc ^ CRC[7 - at][usize::from(tag[at])]))
}

/// Counted from the lowest byte. It is 16 if there is no such byte.
#[inline(always)]
fn first_place(bytes: u128, byte: u8) -> u32 {
    const ONES: u128 = u128::from_ne_bytes([1; 16]);
    let zero_there = bytes ^ (ONES * u128::from(byte));
    (zero_there.wrapping_sub(ONES) & !zero_there & ONES << 7).trailing_zeros() / 8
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
static CRC: [[u16; 256]; 8] = {
    let mut tables = [[0; 256]; 8];
    let mut byte = 0;
    while byte < 256 {
        let mut crc = (byte as u16) << 8;
        let mut bit = 0;
        while bit < 64 {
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
    fn a_short_key_has_the_slot_that_the_general_rule_gives() {
        let mut state = 1u64;
        let mut draw = |below: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % below
        };
        let mut short_tags = 0;
        for _ in 0..200_000 {
            let key: Vec<_> = (0..draw(19)).map(|_| b"{}z|\0\x01\xfb\xfd7"[draw(9)]).collect();
            assert_eq!(slot_of(&key), crc16(tag(&key).unwrap_or(&key)) % 16_384, "{key:?}");
            short_tags += usize::from(crc_of_short_tag(&key).is_some());
        }
        assert!(short_tags > 10_000, "{short_tags}");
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
