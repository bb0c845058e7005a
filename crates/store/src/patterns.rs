//! Short forms for the keys in redo.
//!
//! Most keys differ only in their digits: `gold:{17}` and `gold:{42}` have one *pattern*. The first
//! effect with some opcode and pattern is written in full and given an index. After that, the index
//! stands for both, and is followed by the key's digits as one binary number. So the 16 bytes of an
//! opcode and `gold:{1234567}` become 4. Journal 125 has the figures.

use std::ops::RangeInclusive;

use bumpalo::Bump;

/// How many patterns one writer can have. Keys of any other are written in full.
pub const MAX_PATTERNS: usize = 64;
/// A shorter key has little to gain, and a longer one is seldom much like another.
const KEY_BYTES: RangeInclusive<usize> = 8..=MAX_KEY_BYTES;
const MAX_KEY_BYTES: usize = 64;
/// As many as always fit in 64 bits.
const MAX_DIGITS: usize = 19;
/// The bytes that a number of so many digits takes.
const WIDTHS: [u8; MAX_DIGITS + 1] = [0, 1, 1, 2, 2, 3, 3, 3, 4, 4, 5, 5, 5, 6, 6, 7, 7, 8, 8, 8];
const MAX_RUNS: usize = 4;
/// A one in each byte.
const ONES: u64 = u64::from_ne_bytes([1; 8]);

/// A writer's patterns.
#[derive(Clone)]
pub struct Patterns {
    known: Vec<Pattern>,
    /// A hash table of indexes in `known`, each plus one. It is never over a quarter full.
    places: [u8; 4 * MAX_PATTERNS],
}

impl Default for Patterns {
    fn default() -> Patterns {
        Patterns { known: Vec::new(), places: [0; _] }
    }
}

/// What most keys need of it comes first, in one cache line.
#[derive(Clone)]
#[repr(C, align(64))]
struct Pattern {
    /// The first and last eight bytes of its keys, with `0` for each digit.
    ends: [u64; 2],
    opcode: u8,
    len: u8,
    /// `None` if it has too many digits. It is kept only so that this is not found out again.
    width: Option<u8>,
    run_count: u8,
    runs: [Run; MAX_RUNS],
    /// The same as `ends`, for the words between them.
    middle: [u64; MAX_KEY_BYTES / 8 - 2],
}

/// Up to eight neighbouring digits of a key.
#[derive(Clone, Copy, Default)]
struct Run {
    /// They lie in the word at this offset, and reach its top when it is shifted by this much.
    at: u8,
    shift_bits: u8,
    /// How much of the shifted word is below them.
    below_bits: u8,
    /// Ten to the power of their count.
    scale: u32,
}

/// How a key is to be written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Short {
        index: u8,
        number: u64,
        width: u8,
    },
    /// In full, and from then on its pattern has this index.
    First {
        index: u8,
    },
    Full,
}

impl Patterns {
    pub fn clear(&mut self) {
        self.known.clear();
        self.places.fill(0);
    }

    #[inline(always)]
    pub fn form_of(&mut self, opcode: u8, key: &[u8]) -> Form {
        if !KEY_BYTES.contains(&key.len()) {
            return Form::Full;
        }
        let ends = [zeroed(key, 0), zeroed(key, key.len() - 8)];
        let mix = |hash: u64, word: u64| {
            (hash.rotate_left(29) ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15)
        };
        let hash = mix(mix(u64::from(opcode) << 8 | key.len() as u64, ends[0]), ends[1]);
        let mut place = (middle(key).fold(hash, mix) >> 56) as u8;
        loop {
            let index = self.places[usize::from(place)].wrapping_sub(1);
            let Some(known) = self.known.get(usize::from(index)) else {
                return self.add(place, opcode, key);
            };
            if (known.ends, known.opcode, usize::from(known.len)) == (ends, opcode, key.len())
                && middle(key).zip(&known.middle).all(|(word, &known)| word == known)
            {
                let Some(width) = known.width else { return Form::Full };
                let runs = known.runs.iter().take(known.run_count.into());
                let number = runs.fold(0, |sum, run| sum * u64::from(run.scale) + run.read(key));
                return Form::Short { index, number, width };
            }
            place = place.wrapping_add(1);
        }
    }

    #[inline(never)]
    fn add(&mut self, place: u8, opcode: u8, key: &[u8]) -> Form {
        if self.known.len() == MAX_PATTERNS {
            return Form::Full;
        }
        let (index, pattern) = (self.known.len() as u8, Pattern::of(opcode, key));
        let form = pattern.width.map_or(Form::Full, |_| Form::First { index });
        self.known.push(pattern);
        self.places[usize::from(place)] = index + 1;
        form
    }
}

impl Pattern {
    fn of(opcode: u8, key: &[u8]) -> Pattern {
        let (mut runs, mut run_count, mut digits) = ([Run::default(); MAX_RUNS], 0, 0);
        let mut end = 0;
        while let Some(start) = (end..key.len()).find(|&at| key[at].is_ascii_digit()) {
            let count = key[start..].iter().take(8).take_while(|it| it.is_ascii_digit()).count();
            end = start + count;
            if let Some(run) = runs.get_mut(run_count) {
                *run = Run {
                    at: end.saturating_sub(8) as u8,
                    shift_bits: 8 * 8usize.saturating_sub(end) as u8,
                    below_bits: 8 * (8 - count) as u8,
                    scale: 10u32.pow(count as u32),
                };
            }
            (run_count, digits) = (run_count + 1, digits + count);
        }
        let mut words = middle(key);
        Pattern {
            ends: [zeroed(key, 0), zeroed(key, key.len() - 8)],
            opcode,
            len: key.len() as u8,
            width: WIDTHS.get(digits).copied().filter(|_| run_count <= MAX_RUNS),
            run_count: run_count as u8,
            runs,
            middle: std::array::from_fn(|_| words.next().unwrap_or(0)),
        }
    }
}

impl Run {
    #[inline(always)]
    fn read(self, key: &[u8]) -> u64 {
        let word = word_at(key, self.at.into()) << self.shift_bits;
        value_of(word & (0x0f * ONES) << self.below_bits)
    }
}

/// Of eight decimal digits, one in each byte, with the most significant lowest. Each step joins
/// neighbours.
#[inline(always)]
fn value_of(digits: u64) -> u64 {
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    (fours * 10_000 + (fours >> 32)) & 0xffff_ffff
}

#[inline(always)]
fn word_at(key: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*key[at..].first_chunk().expect("the word is inside the key"))
}

/// A one in each byte of the word that is a digit.
#[inline(always)]
fn digits_in(word: u64) -> u64 {
    let value = word ^ (u64::from(b'0') * ONES);
    !(((value & (0x7f * ONES)) + (0x80 - 10) * ONES) | value) >> 7 & ONES
}

/// Eight bytes of a key, with `0` for each digit.
#[inline(always)]
fn zeroed(key: &[u8], at: usize) -> u64 {
    let word = word_at(key, at);
    word & !(digits_in(word) * 0x0f)
}

/// The zeroed words that cover what a key's first and last eight bytes do not.
#[inline(always)]
fn middle(key: &[u8]) -> impl Iterator<Item = u64> {
    (1..(key.len() - 1) / 8).map(|word| zeroed(key, 8 * word))
}

/// In full, a key also has a byte for its length.
#[inline(always)]
pub fn omitted_bytes(key: &[u8], width: u8) -> usize {
    1 + key.len() - usize::from(width)
}

/// A reader's patterns, and the memory for the names that it spells out.
#[derive(Clone)]
pub struct Speller<'a> {
    names: &'a Bump,
    /// By index: the opcode, a key, and the width of its number.
    known: Vec<Option<(u8, &'a [u8], u8)>>,
    pub omitted_bytes: u64,
}

impl<'a> Speller<'a> {
    pub fn new(names: &'a Bump) -> Self {
        Speller { names, known: Vec::new(), omitted_bytes: 0 }
    }

    pub fn learn(&mut self, index: u8, opcode: u8, key: &'a [u8]) -> Option<()> {
        let index = usize::from(index);
        (index < MAX_PATTERNS && KEY_BYTES.contains(&key.len())).then_some(())?;
        let width = *WIDTHS.get(key.iter().filter(|byte| byte.is_ascii_digit()).count())?;
        self.known.resize(self.known.len().max(index + 1), None);
        self.known[index] = Some((opcode, key, width));
        Some(())
    }

    /// Takes the number that follows an index, and gives the opcode and the key.
    #[inline]
    pub fn take_key(&mut self, index: u8, input: &mut &[u8]) -> Option<(u8, &'a [u8])> {
        let (opcode, like, width) = (*self.known.get(usize::from(index))?)?;
        let bytes = input.split_off(..usize::from(width))?;
        let mut number = bytes.iter().rfold(0, |sum, &byte| sum << 8 | u64::from(byte));
        let key = self.names.alloc_slice_copy(like);
        for digit in key.iter_mut().rev().filter(|byte| byte.is_ascii_digit()) {
            (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
        }
        self.omitted_bytes += omitted_bytes(like, width) as u64;
        (number == 0).then_some((opcode, key))
    }
}
