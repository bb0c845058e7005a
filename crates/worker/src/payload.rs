//! What a log block or a snapshot chunk holds: the store's effects, then receipts, then the
//! receipts' length.

use tidemark_dpr::Receipts;

/// The payload is empty if both are, so that a version that only read is never written.
pub fn pack<T>(
    mut effects: Vec<u8>,
    write_receipts: impl FnOnce(&mut Vec<u8>) -> T,
) -> (Vec<u8>, T) {
    let start = effects.len();
    let result = write_receipts(&mut effects);
    if !effects.is_empty() {
        let receipts_bytes = (effects.len() - start) as u64;
        effects.extend_from_slice(&receipts_bytes.to_le_bytes());
    }
    (effects, result)
}

/// The payload of these receipts alone.
pub fn pack_receipts(receipts: Vec<u8>) -> Vec<u8> {
    pack(Vec::new(), |out| *out = receipts).0
}

pub fn unpack(payload: &[u8]) -> Option<(&[u8], &[u8])> {
    let (both, receipts_bytes) = payload.split_last_chunk()?;
    let start =
        both.len().checked_sub(usize::try_from(u64::from_le_bytes(*receipts_bytes)).ok()?)?;
    Some(both.split_at(start))
}

/// Gives a payload's effects to `apply_effects`, and the rest to `receipts`.
pub fn apply<E: ToString>(
    payload: &[u8],
    receipts: &mut Receipts,
    apply_effects: impl FnOnce(&[u8]) -> Result<(), E>,
) -> Result<(), String> {
    let (effects, entries) = unpack(payload).ok_or("a payload is cut short")?;
    apply_effects(effects).map_err(|error| error.to_string())?;
    receipts.apply(entries).map_err(|error| error.to_string())
}
