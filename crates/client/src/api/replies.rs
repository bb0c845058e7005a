//! Replies as the caller's types. They are read straight from the bytes that the shard sent, so
//! only a result that owns memory allocates any.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, Hash, RandomState};
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll};

use bytes::Bytes;
use tidemark_command::Reply;
use tidemark_command::reply::{Item, Malformed, Reader};

use super::Error;
use crate::Replies;

pin_project_lite::pin_project! {
    /// A command that gives an `R`. Nothing is sent until it is awaited.
    #[must_use = "a command is sent only when it is awaited"]
    pub struct Typed<F, R> {
        #[pin]
        encoded: F,
        reply: PhantomData<fn() -> R>,
    }
}

/// What a [`Typed`] waits for.
pub trait Pending: Future<Output = Result<Replies, Error>> {}
impl<F: Future<Output = Result<Replies, Error>>> Pending for F {}

impl<F, R> Typed<F, R> {
    #[inline]
    pub(super) fn new(encoded: F) -> Self {
        Typed { encoded, reply: PhantomData }
    }

    /// Gives the reply as a `T`. If it is not one, the command has run all the same, and
    /// [`Error::Unexpected`] holds its reply.
    ///
    /// ```no_run
    /// # use std::collections::HashMap;
    /// # async fn read(session: &mut tidemark_client::Session) -> Result<(), tidemark_client::Error> {
    /// let gold = session.get("gold:{ann}").to::<Option<u64>>().await?.unwrap_or(0);
    /// let items: HashMap<String, u32> = session.hgetall("inv:{ann}").to().await?;
    /// let (name, level): (String, u32) = session.hmget("{ann}", ["name", "level"]).to().await?;
    /// # Ok(()) }
    /// ```
    #[inline]
    pub fn to<T: FromReply>(self) -> Typed<F, T> {
        Typed::new(self.encoded)
    }

    /// Gives the reply as the store encoded it, for a [`ReplyReader`](crate::ReplyReader). A command's
    /// own error is such a reply too.
    #[inline]
    pub fn encoded(self) -> F {
        self.encoded
    }
}

impl<F: Pending, R: FromReply> Future for Typed<F, R> {
    type Output = Result<R, Error>;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        self.project().encoded.poll(context).map(|encoded| convert(&encoded?))
    }
}

#[inline]
pub(super) fn convert<R: FromReply>(encoded: &[u8]) -> Result<R, Error> {
    let mut reader = Reader::new(encoded);
    if let Ok(Item::Error(text)) = reader.clone().next() {
        return Err(Error::from_reply(text));
    }
    R::read(&mut reader).ok_or_else(|| unexpected(encoded))
}

#[cold]
fn unexpected(encoded: &[u8]) -> Error {
    let malformed = |_| Reply::Error(Malformed.to_string());
    Error::Unexpected(Reply::decode(encoded).map_or_else(malformed, |(reply, _)| reply))
}

/// A type that a reply can become. No conversion loses anything: a number that does not fit, text
/// that is not UTF-8, and nil outside an `Option` or a collection are errors.
///
/// ```
/// use tidemark_client::{FromReply, ReplyReader};
///
/// /// From `hmget(key, ["name", "level"])`.
/// struct Hero {
///     name: String,
///     level: u32,
/// }
///
/// impl FromReply for Hero {
///     fn read(reply: &mut ReplyReader) -> Option<Hero> {
///         let (name, level) = FromReply::read(reply)?;
///         Some(Hero { name, level })
///     }
/// }
/// ```
pub trait FromReply: Sized {
    /// Reads one whole value, or returns `None` if it has the wrong shape.
    fn read(reply: &mut Reader) -> Option<Self>;

    /// Reads an element of a collection that has `left` values unread.
    #[doc(hidden)]
    fn read_element(reply: &mut Reader, left: &mut usize) -> Option<Self> {
        *left -= 1;
        Self::read(reply)
    }
}

macro_rules! scalars {
    (@one $type:ty { $($item:pat => $value:expr),+ $(,)? }) => {
        impl FromReply for $type {
            #[inline]
            fn read(reply: &mut Reader) -> Option<Self> {
                match reply.next().ok()? {
                    $($item => $value,)+
                    _ => None,
                }
            }
        }
    };
    ($($($type:ty),+ => $arms:tt)+) => {$($(scalars!(@one $type $arms);)+)+};
}

// `u8` is left out, so that `Vec<u8>` is one value and any other `Vec` is many.
scalars! {
    i8, i16, i32, i64, i128, isize, u16, u32, u64, u128, usize => {
        Item::Int(n) => narrow(n.into()),
        Item::Bulk(text) => str::from_utf8(text).ok()?.parse().ok(),
        Item::Double(x) => narrow(whole(x)?),
    }
    f64 => {
        Item::Double(x) => Some(x),
        Item::Int(n) => (n as f64 as i128 == i128::from(n)).then_some(n as f64),
        Item::Bulk(text) => str::from_utf8(text).ok()?.parse().ok(),
    }
    bool => {
        Item::Int(count) => Some(count > 0),
        Item::Status(_) | Item::Bulk(b"1") => Some(true),
        Item::Nil | Item::Bulk(b"0") => Some(false),
    }
    Vec<u8> => {
        Item::Bulk(bytes) => Some(bytes.into()),
        Item::Status(text) => Some(text.into()),
    }
    Bytes => { Item::Bulk(bytes) => Some(Bytes::copy_from_slice(bytes)) }
    String => {
        Item::Bulk(bytes) => str::from_utf8(bytes).ok().map(String::from),
        Item::Status(text) => Some(text.into()),
    }
}

#[inline]
fn narrow<T: TryFrom<i128>>(n: i128) -> Option<T> {
    n.try_into().ok()
}

fn whole(x: f64) -> Option<i128> {
    (x.fract() == 0.0 && x.abs() < i128::MAX as f64).then_some(x as i128)
}

/// Any reply, which is dropped.
impl FromReply for () {
    #[inline]
    fn read(reply: &mut Reader) -> Option<()> {
        reply.skip_value().ok().map(drop)
    }
}

impl FromReply for Reply {
    fn read(reply: &mut Reader) -> Option<Reply> {
        let (whole, rest) = Reply::decode(reply.rest()).ok()?;
        *reply = Reader::new(rest);
        Some(whole)
    }
}

impl<T: FromReply> FromReply for Option<T> {
    #[inline]
    fn read(reply: &mut Reader) -> Option<Self> {
        match reply.clone().next().ok()? {
            Item::Nil | Item::NilArray => reply.next().ok().map(|_| None),
            _ => T::read(reply).map(Some),
        }
    }
}

/// How many values an aggregate has. A pair counts as two, and nil has none.
fn open(reply: &mut Reader) -> Option<usize> {
    use Item::{Array, Keyed, Map, Nil, NilArray, Pairs, Set};
    let item = reply.next().ok()?;
    matches!(item, Array(_) | Set(_) | Map(_) | Pairs(_) | Keyed(_) | Nil | NilArray)
        .then(|| item.children())
}

/// Equal replies must give tables that iterate in the same order, or an action that loops over one
/// would not repeat its commands after a rollback. Each new `RandomState` would have other keys.
fn same_hasher<S: Default + 'static>() -> S {
    static KEYS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let mut hasher = S::default();
    if let Some(random) = (&mut hasher as &mut dyn Any).downcast_mut::<RandomState>() {
        random.clone_from(&KEYS);
    }
    hasher
}

macro_rules! collections {
    ($([$($generics:tt)+] $type:ty: $element:ty = $empty:expr),+ $(,)?) => {$(
        impl<$($generics)+> FromReply for $type {
            fn read(reply: &mut Reader) -> Option<Self> {
                let (mut left, mut all): (_, Self) = (open(reply)?, $empty);
                while left > 0 {
                    all.extend([<$element>::read_element(reply, &mut left)?]);
                }
                Some(all)
            }
        }
    )+};
}

collections! {
    [T: FromReply] Vec<T>: T = Vec::new(),
    [T: FromReply + Ord] BTreeSet<T>: T = BTreeSet::new(),
    [T: FromReply + Eq + Hash, S: BuildHasher + Default + 'static]
        HashSet<T, S>: T = HashSet::with_hasher(same_hasher()),
    [K: FromReply + Ord, V: FromReply] BTreeMap<K, V>: (K, V) = BTreeMap::new(),
    [K: FromReply + Eq + Hash, V: FromReply, S: BuildHasher + Default + 'static]
        HashMap<K, V, S>: (K, V) = HashMap::with_hasher(same_hasher()),
}

macro_rules! tuples {
    ($($count:literal: $($name:ident)+),+) => {$(
        impl<$($name: FromReply),+> FromReply for ($($name,)+) {
            fn read(reply: &mut Reader) -> Option<Self> {
                open(reply).filter(|&count| count == $count)?;
                Some(($($name::read(reply)?,)+))
            }

            /// Some commands nest their pairs, and others lay them end to end.
            fn read_element(reply: &mut Reader, left: &mut usize) -> Option<Self> {
                if let Item::Array(_) = reply.clone().next().ok()? {
                    *left -= 1;
                    return Self::read(reply);
                }
                *left = left.checked_sub($count)?;
                Some(($($name::read(reply)?,)+))
            }
        }
    )+};
}

tuples!(2: A B, 3: A B C, 4: A B C D, 5: A B C D E, 6: A B C D E F);
