//! Nodes by number, in chunks, so that growing never copies more than one chunk. A freed node is
//! used again, and its memory goes back only with the whole arena.

const CHUNK_NODES: usize = 64;

pub struct Arena<T> {
    chunks: Vec<Vec<T>>,
    free: Vec<u32>,
    capacity: usize,
}

impl<T> Arena<T> {
    pub const EMPTY: Self = Arena { chunks: Vec::new(), free: Vec::new(), capacity: 0 };

    pub fn add(&mut self, node: T) -> u32 {
        if let Some(id) = self.free.pop() {
            self[id] = node;
            return id;
        }
        if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK_NODES) {
            self.chunks.push(Vec::new());
        }
        let last = self.chunks.len() - 1;
        let chunk = &mut self.chunks[last];
        if chunk.len() == chunk.capacity() {
            let more = self.capacity.clamp(1, CHUNK_NODES);
            chunk.reserve_exact(more);
            self.capacity += more;
        }
        chunk.push(node);
        u32::try_from(last * CHUNK_NODES + chunk.len() - 1).expect("under four billion nodes")
    }

    pub fn release(&mut self, id: u32) {
        self.free.push(id);
    }

    #[inline(always)]
    pub fn get(&self, id: u32) -> Option<&T> {
        self.chunks.get(id as usize / CHUNK_NODES)?.get(id as usize % CHUNK_NODES)
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.capacity * size_of::<T>()
    }
}

impl<T> std::ops::Index<u32> for Arena<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, id: u32) -> &T {
        &self.chunks[id as usize / CHUNK_NODES][id as usize % CHUNK_NODES]
    }
}

impl<T> std::ops::IndexMut<u32> for Arena<T> {
    #[inline(always)]
    fn index_mut(&mut self, id: u32) -> &mut T {
        &mut self.chunks[id as usize / CHUNK_NODES][id as usize % CHUNK_NODES]
    }
}
