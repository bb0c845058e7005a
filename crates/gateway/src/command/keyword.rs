//! Reads the words and numbers of a command.

use super::refusal::Refusal;

/// A word of a command in upper case, to match on. One too long to be a keyword is empty.
pub struct Keyword {
    bytes: [u8; 16],
    length: usize,
}

impl Keyword {
    #[inline(always)]
    pub fn of(word: &[u8]) -> Keyword {
        let word = if word.len() <= 16 { word } else { &[] };
        let (low, high) = word.split_at(word.len().min(8));
        let packed = u128::from(upper_case(pack(low))) | u128::from(upper_case(pack(high))) << 64;
        Keyword { bytes: packed.to_le_bytes(), length: word.len() }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Up to eight bytes as a little-endian number. Copying them one at a time would stall the wider
/// reads that a `match` then makes.
#[inline(always)]
fn pack(bytes: &[u8]) -> u64 {
    let length = bytes.len();
    if let (Some(&head), Some(&tail)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let [head, tail] = [head, tail].map(|half| u64::from(u32::from_le_bytes(half)));
        return head | tail << (8 * (length - 4));
    }
    let byte = |at: usize| u64::from(bytes[at]) << (8 * at);
    if length == 0 { 0 } else { byte(0) | byte(length / 2) | byte(length - 1) }
}

/// Upper-cases eight bytes at once. Each sum sets a byte's top bit if its other bits are at least
/// that letter.
#[inline(always)]
fn upper_case(bytes: u64) -> u64 {
    let each = |byte: u8| u64::from_le_bytes([byte; 8]);
    let from = |letter: u8| (bytes & each(0x7f)) + each(0x80 - letter);
    let is_lower = from(b'a') & !from(b'z' + 1) & !bytes & each(0x80);
    bytes ^ is_lower >> 2
}

pub fn integer<N: std::str::FromStr>(arg: &[u8]) -> Result<N, Refusal> {
    let number = str::from_utf8(arg).ok().and_then(|text| text.parse().ok());
    number.ok_or_else(|| Refusal::other("value is not an integer or out of range"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keyword_of_any_length_is_its_word_in_upper_case() {
        let word = b"aB:z_`\xe9{ijklmnopq";
        for length in 0..=16 {
            assert_eq!(Keyword::of(&word[..length]).bytes(), word[..length].to_ascii_uppercase());
        }
        assert_eq!(Keyword::of(word).bytes(), b"");
    }
}
