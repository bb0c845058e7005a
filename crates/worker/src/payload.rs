//! What a log block or a snapshot chunk holds: the store's effects, then receipts, then the
//! receipts' length.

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

pub(crate) fn knob(at: usize) -> f64 { static V: std::sync::LazyLock<Vec<f64>> = std::sync::LazyLock::new(|| std::env::var("TM").unwrap_or("300,5,512".into()).split(',').map(|it| it.parse().unwrap()).collect()); V[at] }
