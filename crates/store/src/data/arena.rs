//! A vector in chunks, so that growing never copies more than one chunk.

use allocator_api2::vec::Vec as VecIn;

use super::Region;

pub struct Arena<T, const CHUNK: usize> {
    chunks: Vec<VecIn<T, Region>>,
    len: usize,
    capacity: usize,
}

impl<T, const CHUNK: usize> Arena<T, CHUNK> {
    pub fn new(region: &Region) -> Self {
        Arena { chunks: vec![VecIn::new_in(region.clone())], len: 0, capacity: 0 }
    }

    pub fn region(&self) -> &Region {
        self.chunks[0].allocator()
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, value: T) {
        if self.len == self.capacity {
            self.grow();
        }
        self.chunks[self.len / CHUNK].push(value);
        self.len += 1;
    }

    /// The first chunk doubles, so that a small arena is small.
    #[cold]
    fn grow(&mut self) {
        if self.len == self.chunks.len() * CHUNK {
            self.chunks.push(VecIn::new_in(self.region().clone()));
        }
        let more = self.len.clamp(1, CHUNK);
        self.chunks[self.len / CHUNK].reserve_exact(more);
        self.capacity += more;
    }

    /// Gives back the chunks that this empties, and half of the first once a quarter is left.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
        self.chunks.truncate(self.len.div_ceil(CHUNK).max(1));
        let before_last = (self.chunks.len() - 1) * CHUNK;
        self.chunks[before_last / CHUNK].truncate(self.len - before_last);
        self.capacity = self.capacity.min(before_last + CHUNK);
        if self.len <= self.capacity / 4 {
            self.capacity = (2 * self.len).next_power_of_two().min(self.capacity);
            self.chunks[0].shrink_to(self.capacity);
        }
        if self.chunks.len() <= self.chunks.capacity() / 4 {
            self.chunks.shrink_to(2 * self.chunks.len());
        }
    }

    #[inline(always)]
    pub fn get(&self, index: u32) -> Option<&T> {
        self.chunks.get(index as usize / CHUNK)?.get(index as usize % CHUNK)
    }

    /// From `index` to the end of its chunk.
    #[inline(always)]
    pub fn run_from(&self, index: u32) -> &[T] {
        let chunk = self.chunks.get(index as usize / CHUNK);
        chunk.and_then(|chunk| chunk.get(index as usize % CHUNK..)).unwrap_or_default()
    }

    /// Each chunk is freed once it has been passed.
    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.chunks.into_iter().flatten()
    }

    /// With the first chunk's header, which matters to a small arena.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.capacity * size_of::<T>() + size_of::<VecIn<T, Region>>()
    }
}

impl<T, const CHUNK: usize> std::ops::Index<u32> for Arena<T, CHUNK> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        &self.chunks[index as usize / CHUNK][index as usize % CHUNK]
    }
}

impl<T, const CHUNK: usize> std::ops::IndexMut<u32> for Arena<T, CHUNK> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.chunks[index as usize / CHUNK][index as usize % CHUNK]
    }
}
