//! What can be an argument of a command. Arguments are written straight into the request.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::{Cursor, Write};
use std::sync::Arc;

use bytes::Bytes;

/// Any number of arguments: one [`Arg`], or a tuple, array, slice, collection or `Option` of them.
/// A map gives each key and then its value.
pub trait Args {
    fn for_each(&self, each: &mut impl FnMut(&[u8]));
}

/// Exactly one argument: text, bytes or a number.
///
/// ```
/// use tidemark_client::{Arg, Args};
///
/// struct Purse(u32);
///
/// impl Arg for Purse {}
/// impl Args for Purse {
///     fn for_each(&self, each: &mut impl FnMut(&[u8])) {
///         each(format!("gold:{{{}}}", self.0).as_bytes());
///     }
/// }
/// ```
pub trait Arg: Args {}

macro_rules! single {
    ($(|$it:ident: $($type:ty),+| $bytes:expr;)+) => {$($(
        impl Arg for $type {}
        impl Args for $type {
            #[inline]
            fn for_each(&self, each: &mut impl FnMut(&[u8])) {
                let $it = self;
                each($bytes);
            }
        }
    )+)+};
}

// `u8` is left out, so that a slice of bytes is one argument and any other slice is many.
single! {
    |text: str, String| text.as_bytes();
    |bytes: [u8], Vec<u8>, Bytes| bytes;
    |n: i8, i16, i32, i64, i128, isize, u16, u32, u64, u128, usize|
        itoa::Buffer::new().format(*n).as_bytes();
    |x: f32, f64| shortest_text(*x, &mut [0; 32]);
    |end: End| if *end == End::Left { b"LEFT" } else { b"RIGHT" };
    |place: Place| if *place == Place::Before { b"BEFORE" } else { b"AFTER" };
    |scores: Scores| if *scores == Scores::Lowest { b"MIN" } else { b"MAX" };
}

fn shortest_text<X>(x: X, buffer: &mut [u8; 32]) -> &[u8]
where
    X: Copy + Into<f64> + std::fmt::Display + std::fmt::LowerExp,
{
    let (size, mut out) = (x.into().abs(), Cursor::new(&mut buffer[..]));
    let is_plain = size == 0.0 || (1e-5..1e17).contains(&size);
    if is_plain { write!(out, "{x}") } else { write!(out, "{x:e}") }.expect("17 digits fit");
    let length = out.position() as usize;
    &buffer[..length]
}

/// An end of a list. The left is its head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Left,
    Right,
}

/// Where [`linsert`](super::Session::linsert) puts an element.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Before,
    After,
}

/// Which members [`zmpop`](super::Session::zmpop) takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scores {
    Lowest,
    Highest,
}

impl<const N: usize> Arg for [u8; N] {}
impl<const N: usize> Args for [u8; N] {
    #[inline]
    fn for_each(&self, each: &mut impl FnMut(&[u8])) {
        each(self);
    }
}

macro_rules! pointers {
    ($($type:ty $(where $bound:path)?),+) => {$(
        impl<T: Arg + ?Sized $(+ $bound)?> Arg for $type {}
        impl<T: Args + ?Sized $(+ $bound)?> Args for $type {
            #[inline]
            fn for_each(&self, each: &mut impl FnMut(&[u8])) {
                T::for_each(self, each);
            }
        }
    )+};
}

pointers!(&T, &mut T, Box<T>, Arc<T>, Cow<'_, T> where ToOwned);

macro_rules! collections {
    ($([$($generics:tt)+] $type:ty),+ $(,)?) => {$(
        impl<$($generics)+> Args for $type {
            #[inline]
            fn for_each(&self, each: &mut impl FnMut(&[u8])) {
                self.iter().for_each(|item| Args::for_each(&item, each));
            }
        }
    )+};
}

collections! {
    [T: Args] [T],
    [T: Args, const N: usize] [T; N],
    [T: Args] Vec<T>,
    [T: Args] Option<T>,
    [T: Args] BTreeSet<T>,
    [T: Args, S] HashSet<T, S>,
    [K: Arg, V: Arg] BTreeMap<K, V>,
    [K: Arg, V: Arg, S] HashMap<K, V, S>,
}

impl Args for () {
    fn for_each(&self, _: &mut impl FnMut(&[u8])) {}
}

macro_rules! tuples {
    () => {};
    ($first:ident $($rest:ident)*) => {
        impl<$first: Args, $($rest: Args),*> Args for ($first, $($rest),*) {
            #[inline]
            #[allow(non_snake_case)]
            fn for_each(&self, each: &mut impl FnMut(&[u8])) {
                let ($first, $($rest),*) = self;
                $first.for_each(each);
                $($rest.for_each(each);)*
            }
        }
        tuples!($($rest)*);
    };
}

tuples!(A B C D E F G H I J);

/// How many keys there are, and then the keys.
pub(super) struct Counted<T>(pub T);

impl<T: Args> Args for Counted<T> {
    fn for_each(&self, each: &mut impl FnMut(&[u8])) {
        let mut count = 0usize;
        self.0.for_each(&mut |_| count += 1);
        (count, &self.0).for_each(each);
    }
}

/// Pairs, after the number of them.
pub(super) struct CountedPairs<T>(pub T);

impl<T: Args> Args for CountedPairs<T> {
    fn for_each(&self, each: &mut impl FnMut(&[u8])) {
        let mut count = 0usize;
        self.0.for_each(&mut |_| count += 1);
        (count.div_ceil(2), &self.0).for_each(each);
    }
}
