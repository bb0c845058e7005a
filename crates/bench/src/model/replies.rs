//! Reads a reply as the type that its command must give. Anything else is `None`.

use tidemark_command::reply::{Item, Reader};

use super::Standing;

#[derive(Clone)]
pub struct Replies<'a>(Reader<'a>);

pub fn is_error(reply: &[u8]) -> bool {
    matches!(Replies::new(reply).item(), Some(Item::Error(_)))
}

impl<'a> Replies<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Replies<'a> {
        Replies(Reader::new(bytes))
    }

    #[inline(always)]
    pub fn item(&mut self) -> Option<Item<'a>> {
        self.0.next().ok()
    }

    #[inline(always)]
    pub fn is_over(&self) -> bool {
        self.0.rest().is_empty()
    }

    #[inline(always)]
    pub fn is_ok(&mut self) -> bool {
        self.item() == Some(Item::Status("OK"))
    }

    #[inline(always)]
    pub fn int(&mut self) -> Option<i64> {
        match self.item()? {
            Item::Int(n) => Some(n),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn bulk(&mut self) -> Option<&'a [u8]> {
        match self.item()? {
            Item::Bulk(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// A string that holds a whole number.
    #[inline(always)]
    pub fn decimal(&mut self) -> Option<i64> {
        decimal(self.bulk()?)
    }

    /// A whole score. Redis sends it as a string.
    #[inline(always)]
    pub fn score(&mut self) -> Option<i64> {
        match self.item()? {
            Item::Double(x) if x as i64 as f64 == x => Some(x as i64),
            Item::Bulk(bytes) => decimal(bytes),
            _ => None,
        }
    }

    /// How many pairs follow. Redis sends them as one flat array.
    #[inline(always)]
    pub fn pairs(&mut self) -> Option<usize> {
        match self.item()? {
            Item::Map(pairs) | Item::Pairs(pairs) => Some(pairs),
            Item::Array(values) if values % 2 == 0 => Some(values / 2),
            _ => None,
        }
    }

    /// A sorted set's member, which must be a player's number, and its score.
    #[inline(always)]
    pub fn standing(&mut self) -> Option<Standing> {
        let player = u32::try_from(self.decimal()?).ok()?;
        Some(Standing::new(self.score()?, player))
    }
}

/// Only the one way in which a number is printed: no plus sign, and no leading zero.
#[inline(always)]
fn decimal(text: &[u8]) -> Option<i64> {
    let (sign, digits) = match text {
        [digit @ b'0'..=b'9'] => return Some(i64::from(digit - b'0')),
        [b'-', digits @ ..] => (-1, digits),
        digits => (1, digits),
    };
    if digits.len() > 18 || *digits.first()? == b'0' {
        return None;
    }
    let push =
        |n: i64, digit: &u8| digit.is_ascii_digit().then(|| n * 10 + i64::from(digit - b'0'));
    Some(sign * digits.iter().try_fold(0, push)?)
}

/// The start of a reply, for a complaint.
pub fn show(reply: &[u8]) -> String {
    const SHOWN_ITEMS: usize = 24;
    const SHOWN_BYTES: usize = 16;
    let mut replies = Replies::new(reply);
    let show = |item| match item {
        Item::Bulk(bytes) if bytes.len() > SHOWN_BYTES => format!("({} bytes)", bytes.len()),
        Item::Bulk(bytes) => format!("\"{}\"", bytes.escape_ascii()),
        item => format!("{item:?}"),
    };
    std::iter::from_fn(|| replies.item()).take(SHOWN_ITEMS).map(show).collect::<Vec<_>>().join(" ")
}
