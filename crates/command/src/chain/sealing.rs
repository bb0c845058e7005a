//! Hides the replies in an outcome from those who may read only its key. They tell of other keys.
//!
//! The secret is the half of the steps' digest that is not stored, so a repeat can open them in any
//! cluster that the key is restored to. Equal replies are sealed alike, since a shard has no randomness: a
//! tag of the text is the nonce. The form is stored, and must not change.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD as BASE64;

const TAG_BYTES: usize = 8;
/// The text is padded with zeros to a multiple of this, so that its length tells little of a number's.
const BLOCK_BYTES: usize = 32;

pub fn seal(digest: &blake3::Hash, mut text: Vec<u8>, out: &mut Vec<u8>) {
    text.resize(text.len().next_multiple_of(BLOCK_BYTES), 0);
    let tag = tag_of(digest, &text);
    mask(digest, &tag, &mut text);
    text.extend_from_slice(&tag);
    out.extend_from_slice(BASE64.encode(text).as_bytes());
}

pub fn open(digest: &blake3::Hash, sealed: &[u8]) -> Option<Vec<u8>> {
    let mut text = BASE64.decode(sealed).ok()?;
    let tag = *text.last_chunk()?;
    text.truncate(text.len() - TAG_BYTES);
    mask(digest, &tag, &mut text);
    let length = text.iter().rposition(|&byte| byte != 0)? + 1;
    (tag_of(digest, &text) == tag).then(|| text[..length].to_vec())
}

fn tag_of(digest: &blake3::Hash, text: &[u8]) -> [u8; TAG_BYTES] {
    *blake3::keyed_hash(digest.as_bytes(), text).as_bytes().first_chunk().expect("it is longer")
}

/// No text is as short as a tag, so this stream is no text's tag.
fn mask(digest: &blake3::Hash, tag: &[u8; TAG_BYTES], text: &mut [u8]) {
    let mut stream = blake3::Hasher::new_keyed(digest.as_bytes()).update(tag).finalize_xof();
    for chunk in text.chunks_mut(blake3::BLOCK_LEN) {
        let mut block = [0; blake3::BLOCK_LEN];
        stream.fill(&mut block);
        chunk.iter_mut().zip(block).for_each(|(byte, key)| *byte ^= key);
    }
}
