//! A walk over a table that changes between its steps. It visits every item that stays exactly
//! once, and no name twice. [`Table::scan`] must fit its cursor in a number, and so repeats items
//! when a segment splits; here an item may be a collection of gigabytes.

use super::{Bucket, Key, LOOK_AHEAD, Table};

/// One past the highest top half of a hash.
const END: u64 = 1 << 32;

/// How far a walk has come. The default is the start.
#[derive(Clone, Default)]
pub struct Walk {
    /// Items whose hashes have a lower top half are done.
    top: u64,
    /// Where the walk has paused in segments that it has not finished. A segment may have split
    /// since, so each lies inside the one before.
    pauses: Vec<Pause>,
}

/// Of the items from the walk's `top` to this `end`, those up to this tag are done.
#[derive(Clone, Copy)]
struct Pause {
    end: u64,
    last_tag: u16,
}

impl Walk {
    pub fn is_done(&self) -> bool {
        self.top == END
    }

    /// Whether it is past where an item of this key would be.
    pub fn has_passed(&self, key: Key) -> bool {
        let top = u64::from(key.top());
        top < self.top || self.pauses.iter().any(|it| top < it.end && key.tag() <= it.last_tag)
    }
}

impl<T: Bucket> Table<T> {
    /// Visits more items, until soon after `visit` returns false. `prefetch` is shown them earlier.
    #[inline]
    pub fn walk<'a>(
        &'a self,
        walk: &mut Walk,
        prefetch: impl Fn(&T),
        mut visit: impl FnMut(&'a T) -> bool,
    ) {
        let mut is_wanted = true;
        while !walk.is_done() {
            let segment = &self.segments[self.segment_of(walk.top << 32)];
            let width = END >> segment.depth;
            let (end, pause) = (walk.top + width, walk.pauses.last().copied());
            if !walk.top.is_multiple_of(width) || pause.is_some_and(|pause| pause.end < end) {
                // Segments never merge, so this is a new table, and no item has stayed.
                walk.top = END;
                return;
            }
            let done_tag = pause.map(|pause| pause.last_tag);
            let buckets = &segment.buckets[segment.home(done_tag.unwrap_or(0))..];
            buckets.iter().take(LOOK_AHEAD).flatten().for_each(&prefetch);
            let (mut last_tag, mut is_finished) = (None, true);
            for (bucket, item) in buckets.iter().enumerate() {
                if let Some(Some(ahead)) = buckets.get(bucket + LOOK_AHEAD) {
                    prefetch(ahead);
                }
                let Some(item) = item.as_ref().filter(|item| Some(item.tag()) > done_tag) else {
                    continue;
                };
                if !is_wanted && last_tag != Some(item.tag()) {
                    is_finished = false;
                    break;
                }
                is_wanted &= visit(item);
                last_tag = Some(item.tag());
            }
            if is_finished {
                walk.pauses.retain(|pause| pause.end > end);
                walk.top = end;
                continue;
            }
            if let Some(last_tag) = last_tag {
                walk.pauses.pop_if(|pause| pause.end == end);
                walk.pauses.push(Pause { end, last_tag });
            }
            return;
        }
    }
}
