//! Reading arguments, with Redis's rules and errors.

use std::borrow::Cow;
use std::ops::Range;

use crate::command::Args;
use crate::parse_int;
use crate::reply::trim_fraction;
pub use crate::word::Word;

/// The whole text of an error reply.
pub type Fail = Cow<'static, str>;

pub const fn fail(text: &'static str) -> Fail {
    Cow::Borrowed(text)
}

pub const SYNTAX: Fail = fail("ERR syntax error");
pub const NOT_INTEGER: Fail = fail("ERR value is not an integer or out of range");
pub const NOT_FLOAT: Fail = fail("ERR value is not a valid float");
pub const NOT_POSITIVE: Fail = fail("ERR value is out of range, must be positive");
pub const OVERFLOW: Fail = fail("ERR increment or decrement would overflow");
pub const NO_KEYS: Fail = fail("ERR numkeys should be greater than 0");

/// Redis's own limit, where it has one. The text may be a stored value of any length.
const MAX_FLOAT_BYTES: usize = 5 << 10;
/// As many as fit in 64 bits.
const QUICK_DIGITS: usize = 19;
/// No later digit can change how a double rounds.
const SHIFTED_DIGITS: usize = 768;

impl<'a> Args<'a> {
    /// An argument that the command's arity promises.
    #[inline(always)]
    pub fn bytes(&mut self) -> &'a [u8] {
        self.next().unwrap_or_default()
    }

    /// The argument that an option needs.
    #[inline(always)]
    pub fn operand(&mut self) -> Result<&'a [u8], Fail> {
        self.next().ok_or(SYNTAX)
    }

    #[inline]
    pub fn word(&mut self) -> Option<Word> {
        self.next().map(Word::new)
    }

    #[inline(always)]
    pub fn int(&mut self) -> Result<i64, Fail> {
        int(self.operand()?)
    }

    /// An integer of at least `least`, and otherwise `error`, whatever is wrong with it.
    pub fn at_least(&mut self, least: i64, error: Fail) -> Result<usize, Fail> {
        parse_int(self.operand()?).filter(|&n| n >= least).map(|n| n as usize).ok_or(error)
    }

    /// A count that may be left out, if it is the last argument.
    pub fn optional_count(&mut self) -> Result<Option<usize>, Fail> {
        (self.len() > 0).then(|| self.at_least(0, NOT_POSITIVE)).transpose()
    }

    /// One of two words: true for the second.
    pub fn either(&mut self, words: [&[u8]; 2]) -> Result<bool, Fail> {
        let word = Word::new(self.operand()?);
        words.iter().position(|&w| w == word.get()).map(|at| at == 1).ok_or(SYNTAX)
    }

    pub fn pairs(mut self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        std::iter::from_fn(move || Some((self.next()?, self.next()?)))
    }

    /// `numkeys key… end [COUNT count]`, where `end` is one of two words.
    pub fn multi_pop(mut self, ends: [&[u8]; 2]) -> Result<MultiPop<'a>, Fail> {
        let count = self.at_least(1, NO_KEYS)?;
        let keys = self.by_ref().take(count).collect();
        let far_end = self.either(ends)?;
        let count = match self.word() {
            None => 1,
            Some(word) if word.get() != b"count" => return Err(SYNTAX),
            Some(_) => self.at_least(1, fail("ERR count should be greater than 0"))?,
        };
        if self.len() > 0 { Err(SYNTAX) } else { Ok(MultiPop { keys, far_end, count }) }
    }

    /// `[LIMIT limit]`, where 0 means none.
    pub fn limit(mut self) -> Result<usize, Fail> {
        let mut limit = 0;
        while let Some(word) = self.word() {
            if word.get() != b"limit" {
                return Err(SYNTAX);
            }
            limit = self.at_least(0, fail("ERR LIMIT can't be negative"))?;
        }
        Ok(if limit == 0 { usize::MAX } else { limit })
    }
}

pub struct MultiPop<'a> {
    pub keys: Vec<&'a [u8]>,
    pub far_end: bool,
    pub count: usize,
}

#[inline(always)]
pub fn int(arg: &[u8]) -> Result<i64, Fail> {
    parse_int(arg).ok_or(NOT_INTEGER)
}

/// A decimal number or an infinity; but not NaN, and not one too large or small for a double.
#[inline(always)]
pub fn parse_float(arg: &[u8]) -> Option<f64> {
    parse_int(arg).map(|n| n as f64).or_else(|| parse_decimal(arg))
}

fn parse_decimal(arg: &[u8]) -> Option<f64> {
    if arg.len() >= MAX_FLOAT_BYTES {
        return None;
    }
    let x: f64 = str::from_utf8(arg).ok()?.parse().ok()?;
    let mantissa = arg.iter().take_while(|&&b| b | 0x20 != b'e');
    let lost =
        (x == 0.0 || x.is_infinite()) && mantissa.into_iter().any(|b| matches!(b, b'1'..=b'9'));
    (!x.is_nan() && !lost).then_some(x)
}

/// The work of parsing this as a double, beyond what any argument costs.
#[inline(always)]
pub fn float_work(arg: &[u8]) -> usize {
    if arg.len() <= QUICK_DIGITS { 0 } else { 2 * arg.len() + long_division_work(arg).unwrap_or(0) }
}

/// Rust parses a number quickly if its first [`QUICK_DIGITS`] decide how it rounds. Otherwise it shifts
/// all of its digits, again and again until the exponent is zero, which can take 500 times as long.
fn long_division_work(arg: &[u8]) -> Option<usize> {
    let text = str::from_utf8(arg).ok()?.trim_start_matches(['+', '-']);
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let significant = mantissa.trim_start_matches(['0', '.']);
    let mut digits = significant.chars().filter(|&it| it != '.');
    let mut first = digits.by_ref().take(QUICK_DIGITS);
    let first = first.try_fold(0, |sum, it| Some(10 * sum + u64::from(it.to_digit(10)?)))?;
    digits.next()?;
    let (point, start) =
        (mantissa.find('.').unwrap_or(mantissa.len()), mantissa.len() - significant.len());
    let whole_digits = point as i64 - start as i64 + i64::from(point < start);
    let magnitude = i64::from(exponent.parse::<i32>().ok()?) + whole_digits;
    let rounded =
        |digits: u64| format!("{digits}e{}", magnitude - QUICK_DIGITS as i64).parse::<f64>();
    let shift = magnitude.unsigned_abs() as usize;
    (rounded(first) != rounded(first + 1))
        .then(|| 2 * (4 + shift / 16) * (significant.len().min(SHIFTED_DIGITS) + shift))
}

/// The positions that Redis's inclusive `start` and `stop`, negative from the end, select.
#[inline]
pub fn positions(start: i64, stop: i64, len: usize) -> Range<usize> {
    let from_start = |at: i64| if at < 0 { at + len as i64 } else { at };
    let end = from_start(stop).saturating_add(1).clamp(0, len as i64);
    from_start(start).clamp(0, end) as usize..end as usize
}

/// An operand of `INCRBYFLOAT`. Redis adds in x87 long doubles and prints 17 decimals, so that
/// 0.1 + 0.2 is 0.3. Adding in decimal gives the same for everyday numbers, on any CPU.
#[derive(Clone, Copy)]
pub struct Decimal {
    pub rounded: f64,
    /// In units of the last decimal, if that fits.
    exact: Option<i128>,
}

const DECIMALS: usize = 17;

impl Decimal {
    pub const ZERO: Decimal = Decimal { rounded: 0.0, exact: Some(0) };

    /// The work of parsing one, with its share of an addition.
    pub fn work(arg: &[u8]) -> usize {
        1000 + if arg.len() < MAX_FLOAT_BYTES { 8 * arg.len() + float_work(arg) } else { 0 }
    }

    pub fn parse(arg: &[u8]) -> Option<Decimal> {
        let (rounded, text) = (parse_float(arg)?, str::from_utf8(arg).ok()?);
        Some(Decimal {
            rounded,
            exact: if rounded == 0.0 { Some(0) } else { Decimal::units(text) },
        })
    }

    /// A valid number in units of the last decimal, rounded to the nearest.
    fn units(text: &str) -> Option<i128> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let size = mantissa.trim_start_matches(['+', '-']);
        let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
        // With one more than is kept, by which to round.
        let places = i64::from(exponent.parse::<i16>().ok()?) + (whole.len() + DECIMALS + 1) as i64;
        let digits = whole.chars().chain(fraction.chars()).chain(std::iter::repeat('0'));
        let (mut units, mut next) = (0i128, 0);
        for digit in digits.take(places.max(0) as usize) {
            (units, next) = (units.checked_mul(10)?.checked_add(next)?, digit.to_digit(10)?.into());
        }
        let units = units.checked_add((next >= 5).into())?;
        Some(if mantissa.starts_with('-') { -units } else { units })
    }

    /// The text of the sum.
    pub fn plus(self, other: Decimal) -> Result<String, Fail> {
        const ONE: u128 = 10u128.pow(DECIMALS as u32);
        let rounded = self.rounded + other.rounded;
        if !rounded.is_finite() {
            return Err(fail("ERR increment would produce NaN or Infinity"));
        }
        let Some(sum) = self.exact.zip(other.exact).and_then(|(a, b)| a.checked_add(b)) else {
            return Ok(rounded.to_string());
        };
        let (sign, size) = (if sum < 0 { "-" } else { "" }, sum.unsigned_abs());
        Ok(trim_fraction(&format!("{sign}{}.{:0DECIMALS$}", size / ONE, size % ONE)).into())
    }
}

/// What `DEBIT` and `HDEBIT` take away.
#[inline]
pub fn debit_amount(args: &mut Args) -> Result<i64, Fail> {
    Some(args.int()?).filter(|&amount| amount >= 0).ok_or(NOT_POSITIVE)
}

#[inline]
pub fn after_debit(balance: i64, amount: i64) -> Result<i64, Fail> {
    if balance < amount {
        return Err(fail("INSUFFICIENT the balance is less than the amount"));
    }
    Ok(balance - amount)
}
