//! Making one table of several that each hold an equal range of the hashes. Whole segments change hands.

use super::{Bucket, Table};

impl<T: Bucket> Table<T> {
    /// The `parts` share a seed and a region, are in the order of their ranges, and number a power of two.
    pub fn join(mut parts: Vec<Table<T>>) -> Table<T> {
        assert!(parts.len().is_power_of_two());
        let bits = parts.len().ilog2() as u8;
        for (index, part) in (0u64..).zip(&mut parts) {
            let hash = index.rotate_right(bits.into());
            while part.segments[part.segment_of(hash)].depth < bits {
                part.split(hash);
            }
        }
        let depth = parts.iter().map(|part| part.depth).max().expect("there is a part");
        let (directory, segments, seed) = (Vec::new(), Vec::new(), parts[0].seed);
        let mut whole = Table { directory, segments, depth, widest: 0, seed, len: 0, buckets: 0 };
        for (index, part) in parts.into_iter().enumerate() {
            let (width, len) = (part.directory.len() >> bits, whole.len + part.len);
            let mut segments: Vec<_> = part.segments.into_iter().map(Some).collect();
            let own = part.directory[index * width..][..width].iter();
            for segment in own.filter_map(|&at| segments[at as usize].take()) {
                let end = whole.directory.len() + (1 << (depth - segment.depth));
                whole.directory.resize(end, whole.segments.len() as u32);
                whole.len += segment.len as usize;
                whole.buckets += segment.buckets.len();
                whole.widest = whole.widest.max(segment.buckets.len() as u32);
                whole.segments.push(segment);
            }
            assert_eq!(whole.len, len, "a part holds only its own range");
        }
        whole
    }
}
