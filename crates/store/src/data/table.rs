//! A hash table that never resizes as a whole: extendible hashing over small segments.
//!
//! A hash's top bits choose a segment through a directory. Its low 16 bits are a *tag*, which is
//! kept in the bucket and chooses a home within the segment. A segment is probed linearly, never
//! wraps, and stays sorted by tag. So a miss stops early, a segment grows or shrinks in one pass
//! without following a pointer, and (segment, tag) is a cursor that survives every resize.
//! Segments split but never merge; an empty one costs some tens of bytes.

mod join;
mod walk;

use allocator_api2::boxed::Box as BoxIn;
use allocator_api2::vec::Vec as VecIn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::walk::Walk;
use super::{Entry, Region, prefetch};

/// A segment that fills with this many items or more splits, which bounds the longest pause. The
/// largest then has 1,024 buckets.
const SEGMENT_ITEMS: usize = if cfg!(test) { 12 } else { 790 };
/// How many buckets ahead a walk prefetches.
const LOOK_AHEAD: usize = 16;
/// A longer run of full buckets is searched by halves. A load or a copy makes runs of hundreds, since it
/// fills each segment in order of tag.
const LONG_RUN: usize = if cfg!(test) { 2 } else { 12 };

static NO_NAME: [u8; 1] = [0];

pub trait Bucket {
    /// How many top bits of a hash may choose a segment. After that, segments just grow.
    const MAX_DEPTH: u8 = 24;

    fn tag(&self) -> u16;
    /// The top half of the item's hash under this seed. Needed only when a segment splits.
    fn top_of_hash(&self, seed: u64) -> u32;
    /// Prefetches whatever the bucket points to.
    fn prefetch(&self) {}
}

/// A name with its hash. All the tables of a store share one seed.
#[derive(Clone, Copy)]
pub struct Key<'a> {
    pub name: &'a [u8],
    pub hash: u64,
    /// Where prefetching found it. That is checked, so any guess is safe.
    pub guess: Place,
}

impl<'a> Key<'a> {
    /// Its name is at an address of its own, so it is never taken for a command's argument.
    pub const NONE: Key<'static> = Key::hashed(&NO_NAME, 0);

    #[inline(always)]
    pub fn new(name: &'a [u8], seed: u64) -> Self {
        // Cursors show some bits of a hash. XXH3 alone could be run backwards from a guess at the
        // rest to the seed, so a last step depends on the whole seed too.
        let factor = (seed ^ 0x9E37_79B9_7F4A_7C15) | 1;
        let product = u128::from(xxh3_64_with_seed(name, seed)) * u128::from(factor);
        Key::hashed(name, product as u64 ^ (product >> 64) as u64)
    }

    #[inline(always)]
    pub const fn hashed(name: &'a [u8], hash: u64) -> Self {
        Key { name, hash, guess: Place { segment: u32::MAX, bucket: 0 } }
    }

    #[inline]
    pub fn top(self) -> u32 {
        (self.hash >> 32) as u32
    }

    #[inline]
    pub fn tag(self) -> u16 {
        self.hash as u16
    }
}

/// Where an item is, until the table next gains or loses one.
#[derive(Clone, Copy)]
pub struct Place {
    segment: u32,
    bucket: u32,
}

pub struct Table<T> {
    /// Indexed by a hash's top `depth` bits.
    directory: Vec<u32>,
    segments: Vec<Segment<T>>,
    depth: u8,
    /// No segment has more buckets than this.
    widest: u32,
    seed: u64,
    len: usize,
    buckets: usize,
}

type Buckets<T> = BoxIn<[Option<T>], Region>;

struct Segment<T> {
    /// `homes` buckets, and a few more for items pushed past the last home.
    buckets: Buckets<T>,
    homes: u32,
    len: u32,
    /// How many top bits all its items share.
    depth: u8,
}

impl<T: Bucket> Table<T> {
    pub fn new(seed: u64, region: &Region) -> Self {
        let segments = vec![Segment { buckets: no_buckets(region), homes: 0, len: 0, depth: 0 }];
        Table { directory: vec![0], segments, depth: 0, widest: 0, seed, len: 0, buckets: 0 }
    }

    pub fn region(&self) -> &Region {
        Buckets::allocator(&self.segments[0].buckets)
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// Not counting what the buckets point to.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.buckets * size_of::<Option<T>>() + self.segments.len() * size_of::<Segment<T>>()
    }

    /// About how many buckets a walk passes for each item. Many, if the table was once much larger.
    #[inline]
    pub fn spread(&self) -> usize {
        if self.segments.len() == 1 { 1 } else { self.buckets / self.len.max(1) }
    }

    #[inline]
    pub fn key<'a>(&self, name: &'a [u8]) -> Key<'a> {
        Key::new(name, self.seed)
    }

    #[inline]
    fn segment_of(&self, hash: u64) -> usize {
        self.directory[self.prefix_of(hash)] as usize
    }

    #[inline(always)]
    fn prefix_of(&self, hash: u64) -> usize {
        (hash >> 32 >> (32 - self.depth)) as usize
    }

    /// Prefetches what [`prefetch_segment`](Self::prefetch_segment) must read.
    #[inline(always)]
    pub fn prefetch_directory(&self, hash: u64) {
        prefetch(self.directory.as_ptr().wrapping_add(self.prefix_of(hash)), 1);
    }

    /// Prefetches what [`prefetch_bucket`](Self::prefetch_bucket) must read.
    #[inline(always)]
    pub fn prefetch_segment(&self, hash: u64) {
        tidemark_dpr::cache::prefetch(&self.segments[self.segment_of(hash)]);
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u64) {
        let segment = &self.segments[self.segment_of(hash)];
        let home = segment.buckets.as_ptr().wrapping_add(segment.home(hash as u16));
        prefetch(home, 1);
        prefetch(home.wrapping_add(8), 1);
    }

    /// The first item that has this hash's tag and that `matches`.
    #[inline(always)]
    pub fn find_by(&self, hash: u64, matches: impl Fn(&T) -> bool) -> Option<(Place, &T)> {
        let (index, tag) = (self.segment_of(hash), hash as u16);
        let segment = &self.segments[index];
        let home = segment.home(tag);
        let mut bucket = home;
        loop {
            let item = segment.buckets.get(bucket)?.as_ref()?;
            if item.tag() == tag && matches(item) {
                return Some((Place { segment: index as u32, bucket: bucket as u32 }, item));
            }
            if item.tag() > tag {
                return None;
            }
            bucket += 1;
            if bucket == home + LONG_RUN {
                bucket = segment.skip_lower(bucket, tag);
            }
        }
    }

    /// Like [`find_by`](Self::find_by), but it tries the key's guess first, whatever its tag.
    #[inline(always)]
    pub fn find_key(&self, key: Key, matches: impl Fn(&T) -> bool) -> Option<(Place, &T)> {
        if let Some(segment) = self.segments.get(key.guess.segment as usize)
            && let Some(Some(item)) = segment.buckets.get(key.guess.bucket as usize)
            && matches(item)
        {
            return Some((key.guess, item));
        }
        self.search(key.hash, matches)
    }

    #[inline(never)]
    fn search(&self, hash: u64, matches: impl Fn(&T) -> bool) -> Option<(Place, &T)> {
        self.find_by(hash, matches)
    }

    /// Prefetches the item that most likely has this hash.
    #[inline]
    pub fn prefetch_item(&self, hash: u64) {
        if let Some((_, item)) = self.find_by(hash, |_| true) {
            item.prefetch();
        }
    }

    #[inline(always)]
    pub fn item(&self, place: Place) -> &T {
        let bucket = &self.segments[place.segment as usize].buckets[place.bucket as usize];
        bucket.as_ref().expect("a place holds an item")
    }

    #[inline(always)]
    pub fn at(&mut self, place: Place) -> &mut T {
        let bucket = &mut self.segments[place.segment as usize].buckets[place.bucket as usize];
        bucket.as_mut().expect("a place holds an item")
    }

    /// Adds an item whose name is not in the table.
    pub fn insert(&mut self, hash: u64, item: T) -> Place {
        loop {
            let index = self.segment_of(hash);
            let segment = &mut self.segments[index];
            if let Some(bucket) = segment.open_bucket(item.tag()) {
                segment.buckets[bucket] = Some(item);
                segment.len += 1;
                self.len += 1;
                return Place { segment: index as u32, bucket: bucket as u32 };
            }
            if segment.len as usize >= SEGMENT_ITEMS && segment.depth < T::MAX_DEPTH {
                self.split(hash);
            } else {
                self.refit(index);
            }
        }
    }

    pub fn remove(&mut self, place: Place) -> T {
        let segment = &mut self.segments[place.segment as usize];
        let mut hole = place.bucket as usize;
        let item = segment.buckets[hole].take().expect("a place holds an item");
        while let Some(Some(next)) = segment.buckets.get(hole + 1)
            && segment.home(next.tag()) <= hole
        {
            segment.buckets.swap(hole, hole + 1);
            hole += 1;
        }
        segment.len -= 1;
        self.len -= 1;
        if segment.len * 4 + 8 < segment.homes {
            self.refit(place.segment as usize);
        }
        item
    }

    #[cold]
    fn refit(&mut self, index: usize) {
        let segment = &mut self.segments[index];
        let (len, region) = (segment.len as usize, Buckets::allocator(&segment.buckets).clone());
        self.buckets -= segment.buckets.len();
        let items = segment.buckets.iter_mut().filter_map(Option::take);
        *segment = Segment::of(items, len, segment.depth, region);
        let width = segment.buckets.len();
        self.buckets += width;
        self.widest = if self.segments.len() == 1 { 0 } else { self.widest }.max(width as u32);
    }

    /// Divides the segment that holds `hash` by the next bit of its items' hashes.
    #[cold]
    fn split(&mut self, hash: u64) {
        let index = self.segment_of(hash);
        let depth = self.segments[index].depth + 1;
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|&segment| [segment; 2]).collect();
            self.depth = depth;
        }
        let region = self.region().clone();
        let mut old = std::mem::replace(&mut self.segments[index].buckets, no_buckets(&region));
        let mut halves = [(); 2].map(|()| Vec::with_capacity(old.len() / 2));
        for bucket in 0..old.len() {
            if let Some(Some(ahead)) = old.get(bucket + LOOK_AHEAD) {
                ahead.prefetch();
            }
            if let Some(item) = old[bucket].take() {
                halves[(item.top_of_hash(self.seed) >> (32 - depth)) as usize & 1].push(item);
            }
        }
        let [low, high] = halves.map(|items| {
            let len = items.len();
            Segment::of(items.into_iter(), len, depth, region.clone())
        });
        self.buckets = self.buckets - old.len() + low.buckets.len() + high.buckets.len();
        self.widest = self.widest.max(low.buckets.len().max(high.buckets.len()) as u32);
        let high_start = ((hash >> (64 - depth)) as usize | 1) << (self.depth - depth);
        self.directory[high_start..][..1 << (self.depth - depth)].fill(self.segments.len() as u32);
        self.segments[index] = low;
        self.segments.push(high);
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.segments.iter().flat_map(|segment| segment.buckets.iter().flatten())
    }

    /// Like [`iter`](Self::iter), from the segment that a random number chooses.
    pub fn iter_from(&self, random: u64) -> impl Iterator<Item = &T> {
        let (before, after) = self.segments.split_at(random as usize % self.segments.len());
        after.iter().chain(before).flat_map(|segment| segment.buckets.iter().flatten())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.segments.iter_mut().flat_map(|segment| segment.buckets.iter_mut().flatten())
    }

    /// Visits items from `cursor`, first 0, until soon after `visit` returns false. Returns the
    /// next cursor, which is not 0, or `None` at the end. An item that is there for a whole walk is
    /// visited at least once, whatever changes between the calls, even if the walk goes on in
    /// another table with the same seed. `pass_empty` is called for each segment that has no items.
    pub fn scan<'a>(
        &'a self,
        cursor: u64,
        pass_empty: impl Fn(),
        mut visit: impl FnMut(&'a T) -> bool,
    ) -> Option<u64> {
        let Cursor { mut top, depth, mut from } = Cursor::decode(cursor);
        let mut wanted = true;
        while top < 1 << 32 {
            let segment = &self.segments[self.segment_of(top << 32)];
            if segment.depth < depth {
                // It is wider than the cursor's, and in the rest of it no tag has been passed.
                from = 0;
            }
            if segment.len == 0 {
                pass_empty();
            }
            let buckets =
                if segment.len == 0 { &[] } else { &segment.buckets[segment.home(from)..] };
            buckets.iter().take(LOOK_AHEAD).flatten().for_each(T::prefetch);
            let mut last_tag = None;
            for (bucket, item) in buckets.iter().enumerate() {
                if let Some(Some(ahead)) = buckets.get(bucket + LOOK_AHEAD) {
                    ahead.prefetch();
                }
                let Some(item) = item.as_ref().filter(|item| item.tag() >= from) else { continue };
                if !wanted && last_tag != Some(item.tag()) {
                    let from = last_tag.map_or(0, |tag| tag + 1);
                    return Some(Cursor { top, depth: segment.depth, from }.encode());
                }
                wanted &= visit(item);
                last_tag = Some(item.tag());
            }
            (top, from) = ((top | ((1 << (32 - segment.depth)) - 1)) + 1, 0);
        }
        None
    }

    /// An item drawn uniformly. The time that it takes is in proportion to its calls of `random`.
    pub fn sample(&self, mut random: impl FnMut() -> u64) -> Option<&T> {
        if self.len == 0 {
            return None;
        }
        // Every segment counts as being as wide as the widest, so that every bucket is as likely.
        let try_bucket = |_| {
            let roll = random();
            let below =
                |bound: usize, bits: u64| ((u64::from(bits as u32) * bound as u64) >> 32) as usize;
            let segment = &self.segments[below(self.segments.len(), roll >> 32)];
            segment.buckets.get(below(self.widest as usize, roll))?.as_ref()
        };
        if let Some(item) = (0..self.most_tries()).find_map(try_bucket) {
            return Some(item);
        }
        let mut rank = random() as usize % self.len;
        for segment in &self.segments {
            match rank.checked_sub(segment.len as usize) {
                Some(rest) => rank = rest,
                None => return segment.buckets.iter().flatten().nth(rank),
            }
        }
        unreachable!("the segments' counts add up to the table's")
    }

    /// About how many random numbers a [sample](Self::sample) takes.
    pub fn tries_per_sample(&self) -> usize {
        (self.segments.len() * self.widest as usize / self.len.max(1)).min(self.most_tries())
    }

    /// So many tries take about as long as counting through the segments.
    fn most_tries(&self) -> usize {
        16 + self.segments.len() / 8
    }
}

/// Where a scan goes on: at the tag `from`, in the segment for the first `depth` bits of `top`.
struct Cursor {
    top: u64,
    depth: u8,
    from: u16,
}

impl Cursor {
    /// A one, those bits, and the tag. So a small table has small cursors.
    fn encode(self) -> u64 {
        (1 << 32 | self.top) >> (32 - self.depth) << 16 | u64::from(self.from)
    }

    /// A number that no scan has given means the start, as 0 does.
    fn decode(cursor: u64) -> Cursor {
        let path = cursor >> 16;
        match path.checked_ilog2() {
            Some(depth @ ..=32) => {
                let top = (path << (32 - depth)) % (1 << 32);
                Cursor { top, depth: depth as u8, from: cursor as u16 }
            }
            _ => Cursor { top: 0, depth: 0, from: 0 },
        }
    }
}

impl Table<Entry> {
    #[inline(always)]
    pub fn find(&self, key: Key) -> Option<(Place, &Entry)> {
        self.find_key(
            key,
            #[inline(always)]
            move |item| same(item.key(), key.name),
        )
    }

    #[inline(always)]
    pub fn get(&self, key: Key) -> Option<&Entry> {
        self.find(key).map(|(_, item)| item)
    }

    #[inline(always)]
    pub fn place(&self, key: Key) -> Option<Place> {
        self.find(key).map(|(place, _)| place)
    }
}

impl<T: Bucket> Segment<T> {
    /// A segment at most about three-quarters full of `items`, which are in order of tag.
    fn of(items: impl Iterator<Item = T>, len: usize, depth: u8, region: Region) -> Self {
        // The allocator has four sizes to a doubling, and would waste what is left of one.
        let least = len * 9 / 7 + 3;
        let count = least.next_multiple_of(1 << ((least | 4).ilog2() - 2));
        let spare = count / 64 + 1;
        let homes = count - spare;
        let mut buckets = VecIn::with_capacity_in(homes + spare, region);
        buckets.resize_with(homes + spare, || None);
        let mut next = 0;
        for item in items {
            let bucket = home(item.tag(), homes).max(next);
            next = bucket + 1;
            // The last bucket stays empty.
            if next == buckets.len() {
                buckets.push(None);
            }
            buckets[bucket] = Some(item);
        }
        Segment { buckets: buckets.into_boxed_slice(), homes: homes as u32, len: len as u32, depth }
    }

    #[inline]
    fn home(&self, tag: u16) -> usize {
        home(tag, self.homes as usize)
    }

    /// The first bucket from this one on that has no lower tag. Those that have are all in one run.
    #[cold]
    fn skip_lower(&self, from: usize, tag: u16) -> usize {
        let is_lower = |bucket: &Option<T>| bucket.as_ref().is_some_and(|item| item.tag() < tag);
        from + self.buckets[from..].partition_point(is_lower)
    }

    /// Empties the bucket where `tag` belongs, unless the segment is seven-eighths full or has no
    /// room after that bucket.
    #[inline]
    fn open_bucket(&mut self, tag: u16) -> Option<usize> {
        if self.len * 8 >= self.homes * 7 {
            return None;
        }
        let home = self.home(tag);
        let after = |bucket: &Option<T>| bucket.as_ref().is_none_or(|item| item.tag() > tag);
        let is_near = self.buckets[home..].iter().take(LONG_RUN).any(after);
        let from = if is_near { home } else { self.skip_lower(home, tag) };
        let bucket = from + self.buckets[from..].iter().position(after)?;
        let hole = bucket + self.buckets[bucket..].iter().position(Option::is_none)?;
        self.buckets[bucket..=hole].rotate_right(1);
        Some(bucket)
    }
}

fn no_buckets<T>(region: &Region) -> Buckets<T> {
    VecIn::new_in(region.clone()).into_boxed_slice()
}

#[inline]
fn home(tag: u16, homes: usize) -> usize {
    (usize::from(tag) * homes) >> 16
}

/// `a == b`, without a call to `memcmp` for names of up to 16 bytes.
#[inline(always)]
pub fn same(a: &[u8], b: &[u8]) -> bool {
    #[inline(always)]
    fn ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        (a.first_chunk::<N>() == b.first_chunk()) & (a.last_chunk::<N>() == b.last_chunk())
    }
    a.len() == b.len()
        && match a.len() {
            0..2 => ends::<1>(a, b),
            2..4 => ends::<2>(a, b),
            4..8 => ends::<4>(a, b),
            8..=16 => ends::<8>(a, b),
            _ => a == b,
        }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// XXH3 of eight bytes is a bijection of those bytes and a word that only the seed decides.
    fn seed_word_of(hash: u64, name: u64) -> u64 {
        const FACTOR: u64 = 0x9FB2_1C65_1E98_DF25;
        let refine = |it: u64, _| it.wrapping_mul(2u64.wrapping_sub(FACTOR.wrapping_mul(it)));
        let inverse = (0..6).fold(1, refine);
        let word = (hash ^ hash >> 28 ^ hash >> 56).wrapping_mul(inverse);
        let word = (word ^ ((word >> 35) + 8)).wrapping_mul(inverse);
        let word = (0..63).fold(word, |it, _| it ^ it.rotate_left(49) ^ it.rotate_left(24));
        word ^ name.rotate_left(32)
    }

    #[test]
    fn a_names_hash_cannot_be_run_backwards_to_the_seed() {
        let seed = 0x0123_4567_89AB_CDEF;
        let gives_seed = |hash: &dyn Fn(&[u8]) -> u64| {
            let [a, b] = [1u64, 2].map(|name| seed_word_of(hash(&name.to_le_bytes()), name));
            a == b
        };
        assert!(gives_seed(&|name| xxh3_64_with_seed(name, seed)));
        assert!(!gives_seed(&|name| Key::new(name, seed).hash));
    }
}
